//! Viewers that commits keep up to date together, and the topics that they hold.

mod apart;
mod commit;
mod counts;
mod joining;
mod keyed;
mod loads;
mod matching;
mod overlaps;
mod oversized;
mod routing;
mod shift;
mod sliding;
mod subscription;
mod watcher;

pub use loads::TIME_SHARE;
pub(crate) use overlaps::Overlaps;
pub(crate) use shift::for_each_row;
pub(crate) use subscription::{StandingQuery, Subscription, blame};
pub(crate) use watcher::{Watcher, check_ids};

use crate::alterations::{Alterations, Effect};
use crate::deltas::TopicId;
use crate::limits::at_most;
use crate::topics::Topics;
use crate::{Deltas, Eviction, Limits, Viewer};
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use loads::Loads;
use routing::Hit;
use shift::Shift;
use smallvec::SmallVec;
use std::sync::Arc;
use subscription::distinct;
use worldkeep_protocol::QueryError;
use worldkeep_query::Catalog;
use worldkeep_schema::Principal;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_search::{Snapshot, work};
use worldkeep_store::{Slab, SlotId};

pub(crate) struct Audience {
    pub topics: Topics,
    /// Those whom the latest commit has left behind. They must be removed before the next.
    pub evicted: Vec<(Viewer, Eviction)>,
    pub loads: Loads,
    /// Of commits: the rows read, all other work, and the views bound again.
    pub work: usize,
    pub tried: usize,
    pub bindings: usize,
    limits: Limits,
    watchers: Slab<Watcher>,
    by_viewer: HashMap<Viewer, WatcherId>,
    /// How many of the loads' verdicts have been acted on.
    heeded_verdicts: u64,
    shuffles: u64,
    /// Kept for their capacity.
    hits: Vec<Hit>,
    look_ups: Vec<keyed::LookUp>,
    cells: Vec<sliding::Cell>,
    key: Vec<u8>,
}

type WatcherId = u32;
/// All of a viewer's. Allocating for them would wait for memory in the middle of a move.
pub(crate) type TopicIds = SmallVec<[TopicId; 64]>;

impl Audience {
    pub fn new(limits: Limits) -> Audience {
        Audience {
            topics: Topics::new(&limits),
            evicted: Vec::new(),
            loads: Loads::new(limits.paced),
            work: 0,
            tried: 0,
            bindings: 0,
            limits,
            watchers: Slab::default(),
            by_viewer: HashMap::new(),
            heeded_verdicts: 0,
            shuffles: 0,
            hits: Vec::new(),
            look_ups: Vec::new(),
            cells: Vec::new(),
            key: Vec::new(),
        }
    }

    #[inline]
    pub fn commit_work(&self) -> usize {
        self.work + self.tried
    }

    pub fn len(&self) -> usize {
        self.watchers.len()
    }

    pub fn watcher(&self, viewer: Viewer) -> &Watcher {
        &self.watchers[SlotId(self.by_viewer[&viewer])]
    }

    /// The operations that take a cache from the viewer's present queries, if any, to those of
    /// `watcher`. They are read at once, as for a move.
    pub fn rows_for(
        &mut self,
        snapshot: Snapshot,
        watcher: &Watcher,
    ) -> Result<Vec<u8>, QueryError> {
        let shift = Shift {
            old: self.staying(watcher, snapshot.catalog),
            new: self.watched(&watcher.topics()).collect(),
            shuffle: self.next_shuffle(snapshot),
            has_all: true,
        };
        let (budget, mut ops) = (snapshot.budget, Vec::new());
        budget.spend((shift.old.len() + shift.new.len()) * work::HELD_TOPIC);
        let out = (&mut ops, budget.bytes_max());
        if !shift.write_moved_rows(snapshot, &mut self.topics, (&[], None), out) {
            budget.spend(budget.left() + 1);
        }
        counts::write_counts(&self.topics, [&shift.old, &shift.new], &[], &mut ops);
        budget.spend(ops.len() / work::BYTES_PER_ROW);
        budget.check()?;
        self.check_size(watcher, ops.len())?;
        Ok(ops)
    }

    /// The viewer's present topics whose rows its client keeps on changing to the queries of `watcher`.
    /// It drops a table that goes, or changes its shape, by itself.
    pub fn staying(&self, watcher: &Watcher, catalog: &Catalog) -> TopicIds {
        if !self.by_viewer.contains_key(&watcher.viewer) {
            return TopicIds::new();
        }
        let new = watcher.by_shape();
        let stays = |old: &&Subscription| {
            new.get(&old.shape_id())
                .is_some_and(|it| it.has_shape_of(old, catalog))
        };
        let staying = self
            .watcher(watcher.viewer)
            .subscriptions
            .iter()
            .filter(stays);
        distinct(staying.flat_map(|it| self.watched(&it.topics)).collect())
    }

    /// Adds a watcher that was bound here, or replaces the one for its viewer.
    pub fn install(&mut self, mut watcher: Watcher, deltas: &mut Deltas) {
        watcher.subscriptions.shrink_to_fit();
        let new = watcher.topics();
        let (id, old) = match self.by_viewer.entry(watcher.viewer) {
            Entry::Occupied(known) => {
                let old = std::mem::replace(&mut self.watchers[SlotId(*known.get())], watcher);
                (*known.get(), old.topics())
            }
            Entry::Vacant(vacant) => (
                *vacant.insert(self.watchers.insert(watcher).0),
                TopicIds::new(),
            ),
        };
        self.rehold(id, &old, &new, deltas);
        self.topics.sweep();
    }

    /// Adds a watcher that is bound among `others`, at the offset at which this audience stands. It
    /// reads no row, so it is brief however long the binding was.
    pub fn adopt(
        &mut self,
        snapshot: Snapshot,
        (mut watcher, others): (Watcher, &Topics),
        deltas: &mut Deltas,
    ) {
        for subscription in &mut watcher.subscriptions {
            let copy = |&topic: &TopicId| self.topics.copy(snapshot, others, topic);
            subscription.topics = distinct(subscription.topics.iter().map(copy).collect());
        }
        self.install(watcher, deltas);
    }

    /// What it returns has no topics.
    pub fn remove(&mut self, viewer: Viewer, deltas: &mut Deltas) -> Option<Watcher> {
        let id = self.by_viewer.remove(&viewer)?;
        self.release_all(id, deltas);
        self.topics.sweep();
        Some(self.watchers.remove(SlotId(id)))
    }

    /// What commits here have done for a query, with all of the work on the topics that it shares.
    pub fn work_for(&self, subscription: &Subscription) -> usize {
        let mut causes = SmallVec::<[_; 8]>::new();
        for &topic in &subscription.topics {
            self.topics.for_each_cause(topic, |it| causes.push(it));
        }
        let shared = distinct(causes)
            .into_iter()
            .map(|it| self.loads.work_for(it));
        subscription.move_work + shared.sum::<usize>()
    }

    /// Evicts the viewers whose queries or rules read a table that a publish has altered.
    pub fn evict_altered(&mut self, alterations: Alterations, deltas: &mut Deltas) {
        let mut known = HashMap::new();
        for id in self.watchers_with(|_| true) {
            let effects = self.watchers[SlotId(id)].subscriptions.iter().map(|it| {
                let plan = known.entry((Arc::as_ptr(&it.prepared), it.columns()));
                *plan.or_insert_with(|| alterations.effect_on(&it.prepared, it.columns()))
            });
            match effects.max() {
                None | Some(Effect::None) => {}
                Some(Effect::SameRows) => self.evict(id, Eviction::Postponed, deltas),
                Some(Effect::OtherRows) => self.evict(id, Eviction::SchemaChanged, deltas),
            }
        }
        self.topics.sweep();
    }

    /// See [`Shift::shuffle`]. No player knows the checksum, and a simulation can repeat it.
    fn next_shuffle(&mut self, snapshot: Snapshot) -> u64 {
        self.shuffles += 1;
        let seed = (self.limits.shuffle_seed).unwrap_or_else(|| snapshot.world.checksum());
        fastrand::Rng::with_seed(seed ^ self.shuffles).u64(..)
    }

    fn watchers_with(&self, wanted: impl Fn(&Watcher) -> bool) -> Vec<WatcherId> {
        let watchers = self.watchers.iter();
        let found = watchers.filter(|(_, w)| !w.evicted && wanted(w));
        found.map(|(id, _)| id.0).collect()
    }

    fn evict(&mut self, id: WatcherId, eviction: Eviction, deltas: &mut Deltas) {
        self.release_all(id, deltas);
        let watcher = &mut self.watchers[SlotId(id)];
        watcher.evicted = true;
        self.evicted.push((watcher.viewer, eviction));
    }

    fn release_all(&mut self, id: WatcherId, deltas: &mut Deltas) {
        let watcher = &mut self.watchers[SlotId(id)];
        let old = watcher.topics();
        for &topic in &old {
            self.topics.prefetch(topic);
            self.topics.prefetch_subject(topic);
        }
        (watcher.subscriptions.iter_mut()).for_each(|it| it.topics.clear());
        self.rehold(id, &old, &[], deltas);
    }

    /// Makes a watcher hold `new` in place of `old`, and tells its shard.
    fn rehold(&mut self, id: WatcherId, old: &[TopicId], new: &[TopicId], deltas: &mut Deltas) {
        let removed: TopicIds = lacking(old, new).collect();
        let added: TopicIds = lacking(new, old).collect();
        (added.iter()).for_each(|&topic| self.topics.hold(topic, id));
        (removed.iter()).for_each(|&topic| self.topics.release(topic, id));
        let (watcher, topics) = (&self.watchers[SlotId(id)], &self.topics);
        if let Some(player) = watcher.player() {
            for &topic in &added {
                topics.for_each_cause(topic, |cause| self.loads.hold(cause, player));
            }
            for &topic in &removed {
                topics.for_each_cause(topic, |cause| self.loads.release(cause, player));
            }
        }
        deltas.rewatch(watcher.viewer, self.watched(&removed), self.watched(&added));
    }

    /// Those of `topics` whose rows viewers get.
    pub fn watched(&self, topics: &[TopicId]) -> impl Iterator<Item = TopicId> {
        (topics.iter().copied()).filter(|&topic| self.topics.role(topic).shape().is_some())
    }

    /// What a topic adds to a client's rows. A sum over a rule's branches would show in how many
    /// ways a row is visible.
    pub fn counted_rows(&self, principal: Principal, topic: TopicId) -> usize {
        let counts = principal.admin || !self.topics.group_of(topic).is_guarded;
        usize::from(counts) * self.topics.sent_rows(topic)
    }

    fn check_size(&self, watcher: &Watcher, op_bytes: usize) -> Result<(), QueryError> {
        at_most(op_bytes, SNAPSHOT_BYTES_MAX, "bytes at once")?;
        let rows_max = self.limits.rows_max_for(watcher.principal);
        let topics: usize = watcher.subscriptions.iter().map(|it| it.topics.len()).sum();
        // Counting would fetch every topic.
        if topics * self.topics.largest_row_count() as usize <= rows_max {
            return Ok(());
        }
        let rows = watcher
            .topics()
            .into_iter()
            .map(|it| self.counted_rows(watcher.principal, it));
        at_most(rows.sum(), rows_max, "rows")
    }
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
