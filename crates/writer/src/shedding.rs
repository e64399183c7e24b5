//! Which of the players' calls are refused when there is no room for all.
//!
//! Whoever has used least goes first, so it is the heaviest callers whose turn does not come. A
//! call is refused once it has waited too long for the others, unless the lines are clearing.

use crate::Writer;
use crate::lines::Patience;
use crate::turns::{Payer, Turn};
use hashbrown::HashSet;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::Moment;

const CHECK_PERIOD: Duration = Duration::from_millis(25);
/// Late calls are refused until none has been for this long.
const OVERLOAD_LASTS: Duration = Duration::from_secs(1);
/// Lines that will be empty this soon, as after a standstill, show that there is room.
const CLEARING_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Shedding {
    /// On the load clock, and the size of the lines then.
    checked_at: Duration,
    size_bytes: usize,
    /// Whether the last check found a wait or a round too long, in lines that were not clearing.
    /// One alone may follow a mere standstill.
    was_too_long: bool,
    overloaded_until: Moment,
    /// Those whom a check found late, in the order in which they are to be refused.
    late: VecDeque<Payer>,
}

impl Writer {
    /// Refusals are records too, so it stops when the slice is spent.
    pub(crate) fn shed(&mut self) {
        if self.lead.turns.players().is_empty() {
            (
                self.lead.shedding.was_too_long,
                self.lead.shedding.size_bytes,
            ) = (false, 0);
            self.lead.shedding.late.clear();
            return;
        }
        self.lead.turns.players().expected_cost = self.lead.load.mean_cost();
        if self.lead.load.clock() - self.lead.shedding.checked_at >= CHECK_PERIOD {
            self.check_lines();
        }
        while self.ledger.now < self.lead.shedding.overloaded_until
            && !self.slice_is_spent()
            && let Some(player) = self.next_to_refuse()
        {
            self.lead.shedding.overloaded_until = self.ledger.now + OVERLOAD_LASTS;
            self.lead.load.note_crowding();
            self.serve(player, Turn::Missed);
        }
    }

    /// Once overload is plain, those who call more than usual learn of it sooner.
    fn patience(&self) -> Patience {
        let is_overloaded = self.ledger.now < self.lead.shedding.overloaded_until;
        let wait_max = self.config.wait_max;
        [wait_max, wait_max / (1 + u32::from(is_overloaded))]
    }

    fn check_lines(&mut self) {
        let (load_clock, wait_max) = (self.lead.load.clock(), self.config.wait_max);
        let patience = self.patience();
        let (lines, shedding) = (self.lead.turns.players(), &mut self.lead.shedding);
        let passed = load_clock - std::mem::replace(&mut shedding.checked_at, load_clock);
        let size = lines.size_bytes();
        let cleared = std::mem::replace(&mut shedding.size_bytes, size).saturating_sub(size);
        let is_clearing = cleared as f64 * CLEARING_MAX.div_duration_f64(passed) >= size as f64;
        let known = HashSet::<Payer>::from_iter(shedding.late.iter().copied());
        let late = lines.late_senders(patience, load_clock);
        let is_anyone_late = !late.is_empty();
        for player in late.into_iter().filter(|player| !known.contains(player)) {
            shedding.late.push_front(player);
        }
        let is_too_long = !is_clearing && (is_anyone_late || lines.round() > wait_max);
        if std::mem::replace(&mut shedding.was_too_long, is_too_long) && is_too_long {
            shedding.overloaded_until = self.ledger.now + OVERLOAD_LASTS;
        }
    }

    /// One call of each in turn, since it is a player's first refusal that holds its client back.
    fn next_to_refuse(&mut self) -> Option<Payer> {
        let (load_clock, patience) = (self.lead.load.clock(), self.patience());
        let (lines, late) = (self.lead.turns.players(), &mut self.lead.shedding.late);
        let mut players = std::iter::from_fn(|| late.pop_front());
        let player = players.find(|&player| lines.is_late(player, patience, load_clock))?;
        late.push_back(player);
        Some(player)
    }
}
