//! Collects the events of the transactions that a snapshot stands for.
//!
//! The search passes hidden rows too, so its limit on work must tell a client no more than its own clock does. That
//! limit holds only once the client has waited, or comes with a crowd, and has a margin that no client knows.
//!
//! Events that come before a gap are dropped. So those of a snapshot that lacks some are the latest.

use super::wait::Wait;
use crate::catch_up::{CatchUp, Found, Slice};
use crate::subscriber_set::SubscribedQuery;
use std::time::Duration;
use worldkeep_protocol::QueryId;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_schema::{Moment, Offset, TableId};

const BYTES_MAX: usize = SNAPSHOT_BYTES_MAX / 2;
/// What finding a transaction may take without counting, and each of its bytes. So their size alone
/// limits events that are easy to find.
const FREE_WORK_PER_TRANSACTION: usize = 32;
const FREE_WORK_PER_BYTE: usize = 4;
/// A commit's writes count only in such steps, since their number may be hidden too.
const WRITES_PER_STEP: usize = 64;
/// Until its client has waited this long, a search goes on whatever work it takes.
const UNLIMITED_FOR: Duration = Duration::from_secs(1);

pub(super) struct MissedEvents {
    /// The last offset whose events the client has.
    after: Offset,
    /// It has those of the queries that are known to be on events.
    catch_up: CatchUp,
    unplanned: Vec<SubscribedQuery>,
    /// Queries on events can be too slow to catch up, and must not hold the snapshot back for ever.
    work_max: usize,
    /// What has counted toward that, and what its finds have made free.
    work: usize,
    free_work: usize,
    pub is_limited: bool,
    wait: Wait,
    has_given_up: bool,
    /// If so, that counts the writes of the commits that it passes. With real work, the mark would tell exactly how
    /// many hidden rows a rule has scanned.
    counts_writes: bool,
    /// Once it is late: its part of the work for all who wait, of which none is free.
    part_left: usize,
    pub ops: Vec<u8>,
    /// The queries whose events those may be.
    sources: Vec<QueryId>,
    pub has_all: bool,
}

impl MissedEvents {
    /// For the queries that `rows` serves.
    pub fn new(rows: &CatchUp, after: Offset, work_max: usize) -> MissedEvents {
        MissedEvents {
            after,
            catch_up: CatchUp::new(rows.connection, rows.principal, after),
            unplanned: rows.served.clone(),
            work_max,
            work: 0,
            free_work: 0,
            is_limited: false,
            wait: Wait::default(),
            has_given_up: false,
            counts_writes: false,
            part_left: usize::MAX,
            sources: Vec::new(),
            ops: Vec::new(),
            has_all: true,
        }
    }

    /// The offset up to which it has the events, unless it needs no more of the history.
    pub fn offset(&self) -> Option<Offset> {
        let may_have_more = !(self.unplanned.is_empty() && self.catch_up.served.is_empty());
        (may_have_more && !self.has_given_up).then_some(self.catch_up.offset)
    }

    pub fn read_bytes(&self) -> usize {
        self.catch_up.read_bytes() + self.catch_up.noted_bytes()
    }

    pub fn rest_unless_following(&mut self) {
        self.catch_up.rest_unless_following();
    }

    pub fn has_reached(&self, latest: Offset) -> bool {
        self.offset().is_none_or(|offset| offset == latest)
    }

    pub fn advance(&mut self, slice: &mut Slice) {
        let (catch_up, latest) = (&mut self.catch_up, slice.latest);
        if let Some(query) = self.unplanned.pop() {
            match query
                .plan(latest, slice.plans, catch_up.principal)
                .map(|it| it.prepared)
            {
                Ok(it) if latest.catalog.table(it.plan.table()).holds_events() => {
                    catch_up.tables.extend(it.plan.tables_read());
                    self.sources
                        .extend((!self.sources.contains(&query.id)).then_some(query.id));
                    catch_up.served.push(query);
                    self.counts_writes |= it.plan.joins_a_remainder();
                }
                // Its table may have been one of events. A client that had none of those ignores the mark.
                Ok(it) => {
                    self.has_all &= catch_up.offset >= latest.history.start()
                        && !(slice.former_events).may_have_served(&it, latest.catalog, self.after)
                }
                // It may have selected events until a publish made it invalid.
                Err(_) => self.has_all = false,
            }
            return;
        }
        let start = latest.history.start_of(&catch_up.tables);
        if catch_up.offset < start {
            (catch_up.offset, self.ops, self.has_all) = (start, Vec::new(), false);
            catch_up.rest();
        }
        // The next commit may be a publish, before which today's rules would show rows that were hidden.
        if catch_up.offset == start && start < latest.offset {
            catch_up.begin_with_next_events(slice.limits);
        }
        let (before, first) = (latest.budget.spent(), catch_up.offset.next());
        let filed_before = latest.history.filing_work();
        let found = catch_up.advance(slice);
        let work = latest.budget.spent() - before;
        let counted = match self.counts_writes {
            true => (first.0..=catch_up.offset.0)
                .take(self.work_max)
                .map(|it| {
                    1 + latest.history.change_count(Offset(it)) / WRITES_PER_STEP * WRITES_PER_STEP
                })
                .sum(),
            false => work.saturating_sub(latest.history.filing_work() - filed_before),
        };
        match found {
            Ok(Some(Found::Transaction(it))) if self.ops.len() + it.ops.len() <= BYTES_MAX => {
                self.free_work += FREE_WORK_PER_TRANSACTION + it.ops.len() * FREE_WORK_PER_BYTE;
                self.ops.extend(it.ops);
            }
            Ok(None) => {}
            _ => self.has_given_up = true,
        }
        self.part_left = self.part_left.saturating_sub(work);
        self.work += counted;
        let is_over_limit = self.work >= self.wait.with_margin(self.work_max) + self.free_work;
        if self.has_given_up || self.part_left == 0 || self.is_limited && is_over_limit {
            self.give_up();
        }
    }

    pub fn note_wait(&mut self, now: Moment, waited: Duration) {
        self.wait.note(now, waited);
        self.is_limited |= waited >= UNLIMITED_FOR;
    }

    /// Leaves it only so much more work, until this is called again.
    pub fn hurry(&mut self, work: usize) {
        (self.part_left, self.is_limited) = (self.wait.with_margin(work), true);
    }

    pub fn give_up(&mut self) {
        (self.ops, self.has_given_up, self.has_all) = (Vec::new(), true, false);
    }

    /// Begins again if any of these queries, which `rows` has suspended, is its own. The client must
    /// get none of their events, and so lacks some. Returns whether it does.
    pub fn leave_out(&mut self, rows: &CatchUp, ids: &[QueryId], work_max: usize) -> bool {
        let is_affected = self.sources.iter().any(|it| ids.contains(it));
        self.unplanned.retain(|it| !ids.contains(&it.id));
        if is_affected {
            *self = MissedEvents {
                has_all: false,
                part_left: self.part_left,
                is_limited: self.is_limited,
                ..MissedEvents::new(rows, self.after, work_max)
            };
        }
        is_affected
    }

    /// After a change of schema. Events in a shape that is gone cannot be sent.
    pub fn plan_again(&mut self, rows: &CatchUp, reshaped: &[TableId]) {
        if !self.ops.is_empty() && self.catch_up.tables.iter().any(|it| reshaped.contains(it)) {
            (self.ops, self.has_all) = (Vec::new(), false);
        }
        self.catch_up.rest();
        self.catch_up.served.clear();
        self.unplanned.clone_from(&rows.served);
    }
}
