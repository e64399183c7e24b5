//! Timers and counters. They are rows in tables of the engine's own, so they are undone, replayed
//! and imaged like any others.

use crate::{Transaction, TransactionError, World};
use std::ops::Bound;
use std::time::Duration;
use worldkeep_schema::limits::{NAME_BYTES_MAX, ROW_BYTES_MAX, TABLE_IDS_MAX};
use worldkeep_schema::{
    CallId, Codec, Field, IndexDef, IndexKind, Reader, Refusal, Repeat, TableDef, TableId,
    TableKind, Timestamp, Type, Visibility, write_bytes,
};

const TIMERS: TableId = TableId(TABLE_IDS_MAX as u16);
const COUNTERS: TableId = TableId(TABLE_IDS_MAX as u16 + 1);
const BY_DUE: usize = 0;
/// Leaves room in a row for a timer's other columns at their longest.
const TIMER_ARGUMENT_BYTES_MAX: usize = ROW_BYTES_MAX - 64;

/// The shortest period of a repeating timer.
pub const PERIOD_MIN: Duration = Duration::from_micros(10);

#[inline]
pub(crate) fn is_system(table: TableId) -> bool {
    table >= TIMERS
}

#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct Timer {
    pub id: u64,
    pub due: Timestamp,
    pub call: CallId,
    pub repeat: Option<Repeat>,
    pub arguments: Vec<u8>,
}

pub(crate) fn tables() -> [TableDef; 2] {
    let missed = ["Skip", "CatchUp"].map(|name| Field::new(name, Type::unit()));
    let repeat = vec![
        Field::new("period", Type::Duration),
        Field::new("missed", Type::enumeration("Missed", missed.into())),
    ];
    let timers = vec![
        Field::new("id", Type::U64),
        Field::new("due", Type::Timestamp),
        Field::new("call", Type::U32),
        Field::new(
            "repeat",
            Type::Option(Box::new(Type::structure("Repeat", repeat))),
        ),
        Field::new("arguments", Type::Bytes),
    ];
    let by_due = IndexDef {
        name: "by_due".into(),
        columns: vec![1],
        kind: IndexKind::Ordered,
        unique: false,
    };
    let counters = vec![
        Field::new("engine", Type::Bool),
        Field::new("name", Type::Bytes),
        Field::new("last", Type::U64),
    ];
    let table = |id, name: &str, columns, key, indexes| TableDef {
        id,
        name: name.into(),
        kind: TableKind::Rows,
        columns,
        key,
        indexes,
        visibility: Visibility::Private,
    };
    [
        table(TIMERS, "$timers", timers, vec![0], vec![by_due]),
        table(COUNTERS, "$counters", counters, vec![0, 1], Vec::new()),
    ]
}

impl World {
    /// All timers, soonest first, and by id among equals.
    pub fn timers(&self) -> impl Iterator<Item = Timer> {
        let rows = self.timer_rows();
        rows.map(|row| Timer::from_bytes(row).expect("a timer's row"))
    }

    pub fn timer_count(&self) -> usize {
        self.known_table(TIMERS).len()
    }

    pub fn next_timer_due(&self) -> Option<Timestamp> {
        let mut row = Reader::new(self.timer_rows().next()?);
        let (_id, due): (u64, _) = Codec::decode(&mut row).expect("a timer's row");
        Some(due)
    }

    fn timer_rows(&self) -> impl Iterator<Item = &[u8]> {
        self.known_table(TIMERS)
            .range(BY_DUE, Bound::Unbounded, Bound::Unbounded)
    }
}

impl Transaction<'_> {
    /// The next value of the counter of this name, from 1. A failed call uses up none.
    pub fn next_value(&mut self, counter: &[u8]) -> Result<u64, TransactionError> {
        self.change_counter(false, counter, |last| last.checked_add(1))
    }

    /// Makes sure that the counter gives out only values above `used` from now on.
    pub fn raise_counter(&mut self, counter: &[u8], used: u64) -> Result<(), TransactionError> {
        self.change_counter(false, counter, |last| Some(last.max(used)))
            .map(drop)
    }

    /// Returns the timer's id, which is never reused.
    pub fn schedule(
        &mut self,
        call: CallId,
        arguments: &[u8],
        due: Timestamp,
        repeat: Option<Repeat>,
    ) -> Result<u64, TransactionError> {
        self.world()
            .check_call(call, arguments)
            .map_err(TransactionError::BadTimer)?;
        if arguments.len() > TIMER_ARGUMENT_BYTES_MAX {
            let (bytes, limit) = (arguments.len() as u64, TIMER_ARGUMENT_BYTES_MAX as u64);
            return Err(TransactionError::BadTimer(Refusal::TooLarge {
                bytes,
                limit,
            }));
        }
        if repeat.is_some_and(|repeat| repeat.period < PERIOD_MIN) {
            return Err(TransactionError::PeriodTooShort);
        }
        let id = self.change_counter(true, b"timers", |last| last.checked_add(1))?;
        self.put_timer(&Timer {
            id,
            due,
            call,
            repeat,
            arguments: arguments.into(),
        })?;
        Ok(id)
    }

    /// Returns whether there was such a timer.
    pub fn cancel(&mut self, timer: u64) -> Result<bool, TransactionError> {
        self.with_buffer(|this, key| {
            timer.encode(key);
            this.remove_row(TIMERS, key)
        })
    }

    /// For the writer, which moves a repeating timer on as it fires.
    pub fn put_timer(&mut self, timer: &Timer) -> Result<(), TransactionError> {
        self.with_buffer(|this, row| {
            timer.encode(row);
            this.put_row(TIMERS, row, None)
        })
    }

    fn change_counter(
        &mut self,
        engine: bool,
        name: &[u8],
        change: impl FnOnce(u64) -> Option<u64>,
    ) -> Result<u64, TransactionError> {
        assert!(
            name.len() <= NAME_BYTES_MAX,
            "counters are named by the host"
        );
        self.with_buffer(|this, row| {
            engine.encode(row);
            write_bytes(row, name);
            let old = this.world().known_table(COUNTERS).get(row);
            let last = old.map_or(Ok(0), |old| u64::from_bytes(&old[row.len()..]));
            let value = change(last.expect("a counter's row"));
            let value = value.ok_or(TransactionError::CounterExhausted)?;
            value.encode(row);
            this.put_row(COUNTERS, row, None).map(|()| value)
        })
    }
}
