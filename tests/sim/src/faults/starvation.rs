//! Machines that stand still and run by turns, as on a host that withholds their CPUs.

use std::time::Duration;

use worldkeep_schema::Moment;

use super::{Fault, FaultEvent};
use crate::agenda::{Event, millis};
use crate::simulation::Simulation;

/// Added to the first seed of any kind of run but a surge, it makes half of that run's faults starvation.
pub const SEEDS_WITH_STARVATION: u64 = 600_000_000;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Rhythm {
    pub stopped: Duration,
    pub running: Duration,
    /// Whether each turn takes from nothing to twice its length.
    pub is_random: bool,
}

impl Simulation {
    pub fn add_starvation(&mut self) {
        let faults = &mut self.scenario.faults;
        faults.resize((2 * faults.len()).max(1), Fault::Starve);
    }

    pub(super) fn draw_rhythm(&mut self) -> Rhythm {
        Rhythm {
            stopped: millis(self.agenda.pick(&[10, 30, 30, 80, 200])),
            running: millis(self.agenda.pick(&[5, 20, 20, 100])),
            is_random: self.agenda.one_in(2),
        }
    }

    /// It lasts through restarts.
    pub fn starve(&mut self, machine: usize, rhythm: Rhythm, until: Moment) {
        let [stopped, running] =
            [rhythm.stopped, rhythm.running].map(|it| match rhythm.is_random {
                true => it.mul_f64(2.0 * self.agenda.random.f64()),
                false => it,
            });
        let resumes = until.min(self.agenda.now + stopped);
        if let Some(process) = &mut self.machines[machine].process {
            process.time_check.was_paused = true;
            for thread in process.threads() {
                let until = resumes.max(process.mailbox(thread).paused_until);
                process.pause(thread, until, &mut self.agenda);
            }
            self.report_stall(machine, resumes);
        }
        if resumes + running < until {
            let again = FaultEvent::Starve(machine, rhythm, until);
            self.agenda.at(resumes + running, Event::Fault(again));
        }
    }

    /// Simulated timers are late only in a pause, so the thread that would find it is left out.
    pub(super) fn report_stall(&mut self, machine: usize, until: Moment) {
        let length = until.since(self.agenda.now);
        self.post_to(machine, worldkeep_cluster::Event::Stalled(length));
    }
}
