//! Bounds the log that follows a node's newest checkpoint.
//!
//! Only a checkpoint frees log. A node that is slow to read, apply or save its log would fill its disk
//! with it, and then have no room for that checkpoint. So when room is short, it takes no more until
//! it has done that work.
//!
//! If the disk fills anyway, the node deletes its checkpoint and the log that checkpoints of two other voters cover. Until
//! its own next checkpoint its disk is then a damaged one, which is [repaired](super::repair) as usual.

use std::collections::VecDeque;

use worldkeep_schema::Moment;

use super::Voter;
use super::loss::DiskSummary;
use crate::context::Context;
use crate::wire::RestartAnswer;
use crate::{Role, VoterId};

/// A node that keeps up has one interval of log when it begins a checkpoint, and adds less than another.
const INTERVALS_USUAL: u64 = 2;
/// In the shortest intervals: room for segments that are prepared ahead, or deleted late.
const INTERVALS_KEPT_FREE: u64 = 5;
/// In seconds. Another program's files may soon go again, and a copy of the world is worth that wait.
const LOW_BEFORE_DROPPING: u32 = 20;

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

    fn bytes_through(&self, index: u64) -> u64 {
        let covered = self.stretches.iter().take_while(|(last, _)| *last <= index);
        covered.map(|(_, bytes)| bytes).sum()
    }
}

/// Another voter's newest checkpoint, in a history that has all of this node's commits.
pub(super) struct SavedElsewhere {
    index: u64,
    heard_at: Moment,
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
            && (self.store.unsaved.bytes > usual || self.has_dropped_log())
            && (self.loader.is_some()
                || self.gate.released().is_some_and(|it| it < self.durable())
                || self.checkpoints.is_writing()
                || self.checkpoints.has_failed()
                    && self.store.free_bytes < cx.tuning.checkpoint_log_bytes)
    }

    fn has_dropped_log(&self) -> bool {
        (self.checkpoints.position()).is_some_and(|it| it.index < self.store.log.base().index)
    }

    pub(super) fn note_saved_elsewhere(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        answer: &RestartAnswer,
    ) {
        self.saved_elsewhere.remove(&from);
        if self.store.disk_low
            && answer.absence_report.is_checked
            && let Some(checkpoint) = answer.checkpoint.0
            && DiskSummary::of(from, answer, &self.store)
                .has_commits_of(&DiskSummary::own(&self.store))
        {
            // A segment goes only as a whole, and its last entries may have committed since a restart.
            if self.may_drop_log && self.phase.consensus().is_none() {
                self.store.note_commits(cx, &[answer.committed.0]);
            }
            let saved = SavedElsewhere {
                index: checkpoint.0.index.min(self.store.committed().index),
                heard_at: cx.now,
            };
            self.saved_elsewhere.insert(from, saved);
        }
    }

    /// How far the log could be deleted, if room is short and that would make enough to be worth it.
    pub(super) fn droppable_through(&self, cx: &Context) -> Option<u64> {
        if !self.store.disk_low || self.store.is_in_doubt() || self.phase.role() == Role::Primary {
            return None;
        }
        let saved = (self.contacts.members().iter())
            .filter_map(|member| self.saved_elsewhere.get(&member.id))
            .filter(|it| cx.is_recent(Some(it.heard_at), 2 * cx.tuning.patience()))
            .map(|it| it.index);
        let through = (saved.clone().min()?).min(self.store.synced_index());
        let is_worth_it = self.has_dropped_log()
            || self.store.unsaved.bytes_through(through) >= self.checkpoints.interval_bytes(cx);
        (saved.count() >= 2 && is_worth_it).then_some(through)
    }

    pub(super) fn make_room(&mut self, cx: &mut Context) {
        let droppable = self.droppable_through(cx);
        self.may_drop_log = droppable.is_some();
        if !self.store.disk_low {
            self.had_room_at = cx.now;
        }
        // All is applied first, so that the room which is made lasts until the checkpoint is saved.
        if let Some(through) = droppable
            && cx.now.since(self.had_room_at) >= LOW_BEFORE_DROPPING * cx.tuning.patience()
            && self.gate.released() >= Some(through)
            && let through = through.min(self.gate.boundary().index)
            && through > self.store.log.base().index
            && self.checkpoints.give_up_for_room(cx, &self.store, through)
        {
            tracing::warn!(
                through,
                "the disk has no room for a checkpoint; deleting log that two other voters have saved"
            );
            self.store.drop_unsaved(cx, through);
            self.repairs.log_dropped(through);
        }
    }
}
