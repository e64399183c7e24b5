//! Reading and writing rows by their key, and events.

use crate::abi::{Conflict, Op, Subject};
use crate::declare::{Listed, decode};
use crate::{Context, Event, Result, Rows, Table};
use std::fmt::Debug;
use worldkeep_schema::Codec;

#[inline]
fn subject<T: Listed>() -> Subject {
    Subject {
        table: T::POSITION,
        index: 0,
    }
}

impl Context<'_> {
    pub fn get<T: Table>(&self, key: &T::Key) -> Option<T> {
        self.request_row(Op::Get, subject::<T>(), key)
    }

    // `inline(never)` keeps one copy of the code for each table rather than for each use. A large
    // module builds and publishes in proportion to its size.
    #[inline(never)]
    pub(crate) fn request_row<T: Table>(
        &self,
        op: Op,
        subject: Subject,
        key: &impl Codec,
    ) -> Option<T> {
        let read = |count, row: &[u8]| (count > 0).then(|| decode(row));
        self.request(op, subject, |out| key.encode(out), read)
    }

    /// The row, or an error that names the table and the key.
    pub fn require<T: Table<Key: Debug>>(&self, key: &T::Key) -> Result<T> {
        self.get(key).ok_or_else(|| missing(T::TABLE, key))
    }

    pub fn contains<T: Table>(&self, key: &T::Key) -> bool {
        self.ask(Op::Get, subject::<T>(), key)
    }

    pub fn count<T: Table>(&self) -> u64 {
        self.request_number(Op::Count, subject::<T>())
    }

    /// Every row, in no particular order.
    pub fn all<T: Table>(&self) -> Rows<T> {
        Rows::of(self.request_rows(Op::All, subject::<T>(), &()))
    }

    /// The next value of the table's counter, which starts at 1.
    pub fn next_id<T: Table>(&self) -> u64 {
        self.request_number(Op::NextId, subject::<T>())
    }

    #[inline(never)]
    fn request_number(&self, op: Op, subject: Subject) -> u64 {
        self.request(op, subject, |_| (), |_, number| decode(number))
    }

    /// Makes the table's counter give only values above `used`, after rows were imported.
    pub fn skip_ids<T: Table>(&self, used: u64) {
        self.ask(Op::SkipIds, subject::<T>(), &used);
    }

    /// Adds a row. Panics on a [`Conflict`].
    #[track_caller]
    pub fn insert<T: Table>(&self, row: &T) {
        if let Err(conflict) = self.try_insert(row) {
            fail("insert into", T::TABLE, conflict);
        }
    }

    /// Replaces the row with the same key. Panics on a [`Conflict`].
    #[track_caller]
    pub fn update<T: Table>(&self, row: &T) {
        if let Err(conflict) = self.try_update(row) {
            fail("update", T::TABLE, conflict);
        }
    }

    /// Adds a row, or replaces the one with the same key. Panics if a unique value is taken.
    #[track_caller]
    pub fn upsert<T: Table>(&self, row: &T) {
        if let Err(conflict) = self.write(Op::Upsert, row) {
            fail("upsert into", T::TABLE, conflict);
        }
    }

    pub fn try_insert<T: Table>(&self, row: &T) -> Result<(), Conflict> {
        self.write(Op::Insert, row)
    }

    pub fn try_update<T: Table>(&self, row: &T) -> Result<(), Conflict> {
        self.write(Op::Update, row)
    }

    #[inline(never)]
    fn write<T: Table>(&self, op: Op, row: &T) -> Result<(), Conflict> {
        let read = |written, conflict: &[u8]| match written {
            0 => Err(decode_conflict(conflict)),
            _ => Ok(()),
        };
        self.request(op, subject::<T>(), |out| row.encode(out), read)
    }

    /// Returns whether there was such a row.
    pub fn delete<T: Table>(&self, key: &T::Key) -> bool {
        self.ask(Op::Delete, subject::<T>(), key)
    }

    /// Delivers an event with this transaction, if it commits.
    pub fn emit<E: Event>(&self, event: &E) {
        self.ask(Op::Emit, subject::<E>(), event);
    }
}

#[cold]
fn missing(table: &str, key: &dyn Debug) -> String {
    format!("no {table} {key:?}")
}

#[cold]
fn decode_conflict(bytes: &[u8]) -> Conflict {
    decode(bytes)
}

#[cold]
#[track_caller]
fn fail(verb: &str, table: &str, conflict: Conflict) -> ! {
    panic!("cannot {verb} `{table}`: {conflict}")
}
