//! Moves a view whose queries are windows of cells, which is how most views move.
//!
//! Binding them again would make and compare all the connection's topics. This touches only the cells that
//! come and go. They are as many and of the same groups, so the connection's limits and loads stay as they are.

use super::commit::ReboundQueries;
use super::view_move::{Moved, turn_for_cell};
use super::{SubscriberId, SubscriberSet, Subscription};
use crate::Deltas;
use crate::deltas::TopicId;
use crate::topics::{Form, TopicGroupId, for_each_short_code, short_code};
use smallvec::SmallVec;
use std::ops::Range;
use worldkeep_query::{Table, Window};
use worldkeep_search::{WorldAt, work};
use worldkeep_state::Change;
use worldkeep_store::{CacheLine, SlotId};

/// One that comes or goes.
#[derive(Clone, Copy)]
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

impl Cell {
    /// Appends those that go and those that come, which have no query or group yet. `None` if a key is long.
    #[inline]
    fn list(
        [old, new]: [&Window; 2],
        table: &Table,
        key: &mut Vec<u8>,
        cells: &mut Vec<Cell>,
    ) -> Option<()> {
        let mut are_short = true;
        for (window, other, is_added) in [(old, new, false), (new, old, true)] {
            window.cells_outside(other, table, key, |key| {
                match short_code([key].into_iter()) {
                    Some(code) => cells.push(Cell {
                        query: 0,
                        is_added,
                        group: TopicGroupId(0),
                        code,
                        key_bytes: key.len() as u8,
                        topic: None,
                    }),
                    None => are_short = false,
                }
            });
        }
        are_short.then_some(())
    }
}

/// Another query in its shape may have some of the same rows.
#[inline]
fn is_alone_in_shape(query: &Subscription, all: &[Subscription]) -> bool {
    let alike = all.iter().filter(|it| it.shape_id() == query.shape_id());
    alike.count() == 1
}

/// Puts the topics that are added in the places of those that go, which come first, and sorts them again.
#[inline]
fn replace_held(held: &mut [TopicId], moved: &[Moved]) {
    let (removed, added) = moved.split_at(moved.len() / 2);
    let place_of = |it: &Moved| held.binary_search(&it.1.1).expect("it holds its window");
    let places = SmallVec::<[usize; 16]>::from_iter(removed.iter().map(place_of));
    (places.iter().zip(added)).for_each(|(&place, it)| held[place] = it.1.1);
    held.sort_unstable();
}

/// Three windows of nine cells fit, even on a diagonal.
type MovedCells = SmallVec<[Moved; 32]>;

/// The new window of each query that moves, with that query's position.
pub(super) type Windows = SmallVec<[(usize, Window); 4]>;

impl SubscriberSet {
    /// Whether a change has a side in any of the cells that have been [found](SubscriberSet::find_cells).
    #[inline]
    pub(super) fn touches_cells(&self, change: &Change) -> bool {
        let mut touches = false;
        for cells in self.cells.chunk_by(|left, right| left.group == right.group) {
            let group = &self.topics[cells[0].group];
            if let Some(columns) = group
                .key_columns
                .filter(|_| group.form.table == change.table)
            {
                for_each_short_code((group.table(), columns), change, |code, _| {
                    touches |= cells.iter().any(|it| it.code == code)
                });
            }
        }
        touches
    }

    /// Has a subscriber hold the cells that have been [found](SubscriberSet::find_cells), and no longer those that go.
    #[inline]
    pub(super) fn slide(
        &mut self,
        after: WorldAt,
        (id, windows): (SubscriberId, Windows),
        deltas: &mut Deltas,
    ) -> (MovedCells, ReboundQueries) {
        // The cells' waits for memory overlap only if all are asked for before any is needed.
        for cell in &mut self.cells {
            cell.topic = self.topics[cell.group].topic_with(cell.code);
            cell.topic.inspect(|&it| self.topics.prefetch(it));
        }
        let subscriber = &mut self.subscribers[SlotId(id)];
        let mut moved = MovedCells::with_capacity(self.cells.len());
        for cells in self.cells.chunk_by(|left, right| left.query == right.query) {
            let query = &mut subscriber.subscriptions[cells[0].query as usize];
            let Form { table, role, .. } = self.topics[cells[0].group].form;
            let shape = role.shape().expect("it is watched");
            let follows_hidden = query.follows_hidden && query.prepared.is_personal;
            for cell in cells {
                let topic = cell.topic.unwrap_or_else(|| {
                    let key = &cell.code.to_le_bytes()[..cell.key_bytes.into()];
                    let window = query.window.as_ref().expect("it slides");
                    (self.topics).selection(after, role, window.cell(table, key).into())
                });
                moved.push((cell.is_added, (turn_for_cell(shape, cell.code), topic)));
                (self.topics).move_cell(topic, follows_hidden, cell.is_added);
            }
            replace_held(&mut query.topics, &moved[moved.len() - cells.len()..]);
        }
        self.cells.clear();
        moved.sort_unstable_by_key(|&(is_added, (turn, topic))| {
            u128::from(is_added) << 96 | u128::from(turn) << 32 | u128::from(topic.0)
        });
        after.budget.spend(moved.len() * work::HELD_TOPIC);
        let (removed, added) = moved.split_at(moved.partition_point(|it| !it.0));
        let [removed, added] = [removed, added].map(|it| it.iter().map(|it| it.1.1));
        deltas.rewatch(subscriber.connection, removed, added);
        let movers = windows.iter().map(|it| it.0).collect();
        for (query, window) in windows {
            subscriber.subscriptions[query].window = Some(window);
        }
        (moved, movers)
    }

    /// For a subscriber of which only this `anchor` has changed, whose one `row` may be known. Fills `cells`.
    /// `None` if the subscriber must be bound again.
    #[inline]
    pub(super) fn find_cells(
        &mut self,
        after: WorldAt,
        (id, anchor): (SubscriberId, TopicId),
        row: Option<&[u8]>,
    ) -> Option<Windows> {
        let queries = &self.subscribers[SlotId(id)].subscriptions;
        for first in queries.iter().map(CacheLine::of) {
            [first, first.next(), first.next().next()]
                .into_iter()
                .for_each(|it| it.prefetch());
        }
        let (mut windows, mut followed) = (Windows::new(), None);
        // A game's windows around one row mostly have the same cells, on several tables.
        let mut last: Option<(&Window, &Table, Range<usize>)> = None;
        self.cells.clear();
        for (query, it) in queries
            .iter()
            .enumerate()
            .filter(|it| it.1.topics.contains(&anchor))
        {
            let (old, plan) = (it.window.as_ref()?, &it.prepared.plan);
            is_alone_in_shape(it, queries).then_some(())?;
            if followed.is_none() {
                let row =
                    row.or_else(|| after.scan(&self.topics[anchor].selection().filter).next());
                followed = Some((self.topics.group_of(anchor).table(), row?));
            }
            let (table, role) = (after.catalog.table(plan.table()), it.role());
            let (new, start) = (old.around(table, followed?)?, self.cells.len());
            let is_as_last = |it: &(&Window, &Table, _)| {
                old.has_keys_of(table, (it.0, it.1))
                    && (windows.last()).is_some_and(|last| new.has_keys_of(table, (&last.1, it.1)))
            };
            match last.filter(is_as_last) {
                Some((.., cells)) => self.cells.extend_from_within(cells),
                None => Cell::list([old, &new], table, &mut self.key, &mut self.cells)?,
            }
            if let Some(first) = self.cells.get(start) {
                let cell = old.cell(
                    table.id(),
                    &first.code.to_le_bytes()[..first.key_bytes.into()],
                );
                let (id, _) = self.topics.by_key(role, &cell.into())?;
                let group = &self.topics[id];
                for cell in &mut self.cells[start..] {
                    (cell.query, cell.group) = (query as u32, id);
                    group.prefetch(cell.code);
                }
            }
            last = Some((old, table, start..self.cells.len()));
            windows.push((query, new));
        }
        Some(windows)
    }
}
