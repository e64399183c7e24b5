//! Keeps the world within what every voter can hold.
//!
//! Only running a call shows whether it adds to the world. So near the limit a call runs, and is
//! undone and refused if it did. The last eighth of the room is kept from whatever took the rest,
//! so that one table that grows without end does not stop the whole game.

use crate::Writer;
use std::collections::BTreeMap;
use worldkeep_schema::{CallId, Refusal};
use worldkeep_state::{Growth, Timer, Transaction, World, memory_of};

/// Rows grow by less than this in the course of play, as when a number gains a digit.
const SLIGHT_BYTES: isize = 1024;
/// A stream may always keep this much of outcomes, and any that are as short as a refusal.
const KEPT_BYTES_MIN: usize = 4 << 10;
const SHORT_REPLY_BYTES: usize = 64;

#[derive(Clone, Copy, Default, Eq, Ord, PartialEq, PartialOrd)]
enum Level {
    #[default]
    Roomy,
    /// What is large may not grow.
    NearlyFull,
    /// The world as a whole may not grow.
    Full,
    /// Not even by a logout, since the voters have kept back only so much.
    Overfull,
}

#[derive(Default)]
pub(crate) struct Memory {
    level: Level,
    large_bytes: usize,
    streams_are_large: bool,
    refusals: u64,
    /// The latest of those, while the world is still short of room.
    last_refusal: Option<Refusal>,
    /// For each job, the last pass that started though there were too many runs.
    extra_passes: BTreeMap<CallId, u64>,
}

impl Memory {
    /// Once in a slice is enough, since a slice adds a few megabytes at most.
    pub(crate) fn measure(&mut self, world: &World) {
        let Some(limit) = world.memory_limit() else {
            return self.level = Level::Roomy;
        };
        self.large_bytes = limit.large;
        self.streams_are_large = world.stream_memory_bytes() > self.large_bytes;
        self.level = match world.memory_bytes() {
            size if size >= limit.full + limit.large => Level::Overfull,
            size if size >= limit.full => Level::Full,
            size if size >= limit.nearly_full => Level::NearlyFull,
            _ => {
                self.last_refusal = None;
                Level::Roomy
            }
        };
    }

    #[inline]
    pub(crate) fn is_short(&self) -> bool {
        self.level != Level::Roomy
    }

    /// Comes before the first write of a transaction that [`Memory::admit`] is to judge.
    #[inline]
    pub(crate) fn watch(&self, transaction: &mut Transaction<'_>) {
        if self.is_short() {
            transaction.watch_growth();
        }
    }

    #[inline]
    pub(crate) fn admit(&mut self, transaction: &Transaction<'_>) -> Result<(), Refusal> {
        match self.is_short() {
            true => self.admit_growth(transaction),
            false => Ok(()),
        }
    }

    #[cold]
    fn admit_growth(&mut self, transaction: &Transaction<'_>) -> Result<(), Refusal> {
        let growth = transaction.growth();
        if growth.clone().map(|each| each.bytes).sum::<isize>() <= 0 {
            return Ok(());
        }
        let barred = growth.filter(|each| {
            let is_slight = each.rows <= 0 && each.bytes < SLIGHT_BYTES;
            self.level >= Level::Full || (memory_of(each.table) > self.large_bytes && !is_slight)
        });
        match barred.max_by_key(|each| each.bytes) {
            Some(most) => self.refuse(name_of(most, transaction.world())),
            None => Ok(()),
        }
    }

    /// For a disconnect hook, whose player stays online if it is refused.
    pub(crate) fn admit_logout(&mut self, transaction: &Transaction<'_>) -> Result<(), Refusal> {
        match self.level {
            Level::Overfull => self.admit_growth(transaction),
            _ => Ok(()),
        }
    }

    /// For a reply that a stream is to keep, besides what it has.
    #[inline]
    pub(crate) fn admit_reply(&mut self, bytes: usize, kept_bytes: usize) -> Result<(), Refusal> {
        match self.is_short() && bytes > SHORT_REPLY_BYTES && kept_bytes > KEPT_BYTES_MIN {
            true => self.admit_stream(),
            false => Ok(()),
        }
    }

    pub(crate) fn admit_stream(&mut self) -> Result<(), Refusal> {
        match self.level {
            Level::Roomy => Ok(()),
            Level::NearlyFull if !self.streams_are_large => Ok(()),
            _ => self.refuse("the streams of requests".into()),
        }
    }

    /// So few that they take little of the room that is left, or of the time for jobs.
    pub(crate) fn waiting_runs_max(&self) -> usize {
        (self.large_bytes / 2048).clamp(1, 10_000)
    }

    fn refuse(&mut self, name: String) -> Result<(), Refusal> {
        self.refusals += 1;
        Err(self.last_refusal.insert(Refusal::MemoryFull(name)).clone())
    }
}

fn name_of(growth: Growth<'_>, world: &World) -> String {
    match growth.timer.and_then(|call| world.call(call)) {
        Some(call) => format!("the timers of `{}`", call.name),
        None => format!("the table `{}`", growth.table.def().name),
    }
}

impl Writer {
    /// Twice as many as may wait for memory, so that those cannot keep a job from deleting rows.
    pub(crate) fn has_too_many_runs(&self) -> bool {
        self.memory.is_short() && self.world().run_count() >= 2 * self.memory.waiting_runs_max()
    }

    /// Each job may always have one pass, since it may be the one that makes room.
    pub(crate) fn admit_pass(&mut self, timer: &Timer) -> Result<(), Refusal> {
        if self.has_too_many_runs() {
            let earlier = self.memory.extra_passes.get(&timer.call);
            if earlier.is_some_and(|pass| self.world().run(*pass).is_some()) {
                return Err(Refusal::MemoryFull("the table `$runs`".into()));
            }
            self.memory.extra_passes.insert(timer.call, timer.id);
        }
        Ok(())
    }

    /// How many calls, firings and logins this writer has refused for want of memory, and the
    /// latest reason while it leads a world that is still short of it.
    pub fn memory_refusals(&self) -> (u64, Option<&Refusal>) {
        let latest = self.memory.last_refusal.as_ref();
        (self.memory.refusals, self.term.and(latest))
    }

    pub(crate) fn hear_memory_limit(&mut self, voter: u32, size_bytes_max: u64, voters: &[u32]) {
        let known = self.world().voter_limits();
        let mut limits = known.clone();
        limits.insert(voter, size_bytes_max);
        limits.retain(|voter, _| voters.is_empty() || voters.contains(voter));
        if limits != known {
            let (transaction, batch) = self.ledger.begin();
            transaction.set_voter_limits(&limits, batch);
        }
    }
}
