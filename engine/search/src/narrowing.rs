//! Takes the rows of a finished search a few at a time, and leaves only what a binding needs of them.

use crate::budget::work;
use crate::{SharedSearch, WorldAt};
use std::collections::BTreeMap;
use worldkeep_query::{FOLLOWED_VALUES_MAX, Key};
use worldkeep_schema::ColumnMask;

/// They lie side by side, so that dropping them takes no time.
#[derive(Default)]
pub(crate) struct PackedRows {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

#[derive(Default)]
pub(crate) struct Narrowing {
    by_values: BTreeMap<Key, Box<[u8]>>,
    pub rows: PackedRows,
}

impl PackedRows {
    pub fn push(&mut self, row: &[u8]) {
        self.bytes.extend_from_slice(row);
        self.ends.push(self.bytes.len());
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut start = 0;
        (self.ends.iter()).map(move |&end| &self.bytes[std::mem::replace(&mut start, end)..end])
    }
}

impl Narrowing {
    /// Moves one row on, and returns whether none was left. With `used` columns it keeps one row for
    /// each set of their values, in the order of those, and stops once they are too many to follow.
    pub fn step(
        &mut self,
        world_at: WorldAt,
        search: &mut SharedSearch,
        used: Option<ColumnMask>,
    ) -> bool {
        let spend_on = |row: &[u8]| {
            (world_at.budget).spend(work::GATHERED_ROW + row.len() / work::BYTES_PER_ROW);
        };
        if let Some(row) = search.take_row() {
            spend_on(&row);
            let table = world_at
                .catalog
                .table(search.search().selections[0].filter.table);
            match used {
                Some(used) => {
                    _ = self
                        .by_values
                        .entry(table.key_of(&row, used))
                        .or_insert(row)
                }
                None => self.rows.push(&row),
            }
        } else if let Some((_, row)) = self.by_values.pop_first() {
            spend_on(&row);
            if self.rows.ends.len() <= FOLLOWED_VALUES_MAX {
                self.rows.push(&row);
            }
        } else {
            return true;
        }
        false
    }
}
