//! The index from a row to the topics that may have it.
//!
//! Topics of one form make a group. Within it a row's values lead through a hash table to the
//! topics with those keys, and from there through an R-tree to those whose ranges hold it. So a
//! commit pays for each form of query on its tables, but not for queries that it does not touch.

use super::GroupId;
use super::boxes::{Boxes, DIMENSIONS_MAX, Extent, Point, Stabbed};
use crate::FlatMap;
use crate::cause::Cause;
use crate::deltas::TopicId;
use crate::encoder::Encoder;
use foldhash::fast::FixedState;
use foldhash::quality::RandomState;
use hashbrown::HashMap;
use smallvec::SmallVec;
use std::hash::BuildHasher;
use std::ops::Bound;
use worldkeep_query::{Catalog, Filter, Key, Link, LinkKind, Scalar, Selection, Table};
use worldkeep_schema::{ColumnMask, TableId};
use worldkeep_state::Change;
use worldkeep_store::{Slab, SlotId};

/// Stands for infinity, which would make the R-tree's volumes meaningless.
const FAR: f64 = 1e30;
/// A key of up to this many bytes is its own code. No key is a prefix of another, so zeros can pad it.
const SHORT_KEY_BYTES: usize = 7;
/// Marks the code of a longer key, which is a hash that other keys may share.
const HASHED: u64 = 1 << 63;

/// Why a topic is kept.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub(crate) enum Role {
    /// Viewers get these columns of its rows.
    Rows(ColumnMask),
    /// Viewers are bound again when these columns of its rows change.
    Anchor { used: ColumnMask },
    /// Rankings choose from its rows.
    Feed,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct Form {
    pub table: TableId,
    pub role: Role,
    /// `None` for rankings, which are found through their feeds.
    pub search: Option<Search>,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct Search {
    pub links: Box<[Join]>,
    /// The link by whose filter the topics are indexed, unless that is their own.
    pub driver: Option<usize>,
    pub equal: ColumnMask,
    /// Each column, and whether it has a low and a high end. Open ranges would spoil a shared tree.
    ranges: SmallVec<[(usize, bool, bool); DIMENSIONS_MAX]>,
    /// Whether having the key is all that a topic asks of a row.
    pub exact: bool,
    /// Whether the key and the indexed ranges are.
    pub boxed: bool,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct Join {
    pub table: TableId,
    pub on: Box<[(usize, usize)]>,
    pub kind: LinkKind,
}

pub(crate) struct Group {
    pub form: Form,
    pub encoder: Option<Encoder>,
    /// Every column that any topic has tested, of its own table and then of each link's.
    pub tested: SmallVec<[ColumnMask; 1]>,
    pub topic_count: usize,
    /// Whether it reads a table whose rows may be hidden from its holders.
    pub is_guarded: bool,
    /// By the code of each key.
    buckets: FlatMap<Bucket>,
    trees: Slab<Boxes>,
    hasher: RandomState,
    /// For each link but the driver, by the columns that they fix and then by their keys.
    link_filters: Vec<FixedMap<u128, FixedMap<Key, LinkFilters>>>,
}

type FixedMap<K, V> = HashMap<K, V, FixedState>;
/// Each with its cause, and how many topics have it.
type LinkFilters = FixedMap<Filter, (Cause, usize)>;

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

fn coordinate(bound: &Bound<Scalar>, open: f64) -> f64 {
    match bound {
        Bound::Included(value) | Bound::Excluded(value) => value.coordinate().clamp(-FAR, FAR),
        Bound::Unbounded => open,
    }
}

#[inline]
fn short_code<'k>(values: impl Iterator<Item = &'k [u8]>) -> Option<u64> {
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

/// Set if a short key is all that a selection asks of a row. Its group then knows it by this alone.
#[inline]
pub(super) fn sole_code(selection: &Selection) -> Option<u64> {
    short_code([&selection.filter.key[..]].into_iter()).filter(|_| is_exact(selection))
}

#[inline]
fn is_exact(selection: &Selection) -> bool {
    selection.links.is_empty() && selection.filter.tests.is_empty()
}

impl Form {
    pub fn of(role: Role, selection: &Selection) -> Form {
        Form {
            table: selection.filter.table,
            role,
            search: Some(Search::of(selection)),
        }
    }
}

impl Search {
    fn of(selection: &Selection) -> Search {
        let narrowness = |filter: &Filter| (filter.equal.0.count_ones(), filter.ranges().count());
        let links = (selection.links.iter().enumerate()).filter(|(_, link)| !link.kind.negated);
        let driver = (links.max_by_key(|(_, link)| narrowness(&link.filter)))
            .filter(|(_, link)| narrowness(&link.filter) > narrowness(&selection.filter));
        let filter = driver.map_or(&selection.filter, |(_, link)| &link.filter);
        let ends = |(column, low, high)| {
            (
                column,
                coordinate(low, -FAR) > -FAR,
                coordinate(high, FAR) < FAR,
            )
        };
        let join = |link: &Link| Join {
            table: link.filter.table,
            on: link.on.clone(),
            kind: link.kind,
        };
        Search {
            links: selection.links.iter().map(join).collect(),
            driver: driver.map(|(position, _)| position),
            equal: filter.equal,
            ranges: filter.ranges().take(DIMENSIONS_MAX).map(ends).collect(),
            exact: is_exact(selection),
            boxed: selection.links.is_empty()
                && filter.tests.len() == filter.ranges().take(DIMENSIONS_MAX).count(),
        }
    }

    fn filter<'s>(&self, selection: &'s Selection) -> &'s Filter {
        (self.driver).map_or(&selection.filter, |link| &selection.links[link].filter)
    }

    /// The filters of the links that are not the driver.
    fn followed_filters<'s>(
        &self,
        selection: &'s Selection,
    ) -> impl Iterator<Item = (usize, &'s Filter)> + use<'s> {
        let (driver, filters) = (self.driver, selection.links.iter().map(|link| &link.filter));
        filters
            .enumerate()
            .filter(move |(position, _)| driver != Some(*position))
    }

    fn extent(&self, selection: &Selection) -> Extent {
        let mut extent = Extent::default();
        for (ends, (_, from, to)) in extent.iter_mut().zip(self.filter(selection).ranges()) {
            *ends = [coordinate(from, -FAR), coordinate(to, FAR)];
        }
        extent
    }
}

impl Group {
    pub fn new(catalog: &Catalog, form: Form) -> Group {
        let joins = form.search.as_ref().map_or(&[][..], |search| &search.links);
        let mut tables = joins.iter().map(|join| join.table).chain([form.table]);
        let links = joins.len();
        Group {
            is_guarded: !tables.all(|table| catalog.table(table).is_public()),
            link_filters: vec![HashMap::default(); links],
            encoder: match form.role {
                Role::Rows(columns) => Some(Encoder::new(catalog.table(form.table), columns)),
                _ => None,
            },
            tested: SmallVec::from_elem(ColumnMask(0), 1 + links),
            topic_count: 0,
            buckets: FlatMap::default(),
            trees: Slab::default(),
            hasher: RandomState::default(),
            form,
        }
    }

    #[inline]
    pub fn search(&self) -> &Search {
        self.form.search.as_ref().expect("a group of selections")
    }

    #[inline]
    pub fn encoder(&self) -> &Encoder {
        self.encoder.as_ref().expect("a group that viewers watch")
    }

    pub fn insert<'s>(
        &mut self,
        (id, topic): (GroupId, TopicId),
        selection_of: impl Fn(TopicId) -> &'s Selection,
    ) {
        let selection = selection_of(topic);
        for (tested, filter) in self.tested.iter_mut().zip(selection.filters()) {
            tested.0 |= filter.columns().0;
        }
        for (position, filter) in self.search().followed_filters(selection) {
            let keyed = self.link_filters[position]
                .entry(filter.equal.0)
                .or_default();
            let filters = keyed.entry(filter.key.clone()).or_default();
            let cause = Cause::of_link(id, position, filter);
            filters.entry(filter.clone()).or_insert((cause, 0)).1 += 1;
        }
        let (code, extent) = (self.code(selection), self.search().extent(selection));
        let tree = match self.buckets.get(code) {
            // A tree even for one, so that its ranges rule out the same rows whoever shares its key.
            None if !self.search().ranges.is_empty() => {
                self.trees.insert(Boxes::new(self.search().ranges.len()))
            }
            None => return self.buckets.insert(code, Bucket::One(topic)),
            Some(Bucket::Many(tree)) => tree,
            Some(Bucket::One(other)) => {
                let mut tree = Boxes::new(self.search().ranges.len());
                tree.insert(other, self.search().extent(selection_of(other)));
                self.trees.insert(tree)
            }
        };
        self.buckets.insert(code, Bucket::Many(tree));
        self.trees[tree].insert(topic, extent);
    }

    pub fn remove(&mut self, topic: TopicId, selection: &Selection) {
        for (position, filter) in self.search().followed_filters(selection) {
            self.forget_link_filter(position, filter)
                .expect("a filter that was counted");
        }
        let code = self.code(selection);
        if let Bucket::Many(tree) = self.buckets.get(code).expect("an indexed topic") {
            self.trees[tree].remove(topic);
            if !self.trees[tree].is_empty() {
                return;
            }
            self.trees.remove(tree);
        }
        self.buckets.remove(code);
    }

    fn forget_link_filter(&mut self, position: usize, filter: &Filter) -> Option<()> {
        let keyed = self.link_filters[position].get_mut(&filter.equal.0)?;
        let filters = keyed.get_mut(&filter.key)?;
        let (_, count) = filters.get_mut(filter)?;
        *count -= 1;
        if *count == 0 {
            filters.remove(filter);
        }
        if filters.is_empty() {
            keyed.remove(&filter.key);
        }
        if keyed.is_empty() {
            self.link_filters[position].remove(&filter.equal.0);
        }
        Some(())
    }

    /// Those with the key of `row`, on a link that is not the driver.
    pub fn link_filters(
        &self,
        position: usize,
        (table, row): (&Table, &[u8]),
    ) -> impl Iterator<Item = (&Filter, Cause)> {
        let by_columns = self.link_filters[position].iter();
        let keyed = by_columns.filter_map(move |(columns, keyed)| {
            keyed.get(&table.key_of(row, ColumnMask(*columns)))
        });
        keyed.flatten().map(|(filter, (cause, _))| (filter, *cause))
    }

    #[inline]
    pub fn prefetch(&self, sole_code: u64) {
        self.buckets.prefetch(sole_code);
    }

    #[inline]
    pub fn topic_with(&self, sole_code: u64) -> Option<TopicId> {
        match self.buckets.get(sole_code)? {
            Bucket::One(topic) => Some(topic),
            Bucket::Many(_) => unreachable!("equal selections are one topic"),
        }
    }

    /// Visits at least the topics whose indexed filter passes `row`, a row of that filter's table.
    /// A sure fit saves reading the topic to ask it.
    #[inline]
    pub fn near(&self, table: &Table, row: &[u8], mut visit: impl FnMut(TopicId, Fit)) {
        let search = self.search();
        let code = self.code_of_row(table, row);
        let sure_if = |sure: bool| match sure && code & HASHED == 0 {
            true => Fit::Sure,
            false => Fit::Maybe,
        };
        match self.buckets.get(code) {
            None => {}
            Some(Bucket::One(topic)) => visit(topic, sure_if(search.exact)),
            Some(Bucket::Many(tree)) => {
                let mut point = Point::default();
                for (place, &(column, ..)) in point.iter_mut().zip(&search.ranges) {
                    *place = table.value(row, column).coordinate().clamp(-FAR, FAR);
                }
                self.trees[tree].stab(&point, &mut |topic, stabbed| match stabbed {
                    Stabbed::Inside => visit(topic, sure_if(search.boxed)),
                    Stabbed::OnEdge => visit(topic, Fit::Maybe),
                    Stabbed::Outside => visit(topic, Fit::No),
                });
            }
        }
    }

    /// False only if no topic has the row, before the change or after it.
    #[inline]
    pub fn may_have(&self, table: &Table, change: &Change) -> bool {
        let search = self.search();
        let has_key = |row| self.buckets.get(self.code_of_row(table, row)).is_some();
        search.driver.is_some()
            || change.new.is_some_and(has_key)
            || (change.new.is_none() || change.columns.intersects(search.equal))
                && change.old.is_some_and(has_key)
    }

    /// Whether a change to one of its rows can matter to a group of anchors.
    #[inline]
    pub fn is_followed_in(&self, change: &Change) -> bool {
        self.uses(change.columns)
            || change.columns.intersects(self.tested[0])
            || change.old.is_none()
            || change.new.is_none()
    }

    /// Whether its followers are bound to any of these columns.
    #[inline]
    pub fn uses(&self, columns: ColumnMask) -> bool {
        matches!(self.form.role, Role::Anchor { used } if columns.intersects(used))
    }

    #[inline]
    fn code_of_row(&self, table: &Table, row: &[u8]) -> u64 {
        let equal = self.search().equal;
        short_code(table.values(row, equal))
            .unwrap_or_else(|| self.hashed_code(&table.key_of(row, equal)))
    }

    fn code(&self, selection: &Selection) -> u64 {
        let key = &self.search().filter(selection).key[..];
        short_code([key].into_iter()).unwrap_or_else(|| self.hashed_code(key))
    }

    fn hashed_code(&self, key: &[u8]) -> u64 {
        self.hasher.hash_one(key) | HASHED
    }
}
