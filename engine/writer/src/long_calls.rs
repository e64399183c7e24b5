//! Calls that may rightly run for long, since they declare a deadline or build derived data.
//!
//! Any other work that takes long is put down to a standstill, which costs nobody anything and lets
//! overdue timers go first. A long tick that was taken so would leave players a slice after each run.

use crate::executor::Executor;
use crate::load::WORK_MAX;
use crate::timers::Timers;
use std::time::Duration;
use worldkeep_logic::limits;
use worldkeep_schema::Timestamp;
use worldkeep_schema::limits::TRANSACTION_BYTES_MAX;
use worldkeep_state::Tick;

impl Timers {
    /// Keeps the last call from counting as an outage. Returns its time, if it was long.
    #[inline]
    pub(crate) fn allow_for_long_call(
        &mut self,
        executor: &mut Executor,
        took: Duration,
    ) -> Option<Duration> {
        if took <= WORK_MAX || executor.time_allowed() <= limits::CALL.time {
            return None;
        }
        // Committing or undoing it comes on top of its deadline.
        let own = took.min(2 * executor.time_allowed());
        self.timers_checked_at = self.timers_checked_at + own;
        self.overdue.note_work(own - WORK_MAX);
        Some(own)
    }

    /// A large tick can itself keep the log busy for as long as an outage, each time. So after a wait
    /// for the log that follows one, calls do not wait for its `next`.
    /// `written` is the ledger's count before it.
    #[inline]
    pub(crate) fn note_if_large(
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
}
