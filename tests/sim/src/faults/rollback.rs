//! All three disks go back to a snapshot, while edges and clients live on.
//!
//! This loses commits, so it is beyond the promises. What must hold is that nobody joins the erased
//! history to the new one.

use std::time::Duration;

use worldkeep_log::{MemoryDisk, Storage};

use crate::agenda::Event;
use crate::check::Asks;
use crate::machines::{Death, Downward, MachineEvent};
use crate::players::PlayerEvent;
use crate::simulation::Simulation;

pub(crate) struct Snapshot {
    voters: [usize; 3],
    disks: [MemoryDisk; 3],
    asks: Asks,
}

impl Simulation {
    /// A run has one rollback at most, and none while a disk is being repaired or replaced.
    fn may_roll_back(&mut self) -> bool {
        let voters = self.operator.voters;
        !self.oracle.has_rolled_back()
            && self.oracle.model.edition.is_some()
            && voters.into_iter().all(|voter| self.may_lose_data(voter))
            && voters
                .into_iter()
                .all(|voter| !self.faults.was_damaged(voter))
    }

    pub(super) fn take_snapshot(&mut self, rolled_back_after: Duration) -> Option<()> {
        self.may_roll_back().then_some(())?;
        let voters = self.operator.voters;
        let disks = voters.map(|voter| {
            let copy = self.machines[voter].disk.copy();
            copy.set_capacity(None);
            copy.cut_power(self.agenda.random.u64(..));
            copy
        });
        let asks = self.oracle.asks().clone();
        let event = super::FaultEvent::RollBack(Box::new(Snapshot {
            voters,
            disks,
            asks,
        }));
        self.agenda.after(rolled_back_after, Event::Fault(event));
        // So that the erased history often ends in a later term than the new one reaches.
        for _ in 0..self.agenda.pick(&[0, 12]) {
            let (fault, machine) = (super::Fault::HandOver, voters[0]);
            let event = super::FaultEvent::Strike { fault, machine };
            self.agenda.within(rolled_back_after, Event::Fault(event));
        }
        Some(())
    }

    pub(super) fn roll_back(
        &mut self,
        Snapshot {
            voters,
            disks,
            asks,
        }: Snapshot,
    ) {
        if voters != self.operator.voters || !self.may_roll_back() {
            return;
        }
        self.agenda.trace(format_args!("FAULT all disks go back"));
        // The restart rule gives every voter the log that ends highest.
        let logs = disks.iter().map(|disk| {
            let storage = Storage::open(disk.copy(), self.scenario.log);
            storage.expect("opening a sound disk").recovered
        });
        let kept = logs.max_by_key(|log| log.last()).expect("three disks");
        let offset_before = self.oracle.offset();
        (self.oracle).roll_back(kept.last(), asks, |batch| {
            batch.index <= kept.base.index || kept.entries.contains(batch)
        });
        let has_erased = self.oracle.offset() < offset_before;
        self.agenda
            .tally
            .add_many("rollbacks that erased commits", has_erased.into());

        self.keep_erased_disk();
        // What the snapshot caught on one disk alone is now part of the history.
        self.faults.has_rotted = true;
        for (voter, disk) in voters.into_iter().zip(disks) {
            let down_for = self.agenda.span(self.scenario.fault_length_max);
            self.faults.end = self.faults.end.max(self.agenda.now + down_for);
            self.stop(voter, Death::Killed, down_for);
            self.machines[voter].disk = disk;
            self.machines[voter].old_disks.clear();
        }
        self.empty_copies();
        // A real connection ends with its process, so no voter hears from the erased history.
        self.network.forget_past();
        let is_stopped = |it: &usize| voters.contains(it) || self.copies.machines.contains(it);
        self.agenda.cancel(|event| {
            matches!(event, Event::Machine(to, MachineEvent::Message { .. }) if is_stopped(to))
        });
        for process in self
            .machines
            .iter_mut()
            .flat_map(|machine| &mut machine.process)
        {
            process.predates_rollback = true;
        }
        (0..self.players.len()).for_each(|player| self.outlive_rollback(player));
    }

    /// Loses what the erased history had yet to tell this player, so that one oracle will do.
    pub(super) fn outlive_rollback(&mut self, number: usize) {
        let is_frame = |event: &Downward| matches!(event, Downward::Bytes(..));
        self.agenda.cancel(|event| {
            matches!(event, Event::Player(to, PlayerEvent::Socket { event, .. }) if *to == number && is_frame(event))
        });
        let player = &mut self.players[number];
        player.witness.rolled_back(&self.oracle);
        for connection in player.connection.into_iter().chain(player.next_connection) {
            let connection = &mut self.connections[connection];
            connection.unread.retain(|event| !is_frame(event));
            connection.link.reset(&mut self.agenda);
        }
    }
}
