//! The values that a column may take, and the filters that a table's domains make together.

use crate::field_path::FieldPath;
use crate::pattern::Pattern;
use crate::scalar::{integer_limits, is_float, present_type};
use crate::{Comparison, Filter, IndexPath, Key, Scalar, Table, Test};
use smallvec::{SmallVec, smallvec};
use std::collections::BTreeSet;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;
use std::sync::Arc;
use worldkeep_schema::limits::FIRST_CELL_COLUMN;
use worldkeep_schema::{ColumnMask, Type};

/// The most cells of a window that only a hash index can find.
const HASHED_CELLS_MAX: i128 = 1024;
/// An ordered index can find any box, but neighbours share cells and a move keeps most of them.
const ORDERED_CELLS_MAX: i128 = 121;

type Values = SmallVec<[Scalar; 3]>;

#[derive(Clone)]
pub(super) struct Domain {
    /// If set, no other value is admitted. Sorted and distinct.
    listed: Option<Values>,
    /// Whether those make one test. Otherwise each makes a filter.
    is_one_test: bool,
    low: Bound<Scalar>,
    high: Bound<Scalar>,
    excluded: BTreeSet<Scalar>,
    /// Of its fields, or of a pattern.
    tests: Vec<Test>,
    column: usize,
}

impl Domain {
    pub fn everything(column: usize) -> Domain {
        Domain {
            column,
            tests: Vec::new(),
            listed: None,
            is_one_test: false,
            low: Unbounded,
            high: Unbounded,
            excluded: BTreeSet::new(),
        }
    }

    pub fn admits(&self, value: &Scalar) -> bool {
        (self.listed.as_ref()).is_none_or(|listed| listed.binary_search(value).is_ok())
            && (self.low.as_ref(), self.high.as_ref()).contains(value)
            && !self.excluded.contains(value)
            && self.tests.iter().all(|it| it.holds(|_| value.clone()))
    }

    /// `None` is NULL.
    pub fn like(&mut self, pattern: Option<Pattern>, negated: bool) {
        let Some(pattern) = pattern else {
            return self.keep_only(Values::new());
        };
        if !negated && pattern.has_prefix() {
            let (low, high) = pattern.range();
            self.raise(low);
            self.lower(high);
        }
        match negated || !pattern.is_range() {
            true => self.tests.push(Test::Like {
                column: self.column,
                pattern: Arc::new(pattern),
                negated,
            }),
            false => self.not_null(),
        }
    }

    pub fn for_field(&self) -> Domain {
        Domain::everything(self.column)
    }

    pub fn narrow_field(&mut self, path: &Arc<FieldPath>, field: &Domain) {
        (self.tests).extend(
            as_tests(self.column, field).map(|it| Test::Inside(path.clone(), Box::new(it))),
        );
    }

    /// Each listed value is tried against each of these.
    pub fn test_count(&self) -> usize {
        self.tests.len()
    }

    pub fn listed(&self) -> &[Scalar] {
        self.listed.as_deref().unwrap_or_default()
    }

    fn test_bytes(&self) -> usize {
        self.tests.iter().map(Test::bytes).sum()
    }

    pub fn compare(&mut self, comparison: Comparison, value: Scalar) {
        match comparison {
            _ if value.is_null() => self.keep_only(Values::new()),
            Comparison::Equal => self.keep_only(smallvec![value]),
            Comparison::NotEqual => self.outside(&[value]),
            Comparison::Less => self.lower(Excluded(value)),
            Comparison::LessOrEqual => self.lower(Included(value)),
            Comparison::Greater => self.raise(Excluded(value)),
            Comparison::GreaterOrEqual => self.raise(Included(value)),
        }
    }

    pub fn null(&mut self) {
        self.keep_only(smallvec![Scalar::Null]);
    }

    pub fn not_null(&mut self) {
        self.raise(Excluded(Scalar::Null));
    }

    pub fn inside(&mut self, values: &[Scalar]) {
        self.keep_only(values.iter().filter(|v| !v.is_null()).cloned().collect());
    }

    /// As in SQL, nothing is known to be outside a set with a NULL, and even NULL is outside none.
    pub fn outside(&mut self, values: &[Scalar]) {
        if values.iter().any(Scalar::is_null) {
            self.keep_only(Values::new());
        } else if !values.is_empty() {
            self.not_null();
            self.excluded.extend(values.iter().cloned());
        }
    }

    /// The values that each make a filter.
    fn keys(&self) -> Option<&Values> {
        self.listed.as_ref().filter(|_| !self.is_one_test)
    }

    fn intersect(&mut self, other: &Domain) {
        self.is_one_test |= other.is_one_test;
        if other.low != Unbounded {
            self.raise(other.low.clone());
        }
        if other.high != Unbounded {
            self.lower(other.high.clone());
        }
        self.excluded.extend(other.excluded.iter().cloned());
        self.tests.extend_from_slice(&other.tests);
        if let Some(listed) = &other.listed {
            self.keep_only(listed.clone());
        }
    }

    fn keep_only(&mut self, mut values: Values) {
        values.sort_unstable();
        values.dedup();
        values.retain(|value| self.admits(value));
        self.listed = Some(values);
    }

    fn raise(&mut self, low: Bound<Scalar>) {
        if bound_value(&low).is_some_and(|value| (self.low.as_ref(), Unbounded).contains(value)) {
            self.low = low;
        }
    }

    fn lower(&mut self, high: Bound<Scalar>) {
        self.not_null();
        if bound_value(&high).is_some_and(|value| (Unbounded, self.high.as_ref()).contains(value)) {
            self.high = high;
        }
    }

    /// Brings the domain to its normal form for a column of type `ty`.
    fn settle(&mut self, ty: &Type) {
        if let Some(listed) = self.listed.take() {
            return self.keep_only(listed);
        }
        let ends = bound_value(&self.low).zip(bound_value(&self.high));
        if ends.is_some_and(|(low, high)| low > high) {
            return self.keep_only(Values::new());
        }
        let optional = matches!(ty, Type::Option(_));
        if let Some((least, greatest)) = integer_limits(present_type(ty))
            && self.low != Unbounded
        {
            let low = least_integer(&self.low).max(least);
            let high = greatest_integer(&self.high).min(greatest);
            if low >= high {
                let only = (low == high).then_some(Scalar::Integer(low));
                return self.keep_only(only.into_iter().collect());
            }
            let bound = |value, limit| (value != limit).then_some(Included(Scalar::Integer(value)));
            self.low = bound(low, least).unwrap_or(Excluded(Scalar::Null));
            self.high = bound(high, greatest).unwrap_or(Unbounded);
        }
        if !optional && self.low == Excluded(Scalar::Null) {
            self.low = Unbounded;
        }
    }

    /// The ends of a settled range of integers.
    fn window(&self, ty: &Type) -> Option<(i128, i128)> {
        let (least, greatest) = integer_limits(present_type(ty))?;
        let ranged = self.low != Unbounded || self.high != Unbounded;
        (self.listed.is_none() && ranged).then(|| {
            let high = greatest_integer(&self.high).min(greatest);
            (least_integer(&self.low).max(least), high)
        })
    }
}

fn bound_value(bound: &Bound<Scalar>) -> Option<&Scalar> {
    match bound {
        Included(value) | Excluded(value) => Some(value),
        Unbounded => None,
    }
}

/// A number's floor and ceiling, which saturate. NaN is above every integer.
fn round(number: &Scalar) -> (i128, i128) {
    match *number {
        Scalar::Integer(integer) => (integer, integer),
        Scalar::Float(float) if float.is_nan() => (i128::MAX, i128::MAX),
        Scalar::Float(float) => (float.floor() as i128, float.ceil() as i128),
        _ => (i128::MIN, i128::MIN),
    }
}

fn least_integer(low: &Bound<Scalar>) -> i128 {
    match low {
        Included(value) => round(value).1,
        Excluded(value) => round(value).0.saturating_add(1),
        Unbounded => i128::MIN,
    }
}

fn greatest_integer(high: &Bound<Scalar>) -> i128 {
    match high {
        Included(value) => round(value).0,
        Excluded(value) => round(value).1.saturating_sub(1),
        Unbounded => i128::MAX,
    }
}

/// The constrained columns of one table, ascending.
#[derive(Clone)]
pub(super) struct Domains<'t> {
    pub table: &'t Table,
    pub columns: SmallVec<[(usize, Domain); 2]>,
}

impl Domains<'_> {
    /// Keeps the domains settled, but lists no further windows.
    pub fn intersect(&mut self, other: &Domains) {
        for (column, domain) in &other.columns {
            let ty = self.table.column_type(*column);
            let both = self.of(*column);
            both.intersect(domain);
            both.settle(ty);
        }
    }

    pub fn of(&mut self, column: usize) -> &mut Domain {
        let position = self.columns.partition_point(|(other, _)| *other < column);
        if (self.columns.get(position)).is_none_or(|(other, _)| *other != column) {
            self.columns.push((column, Domain::everything(column)));
            self.columns[position..].rotate_right(1);
        }
        &mut self.columns[position].1
    }

    pub fn listed(&self) -> ColumnMask {
        let listed = self.columns.iter().filter(|(_, d)| d.keys().is_some());
        ColumnMask(listed.fold(0, |mask, (column, _)| mask | 1 << column))
    }

    pub fn listed_values(&self) -> usize {
        let lists = self.columns.iter().flat_map(|(_, domain)| &domain.listed);
        lists.map(Values::len).sum()
    }

    /// The columns that are listed as NULL.
    pub fn nulls(&self) -> ColumnMask {
        let is_null =
            |domain: &Domain| matches!(domain.listed.as_deref(), Some([Scalar::Null, ..]));
        let nulls = self.columns.iter().filter(|it| is_null(&it.1));
        ColumnMask(nulls.fold(0, |mask, (column, _)| mask | 1 << column))
    }

    /// How many tests they give each filter at most.
    pub fn test_count(&self) -> usize {
        let tests = self
            .columns
            .iter()
            .map(|(column, domain)| match domain.keys() {
                Some(_) => usize::from(is_float(present_type(self.table.column_type(*column)))),
                None => 1 + usize::from(!domain.excluded.is_empty()) + domain.tests.len(),
            });
        tests.sum()
    }

    /// The steps that it takes to copy them.
    pub fn weight(&self) -> usize {
        let values = self.columns.iter().flat_map(|(_, domain)| {
            let bounds = [&domain.low, &domain.high]
                .into_iter()
                .filter_map(bound_value);
            (domain.listed.iter().flatten().chain(bounds)).chain(&domain.excluded)
        });
        let tests = self.columns.iter().map(|it| it.1.test_bytes());
        values.map(Scalar::bytes).chain(tests).sum::<usize>() / size_of::<Scalar>()
    }

    /// Admits the values of `others` too. All must only list values, of one column at most.
    pub fn add_listed<'o>(&mut self, others: impl Iterator<Item = &'o Self>)
    where
        Self: 'o,
    {
        if let [(_, domain)] = &mut self.columns[..] {
            let mut values = domain.listed.take().expect("a list");
            let lists = others.flat_map(|other| &other.columns[0].1.listed);
            values.extend(lists.flatten().cloned());
            domain.keep_only(values);
        }
    }

    /// Adds the cells that a box on the axes of the table's grid touches, so that the grid can find its rows.
    /// It takes them from `cells_left`, and does nothing if they are more. Returns whether it has added them.
    pub fn add_cells_of_box(&mut self, cells_left: &mut usize) -> bool {
        let Some((grid, axes)) = self.table.layout().grid() else {
            return false;
        };
        let cells_along = |&axis: &u16| {
            let (_, domain) = self.columns.iter().find(|it| it.0 == usize::from(axis))?;
            let cell =
                |end| Some(grid.cell_at(bound_value(end).filter(|it| !it.is_null())?.as_float()));
            Some([cell(&domain.low)?, cell(&domain.high)?].map(i128::from))
        };
        let Some(ends) = Option::<SmallVec<[_; 3]>>::from_iter(axes.iter().map(cells_along)) else {
            return false;
        };
        let is_grid = |path: &&IndexPath| path.cells.is_some();
        let equal = self
            .table
            .paths()
            .iter()
            .find(is_grid)
            .expect("it has one")
            .mask
            & self.table.all_columns();
        let lists = self.columns.iter().filter_map(|it| it.1.listed.as_ref());
        let widths = ends.iter().map(|[low, high]| (high - low + 1).max(1));
        let cells = (widths.chain(lists.map(|it| it.len() as i128))).fold(1, i128::saturating_mul);
        // Another index that the query has a key for is taken to be better.
        if cells > *cells_left as i128
            || !self.listed().includes(equal)
            || self.table.is_indexed_by(self.listed() & !equal)
        {
            return false;
        }
        *cells_left -= cells as usize;
        for (column, [low, high]) in (FIRST_CELL_COLUMN..).zip(ends) {
            self.of(column)
                .keep_only((low..=high).map(Scalar::Integer).collect());
        }
        true
    }

    /// [Settles](Domains::settle_without) what a rule opens. A column of which it only excludes values is not listed, or
    /// one looked-up value would turn one range into every other value of an optional byte.
    /// Nor are the `flagged` columns, whose ranges the branch's indexes have applied.
    pub fn settle_permit(&mut self, to_be_listed: ColumnMask, flagged: ColumnMask) {
        let only_excludes = |it: &Domain| {
            let is_whole = it.low == Excluded(Scalar::Null) && it.high == Unbounded;
            is_whole && it.listed.is_none() && !it.excluded.is_empty()
        };
        let excluding = self.columns.iter().filter(|it| only_excludes(&it.1));
        let unlisted = excluding.fold(0, |mask, (column, _)| mask | 1 << column);
        self.settle_without(to_be_listed, ColumnMask(unlisted) | flagged);
    }

    /// `to_be_listed` are columns that will be fixed later, each taken as having one value. Returns whether
    /// any window has become a list of cells, which none on the `unlisted` columns does.
    pub fn settle_without(&mut self, to_be_listed: ColumnMask, unlisted: ColumnMask) -> bool {
        for (column, domain) in &mut self.columns {
            domain.settle(self.table.column_type(*column));
        }
        self.list_windows(ColumnMask(self.listed().0 | to_be_listed.0), unlisted)
    }

    /// The settled domains of `columns`, as tests.
    pub fn tests_of(&self, columns: ColumnMask) -> impl Iterator<Item = Test> {
        let domains = self.columns.iter().filter(move |it| columns.contains(it.0));
        domains.flat_map(|(column, domain)| as_tests(*column, domain))
    }

    /// Has each settled list on `columns` make one test, unless a unique key can find its rows.
    pub fn test_lists(&mut self, columns: ColumnMask) {
        if columns.is_empty() || self.table.is_identified_by(self.listed() & !self.nulls()) {
            return;
        }
        for (column, domain) in &mut self.columns {
            domain.is_one_test |=
                columns.contains(*column) && domain.keys().is_some_and(|it| it.len() > 1);
        }
    }

    /// How many filters these make at most, and roughly the bytes of the largest.
    pub fn measure(&self, tests: &[Test]) -> (usize, usize) {
        let (mut count, mut bytes) = (1usize, size_of::<Filter>() + size_of_val(tests));
        for (_, domain) in &self.columns {
            if let Some(listed) = domain.keys() {
                count = count.saturating_mul(listed.len());
                bytes += listed.iter().map(Scalar::bytes).max().unwrap_or(0);
            } else {
                let bounds = [&domain.low, &domain.high]
                    .into_iter()
                    .filter_map(bound_value);
                bytes += bounds
                    .chain(domain.listed.iter().flatten())
                    .chain(&domain.excluded)
                    .map(Scalar::bytes)
                    .sum::<usize>();
                bytes += domain.test_bytes();
            }
        }
        (count, bytes)
    }

    /// Gives one filter for each combination of listed values, leaving out the values that a column
    /// cannot hold. Each also has `tests`. `key` is only lent as a buffer.
    pub fn for_each_filter(&self, tests: &[Test], key: &mut Vec<u8>, mut give: impl FnMut(Filter)) {
        key.clear();
        let so_far = (ColumnMask(0), key, &mut tests.to_vec());
        self.complete(&self.columns, so_far, &mut give);
    }

    fn complete(
        &self,
        columns: &[(usize, Domain)],
        (equal, key, tests): (ColumnMask, &mut Vec<u8>, &mut Vec<Test>),
        give: &mut impl FnMut(Filter),
    ) {
        let Some((&(column, ref domain), rest)) = columns.split_first() else {
            return give(Filter {
                table: self.table.id(),
                equal,
                key: Key::from_slice(key),
                tests: tests.iter().cloned().collect(),
                guard: None,
            });
        };
        let Some(values) = domain.keys() else {
            tests.extend(as_tests(column, domain));
            return self.complete(rest, (equal, key, tests), give);
        };
        let (ty, key_length, test_count) = (self.table.column_type(column), key.len(), tests.len());
        for value in values {
            if is_float(present_type(ty)) && !value.is_null() {
                // Equal floats can differ in their bytes.
                let (low, high) = (Included(value.clone()), Included(value.clone()));
                tests.push(Test::Within { column, low, high });
                self.complete(rest, (equal, key, tests), give);
            } else if value.write(ty, key) {
                self.complete(rest, (ColumnMask(equal.0 | 1 << column), key, tests), give);
            }
            key.truncate(key_length);
            tests.truncate(test_count);
        }
    }

    /// Turns narrow ranges of integers into lists, if that lets an index find them as cells. Returns whether it does.
    fn list_windows(&mut self, listed: ColumnMask, unlisted: ColumnMask) -> bool {
        if self
            .columns
            .iter()
            .all(|(_, domain)| domain.listed.is_some())
            || self
                .table
                .is_identified_by(ColumnMask(listed.0 & !self.nulls().0))
        {
            return false;
        }
        let paths = (self.table.paths().iter()).filter(|path| !path.mask.intersects(unlisted));
        let usable = paths.filter(|path| self.is_worth_listing(path, listed));
        let Some(path) = usable.max_by_key(|path| path.columns.len()) else {
            return false;
        };
        for (column, domain) in &mut self.columns {
            let window = domain.window(self.table.column_type(*column));
            if let Some((low, high)) = window.filter(|_| path.mask.contains(*column)) {
                domain.keep_only((low..=high).map(Scalar::Integer).collect());
            }
        }
        true
    }

    fn is_worth_listing(&self, path: &IndexPath, listed: ColumnMask) -> bool {
        let (mut cells, mut windows): (i128, SmallVec<[usize; 4]>) = (1, SmallVec::new());
        for column in path.columns.iter().map(|&column| usize::from(column)) {
            let Some((_, domain)) = self.columns.iter().find(|(at, _)| *at == column) else {
                match listed.contains(column) {
                    true => continue,
                    false => return false,
                }
            };
            let width = match (
                &domain.listed,
                domain.window(self.table.column_type(column)),
            ) {
                (Some(values), _) => values.len() as i128,
                (_, Some((low, high))) => {
                    windows.push(column);
                    high - low + 1
                }
                _ => return false,
            };
            // An empty list must not hide how wide the windows beside it are.
            cells = cells.saturating_mul(width.max(1));
        }
        let ranges_over = |other: &IndexPath, column: usize| {
            let ties = self.table.definition().key.iter().filter(|_| !other.unique);
            let next = other
                .columns
                .iter()
                .chain(ties)
                .nth(other.known_prefix(listed));
            other.ordered && next.is_some_and(|&next| usize::from(next) == column)
        };
        match windows[..] {
            [] => false,
            [only] if self.table.paths().iter().any(|p| ranges_over(p, only)) => false,
            _ if path.ordered => cells <= ORDERED_CELLS_MAX,
            _ => cells <= HASHED_CELLS_MAX,
        }
    }
}

fn as_tests(column: usize, domain: &Domain) -> impl Iterator<Item = Test> {
    let values = domain.listed.as_deref().map(Box::from);
    let listed = values.map(|values| Test::OneOf { column, values });
    let ranged = listed.is_none().then(|| range_tests(column, domain));
    listed.into_iter().chain(ranged.into_iter().flatten())
}

fn range_tests(column: usize, domain: &Domain) -> impl Iterator<Item = Test> {
    let (low, high) = (domain.low.clone(), domain.high.clone());
    let ranged = low != Unbounded || high != Unbounded;
    let within = ranged.then_some(Test::Within { column, low, high });
    let none_of = (!domain.excluded.is_empty()).then(|| Test::NoneOf {
        column,
        values: domain.excluded.iter().cloned().collect(),
    });
    within
        .into_iter()
        .chain(none_of)
        .chain(domain.tests.iter().cloned())
}
