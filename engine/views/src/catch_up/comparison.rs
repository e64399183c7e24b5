//! Works out the operations between two views, in short steps.
//!
//! It gathers the rows of each by their keys, and then goes through both in that order, which shows
//! nothing of where rows are stored. A topic that has the same rows in both is *steady*, and is read
//! only if it must be counted.

use super::Slice;
use crate::deltas::{Sides, TopicId};
use crate::encoder::Encoder;
use crate::gathered_rows::GatheredRows;
use crate::limits::{KEPT_BYTES_MAX, at_most};
use crate::subscriber_set::{
    OpPlace, Overlaps, Subscriber, SubscriberSet, Subscription, TopicIds, for_each_row,
    request_sort_key, topics_to_count, turn_for,
};
use crate::topics::{Role, Subject, Topics};
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use worldkeep_protocol::{QueryError, QueryId};
use worldkeep_query::{Filter, Table};
use worldkeep_schema::limits::{ROW_BYTES_MAX, SNAPSHOT_BYTES_MAX};
use worldkeep_schema::{Codec, Offset, Principal, TableId};
use worldkeep_search::{Budget, Search, SharedSearch, WorldAt, primary_key, work};

const BEFORE: usize = 0;
const AFTER: usize = 1;
const HEADER_BYTES_MAX: usize = 3;
const EVENTS_PER_STEP: usize = 1024;

pub(super) struct Comparison {
    offsets: [Offset; 2],
    principal: Principal,
    /// By shape.
    tables: BTreeMap<TableId, ComparedTable>,
    /// Sorted. The second view's topics on events count as such.
    steady: TopicIds,
    /// The last is under way.
    unread: Vec<Unread>,
    /// Its search, if that is too long for a step, and how many more rows it may give.
    search: Option<(SharedSearch, usize)>,
    /// With the connection's columns. A request's are in the order of its operations, and a commit's by shape and key.
    rows: [GatheredRows; 2],
    /// Of the second view, toward the limit on a client's rows.
    counted_rows: usize,
    bytes_by_query: BTreeMap<QueryId, usize>,
    /// The tables of events that are watched, until all of the commit's have been tried.
    event_tables: Vec<TableId>,
    tried_events: usize,
    /// A commit's operations wait here for their order.
    placed: GatheredRows,
    /// For those of a commit's rows that come cell by cell, under the same keys as in `rows`: the turns of their cells.
    turns: GatheredRows,
    ops: Vec<u8>,
}

struct ComparedTable {
    table: TableId,
    encoder: Encoder,
    is_count: bool,
    /// `None` if it has no steady topic.
    steady: Option<Overlaps>,
}

#[derive(Clone, Copy)]
struct Unread {
    side: usize,
    topic: TopicId,
    query: QueryId,
    /// Set if its rows come cell by cell.
    turn: Option<u64>,
    /// The rows that it has given so far, even if other topics have them too.
    row_count: u32,
}

impl Comparison {
    /// From what `subscriber_set` has for the connection, if anything, to what `subscriber` has.
    pub fn new(
        slice: &Slice,
        offsets: [Offset; 2],
        (subscriber_set, subscriber): (&SubscriberSet, &Subscriber),
        touched: &BTreeSet<TopicId>,
    ) -> Comparison {
        let (catalog, topics) = (slice.latest.catalog, &subscriber_set.topics);
        let table_of = |id: TopicId| topics.group_of(id).form.table;
        let is_on_events = |id: TopicId| catalog.table(table_of(id)).holds_events();
        let old = subscriber_set.staying(subscriber, catalog);
        let new = TopicIds::from_iter(subscriber_set.watched(&subscriber.topics()));
        (slice.latest.budget).spend((old.len() + new.len()) * work::HELD_TOPIC);
        let cell_shapes = subscriber_set.cell_shapes_for(subscriber, [&old, &new]);
        let mut steady = new.clone();
        steady.retain(|id| {
            is_on_events(*id) || old.binary_search(id).is_ok() && !touched.contains(id)
        });
        let uncounted =
            topics_to_count(slice.latest, topics, subscriber, slice.limits).unwrap_or_default();
        let is_uncounted = |id: &TopicId| uncounted.binary_search(id).is_ok();
        let mut unread = Vec::new();
        let earlier = (!old.is_empty()).then(|| {
            (
                BEFORE,
                subscriber_set.subscriber(subscriber.connection),
                old,
            )
        });
        for (side, subscriber, ids) in earlier.into_iter().chain([(AFTER, subscriber, new)]) {
            let is_unread = |id: &TopicId| {
                !is_on_events(*id) && steady.binary_search(id).is_err()
                    || side == AFTER && is_uncounted(id)
            };
            let mut ids = BTreeSet::from_iter(ids.into_iter().filter(is_unread));
            for it in &subscriber.subscriptions {
                let own = it.topics.iter().filter(|id| ids.remove(id));
                unread.extend(own.map(|&topic| {
                    Unread {
                        side,
                        topic,
                        query: it.query.id,
                        turn: (cell_shapes.binary_search(&it.shape_id()).ok())
                            .map(|_| turn_for(topics, topic)),
                        row_count: 0,
                    }
                }));
            }
        }
        unread.reverse();
        let mut steady_by_shape = BTreeMap::<_, Vec<TopicId>>::new();
        for &id in &steady {
            steady_by_shape
                .entry(topics.role(id).shape())
                .or_default()
                .push(id);
        }
        let compared = |(shape, query): (TableId, &Subscription)| {
            let (own, table) = (
                steady_by_shape.remove(&Some(shape)),
                query.prepared.plan.table(),
            );
            let steady = own.map(|it| Overlaps::new(topics, shape, it.into_iter()));
            let encoder = query
                .role()
                .encoder(catalog.table(table))
                .expect("it is watched");
            (
                shape,
                ComparedTable {
                    table,
                    encoder,
                    is_count: query.role().is_count(),
                    steady,
                },
            )
        };
        let tables = BTreeMap::from_iter(subscriber.by_shape().into_iter().map(compared));
        let has_events =
            |it: &TableId| offsets[BEFORE] < offsets[AFTER] && catalog.table(*it).holds_events();
        let counted = steady
            .iter()
            .filter(|id| !is_uncounted(id))
            .map(|&id| subscriber_set.counted_rows(subscriber.principal, id));
        Comparison {
            offsets,
            principal: subscriber.principal,
            event_tables: tables
                .values()
                .map(|it| it.table)
                .filter(has_events)
                .collect(),
            tables,
            counted_rows: counted.sum(),
            steady,
            unread,
            search: None,
            rows: Default::default(),
            bytes_by_query: BTreeMap::new(),
            tried_events: 0,
            placed: GatheredRows::default(),
            turns: GatheredRows::default(),
            ops: Vec::new(),
        }
    }

    pub fn held_bytes(&self) -> usize {
        let gathered = self
            .rows
            .iter()
            .chain([&self.placed, &self.turns])
            .map(GatheredRows::held_bytes);
        gathered.sum::<usize>()
            + self.search.as_ref().map_or(0, |it| it.0.bytes())
            + self.ops.capacity()
    }

    pub fn noted_bytes(&self) -> usize {
        self.search.as_ref().map_or(0, |it| it.0.noted_bytes())
    }

    fn is_of_commit(&self) -> bool {
        self.offsets[BEFORE] < self.offsets[AFTER]
    }

    pub fn present_query(&self) -> Option<QueryId> {
        self.unread.last().map(|it| it.query)
    }

    /// Once it has failed: the query that brought most of the bytes, or else those that it did not finish.
    pub fn queries_to_leave_out(&self) -> BTreeSet<QueryId> {
        let total: usize = self.bytes_by_query.values().sum();
        match self.bytes_by_query.iter().max_by_key(|(_, bytes)| **bytes) {
            Some((&id, &bytes)) if 2 * bytes > total || self.unread.is_empty() => [id].into(),
            _ => self.unread.iter().map(|it| it.query).collect(),
        }
    }

    /// Its last step returns the operations.
    pub fn step(
        &mut self,
        slice: &Slice,
        subscriber_set: &mut SubscriberSet,
    ) -> Result<Option<Vec<u8>>, QueryError> {
        if !self.unread.is_empty() {
            if self.read_topic(slice, &subscriber_set.topics) {
                self.count_rows(subscriber_set);
                self.check_size(slice)?;
                self.unread.pop();
            }
        } else if !self.event_tables.is_empty() {
            self.write_events(slice.latest.at(self.offsets[AFTER]), &subscriber_set.topics);
        } else if self.rows.iter().any(|it| it.first().is_some()) {
            if self.ops.is_empty() && !self.is_of_commit() {
                // Growing would copy megabytes in one step.
                let [before, after] = self
                    .rows
                    .each_ref()
                    .map(|it| it.bytes() + it.len() * HEADER_BYTES_MAX);
                self.ops
                    .reserve((before + after).min(2 * SNAPSHOT_BYTES_MAX));
            }
            while self.write_row(slice.latest) && !slice.is_over() {}
        } else if let Some(more) = self.placed.take_first_values() {
            (slice.latest.budget).spend(more.len() / work::BYTES_PER_ROW);
            self.ops.reserve(self.placed.bytes() - self.ops.len());
            self.ops.extend(more);
        } else {
            let ops = std::mem::take(&mut self.ops);
            // A resume may keep thousands of short ones.
            return Ok(Some(if ops.len() <= ROW_BYTES_MAX {
                ops.clone()
            } else {
                ops
            }));
        }
        self.check_size(slice).map(|()| None)
    }

    /// Once the topic that is under way has given all its rows.
    fn count_rows(&mut self, subscriber_set: &mut SubscriberSet) {
        if let Some(&Unread {
            side: AFTER,
            topic,
            row_count,
            ..
        }) = self.unread.last()
        {
            if subscriber_set.topics[topic].ranking().is_none() {
                subscriber_set.topics.set_row_count(topic, row_count);
            }
            self.counted_rows += subscriber_set.counted_rows(self.principal, topic);
        }
    }

    fn check_size(&self, slice: &Slice) -> Result<(), QueryError> {
        let [before, after] = self.rows.each_ref().map(GatheredRows::bytes);
        let sure_bytes = usize::from(!self.unread.is_empty()) * after.saturating_sub(before);
        at_most(
            sure_bytes.max(self.ops.len()).max(self.placed.bytes()),
            SNAPSHOT_BYTES_MAX,
            "bytes at once",
        )?;
        at_most(before.max(after), KEPT_BYTES_MAX, "bytes")?;
        at_most(self.rows[AFTER].len(), slice.limits.rows_max, "rows")?;
        at_most(
            self.counted_rows,
            slice.limits.rows_max_for(self.principal),
            "rows",
        )
    }

    /// Returns whether the topic that is under way has given all its rows.
    fn read_topic(&mut self, slice: &Slice, topics: &Topics) -> bool {
        let &Unread { side, topic, .. } = self.unread.last().expect("one is under way");
        if let (Role::Count(shape), Some(count)) = (topics.role(topic), topics[topic].row_count()) {
            self.rows[side].insert(&shape.0.to_be_bytes(), &count.to_bytes());
            return true;
        }
        let world_at = slice.latest.at(self.offsets[side]);
        let Some((search, left)) = &mut self.search else {
            let (apart, mut rows) = (Budget::new(slice.limits.slice_work() / 2), Vec::new());
            for_each_row(world_at.spending(&apart), topics, topic, |row| {
                rows.push(row);
                apart.spend(row.len() / work::BYTES_PER_ROW)
            });
            world_at.budget.spend(apart.spent());
            match apart.is_exhausted() {
                true => self.search = Some(search_for(topics, topic)),
                false => rows
                    .iter()
                    .for_each(|row| self.add(slice.latest, topics, row)),
            }
            return self.search.is_none();
        };
        let is_done = search.step(world_at, slice.limits.slice_work());
        let (mut rows, mut cost) = (Vec::new(), 0);
        while *left > 0
            && let Some(row) = search.take_row()
        {
            *left -= 1;
            cost += work::GATHERED_ROW + row.len() / work::BYTES_PER_ROW;
            rows.push(row);
            if cost >= slice.limits.slice_work().max(512) {
                break;
            }
        }
        rows.iter()
            .for_each(|row| self.add(slice.latest, topics, row));
        self.search
            .take_if(|_| is_done && rows.is_empty())
            .is_some()
    }

    /// Takes a row of the topic that is under way.
    fn add(&mut self, latest: WorldAt, topics: &Topics, row: &[u8]) {
        let &Unread {
            side,
            topic,
            query,
            turn,
            ..
        } = self.unread.last().expect("one is under way");
        let table = latest.catalog.table(topics.group_of(topic).form.table);
        let shape = topics.role(topic).shape().expect("it is watched");
        self.unread.last_mut().expect("one is under way").row_count += 1;
        if self.is_steady(latest.at(self.offsets[AFTER]), topics, (shape, row)) {
            return;
        }
        // A commit can take a row to another cell, and its two sides must meet.
        let key = request_sort_key(
            shape,
            turn.filter(|_| !self.is_of_commit()),
            &primary_key(table, row),
        );
        if let Some(turn) = turn.filter(|_| self.is_of_commit()) {
            latest.budget.spend(work::GATHERED_ROW);
            self.turns.insert(&key, &turn.to_be_bytes());
        }
        let row = self.tables[&shape].encoder.narrow(table, row);
        (latest.budget).spend(work::GATHERED_ROW + row.len() / work::BYTES_PER_ROW);
        if self.rows[side].insert(&key, &row) {
            *self.bytes_by_query.entry(query).or_default() += row.len();
        }
    }

    /// Whether a steady topic has the row.
    fn is_steady(&self, after: WorldAt, topics: &Topics, (shape, row): (TableId, &[u8])) -> bool {
        let ComparedTable { table, steady, .. } = &self.tables[&shape];
        let found = (after.catalog.table(*table), row, None);
        let is_steady = |id| self.steady.binary_search(&id).is_ok();
        steady
            .as_ref()
            .is_some_and(|it| it.any(after, topics, found, is_steady))
    }

    fn write_events(&mut self, after: WorldAt, topics: &Topics) {
        let (tables, tried) = (std::mem::take(&mut self.event_tables), self.tried_events);
        let events =
            (after.history).changes_to(after.offset, (after.catalog, &tables), after.budget);
        for event in events.skip(tried).take(EVENTS_PER_STEP) {
            self.tried_events += 1;
            if self.is_steady(
                after,
                topics,
                (event.table, event.new.expect("it counts as an insert")),
            ) {
                let (table, encoder) = (
                    after.catalog.table(event.table),
                    &self.tables[&event.table].encoder,
                );
                encoder.write_change(table, &event, Sides::AFTER, &mut self.ops);
                self.place_op(&OpPlace::Event(self.tried_events).sort_key(event.table));
            }
        }
        after.budget.spend(self.tried_events - tried);
        if self.tried_events - tried == EVENTS_PER_STEP {
            self.event_tables = tables;
        }
    }

    /// For the one operation that has just been written.
    fn place_op(&mut self, sort_key: &[u8]) {
        self.placed.insert(sort_key, &self.ops);
        self.ops.clear();
    }

    /// Writes the operation, if any, for the first key that is left. Returns whether there was a key.
    fn write_row(&mut self, latest: WorldAt) -> bool {
        let [old, new] = match self.rows.each_ref().map(GatheredRows::first) {
            [Some(old), Some(new)] => match old.0.cmp(new.0) {
                Ordering::Less => [Some(old), None],
                Ordering::Equal => [Some(old), Some(new)],
                Ordering::Greater => [None, Some(new)],
            },
            one => one,
        };
        let Some((key, row)) = new.or(old) else {
            return false;
        };
        latest.budget.spend(1 + row.len() / work::BYTES_PER_ROW);
        let turn = (self.turns.first().filter(|it| it.0 == key))
            .map(|it| u64::from_be_bytes(it.1.try_into().expect("a turn")));
        turn.inspect(|_| self.turns.pass_first());
        let (shape, key) = (TableId(u16::from_be_bytes([key[0], key[1]])), &key[2..]);
        let ComparedTable {
            table,
            encoder,
            is_count,
            ..
        } = &self.tables[&shape];
        let images = [old, new].map(|it| it.map(|(_, row)| row));
        encoder.write_narrowed(latest.catalog.table(*table), images, &mut self.ops);
        let taken = images.map(|it| it.is_some());
        if self.is_of_commit() && !self.ops.is_empty() {
            latest.budget.spend(work::GATHERED_ROW);
            let place = match is_count {
                true => OpPlace::Count,
                false => place_of_public_write(
                    latest.at(self.offsets[BEFORE]),
                    latest.catalog.table(*table),
                    key,
                )
                .or(turn.map(|it| OpPlace::InCell(taken[AFTER], it, key)))
                .unwrap_or(OpPlace::Keyed(*table, key)),
            };
            self.place_op(&place.sort_key(shape));
        }
        for (rows, _) in self.rows.iter_mut().zip(taken).filter(|it| it.1) {
            rows.pass_first();
        }
        true
    }
}

/// Of the operation for the row with a primary `key`, in the commit after `before`, if that is a public write.
fn place_of_public_write<'k>(before: WorldAt, table: &Table, key: &'k [u8]) -> Option<OpPlace<'k>> {
    let mut place = None;
    if table.is_public() {
        let filter = Filter {
            equal: table.key_columns(),
            key: key.into(),
            ..Filter::all(table.id())
        };
        before.changes(
            (&filter, &[]),
            (before.offset, before.offset.next()),
            |(_, position), [old, new]| {
                if new.or(old).is_some_and(|it| filter.matches(table, it)) {
                    place = Some(match old == new {
                        true => OpPlace::Keyed(table.id(), key),
                        false => OpPlace::PublicWrite(position),
                    });
                }
            },
        );
    }
    place
}

/// With how many of its rows are the topic's. A ranking's is the one that opened it, and so may be shared.
fn search_for(topics: &Topics, topic: TopicId) -> (SharedSearch, usize) {
    let (search, count) = match &topics[topic].subject {
        Subject::Ranking(it) => (topics.search_for(&it.spec), it.spec.limit),
        Subject::Selection(selection) => {
            let (selections, first) = (vec![selection.clone()], None);
            (Search { selections, first }, usize::MAX)
        }
    };
    (SharedSearch::new(search), count)
}
