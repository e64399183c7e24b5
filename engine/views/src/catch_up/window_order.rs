//! Finds the order in which a live commit would have written the rows that a window of cells gains and loses.
//!
//! Hidden writes can decide whether a commit is read in slices, so that must not show in the order.

use super::Slice;
use crate::deltas::TopicId;
use crate::subscriber_set::{MOVE_WORK_MAX, for_each_row, lacking, turn_for};
use crate::topics::Topics;
use hashbrown::HashMap;
use std::cmp::Reverse;
use worldkeep_query::Key;
use worldkeep_schema::{Offset, TableId};
use worldkeep_search::{Budget, primary_key};

#[derive(Default)]
pub(super) struct WindowOrder {
    /// The last is next.
    unread: Vec<TopicId>,
    /// By shape and primary key.
    places: HashMap<(TableId, Key), usize>,
}

impl WindowOrder {
    /// Takes a connection's sorted topics before and after a commit, and the shapes of its windows.
    pub fn new(topics: &Topics, [old, new]: [&[TopicId]; 2], windows: &[TableId]) -> WindowOrder {
        let removed = lacking(old, new).map(|id| (false, id));
        let moved = removed.chain(lacking(new, old).map(|id| (true, id)));
        let is_cell = |id| (topics.role(id).shape()).is_some_and(|it| windows.contains(&it));
        let mut cells = Vec::from_iter(moved.filter(|it| is_cell(it.1)));
        cells.sort_by_cached_key(|&(is_added, id)| Reverse((is_added, turn_for(topics, id))));
        WindowOrder {
            unread: cells.into_iter().map(|it| it.1).collect(),
            places: HashMap::new(),
        }
    }

    pub fn is_found(&self) -> bool {
        self.unread.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.places.allocation_size()
    }

    /// Reads one cell at the commit's `offset`.
    pub fn step(&mut self, slice: &Slice, offset: Offset, topics: &Topics) {
        let id = self.unread.pop().expect("it is not found yet");
        let shape = topics.role(id).shape().expect("it is watched");
        let (table, budget) = (topics.group_of(id).table(), Budget::new(MOVE_WORK_MAX));
        let world_at = slice.latest.at(offset).spending(&budget);
        let mut rows = Vec::new();
        for_each_row(world_at, topics, id, |row| {
            rows.push(row);
            true
        });
        slice.latest.budget.spend(budget.spent());
        // No live commit makes so large a move.
        if budget.is_exhausted() || self.places.len() + rows.len() > MOVE_WORK_MAX {
            return self.unread.clear();
        }
        for (row, place) in rows.into_iter().zip(self.places.len()..) {
            self.places.insert((shape, primary_key(table, row)), place);
        }
    }

    pub fn place_of(&self, shape: TableId, key: &[u8]) -> Option<usize> {
        self.places.get(&(shape, Key::from_slice(key))).copied()
    }
}
