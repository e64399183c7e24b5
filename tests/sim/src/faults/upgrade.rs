//! Runs in which machines go to and fro between two releases, until the operator finishes the upgrade.
//!
//! The older program may be started after that too. It must then stop, before it has applied anything
//! of the new level, and leave a disk from which the newer one goes on.

use worldkeep_cluster::Event as ReplicaEvent;
use worldkeep_schema::{Codec, FIRST_FORMAT_LEVEL};
use worldkeep_state::Input;

use super::Fault;
use crate::agenda::{Event, millis};
use crate::check::{Verdict, check};
use crate::machines::{Death, MachineEvent};
use crate::simulation::{Phase, Simulation};

/// Added to the first seed of any kind of run but a surge, it gives such a run an upgrade. So do the odd
/// seeds with copies.
pub const SEEDS_WITH_UPGRADE: u64 = 800_000_000;
pub(crate) const NEXT_LEVEL: u32 = FIRST_FORMAT_LEVEL + 1;

#[derive(Default)]
pub(crate) struct Upgrade {
    /// One bit for each machine that has ever run the newer program.
    tried: u32,
    was_finished: bool,
}

impl Simulation {
    pub fn add_upgrade(&mut self) {
        self.upgrade = Some(Upgrade::default());
        // That takes the level back, and the operator here would not finish the upgrade twice.
        self.scenario.faults.retain(|it| *it != Fault::Rollback);
        self.scenario.faults.extend([Fault::Kill, Fault::Kill]);
    }

    /// The highest level of the program that a machine is about to start.
    pub fn choose_program(&mut self, machine: usize) -> u32 {
        let is_newer = match self.phase {
            _ if self.upgrade.is_none() => self.scenario.has_lost_time,
            Phase::Founding => self.agenda.one_in(2),
            Phase::Storm => !self.agenda.one_in(5),
            _ => true,
        };
        if let Some(upgrade) = self.upgrade.as_mut().filter(|_| is_newer) {
            upgrade.tried |= 1 << machine;
        }
        FIRST_FORMAT_LEVEL + u32::from(is_newer)
    }

    /// Restarts a node that runs the older program, and finishes the upgrade once the primary allows it.
    pub fn advance_upgrade(&mut self) -> Verdict {
        if self.upgrade.is_none() || self.phase == Phase::Founding {
            return Ok(());
        }
        let is_old = |it: &usize| {
            (self.machines[*it].process.as_ref()).is_some_and(|it| it.format_level_max < NEXT_LEVEL)
        };
        let old = Vec::from_iter((0..self.machines.len()).filter(is_old));
        if !old.is_empty() && self.agenda.one_in(3) {
            let (machine, down_for) = (self.agenda.pick(&old), self.agenda.span(millis(100)));
            self.stop(machine, Death::Killed, down_for);
        }
        let primary = self.primary().filter(|_| !self.is_upgrade_finished());
        let Some((primary, status)) = primary.and_then(|it| Some((it, self.status(it)?))) else {
            return Ok(());
        };
        if let Some(upgrade) = &mut self.upgrade
            && status.check_programs(NEXT_LEVEL).is_ok()
        {
            for it in status
                .voters
                .iter()
                .chain(&status.spares)
                .chain(&status.copies)
            {
                let runs_as_it = |(_, machine): &(usize, &crate::machines::Machine)| {
                    machine.voter == Some(it.member.id)
                };
                let mut machines = self.machines.iter().enumerate().filter(runs_as_it);
                check!(
                    Progress,
                    machines.any(|(number, _)| upgrade.tried >> number & 1 == 1)
                        || self.faults.twinned != 0,
                    "the upgrade could be finished before {} had the newer program",
                    it.member.id
                );
            }
            if !std::mem::replace(&mut upgrade.was_finished, true) && self.phase == Phase::Storm {
                self.agenda.tally.add("upgrades finished in a storm");
            }
            let input = Input::RaiseFormatLevel(NEXT_LEVEL).to_bytes();
            self.post_to(primary, ReplicaEvent::Inputs(input.into()));
        }
        Ok(())
    }

    pub fn is_upgrade_finished(&self) -> bool {
        let is_raised = self.oracle.replica.format_level() == NEXT_LEVEL;
        self.upgrade.is_none() || is_raised
    }

    /// Whether a node has stopped or could not start, and rightly, since its program is too old.
    pub fn is_turned_away(&mut self, machine: usize, level_max: u32, message: &str) -> bool {
        let is_due = self.upgrade.as_ref().is_some_and(|it| it.was_finished)
            && level_max < NEXT_LEVEL
            && message.contains("install the release that the world was upgraded to");
        if is_due {
            self.agenda.tally.add(match self.machines[machine].process {
                Some(_) => "older programs stopped",
                None => "older programs refused by their disk",
            });
            (self.agenda).after(millis(100), Event::Machine(machine, MachineEvent::Start));
        }
        is_due
    }
}
