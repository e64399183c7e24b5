//! From a row's values through a hash table to the topics with that key, and from there through an
//! R-tree to those whose ranges hold it.
//!
//! A topic is filed only by its [safe columns](Filter::safe_columns), so that which topics a hidden
//! row finds does not depend on what their players have guessed. One under an exclusion is filed by more,
//! and is [taken out](super::Topics::without_excluded) while a row that is hidden from it is looked up.

use super::r_tree::{Boxes, DIMENSIONS_MAX, Extent, Point, Stabbed};
use crate::FlatMap;
use crate::deltas::{Sides, TopicId};
use foldhash::quality::RandomState;
use smallvec::SmallVec;
use std::hash::BuildHasher;
use std::ops::Bound;
use worldkeep_query::{Filter, Scalar, Table, Test};
use worldkeep_schema::ColumnMask;
use worldkeep_state::Change;
use worldkeep_store::{Slab, SlotId};

/// Stands for infinity, which would make the R-tree's volumes meaningless.
pub(super) const FAR: f64 = 1e30;
/// A key of up to this many bytes is its own code. No key is a prefix of another, so zeros can pad it.
const SHORT_KEY_BYTES: usize = 7;
/// Marks the code of a longer key, which is a hash that other keys may share.
const HASHED: u64 = 1 << 63;

/// The columns by which filters are filed.
#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct Filing {
    pub equal: ColumnMask,
    /// Each column, and whether it has a low and a high end. Open ranges would spoil a shared tree.
    ranges: SmallVec<[(usize, bool, bool); DIMENSIONS_MAX]>,
}

#[derive(Default)]
pub(super) struct TopicIndex {
    /// By the code of each key.
    buckets: FlatMap<Bucket>,
    trees: Slab<Boxes>,
    hasher: RandomState,
}

#[derive(Clone, Copy)]
enum Bucket {
    One(TopicId),
    Many(SlotId),
}

/// What the index can tell of whether a topic has a row.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Fit {
    Sure,
    Maybe,
    /// The topic took time to rule out.
    No,
}

impl Default for Bucket {
    fn default() -> Self {
        Bucket::One(TopicId(0))
    }
}

/// Each column with its ends.
pub(super) fn safe_ranges(filter: &Filter) -> impl Iterator<Item = (usize, [f64; 2])> {
    let coordinate = |bound: &Bound<Scalar>, open: f64| match bound {
        Bound::Included(value) | Bound::Excluded(value) => value.coordinate().clamp(-FAR, FAR),
        Bound::Unbounded => open,
    };
    let ranges = filter
        .tests_in(filter.filing_columns())
        .filter_map(Test::range);
    (ranges.take(DIMENSIONS_MAX))
        .map(move |(at, low, high)| (at, [coordinate(low, -FAR), coordinate(high, FAR)]))
}

#[inline]
pub(crate) fn short_code<'k>(values: impl Iterator<Item = &'k [u8]>) -> Option<u64> {
    let (mut code, mut length) = (0, 0);
    for value in values {
        if length + value.len() > SHORT_KEY_BYTES {
            return None;
        }
        for &byte in value {
            code |= u64::from(byte) << (8 * length);
            length += 1;
        }
    }
    Some(code)
}

#[inline]
fn short_code_of_row((table, row): (&Table, &[u8]), columns: ColumnMask) -> Option<u64> {
    table.layout().number_of(row, columns, SHORT_KEY_BYTES)
}

/// Gives the codes of a changed row's values in `columns`, each with the sides on which the row has it. Returns
/// false if it has left out a long one.
#[inline]
pub(crate) fn for_each_short_code(
    (table, columns): (&Table, ColumnMask),
    change: &Change,
    mut give: impl FnMut(u64, Sides),
) -> bool {
    let mut give = |row, sides| {
        let code = short_code_of_row((table, row), columns);
        code.map(|it| give(it, sides)).is_some()
    };
    match (change.old, change.new) {
        (Some(_), Some(new)) if !change.columns.intersects(columns) => give(new, Sides::BOTH),
        (old, new) => {
            old.is_none_or(|it| give(it, Sides::BEFORE))
                & new.is_none_or(|it| give(it, Sides::AFTER))
        }
    }
}

impl Filing {
    pub fn of(filter: &Filter) -> Filing {
        let ends = |(column, [low, high]): (usize, [f64; 2])| (column, low > -FAR, high < FAR);
        Filing {
            equal: filter.equal & filter.filing_columns(),
            ranges: safe_ranges(filter).map(ends).collect(),
        }
    }

    /// How many columns it fixes, and how many it bounds.
    pub fn narrowness(&self) -> (usize, usize) {
        (self.equal.count(), self.ranges.len())
    }
}

impl TopicIndex {
    #[inline]
    pub fn code_of_row(&self, (table, row): (&Table, &[u8]), columns: ColumnMask) -> u64 {
        short_code_of_row((table, row), columns)
            .unwrap_or_else(|| self.code(&table.key_of(row, columns)))
    }

    pub fn code(&self, key: &[u8]) -> u64 {
        short_code([key].into_iter()).unwrap_or_else(|| self.hasher.hash_one(key) | HASHED)
    }

    pub fn insert(&mut self, (code, topic): (u64, TopicId), filing: &Filing, filter: &Filter) {
        let dimensions = filing.ranges.len();
        let tree = match self.buckets.get(code) {
            // A tree even for one, so that its ranges rule out the same rows whoever shares its key.
            None if dimensions > 0 => self.trees.insert(Boxes::new(dimensions)),
            None => return self.buckets.insert(code, Bucket::One(topic)),
            Some(Bucket::Many(tree)) => tree,
            Some(Bucket::One(other)) => {
                let mut tree = Boxes::new(0);
                tree.insert(other, Extent::default());
                self.trees.insert(tree)
            }
        };
        let mut extent = Extent::default();
        (extent.iter_mut().zip(safe_ranges(filter))).for_each(|(ends, range)| *ends = range.1);
        self.buckets.insert(code, Bucket::Many(tree));
        self.trees[tree].insert(topic, extent);
    }

    pub fn remove(&mut self, (code, topic): (u64, TopicId)) {
        if let Bucket::Many(tree) = self.buckets.get(code).expect("an indexed topic") {
            self.trees[tree].remove(topic);
            if !self.trees[tree].is_empty() {
                return;
            }
            self.trees.remove(tree);
        }
        self.buckets.remove(code);
    }

    #[inline]
    pub fn prefetch(&self, code: u64) {
        self.buckets.prefetch(code);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.buckets.is_empty()
    }

    #[inline]
    pub fn has(&self, code: u64) -> bool {
        self.buckets.get(code).is_some()
    }

    /// For a code that one topic at most can have.
    #[inline]
    pub fn only(&self, code: u64) -> Option<TopicId> {
        match self.buckets.get(code)? {
            Bucket::One(topic) => Some(topic),
            Bucket::Many(_) => unreachable!("equal selections are one topic"),
        }
    }

    /// Visits at least the topics with `code` whose ranges hold `row`. A fit can be sure only if they
    /// `ask_no_more` than they are filed by.
    #[inline]
    pub fn near(
        &self,
        (code, filing, ask_no_more): (u64, &Filing, bool),
        (table, row): (&Table, &[u8]),
        mut visit: impl FnMut(TopicId, Fit),
    ) {
        let inside = match ask_no_more && code & HASHED == 0 {
            true => Fit::Sure,
            false => Fit::Maybe,
        };
        match self.buckets.get(code) {
            None => {}
            Some(Bucket::One(topic)) => visit(topic, inside),
            Some(Bucket::Many(tree)) => {
                let mut point = Point::default();
                for (place, &(column, ..)) in point.iter_mut().zip(&filing.ranges) {
                    *place = table.value(row, column).coordinate().clamp(-FAR, FAR);
                }
                self.trees[tree].stab(&point, &mut |topic, stabbed| match stabbed {
                    Stabbed::Inside => visit(topic, inside),
                    Stabbed::OnEdge => visit(topic, Fit::Maybe),
                    Stabbed::Outside => visit(topic, Fit::No),
                });
            }
        }
    }
}
