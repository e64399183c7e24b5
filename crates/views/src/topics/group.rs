//! The index from a row to the topics that may have it.
//!
//! Topics of one form make a group. Within it a row's values lead through a hash table to the
//! topics with those keys, and from there through an R-tree to those whose ranges hold it. So a
//! commit pays for each form of query on its tables, but not for queries that it does not touch.

use crate::deltas::TopicId;
use crate::encoder::Encoder;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{ParentNode, RStarInsertionStrategy, RTree, RTreeNode, RTreeObject, RTreeParams};
use smallvec::SmallVec;
use std::ops::Bound;
use worldkeep_query::{Catalog, Filter, Key, Link, Scalar, Selection, Table};
use worldkeep_schema::{ColumnMask, TableId};

/// Further ranges are tested topic by topic.
const DIMENSIONS: usize = 3;
/// Stands for infinity, which would make the R-tree's areas meaningless.
const FAR: f64 = 1e30;

type Point = [f64; DIMENSIONS];
type Extent = GeomWithData<Rectangle<Point>, TopicId>;

/// Fewer levels than the default, and so fewer cache misses in a large tree.
struct Wide;

impl RTreeParams for Wide {
    const MIN_SIZE: usize = 5;
    const MAX_SIZE: usize = 14;
    const REINSERTION_COUNT: usize = 4;
    type DefaultInsertionStrategy = RStarInsertionStrategy;
}

/// Why a topic is kept.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub(crate) enum Role {
    /// Viewers get these columns of its rows.
    Rows(ColumnMask),
    /// Viewers are bound again when these columns of its rows change.
    Anchor(ColumnMask),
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
    ranges: SmallVec<[(usize, bool, bool); DIMENSIONS]>,
    /// Whether having the key is all that a topic asks of a row.
    pub exact: bool,
    /// Whether the key and the indexed ranges are.
    boxed: bool,
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct Join {
    pub table: TableId,
    pub on: Box<[(usize, usize)]>,
}

pub(crate) struct Group {
    pub form: Form,
    pub encoder: Option<Encoder>,
    /// Every column that any topic has tested, of its own table and then of each link's.
    pub tested: SmallVec<[ColumnMask; 1]>,
    pub topic_count: usize,
    buckets: HashMap<Key, Bucket>,
}

enum Bucket {
    One(TopicId),
    Many(Box<RTree<Extent, Wide>>),
}

fn coordinate(bound: &Bound<Scalar>, open: f64) -> f64 {
    match bound {
        Bound::Included(value) | Bound::Excluded(value) => value.coordinate().clamp(-FAR, FAR),
        Bound::Unbounded => open,
    }
}

/// Visits the extents that hold `point`, and tells whether it is off their edges: unequal values can
/// share a coordinate. The tree's own search branches on every comparison, and mostly guesses wrong.
fn stab(node: &ParentNode<Extent>, point: &Point, visit: &mut impl FnMut(TopicId, bool)) {
    let mut holding = 0u32;
    for (position, child) in node.children().iter().enumerate() {
        let (low, high) = (child.envelope().lower(), child.envelope().upper());
        let holds = (0..DIMENSIONS).fold(true, |all, n| {
            all & (low[n] <= point[n]) & (point[n] <= high[n])
        });
        holding |= u32::from(holds) << position;
    }
    while holding != 0 {
        match &node.children()[holding.trailing_zeros() as usize] {
            RTreeNode::Parent(child) => stab(child, point, visit),
            RTreeNode::Leaf(extent) => {
                let (low, high) = (extent.geom().lower(), extent.geom().upper());
                visit(
                    extent.data,
                    (0..DIMENSIONS).all(|n| low[n] < point[n] && point[n] < high[n]),
                );
            }
        }
        holding &= holding - 1;
    }
}

impl Search {
    pub fn of(selection: &Selection) -> Search {
        let narrowness = |filter: &Filter| (filter.equal.0.count_ones(), filter.ranges().count());
        let links = selection.links.iter().enumerate();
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
        };
        Search {
            links: selection.links.iter().map(join).collect(),
            driver: driver.map(|(position, _)| position),
            equal: filter.equal,
            ranges: filter.ranges().take(DIMENSIONS).map(ends).collect(),
            exact: selection.links.is_empty() && filter.tests.is_empty(),
            boxed: selection.links.is_empty()
                && filter.tests.len() == filter.ranges().take(DIMENSIONS).count(),
        }
    }

    fn filter<'s>(&self, selection: &'s Selection) -> &'s Filter {
        (self.driver).map_or(&selection.filter, |link| &selection.links[link].filter)
    }

    fn extent(&self, topic: TopicId, selection: &Selection) -> Extent {
        let (mut low, mut high) = ([0.0; DIMENSIONS], [1.0; DIMENSIONS]);
        for (n, (_, from, to)) in self.filter(selection).ranges().take(DIMENSIONS).enumerate() {
            (low[n], high[n]) = (coordinate(from, -FAR), coordinate(to, FAR));
        }
        Extent::new(Rectangle::from_corners(low, high), topic)
    }
}

impl Group {
    pub fn new(catalog: &Catalog, form: Form) -> Group {
        let links = form.search.as_ref().map_or(0, |search| search.links.len());
        Group {
            encoder: match form.role {
                Role::Rows(columns) => Some(Encoder::new(catalog.table(form.table), columns)),
                _ => None,
            },
            tested: SmallVec::from_elem(ColumnMask(0), 1 + links),
            topic_count: 0,
            buckets: HashMap::new(),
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

    pub fn insert<'s>(&mut self, topic: TopicId, selection_of: impl Fn(TopicId) -> &'s Selection) {
        let selection = selection_of(topic);
        for (tested, filter) in self.tested.iter_mut().zip(selection.filters()) {
            tested.0 |= filter.columns().0;
        }
        let search = self.form.search.as_ref().expect("a group of selections");
        let extent = |topic| search.extent(topic, selection_of(topic));
        match self.buckets.entry(search.filter(selection).key.clone()) {
            Entry::Vacant(vacant) => drop(vacant.insert(Bucket::One(topic))),
            Entry::Occupied(occupied) => match occupied.into_mut() {
                Bucket::Many(tree) => tree.insert(extent(topic)),
                bucket @ &mut Bucket::One(other) => {
                    let tree = RTree::bulk_load_with_params(vec![extent(other), extent(topic)]);
                    *bucket = Bucket::Many(Box::new(tree));
                }
            },
        }
    }

    pub fn remove(&mut self, topic: TopicId, selection: &Selection) {
        let search = self.form.search.as_ref().expect("a group of selections");
        let key = &search.filter(selection).key;
        if let Some(Bucket::Many(tree)) = self.buckets.get_mut(key) {
            (tree.remove(&search.extent(topic, selection))).expect("an indexed topic");
            if tree.size() > 0 {
                return;
            }
        }
        self.buckets.remove(key).expect("an indexed topic");
    }

    /// Visits at least the topics whose indexed filter passes `row`, a row of that filter's table.
    /// Also tells whether the topic surely has the row, which saves reading the topic to ask it.
    #[inline]
    pub fn near(&self, table: &Table, row: &[u8], mut visit: impl FnMut(TopicId, bool)) {
        let search = self.search();
        match self.buckets.get(&table.key_of(row, search.equal)) {
            None => {}
            Some(Bucket::One(topic)) => visit(*topic, search.exact),
            Some(Bucket::Many(tree)) => {
                let mut point = [0.5; DIMENSIONS];
                for (place, &(column, ..)) in point.iter_mut().zip(&search.ranges) {
                    *place = table.value(row, column).coordinate().clamp(-FAR, FAR);
                }
                stab(tree.root(), &point, &mut |topic, inside| {
                    visit(topic, search.boxed && inside)
                });
            }
        }
    }
}
