//! Conditions on rows in which every value is a constant.
//!
//! They are kept in one normal form, so that two viewers who want the same rows get equal values.

use crate::field_path::FieldPath;
use crate::pattern::Pattern;
use crate::{Comparison, Flag, Guard, Scalar, SharedTests, Table};
use smallvec::SmallVec;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;
use worldkeep_schema::{ColumnMask, Reader, TableId, Type};

/// The encoded values of some columns, in the table's order.
pub type Key = SmallVec<[u8; 16]>;

/// The rows of one table that pass a filter and each semi-join.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct Selection {
    pub filter: Filter,
    pub semi_joins: Box<[SemiJoin]>,
}

/// An equality join to rows that pass a filter of their own.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct SemiJoin {
    /// The selected table's columns, each with the partner's column that must equal it.
    pub on: Box<[(usize, usize)]>,
    pub filter: Filter,
    pub kind: SemiJoinKind,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct SemiJoinKind {
    /// A row passes if it has no partner, rather than if it has one. As after `NOT IN`, any row of
    /// the filter is then a partner of a NULL.
    pub negated: bool,
    /// Whether a visibility rule wrote it, so that its partners may be hidden from the viewer.
    pub of_rule: bool,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct Filter {
    pub table: TableId,
    /// These columns must hold `key`.
    pub equal: ColumnMask,
    pub key: Key,
    pub tests: SharedTests,
    /// Which of those conditions a rule wrote, if any.
    pub guard: Option<Arc<Guard>>,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub enum Test {
    /// `low` is not above `high`.
    Within {
        column: usize,
        low: Bound<Scalar>,
        high: Bound<Scalar>,
    },
    /// `values` are sorted.
    NoneOf {
        column: usize,
        values: Box<[Scalar]>,
    },
    /// `values` are sorted. A player's list makes a filter for each value instead, if that can steer a search.
    OneOf {
        column: usize,
        values: Box<[Scalar]>,
    },
    Columns {
        left: usize,
        comparison: Comparison,
        right: usize,
    },
    /// The same where a side is a field.
    Fields {
        sides: [(usize, Arc<FieldPath>); 2],
        comparison: Comparison,
    },
    Like {
        column: usize,
        pattern: Arc<Pattern>,
        negated: bool,
    },
    /// A test of one column, made on this field of it instead.
    Inside(Arc<FieldPath>, Box<Test>),
}

impl Test {
    #[inline]
    pub(crate) fn passes(&self, table: &Table, row: &[u8]) -> bool {
        match self {
            Test::Inside(path, test) => test.holds(|it| path.read(table.layout().column(row, it))),
            Test::Like {
                column,
                pattern,
                negated,
            } if *table.column_type(*column) == Type::String => {
                let text = Reader::new(table.layout().column(row, *column)).str();
                pattern.matches(text.expect("a valid row")) != *negated
            }
            _ => self.holds(|column| table.value(row, column)),
        }
    }

    #[inline]
    pub(crate) fn holds(&self, value: impl Fn(usize) -> Scalar) -> bool {
        match self {
            Test::Inside(path, test) => {
                test.holds(&(|it| path.of(&value(it))) as &dyn Fn(usize) -> Scalar)
            }
            Test::Fields { sides, comparison } => {
                let [left, right] = sides.each_ref().map(|(at, path)| path.of(&value(*at)));
                comparison.holds(&left, &right)
            }
            Test::Like {
                column,
                pattern,
                negated,
            } => (value(*column).as_text()).is_some_and(|it| pattern.matches(it) != *negated),
            Test::Within { column, low, high } => {
                (low.as_ref(), high.as_ref()).contains(&value(*column))
            }
            Test::NoneOf { column, values } => values.binary_search(&value(*column)).is_err(),
            Test::OneOf { column, values } => values.binary_search(&value(*column)).is_ok(),
            Test::Columns {
                left,
                comparison,
                right,
            } => comparison.holds(&value(*left), &value(*right)),
        }
    }

    /// How many comparisons take as long, on a long value.
    #[inline]
    fn weight(&self) -> usize {
        match self {
            Test::Like { .. } => 16,
            Test::Inside(_, test) => test.weight(),
            _ => 1,
        }
    }

    pub fn range(&self) -> Option<(usize, &Bound<Scalar>, &Bound<Scalar>)> {
        match self {
            Test::Within { column, low, high } => Some((*column, low, high)),
            _ => None,
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        let bound = |bound: &Bound<Scalar>| match bound {
            Bound::Included(value) | Bound::Excluded(value) => value.bytes(),
            Bound::Unbounded => 0,
        };
        size_of::<Test>()
            + match self {
                Test::Within { low, high, .. } => bound(low) + bound(high),
                Test::NoneOf { values, .. } | Test::OneOf { values, .. } => {
                    values.iter().map(Scalar::bytes).sum()
                }
                Test::Columns { .. } | Test::Fields { .. } => 0,
                Test::Like { pattern, .. } => pattern.bytes(),
                Test::Inside(_, test) => test.bytes(),
            }
    }

    pub fn columns(&self) -> ColumnMask {
        match *self {
            Test::Within { column, .. }
            | Test::NoneOf { column, .. }
            | Test::Like { column, .. }
            | Test::OneOf { column, .. } => ColumnMask(1 << column),
            Test::Inside(_, ref test) => test.columns(),
            Test::Fields { ref sides, .. } => ColumnMask(1 << sides[0].0 | 1 << sides[1].0),
            Test::Columns { left, right, .. } => ColumnMask(1 << left | 1 << right),
        }
    }
}

impl Filter {
    /// Every row of `table`.
    pub fn all(table: TableId) -> Filter {
        Filter {
            table,
            equal: ColumnMask(0),
            key: Key::new(),
            tests: SharedTests::default(),
            guard: None,
        }
    }

    /// The rows of `table` whose optional `column` is NULL.
    pub fn null_in(table: &Table, column: usize) -> Option<Filter> {
        let mut key = Vec::new();
        Scalar::Null
            .write(table.column_type(column), &mut key)
            .then(|| Filter {
                equal: ColumnMask(1 << column),
                key: Key::from_slice(&key),
                ..Filter::all(table.id())
            })
    }

    /// No row of `table`, since its rule shows none.
    pub(crate) fn none(table: TableId) -> Filter {
        let (column, values, hints) = (0, Box::default(), Box::default());
        let tests = Box::<[Test]>::from([Test::OneOf { column, values }]);
        let (mut filter, mut guard) = (Filter::all(table), Guard::default());
        filter.tests = tests.iter().cloned().collect();
        guard.gate.flag = Some(Arc::new(Flag { tests, hints }));
        filter.guard = Some(Arc::new(guard));
        filter
    }

    /// Whether it stands in a semi-join for partners of which the viewer may see none.
    #[inline]
    pub fn is_none(&self) -> bool {
        matches!(self.tests.first(), Some(Test::OneOf { values, .. }) if values.is_empty())
    }

    /// It tries the rule's conditions first.
    #[inline]
    pub fn matches(&self, table: &Table, row: &[u8]) -> bool {
        self.permits(table, row) && self.matches_key(table, row) && self.passes_tests(table, row)
    }

    #[inline]
    pub fn matches_key(&self, table: &Table, row: &[u8]) -> bool {
        // No value's encoding is a prefix of another's, so the key needs no splitting.
        let mut values = table.values(row, self.equal);
        (values.try_fold(&self.key[..], |key, value| key.strip_prefix(value))).is_some()
    }

    #[inline]
    pub fn passes_tests(&self, table: &Table, row: &[u8]) -> bool {
        self.tests.iter().all(|test| test.passes(table, row))
    }

    /// The time that matching `row` may take, in rows of a few bytes under one test.
    #[inline]
    pub fn work(&self, row: &[u8]) -> usize {
        const BYTES_PER_ROW: usize = 256;
        let (tests, passes) = (self.tests.len(), self.tests.iter().map(Test::weight));
        1 + tests / 3 + passes.sum::<usize>() * row.len() / BYTES_PER_ROW
    }

    /// Roughly the memory that its tests take.
    pub fn test_bytes(&self) -> usize {
        self.tests.iter().map(Test::bytes).sum()
    }

    /// Every column that decides whether a row matches.
    pub fn columns(&self) -> ColumnMask {
        self.equal | self.tests.iter().map(Test::columns).collect()
    }

    /// The columns that must lie in a range, ascending, with their bounds.
    pub fn ranges(&self) -> impl Iterator<Item = (usize, &Bound<Scalar>, &Bound<Scalar>)> {
        self.tests.iter().filter_map(Test::range)
    }

    /// The encoded value that `column` must hold.
    pub fn value_of(&self, table: &Table, column: usize) -> Option<&[u8]> {
        let mut values = table.split_key(&self.key, self.equal);
        values.find_map(|(at, value)| (at == column).then_some(value))
    }

    /// The columns that it fixes at something other than NULL, which many rows may have even in a
    /// unique index.
    #[inline]
    pub fn non_null(&self, table: &Table) -> ColumnMask {
        // The common case, since a NULL is a zero.
        if !self.key.contains(&0) {
            return self.equal;
        }
        let is_optional = |column| matches!(table.column_type(column), Type::Option(_));
        let values = table.split_key(&self.key, self.equal);
        let nulls = values.filter(|&(column, value)| value == [0] && is_optional(column));
        ColumnMask(nulls.fold(self.equal.0, |mask, (column, _)| mask & !(1 << column)))
    }

    /// Whether `other` has no condition that this filter lacks.
    pub fn implies(&self, other: &Filter, table: &Table) -> bool {
        let mut values = table.split_key(&other.key, other.equal);
        other.equal.0 & !self.equal.0 == 0
            && values.all(|(column, value)| self.value_of(table, column) == Some(value))
            && other.tests.iter().all(|test| self.tests.contains(test))
    }

    /// The value that `column`, which it fixes, must hold.
    pub fn fixed_value(&self, table: &Table, column: usize) -> Scalar {
        let value = self.value_of(table, column).expect("a fixed column");
        Scalar::read(table.column_type(column), value)
    }

    /// This filter with `other`'s equalities and its guard. `None` if its own values fail `other`,
    /// so that a joined value cannot lead to rows that a rule hides.
    pub fn with_key_of(&self, other: &Filter, table: &Table) -> Option<Filter> {
        let key = match other.equal.is_empty() {
            true => Key::from_slice(&self.key),
            false => self.key_with(other, table)?,
        };
        let mut decided = (other.tests.iter()).filter(|test| self.equal.includes(test.columns()));
        let agrees = !other.is_none()
            && decided.all(|test| test.holds(|column| self.fixed_value(table, column)));
        agrees.then(|| Filter {
            table: self.table,
            equal: self.equal | other.equal,
            key,
            tests: self.tests.clone(),
            guard: other.guard.clone(),
        })
    }

    /// Both keys as one. `None` if they disagree in a column.
    fn key_with(&self, other: &Filter, table: &Table) -> Option<Key> {
        let mut sides = [self, other].map(|it| (it.equal, table.split_key(&it.key, it.equal)));
        let mut key = Key::new();
        for column in table.positions(self.equal | other.equal) {
            let [own, others] = (sides.each_mut())
                .map(|(equal, values)| equal.contains(column).then(|| values.next())?);
            if own.zip(others).is_some_and(|(own, others)| own != others) {
                return None;
            }
            key.extend(own.or(others)?.1.iter().copied());
        }
        Some(key)
    }

    /// The rows of this filter that also have `joined`'s key. `None` if there can be none.
    pub fn narrowed(&self, joined: &Filter, table: &Table) -> Option<Filter> {
        let both = joined.with_key_of(self, table)?;
        let tests = self.tests.clone();
        Some(Filter { tests, ..both })
    }

    /// The rows of `table` that join with `row` of `from`. Each pair is a column of `from` and one
    /// of `table`. `None` if no row can, as when the join's value is NULL.
    pub fn joining(
        table: &Table,
        (from, row): (&Table, &[u8]),
        on: impl Iterator<Item = (usize, usize)>,
    ) -> Option<Filter> {
        Filter::joining_values(table, |column| from.value(row, column), on)
    }

    fn joining_values(
        table: &Table,
        value: impl Fn(usize) -> Scalar,
        on: impl Iterator<Item = (usize, usize)>,
    ) -> Option<Filter> {
        let mut on: SmallVec<[_; 4]> = on.collect();
        on.sort_unstable_by_key(|&(_, column)| column);
        let (mut equal, mut key) = (0, Vec::new());
        for (from_column, column) in on {
            let value = value(from_column);
            if value.is_null() || !value.write(table.column_type(column), &mut key) {
                return None;
            }
            equal |= 1 << column;
        }
        Some(Filter {
            table: table.id(),
            equal: ColumnMask(equal),
            key: Key::from_slice(&key),
            tests: SharedTests::default(),
            guard: None,
        })
    }
}

impl Selection {
    /// The selected table's filter, then each semi-join's.
    pub fn filters(&self) -> impl Iterator<Item = &Filter> {
        std::iter::once(&self.filter)
            .chain(self.semi_joins.iter().map(|semi_join| &semi_join.filter))
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        let bytes = |it: &Filter| size_of::<SemiJoin>() + it.key.len() + it.test_bytes();
        self.filters().map(bytes).sum()
    }

    /// Whether every row of this selection is plainly one of `other`'s. Both are of `table`.
    pub(crate) fn is_within(&self, other: &Selection, table: &Table) -> bool {
        self.filter.implies(&other.filter, table)
            && other
                .semi_joins
                .iter()
                .all(|semi_join| self.semi_joins.contains(semi_join))
    }
}

impl SemiJoin {
    /// The rows of `far` that are partners of `row`, if they pass the filter too. `None` if none is.
    #[inline]
    pub fn partners_of(&self, (near, row): (&Table, &[u8]), far: &Table) -> Option<Filter> {
        self.partners_by(|column| near.value(row, column), far)
    }

    /// The same for any row whose joined columns have these values.
    #[inline]
    pub fn partners_by(&self, value: impl Fn(usize) -> Scalar, far: &Table) -> Option<Filter> {
        let is_null = |&(column, _): &(usize, usize)| value(column).is_null();
        let joined = Filter::joining_values(far, &value, self.on.iter().copied()).or_else(|| {
            (self.kind.negated && self.on.iter().any(is_null)).then(|| Filter::all(far.id()))
        });
        joined?.with_key_of(&self.filter, far)
    }

    /// The rows of `near` of which `partner` is one, if it passes the filter. `None` if there can be none.
    #[inline]
    pub fn rows_of(&self, near: &Table, partner: (&Table, &[u8])) -> Option<Filter> {
        Filter::joining(
            near,
            partner,
            self.on.iter().map(|&(near, far)| (far, near)),
        )
    }

    /// The columns that it joins on: the selected table's, and the partner's.
    pub fn columns(&self) -> (ColumnMask, ColumnMask) {
        let add = |(near, far): (u128, u128), &(own, other): &(usize, usize)| {
            (near | 1 << own, far | 1 << other)
        };
        let (near, far) = self.on.iter().fold((0, 0), add);
        (ColumnMask(near), ColumnMask(far))
    }
}

impl From<Filter> for Selection {
    fn from(filter: Filter) -> Self {
        Selection {
            filter,
            semi_joins: Box::default(),
        }
    }
}
