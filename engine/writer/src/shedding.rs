//! Which of the players' calls are refused when there is no room for all.
//!
//! Whoever has used least goes first, so it is the heaviest callers whose turn does not come. A
//! call is refused once it has waited too long for the others, unless the queues are clearing.
//!
//! Cheap calls keep their order of arrival. The heaviest callers' are [refused where they wait](refusing) instead.

mod ranks;
mod refusing;

use crate::sender_queues::Patience;
use crate::shares::WorkKind;
use crate::turns::Turn;
use crate::{SLICE, Writer};
use ranks::Ranks;
use std::time::Duration;
use worldkeep_schema::Moment;

const CHECK_PERIOD: Duration = Duration::from_millis(25);
/// Late calls are refused until none has been for this long.
const OVERLOAD_LASTS: Duration = Duration::from_secs(1);
/// Queues that will be empty this soon, as after a standstill, show that there is room.
const CLEARING_MAX: Duration = Duration::from_secs(2);

/// A pile that is smaller after each of these shows that there is room, however long it takes to clear.
const PILE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Shedding {
    /// The last check's time on the load clock and on the real one, and the size of what waited then.
    checked_at: Duration,
    checked_on: Moment,
    size_bytes: usize,
    /// Whether the last check found a wait or the queues too long, and those not clearing.
    /// One alone may follow a mere standstill.
    was_too_long: bool,
    overloaded_until: Moment,
    /// While the calls that a backlog held are worked off: a time on the load clock, and the size
    /// of what waited then.
    pile: Option<(Duration, usize)>,
    ranks: Ranks,
    /// So many of the first unread inputs have been sifted.
    sifted: usize,
}

impl Writer {
    #[inline]
    pub(crate) fn is_overloaded(&self) -> bool {
        self.executor.ledger.now < self.lead.shedding.overloaded_until
    }

    fn note_overload(&mut self) {
        self.lead.shedding.overloaded_until = self.executor.ledger.now + OVERLOAD_LASTS;
        self.lead.load.note_crowding();
    }

    /// What waits now has waited for a backlog of timers, and is no sign of overload.
    pub(crate) fn excuse_pile(&mut self) {
        self.lead.shedding.pile = Some((self.lead.load.clock(), self.waiting_bytes()));
        self.lead.shedding.overloaded_until = self.executor.ledger.now;
    }

    fn waiting_bytes(&mut self) -> usize {
        self.lead.turns.players().size_bytes() + self.lead.unread_inputs.size_bytes()
    }

    fn pile_is_shrinking(&mut self) -> bool {
        let Some((since, before)) = self.lead.shedding.pile else {
            return false;
        };
        let (load_clock, size) = (self.lead.load.clock(), self.waiting_bytes());
        if size == 0 || load_clock - since >= PILE_PERIOD {
            self.lead.shedding.pile = (1..before).contains(&size).then_some((load_clock, size));
        }
        self.lead.shedding.pile.is_some()
    }

    /// Refusals are records too, so it makes about a slice of them. Returns whether it spent the slice.
    pub(crate) fn shed(&mut self) -> bool {
        if self.pile_is_shrinking() {
            return false;
        }
        // Otherwise unread calls wait too, and come before those in a queue.
        let only_queues_wait =
            self.lead.unread_inputs.is_empty() || !self.lead.turns.calls_are_cheap();
        if only_queues_wait && self.lead.turns.players().is_empty() {
            (
                self.lead.shedding.was_too_long,
                self.lead.shedding.size_bytes,
            ) = (false, 0);
            return false;
        }
        if self.lead.load.clock() - self.lead.shedding.checked_at >= CHECK_PERIOD {
            self.check_queues();
        }
        // A call that waits alone delays nobody, and its refusal would keep the overload alive.
        let is_alone = only_queues_wait && self.lead.turns.players().count() == 1;
        if is_alone || !self.is_overloaded() {
            return false;
        }
        // A refusal can cost as much as a call, and a flood of them must not make calm calls late.
        let start = self.spent();
        while only_queues_wait
            && self.spent() < start + SLICE / 4
            && self.lead.turns.players().is_first_calm()
        {
            self.serve_first(WorkKind::Players);
        }
        let end = self.spent() + SLICE.max(4 * (self.spent() - start));
        // Once overload is plain, those who call more than usual learn of it sooner.
        let (calm, surging) = (
            self.executor.config.wait_max,
            self.executor.config.wait_max / 2,
        );
        let (patience, load_clock) = (Patience { calm, surging }, self.lead.load.clock());
        while let Some(player) = self.lead.turns.players().next_late(patience, load_clock) {
            self.note_overload();
            self.serve(player, Turn::Missed);
            if self.spent() >= end {
                break;
            }
        }
        self.spent() > start && self.slice_is_spent()
    }

    fn check_queues(&mut self) {
        let (load_clock, wait_max) = (self.lead.load.clock(), self.executor.config.wait_max);
        let unread_since =
            (self.lead.unread_inputs.since()).filter(|_| self.lead.turns.calls_are_cheap());
        let (queues, shedding) = (self.lead.turns.players(), &mut self.lead.shedding);
        let passed = load_clock - std::mem::replace(&mut shedding.checked_at, load_clock);
        let size = queues.size_bytes() + self.lead.unread_inputs.size_bytes();
        let cleared = std::mem::replace(&mut shedding.size_bytes, size).saturating_sub(size);
        let is_clearing = cleared as f64 * CLEARING_MAX.div_duration_f64(passed) >= size as f64;
        let (calm, surging) = (wait_max, wait_max);
        let is_anyone_late = (queues.next_late(Patience { calm, surging }, load_clock)).is_some()
            || unread_since.is_some_and(|since| load_clock - since > wait_max);
        // Long queues may only be what a standstill has left, which the load clock did not count.
        let now = self.executor.ledger.now;
        let has_run = now.since(std::mem::replace(&mut shedding.checked_on, now)) < 2 * passed;
        let work = match has_run || self.lead.window.has_queue() {
            true => queues.total(),
            false => queues.round(),
        };
        let is_too_long = !is_clearing && (is_anyone_late || work > wait_max);
        // On a narrow way, the calls that run until the next check delay every refusal behind them.
        let is_plain = self.lead.window.has_queue() && work > 2 * wait_max;
        let was_too_long = std::mem::replace(&mut shedding.was_too_long, is_too_long);
        if is_too_long && (was_too_long || is_plain) {
            shedding.overloaded_until = self.executor.ledger.now + OVERLOAD_LASTS;
        }
    }
}
