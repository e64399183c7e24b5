//! The subscriptions of one node. Every call takes the world at the latest offset that it was given.

mod answers;
mod arrivals;
mod behind;
mod edits;
mod holdings;
mod missed_events;
mod public_bytes;
mod read_room;
mod requests;
mod turn;
mod wait;

pub use requests::{Arrival, Has, Need, Update};

use crate::alterations::Alterations;
use crate::catch_up::CatchUp;
use crate::former_events::FormerEvents;
use crate::plans::Plans;
use crate::sliced_answer::SlicedAnswer;
use crate::subscriber_set::{Eviction, SubscriberSet};
use crate::{ConnectionId, DeltaSteps, Deltas, Limits};
use behind::{AWAY_EVENTS_WORK_MAX, Behind, Cache, EVENTS_WORK_MAX};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use std::collections::VecDeque;
use worldkeep_query::{Catalog, Table};
use worldkeep_schema::limits::TRANSACTION_BYTES_MAX;
use worldkeep_schema::{Offset, Principal, TableId};
use worldkeep_search::{Budget, History, UNLIMITED, WorldAt};
use worldkeep_state::{Applied, Published, World};

pub struct Views {
    past: Past,
    plans: Plans,
    limits: Limits,
    /// Each connection is either here or behind.
    subscriber_set: SubscriberSet,
    behind: HashMap<ConnectionId, Box<Behind>, FixedState>,
    /// Of those that are behind: the ones that resume, and the events that are kept for snapshots.
    resuming: HashMap<ConnectionId, Principal, FixedState>,
    event_bytes: usize,
    arrivals: arrivals::Arrivals,
    holdings: holdings::Holdings,
    read_room: read_room::ReadRoom,
    evicted: Vec<(ConnectionId, Eviction)>,
    changes: HashMap<ConnectionId, VecDeque<requests::Change>>,
    answers: HashMap<ConnectionId, SlicedAnswer>,
    /// Outside commits.
    work: usize,
}

/// With the world, all that is needed to read it.
struct Past {
    catalog: Catalog,
    history: History,
    former_events: FormerEvents,
    /// A cache from before this offset may hold rows of another schema.
    schema_since: Offset,
    /// The last publish that wrote too much to send. The history has only its events.
    oversized: Option<Offset>,
    /// Nothing from before this offset may be sent to a client that comes back.
    purged_at: Offset,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Statistics {
    pub connections: usize,
    pub topics: usize,
    /// Distinct forms of topic. A commit looks at each one on the tables that it writes.
    pub groups: usize,
    pub history_bytes: usize,
    pub cell_table_bytes: usize,
    /// The oldest offset that can be resumed from.
    pub history_start: Offset,
    /// All so far, in commits and outside them. It depends on no clock.
    pub work: usize,
}

impl Past {
    #[inline]
    fn latest<'a, 'b>(&'a self, world: &'a World, budget: &'b Budget) -> WorldAt<'a, 'b> {
        WorldAt {
            catalog: &self.catalog,
            world,
            history: &self.history,
            offset: world.offset(),
            budget,
            deferred: None,
            lapses: None,
        }
    }
}

impl Views {
    /// After the world is replaced, as by a restore, make a new one.
    pub fn new(world: &World, limits: Limits) -> Views {
        let (catalog, mut subscriber_set) =
            (Catalog::new(world.schema()), SubscriberSet::new(limits));
        subscriber_set
            .topics
            .link_to_router(limits.cell_table_bytes_max);
        Views {
            past: Past {
                catalog,
                schema_since: world.offset(),
                former_events: FormerEvents::default(),
                oversized: None,
                purged_at: Offset(0),
                history: History::new(world.offset(), limits.history_bytes_max),
            },
            plans: Plans::default(),
            subscriber_set,
            limits,
            behind: HashMap::default(),
            resuming: HashMap::default(),
            event_bytes: 0,
            arrivals: Default::default(),
            holdings: Default::default(),
            read_room: Default::default(),
            evicted: Vec::new(),
            changes: HashMap::new(),
            answers: HashMap::new(),
            work: 0,
        }
    }

    /// Takes every record that has an offset, straight after `world` applied it; others are ignored.
    /// The steps are empty, at the latest once they are [finished](Deltas::finished), if no connection is affected.
    /// Call [`Views::take_evicted`] next.
    #[inline]
    pub fn commit(&mut self, world: &World, applied: &Applied, deltas: &mut Deltas) -> DeltaSteps {
        match (applied.offset, &applied.published) {
            (None, _) => DeltaSteps::default(),
            (Some(_), None) => self.write_commit(world, applied, deltas),
            (Some(_), Some(published)) => self.record(world, deltas, |views, deltas| {
                views.publish(world, applied, published, deltas)
            }),
        }
    }

    #[inline]
    fn write_commit(
        &mut self,
        world: &World,
        applied: &Applied,
        deltas: &mut Deltas,
    ) -> DeltaSteps {
        let has_connections = self.subscriber_set.len() > 0;
        let is_keyed = has_connections
            && (self.subscriber_set).begin_keyed(world, &self.past.catalog, applied, deltas);
        // Meanwhile the memory for its look-ups arrives.
        self.remember(world, applied, 0);
        self.pace(world, applied);
        let unlimited = Budget::new(UNLIMITED);
        let latest = self.past.latest(world, &unlimited);
        if !has_connections {
            DeltaSteps::default()
        } else if is_keyed
            && let Some(steps) = self.subscriber_set.end_keyed(latest, applied, deltas)
        {
            if self.subscriber_set.has_slide() {
                let more = self.record(world, deltas, |views, deltas| {
                    let latest = views.past.latest(world, &unlimited);
                    views.subscriber_set.write_slide(latest, deltas)
                });
                deltas.add_to_keyed_commit(more);
            }
            steps
        } else {
            deltas.instructions.drop_open_commit();
            self.record(world, deltas, |views, deltas| {
                views.route(world, applied, deltas)
            })
        }
    }

    /// It is never left to the router, since it may have steps already.
    fn write_publish(&mut self, world: &World, applied: &Applied, deltas: &mut Deltas) {
        self.remember(world, applied, 0);
        self.pace(world, applied);
        if self.subscriber_set.len() > 0 {
            self.route(world, applied, deltas);
        }
    }

    #[inline]
    fn pace(&mut self, world: &World, applied: &Applied) {
        let (rows, connections) = (
            applied.changes_and_events().len(),
            self.subscriber_set.len(),
        );
        (self.subscriber_set.loads).begin_commit(world.time(), rows, connections);
    }

    /// The steps of a commit that may move views or leave them behind.
    #[inline(never)]
    fn record(
        &mut self,
        world: &World,
        deltas: &mut Deltas,
        write: impl FnOnce(&mut Views, &mut Deltas),
    ) -> DeltaSteps {
        let (steps, ()) = deltas.record(|deltas| {
            write(self, deltas);
            if !self.subscriber_set.evicted.is_empty() {
                self.leave_behind(world.offset(), deltas);
            }
        });
        while let Some(connection) = self.subscriber_set.resized.pop() {
            self.count_holding(connection);
        }
        self.subscriber_set.topics.pass_instructions(deltas);
        steps
    }

    /// Leaves out so many of its first changes.
    #[inline]
    fn remember(&mut self, world: &World, applied: &Applied, left_out: usize) {
        let changes = (left_out..applied.changes_and_events().len()).map(|it| applied.row_pair(it));
        let needed = || {
            let behind = self.behind.values().filter_map(|it| it.oldest_offset());
            behind
                .chain(self.answers.values().map(|it| it.offset))
                .min()
        };
        (self.past.history).append(
            (world.offset(), world.time()),
            applied.tag(),
            changes,
            needed,
        );
    }

    /// Hands the connections that did not get the commit at `offset` to catch-ups.
    #[cold]
    fn leave_behind(&mut self, offset: Offset, deltas: &mut Deltas) {
        for (connection, eviction) in std::mem::take(&mut self.subscriber_set.evicted) {
            let subscriber = self
                .subscriber_set
                .remove(connection, deltas)
                .expect("it was live");
            let mut behind = Behind::new(CatchUp::left_behind(&subscriber, offset));
            let outdated = subscriber.outdated_queries();
            if (1..subscriber.subscriptions.len()).contains(&outdated.len()) {
                behind.catch_up.outdated = outdated;
                self.arrivals.count_outdated(offset);
            } else if eviction != Eviction::TooLong {
                behind.lose_cache(EVENTS_WORK_MAX);
            }
            self.keep_behind(behind);
            self.evicted.push((connection, eviction));
        }
    }

    #[inline(never)]
    fn route(&mut self, world: &World, applied: &Applied, deltas: &mut Deltas) {
        // Long searches have budgets of their own. A short one that ran out would take a row for hidden.
        let unlimited = Budget::new(UNLIMITED);
        (self.subscriber_set).commit(
            self.past.latest(world, &unlimited),
            applied.changes_and_events(),
            deltas,
        );
    }

    #[cold]
    fn publish(
        &mut self,
        world: &World,
        applied: &Applied,
        published: &Published,
        deltas: &mut Deltas,
    ) {
        let sizes = applied
            .changes_and_events()
            .map(|change| change.new.or(change.old).map_or(0, <[u8]>::len));
        let oversized = sizes.sum::<usize>() > TRANSACTION_BYTES_MAX;
        if !published.schema_changed && published.rewritten.is_empty() && !oversized {
            return self.write_publish(world, applied, deltas);
        }
        let old = std::mem::replace(&mut self.past.catalog, Catalog::new(world.schema()));
        (self.past.former_events).add(
            [&old, &self.past.catalog],
            Offset(world.offset().0 - 1),
            self.past.history.start(),
        );
        let mut alterations = Alterations::new(&old, &self.past.catalog, published);
        let mut reshaped_events = alterations.tables_without_past();
        reshaped_events.retain(|&it| old.get(it).is_some_and(Table::holds_events));
        for change in applied.changes_and_events().filter(|_| oversized) {
            alterations.add_whole(change.table);
        }
        let without_past = alterations.tables_without_past();
        self.subscriber_set.evict_altered(alterations, deltas);
        self.plan_those_behind_again(&without_past, &reshaped_events);
        // No answer may come in a schema that is gone.
        for connection in Vec::from_iter(self.answers.keys().copied()) {
            self.rest_answer(connection);
        }
        self.plans = Plans::default();
        self.past.schema_since = world.offset();
        // The rows before it are read as it left them, which is enough to match its own changes.
        (self.past.history).restart_tables(&without_past, Offset(world.offset().0 - 1));
        if !oversized {
            return self.write_publish(world, applied, deltas);
        }
        self.past.oversized = Some(world.offset());
        self.remember(world, applied, applied.changes().len());
    }

    fn plan_those_behind_again(&mut self, without_past: &[TableId], reshaped_events: &[TableId]) {
        for connection in Vec::from_iter(self.behind.keys().copied()) {
            let mut behind = self.take_behind(connection).expect("just listed");
            let catch_up = &mut behind.catch_up;
            catch_up.rest();
            match &mut behind.cache {
                Cache::Lost(it) => it.events.plan_again(catch_up, reshaped_events),
                Cache::Resuming(_) => _ = behind.lose_cache(AWAY_EVENTS_WORK_MAX),
                Cache::Kept
                    if !catch_up.outdated.is_empty()
                        || catch_up.tables.iter().any(|it| without_past.contains(it)) =>
                {
                    behind.lose_cache(EVENTS_WORK_MAX);
                }
                Cache::Kept => {}
            }
            self.keep_behind(behind);
        }
    }

    /// Those who come back from before the latest offset get snapshots, with only the later events.
    pub fn purge(&mut self, world: &World) {
        self.past.purged_at = world.offset();
    }

    pub fn purged_at(&self) -> Offset {
        self.past.purged_at
    }

    /// Lets the history grow by so much when commits come quickly. While it is being read, it may grow by as much as
    /// subscriptions may take. Returns how much it has grown.
    pub fn allow_extra_history(&mut self, bytes: usize) -> usize {
        (self.past.history).allow_extra_bytes(bytes, self.limits.subscription_bytes_max)
    }

    /// The oldest offset that may still be read.
    pub fn history_start(&self) -> Offset {
        self.past.history.start()
    }

    /// A connection that is not here is ignored.
    pub fn remove(&mut self, connection: ConnectionId, deltas: &mut Deltas) -> DeltaSteps {
        self.take_behind(connection);
        self.changes.remove(&connection);
        self.read_room.forget(connection);
        self.rest_answer(connection);
        let (steps, _) = deltas.record(|deltas| self.subscriber_set.remove(connection, deltas));
        self.subscriber_set.topics.pass_instructions(deltas);
        self.count_holding(connection);
        steps
    }

    /// The connections that did not get the latest commit. They get no more until [`Views::advance`] has
    /// brought them up to date.
    #[inline]
    pub fn take_evicted(&mut self) -> Vec<(ConnectionId, Eviction)> {
        std::mem::take(&mut self.evicted)
    }

    /// The rows read so far. Its growth over a call, times [`TIME_PER_ROW`](crate::TIME_PER_ROW), is
    /// about what that call took.
    pub fn work(&self) -> usize {
        self.work + self.subscriber_set.work
    }

    /// All the work of the commits so far.
    pub fn commit_work(&self) -> usize {
        self.subscriber_set.commit_work()
    }

    /// What commits have charged a live connection's player for its topics. What all pay in common is left out.
    pub fn work_for_none_but(&self, connection: ConnectionId) -> usize {
        self.subscriber_set.work_for_none_but(connection)
    }

    pub fn costliest_queries(&mut self, world: &World) -> Vec<crate::QueryCost> {
        self.plans.costs.costliest(world.time())
    }

    pub fn statistics(&self) -> Statistics {
        Statistics {
            connections: self.subscriber_set.len() + self.behind.len(),
            topics: self.subscriber_set.topics.len(),
            groups: self.subscriber_set.topics.group_count(),
            cell_table_bytes: self.limits.cell_table_bytes_max
                - self.subscriber_set.topics.cell_table_room(),
            history_bytes: self.past.history.bytes(),
            history_start: self.past.history.start().max(self.past.schema_since),
            work: self.work + self.commit_work(),
        }
    }
}
