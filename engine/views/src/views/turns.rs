//! Keeps a request from holding the thread.
//!
//! In a [`Turn`], a request is first tried within [`Limits::brief_work`](crate::Limits). One that needs more is bound, and
//! its rows are then read in slices. Once they are ready the caller makes the same request again,
//! and gets the result. Outside a turn every request is done whole.

use super::suspension::Trial;
use super::{Subscribed, Views};
use crate::audience::{ReadRows, Request, Rows, Subscription};
use crate::replay::Order;
use crate::{Deltas, Viewer, explain, once, timer_tables};
use worldkeep_protocol::{self as protocol, Query, QueryError, QueryId};
use worldkeep_query::{Meter, too_large};
use worldkeep_schema::Principal;
use worldkeep_search::{Budget, HiddenWork};
use worldkeep_state::World;

/// An administrator's request may take this many times what a player's may.
pub(super) const ADMIN_WORK_FACTOR: usize = 10;
/// A read is slow once it has done this many requests' worth of work that is not charged.
const SLOW_REQUESTS_MIN: usize = 5;
/// A slice is this small a part of what is brief.
const SLICES_PER_BRIEF_WORK: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Turn {
    pub viewer: Viewer,
    /// Whether a request may go beyond what is brief. Binding it cannot be done in slices.
    pub may_be_long: bool,
}

/// What is kept of a request between its slices.
pub(super) struct Unfinished {
    pub budget: Budget,
    /// What binding it was charged.
    pub charged: usize,
}

/// Queries to add, replace and drop.
#[derive(Clone, Copy)]
pub(super) struct Wanted<'w> {
    pub viewer: Viewer,
    pub principal: Principal,
    pub drop: &'w [QueryId],
    pub set: &'w [(QueryId, Query)],
    pub rows: Rows,
    /// How many requests' worth of work it may take.
    pub requests: usize,
}

impl<'w> Wanted<'w> {
    pub fn new(
        viewer: Viewer,
        principal: Principal,
        set: &'w [(QueryId, Query)],
        rows: Rows,
    ) -> Self {
        Wanted {
            viewer,
            principal,
            drop: &[],
            set,
            rows,
            requests: 1,
        }
    }

    pub fn request(self, set: Vec<Subscription>) -> Request<'w> {
        Request {
            viewer: self.viewer,
            principal: self.principal,
            drop: self.drop,
            set,
            rows: self.rows,
        }
    }
}

/// What a request that [was cut short](Views::was_cut_short) returns.
pub(super) fn unfinished() -> QueryError {
    too_large("the request has not been finished")
}

impl Views {
    pub fn set_turn(&mut self, turn: Option<Turn>) {
        let in_trial = |turn: Turn| Turn {
            may_be_long: turn.may_be_long
                || self.is_replaying(turn.viewer)
                || (self.trials.get(&turn.viewer)).is_some_and(Trial::may_go_on),
            ..turn
        };
        (self.turn, self.cut_short) = (turn.map(in_trial), false);
    }

    /// Whether the last request of this turn has no result yet, whatever it returned. It has
    /// changed nothing. Either it [is being read](Views::is_reading), or it needs to be long.
    pub fn was_cut_short(&self) -> bool {
        self.cut_short
    }

    /// Until its request has a result, a viewer that is reading must make no other.
    pub fn is_reading(&self, viewer: Viewer) -> bool {
        self.unfinished.contains_key(&viewer)
            || self.trials.contains_key(&viewer)
            || self.is_replaying(viewer)
            || self.is_reading_the_past(viewer)
    }

    /// Returns whether to make the request again, which must then come before the next commit.
    pub fn read_slice(&mut self, world: &World, viewer: Viewer) -> bool {
        let work = self.slice_work();
        if let Some(is_ready) = self.advance_past_read(world, viewer, work) {
            return is_ready;
        }
        if let Some(is_ready) = self.replay_slice(world, viewer) {
            return is_ready;
        }
        let Some(Unfinished { budget, .. }) = self.unfinished.get(&viewer) else {
            return true;
        };
        let (hidden_before, spent_before) = (budget.hidden_work(), budget.spent());
        let is_ready = (self.audience).read_slice(self.past.latest(world, budget), viewer, work);
        // What it is charged comes at its end, so a slice that was long counts here in full.
        let (hidden, spent) = (
            budget.hidden_work() - hidden_before,
            budget.spent() - spent_before,
        );
        match budget.hidden_work() > hidden_before && spent > self.limits.brief_work {
            true => self.uncharged += spent,
            false => {
                (self.uncharged, self.sliced) = (self.uncharged + hidden, self.sliced + hidden)
            }
        }
        is_ready
    }

    pub(super) fn slice_work(&self) -> usize {
        self.limits.brief_work.div_ceil(SLICES_PER_BRIEF_WORK)
    }

    /// Whether a read has passed so many hidden rows that it must not keep the others waiting.
    pub fn is_slow(&self, viewer: Viewer) -> bool {
        let most = (self.limits.request_work_max).saturating_mul(SLOW_REQUESTS_MIN);
        (self.unfinished.get(&viewer)).is_some_and(|it| it.budget.hidden_work() > most)
            || self.replays.get(&viewer).is_some_and(|it| it.work > most)
            || self.past_work(viewer) > most
    }

    /// Lets a read that has to wait hold no rows meanwhile.
    pub fn rest(&mut self, viewer: Viewer) {
        self.audience.rest_read(viewer);
        self.rest_past_read(viewer);
        if let Some(underway) = self.replays.get_mut(&viewer) {
            underway.rest();
        }
    }

    /// Gives up the viewer's request, if it is reading. What that took is charged.
    pub fn stop_reading(&mut self, viewer: Viewer) {
        self.trials.remove(&viewer);
        self.replays.remove(&viewer);
        self.put_past_read_aside(viewer);
        if let Some(unfinished) = self.unfinished.remove(&viewer) {
            self.audience.abandon_read(viewer);
            self.charge_slices(&unfinished);
        }
    }

    /// Once it has been cut short, the viewer must ask no other until it has its result.
    pub fn query_once(
        &mut self,
        world: &World,
        principal: Principal,
        query: &Query,
    ) -> Result<protocol::Rows, QueryError> {
        if let Some(result) = self.go_on_in_the_past() {
            return result;
        }
        let subject = explain::subject_of(&query.text);
        if subject.is_some() || timer_tables::may_be_named(query, principal) {
            return self.request(principal, |views, budget| {
                let snapshot = views.past.latest(world, budget);
                let Some(text) = subject else {
                    return timer_tables::answer(snapshot, query, principal);
                };
                explain::answer(
                    snapshot,
                    &views.limits,
                    principal,
                    (text, &query.parameters),
                )
            });
        }
        if let Some(finished) = self.finish(world, &mut Deltas::default()) {
            let ReadRows {
                bytes: rows,
                count,
                shapes,
            } = finished.map_err(|error| QueryError {
                query: None,
                ..error
            })?;
            return Ok(protocol::Rows {
                offset: world.offset(),
                shape: self.describe(&shapes).remove(0),
                count: count as u64,
                rows,
            });
        }
        let text = (query.text.as_str(), principal.admin);
        let prepared = self.request(principal, |views, budget| {
            views.plans.get(&views.past.catalog, text, budget)
        });
        // Planning is over by now, however long it took.
        self.cut_short = false;
        let prepared = prepared?;
        if prepared.plan.has_rules() {
            return self.begin_past_read(world, (prepared, query), principal.identity);
        }
        self.try_briefly(principal, 1, |views, budget| {
            let snapshot = views.past.latest(world, budget);
            once::answer(snapshot, (&prepared.plan, query), principal.identity)
        })
        .unwrap_or_else(|turn| {
            Err(self.begin((turn, principal), 1, |views, budget| {
                let mut subscription = Subscription::new(QueryId(0), prepared, query);
                subscription.is_one_off = true;
                let wanted = Wanted::new(turn.viewer, principal, &[], Rows::Try);
                let (snapshot, request) = (
                    views.past.latest(world, budget),
                    wanted.request(vec![subscription]),
                );
                let begun = views.audience.begin_read(snapshot, request);
                begun.map_err(|error| QueryError {
                    query: None,
                    ..error
                })
            }))
        })
    }

    /// On an error nothing has changed.
    pub(super) fn change(
        &mut self,
        world: &World,
        wanted: Wanted,
        deltas: &mut Deltas,
    ) -> Result<Subscribed, QueryError> {
        let principal = wanted.principal;
        let (steps, changed) = deltas.record(|deltas| {
            if let Some(finished) = self.finish(world, deltas) {
                return finished.map(|read| (read.bytes, read.shapes));
            }
            self.try_briefly(principal, wanted.requests, |views, budget| {
                let request = wanted.request(views.prepare(principal, wanted.set, budget)?);
                let had = views.audience.subscriptions_of(wanted.viewer);
                let has_rules =
                    (had.iter().chain(&request.set)).any(|it| it.prepared.plan.has_rules());
                let snapshot = views.past.latest(world, budget);
                let (mut ops, shapes) = views.audience.change(snapshot, request, deltas)?;
                // Hidden rows decided that it was not read in slices, so its order must not show that.
                if has_rules {
                    let order = Order::new(snapshot.catalog, &shapes);
                    ops = snapshot.paid_on(Meter::Hidden, |apart| order.by_key(&ops, apart.budget));
                }
                Ok((ops, shapes))
            })
            .unwrap_or_else(|turn| {
                Err(
                    self.begin((turn, principal), wanted.requests, |views, budget| {
                        let request = wanted.request(views.prepare(principal, wanted.set, budget)?);
                        (views.audience).begin_read(views.past.latest(world, budget), request)
                    }),
                )
            })
        });
        let (ops, shapes) = changed?;
        let shapes = self.describe(&shapes);
        Ok(Subscribed {
            steps,
            ops,
            shapes,
            has_all_events: false,
        })
    }

    /// Runs work that cannot be done in slices, within its limit.
    pub(super) fn request<T>(
        &mut self,
        principal: Principal,
        run: impl FnOnce(&mut Self, &Budget) -> T,
    ) -> T {
        let is_brief = self.must_be_brief();
        let budget = self.budget(principal, 1, is_brief);
        let result = run(self, &budget);
        self.cut_short = is_brief && budget.is_exhausted();
        self.charge(&budget);
        result
    }

    pub(super) fn must_be_brief(&self) -> bool {
        self.turn.is_some_and(|turn| !turn.may_be_long)
    }

    pub(super) fn work_max(&self, principal: Principal) -> usize {
        let factor = if principal.admin {
            ADMIN_WORK_FACTOR
        } else {
            1
        };
        self.limits.request_work_max.saturating_mul(factor)
    }

    pub(super) fn budget(&self, principal: Principal, requests: usize, is_brief: bool) -> Budget {
        let limit = self.work_max(principal).saturating_mul(requests);
        let limit = limit.min(if is_brief {
            self.limits.brief_work
        } else {
            limit
        });
        let at_once = self
            .turn
            .map_or(usize::MAX, |_| limit.max(self.limits.brief_work));
        Budget::with(limit, (!principal.admin).then(|| HiddenWork::new(at_once)))
    }

    pub(super) fn charge(&mut self, budget: &Budget) {
        self.work += budget.charge();
        self.uncharged += budget.uncharged();
        self.saved += budget.saved().min(budget.charge());
    }

    fn charge_slices(&mut self, Unfinished { budget, charged }: &Unfinished) {
        let work = budget.charge().saturating_sub(*charged);
        self.work += work;
        self.sliced += work;
    }

    /// Gives the turn back if the request was too long for it.
    fn try_briefly<T>(
        &mut self,
        principal: Principal,
        requests: usize,
        run: impl FnOnce(&mut Self, &Budget) -> T,
    ) -> Result<T, Turn> {
        let budget = self.budget(principal, requests, self.turn.is_some());
        let planned_before = self.plans.work;
        let result = run(self, &budget);
        let turn = self.turn.filter(|_| budget.is_exhausted());
        match turn {
            // Hidden rows may have decided that this attempt was in vain, but for its plans.
            Some(_) => {
                let planning = self.plans.work - planned_before;
                self.work += planning;
                self.uncharged += budget.spent().max(budget.charge()).saturating_sub(planning);
            }
            None => self.charge(&budget),
        }
        self.cut_short = turn.is_some();
        turn.map_or(Ok(result), Err)
    }

    /// Returns why the request has no result.
    pub(super) fn begin(
        &mut self,
        (turn, principal): (Turn, Principal),
        requests: usize,
        bind: impl FnOnce(&mut Self, &Budget) -> Result<(), QueryError>,
    ) -> QueryError {
        if turn.may_be_long {
            let budget = self.budget(principal, requests, false);
            let bound = bind(self, &budget);
            self.charge(&budget);
            if let Err(error) = bound {
                self.cut_short = false;
                return error;
            }
            let charged = budget.charge();
            self.unfinished
                .insert(turn.viewer, Unfinished { budget, charged });
        }
        unfinished()
    }

    /// `None` unless this turn's viewer has a read that is ready.
    pub(super) fn finish(
        &mut self,
        world: &World,
        deltas: &mut Deltas,
    ) -> Option<Result<ReadRows, QueryError>> {
        let viewer = self.turn?.viewer;
        let unfinished = self.unfinished.remove(&viewer)?;
        let snapshot = self.past.latest(world, &unfinished.budget);
        let finished = self.audience.finish_read(snapshot, viewer, deltas);
        self.charge_slices(&unfinished);
        self.cut_short = false;
        finished
    }
}
