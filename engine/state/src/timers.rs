//! Timers that are waiting for their time.

use crate::system::{FAILURES, RUNS, TIMERS};
use crate::{Transaction, TransactionError, World};
use std::ops::Bound;
use std::time::Duration;
use worldkeep_schema::limits::ROW_BYTES_MAX;
use worldkeep_schema::{
    CallId, Codec, Field, Missed, Reader, Refusal, Repeat, TableId, Timestamp, Type,
};

/// Leaves room in a row for a timer's other columns at their longest.
const ARGUMENT_BYTES_MAX: usize = ROW_BYTES_MAX - 64;

/// The shortest period of a repeating timer.
pub const PERIOD_MIN: Duration = Duration::from_micros(10);

#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct Timer {
    pub id: u64,
    pub due: Timestamp,
    pub call: CallId,
    pub repeat: Option<Repeat>,
    pub arguments: Vec<u8>,
}

/// The tick that a timer waits for. Ticks compare in the order of [`World::timers`].
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct Tick {
    pub due: Timestamp,
    pub id: u64,
}

impl Tick {
    /// It follows all ticks that are due by then, and no other.
    pub fn last_at(due: Timestamp) -> Self {
        Tick { due, id: u64::MAX }
    }
}

/// See [`World::watch_ticks`].
#[derive(Debug, Default)]
pub(crate) struct Watch {
    until: Option<Timestamp>,
    ticks: Vec<(Tick, bool)>,
}

pub(crate) fn columns() -> Vec<Field> {
    let missed = ["Skip", "CatchUp"].map(|name| Field::new(name, Type::unit()));
    let repeat = vec![
        Field::new("period", Type::Duration),
        Field::new("missed", Type::enumeration("Missed", missed.into())),
    ];
    vec![
        Field::new("id", Type::U64),
        Field::new("due", Type::Timestamp),
        Field::new("call", Type::U32),
        Field::new(
            "repeat",
            Type::Option(Box::new(Type::structure("Repeat", repeat))),
        ),
        Field::new("arguments", Type::Bytes),
    ]
}

impl Timer {
    pub fn catches_up(&self) -> bool {
        (self.repeat).is_some_and(|repeat| repeat.missed == Missed::CatchUp)
    }

    /// The tick that follows this one, which runs at `now`. `None` unless the timer repeats.
    pub fn next_tick(&self, now: Timestamp) -> Option<Timestamp> {
        self.tick_after(if self.catches_up() { self.due } else { now })
    }

    /// The first tick that is later than `time`. `None` unless the timer repeats.
    pub fn tick_after(&self, time: Timestamp) -> Option<Timestamp> {
        let period = self.repeat?.period;
        let into_period = time.since(self.due).as_micros() % period.as_micros().max(1);
        Some(time - Duration::from_micros(into_period as u64) + period)
    }
}

impl World {
    /// The timers that wait, soonest first, and by id among equals.
    pub fn timers(&self) -> impl Iterator<Item = Timer> {
        self.rows_in_order(TIMERS).map(stored)
    }

    /// The timers of some calls, in the order of [`World::timers`]. It reads only the start of the
    /// others, as they lie in memory.
    pub fn timers_of(&self, is_wanted: impl Fn(CallId) -> bool) -> impl Iterator<Item = Timer> {
        let rows = self.known_table(TIMERS).rows().filter(|row| {
            let start = <(u64, Timestamp, CallId)>::decode(&mut Reader::new(row));
            is_wanted(start.expect("a timer's row").2)
        });
        let mut rows = Vec::from_iter(rows);
        rows.sort_by_cached_key(|row| tick_of(row));
        rows.into_iter().map(stored)
    }

    /// The id and call of each timer, run and failure that has arguments, in no order.
    pub fn timers_with_arguments(&self) -> impl Iterator<Item = (u64, CallId)> {
        let tables = [TIMERS, RUNS, FAILURES].into_iter();
        (tables.flat_map(|id| self.known_table(id).rows())).filter_map(|row| {
            let mut row = Reader::new(row);
            let start = <(u64, Timestamp, CallId, Option<Repeat>)>::decode(&mut row);
            let (id, _, call, _) = start.expect("a timer's row");
            (row.bytes().is_ok_and(|arguments| !arguments.is_empty())).then_some((id, call))
        })
    }

    pub fn timer(&self, id: u64) -> Option<Timer> {
        self.row_with_id(TIMERS, id)
    }

    /// The ticks that follow this one, or all of them, in order. Each comes with whether its timer repeats.
    pub fn ticks_after(&self, tick: Option<Tick>) -> impl Iterator<Item = (Tick, bool)> {
        let start = tick.map_or(Bound::Unbounded, |it| Bound::Excluded((it.due, it.id)));
        self.rows_from(TIMERS, start)
            .map(|row| (tick_of(row), repeats(row)))
    }

    /// Whether its timer still waits for this tick.
    pub fn awaits(&self, tick: Tick) -> bool {
        let row = self.known_table(TIMERS).get(&tick.id.to_bytes());
        row.is_some_and(|row| tick_of(row) == tick)
    }

    /// From now on, notes each tick that a transaction sets and that is due by `until`. Returns those
    /// that it has noted since the last call, even if they were undone, as [`World::ticks_after`] does.
    pub fn watch_ticks(&mut self, until: Timestamp) -> Vec<(Tick, bool)> {
        self.watch.until = Some(until);
        std::mem::take(&mut self.watch.ticks)
    }

    /// The timers that wait, and those whose [`Run`](crate::Run) is under way.
    pub fn timer_count(&self) -> usize {
        self.known_table(TIMERS).len() + self.run_count()
    }

    pub fn next_timer_due(&self) -> Option<Timestamp> {
        Some(tick_of(self.rows_in_order(TIMERS).next()?).due)
    }

    /// Each table of scheduled work has one index, which is ordered.
    pub(crate) fn rows_in_order(&self, table: TableId) -> impl Iterator<Item = &[u8]> {
        (self.known_table(table)).range(0, Bound::Unbounded, Bound::Unbounded)
    }

    /// For a table whose index is on a time. `start` is a time, which an id may follow.
    pub(crate) fn rows_from(
        &self,
        table: TableId,
        start: Bound<impl Codec>,
    ) -> impl Iterator<Item = &[u8]> {
        let (table, mut key) = (self.known_table(table), Vec::new());
        let start = start.map(|start| {
            let written = table.write_sort_key(0, &start.to_bytes(), &mut key);
            written.expect("the index starts with a time");
            &key[..]
        });
        table.range(0, start, Bound::Unbounded)
    }

    pub(crate) fn row_with_id<T: Codec>(&self, table: TableId, id: u64) -> Option<T> {
        self.known_table(table).get(&id.to_bytes()).map(stored)
    }
}

pub(crate) fn stored<T: Codec>(row: &[u8]) -> T {
    T::from_bytes(row).expect("a row that the engine wrote")
}

fn tick_of(row: &[u8]) -> Tick {
    let (id, due) = Codec::decode(&mut Reader::new(row)).expect("a timer's row");
    Tick { due, id }
}

fn repeats(row: &[u8]) -> bool {
    let start = <(u64, Timestamp, CallId, Option<Repeat>)>::decode(&mut Reader::new(row));
    start.expect("a timer's row").3.is_some()
}

impl Transaction<'_> {
    /// Returns the timer's id, which is never reused.
    pub fn schedule(
        &mut self,
        call: CallId,
        arguments: &[u8],
        due: Timestamp,
        repeat: Option<Repeat>,
    ) -> Result<u64, TransactionError> {
        self.check_timer(call, arguments)?;
        if repeat.is_some_and(|repeat| repeat.period < PERIOD_MIN) {
            return Err(TransactionError::PeriodTooShort);
        }
        let id = self.next_timer_id()?;
        self.world.pending.sizes.last_timer = Some(call);
        self.put_timer(&Timer {
            id,
            due,
            call,
            repeat,
            arguments: arguments.into(),
        })?;
        Ok(id)
    }

    /// Checks that a timer could make this call.
    pub fn check_timer(&self, call: CallId, arguments: &[u8]) -> Result<(), TransactionError> {
        (self.world().check_call(call, arguments)).map_err(TransactionError::BadTimer)?;
        check_size(arguments.len())
    }

    /// Removes a timer, whether it waits, is under way or has failed, and the HTTP request whose answer
    /// it takes. Returns whether it was there.
    pub fn cancel(&mut self, id: u64) -> Result<bool, TransactionError> {
        let has_no_passes = self.with_buffer(|this, key| {
            id.encode(key);
            (this.world().known_table(TIMERS).get(key)).is_some_and(|row| !repeats(row))
        });
        let was_there = self.remove_timer(id)?;
        if was_there && !has_no_passes {
            self.forget_passes(id)?;
        }
        Ok(was_there)
    }

    /// As [`Transaction::cancel`], but its other passes go on.
    pub(crate) fn remove_timer(&mut self, id: u64) -> Result<bool, TransactionError> {
        if self.world().outgoing_count() > 0 {
            self.remove_outgoing(id)?;
        }
        self.take_timer_out(id)
    }

    /// For a timer that goes on in another table.
    pub(crate) fn take_timer_out(&mut self, id: u64) -> Result<bool, TransactionError> {
        self.with_buffer(|this, key| {
            id.encode(key);
            Ok(this.remove_row(TIMERS, key)?
                || this.remove_row(RUNS, key)?
                || this.remove_row(FAILURES, key)?)
        })
    }

    /// Sets a timer to its `next` tick, or removes it if there is none.
    pub fn move_timer(
        &mut self,
        timer: &mut Timer,
        next: Option<Timestamp>,
    ) -> Result<(), TransactionError> {
        let Some(next) = next else {
            return self.remove_timer(timer.id).map(drop);
        };
        let due = std::mem::replace(&mut timer.due, next);
        let moved = self.put_timer(timer);
        timer.due = due;
        moved
    }

    pub fn put_timer(&mut self, timer: &Timer) -> Result<(), TransactionError> {
        let (watch, &Timer { due, id, .. }) = (&mut self.world.watch, timer);
        if Some(due) <= watch.until {
            watch.ticks.push((Tick { due, id }, timer.repeat.is_some()));
        }
        self.put_encoded(TIMERS, timer)
    }

    pub(crate) fn put_encoded(
        &mut self,
        table: TableId,
        value: &impl Codec,
    ) -> Result<(), TransactionError> {
        self.with_buffer(|this, row| {
            value.encode(row);
            this.put_row(table, row, None)
        })
    }
}

pub(crate) fn check_size(bytes: usize) -> Result<(), TransactionError> {
    match bytes <= ARGUMENT_BYTES_MAX {
        true => Ok(()),
        false => Err(TransactionError::BadTimer(Refusal::TooLarge {
            bytes: bytes as u64,
            limit: ARGUMENT_BYTES_MAX as u64,
        })),
    }
}
