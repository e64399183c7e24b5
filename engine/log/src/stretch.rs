//! Where some consecutive entries of one term lie in a segment.

use crate::Position;
use crate::record::Record;
use crate::segment::{Located, Scanner};

/// It begins and ends with an entry. Between them may lie other records and the headers of groups.
#[derive(Clone, Copy)]
pub(crate) struct Stretch {
    pub first: Position,
    /// How many entries it was made of, and how many of them no later record has dropped.
    pub count: u32,
    pub kept: u32,
    pub segment: u64,
    pub offset: u64,
    pub bytes: u32,
    /// The sum of their checksums. It tells them from others that were put in their place, with good
    /// checksums of their own.
    pub checksum: u32,
    /// The bytes before it may not be whole records, so no read can pass through them.
    pub follows_damage: bool,
}

impl Stretch {
    /// `None` unless the record is an entry.
    pub fn of(segment: u64, located: &Located, follows_damage: bool) -> Option<Self> {
        let Record::Entry { position, .. } = located.record else {
            return None;
        };
        Some(Stretch {
            first: position,
            count: 1,
            kept: 1,
            segment,
            offset: located.offset,
            bytes: located.bytes,
            checksum: located.checksum,
            follows_damage,
        })
    }

    /// The last entry that is kept.
    pub fn last(&self) -> Position {
        Position {
            index: self.first.index + u64::from(self.kept) - 1,
            ..self.first
        }
    }

    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.bytes)
    }

    /// Takes in the stretch that follows it in the log, if one read of `bytes_max` can get both.
    pub fn absorb(&mut self, next: &Stretch, bytes_max: u32) -> bool {
        let can = self.kept == self.count
            && (self.segment, self.first.term) == (next.segment, next.first.term)
            && !next.follows_damage
            && next.end() - self.offset <= u64::from(bytes_max);
        if can {
            self.count += next.count;
            self.kept += next.kept;
            self.bytes = (next.end() - self.offset) as u32;
            self.checksum = self.checksum.wrapping_add(next.checksum);
        }
        can
    }

    /// The entries that are kept, from its bytes. An error is the offset of damage.
    pub fn entries<'a>(&self, content: &'a [u8]) -> Result<Vec<Located<'a>>, u64> {
        let mut scanner = Scanner::new(self.segment, self.offset, content);
        let (mut entries, mut next, mut checksum) = (Vec::new(), self.first, 0_u32);
        while entries.len() < self.count as usize {
            let is_next =
                |it: &Record| matches!(it, Record::Entry { position, .. } if *position == next);
            let located = scanner.find_record(is_next).ok_or(scanner.offset())?;
            checksum = checksum.wrapping_add(located.checksum);
            next.index += 1;
            entries.push(located);
        }
        entries.truncate(self.kept as usize);
        (checksum == self.checksum)
            .then_some(entries)
            .ok_or(self.offset)
    }
}
