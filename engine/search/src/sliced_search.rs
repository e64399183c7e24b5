//! Searches in slices at an offset that has passed, while commits go on.
//!
//! A row that has not been written since is still stored as it was, so a [`Pass`] meets it. Any
//! other is the old side of its first change in the history. Semi-joins are tried at the old offset, whose
//! rows no commit can alter, so nothing that has been found is ever taken back.

use crate::budget::work;
use crate::pass::Pass;
use crate::row_test::RowTest;
use crate::written_rows::WrittenRows;
use crate::{Search, WorldAt};
use std::collections::BTreeSet;
use worldkeep_query::{Order, Selection};
use worldkeep_schema::Offset;

/// How many stored rows one step tries, unless each may pass many partners.
const ROWS_PER_STEP: usize = 32;
/// What keeping a row takes besides its bytes.
const BYTES_PER_KEPT_ROW: usize = 64;

/// A row after its sort key. A search for all rows has none.
pub type DeferredSearch = (Vec<u8>, Box<[u8]>);

pub struct SlicedSearch {
    pub search: Search,
    /// How many of its selections have been begun.
    begun: usize,
    reading: Option<Reading>,
    pub rows: BTreeSet<DeferredSearch>,
    pub bytes: usize,
}

/// Of one selection.
pub(crate) struct Reading {
    pass: Pass,
    /// The history has been read up to here.
    known_until: Offset,
    written: WrittenRows,
    /// Rows that pass its filter, and whose semi-joins are yet to be tried.
    untried: Vec<Box<[u8]>>,
    untried_bytes: usize,
    /// How many of its filters had lapsed when its routes were chosen.
    lapses: usize,
}

pub fn kept_bytes((sort_key, row): &DeferredSearch) -> usize {
    BYTES_PER_KEPT_ROW + sort_key.len() + row.len()
}

impl SlicedSearch {
    pub fn new(search: Search) -> SlicedSearch {
        SlicedSearch {
            search,
            begun: 0,
            reading: None,
            rows: BTreeSet::new(),
            bytes: 0,
        }
    }

    /// The memory of its *notes*: the partners that it has found, and what has been written since its offset. They
    /// can be of hidden rows, so they may delay a read, and never refuse it.
    pub fn noted_bytes(&self) -> usize {
        self.reading.as_ref().map_or(0, Reading::noted_bytes)
    }

    /// Those found since this was last called. A row can come twice, or after it has enough of the first.
    pub fn take_rows(&mut self) -> BTreeSet<DeferredSearch> {
        self.bytes = 0;
        std::mem::take(&mut self.rows)
    }

    /// Tries up to `rows_max` rows, at the same offset each time, and returns whether it is done. The
    /// budget must have no limit.
    pub fn step(&mut self, world_at: WorldAt, rows_max: usize) -> bool {
        let Some(reading) = &mut self.reading else {
            let next = self.search.selections.get(self.begun);
            self.reading =
                next.map(|selection| Reading::new(world_at, selection, self.search.first.clone()));
            self.begun += 1;
            return self.reading.is_none();
        };
        let selection = &self.search.selections[self.begun - 1];
        let table = world_at.catalog.table(selection.filter.table);
        let (order, limit) = match &self.search.first {
            Some((order, limit)) => (Some(order), *limit),
            None => (None, usize::MAX),
        };
        let deferred_search = |row: &[u8]| {
            let sort_key = order.map(|order| order.sort_key(table, row));
            (sort_key.unwrap_or_default(), Box::from(row))
        };
        let mut keep = |row: DeferredSearch| {
            if self.rows.len() == limit && self.rows.last().is_some_and(|last| *last < row) {
                world_at.budget.spend(work::SORTED_ROW);
                return;
            }
            let bytes = kept_bytes(&row);
            (world_at.budget).spend(work::REMEMBERED_ROW + bytes / work::BYTES_PER_ROW);
            self.bytes += usize::from(self.rows.insert(row)) * bytes;
            if self.rows.len() > limit {
                self.bytes -= self.rows.pop_last().as_ref().map_or(0, kept_bytes);
            }
        };
        if reading.step(world_at, (selection, rows_max), |row| {
            keep(deferred_search(row))
        }) {
            self.reading = None;
        }
        false
    }
}

fn count_lapses(world_at: WorldAt, selection: &Selection) -> usize {
    selection
        .filters()
        .filter(|it| world_at.has_lapsed(it))
        .count()
}

impl Reading {
    pub fn new(world_at: WorldAt, selection: &Selection, first: Option<(Order, usize)>) -> Reading {
        Reading {
            pass: Pass::new(world_at, selection, first),
            known_until: world_at.offset,
            written: WrittenRows::default(),
            untried: Vec::new(),
            untried_bytes: 0,
            lapses: count_lapses(world_at, selection),
        }
    }

    pub fn noted_bytes(&self) -> usize {
        let untried = self.untried.capacity() * size_of::<Box<[u8]>>() + self.untried_bytes;
        self.written.bytes() + untried + self.pass.noted_bytes()
    }

    /// As [`SlicedSearch::step`]. It may visit a row twice.
    pub fn step(
        &mut self,
        world_at: WorldAt,
        (selection, rows_max): (&Selection, usize),
        mut visit: impl FnMut(&[u8]),
    ) -> bool {
        let table = world_at.catalog.table(selection.filter.table);
        let has_later_commits = self.known_until < world_at.world.offset();
        if table.holds_events() {
            return true;
        } else if has_later_commits && count_lapses(world_at, selection) > self.lapses {
            *self = Reading::new(world_at, selection, self.pass.first.take());
        } else if self.pass.known.has_put_off() {
            let row = (self.pass.known).step(world_at, (table, &selection.semi_joins), rows_max);
            self.untried_bytes += row.as_ref().map_or(0, |it| it.len());
            self.untried.extend(row);
        } else if let Some(row) = self.untried.pop() {
            self.untried_bytes -= row.len();
            if self.selects(world_at, selection, &row) {
                visit(&row);
            }
        } else if has_later_commits {
            self.read_history(world_at, selection);
        } else {
            let count = match self.pass.known.puts_off {
                true => 1,
                false => rows_max.clamp(1, ROWS_PER_STEP),
            };
            world_at.budget.spend(1);
            match self.pass.step(world_at, (selection, count), &self.written) {
                Some(rows) => rows.into_iter().for_each(visit),
                None => return true,
            }
        }
        false
    }

    fn selects(&mut self, world_at: WorldAt, selection: &Selection, row: &[u8]) -> bool {
        let sought = world_at.seek_without_semi_joins(&selection.filter);
        let mut row_test = RowTest::new(
            world_at,
            (&sought, None),
            (&selection.filter, &selection.semi_joins),
        );
        row_test.known = std::mem::take(&mut self.pass.known);
        let passes = row_test.passes(row, false);
        self.pass.known = row_test.known;
        passes
    }

    /// Reads one more block of it.
    fn read_history(&mut self, world_at: WorldAt, selection: &Selection) {
        let offsets = (
            self.known_until,
            world_at.history.end_of_block(self.known_until),
        );
        self.known_until = offsets.1;
        let selected = (&selection.filter, &selection.semi_joins[..]);
        (self.written).add(world_at, selected, offsets, |row| {
            self.untried_bytes += row.len();
            self.untried.push(row.into())
        });
        self.pass.note_commits(world_at, selection, offsets);
    }
}
