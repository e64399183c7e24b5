//! The viewers, their queries, and the topics that they hold.

mod blame;
mod commit;
mod delays;
mod joining;
mod long_read;
mod matching;
mod overlaps;
mod oversized;
mod progress;
mod routing;
mod scouts;
mod shift;
mod subscription;
mod tries;

pub(crate) use long_read::ReadRows;
pub(crate) use subscription::{Subscription, blame};

use crate::accounts::Accounts;
use crate::alterations::{Alterations, Effect};
use crate::crowds::{Source, TextId};
use crate::deltas::TopicId;
use crate::plans::Prepared;
use crate::topics::{Role, Topics};
use crate::{Deltas, Eviction, Limits, Viewer};
use delays::Delays;
use hashbrown::hash_map::Entry;
use hashbrown::{HashMap, HashSet};
use long_read::{LongRead, is_shadow};
use routing::Hit;
use shift::{HiddenTables, Shift};
use smallvec::SmallVec;
use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use subscription::distinct;
use tries::rate_of;
use worldkeep_protocol::{QUERIES_BYTES_MAX, Query, QueryError, QueryErrorKind, QueryId};
use worldkeep_query::{Catalog, Meter, Order, too_large};
use worldkeep_schema::limits::{QUERIES_MAX, SNAPSHOT_BYTES_MAX};
use worldkeep_schema::{Codec, ColumnMask, Identity, Principal, TableId};
use worldkeep_search::{Snapshot, work};
use worldkeep_store::{Slab, SlotId};

pub(crate) struct Audience {
    pub topics: Topics,
    pub evicted: Vec<(Viewer, Eviction)>,
    pub accounts: Accounts,
    /// Of commits: the rows read, all other work, and the views bound again.
    pub work: usize,
    pub tried: usize,
    pub bindings: usize,
    delays: Delays,
    limits: Limits,
    watchers: Slab<Watcher>,
    by_viewer: HashMap<Viewer, WatcherId>,
    /// By their viewers, each of which has one at most.
    reads: HashMap<Viewer, LongRead>,
    started_reads: Vec<Viewer>,
    /// See [`Audience::take_costly`].
    costly: HashMap<Viewer, Vec<QueryId>>,
    shuffles: u64,
    /// Kept for its capacity.
    hits: Vec<Hit>,
}

type WatcherId = u32;
/// All of a viewer's. Allocating for them would wait for memory in the middle of a move.
type TopicIds = SmallVec<[TopicId; 64]>;

#[derive(Clone)]
struct Watcher {
    viewer: Viewer,
    principal: Principal,
    is_paced: bool,
    /// What its player pays for each written row.
    rate: u32,
    subscriptions: Box<[Subscription]>,
    /// The queries that could not be served, each encoded. They count toward its limits.
    suspended: Box<[(QueryId, Box<[u8]>)]>,
    /// It holds no topics, and its cache is stale.
    evicted: bool,
}

impl Watcher {
    #[inline]
    fn payer(&self) -> Option<Identity> {
        self.is_paced.then_some(self.principal.identity)
    }

    /// Whether any of its queries reads a table with a rule.
    fn is_guarded(&self) -> bool {
        (self.subscriptions.iter()).any(|it| it.fingerprint().is_some())
    }

    /// Visits nothing unless it has a payer.
    fn for_each_text(&self, mut visit: impl FnMut(TextId, Identity)) {
        if let Some(payer) = self.payer() {
            (self.subscriptions.iter()).for_each(|it| visit(it.prepared.text_id, payer));
        }
    }

    /// For each of some of its topics, the first query that has it.
    fn sources_of(&self, topics: &[TopicId]) -> Vec<Option<Source>> {
        let mut sources = vec![None; topics.len()];
        for subscription in &self.subscriptions {
            let found = subscription
                .topics
                .iter()
                .flat_map(|it| topics.binary_search(it));
            let Prepared { text, plan, .. } = &*subscription.prepared;
            let source = Source {
                text: subscription.prepared.text_id,
                topics: subscription.topic_count(),
                is_public: !plan.has_rules(),
                is_fixed: !text.contains(':'),
            };
            found.for_each(|at| _ = sources[at].get_or_insert(source));
        }
        sources
    }
}

/// What a change of queries does about the rows that enter and leave.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Rows {
    Send,
    /// The client starts from an empty cache, and its other queries are dropped.
    SendAll,
    /// The same, but nothing changes.
    Try,
    /// The client has them, so they are only counted.
    Count,
    Ignore,
}

pub(crate) struct Request<'r> {
    pub viewer: Viewer,
    pub principal: Principal,
    pub drop: &'r [QueryId],
    pub set: Vec<Subscription>,
    pub rows: Rows,
}

pub(crate) type Shapes = BTreeMap<TableId, ColumnMask>;

/// A change of queries that is bound, and not yet made.
struct PlannedChange {
    watcher: Watcher,
    shift: Shift,
    shapes: Shapes,
    /// Of a one-off query.
    limit: Option<(usize, Order)>,
}

impl Audience {
    pub fn new(limits: Limits) -> Audience {
        Audience {
            topics: Topics::new(&limits),
            evicted: Vec::new(),
            accounts: Accounts::new(&limits),
            delays: Delays::new(&limits),
            work: 0,
            tried: 0,
            bindings: 0,
            limits,
            watchers: Slab::default(),
            by_viewer: HashMap::new(),
            reads: HashMap::new(),
            started_reads: Vec::new(),
            costly: HashMap::new(),
            shuffles: 0,
            hits: Vec::new(),
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.watchers.is_empty()
    }

    #[inline]
    pub fn commit_work(&self) -> usize {
        self.work + self.tried
    }

    /// Without the shadows.
    pub fn len(&self) -> usize {
        self.watchers.len() - self.reads.len()
    }

    pub fn queries_of(&self, viewer: Viewer) -> Option<(Principal, Vec<(QueryId, Query)>)> {
        let watcher = self.watcher(viewer)?;
        let queries = watcher.subscriptions.iter().map(|s| (s.id, s.query()));
        Some((watcher.principal, queries.collect()))
    }

    /// As they were last bound.
    pub fn subscriptions_of(&self, viewer: Viewer) -> &[Subscription] {
        (self.watcher(viewer)).map_or(&[], |watcher| &watcher.subscriptions)
    }

    pub fn principal_of(&self, viewer: Viewer) -> Principal {
        self.watchers[SlotId(self.by_viewer[&viewer])].principal
    }

    /// Keeps queries for a viewer that has none of their rows, until a change names them.
    pub fn suspend(&mut self, viewer: Viewer, queries: &[(QueryId, Query)]) {
        let watcher = &mut self.watchers[SlotId(self.by_viewer[&viewer])];
        let encoded = (queries.iter()).map(|(id, query)| (*id, query.to_bytes().into()));
        let earlier = std::mem::take(&mut watcher.suspended);
        watcher.suspended = earlier.into_iter().chain(encoded).collect();
    }

    pub fn suspended(
        &self,
        viewer: Viewer,
        wanted: impl Fn(QueryId) -> bool,
    ) -> Vec<(QueryId, Query)> {
        let all = self.watcher(viewer).into_iter().flat_map(|w| &w.suspended);
        let decoded = |(id, bytes): &(_, Box<[u8]>)| {
            (*id, Query::from_bytes(bytes).expect("its own encoding"))
        };
        all.filter(|(id, _)| wanted(*id)).map(decoded).collect()
    }

    /// Returns the operations and the shapes. On an error nothing has changed.
    pub fn change(
        &mut self,
        snapshot: Snapshot,
        request: Request,
        deltas: &mut Deltas,
    ) -> Result<(Vec<u8>, Shapes), QueryError> {
        let rows = request.rows;
        let result = self.plan_change(snapshot, request).and_then(|change| {
            let (shift, mut ops) = (change.shift, Vec::new());
            let out = (&mut ops, snapshot.budget.bytes_max());
            match rows {
                Rows::Ignore => {}
                Rows::Count => self.count_rows(snapshot, change.watcher.principal, &shift)?,
                _ => {
                    shift.write_moved_rows(snapshot, &mut self.topics, &[], out, |_, _| {});
                    snapshot.budget.spend(ops.len() / work::BYTES_PER_ROW);
                    snapshot.budget.check()?;
                    self.check_size(change.watcher.principal, &shift.new, ops.len())?;
                }
            }
            if rows != Rows::Try {
                self.install(change.watcher, deltas);
            }
            Ok((ops, change.shapes))
        });
        self.topics.sweep();
        result
    }

    /// Queries were admitted a change at a time, so together they may cost more than a request may.
    /// The rest then stay uncounted, which is no reason to refuse them.
    fn count_rows(
        &mut self,
        snapshot: Snapshot,
        principal: Principal,
        shift: &Shift,
    ) -> Result<(), QueryError> {
        let counted = shift.count_rows(snapshot, &mut self.topics, self.limits.brief_work);
        self.check_size(principal, &counted, 0)
    }

    /// The topics that it makes must be held or swept next.
    fn plan_change(
        &mut self,
        snapshot: Snapshot,
        request: Request,
    ) -> Result<PlannedChange, QueryError> {
        let known = self.watcher(request.viewer);
        let current = known.filter(|_| request.rows == Rows::Send);
        let old = current.map_or(TopicIds::new(), |watcher| held(&watcher.subscriptions));
        let (kept, mut subscriptions) = merge(current, &request)?;
        let mut limit = None;
        let (mut hidden, mut old_count) = (HiddenTables::default(), 0);
        for earlier in current.iter().flat_map(|w| &w.subscriptions) {
            hidden.add(earlier);
            old_count += earlier.topic_count();
        }
        let is_named = |id| request.drop.contains(id) || request.set.iter().any(|s| s.id == *id);
        let suspended = current.iter().flat_map(|watcher| &watcher.suspended);
        let suspended = Box::from_iter(suspended.filter(|(id, _)| !is_named(id)).cloned());
        let suspended_bytes: usize = suspended.iter().map(|(_, query)| query.len()).sum();
        at_most(
            subscriptions.len() + suspended.len(),
            QUERIES_MAX,
            "subscriptions",
        )?;
        (snapshot.budget).spend(suspended.len() + suspended_bytes / work::BYTES_PER_ROW);
        if request.rows == Rows::Send {
            // Only here is it known which of a client's earlier changes were refused.
            let before = current.map_or(0, |it| sent_bytes(&it.subscriptions, &it.suspended));
            let limit = before.max(QUERIES_BYTES_MAX);
            let after = sent_bytes(&subscriptions, &suspended);
            at_most(after, limit, "bytes of queries and their parameters")?;
        }
        let shapes = shapes_of(snapshot.catalog, &subscriptions)?;
        for next in kept..subscriptions.len() {
            let viewer = (request.principal.identity, &old[..]);
            limit = subscriptions[next].bind(snapshot, &mut self.topics, viewer)?;
            hidden.add(&subscriptions[next]);
            self.check_bytes(held_bytes(&subscriptions[..=next]) + suspended_bytes)?;
        }
        let new = held(&subscriptions);
        let new_count = self.count_topics(&subscriptions)?;
        let holding = (old_count + new_count) * work::HELD_TOPIC + subscriptions.len();
        let meter = (request.set.first()).map_or(Meter::Open, Subscription::holding_meter);
        snapshot.budget.spend_on(meter, holding);
        let shift = Shift {
            old: self.staying(&old, &shapes),
            new: self.watched(&new).collect(),
            hidden,
            shuffle: self.next_shuffle(snapshot),
        };
        let watcher = Watcher {
            suspended,
            ..self.new_watcher(&request, subscriptions)
        };
        Ok(PlannedChange {
            watcher,
            shift,
            shapes,
            limit,
        })
    }

    fn new_watcher(&self, request: &Request, subscriptions: Vec<Subscription>) -> Watcher {
        Watcher {
            viewer: request.viewer,
            principal: request.principal,
            is_paced: self.limits.paced && !request.principal.admin,
            rate: 0,
            subscriptions: subscriptions.into(),
            suspended: Box::default(),
            evicted: false,
        }
    }

    /// Those of `held` whose rows a client keeps. It drops a table that changes its shape by itself.
    fn staying(&self, held: &[TopicId], shapes: &Shapes) -> TopicIds {
        let stays = |topic: &TopicId| {
            let form = &self.topics.group_of(*topic).form;
            shapes.get(&form.table).map(|&columns| Role::Rows(columns)) == Some(form.role)
        };
        held.iter().copied().filter(stays).collect()
    }

    /// Adds a watcher, or replaces the one for its viewer.
    fn install(&mut self, mut watcher: Watcher, deltas: &mut Deltas) {
        let new = held(&watcher.subscriptions);
        watcher.for_each_text(|text, payer| self.accounts.crowds.add_query(text, payer));
        watcher.rate = self.watcher(watcher.viewer).map_or(0, |known| known.rate);
        let (id, old) = match self.by_viewer.entry(watcher.viewer) {
            Entry::Occupied(known) => {
                let old = std::mem::replace(&mut self.watchers[SlotId(*known.get())], watcher);
                old.for_each_text(|text, payer| self.accounts.crowds.remove_query(text, payer));
                (*known.get(), held(&old.subscriptions))
            }
            Entry::Vacant(vacant) => (
                *vacant.insert(self.watchers.insert(watcher).0),
                TopicIds::new(),
            ),
        };
        self.rehold(id, &old, &new, deltas);
    }

    /// See [`Shift::shuffle`]. No player knows the checksum, and a simulation can repeat it.
    fn next_shuffle(&mut self, snapshot: Snapshot) -> u64 {
        self.shuffles += 1;
        fastrand::Rng::with_seed(snapshot.world.checksum() ^ self.shuffles).u64(..)
    }

    fn watcher(&self, viewer: Viewer) -> Option<&Watcher> {
        Some(&self.watchers[SlotId(*self.by_viewer.get(&viewer)?)])
    }

    pub fn remove(&mut self, viewer: Viewer, deltas: &mut Deltas) {
        if let Some(id) = self.by_viewer.remove(&viewer) {
            self.costly.remove(&viewer);
            self.release_all(id, deltas);
            let watcher = self.watchers.remove(SlotId(id));
            watcher.for_each_text(|text, payer| self.accounts.crowds.remove_query(text, payer));
            if watcher.evicted {
                self.evicted.retain(|(other, _)| *other != viewer);
            }
            self.topics.sweep();
        }
    }

    /// Evicts the viewers whose queries or rules read a table that a publish has altered.
    pub fn evict_altered(&mut self, alterations: Alterations, deltas: &mut Deltas) {
        let mut known = HashMap::new();
        for id in self.watchers_with(|_| true) {
            let effects = self.watchers[SlotId(id)].subscriptions.iter().map(|it| {
                let plan = known.entry(Arc::as_ptr(&it.prepared));
                *plan.or_insert_with(|| alterations.effect_on(&it.prepared))
            });
            match effects.max() {
                None | Some(Effect::None) => {}
                Some(Effect::SameRows) => self.evict(id, Eviction::Postponed, deltas),
                Some(Effect::OtherRows) => self.evict(id, Eviction::SchemaChanged, deltas),
            }
        }
        self.topics.sweep();
    }

    fn watchers_with(&self, wanted: impl Fn(&Watcher) -> bool) -> Vec<WatcherId> {
        let watchers = self.watchers.iter();
        let found = watchers.filter(|(_, w)| !w.evicted && wanted(w));
        found.map(|(id, _)| id.0).collect()
    }

    fn evict(&mut self, id: WatcherId, eviction: Eviction, deltas: &mut Deltas) {
        if eviction == Eviction::Overdrawn {
            self.blame_queries(id);
        }
        self.release_all(id, deltas);
        let watcher = &mut self.watchers[SlotId(id)];
        watcher.evicted = true;
        let viewer = watcher.viewer;
        self.void_read_of(viewer, &eviction);
        (self.evicted).extend((!is_shadow(viewer)).then_some((viewer, eviction)));
    }

    fn release_all(&mut self, id: WatcherId, deltas: &mut Deltas) {
        let subscriptions = &mut self.watchers[SlotId(id)].subscriptions;
        let old = held(subscriptions);
        for &topic in &old {
            self.topics.prefetch(topic);
            self.topics.prefetch_subject(topic);
        }
        subscriptions.iter_mut().for_each(Subscription::unbind);
        self.rehold(id, &old, &[], deltas);
    }

    /// Makes a watcher hold `new` in place of `old`, and tells its shard.
    fn rehold(&mut self, id: WatcherId, old: &[TopicId], new: &[TopicId], deltas: &mut Deltas) {
        let removed: TopicIds = lacking(old, new).collect();
        let added: TopicIds = lacking(new, old).collect();
        (added.iter()).for_each(|&topic| self.topics.hold(topic, id));
        (removed.iter()).for_each(|&topic| self.topics.release(topic, id));
        let (watcher, accounts) = (&mut self.watchers[SlotId(id)], &mut self.accounts);
        if let Some(payer) = watcher.payer() {
            // Most moves add no topic that has a meter.
            let sources = LazyCell::new(|| watcher.sources_of(&added));
            for (at, &topic) in added.iter().enumerate() {
                (self.topics).for_each_meter(topic, |meter| {
                    accounts.hold(meter, payer, sources[at].expect("a query has it"))
                });
            }
            drop(sources);
            for &topic in &removed {
                (self.topics).for_each_meter(topic, |meter| accounts.release(meter, payer));
            }
            // Hidden rows may decide for how long such a shadow lasts, so it costs time instead.
            let rate = match is_shadow(watcher.viewer) && watcher.is_guarded() {
                true => 0,
                false => rate_of(&watcher.subscriptions, &self.topics) as u32,
            };
            accounts.change_rate(payer, std::mem::replace(&mut watcher.rate, rate), rate);
        }
        let viewer = watcher.viewer;
        deltas.rewatch(viewer, self.watched(&removed), self.watched(&added));
    }

    /// Those of `topics` whose rows viewers get.
    fn watched(&self, topics: &[TopicId]) -> impl Iterator<Item = TopicId> {
        (topics.iter().copied()).filter(|&topic| matches!(self.topics.role(topic), Role::Rows(_)))
    }

    fn check_held_bytes(&self, subscriptions: &[Subscription]) -> Result<(), QueryError> {
        self.check_bytes(held_bytes(subscriptions))
    }

    pub fn check_bytes(&self, bytes: usize) -> Result<(), QueryError> {
        at_most(
            bytes,
            self.limits.held_bytes_max,
            "bytes of a node's memory",
        )
    }

    /// Checks the limit on topics, and returns at least what they count as.
    fn count_topics(&self, subscriptions: &[Subscription]) -> Result<usize, QueryError> {
        let mut count = subscriptions.iter().map(Subscription::topic_count).sum();
        if count > self.limits.topics_max {
            let open = subscriptions.iter().filter(|s| s.fingerprint().is_none());
            let all = TopicIds::from_iter(open.flat_map(|s| s.topics.iter().copied()));
            count -= all.len();
            count += distinct(all).len();
        }
        at_most(count, self.limits.topics_max, "separate keys and ranges").map(|()| count)
    }

    fn check_size(
        &self,
        principal: Principal,
        watched: &[TopicId],
        op_bytes: usize,
    ) -> Result<(), QueryError> {
        at_most(op_bytes, SNAPSHOT_BYTES_MAX, "bytes at once")?;
        // A sum over a rule's branches would show in how many ways a row is visible.
        let counts = watched
            .iter()
            .filter(|&&topic| principal.admin || !self.topics.group_of(topic).is_guarded)
            .filter_map(|&topic| self.topics[topic].row_count);
        let rows_max = match principal.admin {
            true => self.limits.rows_max,
            false => self.limits.rows_max.min(self.limits.player_rows_max),
        };
        at_most(counts.map(|count| count as usize).sum(), rows_max, "rows")
    }
}

pub(crate) fn at_most(count: usize, limit: usize, unit: &str) -> Result<(), QueryError> {
    match count <= limit {
        true => Ok(()),
        false => Err(too_large(format!(
            "the client's queries come to over {limit} {unit}"
        ))),
    }
}

/// Checks that one client could have queries with all these ids.
pub fn check_ids(mut ids: impl ExactSizeIterator<Item = QueryId>) -> Result<(), QueryError> {
    at_most(ids.len(), QUERIES_MAX, "subscriptions")?;
    let mut seen = HashSet::new();
    let twice = ids.find(|id| !seen.insert(*id));
    twice.map_or(Ok(()), |id| {
        Err(invalid(Some(id), "two queries have the same id"))
    })
}

fn invalid(query: Option<QueryId>, reason: &str) -> QueryError {
    QueryError {
        query,
        kind: QueryErrorKind::Invalid,
        reason: reason.to_owned(),
    }
}

/// The subscriptions after a request, and how many at their front are already bound.
fn merge(
    current: Option<&Watcher>,
    request: &Request,
) -> Result<(usize, Vec<Subscription>), QueryError> {
    let is_stale = |watcher: &Watcher| watcher.evicted || watcher.principal != request.principal;
    if current.is_some_and(is_stale) {
        return Err(invalid(None, "the cache needs a fresh snapshot first"));
    }
    let set = request.set.iter().map(|s| s.id);
    check_ids(set.clone())?;
    let replaced: HashSet<_> = set.chain(request.drop.iter().copied()).collect();
    let current = current.iter().flat_map(|watcher| &watcher.subscriptions);
    let mut subscriptions: Vec<_> = current
        .filter(|s| !replaced.contains(&s.id))
        .cloned()
        .collect();
    let kept = subscriptions.len();
    subscriptions.extend_from_slice(&request.set);
    Ok((kept, subscriptions))
}

fn shapes_of(catalog: &Catalog, subscriptions: &[Subscription]) -> Result<Shapes, QueryError> {
    let mut shapes = Shapes::new();
    for subscription in subscriptions {
        let plan = &subscription.prepared.plan;
        if *shapes.entry(plan.table()).or_insert(plan.columns()) != plan.columns() {
            return Err(QueryError {
                query: Some(subscription.id),
                kind: QueryErrorKind::Unsupported,
                reason: format!(
                    "all of a client's queries on `{}` must choose the same columns",
                    catalog.table(plan.table()).name()
                ),
            });
        }
    }
    Ok(shapes)
}

fn sent_bytes(subscriptions: &[Subscription], suspended: &[(QueryId, Box<[u8]>)]) -> usize {
    let served = subscriptions.iter().map(Subscription::sent_bytes);
    (served.chain(suspended.iter().map(|(_, query)| query.len()))).sum()
}

fn held_bytes(subscriptions: &[Subscription]) -> usize {
    subscriptions.iter().map(Subscription::held_bytes).sum()
}

/// Sorted and distinct.
fn held(subscriptions: &[Subscription]) -> TopicIds {
    let mut topics = TopicIds::with_capacity(subscriptions.iter().map(|s| s.topics.len()).sum());
    subscriptions
        .iter()
        .for_each(|s| topics.extend_from_slice(&s.topics));
    distinct(topics)
}

/// The topics of `these` that `those` lack. Both are sorted.
fn lacking(these: &[TopicId], mut those: &[TopicId]) -> impl Iterator<Item = TopicId> {
    these.iter().copied().filter(move |topic| {
        while those.first().is_some_and(|other| other < topic) {
            those = &those[1..];
        }
        those.first() != Some(topic)
    })
}
