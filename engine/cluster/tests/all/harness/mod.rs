//! A seeded cluster of real replicas and real logs, on simulated time, links and disks.

mod app;
mod errors;
mod faults;
mod load;
mod network;
mod process;
mod ration;
mod referee;
mod rhythm;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use worldkeep_cluster::{
    Command, CommandError, Config, Event, Fatal, Lane, Member, Peer, Place, Replica, Status,
    Tuning, VoterId, Watermark,
};
use worldkeep_log::{Checks, Job, MemoryDisk, Position, Storage};
use worldkeep_schema::{FIRST_FORMAT_LEVEL, Moment, WorldId};

pub use self::errors::errors_logged_during;
pub use app::State;
use network::Network;
use process::Process;
pub use ration::Ration;
pub use referee::Referee;
pub use rhythm::Rhythm;

/// A voter's id, that plus [`TWIN`] for a second machine with the same id, or an edge's number from [`FIRST_EDGE`].
pub type Name = u32;
/// The sender, the receiver and the message.
pub type Sent = (Peer, Name, Bytes);
pub const TWIN: Name = 100;
pub const FIRST_EDGE: Name = 1000;
pub const WORLD: WorldId = WorldId([1; 16]);

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub fn member(name: Name) -> Member {
    Member {
        id: VoterId(name % TWIN),
        address: format!("voter-{name}"),
    }
}

/// A message that comes late or twice, from a process that its receiver has dialled.
pub fn echo(from: Peer, message: Bytes) -> Event {
    Event::Message {
        from,
        is_dialled: true,
        message,
    }
}

/// Sizes so small that a short run splits batches, reads from disk and prunes.
pub fn tiny() -> Tuning {
    Tuning {
        entry_bytes_max: 512,
        tail_bytes: 8 << 10,
        window_bytes: 8 << 10,
        checkpoint_log_bytes: 32 << 10,
        voter_fanout: 2,
        fanout: 2,
        ..Tuning::default()
    }
}

pub struct Cluster {
    pub now: Moment,
    pub rng: fastrand::Rng,
    pub network: Network,
    pub referee: Referee,
    /// For worlds that may run beside the first. A node of any other world goes by [`Self::referee`].
    pub referees: BTreeMap<WorldId, Referee>,
    /// What a starting node's configuration lists.
    pub voters: Vec<Name>,
    pub spare: Option<Name>,
    pub copies: Vec<Name>,
    /// From submitting each input to seeing its record on the same node.
    pub latencies: Vec<Duration>,
    tap: Option<Vec<Sent>>,
    pub tuning: Tuning,
    machines: BTreeMap<Name, Machine>,
    names: BTreeMap<Peer, Name>,
    agenda: BTreeMap<(Moment, u64), (Name, Option<u64>, Happening)>,
    serial: u64,
    pub replies: BTreeMap<u64, Result<(), CommandError>>,
}

#[derive(Default)]
pub struct Machine {
    pub disk: MemoryDisk,
    pub disk_latency: Duration,
    pub disk_ration: Option<Ration>,
    pub wall_skew_micros: i64,
    /// By default, a zone of its own.
    pub place: Option<Place>,
    /// How many format levels its program knows beyond the first.
    pub releases_ahead: u32,
    pub disk_stalled_until: Moment,
    /// The same for reads of a checkpoint alone.
    pub chunks_stalled_until: Moment,
    /// The same for the background lane alone.
    pub background_stalled_until: Moment,
    pub app_stalled_until: Moment,
    paused_until: Moment,
    /// When the pause began that the replica has yet to be told of.
    paused_at: Option<Moment>,
    /// And when it next stands still.
    starved: Option<(Rhythm, Moment)>,
    /// No configuration has its address, so it has only the links that it dials.
    pub is_unlisted: bool,
    /// Whether the test expects a fatal effect here.
    pub may_stop: bool,
    /// Whether its process starts again when it asks to, as on Unix.
    pub can_restart: bool,
    pub fatal: Option<Fatal>,
    process: Option<Process>,
}

enum Happening {
    Event(Event),
    Applied(Watermark, usize),
    DiskWork(worldkeep_log::Lane, Vec<Job>),
    Wake,
}

impl Cluster {
    /// Three voters with empty disks.
    pub fn unfounded(seed: u64, tuning: Tuning) -> Self {
        let shift: u64 = std::env::var("CLUSTER_SEED_SHIFT").map_or(0, |it| it.parse().unwrap());
        let seed = seed.wrapping_add(shift);
        let mut cluster = Self {
            now: Moment::default(),
            rng: fastrand::Rng::with_seed(seed),
            network: Network::default(),
            referee: Referee::default(),
            referees: BTreeMap::new(),
            voters: vec![1, 2, 3],
            spare: None,
            copies: Vec::new(),
            latencies: Vec::new(),
            tap: None,
            tuning,
            machines: BTreeMap::new(),
            names: BTreeMap::new(),
            agenda: BTreeMap::new(),
            serial: 0,
            replies: BTreeMap::new(),
        };
        (1..=3).for_each(|voter| cluster.start(voter));
        cluster
    }

    /// Three voters and some edges, all serving.
    pub fn new(seed: u64, tuning: Tuning, edges: u32) -> Self {
        let mut cluster = Self::unfounded(seed, tuning);
        cluster.found();
        (0..edges).for_each(|edge| cluster.start(FIRST_EDGE + edge));
        cluster.settle();
        cluster
    }

    pub fn found(&mut self) {
        let founder = self.rng.u32(1..=3);
        self.command(
            founder,
            Command::Found {
                world: WORLD,
                image: State::default().image(),
            },
        )
        .unwrap();
    }

    pub fn machine(&mut self, name: Name) -> &mut Machine {
        self.machines.entry(name).or_insert_with(|| Machine {
            disk_latency: ms(1),
            ..Machine::default()
        })
    }

    pub fn process(&mut self, name: Name) -> &mut Process {
        self.machine(name)
            .process
            .as_mut()
            .expect("the node is down")
    }

    /// That of the world which this node is in.
    pub fn referee_of(&mut self, name: Name) -> &mut Referee {
        let world = (!self.referees.is_empty()).then(|| self.running(name)?.replica.status().world);
        let own = world.flatten().and_then(|it| self.referees.get_mut(&it));
        own.unwrap_or(&mut self.referee)
    }

    /// A copy that joins a promoted world brings what it has synced.
    fn note_synced(&mut self, name: Name, entry: Position) {
        for referee in self.referees.values_mut().chain([&mut self.referee]) {
            referee.synced(name % TWIN, entry);
        }
    }

    fn running(&self, name: Name) -> Option<&Process> {
        self.machines.get(&name)?.process.as_ref()
    }

    pub fn is_up(&self, name: Name) -> bool {
        self.running(name).is_some()
    }

    pub fn is_serving(&self, name: Name) -> bool {
        self.running(name)
            .is_some_and(|process| process.app.serving)
    }

    pub fn up(&self) -> Vec<Name> {
        self.machines
            .keys()
            .copied()
            .filter(|name| self.is_up(*name))
            .collect()
    }

    pub fn edges(&self) -> Vec<Name> {
        self.up()
            .into_iter()
            .filter(|name| *name >= FIRST_EDGE)
            .collect()
    }

    pub fn status(&self, name: Name) -> Status {
        self.running(name)
            .expect("the node is down")
            .replica
            .status()
    }

    /// The node that feeds an edge.
    pub fn source(&self, edge: Name) -> Option<Name> {
        self.status(edge).source.map(|peer| self.names[&peer])
    }

    /// The voter whose writer runs in the highest term.
    pub fn leader(&self) -> Option<Name> {
        let terms = self
            .machines
            .keys()
            .filter_map(|name| Some((self.running(*name)?.app.leading?.0, *name)));
        terms.max().map(|(_, name)| name)
    }

    /// The primary, then the two others.
    pub fn roles(&self) -> [Name; 3] {
        let mut voters = self.voters.clone();
        voters.sort_by_key(|voter| *voter != self.leader().expect("there is no primary"));
        voters.try_into().unwrap()
    }

    pub fn start(&mut self, name: Name) {
        assert!(!self.is_up(name));
        let boot = self.rng.u64(..);
        let config = Config {
            boot,
            voters: self.voters.iter().copied().map(member).collect(),
            spare: self.spare.map(member),
            copies: self.copies.iter().copied().map(member).collect(),
            place: self.machine(name).place.clone().unwrap_or(Place {
                region: None,
                zone: Some(format!("zone-{name}")),
            }),
            format_level_max: FIRST_FORMAT_LEVEL + self.machine(name).releases_ahead,
            tuning: self.tuning.clone(),
        };
        let process = if name >= FIRST_EDGE {
            Process::new(
                boot,
                Replica::edge(config, Some(format!("edge-{name}"))).unwrap(),
                None,
            )
        } else {
            let segment_bytes_max = self.tuning.checkpoint_log_bytes.min(4 << 20) / 2;
            let sizes = worldkeep_log::Config {
                segment_bytes_min: 4 << 10,
                segment_bytes_max,
                free_bytes_min: 64 << 10,
            };
            let checks = Checks {
                world_of_log: worldkeep_cluster::world_of_log,
                world_of_checkpoint: worldkeep_cluster::world_of_checkpoint,
                commit_of_log: worldkeep_cluster::commit_of_log,
                ..Checks::default()
            };
            let Storage {
                log,
                background,
                recovered,
            } = Storage::open_checked(self.machine(name).disk.clone(), sizes, checks).unwrap();
            // Opening syncs whatever survived, even if the last run never heard that it had.
            for entry in recovered.entries.iter() {
                self.note_synced(name, entry);
            }
            let replica = Replica::voter(VoterId(name % TWIN), config, recovered).unwrap();
            Process::new(boot, replica, Some((log, background)))
        };
        let id = process.replica.id();
        self.names.insert(id, name);
        self.machine(name).process = Some(process);
        self.process(name).records_at_start = self.referee_of(name).records();
        self.advance(name);
        for other in self.up() {
            if self.process(other).dials.contains_key(&id) {
                self.hint_link(other, id, Event::LinkUp);
            }
        }
    }

    /// The machines that run as `peer`, where one of the two has dialled the other.
    fn linked(&self, name: Name, peer: Peer) -> Vec<Name> {
        let is_listed = |name: Name| !self.machines[&name].is_unlisted;
        let is_linked = |other: &Name| {
            let both = self.running(name).zip(self.running(*other));
            both.is_some_and(|(here, there)| {
                there.replica.id() == peer
                    && (here.dials.contains_key(&peer) && is_listed(*other)
                        || there.dials.contains_key(&here.replica.id()) && is_listed(name))
            })
        };
        let candidates = match peer {
            Peer::Voter(VoterId(id)) => [Some(id), Some(id + TWIN)],
            Peer::Edge(_) => [self.names.get(&peer).copied(), None],
        };
        candidates.into_iter().flatten().filter(is_linked).collect()
    }

    fn hint_link(&mut self, name: Name, peer: Peer, hint: fn(Peer) -> Event) {
        for other in self.linked(name, peer) {
            if self.network.cuts.contains(&(name, other)) {
                continue;
            }
            let (id, at) = (self.process(name).replica.id(), self.now + ms(1));
            self.schedule(at, name, Happening::Event(hint(peer)));
            self.schedule(at, other, Happening::Event(hint(id)));
        }
    }

    fn send(&mut self, name: Name, to: Peer, lane: Lane, message: Bytes) {
        for other in self.linked(name, to) {
            self.send_to_machine(name, other, lane, message.clone());
        }
    }

    fn send_to_machine(&mut self, name: Name, other: Name, lane: Lane, message: Bytes) {
        let from = self.process(name).replica.id();
        if let Some(tap) = &mut self.tap {
            tap.push((from, other, message.clone()));
        }
        // A message on its way may reach a later run of a voter.
        let boot = (other >= FIRST_EDGE).then_some(self.process(other).boot);
        let is_dialled = self.process(other).dials.get(&from) == Some(&member(name).address);
        let path = (name, other, lane);
        let delivery = (self.network).deliver(&mut self.rng, self.now, path, message.len());
        let parts = (delivery.parts.into_iter()).map(|at| (at, Event::Arriving(from)));
        let copies = delivery.copies.into_iter().map(|at| {
            let message = message.clone();
            (
                at,
                Event::Message {
                    from,
                    is_dialled,
                    message,
                },
            )
        });
        for (at, event) in parts.chain(copies) {
            self.serial += 1;
            self.agenda
                .insert((at, self.serial), (other, boot, Happening::Event(event)));
        }
    }

    fn schedule(&mut self, at: Moment, name: Name, happening: Happening) {
        self.serial += 1;
        let boot = self.process(name).boot;
        self.agenda
            .insert((at, self.serial), (name, Some(boot), happening));
    }

    pub fn inject(&mut self, name: Name, event: Event) {
        self.schedule(self.now, name, Happening::Event(event));
    }

    /// Returns every message that is sent during `action`, whether or not it arrives.
    pub fn record(&mut self, action: impl FnOnce(&mut Self)) -> Vec<Sent> {
        self.tap = Some(Vec::new());
        action(self);
        self.tap.take().unwrap()
    }

    /// How long until the last message that is on its way arrives.
    pub fn backlog(&self) -> Duration {
        let is_message =
            |happening: &Happening| matches!(happening, Happening::Event(Event::Message { .. }));
        let last = (self.agenda.iter()).rfind(|(_, (.., happening))| is_message(happening));
        last.map_or(Duration::ZERO, |((at, _), _)| at.since(self.now))
    }

    /// Delivers again those of the messages that were for `name`.
    pub fn replay(&mut self, sent: &[Sent], name: Name) {
        for (from, _, message) in sent.iter().filter(|(_, to, _)| *to == name).cloned() {
            self.inject(name, echo(from, message));
        }
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(next) = self.agenda.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, serial), (name, boot, happening)) = next.remove_entry();
            self.now = at;
            self.keep_rhythm(name);
            let resumes = self.machine(name).paused_until;
            if at < resumes {
                self.agenda
                    .insert((resumes, serial), (name, boot, happening));
            } else if self
                .running(name)
                .is_some_and(|process| boot.is_none_or(|boot| boot == process.boot))
            {
                self.happen(name, happening);
            }
        }
        self.now = end;
    }

    /// Runs until `condition` holds, and returns how long that took.
    #[track_caller]
    pub fn run_until(
        &mut self,
        limit: Duration,
        what: &str,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Duration {
        let start = self.now;
        while !condition(self) {
            if self.now.since(start) > limit {
                let statuses: String = self
                    .up()
                    .iter()
                    .take(9)
                    .map(|name| format!("\n{name}: {:?}", self.status(*name)))
                    .collect();
                panic!("not within {limit:?}: {what}{statuses}");
            }
            self.run(ms(1));
        }
        self.now.since(start)
    }

    #[track_caller]
    pub fn command(&mut self, name: Name, command: Command) -> Result<(), CommandError> {
        self.serial += 1;
        let token = self.serial;
        self.inject(name, Event::Command { token, command });
        self.run_until(ms(20_000), "a reply", |cluster| {
            cluster.replies.contains_key(&token)
        });
        self.replies.remove(&token).unwrap()
    }
}
