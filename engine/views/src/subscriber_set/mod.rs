//! Connections that commits keep up to date together, and the topics that they hold.

mod cells;
mod commit;
mod counts;
mod joining;
mod keyed;
mod loads;
mod matching;
mod op_order;
mod operations;
mod overlaps;
mod oversized;
mod parties;
mod permission_changes;
mod routing;
mod row_counts;
mod sliding;
mod subscriber;
mod subscription;
mod unions;
mod view_move;

pub(crate) use cells::{CellShapes, cell_shapes};
pub use loads::TIME_SHARE;
pub(crate) use op_order::{OpPlace, request_sort_key, sort_rows};
pub(crate) use operations::write_shared;
pub(crate) use overlaps::Overlaps;
pub(crate) use routing::Hit;
pub(crate) use row_counts::topics_to_count;
pub(crate) use subscriber::{Subscriber, check_ids};
pub(crate) use subscription::{SubscribedQuery, Subscription, blame};
pub(crate) use view_move::{for_each_row, turn_for};

use crate::alterations::{Alterations, Effect};
use crate::deltas::TopicId;
use crate::limits::at_most;
use crate::topics::Topics;
use crate::work_cause::WorkCause;
use crate::{ConnectionId, Deltas, Limits, RequestOps};
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use loads::Loads;
use op_order::{OpOrder, OwnOps};
use smallvec::SmallVec;
use std::sync::Arc;
use subscription::distinct;
use unions::Unions;
use view_move::{Touched, ViewMove};
use worldkeep_protocol::QueryError;
use worldkeep_query::Catalog;
use worldkeep_schema::Principal;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_search::{WorldAt, work};
use worldkeep_store::{Slab, SlotId};

pub(crate) struct SubscriberSet {
    pub topics: Topics,
    /// Those whom the latest commit has left behind. They must be removed before the next.
    pub evicted: Vec<(ConnectionId, Eviction)>,
    /// Those whose topics it has made take more memory, or less.
    pub resized: Vec<ConnectionId>,
    pub loads: Loads,
    /// Of commits: the rows read, all other work, and the views bound again.
    pub work: usize,
    pub tried: usize,
    pub bindings: usize,
    pub limits: Limits,
    subscribers: Slab<Subscriber>,
    by_connection: HashMap<ConnectionId, SubscriberId>,
    /// How many of the loads' verdicts have been acted on.
    heeded_verdicts: u64,
    unions: Unions,
    /// Set while a commit is shown in parts. A count may repeat.
    deferred_counts: Option<counts::ChangedCounts>,
    /// Kept for their capacity.
    hits: Vec<Hit>,
    keyed: keyed::KeyedCommit,
    cells: Vec<sliding::Cell>,
    key: Vec<u8>,
}

type SubscriberId = u32;
/// All of a connection's. Allocating for them would wait for memory in the middle of a move.
pub(crate) type TopicIds = SmallVec<[TopicId; 64]>;

impl SubscriberSet {
    pub fn new(limits: Limits) -> SubscriberSet {
        SubscriberSet {
            topics: Topics::new(&limits),
            evicted: Vec::new(),
            resized: Vec::new(),
            loads: Loads::new(limits.paced),
            work: 0,
            tried: 0,
            bindings: 0,
            limits,
            subscribers: Slab::default(),
            by_connection: HashMap::new(),
            heeded_verdicts: 0,
            unions: Unions::default(),
            deferred_counts: None,
            hits: Vec::new(),
            keyed: Default::default(),
            cells: Vec::new(),
            key: Vec::new(),
        }
    }

    #[inline]
    pub fn commit_work(&self) -> usize {
        self.work + self.tried
    }

    pub fn len(&self) -> usize {
        self.subscribers.len()
    }

    pub fn get(&self, connection: ConnectionId) -> Option<&Subscriber> {
        Some(&self.subscribers[SlotId(*self.by_connection.get(&connection)?)])
    }

    pub fn subscriber(&self, connection: ConnectionId) -> &Subscriber {
        &self.subscribers[SlotId(self.by_connection[&connection])]
    }

    /// The operations that take a cache from the connection's present queries, if any, to those of
    /// `subscriber`. They are read at once, as for a move.
    pub fn rows_for(
        &mut self,
        world_at: WorldAt,
        subscriber: &mut Subscriber,
        deltas: &mut Deltas,
    ) -> Result<RequestOps, QueryError> {
        let old = self.staying(subscriber, world_at.catalog);
        let new = TopicIds::from_iter(self.watched(&subscriber.topics()));
        let cell_shapes = self.cell_shapes_for(subscriber, [&old, &new]);
        let view_move = ViewMove::new(&self.topics, old, new, cell_shapes);
        let (budget, mut ops) = (world_at.budget, Vec::new());
        budget.spend((view_move.old.len() + view_move.new.len()) * work::HELD_TOPIC);
        let mut own = OwnOps::new(&mut ops, OpOrder::OfRequest);
        let out = (&mut own, budget.bytes_max());
        if !view_move.write_moved_rows(world_at, &mut self.topics, (Touched::default(), None), out)
        {
            budget.spend(budget.left() + 1);
        }
        budget.check()?;
        counts::write_counts(
            &self.topics,
            [&view_move.old, &view_move.new],
            &[],
            &mut own,
        );
        let by_shape = std::mem::take(&mut own.copied_by_shape);
        let (bytes, (copies, copied_bytes)) = (own.len(), own.finish());
        budget.spend(bytes / work::BYTES_PER_ROW);
        row_counts::complete(world_at, &mut self.topics, subscriber, &self.limits);
        budget.check()?;
        self.check_size(subscriber, bytes)?;
        self.topics.pass_instructions(deltas);
        Ok(deltas.add_request(ops, (&copies, copied_bytes), by_shape))
    }

    /// For a connection that goes from its present queries, if any, to those of `subscriber`.
    pub fn cell_shapes_for(&self, subscriber: &Subscriber, topics: [&[TopicId]; 2]) -> CellShapes {
        let subscribers = self
            .get(subscriber.connection)
            .into_iter()
            .chain([subscriber]);
        cell_shapes(&self.topics, subscribers, topics)
    }

    /// The connection's present topics whose rows its client keeps on changing to the queries of `subscriber`.
    /// It drops a table that goes, or changes its shape, by itself.
    pub fn staying(&self, subscriber: &Subscriber, catalog: &Catalog) -> TopicIds {
        if !self.by_connection.contains_key(&subscriber.connection) {
            return TopicIds::new();
        }
        let new = subscriber.by_shape();
        let stays = |old: &&Subscription| {
            new.get(&old.shape_id())
                .is_some_and(|it| it.has_shape_of(old, catalog))
        };
        let staying = self
            .subscriber(subscriber.connection)
            .subscriptions
            .iter()
            .filter(stays);
        distinct(staying.flat_map(|it| self.watched(&it.topics)).collect())
    }

    /// Adds a subscriber that was bound here, or replaces the one for its connection.
    pub fn install(&mut self, mut subscriber: Subscriber, deltas: &mut Deltas) {
        subscriber.subscriptions.shrink_to_fit();
        self.rehold_loads(&subscriber);
        let new = subscriber.topics();
        let (id, old) = match self.by_connection.entry(subscriber.connection) {
            Entry::Occupied(known) => {
                let old =
                    std::mem::replace(&mut self.subscribers[SlotId(*known.get())], subscriber);
                (*known.get(), old.topics())
            }
            Entry::Vacant(vacant) => (
                *vacant.insert(self.subscribers.insert(subscriber).0),
                TopicIds::new(),
            ),
        };
        self.rehold(id, &old, &new, deltas);
        self.topics.sweep();
    }

    /// Has the loads count the queries of `new` in place of those that its connection has here.
    fn rehold_loads(&mut self, new: &Subscriber) {
        let old = self.by_connection.get(&new.connection);
        let old = old.map_or(&[][..], |&id| &self.subscribers[SlotId(id)].subscriptions);
        // Those that a change keeps come first, in their old order.
        let mut added = new.subscriptions.iter().peekable();
        let dropped = Vec::from_iter(old.iter().filter(|old| {
            let is_same = |it: &&Subscription| {
                Arc::ptr_eq(&it.prepared, &old.prepared) && it.topics == old.topics
            };
            added.next_if(is_same).is_none()
        }));
        let added = added.map(|it| (it, [&[][..], &it.topics]));
        for (it, topics) in added.chain(dropped.into_iter().map(|it| (it, [&it.topics, &[][..]]))) {
            (self.loads).rehold(&mut self.topics, (new.player(), &it.prepared), topics);
        }
    }

    /// Adds a subscriber that is bound among `others`, at the offset at which this subscriber set stands. It
    /// reads no row, so it is brief however long the binding was.
    pub fn adopt(
        &mut self,
        world_at: WorldAt,
        (mut subscriber, others): (Subscriber, &Topics),
        deltas: &mut Deltas,
    ) {
        for subscription in &mut subscriber.subscriptions {
            let copy = |&topic: &TopicId| self.topics.copy(world_at, others, topic);
            subscription.topics = distinct(subscription.topics.iter().map(copy).collect());
        }
        self.install(subscriber, deltas);
    }

    /// What it returns has no topics.
    pub fn remove(&mut self, connection: ConnectionId, deltas: &mut Deltas) -> Option<Subscriber> {
        let id = self.by_connection.remove(&connection)?;
        self.release_all(id, deltas);
        self.topics.sweep();
        Some(self.subscribers.remove(SlotId(id)))
    }

    /// What commits here have done for a query, with all of the work on the topics that it shares.
    pub fn work_for(&self, subscription: &Subscription) -> usize {
        let causes = self.causes_of(&subscription.topics);
        subscription.move_work + causes.map(|it| self.loads.work_for(it)).sum::<usize>()
    }

    /// See [`Views::work_for_none_but`](crate::Views::work_for_none_but).
    pub fn work_for_none_but(&self, connection: ConnectionId) -> usize {
        let subscriber = self.subscriber(connection);
        let own_work = |it| self.loads.own_work_for(it, subscriber.principal.identity);
        self.causes_of(&subscriber.topics()).map(own_work).sum()
    }

    fn causes_of(&self, topics: &[TopicId]) -> impl Iterator<Item = WorkCause> + use<> {
        let mut causes = SmallVec::<[_; 8]>::new();
        for &topic in topics {
            self.topics.for_each_cause(topic, |it| causes.push(it));
        }
        distinct(causes).into_iter()
    }

    /// Evicts the connections whose queries or rules read a table that a publish has altered.
    pub fn evict_altered(&mut self, alterations: Alterations, deltas: &mut Deltas) {
        let mut known = HashMap::new();
        for id in self.subscribers_with(|_| true) {
            // A binding may now make other topics than a slide, and hidden rows can decide which a move takes.
            (self.subscribers[SlotId(id)].subscriptions.iter_mut()).for_each(|it| it.window = None);
            let effects = self.subscribers[SlotId(id)]
                .subscriptions
                .iter_mut()
                .map(|it| {
                    let plan = known.entry((Arc::as_ptr(&it.prepared), it.columns()));
                    let effect =
                        *plan.or_insert_with(|| alterations.effect_on(&it.prepared, it.columns()));
                    it.is_outdated = effect == Effect::OtherRows;
                    effect
                });
            match effects.max() {
                None | Some(Effect::None) => {}
                Some(Effect::SameRows) => self.evict(id, Eviction::TooLong, deltas),
                Some(Effect::OtherRows) => self.evict(id, Eviction::SchemaChanged, deltas),
            }
        }
        self.topics.sweep();
    }

    fn subscribers_with(&self, wanted: impl Fn(&Subscriber) -> bool) -> Vec<SubscriberId> {
        let subscribers = self.subscribers.iter();
        let found = subscribers.filter(|(_, w)| !w.evicted && wanted(w));
        found.map(|(id, _)| id.0).collect()
    }

    fn evict(&mut self, id: SubscriberId, eviction: Eviction, deltas: &mut Deltas) {
        self.release_all(id, deltas);
        let subscriber = &mut self.subscribers[SlotId(id)];
        subscriber.evicted = true;
        self.evicted.push((subscriber.connection, eviction));
    }

    fn release_all(&mut self, id: SubscriberId, deltas: &mut Deltas) {
        let subscriber = &mut self.subscribers[SlotId(id)];
        let old = subscriber.topics();
        for &topic in &old {
            self.topics.prefetch(topic);
            self.topics.prefetch_subject(topic);
        }
        let player = subscriber.player();
        for it in &mut subscriber.subscriptions {
            (self.loads).rehold(&mut self.topics, (player, &it.prepared), [&it.topics, &[]]);
            it.topics.clear();
        }
        self.rehold(id, &old, &[], deltas);
    }

    /// Makes a subscriber hold `new` in place of `old`, and tells its connection group.
    fn rehold(&mut self, id: SubscriberId, old: &[TopicId], new: &[TopicId], deltas: &mut Deltas) {
        let removed: TopicIds = lacking(old, new).collect();
        let added: TopicIds = lacking(new, old).collect();
        (added.iter()).for_each(|&topic| self.topics.hold(topic, id));
        (removed.iter()).for_each(|&topic| self.topics.release(topic, id));
        let (subscriber, topics) = (&self.subscribers[SlotId(id)], &self.topics);
        if old != new {
            self.unions.rehold(topics, old, new);
        }
        deltas.rewatch(
            subscriber.connection,
            self.watched(&removed),
            self.watched(&added),
        );
    }

    /// Those of `topics` whose rows connections get.
    pub fn watched(&self, topics: &[TopicId]) -> impl Iterator<Item = TopicId> {
        (topics.iter().copied()).filter(|&topic| self.topics.role(topic).shape().is_some())
    }

    /// What a topic adds to a client's rows. A sum over a rule's branches would show in how many
    /// ways a row is visible.
    pub fn counted_rows(&self, principal: Principal, topic: TopicId) -> usize {
        let counts = principal.admin || !self.topics.group_of(topic).is_guarded;
        usize::from(counts) * self.topics.sent_rows(topic)
    }

    fn check_size(&self, subscriber: &Subscriber, op_bytes: usize) -> Result<(), QueryError> {
        at_most(op_bytes, SNAPSHOT_BYTES_MAX, "bytes at once")?;
        let rows_max = self.limits.rows_max_for(subscriber.principal);
        let topics: usize = subscriber
            .subscriptions
            .iter()
            .map(|it| it.topics.len())
            .sum();
        // Counting would fetch every topic.
        if topics * self.topics.largest_row_count() as usize <= rows_max {
            return Ok(());
        }
        let rows = subscriber
            .topics()
            .into_iter()
            .map(|it| self.counted_rows(subscriber.principal, it));
        at_most(rows.sum(), rows_max, "rows")
    }
}

/// The topics of `these` that `those` lack. Both are sorted.
pub(crate) fn lacking(these: &[TopicId], mut those: &[TopicId]) -> impl Iterator<Item = TopicId> {
    these.iter().copied().filter(move |topic| {
        while those.first().is_some_and(|other| other < topic) {
            those = &those[1..];
        }
        those.first() != Some(topic)
    })
}

/// Why a commit has left a connection behind.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Eviction {
    /// Its view would have taken too long, or its queries must only be planned again. It will get
    /// the transaction later.
    TooLong,
    /// It will get a snapshot, which may keep the tables that the publish has not altered.
    SchemaChanged,
    /// It will get a snapshot.
    TooLarge,
}
