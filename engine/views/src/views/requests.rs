//! What a connection's cache can be asked to do, and what its client is then told.
//!
//! Asking does no work. That is done a slice at a time by [`Views::advance`], which says what the
//! connection needs next.

use super::Views;
use super::arrivals::Arrivals;
use super::behind::{AWAY_EVENTS_WORK_MAX, Behind, Cache, EVENTS_WORK_MAX};
use super::read_room::Reader;
use super::turn::Turn;
use crate::catch_up::{CacheRows, CatchUp, MissedTransaction, Slice};
use crate::subscriber_set::{SubscribedQuery, check_ids};
use crate::{ConnectionId, DeltaSteps, Deltas};
use std::time::Duration;
use worldkeep_protocol::{Query, QueryChange, QueryError, QueryId, TableShape};
use worldkeep_schema::{Moment, Offset, Principal, TableId};
use worldkeep_search::{Budget, UNLIMITED};
use worldkeep_state::World;

/// A new connection's queries, and what its client has.
pub struct Arrival<'h> {
    pub principal: Principal,
    pub queries: &'h [(QueryId, Query)],
    /// The cache has none of their rows.
    pub suspended: &'h [QueryId],
    /// Otherwise a query that cannot be served [refuses](Update::Refused) them all.
    pub may_suspend: bool,
    pub has: Has,
    /// How many other players wait for their turns.
    pub waiting: usize,
}

#[derive(Clone, Copy, Debug)]
pub enum Has {
    /// Its queries' rows at this offset, which the world has reached.
    Cache(Offset),
    /// Rows at this offset that need not be its queries'. Its snapshot brings the events since.
    UnfitCache(Offset),
    /// No rows. It gets the events after this offset, and may have missed earlier ones.
    NoCache { since: Offset },
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Need {
    /// Commits keep it up to date.
    Nothing,
    /// Slices of any kind.
    CatchingUp,
    /// Slices in which it may read a long snapshot or change of queries.
    Reading,
    /// It is up to date, but its player takes too much of the commits' time. It must catch up after the next.
    NextCommit,
}

/// For a connection's client, in this order.
#[derive(Debug)]
pub enum Update {
    /// Its cache goes on from the offset that it came with.
    Resumed(Vec<TableShape>),
    Transaction(MissedTransaction),
    Snapshot {
        rows: CacheRows,
        /// The tables that keep their rows, which `rows` change as a transaction would.
        kept: Vec<TableId>,
        /// An error for each query that it newly leaves out.
        left_out: Vec<QueryError>,
        /// Whether it ends with every event of the transactions that it stands for.
        has_all_events: bool,
    },
    /// Its queries cannot be served, so the connection is gone.
    Refused(QueryError),
    /// The answer to [`Views::change`].
    Changed(Result<CacheRows, QueryError>),
    /// The answers to [`Views::restore`]. A failure has the work that it took.
    Restored(QueryId, CacheRows),
    NotRestored(QueryId, usize),
}

pub(super) struct Change {
    pub drop: Vec<QueryId>,
    pub set: Vec<SubscribedQuery>,
    /// If so, `set` is that query, once its turn has come.
    pub restores: Option<QueryId>,
    /// Whether it has been tried at once, in vain.
    pub is_long: bool,
    pub work: usize,
    /// Of that, in tries that outlasted the history.
    pub lost_work: usize,
    /// Whether its client's later calls have not waited for it.
    pub is_overtaken: bool,
}

impl Change {
    fn new(drop: Vec<QueryId>, set: Vec<SubscribedQuery>, restores: Option<QueryId>) -> Change {
        Change {
            drop,
            set,
            restores,
            is_long: false,
            work: 0,
            lost_work: 0,
            is_overtaken: false,
        }
    }
}

impl Views {
    /// Its first update will be a resume, a snapshot or a refusal.
    pub fn add(&mut self, connection: ConnectionId, arrival: &Arrival) -> Result<(), QueryError> {
        self.add_as_of(connection, arrival, self.past.purged_at)
    }

    /// For a client that has been on its way here since the last purge was the one at `purged_at`.
    pub fn add_as_of(
        &mut self,
        connection: ConnectionId,
        arrival: &Arrival,
        purged_at: Offset,
    ) -> Result<(), QueryError> {
        check_ids(arrival.queries.iter().map(|(id, _)| *id))?;
        let (Has::Cache(from) | Has::UnfitCache(from) | Has::NoCache { since: from, .. }) =
            arrival.has;
        let mut behind = Behind::new(CatchUp::new(
            connection,
            arrival.principal,
            from.max(purged_at),
        ));
        behind.catch_up.served = arrival.queries.iter().map(SubscribedQuery::new).collect();
        behind.catch_up.suspend(arrival.suspended);
        behind.may_suspend = arrival.may_suspend;
        match arrival.has {
            Has::NoCache { .. } => {
                behind.lose_cache(EVENTS_WORK_MAX).may_lack_events = true;
            }
            _ if from < purged_at => {
                behind.lose_cache(AWAY_EVENTS_WORK_MAX).may_lack_events = true;
            }
            Has::UnfitCache(_) => _ = behind.lose_cache(AWAY_EVENTS_WORK_MAX),
            _ if from < self.past.schema_since => _ = behind.lose_cache(AWAY_EVENTS_WORK_MAX),
            _ if (self.arrivals).prefers_snapshot(
                from,
                self.past.history.latest(),
                arrival.waiting,
            ) =>
            {
                _ = behind.lose_cache(AWAY_EVENTS_WORK_MAX)
            }
            _ if Arrivals::forces_snapshot(self.resuming.len()) => {
                behind.lose_cache_in_crowd(self.limits.brief_work)
            }
            _ => behind.cache = Cache::Resuming(self.arrivals.begin_resume(from)),
        }
        self.keep_behind(behind);
        Ok(())
    }

    /// Asks to add, replace and drop queries, together or not at all.
    pub fn change(&mut self, connection: ConnectionId, change: &QueryChange) {
        let set = change.set.iter().map(SubscribedQuery::new).collect();
        let change = Change::new(change.drop.clone(), set, None);
        self.changes
            .entry(connection)
            .or_default()
            .push_back(change);
    }

    /// Says that the client's later calls do not wait for its latest change, since that asked for no events. If a
    /// publish has made it ask for some, a snapshot follows its answer, and says that events may be missing.
    pub fn note_overtaken(&mut self, connection: ConnectionId) {
        let added = self
            .changes
            .get_mut(&connection)
            .and_then(|it| it.back_mut());
        added.expect("it has just asked").is_overtaken = true;
    }

    /// Asks to serve a suspended query again. There is no answer if it is dropped or replaced first.
    pub fn restore(&mut self, connection: ConnectionId, id: QueryId) {
        let change = Change::new(Vec::new(), Vec::new(), Some(id));
        self.changes
            .entry(connection)
            .or_default()
            .push_back(change);
    }

    /// Says how long a connection has been behind. Call it before each slice: after a while, a crowd's
    /// resumes give way to snapshots, and those go without the events that are slow to find.
    pub fn note_wait(&mut self, connection: ConnectionId, now: Moment, waited: Duration) {
        match self.behind.get_mut(&connection).map(|it| &mut it.cache) {
            Some(Cache::Lost(it)) => it.events.note_wait(now, waited),
            Some(Cache::Resuming(it)) => it.wait.note(now, waited),
            Some(Cache::Kept) | None => {}
        }
    }

    /// Does a slice of a connection's work. Run the steps in turn with all others; they deliver nothing.
    pub fn advance(
        &mut self,
        world: &World,
        (connection, may_read): (ConnectionId, bool),
        deltas: &mut Deltas,
        updates: &mut Vec<Update>,
    ) -> (DeltaSteps, Need) {
        if self.arrivals.prefers_whole_snapshot(world.offset()) {
            self.keep_no_tables(connection);
        }
        let budget = Budget::new(UNLIMITED);
        // A slice that is over before it begins only finds out what the connection needs.
        let waits = !self.may_go_on(Reader::Cache(connection));
        budget.spend(usize::from(waits) * self.limits.slice_work());
        let filed_before = self.past.history.filing_work();
        let behind = self.take_behind(connection);
        let (resuming, updates_before) = (
            behind.as_deref().and_then(Behind::resumes_from),
            updates.len(),
        );
        let (steps, (need, mut behind, changes)) = deltas.record(|deltas| {
            let mut turn = Turn {
                slice: Slice {
                    latest: self.past.latest(world, &budget),
                    former_events: &self.past.former_events,
                    plans: &mut self.plans,
                    limits: &self.limits,
                    work_max: self.limits.slice_work(),
                },
                live: &mut self.subscriber_set,
                deltas,
                updates,
                connection,
                may_read,
                changes: self.changes.remove(&connection).unwrap_or_default(),
            };
            let ((need, behind), changes) = (turn.run(behind), turn.changes);
            self.subscriber_set.topics.pass_instructions(deltas);
            (need, behind, changes)
        });
        self.work += budget.spent();
        let is_done = matches!(need, Need::Nothing | Need::NextCommit);
        (self.read_room).count_work(
            Reader::Cache(connection),
            usize::from(!waits) * budget.spent(),
            is_done,
        );
        if resuming.is_some() && !waits {
            let filed = self.past.history.filing_work() - filed_before;
            (self.arrivals).count_resume_work(budget.spent().saturating_sub(filed));
        }
        if let Some(behind) = &mut behind
            && self
                .arrivals
                .holds_up_others(behind, self.resuming.values())
        {
            behind.lose_cache(AWAY_EVENTS_WORK_MAX);
        }
        let subscriber = match &behind {
            Some(behind) => behind.catch_up.bound_subscriber(),
            None => self.subscriber_set.get(connection),
        };
        if let Some(subscriber) = subscriber {
            let sent = (subscriber, &updates[updates_before..]);
            (self.arrivals).count_sent((resuming, world.offset()), sent, deltas);
        }
        self.changes
            .extend((!changes.is_empty()).then_some((connection, changes)));
        match behind {
            Some(behind) => self.keep_behind(behind),
            None => self.count_holding(connection),
        }
        (steps, need)
    }

    /// If a publish has outdated some of its cache's tables, it gets all of them again.
    pub fn keep_no_tables(&mut self, connection: ConnectionId) {
        if let Some(behind) = self.behind.get_mut(&connection)
            && !behind.catch_up.outdated.is_empty()
        {
            behind.lose_cache(EVENTS_WORK_MAX);
        }
    }

    /// Whether commits pass it by.
    pub fn is_behind(&self, connection: ConnectionId) -> bool {
        self.behind.contains_key(&connection)
    }

    /// The offset up to which a connection has had its transactions, if it is behind and has a cache.
    pub fn offset_of(&self, connection: ConnectionId) -> Option<Offset> {
        let behind = self.behind.get(&connection)?;
        matches!(behind.cache, Cache::Kept).then_some(behind.catch_up.offset)
    }

    /// Whether it is yet to get a snapshot, or the answer to a change of queries.
    pub fn awaits_rows(&self, connection: ConnectionId) -> bool {
        self.changes.contains_key(&connection)
            || (self.behind.get(&connection)).is_some_and(|it| {
                matches!(it.cache, Cache::Lost(_)) || !it.catch_up.outdated.is_empty()
            })
    }

    /// Served or suspended.
    pub fn has_queries(&self, connection: ConnectionId) -> bool {
        match self.behind.get(&connection).map(|it| &it.catch_up) {
            Some(catch_up) => catch_up.served.len() + catch_up.suspended.len() > 0,
            None => self
                .subscriber_set
                .subscriber(connection)
                .queries()
                .next()
                .is_some(),
        }
    }

    /// Lets a connection that has to wait for what it needs hold no rows meanwhile.
    pub fn rest(&mut self, connection: ConnectionId, need: Need) {
        let Some(Behind {
            catch_up, cache, ..
        }) = self.behind.get_mut(&connection).map(Box::as_mut)
        else {
            return;
        };
        match (need, catch_up.is_reading_request(), cache) {
            (Need::Reading, true, Cache::Kept) => catch_up.abandon_change(),
            (Need::Reading, true, _) => catch_up.rest(),
            (_, false, Cache::Lost(it)) => it.events.rest_unless_following(),
            (Need::CatchingUp, false, _) => catch_up.rest_unless_following(),
            _ => {}
        }
        self.count_holding(connection);
    }

    /// Gives a connection that does not catch up a snapshot instead. If that `is_repeated` and its own
    /// queries are to blame, the costliest are suspended. Returns whether it was catching up.
    pub fn give_up(&mut self, connection: ConnectionId, is_repeated: bool) -> bool {
        let was_catching_up = self.stop_catching_up(connection, is_repeated);
        // Each has more events to collect for the time that the others take, so all share one limit.
        let part = EVENTS_WORK_MAX / self.behind.len().max(1);
        if let Some(Cache::Lost(replacement)) =
            self.behind.get_mut(&connection).map(|it| &mut it.cache)
        {
            replacement.events.hurry(part);
        }
        self.count_holding(connection);
        was_catching_up
    }

    fn stop_catching_up(&mut self, connection: ConnectionId, is_repeated: bool) -> bool {
        let Some(behind) = self.behind.get_mut(&connection) else {
            return false;
        };
        let principal = behind.catch_up.principal;
        match behind.cache {
            Cache::Lost(_) => return false,
            _ if behind.catch_up.is_reading_request() => return false,
            Cache::Resuming(_) => _ = behind.lose_cache(AWAY_EVENTS_WORK_MAX),
            Cache::Kept
                if is_repeated && !principal.admin && behind.catch_up.outdated.is_empty() =>
            {
                let is_heavy = self.subscriber_set.loads.is_heavy(Some(principal.identity));
                let reason = "the query's rows change faster than the node can follow them; \
                              narrow it or add an index";
                behind.lose_queries(&behind.costliest_queries(is_heavy), reason);
            }
            Cache::Kept => _ = behind.lose_cache(EVENTS_WORK_MAX),
        }
        true
    }

    pub(super) fn take_behind(&mut self, connection: ConnectionId) -> Option<Box<Behind>> {
        let behind = self.behind.remove(&connection)?;
        self.resuming.remove(&connection);
        if let Cache::Lost(replacement) = &behind.cache {
            self.event_bytes -= replacement.events.ops.len();
        }
        Some(behind)
    }

    pub(super) fn keep_behind(&mut self, mut behind: Box<Behind>) {
        let (connection, total_max) = (behind.catch_up.connection, self.limits.deltas_bytes_max);
        if let Cache::Resuming(resume) = &behind.cache
            && resume.held_bytes() > self.limits.resume_bytes_max(self.resuming.len() + 1)
        {
            behind.lose_cache(AWAY_EVENTS_WORK_MAX);
        }
        match &mut behind.cache {
            Cache::Kept => {}
            Cache::Resuming(_) => _ = self.resuming.insert(connection, behind.catch_up.principal),
            Cache::Lost(replacement) => {
                let bytes = replacement.events.ops.len();
                // Once all together have their fill, only those with less than an equal part keep theirs.
                if self.event_bytes + bytes > total_max
                    && bytes > total_max / (self.behind.len() + 1)
                {
                    replacement.events.give_up();
                }
                self.event_bytes += replacement.events.ops.len();
            }
        }
        self.behind.insert(connection, behind);
        self.count_holding(connection);
    }
}
