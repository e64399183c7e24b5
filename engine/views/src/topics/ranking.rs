//! A live `ORDER BY` with `LIMIT`.
//!
//! A ranking holds no rows, only the place of its last one: it has whatever its inputs have up to
//! there. When a commit changes how many that is, the boundary steps along by as many rows, so the
//! cost depends on neither the table's size nor the limit. It steps along an index if there is one
//! in that order, and else along an order that the ranking keeps for itself. In the past, each use of
//! an index passes all the later changes to its rows, so there a busy ranking keeps its order too.

use super::kept_order::{KeptOrder, SPARE_ROWS_BOUNDS};
use crate::deltas::TopicId;
use worldkeep_query::{Order, Selection, Table};
use worldkeep_schema::TableId;
use worldkeep_search::{SortPosition, Start, WorldAt};

/// A step along an index takes less work than this for each row.
const QUICK_WORK_PER_ROW: usize = 32;
/// Reading a row and keeping it in order.
const WORK_PER_KEPT_ROW: usize = 8;

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub(crate) struct RankingSpec {
    pub table: TableId,
    /// Distinct, and in the order of binding. That of their ids would depend on what others watch.
    pub inputs: Box<[TopicId]>,
    pub order: Order,
    pub limit: usize,
}

pub(crate) struct Ranking {
    pub spec: RankingSpec,
    pub state: RankingState,
}

/// `None` lies past every row.
#[derive(Clone, Debug, Default)]
pub(crate) struct Boundary(Option<SortPosition>);

/// Where a ranking stands.
#[derive(Clone, Default)]
pub(crate) struct RankingState {
    pub boundary: Boundary,
    kept: Option<KeptOrder>,
    /// Whether its last step forward was short, so that there is no call to keep an order.
    is_quick: bool,
    /// What its searches in the past have taken beyond their rows.
    past_work: usize,
    /// Whether it has read rows to keep, and found their sort keys too long.
    has_long_keys: bool,
}

/// What moving a boundary did.
#[derive(Default)]
pub(crate) struct BoundaryMove<'a> {
    pub from: Option<Boundary>,
    /// The rows that it passed over.
    pub crossed: Vec<&'a [u8]>,
}

/// What a ranking is read from.
pub(crate) struct RankingReader<'a, 'b, 't> {
    pub world_at: WorldAt<'a, 'b>,
    pub spec: &'t RankingSpec,
    pub inputs: &'t [&'t Selection],
    /// How many rows it may keep in order.
    pub room: usize,
    /// Its first rows, if they were found in slices so that it can be opened.
    pub found: Option<&'t [&'a [u8]]>,
}

impl RankingSpec {
    /// Opening one takes at most this many of its first rows beyond its limit.
    pub const SPARE_ROWS_MAX: usize = SPARE_ROWS_BOUNDS.1;
}

impl Boundary {
    /// Its memory in whole kilobytes. Every ranking counts for a shorter one.
    pub fn long_bytes(&self) -> usize {
        (self.0.as_ref()).map_or(0, |it| (it.sort_key.len() + it.row.len()) / 1024 * 1024)
    }

    /// `key` is only lent as a buffer.
    pub fn admits(&self, (table, order): (&Table, &Order), row: &[u8], key: &mut Vec<u8>) -> bool {
        self.0.as_ref().is_none_or(|last| {
            key.clear();
            order.write_sort_key(table, row, key);
            *key <= last.sort_key
        })
    }
}

impl<'a> RankingReader<'a, '_, '_> {
    pub(super) fn table(&self) -> &'a Table {
        self.world_at.catalog.table(self.spec.table)
    }

    fn first_rows(&self, order: &Order, start: Start, count: usize) -> Vec<&'a [u8]> {
        match (self.found, start) {
            (Some(rows), Start::First) => rows[..count.min(rows.len())].to_vec(),
            _ => (self.world_at).first_rows(self.inputs.iter().copied(), order, start, count),
        }
    }

    fn boundary_at(&self, last: Option<&[u8]>) -> Boundary {
        Boundary(last.map(|row| SortPosition::new(self.table(), &self.spec.order, row)))
    }

    fn is_in_the_past(&self) -> bool {
        self.world_at.offset < self.world_at.world.offset()
    }

    /// The same as [`RankingReader::first_rows`], but adds to a [`RankingState::past_work`].
    fn search(
        &self,
        (order, start): (&Order, Start),
        count: usize,
        past_work: &mut usize,
    ) -> Vec<&'a [u8]> {
        let (budget, before) = (self.world_at.budget, self.world_at.budget.spent());
        let rows = self.first_rows(order, start, count);
        if self.is_in_the_past() {
            *past_work += (budget.spent() - before).saturating_sub(count * QUICK_WORK_PER_ROW);
        }
        rows
    }

    /// Those that no index has in its order.
    pub(super) fn unindexed_inputs(&self) -> impl Iterator<Item = &Selection> {
        (self.inputs.iter().copied()).filter(|it| !self.world_at.can_step(it, &self.spec.order))
    }

    /// `None` if an index serves as well, or if there is no room. For the past's sake it keeps rows only
    /// once that has cost as much as they would, and only as many as one step can read.
    fn capacity_to_keep(&self, past_work: usize) -> Option<usize> {
        let (limit, (least, most)) = (self.spec.limit, SPARE_ROWS_BOUNDS);
        let unindexed = (self.unindexed_inputs())
            .map(|it| self.world_at.rows_to_pass(&it.filter, &it.semi_joins))
            .reduce(|a, b| a + b)
            .map(|candidates| KeptOrder::capacity_for(limit, candidates));
        let paid = past_work / WORK_PER_KEPT_ROW;
        let past = (paid >= limit + least && limit <= most).then(|| limit + paid.min(most));
        unindexed.max(past).filter(|&it| it <= self.room)
    }
}

impl RankingState {
    /// How many rows it may keep in order.
    pub fn capacity(&self) -> usize {
        self.kept.as_ref().map_or(0, KeptOrder::capacity)
    }

    pub fn forget_order(&mut self) {
        self.kept = None;
    }

    /// One for the latest offset, which keeps `room` rows in order at most.
    pub fn copy_within(&self, room: usize) -> RankingState {
        let mut copy = self.clone();
        copy.kept
            .take_if(|kept| kept.is_indexed || kept.capacity() > room);
        (copy.past_work, copy.has_long_keys) = (0, false);
        copy
    }

    /// Reads a ranking afresh, and returns how many rows it has.
    pub fn open(reader: &RankingReader) -> (RankingState, usize) {
        let mut state = RankingState::default();
        // That search was too long for a step, as the next would be. It has found the spare rows too.
        if reader.found.is_some() && reader.is_in_the_past() {
            state.past_work = (reader.spec.limit + RankingSpec::SPARE_ROWS_MAX) * WORK_PER_KEPT_ROW;
        }
        let row_count = state.fill(reader, 0).crossed.len();
        // A table that is small now says nothing of later.
        state.is_quick = false;
        (state, row_count)
    }

    pub fn rows<'a>(&self, reader: &RankingReader<'a, '_, '_>) -> Vec<&'a [u8]> {
        let spec = reader.spec;
        (self
            .kept
            .as_ref()
            .and_then(|kept| kept.after(reader, None, spec.limit)))
        .unwrap_or_else(|| reader.first_rows(&spec.order, Start::First, spec.limit))
    }

    /// Takes each changed row as the inputs had it before a commit, and as they have it after.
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
    pub fn settle<'a>(
        &mut self,
        reader: &RankingReader<'a, '_, '_>,
        row_count: usize,
    ) -> BoundaryMove<'a> {
        let limit = reader.spec.limit;
        let moved = if row_count > limit {
            if self.kept.is_none()
                && self.avoidable_work() > 0
                && let Some(capacity) = reader.capacity_to_keep(self.avoidable_work())
                && capacity >= row_count
            {
                let rows = reader.first_rows(&reader.spec.order, Start::First, capacity);
                self.keep(reader, &rows, capacity);
            }
            let (count, last) = (row_count - limit + 1, self.boundary.0.as_ref());
            let mut crossed = match &self.kept {
                Some(kept) => {
                    let place = last.map(|place| &place.sort_key[..]);
                    kept.back_from(reader, place, count)
                }
                None => {
                    let start = last.map_or(Start::First, |place| Start::At(&place.row));
                    reader.search(
                        (&reader.spec.order.reversed(), start),
                        count,
                        &mut self.past_work,
                    )
                }
            };
            let to = reader.boundary_at(crossed.pop());
            self.move_to(to, crossed)
        } else if row_count < limit && self.boundary.0.is_some() {
            self.fill(reader, row_count)
        } else {
            BoundaryMove::default()
        };
        self.kept.iter_mut().for_each(KeptOrder::trim);
        moved
    }

    fn keep(&mut self, reader: &RankingReader, rows: &[&[u8]], capacity: usize) {
        self.kept = KeptOrder::of(reader, rows, capacity);
        self.has_long_keys = self.kept.is_none();
    }

    /// What keeping an order would have saved it in the past.
    fn avoidable_work(&self) -> usize {
        match self.has_long_keys {
            true => 0,
            false => self.past_work,
        }
    }

    fn move_to<'a>(&mut self, to: Boundary, crossed: Vec<&'a [u8]>) -> BoundaryMove<'a> {
        let from = Some(std::mem::replace(&mut self.boundary, to));
        BoundaryMove { from, crossed }
    }

    /// Moves the boundary forward, from the start if there is none.
    fn fill<'a>(
        &mut self,
        reader: &RankingReader<'a, '_, '_>,
        row_count: usize,
    ) -> BoundaryMove<'a> {
        let (order, count) = (&reader.spec.order, reader.spec.limit - row_count);
        let place = self.boundary.0.as_ref().map(|place| &place.sort_key[..]);
        let kept = (self.kept.as_ref()).and_then(|k| k.after(reader, place, count));
        let crossed = kept.unwrap_or_else(|| {
            let Some(capacity) = (!self.is_quick)
                .then(|| reader.capacity_to_keep(self.avoidable_work()))
                .flatten()
            else {
                self.kept = None;
                let last = self.boundary.0.as_ref();
                let start = last.map_or(Start::First, |place| Start::After(&place.row));
                let left = reader.world_at.budget.left();
                let rows = reader.search((order, start), count, &mut self.past_work);
                self.is_quick = left - reader.world_at.budget.left() < count * QUICK_WORK_PER_ROW;
                return rows;
            };
            let rows = reader.search((order, Start::First), capacity, &mut self.past_work);
            self.keep(reader, &rows, capacity);
            rows.into_iter().skip(row_count).take(count).collect()
        });
        let last = crossed.last().copied().filter(|_| crossed.len() == count);
        self.move_to(reader.boundary_at(last), crossed)
    }
}
