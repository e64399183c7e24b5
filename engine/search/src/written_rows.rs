//! The rows of one filter that have been written since the offset of a read in slices.

use crate::WorldAt;
use crate::key_set::KeySet;
use worldkeep_query::{Filter, Key, SemiJoin, Table};
use worldkeep_schema::Offset;

/// The primary keys of those that a cursor could meet.
#[derive(Default)]
pub(crate) struct WrittenRows(KeySet);

impl WrittenRows {
    /// Takes the next commits, and visits the rows that they are the first to write, as they were.
    /// `semi_joins` are those of the filter's selection, of which it tries only the rule's.
    pub fn add<'a>(
        &mut self,
        world_at: WorldAt<'a, '_>,
        (filter, semi_joins): (&Filter, &[SemiJoin]),
        offsets: (Offset, Offset),
        mut visit: impl FnMut(&'a [u8]),
    ) {
        let (table, mut changes) = (world_at.catalog.table(filter.table), Vec::new());
        world_at.changes((filter, semi_joins), offsets, |_, rows| changes.push(rows));
        for [old, new] in changes.into_iter().rev() {
            let mut rows = old.into_iter().chain(new);
            // The viewer may never have seen a row's later values, so only the rule tries those.
            if let Some(row) = rows.find(|row| filter.permits(table, row))
                && self.0.insert(primary_key(table, row))
                && let Some(old) =
                    old.filter(|row| world_at.passes_filter((filter, semi_joins), row))
            {
                visit(old);
            }
        }
    }

    #[inline]
    pub fn has(&self, table: &Table, row: &[u8]) -> bool {
        !self.0.is_empty() && self.0.contains(&primary_key(table, row))
    }

    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }
}

pub fn primary_key(table: &Table, row: &[u8]) -> Key {
    table.key_of(row, table.key_columns())
}
