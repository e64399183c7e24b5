//! Bounds the log that follows a node's newest checkpoint.
//!
//! Only a checkpoint frees log. A node that is slow to read, apply or save its log would fill its disk
//! with it, and then have no room for that checkpoint. So when room is short, it takes no more until
//! it has done that work.

use std::collections::VecDeque;

use super::Voter;
use crate::context::Context;

/// A node that keeps up has one interval of log when it begins a checkpoint, and adds less than another.
const INTERVALS_USUAL: u64 = 2;
/// In the shortest intervals: room for segments that are prepared ahead, or deleted late.
const INTERVALS_KEPT_FREE: u64 = 5;

/// The last index and the size of each stretch of entries.
#[derive(Default)]
pub(super) struct UnsavedLog {
    stretches: VecDeque<(u64, u64)>,
    bytes: u64,
}

impl UnsavedLog {
    /// Entries that this one replaces still take their room.
    pub fn append(&mut self, cx: &Context, index: u64, bytes: u64) {
        let is_short = |(_, bytes): &mut (u64, u64)| *bytes < cx.tuning.entry_bytes_max as u64;
        let (_, before) = self.stretches.pop_back_if(is_short).unwrap_or_default();
        self.stretches.push_back((index, before + bytes));
        self.bytes += bytes;
    }

    pub fn forget_through(&mut self, index: u64) {
        while let Some((_, bytes)) = self.stretches.pop_front_if(|(last, _)| *last <= index) {
            self.bytes -= bytes;
        }
    }
}

impl Voter {
    /// Only while work is under way that needs no more entries, so the wait ends by itself. Or while
    /// the disk is all but full, since entries that cannot be written keep their segment from ending.
    pub(super) fn must_save_log_first(&self, cx: &Context) -> bool {
        let needed = (cx.tuning.checkpoint_log_bytes)
            .saturating_mul(INTERVALS_KEPT_FREE)
            .saturating_add(self.checkpoints.room_needed());
        let usual = (self.checkpoints.interval_bytes(cx)).saturating_mul(INTERVALS_USUAL);
        self.store.free_bytes < needed
            && self.store.unsaved.bytes > usual
            && (self.loader.is_some()
                || self.gate.released().is_some_and(|it| it < self.durable())
                || self.checkpoints.is_writing()
                || self.checkpoints.has_failed()
                    && self.store.free_bytes < cx.tuning.checkpoint_log_bytes)
    }
}
