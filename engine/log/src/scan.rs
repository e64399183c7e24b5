//! One pass over the segments, which keeps every entry that can still be read.
//!
//! Damage cuts the log into pieces. Each is a stretch of a log that this disk held at some time.
//! Two pieces are not assumed to belong together, since the records between them may have dropped
//! entries. Only a term proves it: one primary wrote all entries of a term, in order.

use std::collections::VecDeque;

use crate::checks::Worlds;
use crate::disk::Directory;
use crate::error::damaged_at;
use crate::index::EntryIndex;
use crate::job::SegmentExtent;
use crate::log::SegmentStart;
use crate::record::Record;
use crate::segment::{self, GROUP_HEADER_BYTES, Located, Scanner};
use crate::stretch::Stretch;
use crate::unread::UnreadFiles;
use crate::{Config, Disk, Error, Position};

#[derive(Default)]
pub(crate) struct SegmentScan {
    config: Config,
    /// The log had been synced at least this far.
    pub synced_end: Option<SegmentExtent>,
    /// The piece that was written last.
    pub current: EntryIndex,
    pub earlier: Vec<EntryIndex>,
    pub metadata: Option<Vec<u8>>,
    pub committed: Option<Position>,
    pub lost_through: Position,
    pub segments: VecDeque<SegmentStart>,
    pub damage: Vec<String>,
    pub unread: UnreadFiles,
    /// Whether records were lost since the last one that showed where the log ended.
    pub is_in_gap: bool,
    /// Of the last of `segments`.
    pub tail: Tail,
    /// The last segments, if they have no whole group. They were only prepared.
    pub unused: Vec<u64>,
    /// Whole segments that have a successor and no seal: those of format 1, or a crash came first.
    pub unsealed: Vec<SegmentExtent>,
}

/// How a segment ends.
#[derive(Default)]
pub(crate) struct Tail {
    /// The extent of the groups, and of any garbage after them.
    pub used_bytes: u64,
    pub torn_bytes: u64,
    /// Whether the segment has damage anywhere.
    pub is_damaged: bool,
    is_sealed: bool,
    /// Format 1 does not say.
    pub prepared_bytes: Option<u64>,
    /// Whether part of the garbage could not be read.
    is_unreadable: bool,
    /// Whether the garbage goes on past the group that it starts in, so it is more than one write.
    is_overlong: bool,
    /// The file. Records in its garbage count only if that turns out to have been synced.
    content: Vec<u8>,
}

impl SegmentScan {
    pub fn new(config: Config) -> Self {
        SegmentScan {
            config,
            ..SegmentScan::default()
        }
    }

    pub fn read_segment<D: Disk>(
        &mut self,
        directory: &Directory<D>,
        number: u64,
        worlds: &mut Worlds,
    ) -> Result<(), Error> {
        let file = directory.open(&segment::name(number))?;
        file.sync()?;
        let (content, last_unreadable) = file.read_what_is_left()?;
        if last_unreadable.is_some() {
            self.unread.add(segment::name(number));
        }
        let mut scanner = Scanner::new(number, 0, &content);
        let mut group = scanner.next_group();
        let previous_bytes = match group.iter().flatten().next().map(|first| first.record) {
            Some(Record::OtherVersion(found)) => return Err(file.other_version(found)),
            Some(Record::SegmentStart { previous_bytes, .. }) => Some(previous_bytes),
            None if last_unreadable.is_none()
                && scanner.next_header().is_none()
                && (self.synced_bytes(number) == 0 || scanner.garbage_bytes() == 0) =>
            {
                self.unused.push(number);
                return Ok(());
            }
            _ => None,
        };
        self.begin_segment(directory, number, previous_bytes, worlds);
        loop {
            let offset = scanner.offset();
            if group.as_ref().is_some_and(Vec::is_empty) {
                self.tail.used_bytes = offset - GROUP_HEADER_BYTES as u64;
                (self.tail.is_sealed, self.tail.content) = (true, content);
                return Ok(());
            } else if let Some(records) = group {
                self.scan(number, &file.path, records.into_iter().map(Some), worlds);
            } else if let Some(next) = scanner.next_header() {
                self.found(damaged_at(&file.path, offset));
                self.scan(number, &file.path, scanner.salvage(next), worlds);
            } else {
                self.tail.used_bytes = offset;
                self.tail.torn_bytes = scanner.garbage_bytes();
                self.tail.is_unreadable = last_unreadable.is_some_and(|last| last >= offset);
                // Past the prepared size, a write that found no room is repeated with more records.
                let limit = (self.tail.prepared_bytes.unwrap_or(0))
                    .min((offset + self.tail.torn_bytes).saturating_sub(1));
                self.tail.is_overlong = scanner.group_end().is_some_and(|end| end <= limit);
                self.tail.content = content;
                return Ok(());
            }
            group = scanner.next_group();
        }
    }

    /// How much of a segment is known to have been synced.
    fn synced_bytes(&self, number: u64) -> u64 {
        let end = self.synced_end.filter(|end| end.number == number);
        end.map_or(0, |end| end.used_bytes)
    }

    /// A segment was started only after all of the one before it was synced.
    fn begin_segment<D: Disk>(
        &mut self,
        directory: &Directory<D>,
        number: u64,
        previous_bytes: Option<u64>,
        worlds: &mut Worlds,
    ) {
        let path = |number| directory.0.path(&segment::name(number));
        if let Some(previous) = self.segments.back().map(|start| start.number) {
            let is_whole = match previous_bytes.filter(|_| previous + 1 == number) {
                Some(bytes) => bytes == self.tail.used_bytes,
                None => self.tail.torn_bytes == 0,
            };
            if !is_whole {
                self.tail_is_damaged(previous, &path(previous), worlds);
            } else if !self.tail.is_sealed && !self.tail.is_unreadable {
                let (number, used_bytes) = (previous, self.tail.used_bytes);
                self.unsealed.push(SegmentExtent { number, used_bytes });
            }
            if previous + 1 != number && !self.unused.contains(&(previous + 1)) {
                self.found(format!("{} is missing", path(previous + 1)));
                self.is_in_gap = true;
            }
        }
        for number in std::mem::take(&mut self.unused) {
            self.found(damaged_at(&path(number), 0));
            self.is_in_gap = true;
            self.segments.push_back(SegmentStart::unreadable(number));
        }
        self.segments.push_back(SegmentStart::unreadable(number));
        self.tail = Tail::default();
    }

    /// The number for a new segment. None that is missing has had it, so that one can be put back.
    pub fn next_number(&self) -> u64 {
        let last = self.segments.back().map_or(0, |start| start.number);
        let noted = self.synced_end.map_or(0, |end| end.number);
        noted.max(last + u64::from(self.tail.is_sealed)) + 1
    }

    /// For a directory with no segment, whose other files show that it has had one.
    pub fn miss_all<D: Disk>(&mut self, directory: &Directory<D>) {
        self.found(format!(
            "the log in {} is missing or blank",
            directory.0.path("")
        ));
        self.is_in_gap = true;
    }

    /// Looks for signs that the log went on after the last whole group.
    pub fn finish<D: Disk>(&mut self, directory: &Directory<D>, worlds: &mut Worlds) {
        let Some(last) = self.segments.back().map(|start| start.number) else {
            return;
        };
        let path = |number| directory.0.path(&segment::name(number));
        let bytes = self.tail.content.len() as u64;
        let is_short = bytes < (self.tail.prepared_bytes).unwrap_or(self.config.segment_bytes_min);
        let lacks_synced = self.tail.used_bytes < self.synced_bytes(last);
        // A torn write can be read back, so garbage that cannot may have been synced.
        if self.tail.is_unreadable || self.tail.is_overlong || lacks_synced && !is_short {
            self.tail_is_damaged(last, &path(last), worlds);
            // The next segment names this size, by which later starts know the garbage for damage too.
            self.tail.used_bytes += self.tail.torn_bytes;
        } else if self.tail.is_sealed || self.synced_end.is_some_and(|end| end.number > last) {
            self.found(format!("{} is missing or blank", path(last + 1)));
            self.is_in_gap = true;
        } else if is_short {
            self.found(format!("{} was cut short at byte {bytes}", path(last)));
            // Zeros in the place of the next group show that only zeros are gone.
            self.is_in_gap |=
                lacks_synced || self.tail.torn_bytes > 0 || bytes == self.tail.used_bytes;
        }
    }

    fn tail_is_damaged(&mut self, number: u64, path: &str, worlds: &mut Worlds) {
        let (start, content) = (self.tail.used_bytes, std::mem::take(&mut self.tail.content));
        self.found(damaged_at(path, start));
        let mut scanner = Scanner::new(number, start, &content[start as usize..]);
        let records = scanner.salvage(start + self.tail.torn_bytes);
        self.scan(number, path, records.into_iter().chain([None]), worlds);
    }

    fn found(&mut self, finding: String) {
        self.tail.is_damaged = true;
        self.damage.push(finding);
    }

    /// `None` stands for records that were lost.
    fn scan<'a>(
        &mut self,
        number: u64,
        path: &str,
        records: impl IntoIterator<Item = Option<Located<'a>>>,
        worlds: &mut Worlds,
    ) {
        for located in records {
            let Some(located) = located else {
                self.is_in_gap = true;
                continue;
            };
            if let Record::Metadata(data) = located.record {
                worlds.note_log(path, data);
            }
            if !self.apply(number, &located) {
                self.found(damaged_at(path, located.offset));
                self.is_in_gap = true;
            }
        }
        self.current.thin(&self.config);
    }

    fn add_after_gap(&mut self, entry: Stretch) {
        if self.current.last() != entry.first.presumed_predecessor() {
            let next = EntryIndex::presumed_before(entry.first);
            self.earlier
                .push(std::mem::replace(&mut self.current, next));
        }
        self.current.push(entry);
    }

    /// Returns false for a record that cannot come next.
    fn apply(&mut self, segment: u64, located: &Located) -> bool {
        match located.record {
            Record::Metadata(data) => {
                data.clone_into(self.metadata.get_or_insert_default());
                self.committed = None;
            }
            Record::LostThrough(position) => self.lost_through = position,
            Record::Prepared { bytes, committed } => {
                self.tail.prepared_bytes = Some(bytes);
                self.committed = committed.or(self.committed);
            }
            Record::Entry { .. } if self.is_in_gap => {
                self.add_after_gap(Stretch::of(segment, located, true).expect("it is an entry"));
                self.is_in_gap = false;
            }
            Record::SegmentStart {
                previous_bytes,
                last,
            } => {
                let start = self.segments.back_mut().expect("a segment is being read");
                (start.last_index, start.previous_bytes) = (last.index, previous_bytes);
                self.lost_through = Position::default();
                self.go_on_from(last);
            }
            Record::EndAt(last) if self.is_in_gap || !self.current.holds(last) => {
                self.go_on_from(last)
            }
            _ => return self.current.apply(segment, located, self.tail.is_damaged),
        }
        true
    }

    /// Makes a piece that ends at `last` the current one, and drops nothing from the others.
    fn go_on_from(&mut self, last: Position) {
        self.is_in_gap = false;
        let mut pieces = std::mem::take(&mut self.earlier);
        pieces.push(std::mem::take(&mut self.current));
        let holders = (0..pieces.len()).filter(|&piece| pieces[piece].holds(last));
        self.current = match holders.min_by_key(|&piece| pieces[piece].base().index) {
            Some(piece) if pieces[piece].last() == last => pieces.remove(piece),
            Some(piece) => pieces[piece].clone(),
            None => EntryIndex::default(),
        };
        self.current.end_at(last);
        self.earlier = pieces;
    }
}
