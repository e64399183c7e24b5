//! Finds out whether this node's committed state differs from the voters'.
//!
//! Every node takes a checksum at the same places in the log, and also where its log ends, which is
//! the same place on all once the world is idle. It asks the voters for theirs a while later.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use worldkeep_log::Position;
use worldkeep_schema::Moment;

use crate::context::Context;
use crate::wire::Message;
use crate::wire_position::WirePosition;
use crate::{Effect, Member, Peer, VoterId};

/// A checksum is taken each time that the index passes a multiple of this.
const STRIDE: u64 = 32;
/// At 2,000 entries a second, these last as long as a node may lag.
const KEPT_MAX: usize = 2048;

#[derive(Default)]
pub(crate) struct Checksums {
    own: VecDeque<(Position, u64)>,
    /// The last place at which every node takes one, and the last at which this one has.
    common: Option<Position>,
    last: Option<Position>,
    /// Those two as of the last round, which gives the voters time to get there.
    next_questions: [Option<Position>; 2],
    /// A common place that is asked about again at this time, for voters that lag.
    late_question: (Option<Position>, Moment),
    /// The voters' checksums in the last rounds.
    answers: BTreeMap<Position, BTreeMap<VoterId, u64>>,
    next_round: Moment,
    /// The highest index at which a voter had the same.
    agreed: u64,
}

impl Checksums {
    pub fn agreed(&self) -> u64 {
        self.agreed
    }

    /// Committed state has been sent all that lies between two places where it can stand.
    pub fn moved(&mut self, cx: &mut Context, from: Position, to: Position) {
        if from.index / STRIDE != to.index / STRIDE {
            self.common = Some(to);
            self.take(cx, to);
        }
    }

    fn take(&mut self, cx: &mut Context, position: Position) {
        if self.last.replace(position) != Some(position) {
            cx.emit(Effect::TakeChecksum(position));
        }
    }

    pub fn taken(&mut self, position: Position, checksum: u64) {
        self.own.truncate(KEPT_MAX - 1);
        self.own.push_front((position, checksum));
    }

    fn own_at(&self, position: Position) -> Option<u64> {
        let found = self.own.iter().find(|(taken_at, _)| *taken_at == position);
        found.map(|(_, checksum)| *checksum)
    }

    /// `boundary` is where committed state stands.
    pub fn advance<'a>(
        &mut self,
        cx: &mut Context,
        boundary: Position,
        voters: impl Iterator<Item = &'a Member>,
        period: Duration,
    ) {
        if !cx.tick(&mut self.next_round, period) {
            return;
        }
        self.take(cx, boundary);
        let due = std::mem::replace(&mut self.next_questions, [self.common, self.last]);
        let (late, late_at) = &mut self.late_question;
        let late = (cx.tick(late_at, cx.tuning.contact_timeout))
            .then(|| std::mem::replace(late, self.common));
        if late.is_some() {
            self.answers.clear();
        }
        let due = due.into_iter().chain(late).flatten();
        let due = BTreeSet::from_iter(due.filter(|position| self.own_at(*position).is_some()));
        for position in &due {
            self.answers.entry(*position).or_default();
        }
        let places = Vec::from_iter(due.into_iter().map(WirePosition));
        for voter in voters.filter(|_| !places.is_empty()) {
            cx.send(voter.id, Message::AskChecksums(places.clone()));
        }
    }

    pub fn answer(&self, cx: &mut Context, to: Peer, places: Vec<WirePosition>) {
        let known = |place: WirePosition| Some((place, self.own_at(place.0)?));
        let checksums = places.into_iter().filter_map(known).collect();
        cx.send(to, Message::Checksums(checksums));
    }

    /// Returns an index at which a `majority` of voters agree with each other, and not with this node.
    pub fn compare(
        &mut self,
        from: VoterId,
        checksums: Vec<(WirePosition, u64)>,
        majority: usize,
    ) -> Option<u64> {
        for (WirePosition(position), theirs) in checksums {
            let (Some(own), Some(answers)) =
                (self.own_at(position), self.answers.get_mut(&position))
            else {
                continue;
            };
            if answers.insert(from, theirs) == Some(theirs) {
                continue;
            }
            let differing = Vec::from_iter(answers.values().filter(|answer| **answer != own));
            if theirs == own {
                self.agreed = self.agreed.max(position.index);
            } else if differing.iter().filter(|other| ***other == theirs).count() >= majority {
                return Some(position.index);
            } else if differing.len() >= 2 {
                tracing::error!(
                    index = position.index,
                    "this node and two voters all hold different states, and nothing shows which is right"
                );
            }
        }
        None
    }
}
