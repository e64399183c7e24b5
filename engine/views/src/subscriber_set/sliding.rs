//! Moves a view whose queries are windows of cells, which is how most views move.
//!
//! Binding them again would make and compare all the connection's topics. This touches only the cells that
//! come and go. They are as many and of the same groups, so the connection's limits and loads stay as they are.

use super::commit::ReboundQueries;
use super::view_move::{ViewMove, turn_for_cell};
use super::{SubscriberId, SubscriberSet, Subscription, TopicIds};
use crate::Deltas;
use crate::deltas::TopicId;
use crate::topics::{Form, TopicGroupId, short_code};
use smallvec::SmallVec;
use worldkeep_query::Window;
use worldkeep_search::{WorldAt, work};
use worldkeep_store::SlotId;

/// One that comes or goes.
pub(super) struct Cell {
    /// The position of its query.
    query: u32,
    is_added: bool,
    group: TopicGroupId,
    /// Its key is so many of the code's low bytes.
    code: u64,
    key_bytes: u8,
    /// Once it has been looked up, unless it is new.
    topic: Option<TopicId>,
}

/// Another query in its shape may have some of the same rows.
#[inline]
fn is_alone_in_shape(query: &Subscription, all: &[Subscription]) -> bool {
    let alike = all.iter().filter(|it| it.shape_id() == query.shape_id());
    alike.count() == 1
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
        // The cells' waits for memory overlap only if all are asked for before any is needed.
        for cell in &mut self.cells {
            cell.topic = self.topics[cell.group].topic_with(cell.code);
            cell.topic.inspect(|&it| self.topics.prefetch(it));
        }
        let subscriber = &mut self.subscribers[SlotId(id)];
        let (mut old, mut new) = (TopicIds::new(), TopicIds::new());
        let mut turns = SmallVec::new();
        for cell in self.cells.drain(..) {
            let query = &mut subscriber.subscriptions[cell.query as usize];
            let Form { table, role, .. } = self.topics[cell.group].form;
            let topic = cell.topic.unwrap_or_else(|| {
                let key = &cell.code.to_le_bytes()[..cell.key_bytes.into()];
                let window = query.window.as_ref().expect("it slides");
                (self.topics).selection(after, role, window.cell(table, key).into())
            });
            let turn = turn_for_cell(role.shape().expect("it is watched"), cell.code);
            turns.push((topic, turn));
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
                cell_shapes: SmallVec::new(),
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
        let (mut windows, mut followed, mut are_short) = (SmallVec::new(), None, true);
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
            let (new, mut group) = (old.around(table, followed?)?, None);
            for (window, other, is_added) in [(old, &new, false), (&new, old, true)] {
                window.cells_outside(other, table, &mut self.key, |key| {
                    group = group.or_else(|| {
                        Some(
                            self.topics
                                .by_key(role, &old.cell(table.id(), key).into())?
                                .0,
                        )
                    });
                    let Some((group, code)) = group.zip(short_code([key].into_iter())) else {
                        return are_short = false;
                    };
                    self.topics[group].prefetch(code);
                    self.cells.push(Cell {
                        query: query as u32,
                        is_added,
                        group,
                        code,
                        key_bytes: key.len() as u8,
                        topic: None,
                    })
                });
            }
            windows.push((query, new));
        }
        are_short.then_some(windows)
    }
}
