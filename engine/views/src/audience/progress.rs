//! Gathers the rows by which two sets of topics differ, a few at a time, while commits go on.
//!
//! Somebody must hold the topics, so that commits find the rows that change in them.

use super::overlaps::Overlaps;
use super::routing::Hit;
use super::shift::for_each_row;
use super::{TopicIds, lacking};
use crate::deltas::TopicId;
use crate::gathered::Gathered;
use crate::topics::{GroupId, Ranking, Subject, Topics};
use hashbrown::{HashMap, HashSet};
use std::cell::{Cell, RefCell};
use worldkeep_query::{Meter, Order};
use worldkeep_schema::TableId;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_search::{Budget, Pass, Snapshot, work};
use worldkeep_state::Change;

/// Gathering a row takes this many times as long as reading it. It only makes slices shorter.
const GATHERED_ROW_WORK: usize = 5;
/// A step takes so small a part of a slice from an index, since its rows may cost more than one each.
const STEPS_PER_SLICE: usize = 64;

/// Asks for bare rows, rather than for operations.
pub(super) struct Answer {
    pub order: Option<Order>,
    pub limit: usize,
    /// Or only for their primary keys.
    pub keys_only: bool,
}

#[derive(Default)]
pub(super) struct Progress {
    /// The topics whose rows the viewer has, and those whose rows it is to have. Both are sorted.
    old: TopicIds,
    new: TopicIds,
    /// Of `old` and of `new`.
    overlaps: HashMap<TableId, [Overlaps; 2]>,
    /// The topics in only one of them that are yet to be read. The last is being read.
    unread: Vec<TopicId>,
    reading: Option<Reading>,
    /// Rows that were met in a topic, and that there was no time to look for in the others.
    unjudged: Vec<(TopicId, Vec<u8>)>,
    /// The selections that the last of those is known not to be in.
    tried: RefCell<HashSet<TopicId>>,
    pub gathered: Gathered,
    /// How many of the gathered rows have been charged for.
    charged: usize,
    /// How many rows are kept, and the key past which they no longer are.
    capacity: usize,
    horizon: Option<Vec<u8>>,
    key: Vec<u8>,
    value: Vec<u8>,
}

struct Reading {
    topic: TopicId,
    /// The selections that are left: the topic itself, or a ranking's feeds. The last has the pass.
    selections: Vec<TopicId>,
    pass: Option<Pass>,
    count: u32,
}

type Context<'c, 'a, 'b> = (Snapshot<'a, 'b>, &'c Topics, Option<&'c Answer>);

impl Answer {
    fn ranked(&self) -> Option<&Order> {
        (self.order.as_ref()).filter(|_| self.limit < usize::MAX)
    }

    /// A `LIMIT` may gather more rows than it sends.
    pub fn bytes_max(answer: Option<&Answer>) -> usize {
        SNAPSHOT_BYTES_MAX << usize::from(answer.is_some_and(|answer| answer.limit < usize::MAX))
    }
}

impl Progress {
    pub fn new([old, new]: [TopicIds; 2], answer: Option<&Answer>, slice: usize) -> Progress {
        let mut progress = Progress {
            old,
            new,
            ..Progress::default()
        };
        // A `LIMIT` keeps some more rows, in case others leave before the end.
        progress.start(match answer.filter(|it| it.ranked().is_some()) {
            Some(it) => it.limit + it.limit / 8 + slice.div_ceil(STEPS_PER_SLICE),
            None => usize::MAX,
        });
        progress
    }

    /// Also returns the new topics.
    pub fn finish(self) -> (Gathered, TopicIds) {
        (self.gathered, self.new)
    }

    fn start(&mut self, capacity: usize) {
        self.unread = difference(&self.old, &self.new);
        (self.gathered, self.reading) = Default::default();
        (self.capacity, self.horizon) = (capacity, None);
    }

    /// Works for what is `left` of a slice. Returns whether it has all the rows, or too many.
    pub fn read_on(
        &mut self,
        (snapshot, answer): (Snapshot, Option<&Answer>),
        topics: &mut Topics,
        meter_of: impl Fn(TableId) -> Meter,
        (left, slice): (&mut usize, usize),
    ) -> bool {
        let budget = snapshot.budget;
        let limit = answer.map_or(usize::MAX, |answer| answer.limit);
        let is_ranked = answer.is_some_and(|answer| answer.ranked().is_some());
        loop {
            let count = self.gathered.len();
            // Work on hidden rows, and in commits, has other budgets than this.
            if answer.is_some() && self.gathered.key_bytes() / work::BYTES_PER_ROW > budget.limit()
            {
                budget.exhaust();
            }
            if budget.is_exhausted()
                || self.gathered.bytes() > Answer::bytes_max(answer)
                || count >= limit && (!is_ranked || limit == 0)
            {
                return true;
            }
            let unjudged = self.unjudged.last().map(|(topic, _)| topic);
            let Some(&topic) = unjudged.or(self.unread.last()) else {
                if self.horizon.is_none() || count >= limit {
                    return true;
                }
                self.start(self.capacity.saturating_mul(2));
                continue;
            };
            if *left == 0 {
                return false;
            }
            let (meter, before) = (meter_of(topics.group_of(topic).form.table), budget.spent());
            let rows = snapshot.on(meter, |apart| {
                self.step((apart, answer), topics, (meter, slice))
            });
            let grown = self.gathered.len().saturating_sub(count);
            if meter == Meter::Open {
                let is_sorted = answer.is_some_and(|answer| answer.order.is_some());
                budget.spend(usize::from(is_sorted) * work::SORTED_ROW * grown);
            } else {
                // Which spare rows a `LIMIT` meets depends on where rows are stored.
                let due = grown.min(limit - self.charged);
                self.charged += due;
                budget.spend(due);
            }
            let work = budget.spent() - before + 1 + rows * GATHERED_ROW_WORK;
            *left = left.saturating_sub(work);
        }
    }

    /// Gathers a row that is on these sides of the change, or forgets it.
    fn set(
        &mut self,
        (snapshot, topics, answer): Context,
        (group, row): (GroupId, &[u8]),
        [is_old, is_new]: [bool; 2],
    ) {
        let (table, encoder) = (topics[group].form.table, topics[group].encoder());
        let table = snapshot.catalog.table(table);
        self.key.clear();
        match answer.and_then(|answer| answer.order.as_ref()) {
            Some(order) => {
                order.write_sort_key(table, row, &mut self.key);
                snapshot.budget.spend(self.key.len() / work::BYTES_PER_ROW);
            }
            None => {
                self.key.extend(table.id().0.to_be_bytes());
                table.layout().write_key(row, &mut self.key);
            }
        }
        if self.horizon.as_ref().is_some_and(|last| self.key > *last) {
            return;
        }
        self.value.clear();
        match (is_old, is_new, answer) {
            (false, true, Some(it)) if it.keys_only => {
                table.layout().write_key(row, &mut self.value)
            }
            (false, true, Some(_)) => self.value.extend_from_slice(&encoder.narrow(table, row)),
            (false, true, None) => encoder.write_insert(table, row, &mut self.value),
            (true, false, _) => encoder.write_delete(table, row, &mut self.value),
            _ => return self.gathered.set(&self.key, None),
        }
        self.gathered.set(&self.key, Some(&self.value));
        if self.gathered.len() > self.capacity {
            let last = self.gathered.last_key().expect("a row").to_vec();
            self.gathered.set(&last, None);
            self.horizon = self.gathered.last_key().map(<[u8]>::to_vec);
        }
    }

    fn lower_horizon(&mut self, key: Vec<u8>) {
        while let Some(last) = self.gathered.last_key().filter(|last| **last > *key) {
            self.gathered.set(&Vec::from(last), None);
        }
        self.horizon = self.horizon.take().into_iter().chain([key]).min();
    }

    /// The same for a row of `topic`, whichever sides that is on. Returns false if trying other
    /// topics' links took over `work_max`, and it must be called again for that row next.
    fn judge(&mut self, context: Context, (topic, row): (TopicId, &[u8]), work_max: usize) -> bool {
        let (snapshot, topics, _) = context;
        let group = topics[topic].group;
        let table = snapshot.catalog.table(topics[group].form.table);
        let sets = [&self.old, &self.new];
        let overlaps = (self.overlaps.entry(table.id())).or_insert_with(|| {
            sets.map(|set| Overlaps::new(topics, table.id(), set.iter().copied()))
        });
        let (first, is_stopped) = (Cell::new(None), Cell::new(false));
        // A commit that changes the outcome of an earlier try also settles the row.
        let may_try = |other, work: usize| {
            first.set(first.get().or(Some(work)));
            is_stopped.set(first.get().is_some_and(|first| work - first > work_max));
            work_max == usize::MAX || !is_stopped.get() && self.tried.borrow_mut().insert(other)
        };
        let sides = [0, 1].map(|side| {
            let has = |topic| sets[side].binary_search(&topic).is_ok();
            has(topic)
                || !overlaps[side].are_all_in(group)
                    && overlaps[side].any(snapshot, topics, (table, row, group), (has, may_try))
        });
        if is_stopped.get() && sides != [true; 2] {
            return false;
        }
        self.tried.get_mut().clear();
        self.set(context, (group, row), sides);
        true
    }

    /// Judges a row that is left over, or reads a few of the last unread topic. Returns how many.
    fn step(
        &mut self,
        (snapshot, answer): (Snapshot, Option<&Answer>),
        topics: &mut Topics,
        (meter, slice): (Meter, usize),
    ) -> usize {
        if let Some((topic, row)) = self.unjudged.pop() {
            if !self.judge((snapshot, topics, answer), (topic, &row), slice) {
                self.unjudged.push((topic, row));
            }
            return 1;
        }
        let (topic, mut rows) = (*self.unread.last().expect("a topic to read"), Vec::new());
        let reading = self.reading.take().filter(|it| it.topic == topic);
        let mut reading = reading
            .unwrap_or_else(|| Reading::new(snapshot, topics, (topic, meter, slice), &mut rows));
        let order = answer.and_then(Answer::ranked);
        let first = order.map(|order| (order, self.capacity));
        let finished = reading.step(snapshot, topics, first, (meter, slice), &mut rows);
        let (until, mut left) = (snapshot.budget.spent() + slice, &rows[..]);
        while let [row, rest @ ..] = left
            && snapshot.budget.spent() <= until
            && self.judge((snapshot, topics, answer), (topic, row), slice)
        {
            left = rest;
        }
        (self.unjudged).extend(left.iter().rev().map(|row| (topic, row.to_vec())));
        if !reading.selections.is_empty() {
            self.reading = Some(reading);
            return rows.len();
        }
        self.unread.pop();
        match (
            finished.filter(|_| topics[topic].ranking().is_none()),
            order,
        ) {
            (Some(pass), Some(order)) => {
                let table = snapshot.catalog.table(topics.group_of(topic).form.table);
                if let Some(last) = pass.stopped_after() {
                    self.lower_horizon(order.sort_key(table, last));
                }
            }
            // Commits meanwhile leave it a little off, which a limit can bear.
            (Some(_), None) if answer.is_none() => {
                topics[topic].row_count.get_or_insert(reading.count);
            }
            // The count is for the limit on subscriptions, which would evict an answer's shadow.
            _ => {}
        }
        rows.len()
    }

    /// Call with every commit.
    pub fn note_changes<'a>(
        &mut self,
        after: Snapshot,
        topics: &Topics,
        changes: impl Iterator<Item = Change<'a>>,
    ) {
        if let Some(Reading {
            selections,
            pass: Some(pass),
            ..
        }) = &mut self.reading
        {
            let selection = topics[*selections.last().expect("it has a pass")].selection();
            changes.for_each(|it| pass.note_change(after.catalog, selection, &it));
        }
    }

    /// Brings what it has gathered up to date with a commit, in which its topics may have moved.
    pub fn fold(
        &mut self,
        context: Context,
        (rows, hits): (&[Change], &[Hit]),
        moved_to: Option<[TopicIds; 2]>,
    ) {
        let (snapshot, topics, _) = context;
        let mut moved = Vec::new();
        if let Some([old, new]) = moved_to {
            moved = [difference(&self.old, &old), difference(&self.new, &new)].concat();
            moved.sort_unstable();
            (self.old, self.new) = (old, new);
            self.overlaps.clear();
            // Those are read now, since commits will not find the rows of one that is dropped.
            let is_unmoved = |topic: &TopicId| moved.binary_search(topic).is_err();
            self.unread.retain(is_unmoved);
            self.reading.take_if(|it| !is_unmoved(&it.topic));
            self.unjudged.retain(|(topic, _)| is_unmoved(topic));
            self.tried.get_mut().clear();
        }
        for hits in hits.chunk_by(|left, right| left.row == right.row) {
            let change = &rows[hits[0].row as usize];
            let hits_in = |set: &'_ [TopicId]| {
                Vec::from_iter(
                    hits.iter()
                        .filter(|hit| set.binary_search(&hit.topic).is_ok()),
                )
            };
            let [old, new, moved] = [&self.old[..], &self.new, &moved].map(hits_in);
            let any = new.first().or(old.first()).or(moved.first());
            let Some(hit) = any.filter(|_| !snapshot.catalog.table(change.table).holds_events())
            else {
                continue;
            };
            if let Some(at) = self.unjudged.iter().position(|it| {
                Some(&it.1[..]) == change.old && topics.group_of(it.0).form.table == change.table
            }) {
                self.unjudged.remove(at);
                self.tried.get_mut().clear();
            }
            let sides = [&old, &new].map(|hits| hits.iter().any(|hit| hit.sides.after()));
            for (row, sides) in [(change.old, [false; 2]), (change.new, sides)] {
                row.inspect(|row| self.set(context, (hit.group, row), sides));
            }
        }
        for topic in moved {
            for_each_row(snapshot, topics, topic, |row| {
                self.judge(context, (topic, row), usize::MAX);
                snapshot.budget.spend(GATHERED_ROW_WORK)
            });
        }
    }
}

impl Reading {
    /// A ranking is read into `rows` at once, unless hidden rows make that long.
    fn new<'a>(
        snapshot: Snapshot<'a, '_>,
        topics: &Topics,
        (topic, meter, slice): (TopicId, Meter, usize),
        rows: &mut Vec<&'a [u8]>,
    ) -> Reading {
        let mut selections = vec![topic];
        if let Subject::Ranking(ranking) = &topics[topic].subject {
            let apart = Budget::with(slice, None);
            let budget = if meter == Meter::Open {
                snapshot.budget
            } else {
                &apart
            };
            for_each_row(snapshot.spending(budget), topics, topic, |row| {
                rows.push(row);
                true
            });
            snapshot.budget.spend(apart.spent());
            selections.clear();
            if apart.is_exhausted() {
                rows.clear();
                selections.extend(&ranking.contest.feeds);
            }
        }
        Reading {
            topic,
            selections,
            pass: None,
            count: 0,
        }
    }

    /// Replaces `rows` with a few more, if there are any. Returns the pass that this finished.
    fn step<'a>(
        &mut self,
        snapshot: Snapshot<'a, '_>,
        topics: &Topics,
        first: Option<(&Order, usize)>,
        (meter, slice): (Meter, usize),
        rows: &mut Vec<&'a [u8]>,
    ) -> Option<Pass> {
        let selection = topics[*self.selections.last()?].selection();
        let ranking = topics[self.topic].ranking();
        let pass = self.pass.get_or_insert_with(|| match ranking {
            Some(Ranking { contest, .. }) => {
                Pass::uncounted(snapshot, selection, (&contest.order, contest.limit))
            }
            None => Pass::new(snapshot, selection, first),
        });
        // No budget stops a step apart, so it must not try many rows that can each be long.
        let count = match meter != Meter::Open && snapshot.has_crowded_link(selection) {
            true => 1,
            false => slice.div_ceil(STEPS_PER_SLICE),
        };
        let has_more = pass.step(snapshot, selection, (count, rows));
        if let Some(Ranking { contest, standing }) = ranking {
            let (sorted, key) = (
                (snapshot.catalog.table(contest.table), &contest.order),
                &mut Vec::new(),
            );
            let beyond = rows.extract_if(.., |row| !standing.boundary.admits(sorted, row, key));
            beyond.for_each(|row| pass.stop_after(row));
        }
        self.count += rows.len() as u32;
        self.pass
            .take_if(|_| !has_more)
            .inspect(|_| _ = self.selections.pop())
    }
}

/// The topics that only one of two sorted sets has.
fn difference(these: &[TopicId], those: &[TopicId]) -> Vec<TopicId> {
    lacking(these, those).chain(lacking(those, these)).collect()
}
