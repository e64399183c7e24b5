//! One transaction: binds again the viewers whose anchors it changed, and writes the operations.

use super::matching::{Hit, Matching, find_hits, merge};
use super::shift::Shift;
use super::subscription::distinct;
use super::{Audience, Subscription, WatcherId, held};
use crate::budget::Budget;
use crate::deltas::{Sides, Span, Step, TopicId};
use crate::read::Snapshot;
use crate::topics::{Role, Subject};
use crate::{Deltas, Eviction};
use worldkeep_query::{Catalog, too_large};
use worldkeep_schema::TableId;
use worldkeep_state::Change;
use worldkeep_store::SlotId;

impl Audience {
    /// `after` is the world that `changes` led to. Its budget is for following links; each view
    /// and each ranking that moves has one of its own.
    #[inline]
    pub fn commit<'a>(
        &mut self,
        after: Snapshot<'a, '_>,
        changes: impl Iterator<Item = Change<'a>> + Clone,
        deltas: &mut Deltas,
    ) {
        // Binding comes first, so that the topics that it makes are matched with all the others.
        let disturbed = self.disturbed_anchors(after, changes.clone());
        let mut shifts = Vec::new();
        for anchors in disturbed.chunk_by(|left, right| left.0 == right.0) {
            shifts.extend(self.rebind(after, anchors, deltas));
        }
        let mut matching = Matching::new(after, std::mem::take(&mut self.hits));
        self.work += matching.run(&mut self.topics, changes, self.limits.commit_work_max);
        let overgrown = self.count(after.catalog, &matching);
        if overgrown || !matching.broken_groups.is_empty() || !matching.broken_rankings.is_empty() {
            self.evict_broken(&mut matching, deltas);
        }
        if !shifts.is_empty() {
            self.write_shifts(after, &matching, shifts, deltas);
        }
        for hits in matching
            .hits
            .chunk_by_mut(|left, right| left.row == right.row)
        {
            self.write_shared(
                after.catalog,
                &matching.rows[hits[0].row as usize],
                hits,
                deltas,
            );
        }
        self.hits = matching.hits;
        self.hits.clear();
        self.topics.sweep();
    }

    /// Each watcher with each of its anchors that changed, sorted.
    #[inline]
    fn disturbed_anchors<'a>(
        &mut self,
        after: Snapshot,
        changes: impl Iterator<Item = Change<'a>>,
    ) -> Vec<(WatcherId, TopicId)> {
        let mut anchors = Vec::new();
        for change in changes {
            for &id in &self.topics.interest(change.table).anchors {
                let group = &self.topics[id];
                let used = matches!(group.form.role, Role::Anchor(used) if change.columns.intersects(used));
                let whole = change.old.is_none() || change.new.is_none();
                if used || whole || change.columns.intersects(group.tested[0]) {
                    find_hits(after, (&self.topics, id), (0, &change), &mut self.hits);
                    let disturbing = self
                        .hits
                        .drain(..)
                        .filter(|hit| used || hit.sides != Sides::BOTH);
                    anchors.extend(disturbing.map(|hit| hit.topic));
                }
            }
        }
        if anchors.is_empty() {
            return Vec::new();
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
    ) -> Option<(WatcherId, Shift)> {
        let id = anchors[0].0;
        let budget = Budget::new(self.limits.commit_work_max);
        let old = held(&self.watchers[SlotId(id)].subscriptions);
        // First, because this short loop fetches all the topics into the cache at once.
        let watched_before: Vec<_> = self.watched(&old).collect();
        let watcher = &mut self.watchers[SlotId(id)];
        let follows = |s: &&mut Subscription| {
            anchors
                .iter()
                .any(|(_, anchor)| s.topics.binary_search(anchor).is_ok())
        };
        let bound = (watcher.subscriptions.iter_mut().filter(follows)).try_for_each(|s| {
            s.bind(
                after.spending(&budget),
                &mut self.topics,
                watcher.principal.identity,
            )
        });
        let new = held(&watcher.subscriptions);
        self.work += budget.spent();
        self.rehold(id, &old, &new, deltas);
        let checked = bound
            .and_then(|()| self.check_topic_count(&new))
            .and_then(|()| self.check_held_bytes(&self.watchers[SlotId(id)].subscriptions));
        if let Err(error) = checked {
            self.evict(id, Eviction::TooLarge(error), deltas);
            return None;
        }
        let (old, new) = (watched_before, self.watched(&new).collect());
        (old != new).then_some((id, Shift { old, new }))
    }

    /// Keeps the selections' row counts. Returns whether one grew past the limit.
    #[inline]
    fn count(&mut self, catalog: &Catalog, matching: &Matching) -> bool {
        let mut overgrown = false;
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

    #[cold]
    fn evict_broken(&mut self, matching: &mut Matching, deltas: &mut Deltas) {
        let groups = distinct(std::mem::take(&mut matching.broken_groups));
        let in_broken_group =
            |topic: &TopicId| groups.binary_search(&self.topics[*topic].group).is_ok();
        let is_broken = |id: &TopicId| {
            let topic = &self.topics[*id];
            in_broken_group(id)
                || matching.broken_rankings.contains(id)
                || topic
                    .ranking()
                    .is_some_and(|r| r.contest.feeds.iter().any(in_broken_group))
                || topic
                    .row_count
                    .is_some_and(|count| count as usize > self.limits.rows_max)
        };
        for id in self.watchers_with(|subscription| subscription.topics.iter().any(is_broken)) {
            let error = too_large("the view has too many rows, or one commit moved too many");
            self.evict(id, Eviction::TooLarge(error), deltas);
        }
    }

    /// A viewer whose topics shift gets its own operations, since the shared ones would be wrong.
    fn write_shifts(
        &mut self,
        after: Snapshot,
        matching: &Matching,
        shifts: Vec<(WatcherId, Shift)>,
        deltas: &mut Deltas,
    ) {
        let mut by_topic = matching.hits.clone();
        by_topic.sort_unstable_by_key(|hit| hit.topic);
        let touched = matching
            .rows
            .iter()
            .filter_map(|row| Some((row.table, row.new?)));
        let touched: Vec<(TableId, &[u8])> = distinct(touched.collect());
        for (id, shift) in shifts {
            if self.watchers[SlotId(id)].evicted {
                continue;
            }
            if deltas.ops.len() > self.limits.deltas_bytes_max {
                let error = too_large("too many large views moved at once");
                self.evict(id, Eviction::TooLarge(error), deltas);
                continue;
            }
            let budget = Budget::new(self.limits.commit_work_max);
            let start = deltas.ops.len();
            self.write_touched(
                after.catalog,
                &matching.rows,
                &own_hits(&shift, &by_topic),
                &mut deltas.ops,
            );
            shift.write_moved_rows(
                after.spending(&budget),
                &mut self.topics,
                &touched,
                &mut deltas.ops,
            );
            self.work += budget.spent();
            let checked = (budget.check())
                .and_then(|()| self.check_size(&shift.new, deltas.ops.len() - start));
            match checked {
                Ok(()) => deltas.steps.push(Step::Own {
                    viewer: self.watchers[SlotId(id)].viewer,
                    ops: Span::since(start, &deltas.ops),
                }),
                Err(error) => {
                    deltas.ops.truncate(start);
                    self.evict(id, Eviction::TooLarge(error), deltas);
                }
            }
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
                Span::extending(&mut deltas.ops, |out| {
                    encoder(&hits[0]).write_change(table, change, sides, out)
                })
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
