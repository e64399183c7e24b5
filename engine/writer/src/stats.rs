//! What the writer has done, for operators. The counts include work that was later undone.

use crate::modules::Compiled;
use crate::stopwatch::nanos;
use crate::{CallErrors, Writer};
use std::time::Duration;
use worldkeep_logic::DerivedCost;
use worldkeep_schema::{CallId, Moment, Refusal};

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
    /// How many of them took each of [`SLOW_RUNS`] or longer.
    pub slow: [u64; SLOW_RUNS.len()],
    /// That of the last minute or two, if any was slow.
    pub slowest: Option<Duration>,
}

/// An average hides the few runs that hold every other call up.
pub const SLOW_RUNS: [Duration; 4] = [
    Duration::from_millis(1),
    Duration::from_millis(5),
    Duration::from_millis(20),
    Duration::from_millis(100),
];
/// Longer than the usual time between two scrapes.
const SLOWEST_PERIOD: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Default)]
struct Cost {
    count: u64,
    nanos: u64,
    slow: [u64; SLOW_RUNS.len()],
    /// The slowest runs of two periods in a row, each with its period's number.
    slowest: [(u64, Duration); 2],
}

impl Cost {
    #[cold]
    fn add_slow(&mut self, time: Duration, now: Moment) {
        (self.slow.iter_mut().zip(SLOW_RUNS))
            .for_each(|(count, least)| *count += u64::from(time >= least));
        let period = period_of(now);
        let slowest = &mut self.slowest[period as usize % 2];
        *slowest = (period, time).max(*slowest);
    }

    fn slowest(&self, now: Moment) -> Option<Duration> {
        let is_recent = |it: &&(u64, Duration)| it.0 + 1 >= period_of(now) && !it.1.is_zero();
        self.slowest.iter().filter(is_recent).map(|it| it.1).max()
    }
}

fn period_of(now: Moment) -> u64 {
    now.0 / SLOWEST_PERIOD.as_micros() as u64
}

/// By call id. Those are given out one after another, so this stays about as long as the schema.
#[derive(Default)]
pub(crate) struct Costs(Vec<Cost>);

impl Costs {
    #[inline]
    pub(crate) fn add(&mut self, call: CallId, time: Duration, now: Moment) {
        self.add_nanos(call, nanos(time), now);
    }

    #[inline]
    pub(crate) fn add_nanos(&mut self, call: CallId, time: u64, now: Moment) {
        let position = call.0 as usize;
        if self.0.len() <= position {
            self.0.resize(position + 1, Default::default());
        }
        let cost = &mut self.0[position];
        cost.count += 1;
        cost.nanos += time;
        if time >= nanos(SLOW_RUNS[0]) {
            cost.add_slow(Duration::from_nanos(time), now);
        }
    }
}

impl Writer {
    /// By name, for those that have had any.
    pub fn timer_errors(&self) -> Vec<crate::TimerErrors> {
        self.executor.timer_errors()
    }

    /// From 0 to 1, while this writer prepares a migration.
    pub fn publish_progress(&self) -> Option<f64> {
        self.lead.publisher.publish_progress(&self.executor)
    }

    /// Whether a migration has run, and the next poll only commits or undoes it.
    pub fn has_migrated(&self) -> bool {
        self.lead.publisher.migrated.is_some()
    }

    /// Until then, a node that seems stuck may only be applying this writer's long migration.
    pub fn nodes_migrate_until(&self) -> Moment {
        self.lead.sessions.grace_from()
    }

    /// How the calls of the current module have ended here, apart from commits.
    pub fn call_errors(&self) -> Vec<CallErrors> {
        self.executor.error_counts.in_words(self.world())
    }

    /// How many calls, firings and logins this writer has refused for want of memory, and the
    /// latest reason while it leads a world that is still short of it.
    pub fn memory_refusals(&self) -> (u64, Option<&Refusal>) {
        let (count, latest) = self.executor.memory.refusals();
        (count, self.term.and(latest))
    }

    pub fn stats(&self) -> Stats {
        Stats {
            queued_bytes: self.lead.unread_inputs.size_bytes() + self.lead.turns.size_bytes(),
            ahead_bytes: self.executor.ledger.ahead_bytes(),
            logic_failed: matches!(self.executor.modules.active(), Some(Compiled::Failed(_))),
            logic_pending: matches!(self.executor.modules.active(), Some(Compiled::Pending)),
            ready_module: self.executor.modules.ready(),
            host_failures: self.executor.memory.host_failures,
            ..self.executor.stats
        }
    }

    /// The calls of the current module that have run here, the costliest first.
    pub fn call_costs(&self) -> Vec<CallCost> {
        let costs = self.world().schema().calls.iter().filter_map(|call| {
            let cost = self.executor.costs.0.get(call.id.0 as usize)?;
            (cost.count > 0).then(|| CallCost {
                name: call.name.clone(),
                count: cost.count,
                time: Duration::from_nanos(cost.nanos),
                slow: cost.slow,
                slowest: cost.slowest(self.executor.ledger.now),
            })
        });
        let mut costs: Vec<_> = costs.collect();
        costs.sort_by_key(|cost| std::cmp::Reverse(cost.time));
        costs
    }

    /// Of the current module. The calls that waited for those builds count that time too.
    pub fn derived_costs(&self) -> Vec<DerivedCost> {
        match self.executor.modules.active() {
            Some(Compiled::Ready(logic)) => logic.derived_costs(),
            _ => Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_run_shows_for_a_period_at_least_and_then_goes() {
        let (mut costs, millis) = (Costs::default(), Duration::from_millis);
        let at = |seconds| Moment(0) + Duration::from_secs(seconds);
        costs.add(CallId(0), millis(1) / 2, at(0));
        assert_eq!(costs.0[0].slowest(at(0)), None);
        for (took, second) in [(30, 59), (2, 59), (5, 61)] {
            costs.add(CallId(0), millis(took), at(second));
        }
        let slowest = [119, 120, 180].map(|second| costs.0[0].slowest(at(second)));
        assert_eq!(slowest, [Some(millis(30)), Some(millis(5)), None]);
        costs.add(CallId(0), millis(1), at(245));
        assert_eq!(costs.0[0].slowest(at(245)), Some(millis(1)));
        assert_eq!((costs.0[0].count, costs.0[0].slow), (5, [4, 2, 1, 0]));
    }
}
