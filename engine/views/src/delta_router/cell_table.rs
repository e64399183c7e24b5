//! One cell's rows, side by side as the operations that insert them, in the order of their keys.
//!
//! A cell's stored rows lie all over memory. Here each change overwrites its row, so a view that moves
//! reads a few consecutive lines. The order is one that a read of the store can give too.

use crate::encoder::Encoder;
use std::ops::Range;
use worldkeep_protocol::ops;
use worldkeep_query::Table;
use worldkeep_schema::short::{append, copy, same};
use worldkeep_schema::{Reader, RowLayout};
use worldkeep_store::CacheLine;

const CACHE_LINE_BYTES: usize = 64;
/// The processor follows anything longer by itself.
const PREFETCHED_LINES_MAX: usize = 6;

#[derive(Default)]
pub(crate) struct CellTable {
    entries: Vec<Entry>,
    inserts: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Entry {
    /// See [`rank_of`].
    rank: u32,
    /// Where its insert ends, and in the lowest byte the length of its key, up to 255.
    end_and_key: u32,
}

impl Entry {
    fn new(key: &[u8], end: usize) -> Entry {
        assert!(end < 1 << 24, "a table is far smaller");
        Entry {
            rank: rank_of(key),
            end_and_key: (end << 8 | key.len().min(255)) as u32,
        }
    }

    #[inline]
    fn end(self) -> usize {
        (self.end_and_key >> 8) as usize
    }
}

/// How the rows of a group's cells are written.
pub(super) struct RowFormat<'f> {
    layout: &'f RowLayout,
    encoder: &'f Encoder,
}

/// A key's first bytes. They order most keys without a look at their rows.
#[inline]
pub(crate) fn rank_of(key: &[u8]) -> u32 {
    match *key {
        [] => 0,
        [a] => u32::from_be_bytes([a, 0, 0, 0]),
        [a, b] => u32::from_be_bytes([a, b, 0, 0]),
        [a, b, c] => u32::from_be_bytes([a, b, c, 0]),
        [a, b, c, d, ..] => u32::from_be_bytes([a, b, c, d]),
    }
}

impl<'f> RowFormat<'f> {
    #[inline]
    pub fn new(table: &'f Table, encoder: &'f Encoder) -> Self {
        let layout = encoder.layout(table);
        RowFormat { layout, encoder }
    }
}

impl CellTable {
    /// The most that one takes, with the room that it keeps for growing.
    pub fn bytes_for(rows: usize, insert_bytes: usize) -> usize {
        4 * size_of::<CellTable>() + 2 * (rows * size_of::<Entry>() + insert_bytes)
    }

    pub(super) fn new(format: &RowFormat, inserts: Vec<u8>) -> CellTable {
        const OWN: &str = "its own encoding";
        let (mut reader, mut entries, mut key) = (Reader::new(&inserts), Vec::new(), Vec::new());
        while !reader.is_empty() {
            reader.take(format.encoder.header_bytes()).expect(OWN);
            let row = format.layout.read_row(&mut reader).expect(OWN);
            let end = inserts.len() - reader.rest().len();
            entries.push(Entry::new(format.layout.key(row, &mut key), end));
        }
        CellTable { entries, inserts }
    }

    #[inline]
    pub(super) fn prefetch(&self) {
        let entries = self
            .entries
            .iter()
            .step_by(CACHE_LINE_BYTES / size_of::<Entry>());
        (entries.take(PREFETCHED_LINES_MAX)).for_each(|it| CacheLine::of(it).prefetch());
        let inserts = self.inserts.iter().step_by(CACHE_LINE_BYTES);
        (inserts.take(PREFETCHED_LINES_MAX)).for_each(|it| CacheLine::of(it).prefetch());
    }

    /// Adds or replaces a row, which has only the chosen columns. `key` is only lent as a buffer.
    #[inline]
    pub(super) fn put(&mut self, format: &RowFormat, row: &[u8], key: &mut Vec<u8>) {
        let (key, header_bytes) = (format.layout.key(row, key), format.encoder.header_bytes());
        let position = self.find(format, key).unwrap_or_else(|position| {
            (self.entries).insert(position, Entry::new(key, self.start_of(position)));
            position
        });
        let Range { start, end } = self.range_of(position);
        if end - start == header_bytes + row.len() {
            return copy(&mut self.inserts[start + header_bytes..end], row);
        }
        // It is written last, and turned into its place.
        let old_length = self.inserts.len();
        ops::write_insert(&mut self.inserts, format.encoder.output().shape, row);
        let length = self.inserts.len() - old_length;
        self.inserts[end..].rotate_right(length);
        self.inserts.drain(start..end);
        self.move_ends(position, length as i32 - (end - start) as i32);
    }

    /// Takes out a row that it has.
    pub(super) fn take(&mut self, format: &RowFormat, row: &[u8], key: &mut Vec<u8>) {
        let position = self.find(format, format.layout.key(row, key));
        let position = position.expect("a cell table has every row of its cell");
        let length = self.inserts.drain(self.range_of(position)).len();
        self.entries.remove(position);
        self.move_ends(position, -(length as i32));
    }

    #[inline]
    pub(super) fn write(&self, format: &RowFormat, is_added: bool, out: &mut Vec<u8>) {
        if is_added {
            return append(out, &self.inserts);
        }
        let (shape, mut start) = (format.encoder.output().shape, 0);
        let header_bytes = format.encoder.header_bytes();
        for entry in &self.entries {
            // A short key is all in its rank, so its row need not be fetched.
            match entry
                .rank
                .to_be_bytes()
                .get(..usize::from(entry.end_and_key as u8))
            {
                Some(key) => ops::write_delete_of_key(out, shape, key),
                None => {
                    let row = &self.inserts[start + header_bytes..entry.end()];
                    ops::write_delete(out, shape, format.layout, row)
                }
            }
            start = entry.end();
        }
    }

    fn move_ends(&mut self, first: usize, growth: i32) {
        (self.entries[first..].iter_mut())
            .for_each(|it| it.end_and_key = it.end_and_key.wrapping_add_signed(growth << 8));
        give_back_room(&mut self.entries);
        give_back_room(&mut self.inserts);
    }

    #[inline]
    fn start_of(&self, position: usize) -> usize {
        (position.checked_sub(1)).map_or(0, |before| self.entries[before].end())
    }

    #[inline]
    fn range_of(&self, position: usize) -> Range<usize> {
        self.start_of(position)..self.entries[position].end()
    }

    /// The key's position, or else the one that it would take.
    #[inline]
    fn find(&self, format: &RowFormat, key: &[u8]) -> Result<usize, usize> {
        let rank = rank_of(key);
        let mut low = self.entries.partition_point(|it| it.rank < rank);
        if self.entries.get(low).is_none_or(|it| it.rank != rank) {
            return Err(low);
        }
        // No key is the start of another, so a short one is told by its rank.
        if key.len() <= size_of_val(&rank) {
            return Ok(low);
        }
        let mut high = low + self.entries[low..].partition_point(|it| it.rank == rank);
        let mut scratch = Vec::new();
        while low < high {
            let middle = low.midpoint(high);
            let row = &self.inserts[self.range_of(middle)][format.encoder.header_bytes()..];
            match format.layout.key(row, &mut scratch) {
                other if same(other, key) => return Ok(middle),
                other if other < key => low = middle + 1,
                _ => high = middle,
            }
        }
        Err(low)
    }
}

fn give_back_room<T>(items: &mut Vec<T>) {
    if items.capacity() > 2 * items.len() + CACHE_LINE_BYTES / size_of::<T>() {
        items.shrink_to(items.len() + items.len() / 4);
    }
}
