//! One connection's queries, and the limits on all of them together.

use super::subscription::distinct;
use super::{SubscribedQuery, Subscription, TopicIds, blame};
use crate::limits::at_most;
use crate::{ConnectionId, Limits};
use hashbrown::HashSet;
use std::collections::BTreeMap;
use worldkeep_protocol::{QUERIES_BYTES_MAX, QueryError, QueryErrorKind, QueryId, TableShape};
use worldkeep_query::{Catalog, Grain};
use worldkeep_schema::limits::{QUERIES_MAX, SNAPSHOT_BYTES_MAX};
use worldkeep_schema::{Identity, Principal, TableId};

/// Its topics are those of one subscriber set.
#[derive(Clone)]
pub(crate) struct Subscriber {
    pub connection: ConnectionId,
    pub principal: Principal,
    pub subscriptions: Vec<Subscription>,
    /// The queries that could not be served. They count toward its limits.
    pub suspended: Vec<SubscribedQuery>,
    /// The present commit has left it behind, so it holds no topics.
    pub evicted: bool,
    /// It was bound without reading its rows, as in a resume, so some of its topics may have no row count.
    pub may_be_uncounted: bool,
}

impl Subscriber {
    pub fn new(
        connection: ConnectionId,
        principal: Principal,
        suspended: Vec<SubscribedQuery>,
    ) -> Subscriber {
        Subscriber {
            connection,
            principal,
            subscriptions: Vec::new(),
            suspended,
            evicted: false,
            may_be_uncounted: false,
        }
    }

    pub fn copy_for(&self, connection: ConnectionId) -> Subscriber {
        Subscriber {
            connection,
            ..self.clone()
        }
    }

    /// `None` for an administrator, who has no share to keep to.
    #[inline]
    pub fn player(&self) -> Option<Identity> {
        (!self.principal.admin).then_some(self.principal.identity)
    }

    /// A copy without the queries that a change drops or replaces, if there is room for its new ones.
    pub fn before_adding(
        &self,
        drop: &[QueryId],
        set: &[SubscribedQuery],
    ) -> Result<Subscriber, QueryError> {
        let ids = set.iter().map(|it| it.id);
        check_ids(ids.clone())?;
        let named = HashSet::<_>::from_iter(ids.chain(drop.iter().copied()));
        let mut kept = self.clone();
        kept.subscriptions
            .retain(|it| !named.contains(&it.query.id));
        kept.suspended.retain(|it| !named.contains(&it.id));
        let after = kept.queries().chain(set).map(SubscribedQuery::sent_bytes);
        at_most(after.clone().count(), QUERIES_MAX, "subscriptions")?;
        // Only here is it known which of a client's earlier changes were refused.
        let before = self.queries().map(SubscribedQuery::sent_bytes).sum();
        let limit = QUERIES_BYTES_MAX.max(before);
        at_most(after.sum(), limit, "bytes of queries and their parameters").map(|()| kept)
    }

    pub fn queries(&self) -> impl Iterator<Item = &SubscribedQuery> + Clone {
        (self.subscriptions.iter().map(|it| &it.query)).chain(&self.suspended)
    }

    /// Adds one that is bound, if it goes with the others. Unless it [fits](Subscriber::check), it must then
    /// [make room](Subscriber::make_room).
    pub fn add(&mut self, subscription: Subscription, catalog: &Catalog) -> Result<(), QueryError> {
        let (id, shape) = (subscription.query.id, subscription.shape_id());
        let mut others = self
            .subscriptions
            .iter()
            .filter(|it| it.shape_id() == shape);
        if others.any(|other| !other.has_shape_of(&subscription, catalog)) {
            let reason = match subscription.query.list {
                Some(number) => format!("two lists have the number {number}"),
                None => format!(
                    "all of a client's queries on `{}` must choose the same columns, unless they are lists",
                    catalog.table(shape).name()
                ),
            };
            return Err(QueryError {
                query: Some(id),
                kind: QueryErrorKind::Unsupported,
                reason,
            });
        }
        let all = self.subscriptions.iter().chain([&subscription]);
        let shape_bytes = all.map(|it| it.shape_bytes as usize).sum();
        at_most(
            shape_bytes,
            SNAPSHOT_BYTES_MAX,
            "bytes of their lists' types",
        )
        .map_err(|error| blame(id, error))?;
        self.subscriptions.push(subscription);
        Ok(())
    }

    /// Whether it might keep to its limits if some query were bound coarsely.
    pub fn may_make_room(&self) -> bool {
        self.subscriptions.iter().any(|it| it.may_be_coarser)
    }

    /// Takes out the query that has most topics of those that may be coarser. It must be bound again.
    pub fn make_room(&mut self) -> Option<SubscribedQuery> {
        let fine = (self.subscriptions.iter().enumerate()).filter(|it| it.1.may_be_coarser);
        let (at, _) = fine.max_by_key(|(_, it)| (it.topic_count(), it.query.id))?;
        let mut query = self.subscriptions.remove(at).query;
        query.grain = Grain::Coarse;
        Some(query)
    }

    /// Checks the limits on its memory and its topics.
    pub fn check(&self, limits: &Limits) -> Result<(), QueryError> {
        let served = self.subscriptions.iter().map(Subscription::held_bytes);
        let bytes = served.chain(self.suspended.iter().map(SubscribedQuery::sent_bytes));
        at_most(
            bytes.sum(),
            limits.held_bytes_max,
            "bytes of a node's memory",
        )?;
        let mut count = self
            .subscriptions
            .iter()
            .map(Subscription::topic_count)
            .sum();
        if count > limits.topics_max {
            let public = (self.subscriptions.iter()).filter(|it| !it.prepared.plan.has_rules());
            let topics = TopicIds::from_iter(public.flat_map(|it| it.topics.iter().copied()));
            count -= topics.len();
            count += distinct(topics).len();
        }
        at_most(count, limits.topics_max, "separate keys and ranges")
    }

    /// Sorted and distinct.
    pub fn topics(&self) -> TopicIds {
        let all = self.subscriptions.iter().map(|it| &it.topics);
        let mut topics = TopicIds::with_capacity(all.clone().map(|it| it.len()).sum());
        all.for_each(|it| topics.extend_from_slice(it));
        distinct(topics)
    }

    /// The queries whose tables in its cache the present publish replaces.
    pub fn outdated_queries(&self) -> Vec<QueryId> {
        let outdated = self.subscriptions.iter().filter(|it| it.is_outdated);
        let shapes = HashSet::<_>::from_iter(outdated.map(Subscription::shape_id));
        let replaced = (self.subscriptions.iter()).filter(|it| shapes.contains(&it.shape_id()));
        replaced.map(|it| it.query.id).collect()
    }

    /// One query for each of its shapes.
    pub fn by_shape(&self) -> BTreeMap<TableId, &Subscription> {
        self.subscriptions
            .iter()
            .map(|it| (it.shape_id(), it))
            .collect()
    }

    pub fn shapes(&self, catalog: &Catalog) -> Vec<TableShape> {
        self.by_shape()
            .values()
            .map(|it| it.shape(catalog))
            .collect()
    }
}

/// Checks that one client could have queries with all these ids.
pub(crate) fn check_ids(mut ids: impl ExactSizeIterator<Item = QueryId>) -> Result<(), QueryError> {
    at_most(ids.len(), QUERIES_MAX, "subscriptions")?;
    let mut seen = HashSet::new();
    let twice = ids.find(|id| !seen.insert(*id));
    twice.map_or(Ok(()), |id| {
        Err(QueryError {
            query: Some(id),
            kind: QueryErrorKind::Invalid,
            reason: "two queries have the same id".to_owned(),
        })
    })
}
