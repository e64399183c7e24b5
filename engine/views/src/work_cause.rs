//! Names for the things that a commit works for, and that connections may share.

use crate::deltas::TopicId;
use crate::topics::TopicGroupId;
use foldhash::quality::FixedState;
use std::hash::BuildHasher;
use worldkeep_query::Filter;

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(crate) enum WorkCause {
    /// Trying a row against a topic, or moving a ranking's boundary.
    Topic(TopicId),
    /// Looking for a row's topics in a group, and for its partners if the topics are indexed by those.
    TopicGroup(TopicGroupId),
    /// Finding a partner's rows, for the topics of a group that have one filter on one semi-join.
    SemiJoin(u64),
}

impl WorkCause {
    pub fn of_semi_join(group: TopicGroupId, position: usize, filter: &Filter) -> WorkCause {
        WorkCause::SemiJoin(FixedState::default().hash_one((group, position, filter)))
    }
}
