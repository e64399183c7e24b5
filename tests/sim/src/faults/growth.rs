//! Runs in which a world of one voter grows to three, and then goes on as an ordinary run.
//!
//! The newcomers' disks may be lost at any time. The first voter's may be as soon as one of them has
//! confirmed the new roster, and it may then go back to when it was alone.

use worldkeep_cluster::{Command, Tuning};

use super::{Fault, FaultEvent};
use crate::agenda::{Event, millis};
use crate::machines::{Death, MachineEvent, member};
use crate::simulation::{Phase, Simulation};

/// Added to the first seed of any run with one voter, it makes that world grow.
pub const SEEDS_WITH_GROWTH: u64 = 50_000_000;

const VOTERS: [usize; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(crate) enum Growth {
    #[default]
    NotPlanned,
    Planned,
    /// The files list all three. The operator may be waiting for the reply with this token.
    Listed {
        order: Option<u64>,
    },
    Confirmed,
}

impl Simulation {
    pub fn is_growing(&self) -> bool {
        matches!(self.growth, Growth::Planned | Growth::Listed { .. })
    }

    /// The operator's part.
    pub(super) fn advance_growth(&mut self) {
        match self.growth {
            Growth::Planned if self.phase == Phase::Calm || self.agenda.one_in(12) => {
                self.list_newcomers()
            }
            // A reply is lost with its process.
            Growth::Listed { order } if order.is_none() || self.agenda.one_in(8) => {
                let voters = VOTERS.map(member).into();
                let token = self.command(0, Command::Grow { voters });
                let order = order.filter(|_| self.agenda.one_in(2)).or(Some(token));
                self.growth = Growth::Listed { order };
                let serves = |it| self.status(it).is_some_and(|it| it.serving);
                if self.phase == Phase::Storm && VOTERS.into_iter().all(serves) {
                    self.strike_soon(&[Fault::MidWrite, Fault::PowerCut, Fault::EmptyDisk]);
                }
            }
            _ => {}
        }
    }

    /// The other nodes' files need not change yet.
    fn list_newcomers(&mut self) {
        self.agenda
            .trace(format_args!("the files list three voters"));
        (self.growth, self.operator.voters) = (Growth::Listed { order: None }, VOTERS);
        self.keep_copy(0);
        for number in 0..self.machines.len() {
            if VOTERS.contains(&number) || self.agenda.one_in(2) {
                self.machines[number].members = VOTERS.map(member).into();
            }
        }
        for newcomer in [1, 2] {
            self.machines[newcomer].in_service = true;
            (self.agenda).within(millis(500), Event::Machine(newcomer, MachineEvent::Start));
        }
    }

    fn strike_soon(&mut self, faults: &[Fault]) {
        if self.agenda.one_in(2) {
            let (fault, machine) = (self.agenda.pick(faults), self.agenda.pick(&[0, 0, 1, 2]));
            let within = millis(self.agenda.pick(&[1, 20, 200]));
            (self.agenda).within(within, Event::Fault(FaultEvent::Strike { fault, machine }));
        }
    }

    /// After each turn of the first voter's replica.
    pub fn watch_growth(&mut self) {
        use Fault::*;
        if self.is_growing()
            && self.oracle.syncs.has_one_voter
            && let Some(status) = self
                .status(0)
                .filter(|it| it.world.is_some() && !it.has_one_voter)
        {
            self.agenda
                .trace(format_args!("the world has three voters"));
            self.oracle.syncs.grow_after(status.durable);
            let silence_max = self.scenario.node.cluster.tuning.silence_max;
            self.scenario.has_absences = silence_max < Tuning::default().silence_max;
            self.scenario
                .faults
                .extend([OldDisk, EmptyDisk, Amnesia, Scatter]);
            if self.phase == Phase::Calm || self.agenda.one_in(2) {
                self.begin_storm(millis(3_000));
            }
            self.strike_soon(&[
                Kill, PowerCut, MidWrite, Blackout, Isolate, OldDisk, EmptyDisk,
            ]);
        }
    }

    pub(super) fn note_reply_to_growth(&mut self, token: u64, has_succeeded: bool) {
        if self.growth != (Growth::Listed { order: Some(token) }) {
            return;
        }
        self.growth = Growth::Listed { order: None };
        if has_succeeded {
            self.agenda.tally.add("worlds grown to three voters");
            (self.growth, self.faults.has_rotted) = (Growth::Confirmed, false);
            self.list_voters_everywhere();
            self.strike_soon(&[Fault::OldDisk, Fault::EmptyDisk, Fault::DamagedDisk]);
        }
    }

    /// A node that knows only the first voter's address is lost once that one has been replaced.
    fn list_voters_everywhere(&mut self) {
        let may_be_replaced = self.scenario.faults.contains(&Fault::Replace);
        for number in VOTERS.len()..self.machines.len() {
            self.machines[number].members = VOTERS.map(member).into();
            if may_be_replaced && self.status(number).is_some_and(|it| it.voters.len() == 1) {
                self.stop(number, Death::Killed, millis(100));
            }
        }
    }

    /// Whether this is a newcomer that may lose its disk, though no other machine may yet.
    pub(super) fn is_newcomer_to_spoil(&mut self, machine: usize) -> bool {
        matches!(self.growth, Growth::Listed { .. })
            && machine != 0
            && self.are_others_whole(machine)
    }
}
