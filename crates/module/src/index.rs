//! Finding rows through indexes. An index's type says what it can do, so a range on a hash
//! index, or a value of the wrong type, does not compile.

use crate::abi::{Edge, Op, Range, Subject};
use crate::declare::{decode, mistyped};
use crate::derived::Recorder;
use crate::{Context, Table};
use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};
use worldkeep_schema::{Codec, Reader};

/// An index of table `T` whose columns hold a `V`: one value, or a tuple.
pub struct Index<T, V, Order, Uniqueness> {
    position: u32,
    columns: PhantomData<fn(&T) -> V>,
    kind: PhantomData<(Order, Uniqueness)>,
}

/// Marks an index that finds rows by all of its columns only.
pub struct Hashed;
/// Marks an index that can be scanned. `Columns` nests their types: `(A, (B, ()))`.
pub struct Ordered<Columns>(PhantomData<Columns>);
/// Marks an index in which no two rows agree, unless they have a `None` in it.
pub struct Unique;
/// Marks an index in which rows may agree.
pub struct Repeating;

impl<T: Table, V, Order, Uniqueness> Index<T, V, Order, Uniqueness> {
    #[doc(hidden)]
    pub const fn new(position: u32) -> Self {
        Index {
            position,
            columns: PhantomData,
            kind: PhantomData,
        }
    }

    #[inline]
    #[doc(hidden)]
    pub fn subject(&self) -> Subject {
        Subject {
            table: T::POSITION,
            index: self.position,
        }
    }
}

impl<'a> Context<'a> {
    /// The row with this value in a unique index. A value with a `None` in it names no row, since
    /// any number may have it; [`filter`](Context::filter) lists those.
    pub fn find<T: Table, V: Codec, O>(
        &self,
        index: Index<T, V, O, Unique>,
        value: &V,
    ) -> Option<T> {
        self.request_row(Op::Find, index.subject(), value)
    }

    /// The rows with this value, in no particular order.
    pub fn filter<T: Table, V: Codec, O, U>(&self, index: Index<T, V, O, U>, value: &V) -> Rows<T> {
        Rows::of(self.request_rows(Op::Filter, index.subject(), value))
    }

    #[inline(never)]
    pub(crate) fn request_rows(
        &self,
        op: Op,
        subject: Subject,
        input: &impl Codec,
    ) -> (u32, Vec<u8>) {
        self.request(
            op,
            subject,
            |out| input.encode(out),
            |count, rows| (count, rows.into()),
        )
    }

    /// Starts a scan of a whole ordered index.
    pub fn scan<T: Table, V, Columns, U>(
        &self,
        index: Index<T, V, Ordered<Columns>, U>,
    ) -> Scan<'_, 'a, T, Columns> {
        Scan {
            cx: self,
            subject: index.subject(),
            range: Range {
                lower: Edge::default(),
                upper: Edge::default(),
                descending: false,
                limit: u32::MAX,
            },
            skipped: 0,
            reads: None,
            types: PhantomData,
        }
    }
}

/// Part of an ordered index. `Columns` are those that are still free.
#[must_use = "a scan reads nothing until it is asked for its rows, their count or a rank"]
pub struct Scan<'c, 'a, T, Columns> {
    cx: &'c Context<'a>,
    subject: Subject,
    range: Range,
    skipped: u64,
    /// Set in a build of derived data.
    reads: Option<&'c Recorder>,
    types: PhantomData<(T, Columns)>,
}

impl<'c, 'a, T: Table, Next: Codec, Rest> Scan<'c, 'a, T, (Next, Rest)> {
    /// Keeps the rows whose next column has this value.
    pub fn with(mut self, value: &Next) -> Scan<'c, 'a, T, Rest> {
        value.encode(&mut self.range.lower.values);
        value.encode(&mut self.range.upper.values);
        self.with_columns()
    }

    /// Keeps the rows whose next column is in this range.
    pub fn range(mut self, range: impl RangeBounds<Next>) -> Scan<'c, 'a, T, ()> {
        narrow(&mut self.range.lower, range.start_bound());
        narrow(&mut self.range.upper, range.end_bound());
        self.with_columns()
    }

    fn with_columns<Columns>(self) -> Scan<'c, 'a, T, Columns> {
        Scan {
            cx: self.cx,
            subject: self.subject,
            range: self.range,
            skipped: self.skipped,
            reads: self.reads,
            types: PhantomData,
        }
    }
}

fn narrow(edge: &mut Edge, bound: Bound<&impl Codec>) {
    edge.exclusive = matches!(bound, Bound::Excluded(_));
    if let Bound::Included(value) | Bound::Excluded(value) = bound {
        value.encode(&mut edge.values);
    }
}

impl<'c, T: Table, Columns> Scan<'c, '_, T, Columns> {
    pub(crate) fn noted_in(mut self, reads: &'c Recorder) -> Self {
        self.reads = Some(reads);
        self
    }

    #[inline]
    fn note(&self, op: Op, rest: &impl Codec) {
        if let Some(reads) = self.reads {
            reads.note(self.cx, op, self.subject, |out| {
                self.range.encode(out);
                rest.encode(out);
            });
        }
    }

    /// Goes from the highest value to the lowest.
    pub fn descending(mut self) -> Self {
        self.range.descending = true;
        self
    }

    /// Stops after this many rows.
    pub fn limit(mut self, rows: u32) -> Self {
        self.range.limit = rows;
        self
    }

    /// Passes over this many rows, in logarithmic time. They do not count toward the limit.
    pub fn skip(mut self, rows: u64) -> Self {
        self.skipped = self.skipped.saturating_add(rows);
        self
    }

    pub fn rows(self) -> Rows<T> {
        self.note(Op::ScanFrom, &self.skipped);
        Rows::of(match self.skipped {
            0 => self.cx.request_rows(Op::Scan, self.subject, &self.range),
            rows => (self.cx).request_rows(Op::ScanFrom, self.subject, &(self.range, rows)),
        })
    }

    pub fn first(self) -> Option<T> {
        self.nth(0)
    }

    /// The row that has `rank` others before it, in logarithmic time.
    pub fn nth(self, rank: u64) -> Option<T> {
        let is_within = rank < self.range.limit.into();
        self.skip(rank).limit(is_within.into()).rows().next()
    }

    /// How many rows it has, in logarithmic time.
    pub fn count(self) -> u64 {
        let all: u64 = self.ask(Op::CountRange, &());
        (all.saturating_sub(self.skipped)).min(self.range.limit.into())
    }

    /// How many of its rows come before the one with this key, in logarithmic time. `None` if that
    /// row is not among them.
    pub fn rank_of(self, key: &T::Key) -> Option<u64> {
        let rank = self.ask::<Option<u64>>(Op::Rank, key)?;
        (rank.checked_sub(self.skipped)).filter(|&rank| rank < self.range.limit.into())
    }

    fn ask<R: Codec>(&self, op: Op, rest: &impl Codec) -> R {
        self.note(op, rest);
        let write = |out: &mut Vec<u8>| {
            self.range.encode(out);
            rest.encode(out);
        };
        self.cx.request(op, self.subject, write, |_, it| decode(it))
    }
}

impl<T: Table, Columns> IntoIterator for Scan<'_, '_, T, Columns> {
    type Item = T;
    type IntoIter = Rows<T>;

    fn into_iter(self) -> Rows<T> {
        self.rows()
    }
}

/// Rows as they were when they were asked for. Each is decoded when it is reached.
pub struct Rows<T> {
    bytes: Vec<u8>,
    consumed: usize,
    remaining: usize,
    row: PhantomData<T>,
}

impl<T> Rows<T> {
    pub(crate) fn of((count, bytes): (u32, Vec<u8>)) -> Self {
        Rows {
            bytes,
            consumed: 0,
            remaining: count as usize,
            row: PhantomData,
        }
    }
}

impl<T: Codec> Iterator for Rows<T> {
    type Item = T;

    #[inline(never)]
    fn next(&mut self) -> Option<T> {
        self.remaining = self.remaining.checked_sub(1)?;
        let mut reader = Reader::new(&self.bytes[self.consumed..]);
        let row = T::decode(&mut reader).unwrap_or_else(|_| mistyped());
        self.consumed = self.bytes.len() - reader.rest().len();
        Some(row)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.remaining, Some(self.remaining))
    }

    fn count(self) -> usize {
        self.remaining
    }
}

impl<T: Codec> ExactSizeIterator for Rows<T> {}
