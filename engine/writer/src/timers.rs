//! Fires timers. A firing and the timer's removal or next tick are one record, so a tick runs once
//! however the primary changes.
//!
//! A tick whose call is rejected or fails is used up all the same. After a failure, a repeating
//! timer may [pause](crate::failing_ticks), and any other is left to [`runs`](crate::runs), as is a
//! job's pass.

use crate::executor::Executor;
use crate::failing_ticks::FailingTicks;
use crate::overdue_timers::OverdueTimers;
use crate::runs::Runs;
use crate::time_account::TimeAccount;
use crate::timer_rests::TimerRests;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use worldkeep_logic::{Entry, Failure, Firing, TimerId};
use worldkeep_schema::limits::TRANSACTION_BYTES_MAX;
use worldkeep_schema::{Identity, Moment, Principal, Refusal, Timestamp};
use worldkeep_state::{Cause, Run, Tick, Timer, Transaction, TransactionError, World};

/// How long work that found no memory waits for its next try.
pub(crate) const MEMORY_PAUSE: Duration = Duration::from_secs(1);
/// How long a pass waits before it looks again whether a run has ended, and whether a timer has fired.
pub(crate) const RUN_WAIT: Duration = Duration::from_millis(50);
const TIMER_WAIT: Duration = Duration::from_millis(1);
pub(crate) const SLICE_TIMERS_MAX: usize = 128;
/// World time may jump while the writer sleeps.
pub(crate) const SLEEP_MAX: Duration = Duration::from_millis(500);
/// A timer that is catching up from further behind than this takes turns with the others. In the
/// order of due times it would keep them all as late as it is.
const CATCH_UP_IN_ORDER_MAX: Duration = Duration::from_secs(1);
/// A timer stands back if its next tick is due this soon after a failure's pause.
const STANDING_BACK: Duration = Duration::from_secs(1);
const NOBODY: Principal = Principal {
    identity: Identity([0; 16]),
    admin: false,
};

/// What a primary knows of the timers and runs beyond the world.
#[derive(Default)]
pub(crate) struct Timers {
    pub(crate) account: TimeAccount,
    pub(crate) round: Round,
    pub(crate) overdue: OverdueTimers,
    /// The ticks whose timers' last ones were [large](Timers::note_if_large).
    pub(crate) after_large_ticks: BTreeSet<Tick>,
    pub(crate) last_large_tick: Timestamp,
    pub(crate) rests: TimerRests,
    failing_ticks: FailingTicks,
    pub(crate) has_run_long_tick: bool,
    pub(crate) runs: Runs,
}

/// Why a timer's call did not commit.
pub(crate) enum Undone {
    Failure(Failure),
    /// It would have taken memory that the world does not have.
    Refused(Refusal),
}

/// The timers that were due at one moment. Each fires once, before any other does.
#[derive(Default)]
pub(crate) struct Round(VecDeque<u64>);

impl Round {
    pub(crate) fn at(world: &World, time: Timestamp, leaves_out: impl Fn(Tick) -> bool) -> Self {
        let ticks = world.ticks_after(None).map(|(tick, _)| tick);
        let due = ticks.take_while(|tick| tick.due <= time);
        let free = due.filter(|&tick| !leaves_out(tick));
        Round(free.map(|tick| tick.id).collect())
    }

    pub(crate) fn is_over(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn retain(&mut self, keeps: impl FnMut(&u64) -> bool) {
        self.0.retain(keeps);
    }

    pub(crate) fn next(&mut self, world: &World) -> Option<Timer> {
        // Some have been cancelled since.
        std::iter::from_fn(|| self.0.pop_front()).find_map(|id| world.timer(id))
    }
}

impl Timers {
    /// Tells both cursors of the timers that have been set. It comes before any use of either.
    #[inline]
    fn hear_of_new_ticks(&mut self, executor: &mut Executor) {
        let (world, now) = (&mut executor.ledger.world, executor.ledger.time);
        for (tick, repeats) in world.watch_ticks(now) {
            self.rests.others.note_set(tick, world);
            if !repeats {
                self.overdue.note_set(tick, world, now);
            }
        }
    }

    /// The next one-shot timer that calls wait for.
    #[inline]
    pub(crate) fn first_overdue(&mut self, executor: &mut Executor) -> Option<Tick> {
        self.hear_of_new_ticks(executor);
        self.overdue.first(executor.world(), &self.rests)
    }

    pub(crate) fn timers_are_due(&mut self, executor: &mut Executor) -> bool {
        let next = self.next_firing(executor);
        next.is_some_and(|time| time <= executor.ledger.time) && executor.can_fire_timers()
    }

    /// No timer fires before this time. That is later than its due time for one that rests.
    pub(crate) fn next_firing(&mut self, executor: &mut Executor) -> Option<Timestamp> {
        self.hear_of_new_ticks(executor);
        let (rests, world) = (&mut self.rests, executor.world());
        let other = rests.first_other(world, executor.ledger.time);
        let rested = rests.first(world).map(|(end, _)| end);
        other.map(|tick| tick.due).into_iter().chain(rested).min()
    }

    pub(crate) fn next_timer_wake(&mut self, executor: &mut Executor) -> Option<Moment> {
        let wait = self
            .next_firing(executor)
            .filter(|_| executor.can_fire_timers())?;
        Some(executor.ledger.now + wait.since(executor.ledger.time).min(SLEEP_MAX))
    }

    /// Also returns whether it has rested. However many of those keep failing, the others get half
    /// of the time.
    pub(crate) fn next_timer(&mut self, executor: &mut Executor) -> Option<(Timer, bool)> {
        if !executor.can_fire_timers() {
            return None;
        }
        self.hear_of_new_ticks(executor);
        let rested = self.rests.first(executor.world());
        let rested = rested.filter(|&(end, _)| end <= executor.ledger.time);
        if (rested.is_none() || !self.rests.owed_to_others.is_zero())
            && let Some(timer) = self.next_other_timer(executor)
        {
            return Some((timer, false));
        }
        let (_, tick) = rested?;
        self.rests.note_try(tick);
        Some((executor.world().timer(tick.id)?, true))
    }

    fn next_other_timer(&mut self, executor: &Executor) -> Option<Timer> {
        let (world, now) = (executor.world(), executor.ledger.time);
        if let Some(timer) = self.round.next(world) {
            return Some(timer);
        }
        let first = self.rests.first_other(world, now);
        let first = world.timer(first.filter(|tick| tick.due <= now)?.id)?;
        if first.catches_up() && now.since(first.due) > CATCH_UP_IN_ORDER_MAX {
            self.round = Round(self.rests.others_due(world, now));
            return self.round.next(world);
        }
        Some(first)
    }

    #[inline]
    pub(crate) fn fire(&mut self, executor: &mut Executor, timer: Timer) {
        let successors = self.overdue.before_firing(&timer, &executor.ledger.world);
        self.call_or_begin_pass(executor, timer);
        if let Some(successors) = successors {
            self.overdue
                .add_successors(successors, &executor.ledger.world);
        }
    }

    fn call_or_begin_pass(&mut self, executor: &mut Executor, mut timer: Timer) {
        let now = executor.ledger.time;
        if (executor.modules.logic()).is_some_and(|logic| logic.is_job(timer.call)) {
            if let Some(earlier) = executor.world().work_before_pass(timer.id) {
                let wait = executor
                    .world()
                    .timer(earlier)
                    .map_or(RUN_WAIT, |_| TIMER_WAIT);
                // Its due time stays, since that sets its phase and the ticks that it owes.
                let Timer { due, id, .. } = timer;
                return self.rests.begin(Tick { due, id }, now + wait);
            }
            executor.stats.timers_fired += 1;
            if let Err(refusal) = executor.memory.admit_as_run(&executor.ledger.world, &timer) {
                return self.move_on(executor, timer, &refusal);
            }
            let run = Run::new(timer, now);
            return executor
                .ledger
                .record_timers(run.timer.call, |change| change.put_run(&run));
        }
        executor.stats.timers_fired += 1;
        let (next, written) = (timer.next_tick(now), executor.ledger.written_bytes());
        // The timer moves on first, so that its call can cancel it.
        let ran = executor.call_for(&mut timer, |change, timer| change.move_timer(timer, next));
        let failure = match ran {
            Ok(()) => return self.note_if_large(executor, timer.id, next, written),
            Err(Undone::Refused(refusal)) => return self.put_off(executor, timer, &refusal),
            Err(Undone::Failure(failure)) => failure,
        };
        let error = executor.report_timer_error(timer.call, &failure);
        let next = match failure {
            Failure::Rejected => next,
            _ if timer.repeat.is_some() => self.pause_after_failure(executor, &timer, &failure),
            _ => return self.retry_or_keep(executor, Run::new(timer, now), &failure, error),
        };
        executor
            .ledger
            .record_timers(timer.call, |change| change.move_timer(&mut timer, next));
    }

    /// A large tick can itself keep the log busy for as long as an outage, each time. So after a wait
    /// for the log that follows one, calls do not wait for its `next`.
    /// `written` is the ledger's count before it.
    #[inline]
    fn note_if_large(
        &mut self,
        executor: &mut Executor,
        id: u64,
        next: Option<Timestamp>,
        written: u64,
    ) {
        let is_large = executor.ledger.written_bytes() - written > TRANSACTION_BYTES_MAX as u64;
        if let Some(due) = next.filter(|_| is_large) {
            (self.after_large_ticks).retain(|&tick| executor.ledger.world.awaits(tick));
            self.last_large_tick = executor.ledger.time;
            self.after_large_ticks.insert(Tick { due, id });
        }
    }

    /// Returns the tick at which a timer that repeats goes on.
    pub(crate) fn pause_after_failure(
        &mut self,
        executor: &mut Executor,
        timer: &Timer,
        failure: &Failure,
    ) -> Option<Timestamp> {
        let held = executor.time_allowed() * failure.missed_deadline().into();
        let (&Timer { due, id, .. }, now) = (timer, executor.ledger.time);
        let go_on = |pause| {
            let end = now + pause;
            let due = timer.next_tick(end)?;
            // Even a rest that delays nothing makes it stand back for the timers that have not failed.
            if due < end + STANDING_BACK {
                self.rests.begin(Tick { due, id }, end.max(due));
            }
            Some(Tick { due, id })
        };
        let failed = (Tick { due, id }, held);
        Some(
            self.failing_ticks
                .fail(failed, &executor.ledger.world, go_on)?
                .due,
        )
    }

    /// A firing that found no memory waits as a run, where administrators see why. A run is larger than
    /// a timer, so when there are many the timer itself waits.
    fn put_off(&mut self, executor: &mut Executor, timer: Timer, refusal: &Refusal) {
        let now = executor.ledger.time;
        let waits = match timer.repeat {
            None => executor.world().run_count() < executor.memory.waiting_runs_max(),
            Some(_) => {
                timer.catches_up()
                    && executor
                        .memory
                        .admit_as_run(&executor.ledger.world, &timer)
                        .is_ok()
            }
        };
        if waits {
            return self.wait_for_memory(executor, Run::new(timer, now), refusal);
        }
        self.move_on(executor, timer, refusal);
    }

    fn move_on(&mut self, executor: &mut Executor, mut timer: Timer, refusal: &Refusal) {
        let (due, id, now) = (timer.due, timer.id, executor.ledger.time);
        executor.log_for_call(timer.call, format!("put off: {refusal}"));
        match timer.tick_after(now + MEMORY_PAUSE) {
            _ if timer.catches_up() => self.rests.begin(Tick { due, id }, now + MEMORY_PAUSE),
            None => {
                self.hear_of_new_ticks(executor);
                self.rests.put_off(Tick { due, id }, executor.world(), now);
            }
            next => executor
                .ledger
                .record_timers(timer.call, |change| change.move_timer(&mut timer, next)),
        }
    }
}

impl Executor {
    /// Makes the timer's call in one transaction with `prepare`, and commits both or neither.
    pub(crate) fn call_for(
        &mut self,
        timer: &mut Timer,
        prepare: impl Fn(&mut Transaction<'_>, &mut Timer) -> Result<(), TransactionError>,
    ) -> Result<(), Undone> {
        let mut context = self.context(NOBODY);
        context.timer = Some(Firing {
            id: TimerId(timer.id),
            due: timer.due,
        });
        let logic = self.modules.logic().expect("timers wait for logic");
        let is_short = self.memory.is_short();
        let job_timer_bytes = (is_short && logic.is_job(timer.call))
            .then(|| self.ledger.begin().0.memory_of_timer(timer));
        let (mut transaction, batch) = self.ledger.begin();
        transaction.hold_answer(timer.id);
        // A run is larger than the timer that it was, and must not pay for more than that would.
        if is_short && job_timer_bytes.is_none() && transaction.world().run(timer.id).is_some() {
            transaction
                .put_timer_back(timer)
                .expect("one timer fits in a transaction");
        }
        match job_timer_bytes {
            Some(bytes) => transaction.watch_growth_of_step(timer.id, bytes),
            None if is_short => transaction.watch_growth(),
            None => {}
        }
        let entry = Entry::Call(timer.call);
        prepare(&mut transaction, timer).expect("one timer fits in a transaction");
        let reply = &mut self.reply;
        self.memory.limit(&mut transaction);
        let ran = logic.invoke(entry, &context, &timer.arguments, &mut transaction, reply);
        if ran.is_err() {
            (self.memory.admit_failure(&transaction)).map_err(Undone::Refused)?;
        }
        match ran {
            Ok(()) => {}
            Err(Failure::Restart) => {
                drop(transaction);
                return self.call_for(timer, prepare);
            }
            Err(Failure::Host(_)) => return Err(Undone::Refused(self.memory.refuse_for_host())),
            Err(failure) => return Err(Undone::Failure(failure)),
        }
        if let Err(refusal) = self.memory.admit(&transaction) {
            logic.take_back();
            return Err(Undone::Refused(refusal));
        }
        transaction.commit(&Cause::Timer(timer.call), batch);
        Ok(())
    }
}
