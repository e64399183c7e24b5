//! Names for the things that a commit works for, and that viewers may share.

use crate::deltas::TopicId;
use crate::topics::GroupId;
use foldhash::quality::FixedState;
use std::hash::BuildHasher;
use worldkeep_query::Filter;

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(crate) enum Cause {
    /// Trying a row against a topic, or moving a ranking's boundary.
    Topic(TopicId),
    /// Looking for a row's topics in a group, and for its partners if the topics are indexed by those.
    Group(GroupId),
    /// Finding a partner's rows, for the topics of a group that have one filter on one link.
    Link(u64),
}

impl Cause {
    pub fn of_link(group: GroupId, position: usize, filter: &Filter) -> Cause {
        Cause::Link(FixedState::default().hash_one((group, position, filter)))
    }
}
