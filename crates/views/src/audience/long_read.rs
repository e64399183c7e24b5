//! A read that is too long to do at once, and goes on between commits.
//!
//! It subscribes first, as a *shadow* of its viewer that no shard knows. So commits find every row
//! that changes for it, and those are brought up to date at once. Passes over its topics find all
//! the others, a slice at a time. When the last pass ends, what has been gathered is exact at that
//! offset, and the viewer takes over its shadow's queries.

use super::matching::Matched;
use super::overlaps::Overlaps;
use super::shift::{HiddenTables, for_each_row};
use super::{
    Audience, Request, Rows, Shapes, TopicIds, Watcher, WatcherId, at_most, held, lacking,
};
use crate::budget::{Budget, work};
use crate::deltas::TopicId;
use crate::gathered::Gathered;
use crate::read::{Pass, Snapshot};
use crate::topics::{GroupId, Subject, Topics};
use crate::{Deltas, Eviction, Viewer};
use hashbrown::HashMap;
use worldkeep_protocol::QueryError;
use worldkeep_query::{Meter, Order, too_large};
use worldkeep_schema::TableId;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_state::Change;

/// Gathering a row takes this many times as long as reading it. It only makes slices shorter.
const GATHERED_ROW_WORK: usize = 5;
/// A step takes so small a part of a slice from an index, since its rows may cost more than one each.
const STEPS_PER_SLICE: usize = 64;
/// A read whose view moves by more than this small a part of what a move may take begins again.
const FOLDS_PER_MOVE: usize = 4;
/// Marks the shard of a shadow.
const SHADOW: u16 = 1 << 15;

pub(crate) struct LongRead {
    viewer: Viewer,
    rows: Rows,
    shapes: Shapes,
    hidden: HiddenTables,
    /// Set for a one-off query, which gathers bare rows where the others gather operations.
    answer: Option<Answer>,
    /// `None` until the first slice, so that commits need do nothing for a read that waits.
    progress: Option<Progress>,
    /// It cannot be finished, and its request must begin again.
    is_void: bool,
    /// Unless it has this, which beginning again would only repeat.
    refusal: Option<QueryError>,
}

pub(crate) struct ReadRows {
    pub bytes: Vec<u8>,
    pub count: usize,
    pub shapes: Shapes,
}

struct Answer {
    order: Option<Order>,
    limit: usize,
}

#[derive(Default)]
struct Progress {
    /// The topics whose rows the viewer has, and those whose rows it is to have. Both are sorted.
    old: TopicIds,
    new: TopicIds,
    /// Of `old` and of `new`.
    overlaps: HashMap<TableId, [Overlaps; 2]>,
    /// The topics in only one of them that are yet to be read. The last is being read.
    unread: Vec<TopicId>,
    pass: Option<(TopicId, Pass, u32)>,
    gathered: Gathered,
    /// How many rows are kept, and the key past which they no longer are.
    capacity: usize,
    horizon: Option<Vec<u8>>,
    key: Vec<u8>,
    value: Vec<u8>,
}

pub(super) fn shadow_of(viewer: Viewer) -> Viewer {
    Viewer {
        shard: viewer.shard | SHADOW,
        ..viewer
    }
}

pub(super) fn is_shadow(viewer: Viewer) -> bool {
    viewer.shard & SHADOW != 0
}

/// A `LIMIT` may gather more rows than it sends.
fn bytes_max(answer: Option<&Answer>) -> usize {
    SNAPSHOT_BYTES_MAX << usize::from(answer.is_some_and(|answer| answer.limit < usize::MAX))
}

impl Answer {
    fn ranked(&self) -> Option<&Order> {
        (self.order.as_ref()).filter(|_| self.limit < usize::MAX)
    }
}

impl Progress {
    fn start(&mut self, capacity: usize) {
        self.unread = difference(&self.old, &self.new);
        (self.gathered, self.pass) = Default::default();
        (self.capacity, self.horizon) = (capacity, None);
    }

    /// Gathers a row that is on these sides of the change, or forgets it.
    fn set(
        &mut self,
        (snapshot, topics, answer): (Snapshot, &Topics, Option<&Answer>),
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

    /// The same for a row of `topic`, whichever sides that is on.
    fn judge(
        &mut self,
        context: (Snapshot, &Topics, Option<&Answer>),
        (topic, row): (TopicId, &[u8]),
    ) {
        let (snapshot, topics, _) = context;
        let group = topics[topic].group;
        let table = snapshot.catalog.table(topics[group].form.table);
        let sets = [&self.old, &self.new];
        let overlaps = (self.overlaps.entry(table.id())).or_insert_with(|| {
            sets.map(|set| Overlaps::new(topics, table.id(), set.iter().copied()))
        });
        let sides = [0, 1].map(|side| {
            let has = |topic| sets[side].binary_search(&topic).is_ok();
            has(topic)
                || !overlaps[side].are_all_in(group)
                    && overlaps[side].any(snapshot, topics, (table, row, group), has)
        });
        self.set(context, (group, row), sides);
    }

    /// Reads a few rows of the last unread topic, and returns how many.
    fn step(
        &mut self,
        (snapshot, answer): (Snapshot, Option<&Answer>),
        topics: &mut Topics,
        (meter, step_rows): (Meter, usize),
    ) -> usize {
        let topic = *self.unread.last().expect("a topic to read");
        let (mut rows, order) = (Vec::new(), answer.and_then(Answer::ranked));
        let count_before = self.gathered.len();
        let mut pass = self.pass.take().filter(|(id, ..)| *id == topic);
        let has_more = snapshot.on(meter, |apart| {
            let has_more = match &topics[topic].subject {
                Subject::Ranking(_) => {
                    for_each_row(apart, topics, topic, |row| {
                        rows.push(row);
                        true
                    });
                    false
                }
                Subject::Selection(selection) => {
                    let first = order.map(|order| (order, self.capacity));
                    let (_, pass, count) =
                        pass.get_or_insert_with(|| (topic, Pass::new(apart, selection, first), 0));
                    let has_more = pass.step(apart, selection, (step_rows, &mut rows));
                    *count += rows.len() as u32;
                    has_more
                }
            };
            (rows.iter()).for_each(|row| self.judge((apart, topics, answer), (topic, row)));
            has_more
        });
        let is_sorted = answer.is_some_and(|answer| answer.order.is_some());
        let price = usize::from(meter != Meter::Open) + usize::from(is_sorted) * work::SORTED_ROW;
        (snapshot.budget).spend(price * self.gathered.len().saturating_sub(count_before));
        if has_more {
            self.pass = pass;
            return rows.len();
        }
        self.unread.pop();
        match (pass, order) {
            (Some((_, pass, _)), Some(order)) => {
                let table = snapshot.catalog.table(topics.group_of(topic).form.table);
                if let Some(last) = pass.stopped_after() {
                    self.lower_horizon(order.sort_key(table, last));
                }
            }
            // Commits meanwhile leave it a little off, which a limit can bear.
            (Some((.., count)), None) => _ = topics[topic].row_count.get_or_insert(count),
            (None, _) => {}
        }
        rows.len()
    }
}

impl Audience {
    /// Binds the request's queries, and leaves reading their rows for [`Audience::read_slice`].
    pub fn begin_read(&mut self, snapshot: Snapshot, request: Request) -> Result<(), QueryError> {
        let (viewer, rows) = (request.viewer, request.rows);
        let is_one_off = request.set.iter().any(|query| query.is_one_off);
        let begun = self.plan_change(snapshot, request).map(|mut change| {
            snapshot.budget.prepay(0, change.shift.hidden.covered());
            change.watcher.viewer = shadow_of(viewer);
            let answer = is_one_off.then(|| {
                let plan = &change.watcher.subscriptions[0].prepared.plan;
                let (limit, by_key) = change.limit.take().unzip();
                // Neither which rows come nor their order may show where rows are stored.
                let order = (plan.order().cloned()).or(by_key.filter(|_| plan.hides_rows()));
                let limit = limit.unwrap_or(usize::MAX);
                Answer { order, limit }
            });
            self.install(change.watcher, &mut Deltas::default());
            let read = LongRead {
                viewer,
                rows,
                shapes: change.shapes,
                hidden: change.shift.hidden,
                answer,
                progress: None,
                is_void: false,
                refusal: None,
            };
            self.reads.insert(viewer, read);
        });
        self.topics.sweep();
        begun
    }

    /// None can go on after the schema has changed.
    pub fn void_reads(&mut self) {
        self.reads.values_mut().for_each(|read| read.is_void = true);
    }

    /// Reads about `work` rows. Returns whether the read is ready for [`Audience::finish_read`].
    pub fn read_slice(&mut self, snapshot: Snapshot, viewer: Viewer, work: usize) -> bool {
        let mut read = self.reads.remove(&viewer).expect("a read that was begun");
        let is_ready = read.is_void || self.read_on(snapshot, &mut read, work);
        self.reads.insert(viewer, read);
        is_ready
    }

    fn read_on(&mut self, snapshot: Snapshot, read: &mut LongRead, work: usize) -> bool {
        let (answer, budget) = (read.answer.as_ref(), snapshot.budget);
        let limit = answer.map_or(usize::MAX, |answer| answer.limit);
        let is_ranked = answer.is_some_and(|answer| answer.ranked().is_some());
        if read.progress.is_none() {
            let mut progress = Progress::default();
            [progress.old, progress.new] = self.topics_of(read);
            // A `LIMIT` keeps some more rows, in case others leave before the end.
            progress.start(match is_ranked {
                true => limit + limit / 8 + work.div_ceil(STEPS_PER_SLICE),
                false => usize::MAX,
            });
            read.progress = Some(progress);
            self.started_reads.push(read.viewer);
        }
        let progress = read.progress.as_mut().expect("just started");
        let (until, mut uncounted) = (budget.spent() + work, 0);
        loop {
            let count = progress.gathered.len();
            // Work on hidden rows, and in commits, has other budgets than this.
            if answer.is_some()
                && progress.gathered.key_bytes() / work::BYTES_PER_ROW > budget.limit()
            {
                budget.exhaust();
            }
            if budget.is_exhausted()
                || progress.gathered.bytes() > bytes_max(answer)
                || count >= limit && (!is_ranked || limit == 0)
            {
                return true;
            }
            let Some(&topic) = progress.unread.last() else {
                if progress.horizon.is_none() || count >= limit {
                    return true;
                }
                progress.start(progress.capacity.saturating_mul(2));
                continue;
            };
            if budget.spent() + uncounted >= until {
                return false;
            }
            let meter = read.hidden.meter(self.topics.group_of(topic).form.table);
            let rows = progress.step(
                (snapshot, answer),
                &mut self.topics,
                (meter, work.div_ceil(STEPS_PER_SLICE)),
            );
            uncounted += 1 + rows * GATHERED_ROW_WORK;
        }
    }

    /// Takes a read that is ready, with no commit since. `None` if its request must begin again.
    pub fn finish_read(
        &mut self,
        snapshot: Snapshot,
        viewer: Viewer,
        deltas: &mut Deltas,
    ) -> Option<Result<ReadRows, QueryError>> {
        let read = self.reads.remove(&viewer).expect("a read that was begun");
        if read.is_void {
            self.abandon_read(viewer);
            return read.refusal.map(Err);
        }
        let mut watcher = self.watcher(shadow_of(viewer)).expect("its shadow").clone();
        let Progress { gathered, new, .. } = read.progress.expect("a read that is ready");
        let limit = read
            .answer
            .as_ref()
            .map_or(usize::MAX, |answer| answer.limit);
        let count = gathered.len().min(limit);
        let finished = snapshot.budget.check().and_then(|()| {
            if gathered.bytes() > bytes_max(read.answer.as_ref()) {
                at_most(gathered.bytes(), SNAPSHOT_BYTES_MAX, "bytes at once")?;
            }
            let bytes = gathered.into_bytes(count);
            snapshot.budget.spend(bytes.len() / work::BYTES_PER_ROW);
            snapshot.budget.check()?;
            let watched = if read.answer.is_some() { &[] } else { &new[..] };
            self.check_size(watcher.principal, watched, bytes.len())?;
            let shapes = read.shapes;
            Ok(ReadRows {
                bytes,
                count,
                shapes,
            })
        });
        if finished.is_ok() && read.rows != Rows::Try {
            watcher.viewer = viewer;
            self.install(watcher, deltas);
        }
        self.abandon_read(viewer);
        Some(finished)
    }

    pub fn abandon_read(&mut self, viewer: Viewer) {
        self.reads.remove(&viewer);
        self.started_reads.retain(|other| *other != viewer);
        self.remove(shadow_of(viewer), &mut Deltas::default());
    }

    /// Call for each watcher that is evicted.
    pub(super) fn void_read_of(&mut self, evicted: Viewer, eviction: &Eviction) {
        let shard = evicted.shard & !SHADOW;
        if let Some(read) = self.reads.get_mut(&Viewer { shard, ..evicted }) {
            read.is_void |= is_shadow(evicted) || read.rows == Rows::Send;
            // A subscription is refused by its player's bar, and may yet find a quiet moment.
            if is_shadow(evicted)
                && read.answer.is_some()
                && matches!(eviction, Eviction::Overdrawn)
            {
                read.refusal = Some(too_large(
                    "the query's rows change at too great a cost while they are read",
                ));
            }
        }
    }

    fn topics_of(&self, read: &LongRead) -> [TopicIds; 2] {
        let held_by = |viewer| self.watcher(viewer).map(|w| held(&w.subscriptions));
        let old = held_by(read.viewer).filter(|_| read.rows == Rows::Send);
        let new = held_by(shadow_of(read.viewer)).expect("its shadow");
        [
            self.staying(&old.unwrap_or_default(), &read.shapes),
            self.watched(&new).collect(),
        ]
    }

    /// Brings what each read has gathered up to date with a commit, in which `shifted` moved.
    #[cold]
    pub(super) fn fold_into_reads<'a>(
        &mut self,
        (after, matching): (Snapshot<'a, '_>, &Matched<'a>),
        changes: impl Iterator<Item = Change<'a>> + Clone,
        shifted: impl Iterator<Item = WatcherId> + Clone,
    ) {
        for viewer in self.started_reads.clone() {
            let mut read = self.reads.remove(&viewer).expect("a read that was begun");
            let ids =
                [viewer, shadow_of(viewer)].map(|viewer| self.by_viewer.get(&viewer).copied());
            if !read.is_void {
                let has_moved = shifted.clone().any(|id| ids.contains(&Some(id)));
                let moved_to = has_moved.then(|| self.topics_of(&read));
                let budget = Budget::with(self.limits.commit_work_max / FOLDS_PER_MOVE, None);
                let context = (after.spending(&budget), &self.topics, read.answer.as_ref());
                let progress = read.progress.as_mut().expect("a read that has started");
                progress.fold(context, matching, moved_to);
                if let Some((topic, pass, _)) = &mut progress.pass {
                    let selection = self.topics[*topic].selection();
                    (changes.clone())
                        .for_each(|it| pass.note_change(after.catalog, selection, &it));
                }
                read.is_void = budget.is_exhausted();
                self.work += budget.spent();
                if let Some(payer) = self.watcher(shadow_of(viewer)).and_then(Watcher::payer) {
                    self.accounts.charge(payer, budget.spent());
                }
            }
            self.reads.insert(viewer, read);
        }
    }
}

impl Progress {
    fn fold(
        &mut self,
        context: (Snapshot, &Topics, Option<&Answer>),
        matching: &Matched,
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
            self.pass.take_if(|(topic, ..)| !is_unmoved(topic));
        }
        for hits in matching.hits.chunk_by(|left, right| left.row == right.row) {
            let change = &matching.rows[hits[0].row as usize];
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
            let sides = [&old, &new].map(|hits| hits.iter().any(|hit| hit.sides.after()));
            for (row, sides) in [(change.old, [false; 2]), (change.new, sides)] {
                row.inspect(|row| self.set(context, (hit.group, row), sides));
            }
        }
        for topic in moved {
            for_each_row(snapshot, topics, topic, |row| {
                self.judge(context, (topic, row));
                snapshot.budget.spend(GATHERED_ROW_WORK)
            });
        }
    }
}

/// The topics that only one of two sorted sets has.
fn difference(these: &[TopicId], those: &[TopicId]) -> Vec<TopicId> {
    lacking(these, those).chain(lacking(those, these)).collect()
}
