//! The background lane: checkpoints, new segments, deletions, the scrub and free space.
//!
//! A full disk fails a checkpoint or postpones a segment, and harms nothing else.
//!
//! Peers wait for the chunks that this lane reads, and a read that takes long is taken for a hang. So
//! a turn does a few syncs at most, and leaves the rest for the next.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::checkpoint::{self, Saved, Unfinished, Unverified};
use crate::disk::{BULK_SYNC_BYTES, Directory};
use crate::job::{BackgroundChore, Chore, LogChore, SegmentExtent};
use crate::pace::Pace;
use crate::scrub::{Extents, Files, Scrub, Target};
use crate::segment::Unprepared;
use crate::unread::UnreadFiles;
use crate::{Checks, Config, Disk, Done, Error, Job, Output, Position, Upkeep, segment};

/// Reading takes no sync, so this is about as many operations as a step that writes.
const READ_STEP_BYTES: u64 = 4 * BULK_SYNC_BYTES;

/// The worker for [`Lane::Background`](crate::Lane::Background).
pub struct Background<D: Disk> {
    directory: Directory<D>,
    config: Config,
    checks: Checks,
    extents: Extents,
    pace: Pace,
    scrub: Scrub,
    /// How much the last [`Job::Inspect`] asks to be scrubbed, and how much has been.
    scrubbing: Option<(u64, u64)>,
    saved: Vec<Saved>,
    /// The indexes of checkpoints that the start could not use. The log may never get that far again.
    passed_over: Vec<u64>,
    pub(crate) unread: UnreadFiles,
    unfinished: Option<(Position, Unfinished<D>)>,
    unverified: Option<(Position, Unverified<D>)>,
    /// The number and size of a segment that the log is waiting for.
    wanted_segment: Option<(u64, u64)>,
    /// That segment, unless there is no room for it.
    unprepared: Option<Unprepared<D>>,
    /// Whether long work waits for [`Job::Step`].
    is_stepping: bool,
    /// Whether the long work under way goes on by itself, since it was once allowed to.
    is_hurried: bool,
    /// Jobs for which the last turn had no time.
    backlog: VecDeque<Job>,
    /// About how much this turn has written or read back.
    turn_bytes: u64,
    /// Whether a [`Chore::GoOn`] is on its way.
    will_go_on: bool,
    log_stalled: bool,
    space_low: bool,
    owes_free_bytes: bool,
}

impl<D: Disk> Background<D> {
    pub(crate) fn new(
        directory: Directory<D>,
        config: Config,
        checks: Checks,
        extents: Extents,
        pace: Pace,
        saved: Vec<Saved>,
        passed_over: Vec<u64>,
    ) -> Self {
        Background {
            directory,
            config,
            checks,
            extents,
            pace,
            scrub: Scrub::default(),
            scrubbing: None,
            saved,
            passed_over,
            unread: UnreadFiles::default(),
            unfinished: None,
            unverified: None,
            wanted_segment: None,
            unprepared: None,
            is_stepping: false,
            is_hurried: false,
            backlog: VecDeque::new(),
            turn_bytes: 0,
            will_go_on: false,
            log_stalled: false,
            space_low: false,
            owes_free_bytes: false,
        }
    }

    /// Takes one turn at the jobs, reads first. The jobs in `output` must be passed on, since one
    /// of them calls for the next turn. After an error the lane must not be used again.
    ///
    /// # Panics
    ///
    /// On a job of the other lane.
    pub fn perform(
        &mut self,
        jobs: impl IntoIterator<Item = Job>,
        output: &mut Output,
    ) -> Result<(), Error> {
        let mut has_read = false;
        for job in jobs {
            match job {
                Job::ReadChunk { .. } => {
                    has_read = true;
                    self.perform_one(job, output)?
                }
                Job::Upkeep(Upkeep(Chore::GoOn)) => self.will_go_on = false,
                job => self.backlog.push_back(job),
            }
        }
        self.turn_bytes = 0;
        while self.turn_bytes < self.step_bytes()
            && let Some(job) = self.backlog.pop_front()
        {
            self.perform_one(job, output)?;
            self.is_hurried = self.has_long_work() && (self.is_hurried || !self.is_stepping);
        }
        if self.is_hurried {
            if self.unprepared.is_some() {
                self.catch_up(output)?;
            }
            self.verify_checkpoint(READ_STEP_BYTES.max(self.step_bytes()), output)?;
            self.is_hurried = self.has_long_work();
        }
        // Answers leave when the turn ends, and a chunk must not wait for the scrub.
        if !has_read {
            self.scrub_one_record(output)?;
        }
        // Last, since the log may grow by much during a slow turn.
        if std::mem::take(&mut self.owes_free_bytes) {
            let free_bytes = self.directory.free_bytes()?;
            output.done.push(Done::FreeBytes(free_bytes));
        }
        if (self.is_hurried || self.scrubbing.is_some() || !self.backlog.is_empty())
            && !std::mem::replace(&mut self.will_go_on, true)
        {
            output.jobs.push(Job::Upkeep(Upkeep(Chore::GoOn)));
        }
        Ok(())
    }

    fn step_bytes(&self) -> u64 {
        match self.is_stepping {
            true => BULK_SYNC_BYTES,
            false => self.pace.step_bytes(),
        }
    }

    fn has_long_work(&self) -> bool {
        self.unprepared.is_some() || self.unverified.is_some()
    }

    fn perform_one(&mut self, job: Job, output: &mut Output) -> Result<(), Error> {
        if matches!(job, Job::BeginCheckpoint { .. } | Job::AbandonCheckpoint) {
            self.verify_checkpoint(u64::MAX, output)?;
        }
        match job {
            Job::BeginCheckpoint { position, metadata } => {
                match Unfinished::begin(&self.directory, position, &metadata) {
                    Ok(unfinished) => self.unfinished = Some((position, unfinished)),
                    Err(error) => self.give_up(position, error, output)?,
                }
            }
            Job::RushCheckpoint => self
                .unfinished
                .iter_mut()
                .for_each(|(_, it)| it.is_rushed = true),
            Job::WriteChunk(data) => self.write_chunk(&data, output)?,
            Job::FinishCheckpoint => self.finish_checkpoint(output)?,
            Job::AbandonCheckpoint => self.abandon()?,
            Job::ReadChunk {
                token,
                position,
                chunk,
            } => {
                let data = self.read_chunk(position, chunk, output)?;
                output.done.push(Done::Chunk { token, chunk, data });
            }
            Job::Inspect { scrub_bytes } => self.inspect(scrub_bytes, output)?,
            Job::RetryReads => {
                let is_readable = self.unread.try_again(&self.directory);
                output.done.extend(is_readable.then_some(Done::Readable));
            }
            Job::CheckSpace => self.catch_up(output)?,
            Job::TellFreeBytes => self.owes_free_bytes = true,
            Job::Step => {
                self.is_stepping = true;
                match self.unprepared {
                    Some(_) => self.prepare_segment(output)?,
                    None => self.verify_checkpoint(READ_STEP_BYTES, output)?,
                }
            }
            Job::Hurry => {
                self.is_stepping = false;
                self.catch_up(output)?;
            }
            Job::Upkeep(Upkeep(Chore::ForBackground(chore))) => self.do_chore(chore, output)?,
            other => panic!("the background lane was given {other:?}"),
        }
        Ok(())
    }

    fn read_chunk(
        &mut self,
        position: Position,
        chunk: u64,
        output: &mut Output,
    ) -> Result<Option<Bytes>, Error> {
        let Some(saved) = checkpoint::find(&self.saved, position) else {
            return Ok(None);
        };
        match saved.read_chunk(&self.directory, chunk) {
            Err(error) if error.is_damage() => {
                self.report(Target::Checkpoint(position), error.finding(), output);
                Ok(None)
            }
            result => result,
        }
    }

    fn inspect(&mut self, scrub_bytes: u64, output: &mut Output) -> Result<(), Error> {
        let segments = &self.extents.lock().clone();
        let files = Files {
            directory: &self.directory,
            checkpoints: &self.saved,
            segments,
        };
        let findings = files.missing()?;
        // On a slow disk the last one may not have ended, and they must not add up.
        if findings.is_empty() && scrub_bytes > 0 {
            self.scrubbing.get_or_insert((scrub_bytes, 0));
        }
        for (target, finding) in findings {
            self.report(target, finding, output);
        }
        Ok(())
    }

    fn scrub_one_record(&mut self, output: &mut Output) -> Result<(), Error> {
        let Some((wanted, before)) = self.scrubbing else {
            return Ok(());
        };
        let (segments, mut findings) = (self.extents.lock().clone(), Vec::new());
        let files = Files {
            directory: &self.directory,
            checkpoints: &self.saved,
            segments: &segments,
        };
        let bytes = before + self.scrub.step(&files, 1, &mut findings)?;
        let is_pass_finished = self.scrub.is_finished();
        self.scrubbing = (bytes < wanted && !is_pass_finished).then_some((wanted, bytes));
        if self.scrubbing.is_none() {
            output.done.push(Done::Scrubbed {
                bytes,
                is_pass_finished,
            });
        }
        for (target, finding) in findings {
            self.report(target, finding, output);
        }
        Ok(())
    }

    fn report(&mut self, damaged: Target, finding: String, output: &mut Output) {
        match damaged {
            Target::Checkpoint(position) => {
                self.saved
                    .retain(|saved| saved.checkpoint.position != position);
                output
                    .done
                    .push(Done::CheckpointDamaged { position, finding });
            }
            Target::Segment(SegmentExtent { number, .. }) => {
                output.tell_log(LogChore::SegmentDamaged { number, finding })
            }
        }
    }

    fn write_chunk(&mut self, data: &[u8], output: &mut Output) -> Result<(), Error> {
        let step_bytes = self.step_bytes();
        let Some((position, ref mut unfinished)) = self.unfinished else {
            return Ok(());
        };
        self.turn_bytes += data.len() as u64;
        match unfinished.add(data, step_bytes) {
            Ok(()) => output.done.push(Done::ChunkWritten { position }),
            Err(error) => self.give_up(position, error, output)?,
        }
        Ok(())
    }

    fn finish_checkpoint(&mut self, output: &mut Output) -> Result<(), Error> {
        let Some((position, unfinished)) = self.unfinished.take() else {
            return Ok(());
        };
        match unfinished.finish(self.checks) {
            Ok(unverified) => self.unverified = Some((position, unverified)),
            Err(error) => self.give_up(position, error, output)?,
        }
        self.verify_checkpoint(BULK_SYNC_BYTES, output)
    }

    fn verify_checkpoint(&mut self, bytes_max: u64, output: &mut Output) -> Result<(), Error> {
        let Some((position, mut unverified)) = self.unverified.take() else {
            return Ok(());
        };
        let read = unverified.read(bytes_max);
        if let Ok(false) = read {
            self.turn_bytes += bytes_max;
            self.unverified = Some((position, unverified));
            return Ok(());
        }
        match read.and_then(|_| unverified.save(&self.directory)) {
            Ok(saved) => {
                output
                    .done
                    .push(Done::CheckpointSaved(saved.checkpoint.clone()));
                output.tell_log(LogChore::CheckpointSaved {
                    index: position.index,
                });
                self.saved
                    .retain(|other| other.checkpoint.position.index != position.index);
                self.saved.push(saved);
                self.passed_over.retain(|index| *index != position.index);
                Ok(())
            }
            Err(error) => self.give_up(position, error, output),
        }
    }

    /// A full disk is survived, and so is a file that does not read back. A disk that fails a write
    /// is not to be trusted with the log either, nor is memory that gave a wrong image.
    fn give_up(
        &mut self,
        position: Position,
        error: Error,
        output: &mut Output,
    ) -> Result<(), Error> {
        let reason = match error {
            _ if error.is_disk_full() => "the disk has no room for a checkpoint".to_string(),
            _ if error.is_damage() => error.finding(),
            _ => return Err(error),
        };
        output
            .done
            .push(Done::CheckpointFailed { position, reason });
        self.abandon()
    }

    fn abandon(&mut self) -> Result<(), Error> {
        self.unfinished = None;
        self.directory.remove(checkpoint::UNFINISHED)
    }

    fn do_chore(&mut self, chore: BackgroundChore, output: &mut Output) -> Result<(), Error> {
        match chore {
            BackgroundChore::PrepareSegment { number, bytes } => {
                self.wanted_segment = Some((number, bytes))
            }
            BackgroundChore::Seal(extent) => match segment::seal(&self.directory, extent) {
                Err(error) if error.is_damage() => {}
                result => result?,
            },
            BackgroundChore::LogStalled(stalled) => self.log_stalled = stalled,
            BackgroundChore::Delete {
                mut segments,
                checkpoints_before,
            } => {
                segments.try_for_each(|number| self.directory.remove(&segment::name(number)))?;
                self.saved
                    .retain(|saved| saved.checkpoint.position.index >= checkpoints_before);
                let passed_over = std::mem::take(&mut self.passed_over);
                for index in self.directory.numbered(checkpoint::PREFIX)? {
                    if index < checkpoints_before || passed_over.contains(&index) {
                        self.directory.remove(&checkpoint::name(index))?;
                    }
                }
                // Format 1 set damaged files aside, and nothing deleted them.
                for name in self.directory.list()? {
                    let is_ours =
                        name.starts_with(segment::PREFIX) || name.starts_with(checkpoint::PREFIX);
                    if is_ours && name.ends_with(".damaged") {
                        self.directory.remove(&name)?;
                    }
                }
                output.done.push(Done::Deleted {
                    through: checkpoints_before,
                });
            }
        }
        self.catch_up(output)
    }

    /// Does one step of it.
    fn prepare_segment(&mut self, output: &mut Output) -> Result<(), Error> {
        let Some((number, bytes)) = self.wanted_segment else {
            return Ok(());
        };
        let begun = match self.unprepared.take() {
            Some(segment) => Ok(segment),
            None if self.directory.free_bytes()? < bytes => return Ok(()),
            None => Unprepared::begin(&self.directory, number, bytes),
        };
        let step_bytes = self.step_bytes();
        self.turn_bytes += bytes.min(step_bytes);
        let fill = |segment: &mut Unprepared<D>| segment.fill(&self.directory, step_bytes);
        match begun.and_then(|mut segment| Ok((fill(&mut segment)?, segment))) {
            Ok((true, _)) => {
                self.wanted_segment = None;
                output.tell_log(LogChore::SegmentReady { bytes });
            }
            Ok((false, segment)) => self.unprepared = Some(segment),
            Err(error) if error.is_disk_full() => self.directory.remove(&segment::name(number))?,
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Does what was waiting for room, and reports whether room is scarce.
    fn catch_up(&mut self, output: &mut Output) -> Result<(), Error> {
        self.prepare_segment(output)?;
        if self.log_stalled {
            output.tell_log(LogChore::RetryWrite);
        }
        let free_bytes = self.directory.free_bytes()?;
        // The margin keeps a disk that hovers at the limit from turning calls on and off.
        let margin = if self.space_low {
            self.config.free_bytes_min / 8
        } else {
            0
        };
        let lacks_room =
            self.log_stalled || (self.wanted_segment.is_some() && self.unprepared.is_none());
        let low = free_bytes < self.config.free_bytes_min + margin || lacks_room;
        // A write that was just tried again may yet succeed.
        if lacks_room && (!self.log_stalled || free_bytes < self.config.segment_bytes_min) {
            output.done.push(Done::SegmentPostponed);
        }
        if std::mem::replace(&mut self.space_low, low) != low {
            output.done.push(Done::Space { low, free_bytes });
        }
        Ok(())
    }
}
