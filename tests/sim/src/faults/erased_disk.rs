//! After a rollback, one voter is started from its disk of the erased history, and later emptied.
//!
//! That counts as one disk that has lost data. It must never replace a commit of the new history.

use worldkeep_cluster::Role;
use worldkeep_log::MemoryDisk;
use worldkeep_schema::Offset;

use super::FaultEvent;
use crate::agenda::{Event, millis};
use crate::machines::Death;
use crate::simulation::Simulation;

pub(crate) struct ErasedDisk {
    voter: usize,
    disk: MemoryDisk,
    /// The voters that may still lack an entry which the snapshot caught on one disk alone.
    unchecked: Vec<usize>,
    /// Where the world stood when the new history first had a primary that served.
    resumed_at: Option<Offset>,
}

impl Simulation {
    pub(super) fn keep_erased_disk(&mut self) {
        let voter = self.agenda.pick(&self.operator.voters);
        let disk = self.machines[voter].disk.copy();
        disk.set_capacity(None);
        disk.cut_power(self.agenda.random.u64(..));
        self.put_off_erased_disk(Box::new(ErasedDisk {
            voter,
            disk,
            unchecked: self.operator.voters.into(),
            resumed_at: None,
        }));
    }

    fn put_off_erased_disk(&mut self, erased: Box<ErasedDisk>) {
        let event = Event::Fault(FaultEvent::ErasedDiskReturns(erased));
        self.agenda.within(millis(300), event);
    }

    /// It waits for a commit in the new history. Until then, the erased one may rightly come back.
    pub(super) fn return_erased_disk(&mut self, mut erased: Box<ErasedDisk>) {
        erased.unchecked.retain(|voter| {
            (self.status(*voter)).is_none_or(|status| status.role == Role::Recovering)
        });
        let primary = self.primary().and_then(|primary| self.status(primary));
        if primary.is_some_and(|status| status.serving) {
            erased.resumed_at.get_or_insert(self.oracle.offset());
        }
        let has_committed = (erased.resumed_at).is_some_and(|at| at < self.oracle.offset());
        let voter = erased.voter;
        if !has_committed || !erased.unchecked.is_empty() || !self.are_others_whole(voter) {
            return self.put_off_erased_disk(erased);
        }
        self.agenda
            .trace(format_args!("FAULT m{voter} gets its erased disk back"));
        let length = self.scenario.fault_length_max;
        self.stop(voter, Death::Killed, millis(10));
        if !self.agenda.one_in(3) {
            self.black_out();
        }
        self.machines[voter].disk = erased.disk;
        (self.faults.untrusted, self.faults.has_erased_disk) = (Some(voter), Some(voter));
        let until = self.agenda.soon(length) + length;
        self.faults.end = self.faults.end.max(until);
        let event = Event::Fault(FaultEvent::EmptyErasedDisk(voter));
        self.agenda.at(until, event);
    }

    pub(super) fn empty_erased_disk(&mut self, voter: usize) {
        let reason = self.status(voter).and_then(|status| status.waiting_for);
        let says = |words| reason.as_ref().is_some_and(|it| it.contains(words));
        let is_turned_away = says("a history that the other voters have left");
        (self.agenda.tally).add_many("erased disks turned away", is_turned_away.into());
        let has_waited = says("an operator") && !is_turned_away;
        (self.agenda.tally).add_many("erased disks that waited", has_waited.into());
        self.stop(voter, Death::Killed, millis(10));
        self.machines[voter].disk = MemoryDisk::default();
        (self.faults.untrusted, self.faults.has_erased_disk) = (Some(voter), None);
    }
}
