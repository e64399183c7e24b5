//! One transaction: binds again the connections whose anchors it changed, and writes the operations.

use super::cells::cell_shapes;
use super::matching::{Matching, report};
use super::op_order::sort_rows;
use super::operations::write_shared;
use super::permission_changes::Apart;
use super::routing::{Hit, RowRouter};
use super::subscription::distinct;
use super::unions::Unions;
use super::view_move::ViewMove;
use super::{SubscriberId, SubscriberSet, TopicIds, row_counts};
use crate::deltas::{Sides, TopicId};
use crate::topics::{Role, Topics};
use crate::work_cause::WorkCause;
use crate::{Deltas, Eviction};
use smallvec::SmallVec;
use worldkeep_search::{Budget, WorldAt, work};
use worldkeep_state::Change;
use worldkeep_store::SlotId;

/// A commit may always move views for this much work for each row that it writes. So each avatar that
/// it moves takes its own view along, however many they are.
const MOVE_WORK_PER_WRITTEN_ROW: usize = 2048;
/// One connection's own move gets less than a search that many may share.
const MOVE_WORK_MAX: usize = 25_000;

type AnchorIds = SmallVec<[TopicId; 4]>;
pub(super) type ViewMoves = Vec<(SubscriberId, ViewMove, ReboundQueries)>;
/// The positions of a subscriber's queries that were bound again.
pub(super) type ReboundQueries = SmallVec<[usize; 8]>;
/// Subscribers, each with an anchor of its own that changed.
type Disturbed = SmallVec<[(SubscriberId, TopicId); 4]>;

impl Eviction {
    /// For a move that has failed with this budget.
    pub(super) fn after(budget: &Budget) -> Eviction {
        match budget.is_exhausted() {
            true => Eviction::TooLong,
            false => Eviction::TooLarge,
        }
    }
}

impl SubscriberSet {
    /// `after` is the world that `changes` led to. Its budget must have no limit: each search, each view and
    /// each ranking that moves has one of its own.
    #[inline]
    pub fn commit<'a>(
        &mut self,
        after: WorldAt<'a, '_>,
        changes: impl Iterator<Item = Change<'a>> + Clone,
        deltas: &mut Deltas,
    ) {
        self.commit_part(after, (changes.clone(), |_| Some(changes)), deltas);
    }

    /// The same for only the `changes` that concern the present topics. If views have been bound again,
    /// `widen` gives those that concern the new topics too. Without them, all are evicted.
    #[inline]
    pub fn commit_part<'a, C: Iterator<Item = Change<'a>> + Clone>(
        &mut self,
        after: WorldAt<'a, '_>,
        (mut changes, widen): (C, impl FnOnce(&Topics) -> Option<C>),
        deltas: &mut Deltas,
    ) {
        let mut written_rows = 0;
        for change in changes.clone() {
            written_rows += 1;
            change
                .new
                .inspect(|row| self.topics.note(after, change.table, row));
        }
        let mut router = RowRouter::new(after, &self.limits, written_rows);
        // Binding comes first, so that the topics that it makes are matched with all the others.
        let disturbed = self.disturbed_anchors(&mut router, changes.clone());
        let (mut view_moves, mut moves_max, mut apart) = (ViewMoves::new(), 0, None);
        if !disturbed.is_empty() {
            // Once for binding them, and once for their rows.
            moves_max = self.limits.commit_work_max / 2
                + changes.clone().count() * MOVE_WORK_PER_WRITTEN_ROW;
            let until = self.commit_work() + moves_max;
            for anchors in disturbed.chunk_by(|left, right| left.0 == right.0) {
                if self.has_time_for(anchors[0].0, until, deltas) {
                    view_moves.extend(self.rebind(after, anchors, deltas));
                }
            }
            let Some(wider) = widen(&self.topics) else {
                let all = self.subscribers_with(|_| true).into_iter();
                return all.for_each(|id| self.evict(id, Eviction::TooLong, deltas));
            };
            changes = wider;
            let view_moves = view_moves.iter().map(|it| &it.1);
            apart = Apart::set(after, &mut self.topics, changes.clone(), view_moves);
        }
        let rebound = view_moves.iter().map(|it| &it.1).filter(|it| it.has_all);
        let rebound = rebound.map(|it| Unions::both_sides(&it.old, &it.new));
        (rebound.clone()).for_each(|both| self.unions.rehold(&self.topics, &[], &both));
        let hits = std::mem::take(&mut self.hits);
        let mut matching = Matching::new(&mut router, (&mut self.loads, &self.unions), hits);
        matching.keeps_all = apart.is_some();
        let mut matched = matching.run(&mut self.topics, changes, &self.limits);
        rebound.for_each(|both| self.unions.rehold(&self.topics, &both, &[]));
        if let Some(apart) = &mut apart {
            apart.end_matching(after, &mut self.topics, &matched.rows);
        }
        self.work += router.searched.get();
        self.tried += router.tried.get();
        let (mut overgrown, broken) = (false, router.broken.get_mut());
        for hit in &matched.hits {
            let change = &matched.rows[hit.row as usize];
            overgrown |= self.count(after, change, hit);
            if self.topics[hit.group].table_count > 0 && !change.columns.is_empty() {
                self.topics
                    .pass_change(hit.topic, change, hit.sides, deltas);
            }
        }
        let heeded = std::mem::replace(&mut self.heeded_verdicts, self.loads.verdicts);
        if overgrown || !broken.is_empty() || self.loads.verdicts > heeded {
            self.evict_broken(
                (distinct(std::mem::take(broken)), overgrown),
                &view_moves,
                deltas,
            );
        }
        let oversized = matched.may_be_oversized(&self.limits).then(|| {
            let moved = view_moves.iter().map(|(id, ..)| *id);
            self.evict_oversized((after.catalog, &matched), moved, deltas)
        });
        if !view_moves.is_empty() {
            self.write_view_moves(
                (after, &matched, apart.as_ref()),
                (&view_moves, self.commit_work() + moves_max),
                deltas,
            );
        }
        if let Some(topics) = oversized {
            matched.hits.retain(|hit| !topics.contains(&hit.topic));
        }
        let row_of = |hit: &Hit| {
            let change = matched.rows[hit.row as usize];
            (after.catalog.table(change.table), change)
        };
        sort_rows(row_of, &mut matched.hits);
        for hits in (matched.hits).chunk_by_mut(|left, right| left.row == right.row) {
            write_shared(
                row_of(&hits[0]),
                hits,
                |it| self.topics[it.group].encoder(),
                deltas,
            );
        }
        match &mut self.deferred_counts {
            Some(deferred) => deferred.append(&mut matched.counts),
            None => self.write_shared_counts(&mut matched.counts, deltas),
        }
        self.hits = matched.hits;
        self.hits.clear();
        self.topics.sweep();
    }

    /// Evicts the subscriber if its player is heavy, or once this commit's moves have taken the work up to `until`
    /// or all the memory for subscriptions.
    #[inline]
    pub(super) fn has_time_for(
        &mut self,
        id: SubscriberId,
        until: usize,
        deltas: &mut Deltas,
    ) -> bool {
        let subscriber = &self.subscribers[SlotId(id)];
        if !subscriber.evicted
            && (self.commit_work() > until
                || self.topics.counted_bytes() > self.limits.subscription_bytes_max
                || self.loads.is_heavy(subscriber.player()))
        {
            self.evict(id, Eviction::TooLong, deltas);
        }
        !self.subscribers[SlotId(id)].evicted
    }

    pub(super) fn move_budget(&self) -> Budget {
        Budget::new(self.limits.commit_work_max.min(MOVE_WORK_MAX))
    }

    pub(super) fn count_move(&mut self, id: SubscriberId, movers: &ReboundQueries, work: usize) {
        let subscriber = &mut self.subscribers[SlotId(id)];
        for &position in movers {
            subscriber.subscriptions[position].move_work += work / movers.len();
            (subscriber.subscriptions[position].prepared.cost).add(work / movers.len());
        }
        subscriber
            .player()
            .inspect(|&it| self.loads.add_own(it, work));
    }

    /// Sorted and distinct.
    #[inline]
    fn disturbed_anchors<'a>(
        &mut self,
        router: &mut RowRouter<'a, '_>,
        changes: impl Iterator<Item = Change<'a>> + Clone,
    ) -> Disturbed {
        let mut anchors = AnchorIds::new();
        if self.add_hit_anchors(router, (changes.clone(), false), &mut anchors) {
            // A query that is bound again anyway may be losing a permission, and must try nothing under it.
            let spared = self.anchors_of_none_but(&self.dependents_of(&anchors));
            spared.iter().for_each(|&id| self.topics.unlist(id));
            self.add_hit_anchors(router, (changes, true), &mut anchors);
            spared
                .iter()
                .for_each(|&id| self.topics.list(router.after, id));
            anchors.extend(spared);
        }
        match anchors.is_empty() {
            true => Disturbed::new(),
            false => self.dependents_of(&anchors),
        }
    }

    /// Tries only the groups that `can_close`, or only the others. Returns whether it passed over any.
    #[inline]
    fn add_hit_anchors<'a>(
        &mut self,
        router: &mut RowRouter<'a, '_>,
        (changes, can_close): (impl Iterator<Item = Change<'a>>, bool),
        anchors: &mut AnchorIds,
    ) -> bool {
        let mut has_others = false;
        for change in changes {
            for position in 0..self.topics.interest(change.table).anchors.len() {
                let id = self.topics.interest(change.table).anchors[position];
                let group = &self.topics[id];
                has_others |= group.can_close != can_close;
                if group.can_close == can_close && group.is_followed_in(&change) {
                    let used = group.uses(change.columns);
                    router.find_hits(
                        (&mut self.topics, id),
                        (0, &change),
                        |_| true,
                        &mut self.hits,
                    );
                    let disturbing = self
                        .hits
                        .drain(..)
                        .filter(|hit| used || hit.sides != Sides::BOTH);
                    anchors.extend(disturbing.map(|hit| hit.topic));
                }
            }
            // Each of many rows may disturb the same many anchors.
            if anchors.len() > 2 * self.topics.len() {
                *anchors = distinct(std::mem::take(anchors));
            }
            report(router, (&mut self.loads, &[]), &mut self.topics);
        }
        has_others
    }

    fn dependents_of(&self, anchors: &AnchorIds) -> Disturbed {
        let dependents = |anchor: TopicId| {
            self.topics[anchor]
                .dependents
                .iter()
                .map(move |&it| (it, anchor))
        };
        distinct(
            distinct(anchors.clone())
                .into_iter()
                .flat_map(dependents)
                .collect(),
        )
    }

    /// The anchors under permissions that can close, which only queries that are `disturbed` follow.
    fn anchors_of_none_but(&self, disturbed: &Disturbed) -> AnchorIds {
        let mut anchors = AnchorIds::new();
        for own in disturbed.chunk_by(|left, right| left.0 == right.0) {
            let is_disturbed = |&topic: &TopicId| own.binary_search(&(own[0].0, topic)).is_ok();
            let queries = self.subscribers[SlotId(own[0].0)].subscriptions.iter();
            let topics = queries
                .map(|it| &it.topics)
                .filter(|it| it.iter().any(is_disturbed));
            anchors.extend(topics.flatten().copied().filter(|&id| {
                let group = self.topics.group_of(id);
                group.can_close && matches!(group.form.role, Role::Anchor { .. })
            }));
        }
        let is_disturbed = |subscriber| {
            disturbed
                .binary_search_by_key(subscriber, |it| it.0)
                .is_ok()
        };
        let mut anchors = distinct(anchors);
        anchors.retain(|&mut id| {
            self.topics[id].listed && self.topics[id].dependents.iter().all(is_disturbed)
        });
        anchors
    }

    /// Binds again one subscriber's queries that follow `anchors`. Returns how its topics change.
    fn rebind(
        &mut self,
        after: WorldAt,
        anchors: &[(SubscriberId, TopicId)],
        deltas: &mut Deltas,
    ) -> Option<(SubscriberId, ViewMove, ReboundQueries)> {
        let (id, budget) = (anchors[0].0, self.move_budget());
        self.topics.prefetch_subject(anchors[0].1);
        if let [only] = *anchors
            && let Some(windows) = self.find_cells(after.spending(&budget), only, None)
        {
            let (moved, movers) = self.slide(after.spending(&budget), (id, windows), deltas);
            self.bindings += 1;
            self.work += budget.spent();
            self.count_move(id, &movers, budget.spent());
            return (!moved.is_empty()).then(|| (id, ViewMove::of_slide(&moved), movers));
        }
        let subscriber = &mut self.subscribers[SlotId(id)];
        let (old, player) = (subscriber.topics(), subscriber.player());
        // They arrive while the queries are bound.
        old.iter().for_each(|&topic| self.topics.prefetch(topic));
        let (mut movers, mut bound) = (ReboundQueries::new(), Ok(()));
        for (position, subscription) in subscriber.subscriptions.iter_mut().enumerate() {
            let is_disturbed = |&topic: &TopicId| anchors.binary_search(&(id, topic)).is_ok();
            if subscription.topics.iter().any(is_disturbed) && bound.is_ok() {
                let (viewer, bytes) = (subscriber.principal.identity, subscription.topic_bytes);
                let held = subscription.topics.clone();
                bound = subscription.bind(after.spending(&budget), &mut self.topics, viewer);
                let query = (player, &*subscription.prepared);
                (self.loads).rehold(&mut self.topics, query, [&held, &subscription.topics]);
                self.resized
                    .extend((subscription.topic_bytes != bytes).then_some(subscriber.connection));
                movers.push(position);
            }
        }
        let eviction = match bound.map(|()| subscriber.check(&self.limits)) {
            Ok(Ok(())) => None,
            Ok(Err(_)) if subscriber.may_make_room() => Some(Eviction::TooLong),
            _ => Some(Eviction::after(&budget)),
        };
        let new = subscriber.topics();
        self.rehold(id, &old, &new, deltas);
        let holding = new.len() * work::HELD_TOPIC;
        self.bindings += 1;
        self.work += budget.spent();
        self.tried += holding;
        self.count_move(id, &movers, budget.spent() + holding);
        if let Some(eviction) = eviction {
            self.evict(id, eviction, deltas);
            return None;
        }
        let [old, new]: [TopicIds; 2] = [old, new].map(|held| self.watched(&held).collect());
        (old != new).then(|| {
            let shapes = cell_shapes(&self.topics, [&self.subscribers[SlotId(id)]], [&old, &new]);
            (id, ViewMove::new(&self.topics, old, new, shapes), movers)
        })
    }

    /// Keeps a selection's row count, and the size of its cell table. Returns whether it grew past the limit.
    #[inline]
    pub(super) fn count(&mut self, after: WorldAt, change: &Change, hit: &Hit) -> bool {
        if self.topics[hit.group].table_count > 0 {
            self.topics.resize_table(hit.topic, change, hit.sides);
        }
        if hit.sides == Sides::BOTH || after.catalog.table(change.table).holds_events() {
            return false;
        }
        let Some(mut count) = self.topics[hit.topic].row_count() else {
            return row_counts::grow(after, &mut self.topics, hit, &self.limits);
        };
        // A ranking has counted for itself.
        if self.topics[hit.group].form.search.is_some() {
            count = count.saturating_add_signed(hit.sides.growth());
            self.topics.set_row_count(hit.topic, count);
        }
        count as usize > self.limits.rows_max
    }

    /// Evicts those for whom the matching is incomplete, or whose topics have too many rows.
    #[cold]
    fn evict_broken(
        &mut self,
        (causes, overgrown): (SmallVec<[WorkCause; 1]>, bool),
        view_moves: &ViewMoves,
        deltas: &mut Deltas,
    ) {
        let is_incomplete = |id: &TopicId| {
            let topic = &self.topics[*id];
            let mut is_incomplete = causes
                .binary_search(&WorkCause::TopicGroup(topic.group))
                .is_ok();
            (self.topics)
                .for_each_cause(*id, |it| is_incomplete |= causes.binary_search(&it).is_ok());
            is_incomplete || !topic.listed
        };
        let (rows_max, growth_max) = (self.limits.rows_max, self.limits.uncounted_growth_max());
        let is_overgrown = |topics: &Topics, id: TopicId| match topics[id].row_count() {
            Some(_) => topics.sent_rows(id) > rows_max,
            None => usize::from(topics[id].growth) > growth_max,
        };
        let is_broken = |id: &TopicId| {
            let topic = &self.topics[*id];
            is_incomplete(id)
                || (topic.ranking()).is_some_and(|r| r.spec.inputs.iter().any(is_incomplete))
                || is_overgrown(&self.topics, *id)
        };
        let mut broken = self.subscribers_with(|subscriber| {
            self.loads.is_heavy(subscriber.player()) && !subscriber.subscriptions.is_empty()
        });
        // Reading every subscriber's topics takes milliseconds, which a heavy player must not cause.
        if overgrown || !causes.is_empty() {
            broken.extend(self.subscribers_with(|subscriber| {
                (subscriber.subscriptions.iter()).any(|s| s.topics.iter().any(is_broken))
            }));
        }
        let leaving = (view_moves.iter()).filter(|(id, view_move, _)| {
            !self.subscribers[SlotId(*id)].evicted && view_move.old.iter().any(is_broken)
        });
        broken.extend(leaving.map(|(id, ..)| id));
        for id in distinct::<[_; 1]>(broken.into()) {
            let subscriber = &self.subscribers[SlotId(id)];
            let mut topics = subscriber.subscriptions.iter().flat_map(|it| &it.topics);
            let eviction = match topics.any(|&topic| is_overgrown(&self.topics, topic)) {
                true => Eviction::TooLarge,
                false => Eviction::TooLong,
            };
            self.evict(id, eviction, deltas);
        }
    }
}
