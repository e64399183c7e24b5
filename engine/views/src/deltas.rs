//! What [`crate::Views`] tells the connection groups: encoded operations, and who is to get them.

use std::ops::{BitOr, Range};
use worldkeep_store::SlotId;

/// One connection. A slot may be used again once its connection is removed; keep slots dense.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct ConnectionId {
    pub group: u16,
    pub slot: u32,
}

/// A buffer that many commits and subscriptions append to, and that every connection group then reads.
#[derive(Debug, Default)]
pub struct Deltas {
    pub(crate) steps: Vec<DeltaStep>,
    pub(crate) ops: Vec<u8>,
    pub(crate) topics: Vec<TopicId>,
    pub(crate) sides: Vec<(TopicId, Sides)>,
}

/// The part of a [`Deltas`] that one call made. Every connection group must run every one, in order.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
#[must_use]
pub struct DeltaSteps {
    steps: Span,
    ops: Span,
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
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.steps[..])
            + self.ops.len()
            + size_of_val(&self.topics[..])
            + size_of_val(&self.sides[..])
    }

    /// All encoded operations, which [`Fanout::route`](crate::Fanout::route) names by their places.
    #[inline]
    pub fn ops(&self) -> &[u8] {
        &self.ops
    }

    /// The place of the operations of `steps` that are not one connection's own.
    pub fn shared_ops(&self, steps: DeltaSteps) -> Range<usize> {
        let own_end = self
            .steps_of(steps)
            .iter()
            .rev()
            .find_map(|step| match step {
                DeltaStep::Own { ops, .. } => Some(ops.end),
                _ => None,
            });
        own_end.unwrap_or(steps.ops.start) as usize..steps.ops.end as usize
    }

    #[inline]
    pub(crate) fn steps_of(&self, steps: DeltaSteps) -> &[DeltaStep] {
        &self.steps[steps.steps.range()]
    }

    /// The steps that `write` appends.
    #[inline]
    pub(crate) fn record<T>(&mut self, write: impl FnOnce(&mut Deltas) -> T) -> (DeltaSteps, T) {
        let (steps, ops) = (self.steps.len(), self.ops.len());
        let result = write(self);
        let (steps, ops) = (Span::since(steps, &self.steps), Span::since(ops, &self.ops));
        (DeltaSteps { steps, ops }, result)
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

impl DeltaSteps {
    #[inline]
    pub fn is_empty(self) -> bool {
        self.steps.is_empty()
    }

    /// No connection gets more than this of them.
    #[inline]
    pub fn op_bytes(self) -> usize {
        self.ops.range().len()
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
