//! Runs of a world with one voter. Its disk loses nothing that it does not hold twice, and no fault stays for good.

use std::time::Duration;

use worldkeep_log::{Disk, Storage};

use super::Fault;
use crate::machines::{Death, member};
use crate::simulation::Simulation;

/// The seeds from here up to the stand-ins' have one voter.
pub const FIRST_ONE_VOTER_SEED: u64 = 6_000_000_000;

impl Simulation {
    pub fn keep_one_voter(&mut self) {
        use Fault::*;
        for (number, machine) in self.machines.iter_mut().enumerate() {
            machine.members = vec![member(0)];
            machine.in_service &= number == 0 || machine.voter.is_none();
        }
        self.operator.voters = [0; 3];
        self.oracle.syncs.has_one_voter = true;
        self.scenario.has_absences = false;
        let faults = &mut self.scenario.faults;
        faults.retain(|it| !matches!(it, Rot | Amnesia | Scatter));
        faults.extend([Kill, PowerCut, MidWrite]);
        self.faults.has_rotted = true;
        // No other voter's clock can outvote a wrong one.
        self.faults.has_upset_time = faults.contains(&WrongClock);
    }

    /// Harms a checkpoint that the log can do without: one of two, or that of the empty world.
    pub(super) fn damage_sole_voters_checkpoint(&mut self, down_for: Duration) -> Option<()> {
        self.operator.is_free().then_some(())?;
        self.stop(0, Death::PowerCut, down_for);
        let (disk, random) = (&self.machines[0].disk, &mut self.agenda.random);
        let found = Storage::open(disk.copy(), self.scenario.log)
            .ok()?
            .recovered;
        let is_redundant =
            !found.older_checkpoints.is_empty() || found.checkpoint?.position.index == 1;
        (is_redundant && found.damage.is_empty()).then_some(())?;
        let mut names = disk.list().ok()?;
        names.retain(|it| it.starts_with("checkpoint-"));
        disk.tamper(&random.choice(names)?, |content| {
            let place = random.usize(..content.len());
            content[place] ^= 0x20;
        });
        self.faults.damaged |= 1;
        Some(())
    }
}
