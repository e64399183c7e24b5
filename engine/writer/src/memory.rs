//! Keeps the world within what every voter can hold, and its large tables within what the edges can.
//!
//! Only running a call shows whether it adds to the world. So near the limit a call runs, and is
//! undone and refused if it did. The last eighth of the room is kept from whatever took the rest,
//! so that one table that grows without end does not stop the whole game.

mod edge_limits;
mod instance;
mod large_transactions;
mod outcome_share;

use crate::admission::FEW_STREAMS;
use crate::calls::{RequestTicket, Sender};
use crate::ledger::Ledger;
pub(crate) use edge_limits::EdgeLimits;
use instance::InstanceWatch;
pub(crate) use instance::reserve_for_module;
use outcome_share::OutcomeShare;
use std::collections::BTreeMap;
use worldkeep_logic::Failure;
use worldkeep_schema::{CallId, Principal, Refusal};
use worldkeep_state::{
    Footprint, Growth, MemoryLimit, Ration, Reservation, Stream, Table, Timer, Transaction, World,
};

/// Rows grow by less than this in the course of play, as when a number gains a digit.
const SLIGHT_BYTES: isize = 1024;
/// While streams may not grow, one that keeps this much of outcomes gets no long reply.
const KEPT_BYTES_MIN: usize = 4 << 10;
/// A refusal in its place would take as much.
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
    limit: Option<MemoryLimit>,
    /// What the instance of the module holds.
    module_bytes: usize,
    /// What the world must leave to the module.
    module_excess: Reservation,
    instance_watch: InstanceWatch,
    large_bytes: usize,
    /// How much the world's size may be too low by, for [unfiled rows](World::postpone_indexing).
    pub(crate) unfiled_bytes_max: usize,
    /// What makes a table large for an edge, if the world nearly fills one.
    large_edge_bytes: Option<usize>,
    /// The size to which one transaction may take the world, if there is a limit.
    size_max: Option<Footprint>,
    /// The world is short of room, and its streams are large.
    streams_are_crowded: bool,
    refuses_streams: bool,
    outcomes: Option<OutcomeShare>,
    ration: Option<Ration>,
    /// How many streams there would be if they took all the room that they may.
    streams_that_fit: Option<usize>,
    refusals: u64,
    pub(crate) host_failures: u64,
    /// The latest of those, while the world is still short of room.
    last_refusal: Option<Refusal>,
    /// For each call, the last run that began though there were too many.
    extra_runs: BTreeMap<CallId, u64>,
}

impl Memory {
    /// Once in a slice is enough, since a [large transaction](large_transactions) measures for itself.
    /// `index_bytes` are those of the primary's [index of streams](crate::stream_marks), which count as the streams'.
    pub(crate) fn measure(&mut self, world: &World, module_bytes: usize, index_bytes: usize) {
        (self.limit, self.module_bytes) = (world.memory_limit(), module_bytes);
        let Some(limit) = self.limit else {
            (self.level, self.streams_are_crowded, self.ration) = (Level::Roomy, false, None);
            (self.refuses_streams, self.outcomes, self.size_max) = (false, None, None);
            return (self.streams_that_fit, self.unfiled_bytes_max) = (None, usize::MAX);
        };
        let (footprint, of_streams) =
            (world.footprint(), world.stream_memory_bytes() + index_bytes);
        let (size, edge) = (footprint.voter + index_bytes, world.edge_limit());
        self.large_bytes = limit.large;
        self.streams_are_crowded = size >= limit.nearly_full && of_streams > limit.large;
        self.ration = self.streams_are_crowded.then(|| world.ration()).flatten();
        self.outcomes = OutcomeShare::measure(world, limit, size);
        // What others have left unread keeps no player out, as long as the world may grow at all.
        let bare = of_streams - world.outcome_memory_bytes();
        self.refuses_streams =
            self.streams_are_crowded && (bare > limit.large || size >= limit.full);
        let room = (limit.nearly_full.saturating_sub(size)).max(limit.large.saturating_sub(bare));
        self.streams_that_fit = Some(world.stream_count() + World::streams_in(room));
        let excess = self.outcomes.map_or(0, |it| it.excess);
        self.module_excess = world.module_excess(limit);
        let left_on_edge = edge.map_or(usize::MAX, |it| {
            it.nearly_full.saturating_sub(footprint.edge)
        });
        self.large_edge_bytes = edge.filter(|_| left_on_edge == 0).map(|it| it.large);
        let is_nearly_full =
            left_on_edge == 0 || size + self.module_excess.wanted >= limit.nearly_full + excess;
        self.level = match size + self.module_excess.secured {
            size if size >= limit.full + limit.large => Level::Overfull,
            size if size >= limit.full => Level::Full,
            _ if is_nearly_full => Level::NearlyFull,
            _ => {
                self.last_refusal = None;
                Level::Roomy
            }
        };
        self.size_max = Some(Footprint {
            voter: self.size_max_on_voters(limit),
            edge: edge.map_or(usize::MAX, |it| {
                footprint.edge + left_on_edge + it.large / 2
            }),
        });
        // Near any limit the size must be exact.
        let slack = edge.map_or(limit.large, |it| it.large.min(limit.large)) / 2;
        let left = (limit.nearly_full).saturating_sub(size + self.module_excess.wanted);
        self.unfiled_bytes_max =
            slack * usize::from(4 * slack < left.min(left_on_edge.saturating_mul(2)));
    }

    fn is_large(&self, table: &Table) -> bool {
        let size = Footprint::of_table(table);
        size.voter > self.large_bytes || self.large_edge_bytes.is_some_and(|it| size.edge > it)
    }

    /// For the engine's own tables, whose rows take twice as much of a voter as of an edge, or more.
    fn large_bytes_anywhere(&self) -> usize {
        (self.large_edge_bytes).map_or(self.large_bytes, |it| self.large_bytes.min(2 * it))
    }

    #[inline]
    pub(crate) fn is_short(&self) -> bool {
        self.level != Level::Roomy
    }

    pub(crate) fn is_full(&self) -> bool {
        self.level >= Level::Full
    }

    /// Comes before the first write of a transaction that [`Memory::admit`] is to judge.
    #[inline]
    pub(crate) fn watch(&self, transaction: &mut Transaction<'_>) {
        if self.is_short() {
            transaction.watch_growth();
        }
    }

    #[inline(always)]
    pub(crate) fn admit(&mut self, transaction: &Transaction<'_>) -> Result<(), Refusal> {
        self.admit_size(transaction, true)?;
        match self.is_short() {
            true => self.admit_growth(transaction),
            false => Ok(()),
        }
    }

    /// For a call that has run. Its sender's stream is to keep the reply.
    #[inline]
    pub(crate) fn admit_run(
        &mut self,
        transaction: &Transaction<'_>,
        ran: &Result<(), Failure>,
        reply: &[u8],
        sender: Sender,
    ) -> Result<(), Refusal> {
        let reply_bytes = match ran {
            Ok(()) => self.admit(transaction).map(|()| reply.len())?,
            Err(Failure::Rejected) => reply.len(),
            Err(Failure::Failed(problem)) => {
                self.admit_failure(transaction).map(|()| problem.len())?
            }
            Err(Failure::Host(_)) => return Err(self.refuse_for_host()),
            Err(Failure::Restart) => return Ok(()),
        };
        self.admit_reply(transaction.world(), sender, reply_bytes)
    }

    /// For an entry that the machine denied memory. It may pass later, or on another voter.
    #[cold]
    pub(crate) fn refuse_for_host(&mut self) -> Refusal {
        self.host_failures += 1;
        Refusal::Overloaded
    }

    #[cold]
    fn admit_growth(&mut self, transaction: &Transaction<'_>) -> Result<(), Refusal> {
        let growth = transaction.growth();
        if growth.clone().map(|each| each.bytes).sum::<isize>() <= 0 {
            return Ok(());
        }
        let barred = growth.filter(|each| {
            let is_slight = each.rows <= 0 && each.bytes < SLIGHT_BYTES;
            self.level >= Level::Full || (self.is_large(each.table) && !is_slight)
        });
        match barred.max_by_key(|each| each.bytes) {
            Some(most) => self.refuse(name_of(most, transaction.world())),
            None => Ok(()),
        }
    }

    /// For a disconnect hook, whose player stays online if it is refused.
    pub(crate) fn admit_logout(&mut self, transaction: &Transaction<'_>) -> Result<(), Refusal> {
        match self.refuses_logouts() {
            true => self.admit_growth(transaction),
            false => Ok(()),
        }
    }

    /// If their hooks add to the world.
    pub(crate) fn refuses_logouts(&self) -> bool {
        self.level == Level::Overfull
    }

    /// Every request leaves an outcome, if only a refusal. So one for which there is no room at
    /// all is left unread, and its node sends it again.
    #[inline]
    pub(crate) fn has_room_for_outcome(
        &self,
        world: &World,
        stream: &Stream,
        ticket: RequestTicket,
    ) -> bool {
        let of_hoarder = || self.outcomes?.ration(world, stream.owner());
        self.ration.or_else(of_hoarder).is_none_or(|ration| {
            ticket.acknowledged.max(stream.acknowledged())
                >= ration.least_acknowledged(world, stream)
        })
    }

    /// For a reply that the sender's stream is to keep, besides what it has.
    #[inline]
    pub(crate) fn admit_reply(
        &mut self,
        world: &World,
        sender: Sender,
        bytes: usize,
    ) -> Result<(), Refusal> {
        if bytes <= SHORT_REPLY_BYTES {
            return Ok(());
        }
        let is_past_share = (self.outcomes).is_some_and(|it| it.refuses(world, sender, bytes));
        self.refuse_for_streams(is_past_share)?;
        if !self.is_short() {
            return Ok(());
        }
        // What each stream may keep has a sum, and that counts once the streams are large.
        let Principal { identity, admin } = sender.principal;
        let is_past_sum = self.streams_are_crowded
            && !admin
            && (self.level == Level::Overfull
                || world.streams_held(identity) as usize > FEW_STREAMS);
        match is_past_sum || sender.kept_bytes > KEPT_BYTES_MIN {
            true => self.refuse_for_streams(self.level >= Level::Full || self.streams_are_crowded),
            false => Ok(()),
        }
    }

    /// Streams that are not large have their sixteenth however large the tables are, so that
    /// players still get into a world whose limit was lowered, or that an upgrade counts higher.
    pub(crate) fn admit_stream(&mut self) -> Result<(), Refusal> {
        self.refuse_for_streams(self.refuses_streams)
    }

    fn refuse_for_streams(&mut self, is_refused: bool) -> Result<(), Refusal> {
        match is_refused {
            true => self.refuse("the streams of requests".into()),
            false => Ok(()),
        }
    }

    /// The number of streams by which new ones are rationed.
    pub(crate) fn streams_max(&self, configured: usize) -> usize {
        self.streams_that_fit
            .map_or(configured, |fit| fit.min(configured))
    }

    /// So few that they take little of the room that is left, or of the time for jobs.
    pub(crate) fn waiting_runs_max(&self) -> usize {
        (self.large_bytes_anywhere() / 2048).clamp(1, 10_000)
    }

    /// The failures may have half of what makes a table large, however short the world is.
    pub(crate) fn has_room_for_failure(&self, world: &World) -> bool {
        !self.is_short() || world.failure_memory_bytes() <= self.large_bytes_anywhere() / 2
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

impl Memory {
    /// Twice as many as one-shot timers may take, so that those cannot keep out a job that deletes
    /// rows, or cost a timer its ticks.
    pub(crate) fn has_too_many_runs(&self, world: &World) -> bool {
        self.is_short() && world.run_count() >= 2 * self.waiting_runs_max()
    }

    /// For a pass, or a tick that catches up. Each call may always have one run, since it may be the
    /// job that makes room.
    pub(crate) fn admit_as_run(&mut self, world: &World, timer: &Timer) -> Result<(), Refusal> {
        if self.has_too_many_runs(world) && world.run(timer.id).is_none() {
            let earlier = self.extra_runs.get(&timer.call);
            if earlier.is_some_and(|run| world.run(*run).is_some()) {
                return Err(Refusal::MemoryFull("the table `$runs`".into()));
            }
            self.extra_runs.insert(timer.call, timer.id);
        }
        Ok(())
    }

    /// How many there have been, and the latest while the world is still short of memory.
    pub(crate) fn refusals(&self) -> (u64, Option<&Refusal>) {
        (self.refusals, self.last_refusal.as_ref())
    }
}

/// Records a voter's limit, and drops those of any that are not among `voters`. Returns whether that changed any.
pub(crate) fn hear_voter_limit(
    ledger: &mut Ledger,
    (voter, size_bytes_max): (u32, u64),
    voters: &[u32],
) -> bool {
    let known = ledger.world.voter_limits();
    let mut limits = known.clone();
    limits.insert(voter, size_bytes_max);
    limits.retain(|voter, _| voters.is_empty() || voters.contains(voter));
    if limits != known || !ledger.world.are_limits_binding() {
        let (transaction, batch) = ledger.begin();
        transaction.set_voter_limits(&limits, batch);
    }
    limits != known
}
