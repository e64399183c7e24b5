//! Asks the voters themselves how far their logs reach, for a backup.
//!
//! A feed's beacons wait behind its entries, so on a slow link they tell of a time long past.

use std::collections::BTreeMap;

use worldkeep_log::Position;
use worldkeep_schema::Moment;

use crate::VoterId;
use crate::context::Context;
use crate::roster::{Roster, Seat};
use crate::wire::{Extent, Manifest, Message};

pub(super) struct Survey {
    /// Tells answers that were given after the survey began from earlier ones.
    nonce: u64,
    /// What the edge itself knew to be durable when the survey began.
    known: Position,
    next_ask: Moment,
    first_answer_at: Option<Moment>,
    answers: BTreeMap<VoterId, Extent>,
}

impl Survey {
    pub fn new(cx: &mut Context, known: Position) -> Self {
        Self {
            nonce: cx.rng.u64(..),
            known,
            next_ask: cx.now,
            first_answer_at: None,
            answers: BTreeMap::new(),
        }
    }

    /// Asks the voters that have not answered, now and then.
    pub fn ask(&mut self, cx: &mut Context, roster: &Roster) {
        if cx.tick(&mut self.next_ask, cx.tuning.election_timeout) {
            let voters = Seat::all().filter_map(|seat| roster.voter(seat));
            for voter in voters.filter(|voter| !self.answers.contains_key(voter)) {
                cx.send(voter, Message::AskExtent { nonce: self.nonce });
            }
        }
    }

    pub fn answered(&mut self, cx: &Context, voter: VoterId, extent: Extent) {
        if extent.nonce == self.nonce {
            self.first_answer_at.get_or_insert(cx.now);
            self.answers.entry(voter).or_insert(extent);
        }
    }

    /// A position at or after every entry that was durable when the survey began.
    ///
    /// Such an entry is on two voters, so one of any two that answer has it. The position itself
    /// may never commit, but then an entry of a later term does.
    ///
    /// Voters that end before what the edge knew have gone back to a snapshot, and their positions
    /// say nothing about its history. It finds that out from their feed.
    pub fn confirmed_bound(&self) -> Option<Position> {
        let mut ends: Vec<_> = self.answers.values().map(|extent| extent.end.0).collect();
        ends.sort();
        ends.get(1).copied().filter(|bound| *bound >= self.known)
    }

    /// The oldest checkpoint on offer, once all voters have answered or have had the time to.
    pub fn oldest_checkpoint(&self, cx: &Context) -> Option<(VoterId, Manifest)> {
        let has_waited = cx.now.since(self.first_answer_at?) >= cx.tuning.patience();
        (self.answers.iter())
            .filter(|_| has_waited || self.answers.len() == Seat::all().count())
            .map(|(voter, extent)| (*voter, extent.oldest_checkpoint))
            .min_by_key(|(_, manifest)| manifest.position.0)
    }
}
