//! Moves a view whose queries are windows of cells, which is how most views move.
//!
//! Binding them again would make and compare all the connection's topics. This touches only the cells that
//! come and go. They are as many and of the same groups, so the connection's limits and loads stay as they are.

use super::commit::ReboundQueries;
use super::view_move::ViewMove;
use super::{SubscriberId, SubscriberSet, TopicIds};
use crate::Deltas;
use crate::deltas::TopicId;
use crate::topics::{Role, sole_code};
use smallvec::SmallVec;
use worldkeep_query::{Selection, Window};
use worldkeep_search::{WorldAt, work};
use worldkeep_store::SlotId;

/// One that comes or goes.
pub(super) struct Cell {
    /// The position of its query.
    query: usize,
    is_added: bool,
    role: Role,
    selection: Selection,
}

impl SubscriberSet {
    /// For a subscriber of which only this `anchor` has changed. `None` if it must be bound again, and then
    /// nothing has changed.
    #[inline]
    pub(super) fn slide(
        &mut self,
        after: WorldAt,
        (id, anchor): (SubscriberId, TopicId),
        deltas: &mut Deltas,
    ) -> Option<(ViewMove, ReboundQueries)> {
        let windows = self.find_cells(after, (id, anchor))?;
        (self.cells.iter()).for_each(|it| self.topics.foresee(it.role, &it.selection));
        let subscriber = &mut self.subscribers[SlotId(id)];
        let (mut old, mut new) = (TopicIds::new(), TopicIds::new());
        let mut turns = SmallVec::new();
        for (turn, cell) in (0..).zip(self.cells.drain(..)) {
            let topic = self.topics.selection(after, cell.role, cell.selection);
            turns.push((topic, turn));
            let query = &mut subscriber.subscriptions[cell.query];
            (self.topics).count_hold(
                topic,
                query.follows_hidden && query.prepared.is_personal,
                if cell.is_added { 1 } else { -1 },
            );
            let held = &mut query.topics;
            match (held.binary_search(&topic), cell.is_added) {
                (Err(place), true) => {
                    held.insert(place, topic);
                    new.push(topic);
                }
                (Ok(place), false) => old.push(held.remove(place)),
                _ => unreachable!("it holds the cells of its window"),
            }
        }
        old.sort_unstable();
        new.sort_unstable();
        turns.sort_unstable();
        new.iter().for_each(|&topic| self.topics.hold(topic, id));
        old.iter().for_each(|&topic| self.topics.release(topic, id));
        after
            .budget
            .spend((old.len() + new.len()) * work::HELD_TOPIC);
        deltas.rewatch(
            subscriber.connection,
            old.iter().copied(),
            new.iter().copied(),
        );
        let movers = windows.iter().map(|it| it.0).collect();
        for (query, window) in windows {
            subscriber.subscriptions[query].window = Some(window);
        }
        Some((
            ViewMove {
                old,
                new,
                turns,
                has_all: false,
            },
            movers,
        ))
    }

    /// Fills `cells`, and returns each query's new window.
    #[inline]
    fn find_cells(
        &mut self,
        after: WorldAt,
        (id, anchor): (SubscriberId, TopicId),
    ) -> Option<SmallVec<[(usize, Window); 4]>> {
        let queries = &self.subscribers[SlotId(id)].subscriptions;
        let (mut windows, mut followed) = (SmallVec::new(), None);
        self.cells.clear();
        for (query, it) in queries
            .iter()
            .enumerate()
            .filter(|it| it.1.topics.contains(&anchor))
        {
            let (old, plan) = (it.window.as_ref()?, &it.prepared.plan);
            // Another query in its shape may have some of the same rows.
            (queries
                .iter()
                .filter(|other| other.shape_id() == it.shape_id())
                .count()
                == 1)
                .then_some(())?;
            if followed.is_none() {
                let filter = &self.topics[anchor].selection().filter;
                followed = Some((
                    after.catalog.table(filter.table),
                    after.scan(filter).next()?,
                ));
            }
            let (table, role) = (after.catalog.table(plan.table()), it.role());
            let new = old.around(table, followed?)?;
            for (window, other, is_added) in [(old, &new, false), (&new, old, true)] {
                window.cells_outside(other, table, &mut self.key, |filter| {
                    self.cells.push(Cell {
                        query,
                        is_added,
                        role,
                        selection: filter.into(),
                    })
                });
            }
            windows.push((query, new));
        }
        self.cells
            .iter()
            .all(|it| sole_code(&it.selection).is_some())
            .then_some(windows)
    }
}
