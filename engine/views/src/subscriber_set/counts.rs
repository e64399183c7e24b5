//! Keeps the topics of `COUNT(*)` up to date.
//!
//! A count is a ranking without a limit, of which connections get only the number of rows.

use super::op_order::OwnOps;
use crate::deltas::TopicId;
use crate::topics::{Role, Topics};
use smallvec::SmallVec;

/// The counts that one commit has changed, with what they were before. Sorted.
pub(super) type ChangedCounts = Vec<(TopicId, u32)>;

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
