//! Runs in which the limit on memory keeps moving around the world's size, and timers come in bursts.

use worldkeep_cluster::Event as ReplicaEvent;
use worldkeep_schema::Codec;
use worldkeep_state::Input;

use crate::game::Step;
use crate::simulation::{Phase, Simulation};

pub const FIRST_CRAMPED_SEED: u64 = 2_000_000_000;

const ROOMY_BYTES: usize = 1 << 30;
/// More would only slow the model down.
const FUSES_MAX: usize = 200;

impl Simulation {
    /// A voter states a limit as real ones do. Once the faults are over, there is room again.
    pub(crate) fn move_memory_limit(&mut self) {
        if !self.scenario.is_cramped || self.oracle.model.edition.is_none() {
            return;
        }
        let world = &self.oracle.replica;
        let limit = match self.phase {
            Phase::Storm | Phase::Squall if self.agenda.one_in(5) => {
                world.memory_bytes() * self.agenda.pick(&[90, 100, 103, 112, 120, 1000, 1000]) / 100
            }
            Phase::Calm | Phase::Outage
                if world.memory_limit().is_some_and(|it| it.full < ROOMY_BYTES) =>
            {
                ROOMY_BYTES
            }
            _ => return,
        };
        let input = Input::MemoryLimit {
            voter: 1,
            size_bytes_max: limit as u64,
            voters: Vec::new(),
        };
        let machine = self.agenda.pick(&self.operator.voters);
        self.post_to(machine, ReplicaEvent::Inputs(input.to_bytes().into()));
    }

    /// The larger has more timers than a writer fires in one slice.
    pub(crate) fn draw_volley(&mut self) -> Option<Step> {
        let is_due = self.scenario.is_cramped
            && self.oracle.model.fuses.len() < FUSES_MAX
            && self.agenda.one_in(24);
        is_due.then(|| {
            self.agenda.tally.add("bursts of timers asked for");
            Step::Volley {
                fuses: self.agenda.pick(&[20, 150]),
                delay_millis: self.agenda.pick(&[0, 300, 1_500]),
            }
        })
    }
}
