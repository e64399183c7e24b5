//! Calls that may rightly run for long, since they declare a deadline or build derived data.
//!
//! Any other work that takes long is put down to a standstill, which costs nobody anything and lets
//! overdue timers go first. A long tick that was taken so would leave players a slice after each run.

use crate::Writer;
use crate::load::WORK_MAX;
use crate::shares::WorkKind;
use std::time::Duration;
use worldkeep_logic::limits;
use worldkeep_schema::Timestamp;
use worldkeep_schema::limits::TRANSACTION_BYTES_MAX;
use worldkeep_state::{Tick, Timer};

impl Writer {
    /// Comes after the call has been charged as any other. Returns its time, if it was long.
    #[inline]
    pub(crate) fn charge_if_long(&mut self, kind: WorkKind, took: Duration) -> Option<Duration> {
        let own = self.allow_for_long_call(took)?;
        self.lead.turns.charge_kind(kind, own - WORK_MAX);
        Some(own)
    }

    /// Keeps the last call from counting as an outage. Returns its time, if it was long.
    #[inline]
    pub(crate) fn allow_for_long_call(&mut self, took: Duration) -> Option<Duration> {
        if took <= WORK_MAX || self.time_allowed() <= limits::CALL.time {
            return None;
        }
        // Committing or undoing it comes on top of its deadline.
        let own = took.min(2 * self.time_allowed());
        self.lead.timers_checked_at = self.lead.timers_checked_at + own;
        self.lead.overdue.note_work(own - WORK_MAX);
        Some(own)
    }

    /// A long tick that outlasts its period would run again as soon as no call waits, and every call
    /// would then wait for one. So its timer rests for as long as it ran.
    #[inline]
    pub(crate) fn end_tick(&mut self, id: u64, took: Duration) {
        let Some(own) = self.charge_if_long(WorkKind::Timers, took) else {
            return;
        };
        self.lead.has_run_long_tick = true;
        if let Some(Timer {
            due,
            repeat: Some(repeat),
            ..
        }) = self.world().timer(id)
            && own >= repeat.period
        {
            (self.lead.rests).begin(Tick { due, id }, due.max(self.ledger.time + 2 * own));
        }
    }

    /// Records leave when a slice ends, so the calls that have waited for one long tick would wait for
    /// the next too. It is true only once for each, or a stream of calls could keep timers waiting.
    #[inline]
    pub(crate) fn timers_wait_for_next_slice(&mut self) -> bool {
        !self.spent().is_zero() && std::mem::take(&mut self.lead.has_run_long_tick)
    }

    /// To the last call.
    pub(crate) fn time_allowed(&mut self) -> Duration {
        (self.modules.logic()).map_or(limits::CALL.time, |logic| logic.time_allowed())
    }

    /// A large tick can itself keep the log busy for as long as an outage, each time. So after a wait
    /// for the log that follows one, calls do not wait for its `next`.
    /// `written` is the ledger's count before it.
    #[inline]
    pub(crate) fn note_if_large(&mut self, id: u64, next: Option<Timestamp>, written: u64) {
        let is_large = self.ledger.written_bytes() - written > TRANSACTION_BYTES_MAX as u64;
        if let Some(due) = next.filter(|_| is_large) {
            (self.lead.after_large_ticks).retain(|&tick| self.ledger.world.awaits(tick));
            self.lead.last_large_tick = self.ledger.time;
            self.lead.after_large_ticks.insert(Tick { due, id });
        }
    }
}
