//! The primary's attempts at HTTP requests. They take their time, and fail now and then during a storm.

use worldkeep_logic::outgoing::{Filled, Response};
use worldkeep_schema::Codec;
use worldkeep_writer::{Attempt, AttemptError};

use super::MachineEvent;
use crate::agenda::{Event, millis};
use crate::check::Verdict;
use crate::simulation::{Phase, Simulation};

/// The wait doubles with each failure, and must end well within the calm.
const FAILURES_MAX: u32 = 2;

impl Simulation {
    pub(super) fn attempt(&mut self, machine: usize, attempt: Attempt) -> Verdict {
        let Attempt {
            id, key, request, ..
        } = attempt;
        let filled = Filled::new(&request, &key, |_| Err(())).expect("the game has no secrets");
        let order = u64::from_bytes(&filled.body).expect("the game sends an order's number");
        let count = (self.oracle.shop).receive(order, &key, &self.oracle.model)?;
        (self.agenda.tally).add_many("HTTP requests sent again", (count > 1).into());

        let status = match self.phase == Phase::Storm && count <= FAILURES_MAX {
            true => self.agenda.pick(&[Some(200), Some(404), Some(503), None]),
            false => Some(200),
        };
        self.oracle.shop.end_attempt(order, status, id.term);
        let response = status.map(|status| Response {
            status,
            headers: Vec::new(),
            body: filled.body,
        });
        let result = response.ok_or(AttemptError::Passing("no answer".into()));
        let event = MachineEvent::AttemptEnded {
            boot: self.boot(machine).expect("it has posted mail"),
            ending: Box::new((id, result)),
        };
        let delay_max = millis(self.agenda.pick(&[5, 200, 1_500]));
        self.agenda
            .within(delay_max, Event::Machine(machine, event));
        Ok(())
    }
}
