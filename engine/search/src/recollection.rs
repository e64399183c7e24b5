//! Searches in slices at an offset that has passed, while commits go on.
//!
//! A row that has not been written since is still stored as it was, so a [`Pass`] meets it. Any
//! other is the old side of its first change in the history. Links are tried at the old offset, whose
//! rows no commit can alter, so nothing that has been found is ever taken back.

use crate::budget::{Budget, work};
use crate::{Pass, Search, Snapshot, UNLIMITED};
use hashbrown::{HashMap, HashSet};
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use worldkeep_query::{Key, Meter, Selection, Table};
use worldkeep_schema::{ColumnMask, Offset};
use worldkeep_state::Change;

/// How many stored rows one step tries, unless each may pass many partners.
const ROWS_PER_STEP: usize = 32;
/// What keeping a row takes besides its bytes.
const BYTES_PER_KEPT_ROW: usize = 64;

/// A row after its sort key. An event's is its position in its commit, and a search for all rows has none.
pub type Recalled = (Vec<u8>, Box<[u8]>);

pub struct Recollection {
    pub search: Search,
    /// How many of its selections have been begun.
    begun: usize,
    reading: Option<Reading>,
    pub rows: BTreeSet<Recalled>,
    pub bytes: usize,
}

/// Of one selection.
struct Reading {
    pass: Pass,
    /// The history has been read up to here.
    known_until: Offset,
    /// The primary keys of the rows that have been written since, and pass its filter on either side.
    written: HashSet<Key>,
    /// Rows that pass its filter, and whose links are yet to be tried.
    untried: Vec<Recalled>,
    /// How many rows the pass has given.
    count: usize,
}

/// What a binding at an old offset is given for the searches that were too long to do at once.
#[derive(Default)]
pub struct Recall {
    pub found: HashMap<Search, Vec<Box<[u8]>>>,
    /// How much more it may search besides.
    pub left: Cell<usize>,
    /// The first search that it went on without, which makes its outcome void.
    pub wanted: RefCell<Option<Search>>,
}

pub fn primary_key(table: &Table, row: &[u8]) -> Key {
    table.key_of(row, key_columns(table))
}

pub(crate) fn key_columns(table: &Table) -> ColumnMask {
    let columns = table.definition().key.iter();
    ColumnMask(columns.fold(0, |mask, &column| mask | 1 << column))
}

pub fn kept_bytes((sort_key, row): &Recalled) -> usize {
    BYTES_PER_KEPT_ROW + sort_key.len() + row.len()
}

impl Recall {
    /// As [`Snapshot::search`].
    pub(crate) fn search<'a, T>(
        &'a self,
        snapshot: Snapshot<'a, '_>,
        search: impl Fn() -> Search,
        read: impl FnOnce(Snapshot<'a, '_>, Option<&[&'a [u8]]>) -> T,
    ) -> Option<T> {
        if self.wanted.borrow().is_some() {
            return None;
        }
        let found = (!self.found.is_empty()).then(|| self.found.get(&search()));
        let rows = (found.flatten()).map(|rows| Vec::from_iter(rows.iter().map(|row| &**row)));
        let apart = Budget::with(rows.as_ref().map_or(self.left.get(), |_| UNLIMITED), None);
        let result = read(snapshot.spending(&apart), rows.as_deref());
        let work = apart.spent() + rows.as_ref().map_or(0, Vec::len);
        snapshot.budget.spend_on(Meter::Hidden, work);
        if rows.is_none() {
            self.left.update(|left| left.saturating_sub(work));
        }
        if apart.is_exhausted() {
            self.wanted.replace(Some(search()));
        }
        (!apart.is_exhausted()).then_some(result)
    }
}

impl Recollection {
    pub fn new(search: Search) -> Recollection {
        Recollection {
            search,
            begun: 0,
            reading: None,
            rows: BTreeSet::new(),
            bytes: 0,
        }
    }

    /// Those found since this was last called. A row can come twice, or after it has enough of the first.
    pub fn take_rows(&mut self) -> BTreeSet<Recalled> {
        self.bytes = 0;
        std::mem::take(&mut self.rows)
    }

    /// Tries up to `rows_max` rows, at the same offset each time, and returns whether it is done. The
    /// budget must have no limit. The rows of an event table are the events of that offset's commit.
    pub fn step(&mut self, snapshot: Snapshot, rows_max: usize) -> bool {
        let Some(reading) = &mut self.reading else {
            let next = self.search.selections.get(self.begun);
            self.reading = next.map(|selection| Reading::new(snapshot, selection, &self.search));
            self.begun += 1;
            return self.reading.is_none();
        };
        let selection = &self.search.selections[self.begun - 1];
        let table = snapshot.catalog.table(selection.filter.table);
        let (order, limit) = match &self.search.first {
            Some((order, limit)) => (Some(order), *limit),
            None => (None, usize::MAX),
        };
        let recalled = |row: &[u8]| {
            let sort_key = order.map(|order| order.sort_key(table, row));
            (sort_key.unwrap_or_default(), Box::from(row))
        };
        let mut keep = |row: Recalled| {
            let bytes = kept_bytes(&row);
            (snapshot.budget).spend(work::REMEMBERED_ROW + bytes / work::BYTES_PER_ROW);
            self.bytes += usize::from(self.rows.insert(row)) * bytes;
            if self.rows.len() > limit {
                self.bytes -= self.rows.pop_last().as_ref().map_or(0, kept_bytes);
            }
        };
        if let Some(row) = reading.untried.pop() {
            snapshot.budget.spend(1);
            if snapshot.failed_link(selection, &row.1).is_none() {
                keep(row);
            }
        } else if table.holds_events() {
            self.reading = None;
        } else if reading.known_until < snapshot.world.offset() {
            reading.read_history(snapshot, selection, recalled);
        } else {
            let count = match snapshot.has_crowded_link(selection) {
                true => 1,
                false => rows_max.clamp(1, ROWS_PER_STEP),
            };
            let mut rows = Vec::new();
            snapshot.budget.spend(1);
            let has_more = reading.pass.step(snapshot, selection, (count, &mut rows));
            rows.retain(|row| !reading.written.contains(&primary_key(table, row)));
            for row in rows {
                keep(recalled(row));
                reading.count += 1;
                if reading.count == limit {
                    reading.pass.stop_after(row);
                }
            }
            self.reading.take_if(|_| !has_more);
        }
        false
    }
}

impl Reading {
    fn new(snapshot: Snapshot, selection: &Selection, search: &Search) -> Reading {
        let filter = &selection.filter;
        let (table, mut untried) = (snapshot.catalog.table(filter.table), Vec::new());
        if table.holds_events() {
            let (_, changes) = snapshot.history.commit(snapshot.offset, snapshot.catalog);
            for (position, change) in (0u32..).zip(changes) {
                snapshot.budget.spend(1);
                let event = change.new.filter(|_| change.table == filter.table);
                let passing = event.filter(|event| filter.matches(table, event));
                untried.extend(passing.map(|event| (position.to_be_bytes().into(), event.into())));
            }
        }
        Reading {
            pass: match &search.first {
                Some((order, limit)) => Pass::uncounted(snapshot, selection, (order, *limit)),
                None => Pass::new(snapshot, selection, None),
            },
            known_until: snapshot.offset,
            written: HashSet::new(),
            untried,
            count: 0,
        }
    }

    /// Reads one more block of it.
    fn read_history(
        &mut self,
        snapshot: Snapshot,
        selection: &Selection,
        recalled: impl Fn(&[u8]) -> Recalled,
    ) {
        let (history, catalog, budget) = (snapshot.history, snapshot.catalog, snapshot.budget);
        let offsets = (self.known_until, history.end_of_block(self.known_until));
        self.known_until = offsets.1;
        let (filter, mut changes) = (&selection.filter, Vec::new());
        let table = catalog.table(filter.table);
        history.changes_between(offsets, (table, filter), budget, |_, rows| {
            changes.push(rows);
        });
        let passes = |row: &&[u8]| budget.spend(filter.work(row)) && filter.matches(table, row);
        for [old, new] in changes.into_iter().rev() {
            let old = old.filter(passes);
            if let Some(row) = old.or_else(|| new.filter(passes))
                && self.written.insert(primary_key(table, row))
            {
                self.untried.extend(old.map(&recalled));
            }
        }
        // A partner that is gone by now still leads to the rows that it had.
        if let Some(filter) = self.pass.partner_filter().cloned() {
            let far = catalog.table(filter.table);
            history.changes_between(offsets, (far, &filter), budget, |_, [old, _]| {
                let restored = Change {
                    table: filter.table,
                    old: None,
                    new: old,
                    columns: far.all_columns(),
                };
                self.pass.note_change(catalog, selection, &restored);
            });
        }
    }
}
