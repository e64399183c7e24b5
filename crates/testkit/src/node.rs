//! One node that is a whole cluster.
//!
//! It has two clocks. The writer's is the game's, and stands still or leaps as the test says. The
//! sessions' creeps on with each turn, so a leap of a month times no connection out.

use crate::Options;
use crate::tokens::Names;
use std::sync::Arc;
use std::time::Duration;
use worldkeep_logic::{CompileError, Compiler, LogLine, Logic, NativeCompiler};
use worldkeep_schema::{Clock, Codec, Moment, Timestamp, WorldId, format_level_max};
use worldkeep_sessions::{
    BatchRouter, CommittedOutput, CommittedState, Config, ConnectionGroup, GroupOutput, Sockets,
    ViewsConfig,
};
use worldkeep_state::{Input, World};
use worldkeep_writer::{Attempt, AttemptResult, Effect, Writer, WriterConfig};

const BOOT: u64 = 1;
const TERM: u64 = 1;
const TURN: Duration = Duration::from_millis(1);

pub(crate) struct Node {
    writer: Writer,
    committed: CommittedState,
    router: BatchRouter,
    pub group: ConnectionGroup,
    pub compiler: NativeCompiler,
    pub log: Vec<LogLine>,
    /// At HTTP requests, until the test ends them.
    pub attempts: Vec<Attempt>,
    pub game: Clock,
    pub network: Moment,
    writer_wake: Option<Moment>,
}

impl Node {
    pub fn new(options: Options) -> Node {
        let game = Clock {
            now: Moment(0),
            wall: options.start,
        };
        let mut writer = Writer::new(WriterConfig {
            seed: options.seed,
            stopwatch: None,
            ..WriterConfig::default()
        });
        writer.lead(game, TERM);
        // A new world has the program's highest level.
        let raise = Input::RaiseFormatLevel(format_level_max());
        writer.inputs(game, raise.to_bytes().into());
        let sessions = Config {
            hold_max: Duration::ZERO,
            ..Config::default()
        };
        let views = ViewsConfig {
            paced: false,
            ..ViewsConfig::default()
        };
        let mut committed = CommittedState::new(sessions.clone(), views, BOOT);
        committed.load(WorldId::default(), World::new());
        committed.set_serving(true);
        Node {
            writer,
            committed,
            router: BatchRouter::default(),
            group: ConnectionGroup::new(0, sessions, Arc::new(Names)),
            compiler: NativeCompiler::with_backtraces(),
            log: Vec::new(),
            attempts: Vec::new(),
            game,
            network: Moment(0),
            writer_wake: None,
        }
    }

    pub fn world(&self) -> &World {
        self.committed.world().expect("it was loaded at the start")
    }

    /// How often work with no caller has panicked, and how much has failed for good. A pass that
    /// returned an error is only among the latter.
    pub fn timer_failures(&self) -> [u64; 2] {
        let panics = self.writer.timer_errors().iter().map(|it| it.failed).sum();
        [panics, self.writer.stats().runs_given_up]
    }

    /// Runs each part once, and returns whether any had work.
    pub fn turn(&mut self, sockets: &mut impl Sockets) -> bool {
        self.network = self.network + TURN;
        let mut from_group = GroupOutput::default();
        self.group.poll(self.network, &mut from_group);
        let mut busy = !from_group.inputs.is_empty() || !from_group.to_committed.is_empty();
        for inputs in from_group.inputs {
            self.writer.inputs(self.game, inputs);
        }
        for message in from_group.to_committed {
            self.committed.handle(self.network, message);
        }
        busy |= self.run_writer();

        let mut from_committed = CommittedOutput::default();
        let wake = self.committed.poll(self.network, &mut from_committed);
        busy |= wake.is_some_and(|wake| wake <= self.network);
        if let Some(inputs) = from_committed.inputs {
            self.writer.inputs(self.game, inputs);
            busy = true;
        }
        if let Some(delta_batch) = from_committed.delta_batch {
            let delta_batch = self.router.finish(delta_batch);
            self.group.add_delta_batch(self.network, &delta_batch);
            busy = true;
        }
        self.group.flush(self.network, sockets);
        busy
    }

    fn run_writer(&mut self) -> bool {
        self.writer_wake = self.writer.poll(self.game);
        let mut busy = self.writer_wake.is_some_and(|wake| wake <= self.game.now);
        while let Some(effect) = self.writer.next_effect() {
            busy = true;
            match effect {
                Effect::Propose { term, batch } => {
                    self.writer
                        .durable(&batch, term)
                        .expect("the writer's own batch");
                    self.committed
                        .apply(&batch)
                        .expect("the writer's batch replays");
                }
                Effect::Compile(module) => {
                    let logic = self.compile(module.bytes());
                    self.writer.compiled(module.digest(), logic);
                }
                Effect::Log(line) => {
                    // The test harness shows this if the test fails.
                    eprintln!(
                        "[{:?} {}] {}{}",
                        line.level, line.source, line.text, line.backtrace
                    );
                    self.log.push(line);
                }
            }
        }
        (self.attempts).extend(std::iter::from_fn(|| self.writer.next_attempt()));
        busy
    }

    pub fn end_attempt(&mut self, position: usize, result: AttemptResult) {
        (self.writer).end_attempt(self.attempts.remove(position).id, result);
    }

    fn compile(&self, module: &[u8]) -> Result<Box<dyn Logic>, CompileError> {
        #[cfg(feature = "wasm")]
        if module.starts_with(b"\0asm") {
            return crate::wasm::COMPILER.compile(module);
        }
        self.compiler.compile(module)
    }

    /// When the game's clock must next stop. The writer's own wake-ups include its sweeps of
    /// sessions, twice a second, which matter only while one is `lingering`.
    pub fn next_stop(&mut self, lingering: bool) -> Option<Timestamp> {
        let sweep = self.writer_wake.filter(|_| lingering);
        let sweep = sweep.map(|wake| self.game.wall + wake.since(self.game.now));
        let step = self.world().runs().next().map(|run| run.at);
        let stops = [
            sweep,
            step,
            self.writer.next_firing(),
            self.writer.next_attempt_due(),
        ];
        stops.into_iter().flatten().min()
    }

    pub fn set_time(&mut self, time: Timestamp) {
        let passed = time.since(self.game.wall);
        self.game = Clock {
            now: self.game.now + passed,
            wall: self.game.wall + passed,
        };
        let alive = Input::Alive { node_boot: BOOT };
        self.writer.inputs(self.game, alive.to_bytes().into());
    }
}
