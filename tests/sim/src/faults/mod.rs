//! Everything that goes wrong on purpose.
//!
//! Faults overlap freely, with one limit, which is the limit of the promises: after a voter's disk
//! has lost synced data, no other disk loses any until that voter has caught up.

mod absence;
mod ambush;
mod copies;
mod disks;
mod erased_disk;
#[cfg(test)]
mod fixed_orders;
mod growth;
mod links;
mod lost_time;
mod one_voter;
mod operator;
mod outage;
mod read_errors;
mod rollback;
mod short_reads;
mod spare;
mod stand_in;
mod starvation;
mod survival;
mod swap;
mod twins;
mod upgrade;

use std::time::Duration;

use worldkeep_cluster::{Command, Role};
use worldkeep_schema::Moment;

pub(crate) use copies::Copies;
pub use copies::SEEDS_WITH_COPIES;
pub(crate) use growth::Growth;
pub use growth::SEEDS_WITH_GROWTH;
pub use lost_time::SEEDS_WITH_LOST_TIME;
pub use one_voter::FIRST_ONE_VOTER_SEED;
pub(crate) use operator::Operator;
pub use read_errors::FIRST_READ_ERROR_SEED;
pub use short_reads::SEEDS_WITH_SHORT_READS;
pub(crate) use spare::FIRST_SPARE;
pub use spare::{FIRST_SPARE_SEED, SEEDS_WITH_ZONES};
pub use stand_in::FIRST_STAND_IN_SEED;
pub(crate) use starvation::Rhythm;
pub use starvation::SEEDS_WITH_STARVATION;
pub use survival::SEEDS_WITH_TRUST;
pub(crate) use survival::{NOTICE_TIME, Trust};
pub use swap::FIRST_SWAP_SEED;
pub use upgrade::SEEDS_WITH_UPGRADE;
pub(crate) use upgrade::{NEXT_LEVEL, Upgrade};

use crate::agenda::{Event, millis};
use crate::machines::{Death, MachineEvent, Ration, Thread};
use crate::players::PlayerEvent;
use crate::simulation::{Phase, Simulation};

macro_rules! faults {
    ($($(#[$doc:meta])* $fault:ident => $name:literal,)+) => {
        #[derive(Clone, Copy, Debug, Eq, PartialEq)]
        pub(crate) enum Fault {
            $($(#[$doc])* $fault,)+
            /// Only in the seeds that are for it.
            ReadErrors,
            /// Likewise.
            Starve,
            /// These three in the seeds with lost time.
            SetClocks,
            Freeze,
            PauseInCall,
        }

        impl Fault {
            pub const ALL: &[Fault] = &[$(Fault::$fault),+];

            fn name(self) -> &'static str {
                match self {
                    $(Fault::$fault => concat!("fault: ", $name),)+
                    Fault::ReadErrors => "fault: read errors at one start",
                    Fault::Starve => "fault: machine starved",
                    Fault::SetClocks => "fault: all clocks stepped",
                    Fault::Freeze => "fault: all voters paused",
                    Fault::PauseInCall => "fault: pause in the next call",
                }
            }
        }
    };
}

faults! {
    Kill => "process killed",
    PowerCut => "power cut",
    /// A power cut or a failed sync, at one of the next few writes, those of a start included.
    MidWrite => "death in mid-write",
    Blackout => "all voters lose power",
    OldDisk => "old disk",
    EmptyDisk => "empty disk",
    DamagedDisk => "damaged disk",
    /// All voters lose power, and each disk loses an entry that the others keep.
    Rot => "damage on all disks",
    /// The worst case for the restart rule: the only standby with the latest commits loses them,
    /// just as the primary is cut off.
    Amnesia => "lone standby loses its disk",
    Rollback => "all disks go back to a snapshot",
    FullDisk => "full disk",
    RationedDisk => "rationed disk",
    Pause => "process paused",
    /// One thread alone. For the log's thread, this is a sync that hangs.
    Stall => "thread stalled",
    Isolate => "node cut off",
    CutOneWay => "one-way cut",
    CutLink => "link cut",
    ResetLink => "link reset",
    /// Some machines move up to 160 ms from the rest.
    Distance => "machines far apart",
    BadWeather => "loss, repeats and reordering",
    Scatter => "all voters cut off",
    /// Also happens whenever a voter starts, in the runs that have it.
    Echo => "old messages arrive again",
    Ambush => "fault at a delicate moment",
    WallClockJump => "wall clock jump",
    /// By up to a year, and on one machine alone in each run.
    WrongClock => "one wrong clock",
    MonotonicJump => "monotonic clock jump",
    HandOver => "hand-over",
    Drain => "drain",
    Replace => "voter replaced",
    Twin => "second machine with a voter's number",
    FoundAgain => "second founding tried",
    ClientKilled => "client restarted",
    ClientLeaves => "client logs out",
    ClientReset => "client connection reset",
    ClientBlackHole => "client connection silent",
    ClientFirewall => "client datagrams blocked",
    /// Its WebSocket may die of it in silence.
    ClientMoves => "client address changed",
    SlowReader => "slow reader",
}

/// The names under which a [`Tally`](crate::Tally) counts faults.
pub fn fault_names() -> impl Iterator<Item = &'static str> {
    Fault::ALL.iter().map(|fault| fault.name())
}

pub(crate) enum FaultEvent {
    Next,
    /// The next fault of a squall.
    Gust,
    /// The next restart of a voter while this one is gone for good.
    RestartWithout(usize),
    StandIn(stand_in::StandIn),
    Swap,
    Region(copies::RegionEvent),
    RestartPromoted(usize),
    EndReadErrors(usize),
    /// The next stop of a machine that is starved until then.
    Starve(usize, Rhythm, Moment),
    Operate,
    CopyDisk,
    /// The second half of [`Fault::Amnesia`].
    Forget {
        primary: usize,
        standby: usize,
    },
    /// The second half of [`Fault::Ambush`].
    Strike {
        fault: Fault,
        machine: usize,
    },
    /// The second half of [`Fault::Rollback`].
    RollBack(Box<rollback::Snapshot>),
    ErasedDiskReturns(Box<erased_disk::ErasedDisk>),
    EmptyErasedDisk(usize),
    EndTwin,
    FreeDisk(usize),
    StopDraining(usize),
}

#[derive(Default)]
pub(crate) struct Faults {
    /// The voter that has lost synced data and not yet caught up.
    pub untrusted: Option<usize>,
    /// One bit for each machine whose disk was ever tampered with.
    damaged: u32,
    /// Some commit may be down to one copy, so no disk may be lost.
    has_rotted: bool,
    has_erased_disk: Option<usize>,
    pub wrong_clock: Option<usize>,
    /// Whether clocks have gone wrong in more ways than world time is proof against.
    pub has_upset_time: bool,
    pub monotonic_jumps: u32,
    /// One bit for each machine that has been one of two with the same number.
    twinned: u32,
    ambush: Option<ambush::Cue>,
    /// When the last of the faults so far ends.
    pub end: Moment,
    /// When the last one began, or a process last stopped.
    pub last_began: Moment,
    absence_end: Moment,
    pub gone_for_good: Option<usize>,
    /// The two voters whose link was cut for good.
    lasting_cut: Option<[usize; 2]>,
    /// The token of the command, and the machine that stops at its reply.
    clean_stop: Option<(u64, usize)>,
    outage: Option<outage::Outage>,
    pub read_errors: read_errors::ReadErrors,
    /// Until the world has gone on after it.
    pub swap: Option<swap::Swap>,
}

impl Faults {
    pub fn was_damaged(&self, machine: usize) -> bool {
        self.damaged >> machine & 1 == 1
    }
}

impl Simulation {
    pub fn fault_event(&mut self, event: FaultEvent) {
        let storms = self.phase == Phase::Storm;
        match event {
            FaultEvent::Next if storms => {
                self.agenda
                    .within(self.scenario.fault_gap_max, Event::Fault(FaultEvent::Next));
                if self.scenario.has_absences {
                    let (machine, length) = (self.victim(), self.agenda.span(millis(1_500)));
                    self.begin_absence(machine, length);
                    self.count_absences();
                }
                if self.operator.has_spare && self.agenda.one_in(4) {
                    let machine = self.victim();
                    self.begin_clean_stop(machine);
                }
                if !self.scenario.faults.is_empty() {
                    let fault = self.agenda.pick(&self.scenario.faults);
                    let length = self.agenda.span(self.scenario.fault_length_max);
                    let machine = self.victim();
                    if self.inject(fault, machine, length).is_some() {
                        self.agenda.tally.add(fault.name());
                    }
                }
            }
            FaultEvent::Gust if self.phase == Phase::Squall => self.gust(),
            FaultEvent::RestartWithout(gone) if self.phase == Phase::Squall => {
                self.restart_without(gone)
            }
            FaultEvent::StandIn(it) if self.phase == Phase::Squall => self.advance_stand_in(it),
            FaultEvent::Forget { primary, standby } if storms => self.forget(primary, standby),
            FaultEvent::Strike { fault, machine } if storms => {
                let length = self.agenda.span(millis(300));
                self.inject(fault, machine, length);
            }
            FaultEvent::RollBack(snapshot) if storms => self.roll_back(*snapshot),
            FaultEvent::ErasedDiskReturns(erased) if storms => self.return_erased_disk(erased),
            FaultEvent::EmptyErasedDisk(voter) => self.empty_erased_disk(voter),
            FaultEvent::CopyDisk if storms => self.copy_disk(),
            FaultEvent::Region(event) => self.region_event(event),
            FaultEvent::RestartPromoted(copy) => self.stop(copy, Death::PowerCut, millis(100)),
            FaultEvent::Swap => self.advance_swap(),
            FaultEvent::EndReadErrors(voter) => self.end_read_errors(voter),
            FaultEvent::Starve(machine, rhythm, until) => self.starve(machine, rhythm, until),
            FaultEvent::Operate => self.operate(),
            FaultEvent::EndTwin => self.end_twin(),
            FaultEvent::FreeDisk(machine) => self.free_disk(machine),
            FaultEvent::StopDraining(machine) => self.set_draining(machine, false),
            FaultEvent::Next
            | FaultEvent::Gust
            | FaultEvent::RestartWithout(_)
            | FaultEvent::StandIn(_)
            | FaultEvent::Forget { .. }
            | FaultEvent::Strike { .. }
            | FaultEvent::RollBack(_)
            | FaultEvent::ErasedDiskReturns(_)
            | FaultEvent::CopyDisk => {}
        }
    }

    /// `None` if the fault does not apply now.
    fn inject(&mut self, fault: Fault, machine: usize, length: Duration) -> Option<()> {
        let until = self.agenda.now + length;
        self.faults.end = self.faults.end.max(until);
        let other = self.victim();
        let player = self.agenda.random.usize(..self.players.len());
        self.agenda.trace(format_args!(
            "FAULT {fault:?} for {length:?} (m{machine}, m{other}, p{player})"
        ));
        match fault {
            Fault::Kill => self.stop(machine, Death::Killed, length),
            Fault::PowerCut => self.stop(machine, Death::PowerCut, length),
            Fault::MidWrite => self.doom(machine, length)?,
            Fault::Blackout => self.black_out(),
            Fault::ReadErrors => self.begin_read_errors(length)?,
            Fault::OldDisk | Fault::EmptyDisk | Fault::DamagedDisk if self.is_copy(machine) => {
                self.spoil_copy(machine, fault, length)
            }
            Fault::DamagedDisk
                if self.oracle.syncs.has_one_voter && !self.is_newcomer_to_spoil(machine) =>
            {
                self.damage_sole_voters_checkpoint(length)?
            }
            Fault::OldDisk | Fault::EmptyDisk | Fault::DamagedDisk => {
                self.spoil_disk(machine, fault, length)?
            }
            Fault::Rot if self.oracle.has_rolled_back() => return None,
            Fault::Rot => self.rot_disks(machine)?,
            Fault::Amnesia => self.begin_amnesia()?,
            Fault::Rollback => self.take_snapshot(length)?,
            Fault::FullDisk => self.fill_disks(machine, length),
            Fault::RationedDisk => {
                let syncs = self.agenda.pick(&[1, 4, 30]);
                self.machines[machine].ration = Some(Ration::new(syncs, until));
            }
            Fault::Pause | Fault::Stall => self.pause(machine, fault == Fault::Pause, until)?,
            Fault::Starve => {
                let rhythm = self.draw_rhythm();
                self.starve(machine, rhythm, until)
            }
            Fault::SetClocks => self.set_clocks(),
            Fault::Freeze => self.freeze_voters(until),
            Fault::PauseInCall => crate::scenario::pause_in_next_call(length),
            Fault::Isolate => self.isolate(machine, until),
            Fault::CutOneWay => self.cut_one_way(machine, other, until),
            Fault::CutLink => self.cut_both_ways(machine, other, until),
            Fault::ResetLink => self.break_link(machine, other, millis(20)),
            Fault::Distance => self.move_apart(until),
            Fault::BadWeather => self.worsen_weather(until),
            Fault::Scatter => self.scatter(),
            Fault::Echo => self.echo(machine),
            Fault::Ambush => self.lay_ambush(),
            Fault::WrongClock => {
                let machine = *self.faults.wrong_clock.get_or_insert(machine);
                // A sole voter's clock is all the voters' clocks.
                self.oracle.expiries.have_clocks_stepped |=
                    self.faults.has_upset_time && self.machines[machine].voter.is_some();
                let seconds = self.agenda.pick(&[0, 2, 600, 365 * 86_400]);
                self.machines[machine].wall_skew_micros =
                    self.agenda.pick(&[-1_000_000, 1_000_000]) * seconds;
            }
            Fault::WallClockJump => {
                self.faults.has_upset_time = true;
                self.oracle.expiries.have_clocks_stepped = true;
                let reach = self.agenda.pick(&[100_000, 5_000_000, 600_000_000]);
                self.machines[machine].wall_skew_micros = self.agenda.random.i64(-reach..reach);
            }
            Fault::MonotonicJump => {
                self.faults.monotonic_jumps += 1;
                self.oracle.expiries.have_clocks_stepped = true;
                let process = self.machines[machine].process.as_mut()?;
                let jump = self.agenda.span(millis(60_000)).as_micros() as u64;
                process.clock_lead_micros = process.clock_lead_micros.wrapping_add(jump);
            }
            Fault::HandOver => {
                let to = self.machines[other].voter.filter(|_| self.agenda.one_in(2));
                self.command(self.primary()?, Command::HandOver { to });
            }
            Fault::Drain => {
                self.set_draining(machine, true);
                self.agenda
                    .after(length, Event::Fault(FaultEvent::StopDraining(machine)));
            }
            Fault::Replace => self.begin_replacement(machine)?,
            Fault::Twin => self.begin_twin(machine, length)?,
            Fault::FoundAgain => self.found(0),
            Fault::ClientKilled => {
                let keeps_save = !self.agenda.one_in(5);
                self.kill_client(player, keeps_save);
            }
            Fault::ClientLeaves => {
                self.players[player].client.as_mut()?.close();
                self.agenda
                    .after(Duration::ZERO, Event::Player(player, PlayerEvent::Read));
            }
            Fault::ClientReset
            | Fault::ClientBlackHole
            | Fault::ClientFirewall
            | Fault::ClientMoves => self.spoil_connection(player, fault, until)?,
            Fault::SlowReader => {
                self.set_stalled(player, true);
                self.agenda
                    .after(length, Event::Player(player, PlayerEvent::Read));
            }
        }
        Some(())
    }

    pub fn primary(&self) -> Option<usize> {
        let term_led = |machine: usize| {
            let status = self.status(machine)?;
            (status.role == Role::Primary).then_some((status.term, machine))
        };
        self.operator
            .voters
            .into_iter()
            .filter_map(term_led)
            .max()
            .map(|(_, machine)| machine)
    }

    /// Any machine in service, but the primary most of all.
    fn victim(&mut self) -> usize {
        let in_service: Vec<usize> = (0..self.machines.len())
            .filter(|&number| self.machines[number].in_service)
            .collect();
        let anyone = self.agenda.pick(&in_service);
        self.primary()
            .filter(|_| self.agenda.one_in(3))
            .unwrap_or(anyone)
    }

    fn black_out(&mut self) {
        for machine in self.operator.voters {
            let down_for = self.agenda.span(self.scenario.fault_length_max);
            self.stop(machine, Death::PowerCut, down_for);
        }
    }

    fn pause(&mut self, machine: usize, all_threads: bool, until: Moment) -> Option<()> {
        let process = self.machines[machine].process.as_mut()?;
        process.time_check.was_paused = true;
        let threads = process.threads();
        let threads = match self.phase {
            _ if all_threads => threads,
            // A disk can hang for good, while any other thread only runs late.
            Phase::Outage => {
                process.voter.as_ref()?;
                let lanes = [Thread::Log, Thread::Background];
                self.agenda
                    .pick(&[&lanes[..], &lanes[..1], &lanes[1..]])
                    .to_vec()
            }
            _ => vec![self.agenda.pick(&threads)],
        };
        threads
            .into_iter()
            .for_each(|thread| process.pause(thread, until, &mut self.agenda));
        if all_threads {
            self.report_stall(machine, until);
        }
        Some(())
    }

    fn set_draining(&mut self, machine: usize, draining: bool) {
        let connection_groups = self.machines[machine]
            .process
            .iter_mut()
            .flat_map(|process| &mut process.parts.connection_groups);
        connection_groups.for_each(|group| group.sessions.set_draining(draining));
    }

    /// Ends the faults that have no end of their own. The rest end within their length.
    pub fn calm(&mut self) {
        self.faults.end = self.faults.end.max(self.network.last_cut_end());
        self.faults.last_began = self.agenda.now;
        for connection in self
            .connections
            .iter_mut()
            .filter(|connection| connection.link.is_silent)
        {
            connection.link.reset(&mut self.agenda);
        }
        for (number, machine) in self.machines.iter_mut().enumerate() {
            if !machine.disk.is_failing() {
                machine.disk.stop_failing();
                machine.doom = None;
            }
            self.agenda
                .after(Duration::ZERO, Event::Machine(number, MachineEvent::Start));
        }
    }
}
