//! What all kinds of work share: the world and its records, the game's logic, and the limits on memory.
//!
//! It runs one piece of work when it is told to, and knows of no queue. Timers, sessions, publishes and
//! HTTP requests each keep their own state for a term, and borrow this. [`Writer`](crate::Writer) chooses
//! whose turn it is.

use crate::WriterConfig;
use crate::call_errors::ErrorCounts;
use crate::ledger::Ledger;
use crate::memory::Memory;
use crate::modules::Modules;
use crate::seeds::Seeds;
use crate::stats::{Costs, Stats};
use crate::stopwatch::Stopwatch;
use crate::timer_errors::Tallies;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_logic::{LogLine, Logic, limits};
use worldkeep_schema::CallId;
use worldkeep_state::World;

pub(crate) struct Executor {
    pub(crate) config: WriterConfig,
    pub(crate) ledger: Ledger,
    pub(crate) modules: Modules,
    pub(crate) memory: Memory,
    pub(crate) disk_full: bool,
    pub(crate) stopwatch: Stopwatch,
    pub(crate) seeds: Seeds,
    /// That of the last entry into the module.
    pub(crate) reply: Vec<u8>,
    pub(crate) encoded_outcome: Vec<u8>,
    pub(crate) stats: Stats,
    pub(crate) costs: Costs,
    pub(crate) tallies: Tallies,
    pub(crate) error_counts: ErrorCounts,
    pub(crate) log: VecDeque<LogLine>,
}

impl Executor {
    pub(crate) fn new(config: WriterConfig) -> Self {
        Executor {
            stopwatch: Stopwatch::new(&config),
            seeds: Seeds::of_writer(config.seed),
            config,
            ledger: Ledger::default(),
            modules: Modules::default(),
            memory: Memory::default(),
            disk_full: false,
            reply: Vec::new(),
            encoded_outcome: Vec::new(),
            stats: Stats::default(),
            costs: Costs::default(),
            tallies: Tallies::default(),
            error_counts: ErrorCounts::default(),
            log: VecDeque::new(),
        }
    }

    /// Counts the time of a timer's call or a job's step.
    pub(crate) fn add_cost(&mut self, call: CallId, took: Duration) {
        self.costs.add(call, took, self.ledger.now);
    }

    /// Comes before a slice's work. Rows may be left unfiled only if it `has_no_publish`.
    pub(crate) fn measure_memory(&mut self, has_no_publish: bool) {
        self.memory.tend(&mut self.ledger, &mut self.modules);
        if !self.memory.is_short() {
            let unfiled_bytes_max = self.memory.unfiled_bytes_max * usize::from(has_no_publish);
            self.ledger.world.postpone_indexing(unfiled_bytes_max);
        }
    }

    /// Whether too much is not durable, or has not been so for too long.
    pub(crate) fn is_too_far_ahead_of_log(&self) -> bool {
        let Executor { ledger, config, .. } = self;
        let age = ledger.ahead_since().map(|since| ledger.now.since(since));
        ledger.ahead_bytes() > self.memory.ahead_bytes_max(config.run_ahead_bytes_max)
            || age.is_some_and(|age| age > config.run_ahead_max)
    }

    #[inline]
    pub(crate) fn world(&self) -> &World {
        &self.ledger.world
    }

    /// To the last call.
    pub(crate) fn time_allowed(&mut self) -> Duration {
        (self.modules.logic()).map_or(limits::CALL.time, |logic| logic.time_allowed())
    }

    pub(crate) fn can_fire_timers(&mut self) -> bool {
        !self.disk_full && self.modules.logic().is_some() && !self.world().is_held()
    }

    pub(crate) fn collect_log(&mut self) {
        self.log.extend(
            self.modules
                .logic()
                .map(Logic::take_log)
                .unwrap_or_default(),
        );
    }

    /// Returns how long the turn took, and starts timing the next.
    pub(crate) fn end_turn(&mut self) -> Duration {
        let took = self.stopwatch.restart();
        self.stats.busy += took;
        took
    }
}
