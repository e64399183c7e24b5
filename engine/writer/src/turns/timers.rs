//! The turns of timers, of jobs' steps and of the game's HTTP requests.

use crate::runs::STEP_WAIT_MAX;
use crate::shares::WorkKind;
use crate::timers::SLICE_TIMERS_MAX;
use crate::{SLICE, Writer};
use std::time::Duration;
use worldkeep_state::{Tick, Timer};

impl Writer {
    /// A long tick that outlasts its period would run again as soon as no call waits, and every call
    /// would then wait for one. So its timer rests for as long as it ran.
    #[inline]
    pub(crate) fn end_tick(&mut self, id: u64, took: Duration, worked: Duration) {
        if !self.charge_if_long(WorkKind::Timers, worked) {
            return;
        }
        self.lead.timers.has_run_long_tick = true;
        if let Some(Timer {
            due,
            repeat: Some(repeat),
            ..
        }) = self.world().timer(id)
            && worked >= repeat.period
        {
            (self.lead.timers.rests).begin(
                Tick { due, id },
                due.max(self.executor.ledger.time + took + worked),
            );
        }
    }

    /// Records leave when a slice ends, so the calls that have waited for one long tick would wait for
    /// the next too. It is true only once for each, or a stream of calls could keep timers waiting.
    #[inline]
    pub(crate) fn timers_wait_for_next_slice(&mut self) -> bool {
        !self.spent().is_zero() && std::mem::take(&mut self.lead.timers.has_run_long_tick)
    }

    /// Takes at most half a slice, plus one step.
    #[inline]
    pub(crate) fn take_steps(&mut self) {
        let now = self.executor.ledger.now;
        if self.world().run_count() == 0 || !self.executor.can_fire_timers() {
            return;
        }
        let others_wait = self.lead.timers.timers_are_due(&mut self.executor) || self.inputs_wait();
        let mut allowed_at = self.lead.timers.runs.steps.overdrawn_until();
        if others_wait {
            allowed_at = allowed_at + STEP_WAIT_MAX;
        }
        if now < allowed_at {
            return;
        }
        let (mut steps, mut stood_still) = (0, Duration::ZERO);
        while steps < SLICE_TIMERS_MAX
            && self.executor.stopwatch.elapsed() < SLICE / 2
            && let Some(run) = (self.lead.timers.runs.waiters)
                .take_next(&self.executor.ledger.world, self.executor.ledger.time)
        {
            let call = run.timer.call;
            self.lead.timers.take_step(&mut self.executor, run);
            // Steps go on whatever the shares say, so a kind that paid for them could be starved.
            let work = self.measure_work();
            self.executor.add_cost(call, work.took);
            stood_still += work.took - work.own;
            steps += 1;
        }
        let took = self.executor.end_turn().saturating_sub(stood_still);
        if steps > 0 {
            self.lead.timers.runs.end_turn(now, took);
        }
    }

    pub(crate) fn fire_timers(&mut self) {
        if self.timers_wait_for_next_slice() {
            return;
        }
        for _ in 0..SLICE_TIMERS_MAX {
            let Some((timer, has_rested)) = self.lead.timers.next_timer(&mut self.executor) else {
                return;
            };
            let Timer { call, due, id, .. } = timer;
            let (rests, now) = (&mut self.lead.timers.rests, self.executor.ledger.time);
            if !has_rested && let Some(end) = rests.pace.rest_before(&timer, now) {
                rests.begin(Tick { due, id }, end);
                continue;
            }
            self.lead.timers.fire(&mut self.executor, timer);
            let work = self.count_work(WorkKind::Timers);
            self.executor.add_cost(call, work.took);
            self.end_tick(id, work.took, work.own);
            // Without a stopwatch the two simply go in turn.
            let took = work.took.max(Duration::from_micros(1));
            let owed = &mut self.lead.timers.rests.owed_to_others;
            *owed = match has_rested {
                true => took,
                false => owed.saturating_sub(took),
            };
            if self.slice_is_spent() {
                return;
            }
        }
    }

    #[inline]
    pub(crate) fn tend_outgoing(&mut self) {
        if self.lead.attempts.next_outgoing_wake(&mut self.executor)
            == Some(self.executor.ledger.now)
        {
            self.lead.attempts.record_endings(&mut self.executor);
            self.lead.attempts.look_for_due_requests(
                &mut self.executor,
                self.term.expect("only a primary has turns"),
            );
            self.count_work(WorkKind::Timers);
            self.executor.end_turn();
        }
    }
}
