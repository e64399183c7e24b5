//! The rows that enter and leave when a connection's topics change.

use super::cells::{CellShapes, MovedCell};
use super::op_order::OwnOps;
use super::overlaps::Overlaps;
use super::permission_changes::RowsApart;
use super::routing::Hit;
use super::subscription::distinct;
use super::{TopicIds, lacking};
use crate::deltas::TopicId;
use crate::topics::{RankingReader, Subject, Topics, sole_code};
use foldhash::fast::FixedState;
use smallvec::SmallVec;
use std::hash::{BuildHasher, Hash, Hasher};
use worldkeep_schema::TableId;
use worldkeep_search::{WorldAt, conceal_order, work};
use worldkeep_state::Rows;

/// The rows of this many topics are fetched side by side, before any is read.
const PREFETCHED_TOPICS_MAX: usize = 32;

/// The topics whose rows a connection gets, before and after. Both are sorted.
pub(super) struct ViewMove {
    pub old: TopicIds,
    pub new: TopicIds,
    /// When each topic that comes or goes is read. The order of their ids would show which were made. Sorted.
    pub turns: SmallVec<[(TopicId, u64); 20]>,
    /// Otherwise it slides over a public table. It then leaves out the topics that stay, of which none has
    /// a row of those that move.
    pub has_all: bool,
    /// A slide names none, since it moves nothing else.
    pub cell_shapes: CellShapes,
}

/// The rows whose operations a commit has written already. All are sorted.
#[derive(Clone, Copy, Default)]
pub(super) struct Touched<'t> {
    /// By their tables.
    pub written: &'t [(TableId, &'t [u8])],
    /// By the connection's shapes.
    pub unwritten: &'t [(TableId, &'t [u8])],
    /// By topic.
    pub hits: &'t [Hit],
}

/// Whether a topic is added, and its turn.
pub(super) type Moved = (bool, (u64, TopicId));

/// What else may have the rows of a topic that moves.
struct Besides<'a, 'b> {
    overlaps: &'b Overlaps,
    touched: [&'b [(TableId, &'b [u8])]; 2],
    apart: Option<&'b RowsApart<'a>>,
}

impl ViewMove {
    pub fn new(topics: &Topics, old: TopicIds, new: TopicIds, cell_shapes: CellShapes) -> ViewMove {
        let moved = lacking(&old, &new).chain(lacking(&new, &old));
        let turns = distinct(moved.map(|id| (id, turn_for(topics, id))).collect());
        ViewMove {
            old,
            new,
            turns,
            has_all: true,
            cell_shapes,
        }
    }

    pub fn of_slide(moved: &[Moved]) -> ViewMove {
        let topics = |is_added| {
            distinct(
                moved
                    .iter()
                    .filter(|it| it.0 == is_added)
                    .map(|it| it.1.1)
                    .collect(),
            )
        };
        ViewMove {
            old: topics(false),
            new: topics(true),
            turns: distinct(moved.iter().map(|&(_, (turn, id))| (id, turn)).collect()),
            has_all: false,
            cell_shapes: CellShapes::new(),
        }
    }

    #[inline]
    fn turn_of(&self, topic: TopicId) -> (u64, TopicId) {
        let position = self.turns.binary_search_by_key(&topic, |it| it.0);
        (self.turns[position.expect("it moves")].1, topic)
    }

    /// Writes deletes and inserts, and counts the rows of the added topics. It leaves out the rows
    /// of `touched`. Every other row must be in the same topics as it was before,
    /// unless those are `apart`.
    /// It gives up once it has written more than `room` bytes. It returns false, without beginning, if
    /// the budget is sure to run out.
    #[must_use]
    pub fn write_moved_rows<'a>(
        &self,
        world_at: WorldAt<'a, '_>,
        topics: &mut Topics,
        (touched, apart): (Touched, Option<&RowsApart<'a>>),
        (out, room): (&mut OwnOps, usize),
    ) -> bool {
        let bytes_max = out.len() + room;
        let mut known: SmallVec<[(TableId, Overlaps); 4]> = SmallVec::new();
        let removed = lacking(&self.old, &self.new).map(|topic| (false, self.turn_of(topic)));
        let added = lacking(&self.new, &self.old).map(|topic| (true, self.turn_of(topic)));
        let mut moved: SmallVec<[_; PREFETCHED_TOPICS_MAX]> = removed.chain(added).collect();
        if topics.has_counts() {
            moved.retain(|it: &mut Moved| !topics.role(it.1.1).is_count());
        }
        moved.sort_unstable();
        let found = prefetch(world_at, topics, if apart.is_none() { &moved } else { &[] });
        if !may_end(world_at, topics, &moved, &found) {
            return false;
        }
        let mut found = found.into_iter();
        for (added, (turn, topic)) in moved {
            if world_at.budget.is_exhausted() || out.len() > bytes_max {
                break;
            }
            let found = found.next().flatten();
            let table = topics.group_of(topic).form.table;
            let shape = topics.role(topic).shape().expect("it is watched");
            if !self.has_all || self.cell_shapes.binary_search(&shape).is_ok() {
                let cell = MovedCell {
                    topic,
                    is_added: added,
                    found,
                    is_touched: touched
                        .hits
                        .binary_search_by_key(&topic, |it| it.topic)
                        .is_ok(),
                    written: rows_of(touched.written, table),
                };
                cell.write(world_at, topics, (out, bytes_max));
                out.note_cell(shape, (added, turn));
                continue;
            }
            let position = known.iter().position(|(id, _)| *id == shape);
            let position = position.unwrap_or_else(|| {
                let held = self
                    .old
                    .iter()
                    .copied()
                    .chain(lacking(&self.new, &self.old));
                let held = held.filter(|id| apart.is_none_or(|it| !it.by_topic.contains_key(id)));
                // A client with hundreds of lists would otherwise pass all its topics for each, uncounted.
                world_at
                    .budget
                    .spend(usize::from(shape != table) * (self.old.len() + self.new.len()) / 8);
                known.push((shape, Overlaps::new(topics, shape, held)));
                known.len() - 1
            });
            let besides = Besides {
                overlaps: &known[position].1,
                touched: [
                    rows_of(touched.written, table),
                    rows_of(touched.unwritten, shape),
                ],
                apart,
            };
            let buffer_max = out.bytes.len() + (bytes_max - out.len());
            self.write_stored_rows(
                world_at,
                topics,
                (topic, added, found),
                besides,
                (out.bytes, buffer_max),
            );
            out.note(topics.group_of(topic), None);
        }
        true
    }

    /// Reads one topic that is added or removed. If that ends in time, the topic keeps its count.
    fn write_stored_rows<'a>(
        &self,
        world_at: WorldAt<'a, '_>,
        topics: &mut Topics,
        (topic, added, found): (TopicId, bool, Option<Rows<'a>>),
        Besides {
            overlaps,
            touched,
            apart,
        }: Besides<'a, '_>,
        (out, bytes_max): (&mut Vec<u8>, usize),
    ) {
        let group = topics.group_of(topic);
        let (table, encoder) = (world_at.catalog.table(group.form.table), group.encoder());
        let write = |row, out: &mut Vec<u8>| match added {
            true => encoder.write_insert(table, row, out),
            false => encoder.write_delete(table, row, out),
        };
        // Of the topics that move together, the first one that has a row reports it.
        let (moving, staying) = match added {
            true => (&self.new, &self.old),
            false => (&self.old, &self.new),
        };
        let reports = |other: TopicId| {
            staying.binary_search(&other).is_ok()
                || moving.binary_search(&other).is_ok() && self.turn_of(other) < self.turn_of(topic)
        };
        let (alone, own_group) = (apart.is_none() && overlaps.are_none(), topics[topic].group);
        let is_reported = |row| {
            let others = apart.and_then(|it| it.topics_of.get(&(table.id(), row)));
            let reports_here = |&it: &TopicId| topics.role(it) == group.form.role && reports(it);
            others.is_some_and(|it| it.iter().any(reports_here))
                || overlaps.any(world_at, topics, (table, row, Some(own_group)), reports)
        };
        let read = apart.and_then(|it| it.by_topic.get(&topic));
        let conceals = group.is_guarded;
        let mut count = 0;
        let visit = |row: &'a [u8]| {
            count += 1;
            let is_touched = (touched.iter())
                .any(|it| it.binary_search_by(|(_, other)| (*other).cmp(row)).is_ok());
            if !is_touched && (alone || !is_reported(row)) {
                write(row, out);
            }
            out.len() <= bytes_max
        };
        if let Some((rows, _)) = read {
            let mut rows = rows.clone();
            conceal_order(&mut rows);
            rows.into_iter().all(visit);
        } else if conceals {
            let mut rows = SmallVec::<[_; 64]>::new();
            for_each_row(world_at, topics, topic, |row| {
                rows.push(row);
                true
            });
            if !world_at.budget.is_exhausted() {
                conceal_order(&mut rows);
                rows.into_iter().all(visit);
            }
        } else if let Some(mut rows) =
            found.filter(|_| group.search().exact && world_at.offset == world_at.world.offset())
        {
            _ = world_at.budget.spend(work::LOOKUP + rows.size_hint().0) && rows.all(visit);
        } else {
            for_each_row(world_at, topics, topic, visit);
        }
        if world_at.budget.is_exhausted() || out.len() > bytes_max {
            return;
        }
        topics.set_row_count(topic, read.map_or(count, |it| it.1));
    }
}

/// When a topic that comes or goes is read, whether or not it slides.
pub(crate) fn turn_for(topics: &Topics, id: TopicId) -> u64 {
    let (mut hasher, role) = (FixedState::default().build_hasher(), topics.role(id));
    match &topics[id].subject {
        Subject::Selection(selection) => {
            let code = sole_code(selection).filter(|_| selection.filter.guard.is_none());
            match role.shape().zip(code) {
                Some((shape, code)) => return turn_for_cell(shape, code),
                None => selection.hash(&mut hasher),
            }
        }
        Subject::Ranking(it) => {
            (&it.spec.order, it.spec.limit).hash(&mut hasher);
            topics.inputs(&it.spec).for_each(|it| it.hash(&mut hasher));
        }
    }
    role.hash(&mut hasher);
    hasher.finish()
}

/// The cells of one shape stay together.
#[inline]
pub(super) fn turn_for_cell(shape: TableId, code: u64) -> u64 {
    u64::from(shape.0) << 48 | FixedState::default().hash_one(code) >> 16
}

/// False if the budget is sure to run out. `found` is what [`prefetch`] has returned.
#[inline]
pub(super) fn may_end(
    world_at: WorldAt,
    topics: &Topics,
    moved: &[Moved],
    found: &[Option<Rows>],
) -> bool {
    let least_rows = |(position, &(added, (_, id))): (usize, &Moved)| match found.get(position) {
        _ if topics.group_of(id).is_guarded || topics.cell_table(id, added).is_some() => 0,
        Some(Some(rows)) if topics.group_of(id).search().exact => rows.size_hint().0,
        _ if topics[id].ranking().is_some() => 0,
        _ => world_at.least_rows_to_pass(topics[id].selection()),
    };
    moved.iter().enumerate().map(least_rows).sum::<usize>() <= world_at.budget.left()
}

/// Asks for memory in rounds, so that the waits of all the topics overlap. Returns what [`WorldAt::prefetch`] does.
pub(super) fn prefetch<'a>(
    world_at: WorldAt<'a, '_>,
    topics: &Topics,
    moved: &[Moved],
) -> SmallVec<[Option<Rows<'a>>; 20]> {
    if (moved.iter()).all(|&(added, (_, topic))| topics.cell_table(topic, added).is_some()) {
        return SmallVec::new();
    }
    let stored = moved
        .iter()
        .take(PREFETCHED_TOPICS_MAX)
        .map(|&(added, (_, topic))| {
            Some(topic)
                .filter(|_| topics.cell_table(topic, added).is_none())
                .inspect(|_| topics.prefetch_subject(topic))
        });
    let stored = SmallVec::<[_; PREFETCHED_TOPICS_MAX]>::from_iter(stored);
    world_at.prefetch(stored.into_iter().map(|id| match &topics[id?].subject {
        Subject::Selection(selection) => Some(&selection.filter),
        Subject::Ranking(_) => None,
    }))
}

fn rows_of<'t, 'r>(
    touched: &'t [(TableId, &'r [u8])],
    table: TableId,
) -> &'t [(TableId, &'r [u8])] {
    let from = &touched[touched.partition_point(|(other, _)| *other < table)..];
    &from[..from.partition_point(|(other, _)| *other == table)]
}

#[inline]
pub(crate) fn for_each_row<'a>(
    world_at: WorldAt<'a, '_>,
    topics: &Topics,
    topic: TopicId,
    visit: impl FnMut(&'a [u8]) -> bool,
) {
    match &topics[topic].subject {
        Subject::Selection(selection) => {
            if !world_at
                .catalog
                .table(selection.filter.table)
                .holds_events()
            {
                world_at.for_each(selection, visit);
            }
        }
        Subject::Ranking(ranking) => {
            let read = |reader: &RankingReader<'a, '_, '_>| ranking.state.rows(reader);
            let rows = topics.with_ranking_reader(world_at, &ranking.spec, read);
            rows.into_iter().all(visit);
        }
    }
}
