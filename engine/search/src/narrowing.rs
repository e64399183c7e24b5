//! Takes the rows of a finished search a few at a time, and leaves only what a binding needs of them.

use crate::budget::work;
use crate::{SharedSearch, WorldAt};
use std::collections::btree_map::{BTreeMap, Entry};
use worldkeep_query::{AnchorRows, FOLLOWED_VALUES_MAX, Key, Selection};
use worldkeep_schema::ColumnMask;
use worldkeep_schema::short::copy;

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

    pub fn bytes(&self) -> usize {
        self.bytes.capacity() + size_of_val(&self.ends[..])
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut start = 0;
        (self.ends.iter()).map(move |&end| &self.bytes[std::mem::replace(&mut start, end)..end])
    }
}

impl Narrowing {
    /// Moves one row on, and returns whether none was left. With `used` columns it ends with what
    /// [`WorldAt::narrow_at_once`] leaves.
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
                Some(used) => match self.by_values.entry(table.key_of(&row, used)) {
                    Entry::Vacant(vacant) => _ = vacant.insert(row),
                    Entry::Occupied(mut kept) if row < *kept.get() => _ = kept.insert(row),
                    Entry::Occupied(_) => {}
                },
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

impl WorldAt<'_, '_> {
    /// Keeps the least row for each set of `used` values, in the order of those, until they are too many
    /// to follow. Limits count what is left, so they cannot show whether a search was done at once.
    #[inline]
    pub(crate) fn narrow_at_once(
        self,
        selections: &[Selection],
        used: ColumnMask,
        rows: &mut AnchorRows,
    ) {
        if rows.len() < 2 {
            return;
        }
        let table = self.catalog.table(selections[0].filter.table);
        let work_of = |key: &Key| work::SORTED_ROW + key.len() / work::BYTES_PER_ROW;
        // At an earlier offset, a row may be found both in the table and in the history.
        rows.sort_unstable();
        rows.dedup();
        let (mut keyed, mut all) = (Vec::with_capacity(rows.len()), 0);
        for (position, row) in rows.drain(..).enumerate() {
            let key = table.key_of(row, used);
            all += work_of(&key);
            if all > self.budget.left() {
                self.budget.spend(self.budget.left() + 1);
                return;
            }
            keyed.push((rank_of(&key), key, position, row));
        }
        keyed.sort_unstable();
        keyed.dedup_by(|later, first| later.0 == first.0 && later.1 == first.1);
        keyed.truncate(FOLLOWED_VALUES_MAX + 1);
        rows.extend(keyed.iter().map(|it| it.3));
        // The binding pays for the others.
        (self.budget).spend(all - keyed.iter().map(|it| work_of(&it.1)).sum::<usize>());
    }
}

/// A key's first bytes, which order most keys without a call.
fn rank_of(key: &[u8]) -> u64 {
    let mut first = [0; 8];
    copy(&mut first[..key.len().min(8)], &key[..key.len().min(8)]);
    u64::from_be_bytes(first)
}
