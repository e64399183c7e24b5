//! Takes jobs' steps and tries failed timers again, in the time that players leave.
//!
//! A step is cheap here and may be dear on a node that keeps rankings of its rows. So nodes report
//! what steps cost them, and the pause that follows a step is set by whoever found it dearest.

mod stopped_passes;
mod waiters;

use crate::calls::{RequestTicket, Sender, commit_request};
use crate::executor::Executor;
use crate::timers::{MEMORY_PAUSE, RUN_WAIT, SLEEP_MAX, Timers, Undone};
use std::time::Duration;
use stopped_passes::StoppedPasses;
pub(crate) use stopped_passes::leave_erased_row;
use waiters::Waiters;
use worldkeep_logic::Failure;
use worldkeep_protocol::TimerCommand;
use worldkeep_schema::{Allowance, Moment, Refusal};
use worldkeep_state::{FAILURES_MAX, Run, Tick, Timer};

/// Steps take one part in this many of the time of the writer, or of the node that is slowest.
const STEP_SHARE: u32 = 4;
/// However busy the writer or slow a node, a step is taken about this often.
pub(crate) const STEP_WAIT_MAX: Duration = Duration::from_millis(100);
/// The wait before each new try of work that missed its deadline.
const RETRY_DELAYS: [Duration; 3] = [
    Duration::from_millis(100),
    Duration::from_secs(1),
    Duration::from_secs(10),
];
/// A try is charged the whole deadline, so this is 100 tries at once, and then 5 in 2 s.
const RETRIES: Allowance = Allowance::new(Duration::from_secs(2), 20);
/// How long a failed timer waits for its next try, if there is no room to keep it as a failure.
const UNKEPT_FAILURE_PAUSE: Duration = Duration::from_secs(60);

pub(crate) struct Runs {
    pub(crate) steps: Allowance,
    retries: Allowance,
    /// The most that a recent step cost any node.
    node_cost: Duration,
    pub(crate) waiters: Waiters,
    pub(crate) stopped: StoppedPasses,
}

impl Default for Runs {
    fn default() -> Self {
        Runs {
            steps: Allowance::new(Duration::ZERO, STEP_SHARE),
            retries: RETRIES,
            node_cost: Duration::ZERO,
            waiters: Waiters::default(),
            stopped: StoppedPasses::default(),
        }
    }
}

impl Runs {
    /// Comes after a turn of steps that took this long.
    pub(crate) fn end_turn(&mut self, now: Moment, took: Duration) {
        self.steps.spend(now, took.max(self.node_cost));
        self.node_cost -= self.node_cost / 4;
        self.waiters.end_turn();
    }

    pub(crate) fn hear_step_cost(&mut self, cost: Duration) {
        self.node_cost = self.node_cost.max(cost.min(STEP_WAIT_MAX / STEP_SHARE));
    }
}

impl Timers {
    pub(crate) fn next_step_wake(&mut self, executor: &mut Executor) -> Option<Moment> {
        if self.runs.stopped.has_work() {
            return Some(executor.ledger.now);
        }
        let at = executor.world().runs().next().map(|run| run.at);
        let wait = at.filter(|_| executor.can_fire_timers())?;
        let wake = executor.ledger.now + wait.since(executor.ledger.time).min(SLEEP_MAX);
        Some(wake.max(self.runs.steps.overdrawn_until()))
    }

    pub(crate) fn take_step(&mut self, executor: &mut Executor, mut run: Run) {
        let call = run.timer.call;
        let is_job = (executor.modules.logic()).is_some_and(|logic| logic.is_job(call));
        let may_be_retried = is_job && run.timer.repeat.is_none();
        if may_be_retried && executor.world().work_before_pass(run.timer.id).is_some() {
            (self.runs.waiters).add(run.timer.id, &executor.ledger.world);
            run.at = executor.ledger.time + RUN_WAIT;
            return executor
                .ledger
                .record_timers(call, |change| change.put_run(&run));
        }
        let next = run.timer.next_tick(run.started);
        // A job's step moves its pass on by itself.
        let ran = executor.call_for(&mut run.timer, |change, timer| match is_job {
            true if may_be_retried => change.give_turn_to(timer.id),
            true => Ok(()),
            false => change
                .cancel(timer.id)
                .and_then(|_| change.move_timer(timer, next)),
        });
        if is_job {
            let has_failed = matches!(ran, Err(Undone::Failure(_)));
            (self.runs.waiters).note_step(&run, has_failed, &executor.ledger.world);
        }
        let failure = match ran {
            Ok(()) => return,
            Err(Undone::Refused(refusal)) => return self.wait_for_memory(executor, run, &refusal),
            Err(Undone::Failure(failure)) => failure,
        };
        let error = executor.report_timer_error(call, &failure);
        match failure {
            Failure::Rejected if !is_job => executor
                .ledger
                .record_timers(call, |it| it.end_run(&mut run)),
            // A tick that has waited for memory is used up as any other.
            _ if !is_job && run.timer.repeat.is_some() => {
                let next = self.pause_after_failure(executor, &run.timer, &failure);
                executor.ledger.record_timers(call, |change| {
                    change.cancel(run.timer.id)?;
                    change.move_timer(&mut run.timer, next)
                });
            }
            _ => self.retry_or_keep(executor, run, &failure, error),
        }
    }

    /// It is not the call's fault, so it is tried for as long as it takes.
    pub(crate) fn wait_for_memory(
        &mut self,
        executor: &mut Executor,
        mut run: Run,
        refusal: &Refusal,
    ) {
        let (call, error) = (run.timer.call, refusal.to_string());
        executor.log_for_call(call, format!("put off: {error}"));
        (self.runs.waiters).add(run.timer.id, &executor.ledger.world);
        self.runs.stopped.add(run.timer.id, &run);
        // The words take memory too.
        let error =
            Some(error).filter(|_| !executor.memory.has_too_many_runs(&executor.ledger.world));
        (run.at, run.error) = (executor.ledger.time + MEMORY_PAUSE, error);
        executor
            .ledger
            .record_timers(call, |change| change.put_run(&run));
    }

    pub(crate) fn retry_or_keep(
        &mut self,
        executor: &mut Executor,
        mut run: Run,
        failure: &Failure,
        error: String,
    ) {
        let (now, call, allowed) = (
            executor.ledger.time,
            run.timer.call,
            executor.time_allowed(),
        );
        self.runs.stopped.add(run.timer.id, &run);
        let retries = &mut self.runs.retries;
        let delay = (RETRY_DELAYS.get(run.attempts as usize))
            .filter(|_| failure.missed_deadline())
            .filter(|_| retries.try_spend(executor.ledger.now, allowed));
        run.at = now + delay.copied().unwrap_or_default();
        (run.attempts, run.error) = (run.attempts + 1, Some(error));
        if delay.is_some() {
            return executor
                .ledger
                .record_timers(call, |change| change.put_run(&run));
        }
        executor.stats.runs_given_up += 1;
        if !executor.memory.has_room_for_failure(executor.world()) {
            if run.timer.repeat.is_none() && run.rows == 0 && run.place.is_none() {
                return self.keep_as_timer(executor, &run.timer);
            }
            run.error = None;
        }
        let next = match failure {
            Failure::Rejected => run.timer.next_tick(run.started),
            _ => self.pause_after_failure(executor, &run.timer, failure),
        };
        // A failure is kept for good, and the last step may have deleted its rows.
        leave_erased_row(&executor.ledger.world, &mut run);
        let kept = executor
            .ledger
            .record_timers(call, |change| change.fail_run(run.clone(), next));
        kept.inspect(|&id| self.runs.stopped.add(id, &run));
        let text = match kept {
            Some(id) => format!("the failure is kept in $failures with the id {id}"),
            None => format!("the call has {FAILURES_MAX} failures, so this pass is not kept"),
        };
        executor.log_for_call(call, text);
    }

    /// A failure is larger than its timer, which is all that the world has made room for.
    fn keep_as_timer(&mut self, executor: &mut Executor, timer: &Timer) {
        let &Timer { due, id, call, .. } = timer;
        (executor.ledger).record_timers(call, |change| change.put_timer_back(timer));
        let end = executor.ledger.time + UNKEPT_FAILURE_PAUSE;
        self.rests.begin(Tick { due, id }, end);
        let text =
            format!("$failures has no room, so timer {id} is put off by {UNKEPT_FAILURE_PAUSE:?}");
        executor.log_for_call(call, text);
    }
}

impl Executor {
    pub(crate) fn command_timer(
        &mut self,
        ticket: RequestTicket,
        sender: Sender,
        command: TimerCommand,
    ) {
        if !sender.principal.admin {
            return self.refuse(ticket, None, Refusal::Forbidden);
        }
        let (mut transaction, batch) = self.ledger.begin();
        // A timer may have many retried passes.
        transaction.allow_bytes(usize::MAX);
        let (found, what, id) = match command {
            TimerCommand::Retry(id) => (transaction.retry(id), "failure", id),
            TimerCommand::Cancel(id) => (transaction.cancel(id), "timer, run or failure", id),
        };
        if !found.expect("one timer fits in a transaction") {
            drop(transaction);
            let problem = format!("there is no {what} with the id {id}");
            return self.refuse(ticket, None, Refusal::BadArguments(problem));
        }
        commit_request(transaction, (ticket, None), &[], batch);
        self.stats.committed += 1;
    }
}
