//! The first rows of a ranking that no index has in order, and some more to take their places.

use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use worldkeep_query::{Filter, Key, Order, Table};
use worldkeep_schema::ColumnMask;
use worldkeep_search::Snapshot;

/// A row with a longer key makes the order too large to keep.
const KEY_BYTES_MAX: usize = 128;
/// One spare row is kept for this many candidates, so each departure pays for reading as many.
const CANDIDATES_PER_SPARE_ROW: usize = 256;
pub(super) const SPARE_ROWS_BOUNDS: (usize, usize) = (64, 2048);

type SortKey = SmallVec<[u8; 24]>;

#[derive(Clone)]
pub(crate) struct KeptOrder {
    /// The primary key of every candidate up to `horizon`.
    keys: BTreeMap<SortKey, Key>,
    /// `None` lies past every row.
    horizon: Option<SortKey>,
    capacity: usize,
}

fn key_mask(table: &Table) -> ColumnMask {
    ColumnMask::of(&table.definition().key)
}

impl KeptOrder {
    /// How many rows to keep for a ranking of `limit` among about `candidates`.
    pub fn capacity_for(limit: usize, candidates: usize) -> usize {
        let (least, most) = SPARE_ROWS_BOUNDS;
        limit + (candidates / CANDIDATES_PER_SPARE_ROW).clamp(least, most)
    }

    /// Of the first `capacity` rows. `None` if their keys are too long.
    pub fn of(
        (table, order): (&Table, &Order),
        rows: &[&[u8]],
        capacity: usize,
    ) -> Option<KeptOrder> {
        let mut kept = KeptOrder {
            keys: BTreeMap::new(),
            horizon: None,
            capacity,
        };
        let fits = rows.iter().all(|row| kept.insert((table, order), row));
        kept.horizon = (rows.get(capacity - 1)).map(|last| order.sort_key(table, last).into());
        fits.then_some(kept)
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    pub fn remove(&mut self, (table, order): (&Table, &Order), row: &[u8]) {
        self.keys.remove(&order.sort_key(table, row)[..]);
    }

    /// Takes a new candidate. Returns false if the order can no longer be kept.
    pub fn insert(&mut self, (table, order): (&Table, &Order), row: &[u8]) -> bool {
        let sort_key = SortKey::from_slice(&order.sort_key(table, row));
        let fits = sort_key.len() <= KEY_BYTES_MAX;
        if self.horizon.as_ref().is_some_and(|last| sort_key > *last) {
            return true;
        }
        self.keys
            .insert(sort_key, table.key_of(row, key_mask(table)));
        fits
    }

    pub fn trim(&mut self) {
        if self.keys.len() > self.capacity {
            (self.capacity..self.keys.len()).for_each(|_| drop(self.keys.pop_last()));
            self.horizon = self.keys.last_key_value().map(|(last, _)| last.clone());
        }
    }

    /// The first `count` rows after `place`, or from the start. `None` if they are not all kept.
    pub fn after<'a>(
        &self,
        (snapshot, table): (Snapshot<'a, '_>, &Table),
        place: Option<&[u8]>,
        count: usize,
    ) -> Option<Vec<&'a [u8]>> {
        let keys = (self.keys).range::<[u8], _>((place.map_or(Unbounded, Excluded), Unbounded));
        let rows = fetch(snapshot, table, keys.take(count));
        (rows.len() == count || self.horizon.is_none()).then_some(rows)
    }

    /// The last `count` rows up to `place`, or of all, backward.
    pub fn back_from<'a>(
        &self,
        (snapshot, table): (Snapshot<'a, '_>, &Table),
        place: Option<&[u8]>,
        count: usize,
    ) -> Vec<&'a [u8]> {
        let keys = (self.keys).range::<[u8], _>((Unbounded, place.map_or(Unbounded, Included)));
        fetch(snapshot, table, keys.rev().take(count))
    }
}

fn fetch<'a, 'k>(
    snapshot: Snapshot<'a, '_>,
    table: &Table,
    entries: impl Iterator<Item = (&'k SortKey, &'k Key)>,
) -> Vec<&'a [u8]> {
    let row = |(_, key): (_, &Key)| {
        let filter = Filter {
            equal: key_mask(table),
            key: key.clone(),
            ..Filter::all(table.id())
        };
        snapshot.scan(&filter).next()
    };
    let entries = entries.take_while(|_| !snapshot.budget.is_exhausted());
    entries.filter_map(row).collect()
}
