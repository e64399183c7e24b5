//! Binds a catch-up's queries one at a time, in a subscriber set of their own.

use super::Slice;
use crate::anchors::check_followed;
use crate::subscriber_set::{SubscribedQuery, Subscriber, SubscriberSet, blame};
use crate::topics::Topics;
use crate::{ConnectionId, Deltas, Fanout, Limits};
use std::collections::VecDeque;
use worldkeep_protocol::QueryError;
use worldkeep_schema::Offset;
use worldkeep_search::{DeferredSearches, WorldAt, work};
use worldkeep_state::Change;

/// Following one small commit takes about as long as reading this many rows.
const COMMIT_WORK: usize = 12;
/// Thousands may be behind at once, so none keeps the room that a long commit took.
const OPS_BYTES_KEPT: usize = 1 << 10;
/// What the one connection of such a subscriber set is called.
pub(super) const CONNECTION: ConnectionId = ConnectionId { group: 0, slot: 0 };

/// A subscriber set of one.
pub(super) struct BoundSet {
    pub subscriber_set: SubscriberSet,
    fanout: Fanout,
    deltas: Deltas,
}

pub(super) struct Binding {
    /// With the queries that are bound. Their topics are not held until it is installed.
    pub subscriber: Subscriber,
    /// The first is under way, and stays there if it fails.
    pub unbound: VecDeque<SubscribedQuery>,
    deferred: DeferredSearches,
}

impl BoundSet {
    pub fn new(limits: &Limits) -> BoundSet {
        let limits = Limits {
            commit_work_max: limits.step_work(),
            searches_work_max: limits.brief_work,
            // Those lists must be shown every write.
            joined_values_max: 0,
            paced: false,
            ..*limits
        };
        BoundSet {
            subscriber_set: SubscriberSet::new(limits),
            fanout: Fanout::new(CONNECTION.group),
            deltas: Deltas::default(),
        }
    }

    pub fn subscriber(&self) -> &Subscriber {
        self.subscriber_set.subscriber(CONNECTION)
    }

    pub fn install(&mut self, subscriber: Subscriber) {
        self.change(|subscriber_set, deltas| subscriber_set.install(subscriber, deltas));
    }

    /// Takes a commit as [`SubscriberSet::commit_part`] does, and spends its work. Returns the connection's operations, and
    /// whether it has bound queries again.
    pub fn follow<'a, C: Iterator<Item = Change<'a>> + Clone>(
        &mut self,
        after: WorldAt<'a, '_>,
        changes: (C, impl FnOnce(&Topics) -> Option<C>),
    ) -> (Vec<u8>, bool) {
        let ops = self.change(|set, deltas| set.commit_part(after, changes, deltas));
        let set = &mut self.subscriber_set;
        let [searched, tried, rebound] =
            [&mut set.work, &mut set.tried, &mut set.bindings].map(std::mem::take);
        (after.budget).spend(COMMIT_WORK + searched + tried + ops.len() / work::BYTES_PER_ROW);
        (ops, rebound > 0)
    }

    /// Returns the operations that `change` has for the connection.
    pub fn change(&mut self, change: impl FnOnce(&mut SubscriberSet, &mut Deltas)) -> Vec<u8> {
        self.deltas.clear();
        self.subscriber_set.resized.clear();
        let (steps, ()) = (self.deltas).record(|deltas| change(&mut self.subscriber_set, deltas));
        let mut ops = Vec::new();
        (self.fanout).run(&self.deltas, steps, |_, more| ops.extend_from_slice(more));
        self.deltas.ops.clear();
        self.deltas.ops.shrink_to(OPS_BYTES_KEPT);
        ops
    }
}

impl Binding {
    pub fn new(subscriber: Subscriber, unbound: &[SubscribedQuery]) -> Binding {
        Binding {
            subscriber,
            unbound: unbound.iter().cloned().collect(),
            deferred: DeferredSearches::default(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.unbound.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.deferred.held_bytes()
    }

    pub fn noted_bytes(&self) -> usize {
        self.deferred.noted_bytes()
    }

    /// Takes the query that is under way.
    pub fn take_first(&mut self) -> Option<SubscribedQuery> {
        self.deferred = DeferredSearches::default();
        self.unbound.pop_front()
    }

    pub fn step(
        &mut self,
        slice: &mut Slice,
        offset: Offset,
        topics: &mut Topics,
    ) -> Result<(), QueryError> {
        let (world_at, principal) = (slice.latest.at(offset), self.subscriber.principal);
        let query = &self.unbound[0];
        let bound = self
            .deferred
            .step(world_at, slice.limits.step_work(), |world_at| {
                let mut subscription = query.plan(world_at, slice.plans, principal)?;
                subscription
                    .bind(world_at, topics, principal.identity)
                    .map(|()| subscription)
            });
        check_followed(self.deferred.bytes()).map_err(|error| blame(query.id, error))?;
        if let Some(subscription) = bound {
            world_at.budget.spend(self.subscriber.subscriptions.len());
            self.subscriber.add(subscription?, world_at.catalog)?;
            match self.subscriber.check(slice.limits) {
                Ok(()) => _ = self.take_first(),
                Err(error) => self.make_room(error)?,
            }
        }
        Ok(())
    }

    /// Takes back the query that is under way, and has one bound coarsely before it is tried again.
    fn make_room(&mut self, error: QueryError) -> Result<(), QueryError> {
        let (id, coarse) = (self.unbound[0].id, self.subscriber.make_room());
        (self.subscriber.subscriptions).pop_if(|it| it.query.id == id);
        let coarse = coarse.ok_or_else(|| blame(id, error))?;
        self.unbound.pop_front_if(|it| it.id == coarse.id);
        self.unbound.push_front(coarse);
        self.deferred = DeferredSearches::default();
        Ok(())
    }
}
