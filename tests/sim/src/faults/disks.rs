//! Disks that fail, fill up, or lose what they had synced.

use std::time::Duration;

use worldkeep_cluster::Role;
use worldkeep_log::{Disk, MemoryDisk};

use super::{Fault, FaultEvent};
use crate::agenda::{Event, millis};
use crate::machines::{Death, MachineEvent};
use crate::simulation::{Phase, Simulation};

impl Simulation {
    pub(super) fn doom(&mut self, number: usize, down_for: Duration) -> Option<()> {
        self.machines[number].voter?;
        if self.agenda.one_in(4) {
            let down_for = self.agenda.span(millis(100));
            self.stop(number, Death::PowerCut, down_for);
        }
        let machine = &mut self.machines[number];
        machine.doom = Some((
            self.agenda
                .pick(&[Death::Killed, Death::PowerCut, Death::PowerCut]),
            down_for,
        ));
        let writes_max = self.agenda.pick(&[4, 24]);
        machine
            .disk
            .fail_after(self.agenda.random.u64(..writes_max));
        if let Some(boot) = self.boot(number) {
            self.agenda.after(
                millis(500),
                Event::Machine(number, MachineEvent::Stop { boot }),
            );
        }
        Some(())
    }

    /// Keeps a copy of some voter's disk, as a snapshot of a virtual machine would.
    pub(super) fn copy_disk(&mut self) {
        self.agenda
            .within(millis(1_500), Event::Fault(FaultEvent::CopyDisk));
        let voter = self.agenda.pick(&self.operator.voters);
        self.keep_copy(voter);
    }

    pub(super) fn keep_copy(&mut self, machine: usize) {
        let machine = &mut self.machines[machine];
        let copy = machine.disk.copy();
        copy.cut_power(self.agenda.random.u64(..));
        machine.old_disks.push(copy);
    }

    /// Whether the promises still hold if this voter loses its data now.
    pub(super) fn may_lose_data(&mut self, machine: usize) -> bool {
        self.are_others_whole(machine) && !self.faults.has_rotted
    }

    pub(super) fn note_catching_up(&mut self) {
        let status = self.faults.untrusted.and_then(|voter| self.status(voter));
        if status.is_some_and(|status| {
            status.serving || ![Role::Recovering, Role::Spare].contains(&status.role)
        }) {
            self.faults.untrusted = None;
        }
    }

    pub(super) fn are_others_whole(&mut self, machine: usize) -> bool {
        self.note_catching_up();
        self.operator.is_free()
            && self.operator.keeps_log_on(machine)
            && self.faults.untrusted.is_none_or(|voter| voter == machine)
    }

    pub(super) fn spoil_disk(
        &mut self,
        number: usize,
        fault: Fault,
        down_for: Duration,
    ) -> Option<()> {
        let has_copy = !self.machines[number].old_disks.is_empty();
        let may_lose_data = self.may_lose_data(number) || self.is_newcomer_to_spoil(number);
        if !may_lose_data || fault == Fault::OldDisk && !has_copy {
            return None;
        }
        let death = self.agenda.pick(&[Death::Killed, Death::PowerCut]);
        self.stop(number, death, down_for);
        self.faults.untrusted = Some(number);
        let machine = &mut self.machines[number];
        match fault {
            Fault::OldDisk => {
                machine.disk = {
                    let newest = machine.old_disks.len() - 1;
                    let any = self.agenda.random.usize(..=newest);
                    machine.old_disks[self.agenda.pick(&[newest, any])].copy()
                }
            }
            Fault::DamagedDisk => {
                self.faults.damaged |= 1 << number;
                damage(&machine.disk, &mut self.agenda.random);
            }
            _ => machine.disk = MemoryDisk::default(),
        }
        machine.disk.set_capacity(None);
        Some(())
    }

    pub(super) fn rot_disks(&mut self, machine: usize) -> Option<()> {
        if !self.are_others_whole(machine) || self.faults.untrusted.is_some() {
            return None;
        }
        self.faults.has_rotted = true;
        self.black_out();
        for (seat, number) in (0..).zip(self.operator.voters) {
            self.faults.damaged |= 1 << number;
            let (disk, seed) = (&self.machines[number].disk, self.agenda.random.u64(..));
            disk.flip_bit_in_entry(seed, |index| index % 3 == seat);
        }
        Some(())
    }

    pub(super) fn begin_amnesia(&mut self) -> Option<()> {
        let primary = self.primary()?;
        let mut standbys: Vec<usize> = self
            .operator
            .voters
            .into_iter()
            .filter(|&voter| voter != primary)
            .collect();
        self.agenda.random.shuffle(&mut standbys);
        let lag = millis(self.agenda.random.u64(50..400));
        self.cut_both_ways(primary, standbys[1], self.agenda.now + lag);
        self.agenda.after(
            lag,
            Event::Fault(FaultEvent::Forget {
                primary,
                standby: standbys[0],
            }),
        );
        Some(())
    }

    pub(super) fn forget(&mut self, primary: usize, standby: usize) {
        let fault = self.agenda.pick(&[Fault::OldDisk, Fault::EmptyDisk]);
        self.agenda.trace(format_args!(
            "FAULT {fault:?} on m{standby} while m{primary} is cut off"
        ));
        if self.spoil_disk(standby, fault, millis(1)).is_some() {
            self.isolate(primary, self.agenda.now + millis(1_200));
        }
    }

    /// Fills one voter's disk, or all of them, as when they grow in step.
    pub(super) fn fill_disks(&mut self, victim: usize, length: Duration) {
        let all = self.phase == Phase::Storm && self.agenda.one_in(2);
        for number in self
            .operator
            .voters
            .into_iter()
            .filter(|&voter| all || voter == victim)
        {
            let machine = &mut self.machines[number];
            machine.disk_is_limited = true;
            machine.disk.set_capacity(Some(
                machine.disk.used_bytes() + self.agenda.pick(&[0, 300, 3_000]),
            ));
            self.agenda
                .after(length, Event::Fault(FaultEvent::FreeDisk(number)));
        }
    }

    pub(super) fn free_disk(&mut self, number: usize) {
        let machine = &mut self.machines[number];
        machine.disk_is_limited = false;
        machine.disk.set_capacity(None);
    }
}

pub(super) fn damage(disk: &MemoryDisk, random: &mut fastrand::Rng) {
    let Some(name) = random.choice(disk.list().expect("listing memory")) else {
        return;
    };
    match random.u32(..6) {
        0 => disk.remove(&name).expect("removing a listed file"),
        1 => disk.tamper(&name, |content| {
            content.truncate(random.usize(..=content.len()))
        }),
        _ => disk.tamper(&name, |content| {
            if let Some(byte) = random.choice(content.iter_mut()) {
                *byte ^= 0x20;
            }
        }),
    }
}
