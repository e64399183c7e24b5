//! Machines, and the processes that start and stop on them.

mod datagrams;
mod deadlines;
mod http;
mod network;
mod process;
mod ration;
mod sockets;
mod turn;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use worldkeep_cluster::{Member, Peer, VoterId};
use worldkeep_log::{MemoryDisk, Storage};
use worldkeep_logic::NativeCompiler;
use worldkeep_parts::{Authenticator, Parts, SignedIn, ToWriter};
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Principal, Timestamp};
use worldkeep_writer::{AttemptId, AttemptResult};

pub(crate) use network::{Distance, Network, Weather};
pub(crate) use process::{Process, Thread};
pub(crate) use ration::Ration;
pub(crate) use sockets::{Connection, Downward, Upward};

use crate::agenda::{Agenda, Event, millis};
use crate::check::{Verdict, broken, check};
use crate::faults::Fault;
use crate::game::{self, Edition};
use crate::simulation::{Phase, Simulation};

/// The first three found the world, and the others wait to replace one. Edges come after them.
pub(crate) const VOTER_MACHINES: usize = 5;

pub(crate) enum MachineEvent {
    Start,
    /// Carries out [`Machine::doom`], if the process with this boot number still runs.
    Stop {
        boot: u64,
    },
    Turn(Thread),
    Dial,
    Arriving(Peer),
    Message {
        from: Peer,
        to: Peer,
        is_dialled: bool,
        message: Bytes,
    },
    LinkLost {
        boot: u64,
        peer: Peer,
    },
    AttemptEnded {
        boot: u64,
        ending: Box<(AttemptId, AttemptResult)>,
    },
    Socket {
        connection: usize,
        event: Upward,
    },
}

/// How a process ends.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Death {
    /// The kernel closes its sockets and keeps its unsynced writes.
    Killed,
    /// Nobody is told, and unsynced writes are torn.
    PowerCut,
}

pub(crate) struct Machine {
    pub voter: Option<VoterId>,
    /// The voters as this machine's configuration lists them.
    pub members: Vec<Member>,
    /// Whether it is started again when it stops.
    pub in_service: bool,
    pub has_power: bool,
    pub process: Option<Process>,
    /// How the process will end, and how long it will stay down, once its disk starts failing.
    pub doom: Option<(Death, Duration)>,
    pub disk: MemoryDisk,
    pub disk_is_limited: bool,
    pub old_disks: Vec<MemoryDisk>,
    /// Machines differ, so that either the primary or a standby can be the last to sync.
    pub sync_delay_max: Duration,
    pub ration: Option<Ration>,
    pub wall_skew_micros: i64,
}

pub(crate) fn member(machine: usize) -> Member {
    Member {
        id: VoterId(machine as u32 + 1),
        address: machine.to_string(),
    }
}

impl Machine {
    pub fn new(number: usize, agenda: &mut Agenda) -> Self {
        Machine {
            voter: (number < VOTER_MACHINES).then(|| member(number).id),
            members: (0..3).map(member).collect(),
            in_service: !(3..VOTER_MACHINES).contains(&number),
            has_power: true,
            process: None,
            doom: None,
            disk: MemoryDisk::default(),
            disk_is_limited: false,
            old_disks: Vec::new(),
            sync_delay_max: Duration::from_micros(agenda.pick(&[300, 3_000, 30_000])),
            ration: None,
            wall_skew_micros: agenda.random.i64(-50_000..50_000),
        }
    }
}

/// A token is a player's number.
struct Tokens;

impl Authenticator for Tokens {
    fn sign_in(&self, token: &str, _: Timestamp) -> Result<SignedIn, CloseReason> {
        let player = token
            .parse()
            .map_err(|_| CloseReason::Unauthenticated(token.into()))?;
        let principal = Principal {
            identity: game::identity(player),
            admin: player == 0,
        };
        Ok(SignedIn {
            principal,
            new_token: None,
            grant: None,
            claims: Vec::new(),
        })
    }
}

impl Simulation {
    pub fn machine_event(&mut self, machine: usize, event: MachineEvent) -> Verdict {
        match event {
            MachineEvent::Start => return self.start(machine),
            MachineEvent::Turn(thread) => return self.turn(machine, thread),
            MachineEvent::Stop { boot } if self.boot(machine) == Some(boot) => {
                self.meet_doom(machine)
            }
            MachineEvent::Dial => self.dial(machine),
            MachineEvent::Arriving(peer) => {
                self.post_to(machine, worldkeep_cluster::Event::Arriving(peer))
            }
            MachineEvent::Message {
                from,
                to,
                is_dialled,
                message,
            } => self.deliver(
                machine,
                to,
                worldkeep_cluster::Event::Message {
                    from,
                    is_dialled,
                    message,
                },
            ),
            MachineEvent::LinkLost { boot, peer } if self.boot(machine) == Some(boot) => {
                self.link_lost(machine, peer)
            }
            MachineEvent::Socket { connection, event } => {
                self.socket_event(machine, connection, event)
            }
            MachineEvent::AttemptEnded { boot, ending } if self.boot(machine) == Some(boot) => self
                .post_to(
                    machine,
                    worldkeep_parts::Mail::Writer(ToWriter::AttemptEnded(ending)),
                ),
            MachineEvent::Stop { .. }
            | MachineEvent::LinkLost { .. }
            | MachineEvent::AttemptEnded { .. } => {}
        }
        Ok(())
    }

    pub fn boot(&self, machine: usize) -> Option<u64> {
        Some(self.machines[machine].process.as_ref()?.boot)
    }

    fn start(&mut self, number: usize) -> Verdict {
        let machine = &mut self.machines[number];
        if machine.process.is_some() || !machine.in_service {
            return Ok(());
        }
        machine.has_power = true;
        let mut config = self.scenario.node.clone();
        config.cluster.boot = self.agenda.random.u64(..);
        config.writer.seed = config.cluster.boot;
        config.cluster.voters = machine.members.clone();
        config.cluster.place.zone = self.zone_of(number);
        let level_max = self.choose_program(number);
        config.cluster.format_level_max = level_max;
        self.update_file(number, &mut config.cluster);
        let tokens: Arc<dyn Authenticator> = Arc::new(Tokens);
        let parts = match self.machines[number].voter {
            None => {
                Parts::edge(&config, Some(number.to_string()), &tokens).map(|parts| (parts, None))
            }
            Some(id) => {
                let Some(storage) = self.open_disk(number, level_max)? else {
                    return Ok(());
                };
                let compiler = Edition::ALL
                    .iter()
                    .fold(NativeCompiler::new(), |all, edition| {
                        all.with(edition.module(self.devices.is_some()))
                    });
                let compiler = Arc::new(deadlines::Deadlines::new(compiler));
                Parts::voter(id, &config, storage, compiler, &tokens)
                    .map(|(parts, voter)| (parts, Some(voter)))
            }
        };
        let (parts, voter) = match parts {
            Ok(parts) => parts,
            Err(error) => broken!(NoCrash, "machine {number} cannot start: {error}"),
        };
        self.agenda
            .trace(format_args!("m{number} starts as {}", parts.replica.id()));
        let mut process = Process::new(
            number,
            config.cluster.boot,
            parts,
            voter,
            self.oracle.offset(),
            &mut self.agenda,
        );
        process.format_level_max = level_max;
        let machine = &mut self.machines[number];
        machine.process = Some(process);
        let is_doomed = machine.doom.is_some();
        if self.scenario.faults.contains(&Fault::Echo) && self.phase == Phase::Storm {
            self.echo(number);
        }
        if is_doomed {
            let stop = MachineEvent::Stop {
                boot: config.cluster.boot,
            };
            self.agenda
                .within(millis(500), Event::Machine(number, stop));
        }
        Ok(())
    }

    /// `None` if the disk failed as it was told to, and another start is planned.
    fn open_disk(&mut self, number: usize, level_max: u32) -> Verdict<Option<Storage<MemoryDisk>>> {
        let machine = &mut self.machines[number];
        (self.faults.read_errors).strike(number, &machine.disk, &mut self.agenda.random);
        let opened =
            worldkeep_parts::open_storage(machine.disk.clone(), self.scenario.log, level_max);
        machine.disk.heal_reads();
        match opened {
            Ok(storage) => {
                let found = &storage.recovered;
                let checkpoint = found
                    .checkpoint
                    .as_ref()
                    .map(|checkpoint| checkpoint.position);
                self.agenda.trace(format_args!(
                    "m{number} finds {:?} to {:?}, checkpoint {checkpoint:?}, {:?}",
                    found.base,
                    found.last(),
                    found.damage
                ));
                self.agenda
                    .tally
                    .add_many("torn tails trimmed", (found.torn_bytes > 0).into());
                self.agenda
                    .tally
                    .add_many("damaged disks noticed", (!found.damage.is_empty()).into());
                if !found.damage.is_empty() && !self.faults.was_damaged(number) {
                    broken!(
                        Durable,
                        "machine {number} lost data on a healthy disk: {:?}",
                        found.damage
                    );
                }
                self.oracle.syncs.recovered(number, found);
                return Ok(Some(storage));
            }
            Err(_) if machine.disk.is_failing() => self.meet_doom(number),
            Err(_) if machine.disk_is_limited => self
                .agenda
                .after(millis(200), Event::Machine(number, MachineEvent::Start)),
            Err(error) => check!(
                NoCrash,
                self.is_turned_away(number, level_max, &error.to_string()),
                "machine {number} cannot open its disk: {error}"
            ),
        }
        Ok(None)
    }

    pub fn meet_doom(&mut self, machine: usize) {
        if let Some((death, down_for)) = self.machines[machine].doom {
            self.stop(machine, death, down_for);
        }
    }

    pub fn stop(&mut self, number: usize, death: Death, down_for: Duration) {
        self.agenda
            .trace(format_args!("m{number} stops: {death:?}, for {down_for:?}"));
        self.faults.last_began = self.agenda.now;
        self.drop_links(number, death);
        self.drop_connections(number, death);
        let machine = &mut self.machines[number];
        (machine.process, machine.doom) = (None, None);
        // Otherwise the process died just before its sync, and the kernel still means to write.
        if machine.disk.is_failing() && self.agenda.one_in(2) && machine.disk.give_up_failed_sync()
        {
            self.agenda.tally.add("writes given up by a failed sync");
        }
        machine.disk.stop_failing();
        if death == Death::PowerCut {
            machine.has_power = false;
            machine.disk.cut_power(self.agenda.random.u64(..));
        }
        self.agenda
            .after(down_for, Event::Machine(number, MachineEvent::Start));
    }
}
