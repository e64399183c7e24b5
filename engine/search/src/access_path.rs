//! Chooses the index through which to find a filter's rows.
//!
//! The player's conditions may narrow an index only if the rule's have left no hidden row in it.
//! Any other index is narrowed by the rule's conditions and by the columns that the game reveals. A
//! unique key is the exception: its one row is looked up, and counts as missing if it is hidden. So is an
//! index whose hidden rows can be [skipped](crate::skipping).

use crate::WorldAt;
use crate::skipping::Skip;
use crate::stored_rows::{KeyRange, Stored, step_prefix, write_sort_key};
use std::ops::Bound::{self, Excluded, Included};
use worldkeep_query::{Filter, Guard, HashKey, IndexPath, Scalar, SemiJoin, Table, Test};
use worldkeep_schema::ColumnMask;
use worldkeep_state::Table as StoredTable;

/// A hash index with this few rows under the key beats a range of unknown size.
const FEW_ROWS: usize = 256;

/// A filter, with all that decides which indexes can find its rows.
#[derive(Clone, Copy)]
pub(crate) struct Sought<'a, 'f> {
    pub table: &'a Table,
    pub stored: &'a StoredTable,
    pub filter: &'f Filter,
    /// The columns that it fixes, and those that a join will.
    equal: ColumnMask,
    non_null: ColumnMask,
    /// Whether it fixes the columns of the remainder's semi-joins, and those hold for its values.
    pub has_passed_semi_joins: bool,
    /// Whether the indexes with its flag can be read at this offset.
    may_use_flag: bool,
    has_lapsed: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct AccessPath<'a> {
    /// `None` is the whole table.
    pub path: Option<&'a IndexPath>,
    /// The columns on which all the filter's conditions may narrow it. On others only the rule's do.
    pub steered: ColumnMask,
    pub merit: Merit,
    /// If it skips the rows that an exclusion hides: the index that has those together.
    twin: Option<&'a IndexPath>,
}

/// Greater is better.
#[derive(Clone, Copy, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct Merit {
    pub unique: bool,
    /// It meets only rows with the keys and the flag of the rule's branch, if there is a rule.
    pub is_led_by_rule: bool,
    pub known_columns: usize,
    pub ranged: bool,
    /// The order of the hidden rows that it meets shows none of their values.
    has_safe_order: bool,
    is_flagged: bool,
    skips_nothing: bool,
}

impl<'a> WorldAt<'a, '_> {
    /// `semi_joins` are those of the filter's selection. `None` if it plainly has no row.
    #[inline]
    pub(crate) fn seek<'f>(
        self,
        filter: &'f Filter,
        semi_joins: &[SemiJoin],
    ) -> Option<Sought<'a, 'f>> {
        if filter.is_none()
            || semi_joins
                .iter()
                .any(|it| !it.kind.negated && it.filter.is_none())
        {
            return None;
        }
        let mut sought = self.seek_without_semi_joins(filter);
        if let Some(holds) = self.try_semi_joins_on_key(filter, semi_joins) {
            sought.has_passed_semi_joins = holds.then_some(true)?;
        }
        Some(sought)
    }

    #[inline]
    pub(crate) fn seek_without_semi_joins<'f>(self, filter: &'f Filter) -> Sought<'a, 'f> {
        let table = self.catalog.table(filter.table);
        Sought {
            table,
            stored: self.stored(table),
            filter,
            equal: filter.equal,
            non_null: filter.non_null(table),
            has_passed_semi_joins: false,
            has_lapsed: self.has_lapsed(filter),
            may_use_flag: filter.gate().flag.is_some()
                && self.hint_logs(filter).is_some()
                && !self.must_ignore_flag(filter),
        }
    }
}

impl<'a> Sought<'a, '_> {
    /// For rating the routes that a join on `columns` would have. They cannot be opened.
    pub fn joined_on(mut self, columns: ColumnMask) -> Self {
        self.equal |= columns;
        self.non_null |= columns;
        self
    }

    /// The columns on which the player may steer a search that meets only rows which pass the
    /// filter in `fixed` and `ranged`, and the flag.
    pub fn steering(&self, fixed: ColumnMask, ranged: ColumnMask) -> ColumnMask {
        let meets_hidden = |guard: &&Guard| {
            self.has_lapsed
                || !(fixed.includes(guard.gate.keys | guard.joined)
                    && (fixed | ranged).includes(guard.compared)
                    && (self.has_passed_semi_joins || guard.joined.is_empty()))
        };
        let guard = self.filter.guard.as_deref().filter(meets_hidden);
        guard.map_or(ColumnMask::ALL, |guard| self.open_columns(guard))
    }

    fn open_columns(&self, guard: &Guard) -> ColumnMask {
        match self.has_passed_semi_joins {
            true => guard.gate.keys | guard.revealed | guard.joined,
            false => guard.gate.keys | guard.revealed,
        }
    }

    fn range_on(&self, column: u16, steered: ColumnMask) -> Option<[&Bound<Scalar>; 2]> {
        let own = self
            .filter
            .tests
            .iter()
            .filter(|_| steered.contains(column.into()));
        let ruled = self.filter.guard.iter().flat_map(|guard| &guard.tests);
        let mut ranges = own.chain(ruled).filter_map(Test::range);
        ranges.find_map(|(at, low, high)| (at == usize::from(column)).then_some([low, high]))
    }

    #[inline]
    fn through(&self, path: &'a IndexPath) -> Option<AccessPath<'a>> {
        let is_flagged = path.flag.is_some();
        let has_flag = path.flag == self.filter.gate().flag;
        if is_flagged && !(has_flag && self.may_use_flag)
            || !self.stored.has_index(path.index.unwrap_or(0))
        {
            return None;
        }
        let unique = path.unique
            && (path.is_covered_by(self.non_null)
                || path.index.is_none() && path.is_covered_by(self.equal));
        let prefix = |known: usize| ColumnMask::of(&path.columns[..known]);
        let next = |known: usize| path.columns.get(known).copied().filter(|_| path.ordered);
        let guard = self.filter.guard.as_deref().filter(|_| !unique);
        let exclusion = self.filter.exclusion().filter(|_| has_flag && !unique);
        let twin = exclusion
            .and_then(|it| {
                self.table
                    .twin_of(path, (self.filter.gate().keys, it.column))
            })
            .filter(|it| self.stored.has_index(it.index.unwrap_or(0)));
        let steered = match guard {
            None => ColumnMask::ALL,
            Some(_) if twin.is_some() => self.filter.filing_columns(),
            Some(guard) if !has_flag => self.open_columns(guard),
            Some(_) => {
                let known = path.known_prefix(self.equal);
                // An index takes other ranges with their ends.
                let exact = next(known).filter(|&it| self.table.holds_integers(it.into()));
                let exact = exact.filter(|&it| self.has_only_a_range(it.into()));
                self.steering(prefix(known), ColumnMask::of(exact.as_slice()))
            }
        };
        let known_columns = path.known_prefix(self.equal & steered);
        let ranged = (self.sorted_by(path, known_columns))
            .is_some_and(|it| self.range_on(it, steered).is_some());
        let merit = Merit {
            unique,
            is_led_by_rule: guard
                .is_none_or(|it| has_flag && prefix(known_columns).includes(it.leading)),
            known_columns,
            ranged,
            has_safe_order: steered == ColumnMask::ALL
                || twin.is_some()
                || guard.is_none_or(|it| it.sorting_columns(self.table).includes(path.mask)),
            is_flagged,
            skips_nothing: twin.is_none(),
        };
        let is_useful = known_columns > 0 || path.ordered || path.columns.is_empty();
        is_useful.then_some(AccessPath {
            path: Some(path),
            steered,
            merit,
            twin,
        })
    }

    /// The column by which an index sorts the rows that agree in its `known` first ones. Ties go by the key.
    #[inline]
    fn sorted_by(&self, path: &IndexPath, known: usize) -> Option<u16> {
        let ties = self.table.definition().key.iter().filter(|_| !path.unique);
        path.columns
            .iter()
            .chain(ties)
            .nth(known)
            .copied()
            .filter(|&it| path.ordered && self.table.column_type(it.into()).sorts_by_position())
    }

    /// Those that narrow `access`, each with its column. All but the last have one value, as a float's equality does.
    fn ranges(&self, access: AccessPath) -> impl Iterator<Item = (u16, [&Bound<Scalar>; 2])> {
        let mut goes_on = true;
        (access.merit.known_columns..).map_while(move |known| {
    let column = self.sorted_by(access.path.filter(|_| goes_on)?, known)?;
    let (ends, ty) = (self.range_on(column, access.steered)?, self.table.column_type(column.into()));
    goes_on = matches!(ends, [Included(low), Included(high)] if low == high && low.is_exact_bound(ty));
    Some((column, ends))
    })
    }

    /// Whether the rule asks nothing else of `column`.
    fn has_only_a_range(&self, column: usize) -> bool {
        let mut tests = self.filter.guard.iter().flat_map(|guard| &guard.tests);
        tests.all(|test| test.range().is_some() || !test.columns().contains(column))
    }

    /// Through each index that can be read, however little it narrows.
    #[inline]
    pub fn accesses(&self) -> impl Iterator<Item = AccessPath<'a>> {
        (self.table.all_paths().iter()).filter_map(|path| self.through(path))
    }

    /// The one that narrows by the most columns. Among equals, a hash index waits least for memory.
    #[inline]
    pub fn best(&self) -> AccessPath<'a> {
        let guard = self.filter.guard.as_deref();
        let whole = AccessPath {
            path: None,
            steered: ColumnMask(0),
            twin: None,
            merit: Merit {
                is_led_by_rule: guard
                    .is_none_or(|it| it.leading.is_empty() && it.gate.flag.is_none()),
                has_safe_order: true,
                skips_nothing: true,
                ..Merit::default()
            },
        };
        let better = self.accesses().filter(|access| access.merit > whole.merit);
        let is_hashed = |access: &AccessPath| access.path.is_some_and(|path| !path.ordered);
        (better.max_by_key(|access| (access.merit, is_hashed(access)))).unwrap_or(whole)
    }

    /// The best, or a hash index with fewer rows under the filter's key.
    #[inline]
    pub fn narrowest(&self) -> AccessPath<'a> {
        let best = self.best();
        if best.merit.unique || self.has_whole_key(best) && !best.merit.ranged {
            return best;
        }
        let count = |access: &AccessPath| match access.path.filter(|path| !path.ordered) {
            Some(path) => {
                self.stored
                    .lookup(path.index.expect("not unique"), &self.key(path))
                    .size_hint()
                    .0
            }
            None => FEW_ROWS,
        };
        let is_rival = |access: &AccessPath| {
            access.path.is_some_and(|path| !path.ordered)
                && access.merit.is_led_by_rule == best.merit.is_led_by_rule
        };
        let rival = self.accesses().filter(is_rival).min_by_key(count);
        rival.filter(|it| count(it) < count(&best)).unwrap_or(best)
    }

    /// Whether every row that `access` meets has the filter's key.
    #[inline]
    pub fn has_whole_key(&self, access: AccessPath) -> bool {
        access.merit.known_columns == self.equal.count()
    }

    /// Whether the filter has no test that `access` has not applied.
    pub fn has_all_tests(&self, access: AccessPath) -> bool {
        let flag = access.path.and_then(|it| it.flag.as_deref());
        let skipped = (access.twin.and(self.filter.exclusion())).map(|it| it.column);
        self.filter.tests.iter().all(|test| {
            test.range()
                .is_some_and(|range| self.ranges(access).any(|it| usize::from(it.0) == range.0))
                || flag.is_some_and(|flag| flag.tests.contains(test))
                || matches!(test, Test::NoneOf { column, values } if values.len() == 1 && Some(*column) == skipped)
        })
    }

    /// Whether every row that `access` meets passes the filter, whose rule has no remainder.
    pub fn is_exact(&self, access: AccessPath) -> bool {
        let has_exact_ends = |(column, low, high)| {
            [low, high]
                .into_iter()
                .all(|end: &Bound<Scalar>| match end {
                    Excluded(Scalar::Null) | Bound::Unbounded => true,
                    Included(it) | Excluded(it) => {
                        it.is_exact_bound(self.table.column_type(column))
                    }
                })
        };
        // No prefix lies past the greatest key, or before the least.
        let can_step = |(column, low, high)| {
            [(low, 0xff), (high, 0)]
                .into_iter()
                .all(|(end, last): (&Bound<Scalar>, u8)| {
                    let (Excluded(value), mut key) = (end, Vec::new()) else {
                        return true;
                    };
                    value.write_bound(self.table.column_type(column), &mut key);
                    value.is_null() || key.iter().any(|&it| it != last)
                })
        };
        !access.merit.unique
            && access.merit.is_led_by_rule
            && (access.path.is_none() || access.steered == ColumnMask::ALL)
            && self.has_whole_key(access)
            && self.has_all_tests(access)
            && self
                .filter
                .ranges()
                .all(|it| has_exact_ends(it) && can_step(it))
    }

    /// How many rows `access` meets. It reads none.
    pub fn count(&self, access: AccessPath) -> usize {
        match self.open(access) {
            Stored::Ranged(rows, _) => rows.count(),
            Stored::All(_) => self.stored.len(),
            hashed => hashed.least_count(),
        }
    }

    #[inline]
    pub fn key(&self, hashed: &IndexPath) -> HashKey {
        hashed.key_of(self.table, self.filter.equal, &self.filter.key)
    }

    pub fn range(&self, access: AccessPath) -> KeyRange {
        let (table, path) = (self.table, access.path.expect("an ordered index"));
        let known = &path.columns[..access.merit.known_columns];
        let mut low = Vec::new();
        for &column in known {
            let value = self.filter.value_of(table, column.into());
            write_sort_key(table, column, value.expect("a known column"), &mut low);
        }
        let mut high = low.clone();
        for (column, [from, to]) in self.ranges(access) {
            let ty = table.column_type(column.into());
            for (bound, key, inward) in [(from, &mut low, 1), (to, &mut high, -1)] {
                if let Included(value) | Excluded(value) = bound {
                    value.write_bound(ty, key);
                    if matches!(bound, Excluded(_)) && value.is_exact_bound(ty) {
                        step_prefix(key, inward);
                    }
                }
            }
        }
        KeyRange { low, high }
    }

    /// `None` unless `access` skips hidden rows.
    pub fn skip(&self, access: AccessPath) -> Option<Skip> {
        let (twin, path, exclusion) = (access.twin?, access.path?, self.filter.exclusion()?);
        let mut prefix = Vec::new();
        for &column in &twin.columns[..self.filter.gate().keys.count()] {
            let value = self.filter.value_of(self.table, column.into());
            write_sort_key(self.table, column, value.expect("a key"), &mut prefix);
        }
        (exclusion.value()).write_bound(self.table.column_type(exclusion.column), &mut prefix);
        Some(Skip {
            index: path.index?,
            columns: [&path.columns[..], &self.table.definition().key].concat(),
            twin: twin.index?,
            prefix,
        })
    }

    /// The rows in a range of its index, if `access` skips hidden ones.
    pub fn shown_in(
        &self,
        access: AccessPath,
        range: &KeyRange,
        descending: bool,
    ) -> Option<Stored<'a>> {
        let ends = [Included(&range.low[..]), Included(&range.high)];
        let rows = (self.skip(access)?).open((self.table, self.stored), ends, descending);
        Some(Stored::Shown(Box::new(rows)))
    }

    #[inline]
    pub fn open(&self, access: AccessPath) -> Stored<'a> {
        let Some(path) = access.path else {
            return Stored::All(Box::new(self.stored.rows()));
        };
        match path.index {
            None => Stored::One(self.stored.get(&self.key(path))),
            Some(index) if path.ordered => {
                let range = self.range(access);
                (self.shown_in(access, &range, false))
                    .unwrap_or_else(|| range.rows(self.stored, index).into())
            }
            Some(index) => self.stored.lookup(index, &self.key(path)).into(),
        }
    }
}

impl AccessPath<'_> {
    pub fn is_flagged(&self) -> bool {
        self.merit.is_flagged
    }

    /// The columns whose values narrow it.
    pub fn known(&self) -> ColumnMask {
        let columns = self.path.map_or(&[][..], |path| &path.columns);
        ColumnMask::of(&columns[..self.merit.known_columns])
    }
}
