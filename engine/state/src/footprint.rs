//! The one measure by which writes are admitted: what something takes of a voter, and of an edge.
//!
//! Neither figure follows from the other. A voter has two copies of most things, and a third of rows
//! that change during a checkpoint, but only one of the indexes that rules add.

use crate::World;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub};
use worldkeep_store::{Fill, Table, WiderColumn};

/// Each world has its schema, its tables' definitions and their layouts. With the module's
/// description and what queries keep, random schemas took over nine times their size on a voter.
const SCHEMA_COPIES: usize = 5;

/// In bytes. It also stands for the room that is left on each. Sums and differences saturate.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Footprint {
    pub voter: usize,
    pub edge: usize,
}

/// The kind of node that lacks the room for something.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum NodeKind {
    Voter,
    Edge,
}

impl NodeKind {
    /// Every refusal for an edge's sake has these words.
    pub const AN_EDGE: &str = "an edge";
}

impl Footprint {
    pub const UNLIMITED: Footprint = Footprint::once(usize::MAX);

    /// Of what each node holds once.
    pub const fn once(bytes: usize) -> Self {
        Footprint {
            voter: bytes,
            edge: bytes,
        }
    }

    /// Of what each copy of the world holds, such as an index.
    pub const fn per_copy(bytes: usize) -> Self {
        Footprint::of_rows(bytes, 0)
    }

    /// A checkpoint holds on to the encoded form of what changes while it is written, which may be everything.
    pub const fn of_rows(copy_bytes: usize, encoded_bytes: usize) -> Self {
        Footprint {
            voter: copy_bytes.saturating_mul(2).saturating_add(encoded_bytes),
            edge: copy_bytes,
        }
    }

    pub fn of_table(table: &Table) -> Self {
        Footprint::of_rows(table.size_bytes(), table.row_bytes())
            + Footprint::once(table.added_bytes())
    }

    /// What a table takes besides once it has these wider columns, and these added ones.
    pub fn of_growth(table: &Table, wider: &[WiderColumn], fills: &[Fill]) -> Self {
        let (size_bytes, row_bytes) = table.growth_bytes(wider, Fill::bytes_of(fills));
        Footprint::of_rows(size_bytes, row_bytes)
    }

    pub(crate) fn of_schema(schema_bytes: usize) -> Self {
        Footprint::per_copy(schema_bytes * SCHEMA_COPIES)
    }

    /// About what it takes to write rows in one go: the rows, the means to undo them or their list
    /// of changes, and the copies of their logged form. Their indexes come on top.
    pub fn to_write(rows: usize, row_bytes: usize) -> Self {
        Footprint::per_copy(rows * 128 + row_bytes * 4)
    }

    #[inline]
    pub fn map(self, change: impl Fn(usize) -> usize) -> Self {
        self.combine(self, |it, _| change(it))
    }

    #[inline]
    pub fn combine(self, other: Self, combine: impl Fn(usize, usize) -> usize) -> Self {
        Footprint {
            voter: combine(self.voter, other.voter),
            edge: combine(self.edge, other.edge),
        }
    }

    /// The kind of node on which it takes more than `room`, and the two figures there.
    #[inline]
    pub fn shortfall(self, room: Footprint) -> Option<(NodeKind, usize, usize)> {
        let both = [
            (NodeKind::Voter, self.voter, room.voter),
            (NodeKind::Edge, self.edge, room.edge),
        ];
        both.into_iter().find(|(_, needed, room)| needed > room)
    }

    /// What is left of this room once `what` has taken its part, or the words of the refusal.
    pub fn after(
        self,
        needed: Footprint,
        what: impl FnOnce() -> String,
    ) -> Result<Footprint, String> {
        let Some((kind, needed, room)) = needed.shortfall(self) else {
            return Ok(self - needed);
        };
        let whose = match kind {
            NodeKind::Voter => "each voter",
            NodeKind::Edge => NodeKind::AN_EDGE,
        };
        Err(format!(
            "{} needs {} MiB of {whose}'s memory or more, and {} MiB are left",
            what(),
            needed.div_ceil(1 << 20),
            room >> 20
        ))
    }
}

impl Add for Footprint {
    type Output = Footprint;

    #[inline]
    fn add(self, other: Self) -> Self {
        self.combine(other, usize::saturating_add)
    }
}

impl AddAssign for Footprint {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sub for Footprint {
    type Output = Footprint;

    #[inline]
    fn sub(self, other: Self) -> Self {
        self.combine(other, usize::saturating_sub)
    }
}

impl Sum for Footprint {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Footprint::default(), Add::add)
    }
}

impl World {
    /// It takes a pass over the tables, but not the rows.
    pub fn footprint(&self) -> Footprint {
        self.store
            .tables()
            .map(Footprint::of_table)
            .sum::<Footprint>()
            + Footprint::of_schema(self.catalog.schema_bytes)
            + Footprint::of_rows(self.streams.size_bytes(), self.streams.kept_bytes())
            + Footprint::per_copy(self.module_bytes())
    }
}
