//! Counts the writer's work as load, and charges it to its kind and its sender.

use crate::Writer;
use crate::inputs::ReadCall;
use crate::load::WORK_MAX;
use crate::long_call_reserve::BRIEF_CALL;
use crate::payer::Payer;
use crate::shares::WorkKind;
use crate::stopwatch::nanos;
use std::time::Duration;

/// While the writer has room, a sender is charged no more than this at once. It is less than an
/// account holds, so whoever happens to meet a pause of the writer keeps its place.
const CHARGE_WITH_ROOM_MAX: Duration = Duration::from_millis(2);
/// While no player waits, briefer calls are charged in pieces of this size, each to whoever's call
/// ends it. That is right on average, and spares most calls a look at their sender's account.
const PIECE: Duration = Duration::from_micros(30);
/// A longer lap is compared with the CPU clock, which takes a system call.
const UNCHECKED_LAP_MAX: Duration = Duration::from_micros(100);

#[derive(Clone, Copy)]
pub(crate) struct Work {
    pub(crate) took: Duration,
    /// The same without the time for which the thread did not run, if that was looked at.
    pub(crate) own: Duration,
    pub(crate) bytes: u64,
    /// The time that it took, and the waits that its records cause.
    cost: Duration,
}

/// What has been done, and not yet been counted or charged.
#[derive(Default)]
pub(super) struct Uncounted {
    /// The ledger's written bytes at the last lap.
    written: u64,
    /// The start of the next [`PIECE`].
    piece_nanos: u64,
    /// Players' brief calls are counted together, when a piece or the reading of inputs ends.
    calls: u32,
    call_nanos: u64,
    call_bytes: u64,
}

impl Uncounted {
    /// Takes the ledger's written bytes, and returns those since the last time.
    #[inline]
    pub(super) fn take_bytes(&mut self, written: u64) -> u64 {
        written - std::mem::replace(&mut self.written, written)
    }

    /// Returns whether this ends a piece.
    #[inline]
    fn add_to_piece(&mut self, cost_nanos: u64) -> bool {
        self.piece_nanos += cost_nanos;
        let left = self.piece_nanos.checked_sub(nanos(PIECE));
        left.inspect(|&left| self.piece_nanos = left).is_some()
    }
}

impl Writer {
    /// Comes after the call has been charged as any other. Returns whether it was long.
    #[inline]
    pub(crate) fn charge_if_long(&mut self, kind: WorkKind, worked: Duration) -> bool {
        let is_long = worked > WORK_MAX;
        if is_long {
            self.lead.turns.charge_kind(kind, worked - WORK_MAX);
        }
        is_long
    }

    /// The nanoseconds and the bytes of records since the last lap.
    #[inline]
    fn lap(&mut self) -> (u64, u64) {
        let bytes = (self.lead.turns.uncounted).take_bytes(self.executor.ledger.written_bytes());
        (self.executor.stopwatch.lap_nanos(), bytes)
    }

    fn add_load(&mut self, (took, bytes): (u64, u64)) -> Work {
        let took = Duration::from_nanos(took);
        let cost = self.lead.load.add_work(took, bytes);
        self.lead.turns.spent += cost;
        let own = self.executor.work_within(took);
        self.lead.timers.account.note_work(own);
        Work {
            took,
            own,
            bytes,
            cost,
        }
    }

    fn add_load_of(&mut self, kind: WorkKind, lap: (u64, u64)) -> Work {
        let work = self.add_load(lap);
        self.lead.turns.shares.charge(kind, work.cost);
        work
    }

    /// Counts all since the last lap as load, and charges nobody.
    pub(crate) fn measure_work(&mut self) -> Work {
        let lap = self.lap();
        self.add_load(lap)
    }

    /// Charges the kind for all since the last lap.
    pub(crate) fn count_work(&mut self, kind: WorkKind) -> Work {
        let lap = self.lap();
        self.add_load_of(kind, lap)
    }

    /// Charges the payer and its kind for all since the last lap.
    pub(crate) fn charge(&mut self, payer: Payer) -> Work {
        let lap = self.lap();
        self.charge_by_weight(payer, 1, lap)
    }

    /// The same for a call that has just run.
    #[inline]
    pub(crate) fn charge_for_call(&mut self, payer: Payer, call: &ReadCall) {
        let (took, bytes) = self.lap();
        (self.executor.costs).add_nanos(call.id, took, self.executor.ledger.now);
        if let Payer::Player(player) = payer {
            (self.lead.reserves).note_caller(self.executor.ledger.now, player);
        }
        let cost = took + self.lead.load.nanos_for(bytes);
        if !self.is_charged_in_pieces(payer, cost) {
            return self.charge_for_other_call(payer, call, (took, bytes));
        }
        let uncounted = &mut self.lead.turns.uncounted;
        uncounted.calls += 1;
        uncounted.call_nanos += took;
        uncounted.call_bytes += bytes;
        if uncounted.add_to_piece(cost) {
            self.count_brief_calls();
            self.lead.turns.players().charge(payer, PIECE);
        }
    }

    #[inline(never)]
    fn charge_for_other_call(&mut self, payer: Payer, call: &ReadCall, lap: (u64, u64)) {
        let work = self.charge_by_weight(payer, call.weight, lap);
        if let Payer::Player(player) = payer {
            self.lead.load.note_calls(1, work.own, work.bytes);
            if work.took > BRIEF_CALL {
                let ran = self.executor.stopwatch.cpu_time_within(work.took);
                (self.lead.reserves).draw(self.executor.ledger.now, player, call.id, ran);
            }
        }
    }

    pub(super) fn count_brief_calls(&mut self) {
        let uncounted = &mut self.lead.turns.uncounted;
        if let calls @ 1.. = std::mem::take(&mut uncounted.calls) {
            let took = std::mem::take(&mut uncounted.call_nanos);
            let bytes = std::mem::take(&mut uncounted.call_bytes);
            let work = self.add_load_of(WorkKind::Players, (took, bytes));
            self.lead.load.note_calls(calls, work.took, work.bytes);
        }
    }

    /// A mere backlog of cheap calls is charged as if there were room, so as not to slow the writer.
    #[inline]
    pub(super) fn charges_each_call(&self) -> bool {
        self.lead.load.is_crowded() && (!self.lead.turns.calls_are_cheap() || self.is_overloaded())
    }

    #[inline]
    fn is_charged_in_pieces(&mut self, payer: Payer, cost_nanos: u64) -> bool {
        cost_nanos < nanos(PIECE)
            && matches!(payer, Payer::Player(_))
            && self.lead.turns.players().is_empty()
            && !self.charges_each_call()
    }

    fn charge_by_weight(&mut self, payer: Payer, weight: u8, lap: (u64, u64)) -> Work {
        let mut work = self.add_load_of(payer.kind(), lap);
        // A stall of the machine would put a random sender in a queue, and make all calls seem costly.
        if work.took > UNCHECKED_LAP_MAX && matches!(payer, Payer::Player(_)) {
            work.own = work
                .own
                .saturating_sub(self.executor.stopwatch.take_stolen(work.took));
            work.cost -= work.took.min(WORK_MAX) - work.own.min(WORK_MAX);
        }
        self.charge_if_long(payer.kind(), work.own);
        let cost = if self.charges_each_call() {
            work.cost * weight.into()
        } else if !self.is_charged_in_pieces(payer, nanos(work.cost)) {
            work.cost.min(CHARGE_WITH_ROOM_MAX)
        } else if self.lead.turns.uncounted.add_to_piece(nanos(work.cost)) {
            PIECE
        } else {
            return work;
        };
        self.lead.turns.queues(payer.kind()).charge(payer, cost);
        work
    }
}
