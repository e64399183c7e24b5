//! A segment file: groups of records, followed by zeros.
//!
//! A group is written only after the one before it was synced. So a bad group with a good header
//! anywhere after it had been synced and is damaged, while one without may merely be torn,
//! unless the [note of the synced end](crate::synced_end) covers it.

use std::ops::Range;

use crate::disk::{BULK_SYNC_BYTES, Directory, File, numbered_name};
use crate::job::SegmentExtent;
use crate::record::Record;
use crate::{Disk, Error};

pub(crate) const PREFIX: &str = "log-";
pub(crate) const GROUP_HEADER_BYTES: usize = 12;
const GROUP_MAGIC: &[u8; 4] = b"WKLG";

pub(crate) fn name(number: u64) -> String {
    numbered_name(PREFIX, number)
}

/// Creates a segment full of zeros. Syncing over blocks that exist is about twice as fast as
/// appending, because the file system has nothing of its own to commit.
pub(crate) fn prepare<D: Disk>(
    directory: &Directory<D>,
    number: u64,
    bytes: u64,
) -> Result<File<D>, Error> {
    let mut segment = Unprepared::begin(directory, number, bytes)?;
    while !segment.fill(directory, BULK_SYNC_BYTES)? {}
    Ok(segment.file)
}

/// A segment that is being filled with zeros.
pub(crate) struct Unprepared<D: Disk> {
    file: File<D>,
    unfilled: Range<u64>,
}

impl<D: Disk> Unprepared<D> {
    pub fn begin(directory: &Directory<D>, number: u64, bytes: u64) -> Result<Self, Error> {
        Ok(Self {
            file: directory.create(&name(number))?,
            unfilled: 0..bytes,
        })
    }

    /// Takes one sync of the file. Returns whether the segment is ready.
    pub fn fill(&mut self, directory: &Directory<D>, bytes_max: u64) -> Result<bool, Error> {
        let Range { start, end } = self.unfilled;
        self.unfilled.start = end.min(start.saturating_add(bytes_max));
        self.file
            .fill_with_zeros(start..self.unfilled.start, bytes_max)?;
        if self.unfilled.is_empty() {
            directory.sync()?;
        }
        Ok(self.unfilled.is_empty())
    }
}

/// Ends a segment with an empty group, which shows that a later segment had been begun.
pub(crate) fn seal<D: Disk>(directory: &Directory<D>, extent: SegmentExtent) -> Result<(), Error> {
    let SegmentExtent { number, used_bytes } = extent;
    let file = directory.open(&name(number))?;
    match file.write(used_bytes, &group_header(number, used_bytes, 0)) {
        Err(error) if error.is_disk_full() => Ok(()),
        result => result.and_then(|()| file.sync()),
    }
}

/// A header is valid only in the place that it was written for, so neither a misplaced write nor
/// a copy inside some entry's data can pass for a group.
pub(crate) fn group_header(
    segment: u64,
    offset: u64,
    records_bytes: u32,
) -> [u8; GROUP_HEADER_BYTES] {
    let mut checksum = crc32fast::Hasher::new();
    checksum.update(&segment.to_le_bytes());
    checksum.update(&offset.to_le_bytes());
    checksum.update(&records_bytes.to_le_bytes());
    let mut header = [0; GROUP_HEADER_BYTES];
    header[..4].copy_from_slice(GROUP_MAGIC);
    header[4..8].copy_from_slice(&records_bytes.to_le_bytes());
    header[8..].copy_from_slice(&checksum.finalize().to_le_bytes());
    header
}

/// Checks the groups at the start of `range`: at least one, and about `bytes_max` of them. Returns
/// their size.
pub(crate) fn verify<D: Disk>(
    file: &File<D>,
    number: u64,
    range: Range<u64>,
    bytes_max: u64,
) -> Result<u64, Error> {
    let (start, left) = (range.start, range.end - range.start);
    let header = file.read(start, GROUP_HEADER_BYTES as u64)?;
    let records_bytes = Scanner::new(number, start, &header).records_bytes_at(0);
    let first_bytes = (GROUP_HEADER_BYTES + records_bytes.unwrap_or(0)) as u64;
    let content = file.read(start, bytes_max.max(first_bytes).min(left))?;
    let mut scanner = Scanner::new(number, start, &content);
    while scanner.next_group().is_some() {}
    match scanner.offset() - start {
        0 => Err(file.damaged(start)),
        bytes => Ok(bytes),
    }
}

/// A record, and where it lies in its segment.
pub(crate) struct Located<'a> {
    pub record: Record<'a>,
    pub offset: u64,
    pub bytes: u32,
    pub checksum: u32,
}

/// Reads the groups of a segment in order.
pub(crate) struct Scanner<'a> {
    number: u64,
    /// Where `content` lies in the segment.
    origin: u64,
    content: &'a [u8],
    at: usize,
}

impl<'a> Scanner<'a> {
    pub fn new(number: u64, origin: u64, content: &'a [u8]) -> Self {
        Scanner {
            number,
            origin,
            content,
            at: 0,
        }
    }

    /// The end of what has been read.
    pub fn offset(&self) -> u64 {
        self.origin + self.at as u64
    }

    /// The next group, if all of it is intact.
    pub fn next_group(&mut self) -> Option<Vec<Located<'a>>> {
        let mut at = self.at + GROUP_HEADER_BYTES;
        let end = at + self.records_bytes_at(self.at)?;
        let mut group = Vec::new();
        while at < end {
            let located = self.record_in(at..end)?;
            at += located.bytes as usize;
            group.push(located);
        }
        self.at = end;
        Some(group)
    }

    /// The next record that is `sought`, whichever group it is in. `None` at damage, or at the end.
    pub fn find_record(&mut self, sought: impl Fn(&Record) -> bool) -> Option<Located<'a>> {
        loop {
            // A player's data could make an entry's first bytes pass for a header, so it goes first.
            let located = self.record_in(self.at..self.content.len());
            let located = match located {
                Some(located) if sought(&located.record) => located,
                _ if self.records_bytes_at(self.at).is_some() => {
                    self.at += GROUP_HEADER_BYTES;
                    continue;
                }
                other => {
                    self.at += other?.bytes as usize;
                    continue;
                }
            };
            self.at += located.bytes as usize;
            return Some(located);
        }
    }

    fn record_in(&self, range: Range<usize>) -> Option<Located<'a>> {
        let encoded = self.content.get(range.clone())?;
        let mut rest = encoded;
        Some(Located {
            record: Record::decode(&mut rest)?,
            offset: self.origin + range.start as u64,
            bytes: (encoded.len() - rest.len()) as u32,
            checksum: Record::checksum(encoded),
        })
    }

    /// How far it is to the last byte that is not zero.
    pub fn garbage_bytes(&self) -> u64 {
        let last_used = self.content[self.at..].iter().rposition(|&byte| byte != 0);
        last_used.map_or(0, |last| last as u64 + 1)
    }

    /// Where the group at this place ends, if its header is good.
    pub fn group_end(&self) -> Option<u64> {
        let records_bytes = self.records_bytes_at(self.at)?;
        Some(self.offset() + (GROUP_HEADER_BYTES + records_bytes) as u64)
    }

    /// The offset of the first good header past this place.
    pub fn next_header(&self) -> Option<u64> {
        (1..self.garbage_bytes() as usize)
            .find(|skip| self.records_bytes_at(self.at + skip).is_some())
            .map(|skip| self.offset() + skip as u64)
    }

    /// Skips a bad group, up to `end`. Returns its whole records, with `None` wherever others may
    /// be missing. It goes by the records' lengths, since a search would also find records that a
    /// player put into a row.
    pub fn salvage(&mut self, end: u64) -> Vec<Option<Located<'a>>> {
        let mut at = self.at + GROUP_HEADER_BYTES;
        let group_end = self.records_bytes_at(self.at).map(|bytes| at + bytes);
        self.at = (end - self.origin) as usize;
        let mut records = Vec::new();
        while at < self.at
            && let Some(bytes) = Record::size(&self.content[at..])
        {
            let located = self.record_in(at..at + bytes);
            if group_end.is_some_and(|end| at < end) {
                records.push(located);
            } else {
                // It may have been meant for another place. Only an entry says where it belongs.
                let entry = located.filter(|it| matches!(it.record, Record::Entry { .. }));
                records.extend([None, entry]);
            }
            at += bytes;
        }
        if group_end != Some(at) || at < self.at {
            records.push(None);
        }
        records
    }

    fn records_bytes_at(&self, at: usize) -> Option<usize> {
        let header: &[u8; GROUP_HEADER_BYTES] = self.content.get(at..)?.first_chunk()?;
        let length = u32::from_le_bytes(*header.strip_prefix(GROUP_MAGIC)?.first_chunk()?);
        let expected = group_header(self.number, self.origin + at as u64, length);
        (*header == expected).then_some(length as usize)
    }
}
