//! Chooses the index through which to find a filter's rows.

use crate::Snapshot;
use crate::budget::work;
use smallvec::SmallVec;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use worldkeep_query::{Filter, Link, Path, Scalar, Selection, Table};
use worldkeep_schema::{ColumnMask, Reader};
use worldkeep_state::{Rows, Table as StoredTable};

/// A hash index with this few rows under the key beats a range of unknown size.
const FEW_ROWS: usize = 256;
/// A range is counted this far, to choose the side of a link to start from.
const COUNTED_ROWS_MAX: usize = 256;
pub(crate) const READ_AHEAD_ROWS: usize = 64;

/// Stored rows, among which are all those of a filter.
pub(crate) enum Stored<'a> {
    One(Option<&'a [u8]>),
    /// From a hash index, with how many of the next rows have been asked for.
    Scattered(Rows<'a>, usize),
    /// From an ordered index, with a second cursor that is some rows further on.
    Ranged(Rows<'a>, ReadAhead<'a>),
    Forward(Rows<'a>),
    Backward(Rows<'a>),
    All(Box<dyn Iterator<Item = &'a [u8]> + 'a>),
}

pub(crate) struct ReadAhead<'a> {
    rows: Rows<'a>,
    lead: usize,
    /// Doubles, so that a scan that ends early has read little in vain.
    stride: usize,
}

/// Greater is better. The default is that of reading the whole table.
#[derive(Clone, Copy, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct Merit {
    pub unique: bool,
    pub known_columns: usize,
    pub ranged: bool,
    /// It narrows by a column of the visibility rule, so it passes over fewer hidden rows.
    guarded: bool,
}

/// Inclusive prefixes of an ordered index's keys.
pub(crate) struct KeyRange {
    pub low: Vec<u8>,
    pub high: Vec<u8>,
}

impl<'a> Iterator for Stored<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        match self {
            Stored::One(row) => row.take(),
            Stored::Scattered(rows, fetched) => {
                // Waiting for each row in turn is most of what a scan would cost.
                if *fetched == 0 {
                    rows.prefetch(READ_AHEAD_ROWS);
                    *fetched = READ_AHEAD_ROWS;
                }
                *fetched -= 1;
                rows.next()
            }
            Stored::Ranged(rows, ahead) => {
                if ahead.lead == 0 {
                    // This loop is so short that the processor waits for many rows at once.
                    let next = ahead.rows.by_ref().take(ahead.stride);
                    std::hint::black_box(next.map(<[u8]>::len).sum::<usize>());
                    ahead.lead = ahead.stride;
                    ahead.stride = READ_AHEAD_ROWS.min(2 * ahead.stride);
                }
                ahead.lead -= 1;
                rows.next()
            }
            Stored::Forward(rows) => rows.next(),
            Stored::Backward(rows) => rows.next_back(),
            Stored::All(rows) => rows.next(),
        }
    }
}

fn range_on<'f>(
    filter: &'f Filter,
    column: &u16,
) -> Option<(&'f Bound<Scalar>, &'f Bound<Scalar>)> {
    let mut ranges = filter.ranges();
    ranges.find_map(|(at, low, high)| (at == usize::from(*column)).then_some((low, high)))
}

fn merit(table: &Table, path: &Path, filter: &Filter) -> Merit {
    let known_columns = path.known_prefix(filter.equal);
    let (known, rest) = path.columns.split_at(known_columns);
    Merit {
        unique: path.unique
            && rest.is_empty()
            && (path.index.is_none() || path.is_covered_by(filter.non_null(table))),
        known_columns,
        ranged: path.ordered && rest.first().and_then(|c| range_on(filter, c)).is_some(),
        guarded: ColumnMask::of(known).intersects(table.rule_columns()),
    }
}

pub(crate) fn best<'t>(table: &'t Table, filter: &Filter) -> (Merit, Option<&'t Path>) {
    let rated = table
        .paths()
        .iter()
        .map(|path| (merit(table, path, filter), Some(path)));
    let useful = rated.filter(|(merit, _)| *merit > Merit::default());
    useful.max_by_key(|(merit, _)| *merit).unwrap_or_default()
}

impl<'a> Snapshot<'a, '_> {
    /// `None` is the whole table.
    pub fn searched_path(self, filter: &Filter) -> Option<&'a Path> {
        best(self.catalog.table(filter.table), filter).1
    }

    /// The link from which to start, if that beats starting from the selected table.
    #[inline]
    pub fn best_link(self, selection: &Selection) -> Option<&Link> {
        let near = self.catalog.table(selection.filter.table);
        let merit = |filter: &Filter| best(self.catalog.table(filter.table), filter).0;
        let links = selection.links.iter();
        let usable = links.filter(|link| can_start_from(near, link));
        let link = usable.max_by_key(|link| merit(&link.filter))?;
        let own = self.count_candidates(&selection.filter, COUNTED_ROWS_MAX);
        let partners = self.count_candidates(&link.filter, COUNTED_ROWS_MAX);
        let is_better = match (own, partners) {
            (Ok(own), Ok(partners) | Err(partners)) if own <= partners => false,
            (Ok(own) | Err(own), Ok(partners)) if partners * work::LOOKUP < own => true,
            _ => merit(&link.filter) > merit(&selection.filter),
        };
        is_better.then_some(link)
    }

    /// How many rows a scan of `filter` meets. A range is counted as far as `most`, which is then
    /// the error.
    pub(crate) fn count_candidates(self, filter: &Filter, most: usize) -> Result<usize, usize> {
        let table = self.catalog.table(filter.table);
        match open(self.stored(table), table, filter).0 {
            Stored::One(_) => Ok(1),
            Stored::Scattered(rows, _) => Ok(rows.size_hint().0),
            Stored::All(_) => Ok(self.stored(table).len()),
            Stored::Ranged(rows, _) | Stored::Forward(rows) | Stored::Backward(rows) => {
                let count = rows.take(most).count();
                self.budget.spend(count / 4);
                if count < most { Ok(count) } else { Err(most) }
            }
        }
    }

    /// At most as many rows as reading `selection` meets. It reads none.
    pub fn least_rows_to_pass(self, selection: &Selection) -> usize {
        let (filter, table) = (
            &selection.filter,
            self.catalog.table(selection.filter.table),
        );
        let has_other_way = table.holds_events()
            || (selection.links.iter()).any(|link| can_start_from(table, link))
            || !is_keyed(table, filter)
                && by_rule_index(self.stored(table), table, filter).is_some();
        match has_other_way {
            true => 0,
            false => self.count_candidates(filter, 0).unwrap_or(0),
        }
    }

    /// At least as many rows as a scan of `filter` meets.
    pub fn rows_to_pass(self, filter: &Filter) -> usize {
        (self.count_candidates(filter, COUNTED_ROWS_MAX))
            .unwrap_or_else(|_| self.stored(self.catalog.table(filter.table)).len())
    }
}

fn can_start_from(near: &Table, link: &Link) -> bool {
    !link.kind.negated && near.is_indexed_by(link.columns().0)
}

fn has_whole_key(merit: Merit, filter: &Filter) -> bool {
    merit.known_columns == filter.equal.0.count_ones() as usize
}

/// The hash indexes that may hold fewer rows under `filter`'s key than its best path does.
fn rivals<'t>(
    table: &'t Table,
    filter: &Filter,
    (merit, best): (Merit, &Path),
) -> impl Iterator<Item = &'t Path> + use<'t> {
    let is_unbeatable = merit.unique || has_whole_key(merit, filter) && !merit.ranged;
    let (index, equal) = (best.index, filter.equal);
    table.paths().iter().filter(move |other| {
        !is_unbeatable && !other.ordered && other.index != index && other.is_covered_by(equal)
    })
}

/// Whether a search for `filter` meets only rows with its key.
#[inline]
pub(crate) fn is_keyed(table: &Table, filter: &Filter) -> bool {
    has_whole_key(best(table, filter).0, filter)
}

/// The path that [`open`] takes. `None` is the whole table.
pub(crate) fn narrowest<'t>(
    stored: &StoredTable,
    table: &'t Table,
    filter: &Filter,
) -> Option<&'t Path> {
    let (merit, path) = best(table, filter);
    Some(narrower_rival(stored, table, filter, (merit, path?)).unwrap_or(path?))
}

#[inline]
fn narrower_rival<'t>(
    stored: &StoredTable,
    table: &'t Table,
    filter: &Filter,
    (merit, best): (Merit, &Path),
) -> Option<&'t Path> {
    let count = |path: &Path| match (path.index, path.ordered) {
        (None, _) => 1,
        (_, true) => FEW_ROWS,
        (Some(index), false) => {
            (stored.lookup(index, &hash_key(table, path, filter)))
                .size_hint()
                .0
        }
    };
    let rivals = rivals(table, filter, (merit, best)).filter(|path| path.index.is_some());
    rivals
        .min_by_key(|path| count(path))
        .filter(|rival| count(rival) < count(best))
}

/// Also returns whether all the rows have the filter's key.
pub(crate) fn open<'a>(
    stored: &'a StoredTable,
    table: &Table,
    filter: &Filter,
) -> (Stored<'a>, bool) {
    let (merit, Some(path)) = best(table, filter) else {
        return (
            Stored::All(Box::new(stored.rows())),
            filter.equal.is_empty(),
        );
    };
    let rival = narrower_rival(stored, table, filter, (merit, path));
    let (path, keyed) = (
        rival.unwrap_or(path),
        rival.is_none() && has_whole_key(merit, filter),
    );
    let Some(index) = path.index else {
        let row = stored.get(&hash_key(table, path, filter));
        return (Stored::One(row), path.mask == filter.equal);
    };
    let rows = match path.ordered {
        true => KeyRange::new(table, path, filter).rows(stored, index),
        false => stored.lookup(index, &hash_key(table, path, filter)),
    };
    match rows.size_hint() {
        (_, Some(_)) => (Stored::Scattered(rows, 0), keyed),
        (_, None) => {
            let ahead = ReadAhead {
                rows: rows.clone(),
                lead: 0,
                stride: 1,
            };
            (Stored::Ranged(rows, ahead), keyed)
        }
    }
}

/// The index that a rule needs, if one narrows `filter`, and the key under which all its rows are.
#[inline]
pub(crate) fn by_rule_index(
    stored: &StoredTable,
    table: &Table,
    filter: &Filter,
) -> Option<(usize, SmallVec<[u8; 32]>)> {
    let is_known = |&column: &u16| filter.equal.contains(column.into());
    let usable = (stored.extra_indexes()).filter(|(_, index)| index.columns.iter().all(is_known));
    let (position, index) = usable.max_by_key(|(_, index)| index.columns.len())?;
    let values = (index.columns.iter()).filter_map(|&it| filter.value_of(table, it.into()));
    let key = SmallVec::<[u8; 32]>::from_iter(values.flatten().copied());
    (!table.is_identified_by(filter.non_null(table))).then_some((position, key))
}

/// The hash index that has exactly `filter`'s key, and that key.
pub(crate) fn hashed(table: &Table, filter: &Filter) -> Option<(usize, SmallVec<[u8; 32]>)> {
    let fits = |path: &&Path| !path.ordered && path.mask == filter.equal;
    let path = table.paths().iter().find(fits)?;
    Some((path.index?, hash_key(table, path, filter)))
}

pub(crate) fn hash_key(table: &Table, path: &Path, filter: &Filter) -> SmallVec<[u8; 32]> {
    if path.mask == filter.equal && path.columns.is_sorted() {
        return SmallVec::from_slice(&filter.key);
    }
    let values = (path.columns.iter()).filter_map(|&c| filter.value_of(table, c.into()));
    values.flatten().copied().collect()
}

pub(crate) fn write_sort_key(table: &Table, column: u16, value: &[u8], out: &mut Vec<u8>) {
    let ty = table.column_type(column.into());
    (ty.write_ordered(&mut Reader::new(value), out)).expect("a valid value");
}

impl KeyRange {
    pub fn new(table: &Table, path: &Path, filter: &Filter) -> KeyRange {
        let (known, rest) = path.columns.split_at(path.known_prefix(filter.equal));
        let mut low = Vec::new();
        for &column in known {
            let value = filter
                .value_of(table, column.into())
                .expect("a known column");
            write_sort_key(table, column, value, &mut low);
        }
        let mut high = low.clone();
        if let Some(column) = rest.first()
            && let Some((from, to)) = range_on(filter, column)
        {
            for (bound, key) in [(from, &mut low), (to, &mut high)] {
                match bound {
                    Included(value) | Excluded(value) => {
                        value.write_bound(table.column_type((*column).into()), key);
                    }
                    Unbounded => {}
                }
            }
        }
        KeyRange { low, high }
    }

    /// Leaves out the keys that a scan in this direction meets before `prefix`.
    pub fn start_at(&mut self, prefix: Vec<u8>, descending: bool) {
        if !descending {
            self.low = prefix.max(std::mem::take(&mut self.low));
        } else if prefix.starts_with(&self.high)
            || prefix < self.high && !self.high.starts_with(&prefix)
        {
            self.high = prefix;
        }
    }

    pub fn rows<'a>(&self, stored: &'a StoredTable, index: usize) -> Rows<'a> {
        stored.range(index, Included(&self.low), Included(&self.high))
    }
}
