//! A primary's writer, with a simulated clock and a log that confirms each round in the next.

use anyhow::Result;
use bytes::Bytes;
use std::time::Duration;
use worldkeep_logic::{CompileError, Logic};
use worldkeep_schema::{Call, Clock, Codec, Moment, StreamId, Timestamp};
use worldkeep_state::{CallInput, Input, World};
use worldkeep_writer::{Effect, Inputs, Intake, Stats, Writer, WriterConfig};

pub const NODE_BOOT: u64 = 1;
pub const ROUND: Duration = Duration::from_millis(1);
const TERM: u64 = 1;
/// In 2023, so that times take as many bytes as in a real world, and a real world keeps its own.
const FIRST_TIME: Timestamp = Timestamp(1_700_000_000_000_000);

pub struct Stage {
    intake: Intake,
    writer: Writer,
    clock: Clock,
    logic: Option<Box<dyn Logic>>,
    in_flight: Vec<Bytes>,
    log: Option<Vec<Bytes>>,
}

impl Stage {
    /// `logic` stands for whichever module the writer asks to have compiled.
    pub fn new(world: World, logic: Box<dyn Logic>) -> Self {
        Stage::with_config(world, logic, WriterConfig::default())
    }

    pub fn with_config(world: World, logic: Box<dyn Logic>, config: WriterConfig) -> Self {
        let clock = Clock {
            now: Moment(0),
            wall: world.time().max(FIRST_TIME),
        };
        let (intake, mut writer) = (Intake::new(&config), Writer::new(config));
        writer.restore(world);
        writer.lead(clock, TERM);
        Stage {
            intake,
            writer,
            clock,
            logic: Some(logic),
            in_flight: Vec::new(),
            log: None,
        }
    }

    pub fn world(&self) -> &World {
        self.writer.world()
    }

    pub fn stats(&self) -> Stats {
        self.writer.stats()
    }

    pub fn keep_log(&mut self) {
        self.log = Some(Vec::new());
    }

    pub fn into_log(self) -> Vec<Bytes> {
        self.log.unwrap_or_default()
    }

    /// Runs one round's inputs and timers to their end.
    pub fn play(&mut self, pieces: &[Bytes]) -> Result<()> {
        let batches = self.take_in(pieces);
        self.play_batches(batches)
    }

    /// The intake's share of a round, which another thread does in a node.
    pub fn take_in(&mut self, pieces: &[Bytes]) -> Vec<Inputs> {
        if let Some(catalog) = self.writer.new_catalog() {
            self.intake.set_catalog(catalog);
        }
        let alive = Input::Alive {
            node_boot: NODE_BOOT,
        };
        self.intake.add(alive.to_bytes().into());
        (pieces.iter()).for_each(|piece| self.intake.add(piece.clone()));
        std::iter::from_fn(|| self.intake.next_batch()).collect()
    }

    /// The writer's share.
    pub fn play_batches(&mut self, batches: Vec<Inputs>) -> Result<()> {
        self.pass(ROUND);
        self.deliver(batches)?;
        while self.poll() {}
        // A rehearsal chooses its calls through the indexes.
        if self.log.is_some() {
            self.writer.indexed_world();
        }
        Ok(())
    }

    /// As [`Stage::play`], for a round that writes more than the writer may run ahead by.
    pub fn play_and_confirm(&mut self, piece: Bytes) -> Result<()> {
        let batches = self.take_in(&[piece]);
        self.deliver(batches)?;
        while self.poll() {
            self.confirm()?;
        }
        Ok(())
    }

    /// The world's time does not pass with it, but with the rounds.
    pub fn pass(&mut self, time: Duration) {
        self.clock.now = self.clock.now + time;
    }

    /// Begins a round.
    pub fn deliver(&mut self, batches: Vec<Inputs>) -> Result<()> {
        self.clock.wall = self.clock.wall + ROUND;
        self.confirm()?;
        for batch in batches {
            self.writer.take_batch(self.clock, batch);
        }
        Ok(())
    }

    /// Makes all that was proposed durable.
    pub fn confirm(&mut self) -> Result<()> {
        let mut batches = self.in_flight.drain(..);
        Ok(batches.try_for_each(|batch| self.writer.durable(&batch, TERM))?)
    }

    /// Runs one slice, and returns whether there is more to do.
    pub fn poll(&mut self) -> bool {
        let mut more = self.writer.poll(self.clock) == Some(self.clock.now);
        while let Some(effect) = self.writer.next_effect() {
            match effect {
                Effect::Propose { batch, .. } => {
                    self.log.iter_mut().for_each(|log| log.push(batch.clone()));
                    self.in_flight.push(batch);
                }
                Effect::Compile(module) => {
                    self.writer.compiled(
                        module.digest(),
                        self.logic
                            .take()
                            .ok_or(CompileError::Host("a second module".into())),
                    );
                    more = true;
                }
                Effect::Log(line) => eprintln!("{}: {}", line.source, line.text),
            }
        }
        more
    }
}

/// Appends a call that acknowledges all before it. `ahead` of the stream's calls are unsent.
pub fn write_call<C: Call>(
    world: &World,
    stream: StreamId,
    ahead: u64,
    call: &C,
    inputs: &mut Vec<u8>,
) {
    let acknowledged = world
        .stream(stream)
        .expect("an open stream")
        .next_sequence()
        - 1;
    let id = world
        .schema()
        .call_named(C::NAME)
        .expect("a call of the game")
        .id;
    let (sequence, arguments) = (acknowledged + 1 + ahead, &call.to_bytes());
    CallInput {
        stream,
        epoch: 1,
        sequence,
        acknowledged,
        mark: 1,
        weight: 1,
        floats: false,
        fingerprint: 0,
        expires: None,
        call: id,
        arguments,
    }
    .encode(inputs);
}
