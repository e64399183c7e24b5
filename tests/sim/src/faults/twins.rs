//! A second machine that runs with one voter's number, from an empty disk or a copy.
//!
//! Either may end up with the seat, so that voter's disk counts as lost for as long as it lasts.

use std::time::Duration;

use worldkeep_cluster::Fatal;
use worldkeep_log::MemoryDisk;

use super::FaultEvent;
use crate::agenda::{Event, millis};
use crate::machines::{Death, Machine, MachineEvent, VOTER_MACHINES};
use crate::simulation::Simulation;

/// The last newcomer, for as long as no replacement has needed it.
const TWIN: usize = VOTER_MACHINES - 1;

impl Simulation {
    pub(super) fn begin_twin(&mut self, original: usize, length: Duration) -> Option<()> {
        if self.operator.next_newcomer > TWIN || !self.may_lose_data(original) {
            return None;
        }
        self.operator.twin_of = Some(original);
        self.faults.twinned |= 1 << original | 1 << TWIN;
        if self.agenda.one_in(2) {
            self.faults.damaged |= u32::from(self.faults.was_damaged(original)) << TWIN;
            self.machines[TWIN].disk = self.machines[original].disk.copy();
            self.machines[TWIN].disk.set_capacity(None);
            (self.machines[TWIN].disk).cut_power(self.agenda.random.u64(..));
        }
        if self.agenda.one_in(2) {
            // It seems to be gone, which is why somebody has built another.
            let until = self.agenda.soon(length);
            self.isolate(original, until);
        }
        self.machines[TWIN].voter = self.machines[original].voter;
        self.machines[TWIN].members = self.machines[original].members.clone();
        self.machines[TWIN].in_service = true;
        self.agenda
            .within(millis(100), Event::Machine(TWIN, MachineEvent::Start));
        self.agenda.after(length, Event::Fault(FaultEvent::EndTwin));
        Some(())
    }

    /// The operator scraps the twin, and restarts the original.
    pub(super) fn end_twin(&mut self) {
        let original = self.operator.twin_of.take().expect("a twin ends once");
        self.stop(TWIN, Death::PowerCut, Duration::ZERO);
        self.machines[TWIN] = Machine::new(TWIN, &mut self.agenda);
        self.stop(original, Death::Killed, Duration::ZERO);
        self.faults.untrusted = Some(original);
    }

    /// Returns whether the process stopped for having lost its seat to a twin that it did have.
    pub fn lost_to_twin(&mut self, machine: usize, message: &str) -> bool {
        let voter = self.machines[machine].voter;
        let has_lost = voter.is_some_and(|id| message == Fatal::Twin(id).to_string())
            && self.faults.twinned >> machine & 1 == 1;
        if has_lost {
            self.agenda.tally.add(match machine {
                TWIN => "twins turned away",
                _ => "voters displaced by a twin",
            });
            self.stop(machine, Death::Killed, millis(300));
            if self.operator.twin_of.is_none() {
                self.machines[machine].disk = MemoryDisk::default();
            }
        }
        has_lost
    }
}
