//! Replaces damaged files while the voter runs.
//!
//! The world in memory is a good copy of all that the files say. So every kind of damage has one
//! cure: a fresh checkpoint, and pruning up to it. Peers that needed the pruned entries fetch that
//! checkpoint. Entries that the start could not read are not in memory, so that repair has to wait.

use std::collections::BTreeSet;

use worldkeep_log::{Job, Position, Recovered};
use worldkeep_schema::Moment;

use super::{Phase, Voter};
use crate::context::Context;
use crate::{Effect, Fatal};

/// Read in each second of a pass.
const SCRUB_BYTES: u64 = 1 << 20;
/// Seconds between passes, so that a small world's disk is mostly left alone.
const SCRUB_REST: u32 = 10;

pub(super) struct Repairs {
    /// Indexes through which the log is to be pruned. A checkpoint is taken for any that has been
    /// applied, since a later one may be unable to commit until a peer has got past the earlier.
    prune_through: BTreeSet<u64>,
    /// Those of them at which a segment ended. Such an entry may never commit.
    segment_ends: BTreeSet<u64>,
    /// The disk has yet to say how far to prune to be rid of a segment.
    awaits_segment_end: bool,
    next_inspection: Moment,
    next_scrub: Moment,
    /// `None` once it has asked for a restart.
    next_retry: Option<Moment>,
}

impl Repairs {
    pub fn new(cx: &mut Context, disk: &Recovered) -> Self {
        let mut repairs = Self {
            prune_through: BTreeSet::new(),
            segment_ends: BTreeSet::new(),
            awaits_segment_end: false,
            next_inspection: cx.now,
            next_scrub: cx.now,
            // By then a peer has made up for the loss, if one can.
            next_retry: Some(cx.now + cx.tuning.loss_settles_after()),
        };
        for finding in &disk.damage {
            found(cx, finding);
            repairs.segment_ended(disk.last().index);
        }
        repairs
    }

    pub fn is_under_way(&self) -> bool {
        !self.prune_through.is_empty()
    }

    pub fn segment_damaged(&mut self, cx: &mut Context, finding: &str) {
        found(cx, finding);
        self.awaits_segment_end = true;
    }

    pub fn segment_ended(&mut self, index: u64) {
        self.awaits_segment_end = false;
        // Pruning through this index also deletes earlier segments that ended at a higher one.
        for higher in self.segment_ends.split_off(&index) {
            self.prune_through.remove(&higher);
        }
        self.segment_ends.insert(index);
        self.prune_through.insert(index);
    }

    pub fn checkpoint_damaged(&mut self, cx: &mut Context, position: Position, finding: &str) {
        found(cx, finding);
        self.prune_through.insert(position.index);
    }

    pub fn scrubbed(&mut self, cx: &mut Context, bytes: u64, is_pass_finished: bool) {
        cx.counters.scrubbed_bytes += bytes;
        if is_pass_finished {
            cx.counters.scrub_passes += 1;
            self.next_scrub = cx.now + SCRUB_REST * cx.tuning.inspection_period();
        }
    }
}

fn found(cx: &mut Context, finding: &str) {
    tracing::warn!("the disk is damaged, and will be repaired from a good copy: {finding}");
    cx.counters.damage_found += 1;
}

impl Voter {
    /// Only a start reads the log, so a voter that waits for want of some files starts again once it can read one.
    pub(super) fn retry_reads(&mut self, cx: &mut Context) {
        if self.store.may_hide_entries()
            && let Some(next_retry) = &mut self.repairs.next_retry
            && cx.tick(next_retry, cx.tuning.inspection_period())
        {
            cx.disk(Job::RetryReads);
        }
    }

    pub(super) fn files_are_readable(&mut self, cx: &mut Context) {
        if self.store.may_hide_entries() && self.repairs.next_retry.take().is_some() {
            tracing::warn!("files that could not be read at the start can be read now");
            cx.emit(Effect::Restart);
        }
    }

    pub(super) fn repair(&mut self, cx: &mut Context) {
        // An operator may move the directory aside, to be rid of the history that is in memory.
        let awaits_choice = match &self.phase {
            Phase::Recovering(recovery) => recovery.has_found_fork(),
            Phase::Spare(spare) => spare.holds_other_history(),
            Phase::Running(_) => false,
        };
        if awaits_choice || self.store.siblings().rival().is_some() {
            return;
        }
        let repairs = &mut self.repairs;
        if cx.tick(&mut repairs.next_inspection, cx.tuning.inspection_period()) {
            let is_resting = cx.now < repairs.next_scrub;
            let scrub_bytes = if is_resting { 0 } else { SCRUB_BYTES };
            if !is_resting {
                cx.awaited_jobs.asked_for_scrub(cx.now);
            }
            cx.disk(Job::Inspect { scrub_bytes });
            // A new primary has cut the log short, and a quiet world's may never get that far again.
            if repairs.segment_ends.last() > Some(&self.store.log.end().index)
                && self.gate.released().is_some()
            {
                cx.disk(Job::EndSegment);
            }
        }
        let applied = self.gate.boundary().index;
        match self.store.log.unreadable() {
            Some(index) if index > applied => {
                return cx.stop(Fatal::Unreadable(format!("log entry {index}")));
            }
            index => repairs.prune_through.extend(index),
        }
        if repairs.prune_through.is_empty()
            || self.gate.released().is_none()
            || self.store.is_in_doubt()
        {
            return;
        }
        let saved = (self.checkpoints.manifest(cx)).map(|manifest| manifest.position.0.index);
        let is_unsaved = |index: &u64| Some(*index) > saved;
        if repairs.prune_through.range(..=applied).any(is_unsaved) {
            self.checkpoints.take_now(cx, &self.store, &self.gate);
        }
        if let Some(saved) = saved.filter(|&saved| saved <= applied.min(self.store.synced_index()))
            && !repairs.prune_through.iter().all(is_unsaved)
        {
            self.store.prune(cx, saved);
            self.store.is_beyond_repair = false;
            repairs.prune_through.retain(is_unsaved);
            repairs.segment_ends.retain(is_unsaved);
            if repairs.prune_through.is_empty() && !repairs.awaits_segment_end {
                cx.counters.damage_repaired = cx.counters.damage_found;
            }
        }
    }
}
