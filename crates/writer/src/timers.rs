//! Fires timers. A firing and the timer's removal or next tick are one record, so a tick runs once
//! however the primary changes.
//!
//! A tick whose call is rejected or fails is used up all the same. After a failure, a repeating
//! timer skips to its first tick that is at least [`FAILURE_PAUSE`] away.

use crate::{SLICE, Writer};
use std::time::Duration;
use worldkeep_logic::{Entry, Failure, Firing, TimerId};
use worldkeep_schema::{Identity, Missed, Moment, Principal, Timestamp};
use worldkeep_state::{Cause, Timer, Transaction};

const FAILURE_PAUSE: Duration = Duration::from_secs(1);
const SLICE_TIMERS_MAX: usize = 128;
/// The wall clock may jump while the writer sleeps.
const SLEEP_MAX: Duration = Duration::from_millis(500);
const NOBODY: Principal = Principal {
    identity: Identity([0; 16]),
    admin: false,
};

impl Writer {
    /// Takes at most half a slice, plus one firing.
    pub(crate) fn fire_timers(&mut self) {
        for _ in 0..SLICE_TIMERS_MAX {
            if self
                .next_timer_due()
                .is_none_or(|due| due > self.ledger.time)
            {
                return;
            }
            let timer = self.world().timers().next().expect("a timer is due");
            let call = timer.call;
            self.fire(timer);
            let cost = self.count_work();
            self.costs.add(call, cost);
            if self.stopwatch.elapsed() >= SLICE / 2 {
                return;
            }
        }
    }

    pub(crate) fn next_timer_wake(&mut self) -> Option<Moment> {
        let wait = self.next_timer_due()?.since(self.ledger.time);
        Some(self.ledger.now + wait.min(SLEEP_MAX))
    }

    fn next_timer_due(&mut self) -> Option<Timestamp> {
        let can_fire = !self.disk_full && self.modules.logic().is_some();
        self.world().next_timer_due().filter(|_| can_fire)
    }

    fn fire(&mut self, mut timer: Timer) {
        let (now, due, cause) = (self.ledger.time, timer.due, Cause::Timer(timer.call));
        let mut context = self.context(NOBODY);
        context.timer = Some(Firing {
            id: TimerId(timer.id),
            due,
        });
        let callable = self.world().call(timer.call).is_some();
        let logic = self.modules.logic().expect("timers wait for logic");
        let on_time = match timer.repeat {
            Some(repeat) if repeat.missed == Missed::CatchUp => due,
            _ => now,
        };
        self.stats.timers_fired += 1;

        // The timer moves on first, so that its call can cancel it.
        let (mut transaction, batch) = self.ledger.begin();
        move_on(
            &mut transaction,
            &mut timer,
            due,
            Some(on_time).filter(|_| callable),
        );
        if !callable {
            return transaction.record(&cause, batch);
        }
        let entry = Entry::Call(timer.call);
        let after = match logic.invoke(
            entry,
            &context,
            &timer.arguments,
            &mut transaction,
            &mut self.reply,
        ) {
            Ok(()) => return transaction.commit(&cause, batch),
            Err(Failure::Rejected) => on_time,
            Err(Failure::Failed(_)) => now + FAILURE_PAUSE,
        };
        drop(transaction);
        let (mut transaction, batch) = self.ledger.begin();
        move_on(&mut transaction, &mut timer, due, Some(after));
        transaction.record(&cause, batch);
    }
}

/// Sets a repeating timer to its first tick later than `after`, and removes any other.
fn move_on(
    transaction: &mut Transaction<'_>,
    timer: &mut Timer,
    due: Timestamp,
    after: Option<Timestamp>,
) {
    let moved = match timer.repeat.zip(after) {
        Some((repeat, after)) => {
            let into_period = after.since(due).as_micros() % repeat.period.as_micros().max(1);
            timer.due = after - Duration::from_micros(into_period as u64) + repeat.period;
            transaction.put_timer(timer)
        }
        None => transaction.cancel(timer.id).map(drop),
    };
    moved.expect("one timer fits in a transaction");
}
