//! Fetches what the next commits will need of the topics, from the changes that replay has [foreseen](Applied::foreseen).
//!
//! A row that crosses cells leads to its cells' entries, and those to their topics. An avatar also leads to its
//! view's subscriber and queries. Each commit goes one step further for all of them, so none waits for a step.
//! These are only hints, which anything may have outdated.

use super::SubscriberSet;
use crate::deltas::TopicId;
use crate::topics::{TopicGroupId, for_each_short_code};
use worldkeep_state::Applied;
use worldkeep_store::{CacheLine, SlotId};

/// A connection with more queries has only its first fetched.
const QUERIES_MAX: usize = 12;

#[derive(Default)]
pub(super) struct Foresight {
    /// In the order of the steps.
    keys: Vec<(TopicGroupId, u64)>,
    anchors: Vec<TopicId>,
    subscribers: Vec<SlotId>,
}

impl SubscriberSet {
    /// Takes each commit that is not a publish.
    #[inline]
    pub fn foresee(&mut self, applied: &Applied) {
        let it = &self.foresight;
        if applied.foreseen().len() + it.keys.len() + it.anchors.len() + it.subscribers.len() > 0 {
            self.fetch_next(applied);
        }
    }

    #[inline(never)]
    fn fetch_next(&mut self, applied: &Applied) {
        let (topics, foresight) = (&self.topics, &mut self.foresight);
        let subscribers = foresight.subscribers.drain(..);
        for subscriber in subscribers.filter_map(|it| self.subscribers.get(it)) {
            let queries = subscriber.subscriptions.iter().take(QUERIES_MAX);
            for first in queries.map(CacheLine::of) {
                let lines = [first, first.next(), first.next().next()];
                lines.into_iter().for_each(CacheLine::prefetch);
            }
        }
        for anchor in foresight.anchors.drain(..).filter_map(|it| topics.get(it)) {
            if let [id] = anchor.dependents[..] {
                let line = self.subscribers.line(SlotId(id));
                line.prefetch();
                line.next().prefetch();
                foresight.subscribers.push(SlotId(id));
            }
        }
        for (id, code) in foresight.keys.drain(..) {
            let Some(group) = topics.get_group(id) else {
                continue;
            };
            let is_keyed = group.has_cells() || group.anchor_columns.is_some();
            if let Some(topic) = is_keyed.then(|| group.topic_with(code)).flatten() {
                topics.prefetch(topic);
                if group.anchor_columns.is_some() {
                    topics.prefetch_subject(topic);
                    foresight.anchors.push(topic);
                }
            }
        }
        for change in applied.foreseen() {
            let interest = topics.interest(change.table);
            if interest.is_crowded() {
                continue;
            }
            for &id in interest.selecting.iter().chain(&interest.anchors) {
                let group = &topics[id];
                let cells = (group.key_columns)
                    .filter(|&it| group.has_cells() && change.columns.intersects(it));
                let anchors = group.anchor_columns.filter(|_| group.uses(change.columns));
                if let Some(columns) = cells.or(anchors) {
                    for_each_short_code((group.table(), columns), &change, |code, _| {
                        group.prefetch(code);
                        foresight.keys.push((id, code));
                    });
                }
            }
        }
    }
}
