//! Two writers and a committed world, joined by a log whose progress the test decides.

use crate::games::{first, second, third};
use crate::statics::Counting;
use bytes::Bytes;
use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;
use std::time::Duration;
use worldkeep_logic::{Compiler, NativeCompiler, WasmCompiler, native_module};
use worldkeep_protocol::{Action, CloseReason, Publish};
use worldkeep_schema::{
    Clock, Codec, Identity, Moment, Outcome, Reader, RequestId, StreamId, Timestamp,
};
use worldkeep_state::{Applied, Attachment, Input, Module, Receipt, Seen, World};
use worldkeep_writer::{Effect, Intake, Writer, WriterConfig};

pub const NODE: u64 = 1;
pub const ADMIN: u16 = 255;

static WASM: LazyLock<WasmCompiler> = LazyLock::new(|| WasmCompiler::new().unwrap());

thread_local!(static SPENT: Cell<Duration> = const { Cell::new(Duration::ZERO) });
thread_local!(static STARVED: Cell<Duration> = const { Cell::new(Duration::ZERO) });
thread_local! {
    /// What the first game's hooks take.
    pub static HOOK_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Time passes in a poll only when the game says so.
pub fn spend(time: Duration) {
    SPENT.set(SPENT.get() + time);
}

/// Time in which the writer's thread has no processor.
pub fn starve(time: Duration) {
    spend(time);
    STARVED.set(STARVED.get() + time);
}

pub fn cpu_time() -> Duration {
    SPENT.get() - STARVED.get()
}

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const SERVICE: u16 = u16::MAX;

pub fn identity(player: u16) -> Identity {
    let identity = Identity(u128::from(player).to_le_bytes());
    match player {
        SERVICE => identity.into_service(),
        _ => identity,
    }
}

/// The games here have no shipped clients, so it consents to stopping those.
pub fn publish(module: &worldkeep_module::Module) -> Publish {
    let names = "item note put remove say work work_forever be_starved kick offer".split(' ');
    Publish {
        consent: names.map(|name| format!("clients:{name}")).collect(),
        ..Publish::new(native_module(module))
    }
}

#[derive(Clone, Debug)]
pub struct Client {
    pub stream: StreamId,
    pub epoch: u64,
    pub next_sequence: u64,
}

impl Client {
    /// Keeps the latest 100 outcomes.
    pub fn request(&mut self, action: Action) -> (RequestId, Input) {
        let (stream, epoch, sequence) = (self.stream, self.epoch, self.next_sequence);
        self.next_sequence += 1;
        let acknowledged = sequence.saturating_sub(100);
        (
            RequestId { stream, sequence },
            Input::Request {
                stream,
                epoch,
                sequence,
                acknowledged,
                mark: 1,
                weight: 1,
                action,
            },
        )
    }

    pub fn detach(&self, clean: bool) -> Input {
        Input::Detach {
            stream: self.stream,
            epoch: self.epoch,
            clean,
        }
    }
}

pub struct Rig {
    pub clock: Clock,
    intake: Intake,
    pub primary: Writer,
    pub standby: Writer,
    pub committed: World,
    pub outcomes: BTreeMap<RequestId, Outcome>,
    pub receipts: Vec<Receipt>,
    /// All durable records.
    pub log: Vec<u8>,
    /// If it is set, it is raised to what an edge holds after each record.
    pub edge_peak_bytes: Option<usize>,
    pub log_runs: bool,
    pub compiler_runs: bool,
    pub node_lives: bool,
    pub proposed: VecDeque<Bytes>,
    /// By the parity of the term in which each writer leads.
    compiling: [Vec<Module>; 2],
    term: u64,
    connections: u64,
}

impl Rig {
    pub fn without_module(config: WriterConfig) -> Self {
        let config = WriterConfig {
            stopwatch: Some(|| SPENT.get()),
            cpu_clock: Some(cpu_time),
            ..config
        };
        let mut rig = Rig {
            clock: Clock {
                now: Moment(0),
                wall: Timestamp(0),
            },
            intake: Intake::new(&config),
            primary: Writer::new(config.clone()),
            standby: Writer::new(config),
            committed: World::new(),
            outcomes: BTreeMap::new(),
            receipts: Vec::new(),
            log: Vec::new(),
            edge_peak_bytes: None,
            log_runs: true,
            compiler_runs: true,
            node_lives: true,
            proposed: VecDeque::new(),
            compiling: Default::default(),
            term: 1,
            connections: 0,
        };
        rig.primary.lead(rig.clock, rig.term);
        rig
    }

    /// With the first game published, by the client that it returns.
    pub fn with_config(config: WriterConfig) -> (Self, Client) {
        let mut rig = Rig::without_module(config);
        let mut admin = rig.open(ADMIN, false);
        let outcome = rig.ask(&mut admin, Action::Publish(publish(&first::MODULE)));
        assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
        (rig, admin)
    }

    pub fn new() -> (Self, Client) {
        Rig::with_config(WriterConfig::default())
    }

    pub fn send(&mut self, input: &Input) {
        if let Some(catalog) = self.primary.new_catalog() {
            self.intake.set_catalog(catalog);
        }
        self.intake.add(input.to_bytes().into());
        let batch = self.intake.next_batch().unwrap();
        self.primary.take_batch(self.clock, batch);
    }

    pub fn send_and_settle(&mut self, input: &Input) {
        self.send(input);
        self.settle();
    }

    /// Polls once, and returns whether there is more to do at once.
    pub fn poll(&mut self) -> bool {
        let (spent, now) = (SPENT.get(), self.clock.now);
        let mut more = self
            .primary
            .poll(self.clock)
            .is_some_and(|wake| wake <= now);
        self.standby.poll(self.clock);
        self.pass(SPENT.get() - spent);
        let compiler = NativeCompiler::new()
            .with(&first::MODULE)
            .with(&second::MODULE)
            .with(&third::MODULE)
            .with(&worldkeep_bench_mailer::MODULE)
            .with(&crate::claims::game::MODULE)
            .with(&crate::devices::game::MODULE)
            .with(&crate::ended_sessions::game::MODULE)
            .with(&crate::missed_publishes::before_seeding::MODULE)
            .with(&crate::missed_publishes::seeding::MODULE)
            .with(&crate::missed_publishes::indexing::MODULE)
            .with(&crate::missed_publishes::more_indexing::MODULE)
            .with(&crate::intake::open::MODULE)
            .with(&crate::intake::guarded::MODULE)
            .with(&crate::moves::game::MODULE)
            .with(&crate::order::game::MODULE)
            .with(&crate::ticks::game::MODULE)
            .with(&crate::true_time::game::MODULE)
            .with(&crate::outgoing_endings::game::MODULE)
            .with(&crate::waiters::game::MODULE)
            .with(&crate::migrations::reordered::MODULE)
            .with(&crate::migrations::noted::MODULE)
            .with(&crate::memory::game::MODULE)
            .with(&crate::memory::chores::MODULE);
        let modules = (crate::migrations::MODULES.iter()).chain(&crate::near_the_limit::MODULES);
        let compiler = modules.fold(compiler, |all, module| all.with(module));
        for (writer, term) in [
            (&mut self.primary, self.term),
            (&mut self.standby, self.term + 1),
        ] {
            let compiling = &mut self.compiling[term as usize % 2];
            while let Some(effect) = writer.next_effect() {
                match effect {
                    Effect::Propose { term, batch } if term == self.term => {
                        self.proposed.push_back(batch)
                    }
                    Effect::Propose { .. } => panic!("a proposal from another term"),
                    Effect::Compile(module) => compiling.push(module),
                    Effect::Log(_) => {}
                }
            }
            for module in compiling.extract_if(.., |_| self.compiler_runs) {
                let logic = match module.bytes() {
                    bytes if bytes.starts_with(b"\0asm") => WASM.compile(bytes),
                    bytes => (compiler.compile(bytes)).map(|it| Box::new(Counting(it)) as _),
                };
                writer.compiled(module.digest(), logic);
                more = true;
            }
        }
        if self.log_runs && !self.proposed.is_empty() {
            self.commit(self.proposed.len());
            more = true;
        }
        more
    }

    pub fn settle(&mut self) {
        assert!(
            (0..10_000).any(|_| !self.poll()),
            "the writer never comes to rest"
        );
        assert_eq!(self.standby.world().checksum(), self.committed.checksum());
        if self.proposed.is_empty() {
            assert_eq!(self.primary.world().checksum(), self.committed.checksum());
            assert!(self.primary.durable_checksum().is_some());
        }
    }

    /// Makes the oldest proposals durable, joined in one batch.
    pub fn commit(&mut self, count: usize) {
        let records = self.proposed.drain(..count).collect::<Vec<_>>().concat();
        self.log.extend(&records);
        self.primary.durable(&records, self.term).unwrap();
        self.standby.durable(&records, self.term).unwrap();
        let (mut reader, mut applied) = (Reader::new(&records), Applied::default());
        while !reader.is_empty() {
            self.committed
                .apply_next(&mut reader, &mut applied)
                .unwrap();
            self.edge_peak_bytes =
                (self.edge_peak_bytes).map(|it| it.max(self.committed.edge_bytes()));
            match applied.receipt.take() {
                Some(Receipt::Outcome { request, outcome }) => {
                    assert_eq!(
                        self.outcomes.insert(request, outcome),
                        None,
                        "{request} ended twice"
                    );
                }
                other => self.receipts.extend(other),
            }
        }
        let checksum = self.primary.durable_checksum();
        assert!(checksum.is_none_or(|it| it == self.committed.checksum()));
    }

    /// The standby takes over, and of the proposals that were not durable the first few survive.
    pub fn fail_over(&mut self, survivors: usize) {
        self.primary.follow();
        assert_eq!(self.primary.world().checksum(), self.committed.checksum());
        self.commit(survivors);
        self.proposed.clear();
        std::mem::swap(&mut self.primary, &mut self.standby);
        self.term += 1;
        self.primary.lead(self.clock, self.term);
    }

    /// Moves the clocks without a poll.
    pub fn pass(&mut self, time: Duration) {
        self.clock = Clock {
            now: self.clock.now + time,
            wall: self.clock.wall + time,
        };
    }

    pub fn run_for(&mut self, time: Duration, step: Duration) {
        for _ in 0..time.as_micros() / step.as_micros() {
            self.pass(step);
            if self.node_lives {
                self.send(&Input::Alive { node_boot: NODE });
            }
            self.settle();
        }
    }

    /// Polls without a rest.
    pub fn work_for(&mut self, time: Duration) {
        let end = self.clock.now + time;
        while self.clock.now < end && self.poll() {}
    }

    pub fn run_seconds(&mut self, seconds: u64) {
        self.run_for(Duration::from_secs(seconds), millis(100));
    }

    pub fn open_input(&mut self, player: u16, presence: bool, stream: Option<StreamId>) -> Input {
        self.connections += 1;
        let attachment = Attachment {
            node_boot: NODE,
            connection: self.connections,
        };
        Input::Open {
            attachment,
            identity: identity(player),
            admin: matches!(player, ADMIN | SERVICE),
            presence,
            stream,
            claims: Vec::new(),
            seen: Seen::of(&self.committed, stream)
                .after_idling(self.clock.wall.since(self.committed.time())),
        }
    }

    pub fn try_open(&mut self, input: &Input) -> Result<Client, CloseReason> {
        self.send_and_settle(input);
        // Its hook may have ended other sessions.
        while let [.., before, Receipt::Detached { .. }] = &self.receipts[..] {
            let has_reason = matches!(before, Receipt::OpenRefused { .. });
            (self.receipts).truncate(self.receipts.len() - 1 - usize::from(has_reason));
        }
        match self.receipts.pop() {
            Some(Receipt::Opened {
                stream,
                epoch,
                next_sequence,
                ..
            }) => Ok(Client {
                stream,
                epoch,
                next_sequence,
            }),
            Some(Receipt::OpenRefused { reason, .. }) => Err(reason),
            other => panic!("{other:?} is no answer to an open"),
        }
    }

    pub fn open(&mut self, player: u16, presence: bool) -> Client {
        let input = self.open_input(player, presence, None);
        self.try_open(&input).unwrap()
    }

    pub fn reopen(
        &mut self,
        player: u16,
        presence: bool,
        client: &Client,
    ) -> Result<Client, CloseReason> {
        let input = self.open_input(player, presence, Some(client.stream));
        self.try_open(&input)
    }

    pub fn call(&self, name: &str, arguments: impl Codec) -> Action {
        Action::Call {
            call: self.committed.schema().call_named(name).unwrap().id,
            arguments: arguments.to_bytes(),
        }
    }

    pub fn say(&self, text: &str) -> Action {
        self.call("say", text.to_owned())
    }

    pub fn start(&mut self, client: &mut Client, action: Action) -> RequestId {
        let (request, input) = client.request(action);
        self.send(&input);
        request
    }

    pub fn ask(&mut self, client: &mut Client, action: Action) -> Outcome {
        let request = self.start(client, action);
        self.settle();
        self.outcomes[&request].clone()
    }

    /// The texts of the committed notes, oldest first.
    pub fn notes(&self) -> Vec<String> {
        let table = self
            .committed
            .table(self.committed.schema().table_named("note").unwrap().id)
            .unwrap();
        let notes = table
            .rows()
            .map(|row| <(u64, String)>::decode(&mut Reader::new(row)).unwrap());
        notes.collect::<BTreeMap<_, _>>().into_values().collect()
    }
}
