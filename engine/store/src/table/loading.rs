//! Fills an empty table from an image: first all its rows, and then each index in one go.

use super::Table;
use super::lengths::Lengths;
use crate::heap::Filler;
use crate::index::Index;
use crate::small_bytes::SmallBytes;
use crate::{SlotId, parallel};
use std::ops::Range;
use worldkeep_schema::{DecodeError, Reader};

/// The table must be thrown away after one.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum LoadError {
    BadRow(DecodeError),
    /// With its length.
    RowTooLarge(usize),
    DuplicateKey,
    /// With the index's name.
    NotUnique(String),
}

/// What some rows add to a table's totals.
#[derive(Default)]
struct Totals {
    count: usize,
    row_sum: u64,
    lengths: Lengths,
}

impl Table {
    /// Checks and appends rows as [`Table::read_capture`] gives them. They can be neither found nor
    /// changed until [`Table::index_keys`] and [`Table::fill_indexes`] have been through them.
    pub fn load_rows(&mut self, chunks: &[Vec<u8>], row_bytes_max: usize) -> Result<(), LoadError> {
        let bytes = chunks.iter().map(Vec::len).sum();
        let checked = parallel::map(chunks, bytes, |chunk| self.check_rows(chunk, row_bytes_max));
        let (mut runs, heap) = (Vec::with_capacity(chunks.len()), self.rows.heap().clone());
        for (chunk, totals) in chunks.iter().zip(checked) {
            let (totals, mut reader) = (totals?, Reader::new(chunk));
            self.row_sum = self.row_sum.wrapping_add(totals.row_sum);
            self.lengths.add_all(&totals.lengths);
            let mut filler = Filler::new(&heap);
            let rows = std::iter::from_fn(move || {
                Some(SmallBytes::new_with(reader.bytes().ok()?, &mut filler))
            });
            runs.push((totals.count, rows));
        }
        self.rows.append(runs, bytes);
        Ok(())
    }

    fn check_rows(&self, chunk: &[u8], row_bytes_max: usize) -> Result<Totals, LoadError> {
        let (mut reader, mut totals) = (Reader::new(chunk), Totals::default());
        while !reader.is_empty() {
            let row = reader.bytes().map_err(LoadError::BadRow)?;
            if row.len() > row_bytes_max {
                return Err(LoadError::RowTooLarge(row.len()));
            }
            self.layout.check(row).map_err(LoadError::BadRow)?;
            totals.count += 1;
            totals.row_sum = totals
                .row_sum
                .wrapping_add(self.fills.hash(&self.layout, row));
            totals.lengths.add(row.len());
        }
        Ok(totals)
    }

    /// What the rows of such a chunk would add to the checksum. They may be any bytes.
    pub fn checksum_of(&self, chunk: &[u8]) -> Result<u64, DecodeError> {
        let (mut reader, mut row_sum) = (Reader::new(chunk), 0u64);
        while !reader.is_empty() {
            let row = reader.bytes()?;
            // Only then does the hash look at the columns.
            if !self.fills.is_empty() {
                self.layout.check(row)?;
            }
            row_sum = row_sum.wrapping_add(self.fills.hash(&self.layout, row));
        }
        Ok(self.weigh(row_sum))
    }

    /// What the rows of such a chunk added to the checksum of format 3, less what they add now.
    pub fn former_checksum_surplus(&self, chunk: &[u8]) -> Result<u64, DecodeError> {
        let (mut reader, mut surplus) = (Reader::new(chunk), 0u64);
        while !self.fills.is_empty() && !reader.is_empty() {
            let row = reader.bytes()?;
            self.layout.check(row)?;
            surplus = (surplus.wrapping_add(self.fills.former_hash(&self.layout, row)))
                .wrapping_sub(self.fills.hash(&self.layout, row));
        }
        Ok(self.weigh(surplus))
    }

    /// Files all rows under their primary keys.
    pub fn index_keys(&mut self) -> Result<(), LoadError> {
        let (layout, rows) = (&self.layout, &self.rows);
        let hash = |_, row: &SmallBytes, key: &mut Vec<u8>| Some(self.hash(layout.key(row, key)));
        let agree =
            |a: SlotId, b: SlotId| !layout.changed(&rows[a], &rows[b]).intersects(self.key_mask);
        let by_key = self.by_key.with_items(rows, hash, &agree);
        self.by_key = by_key.ok_or(LoadError::DuplicateKey)?;
        self.measure_loaded_rows();
        Ok(())
    }

    /// Until it is redefined, no position then names the index that it should.
    pub fn keep_only_unique_indexes(&mut self) {
        self.indexes.retain(|index| index.def.unique);
    }

    /// The secondary ones, with the extra ones but without the added ones.
    pub fn index_count(&self) -> usize {
        self.indexes.len()
    }

    /// Files all rows in those of its indexes that have these positions.
    pub fn fill_indexes(&mut self, positions: Range<usize>) -> Result<(), LoadError> {
        let positions = positions.start..positions.end.min(self.indexes.len());
        let built = parallel::map(positions.clone(), self.index_bytes(), |position| {
            let def = &self.indexes[position].def;
            Index::build(def.clone(), self.indexed(), &|_| true)
                .ok_or_else(|| LoadError::NotUnique(def.name.clone()))
        });
        for (position, index) in positions.zip(built) {
            self.indexes[position] = index?;
        }
        Ok(())
    }
}
