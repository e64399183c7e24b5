//! Moves a view whose queries are windows of cells, which is how most views move.
//!
//! Binding them again would make and compare all the connection's topics. This touches only the cells that
//! come and go. They are as many and of the same groups, so the connection's limits and loads stay as they are.

use super::commit::ReboundQueries;
use super::view_move::{ViewMove, turn_for_cell};
use super::{Subscriber, SubscriberId, SubscriberSet, Subscription, TopicIds};
use crate::Deltas;
use crate::deltas::TopicId;
use crate::topics::{Role, sole_code};
use smallvec::SmallVec;
use worldkeep_query::{Selection, Window};
use worldkeep_schema::TableId;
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

/// The shapes of those of a connection's queries that can slide.
pub(crate) type Windows = SmallVec<[TableId; 4]>;

/// Another query in its shape may have some of the same rows.
#[inline]
fn is_alone_in_shape(query: &Subscription, all: &[Subscription]) -> bool {
    let alike = all.iter().filter(|it| it.shape_id() == query.shape_id());
    alike.count() == 1
}

impl Subscriber {
    pub fn windows(&self) -> Windows {
        let all = &self.subscriptions;
        let can_slide = |it: &&Subscription| it.window.is_some() && is_alone_in_shape(it, all);
        all.iter()
            .filter(can_slide)
            .map(|it| it.shape_id())
            .collect()
    }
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
        for cell in self.cells.drain(..) {
            let turn = turn_for_cell(cell.role, &cell.selection).expect("its key is all it asks");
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
                windows: Windows::new(),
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
            is_alone_in_shape(it, queries).then_some(())?;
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
