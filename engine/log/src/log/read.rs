//! Reads entries back. A read stops at the first that is damaged.

use std::ops::RangeInclusive;

use bytes::Bytes;

use super::Log;
use crate::index::{EntryIndex, Slot};
use crate::record::Record;
use crate::{Disk, Entry, Error, Output, Position, segment};

/// The entries before the first bad one, and that one's segment with what is wrong.
type Found = (Vec<Entry>, Option<(u64, String)>);

impl<D: Disk> Log<D> {
    pub(super) fn read(
        &mut self,
        indexes: RangeInclusive<u64>,
        bytes_max: usize,
        output: &mut Output,
    ) -> Result<Vec<Entry>, Error> {
        let (entries, damage) = self.read_piece(&self.content.index, indexes, bytes_max)?;
        if let Some((segment, finding)) = damage {
            self.damaged(segment, finding, output);
        }
        Ok(entries)
    }

    pub(super) fn read_stranded(
        &self,
        first: Position,
        bytes_max: usize,
    ) -> Result<Vec<Entry>, Error> {
        let holders = self.content.stranded.iter();
        let holders = holders.filter(|piece| piece.holds(first) && piece.base() != first);
        match holders.max_by_key(|piece| piece.last()) {
            Some(piece) => Ok(self.read_piece(piece, first.index..=u64::MAX, bytes_max)?.0),
            None => Ok(Vec::new()),
        }
    }

    /// Entries that lie side by side in one segment are fetched with a single read.
    fn read_piece(
        &self,
        piece: &EntryIndex,
        indexes: RangeInclusive<u64>,
        bytes_max: usize,
    ) -> Result<Found, Error> {
        let mut slots = Vec::new();
        let mut bytes = 0;
        for slot in indexes.map_while(|index| piece.get(index)) {
            slots.push(*slot);
            bytes += slot.record_bytes as usize;
            if bytes >= bytes_max {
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
            match self.read_run(run, &mut entries) {
                Err(error) if error.is_damage() => {
                    return Ok((entries, Some((run[0].segment, error.finding()))));
                }
                result => result?,
            }
        }
        Ok((entries, None))
    }

    fn is_staged(&self, slot: &Slot) -> bool {
        slot.segment == self.active.number && slot.offset >= self.active.used_bytes
    }

    fn read_run(&self, run: &[Slot], entries: &mut Vec<Entry>) -> Result<(), Error> {
        let (first, last) = (&run[0], &run[run.len() - 1]);
        let bytes = last.offset + u64::from(last.record_bytes) - first.offset;
        let opened;
        let file = if first.segment == self.active.number {
            &self.active.file
        } else {
            opened = self.directory.open(&segment::name(first.segment))?;
            &opened
        };
        let content = if self.is_staged(first) {
            let start = (first.offset - self.active.used_bytes) as usize;
            Bytes::copy_from_slice(&self.group[start..][..bytes as usize])
        } else {
            file.read(first.offset, bytes)?.into()
        };
        for slot in run {
            let encoded = &content[(slot.offset - first.offset) as usize..];
            match Record::decode(&mut &encoded[..]) {
                Some(Record::Entry {
                    position,
                    kind,
                    data,
                }) if Record::checksum(encoded) == slot.checksum => {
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
