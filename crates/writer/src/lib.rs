//! The single writer: it turns inputs into records by running the game's logic.
//!
//! Every voter has one. The primary's runs ahead of the log on its own copy of the world, and
//! undoes what did not commit if it is deposed. A standby's replays durable batches and compiles
//! each module, so that taking over copies nothing.
//!
//! It does no I/O. Hand it everything that has arrived, call [`Writer::poll`], then carry out
//! every [`Writer::next_effect`].

mod admission;
mod allowance;
mod backlog;
mod budget;
mod calls;
mod clock;
mod config;
mod foresight;
mod intake;
mod ledger;
mod modules;
mod publish;
mod reserve;
mod runs;
mod sessions;
mod stats;
mod timer_errors;
mod timers;

pub use config::WriterConfig;
pub use stats::{CallCost, Stats};
pub use timer_errors::TimerErrors;

use backlog::Backlog;
use budget::Budgets;
use bytes::Bytes;
use clock::Stopwatch;
use foresight::{Coming, Foresight};
use intake::{Intake, Waiting};
use ledger::Ledger;
use modules::{Compiled, Modules};
use publish::Publishing;
use runs::Runs;
use sessions::Sessions;
use stats::Costs;
use std::collections::VecDeque;
use std::time::Duration;
use timer_errors::Tallies;
use timers::Round;
use worldkeep_logic::{LogLine, Logic};
use worldkeep_schema::{Clock, Codec, DecodeError, Moment, Reader, Timestamp};
use worldkeep_state::{Applied, CallInput, Cause, Input, Module, RecordError, World};

/// One poll works on inputs for about this long, or on this many, before it proposes what it has.
const SLICE: Duration = Duration::from_micros(400);
const SLICE_INPUTS_MAX: usize = 1024;

#[derive(Debug)]
pub enum Effect {
    /// Append these records to the log, unless the lead in this term has ended.
    Propose { term: u64, batch: Bytes },
    /// Compile this on another thread, and answer with [`Writer::compiled`].
    Compile(Module),
    /// A line of the module's log. It may tell of a call that will never commit.
    Log(LogLine),
}

pub struct Writer {
    config: WriterConfig,
    ledger: Ledger,
    modules: Modules,
    /// Set while this voter is the primary.
    term: Option<u64>,
    lead: Lead,
    disk_full: bool,
    stopwatch: Stopwatch,
    stats: Stats,
    costs: Costs,
    tallies: Tallies,
    log: VecDeque<LogLine>,
    seeds_drawn: u64,
    applied: Applied,
    reply: Vec<u8>,
    encoded_outcome: Vec<u8>,
}

/// What a primary knows beyond the world. None of it outlives the term.
#[derive(Default)]
struct Lead {
    /// Whether the record that begins the term has been written.
    has_begun: bool,
    intake: Intake,
    budgets: Budgets,
    foresight: Foresight,
    sessions: Sessions,
    backlog: Backlog,
    /// World time when timers last had the chance to fire.
    timers_checked_at: Timestamp,
    round: Round,
    runs: Runs,
    publishing: Option<Publishing>,
    owed_to_inputs: Duration,
    /// Whether the last poll found the log too far behind.
    stalled: bool,
    /// Set from a publish until the log has caught up. That wait is no sign of load.
    logging_publish: bool,
}

impl Writer {
    /// A standby with an empty world.
    pub fn new(config: WriterConfig) -> Self {
        Writer {
            stopwatch: Stopwatch::new(&config),
            config,
            ledger: Ledger::default(),
            modules: Modules::default(),
            term: None,
            lead: Lead::default(),
            disk_full: false,
            stats: Stats::default(),
            costs: Costs::default(),
            tallies: Tallies::default(),
            log: VecDeque::new(),
            seeds_drawn: 0,
            applied: Applied::default(),
            reply: Vec::new(),
            encoded_outcome: Vec::new(),
        }
    }

    /// On a primary this holds changes that are not durable, so no client may learn anything of it.
    pub fn world(&self) -> &World {
        &self.ledger.world
    }

    /// The term in which this writer leads.
    pub fn term(&self) -> Option<u64> {
        self.term
    }

    /// Becomes a standby with this world.
    pub fn restore(&mut self, world: World) {
        (self.term, self.lead) = (None, Lead::default());
        self.ledger = Ledger::default();
        self.ledger.world = world;
    }

    /// Becomes the primary. Every batch of earlier terms must have gone to [`Writer::durable`].
    pub fn lead(&mut self, clock: Clock, term: u64) {
        self.follow();
        self.modules.reset();
        self.term = Some(term);
        self.ledger.now = clock.now;
        self.lead = Lead {
            budgets: Budgets::new(&self.config),
            sessions: Sessions::new(clock.now),
            ..Lead::default()
        };
    }

    /// Becomes a standby, undoing all that is not durable. Some of it may still commit, and is
    /// then replayed like any other batch.
    pub fn follow(&mut self) {
        (self.term, self.lead) = (None, Lead::default());
        self.ledger.undo_all();
    }

    /// Takes encoded [`Input`]s. A standby drops them.
    pub fn inputs(&mut self, clock: Clock, inputs: Bytes) {
        if self.term.is_none() {
            return;
        }
        self.advance(clock.now);
        // An empty queue takes any size, or the same inputs would be sent and dropped for ever.
        let queued = self.lead.intake.size_bytes();
        if queued > 0 && queued + inputs.len() > self.config.queue_bytes_max {
            self.stats.inputs_dropped += 1;
            return;
        }
        let since = self.lead.budgets.load_clock();
        self.lead.intake.push_back(Waiting { inputs, since });
    }

    /// Takes the log's next durable records: one or more whole proposals, made in `term`. After an
    /// error the world is unusable.
    pub fn durable(&mut self, records: &[u8], term: u64) -> Result<(), RecordError> {
        match self.term {
            Some(own) if own == term => return self.ledger.confirm(records),
            Some(_) => self.follow(),
            None => {}
        }
        self.ledger.world.apply_batch(records, &mut self.applied)
    }

    /// Answers an [`Effect::Compile`] for the module with this digest.
    pub fn compiled(&mut self, digest: [u8; 16], result: Result<Box<dyn Logic>, String>) {
        self.modules.finish(digest, result);
    }

    /// While the disks are nearly full, calls are refused and timers wait.
    pub fn set_refusing(&mut self, disk_full: bool) {
        self.disk_full = disk_full;
    }

    /// Does one slice of work. Returns when to poll again if nothing arrives, which may be now.
    /// `clock.wall` is taken for the world's time.
    pub fn poll(&mut self, clock: Clock) -> Option<Moment> {
        self.track_modules();
        let term = self.term?;
        self.retry_for_publish();
        self.advance(clock.now);
        self.ledger.time = clock.wall.max(self.world().time());
        self.lead.stalled = self.is_too_far_ahead();
        self.lead.logging_publish &= self.lead.stalled;
        if self.lead.stalled || matches!(self.modules.active(), Some(Compiled::Pending)) {
            return None;
        }
        if !std::mem::replace(&mut self.lead.has_begun, true) {
            self.ledger.record(&Cause::Term(term));
        }
        self.stopwatch.restart();
        self.advance_publish();
        self.ledger.world.postpone_indexing();
        if !self.fire_backlog() {
            self.take_turns();
            self.take_steps();
        }
        self.carry_out_endings();
        self.ledger.world.catch_up_indexes();
        self.ledger.close();
        self.collect_log();
        self.track_modules();
        self.next_wake()
    }

    pub fn next_effect(&mut self) -> Option<Effect> {
        if let Some((term, batch)) = self.term.zip(self.ledger.proposals.pop_front()) {
            return Some(Effect::Propose { term, batch });
        }
        let compile = self.modules.requests.pop_front().map(Effect::Compile);
        compile.or_else(|| self.log.pop_front().map(Effect::Log))
    }

    fn advance(&mut self, now: Moment) {
        let passed = now.since(self.ledger.now);
        self.ledger.now = self.ledger.now.max(now);
        if self.lead.stalled {
            if !self.lead.logging_publish {
                self.lead.budgets.add_stall(passed);
            }
        } else if self
            .modules
            .active()
            .is_none_or(|active| !matches!(active, Compiled::Pending))
        {
            self.lead.sessions.advance(passed);
        }
        self.lead.budgets.advance(self.ledger.now);
    }

    fn is_too_far_ahead(&self) -> bool {
        let age = self
            .ledger
            .ahead_since()
            .map(|since| self.ledger.now.since(since));
        self.ledger.ahead_bytes() > self.config.run_ahead_bytes_max
            || age.is_some_and(|age| age > self.config.run_ahead_max)
    }

    fn track_modules(&mut self) {
        let publishing = self.lead.publishing.as_ref().map(Publishing::module);
        self.modules.track(&self.ledger.world, publishing);
    }

    fn collect_log(&mut self) {
        self.log.extend(
            self.modules
                .logic()
                .map(Logic::take_log)
                .unwrap_or_default(),
        );
    }

    fn next_wake(&mut self) -> Option<Moment> {
        if !self.lead.intake.is_empty() || self.is_firing_backlog() || self.publish_is_due() {
            return Some(self.ledger.now);
        }
        [
            self.next_timer_wake(),
            self.next_step_wake(),
            self.next_sessions_wake(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// While inputs wait, they get at least as much time as timers and paced hooks do.
    fn take_turns(&mut self) {
        if self.lead.intake.is_empty() || self.lead.owed_to_inputs.is_zero() {
            self.fire_timers();
            self.tend_sessions();
            self.lead.owed_to_inputs = self.end_turn();
        }
        self.run_inputs();
        let took = self.end_turn();
        self.lead.owed_to_inputs = self.lead.owed_to_inputs.saturating_sub(took);
        if self.lead.intake.is_empty() {
            self.lead.owed_to_inputs = Duration::ZERO;
        }
    }

    /// Returns how long the turn took, and starts timing the next.
    fn end_turn(&mut self) -> Duration {
        let took = self.stopwatch.restart();
        self.stats.busy += took;
        took
    }

    fn run_inputs(&mut self) {
        if !self.lead.intake.is_empty() {
            self.stopwatch.mark_cpu();
        }
        self.lead.intake.begin_slice();
        self.lead.foresight.begin_slice();
        let mut room = SLICE_INPUTS_MAX;
        while room > 0
            && let Some(Waiting { inputs, since }) = self.lead.intake.pop()
        {
            let mut reader = Reader::new(&inputs);
            self.lead.foresight.begin_piece();
            while room > 0 && !reader.is_empty() {
                let coming = Coming {
                    rest_of_piece: reader.rest(),
                    intake: &self.lead.intake,
                };
                (self.lead.foresight).before_input(coming, &self.ledger.world, &self.lead.budgets);
                if self.run_input(&mut reader, since).is_err() {
                    self.stats.inputs_dropped += 1;
                    reader = Reader::new(&[]);
                    break;
                }
                room = if self.stopwatch.elapsed() < SLICE {
                    room - 1
                } else {
                    0
                };
            }
            self.lead.intake.end_piece(Waiting {
                inputs: inputs.slice_ref(reader.rest()),
                since,
            });
        }
        self.lead.intake.end_slice();
    }

    #[inline]
    fn run_input(&mut self, reader: &mut Reader<'_>, since: Duration) -> Result<(), DecodeError> {
        self.carry_out_endings();
        let start = reader.rest();
        if let Some(call) = CallInput::read(reader)? {
            self.request_call(&call, reader.read_since(start), since);
            return Ok(());
        }
        *reader = Reader::new(start);
        Input::decode(reader).map(|input| self.run_other(input, reader.read_since(start)))
    }

    fn run_other(&mut self, input: Input, encoded: &[u8]) {
        match input {
            Input::Request {
                stream,
                epoch,
                sequence,
                acknowledged,
                mark,
                action,
            } => {
                let ticket = calls::Ticket::new(stream, epoch, sequence, acknowledged, mark);
                self.request_other(ticket, action, encoded);
            }
            Input::StepCost(cost) => self.lead.runs.hear_step_cost(cost),
            input => self.session_input(input),
        }
    }
}
