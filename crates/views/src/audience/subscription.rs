//! One standing query of one viewer, and the topics that it comes to.

use super::TopicIds;
use crate::deltas::TopicId;
use crate::plans::Prepared;
use crate::read::Snapshot;
use crate::topics::{Contest, Role, Topics};
use smallvec::{Array, SmallVec};
use std::sync::Arc;
use worldkeep_protocol::{Query, QueryError, QueryId};
use worldkeep_query::{AnchorRows, Anchors, Selection};
use worldkeep_schema::{Codec, ColumnMask, DecodeError, Identity, Reader, Value};

/// The places of this many topics are fetched side by side, before any is looked up.
const FORESEEN_MAX: usize = 32;
/// Every binding decodes the parameters again, also those that the query does not use.
const DECODED_BYTES_PER_STEP: usize = 16;

#[derive(Clone)]
pub(crate) struct Subscription {
    pub id: QueryId,
    pub prepared: Arc<Prepared>,
    /// Encoded, which is their smallest form, and fit for any later plan of the text.
    parameters: SmallVec<[u8; 24]>,
    /// Those that it watches and those that it follows. Sorted and distinct.
    pub topics: SmallVec<[TopicId; 10]>,
    topic_bytes: u32,
}

/// Makes a topic of whatever a binding reads.
struct Follower<'a, 'b, 't> {
    snapshot: Snapshot<'a, 'b>,
    topics: &'t mut Topics,
    found: TopicIds,
    bytes: usize,
}

impl Subscription {
    /// It has no topics until it is bound.
    pub fn new(id: QueryId, prepared: Arc<Prepared>, query: &Query) -> Subscription {
        Subscription {
            id,
            prepared,
            parameters: query.parameters.to_bytes()[..].into(),
            topics: SmallVec::new(),
            topic_bytes: 0,
        }
    }

    pub fn query(&self) -> Query {
        let parameters = self.parameters().into_iter();
        Query {
            text: self.prepared.text.to_string(),
            parameters: (parameters.map(|(name, value)| (name.to_owned(), value))).collect(),
        }
    }

    fn parameters(&self) -> SmallVec<[(&str, Value); 2]> {
        let mut reader = Reader::new(&self.parameters);
        let count = reader.length().expect("its own encoding");
        let next = |_| Ok::<_, DecodeError>((reader.str()?, Value::decode(&mut reader)?));
        // Values nested more deeply than any type are refused by binding as missing.
        ((0..count).map(next).collect::<Result<_, _>>()).unwrap_or_default()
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
            found: TopicIds::new(),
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
        match bound.limit {
            None => follower.add_all(Role::Rows(plan.columns()), bound.selections),
            Some((0, _)) => {}
            Some((limit, order)) => {
                let first = follower.found.len();
                follower.add_all(Role::Feed, bound.selections);
                snapshot.budget.check()?;
                let contest = Contest {
                    table: plan.table(),
                    feeds: distinct(TopicIds::from(&follower.found[first..]))[..].into(),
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
    fn add(&mut self, role: Role, selection: Selection) {
        self.bytes += selection.bytes();
        (self.found).push(self.topics.selection(self.snapshot, role, selection));
    }

    /// Stops once the budget is exhausted.
    fn add_all(&mut self, role: Role, selections: Vec<Selection>) {
        for selection in selections.iter().take(FORESEEN_MAX) {
            self.topics.foresee(role, selection);
        }
        let budget = self.snapshot.budget;
        for selection in selections.into_iter().take_while(|_| budget.spend(1)) {
            self.add(role, selection);
        }
    }
}

impl<'a> Anchors<'a> for Follower<'a, '_, '_> {
    fn read(
        &mut self,
        selection: Selection,
        mut used: ColumnMask,
    ) -> Result<AnchorRows<'a>, QueryError> {
        let rows = self.snapshot.anchor_rows(&selection)?;
        // All the partners are followed, since following some would show which rows are hidden.
        for link in &selection.links {
            let (near, far) = link.columns();
            used.0 |= near.0;
            self.add(Role::Anchor(far), link.filter.clone().into());
        }
        self.add(Role::Anchor(used), selection);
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

#[inline]
pub(crate) fn distinct<A: Array<Item: Ord>>(mut items: SmallVec<A>) -> SmallVec<A> {
    items.sort_unstable();
    items.dedup();
    items
}
