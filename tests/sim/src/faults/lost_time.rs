//! Runs in which calls expire, the voters' clocks go wrong together, and machines stand still anywhere.

use std::time::Duration;

use worldkeep_cluster::Event as ReplicaEvent;
use worldkeep_schema::{Codec, Moment};
use worldkeep_state::Input;

use super::{Fault, NEXT_LEVEL};
use crate::agenda::millis;
use crate::simulation::Simulation;

/// Added to the first seed of any kind of run but a surge, it gives such a run expiries and these faults.
pub const SEEDS_WITH_LOST_TIME: u64 = 500_000_000;

impl Simulation {
    pub fn add_lost_time(&mut self) {
        use Fault::*;
        self.scenario.has_lost_time = true;
        let faults = &mut self.scenario.faults;
        let count = faults.len().max(4);
        let added = [SetClocks, Freeze, PauseInCall, Blackout];
        faults.extend(added.into_iter().cycle().take(count));
        crate::scenario::set_cpu_clock(&mut self.scenario.node);
        // An expiry is only as exact as the clocks agree.
        (self.machines.iter_mut()).for_each(|it| it.wall_skew_micros /= 10);
    }

    /// Expiries need the highest format level.
    pub fn raise_level_for_expiries(&mut self) {
        if self.scenario.has_lost_time
            && self.oracle.replica.format_level() < NEXT_LEVEL
            && let Some(primary) = self.primary()
        {
            let input = Input::RaiseFormatLevel(NEXT_LEVEL).to_bytes();
            self.post_to(primary, ReplicaEvent::Inputs(input.into()));
        }
    }

    /// For how long the next call is worth running.
    pub fn draw_patience(&mut self) -> Option<Duration> {
        let is_raised = self.oracle.replica.format_level() == NEXT_LEVEL;
        (self.scenario.has_lost_time && is_raised && self.agenda.one_in(2))
            .then(|| millis(self.agenda.pick(&[100, 300, 700, 1_500, 4_000])))
    }

    pub(super) fn set_clocks(&mut self) {
        self.faults.has_upset_time = true;
        self.oracle.expiries.have_clocks_stepped = true;
        let millis = self.agenda.pick(&[-30_000, -30_000, -2_000, -500, 3_000]);
        self.agenda
            .trace(format_args!("CLOCKS stepped by {millis} ms"));
        (self.machines.iter_mut()).for_each(|it| it.wall_skew_micros += 1_000 * millis);
    }

    pub(super) fn freeze_voters(&mut self, until: Moment) {
        for machine in self.operator.voters {
            self.pause(machine, true, until);
        }
    }

    /// Comes after a turn in which the machine stood still inside a call.
    pub fn end_turn_late(&mut self, machine: usize, pause: Duration) {
        let until = self.agenda.now + pause;
        self.faults.end = self.faults.end.max(until);
        self.agenda.tally.add("pauses inside a call");
        self.pause(machine, true, until);
    }
}
