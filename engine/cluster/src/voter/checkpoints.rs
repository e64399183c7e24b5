//! Writes a voter's checkpoints: its own, a peer's, or the one that founds a world.
//!
//! One is written at a time, no more than a window ahead of the disk. The log is pruned only up to
//! the checkpoint before the newest, so a peer that lags a little never needs one. A voter
//! that has none loads a large one as it comes, and uses that state once the checkpoint is saved.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use worldkeep_log::{Checkpoint, Job, Position};
use worldkeep_schema::Moment;

use super::metadata::{CheckpointLabel, Lineage, to_stored};
use super::remembered_commits::RememberedCommits;
use super::store::VoterStore;
use crate::apply_gate::ApplyGate;
use crate::context::Context;
use crate::download::Download;
use crate::term::FOUNDING;
use crate::wire::Manifest;
use crate::{Effect, ImageId, VoterId};

/// On a disk that seems rationed, a checkpoint that nobody waits for is written at this rate, or at
/// twice the log's if that is more, so that it still ends well before the next is due.
const PACED_BYTES_PER_SECOND: u32 = 8 << 20;
/// Gives the disk's other long work the same rate.
const STEP_PERIOD: Duration = Duration::from_millis(32);
/// In a quiet world, each entry is followed by a group that records its commit.
const COMMIT_GROUP_BYTES: u64 = 45;
/// A window holds this many chunks of the usual size.
const PULLED_MAX: u64 = 64;

/// A peer's checkpoint is not shown to include this voter's last commit.
pub(super) struct Unproved;

pub(super) struct Checkpoints {
    newest: Option<Checkpoint>,
    /// Those before it that are not damaged, oldest first. There are several while an archive is behind.
    older: Vec<Checkpoint>,
    is_newest_damaged: bool,
    /// How often that has happened.
    withdrawn: u64,
    writing: Option<Writing>,
    /// The gate's total of bytes when the last image was taken or loaded.
    taken_at_bytes: u64,
    /// The log between the last two that were taken.
    last_span_bytes: u64,
    /// What migrations have freed or prepared since. It counts as log, since a restart must go through it too.
    freed_bytes: u64,
    /// Keeps a full disk from being tried without rest.
    not_before: Moment,
    /// One has failed since the last was saved.
    has_failed: bool,
    /// Set while the disk does its long work in steps.
    next_step: Option<Moment>,
}

struct Writing {
    position: Position,
    source: CheckpointSource,
    is_own: bool,
    /// The sizes of the chunks that the disk has not written yet.
    unwritten: VecDeque<usize>,
    /// Whether only the log's growth has called for it.
    is_routine: bool,
    /// Whether its chunks also go to committed state.
    is_being_loaded: bool,
    bytes: u64,
    /// When the next chunk is due, if it is paced.
    next_chunk_at: Moment,
}

enum CheckpointSource {
    Image {
        image: ImageId,
        /// How many chunks have been asked for and have not come, and the size of the last that did.
        pulled: u64,
        chunk_bytes: u64,
    },
    Peer(Download),
    Founder(VecDeque<Bytes>),
    /// All chunks went to the disk.
    Exhausted,
    Finishing,
}

impl Checkpoints {
    pub fn new(newest: Option<Checkpoint>, older: Vec<Checkpoint>) -> Self {
        Self {
            newest,
            older,
            is_newest_damaged: false,
            withdrawn: 0,
            writing: None,
            taken_at_bytes: 0,
            last_span_bytes: 0,
            freed_bytes: 0,
            not_before: Moment::default(),
            has_failed: false,
            next_step: None,
        }
    }

    pub fn position(&self) -> Option<Position> {
        self.newest.as_ref().map(|checkpoint| checkpoint.position)
    }

    /// The newest checkpoint, if it can be read.
    pub fn manifest(&self, cx: &Context) -> Option<Manifest> {
        let readable = self.newest.as_ref().filter(|_| !self.is_newest_damaged);
        readable.map(|checkpoint| Manifest::new(self.edition(cx), checkpoint))
    }

    /// The oldest readable checkpoint that a log which starts after `base` goes on from.
    pub fn oldest_manifest(&self, cx: &Context, base: Position) -> Option<Manifest> {
        let oldest = self.older.iter().find(|it| it.position >= base);
        let oldest = oldest.map(|checkpoint| Manifest::new(self.edition(cx), checkpoint));
        oldest.or_else(|| self.manifest(cx))
    }

    /// Forgets those that a log which starts after `base` does not go on from.
    pub fn forget_before(&mut self, base: Position) {
        self.older.retain(|it| it.position >= base);
    }

    /// The index of the last of the older checkpoints that is not past `index`.
    pub fn older_up_to(&self, index: u64) -> Option<u64> {
        (self.older.iter().map(|it| it.position.index)).rfind(|it| *it <= index)
    }

    /// A checkpoint that is written again may be cut differently, so it must not pass for the old.
    pub fn edition(&self, cx: &Context) -> u64 {
        cx.boot.wrapping_add(self.withdrawn)
    }

    pub fn damaged(&mut self, position: Position) {
        self.older.retain(|it| it.position != position);
        if self.position() == Some(position) {
            self.is_newest_damaged = true;
            self.withdrawn += 1;
        }
    }

    /// A checkpoint that has failed may fit now.
    pub fn files_deleted(&mut self, cx: &Context) {
        self.not_before = self.not_before.min(cx.now);
    }

    /// What the next checkpoint has yet to take of the disk, if the world has doubled.
    pub fn room_needed(&self) -> u64 {
        let size = self.newest.as_ref().map_or(0, |it| it.data_bytes);
        (2 * size).saturating_sub(self.writing.as_ref().map_or(0, |it| it.bytes))
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    pub fn is_receiving(&self) -> bool {
        self.writing.as_ref().is_some_and(|writing| !writing.is_own)
    }

    pub fn is_finishing(&self) -> bool {
        (self.writing.as_ref()).is_some_and(|it| matches!(it.source, CheckpointSource::Finishing))
    }

    /// Whether committed state has been sent every chunk of this checkpoint.
    pub fn has_loaded(&self, position: Position) -> bool {
        self.writing.as_ref().is_some_and(|it| {
            let is_finishing =
                it.position == position && matches!(it.source, CheckpointSource::Finishing);
            is_finishing && it.is_being_loaded && it.bytes > 0
        })
    }

    pub fn download(&self) -> Option<&Download> {
        match &self.writing.as_ref()?.source {
            CheckpointSource::Peer(download) => Some(download),
            _ => None,
        }
    }

    fn begin(
        &mut self,
        cx: &mut Context,
        position: Position,
        lineage: &Lineage,
        remembered_commits: &RememberedCommits,
        source: CheckpointSource,
    ) {
        self.abandon(cx);
        cx.disk(Job::BeginCheckpoint {
            position,
            metadata: to_stored(&CheckpointLabel {
                lineage: lineage.clone(),
                remembered_commits: remembered_commits.up_to(position),
            }),
        });
        let is_own = matches!(source, CheckpointSource::Image { .. });
        let is_being_loaded = self.newest.is_none()
            && matches!(&source, CheckpointSource::Peer(download) if download.exceeds_window(cx));
        if !is_own {
            cx.disk(Job::RushCheckpoint);
        }
        self.writing = Some(Writing {
            position,
            source,
            is_own,
            unwritten: VecDeque::new(),
            is_routine: false,
            is_being_loaded,
            bytes: 0,
            next_chunk_at: cx.now,
        });
    }

    pub fn abandon(&mut self, cx: &mut Context) {
        if let Some(writing) = self.writing.take() {
            if let CheckpointSource::Image { image, .. } = writing.source {
                cx.emit(Effect::DropImage(image));
            }
            cx.disk(Job::AbandonCheckpoint);
        }
    }

    pub fn found(&mut self, cx: &mut Context, lineage: &Lineage, image: Vec<Bytes>) {
        let source = CheckpointSource::Founder(image.into());
        self.begin(cx, FOUNDING, lineage, &RememberedCommits::default(), source);
    }

    /// Not while a checkpoint is being finished, or fetched with some prospect.
    pub fn would_receive(&self, cx: &Context, from: VoterId) -> bool {
        let busy = self.writing.as_ref().is_some_and(|w| match &w.source {
            CheckpointSource::Peer(download) => {
                download.source() == from || !download.is_worth_leaving(cx)
            }
            CheckpointSource::Finishing => true,
            _ => !w.is_own,
        });
        !busy && cx.now >= self.not_before
    }

    /// Fetches a peer's checkpoint, if it [would](Self::would_receive). That will replace the whole log.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        store: &VoterStore,
        from: VoterId,
        manifest: Manifest,
        remembered_commits: &RememberedCommits,
    ) -> Result<(), Unproved> {
        if !store.is_continued_by(remembered_commits) {
            return Err(Unproved);
        }
        if let Some(lineage) = store.lineage().filter(|_| self.would_receive(cx, from)) {
            let download = Download::new(cx, from, manifest);
            self.begin(
                cx,
                manifest.position.0,
                lineage,
                &remembered_commits.preceded_by(store.remembered_commits()),
                CheckpointSource::Peer(download),
            );
        }
        Ok(())
    }

    pub fn peer_chunk(
        &mut self,
        cx: &Context,
        manifest: Manifest,
        chunk: u64,
        data: Option<Bytes>,
    ) {
        if let Some(Writing {
            source: CheckpointSource::Peer(download),
            ..
        }) = &mut self.writing
        {
            download.receive(cx, manifest, chunk, data);
        }
    }

    pub fn image_chunk(&mut self, cx: &mut Context, from: ImageId, chunk: Option<Bytes>) {
        if let Some(writing) = &mut self.writing
            && let CheckpointSource::Image {
                image,
                pulled,
                chunk_bytes,
            } = &mut writing.source
            && *image == from
        {
            *pulled -= 1;
            *chunk_bytes = chunk.as_ref().map_or(0, |it| it.len() as u64);
            match chunk {
                Some(chunk) => writing.write(cx, chunk),
                None => writing.source = CheckpointSource::Exhausted,
            }
        }
    }

    pub fn chunk_written(&mut self, position: Position) {
        if let Some(writing) = self
            .writing
            .as_mut()
            .filter(|writing| writing.position == position)
        {
            writing.unwritten.pop_front();
        }
    }

    /// Counts the log toward the next checkpoint from here.
    pub fn image_loaded(&mut self, gate: &ApplyGate) {
        self.taken_at_bytes = gate.emitted_bytes();
    }

    pub fn freed(&mut self, bytes: u64) {
        self.freed_bytes += bytes;
    }

    pub fn failed(&mut self, cx: &mut Context, position: Position, reason: &str) {
        tracing::warn!(
            index = position.index,
            reason,
            "could not write a checkpoint"
        );
        if let Some(writing) = self
            .writing
            .as_ref()
            .filter(|writing| writing.position == position)
        {
            self.not_before =
                cx.now + cx.tuning.checkpoint_retry() * if writing.is_own { 10 } else { 1 };
            // The log that called for this checkpoint is still there.
            self.taken_at_bytes = 0;
            self.has_failed = true;
            self.abandon(cx);
        }
    }

    /// Returns the position of the checkpoint that this one succeeds.
    pub fn saved(&mut self, cx: &mut Context, checkpoint: Checkpoint) -> Option<Position> {
        cx.counters.checkpoints += 1;
        self.has_failed = false;
        let was_damaged = std::mem::take(&mut self.is_newest_damaged);
        // One at the same position has just been overwritten.
        (self.older).extend(self.newest.clone().filter(|_| !was_damaged));
        (self.older).retain(|old| old.position.index < checkpoint.position.index);
        self.writing.take_if(|w| {
            w.position == checkpoint.position && matches!(w.source, CheckpointSource::Finishing)
        });
        (self.writing.iter_mut()).for_each(|writing| writing.is_being_loaded = false);
        self.newest
            .replace(checkpoint)
            .map(|previous| previous.position)
    }

    /// Begins a checkpoint of the loaded state, unless one is under way or has just failed.
    pub fn take_now(&mut self, cx: &mut Context, store: &VoterStore, gate: &ApplyGate) {
        if let Some(writing) = &mut self.writing {
            writing.is_routine = false;
        }
        if self.writing.is_none()
            && cx.now >= self.not_before
            && let Some(lineage) = store.lineage()
        {
            let image = ImageId(cx.token());
            self.freed_bytes = 0;
            self.last_span_bytes = (gate.boundary_bytes()).saturating_sub(self.taken_at_bytes);
            self.taken_at_bytes = gate.boundary_bytes();
            let source = CheckpointSource::Image {
                image,
                pulled: 0,
                chunk_bytes: 0,
            };
            self.begin(
                cx,
                gate.boundary(),
                lineage,
                store.remembered_commits(),
                source,
            );
            cx.emit(Effect::TakeImage(image));
        }
    }

    /// `in_demand`: peers still need the newest checkpoint, or the log before it.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        store: &VoterStore,
        gate: &mut ApplyGate,
        in_demand: bool,
    ) {
        if self.writing.is_none()
            && cx.now >= self.not_before
            && let Some((image, lineage)) = store.missing_founding_image().zip(store.lineage())
        {
            self.found(cx, lineage, image.into());
        }
        if self.writing.is_none() && self.is_due(cx, store, gate, in_demand) {
            self.take_now(cx, store, gate);
            (self.writing.iter_mut()).for_each(|writing| writing.is_routine = true);
        }
        let logged = gate.emitted_bytes().saturating_sub(self.taken_at_bytes);
        let may_wait = |writing: &Writing| writing.is_routine && writing.bytes >= 2 * logged;
        let is_paced = store.seems_rationed(cx)
            && !store.disk_low
            && self.writing.as_ref().is_none_or(may_wait);
        if !is_paced && self.next_step.take().is_some() {
            cx.disk(Job::Hurry);
        } else if is_paced && cx.tick(self.next_step.get_or_insert(cx.now), STEP_PERIOD) {
            cx.disk(Job::Step);
        }
        if self
            .writing
            .as_mut()
            .is_some_and(|writing| !writing.advance(cx, store, gate, is_paced))
        {
            self.abandon(cx);
        }
        (self.writing.iter_mut()).for_each(|writing| writing.keep_pace(cx, logged));
    }

    /// How much log calls for a checkpoint.
    pub fn interval_bytes(&self, cx: &Context) -> u64 {
        (cx.tuning.checkpoint_log_bytes).max(self.newest.as_ref().map_or(0, |it| it.data_bytes))
    }

    fn is_due(&self, cx: &Context, store: &VoterStore, gate: &ApplyGate, in_demand: bool) -> bool {
        let Some(newest) = &self.newest else {
            return false;
        };
        let threshold = self.interval_bytes(cx);
        // The last span is kept too. On a busy disk the log also grows while a checkpoint is written, and
        // segments outgrow their size. All of that must fit the eight intervals that operators plan for.
        let left = threshold
            .saturating_mul(5)
            .saturating_sub(self.last_span_bytes);
        let threshold = match in_demand {
            true => left.clamp(threshold, threshold.saturating_mul(3)),
            false => threshold,
        };
        let entries = (gate.boundary().index).saturating_sub(newest.position.index);
        let other_bytes = self.freed_bytes + entries * COMMIT_GROUP_BYTES;
        // The log is of no use without it, and there is no other copy.
        let is_only_copy = store.is_sole_voter()
            && newest.position == FOUNDING
            && !VoterStore::can_keep_founding_image(newest.data_bytes);
        // Only the log tells of the promotion, so a start that cannot read it would rejoin the earlier world.
        let is_of_earlier_world = (store.roster().and_then(|it| it.predecessors().last()))
            .is_some_and(|it| newest.position <= it.end.0 && it.end.0 < gate.boundary());
        gate.released().is_some()
            && entries > 0
            && (is_only_copy
                || is_of_earlier_world
                || gate.emitted_bytes() - self.taken_at_bytes + other_bytes >= threshold)
    }
}

impl Writing {
    fn write(&mut self, cx: &mut Context, chunk: Bytes) {
        self.unwritten.push_back(chunk.len());
        self.bytes += chunk.len() as u64;
        self.next_chunk_at =
            cx.now + Duration::from_secs(chunk.len() as u64) / PACED_BYTES_PER_SECOND;
        cx.disk(Job::WriteChunk(chunk));
    }

    /// Asks for as much of the image as has been `logged` since it was taken. Each request waits behind
    /// the log that is not applied yet, so one at a time would cost a window of log for each chunk.
    fn keep_pace(&mut self, cx: &mut Context, logged: u64) {
        let room = (cx.tuning.window_bytes).saturating_sub(self.unwritten.iter().sum());
        let owed = logged.saturating_sub(self.bytes).min(room as u64);
        // Some chunks have only a few bytes, which says nothing of the next ones.
        let chunk_bytes_min = (cx.tuning.window_bytes as u64).div_ceil(PULLED_MAX);
        while let CheckpointSource::Image {
            image,
            pulled,
            chunk_bytes: chunk_bytes @ 1..,
        } = &mut self.source
            && *pulled < owed / chunk_bytes_min.max(*chunk_bytes)
        {
            *pulled += 1;
            cx.emit(Effect::PullImage(*image));
        }
    }

    /// Returns whether it is worth going on.
    fn advance(
        &mut self,
        cx: &mut Context,
        store: &VoterStore,
        gate: &mut ApplyGate,
        is_paced: bool,
    ) -> bool {
        while (!is_paced || cx.is_due(self.next_chunk_at))
            && self.unwritten.iter().sum::<usize>() < cx.tuning.window_bytes
            && (!self.is_being_loaded || gate.has_room(cx))
            && let Some(chunk) = self.next_chunk(cx)
        {
            if self.is_being_loaded {
                if self.bytes == 0 {
                    gate.begin_image(cx);
                }
                gate.image_chunk(cx, chunk.clone());
            }
            self.write(cx, chunk);
        }
        match &mut self.source {
            CheckpointSource::Peer(_) if store.log.covers(self.position) => return false,
            CheckpointSource::Peer(download) if download.is_complete() => {
                self.source = CheckpointSource::Exhausted
            }
            CheckpointSource::Peer(download) => return download.request(cx),
            CheckpointSource::Founder(chunks) if chunks.is_empty() => {
                self.source = CheckpointSource::Exhausted
            }
            _ => {}
        }
        // A standby releases entries before it has synced them, and its log must not end earlier.
        let log_reaches = !self.is_own || store.synced_index() >= self.position.index;
        if matches!(self.source, CheckpointSource::Exhausted) && log_reaches {
            self.source = CheckpointSource::Finishing;
            cx.disk(Job::FinishCheckpoint);
        }
        true
    }

    fn next_chunk(&mut self, cx: &mut Context) -> Option<Bytes> {
        match &mut self.source {
            CheckpointSource::Image { image, pulled, .. } => {
                if *pulled == 0 {
                    *pulled = 1;
                    cx.emit(Effect::PullImage(*image));
                }
                None
            }
            CheckpointSource::Peer(download) => download.next_chunk(cx),
            CheckpointSource::Founder(chunks) => chunks.pop_front(),
            CheckpointSource::Exhausted | CheckpointSource::Finishing => None,
        }
    }
}
