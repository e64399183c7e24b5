//! The log lane: appends, syncs and reads back entries.
//!
//! Changes gather in memory until a sync is asked for, and then cost one write and one
//! `fdatasync`. Creating and deleting files is left to the background lane, and never waited for:
//! while the next segment is not ready, the current one grows.

mod opening;
mod read;

use std::collections::{VecDeque, vec_deque};

use crate::disk::{Directory, File};
use crate::index::EntryIndex;
use crate::job::{BackgroundChore, Chore, LogChore, SegmentExtent};
use crate::pace::Pace;
use crate::record::Record;
use crate::reread::KeptNote;
use crate::scrub::Extents;
use crate::segment::{self, GROUP_HEADER_BYTES, Located};
use crate::synced_end::SyncedEnd;
use crate::{
    Config, Disk, Done, Entry, Error, Job, Output, Position, Upkeep, WorldMark, world_mark,
};

pub(crate) use opening::{Opening, Place};

/// A group this large is written even if nobody has asked for a sync, and its buffer is not kept.
const GROUP_BYTES_KEPT: usize = 4 << 20;

/// The worker for [`Lane::Log`](crate::Lane::Log).
pub struct Log<D: Disk> {
    directory: Directory<D>,
    config: Config,
    content: Content,
    pub(crate) extents: Extents,
    pub(crate) pace: Pace,
    active: Active<D>,
    opening: Option<Opening>,
    synced_end: SyncedEnd<D>,
    next: NextSegment,
    /// The group being gathered, with room for its header. Empty if nothing has changed.
    group: Vec<u8>,
    waiting_syncs: Vec<u64>,
    /// The directory lacks [`Content::mark`].
    owes_mark: bool,
    /// The note of the synced end may be a signed one, as the disk has it.
    was_signed: bool,
    /// The disk is too full to take `group`.
    stalled: bool,
    /// Where the log ends without the group that is being staged.
    last_synced: Position,
    /// Until it is set, not even a segment without a readable entry is deleted.
    prune_allowed: Option<u64>,
    pruned: Option<u64>,
    /// Segments up to this number are to be deleted as soon as a checkpoint allows.
    unwanted: u64,
    owes_segment_ended: bool,
}

/// What the files hold.
pub(crate) struct Content {
    pub index: EntryIndex,
    pub stranded: Vec<EntryIndex>,
    pub metadata: Option<Vec<u8>>,
    pub committed: Option<Position>,
    pub lost_through: Position,
    pub kept_note: Option<KeptNote>,
    pub mark: Option<WorldMark>,
    /// Oldest first. The last is the active one, once the log is open.
    pub segments: VecDeque<SegmentStart>,
    pub checkpoint_index: u64,
}

/// A segment, and the index at which the log ended when it was started.
#[derive(Clone, Copy)]
pub(crate) struct SegmentStart {
    pub number: u64,
    pub last_index: u64,
    /// The used size of the segment before it.
    pub previous_bytes: u64,
}

impl SegmentStart {
    /// Such a segment cannot stand in for those before it.
    pub fn unreadable(number: u64) -> Self {
        SegmentStart {
            number,
            last_index: u64::MAX,
            previous_bytes: 0,
        }
    }
}

/// The segment that is being written.
pub(crate) struct Active<D: Disk> {
    pub number: u64,
    /// Set once the log is [open](opening).
    pub file: Option<File<D>>,
    pub used_bytes: u64,
    pub prepared_bytes: u64,
    /// The size that its records state. The file may have grown since.
    pub stated_bytes: u64,
}

impl<D: Disk> Active<D> {
    fn file(&self) -> &File<D> {
        self.file.as_ref().expect("the log is open")
    }
}

#[derive(Clone, Copy)]
enum NextSegment {
    NotAsked,
    Asked,
    Ready { bytes: u64 },
}

impl<D: Disk> Log<D> {
    /// Damage that the start has found is not reported a second time.
    pub(crate) fn new(
        directory: Directory<D>,
        config: Config,
        content: Content,
        active: Active<D>,
        opening: Opening,
        has_found_damage: bool,
    ) -> Self {
        Log {
            unwanted: if has_found_damage {
                active.number - 1
            } else {
                0
            },
            opening: Some(opening),
            directory,
            config,
            last_synced: content.index.last(),
            content,
            extents: Extents::default(),
            pace: Pace::default(),
            active,
            synced_end: SyncedEnd::none(),
            next: NextSegment::NotAsked,
            group: Vec::new(),
            waiting_syncs: Vec::new(),
            owes_mark: false,
            was_signed: false,
            stalled: false,
            prune_allowed: None,
            pruned: None,
            owes_segment_ended: false,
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
        if self.opening.is_none() {
            return self.perform_now(jobs, output);
        }
        let jobs = self.open_for(jobs, output)?;
        self.perform_now(jobs, output)
    }

    fn perform_now(
        &mut self,
        jobs: impl IntoIterator<Item = Job>,
        output: &mut Output,
    ) -> Result<(), Error> {
        self.roll_if_due()?;
        for job in jobs {
            match job {
                Job::Append(entries) => self.append(&entries),
                Job::EndAt(position) => self.stage(Record::EndAt(position)),
                Job::Metadata(data) => {
                    self.stage(Record::Metadata(&data));
                    self.content.metadata = Some(data.into());
                    self.content.committed = None;
                }
                Job::Committed(position) => {
                    self.content.committed = Some(position);
                    self.state_size();
                }
                Job::LostThrough(position) => {
                    if let Some(note) = self.content.kept_note.take() {
                        note.delete(&self.directory)?;
                    }
                    self.stage(Record::LostThrough(position));
                    self.content.lost_through = position;
                }
                Job::Mark(mark) => {
                    let earlier = self.content.mark.replace(mark);
                    self.was_signed |= earlier.is_some_and(|it| it.is_signed);
                    self.owes_mark = true;
                }
                Job::Sync { token } => self.waiting_syncs.push(token),
                Job::Read {
                    token,
                    first,
                    last,
                    bytes_max,
                } => {
                    let entries = self.read(first..=last, bytes_max, output)?;
                    output.done.push(Done::Read { token, entries });
                }
                Job::ReadStranded {
                    token,
                    first,
                    bytes_max,
                } => {
                    let entries = self.read_stranded(first, bytes_max)?;
                    output.done.push(Done::Read { token, entries });
                }
                Job::EndSegment => self.give_up_segments(self.active.number),
                Job::Prune { through } => {
                    self.prune_allowed = self.prune_allowed.max(Some(through))
                }
                Job::Upkeep(Upkeep(Chore::ForLog(chore))) => self.note(chore, output),
                other => panic!("the log lane was given {other:?}"),
            }
        }
        let is_awaited = !self.waiting_syncs.is_empty() || self.owes_segment_ended;
        if is_awaited || self.group.len() > GROUP_BYTES_KEPT || self.stalled {
            self.flush(output)?;
        }
        if self.opening.is_some() {
            return Ok(());
        }
        // Nothing more need come in an idle world, so the new segment must not wait for a job. It
        // can only begin once the old one's last group is written.
        if self.owes_segment_ended {
            self.roll_if_due()?;
            self.flush(output)?;
        }
        self.report_segment_ended(output);
        self.ask_for_next_segment(output);
        self.prune(output);
        self.publish_extents();
        Ok(())
    }

    fn note(&mut self, chore: LogChore, output: &mut Output) {
        match chore {
            LogChore::SegmentReady { bytes } => self.next = NextSegment::Ready { bytes },
            LogChore::CheckpointSaved { index } => {
                self.content.checkpoint_index = self.content.checkpoint_index.max(index)
            }
            LogChore::SegmentDamaged { number, finding } => self.damaged(number, finding, output),
            // A stalled group is tried again whenever the lane runs.
            LogChore::RetryWrite => {}
        }
    }

    fn damaged(&mut self, segment: u64, finding: String, output: &mut Output) {
        if segment > self.unwanted && segment >= self.content.segments[0].number {
            output.done.push(Done::SegmentDamaged { finding });
            self.give_up_segments(segment);
        }
    }

    fn give_up_segments(&mut self, through: u64) {
        self.unwanted = through;
        self.owes_segment_ended = true;
    }

    fn report_segment_ended(&mut self, output: &mut Output) {
        if self.owes_segment_ended
            && let Some(next) = self.started().find(|start| start.number > self.unwanted)
        {
            let index = next.last_index;
            output.done.push(Done::SegmentEnded { index });
            self.owes_segment_ended = false;
        }
    }

    /// Until its first group is synced, a segment cannot stand in for those before it.
    fn started(&self) -> vec_deque::Iter<'_, SegmentStart> {
        let count = self.content.segments.len() - usize::from(self.active.used_bytes == 0);
        self.content.segments.range(..count)
    }

    fn publish_extents(&self) {
        let starts = self.content.segments.iter();
        let sizes = starts.clone().skip(1).map(|next| next.previous_bytes);
        let wanted = starts
            .zip(sizes.chain([self.active.used_bytes]))
            .filter(|(start, _)| start.number > self.unwanted)
            .map(|(start, used_bytes)| SegmentExtent {
                number: start.number,
                used_bytes,
            });
        self.extents.lock().splice(.., wanted);
    }

    fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first().map(|entry| entry.position.index) else {
            return;
        };
        if first <= self.content.index.last().index {
            let base = self.content.index.base();
            assert!(
                first > base.index,
                "entry {first} would replace one that was pruned"
            );
            let kept = self.content.index.position(first - 1).unwrap_or(base);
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
            checksum: Record::checksum(&self.group[start..]),
        };
        let follows = self
            .content
            .index
            .apply(self.active.number, &located, false);
        assert!(
            follows,
            "an appended entry does not follow {:?}",
            self.content.index.last()
        );
    }

    /// Opens the active segment with all that recovery needs once earlier segments are gone.
    fn start_segment(&mut self, previous_bytes: u64) {
        let last = self.content.index.last();
        self.content.segments.push_back(SegmentStart {
            number: self.active.number,
            last_index: last.index,
            previous_bytes,
        });
        self.stage(Record::SegmentStart {
            previous_bytes,
            last,
        });
        if let Some(metadata) = self.content.metadata.clone() {
            self.stage(Record::Metadata(&metadata));
        }
        if self.content.lost_through != Position::default() {
            self.stage(Record::LostThrough(self.content.lost_through));
        }
    }

    /// Says in the active segment how large its file was begun, and the latest commit.
    fn state_size(&mut self) {
        let (bytes, committed) = (self.active.stated_bytes, self.content.committed);
        self.stage(Record::Prepared { bytes, committed });
    }

    /// Says in the active segment that the log ends elsewhere than its records so far suggest.
    fn restate_end(&mut self) {
        self.stage(Record::EndAt(self.content.index.last()));
    }

    fn note_synced_end(&self) -> Result<(), Error> {
        let end = SegmentExtent {
            number: self.active.number,
            used_bytes: self.active.used_bytes,
        };
        let is_signed = self.content.mark.as_ref().is_some_and(|it| it.is_signed);
        self.synced_end.write(end, is_signed)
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
            let begins_segment = self.active.used_bytes == 0;
            self.sync_group()?;
            if let Some(start) = self.content.segments.back().filter(|_| begins_segment) {
                output.tell_background(BackgroundChore::Seal(SegmentExtent {
                    number: start.number - 1,
                    used_bytes: start.previous_bytes,
                }));
            }
        }
        if std::mem::take(&mut self.owes_mark)
            && let Some(mark) = &self.content.mark
        {
            world_mark::write(&self.directory, mark)?;
            self.note_synced_end()?;
            if std::mem::take(&mut self.was_signed) || mark.is_signed {
                self.synced_end.sync()?;
            }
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
        self.active
            .file()
            .write(self.active.used_bytes, &self.group)
    }

    fn sync_group(&mut self) -> Result<(), Error> {
        self.active.file().sync()?;
        self.last_synced = self.content.index.last();
        self.content.index.thin(&self.config);
        self.active.used_bytes += self.group.len() as u64;
        self.pace.note_group(self.group.len() as u64);
        self.group.clear();
        self.group.shrink_to(GROUP_BYTES_KEPT);
        self.note_synced_end()
    }

    fn ask_for_next_segment(&mut self, output: &mut Output) {
        let Active {
            number,
            used_bytes,
            prepared_bytes,
            ..
        } = self.active;
        let is_needed = used_bytes >= prepared_bytes / 2 || number == self.unwanted;
        if matches!(self.next, NextSegment::NotAsked) && is_needed {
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
        let is_due = used_bytes >= prepared_bytes - prepared_bytes / 16 || number == self.unwanted;
        if !self.group.is_empty() || !is_due {
            return Ok(());
        }
        self.next = NextSegment::NotAsked;
        let file = match self.directory.open(&segment::name(number + 1)) {
            Err(error) if error.is_damage() => return Ok(()),
            result => result?,
        };
        self.active = Active {
            number: number + 1,
            file: Some(file),
            used_bytes: 0,
            prepared_bytes: bytes,
            stated_bytes: bytes,
        };
        // These two may have been deleted with the directory.
        self.owes_mark |= !world_mark::exists(&self.directory)?;
        self.synced_end = SyncedEnd::open(&self.directory)?;
        self.start_segment(used_bytes);
        self.state_size();
        Ok(())
    }

    fn prune(&mut self, output: &mut Output) {
        let Some(allowed) = self.prune_allowed else {
            return;
        };
        let through = allowed.min(self.content.checkpoint_index);
        let oldest = self.content.segments[0].number;
        let (index, stranded) = (&self.content.index, &self.content.stranded);
        // A piece that was appended again is still the only copy until that append is synced.
        let safe_end = index.last().min(self.last_synced);
        let pieces = stranded.iter().filter(|piece| piece.last() > safe_end);
        let needed = (pieces.chain([index]))
            .filter_map(|piece| piece.first_segment_after(through))
            .fold(u64::MAX, u64::min);
        let needless = self
            .started()
            .rposition(|start| start.last_index <= through && start.number <= needed)
            .unwrap_or(0);
        if needless == 0 && Some(through) == self.pruned {
            return;
        }
        self.content.segments.drain(..needless);
        let kept = self.content.segments[0].number;
        self.content.index.forget_before(kept);
        for piece in &mut self.content.stranded {
            piece.forget_before(kept);
        }
        self.content
            .stranded
            .retain(|piece| piece.last() != piece.base());
        self.pruned = Some(through);
        output.tell_background(BackgroundChore::Delete {
            segments: oldest..kept,
            checkpoints_before: through,
        });
    }
}
