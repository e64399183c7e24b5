//! Asks the voters themselves how far their logs reach, for a backup.
//!
//! A feed's source statuses wait behind its entries, so on a slow link they tell of a time long past.

use std::collections::BTreeMap;

use worldkeep_log::Position;
use worldkeep_schema::Moment;

use crate::VoterId;
use crate::context::Context;
use crate::roster::{Roster, Seat};
use crate::wire::{LogExtent, Manifest, Message};

pub(super) struct ExtentPoll {
    /// Tells answers that were given after the poll began from earlier ones.
    nonce: u64,
    /// What the edge itself knew to be durable when the poll began.
    known: Position,
    /// What an earlier poll found for the same purpose.
    earlier_bound: Option<Position>,
    next_ask: Moment,
    /// How often it has asked since the first answer.
    rounds: u32,
    /// Each voter's first.
    answers: BTreeMap<VoterId, LogExtent>,
    /// A voter's log has since ended before its first answer, as after a rollback.
    is_outdated: bool,
}

impl ExtentPoll {
    pub fn new(cx: &mut Context, known: Position) -> Self {
        Self {
            nonce: cx.rng.u64(..),
            known,
            earlier_bound: None,
            next_ask: cx.now,
            rounds: 0,
            answers: BTreeMap::new(),
            is_outdated: false,
        }
    }

    /// Begins again, to see that the voters reach what the edge now knows. The bound does not rise
    /// with that, or an edge that is slower than the log would never get there.
    pub fn repeat(&mut self, cx: &mut Context, known: Position, majority: usize) {
        *self = Self {
            earlier_bound: self.confirmed_bound(majority).or(self.earlier_bound),
            ..Self::new(cx, known)
        };
    }

    /// Forgets all answers, since only voters of one roster make a majority.
    pub fn roster_changed(&mut self, cx: &mut Context) {
        *self = Self::new(cx, self.known);
    }

    /// Asks the voters now and then, also those that have answered.
    pub fn ask(&mut self, cx: &mut Context, roster: &Roster) {
        if cx.tick(&mut self.next_ask, cx.tuning.election_timeout) {
            self.rounds += u32::from(!self.answers.is_empty());
            for voter in Seat::all().filter_map(|seat| roster.voter(seat)) {
                cx.send(voter, Message::AskExtent { nonce: self.nonce });
            }
        }
    }

    pub fn answered(&mut self, voter: VoterId, extent: &LogExtent) {
        if extent.nonce == self.nonce {
            let first = self.answers.entry(voter).or_insert(extent.clone());
            self.is_outdated |= extent.end.0 < first.end.0;
        }
    }

    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    /// A position at or after every entry that was durable when the poll began.
    ///
    /// Such an entry is on a `majority` of voters, so one of as many that answer has it. The position itself
    /// may never commit, but then an entry of a later term does.
    ///
    /// Voters that end before what the edge knew have gone back to a snapshot, and their positions
    /// say nothing about its history. It finds that out from their feed.
    pub fn confirmed_bound(&self, majority: usize) -> Option<Position> {
        let mut ends: Vec<_> = self.answers.values().map(|extent| extent.end.0).collect();
        ends.sort();
        let bound = ends
            .get(majority - 1)
            .copied()
            .filter(|bound| *bound >= self.known)?;
        Some(self.earlier_bound.map_or(bound, |it| it.min(bound)))
    }

    pub fn rounds(&self) -> u32 {
        self.rounds
    }

    /// The oldest checkpoint of each voter that has answered.
    pub fn checkpoints(&self) -> impl Iterator<Item = (VoterId, Manifest)> {
        (self.answers.iter()).map(|(voter, extent)| (*voter, extent.oldest_checkpoint))
    }
}
