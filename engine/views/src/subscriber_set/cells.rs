//! The rows of the cells that a view gains or loses.
//!
//! A *cell* is a topic of the public rows that have some values. Where a connection gets nothing but cells of
//! one group in a shape, and no rule has a say in them, their rows come cell by cell, and by key within each.
//! That order shows nothing hidden, and it is the same whether they are copied from a cell table or read.

use super::op_order::OwnOps;
use super::subscription::distinct;
use super::{Subscriber, for_each_row};
use crate::delta_router::rank_of;
use crate::deltas::TopicId;
use crate::topics::Topics;
use smallvec::SmallVec;
use worldkeep_query::Table;
use worldkeep_schema::TableId;
use worldkeep_search::{WorldAt, primary_key, work};
use worldkeep_state::Rows;

/// Sorted.
pub(crate) type CellShapes = SmallVec<[TableId; 4]>;

/// One that comes or goes.
pub(super) struct MovedCell<'a, 't> {
    pub topic: TopicId,
    pub is_added: bool,
    /// Its stored rows, if they have been looked up already.
    pub found: Option<Rows<'a>>,
    /// Whether the commit has written any of its rows, and all that it has written to that table, sorted.
    pub is_touched: bool,
    pub written: &'t [(TableId, &'t [u8])],
}

/// The shapes whose rows come cell by cell, when a connection goes from some queries and topics to others.
pub(crate) fn cell_shapes<'s>(
    topics: &Topics,
    subscribers: impl IntoIterator<Item = &'s Subscriber>,
    [old, new]: [&[TopicId]; 2],
) -> CellShapes {
    let mut groups = SmallVec::<[_; 16]>::new();
    for &id in old.iter().chain(new) {
        let group = (topics.role(id).shape(), Some(topics[id].group));
        groups.extend((!groups.iter().rev().take(16).any(|it| *it == group)).then_some(group));
    }
    let queries = subscribers.into_iter().flat_map(|it| &it.subscriptions);
    let ruled = queries.filter(|it| it.prepared.plan.has_rules());
    groups.extend(ruled.map(|it| (Some(it.shape_id()), None)));
    let groups = distinct(groups);
    let shapes = groups.chunk_by(|left, right| left.0 == right.0);
    let of_cells = shapes.filter_map(|groups| match *groups {
        [(shape, Some(group))] if topics[group].has_cells() => shape,
        _ => None,
    });
    of_cells.collect()
}

impl<'a> MovedCell<'a, '_> {
    /// Leaves out the rows that the commit has written. It gives up once `out` has more than `bytes_max`.
    #[inline]
    pub fn write(
        self,
        world_at: WorldAt<'a, '_>,
        topics: &mut Topics,
        (out, bytes_max): (&mut OwnOps, usize),
    ) {
        if !self.copy(topics, out) {
            self.read(world_at, topics, (out, bytes_max));
        }
    }

    #[inline]
    fn copy(&self, topics: &Topics, out: &mut OwnOps) -> bool {
        let table = topics.cell_table(self.topic, self.is_added);
        let table = table.filter(|_| !self.is_touched);
        let shape = || topics.group_of(self.topic).encoder().output().shape;
        table
            .map(|it| out.copy_cell(it, self.is_added, shape))
            .is_some()
    }

    fn read(
        mut self,
        world_at: WorldAt<'a, '_>,
        topics: &mut Topics,
        (out, bytes_max): (&mut OwnOps, usize),
    ) {
        let (mut rows, budget) = (SmallVec::<[&[u8]; 64]>::new(), world_at.budget);
        match self
            .found
            .take()
            .filter(|_| world_at.offset == world_at.world.offset())
        {
            Some(found) if budget.spend(work::LOOKUP + found.size_hint().0) => rows.extend(found),
            Some(_) => {}
            None => for_each_row(world_at, topics, self.topic, |row| {
                rows.push(row);
                true
            }),
        }
        if budget.is_exhausted() {
            return;
        }
        let table = world_at
            .catalog
            .table(topics.group_of(self.topic).form.table);
        sort_by_key(table, &mut rows);
        topics.set_row_count(self.topic, rows.len() as u32);
        // One that nobody holds any more is about to be dropped.
        if self.is_added || topics[self.topic].holders > 0 {
            topics.open_table(self.topic, &rows);
        }
        if self.copy(topics, out) {
            return;
        }
        let encoder = topics.group_of(self.topic).encoder();
        let is_written = |row: &[u8]| self.written.binary_search_by(|it| it.1.cmp(row)).is_ok();
        for row in rows
            .into_iter()
            .filter(|row| !(self.is_touched && is_written(row)))
        {
            match self.is_added {
                true => encoder.write_insert(table, row, out.bytes),
                false => encoder.write_delete(table, row, out.bytes),
            }
            if out.len() > bytes_max {
                break;
            }
        }
    }
}

fn sort_by_key(table: &Table, rows: &mut [&[u8]]) {
    let mut key = Vec::new();
    let ranked = rows
        .iter()
        .map(|&row| (rank_of(table.layout().key(row, &mut key)), row));
    let mut ranked = SmallVec::<[_; 64]>::from_iter(ranked);
    ranked.sort_unstable_by_key(|it| it.0);
    for equals in ranked.chunk_by_mut(|left, right| left.0 == right.0) {
        equals.sort_by_cached_key(|it| primary_key(table, it.1));
    }
    (rows.iter_mut().zip(ranked)).for_each(|(row, it)| *row = it.1);
}
