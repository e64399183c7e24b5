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
        let (number, used_bytes) = (self.active.number, self.active.used_bytes);
        match opening.place {
            Place::LastSegment {
                torn_bytes,
                is_overtaken,
            } => {
                let file = self.directory.open(&segment::name(number))?;
                // What is left of a torn group must not mix with the next one.
                file.fill_with_zeros(used_bytes..used_bytes + torn_bytes, BULK_SYNC_BYTES)?;
                (self.active.prepared_bytes, self.active.file) = (file.size()?, Some(file));
                if is_overtaken {
                    self.restate_end();
                }
            }
            Place::NewSegment {
                previous_bytes,
                follows_format_1,
                is_end_unread,
            } => {
                match segment::prepare(&self.directory, number, self.active.prepared_bytes) {
                    Err(error) if error.is_disk_full() => {
                        self.opening = Some(opening);
                        return self.directory.remove(&segment::name(number));
                    }
                    file => self.active.file = Some(file?),
                }
                self.start_segment(previous_bytes);
                if follows_format_1 {
                    // Its program sees a segment's version only if it can decode all of the first group.
                    self.end_group()?;
                }
                self.state_size();
                // An earlier start's note covers this one's loss too.
                if is_end_unread && self.content.kept_note.is_none() {
                    self.end_group()?;
                    self.content.kept_note = KeptNote::keep(&self.directory, number)?;
                }
            }
        }
        self.end_group()?;
        self.synced_end = SyncedEnd::open(&self.directory)?;
        self.note_synced_end()?;
        self.publish_extents();
        (opening.unsealed.into_iter()).try_for_each(|it| segment::seal(&self.directory, it))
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
