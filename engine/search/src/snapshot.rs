//! Reads the rows of a selection, at the latest offset or at any that the history reaches.

use crate::budget::{Budget, work};
use crate::history::History;
use crate::links::Links;
use crate::path::{self, Stored};
use crate::{Recall, recollection};
use hashbrown::HashSet;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use worldkeep_query::{AnchorRows, Catalog, Filter, Link, Selection, Table};
use worldkeep_schema::{ColumnMask, Offset, TableId};
use worldkeep_state::World;

/// The world at one offset. What it reads is incomplete once the budget is exhausted.
#[derive(Clone, Copy)]
pub struct Snapshot<'a, 'b> {
    pub catalog: &'a Catalog,
    pub world: &'a World,
    pub history: &'a History,
    pub offset: Offset,
    pub budget: &'b Budget,
    /// Set while a replay binds its queries.
    pub recall: Option<&'a Recall>,
}

/// The rows that pass a filter, and a second one if it is given.
pub struct Scan<'a, 'f> {
    table: &'a Table,
    filters: (&'f Filter, Option<&'f Filter>),
    stored: Stored<'a>,
    /// Whether every stored row that was found has the first filter's key.
    keyed: bool,
    /// The rows written since the offset, and whether each was there at it.
    rewritten: BTreeMap<&'a [u8], bool>,
    /// The rows that pass and are no longer stored. They come first, in no useful order.
    pub(crate) restored: Vec<&'a [u8]>,
    budget: &'f Budget,
}

impl<'a, 'b> Snapshot<'a, 'b> {
    #[must_use]
    pub fn at(self, offset: Offset) -> Self {
        Snapshot { offset, ..self }
    }

    pub fn spending(self, budget: &Budget) -> Snapshot<'a, '_> {
        Snapshot {
            catalog: self.catalog,
            world: self.world,
            history: self.history,
            offset: self.offset,
            budget,
            recall: self.recall,
        }
    }

    pub fn scan<'f>(self, filter: &'f Filter) -> Scan<'a, 'f>
    where
        'b: 'f,
    {
        self.scan_both(filter, None)
    }

    /// The rows that any of `selections` has, each once, in no useful order.
    pub fn rows_of(self, selections: &[Selection]) -> AnchorRows<'a> {
        let mut rows = AnchorRows::new();
        for selection in selections {
            self.for_each(selection, |row| {
                rows.push(row);
                true
            });
        }
        if selections.len() > 1 {
            rows.sort_unstable_by_key(|row| row.as_ptr());
            rows.dedup_by_key(|row| row.as_ptr());
        }
        rows
    }

    /// A hint that `filters` are about to be scanned. The look-ups come close together, so that the
    /// processor can start one while it waits for another.
    pub fn prefetch<'f>(self, filters: impl Iterator<Item = &'f Filter>) {
        let hashed = filters.filter_map(|filter| {
            let table = self.catalog.table(filter.table);
            let (index, key) = path::hashed(table, filter)?;
            Some((self.stored(table), index, key))
        });
        let hashed: SmallVec<[_; 16]> = hashed.collect();
        let found = (hashed.iter()).map(|(stored, index, key)| stored.lookup(*index, key));
        for rows in &SmallVec::<[_; 16]>::from_iter(found) {
            rows.prefetch(path::READ_AHEAD_ROWS);
        }
    }

    /// Finds rows by `filter`, and returns those that also pass `also`.
    pub fn scan_both<'f>(self, filter: &'f Filter, also: Option<&'f Filter>) -> Scan<'a, 'f>
    where
        'b: 'f,
    {
        let table = self.catalog.table(filter.table);
        let stored = self.stored(table);
        let opened = match path::by_rule_index(stored, table, filter) {
            Some((index, key)) if !path::is_keyed(table, filter) => {
                (Stored::Scattered(stored.lookup(index, &key), 0), false)
            }
            _ => path::open(stored, table, filter),
        };
        self.scan_stored((filter, also), opened)
    }

    pub(crate) fn scan_stored<'f>(
        self,
        filters: (&'f Filter, Option<&'f Filter>),
        (stored, keyed): (Stored<'a>, bool),
    ) -> Scan<'a, 'f>
    where
        'b: 'f,
    {
        self.budget.spend(work::LOOKUP);
        let mut scan = Scan {
            table: self.catalog.table(filters.0.table),
            filters,
            stored,
            keyed,
            rewritten: BTreeMap::new(),
            restored: Vec::new(),
            budget: self.budget,
        };
        if self.offset < self.world.offset() && !scan.table.holds_events() {
            scan.rewind(self);
        }
        scan
    }

    pub(crate) fn stored(self, table: &Table) -> &'a worldkeep_state::Table {
        (self.world.store())
            .table(table.id())
            .expect("a table of this schema")
    }

    /// Visits each row of `selection` once, until `visit` returns false.
    #[inline]
    pub fn for_each(self, selection: &Selection, mut visit: impl FnMut(&'a [u8]) -> bool) {
        let mut links = Links::new(self, selection);
        let filter = &selection.filter;
        let Some(link) = self.best_link(selection) else {
            let linked = |row: &&[u8]| links.hold_for(row);
            self.scan(filter).filter(linked).all(visit);
            return;
        };
        let (table, far) = self.tables(selection, link);
        let mut seen = HashSet::new();
        self.scan(&link.filter).all(|partner| {
            let on = link.on.iter().map(|&(near, far)| (far, near));
            let joined = Filter::joining(table, (far, partner), on);
            (joined.iter())
                .for_each(|it| _ = self.budget.spend(it.key.len() / work::BYTES_PER_ROW));
            // Partners with the same values lead to the same rows, and all others to other rows.
            (joined.filter(|joined| seen.insert(joined.key.clone()))).is_none_or(|joined| {
                let joined = joined.with_key_of(filter, table);
                (self.scan_both(&joined, Some(filter)))
                    .filter(|row| links.hold_for(row))
                    .all(&mut visit)
            })
        });
    }

    /// What any player may find out of how many rows a table has.
    pub fn rough_size(self, table: TableId) -> usize {
        (self.stored(self.catalog.table(table)).len()).next_power_of_two()
    }

    /// Whether trying one row against `selection` may pass over many partners.
    pub fn has_crowded_link(self, selection: &Selection) -> bool {
        selection.links.iter().any(|link| {
            let far = self.catalog.table(link.filter.table);
            !far.is_identified_by(ColumnMask(link.columns().1.0 | link.filter.non_null(far).0))
        })
    }

    /// Whether `selection` has `row`, which need not be stored.
    #[inline]
    pub fn selects(self, selection: &Selection, row: &[u8]) -> bool {
        let table = self.catalog.table(selection.filter.table);
        selection.filter.matches(table, row) && self.failed_link(selection, row).is_none()
    }

    /// The first link that `row` does not pass.
    #[inline]
    pub fn failed_link<'s>(self, selection: &'s Selection, row: &[u8]) -> Option<&'s Link> {
        Links::new(self, selection).first_failed(row)
    }

    pub(crate) fn tables(self, selection: &Selection, link: &Link) -> (&'a Table, &'a Table) {
        let table = |filter: &Filter| self.catalog.table(filter.table);
        (table(&selection.filter), table(&link.filter))
    }
}

impl<'a> Scan<'a, '_> {
    /// A row's bytes include its key, so the oldest change that mentions them says it all.
    fn rewind(&mut self, snapshot: Snapshot<'a, '_>) {
        let (history, offset) = (snapshot.history, snapshot.offset);
        let (table, filter) = (self.table, self.filters.0);
        // A view that follows one row would otherwise pass all its later changes at each of them.
        if offset.next() < snapshot.world.offset()
            && recollection::key_columns(table).0 & !filter.equal.0 == 0
            && let Some(row) = history.row_written_at(offset, (table, filter))
        {
            self.stored = Stored::One(None);
            self.restored.extend(self.passes(row, true).then_some(row));
            return;
        }
        let offsets = (offset, snapshot.world.offset());
        history.changes_between(offsets, (table, filter), self.budget, |_, [old, new]| {
            self.rewritten.extend(new.map(|row| (row, false)));
            self.rewritten.extend(old.map(|row| (row, true)));
        });
        let present = self.rewritten.iter().filter(|(_, present)| **present);
        let passing = present
            .map(|(row, _)| *row)
            .filter(|row| self.passes(row, false));
        self.restored = passing.collect();
    }

    #[inline]
    fn passes(&self, row: &[u8], keyed: bool) -> bool {
        let (filter, also) = self.filters;
        (keyed || filter.matches_key(self.table, row))
            && filter.passes_tests(self.table, row)
            && also.is_none_or(|also| also.matches(self.table, row))
    }
}

impl<'a> Iterator for Scan<'a, '_> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        if let Some(row) = self.restored.pop() {
            return self.budget.spend(1).then_some(row);
        }
        loop {
            let row = self.stored.next()?;
            let (filter, also) = self.filters;
            // Most rules hide a row by its key, and its width then counts for nothing.
            let has_key = self.keyed || filter.matches_key(self.table, row);
            let work = match has_key {
                true => filter.work(row) + also.map_or(0, |also| also.work(row) - 1),
                false => 1,
            };
            if !self.budget.spend(work) {
                return None;
            }
            if has_key && self.passes(row, true) && !self.rewritten.contains_key(row) {
                return Some(row);
            }
        }
    }
}
