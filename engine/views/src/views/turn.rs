//! One slice of the work for one connection's cache.
//!
//! A snapshot or a change of queries is first tried at once, as a commit would move the view. One
//! that is not brief is read by the connection's [`CatchUp`], at the offset that is then the latest.
//! It then goes forward to the latest offset, and the live subscriber set adopts it.

use super::behind::{AWAY_EVENTS_WORK_MAX, Behind, Cache, EVENTS_WORK_MAX};
use super::requests::{Change, Need, Update};
use crate::catch_up::{CacheRows, CatchUp, Found, MissedTransaction, Slice};
use crate::subscriber_set::{SubscribedQuery, Subscriber, SubscriberSet, blame};
use crate::{ConnectionId, Deltas};
use std::collections::VecDeque;
use std::ops::ControlFlow::{self, Break, Continue};
use worldkeep_protocol::{FRAME_BYTES_MAX, QueryError};
use worldkeep_schema::Principal;
use worldkeep_schema::limits::OUTBOX_BYTES_MAX;
use worldkeep_search::Budget;

const RESUMED_BYTES_MAX: usize = OUTBOX_BYTES_MAX / 2;

pub(super) struct Turn<'a> {
    pub slice: Slice<'a>,
    pub live: &'a mut SubscriberSet,
    pub deltas: &'a mut Deltas,
    pub updates: &'a mut Vec<Update>,
    pub connection: ConnectionId,
    pub may_read: bool,
    /// The first may be under way.
    pub changes: VecDeque<Change>,
}

/// A step breaks with what the connection needs, if this turn can do no more for it.
type TurnFlow = ControlFlow<Need>;

impl Turn<'_> {
    /// Takes and returns what is kept of the connection while it is behind.
    pub fn run(&mut self, mut behind: Option<Box<Behind>>) -> (Need, Option<Box<Behind>>) {
        loop {
            let was_behind = behind.is_some();
            let step = match &mut behind {
                Some(it) => match (&it.cache, it.catch_up.is_reading_request()) {
                    (Cache::Lost(_), false) => self.begin_snapshot(it),
                    (Cache::Lost(_), true) => self.read_snapshot(it),
                    (_, true) => self.read_change(it),
                    (_, false) => self.catch_up(it),
                },
                None => self.change_live(&mut behind),
            };
            match step {
                Continue(()) => {}
                Break(Need::Nothing) if was_behind => behind = None,
                Break(need) => return (need, behind),
            }
        }
    }

    /// Breaks unless this turn may go on with work of that kind.
    fn allow(&self, need: Need) -> TurnFlow {
        match self.slice.is_over() || need == Need::Reading && !self.may_read {
            true => Break(need),
            false => Continue(()),
        }
    }

    fn is_heavy(&self, principal: Principal) -> bool {
        !principal.admin && self.live.loads.is_heavy(Some(principal.identity))
    }

    fn must_trail(&self, catch_up: &CatchUp) -> bool {
        self.is_heavy(catch_up.principal) && !catch_up.served.is_empty()
    }

    fn change_live(&mut self, behind: &mut Option<Box<Behind>>) -> TurnFlow {
        if self.changes.is_empty() {
            return Break(Need::Nothing);
        }
        let subscriber = self.live.subscriber(self.connection);
        let is_heavy = self.is_heavy(subscriber.principal);
        let Some(change) = next_change(&mut self.changes, &subscriber.suspended) else {
            return Continue(());
        };
        if change.is_long || is_heavy {
            self.allow(Need::Reading)?;
            let catch_up = CatchUp::detach(&self.slice, self.live, self.connection, self.deltas);
            self.begin_change(&mut behind.insert(Behind::new(catch_up)).catch_up);
            return Continue(());
        }
        self.allow(Need::CatchingUp)?;
        let mut change = self.changes.pop_front().expect("just seen");
        let rows = match subscriber.before_adding(&change.drop, &change.set) {
            Ok(kept) => self.try_at_once(kept, &change.set),
            Err(error) => Some(Err(error)),
        };
        change.is_long = true;
        // A drop must not fail, which the slow way sees to.
        match rows.filter(|rows| rows.is_ok() || !change.set.is_empty()) {
            Some(Ok(rows))
                if self.has_missed_events(&change, self.live.subscriber(self.connection)) =>
            {
                self.answer(&change, Ok(rows));
                let catch_up =
                    CatchUp::detach(&self.slice, self.live, self.connection, self.deltas);
                let behind = behind.insert(Behind::new(catch_up));
                behind.lose_cache(EVENTS_WORK_MAX).may_lack_events = true;
            }
            Some(rows) => self.answer(&change, rows),
            None => self.changes.push_front(change),
        }
        Continue(())
    }

    /// For a change that `subscriber` has just made.
    fn has_missed_events(&self, change: &Change, subscriber: &Subscriber) -> bool {
        let mut added = (subscriber.subscriptions.iter())
            .filter(|it| change.set.iter().any(|query| query.id == it.query.id));
        let catalog = self.slice.latest.catalog;
        change.is_overtaken
            && added.any(|it| catalog.table(it.prepared.plan.table()).holds_events())
    }

    /// Makes `subscriber` live, with `set` added. `None` if that is not brief. Only success changes anything.
    fn try_at_once(
        &mut self,
        mut subscriber: Subscriber,
        set: &[SubscribedQuery],
    ) -> Option<Result<CacheRows, QueryError>> {
        let (limits, principal) = (self.slice.limits, subscriber.principal);
        let budget = Budget::new(limits.work_at_once());
        let latest = self.slice.latest.spending(&budget);
        let mut must_make_room = false;
        let bound = set.iter().try_for_each(|query| {
            let mut subscription = query.plan(latest, self.slice.plans, principal)?;
            subscription.bind(latest, &mut self.live.topics, principal.identity)?;
            budget.spend(subscriber.subscriptions.len() / 8);
            subscriber.add(subscription, latest.catalog)?;
            let fits = subscriber.check(limits);
            must_make_room = fits.is_err() && subscriber.may_make_room();
            fits.map_err(|error| blame(query.id, error))
        });
        let rows = bound
            .and_then(|()| self.live.rows_for(latest, &mut subscriber, self.deltas))
            .map(|ops| {
                let (offset, shapes) = (latest.offset, subscriber.shapes(latest.catalog));
                self.live.install(subscriber, self.deltas);
                CacheRows {
                    offset,
                    time: latest.time(),
                    ops,
                    shapes,
                }
            });
        self.live.topics.sweep();
        self.slice.latest.budget.spend(budget.spent());
        for text in set.iter().map(|query| (&*query.text, principal.admin)) {
            self.slice
                .plans
                .count_work(text, budget.spent() / set.len());
        }
        (!budget.is_exhausted() && !must_make_room).then_some(rows)
    }

    fn begin_change(&mut self, catch_up: &mut CatchUp) {
        let change = &self.changes[0];
        if let Err(error) = catch_up.begin_change(&change.drop, &change.set) {
            self.answer_first(Err(error));
        }
    }

    fn read_change(&mut self, behind: &mut Behind) -> TurnFlow {
        self.allow(Need::Reading)?;
        let (catch_up, before) = (&mut behind.catch_up, self.slice.latest.budget.spent());
        let change = &mut self.changes[0];
        let found = catch_up.advance_after(&mut self.slice, change.lost_work);
        change.work += self.slice.latest.budget.spent() - before;
        match found {
            Ok(Some(Found::Rows(rows))) => {
                if self.has_missed_events(&self.changes[0], catch_up.subscriber()) {
                    behind.lose_cache(EVENTS_WORK_MAX).may_lack_events = true;
                }
                self.answer_first(Ok(rows))
            }
            Ok(_) => {}
            Err(_)
                if catch_up.is_outlasted(self.slice.latest)
                    && self
                        .slice
                        .limits
                        .allows_another_try(change.work, change.lost_work) =>
            {
                change.lost_work = change.work;
                catch_up.abandon_change()
            }
            // Once those queries are suspended, the change has no row left to read.
            Err(_) if change.set.is_empty() => {
                let served = catch_up.served.iter().map(|it| it.id);
                let ids = Vec::from_iter(served.filter(|id| change.drop.contains(id)));
                behind.lose_queries(
                    &ids,
                    "the query has grown too large to be dropped row by row",
                );
            }
            Err(error) => {
                catch_up.abandon_change();
                self.answer_first(Err(error));
            }
        }
        Continue(())
    }

    fn answer_first(&mut self, rows: Result<CacheRows, QueryError>) {
        let change = self.changes.pop_front().expect("it is under way");
        self.answer(&change, rows);
    }

    fn answer(&mut self, change: &Change, rows: Result<CacheRows, QueryError>) {
        self.updates.push(match (change.restores, rows) {
            (None, rows) => Update::Changed(rows),
            (Some(id), Ok(rows)) => Update::Restored(id, rows),
            (Some(id), Err(_)) => {
                Update::NotRestored(id, change.work + self.slice.latest.budget.spent())
            }
        });
    }

    fn catch_up(&mut self, behind: &mut Behind) -> TurnFlow {
        let (catch_up, latest) = (&mut behind.catch_up, self.slice.latest);
        if !catch_up.has_reached(latest.offset) {
            self.allow(Need::CatchingUp)?;
            match catch_up.advance(&mut self.slice) {
                Ok(Some(Found::Transaction(found))) => self.pass_on(behind, found),
                Ok(Some(Found::Publish(rows, kept))) => self.updates.push(Update::Snapshot {
                    rows,
                    kept,
                    left_out: Vec::new(),
                    has_all_events: true,
                }),
                Ok(_) => {}
                Err(_) if matches!(behind.cache, Cache::Kept) => {
                    _ = behind.lose_cache(EVENTS_WORK_MAX)
                }
                Err(_) => _ = behind.lose_cache(AWAY_EVENTS_WORK_MAX),
            }
            return Continue(());
        }
        if let Cache::Resuming(resume) = std::mem::replace(&mut behind.cache, Cache::Kept) {
            self.updates.push(Update::Resumed(
                catch_up.subscriber().shapes(latest.catalog),
            ));
            self.updates
                .extend(resume.transactions.into_iter().map(Update::Transaction));
        }
        if !self.must_trail(catch_up) {
            catch_up.attach(latest, self.live, self.deltas);
            return Break(Need::Nothing);
        }
        if next_change(&mut self.changes, &catch_up.suspended).is_none() {
            return Break(Need::NextCommit);
        }
        // It begins even at the end of a slice, since the next may find the connection behind again.
        if self.may_read {
            self.begin_change(catch_up);
        }
        self.allow(Need::Reading)
    }

    fn pass_on(&mut self, behind: &mut Behind, transaction: MissedTransaction) {
        let (Cache::Resuming(resume), limits) = (&mut behind.cache, self.slice.limits) else {
            return self.updates.push(Update::Transaction(transaction));
        };
        resume.bytes += transaction.tag.len() + transaction.ops.len();
        resume.transactions.push(transaction);
        if resume.bytes > RESUMED_BYTES_MAX
            || resume.transactions.len() > limits.resumed_transactions_max
        {
            behind.lose_cache(AWAY_EVENTS_WORK_MAX);
        }
    }

    /// Collects the missed events, and then makes the snapshot at once or begins to read it.
    fn begin_snapshot(&mut self, behind: &mut Behind) -> TurnFlow {
        let (replacement, catch_up) = (behind.cache.replacement(), &mut behind.catch_up);
        while !replacement.events.has_reached(self.slice.latest.offset) {
            self.allow(Need::CatchingUp)?;
            replacement.events.advance(&mut self.slice);
        }
        if std::mem::replace(&mut replacement.is_long, true) || self.must_trail(catch_up) {
            // It begins even at the end of a slice, since the next may find the events behind again.
            if self.may_read {
                catch_up.begin_snapshot(&self.slice);
            }
            return self.allow(Need::Reading);
        }
        let subscriber = Subscriber::new(
            self.connection,
            catch_up.principal,
            catch_up.suspended.clone(),
        );
        match self.try_at_once(subscriber, &catch_up.served) {
            Some(Ok(rows)) => {
                self.send_snapshot(behind, rows);
                Break(Need::Nothing)
            }
            Some(Err(error)) if !behind.may_suspend => self.refuse(error),
            // The slow way finds out which queries to leave out.
            _ => Continue(()),
        }
    }

    fn read_snapshot(&mut self, behind: &mut Behind) -> TurnFlow {
        self.allow(Need::Reading)?;
        let (replacement, catch_up) = (behind.cache.replacement(), &mut behind.catch_up);
        let before = self.slice.latest.budget.spent();
        let found = catch_up.advance_after(&mut self.slice, replacement.lost_work);
        replacement.work += self.slice.latest.budget.spent() - before;
        let is_outlasted = catch_up.is_outlasted(self.slice.latest);
        match found {
            Ok(Some(Found::Rows(rows))) => self.send_snapshot(behind, rows),
            Ok(_) => {}
            Err(_)
                if is_outlasted
                    && self
                        .slice
                        .limits
                        .allows_another_try(replacement.work, replacement.lost_work) =>
            {
                replacement.lost_work = replacement.work;
                catch_up.rest()
            }
            Err(error) if !behind.may_suspend => return self.refuse(error),
            Err(error) => {
                let ids = match is_outlasted {
                    true => Vec::from_iter(catch_up.present_query()),
                    false => catch_up.leave_out_failed(),
                };
                catch_up.suspend(&ids);
                (replacement.left_out).extend(ids.iter().map(|&id| blame(id, error.clone())));
                if replacement
                    .events
                    .leave_out(catch_up, &ids, EVENTS_WORK_MAX)
                    || is_outlasted
                {
                    catch_up.rest();
                }
            }
        }
        Continue(())
    }

    fn refuse(&mut self, error: QueryError) -> TurnFlow {
        self.updates.push(Update::Refused(error));
        self.changes.clear();
        Break(Need::Nothing)
    }

    fn send_snapshot(&mut self, behind: &mut Behind, mut rows: CacheRows) {
        let Cache::Lost(replacement) = std::mem::replace(&mut behind.cache, Cache::Kept) else {
            unreachable!("only a lost cache is replaced");
        };
        behind.may_suspend = true;
        let fits = rows.ops.len() + replacement.events.ops.len() <= FRAME_BYTES_MAX;
        if fits {
            rows.ops.append(&replacement.events.ops);
        }
        self.updates.push(Update::Snapshot {
            rows,
            kept: Vec::new(),
            left_out: replacement.left_out,
            has_all_events: fits && replacement.events.has_all && !replacement.may_lack_events,
        });
    }
}

/// Passes over the restoring of queries that are no longer suspended.
fn next_change<'c>(
    changes: &'c mut VecDeque<Change>,
    suspended: &[SubscribedQuery],
) -> Option<&'c Change> {
    while let Some(id) = changes.front()?.restores {
        if let Some(query) = suspended.iter().find(|it| it.id == id) {
            changes[0].set = vec![query.clone()];
            break;
        }
        changes.pop_front();
    }
    changes.front()
}
