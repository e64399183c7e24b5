//! Runs of a world with one voter. Its disk loses nothing that was synced, and no fault stays for good.

use super::Fault;
use crate::machines::member;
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
}
