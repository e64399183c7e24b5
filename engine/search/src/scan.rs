//! The rows of one filter at one offset, all in one go.

use crate::access_path::{AccessPath, Sought};
use crate::budget::{Budget, work};
use crate::partners::Known;
use crate::row_test::RowTest;
use crate::stored_rows::Stored;
use crate::{WorldAt, primary_key};
use std::collections::BTreeMap;
use worldkeep_query::{Filter, SemiJoin};
use worldkeep_schema::ColumnMask;

pub(crate) struct Scan<'a, 'f> {
    row_test: RowTest<'a, 'f>,
    stored: Stored<'a>,
    /// Whether every stored row that it meets has the filter's key.
    has_key: bool,
    /// The rows that are not to be taken from the index, and whether each was there at the offset.
    rewritten: BTreeMap<&'a [u8], bool>,
    /// Those of them that pass. They come first, in no useful order.
    pub restored: Vec<&'a [u8]>,
    budget: &'f Budget,
}

impl<'a: 'f, 'f> Scan<'a, 'f> {
    /// `stored` are the rows of `access`. They must also pass the tests of a filter, and some semi-joins.
    #[inline]
    pub fn new(
        world_at: WorldAt<'a, 'f>,
        (sought, access, stored): (&Sought<'a, 'f>, AccessPath, Stored<'a>),
        also: (&'f Filter, &'f [SemiJoin]),
        known: Known,
    ) -> Self {
        world_at.budget.spend(work::LOOKUP);
        if let Stored::Shown(rows) = &stored {
            world_at.budget.spend(rows.opening_work());
        }
        let mut scan = Scan {
            row_test: RowTest::new(world_at, (sought, Some(access)), also),
            stored,
            has_key: sought.has_whole_key(access),
            rewritten: BTreeMap::new(),
            restored: Vec::new(),
            budget: world_at.budget,
        };
        scan.row_test.known = known;
        if world_at.offset < world_at.world.offset() && !sought.table.holds_events() {
            scan.rewind(world_at, sought);
        }
        if access.is_flagged() {
            scan.add_unfiled(world_at, sought);
        }
        scan
    }

    /// For the next scan with the same semi-joins.
    pub fn into_known(self) -> Known {
        self.row_test.known
    }

    /// A row's bytes include its key, so the oldest change that mentions them says it all.
    fn rewind(&mut self, world_at: WorldAt<'a, '_>, sought: &Sought<'a, 'f>) {
        let (history, offset, latest) =
            (world_at.history, world_at.offset, world_at.world.offset());
        let (filter, key) = (sought.filter, world_at.chain_key(sought));
        let is_it = |row: &[u8]| key.is_key_of(row) && world_at.permits(filter, row);
        // A view that follows one row would otherwise pass all its later changes at each of them.
        if offset.next() < latest
            && filter.equal.includes(sought.table.key_columns())
            && let Some(row) = history.row_written_at(offset, filter.table, is_it)
        {
            self.stored = Stored::One(None);
            self.restored
                .extend(self.row_test.passes(row, false).then_some(row));
            return;
        }
        history.changes_between((offset, latest), &key, self.budget, |_, [old, new]| {
            self.rewritten.extend(new.map(|row| (row, false)));
            self.rewritten.extend(old.map(|row| (row, true)));
        });
        if self.budget.is_exhausted() {
            return;
        }
        let present = self.rewritten.iter().filter(|it| *it.1).map(|it| *it.0);
        // A value that is not filed here can look like a row's first, since not all its changes were met.
        self.restored = present.filter(|row| is_it(row)).collect();
        // The order of hidden rows must not decide where a budget ends.
        if filter.safe_columns() != ColumnMask::ALL {
            self.restored
                .sort_by_cached_key(|row| primary_key(sought.table, row));
        }
        self.restored.retain(|row| self.row_test.passes(row, false));
    }

    fn add_unfiled(&mut self, world_at: WorldAt<'a, '_>, sought: &Sought<'a, 'f>) {
        let unfiled = world_at.unfiled_rows(sought.filter);
        // It would run out anyway, so it need not hold up the thread first.
        if unfiled.iter().map(Stored::least_count).sum::<usize>() > self.budget.left() {
            self.budget.spend(self.budget.left() + 1);
        }
        let is_by_unique_key = self.row_test.is_by_unique_key;
        for rows in unfiled {
            self.row_test.is_by_unique_key = matches!(rows, Stored::One(_));
            for row in rows.take_while(|_| !self.budget.is_exhausted()) {
                if !self.rewritten.contains_key(row) && self.row_test.passes(row, false) {
                    self.rewritten.insert(row, true);
                    self.restored.push(row);
                }
            }
        }
        self.row_test.is_by_unique_key = is_by_unique_key;
    }
}

impl<'a> Iterator for Scan<'a, '_> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        if let Some(row) = self.restored.pop() {
            return Some(row);
        }
        while !self.budget.is_exhausted() {
            let row = self.stored.next()?;
            if let Stored::Shown(rows) = &self.stored {
                self.budget.spend(rows.work_per_row());
            }
            if self.rewritten.contains_key(row) {
                // It costs as a hidden row does, since one of those may have come back to an earlier value.
                (self.budget).spend(usize::from(!self.row_test.is_by_unique_key));
                continue;
            }
            if self.row_test.passes(row, self.has_key) {
                return Some(row);
            }
        }
        None
    }
}
