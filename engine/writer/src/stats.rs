//! What the writer has done, for operators. The counts include work that was later undone.

use crate::modules::Compiled;
use crate::stopwatch::nanos;
use crate::{CallErrors, Writer};
use std::time::Duration;
use worldkeep_schema::{CallId, Refusal};

/// Counts since the start, and two current sizes.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Stats {
    pub committed: u64,
    pub rejected: u64,
    pub failed: u64,
    pub refused: u64,
    pub timers_fired: u64,
    /// Passes and one-shot timers that have failed, and are not retried.
    pub runs_given_up: u64,
    pub hooks_run: u64,
    /// Groups of inputs that were malformed or found a queue full.
    pub inputs_dropped: u64,
    /// Calls, timers and hooks that the machine denied memory.
    pub host_failures: u64,
    pub busy: Duration,
    /// How long it was held back until records were synced, and until the nodes had applied them.
    pub held_for_disks: Duration,
    pub held_for_nodes: Duration,
    pub queued_bytes: usize,
    pub ahead_bytes: usize,
    /// The world's module did not compile here, so no call, hook or timer can run.
    pub logic_failed: bool,
    /// The world's module is not compiled here yet, so all inputs wait.
    pub logic_pending: bool,
    /// The digest of the module that this writer can run. Its copy of the world may be behind.
    pub ready_module: Option<[u8; 16]>,
}

/// All runs of one call on this writer, by clients and by timers, however they ended.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct CallCost {
    pub name: String,
    pub count: u64,
    pub time: Duration,
}

/// Counts and nanoseconds, by call id. Those are given out one after another, so this stays about as long as the schema.
#[derive(Default)]
pub(crate) struct Costs(Vec<(u64, u64)>);

impl Costs {
    #[inline]
    pub(crate) fn add(&mut self, call: CallId, time: Duration) {
        self.add_nanos(call, nanos(time));
    }

    #[inline]
    pub(crate) fn add_nanos(&mut self, call: CallId, time: u64) {
        let position = call.0 as usize;
        if self.0.len() <= position {
            self.0.resize(position + 1, Default::default());
        }
        self.0[position].0 += 1;
        self.0[position].1 += time;
    }
}

impl Writer {
    /// How the calls of the current module have ended here, apart from commits.
    pub fn call_errors(&self) -> Vec<CallErrors> {
        self.error_counts.in_words(self.world())
    }

    /// How many calls, firings and logins this writer has refused for want of memory, and the
    /// latest reason while it leads a world that is still short of it.
    pub fn memory_refusals(&self) -> (u64, Option<&Refusal>) {
        let (count, latest) = self.memory.refusals();
        (count, self.term.and(latest))
    }

    pub fn stats(&self) -> Stats {
        Stats {
            queued_bytes: self.lead.unread_inputs.size_bytes() + self.lead.turns.size_bytes(),
            ahead_bytes: self.ledger.ahead_bytes(),
            logic_failed: matches!(self.modules.active(), Some(Compiled::Failed(_))),
            logic_pending: matches!(self.modules.active(), Some(Compiled::Pending)),
            ready_module: self.modules.ready(),
            host_failures: self.memory.host_failures,
            ..self.stats
        }
    }

    /// The calls of the current module that have run here, the costliest first.
    pub fn call_costs(&self) -> Vec<CallCost> {
        let costs = self.world().schema().calls.iter().filter_map(|call| {
            let &(count, time) = self.costs.0.get(call.id.0 as usize)?;
            (count > 0).then(|| CallCost {
                name: call.name.clone(),
                count,
                time: Duration::from_nanos(time),
            })
        });
        let mut costs: Vec<_> = costs.collect();
        costs.sort_by_key(|cost| std::cmp::Reverse(cost.time));
        costs
    }
}
