//! Deletes all that a voter's disk holds of the world's past, at an operator's command.
//!
//! It ends the segment that is being written. [`super::repair`] then takes a checkpoint at or after
//! that point and prunes up to it, as it does to be rid of a damaged segment.

use worldkeep_log::Job;

use crate::context::Context;
use crate::{CommandError, Effect};

#[derive(Default)]
pub(super) struct Purges {
    waiting: Vec<Purge>,
    /// The disk holds no checkpoint before this index, and no segment that ends at or before it.
    deleted_through: u64,
}

struct Purge {
    token: u64,
    /// How far the log had been applied when the command came.
    applied: u64,
    segment_end: Option<u64>,
}

impl Purges {
    pub fn begin(&mut self, cx: &mut Context, token: u64, applied: u64) {
        cx.disk(Job::EndSegment);
        self.waiting.push(Purge {
            token,
            applied,
            segment_end: None,
        });
    }

    pub fn segment_ended(&mut self, cx: &mut Context, index: u64) {
        for purge in &mut self.waiting {
            // A repair may have ended an earlier segment just before. A later one ends at a lower
            // index if the log was cut short.
            if index >= purge.applied {
                purge.segment_end = Some(purge.segment_end.map_or(index, |end| end.min(index)));
            }
        }
        self.deleted(cx, self.deleted_through);
    }

    pub fn segment_postponed(&mut self, cx: &mut Context) {
        if self.waiting.iter().any(|purge| purge.segment_end.is_none()) {
            self.checkpoint_failed(cx, "the disk has no room for a new segment of the log");
        }
    }

    pub fn deleted(&mut self, cx: &mut Context, through: u64) {
        self.deleted_through = through;
        let is_done = |purge: &mut Purge| purge.segment_end.is_some_and(|end| end <= through);
        for Purge { token, .. } in self.waiting.extract_if(.., is_done) {
            cx.counters.purges += 1;
            cx.emit(Effect::Reply {
                token,
                result: Ok(()),
            });
        }
    }

    pub fn checkpoint_failed(&mut self, cx: &mut Context, reason: &str) {
        for Purge { token, .. } in self.waiting.drain(..) {
            let result = Err(CommandError::Disk(reason.to_owned()));
            cx.emit(Effect::Reply { token, result });
        }
    }
}
