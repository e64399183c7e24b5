//! Counts the rows of the topics that a connection took without reading them, as in a resume.
//!
//! That waits until its limit on rows is next applied. A topic that counted as empty until somebody else
//! read it would let the connection pass that limit, and a refusal would tell what others watch.

use super::routing::Hit;
use super::{Subscriber, TopicIds, for_each_row};
use crate::Limits;
use crate::topics::{Role, Topics};
use worldkeep_search::WorldAt;

/// Its topics that have no count. `None` while their tables are too small for those to matter.
pub(crate) fn topics_to_count(
    world_at: WorldAt,
    topics: &Topics,
    subscriber: &Subscriber,
    limits: &Limits,
) -> Option<TopicIds> {
    let mut ids = subscriber.topics();
    ids.retain(|&mut id| {
        let group = topics.group_of(id);
        matches!(group.form.role, Role::Rows(_))
            && !group.table().holds_events()
            && (subscriber.principal.admin || !group.is_guarded)
    });
    let most_rows = ids.iter().map(|&id| match topics[id].row_count() {
        Some(count) => count as usize,
        None => world_at.rough_size(topics.group_of(id).form.table),
    });
    let may_pass = most_rows.sum::<usize>() > limits.rows_max_for(subscriber.principal);
    ids.retain(|&mut id| topics[id].row_count().is_none());
    (may_pass || ids.is_empty()).then_some(ids)
}

/// Takes a row that enters or leaves a topic without a count. Returns whether that may now have too many rows,
/// which only a snapshot can tell.
pub(super) fn grow(after: WorldAt, topics: &mut Topics, hit: &Hit, limits: &Limits) -> bool {
    let (group, topic) = (&topics[hit.group], &topics[hit.topic]);
    if !matches!(group.form.role, Role::Rows(_)) {
        return false;
    }
    let mut growth = (topic.growth).saturating_add_signed(hit.sides.growth() as i16);
    if usize::from(growth) > limits.uncounted_growth_max() {
        let most_rows = match group.is_guarded {
            true => after.rough_size(group.form.table),
            false => after.rows_to_pass(&topic.selection().filter, &[]),
        };
        growth *= u16::from(most_rows > limits.rows_max);
    }
    topics[hit.topic].growth = growth;
    usize::from(growth) > limits.uncounted_growth_max()
}

/// Counts those, as far as the budget goes.
#[inline]
pub(super) fn complete(
    world_at: WorldAt,
    topics: &mut Topics,
    subscriber: &mut Subscriber,
    limits: &Limits,
) {
    if subscriber.may_be_uncounted
        && let Some(ids) = topics_to_count(world_at, topics, subscriber, limits)
    {
        for id in ids {
            let mut count = 0;
            for_each_row(world_at, topics, id, |_| {
                count += 1;
                true
            });
            if world_at.budget.is_exhausted() {
                return;
            }
            topics.set_row_count(id, count);
        }
        subscriber.may_be_uncounted = false;
    }
}
