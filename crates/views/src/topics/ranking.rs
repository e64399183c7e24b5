//! A live `ORDER BY` with `LIMIT`.
//!
//! A ranking holds no rows, only the place of its last one: it has whatever its feeds have up to
//! there. When a commit changes how many that is, the boundary steps along by as many rows, so the
//! cost depends on neither the table's size nor the limit. It steps along an index if there is one
//! in that order, and else along an order that the ranking keeps for itself.

use super::kept_order::KeptOrder;
use crate::deltas::TopicId;
use crate::read::{Place, Snapshot, Start};
use worldkeep_query::{Order, Selection, Table};
use worldkeep_schema::TableId;

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct Contest {
    pub table: TableId,
    /// Sorted and distinct.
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
#[derive(Default)]
pub(crate) struct Standing {
    pub boundary: Boundary,
    kept: Option<KeptOrder>,
}

/// What a ranking is read from.
pub(crate) struct Field<'a, 'b, 't> {
    pub snapshot: Snapshot<'a, 'b>,
    pub contest: &'t Contest,
    pub feeds: &'t [&'t Selection],
    /// How many rows it may keep in order.
    pub room: usize,
}

impl Boundary {
    pub fn admits(&self, table: &Table, order: &Order, row: &[u8]) -> bool {
        (self.0.as_ref()).is_none_or(|last| order.sort_key(table, row) <= last.sort_key)
    }
}

impl<'a> Field<'a, '_, '_> {
    fn table(&self) -> &'a Table {
        self.snapshot.catalog.table(self.contest.table)
    }

    fn first_rows(&self, order: &Order, start: Start, count: usize) -> Vec<&'a [u8]> {
        (self.snapshot).first_rows(self.feeds.iter().copied(), order, start, count)
    }

    fn boundary_at(&self, last: Option<&[u8]>) -> Boundary {
        Boundary(last.map(|row| Place::new(self.table(), &self.contest.order, row)))
    }

    /// `None` if an index has the order, or if there is no room.
    fn capacity_to_keep(&self) -> Option<usize> {
        let (snapshot, contest) = (self.snapshot, self.contest);
        let unindexed = (self.feeds.iter()).filter(|feed| !snapshot.can_step(feed, &contest.order));
        let candidates = unindexed.map(|feed| snapshot.rows_to_pass(&feed.filter));
        let capacity = KeptOrder::capacity_for(contest.limit, candidates.reduce(|a, b| a + b)?);
        (capacity <= self.room).then_some(capacity)
    }
}

impl Standing {
    /// How many rows it may keep in order.
    pub fn capacity(&self) -> usize {
        self.kept.as_ref().map_or(0, KeptOrder::capacity)
    }

    /// Reads a ranking afresh, and returns how many rows it has.
    pub fn open(field: &Field) -> (Standing, usize) {
        let mut standing = Standing::default();
        let row_count = standing.fill(field, 0).len();
        (standing, row_count)
    }

    pub fn rows<'a>(&self, field: &Field<'a, '_, '_>) -> Vec<&'a [u8]> {
        let (contest, source) = (field.contest, (field.snapshot, field.table()));
        (self
            .kept
            .as_ref()
            .and_then(|kept| kept.after(source, None, contest.limit)))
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
    /// Returns the rows that it passed over.
    pub fn settle<'a>(&mut self, field: &Field<'a, '_, '_>, row_count: usize) -> Vec<&'a [u8]> {
        let (limit, last) = (field.contest.limit, self.boundary.0.as_ref());
        let crossed = if row_count > limit {
            let count = row_count - limit + 1;
            let mut crossed = match &self.kept {
                Some(kept) => {
                    let place = last.map(|place| &place.sort_key[..]);
                    kept.back_from((field.snapshot, field.table()), place, count)
                }
                None => {
                    let start = last.map_or(Start::First, |place| Start::At(&place.row));
                    field.first_rows(&field.contest.order.reversed(), start, count)
                }
            };
            self.boundary = field.boundary_at(crossed.pop());
            crossed
        } else if row_count < limit && last.is_some() {
            self.fill(field, row_count)
        } else {
            Vec::new()
        };
        self.kept.iter_mut().for_each(KeptOrder::trim);
        crossed
    }

    /// Moves the boundary forward, from the start if there is none.
    fn fill<'a>(&mut self, field: &Field<'a, '_, '_>, row_count: usize) -> Vec<&'a [u8]> {
        let (order, count) = (&field.contest.order, field.contest.limit - row_count);
        let (last, table) = (self.boundary.0.as_ref(), field.table());
        let place = last.map(|place| &place.sort_key[..]);
        let kept =
            (self.kept.as_ref()).and_then(|k| k.after((field.snapshot, table), place, count));
        let crossed = kept.unwrap_or_else(|| {
            let Some(capacity) = field.capacity_to_keep() else {
                self.kept = None;
                let start = last.map_or(Start::First, |place| Start::After(&place.row));
                return field.first_rows(order, start, count);
            };
            let (feeds, rows);
            feeds = field.feeds.iter().copied();
            (self.kept, rows) = KeptOrder::read(field.snapshot, (table, order), feeds, capacity);
            rows.into_iter().skip(row_count).take(count).collect()
        });
        let last = crossed.last().copied().filter(|_| crossed.len() == count);
        self.boundary = field.boundary_at(last);
        crossed
    }
}
