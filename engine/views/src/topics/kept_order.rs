//! The first rows of a ranking that no index has in order, and some more to take their places.

use super::RankingReader;
use hashbrown::HashSet;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;
use worldkeep_query::{Filter, Guard, Key, Order, Selection, Table};
use worldkeep_schema::ColumnMask;

/// A row with a longer key makes the order too large to keep.
const KEY_BYTES_MAX: usize = 128;
/// One spare row is kept for this many candidates, so each departure pays for reading as many.
const CANDIDATES_PER_SPARE_ROW: usize = 256;
pub(super) const SPARE_ROWS_BOUNDS: (usize, usize) = (64, 2048);

type SortKey = SmallVec<[u8; 24]>;

#[derive(Clone)]
pub(crate) struct KeptOrder {
    /// The primary key's, and those that the inputs' rule fixes.
    columns: ColumnMask,
    /// Their values in every candidate up to `horizon`.
    keys: BTreeMap<SortKey, Key>,
    /// `None` lies past every row.
    horizon: Option<SortKey>,
    capacity: usize,
    /// If so, it is only worth keeping in the past.
    pub is_indexed: bool,
}

impl KeptOrder {
    /// How many rows to keep for a ranking of `limit` among about `candidates`.
    pub fn capacity_for(limit: usize, candidates: usize) -> usize {
        let (least, most) = SPARE_ROWS_BOUNDS;
        limit + (candidates / CANDIDATES_PER_SPARE_ROW).clamp(least, most)
    }

    /// Of the first `capacity` rows. `None` if their keys are too long.
    pub fn of(reader: &RankingReader, rows: &[&[u8]], capacity: usize) -> Option<KeptOrder> {
        let (table, order) = (reader.table(), &reader.spec.order);
        let keys = reader.inputs.iter().map(|it| it.filter.gate().keys);
        let mut kept = KeptOrder {
            columns: table.key_columns() | keys.collect(),
            keys: BTreeMap::new(),
            horizon: None,
            capacity,
            is_indexed: reader.unindexed_inputs().next().is_none(),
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
        self.keys.insert(sort_key, table.key_of(row, self.columns));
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
        reader: &RankingReader<'a, '_, '_>,
        place: Option<&[u8]>,
        count: usize,
    ) -> Option<Vec<&'a [u8]>> {
        let keys = (self.keys).range::<[u8], _>((place.map_or(Unbounded, Excluded), Unbounded));
        let rows = self.fetch(reader, keys.take(count));
        (rows.len() == count || self.horizon.is_none()).then_some(rows)
    }

    /// The last `count` rows up to `place`, or of all, backward.
    pub fn back_from<'a>(
        &self,
        reader: &RankingReader<'a, '_, '_>,
        place: Option<&[u8]>,
        count: usize,
    ) -> Vec<&'a [u8]> {
        let keys = (self.keys).range::<[u8], _>((Unbounded, place.map_or(Unbounded, Included)));
        self.fetch(reader, keys.rev().take(count))
    }

    fn fetch<'a, 'k>(
        &self,
        reader: &RankingReader<'a, '_, '_>,
        entries: impl Iterator<Item = (&'k SortKey, &'k Key)>,
    ) -> Vec<&'a [u8]> {
        let (world_at, table) = (reader.world_at, reader.table());
        // In the past a row is sought under its rule, so as to pass none of its later hidden writes.
        let mut permits = Vec::<(Arc<Guard>, HashSet<Key>)>::new();
        if world_at.offset < world_at.world.offset()
            && reader.inputs.iter().all(|it| it.filter.guard.is_some())
        {
            for Selection { filter, .. } in reader.inputs {
                let gate = filter.gate().clone();
                let key = filter.key_in(gate.keys, table);
                match permits.iter_mut().find(|it| it.0.gate == gate) {
                    Some((_, keys)) => _ = keys.insert(key),
                    None => permits.push((
                        Arc::new(Guard {
                            gate,
                            ..Guard::default()
                        }),
                        [key].into(),
                    )),
                }
            }
        }
        let row = |(_, key): (_, &Key)| {
            let filter = Filter {
                equal: self.columns,
                key: key.clone(),
                ..Filter::all(table.id())
            };
            let open = permits
                .iter()
                .filter(|(it, keys)| keys.contains(&filter.key_in(it.gate.keys, table)));
            let mut guards = open
                .map(|it| Some(it.0.clone()))
                .chain(permits.is_empty().then_some(None));
            guards.find_map(|guard| {
                world_at
                    .scan(&Filter {
                        guard,
                        ..filter.clone()
                    })
                    .next()
            })
        };
        let entries = entries.take_while(|_| !world_at.budget.is_exhausted());
        entries.filter_map(row).collect()
    }
}
