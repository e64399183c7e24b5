//! Reads entries back. A read stops at the first stretch that is damaged.

use std::ops::RangeInclusive;

use bytes::Bytes;

use super::Log;
use crate::index::EntryIndex;
use crate::record::Record;
use crate::segment::Located;
use crate::stretch::Stretch;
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

    /// Stretches that lie side by side in one segment are fetched with a single read.
    fn read_piece(
        &self,
        piece: &EntryIndex,
        indexes: RangeInclusive<u64>,
        bytes_max: usize,
    ) -> Result<Found, Error> {
        let mut wanted = Wanted {
            indexes,
            bytes_left: bytes_max.max(1),
            entries: Vec::new(),
        };
        while !wanted.is_complete() {
            let run = self.next_run(piece, &wanted);
            let Some(first) = run.first() else { break };
            match self.read_run(&run, &mut wanted) {
                Err(error) if error.is_damage() => {
                    return Ok((wanted.entries, Some((first.segment, error.finding()))));
                }
                result => result?,
            }
        }
        Ok((wanted.entries, None))
    }

    fn next_run(&self, piece: &EntryIndex, wanted: &Wanted) -> Vec<Stretch> {
        let together = |a: &Stretch, b: &Stretch| {
            a.segment == b.segment
                && self.is_staged(a) == self.is_staged(b)
                && b.offset - a.end() <= 4096
        };
        let (mut run, mut bytes) = (Vec::new(), 0);
        for stretch in piece.stretches_from(*wanted.indexes.start()) {
            if bytes >= wanted.bytes_left
                || stretch.first.index > *wanted.indexes.end()
                || run.last().is_some_and(|last| !together(last, stretch))
            {
                break;
            }
            run.push(*stretch);
            bytes += stretch.bytes as usize;
        }
        run
    }

    fn is_staged(&self, stretch: &Stretch) -> bool {
        stretch.segment == self.active.number && stretch.offset >= self.active.used_bytes
    }

    fn read_run(&self, run: &[Stretch], wanted: &mut Wanted) -> Result<(), Error> {
        let first = &run[0];
        let bytes = run[run.len() - 1].end() - first.offset;
        let opened;
        let active = self.active.file.as_ref();
        let file = if let Some(file) = active.filter(|_| first.segment == self.active.number) {
            file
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
        // A few entries must not keep a whole stretch in memory.
        let is_all_wanted = run.iter().all(|stretch| stretch.count == 1);
        let take = |data: &[u8]| match is_all_wanted {
            true => content.slice_ref(data),
            false => Bytes::copy_from_slice(data),
        };
        for stretch in run {
            let own = &content[(stretch.offset - first.offset) as usize..];
            let entries = stretch.entries(&own[..stretch.bytes as usize]);
            for located in entries.map_err(|offset| file.damaged(offset))? {
                wanted.offer(&located, take);
            }
        }
        Ok(())
    }
}

/// A read under way.
struct Wanted {
    /// Those that it still lacks.
    indexes: RangeInclusive<u64>,
    bytes_left: usize,
    entries: Vec<Entry>,
}

impl Wanted {
    fn is_complete(&self) -> bool {
        self.indexes.is_empty() || self.bytes_left == 0
    }

    fn offer(&mut self, located: &Located, take: impl Fn(&[u8]) -> Bytes) {
        if let Record::Entry {
            position,
            kind,
            data,
        } = located.record
            && position.index == *self.indexes.start()
            && !self.is_complete()
        {
            self.indexes.next();
            self.bytes_left = self.bytes_left.saturating_sub(located.bytes as usize);
            self.entries.push(Entry {
                position,
                kind,
                data: take(data),
            });
        }
    }
}
