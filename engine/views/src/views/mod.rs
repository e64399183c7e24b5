//! The subscriptions of one node. Every call takes the world at the latest offset that it was given.

mod edits;
mod events;
mod lost_reads;
mod past_reads;
mod replays;
mod suspension;
mod turns;

pub use events::Gap;
pub use replays::{CatchUp, REPLAY_TIME_MAX};
pub use turns::Turn;

use crate::alterations::Alterations;
use crate::audience::{Audience, Rows, Shapes, Subscription, at_most, blame};
use crate::plans::Plans;
use crate::replay::{StormBudget, Transaction};
use crate::{Deltas, Limits, Steps, Viewer};
use events::Listeners;
use hashbrown::{HashMap, HashSet};
use past_reads::PastRead;
use replays::Underway;
use std::fmt;
use std::time::Duration;
use suspension::Trial;
use turns::{Unfinished, Wanted};
use worldkeep_protocol::{Query, QueryChange, QueryError, QueryId, TableShape};
use worldkeep_query::Catalog;
use worldkeep_schema::limits::{QUERIES_MAX, TRANSACTION_BYTES_MAX};
use worldkeep_schema::{ColumnMask, Identity, Offset, Principal};
use worldkeep_search::{Budget, History, Snapshot};
use worldkeep_state::{Applied, Change, Published, World};

pub struct Views {
    past: Past,
    plans: Plans,
    audience: Audience,
    storm_budget: StormBudget,
    limits: Limits,
    turn: Option<Turn>,
    cut_short: bool,
    unfinished: HashMap<Viewer, Unfinished>,
    trials: HashMap<Viewer, Trial>,
    replays: HashMap<Viewer, Underway>,
    past_reads: HashMap<Viewer, PastRead>,
    /// Those whose resume failed in slices. It is not tried again while they wait for a snapshot.
    unresumed: HashSet<Viewer>,
    listeners: Listeners,
    work: usize,
    /// See [`Views::uncharged`] and [`Views::sliced`].
    uncharged: usize,
    sliced: usize,
    /// Charged, but not done, because topics were shared.
    saved: usize,
}

/// With the world, all that is needed to read it.
struct Past {
    catalog: Catalog,
    history: History,
    /// A cache from before this offset may hold rows of another schema.
    schema_since: Offset,
}

/// Run the steps in turn with all others; they deliver nothing. `ops` bring the cache up to date.
#[derive(Debug)]
pub struct Subscribed {
    pub steps: Steps,
    pub ops: Vec<u8>,
    /// Of all the viewer's tables. `ops` assume that any other, or any in another shape, is dropped.
    pub shapes: Vec<TableShape>,
    /// Whether it is a snapshot with every event of the transactions that it stands for.
    pub has_all_events: bool,
}

#[derive(Debug)]
pub struct Resumed {
    pub steps: Steps,
    pub shapes: Vec<TableShape>,
    /// The snapshot from which the transactions go on, if [`Views::catch_up`] was to make one.
    pub snapshot: Vec<u8>,
    /// Each missed transaction that touches the queries: its offset, its tag and its operations.
    pub transactions: Vec<Transaction>,
}

/// Why a viewer's cache can no longer be kept exact.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Eviction {
    SchemaChanged,
    TooLarge(QueryError),
    /// Its player's standing queries cost too much. See [`Views::barred_for`].
    Overdrawn,
    /// Its view would have taken the commit too long, or its queries must only be planned again.
    /// See [`Views::catch_up`].
    Postponed,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Statistics {
    pub viewers: usize,
    pub topics: usize,
    /// Distinct forms of topic. A commit looks at each one on the tables that it writes.
    pub groups: usize,
    pub history_bytes: usize,
    /// The oldest offset that can be resumed from.
    pub history_start: Offset,
}

impl Past {
    #[inline]
    fn latest<'a, 'b>(&'a self, world: &'a World, budget: &'b Budget) -> Snapshot<'a, 'b> {
        Snapshot {
            catalog: &self.catalog,
            world,
            history: &self.history,
            offset: world.offset(),
            budget,
            recall: None,
        }
    }
}

/// The rows that a commit wrote, then its events as if they were inserted.
#[inline]
fn changes_of(applied: &Applied) -> impl Iterator<Item = Change<'_>> + Clone {
    let events = applied.events().map(|(table, row)| Change {
        table,
        old: None,
        new: Some(row),
        columns: ColumnMask(u128::MAX),
    });
    applied.changes().chain(events)
}

fn catalog_of(world: &World) -> Catalog {
    Catalog::new(world.schema()).refusing(world.ambiguous_positions())
}

impl Views {
    /// After the world is replaced, as by a restore, make a new one.
    pub fn new(world: &World, limits: Limits) -> Views {
        let catalog = catalog_of(world);
        Views {
            past: Past {
                catalog,
                schema_since: world.offset(),
                history: History::new(world.offset(), limits.history_bytes_max),
            },
            plans: Plans::default(),
            audience: Audience::new(limits),
            storm_budget: StormBudget::new(world, &limits),
            limits,
            turn: None,
            cut_short: false,
            unfinished: HashMap::new(),
            trials: HashMap::new(),
            replays: HashMap::new(),
            past_reads: HashMap::new(),
            unresumed: HashSet::new(),
            listeners: Listeners::default(),
            work: 0,
            sliced: 0,
            uncharged: 0,
            saved: 0,
        }
    }

    /// Takes every record that has an offset, straight after `world` applied it; others are ignored.
    /// The steps are empty if no viewer is affected. Call [`Views::take_evicted`] next.
    pub fn commit(&mut self, world: &World, applied: &Applied, deltas: &mut Deltas) -> Steps {
        let (steps, ()) = deltas.record(|deltas| match (applied.offset, &applied.published) {
            (None, _) => {}
            (Some(_), None) => self.write_commit(world, applied, deltas),
            (Some(_), Some(published)) => self.publish(world, applied, published, deltas),
        });
        if !self.listeners.is_empty() {
            self.collect_events(world.offset(), deltas, steps);
        }
        steps
    }

    #[inline]
    fn write_commit(&mut self, world: &World, applied: &Applied, deltas: &mut Deltas) {
        if self.past.history.is_block_full() {
            self.keep_history_for_replays();
        }
        (self.past.history).append(world.offset(), applied.tag(), changes_of(applied));
        self.audience.accounts.set_time(world.time());
        if self.audience.is_empty() {
            return;
        }
        let (catalog, mut public_rows, mut concerns) = (&self.past.catalog, 0, false);
        for change in changes_of(applied) {
            public_rows += usize::from(catalog.table(change.table).is_public());
            concerns = concerns || self.audience.may_concern(catalog, &change);
        }
        let viewers = self.audience.len();
        (self.audience.accounts).begin_commit(public_rows.max(1), viewers);
        if concerns || !self.audience.accounts.overdrawn().is_empty() {
            self.route(world, applied, deltas);
        }
    }

    #[inline(never)]
    fn route(&mut self, world: &World, applied: &Applied, deltas: &mut Deltas) {
        let unused = Budget::with(0, None);
        (self.audience).commit(
            self.past.latest(world, &unused),
            changes_of(applied),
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
        let sizes =
            changes_of(applied).map(|change| change.new.or(change.old).map_or(0, <[u8]>::len));
        let oversized = sizes.sum::<usize>() > TRANSACTION_BYTES_MAX;
        if !published.schema_changed && published.rewritten.is_empty() && !oversized {
            return self.write_commit(world, applied, deltas);
        }
        let old = std::mem::replace(&mut self.past.catalog, catalog_of(world));
        let mut alterations = Alterations::new(&old, &self.past.catalog, published);
        for change in changes_of(applied).filter(|_| oversized) {
            alterations.add_whole(change.table);
        }
        let without_past = alterations.tables_without_past();
        self.audience.evict_altered(alterations, deltas);
        self.audience.void_reads();
        self.void_replays();
        // No answer may come in a schema that is gone.
        self.past_reads.clear();
        self.trials
            .values_mut()
            .for_each(|trial| *trial = Trial::default());
        self.plans = Plans::default();
        self.past.schema_since = world.offset();
        // Those who have the same rows as before get this transaction by a replay, and those who
        // are behind get the earlier ones too, as far as it has left their tables alone.
        match oversized {
            true => self.past.history.restart(world.offset()),
            false => {
                (self.past.history).restart_tables(&without_past, Offset(world.offset().0 - 1))
            }
        }
        self.listen_from_publish(world, &without_past, deltas);
        if !oversized {
            return self.write_commit(world, applied, deltas);
        }
        // Only listeners still watch the tables that it wrote.
        let is_event = |change: &Change| self.past.catalog.table(change.table).holds_events();
        let unused = Budget::with(0, None);
        let events = changes_of(applied).filter(is_event);
        (self.audience).commit(self.past.latest(world, &unused), events, deltas);
    }

    /// Adds, replaces and drops queries at once, or on an error changes nothing.
    /// The first call for a viewer adds it, and its operations are a snapshot.
    pub fn subscribe(
        &mut self,
        world: &World,
        viewer: Viewer,
        principal: Principal,
        change: &QueryChange,
        deltas: &mut Deltas,
    ) -> Result<Subscribed, QueryError> {
        let wanted = Wanted {
            drop: &change.drop,
            ..Wanted::new(viewer, principal, &change.set, Rows::Send)
        };
        self.change(world, wanted, deltas)
    }

    /// Starts a viewer afresh with `queries`, or on an error changes nothing.
    pub fn snapshot(
        &mut self,
        world: &World,
        viewer: Viewer,
        principal: Principal,
        queries: &[(QueryId, Query)],
        deltas: &mut Deltas,
    ) -> Result<Subscribed, QueryError> {
        self.change(
            world,
            Wanted::new(viewer, principal, queries, Rows::SendAll),
            deltas,
        )
    }

    /// Plans a viewer's queries afresh, and returns all their rows. On an error a viewer that was
    /// evicted stays so, and is to be removed; any other is left as it was.
    pub fn resnapshot(
        &mut self,
        world: &World,
        viewer: Viewer,
        deltas: &mut Deltas,
    ) -> Result<Subscribed, QueryError> {
        let (principal, queries) = self
            .audience
            .queries_of(viewer)
            .expect("a viewer that was added");
        let snapshot = self.snapshot(world, viewer, principal, &queries, deltas)?;
        self.forget_events(viewer);
        Ok(snapshot)
    }

    /// A viewer that is not here is ignored.
    pub fn remove(&mut self, viewer: Viewer, deltas: &mut Deltas) -> Steps {
        self.stop_reading(viewer);
        self.past_reads.remove(&viewer);
        self.unresumed.remove(&viewer);
        self.forget_events(viewer);
        deltas
            .record(|deltas| self.audience.remove(viewer, deltas))
            .0
    }

    /// For how long a player who was [overdrawn](Eviction::Overdrawn) should get no subscription.
    pub fn barred_for(&self, world: &World, principal: Principal) -> Option<Duration> {
        let barred_for = (self.audience.accounts).barred_for(principal.identity, world.time());
        barred_for.filter(|_| !principal.admin)
    }

    /// Whether a barred player may add queries all the same, since most cost nothing. It may until
    /// it runs out again after having done so.
    pub fn give_second_chance(&mut self, principal: Principal) -> bool {
        (self.audience.accounts).give_second_chance(principal.identity)
    }

    /// Which queries of an evicted viewer have overdrawn its player since this was last asked. A
    /// snapshot that is under way must then begin again without them.
    pub fn take_costly(&mut self, viewer: Viewer) -> Vec<QueryId> {
        self.audience.take_costly(viewer)
    }

    /// The viewers that did not get the latest commit, and will get no more. Each needs a
    /// [`Views::resnapshot`] or a [`Views::remove`] before it is told of that commit's offset.
    #[inline]
    pub fn take_evicted(&mut self) -> Vec<(Viewer, Eviction)> {
        std::mem::take(&mut self.audience.evicted)
    }

    /// The rows read so far. Its growth over a call, times [`TIME_PER_ROW`](crate::TIME_PER_ROW), is
    /// what that call cost, by which a caller can pace requests without a clock.
    pub fn work(&self) -> usize {
        self.charged() + self.uncharged - self.saved
    }

    /// The same as requests' players are charged it, which shows nothing of hidden rows.
    pub fn charged(&self) -> usize {
        self.work + self.audience.work
    }

    /// What requests took beyond that. Hidden rows have a say in it, so it may only make their players wait.
    pub fn uncharged(&self) -> usize {
        self.uncharged
    }

    /// The part of those two which was read in short slices, and so kept nobody waiting.
    pub fn sliced(&self) -> usize {
        self.sliced
    }

    /// What standing queries have been billed for commits, in rows, whoever paid.
    pub fn billed(&self) -> usize {
        self.audience.accounts.total()
    }

    /// What one player has been billed for them since the present period of accounting began.
    pub fn billed_to(&self, player: Identity) -> usize {
        self.audience.accounts.used_by(player)
    }

    /// The work of all commits so far, billed or not.
    pub fn commit_work(&self) -> usize {
        self.audience.commit_work()
    }

    pub fn statistics(&self) -> Statistics {
        Statistics {
            viewers: self.audience.len(),
            topics: self.audience.topics.len(),
            groups: self.audience.topics.group_count(),
            history_bytes: self.past.history.bytes(),
            history_start: self.past.history.start().max(self.past.schema_since),
        }
    }

    fn prepare(
        &mut self,
        principal: Principal,
        queries: &[(QueryId, Query)],
        budget: &Budget,
    ) -> Result<Vec<Subscription>, QueryError> {
        at_most(queries.len(), QUERIES_MAX, "subscriptions")?;
        let mut bytes = 0;
        let prepare = |(id, query): &(QueryId, Query)| {
            let text = (query.text.as_str(), principal.admin);
            let prepared = self.plans.get(&self.past.catalog, text, budget);
            let prepared = prepared.map_err(|error| blame(*id, error))?;
            // Checked again after binding. Here it keeps one message from planning for seconds.
            bytes += prepared.bytes();
            self.audience.check_bytes(bytes)?;
            Ok(Subscription::new(*id, prepared, query))
        };
        queries.iter().map(prepare).collect()
    }

    fn describe(&self, shapes: &Shapes) -> Vec<TableShape> {
        let shape = |(&table, &columns)| self.past.catalog.table(table).shape(columns);
        shapes.iter().map(shape).collect()
    }
}

impl fmt::Display for Eviction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Eviction::SchemaChanged => {
                f.write_str("a publish changed a table or a rule that its queries read")
            }
            Eviction::TooLarge(error) => error.fmt(f),
            Eviction::Postponed => f.write_str("a commit left its view for later"),
            Eviction::Overdrawn => f.write_str(
                "this player's subscriptions cost more than its share of each commit; \
                 narrow them or add an index",
            ),
        }
    }
}
