//! The outcomes that the world keeps for a program that acknowledges by hand.

use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_protocol::Discard;
use worldkeep_schema::Moment;
use worldkeep_schema::limits::{KEPT_OUTCOME_BYTES_MAX, REQUESTS_IN_FLIGHT_MAX};

/// Half of what gets a stream's calls refused.
const BYTES_MAX: usize = KEPT_OUTCOME_BYTES_MAX / 2;
/// A `Discard` is a record in the world's log, so each makes room for this many further requests.
const ROOM_AFTER_DISCARD: u64 = 64;
/// As long as the world would keep another client's outcomes if this one had not come.
const SPARING: Duration = Duration::from_hours(1);

/// Who may still ask for an outcome.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum WantedBy {
    Nobody,
    /// Only its acknowledgement lets the outcome go.
    Program,
    /// One that shares a save with this one. The outcome goes only if nothing else makes room.
    AnotherClient,
}

pub(crate) struct Kept {
    pub sequence: u64,
    pub bytes: usize,
    pub wanted_by: WantedBy,
}

#[derive(Default)]
pub(crate) struct KeptOutcomes {
    outcomes: VecDeque<Kept>,
    bytes: usize,
    last_discarded: u64,
    /// The first acknowledgement since another client's latest outcome.
    spared_since: Option<Moment>,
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
        if outcome.wanted_by == WantedBy::AnotherClient {
            self.spared_since = None;
        }
        self.outcomes.push_back(outcome);
    }

    /// The program has acknowledged all its outcomes but the untaken ones.
    pub fn release(&mut self, now: Moment, is_untaken: impl Fn(u64) -> bool) {
        (self.outcomes.iter_mut())
            .filter(|it| it.wanted_by == WantedBy::Program && !is_untaken(it.sequence))
            .for_each(|it| it.wanted_by = WantedBy::Nobody);
        if now.since(*self.spared_since.get_or_insert(now)) > SPARING {
            self.stop_sparing();
        }
    }

    pub fn stop_sparing(&mut self) {
        (self.outcomes.iter_mut())
            .filter(|it| it.wanted_by == WantedBy::AnotherClient)
            .for_each(|it| it.wanted_by = WantedBy::Nobody);
    }

    /// How far an acknowledgement may go without covering another client's outcome.
    pub fn last_before_spared(&self, acknowledged: u64) -> u64 {
        (self.outcomes.iter())
            .find(|it| it.wanted_by == WantedBy::AnotherClient && it.sequence > acknowledged)
            .map_or(u64::MAX, |it| it.sequence - 1)
    }

    /// Lets go of the unwanted outcomes that would hold so many more requests up, or get them refused.
    /// It acknowledges those that it can, and discards those behind a wanted one. Returns whether any went.
    pub fn make_room_for(&mut self, requests: u64, acknowledged: &mut u64) -> bool {
        let before = *acknowledged;
        while let Some(oldest) = self.outcomes.front()
            && (oldest.sequence <= *acknowledged
                || oldest.wanted_by == WantedBy::Nobody && self.is_crowded(requests))
        {
            *acknowledged = self.remove(0).max(*acknowledged);
        }
        let count = self.outcomes.len();
        if self.is_crowded(requests) {
            for wanted_by in [WantedBy::Nobody, WantedBy::AnotherClient] {
                self.free(wanted_by, requests + ROOM_AFTER_DISCARD, acknowledged);
            }
        }
        *acknowledged > before || self.outcomes.len() < count
    }

    pub fn has_unwanted(&self, acknowledged: u64) -> bool {
        (self.outcomes.iter().rev())
            .take_while(|it| it.sequence > acknowledged)
            .any(|it| it.wanted_by == WantedBy::Nobody)
    }

    pub fn free_unwanted(&mut self, acknowledged: &mut u64) {
        self.make_room_for(0, acknowledged);
        self.free(WantedBy::Nobody, REQUESTS_IN_FLIGHT_MAX, acknowledged);
    }

    fn free(&mut self, wanted_by: WantedBy, requests: u64, acknowledged: &mut u64) {
        let mut at = 0;
        while at < self.outcomes.len() && self.is_crowded(requests) {
            if self.outcomes[at].wanted_by != wanted_by {
                at += 1;
            } else if at == 0 {
                *acknowledged = self.remove(0).max(*acknowledged);
            } else {
                self.last_discarded = self.remove(at).max(self.last_discarded);
                self.owes_discard = true;
            }
        }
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
