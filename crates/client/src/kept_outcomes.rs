//! The outcomes that the world keeps for a program that acknowledges by hand.

use std::collections::VecDeque;
use worldkeep_protocol::Discard;
use worldkeep_schema::limits::{KEPT_OUTCOME_BYTES_MAX, REQUESTS_IN_FLIGHT_MAX};

/// Half of what gets a stream's calls refused.
const BYTES_MAX: usize = KEPT_OUTCOME_BYTES_MAX / 2;
/// A `Discard` is a record in the world's log, so each makes room for this many further requests.
const ROOM_AFTER_DISCARD: u64 = 64;

pub(crate) struct Kept {
    pub sequence: u64,
    pub bytes: usize,
    /// Only the program may let it go.
    pub is_wanted: bool,
}

#[derive(Default)]
pub(crate) struct KeptOutcomes {
    outcomes: VecDeque<Kept>,
    bytes: usize,
    last_discarded: u64,
    /// Whether this connection has yet to carry the latest `Discard`.
    pub owes_discard: bool,
}

impl KeptOutcomes {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn has_room_for(&self, requests: u64) -> bool {
        self.outcomes.len() as u64 + requests <= REQUESTS_IN_FLIGHT_MAX
    }

    fn is_crowded(&self, requests: u64) -> bool {
        self.bytes > BYTES_MAX || !self.has_room_for(requests)
    }

    pub fn contains(&self, sequence: u64) -> bool {
        (self
            .outcomes
            .binary_search_by_key(&sequence, |it| it.sequence))
        .is_ok()
    }

    pub fn push(&mut self, outcome: Kept) {
        self.bytes += outcome.bytes;
        self.outcomes.push_back(outcome);
    }

    pub fn want_only(&mut self, is_wanted: impl Fn(u64) -> bool) {
        (self.outcomes.iter_mut()).for_each(|it| it.is_wanted &= is_wanted(it.sequence));
    }

    /// Lets go of the unwanted outcomes that would hold so many more requests up, or get them refused.
    /// It acknowledges those that it can, and discards those behind a wanted one. Returns whether any went.
    pub fn make_room_for(&mut self, requests: u64, acknowledged: &mut u64) -> bool {
        let before = *acknowledged;
        while let Some(oldest) = self.outcomes.front()
            && (oldest.sequence <= *acknowledged || !oldest.is_wanted && self.is_crowded(requests))
        {
            *acknowledged = self.remove(0).max(*acknowledged);
        }
        let (count, mut at) = (self.outcomes.len(), 0);
        let must_discard = self.is_crowded(requests);
        while must_discard
            && at < self.outcomes.len()
            && self.is_crowded(requests + ROOM_AFTER_DISCARD)
        {
            if self.outcomes[at].is_wanted {
                at += 1;
            } else {
                self.last_discarded = self.remove(at).max(self.last_discarded);
                self.owes_discard = true;
            }
        }
        *acknowledged > before || self.outcomes.len() < count
    }

    /// Returns its sequence number.
    fn remove(&mut self, at: usize) -> u64 {
        let outcome = self.outcomes.remove(at).expect("a kept outcome");
        self.bytes -= outcome.bytes;
        outcome.sequence
    }

    /// What must be sent before the next request.
    pub fn take_discard(&mut self, acknowledged: u64) -> Option<Discard> {
        let through = self.last_discarded;
        (std::mem::take(&mut self.owes_discard) && through > acknowledged).then(|| {
            let kept = self.outcomes.iter().map(|it| it.sequence);
            let except = kept.take_while(|&it| it < through).collect();
            Discard { through, except }
        })
    }
}
