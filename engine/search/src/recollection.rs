//! Searches in slices at an offset that has passed, while commits go on.
//!
//! A row that has not been written since is still stored as it was, so a [`Pass`] meets it. Any
//! other is the old side of its first change in the history. Links are tried at the old offset, whose
//! rows no commit can alter, so nothing that has been found is ever taken back.

use crate::budget::work;
use crate::pass::Pass;
use crate::written::Written;
use crate::{Search, Snapshot};
use std::collections::BTreeSet;
use worldkeep_query::{Key, Selection, Table};
use worldkeep_schema::Offset;

/// How many stored rows one step tries, unless each may pass many partners.
const ROWS_PER_STEP: usize = 32;
/// What keeping a row takes besides its bytes.
const BYTES_PER_KEPT_ROW: usize = 64;

/// A row after its sort key. A search for all rows has none.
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
    written: Written,
    /// Rows that pass its filter, and whose links are yet to be tried.
    untried: Vec<Box<[u8]>>,
}

pub fn primary_key(table: &Table, row: &[u8]) -> Key {
    table.key_of(row, table.key_columns())
}

pub fn kept_bytes((sort_key, row): &Recalled) -> usize {
    BYTES_PER_KEPT_ROW + sort_key.len() + row.len()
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
    /// budget must have no limit.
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
            if self.rows.len() == limit && self.rows.last().is_some_and(|last| *last < row) {
                snapshot.budget.spend(work::SORTED_ROW);
                return;
            }
            let bytes = kept_bytes(&row);
            (snapshot.budget).spend(work::REMEMBERED_ROW + bytes / work::BYTES_PER_ROW);
            self.bytes += usize::from(self.rows.insert(row)) * bytes;
            if self.rows.len() > limit {
                self.bytes -= self.rows.pop_last().as_ref().map_or(0, kept_bytes);
            }
        };
        if let Some(row) = reading.untried.pop() {
            snapshot.budget.spend(1);
            if snapshot.selects(selection, &row) {
                keep(recalled(&row));
            }
        } else if table.holds_events() {
            self.reading = None;
        } else if reading.known_until < snapshot.world.offset() {
            reading.read_history(snapshot, selection);
        } else {
            let count = match snapshot.has_crowded_link(selection) {
                true => 1,
                false => rows_max.clamp(1, ROWS_PER_STEP),
            };
            snapshot.budget.spend(1);
            match reading
                .pass
                .step(snapshot, (selection, count), &reading.written)
            {
                Some(rows) => rows.into_iter().map(recalled).for_each(keep),
                None => self.reading = None,
            }
        }
        false
    }
}

impl Reading {
    fn new(snapshot: Snapshot, selection: &Selection, search: &Search) -> Reading {
        Reading {
            pass: Pass::new(snapshot, selection, search.first.clone()),
            known_until: snapshot.offset,
            written: Written::default(),
            untried: Vec::new(),
        }
    }

    /// Reads one more block of it.
    fn read_history(&mut self, snapshot: Snapshot, selection: &Selection) {
        let offsets = (
            self.known_until,
            snapshot.history.end_of_block(self.known_until),
        );
        self.known_until = offsets.1;
        let selected = (&selection.filter, &selection.links[..]);
        (self.written).add(snapshot, selected, offsets, |row| {
            self.untried.push(row.into())
        });
        self.pass.note_commits(snapshot, selection, offsets);
    }
}
