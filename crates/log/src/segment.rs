//! A segment file: groups of records, followed by zeros.
//!
//! A group is written only after the one before it was synced. So a bad group with a good header
//! anywhere after it had been synced and is damaged, while one without may merely be torn.

use crate::disk::{Directory, File, numbered_name};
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
    let file = directory.create(&name(number))?;
    file.fill_with_zeros(0..bytes)?;
    directory.sync()?;
    Ok(file)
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

/// A record, and where it lies in its segment.
pub(crate) struct Located<'a> {
    pub record: Record<'a>,
    pub offset: u64,
    pub bytes: u32,
}

/// What follows the last whole group of a segment.
pub(crate) enum Tail {
    Zeros,
    /// This many bytes of a group that was never finished, as far as can be told.
    Torn(u64),
    Damaged,
}

/// Reads the groups of a segment in order.
pub(crate) struct Scanner<'a> {
    number: u64,
    content: &'a [u8],
    offset: usize,
}

impl<'a> Scanner<'a> {
    pub fn new(number: u64, content: &'a [u8]) -> Self {
        Scanner {
            number,
            content,
            offset: 0,
        }
    }

    /// The end of the last group that was read.
    pub fn offset(&self) -> u64 {
        self.offset as u64
    }

    /// The next group, if all of it is intact.
    pub fn next_group(&mut self) -> Option<Vec<Located<'a>>> {
        let start = self.offset + GROUP_HEADER_BYTES;
        let end = start + self.records_bytes_at(self.offset)?;
        let mut rest = self.content.get(start..end)?;
        let mut group = Vec::new();
        while !rest.is_empty() {
            let before = rest.len();
            let record = Record::decode(&mut rest)?;
            group.push(Located {
                record,
                offset: (end - before) as u64,
                bytes: (before - rest.len()) as u32,
            });
        }
        self.offset = end;
        Some(group)
    }

    pub fn tail(&self) -> Tail {
        let rest = &self.content[self.offset..];
        let Some(last_used) = rest.iter().rposition(|&byte| byte != 0) else {
            return Tail::Zeros;
        };
        if (1..last_used).any(|skip| self.records_bytes_at(self.offset + skip).is_some()) {
            Tail::Damaged
        } else {
            Tail::Torn(last_used as u64 + 1)
        }
    }

    fn records_bytes_at(&self, offset: usize) -> Option<usize> {
        let header: &[u8; GROUP_HEADER_BYTES] = self.content.get(offset..)?.first_chunk()?;
        let length = u32::from_le_bytes(*header.strip_prefix(GROUP_MAGIC)?.first_chunk()?);
        (*header == group_header(self.number, offset as u64, length)).then_some(length as usize)
    }
}
