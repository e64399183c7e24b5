//! Bounds the log that a standby or the spare has taken and not applied.
//!
//! Only a checkpoint frees log, and only what has been applied. A node that is short of CPU would
//! fill its disk with the rest, and then have no room for that checkpoint.

use std::collections::VecDeque;

use worldkeep_log::Entry;

use super::Voter;
use crate::context::Context;

/// In intervals between checkpoints: room for the next one, and for the log until that frees some.
const INTERVALS_KEPT_FREE: u64 = 4;

/// The index and size of each entry that this run has appended, until it is released.
#[derive(Default)]
pub(super) struct Unapplied {
    entries: VecDeque<(u64, u64)>,
    bytes: u64,
}

impl Unapplied {
    pub fn append(&mut self, entry: &Entry) {
        let (index, bytes) = (entry.position.index, entry.data.len() as u64);
        while let Some((_, replaced)) = self.entries.pop_back_if(|(it, _)| *it >= index) {
            self.bytes -= replaced;
        }
        self.entries.push_back((index, bytes));
        self.bytes += bytes;
    }

    pub fn release_through(&mut self, index: u64) {
        while let Some((_, bytes)) = self.entries.pop_front_if(|(it, _)| *it <= index) {
            self.bytes -= bytes;
        }
    }
}

impl Voter {
    /// Never so while committed state waits, as it does for the rest of a large transaction.
    pub(super) fn has_too_much_to_apply(&self, cx: &Context) -> bool {
        let interval = self.checkpoints.interval_bytes(cx);
        self.store.free_bytes / INTERVALS_KEPT_FREE < interval
            && self.store.unapplied.bytes > interval
            && !self.gate.has_room(cx)
    }
}
