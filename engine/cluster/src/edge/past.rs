//! How an edge that wants the world's past gets its first image, or goes on when a voter no longer
//! has the log that it needs.
//!
//! Other edges take the first checkpoint on offer, which is the newest. This one hears all voters
//! first, so that it skips only what none of them can send.

use std::collections::BTreeSet;
use std::time::Duration;

use worldkeep_log::Position;
use worldkeep_schema::Moment;

use super::extent_poll::ExtentPoll;
use crate::VoterId;
use crate::context::Context;
use crate::roster::Roster;
use crate::wire::{Manifest, Offer};

/// As long as voters keep the log for an archive that is away. The others keep theirs meanwhile.
const ARCHIVES_PATIENCE: Duration = Duration::from_secs(15 * 60);

/// An archive's wait for a voter that has neither sent its next entry nor said that it lacks that.
#[derive(Default)]
pub(super) struct PastWait {
    /// Where the edge's log ended when the wait began, and when that was.
    began: Option<(Option<u64>, Moment)>,
    /// Where an archive ends that has lost its state. A first image from after that leaves a gap.
    pub stored: Option<u64>,
}

impl PastWait {
    /// Called when a search has ended with only an image to offer.
    pub fn goes_on(
        &mut self,
        cx: &Context,
        search: &PastSearch,
        roster: &Roster,
        image: &Manifest,
    ) -> bool {
        let (end, voters) = (search.end, roster.seat_count());
        let may_be_spared = match (end, self.stored) {
            (Some(_), _) => search.lacking.len() < voters,
            (None, Some(stored)) if search.delivered == 0 => {
                stored < image.position.0.index && search.extent_poll.checkpoints().count() < voters
            }
            (None, _) => false,
        };
        if !may_be_spared {
            return false;
        }
        self.began.take_if(|(at, _)| *at != end);
        cx.now.since(self.began.get_or_insert((end, cx.now)).1) < ARCHIVES_PATIENCE
    }

    pub fn is_for(&self, end: Option<u64>) -> bool {
        self.began.is_some_and(|(at, _)| at == end)
    }
}

pub(super) struct PastSearch {
    pub extent_poll: ExtentPoll,
    /// How far the edge has handed on its history. That holds when a later image has broken off too.
    delivered: u64,
    /// Where the edge's log ends, if it has a state that the log can go on from.
    end: Option<u64>,
    /// The voters that have said where their logs begin.
    heard: BTreeSet<VoterId>,
    /// Those whose logs begin too late.
    lacking: BTreeSet<VoterId>,
    /// Those that have the next entry. Each is asked for it once, since its disk may hang.
    tried: BTreeSet<VoterId>,
    /// The poll's round in which the last of them was.
    tried_in: Option<u32>,
}

impl PastSearch {
    pub fn new(cx: &mut Context, known: Position, end: Option<u64>) -> Self {
        Self {
            extent_poll: ExtentPoll::new(cx, known),
            delivered: known.index,
            end,
            heard: BTreeSet::new(),
            lacking: BTreeSet::new(),
            tried: BTreeSet::new(),
            tried_in: None,
        }
    }

    /// Whether it is for an edge whose log ends here.
    pub fn is_for(&self, end: Option<u64>) -> bool {
        self.end == end
    }

    /// Returns whether to follow this voter. One that lags will do, since all that it sends is durable.
    pub fn offered(&mut self, cx: &Context, voter: VoterId, offer: &Offer) -> bool {
        self.heard.insert(voter);
        if self.end.is_some_and(|end| offer.base > end) {
            self.lacking.insert(voter);
        }
        let has_next = |end| offer.base <= end && (end < offer.durable.0.index || offer.current);
        let is_next =
            self.end.is_some_and(has_next) && !self.awaits_entry(cx) && self.tried.insert(voter);
        if is_next {
            self.tried_in = Some(self.extent_poll.rounds());
        }
        is_next
    }

    fn awaits_entry(&self, cx: &Context) -> bool {
        (self.tried_in)
            .is_some_and(|round| self.extent_poll.rounds() <= round + rounds_of_waiting(cx))
    }

    /// The checkpoint that skips least, once all voters have answered or have had the time to.
    pub fn advance(&mut self, cx: &mut Context, roster: &Roster) -> Option<(VoterId, Manifest)> {
        self.extent_poll.ask(cx, roster);
        let (rounds, voters) = (self.extent_poll.rounds(), roster.seat_count());
        let has_heard_all = self.extent_poll.checkpoints().count() == voters
            && (self.end.is_none() || self.heard.len() >= voters);
        // One more round gives a further voter that has the log its turn.
        let is_over = match self.tried_in {
            Some(round) => rounds > round + rounds_of_waiting(cx) + 2,
            None => has_heard_all || rounds >= rounds_of_waiting(cx),
        };
        let least = self.end.map_or(self.delivered, |end| end + 1);
        let is_ahead = |(_, manifest): &(VoterId, Manifest)| manifest.position.0.index >= least;
        // Then their disks may have been put back, which the image shows to the caller.
        let are_all_behind = self.end.is_none()
            && has_heard_all
            && !self.extent_poll.checkpoints().any(|it| is_ahead(&it));
        (self.extent_poll.checkpoints())
            .filter(|it| is_over && (is_ahead(it) || are_all_behind))
            // A voter that has twice failed to send its checkpoint gives way.
            .min_by_key(|(voter, manifest)| {
                (cx.source_failures.count(*voter) / 2, manifest.position.0)
            })
    }
}

/// Waits are counted in rounds, so that a reader that was paused has not waited.
fn rounds_of_waiting(cx: &Context) -> u32 {
    (cx.tuning.contact_timeout).div_duration_f32(cx.tuning.election_timeout) as u32
}
