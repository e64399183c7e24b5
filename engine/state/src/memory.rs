//! How much of a voter's memory a world takes, how much it may take, and what a transaction adds.
//!
//! Each voter's limit is one of the engine's counters. So a primary also keeps to the limit of a
//! voter that is down, which could otherwise never catch up.

use crate::module_room::SECURED;
use crate::stream::KEPT_ROOM_FACTOR;
use crate::streams::STREAM_BYTES;
use crate::system::{COUNTERS, RUNS, TIMERS};
use crate::timers::stored;
use crate::{Cause, Footprint, Stream, Timer, Transaction, World};
use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_schema::{CallDef, CallId, Codec, Field, Identity, Schema, TableId, Type};
use worldkeep_store::Table;

/// The world is nearly full when less than one part in this many of its limit is left.
const RESERVE_SHARE: usize = 8;
/// A table is large if it takes more than one part in this many of the limit.
const LARGE_SHARE: usize = 16;
/// However full the world is, a publish may add one part in this many of the limit.
const PUBLISH_SHARE_MIN: usize = 256;

/// What a voter keeps back for the program, the module, and the buffers of the log, the links and
/// the clients. A large machine keeps more, since the allocator's waste grows with the world.
pub const OTHER_USES_BYTES: usize = 512 << 20;
/// A module that is being published is in the request, the links, the log, both worlds and the
/// compiler, beside the modules before it. Publishes in a row took up to 25 times its length.
const MODULE_COPIES: usize = 32;
/// Once the allocator has had the time to give earlier ones back, they took up to 15 times.
const RESTED_MODULE_COPIES: usize = 16;
/// That time.
pub const MODULE_REST: Duration = Duration::from_secs(10);
/// A module that is longer than the running one by less than one part in this many is a patch of it.
const PATCH_SHARE: usize = 16;

/// Under a [`Ration`], the streams of one identity share room for this many outcomes.
const HELD_OUTCOMES_MAX: u64 = 4096;

/// The least of the voters' limits. A voter's own has its number after this name.
const LIMIT: &[u8] = b"memory";
/// That counter's key, encoded ahead since the writer asks in every turn.
const LIMIT_KEY: &[u8] = b"\x01\x06memory";

/// Set with the limits since 0.4.0. See [`World::are_limits_binding`].
const BINDING: &[u8] = b"binding";
const BINDING_KEY: &[u8] = b"\x01\x07binding";

/// About what a table takes of a voter's memory.
pub fn memory_of(table: &Table) -> usize {
    Footprint::of_table(table).voter
}

/// One copy that is encoded, and one that is not.
pub(crate) fn schema_bytes(schema: &Schema) -> usize {
    schema.to_bytes().len() + decoded_bytes(schema)
}

fn decoded_bytes(schema: &Schema) -> usize {
    fn count(ty: &Type) -> usize {
        1 + ty.children().into_iter().map(count).sum::<usize>()
    }
    let calls = schema.calls.iter().flat_map(CallDef::versions);
    let columns = schema.tables.iter().flat_map(|it| &it.columns);
    let fields = columns.chain(calls.clone().flat_map(|it| &it.parameters));
    let types = (fields.map(|it| &it.ty)).chain(calls.flat_map(|it| [&it.value, &it.error]));
    types.map(count).sum::<usize>() * size_of::<Field>()
}

fn memory_of_outcomes(kept_bytes: usize) -> usize {
    on_a_voter(KEPT_ROOM_FACTOR * kept_bytes, kept_bytes)
}

fn on_a_voter(copy_bytes: usize, encoded_bytes: usize) -> usize {
    Footprint::of_rows(copy_bytes, encoded_bytes).voter
}

/// For what only voters hold.
fn check_on_voters(
    room: usize,
    needed: usize,
    what: impl FnOnce() -> String,
) -> Result<(), String> {
    (Footprint::once(room).after(Footprint::once(needed), what)).map(drop)
}

/// The sizes of a world, in a voter's memory, at which it is treated differently.
#[derive(Clone, Copy, Debug)]
pub struct MemoryLimit {
    /// From here on, the world as a whole may not grow.
    pub full: usize,
    /// From here on, what is large may not grow.
    pub nearly_full: usize,
    pub large: usize,
}

impl MemoryLimit {
    /// A counter that was never set is 0, which stands for no limit.
    #[inline]
    pub(crate) fn of(counter: u64) -> Option<Self> {
        let full = counter as usize;
        (full > 0).then_some(MemoryLimit {
            full,
            nearly_full: full - full / RESERVE_SHARE,
            large: full / LARGE_SHARE,
        })
    }

    /// From what is left for large tables and for small ones.
    pub(crate) fn room_for_publish(self, for_large: usize, for_small: usize) -> usize {
        (for_large.max(for_small.min(self.large))).max(self.full / PUBLISH_SHARE_MIN)
    }

    /// What the voter with this limit has besides.
    pub fn kept_back(self) -> usize {
        OTHER_USES_BYTES.clamp(self.full / 7, self.full)
    }

    /// The least under which a world of this size can still grow.
    pub fn least_for(world_bytes: usize) -> Option<Self> {
        MemoryLimit::of((world_bytes + world_bytes / (RESERVE_SHARE - 1)) as u64)
    }

    /// All that the voter with this limit has.
    pub fn voter_bytes(self) -> usize {
        self.full.saturating_add(self.kept_back())
    }

    /// For the module and one transaction, in a world of this size. The other half of what the world
    /// leaves is the clients'.
    pub fn room_for_transaction(self, world_bytes: usize) -> usize {
        self.full.saturating_sub(world_bytes) / 2 + self.kept_back() / 4
    }

    /// The copies of a module on its way may take what the world's rows and streams leave of the
    /// limit, and half of what is kept back.
    pub fn check_module(self, module_bytes: usize, data_bytes: usize) -> Result<(), String> {
        self.check_copies_of_module(MODULE_COPIES, module_bytes, data_bytes)
    }

    fn check_copies_of_module(
        self,
        copies: usize,
        module_bytes: usize,
        data_bytes: usize,
    ) -> Result<(), String> {
        let room = (self.full.saturating_sub(data_bytes)).saturating_add(self.kept_back() / 2);
        let what = || format!("passing on a module of {} KiB", module_bytes >> 10);
        check_on_voters(room, module_bytes * copies, what)
    }
}

/// What players' streams may keep, in a world that they are about to fill.
#[derive(Clone, Copy, Debug)]
pub struct Ration {
    /// For each stream, once the world is well past its limit.
    bytes_max: Option<usize>,
}

impl Ration {
    /// Bounds the number of an identity's outcomes, and not their size.
    pub const BY_COUNT: Ration = Ration { bytes_max: None };

    /// The outcomes up to this one must be acknowledged before the stream's next request has room.
    pub fn least_acknowledged(self, world: &World, stream: &Stream) -> u64 {
        if stream.session().admin {
            return 0;
        }
        let count_max = HELD_OUTCOMES_MAX / u64::from(world.streams_held(stream.owner())).max(1);
        let by_count = stream.acknowledged_to_keep_count(count_max);
        let by_size = self
            .bytes_max
            .map(|it| stream.acknowledged_to_keep_bytes(it));
        by_count.max(by_size.unwrap_or(0))
    }
}

/// What a transaction has done to the size of one table.
#[derive(Clone, Copy, Debug)]
pub struct Growth<'a> {
    pub table: &'a Table,
    pub bytes: isize,
    pub rows: isize,
    /// For the table of timers: the call of the last timer that was set.
    pub timer: Option<CallId>,
}

/// The tables that the open transaction has written, as they were before.
#[derive(Debug, Default)]
pub(crate) struct TableSizes {
    pub(crate) is_watching: bool,
    pub(crate) last_timer: Option<CallId>,
    before: Vec<(TableId, usize, usize)>,
    /// For a job's step: the id of its pass, and what its timer takes.
    pass: Option<(u64, usize)>,
}

impl TableSizes {
    #[inline]
    pub(crate) fn before_write(&mut self, table: &Table) {
        if self.is_watching {
            self.note(table);
        }
    }

    #[cold]
    fn note(&mut self, table: &Table) {
        let id = table.def().id;
        if self.before.iter().all(|&(each, ..)| each != id) {
            self.before.push((id, memory_of(table), table.len()));
        }
    }
}

impl World {
    /// About what it takes of a voter's memory.
    pub fn memory_bytes(&self) -> usize {
        self.footprint().voter
    }

    /// The part of that which is streams, with the outcomes that they keep.
    pub fn stream_memory_bytes(&self) -> usize {
        on_a_voter(self.streams.size_bytes(), self.streams.kept_bytes())
    }

    /// The part of that which is outcomes.
    pub fn outcome_memory_bytes(&self) -> usize {
        memory_of_outcomes(self.streams.kept_bytes())
    }

    /// The same for one identity, without the first few of each stream.
    pub fn outcome_memory_of(&self, identity: Identity) -> usize {
        memory_of_outcomes(self.streams.holder(identity).kept_bytes())
    }

    /// How many more streams that keep nothing fit in this much of a voter's memory.
    pub fn streams_in(bytes: usize) -> usize {
        bytes / on_a_voter(STREAM_BYTES, 0)
    }

    /// It begins halfway through the reserve, since a world with one table that has stopped growing
    /// may stay at the start of it for good.
    pub fn ration(&self) -> Option<Ration> {
        let (limit, size) = (self.memory_limit()?, self.memory_bytes());
        let is_needed = size >= limit.nearly_full.midpoint(limit.full)
            && self.stream_memory_bytes() > limit.large;
        let share = || limit.large / on_a_voter(KEPT_ROOM_FACTOR, 1) / self.stream_count().max(1);
        is_needed.then(|| Ration {
            bytes_max: (size >= limit.full + limit.large).then(share),
        })
    }

    /// From what every voter can hold, once one of them has said so.
    #[inline]
    pub fn memory_limit(&self) -> Option<MemoryLimit> {
        MemoryLimit::of(self.counter_with_key(LIMIT_KEY))
    }

    /// Whether a node that is too small for the limit has to [measure strictly](crate::Capacity).
    /// Earlier releases did not, so their logs may hold records that all the voters would give up on.
    pub fn are_limits_binding(&self) -> bool {
        self.counter_with_key(BINDING_KEY) > 0
    }

    pub(crate) fn taken_of(&self, limit: MemoryLimit) -> usize {
        self.memory_bytes() + self.module_excess(limit).secured
    }

    /// What may be added until large tables stop growing, and until all do.
    fn left_of(&self, limit: MemoryLimit) -> (usize, usize) {
        let (size, module) = (self.memory_bytes(), self.module_excess(limit));
        (
            limit.nearly_full.saturating_sub(size + module.wanted),
            limit.full.saturating_sub(size + module.secured),
        )
    }

    pub(crate) fn voters_room_for_publish(&self) -> usize {
        self.memory_limit().map_or(usize::MAX, |limit| {
            let (for_large, for_small) = self.left_of(limit);
            limit.room_for_publish(for_large, for_small)
        })
    }

    /// How much memory a publish may take, even for a moment, besides a module of this length.
    pub fn room_for_publish(&self, module_bytes: usize) -> Result<Footprint, String> {
        let room = Footprint {
            voter: self.voters_room_for_publish(),
            edge: (self.edge_limit()).map_or(usize::MAX, |it| self.room_for_publish_on(it)),
        };
        let growth = Footprint::per_copy(module_bytes.saturating_sub(self.module_bytes()));
        room.after(growth, || "the larger module".into())
    }

    /// Whether a publish of a module of this length may begin. A patch needs less room if the voters
    /// `have_rested` from earlier modules, so that a world which has filled up since can be mended.
    pub fn admit_module(&self, module_bytes: usize, have_rested: bool) -> Result<(), String> {
        self.room_for_publish(module_bytes)?;
        self.memory_limit().map_or(Ok(()), |limit| {
            let data_bytes = self.taken_of(limit) - on_a_voter(self.module_bytes(), 0);
            let is_patch = module_bytes <= self.module_bytes() + self.module_bytes() / PATCH_SHARE;
            let rested =
                limit.check_copies_of_module(RESTED_MODULE_COPIES, module_bytes, data_bytes);
            match limit.check_module(module_bytes, data_bytes) {
                Err(_) if is_patch && (have_rested || rested.is_err()) => rested,
                Err(problem) if is_patch => Err(format!(
                    "{problem}; earlier modules still take some, so try again in {} seconds",
                    MODULE_REST.as_secs()
                )),
                verdict => verdict,
            }
        })
    }

    /// Whether the voters can hold this schema, of which they briefly have as many copies as of a module.
    pub fn admit_schema(&self, schema: &Schema) -> Result<(), String> {
        let schema_bytes = schema_bytes(schema);
        let growth = schema_bytes.saturating_sub(self.catalog.schema_bytes);
        self.memory_limit()
            .filter(|_| growth > 0)
            .map_or(Ok(()), |limit| {
                let left = limit.full.saturating_sub(self.taken_of(limit));
                let room = left.saturating_add(limit.kept_back() / 2);
                let what = || format!("a schema of {} KiB", schema_bytes >> 10);
                check_on_voters(room, schema_bytes * MODULE_COPIES, what)?;
                (self
                    .room_for_publish(0)?
                    .after(Footprint::of_schema(growth), what))
                .map(drop)
            })
    }

    pub(crate) fn module_bytes(&self) -> usize {
        self.module.as_ref().map_or(0, |it| it.bytes().len())
    }

    pub(crate) fn voters_room_for_table(&self, table: &Table) -> usize {
        self.memory_limit().map_or(isize::MAX as usize, |limit| {
            let (for_large, for_small) = self.left_of(limit);
            for_large.max(for_small.min(limit.large.saturating_sub(memory_of(table))))
        })
    }

    /// How much more memory a table may take before it is refused new rows.
    pub fn room_for_table(&self, table: &Table) -> Footprint {
        Footprint {
            voter: self.voters_room_for_table(table),
            edge: (self.edge_limit()).map_or(usize::MAX, |it| self.room_for_table_on(it, table)),
        }
    }

    /// By the voter's number.
    pub fn voter_limits(&self) -> BTreeMap<u32, u64> {
        let counters = self.known_table(COUNTERS).rows().map(stored);
        let limits = counters.filter_map(|(engine, name, limit): (bool, Vec<u8>, u64)| {
            let voter = name.strip_prefix(LIMIT).filter(|_| engine)?;
            Some((u32::from_bytes(voter).ok()?, limit))
        });
        limits.collect()
    }
}

impl Transaction<'_> {
    /// Replaces all the voters' limits, in a record that takes no offset.
    pub fn set_voter_limits(mut self, limits: &BTreeMap<u32, u64>, out: &mut Vec<u8>) {
        let name = |voter: u32| [LIMIT, &voter.to_bytes()].concat();
        let fits = "a few counters fit in a transaction";
        for voter in self.world().voter_limits().into_keys() {
            (self.remove_row(COUNTERS, &(true, name(voter)).to_bytes())).expect(fits);
        }
        for (&voter, &limit) in limits {
            (self.change_counter(true, &name(voter), |_| Some(limit))).expect(fits);
        }
        let least = limits.values().min().map_or(0, |&least| least.max(1));
        // The writer secures the module's cap again if it fits the lower limit.
        if least < self.world().counter_with_key(LIMIT_KEY)
            && self.world().reservation().secured > 0
        {
            (self.change_counter(true, SECURED, |_| Some(0))).expect(fits);
        }
        (self.change_counter(true, LIMIT, |_| Some(least))).expect(fits);
        (self.change_counter(true, BINDING, |_| Some(1))).expect(fits);
        let time = self.world().time();
        self.record(&Cause::Time(time), out);
    }

    /// Comes before the first write. Indexing must not be postponed, or the growth of an index
    /// would be put down to a later transaction.
    pub fn watch_growth(&mut self) {
        let sizes = &mut self.world.pending.sizes;
        sizes.before.clear();
        (sizes.is_watching, sizes.last_timer, sizes.pass) = (true, None, None);
    }

    /// What this timer takes of a voter's memory. Nothing is changed.
    pub fn memory_of_timer(mut self, timer: &Timer) -> usize {
        let before = memory_of(self.world().known_table(TIMERS));
        (self.put_timer(timer)).expect("one timer fits in a transaction");
        memory_of(self.world().known_table(TIMERS)).saturating_sub(before)
    }

    /// As [`Transaction::watch_growth`], for a job's step. Its pass counts as the timer that it
    /// was, so a longer place does not stop it, and a shorter error pays for nothing.
    pub fn watch_growth_of_step(&mut self, pass: u64, timer_bytes: usize) {
        self.watch_growth();
        let mut sizes = std::mem::take(&mut self.world.pending.sizes);
        sizes.note(self.world.known_table(TIMERS));
        sizes.pass = Some((pass, timer_bytes));
        self.world.pending.sizes = sizes;
    }

    /// Makes a write to one table that [`Transaction::growth`] does not see.
    pub(crate) fn leave_out_of_growth<T>(
        &mut self,
        id: TableId,
        write: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let before = memory_of(self.world.known_table(id));
        let result = write(self);
        let after = memory_of(self.world.known_table(id));
        if let Some((_, bytes, _)) = self
            .world
            .pending
            .sizes
            .before
            .iter_mut()
            .find(|it| it.0 == id)
        {
            *bytes = (*bytes + after).saturating_sub(before);
        }
        result
    }

    /// For each table that was written since [`Transaction::watch_growth`].
    pub fn growth(&self) -> impl Iterator<Item = Growth<'_>> + Clone {
        let sizes = &self.world.pending.sizes;
        let ended = (sizes.pass).filter(|&(pass, _)| self.world.run(pass).is_none());
        let counted = (sizes.before.iter()).filter(|it| it.0 != RUNS || sizes.pass.is_none());
        counted.map(move |&(id, bytes, rows)| {
            let (bytes, rows) = match ended {
                Some((_, timer_bytes)) if id == TIMERS => (bytes + timer_bytes, rows + 1),
                _ => (bytes, rows),
            };
            let table = self.world.known_table(id);
            Growth {
                table,
                bytes: memory_of(table) as isize - bytes as isize,
                rows: table.len() as isize - rows as isize,
                timer: sizes.last_timer.filter(|_| id == TIMERS),
            }
        })
    }
}
