//! Fetches what the next few calls are likely to touch, so that their cache misses overlap.
//!
//! Which rows a call reads is up to the game, so the writer guesses: those that the same stream's
//! last call read first, and those that the call's arguments name. A wrong guess costs a few
//! nanoseconds and changes nothing.

use crate::Writer;
use worldkeep_schema::{Reader, StreamId, TableId};
use worldkeep_state::{CacheLine, CallInput, KeyHash, PREFETCH_GROUP, Trail, Transaction, World};

/// 16 MiB. With more streams in use than this, some overwrite each other's.
const TRAILS_MAX: usize = 1 << 18;

/// By the low bits of the stream's id.
pub(crate) struct Trails(Vec<Trail>);

impl Default for Trails {
    fn default() -> Self {
        Trails(vec![Trail::default()])
    }
}

impl Trails {
    /// Doubles at most once, so that a new primary's first poll does not pay for all of it.
    pub(crate) fn fit(&mut self, streams: usize) {
        if self.0.len() < streams.min(TRAILS_MAX) {
            self.0.resize(2 * self.0.len(), Trail::default());
        }
    }

    #[inline]
    pub(crate) fn of(&mut self, stream: StreamId) -> &mut Trail {
        let position = stream.0 as usize & (self.0.len() - 1);
        &mut self.0[position]
    }
}

/// A call is studied once in this many runs.
const RUNS_PER_LESSON: u8 = 64;

/// For each call, which of its arguments it has been seen to use as keys, and in which tables.
#[derive(Default)]
pub(crate) struct KeyArguments {
    by_call: Vec<Habit>,
    /// The keys that one group of calls names. It is kept between groups only for its room.
    named: Vec<(TableId, KeyHash)>,
}

#[derive(Clone, Default)]
struct Habit {
    runs_until_lesson: u8,
    /// In the order of the arguments' positions.
    keys: Vec<(usize, TableId)>,
}

/// Stops at bytes that it cannot read, since they have not been checked yet.
#[inline]
fn arguments<'a>(
    world: &'a World,
    call: &CallInput<'a>,
) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    let parameters = world
        .call(call.call)
        .map_or(&[][..], |call| &call.parameters);
    let mut reader = Reader::new(call.arguments);
    parameters.iter().map_while(move |parameter| {
        let start = reader.rest();
        parameter.ty.skip(&mut reader).ok()?;
        Some(&start[..start.len() - reader.rest().len()])
    })
}

impl KeyArguments {
    /// Takes a call that has just succeeded.
    #[inline]
    pub(crate) fn learn(&mut self, call: &CallInput<'_>, transaction: &Transaction<'_>) {
        let position = call.call.0 as usize;
        if position >= self.by_call.len() {
            self.by_call.resize(position + 1, Habit::default());
        }
        let habit = &mut self.by_call[position];
        if habit.runs_until_lesson == 0 {
            habit.study(call, transaction);
        }
        habit.runs_until_lesson -= 1;
    }

    #[inline]
    fn prefetch_indexes(&mut self, world: &World, call: &CallInput<'_>) -> Option<()> {
        let mut keys = &self.by_call.get(call.call.0 as usize)?.keys[..];
        let &(last, _) = keys.last()?;
        for (position, argument) in (0..=last).zip(arguments(world, call)) {
            while let Some((&(_, id), rest)) =
                keys.split_first().filter(|(key, _)| key.0 == position)
            {
                let table = world.table(id)?;
                let hash = table.hash(argument);
                table.index_line(hash).prefetch();
                self.named.push((id, hash));
                keys = rest;
            }
        }
        Some(())
    }

    /// Reads the lines of the indexes, so it comes as long after fetching them as it can.
    #[inline]
    fn prefetch_rows(&mut self, world: &World) {
        let named = self.named.drain(..);
        let rows = named.filter_map(|(id, hash)| world.table(id)?.likely_row_line(hash));
        rows.for_each(|row| row.prefetch());
    }
}

impl Habit {
    #[cold]
    fn study(&mut self, call: &CallInput<'_>, transaction: &Transaction<'_>) {
        let world = transaction.world();
        self.runs_until_lesson = RUNS_PER_LESSON;
        self.keys.clear();
        for (position, argument) in arguments(world, call).enumerate() {
            let named = transaction.keys_read().filter(|&(id, hash)| {
                world
                    .table(id)
                    .is_some_and(|table| table.hash(argument) == hash)
            });
            self.keys.extend(named.map(|(id, _)| (position, id)));
        }
    }
}

impl Writer {
    /// Returns how many inputs it has looked at, which is at least one.
    #[inline]
    pub(crate) fn prefetch_calls(&mut self, mut inputs: Reader<'_>) -> usize {
        let (mut streams, mut count) = ([StreamId(0); PREFETCH_GROUP], 0);
        while count < PREFETCH_GROUP
            && let Ok(Some(call)) = CallInput::read(&mut inputs)
        {
            CacheLine::of(self.lead.trails.of(call.stream)).prefetch();
            (self.lead.key_arguments).prefetch_indexes(&self.ledger.world, &call);
            streams[count] = call.stream;
            count += 1;
        }
        let (trails, budgets) = (&mut self.lead.trails, &self.lead.budgets);
        self.ledger
            .world
            .prefetch_streams(&streams[..count], |stream| {
                trails.of(stream.session().stream).prefetch();
                budgets.account_line(stream.owner()).prefetch();
            });
        self.lead.key_arguments.prefetch_rows(&self.ledger.world);
        count.max(1)
    }
}
