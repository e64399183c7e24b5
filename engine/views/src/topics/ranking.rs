//! A live `ORDER BY` with `LIMIT`.
//!
//! A ranking holds no rows, only the place of its last one: it has whatever its feeds have up to
//! there. When a commit changes how many that is, the boundary steps along by as many rows, so the
//! cost depends on neither the table's size nor the limit. It steps along an index if there is one
//! in that order, and else along an order that the ranking keeps for itself.

use super::kept_order::{KeptOrder, SPARE_ROWS_BOUNDS};
use crate::deltas::TopicId;
use worldkeep_query::{Order, Selection, Table};
use worldkeep_schema::TableId;
use worldkeep_search::{Place, Snapshot, Start};

/// A step along an index takes less work than this for each row.
const QUICK_WORK_PER_ROW: usize = 32;

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct Contest {
    pub table: TableId,
    /// Distinct, and in the order of binding. That of their ids would depend on what others watch.
    pub feeds: Box<[TopicId]>,
    pub order: Order,
    pub limit: usize,
}

pub(crate) struct Ranking {
    pub contest: Contest,
    pub standing: Standing,
}

/// `None` lies past every row.
#[derive(Clone, Debug, Default)]
pub(crate) struct Boundary(Option<Place>);

/// Where a ranking stands.
#[derive(Clone, Default)]
pub(crate) struct Standing {
    pub boundary: Boundary,
    kept: Option<KeptOrder>,
    /// Whether its last step forward was short, so that there is no call to keep an order.
    is_quick: bool,
}

/// What moving a boundary did.
#[derive(Default)]
pub(crate) struct Move<'a> {
    pub from: Option<Boundary>,
    /// The rows that it passed over.
    pub crossed: Vec<&'a [u8]>,
}

/// What a ranking is read from.
pub(crate) struct Field<'a, 'b, 't> {
    pub snapshot: Snapshot<'a, 'b>,
    pub contest: &'t Contest,
    pub feeds: &'t [&'t Selection],
    /// How many rows it may keep in order.
    pub room: usize,
    /// Its first rows, if they were found in slices so that it can be opened.
    pub found: Option<&'t [&'a [u8]]>,
}

impl Contest {
    /// Opening one takes at most this many of its first rows beyond its limit.
    pub const SPARE_ROWS_MAX: usize = SPARE_ROWS_BOUNDS.1;
}

impl Boundary {
    /// `key` is only lent as a buffer.
    pub fn admits(&self, (table, order): (&Table, &Order), row: &[u8], key: &mut Vec<u8>) -> bool {
        self.0.as_ref().is_none_or(|last| {
            key.clear();
            order.write_sort_key(table, row, key);
            *key <= last.sort_key
        })
    }
}

impl<'a> Field<'a, '_, '_> {
    pub(super) fn table(&self) -> &'a Table {
        self.snapshot.catalog.table(self.contest.table)
    }

    fn first_rows(&self, order: &Order, start: Start, count: usize) -> Vec<&'a [u8]> {
        match (self.found, start) {
            (Some(rows), Start::First) => rows[..count.min(rows.len())].to_vec(),
            _ => (self.snapshot).first_rows(self.feeds.iter().copied(), order, start, count),
        }
    }

    fn boundary_at(&self, last: Option<&[u8]>) -> Boundary {
        Boundary(last.map(|row| Place::new(self.table(), &self.contest.order, row)))
    }

    /// `None` if an index has the order, or if there is no room.
    fn capacity_to_keep(&self) -> Option<usize> {
        let (snapshot, contest) = (self.snapshot, self.contest);
        let unindexed = (self.feeds.iter()).filter(|feed| !snapshot.can_step(feed, &contest.order));
        let candidates = unindexed.map(|feed| snapshot.rows_to_pass(&feed.filter, &feed.links));
        let capacity = KeptOrder::capacity_for(contest.limit, candidates.reduce(|a, b| a + b)?);
        (capacity <= self.room).then_some(capacity)
    }
}

impl Standing {
    /// How many rows it may keep in order.
    pub fn capacity(&self) -> usize {
        self.kept.as_ref().map_or(0, KeptOrder::capacity)
    }

    /// One that keeps `room` rows in order at most.
    pub fn copy_within(&self, room: usize) -> Standing {
        let mut copy = self.clone();
        copy.kept.take_if(|kept| kept.capacity() > room);
        copy
    }

    /// Reads a ranking afresh, and returns how many rows it has.
    pub fn open(field: &Field) -> (Standing, usize) {
        let mut standing = Standing::default();
        let row_count = standing.fill(field, 0).crossed.len();
        // A table that is small now says nothing of later.
        standing.is_quick = false;
        (standing, row_count)
    }

    pub fn rows<'a>(&self, field: &Field<'a, '_, '_>) -> Vec<&'a [u8]> {
        let contest = field.contest;
        (self
            .kept
            .as_ref()
            .and_then(|kept| kept.after(field, None, contest.limit)))
        .unwrap_or_else(|| field.first_rows(&contest.order, Start::First, contest.limit))
    }

    /// Takes each changed row as the feeds had it before a commit, and as they have it after.
    pub fn note<'r>(
        &mut self,
        sorted: (&Table, &Order),
        changes: impl Iterator<Item = [Option<&'r [u8]>; 2]> + Clone,
    ) {
        self.kept.take_if(|kept| {
            let old = changes.clone().filter_map(|[old, _]| old);
            old.for_each(|row| kept.remove(sorted, row));
            !changes
                .filter_map(|[_, new]| new)
                .all(|row| kept.insert(sorted, row))
        });
    }

    /// Moves the boundary, within which `row_count` rows now lie, so that the limit holds again.
    pub fn settle<'a>(&mut self, field: &Field<'a, '_, '_>, row_count: usize) -> Move<'a> {
        let (limit, last) = (field.contest.limit, self.boundary.0.as_ref());
        let moved = if row_count > limit {
            let count = row_count - limit + 1;
            let mut crossed = match &self.kept {
                Some(kept) => {
                    let place = last.map(|place| &place.sort_key[..]);
                    kept.back_from(field, place, count)
                }
                None => {
                    let start = last.map_or(Start::First, |place| Start::At(&place.row));
                    field.first_rows(&field.contest.order.reversed(), start, count)
                }
            };
            let to = field.boundary_at(crossed.pop());
            self.move_to(to, crossed)
        } else if row_count < limit && last.is_some() {
            self.fill(field, row_count)
        } else {
            Move::default()
        };
        self.kept.iter_mut().for_each(KeptOrder::trim);
        moved
    }

    fn move_to<'a>(&mut self, to: Boundary, crossed: Vec<&'a [u8]>) -> Move<'a> {
        let from = Some(std::mem::replace(&mut self.boundary, to));
        Move { from, crossed }
    }

    /// Moves the boundary forward, from the start if there is none.
    fn fill<'a>(&mut self, field: &Field<'a, '_, '_>, row_count: usize) -> Move<'a> {
        let (order, count) = (&field.contest.order, field.contest.limit - row_count);
        let last = self.boundary.0.as_ref();
        let place = last.map(|place| &place.sort_key[..]);
        let kept = (self.kept.as_ref()).and_then(|k| k.after(field, place, count));
        let crossed = kept.unwrap_or_else(|| {
            let Some(capacity) = (!self.is_quick).then(|| field.capacity_to_keep()).flatten()
            else {
                self.kept = None;
                let start = last.map_or(Start::First, |place| Start::After(&place.row));
                let left = field.snapshot.budget.left();
                let rows = field.first_rows(order, start, count);
                self.is_quick = left - field.snapshot.budget.left() < count * QUICK_WORK_PER_ROW;
                return rows;
            };
            let rows = field.first_rows(order, Start::First, capacity);
            self.kept = KeptOrder::of(field, &rows, capacity);
            rows.into_iter().skip(row_count).take(count).collect()
        });
        let last = crossed.last().copied().filter(|_| crossed.len() == count);
        self.move_to(field.boundary_at(last), crossed)
    }
}
