//! Finds the first rows of a union of selections in some order.
//!
//! With an index in that order this seeks, and reads little more than it returns. An index that
//! agrees on only the leading columns serves too, with ties read whole. Else all rows are sorted.

use crate::Snapshot;
use crate::budget::work;
use crate::links::Links;
use crate::path::{self, KeyRange, Stored};
use smallvec::SmallVec;
use worldkeep_query::{Filter, Order, Path, Selection, SortColumn, Table};

/// Fewer rows are not worth cutting down before the end.
const UNCUT_ROWS_MAX: usize = 256;
/// Rows that lie in no useful order are offered this many at a time, from the better end. Those of
/// a log would otherwise each displace the one before.
const RUN_ROWS: usize = 16 << 10;
/// Making a short key and comparing it takes no longer than waiting for the next row.
const FREE_KEY_BYTES: usize = 16;

/// A position in an order. The row need not exist any more.
#[derive(Clone, Debug)]
pub struct Place {
    pub sort_key: Vec<u8>,
    pub row: Vec<u8>,
}

#[derive(Clone, Copy)]
pub enum Start<'r> {
    First,
    At(&'r [u8]),
    After(&'r [u8]),
}

/// How far an index agrees with an order.
pub(crate) struct Walk<'t> {
    pub path: &'t Path,
    pub descending: bool,
    /// The leading columns of the index's keys, which are fixed by the filter or in the order.
    pub columns: Vec<u16>,
    known_columns: usize,
    /// Whether those leave no ties.
    complete: bool,
    /// The columns of the order that the filter fixes, and so the index need not have.
    fixed_in_order: Vec<u16>,
}

/// The first `count` distinct rows of those offered, among others. It holds a few times that many
/// at most, so most rows of a large table only have their key made and compared.
struct Leaders<'a> {
    count: usize,
    rows: Vec<(SmallVec<[u8; 24]>, &'a [u8])>,
    /// The key of the last leader at the last cut.
    bar: Option<SmallVec<[u8; 24]>>,
}

impl<'a> Leaders<'a> {
    /// Returns whether the row was kept.
    fn offer(&mut self, key: &[u8], row: &'a [u8]) -> bool {
        if self.bar.as_ref().is_some_and(|bar| *key >= **bar) {
            return false;
        }
        self.rows.push((key.into(), row));
        if self.rows.len() / 2 >= self.count.max(UNCUT_ROWS_MAX) {
            self.cut();
            self.bar = (self.rows.get(self.count - 1)).map(|(key, _)| key.clone());
        }
        true
    }

    fn cut(&mut self) {
        self.rows.sort_unstable_by(|(a, _), (b, _)| a.cmp(b));
        self.rows.dedup_by(|(a, _), (b, _)| a == b);
        self.rows.truncate(self.count);
    }
}

impl Place {
    pub fn new(table: &Table, order: &Order, row: &[u8]) -> Place {
        Place {
            sort_key: order.sort_key(table, row),
            row: row.to_vec(),
        }
    }
}

impl<'a> Snapshot<'a, '_> {
    /// The first `count` distinct rows from `start`, in order.
    pub fn first_rows<'s>(
        self,
        selections: impl Iterator<Item = &'s Selection>,
        order: &Order,
        start: Start,
        count: usize,
    ) -> Vec<&'a [u8]> {
        let (rows, bar) = (Vec::new(), None);
        let mut leaders = Leaders { count, rows, bar };
        for selection in selections.filter(|_| count > 0) {
            self.gather(selection, order, start, &mut leaders);
        }
        if self.budget.is_exhausted() {
            return Vec::new();
        }
        leaders.cut();
        leaders.rows.into_iter().map(|(_, row)| row).collect()
    }

    /// Offers at least the first rows of `selection` from `start`.
    fn gather(self, selection: &Selection, order: &Order, start: Start, leaders: &mut Leaders<'a>) {
        let count = leaders.count;
        let filter = &selection.filter;
        let table = self.catalog.table(filter.table);
        let (start_row, inclusive) = match start {
            Start::First => (None, true),
            Start::At(row) => (Some(row), true),
            Start::After(row) => (Some(row), false),
        };
        let start_key = start_row.map_or(Vec::new(), |row| order.sort_key(table, row));
        let mut key = Vec::new();
        let mut offer = |row: &'a [u8]| {
            key.clear();
            order.write_sort_key(table, row, &mut key);
            let wanted = key > start_key || inclusive && key == start_key;
            let kept = wanted && leaders.offer(&key, row);
            let work = match key.len() <= FREE_KEY_BYTES && order.columns().len() <= 2 && !kept {
                true => 0,
                false => order.columns().len().div_ceil(2) + key.len() / work::BYTES_PER_ROW,
            };
            (self.budget).spend(work + usize::from(kept) * work::SORTED_ROW);
            wanted
        };
        if let Some(walk) = self.best_walk(selection, order, count) {
            return self.walk(&walk, selection, (start_row, count), offer);
        }
        let mut run = Vec::new();
        let mut offer_run = |run: &mut Vec<&'a [u8]>| {
            if let [first, .., last] = run[..]
                && order.sort_key(table, last) < order.sort_key(table, first)
            {
                run.reverse();
            }
            for row in run.drain(..).take_while(|_| !self.budget.is_exhausted()) {
                offer(row);
            }
        };
        self.for_each(selection, |row| {
            run.push(row);
            if run.len() == RUN_ROWS {
                offer_run(&mut run);
            }
            true
        });
        offer_run(&mut run);
    }

    /// The index to walk for `count` rows, unless sorting all that another search finds is cheaper.
    pub(crate) fn best_walk(
        self,
        selection: &Selection,
        order: &Order,
        count: usize,
    ) -> Option<Walk<'a>> {
        let (filter, table) = (
            &selection.filter,
            self.catalog.table(selection.filter.table),
        );
        let walk = Walk::best(table, filter, order)?;
        let (merit, narrowest) = path::best(table, filter);
        if merit.ranged && narrowest.is_some_and(|path| path.index != walk.path.index) {
            // If the range has n of the table's rows, a walk passes `rows / n` for each that it takes.
            let even = (self.stored(table).len().saturating_mul(count) / work::SORTED_ROW).isqrt();
            let most = even.min(self.budget.left() / work::LOOKUP);
            if self
                .count_candidates(filter, most)
                .is_ok_and(|rows| rows <= even)
            {
                return None;
            }
        }
        self.best_link(selection).is_none().then_some(walk)
    }

    /// The index that [`Snapshot::first_rows`] walks for `selection`, unless it sorts.
    pub fn walked_path(
        self,
        selection: &Selection,
        order: &Order,
        count: usize,
    ) -> Option<&'a Path> {
        self.best_walk(selection, order, count)
            .map(|walk| walk.path)
    }

    /// Whether an index leads from any row of `selection` straight to the next in `order`.
    pub fn can_step(self, selection: &Selection, order: &Order) -> bool {
        let (filter, table) = (
            &selection.filter,
            self.catalog.table(selection.filter.table),
        );
        let is_direct = |walk: Walk| {
            let ranged = walk
                .path
                .columns
                .get(walk.known_columns)
                .map(|&c| usize::from(c));
            let covered = filter
                .ranges()
                .filter(|range| Some(range.0) == ranged)
                .count();
            walk.complete
                && walk.known_columns == filter.equal.0.count_ones() as usize
                && covered == filter.tests.len()
        };
        table.is_identified_by(filter.non_null(table))
            || selection.links.is_empty() && Walk::best(table, filter, order).is_some_and(is_direct)
    }

    /// Offers rows in the index's order until `count` were wanted, and then those tied with the last.
    fn walk(
        self,
        walk: &Walk,
        selection: &Selection,
        (start_row, count): (Option<&[u8]>, usize),
        mut offer: impl FnMut(&'a [u8]) -> bool,
    ) {
        let filter = &selection.filter;
        let table = self.catalog.table(filter.table);
        let stored = walk.open(self.stored(table), (table, filter), start_row);
        let mut scan = self.scan_stored((filter, None), (stored, false));
        let mut links = Links::new(self, selection);
        let mut take = |row| links.hold_for(row) && offer(row);
        for row in std::mem::take(&mut scan.restored) {
            take(row);
        }
        let Some(last) = scan.by_ref().filter(|row| take(row)).nth(count - 1) else {
            return;
        };
        for row in scan.take_while(|row| !walk.complete && ties((table, &walk.columns), last, row))
        {
            take(row);
        }
    }
}

impl<'t> Walk<'t> {
    /// `None` if no index has the order, or if another narrows the search by more columns.
    fn best(table: &'t Table, filter: &Filter, order: &Order) -> Option<Walk<'t>> {
        let (merit, _) = path::best(table, filter);
        let ordered = table
            .paths()
            .iter()
            .filter(|path| path.ordered && !merit.unique);
        (ordered.filter_map(|path| Walk::new(table, path, filter, order)))
            .filter(|walk| walk.known_columns >= merit.known_columns)
            .max_by_key(|walk| (walk.complete, walk.columns.len()))
    }

    fn new(table: &Table, path: &'t Path, filter: &Filter, order: &Order) -> Option<Walk<'t>> {
        let is_fixed = |column: u16| filter.equal.contains(column.into());
        let mut wanted = (order.columns().iter().filter(|sort| !is_fixed(sort.column))).peekable();
        let first = **wanted.peek()?;
        let mut columns = Vec::new();
        for &column in path.columns.iter().chain(&table.definition().key) {
            let is_next =
                |sort: &&SortColumn| sort.column == column && sort.descending == first.descending;
            if !is_fixed(column) && !columns.contains(&column) && wanted.next_if(is_next).is_none()
            {
                break;
            }
            columns.push(column);
        }
        columns.contains(&first.column).then(|| Walk {
            path,
            descending: first.descending,
            columns,
            known_columns: path.known_prefix(filter.equal),
            complete: wanted.next().is_none(),
            fixed_in_order: (order.columns().iter().map(|sort| sort.column))
                .filter(|&column| is_fixed(column))
                .collect(),
        })
    }

    fn open<'a>(
        &self,
        stored: &'a worldkeep_state::Table,
        (table, filter): (&Table, &Filter),
        start: Option<&[u8]>,
    ) -> Stored<'a> {
        let mut range = KeyRange::new(table, self.path, filter);
        let value = |row, column: u16| {
            let fixed = filter.value_of(table, column.into());
            fixed.unwrap_or_else(|| table.layout().column(row, column.into()))
        };
        // A row of another selection marks no place here if it sorts apart by a fixed column.
        let agrees =
            |row, column: u16| value(row, column) == table.layout().column(row, column.into());
        if let Some(row) = start.filter(|row| self.fixed_in_order.iter().all(|&c| agrees(row, c))) {
            let mut prefix = Vec::new();
            for &column in &self.columns {
                path::write_sort_key(table, column, value(row, column), &mut prefix);
            }
            range.start_at(prefix, self.descending);
        }
        let rows = range.rows(stored, self.path.index.expect("an ordered index"));
        match self.descending {
            true => Stored::Backward(rows),
            false => Stored::Forward(rows),
        }
    }
}

pub(crate) fn ties((table, columns): (&Table, &[u16]), left: &[u8], right: &[u8]) -> bool {
    let mut columns = columns.iter().map(|&column| usize::from(column));
    columns.all(|column| table.value(left, column) == table.value(right, column))
}
