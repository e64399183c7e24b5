//! Keeps the events of a viewer that waits for a snapshot, which then brings them.
//!
//! A snapshot may be seconds in coming, and a replay of that long would cost too much. So the
//! viewer's queries on events go on as a *listener*, which no shard knows, and a replay only has to
//! reach the offset at which that began.

use super::turns::Wanted;
use super::{Subscribed, Views};
use crate::audience::{Rows, Subscription};
use crate::budget::Budget;
use crate::plans::Prepared;
use crate::{Deltas, Eviction, Fanout, Steps, Viewer};
use hashbrown::HashMap;
use worldkeep_protocol::{FRAME_BYTES_MAX, Query, QueryId};
use worldkeep_query::Table;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{Offset, Principal};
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
        let slot = match self.listeners.by_viewer.get(&viewer) {
            Some(&slot) => slot,
            None => {
                let queries = self.request(principal, |views, budget| {
                    views.on_events(principal, queries, budget)
                });
                (!self.cut_short).then_some(())?;
                self.listeners.add((viewer, principal), queries, gap)
            }
        };
        if let State::StoppedAt(offset) = self.listeners.all[slot].state {
            // A snapshot that is being read must not be held up.
            let may_wait = self.must_be_brief() && !self.is_reading(viewer);
            self.replay_events(world, slot, offset, may_wait)?;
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
    pub fn add_kept_events(&mut self, world: &World, viewer: Viewer, snapshot: &mut Subscribed) {
        let mut kept = self.take_listener(viewer).expect("its events were kept");
        let served = self.event_queries_of(viewer);
        if served != kept.queries {
            // The snapshot has suspended one, and the client must get none of that one's events.
            let slot = (self.listeners).add((viewer, kept.principal), served, kept.gap);
            if self.listeners.all[slot].state != State::Done {
                self.replay_events(world, slot, kept.gap.after, false);
            }
            kept = self.take_listener(viewer).expect("just added");
        }
        if snapshot.ops.len() + kept.events.len() <= FRAME_BYTES_MAX {
            snapshot.ops.extend(kept.events);
            snapshot.has_all_events = !kept.has_lost_some;
        }
    }

    /// For a viewer that is brought up to date without them.
    pub(super) fn forget_events(&mut self, viewer: Viewer) {
        self.take_listener(viewer);
    }

    /// Call it once a publish has evicted those whom it alters, and before its events are matched.
    pub(super) fn listen_from_publish(&mut self, world: &World, deltas: &mut Deltas) {
        let before = Offset(world.offset().0 - 1);
        let all = Vec::from_iter(self.listeners.all.iter().map(|(slot, _)| slot));
        for slot in all {
            // Nothing shows whether what these have is still in the right shape.
            if self.listeners.all[slot].state != State::Listening {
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
        set.filter(|set| set.iter().all(|it| self.selects_events(&it.prepared)))
    }

    /// `None` if it `may_wait`, and a request that need not be brief could do better.
    fn replay_events(
        &mut self,
        world: &World,
        slot: SlotId,
        after: Offset,
        may_wait: bool,
    ) -> Option<()> {
        let Listener { principal, gap, .. } = self.listeners.all[slot];
        let from = match gap.is_connected {
            true => after.max(self.past.history.start()),
            false => after,
        };
        let mut set = self.request(principal, |views, budget| {
            views.prepare_listener(slot, budget)
        });
        let terms = (may_wait, !gap.is_connected);
        let replay = |views: &mut Views, set: &[_]| {
            Some((views.replay(world, principal, set, (from, Rows::Ignore), terms))?.1)
        };
        let mut missed = set.as_ref().and_then(|set| replay(self, set));
        let is_whole = missed.is_some() && from == after;
        self.cut_short = may_wait && missed.is_none() && from >= self.past.history.start();
        (!self.cut_short).then_some(())?;
        // One of these may be at fault itself. Finding it is cheap only for a single commit.
        if let Some(set) = set.as_mut().filter(|set| set.len() > 1)
            && missed.is_none()
            && from.next() == world.offset()
        {
            set.retain(|one| replay(self, std::slice::from_ref(one)).is_some());
            missed = replay(self, set);
        }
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
