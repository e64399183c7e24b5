//! The first writes of a run, which make the log ready for more.
//!
//! A start that has found damage puts them off until the voter changes something. So a voter that
//! cannot tell whose files these are leaves them as they were, and the next start, by any release,
//! sees the same evidence. A start that finds no room puts them off until there is some.

use super::Log;
use crate::disk::BULK_SYNC_BYTES;
use crate::job::{BackgroundChore, Chore, SegmentExtent};
use crate::reread::KeptNote;
use crate::synced_end::SyncedEnd;
use crate::{Disk, Error, Job, Output, Upkeep, segment};

/// What recovery leaves to be written.
pub(crate) struct Opening {
    pub place: Place,
    /// Segments that were only prepared.
    pub unused: Vec<u64>,
    pub unsealed: Vec<SegmentExtent>,
    /// Jobs that wait for room.
    pub waiting: Vec<Job>,
}

/// Where the log goes on.
#[derive(Clone, Copy)]
pub(crate) enum Place {
    LastSegment {
        torn_bytes: u64,
        /// Its records have the log end elsewhere.
        is_overtaken: bool,
    },
    NewSegment {
        previous_bytes: u64,
        follows_format_1: bool,
        is_end_unread: bool,
    },
}

fn is_change(job: &Job) -> bool {
    !matches!(
        job,
        Job::Sync { .. }
            | Job::Read { .. }
            | Job::ReadStranded { .. }
            | Job::Upkeep(Upkeep(Chore::ForLog(_)))
    )
}

impl<D: Disk> Log<D> {
    /// Opens the log if these jobs need that. Returns those that can be performed now.
    pub(super) fn open_for(
        &mut self,
        jobs: impl IntoIterator<Item = Job>,
        output: &mut Output,
    ) -> Result<Vec<Job>, Error> {
        let opening = self.opening.as_mut().expect("the log is not open yet");
        opening.waiting.extend(jobs);
        let mut jobs = std::mem::take(&mut opening.waiting);
        if !jobs.iter().any(is_change) && !self.owes_segment_ended {
            return Ok(jobs);
        }
        self.open()?;
        let stalled = self.opening.is_some();
        if std::mem::replace(&mut self.stalled, stalled) != stalled {
            output.tell_background(BackgroundChore::LogStalled(stalled));
        }
        if let Some(opening) = &mut self.opening {
            jobs.retain(|it| !it.is_retry());
            opening.waiting = std::mem::take(&mut jobs);
        }
        Ok(jobs)
    }

    /// Leaves the log unopened if there is no room for a new segment.
    pub(crate) fn open(&mut self) -> Result<(), Error> {
        let opening = self.opening.take().expect("the log is not open yet");
        for &number in opening.unused.iter().rev() {
            self.directory.remove(&segment::name(number))?;
        }
        let written = match opening.place {
            Place::LastSegment {
                torn_bytes,
                is_overtaken,
            } => self.go_on_in_segment(torn_bytes, is_overtaken),
            Place::NewSegment {
                previous_bytes,
                follows_format_1,
                is_end_unread,
            } => self.begin_segment(previous_bytes, follows_format_1, is_end_unread),
        };
        match (written, opening.place) {
            // Its record stays staged, and waits for room like any other.
            (Err(error), Place::LastSegment { .. })
                if error.is_disk_full() && !self.group.is_empty() => {}
            (Err(error), Place::NewSegment { .. }) if error.is_disk_full() => {
                let number = self.active.number;
                self.content.segments.retain(|it| it.number != number);
                (self.active.file, self.active.used_bytes) = (None, 0);
                self.group.clear();
                self.opening = Some(opening);
                return self.directory.remove(&segment::name(number));
            }
            (result, _) => result?,
        }
        self.synced_end = SyncedEnd::open(&self.directory)?;
        self.note_synced_end()?;
        self.publish_extents();
        (opening.unsealed.into_iter()).try_for_each(|it| segment::seal(&self.directory, it))
    }

    fn go_on_in_segment(&mut self, torn_bytes: u64, is_overtaken: bool) -> Result<(), Error> {
        let file = self.directory.open(&segment::name(self.active.number))?;
        let end = self.active.used_bytes;
        // What is left of a torn group must not mix with the next one.
        file.fill_with_zeros(end..end + torn_bytes, BULK_SYNC_BYTES)?;
        (self.active.prepared_bytes, self.active.file) = (file.size()?, Some(file));
        if is_overtaken {
            self.restate_end();
        }
        self.end_group()
    }

    fn begin_segment(
        &mut self,
        previous_bytes: u64,
        follows_format_1: bool,
        is_end_unread: bool,
    ) -> Result<(), Error> {
        let (number, bytes) = (self.active.number, self.active.prepared_bytes);
        self.active.file = Some(segment::prepare(&self.directory, number, bytes)?);
        self.start_segment(previous_bytes);
        if follows_format_1 {
            // Its program sees a segment's version only if it can decode all of the first group.
            self.end_group()?;
        }
        self.state_size();
        self.end_group()?;
        // An earlier start's note covers this one's loss too.
        if is_end_unread && self.content.kept_note.is_none() {
            self.content.kept_note = KeptNote::keep(&self.directory, number)?;
        }
        Ok(())
    }

    /// Syncs what has been staged, without waiting for room.
    fn end_group(&mut self) -> Result<(), Error> {
        if !self.group.is_empty() {
            self.write_group()?;
            self.sync_group()?;
        }
        Ok(())
    }
}
