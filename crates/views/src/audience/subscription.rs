//! One standing query of one viewer, and the topics that it comes to.

use crate::deltas::TopicId;
use crate::plans::Prepared;
use crate::read::Snapshot;
use crate::topics::{Contest, Role, Topics};
use std::sync::Arc;
use worldkeep_protocol::{Query, QueryError, QueryId};
use worldkeep_query::{Anchors, Filter, Selection};
use worldkeep_schema::{Codec, ColumnMask, Identity, Value};

/// Comparing with this many topics at hand is cheaper than a cache miss in the table of all.
const PREVIOUS_MAX: usize = 32;
/// Every binding decodes the parameters again, also those that the query does not use.
const DECODED_BYTES_PER_STEP: usize = 16;

#[derive(Clone)]
pub(crate) struct Subscription {
    pub id: QueryId,
    pub prepared: Arc<Prepared>,
    /// Encoded, which is their smallest form, and fit for any later plan of the text.
    parameters: Box<[u8]>,
    /// Those that it watches and those that it follows. Sorted and distinct.
    pub topics: Box<[TopicId]>,
    topic_bytes: u32,
}

/// Makes a topic of whatever a binding reads.
struct Follower<'a, 'b, 't> {
    snapshot: Snapshot<'a, 'b>,
    topics: &'t mut Topics,
    /// Those of the last binding, most of which a move keeps.
    previous: &'t [TopicId],
    found: Vec<TopicId>,
    bytes: usize,
}

impl Subscription {
    /// It has no topics until it is bound.
    pub fn new(id: QueryId, prepared: Arc<Prepared>, query: &Query) -> Subscription {
        Subscription {
            id,
            prepared,
            parameters: query.parameters.to_bytes().into(),
            topics: Box::default(),
            topic_bytes: 0,
        }
    }

    pub fn query(&self) -> Query {
        Query {
            text: self.prepared.text.to_string(),
            parameters: self.parameters(),
        }
    }

    fn parameters(&self) -> Vec<(String, Value)> {
        // Values nested more deeply than any type are refused by binding as missing.
        Codec::from_bytes(&self.parameters).unwrap_or_default()
    }

    pub fn held_bytes(&self) -> usize {
        self.prepared.bytes() + self.parameters.len() + self.topic_bytes as usize
    }

    /// Replaces its topics, holding and releasing none. Unchanged on an error.
    pub fn bind(
        &mut self,
        snapshot: Snapshot,
        topics: &mut Topics,
        viewer: Identity,
    ) -> Result<(), QueryError> {
        let mut follower = Follower {
            snapshot,
            topics,
            previous: &self.topics[..self.topics.len().min(PREVIOUS_MAX)],
            found: Vec::with_capacity(16),
            bytes: 0,
        };
        let bound = self.find_topics(&mut follower, viewer);
        bound.map_err(|error| blame(self.id, error))?;
        self.topic_bytes = follower.bytes as u32;
        self.topics = distinct(follower.found)[..].into();
        Ok(())
    }

    fn find_topics(&self, follower: &mut Follower, viewer: Identity) -> Result<(), QueryError> {
        let (plan, snapshot) = (&self.prepared.plan, follower.snapshot);
        follower.charge(self.parameters.len() / DECODED_BYTES_PER_STEP);
        let bound = plan.bind(snapshot.catalog, &self.parameters(), viewer, follower)?;
        let selections = bound.selections.into_iter();
        match bound.limit {
            None => {
                for selection in selections {
                    let topic = follower.topic(Role::Rows(plan.columns()), selection);
                    follower.found.push(topic);
                }
            }
            Some((0, _)) => {}
            Some((limit, order)) => {
                let feeds = selections.map(|selection| follower.topic(Role::Feed, selection));
                let contest = Contest {
                    table: plan.table(),
                    feeds: distinct(feeds.collect()).into(),
                    order,
                    limit,
                };
                let ranking = follower.topics.ranking(snapshot, plan.columns(), contest)?;
                follower.found.push(ranking);
            }
        }
        snapshot.budget.check()
    }
}

impl Follower<'_, '_, '_> {
    fn topic(&mut self, role: Role, selection: Selection) -> TopicId {
        self.bytes += selection.bytes();
        let same = |topic: &&TopicId| self.topics.is_selection(**topic, role, &selection);
        match self.previous.iter().find(same) {
            Some(&kept) => kept,
            None => self.topics.selection(self.snapshot, role, selection),
        }
    }
}

impl<'a> Anchors<'a> for Follower<'a, '_, '_> {
    fn read(&mut self, filter: Filter, used: ColumnMask) -> Result<Vec<&'a [u8]>, QueryError> {
        let rows = self.snapshot.scan(&filter).collect();
        self.snapshot.budget.check()?;
        let topic = self.topic(Role::Anchor(used), filter.into());
        self.found.push(topic);
        Ok(rows)
    }

    fn charge(&mut self, steps: usize) {
        self.snapshot.budget.spend(steps);
    }
}

pub(crate) fn blame(query: QueryId, error: QueryError) -> QueryError {
    QueryError {
        query: Some(query),
        ..error
    }
}

pub(crate) fn distinct<T: Ord>(mut items: Vec<T>) -> Vec<T> {
    items.sort_unstable();
    items.dedup();
    items
}
