//! Which of the players' calls are refused when there is no room for all.
//!
//! Whoever has used least goes first, so it is the heaviest callers whose turn does not come. A
//! call is refused once it has waited too long for the others. Where that fate is plain beforehand,
//! the last in line are refused at once, so that their clients hold back sooner.

use crate::Writer;
use crate::turns::{Payer, Turn};
use std::time::Duration;
use worldkeep_schema::Moment;

const CHECK_PERIOD: Duration = Duration::from_millis(25);
/// The last in line are refused at once until none has been for this long.
const OVERLOAD_LASTS: Duration = Duration::from_secs(1);
/// So many players stay in line that one call of each takes this long.
const ROUND_KEPT: Duration = Duration::from_millis(75);
/// A spell of refusals is charged as this many average calls, since it stands for those that its client
/// then holds back. Otherwise all would look alike who get all that they are let have.
const REFUSAL_CALLS: u32 = 4;

#[derive(Default)]
pub(crate) struct Shedding {
    /// On the load clock.
    checked_at: Duration,
    /// Whether the last check found a wait or a round too long. One alone may follow a mere standstill.
    was_too_long: bool,
    overloaded_until: Moment,
}

impl Writer {
    pub(crate) fn shed(&mut self) {
        if self.lead.turns.players().is_empty() {
            self.lead.shedding.was_too_long = false;
            return;
        }
        let (now, mean_cost) = (self.ledger.now, self.lead.load.mean_cost());
        self.lead.turns.players().expected_cost = mean_cost;
        // The time that one call of each waiting player takes.
        let round = |writer: &mut Writer| mean_cost * writer.lead.turns.players().len() as u32;
        let (load_clock, wait_max) = (self.lead.load.clock(), self.config.wait_max);
        if load_clock - self.lead.shedding.checked_at >= CHECK_PERIOD {
            let late = (self.lead.turns.players()).waiting_longer_than(wait_max, load_clock);
            let is_too_long = !late.is_empty() || round(self) > wait_max;
            let shedding = &mut self.lead.shedding;
            shedding.checked_at = load_clock;
            if std::mem::replace(&mut shedding.was_too_long, is_too_long) && is_too_long {
                shedding.overloaded_until = now + OVERLOAD_LASTS;
            }
            for player in late {
                while self.lead.turns.players().wait(player, load_clock) > wait_max {
                    self.refuse_first(player, mean_cost);
                }
            }
        }
        while now < self.lead.shedding.overloaded_until
            && round(self) > ROUND_KEPT
            && let Some(player) = self.lead.turns.players().last()
        {
            self.lead.shedding.overloaded_until = now + OVERLOAD_LASTS;
            while self.has_line(player) {
                self.refuse_first(player, mean_cost);
            }
        }
    }

    fn refuse_first(&mut self, player: Payer, mean_cost: Duration) {
        self.lead.load.note_crowding();
        (self.lead.turns.players()).charge_refusal(player, mean_cost * REFUSAL_CALLS);
        self.serve(player, Turn::Missed);
    }
}
