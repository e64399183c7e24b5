//! The log lane: appends, syncs and reads back entries.
//!
//! Changes gather in memory until a sync is asked for, and then cost one write and one
//! `fdatasync`. Creating and deleting files is left to the background lane, and never waited for:
//! while the next segment is not ready, the current one grows.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::disk::{Directory, File};
use crate::index::{Index, Slot};
use crate::job::{BackgroundChore, Chore, LogChore};
use crate::record::Record;
use crate::segment::{self, GROUP_HEADER_BYTES, Located};
use crate::{Config, Disk, Done, Entry, Error, Job, Output, Position, Upkeep};

/// A group this large is written even if nobody has asked for a sync, and its buffer is not kept.
const GROUP_BYTES_KEPT: usize = 4 << 20;

/// The worker for [`Lane::Log`](crate::Lane::Log).
pub struct Log<D: Disk> {
    directory: Directory<D>,
    config: Config,
    index: Index,
    /// Oldest first. The last is the active one.
    segments: VecDeque<SegmentStart>,
    active: Active<D>,
    next: NextSegment,
    /// The group being gathered, with room for its header. Empty if nothing has changed.
    group: Vec<u8>,
    waiting_syncs: Vec<u64>,
    /// The disk is too full to take `group`.
    stalled: bool,
    prune_allowed: u64,
    checkpoint_index: u64,
    pruned: u64,
}

/// A segment, and the index at which the log ended when it was started.
#[derive(Clone, Copy)]
pub(crate) struct SegmentStart {
    pub number: u64,
    pub last_index: u64,
}

/// The segment that is being written.
pub(crate) struct Active<D: Disk> {
    pub number: u64,
    pub file: File<D>,
    pub used_bytes: u64,
    pub prepared_bytes: u64,
}

#[derive(Clone, Copy)]
enum NextSegment {
    NotAsked,
    Asked,
    Ready { bytes: u64 },
}

impl<D: Disk> Log<D> {
    pub(crate) fn new(
        directory: Directory<D>,
        config: Config,
        index: Index,
        segments: VecDeque<SegmentStart>,
        active: Active<D>,
    ) -> Self {
        Log {
            directory,
            config,
            index,
            segments,
            active,
            next: NextSegment::NotAsked,
            group: Vec::new(),
            waiting_syncs: Vec::new(),
            stalled: false,
            prune_allowed: 0,
            checkpoint_index: 0,
            pruned: 0,
        }
    }

    /// Performs the jobs as one group. After an error the log must not be used again.
    ///
    /// # Panics
    ///
    /// On a job of the other lane, or an append that would leave a gap.
    pub fn perform(
        &mut self,
        jobs: impl IntoIterator<Item = Job>,
        output: &mut Output,
    ) -> Result<(), Error> {
        self.roll_if_due()?;
        for job in jobs {
            match job {
                Job::Append(entries) => self.append(&entries),
                Job::EndAt(position) => self.stage(Record::EndAt(position)),
                Job::Metadata(data) => self.stage(Record::Metadata(&data)),
                Job::Sync { token } => self.waiting_syncs.push(token),
                Job::Read {
                    token,
                    first,
                    last,
                    bytes_max,
                } => {
                    output.done.push(Done::Read {
                        token,
                        entries: self.read(first, last, bytes_max)?,
                    });
                }
                Job::Prune { through } => self.prune_allowed = self.prune_allowed.max(through),
                Job::Upkeep(Upkeep(Chore::ForLog(chore))) => self.note(chore),
                other => panic!("the log lane was given {other:?}"),
            }
        }
        if !self.waiting_syncs.is_empty() || self.group.len() > GROUP_BYTES_KEPT || self.stalled {
            self.flush(output)?;
        }
        self.ask_for_next_segment(output);
        self.prune(output);
        Ok(())
    }

    fn note(&mut self, chore: LogChore) {
        match chore {
            LogChore::SegmentReady { bytes } => self.next = NextSegment::Ready { bytes },
            LogChore::CheckpointSaved { index } => {
                self.checkpoint_index = self.checkpoint_index.max(index)
            }
            // A stalled group is tried again whenever the lane runs.
            LogChore::RetryWrite => {}
        }
    }

    fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first().map(|entry| entry.position.index) else {
            return;
        };
        if first <= self.index.last().index {
            let base = self.index.base();
            assert!(
                first > base.index,
                "entry {first} would replace one that was pruned"
            );
            let kept = self.index.get(first - 1).map_or(base, |slot| slot.position);
            self.stage(Record::EndAt(kept));
        }
        for Entry {
            position,
            kind,
            data,
        } in entries
        {
            self.stage(Record::Entry {
                position: *position,
                kind: *kind,
                data,
            });
        }
    }

    fn stage(&mut self, record: Record) {
        if self.group.is_empty() {
            self.group.resize(GROUP_HEADER_BYTES, 0);
        }
        let start = self.group.len();
        record.encode(&mut self.group);
        let offset = self.active.used_bytes + start as u64;
        let located = Located {
            record,
            offset,
            bytes: (self.group.len() - start) as u32,
        };
        let follows = self.index.apply(self.active.number, &located);
        assert!(
            follows,
            "an appended entry does not follow {:?}",
            self.index.last()
        );
    }

    /// Opens the active segment with all that recovery needs once earlier segments are gone.
    pub(crate) fn start_segment(&mut self, previous_bytes: u64) {
        let last = self.index.last();
        self.segments.push_back(SegmentStart {
            number: self.active.number,
            last_index: last.index,
        });
        self.stage(Record::SegmentStart {
            previous_bytes,
            last,
        });
        if let Some(metadata) = self.index.metadata().map(<[u8]>::to_vec) {
            self.stage(Record::Metadata(&metadata));
        }
    }

    /// The last step of recovery: makes the log continue from the checkpoint, durably.
    pub(crate) fn settle(&mut self, checkpoint: Position) -> Result<&Index, Error> {
        if !self.index.holds(checkpoint) {
            self.stage(Record::EndAt(checkpoint));
        }
        self.checkpoint_index = checkpoint.index;
        if !self.group.is_empty() {
            self.write_group()?;
            self.sync_group()?;
        }
        Ok(&self.index)
    }

    fn flush(&mut self, output: &mut Output) -> Result<(), Error> {
        if !self.group.is_empty() {
            // A write that found no room can be repeated. A failed sync cannot, whatever its cause.
            let stalled = match self.write_group() {
                Err(error) if error.is_disk_full() => true,
                result => result.map(|()| false)?,
            };
            if std::mem::replace(&mut self.stalled, stalled) != stalled {
                output.tell_background(BackgroundChore::LogStalled(stalled));
            }
            if stalled {
                return Ok(());
            }
            self.sync_group()?;
        }
        output.done.extend(
            self.waiting_syncs
                .drain(..)
                .map(|token| Done::Synced { token }),
        );
        Ok(())
    }

    fn write_group(&mut self) -> Result<(), Error> {
        let (header, records) = self.group.split_at_mut(GROUP_HEADER_BYTES);
        let records_bytes = u32::try_from(records.len()).expect("group over 4 GiB");
        header.copy_from_slice(&segment::group_header(
            self.active.number,
            self.active.used_bytes,
            records_bytes,
        ));
        self.active.file.write(self.active.used_bytes, &self.group)
    }

    fn sync_group(&mut self) -> Result<(), Error> {
        self.active.file.sync()?;
        self.active.used_bytes += self.group.len() as u64;
        self.group.clear();
        self.group.shrink_to(GROUP_BYTES_KEPT);
        Ok(())
    }

    fn ask_for_next_segment(&mut self, output: &mut Output) {
        let Active {
            number,
            used_bytes,
            prepared_bytes,
            ..
        } = self.active;
        if matches!(self.next, NextSegment::NotAsked) && used_bytes >= prepared_bytes / 2 {
            let bytes = (prepared_bytes * 2)
                .min(self.config.segment_bytes_max)
                .max(self.config.segment_bytes_min);
            output.tell_background(BackgroundChore::PrepareSegment {
                number: number + 1,
                bytes,
            });
            self.next = NextSegment::Asked;
        }
    }

    /// Moves on a little before the segment is full, so that few groups run past its end.
    fn roll_if_due(&mut self) -> Result<(), Error> {
        let NextSegment::Ready { bytes } = self.next else {
            return Ok(());
        };
        let Active {
            number,
            used_bytes,
            prepared_bytes,
            ..
        } = self.active;
        if !self.group.is_empty() || used_bytes < prepared_bytes - prepared_bytes / 16 {
            return Ok(());
        }
        let file = self.directory.open(&segment::name(number + 1))?;
        self.active = Active {
            number: number + 1,
            file,
            used_bytes: 0,
            prepared_bytes: bytes,
        };
        self.next = NextSegment::NotAsked;
        self.start_segment(used_bytes);
        Ok(())
    }

    fn prune(&mut self, output: &mut Output) {
        let through = self.prune_allowed.min(self.checkpoint_index);
        let oldest = self.segments[0].number;
        // Until its first group is synced, a segment cannot stand in for those before it.
        let started = self.segments.len() - usize::from(self.active.used_bytes == 0);
        let needless = self
            .segments
            .range(..started)
            .rposition(|start| start.last_index <= through)
            .unwrap_or(0);
        if needless == 0 && through == self.pruned {
            return;
        }
        self.segments.drain(..needless);
        let kept = self.segments[0].number;
        self.index.forget_before(kept);
        self.pruned = through;
        output.tell_background(BackgroundChore::Delete {
            segments: oldest..kept,
            checkpoints_before: through,
        });
    }

    /// Entries that lie side by side in one segment are fetched with a single read.
    fn read(&self, first: u64, last: u64, bytes_max: usize) -> Result<Vec<Entry>, Error> {
        let mut slots = Vec::new();
        let mut data_bytes = 0;
        for slot in (first..=last).map_while(|index| self.index.get(index)) {
            slots.push(*slot);
            data_bytes += slot.data_bytes as usize;
            if data_bytes >= bytes_max {
                break;
            }
        }
        let mut entries = Vec::with_capacity(slots.len());
        let together = |a: &Slot, b: &Slot| {
            a.segment == b.segment
                && self.is_staged(a) == self.is_staged(b)
                && b.offset - a.offset <= u64::from(a.record_bytes) + 4096
        };
        for run in slots.chunk_by(together) {
            self.read_run(run, &mut entries)?;
        }
        Ok(entries)
    }

    fn is_staged(&self, slot: &Slot) -> bool {
        slot.segment == self.active.number && slot.offset >= self.active.used_bytes
    }

    fn read_run(&self, run: &[Slot], entries: &mut Vec<Entry>) -> Result<(), Error> {
        let (first, last) = (&run[0], &run[run.len() - 1]);
        let bytes = last.offset + u64::from(last.record_bytes) - first.offset;
        let file = self.directory.open(&segment::name(first.segment))?;
        let content = if self.is_staged(first) {
            let start = (first.offset - self.active.used_bytes) as usize;
            Bytes::copy_from_slice(&self.group[start..][..bytes as usize])
        } else {
            file.read(first.offset, bytes)?.into()
        };
        for slot in run {
            match Record::decode(&mut &content[(slot.offset - first.offset) as usize..]) {
                Some(Record::Entry {
                    position,
                    kind,
                    data,
                }) if position == slot.position => {
                    entries.push(Entry {
                        position,
                        kind,
                        data: content.slice_ref(data),
                    });
                }
                _ => return Err(file.damaged(slot.offset)),
            }
        }
        Ok(())
    }
}
