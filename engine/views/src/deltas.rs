//! What [`crate::Views`] tells the connection groups: encoded operations, and who is to get them.

use crate::delta_router::{CellCopy, Instruction, Instructions};
use smallvec::SmallVec;
use std::ops::{BitOr, Range};
use worldkeep_schema::TableId;
use worldkeep_store::SlotId;

/// One connection. A slot may be used again once its connection is removed; keep slots dense.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct ConnectionId {
    pub group: u16,
    pub slot: u32,
}

/// A buffer that many commits and subscriptions append to. A [`DeltaRouter`](crate::DeltaRouter) finishes it,
/// and then every connection group reads it.
#[derive(Debug, Default)]
pub struct Deltas {
    pub(crate) steps: Vec<DeltaStep>,
    pub(crate) ops: Vec<u8>,
    pub(crate) topics: Vec<TopicId>,
    pub(crate) sides: Vec<(TopicId, Sides)>,
    pub(crate) instructions: Instructions,
    /// What the router has written for each keyed commit.
    pub(crate) keyed_steps: Vec<DeltaSteps>,
    /// Those to which it adds cells.
    pub(crate) request_ops: Vec<Vec<u8>>,
}

/// The part of a [`Deltas`] that one call made. Every connection group must run every one, in order,
/// once it is [finished](Deltas::finished).
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
#[must_use]
pub struct DeltaSteps {
    /// For a keyed commit, its number among those and then [`KEYED`].
    steps: Span,
    /// The operations that are not one connection's own.
    shared_ops: Span,
    op_bytes: u32,
}

const KEYED: u32 = u32::MAX;

pub(crate) type CopiedByShape = SmallVec<[(TableId, usize); 3]>;

/// The operations of a snapshot or a change of queries.
#[derive(Debug, Default)]
pub struct RequestOps {
    /// The position and the length of those that come first, while they wait in a [`Deltas`].
    waiting: Option<(u32, usize)>,
    /// How many of those bytes the router is to copy from cell tables, by shape.
    copied: CopiedByShape,
    bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(crate) struct TopicId(pub u32);

#[derive(Clone, Copy, Debug)]
pub(crate) enum DeltaStep {
    /// Spans of `topics`.
    Rewatch {
        connection: ConnectionId,
        removed: Span,
        added: Span,
    },
    /// All that this connection gets of the transaction. It comes before the shared steps.
    Own { connection: ConnectionId, ops: Span },
    /// What this connection gets after the shared steps.
    Last { connection: ConnectionId, ops: Span },
    /// A row that only one topic has, before or after.
    Row { topic: TopicId, op: Span },
    /// A row that several topics have, as a span of `sides`. A connection's sides pick its operation.
    Netted { topics: Span, ops: [Span; 3] },
}

/// Whether a row is in a set before a transaction, after it, or both.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(crate) struct Sides(u8);

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(crate) struct Span {
    start: u32,
    end: u32,
}

impl Deltas {
    pub fn clear(&mut self) {
        self.steps.clear();
        self.ops.clear();
        self.topics.clear();
        self.sides.clear();
        self.instructions.clear();
        self.keyed_steps.clear();
        self.request_ops.clear();
    }

    /// Whether the router has anything to do with it, even if no connection has.
    pub fn is_unfinished(&self) -> bool {
        !self.instructions.list.is_empty()
    }

    /// With what the router will add. Once that has been here, it is at most twice as much.
    #[inline]
    pub fn bytes(&self) -> usize {
        size_of_val(&self.steps[..])
            + self.instructions.bytes()
            + self.ops.len()
            + size_of_val(&self.topics[..])
            + size_of_val(&self.sides[..])
    }

    /// The memory that it keeps once it is cleared.
    pub fn capacity(&self) -> usize {
        capacity_of(&self.steps)
            + capacity_of(&self.ops)
            + capacity_of(&self.topics)
            + capacity_of(&self.sides)
            + capacity_of(&self.keyed_steps)
            + self.instructions.capacity()
    }

    /// All encoded operations, which [`Fanout::route`](crate::Fanout::route) names by their places.
    #[inline]
    pub fn ops(&self) -> &[u8] {
        &self.ops
    }

    /// The place of the operations of `steps` that are not one connection's own.
    pub fn shared_ops(&self, steps: DeltaSteps) -> Range<usize> {
        steps.shared_ops.range()
    }

    /// What `steps` have become, once the router has been here. They may then be empty.
    #[inline]
    pub fn finished(&self, steps: DeltaSteps) -> DeltaSteps {
        match steps.steps.end {
            KEYED => self.keyed_steps[steps.steps.start as usize],
            _ => steps,
        }
    }

    #[inline]
    pub(crate) fn steps_of(&self, steps: DeltaSteps) -> &[DeltaStep] {
        &self.steps[steps.steps.range()]
    }

    /// With those that the router is yet to copy.
    #[inline]
    pub(crate) fn op_bytes(&self) -> usize {
        self.ops.len() + self.instructions.copied_bytes
    }

    /// The steps that `write` appends.
    #[inline]
    pub(crate) fn record<T>(&mut self, write: impl FnOnce(&mut Deltas) -> T) -> (DeltaSteps, T) {
        let (steps, ops, op_bytes) = (self.steps.len(), self.ops.len(), self.op_bytes());
        let result = write(self);
        let own_end = self.steps[steps..]
            .iter()
            .rev()
            .find_map(|step| match step {
                DeltaStep::Own { ops, .. } => Some(ops.end as usize),
                _ => None,
            });
        let steps = DeltaSteps {
            steps: Span::since(steps, &self.steps),
            shared_ops: Span::since(own_end.unwrap_or(ops), &self.ops),
            op_bytes: (self.op_bytes() - op_bytes) as u32,
        };
        (steps, result)
    }

    /// Leaves the changes that have just been added to the instructions to the router, as one commit.
    #[inline]
    pub(crate) fn end_keyed_commit(&mut self, repeated_bytes: usize) -> DeltaSteps {
        let start = (self.keyed_steps.len() + self.instructions.commit_ends.len()) as u32;
        self.instructions.end_commit(repeated_bytes);
        DeltaSteps {
            steps: Span { start, end: KEYED },
            ..DeltaSteps::default()
        }
    }

    /// Gives a connection the operations from `start` on, with the cells among them, which have so many bytes.
    pub(crate) fn add_own(
        &mut self,
        connection: ConnectionId,
        start: usize,
        (copies, bytes): (&[CellCopy], usize),
    ) {
        if !copies.is_empty() {
            let (step, copies) = (
                self.steps.len() as u32,
                self.instructions.add_copies(copies, bytes),
            );
            (self.instructions.list).push(Instruction::CopyToStep { step, copies });
        }
        let ops = Span::since(start, &self.ops);
        self.steps.push(DeltaStep::Own { connection, ops });
    }

    /// The same for those that it gets after the shared ones of a keyed commit.
    pub(crate) fn add_last(
        &mut self,
        connection: ConnectionId,
        start: usize,
        (copies, bytes): (&[CellCopy], usize),
    ) {
        let (ops, copies) = (
            Span::since(start, &self.ops),
            self.instructions.add_copies(copies, bytes),
        );
        (self.instructions.list).push(Instruction::WriteLast {
            connection,
            ops,
            copies,
        });
    }

    /// The same for the operations of a request.
    pub(crate) fn add_request(
        &mut self,
        mut ops: Vec<u8>,
        (copies, bytes): (&[CellCopy], usize),
        copied: CopiedByShape,
    ) -> RequestOps {
        if copies.is_empty() {
            return ops.into();
        }
        let (request, copies) = (
            self.request_ops.len() as u32,
            self.instructions.add_copies(copies, bytes),
        );
        (self.instructions.list).push(Instruction::CopyToRequest { request, copies });
        let waiting = Some((request, ops.len() + bytes));
        self.request_ops.push(std::mem::take(&mut ops));
        RequestOps {
            waiting,
            copied,
            bytes: ops,
        }
    }

    /// Has steps without operations come first in the latest keyed commit.
    pub(crate) fn add_to_keyed_commit(&mut self, steps: DeltaSteps) {
        (self.instructions.list).push(Instruction::BeginWith(steps.steps));
    }

    /// For the router, straight after it has written a keyed commit. `write` appends the operations.
    pub(crate) fn write_last(
        &mut self,
        connection: ConnectionId,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let ops = Span::extending(&mut self.ops, write);
        let commit = self.keyed_steps.last_mut().expect("there is one");
        self.steps
            .extend((!ops.is_empty()).then_some(DeltaStep::Last { connection, ops }));
        commit.steps = Span::since(commit.steps.start as usize, &self.steps);
        commit.shared_ops = commit.shared_ops.joined(ops).expect("nothing came between");
        commit.op_bytes = commit.shared_ops.range().len() as u32;
    }

    /// The same for steps that come before its own.
    pub(crate) fn begin_with(&mut self, first: Span) {
        let commit = self.keyed_steps.last_mut().expect("there is one");
        commit.steps = Span::extending(&mut self.steps, |steps| {
            steps.extend_from_within(first.range());
            steps.extend_from_within(commit.steps.range());
        });
    }

    pub(crate) fn rewatch(
        &mut self,
        connection: ConnectionId,
        removed: impl Iterator<Item = TopicId>,
        added: impl Iterator<Item = TopicId>,
    ) {
        let removed = Span::extending(&mut self.topics, |topics| topics.extend(removed));
        let added = Span::extending(&mut self.topics, |topics| topics.extend(added));
        if !removed.is_empty() || !added.is_empty() {
            self.steps.push(DeltaStep::Rewatch {
                connection,
                removed,
                added,
            });
        }
    }
}

pub(crate) fn capacity_of<T>(items: &Vec<T>) -> usize {
    items.capacity() * size_of::<T>()
}

impl DeltaSteps {
    #[inline]
    pub fn is_empty(self) -> bool {
        self.steps.is_empty()
    }

    /// No connection gets more than this of them.
    #[inline]
    pub fn op_bytes(self) -> usize {
        self.op_bytes as usize
    }
}

impl RequestOps {
    pub fn len(&self) -> usize {
        self.waiting.map_or(0, |it| it.1) + self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Takes what the router has made of them, out of the `deltas` in which they were begun.
    pub fn finish(&mut self, deltas: &mut Deltas) {
        if let Some((position, length)) = self.waiting.take() {
            let first = std::mem::take(&mut deltas.request_ops[position as usize]);
            assert_eq!(first.len(), length, "the router has been here");
            let later = std::mem::replace(&mut self.bytes, first);
            self.bytes.extend_from_slice(&later);
        }
    }

    /// They must be [finished](RequestOps::finish).
    pub fn bytes(&self) -> &[u8] {
        assert!(self.waiting.is_none(), "they are finished");
        &self.bytes
    }

    /// Before they are finished: those that are written, and the sizes of those that the router will add.
    pub(crate) fn parts<'a>(&'a self, deltas: &'a Deltas) -> ([&'a [u8]; 2], &'a CopiedByShape) {
        let first = (self.waiting).map_or(&[][..], |it| &deltas.request_ops[it.0 as usize]);
        ([first, &self.bytes], &self.copied)
    }

    pub(crate) fn append(&mut self, ops: &[u8]) {
        self.bytes.extend_from_slice(ops);
    }
}

impl From<Vec<u8>> for RequestOps {
    fn from(bytes: Vec<u8>) -> RequestOps {
        RequestOps {
            bytes,
            ..RequestOps::default()
        }
    }
}

impl TopicId {
    #[inline]
    pub fn slot(self) -> SlotId {
        SlotId(self.0)
    }
}

impl Sides {
    pub const NEITHER: Sides = Sides(0);
    pub const BEFORE: Sides = Sides(1);
    pub const AFTER: Sides = Sides(2);
    pub const BOTH: Sides = Sides(3);
    /// In the order of [`Sides::pick`].
    pub const SOME: [Sides; 3] = [Sides::BEFORE, Sides::AFTER, Sides::BOTH];

    #[inline]
    pub fn new(before: bool, after: bool) -> Sides {
        Sides(u8::from(before) | u8::from(after) << 1)
    }

    #[inline]
    pub fn before(self) -> bool {
        self.0 & 1 != 0
    }

    #[inline]
    pub fn after(self) -> bool {
        self.0 & 2 != 0
    }

    /// How many rows the set gains.
    #[inline]
    pub fn growth(self) -> i32 {
        i32::from(self.after()) - i32::from(self.before())
    }

    #[inline]
    pub fn pick<T>(self, choices: &[T; 3]) -> Option<&T> {
        choices.get(usize::from(self.0).wrapping_sub(1))
    }
}

impl BitOr for Sides {
    type Output = Sides;

    #[inline]
    fn bitor(self, other: Sides) -> Sides {
        Sides(self.0 | other.0)
    }
}

impl Span {
    #[inline]
    pub fn since<T>(start: usize, items: &[T]) -> Span {
        Span {
            start: start as u32,
            end: items.len().try_into().expect("a buffer under 4 GiB"),
        }
    }

    /// The items that `extend` appends.
    #[inline]
    pub fn extending<T>(items: &mut Vec<T>, extend: impl FnOnce(&mut Vec<T>)) -> Span {
        let start = items.len();
        extend(items);
        Span::since(start, items)
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.start == self.end
    }

    /// Both as one, if `next` starts where this ends or both are empty.
    #[inline]
    pub fn joined(self, next: Span) -> Option<Span> {
        match self.end == next.start {
            true => Some(Span {
                end: next.end,
                ..self
            }),
            false => (self.is_empty() && next.is_empty()).then_some(self),
        }
    }

    #[inline]
    pub fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}
