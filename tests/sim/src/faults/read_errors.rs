//! Runs in which all voters start once while some of their files cannot be read.
//!
//! No byte is harmed, so no commit may be lost. Such a start may not learn how far a log went. The
//! operator therefore consents to a loss, but only once every voter has read all of its files again.

use std::time::Duration;

use worldkeep_log::{Disk, MemoryDisk};

use super::{Fault, FaultEvent};
use crate::agenda::{Event, millis};
use crate::machines::Death;
use crate::scenario::Scenario;
use crate::simulation::Simulation;

/// The seeds from here up to the swaps' have read errors, and the odd ones have one voter.
pub const FIRST_READ_ERROR_SEED: u64 = 4_000_000_000;

#[derive(Default)]
pub(crate) struct ReadErrors {
    /// One bit for each machine whose next start has them, and for each whose last start had.
    due: u32,
    suffered: u32,
    have_happened: bool,
}

impl ReadErrors {
    pub(super) fn have_passed(&self) -> bool {
        self.have_happened && self.due | self.suffered == 0
    }

    /// For a start of this machine, after which the reads are healed.
    pub fn strike(&mut self, machine: usize, disk: &MemoryDisk, random: &mut fastrand::Rng) {
        let bit = 1 << machine;
        self.suffered = self.suffered & !bit | self.due & bit;
        self.due &= !bit;
        if self.suffered & bit == 0 {
            return;
        }
        let odds = random.u32(1..=4);
        for name in disk.list().unwrap_or_default() {
            let mut used = 0;
            (disk.copy()).tamper(&name, |it| {
                used = it.iter().rposition(|byte| *byte != 0).unwrap_or(0)
            });
            let places = [0, used, random.usize(..=used)];
            if random.u32(..odds) == 0 {
                disk.make_unreadable(&name, places[random.usize(..3)]);
            }
        }
        if random.u32(..6) == 0 {
            disk.fail_reads();
        }
    }
}

impl Scenario {
    pub fn add_read_errors(&mut self) {
        self.faults.retain(|it| *it != Fault::Rollback);
        let copies = 1 + self.faults.len() / 6;
        (self.faults).extend([Fault::ReadErrors, Fault::FoundAgain].repeat(copies));
        self.faults.push(Fault::DamagedDisk);
    }
}

impl Simulation {
    pub(super) fn begin_read_errors(&mut self, length: Duration) -> Option<()> {
        let voters = self.operator.voters;
        if !self.are_others_whole(voters[0]) || self.faults.untrusted.is_some() {
            return None;
        }
        self.black_out();
        (
            self.faults.has_rotted,
            self.faults.read_errors.have_happened,
        ) = (true, true);
        for voter in voters {
            self.faults.damaged |= 1 << voter;
            self.faults.read_errors.due |= 1 << voter;
            let until =
                self.agenda.soon(millis(2_000)) + self.scenario.fault_length_max.max(length);
            self.faults.end = self.faults.end.max(until);
            (self.agenda).at(until, Event::Fault(FaultEvent::EndReadErrors(voter)));
        }
        Some(())
    }

    pub(super) fn end_read_errors(&mut self, voter: usize) {
        self.faults.read_errors.due &= !(1 << voter);
        if self.faults.read_errors.suffered >> voter & 1 == 1 {
            self.stop(voter, Death::Killed, millis(10));
        }
    }
}
