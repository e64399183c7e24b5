//! Keeps the events of a viewer that waits for a snapshot, which then brings them.
//!
//! A snapshot may be seconds in coming, and a replay of that long would cost too much. So the
//! viewer's queries on events go on as a *listener*, which no shard knows, and a replay only has to
//! reach the offset at which that began.

use super::turns::Wanted;
use super::{CatchUp, Subscribed, Views};
use crate::audience::{Rows, Subscription};
use crate::plans::Prepared;
use crate::{Deltas, Eviction, Fanout, Steps, Viewer};
use hashbrown::HashMap;
use worldkeep_protocol::{FRAME_BYTES_MAX, Query, QueryId};
use worldkeep_query::Table;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{Offset, Principal, TableId};
use worldkeep_search::Budget;
use worldkeep_state::World;
use worldkeep_store::{Slab, SlotId};

/// The shard of all listeners.
const LISTENERS: u16 = 1 << 14;
/// For one viewer.
const KEPT_BYTES_MAX: usize = SNAPSHOT_BYTES_MAX / 2;

/// The transactions that a snapshot is to stand for.
#[derive(Clone, Copy, Debug)]
pub struct Gap {
    /// The last offset that the viewer got.
    pub after: Offset,
    /// Otherwise its replay shares the budget of all resumes, which a storm of them uses up.
    pub is_connected: bool,
}

pub(super) struct Listeners {
    all: Slab<Listener>,
    by_viewer: HashMap<Viewer, SlotId>,
    fanout: Fanout,
    bytes: usize,
}

struct Listener {
    principal: Principal,
    gap: Gap,
    queries: Vec<(QueryId, Query)>,
    events: Vec<u8>,
    /// The tables that those may be of.
    tables: Vec<TableId>,
    has_lost_some: bool,
    state: State,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum State {
    Listening,
    /// The events after this offset are yet to be replayed.
    StoppedAt(Offset),
    /// It has no queries, or no room.
    Done,
}

fn viewer_of(slot: SlotId) -> Viewer {
    Viewer {
        shard: LISTENERS,
        slot: slot.0,
    }
}

impl Default for Listeners {
    fn default() -> Self {
        Listeners {
            all: Slab::default(),
            by_viewer: HashMap::new(),
            fanout: Fanout::new(LISTENERS),
            bytes: 0,
        }
    }
}

impl Listeners {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    fn add(
        &mut self,
        (viewer, principal): (Viewer, Principal),
        queries: Vec<(QueryId, Query)>,
        gap: Gap,
    ) -> SlotId {
        let slot = self.all.insert(Listener {
            principal,
            gap,
            state: match queries.is_empty() {
                true => State::Done,
                false => State::StoppedAt(gap.after),
            },
            queries,
            events: Vec::new(),
            tables: Vec::new(),
            has_lost_some: false,
        });
        self.by_viewer.insert(viewer, slot);
        slot
    }
}

impl Views {
    /// Call it before each attempt at the snapshot of `queries` that is to close `gap`. `None` if it
    /// [was cut short](Views::was_cut_short).
    pub fn keep_events(
        &mut self,
        world: &World,
        (viewer, principal): (Viewer, Principal),
        queries: &[(QueryId, Query)],
        gap: Gap,
    ) -> Option<()> {
        if !self.listeners.by_viewer.contains_key(&viewer) {
            let queries = self.request(principal, |views, budget| {
                views.on_events(principal, queries, budget)
            });
            (!self.cut_short).then_some(())?;
            self.listeners.add((viewer, principal), queries, gap);
        }
        self.keep_events_of(world, viewer, queries)
    }

    /// Has the viewer's listener, if any, go on with only those of its queries that are `served`. The
    /// client must get no event of one that is suspended. `None` if it was cut short.
    pub(super) fn keep_events_of(
        &mut self,
        world: &World,
        viewer: Viewer,
        served: &[(QueryId, Query)],
    ) -> Option<()> {
        let Some(mut slot) = self.listeners.by_viewer.get(&viewer).copied() else {
            return Some(());
        };
        let is_served = |query: &(QueryId, Query)| served.iter().any(|(id, _)| *id == query.0);
        if !self.listeners.all[slot].queries.iter().all(is_served) {
            let mut kept = self.take_listener(viewer).expect("just seen");
            kept.queries.retain(is_served);
            self.replays.remove(&viewer);
            slot = (self.listeners).add((viewer, kept.principal), kept.queries, kept.gap);
        }
        let principal = self.listeners.all[slot].principal;
        if let State::StoppedAt(offset) = self.listeners.all[slot].state {
            self.replay_events(world, (viewer, slot), offset)?;
            self.apart(|views, deltas| {
                let listen = |views: &mut Views, budget: &Budget| {
                    views.listen(world, slot, budget, deltas);
                };
                views.request(principal, listen);
            });
            self.cut_short = false;
        }
        Some(())
    }

    /// The same for a viewer that was evicted, with its queries but those of `unwanted`.
    pub fn keep_events_after(
        &mut self,
        world: &World,
        (viewer, unwanted): (Viewer, &[QueryId]),
        after: Offset,
    ) -> Option<()> {
        let (principal, mut queries) =
            (self.audience.queries_of(viewer)).expect("a viewer that was added");
        queries.retain(|(id, _)| !unwanted.contains(id));
        let is_connected = true;
        let gap = Gap {
            after,
            is_connected,
        };
        self.keep_events(world, (viewer, principal), &queries, gap)
    }

    /// Adds what [`Views::keep_events`] has kept to the viewer's fresh snapshot.
    pub fn add_kept_events(&mut self, viewer: Viewer, snapshot: &mut Subscribed) {
        let kept = self.take_listener(viewer).expect("its events were kept");
        // An earlier attempt may have left out one that this one serves.
        let is_kept = |query: &(QueryId, Query)| kept.queries.iter().any(|(id, _)| *id == query.0);
        let are_all_kept = self.event_queries_of(viewer).iter().all(is_kept);
        if snapshot.ops.len() + kept.events.len() <= FRAME_BYTES_MAX {
            snapshot.ops.extend(kept.events);
            snapshot.has_all_events = are_all_kept && !kept.has_lost_some;
        }
    }

    /// Whether a snapshot without what [`Views::keep_events`] has kept could lack any.
    pub fn may_have_missed_events(&self, viewer: Viewer) -> bool {
        let kept = &self.listeners.all[self.listeners.by_viewer[&viewer]];
        kept.has_lost_some || !kept.events.is_empty()
    }

    /// For a viewer that is brought up to date without them.
    pub(super) fn forget_events(&mut self, viewer: Viewer) {
        self.take_listener(viewer);
    }

    /// Call it once a publish has evicted those whom it alters, and before its events are matched.
    pub(super) fn listen_from_publish(
        &mut self,
        world: &World,
        altered: &[TableId],
        deltas: &mut Deltas,
    ) {
        let before = Offset(world.offset().0 - 1);
        let all = Vec::from_iter(self.listeners.all.iter().map(|(slot, _)| slot));
        for slot in all {
            // No eviction tells these that what they have is in a shape that is gone.
            let Listener { state, tables, .. } = &self.listeners.all[slot];
            if *state != State::Listening && tables.iter().any(|it| altered.contains(it)) {
                self.lose_events(slot);
            }
        }
        let mut evicted = self.take_evicted();
        for (viewer, eviction) in evicted.clone() {
            let budget = Budget::new(self.limits.brief_work);
            let slot = if viewer.shard == LISTENERS {
                if eviction == Eviction::SchemaChanged {
                    self.lose_events(SlotId(viewer.slot));
                }
                self.audience.remove(viewer, deltas);
                SlotId(viewer.slot)
            } else {
                let principal = self.audience.principal_of(viewer);
                let queries = self.event_queries_of(viewer);
                let queries = self.on_events(principal, &queries, &budget);
                if queries.is_empty() || budget.is_exhausted() {
                    continue;
                }
                let gap = Gap {
                    after: before,
                    is_connected: true,
                };
                self.listeners.add((viewer, principal), queries, gap)
            };
            self.listeners.all[slot].state = State::StoppedAt(before);
            self.listen(world, slot, &budget, deltas);
        }
        evicted.retain(|(viewer, _)| viewer.shard != LISTENERS);
        self.audience.evicted = evicted;
    }

    /// Takes the listeners' part of a commit.
    #[cold]
    pub(super) fn collect_events(&mut self, offset: Offset, deltas: &Deltas, steps: Steps) {
        let Listeners {
            all, fanout, bytes, ..
        } = &mut self.listeners;
        // Once all together have their fill, only those with less than an equal part get more.
        let (total_max, mut full) = (self.limits.deltas_bytes_max, Vec::new());
        let part = total_max / all.len();
        fanout.run(deltas, steps, |slot, ops| {
            let listener = &mut all[SlotId(slot)];
            let size = listener.events.len() + ops.len();
            if listener.state != State::Listening {
                return;
            }
            if size > KEPT_BYTES_MAX || (size > part && *bytes + ops.len() > total_max) {
                (listener.state, listener.has_lost_some) = (State::Done, true);
                return full.push(viewer_of(SlotId(slot)));
            }
            listener.events.extend_from_slice(ops);
            *bytes += ops.len();
        });
        let evicted = (self.audience.evicted).extract_if(.., |(it, _)| it.shard == LISTENERS);
        for (listener, _) in evicted {
            all[SlotId(listener.slot)].state = State::StoppedAt(Offset(offset.0 - 1));
            full.push(listener);
        }
        self.apart(|views, deltas| {
            (full.into_iter()).for_each(|listener| views.audience.remove(listener, deltas));
        });
    }

    /// Changes what listeners watch, outside any commit.
    fn apart(&mut self, change: impl FnOnce(&mut Views, &mut Deltas)) {
        let mut deltas = Deltas::default();
        let (steps, ()) = deltas.record(|deltas| change(self, deltas));
        self.listeners.fanout.run(&deltas, steps, |_, _| {});
    }

    /// On a failure it stays as it is.
    fn listen(&mut self, world: &World, slot: SlotId, budget: &Budget, deltas: &mut Deltas) {
        let principal = self.listeners.all[slot].principal;
        let Some(set) = self.prepare_listener(slot, budget) else {
            return;
        };
        let request = Wanted::new(viewer_of(slot), principal, &[], Rows::Ignore).request(set);
        let snapshot = self.past.latest(world, budget);
        if self.audience.change(snapshot, request, deltas).is_ok() {
            self.listeners.all[slot].state = State::Listening;
        }
    }

    fn prepare_listener(&mut self, slot: SlotId, budget: &Budget) -> Option<Vec<Subscription>> {
        let listener = &mut self.listeners.all[slot];
        let (principal, queries) = (listener.principal, std::mem::take(&mut listener.queries));
        let set = self.prepare(principal, &queries, budget).ok();
        self.listeners.all[slot].queries = queries;
        // A publish may have given an event table's name to a table of rows.
        let set = set.filter(|set| set.iter().all(|it| self.selects_events(&it.prepared)))?;
        self.listeners.all[slot].tables = set.iter().map(|it| it.prepared.plan.table()).collect();
        Some(set)
    }

    /// `None` if it was cut short.
    fn replay_events(
        &mut self,
        world: &World,
        (viewer, slot): (Viewer, SlotId),
        after: Offset,
    ) -> Option<()> {
        let Listener { principal, gap, .. } = self.listeners.all[slot];
        let set = self.request(principal, |views, budget| {
            views.prepare_listener(slot, budget)
        });
        let tables = (set.iter().flatten()).flat_map(|it| it.prepared.plan.tables_read());
        let from = match gap.is_connected {
            true => after.max(self.past.history.start_of(tables)),
            false => after,
        };
        // A snapshot that is being read must not be held up.
        self.cut_short &= !self.is_reading(viewer);
        (!self.cut_short).then_some(())?;
        let terms = CatchUp {
            from,
            with_snapshot: false,
            is_late: !gap.is_connected,
        };
        // A client that was away is replayed nothing from before a change of schema, as in a resume.
        let set = set.filter(|_| gap.is_connected || after.next() >= self.past.schema_since);
        let missed =
            set.and_then(|set| self.replay_in_turns(world, (viewer, principal), set, terms));
        (!self.cut_short).then_some(())?;
        let is_whole = missed.is_some() && from == after;
        let listener = &mut self.listeners.all[slot];
        for (.., ops) in missed.into_iter().flatten() {
            self.listeners.bytes += ops.len();
            listener.events.extend(ops);
        }
        listener.has_lost_some |= !is_whole;
        listener.state = State::StoppedAt(world.offset());
        Some(())
    }

    fn lose_events(&mut self, slot: SlotId) {
        let listener = &mut self.listeners.all[slot];
        let events = std::mem::take(&mut listener.events);
        self.listeners.bytes -= events.len();
        listener.has_lost_some |= !events.is_empty();
    }

    fn take_listener(&mut self, viewer: Viewer) -> Option<Listener> {
        let slot = self.listeners.by_viewer.remove(&viewer)?;
        self.apart(|views, deltas| views.audience.remove(viewer_of(slot), deltas));
        let listener = self.listeners.all.remove(slot);
        self.listeners.bytes -= listener.events.len();
        Some(listener)
    }

    /// Those of `queries` that are valid, and select events.
    fn on_events(
        &mut self,
        principal: Principal,
        queries: &[(QueryId, Query)],
        budget: &Budget,
    ) -> Vec<(QueryId, Query)> {
        let is_on_events = |(_, query): &&(QueryId, Query)| {
            let text = (query.text.as_str(), principal.admin);
            let prepared = self.plans.get(&self.past.catalog, text, budget);
            prepared.is_ok_and(|it| self.selects_events(&it))
        };
        queries.iter().filter(is_on_events).cloned().collect()
    }

    fn event_queries_of(&self, viewer: Viewer) -> Vec<(QueryId, Query)> {
        let all = self.audience.subscriptions_of(viewer);
        let on_events = all.iter().filter(|it| self.selects_events(&it.prepared));
        on_events.map(|it| (it.id, it.query())).collect()
    }

    fn selects_events(&self, prepared: &Prepared) -> bool {
        (self.past.catalog.get(prepared.plan.table())).is_some_and(Table::holds_events)
    }
}
