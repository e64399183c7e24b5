//! Finds the first rows of a union of selections in some order.
//!
//! With an index in that order this seeks, and reads little more than it returns. An index that
//! agrees on only the leading columns serves too, with ties read whole. Else all rows are sorted.

use crate::WorldAt;
use crate::access_path::{AccessPath, Sought};
use crate::budget::work;
use crate::partners::Known;
use crate::scan::Scan;
use crate::stored_rows::{Stored, write_sort_key};
use smallvec::SmallVec;
use std::mem::take;
use worldkeep_query::{
    Filter, IndexPath, Order, Selection, SemiJoin, SemiJoinTurn, SortColumn, Table,
};

/// Fewer rows are not worth cutting down before the end.
const UNCUT_ROWS_MAX: usize = 256;
/// Rows that lie in no useful order are offered this many at a time, from the better end. Those of
/// a log would otherwise each displace the one before.
const RUN_ROWS: usize = 16 << 10;
/// Making a short key and comparing it takes no longer than waiting for the next row.
const FREE_KEY_BYTES: usize = 16;

/// A position in an order. The row need not exist any more.
#[derive(Clone, Debug)]
pub struct SortPosition {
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
pub(crate) struct OrderedWalk<'t> {
    pub access: AccessPath<'t>,
    pub descending: bool,
    pub ties: Ties,
    /// The columns of the order that the filter fixes, and so the index need not have.
    fixed_in_order: Vec<u16>,
}

/// Which rows an index may give out of order.
pub(crate) struct Ties {
    /// The leading columns of the index's keys, which are fixed by the filter or in the order.
    columns: Vec<u16>,
    /// Whether those are all that the order has.
    are_complete: bool,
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

impl SortPosition {
    pub fn new(table: &Table, order: &Order, row: &[u8]) -> SortPosition {
        SortPosition {
            sort_key: order.sort_key(table, row),
            row: row.to_vec(),
        }
    }
}

impl<'a> WorldAt<'a, '_> {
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
            let mut known = Known::default();
            self.for_each_part(selection, |filter, leading| {
                known.leading = leading;
                self.gather(
                    (filter, &selection.semi_joins, &mut known),
                    order,
                    start,
                    &mut leaders,
                );
                !self.budget.is_exhausted()
            });
        }
        if self.budget.is_exhausted() {
            return Vec::new();
        }
        leaders.cut();
        leaders.rows.into_iter().map(|(_, row)| row).collect()
    }

    /// Offers at least the first rows from `start` that pass `filter` and `semi_joins`.
    fn gather(
        self,
        (filter, semi_joins, known): (&Filter, &[SemiJoin], &mut Known),
        order: &Order,
        start: Start,
        leaders: &mut Leaders<'a>,
    ) {
        let count = leaders.count;
        let Some(sought) = self.seek(filter, semi_joins) else {
            return;
        };
        let table = sought.table;
        let (start_row, inclusive) = match start {
            Start::First => (None, true),
            Start::At(row) => (Some(row), true),
            Start::After(row) => (Some(row), false),
        };
        let start_key = start_row.map(|row| order.sort_key(table, row));
        let mut key = Vec::new();
        let mut offer = |row: &'a [u8]| {
            key.clear();
            order.write_sort_key(table, row, &mut key);
            let wanted = (start_key.as_ref()).is_none_or(|it| key > *it || inclusive && key == *it);
            let kept = wanted && leaders.offer(&key, row);
            let work = match key.len() <= FREE_KEY_BYTES && order.columns().len() <= 2 && !kept {
                true => 0,
                false => order.columns().len().div_ceil(2) + key.len() / work::BYTES_PER_ROW,
            };
            (self.budget).spend(work + usize::from(kept) * work::SORTED_ROW);
            wanted
        };
        if let Some(walk) = self.best_walk(&sought, (order, count)) {
            let stored = walk.open(&sought, start_row);
            let mut scan = Scan::new(
                self,
                (&sought, walk.access, stored),
                (filter, semi_joins),
                take(known),
            );
            walk.offer_first((&mut scan, table), count, offer);
            *known = scan.into_known();
            return;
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
        let access = sought.narrowest();
        // It would run out anyway, so it need not hold up the thread first.
        if access.path.is_none()
            && filter.guard.is_none()
            && sought.stored.len() > self.budget.left()
        {
            self.budget.spend(self.budget.left() + 1);
            return;
        }
        let mut scan = Scan::new(
            self,
            (&sought, access, sought.open(access)),
            (filter, semi_joins),
            take(known),
        );
        for row in &mut scan {
            run.push(row);
            if run.len() == RUN_ROWS {
                offer_run(&mut run);
            }
        }
        offer_run(&mut run);
        *known = scan.into_known();
    }

    /// The index to walk for `count` rows, unless sorting all that another search finds is cheaper.
    pub(crate) fn best_walk(
        self,
        sought: &Sought<'a, '_>,
        (order, count): (&Order, usize),
    ) -> Option<OrderedWalk<'a>> {
        let (walk, best) = (OrderedWalk::best(sought, order)?, sought.best());
        let index = |access: AccessPath| access.path.map(|path| path.index);
        if best.merit.ranged && index(best) != index(walk.access) {
            // If the range has n of the table's rows, a walk passes `rows / n` for each that it takes.
            let even = (self.size_for(sought).saturating_mul(count) / work::SORTED_ROW).isqrt();
            let most = even.min(self.budget.left() / work::LOOKUP);
            if self
                .count_candidates(sought, most)
                .is_ok_and(|rows| rows <= even)
            {
                return None;
            }
        }
        Some(walk)
    }

    /// The index that [`WorldAt::first_rows`] walks for `selection`, unless it sorts.
    pub fn walked_path(
        self,
        selection: &Selection,
        order: &Order,
        count: usize,
    ) -> Option<&'a IndexPath> {
        let mut walk = None;
        self.for_each_part(selection, |filter, _| {
            let sought = self.seek(filter, &selection.semi_joins);
            walk = sought.and_then(|it| self.best_walk(&it, (order, count)));
            false
        });
        walk?.access.path
    }

    /// Whether an index leads from any row of `selection` straight to the next in `order`.
    pub fn can_step(self, selection: &Selection, order: &Order) -> bool {
        let (filter, sought) = (
            &selection.filter,
            self.seek_without_semi_joins(&selection.filter),
        );
        let is_direct = |OrderedWalk { access, ties, .. }: OrderedWalk| {
            let is_hint = |semi_join| {
                access.is_flagged() && filter.turn_of(semi_join) == SemiJoinTurn::AsHint
            };
            ties.are_complete
                && sought.has_whole_key(access)
                && sought.has_all_tests(access)
                && selection.semi_joins.iter().all(is_hint)
        };
        sought.best().merit.unique || OrderedWalk::best(&sought, order).is_some_and(is_direct)
    }
}

impl<'t> OrderedWalk<'t> {
    /// `None` if no index has the order, or if another narrows the search by more columns.
    fn best(sought: &Sought<'t, '_>, order: &Order) -> Option<OrderedWalk<'t>> {
        let narrowness = |it: &AccessPath| (it.merit.is_led_by_rule, it.merit.known_columns);
        let best = Some(sought.best()).filter(|it| !it.merit.unique)?;
        let accesses = sought
            .accesses()
            .filter(|it| narrowness(it) >= narrowness(&best));
        (accesses.filter_map(|access| OrderedWalk::new(sought, access, order)))
            .max_by_key(|walk| (walk.ties.are_complete, walk.ties.columns.len()))
    }

    fn new(sought: &Sought, access: AccessPath<'t>, order: &Order) -> Option<OrderedWalk<'t>> {
        let path = access.path.filter(|path| path.ordered)?;
        let is_fixed = |column: u16| sought.filter.equal.contains(column.into());
        let mut wanted = (order.columns().iter().filter(|sort| !is_fixed(sort.column))).peekable();
        let first = **wanted.peek()?;
        // Where a walk starts and ends shows how many hidden rows lie between. Only ties are exempt.
        let steered = access.steered | sought.table.key_columns();
        access.steered.contains(first.column.into()).then_some(())?;
        let mut columns = Vec::new();
        let sorted = path.columns.iter().chain(&sought.table.definition().key);
        let is_in_order =
            |it: u16| is_fixed(it) || sought.table.column_type(it.into()).sorts_by_position();
        for &column in sorted.take_while(|&&it| steered.contains(it.into()) && is_in_order(it)) {
            let is_next =
                |sort: &&SortColumn| sort.column == column && sort.descending == first.descending;
            if !is_fixed(column) && !columns.contains(&column) && wanted.next_if(is_next).is_none()
            {
                break;
            }
            columns.push(column);
        }
        let are_complete = wanted.next().is_none();
        columns.contains(&first.column).then(|| OrderedWalk {
            access,
            descending: first.descending,
            ties: Ties {
                columns,
                are_complete,
            },
            fixed_in_order: (order.columns().iter().map(|sort| sort.column))
                .filter(|&column| is_fixed(column))
                .collect(),
        })
    }

    fn open<'a>(&self, sought: &Sought<'a, '_>, start: Option<&[u8]>) -> Stored<'a> {
        let (table, mut range) = (sought.table, sought.range(self.access));
        let value = |row, column: u16| {
            let fixed = sought.filter.value_of(table, column.into());
            fixed.unwrap_or_else(|| table.layout().column(row, column.into()))
        };
        // A row of another selection marks no place here if it sorts apart by a fixed column.
        let agrees =
            |row, column: u16| value(row, column) == table.layout().column(row, column.into());
        if let Some(row) = start.filter(|row| self.fixed_in_order.iter().all(|&c| agrees(row, c))) {
            let mut prefix = Vec::new();
            for &column in &self.ties.columns {
                write_sort_key(table, column, value(row, column), &mut prefix);
            }
            range.start_at(prefix, self.descending);
        }
        if let Some(shown) = sought.shown_in(self.access, &range, self.descending) {
            return shown;
        }
        let index = self.access.path.and_then(|path| path.index);
        let rows = range.rows(sought.stored, index.expect("an ordered index"));
        match self.descending {
            true => Stored::Backward(rows),
            false => Stored::Forward(rows),
        }
    }

    /// Offers rows in the index's order until `count` were wanted, and then those tied with the last.
    fn offer_first<'a>(
        &self,
        (scan, table): (&mut Scan<'a, '_>, &Table),
        count: usize,
        mut offer: impl FnMut(&'a [u8]) -> bool,
    ) {
        for row in take(&mut scan.restored) {
            offer(row);
        }
        let last = scan.by_ref().filter(|row| offer(row)).nth(count - 1);
        if let Some(last) = last.filter(|_| !self.ties.are_complete) {
            for row in scan.take_while(|row| self.ties.tie(table, last, row)) {
                offer(row);
            }
        }
    }
}

impl Ties {
    /// Whether a row that comes after `right` in the index may still come before `left` in the order.
    pub fn tie(&self, table: &Table, left: &[u8], right: &[u8]) -> bool {
        let mut columns = self.columns.iter().map(|&column| usize::from(column));
        !self.are_complete && columns.all(|it| table.value(left, it) == table.value(right, it))
    }
}
