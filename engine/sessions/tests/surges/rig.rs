//! A writer, committed state, a connection group and the Rust client, in simulated time.

use crate::game::{self, SPENT};
use crate::way::{Batch, Part, Speed};
use bytes::Bytes;
use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use worldkeep_client::{Client, CloseReason, Effect as ClientEffect, Event, Finished};
use worldkeep_logic::{Compiler, NativeCompiler, native_module};
use worldkeep_protocol::ServerMessage;
use worldkeep_protocol::ops::{Item, read_item};
use worldkeep_protocol::packed::{Room, Unpacker};
use worldkeep_schema::{Clock, Identity, Moment, Principal, Reader, Timestamp, WorldId};
use worldkeep_sessions::{
    Authenticator, CommittedOutput, CommittedState, Config, ConnectionGroup, ConnectionSlot,
    GroupOutput, Sent, SignedIn, Sockets, ViewsConfig,
};
use worldkeep_state::World;
use worldkeep_writer::{Effect, Writer, WriterConfig};

pub const STEP: Duration = Duration::from_millis(1);
const REPORT_PERIOD_MICROS: u64 = 10_000;
const TERM: u64 = 1;

thread_local! {
    /// What the writer takes between two looks at its stopwatch, as to read an input or to refuse it.
    pub static LAP: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub struct Rig {
    pub now: Moment,
    /// By connection. The first is the administrator.
    pub clients: Vec<Client>,
    pub finished: Vec<(usize, Finished)>,
    /// Which clients ignore the limit on their calls.
    ignores_limit: fn(usize) -> bool,
    /// By connection, for those clients, which get plain frames.
    unpackers: Vec<Unpacker>,
    room: Room,
    writer: Writer,
    writer_free_at: Moment,
    /// Until then the primary's process does not run, and its inputs wait here.
    pub primary_stands_until: Moment,
    inputs: Vec<Bytes>,
    committed: CommittedState,
    router: worldkeep_sessions::BatchRouter,
    group: ConnectionGroup,
    pub disk: Part,
    pub feed: Part,
    views: Part,
    distance: Duration,
    /// Nodes go by the shortest round trip of the last 10 s: this one, until then.
    earlier_distance: (Duration, Moment),
    proposed: u64,
    applied: u64,
    reports: VecDeque<(Moment, u64)>,
}

struct Frames(Vec<(ConnectionSlot, Vec<u8>)>);

impl Sockets for Frames {
    fn send(&mut self, connection: ConnectionSlot, frame: &[u8]) -> Sent {
        self.0.push((connection, frame.to_vec()));
        Sent::Done
    }

    fn close(&mut self, connection: ConnectionSlot) {
        panic!("{connection:?} was dropped");
    }
}

struct Positions;

impl Authenticator for Positions {
    fn sign_in(&self, token: &str, _: Timestamp) -> Result<SignedIn, CloseReason> {
        let position: u128 = token.parse().unwrap();
        let (identity, admin) = (Identity(position.to_le_bytes()), position == 0);
        Ok(SignedIn {
            principal: Principal { identity, admin },
            new_token: None,
            grant: None,
            claims: Vec::new(),
        })
    }
}

fn clock_at(now: Moment) -> Clock {
    let wall = Timestamp(now.0 as i64);
    Clock { now, wall }
}

fn noting(position: usize, all: &mut Vec<(usize, Finished)>) -> impl FnMut(&mut Client, Event<'_>) {
    move |_, event| match event {
        Event::Finished(call) => all.push((position, call.clone())),
        Event::Disconnected { reason, .. } => panic!("player {position} left: {reason}"),
        _ => {}
    }
}

/// Nobody here watches rows, so every item can be read without a schema.
fn without_limits(frame: &[u8]) -> Vec<u8> {
    let mut reader = Reader::new(frame);
    reader.varint().unwrap();
    let mut kept = reader.read_since(frame).to_vec();
    while !reader.is_empty() {
        let start = reader.rest();
        let item = read_item(&mut reader).unwrap();
        if !matches!(item, Item::Message(it) if matches!(*it, ServerMessage::CallLimit(_))) {
            kept.extend(reader.read_since(start));
        }
    }
    kept
}

impl Rig {
    pub fn new(
        players: usize,
        [disk, feed, views]: [Speed; 3],
        ignores_limit: fn(usize) -> bool,
    ) -> Self {
        let client = |position: usize| {
            let mut config = worldkeep_client::Config::new(["node"]).token(position.to_string());
            config.seed = Some(position as u64);
            Client::new(config)
        };
        let mut rig = Rig {
            now: Moment(0),
            clients: (0..=players).map(client).collect(),
            finished: Vec::new(),
            ignores_limit,
            unpackers: (0..=players).map(|_| Unpacker::default()).collect(),
            room: Room::default(),
            writer: Writer::new(WriterConfig {
                stopwatch: Some(|| {
                    SPENT.set(SPENT.get() + LAP.get());
                    SPENT.get()
                }),
                cpu_clock: None,
                ..WriterConfig::default()
            }),
            writer_free_at: Moment(0),
            primary_stands_until: Moment(0),
            inputs: Vec::new(),
            router: Default::default(),
            committed: CommittedState::new(Config::default(), ViewsConfig::default(), 1),
            group: ConnectionGroup::new(0, Config::default(), Arc::new(Positions)),
            disk: Part::new(disk),
            feed: Part::new(feed),
            views: Part::new(views),
            distance: feed.delay,
            earlier_distance: (feed.delay, Moment(0)),
            proposed: 0,
            applied: 0,
            reports: VecDeque::new(),
        };
        rig.committed.load(WorldId::default(), World::new());
        rig.committed.set_serving(true);
        rig.writer.lead(clock_at(rig.now), TERM);
        let publish = worldkeep_client::Publish {
            module: native_module(&game::MODULE).to_vec(),
            allow_data_loss: false,
            dry_run: false,
        };
        rig.clients[0].publish(publish).unwrap();
        while rig.finished.is_empty() || !rig.clients.iter().all(Client::is_synced) {
            rig.step();
        }
        rig.finished.clear();
        rig
    }

    /// From now on each sync takes so long, and so do the feed and the way back.
    pub fn lengthen(&mut self, [sync, distance]: [Duration; 2]) {
        self.disk.speed.per_round = sync;
        self.earlier_distance = (self.distance, self.now + Duration::from_secs(10));
        (self.feed.speed.delay, self.distance) = (distance, distance);
    }

    pub fn commits(&self) -> u64 {
        self.committed.world().unwrap().offset().0
    }

    pub fn step(&mut self) {
        let now = self.now;
        self.run_clients();
        let (mut from_group, mut from_committed) =
            (GroupOutput::default(), CommittedOutput::default());
        self.group.poll(now, &mut from_group);
        (from_group.to_committed.into_iter())
            .for_each(|message| self.committed.handle(now, message));
        self.inputs.extend(from_group.inputs);

        let primary_runs = now >= self.primary_stands_until;
        let durable = match primary_runs {
            true => self.run_primary(),
            false => Vec::new(),
        };
        for batch in self.views.run(now, STEP, self.feed.run(now, STEP, durable)) {
            self.committed.apply(&batch.records).unwrap();
            self.applied = batch.index;
        }
        if now.0.is_multiple_of(REPORT_PERIOD_MICROS) {
            self.reports.push_back((now + self.distance, self.applied));
        }
        while let Some((_, index)) = (self.reports).pop_front_if(|it| primary_runs && it.0 <= now) {
            let (earlier, until) = self.earlier_distance;
            let measured = if now < until { earlier } else { self.distance };
            self.writer.applied_at(now, index, 2 * measured);
        }

        self.committed.poll(now, &mut from_committed);
        if let Some(inputs) = from_committed.inputs {
            self.writer.inputs(clock_at(now), inputs);
        }
        if let Some(delta_batch) = from_committed.delta_batch {
            self.group
                .add_delta_batch(now, &self.router.finish(delta_batch));
        }
        let mut frames = Frames(Vec::new());
        while {
            let before = frames.0.len();
            self.group.flush(now, &mut frames);
            frames.0.len() > before
        } {}
        for (ConnectionSlot(slot), mut frame) in frames.0 {
            if (self.ignores_limit)(slot as usize) {
                let plain = self.unpackers[slot as usize].unpack(&frame, &mut self.room);
                frame = without_limits(plain.unwrap());
            }
            let mut handler = noting(slot as usize, &mut self.finished);
            self.clients[slot as usize].received(now, &frame, &mut handler);
        }
        self.now = now + STEP;
    }

    fn run_clients(&mut self) {
        for (position, client) in self.clients.iter_mut().enumerate() {
            let connection = ConnectionSlot(position as u32);
            while let Some(effect) =
                client.poll(self.now, &mut noting(position, &mut self.finished))
            {
                match effect {
                    ClientEffect::Connect { .. } => {
                        assert_eq!(self.group.connected(self.now), connection);
                        client.connected(self.now);
                    }
                    ClientEffect::Send(bytes) => {
                        self.group.received(clock_at(self.now), connection, &bytes)
                    }
                    ClientEffect::Disconnect => unreachable!("the handler has panicked"),
                }
            }
        }
    }

    /// Returns the batches that have become durable.
    fn run_primary(&mut self) -> Vec<Batch> {
        for inputs in self.inputs.drain(..) {
            self.writer.inputs(clock_at(self.now), inputs);
        }
        let proposed = self.run_writer();
        let durable = self.disk.run(self.now, STEP, proposed);
        for batch in &durable {
            self.writer.durable(&batch.records, TERM).unwrap();
            self.writer.durable_at(self.now, batch.index);
        }
        durable
    }

    fn run_writer(&mut self) -> Vec<Batch> {
        let mut batches = Vec::new();
        let mut has_work = true;
        while has_work && self.writer_free_at < self.now + STEP {
            let (start, spent) = (self.writer_free_at.max(self.now), SPENT.get());
            let before = self.writer.stats().committed;
            has_work = (self.writer.poll(clock_at(start))).is_some_and(|wake| wake <= start);
            self.writer_free_at = start + (SPENT.get() - spent);
            let mut commits = (self.writer.stats().committed - before) as u32;
            while let Some(effect) = self.writer.next_effect() {
                match effect {
                    Effect::Propose { batch, .. } => {
                        self.proposed += 1;
                        batches.push(Batch {
                            index: self.proposed,
                            records: batch,
                            commits: std::mem::take(&mut commits),
                        });
                    }
                    Effect::Compile(module) => {
                        let logic = NativeCompiler::new()
                            .with(&game::MODULE)
                            .compile(module.bytes());
                        (self.writer).compiled(module.digest(), logic);
                    }
                    Effect::Log(_) => {}
                }
            }
        }
        batches
    }
}
