//! Calls that may rightly run for long, since they declare a deadline or build derived data.
//!
//! Any other work that takes long is put down to a standstill, which costs nobody anything and lets
//! overdue timers go first. A long tick that was taken so would leave players a slice after each run.

use crate::Writer;
use crate::load::WORK_MAX;
use crate::shares::WorkKind;
use std::time::Duration;
use worldkeep_logic::limits;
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

    /// A large tick can itself keep the log busy for as long as an outage, each time.
    pub(crate) fn leave_large_ticks_out_of_round(&mut self) {
        let (world, Some(logic)) = (&self.ledger.world, self.modules.logic()) else {
            return;
        };
        let large = (logic.description().call_limits()).filter(|it| it.writes_mib.is_some());
        let large = large.filter_map(|limits| world.schema().call_named(&limits.call));
        let large = Vec::from_iter(large.map(|call| call.id));
        if !large.is_empty() {
            (self.lead.round)
                .retain(|&id| world.timer(id).is_some_and(|it| !large.contains(&it.call)));
        }
    }
}
