//! Fetches the rows that a frame will touch into the processor's cache, side by side.
//!
//! Among thousands of clients every row is cold, and finding one waits for memory twice: for the
//! hash table's control bytes, then for the row. Applying a frame pays those waits one after
//! another. A first pass that only reads keys lets a tight loop overlap them. It changes nothing,
//! and stops at anything unusual.

use super::{Cache, row_operation};
use worldkeep_protocol::ops::{self, Item};
use worldkeep_schema::Reader;

/// About as many loads as a core keeps in flight.
const ROWS_MAX: usize = 32;

impl Cache {
    #[inline]
    pub(crate) fn warm(&self, frame: &[u8]) {
        let mut rows = [(0, 0); ROWS_MAX];
        let mut reader = Reader::new(frame);
        let found = reader.varint().map_or(0, |_| {
            let next = std::iter::from_fn(|| self.next_row(&mut reader));
            rows.iter_mut()
                .zip(next)
                .map(|(slot, row)| *slot = row)
                .count()
        });
        for &(table, hash) in &rows[..found] {
            self.tables[table].store.touch(hash);
        }
    }

    /// The position of the next row's table, and the hash of its key.
    #[inline]
    fn next_row(&self, reader: &mut Reader<'_>) -> Option<(usize, u64)> {
        loop {
            match ops::read_item(reader).ok()? {
                Item::Transaction { .. } | Item::Committed { .. } => {}
                item => {
                    let (operation, table) = row_operation(&item)?;
                    let at = self.position(table)?;
                    return Some((at, self.tables[at].store.skim(operation, reader)?));
                }
            }
        }
    }
}
