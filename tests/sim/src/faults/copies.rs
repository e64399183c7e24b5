//! Runs with copies. Their disks may be lost at any time, and half of these runs end with the loss of
//! the voters' region and a promotion.
//!
//! The new world must go on from exactly the entry that the operator named. The old voters then come
//! back, and must stop before they commit anything.

use std::ops::Range;
use std::time::Duration;

use worldkeep_cluster::{Command, Config, Role, Status};
use worldkeep_log::{MemoryDisk, Position};
use worldkeep_schema::WorldId;

use super::{Fault, FaultEvent};
use crate::agenda::{Event, millis};
use crate::machines::{Death, Machine, MachineEvent, VOTER_MACHINES, member};
use crate::simulation::{Phase, Simulation};

/// Added to the first seed of any kind of run but a surge, it gives such a run copies.
pub const SEEDS_WITH_COPIES: u64 = 900_000_000;

#[derive(Default)]
pub(crate) struct Copies {
    /// They come after the edges.
    pub machines: Range<usize>,
    ends_in_promotion: bool,
    promotion: Option<Promotion>,
}

struct Promotion {
    old_world: Option<WorldId>,
    old_voters: Vec<usize>,
    /// The last command's world, voters and end.
    ordered: Option<(WorldId, [usize; 3], Position)>,
    /// Whether the new world has had a primary.
    has_begun: bool,
    /// One bit for each machine whose file lists the new voters.
    updated_files: u32,
}

pub(crate) enum RegionEvent {
    Lose,
    Look,
    OldVotersReturn,
}

impl Simulation {
    pub fn add_copies(&mut self) {
        let first = self.machines.len();
        self.copies.machines = first..first + self.agenda.pick(&[1, 2, 3, 3, 4]);
        self.copies.ends_in_promotion = self.agenda.one_in(2);
        for number in self.copies.machines.clone() {
            self.machines.push(Machine {
                voter: Some(member(number).id),
                members: self.machines[0].members.clone(),
                ..Machine::new(number, &mut self.agenda)
            });
        }
        self.scenario.node.cluster.copies = self.copies.machines.clone().map(member).collect();
    }

    /// Does as the guide says once the voters' disks have been put back.
    pub(super) fn empty_copies(&mut self) {
        for number in self.copies.machines.clone() {
            let down_for = self.agenda.span(self.scenario.fault_length_max);
            self.faults.end = self.faults.end.max(self.agenda.now + down_for);
            self.stop(number, Death::Killed, down_for);
            self.agenda.tally.add("copies emptied after a rollback");
            let machine = &mut self.machines[number];
            (machine.disk, machine.old_disks) = Default::default();
        }
    }

    pub(super) fn is_copy(&self, machine: usize) -> bool {
        self.copies.machines.contains(&machine) && !self.operator.voters.contains(&machine)
    }

    /// No commit rests on a copy's disk, so this counts toward no limit.
    pub(super) fn spoil_copy(&mut self, number: usize, fault: Fault, down_for: Duration) {
        self.keep_copy(number);
        self.stop(number, Death::PowerCut, down_for);
        self.agenda.tally.add("disks lost by copies");
        let machine = &mut self.machines[number];
        match fault {
            Fault::OldDisk => {
                machine.disk =
                    machine.old_disks[self.agenda.random.usize(..machine.old_disks.len())].copy()
            }
            Fault::DamagedDisk => {
                self.faults.damaged |= 1 << number;
                super::disks::damage(&machine.disk, &mut self.agenda.random);
            }
            _ => machine.disk = MemoryDisk::default(),
        }
        machine.disk.set_capacity(None);
    }

    /// Gives a starting node the new voters, if its file has been updated since a promotion.
    pub fn update_file(&self, machine: usize, config: &mut Config) {
        if (self.copies.promotion.as_ref()).is_some_and(|it| it.updated_files >> machine & 1 == 1) {
            config.voters = self.operator.voters.map(member).into();
            config.voters.dedup();
            config.spare = None;
            config.copies.retain(|it| !config.voters.contains(it));
        }
    }

    pub fn is_region_to_be_lost(&self) -> bool {
        self.copies.ends_in_promotion && self.copies.promotion.is_none()
    }

    /// Some copies are cut off first, so that they hold different parts of the log.
    pub fn begin_loss_of_region(&mut self) {
        let lost_in = millis(500) + self.agenda.span(millis(1_500));
        let cuts_all = self.agenda.one_in(2);
        for copy in self.copies.machines.clone() {
            if cuts_all || self.agenda.one_in(2) {
                self.isolate(copy, self.agenda.now + lost_in);
            }
        }
        self.copies
            .machines
            .clone()
            .for_each(|copy| self.keep_copy(copy));
        let old_voters = (0..VOTER_MACHINES).filter(|it| self.operator.keeps_log_on(*it));
        self.copies.promotion = Some(Promotion {
            old_world: self
                .status(self.copies.machines.start)
                .and_then(|it| it.world),
            old_voters: old_voters.collect(),
            ordered: None,
            has_begun: false,
            updated_files: 0,
        });
        self.plan(lost_in, RegionEvent::Lose);
    }

    fn plan(&mut self, after: Duration, event: RegionEvent) {
        (self.agenda).after(after, Event::Fault(FaultEvent::Region(event)));
    }

    fn promotion(&mut self) -> &mut Promotion {
        (self.copies.promotion.as_mut()).expect("the loss of the region has begun")
    }

    pub(super) fn region_event(&mut self, event: RegionEvent) {
        match event {
            RegionEvent::Lose => {
                self.agenda.trace(format_args!("FAULT the region is lost"));
                for machine in 0..VOTER_MACHINES {
                    self.machines[machine].in_service = false;
                    self.stop(machine, Death::PowerCut, Duration::ZERO);
                }
                self.plan(millis(2_100), RegionEvent::Look);
            }
            RegionEvent::Look if self.promotion().has_begun => {}
            RegionEvent::Look => {
                let is_interrupted = self.promote_if_ready();
                // A copy that has restarted listens for 2 s before it takes the command.
                let pause = millis(if is_interrupted { 3_000 } else { 150 });
                self.plan(pause, RegionEvent::Look);
            }
            RegionEvent::OldVotersReturn => {
                for machine in self.promotion().old_voters.clone() {
                    self.machines[machine].in_service = true;
                    (self.agenda).within(millis(300), Event::Machine(machine, MachineEvent::Start));
                }
                self.begin_calm();
                // One new voter goes back to its disk from before the promotion.
                let voter = self.agenda.pick(&self.operator.voters);
                let serves = |it| self.status(it).is_some_and(|it| it.serving);
                if !self.oracle.syncs.has_one_voter
                    && self.operator.voters.into_iter().all(serves)
                    && self.agenda.one_in(2)
                {
                    self.agenda
                        .tally
                        .add("disks put back to before a promotion");
                    self.stop(voter, Death::PowerCut, millis(100));
                    let machine = &mut self.machines[voter];
                    machine.disk = machine.old_disks.pop().expect("one was kept");
                    self.faults.untrusted = Some(voter);
                }
            }
        }
    }

    /// Does as `worldkeep promote` does. Returns whether a copy is to fail in the middle of that.
    fn promote_if_ready(&mut self) -> bool {
        let old_world = self.promotion().old_world;
        let is_ready = |it: &Status| {
            it.role == Role::Copy && it.world == old_world && it.applied == it.log_end.index
        };
        let end_of = |copy| Some((self.status(copy).filter(is_ready)?.log_end, copy));
        let Some(mut ends) = Option::<Vec<_>>::from_iter(self.copies.machines.clone().map(end_of))
        else {
            return false;
        };
        ends.sort_by(|one, other| other.cmp(one));
        let ((end, best), has_three) = (ends[0], ends.len() >= 3 && !self.agenda.one_in(4));
        let machines = std::array::from_fn(|at| if has_three { ends[at].1 } else { best });
        let mut voters = Vec::from(machines.map(|machine| member(machine).id));
        voters.dedup();
        let world = WorldId(self.agenda.random.u128(..).to_le_bytes());
        self.promotion().ordered = Some((world, machines, end));
        self.oracle.ordered_successors.push(world);
        self.command(best, Command::Promote { world, voters, end });
        let ((_, victim), down_for) = (self.agenda.pick(&ends), self.agenda.span(millis(300)));
        let is_interrupted =
            self.agenda.one_in(2) && self.agenda.now < self.phase_start + millis(10_000);
        if is_interrupted {
            self.doom(victim, down_for);
        }
        is_interrupted
    }

    /// For each primary. The first after a promotion shows that the last order has held.
    pub fn note_primary_of_promoted_world(&mut self, machine: usize) {
        let is_due = |it: &&mut Promotion| !it.has_begun && self.copies.machines.contains(&machine);
        let Some(promotion) = self.copies.promotion.as_mut().filter(is_due) else {
            return;
        };
        let (world, voters, end) = promotion.ordered.expect("no copy leads by itself");
        promotion.has_begun = true;
        promotion.updated_files = self.agenda.random.u32(..) >> VOTER_MACHINES << VOTER_MACHINES;
        let (offset_before, asks) = (self.oracle.offset(), self.oracle.asks().clone());
        self.oracle.roll_back(end, asks, |batch| batch <= end);
        self.oracle.successor = Some(world);
        let offset = self.oracle.offset();
        self.oracle.syncs.has_one_voter |= voters[0] == voters[1];
        let tally = &mut self.agenda.tally;
        tally.add_many(
            "promotions that lost commits",
            (offset < offset_before).into(),
        );
        tally.add(match voters[0] == voters[1] {
            true => "promotions to one voter",
            false => "promotions to three voters",
        });
        self.faults.has_upset_time |= self.faults.wrong_clock.is_some();
        (self.operator.voters, self.operator.has_spare) = (voters, false);
        (self.scenario.has_swap, self.scenario.has_stand_in) = (false, false);
        for process in self.machines.iter_mut().flat_map(|it| &mut it.process) {
            process.offset_at_start = process.offset_at_start.min(offset);
        }
        (0..self.players.len()).for_each(|player| self.outlive_rollback(player));
        // The new files must work too, and so must the old ones.
        for number in self.copies.machines.clone() {
            if self.agenda.one_in(2) {
                let event = FaultEvent::RestartPromoted(number);
                self.agenda.within(millis(1_500), Event::Fault(event));
            }
        }
        self.plan(millis(2_500), RegionEvent::OldVotersReturn);
    }

    pub fn is_promotion_under_way(&self) -> bool {
        self.copies.promotion.is_some() && self.phase == Phase::Promotion
    }

    pub fn has_been_promoted(&self) -> bool {
        (self.copies.promotion.as_ref()).is_some_and(|it| it.ordered.is_some())
    }

    /// An old voter that has yet to stop for good.
    pub fn old_voter_at_large(&self) -> Option<usize> {
        let mut old_voters = self.copies.promotion.as_ref()?.old_voters.iter().copied();
        old_voters.find(|it| self.machines[*it].in_service)
    }
}
