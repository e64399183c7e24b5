//! What a voter makes of its disk's answers, and how it keeps the disk from filling.

use worldkeep_log::{Checkpoint, Done, Job, Position};

use super::chunks::Loader;
use super::consensus::Consensus;
use super::metadata::CheckpointLabel;
use super::{Phase, Voter};
use crate::context::Context;
use crate::{Effect, Fatal};

impl Voter {
    pub(super) fn disk_answered(&mut self, cx: &mut Context, done: Done) {
        cx.awaited_jobs.answered(cx.now, &done);
        match done {
            Done::Synced { token } => {
                self.store.synced(cx, token);
                if let Phase::Running(consensus) = &mut self.phase {
                    consensus.synced(cx, &mut self.store);
                }
            }
            Done::Read { token, entries } => self.store.fetched(cx, token, entries),
            Done::SegmentDamaged { finding } => self.repairs.segment_damaged(cx, &finding),
            Done::SegmentEnded { index } => {
                self.repairs.segment_ended(index);
                self.purges.segment_ended(cx, index);
            }
            Done::SegmentPostponed => self.purges.segment_postponed(cx),
            Done::Deleted { through } => {
                self.checkpoints.files_deleted(cx);
                self.purges.deleted(cx, through);
            }
            Done::CheckpointDamaged { position, finding } => {
                self.checkpoints.damaged(position);
                self.repairs.checkpoint_damaged(cx, position, &finding);
            }
            Done::Scrubbed {
                bytes,
                is_pass_finished,
            } => self.repairs.scrubbed(cx, bytes, is_pass_finished),
            Done::ChunkWritten { position } => self.checkpoints.chunk_written(position),
            Done::CheckpointSaved(checkpoint) => self.checkpoint_saved(cx, checkpoint),
            Done::CheckpointFailed { position, reason } => {
                self.checkpoints.failed(cx, position, &reason);
                self.store.is_beyond_repair = self.repairs.is_under_way();
                self.purges.checkpoint_failed(cx, &reason);
                self.founding_failed(cx, reason);
            }
            Done::Chunk { token, data, .. } => {
                if let Some(loader) = &mut self.loader {
                    loader.chunk_read(cx, &mut self.store, &mut self.gate, token, data.clone());
                }
                self.uploads.chunk_read(cx, token, data);
            }
            Done::Readable => self.files_are_readable(cx),
            Done::FreeBytes(bytes) => self.store.free_bytes = bytes,
            Done::Space { low, free_bytes } => {
                tracing::warn!(low, free_bytes, "free disk space crossed its limit");
                self.store.disk_low = low;
                self.prune(cx, None);
            }
        }
    }

    fn checkpoint_saved(&mut self, cx: &mut Context, checkpoint: Checkpoint) {
        let position = checkpoint.position;
        let CheckpointLabel {
            lineage,
            remembered_commits,
        } = CheckpointLabel::read(&checkpoint.metadata).expect("this voter wrote it");
        let is_of_predecessor =
            (self.store.roster()).is_some_and(|it| it.succeeds(&lineage.roster));
        if cx.world.is_some_and(|world| world != lineage.world) && !is_of_predecessor {
            return cx.stop(Fatal::Inconsistent(
                "two voters were told to found a world; empty their directories".into(),
            ));
        }
        self.learn(cx, lineage);
        let is_loaded = self.checkpoints.has_loaded(position);
        let previous = self.checkpoints.saved(cx, checkpoint);
        self.checkpoints.forget_before(self.store.log.base());
        self.store.unsaved.forget_through(position.index);
        if self.store.log.covers(position) {
            return self.prune(cx, previous);
        }
        tracing::info!(index = position.index, "starting over from a checkpoint");
        self.store
            .adopt_remembered_commits(position, remembered_commits);
        self.store.restart_at(cx, position);
        if let Phase::Running(consensus) = &mut self.phase {
            if let Some(primary) = consensus.primary_mut() {
                primary.stop_leading(cx);
            }
            **consensus = Consensus::new(cx, &mut self.store, consensus.seat(), position.index);
        }
        if is_loaded {
            self.gate.end_image(cx, position);
            return self.checkpoints.image_loaded(&self.gate);
        }
        self.loader = self
            .checkpoints
            .manifest(cx)
            .map(|manifest| Loader::begin(cx, &mut self.gate, manifest));
    }

    /// Prunes up to the `previous` checkpoint, or to the newest if space is short. A peer that still
    /// fetches an older one has been slower than the log, and would hold it for good.
    fn prune(&mut self, cx: &mut Context, previous: Option<Position>) {
        let through = if self.store.disk_low {
            (self.checkpoints.manifest(cx)).map(|newest| newest.position.0.index)
        } else {
            // A low disk refuses calls, so archives give way while there is still room until the next turn.
            let needed = self.checkpoints.room_needed() + 8 * self.checkpoints.interval_bytes(cx);
            let held_after = match self.store.free_bytes > needed {
                // It may have yet to hear of the holds.
                true if matches!(self.phase, Phase::Recovering(_)) => 0,
                true => self.log_holds.prunable_through(cx),
                false => u64::MAX,
            };
            // An archive that finds its own files damaged needs an image from before its end.
            previous.map(|previous| match held_after < previous.index {
                true => (self.checkpoints.older_up_to(held_after)).unwrap_or(held_after),
                false => previous.index,
            })
        };
        if let Some((through, released)) = through.zip(self.gate.released()) {
            self.store
                .prune(cx, through.min(released).min(self.store.synced_index()));
        }
    }

    pub(super) fn keep_disk(&mut self, cx: &mut Context) {
        self.uploads.expire(cx);
        if let Some((own, roster)) = self.store.seat().zip(self.store.roster()) {
            let others = own.others().filter_map(|it| roster.voter(it));
            self.log_holds.tell(cx, others);
        }
        // The next checkpoint would have the log pruned up to the newest.
        let newest = self.checkpoints.position().unwrap_or_default().index;
        if !self.store.hides_its_world() {
            let is_needed = self.uploads.is_busy() || self.feed.needs(newest);
            (self.checkpoints).advance(cx, &self.store, &mut self.gate, is_needed);
        }
        if cx.tick(&mut self.next_space_check, cx.tuning.space_check_period()) {
            cx.disk(Job::CheckSpace);
            cx.disk(Job::TellFreeBytes);
        }
        let standbys_are_full = self
            .phase
            .primary_mut()
            .is_some_and(|primary| primary.standbys_are_full(cx));
        let disk_full = self.store.disk_low || standbys_are_full;
        if std::mem::replace(&mut self.disk_full, disk_full) != disk_full {
            cx.emit(Effect::DiskFull(disk_full));
        }
        let disks_spent = self.is_disk_spent()
            || (self.phase.primary_mut()).is_some_and(|primary| primary.standbys_are_spent(cx));
        if std::mem::replace(&mut self.disks_spent, disks_spent) != disks_spent {
            cx.emit(Effect::DiskSpent(disks_spent));
        }
    }

    pub(super) fn is_disk_spent(&self) -> bool {
        self.store.disk_low
            && self.store.free_bytes < worldkeep_log::Config::default().segment_bytes_max
    }
}
