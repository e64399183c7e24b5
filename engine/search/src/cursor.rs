//! A scan that can stop, and go on after later commits.
//!
//! It meets every row that passes its filter and is not written meanwhile, perhaps twice. An ordered
//! index gives that by its keys. A table and a hash index move rows only to lower positions, so
//! they are read from the last to the first.

use crate::Snapshot;
use crate::budget::work;
use crate::path::{self, KeyRange};
use std::ops::Bound::{Excluded, Included};
use worldkeep_query::{Filter, Order, Path, Selection};
use worldkeep_store::SlotId;

/// It holds only until the schema changes.
pub struct Cursor {
    filter: Filter,
    rest: Rest,
}

/// The rows that are yet to be met.
enum Rest {
    /// So few that they are read at once.
    Few,
    SlotsBelow(u32),
    Group {
        index: usize,
        key: Vec<u8>,
        count: usize,
    },
    Range {
        index: usize,
        range: KeyRange,
        descending: bool,
        /// The key of the last row that was met.
        past: Option<Vec<u8>>,
    },
    Nothing,
}

impl Rest {
    fn range(range: KeyRange, path: &Path, descending: bool) -> Rest {
        Rest::Range {
            index: path.index.expect("an ordered index"),
            range,
            descending,
            past: None,
        }
    }
}

impl Cursor {
    pub fn new(snapshot: Snapshot, filter: Filter) -> Cursor {
        let table = snapshot.catalog.table(filter.table);
        let stored = snapshot.stored(table);
        let rest = match path::narrowest(stored, table, &filter) {
            _ if table.holds_events() => Rest::Nothing,
            _ if let Some((index, key)) = path::by_rule_index(stored, table, &filter) => {
                Rest::Group {
                    index,
                    key: key.to_vec(),
                    count: usize::MAX,
                }
            }
            None => Rest::SlotsBelow(stored.slot_count()),
            Some(path) if path.ordered => {
                Rest::range(KeyRange::new(table, path, &filter), path, false)
            }
            Some(path) => path.index.map_or(Rest::Few, |index| Rest::Group {
                index,
                key: path::hash_key(table, path, &filter).to_vec(),
                count: usize::MAX,
            }),
        };
        snapshot.budget.spend(work::LOOKUP);
        Cursor { filter, rest }
    }

    /// One that meets the first `count` rows of `selection` in `order` early, if an index allows it.
    /// Rows that agree in the columns that it returns may come in any order.
    pub fn in_order(
        snapshot: Snapshot,
        selection: &Selection,
        (order, count): (&Order, usize),
    ) -> Option<(Cursor, Vec<u16>)> {
        let walk = snapshot.best_walk(selection, order, count)?;
        let filter = selection.filter.clone();
        let range = KeyRange::new(snapshot.catalog.table(filter.table), walk.path, &filter);
        let rest = Rest::range(range, walk.path, walk.descending);
        Some((Cursor { filter, rest }, walk.columns))
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.rest, Rest::Nothing)
    }

    /// Appends those that pass of about the next `count` rows.
    pub fn read<'a>(&mut self, snapshot: Snapshot<'a, '_>, count: usize, out: &mut Vec<&'a [u8]>) {
        let table = snapshot.catalog.table(self.filter.table);
        let (stored, first) = (snapshot.stored(table), out.len());
        let is_finished = match &mut self.rest {
            Rest::Nothing => true,
            Rest::Few => {
                self.rest = Rest::Nothing;
                return out.extend(snapshot.scan(&self.filter));
            }
            Rest::SlotsBelow(end) => {
                let start = end.saturating_sub(count as u32);
                out.extend((start..*end).filter_map(|slot| stored.row_if_any(SlotId(slot))));
                *end = start;
                start == 0
            }
            Rest::Group {
                index,
                key,
                count: left,
            } => {
                let mut rows = stored.lookup(*index, key);
                rows.truncate(*left);
                out.extend(rows.by_ref().rev().take(count));
                *left = rows.size_hint().0;
                *left == 0
            }
            Rest::Range {
                index,
                range,
                descending,
                past,
            } => {
                let from = |whole| past.as_deref().map_or(Included(whole), Excluded);
                let (low, high) = (&range.low[..], &range.high[..]);
                match descending {
                    true => out.extend(
                        (stored.range(*index, Included(low), from(high)).rev()).take(count),
                    ),
                    false => {
                        out.extend(stored.range(*index, from(low), Included(high)).take(count))
                    }
                }
                if let Some(last) = out[first..].last() {
                    let (def, mut key) = (table.definition(), Vec::new());
                    for columns in [&def.indexes[*index].columns, &def.key] {
                        table.layout().write_ordered(last, columns, &mut key);
                    }
                    *past = Some(key);
                }
                out.len() - first < count
            }
        };
        let met = out.split_off(first).into_iter();
        out.extend(met.filter(|row| {
            let has_key = self.filter.matches_key(table, row);
            let work = if has_key { self.filter.work(row) } else { 1 };
            snapshot.budget.spend(work) && has_key && self.filter.passes_tests(table, row)
        }));
        if is_finished {
            self.rest = Rest::Nothing;
        }
    }
}
