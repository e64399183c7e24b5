//! Keeps the topics of `COUNT(*)` up to date.
//!
//! A count is a ranking without a limit, of which connections get only the number of rows.

use super::SubscriberSet;
use super::op_order::OwnOps;
use crate::Deltas;
use crate::deltas::{DeltaStep, Span, TopicId};
use crate::topics::{Role, Topics};
use smallvec::SmallVec;

/// The counts that one commit has changed, with what they were before. Sorted.
pub(super) type ChangedCounts = Vec<(TopicId, u32)>;

impl SubscriberSet {
    #[inline]
    pub(super) fn write_shared_counts(&self, changed: &mut ChangedCounts, deltas: &mut Deltas) {
        // The order of their ids would show which others have made.
        changed.sort_by_key(|it| self.topics.role(it.0).shape());
        for &(topic, before) in &*changed {
            let group = self.topics.group_of(topic);
            let counts = [Some(before), self.topics[topic].row_count()];
            let write = |out: &mut Vec<u8>| group.encoder().write_count(group.table(), counts, out);
            let op = Span::extending(&mut deltas.ops, write);
            deltas.steps.push(DeltaStep::Row { topic, op });
        }
    }

    /// Goes before the parts of a commit, which must write each count once.
    pub fn defer_counts(&mut self) {
        self.deferred_counts = Some(Vec::new());
    }

    pub fn write_deferred_counts(&mut self, deltas: &mut Deltas) {
        let mut changed = self.deferred_counts.take().expect("they were deferred");
        changed.sort_by_key(|it| it.0);
        changed.dedup_by_key(|it| it.0);
        changed.retain(|&(topic, before)| self.topics[topic].row_count() != Some(before));
        self.write_shared_counts(&mut changed, deltas);
    }
}

/// Writes what a connection's counts need when its topics go from `old` to `new`.
#[inline]
pub(super) fn write_counts(
    topics: &Topics,
    [old, new]: [&[TopicId]; 2],
    changed: &[(TopicId, u32)],
    out: &mut OwnOps,
) {
    if !topics.has_counts() {
        return;
    }
    let [old, new] = [old, new].map(|held| {
        let counts = held.iter().filter_map(|&id| match topics.role(id) {
            Role::Count(shape) => Some((shape, id)),
            _ => None,
        });
        super::distinct(SmallVec::<[_; 4]>::from_iter(counts))
    });
    let earlier = |id: TopicId| match changed.binary_search_by_key(&id, |it| it.0) {
        Ok(at) => Some(changed[at].1),
        Err(_) => topics[id].row_count(),
    };
    for (shape, id) in new {
        let before = old.binary_search_by_key(&shape, |it| it.0).ok();
        let counts = [
            before.and_then(|at| earlier(old[at].1)),
            topics[id].row_count(),
        ];
        let group = topics.group_of(id);
        group
            .encoder()
            .write_count(group.table(), counts, out.bytes);
        out.note(group, None);
    }
}
