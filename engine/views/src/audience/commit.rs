//! One transaction: binds again the viewers whose anchors it changed, and writes the operations.

use super::long_read::is_shadow;
use super::matching::{Matched, Matching, report};
use super::routing::{Hit, Router, merge};
use super::shift::{HiddenTables, Shift};
use super::subscription::distinct;
use super::{Audience, TopicIds, Watcher, WatcherId, held, lacking};
use crate::deltas::{Sides, Span, Step, TopicId};
use crate::meter::Meter;
use crate::topics::{GroupId, Subject, Topics};
use crate::{Deltas, Eviction};
use smallvec::SmallVec;
use worldkeep_query::{Catalog, too_large};
use worldkeep_schema::TableId;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_search::{Budget, HiddenWork, Snapshot, work};
use worldkeep_state::Change;
use worldkeep_store::{CacheLine, SlotId};

/// A commit may always move views for this much work for each row that it writes. So each avatar that
/// it moves takes its own view along, however many they are.
const MOVE_WORK_PER_WRITTEN_ROW: usize = 2048;

type Shifts = Vec<(WatcherId, Shift, Movers)>;
/// The topics that a watcher's queries have left or entered, each with its query's position. There are
/// none if only its permissions changed.
type Movers = SmallVec<[(TopicId, u32); 32]>;
/// Watchers, each with an anchor of its own that changed.
type Disturbed = SmallVec<[(WatcherId, TopicId); 4]>;

impl Audience {
    /// False only if the change cannot matter to any viewer. On one of many edges, most do not.
    #[inline]
    pub fn may_concern(&self, catalog: &Catalog, change: &Change) -> bool {
        let (interest, table) = (
            self.topics.interest(change.table),
            catalog.table(change.table),
        );
        let may_have = |&id: &GroupId| self.topics[id].may_have(table, change);
        let is_followed = |id: &GroupId| self.topics[*id].is_followed_in(change) && may_have(id);
        !interest.linking.is_empty()
            || interest.selecting.iter().any(may_have)
            || interest.anchors.iter().any(is_followed)
    }

    /// `after` is the world that `changes` led to. Its budget is not used: each search, each view and
    /// each ranking that moves has one of its own.
    #[inline]
    pub fn commit<'a>(
        &mut self,
        after: Snapshot<'a, '_>,
        changes: impl Iterator<Item = Change<'a>> + Clone,
        deltas: &mut Deltas,
    ) {
        let mut router = Router::new(after, &self.limits);
        // Binding comes first, so that the topics that it makes are matched with all the others.
        let disturbed = self.disturbed_anchors(&mut router, changes.clone());
        let (mut shifts, mut moves_max) = (Shifts::new(), 0);
        if !disturbed.is_empty() {
            // Once for binding them, and once for their rows.
            moves_max = self.limits.commit_work_max / 2
                + changes.clone().count() * MOVE_WORK_PER_WRITTEN_ROW;
            let until = self.commit_work() + moves_max;
            for anchors in disturbed.chunk_by(|left, right| left.0 == right.0) {
                if self.has_time_for(anchors[0].0, until, deltas) {
                    shifts.extend(self.rebind(after, anchors, deltas));
                    report(&mut router, &mut self.accounts, &mut self.topics);
                }
            }
        }
        let matching = Matching::new(
            &mut router,
            &mut self.accounts,
            std::mem::take(&mut self.hits),
        );
        let mut matched = matching.run(&mut self.topics, changes.clone(), &self.limits);
        self.work += router.searched.get();
        self.tried += router.tried.get();
        let (overgrown, broken) = (self.count(after.catalog, &matched), router.broken.get_mut());
        if overgrown || !broken.is_empty() || !self.accounts.overdrawn().is_empty() {
            self.evict_broken(
                (distinct(std::mem::take(broken)), overgrown),
                &shifts,
                deltas,
            );
        }
        if !router.hidden_readings.get_mut().is_empty() {
            self.delay_holders(router.hidden_readings.take(), deltas);
        }
        let oversized = matched.may_be_oversized(&self.limits).then(|| {
            let moved = shifts.iter().map(|(id, ..)| *id);
            self.evict_oversized((after.catalog, &matched), moved, deltas)
        });
        if !shifts.is_empty() {
            self.write_shifts(
                (after, &matched),
                (&shifts, self.commit_work() + moves_max),
                deltas,
            );
        }
        if !self.started_reads.is_empty() {
            let shifted = shifts.iter().map(|(id, ..)| *id);
            for late in self.fold_into_reads((after, &matched), changes, shifted) {
                self.evict(late, Eviction::Postponed, deltas);
            }
        }
        if let Some(topics) = oversized {
            matched.hits.retain(|hit| !topics.contains(&hit.topic));
        }
        for hits in (matched.hits).chunk_by_mut(|left, right| left.row == right.row) {
            let change = &matched.rows[hits[0].row as usize];
            self.write_shared(after.catalog, change, hits, deltas);
        }
        self.hits = matched.hits;
        self.hits.clear();
        self.topics.sweep();
    }

    /// Leaves behind the views of those whom long searches among hidden rows make late.
    #[cold]
    fn delay_holders(&mut self, readings: Vec<(Meter, usize)>, deltas: &mut Deltas) {
        let late = self.delays.share(&self.accounts, readings);
        if late.is_empty() {
            return;
        }
        let is_late = |payer| late.binary_search(&payer).is_ok();
        for id in self.watchers_with(|it| it.payer().is_some_and(is_late)) {
            self.evict(id, Eviction::Postponed, deltas);
        }
    }

    /// Evicts the watcher if its player is overdrawn or late, or once this commit's moves have taken the
    /// work up to `until`.
    #[inline]
    fn has_time_for(&mut self, id: WatcherId, until: usize, deltas: &mut Deltas) -> bool {
        let watcher = &self.watchers[SlotId(id)];
        if self.is_overdrawn(watcher) && !watcher.evicted {
            self.evict(id, Eviction::Overdrawn, deltas);
        } else if !watcher.evicted
            && (self.commit_work() > until && !is_shadow(watcher.viewer)
                || (watcher.payer()).is_some_and(|it| self.delays.is_late(it, self.accounts.now())))
        {
            self.evict(id, Eviction::Postponed, deltas);
        }
        !self.watchers[SlotId(id)].evicted
    }

    #[inline]
    fn is_overdrawn(&self, watcher: &Watcher) -> bool {
        watcher
            .payer()
            .is_some_and(|payer| self.accounts.overdrawn().contains_key(&payer))
    }

    /// Sorted and distinct.
    #[inline]
    fn disturbed_anchors<'a>(
        &mut self,
        router: &mut Router<'a, '_>,
        changes: impl Iterator<Item = Change<'a>>,
    ) -> Disturbed {
        let mut anchors = SmallVec::<[TopicId; 4]>::new();
        for change in changes {
            for &id in &self.topics.interest(change.table).anchors {
                let group = &self.topics[id];
                if group.is_followed_in(&change) {
                    let used = group.uses(change.columns);
                    router.find_hits((&self.topics, id), (0, &change), &mut self.hits);
                    let disturbing = self
                        .hits
                        .drain(..)
                        .filter(|hit| used || hit.sides != Sides::BOTH);
                    anchors.extend(disturbing.map(|hit| hit.topic));
                }
            }
            report(router, &mut self.accounts, &mut self.topics);
        }
        if anchors.is_empty() {
            return Disturbed::new();
        }
        let followers = |anchor: TopicId| {
            self.topics[anchor]
                .followers
                .iter()
                .map(move |&w| (w, anchor))
        };
        distinct(distinct(anchors).into_iter().flat_map(followers).collect())
    }

    /// Binds again one watcher's queries that follow `anchors`. Returns how its topics shift.
    fn rebind(
        &mut self,
        after: Snapshot,
        anchors: &[(WatcherId, TopicId)],
        deltas: &mut Deltas,
    ) -> Option<(WatcherId, Shift, Movers)> {
        let id = anchors[0].0;
        let watcher = &mut self.watchers[SlotId(id)];
        let payer = watcher.payer();
        for subscription in &watcher.subscriptions {
            CacheLine::of(subscription).prefetch();
            CacheLine::of(subscription).next().prefetch();
        }
        let old = held(&watcher.subscriptions);
        // They arrive while the queries are bound.
        old.iter().for_each(|&topic| self.topics.prefetch(topic));
        let (mut hidden, mut billed, mut bound) = (HiddenTables::default(), 0, Ok(()));
        let (mut movers, period) = (Movers::new(), self.accounts.period());
        let mut hidden_left = self.limits.request_work_max.saturating_mul(2);
        let mut is_too_long = false;
        for (position, subscription) in watcher.subscriptions.iter_mut().enumerate() {
            let is_disturbed = |&topic: &TopicId| anchors.binary_search(&(id, topic)).is_ok();
            let is_disturbed = subscription.topics.iter().any(is_disturbed) && bound.is_ok();
            hidden.add(subscription);
            if !is_disturbed {
                continue;
            }
            let (before, work_left) = (
                subscription.fingerprint(),
                self.limits.commit_work_max - billed,
            );
            // What a request could bind must not fail because a hidden row has it bound again.
            let limit = before.map_or(work_left, |_| self.limits.request_work_max);
            let budget = Budget::with(limit, Some(HiddenWork::new(hidden_left)));
            let (after, had) = (after.spending(&budget), subscription.topics.clone());
            bound = subscription
                .bind(after, &mut self.topics, (watcher.principal.identity, &old))
                .map(drop);
            self.work += budget.spent();
            hidden_left = hidden_left.saturating_sub(budget.hidden_work());
            let has = &subscription.topics;
            let moved = lacking(&had, has).chain(lacking(has, &had));
            movers.extend(moved.map(|topic| (topic, position as u32)));
            let mut unbilled = budget.spent();
            if before.is_none() || before != subscription.fingerprint() || bound.is_err() {
                billed += budget.charge();
                subscription.moves.add(period, budget.charge());
                bound = bound.and(Budget::check_work(billed, self.limits.commit_work_max));
                unbilled = budget.uncharged();
            }
            is_too_long = budget.is_exhausted() || billed > self.limits.commit_work_max;
            payer.inspect(|&it| _ = self.delays.spend(it, self.accounts.now(), unbilled));
        }
        self.bindings += 1;
        if billed == 0 {
            movers.clear();
        }
        movers.sort_unstable();
        let new = held(&watcher.subscriptions);
        self.rehold(id, &old, &new, deltas);
        let subscriptions = &self.watchers[SlotId(id)].subscriptions;
        let checked = bound
            .and_then(|()| self.check_held_bytes(subscriptions))
            .and_then(|()| self.count_topics(subscriptions));
        let holding = checked.as_ref().map_or(0, |count| count * work::HELD_TOPIC);
        self.tried += holding;
        if let (Some(payer), 1..) = (payer, billed) {
            self.accounts.charge(payer, billed + holding);
            // Each query adds to the work of keeping them all.
            for it in &mut self.watchers[SlotId(id)].subscriptions {
                it.moves.add(period, it.topic_count() * work::HELD_TOPIC);
            }
        }
        if let Err(error) = checked {
            let eviction = match is_too_long {
                true => Eviction::Postponed,
                false => Eviction::TooLarge(error),
            };
            self.evict(id, eviction, deltas);
            return None;
        }
        let [old, new]: [TopicIds; 2] = [old, new].map(|held| self.watched(&held).collect());
        let shuffle = self.next_shuffle(after);
        (old != new).then_some((
            id,
            Shift {
                old,
                new,
                hidden,
                shuffle,
            },
            movers,
        ))
    }

    /// Notes what each topic of a shift was billed on the queries that left or entered it.
    fn note_move(&mut self, id: WatcherId, movers: &Movers, bills: &[(TopicId, usize)]) {
        let all = &mut self.watchers[SlotId(id)].subscriptions;
        for &(topic, work) in bills {
            let from = &movers[movers.partition_point(|it| it.0 < topic)..];
            for &(_, position) in from.iter().take_while(|it| it.0 == topic) {
                (all[position as usize].moves).add(self.accounts.period(), work);
            }
        }
    }

    /// Keeps the selections' row counts, and drops their encoded rows. Returns whether one grew past the limit.
    #[inline]
    fn count(&mut self, catalog: &Catalog, matching: &Matched) -> bool {
        let mut overgrown = false;
        (matching.hits.iter()).for_each(|hit| self.topics.mark_changed(hit.topic));
        let is_stored = |hit: &Hit| {
            !catalog
                .table(matching.rows[hit.row as usize].table)
                .holds_events()
        };
        for hit in matching
            .hits
            .iter()
            .filter(|hit| hit.sides != Sides::BOTH && is_stored(hit))
        {
            let topic = &mut self.topics[hit.topic];
            if let Some(count) = &mut topic.row_count {
                if let Subject::Selection(_) = topic.subject {
                    *count = count.saturating_add_signed(hit.sides.growth());
                }
                overgrown |= *count as usize > self.limits.rows_max;
            }
        }
        overgrown
    }

    /// Evicts those for whom the matching is incomplete, or whose topics have too many rows.
    #[cold]
    fn evict_broken(
        &mut self,
        (meters, overgrown): (SmallVec<[Meter; 1]>, bool),
        shifts: &Shifts,
        deltas: &mut Deltas,
    ) {
        let is_incomplete = |id: &TopicId| {
            let topic = &self.topics[*id];
            let mut is_incomplete = meters.binary_search(&Meter::Group(topic.group)).is_ok();
            (self.topics)
                .for_each_meter(*id, |it| is_incomplete |= meters.binary_search(&it).is_ok());
            is_incomplete || !topic.listed
        };
        let rows_max = self.limits.rows_max;
        let is_overgrown = |topics: &Topics, id: TopicId| {
            (topics[id].row_count).is_some_and(|count| count as usize > rows_max)
        };
        let is_broken = |id: &TopicId| {
            let topic = &self.topics[*id];
            is_incomplete(id)
                || (topic.ranking()).is_some_and(|r| r.contest.feeds.iter().any(is_incomplete))
                || is_overgrown(&self.topics, *id)
        };
        let mut broken = self.watchers_with(|watcher| {
            self.is_overdrawn(watcher) && !watcher.subscriptions.is_empty()
        });
        // Reading every watcher's topics takes milliseconds, which an overdrawn player must not cause.
        if overgrown || !meters.is_empty() {
            broken.extend(self.watchers_with(|watcher| {
                (watcher.subscriptions.iter()).any(|s| s.topics.iter().any(is_broken))
            }));
        }
        let leaving = (shifts.iter()).filter(|(id, shift, _)| {
            !self.watchers[SlotId(*id)].evicted && shift.old.iter().any(is_broken)
        });
        broken.extend(leaving.map(|(id, ..)| id));
        for id in distinct::<[_; 1]>(broken.into()) {
            let watcher = &self.watchers[SlotId(id)];
            let mut topics = watcher.subscriptions.iter().flat_map(|it| &it.topics);
            let eviction = if self.is_overdrawn(watcher) {
                Eviction::Overdrawn
            } else if topics.any(|&topic| is_overgrown(&self.topics, topic)) {
                Eviction::TooLarge(too_large("the view has too many rows"))
            } else {
                Eviction::Postponed
            };
            self.evict(id, eviction, deltas);
        }
        self.accounts.forget_overdrawn();
    }

    /// A viewer whose topics shift gets its own operations, since the shared ones would be wrong.
    fn write_shifts(
        &mut self,
        (after, matching): (Snapshot, &Matched),
        (shifts, until): (&Shifts, usize),
        deltas: &mut Deltas,
    ) {
        let mut by_topic = SmallVec::<[Hit; 8]>::from_slice(&matching.hits);
        by_topic.sort_unstable_by_key(|hit| hit.topic);
        let touched = matching
            .rows
            .iter()
            .filter_map(|row| Some((row.table, row.new?)));
        let touched: SmallVec<[(TableId, &[u8]); 4]> = distinct(touched.collect());
        for &(id, ref shift, ref movers) in shifts {
            let watcher = &self.watchers[SlotId(id)];
            let (viewer, principal, payer) = (watcher.viewer, watcher.principal, watcher.payer());
            if is_shadow(viewer) || !self.has_time_for(id, until, deltas) {
                continue;
            }
            // A move that cannot end in time is not begun, so its player is not billed for work in vain.
            if deltas.ops.len() > self.limits.deltas_bytes_max
                || shift.least_work(after, &self.topics) > self.limits.commit_work_max
            {
                self.evict(id, Eviction::Postponed, deltas);
                continue;
            }
            let budget = Budget::new(self.limits.commit_work_max);
            let start = deltas.ops.len();
            self.write_touched(
                after.catalog,
                &matching.rows,
                &own_hits(shift, &by_topic),
                &mut deltas.ops,
            );
            let mut bills = SmallVec::<[_; 32]>::new();
            shift.write_moved_rows(
                after.spending(&budget),
                &mut self.topics,
                &touched,
                (&mut deltas.ops, SNAPSHOT_BYTES_MAX),
                |topic, work| bills.push((topic, work)),
            );
            let copying = (deltas.ops.len() - start) / work::BYTES_PER_ROW;
            self.work += budget.spent();
            self.tried += copying;
            if let Some(payer) = payer {
                // Hidden rows decide whether a change of permissions shifts any topic, and where a move is cut.
                let is_billed = !movers.is_empty() && !budget.is_cut();
                let billed = usize::from(is_billed) * (budget.charge() + copying);
                self.accounts.charge(payer, billed);
                if is_billed {
                    self.note_move(id, movers, &bills);
                }
                let unbilled = budget.spent().max(budget.charge()) + copying - billed;
                self.delays.spend(payer, self.accounts.now(), unbilled);
            }
            self.accounts.find_overdrawn();
            let bytes = deltas.ops.len() - start;
            let eviction = match self.check_size(principal, &shift.new, bytes) {
                _ if self.is_overdrawn(&self.watchers[SlotId(id)]) => Eviction::Overdrawn,
                _ if budget.is_exhausted() => Eviction::Postponed,
                Err(error) => Eviction::TooLarge(error),
                Ok(()) => {
                    let ops = Span::since(start, &deltas.ops);
                    deltas.steps.push(Step::Own { viewer, ops });
                    continue;
                }
            };
            deltas.ops.truncate(start);
            self.evict(id, eviction, deltas);
        }
    }

    fn write_touched(&self, catalog: &Catalog, rows: &[Change], hits: &[Hit], out: &mut Vec<u8>) {
        for hits in hits.chunk_by(|left, right| left.row == right.row) {
            let change = &rows[hits[0].row as usize];
            let sides = hits
                .iter()
                .fold(Sides::NEITHER, |sides, hit| sides | hit.sides);
            let encoder = self.topics[hits[0].group].encoder();
            encoder.write_change(catalog.table(change.table), change, sides, out);
        }
    }

    /// Encodes one row once for each choice of columns. A viewer has only one choice for a table.
    #[inline]
    fn write_shared(
        &self,
        catalog: &Catalog,
        change: &Change,
        hits: &mut [Hit],
        deltas: &mut Deltas,
    ) {
        let table = catalog.table(change.table);
        let encoder = |hit: &Hit| self.topics[hit.group].encoder();
        if hits.len() > 1 {
            hits.sort_unstable_by_key(|hit| (encoder(hit).columns().0, hit.topic));
        }
        for hits in hits.chunk_by(|left, right| encoder(left).columns() == encoder(right).columns())
        {
            let mut encode = |sides| {
                let (encoder, ops) = (encoder(&hits[0]), &mut deltas.ops);
                Span::extending(ops, |out| encoder.write_change(table, change, sides, out))
            };
            if let [Hit { topic, sides, .. }] = *hits {
                let op = encode(sides);
                deltas
                    .steps
                    .extend((!op.is_empty()).then_some(Step::Row { topic, op }));
                continue;
            }
            let all = hits
                .iter()
                .fold(Sides::NEITHER, |sides, hit| sides | hit.sides);
            let occurs = |sides| sides == all || hits.iter().any(|hit| hit.sides == sides);
            let ops = Sides::SOME.map(|sides| {
                if occurs(sides) {
                    encode(sides)
                } else {
                    Span::default()
                }
            });
            if ops.iter().any(|op| !op.is_empty()) {
                let sides = hits.iter().map(|hit| (hit.topic, hit.sides));
                let topics = Span::extending(&mut deltas.sides, |out| out.extend(sides));
                deltas.steps.push(Step::Netted { topics, ops });
            }
        }
    }
}

/// The rows that the old topics had and that the new ones have, sorted by row.
fn own_hits(shift: &Shift, by_topic: &[Hit]) -> Vec<Hit> {
    let mut own = Vec::new();
    for (topics, side) in [(&shift.old, Sides::BEFORE), (&shift.new, Sides::AFTER)] {
        for &topic in topics {
            let from = &by_topic[by_topic.partition_point(|hit| hit.topic < topic)..];
            let hits = from.iter().take_while(|hit| hit.topic == topic);
            let on_side = hits.filter(|hit| hit.sides | side == hit.sides);
            own.extend(on_side.map(|hit| Hit {
                sides: side,
                ..*hit
            }));
        }
    }
    merge(&mut own, 0);
    own
}
