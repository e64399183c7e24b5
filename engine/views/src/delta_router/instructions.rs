//! What [`Views`](crate::Views) leaves for the [`DeltaRouter`](super::DeltaRouter) to do.

use crate::deltas::{ConnectionId, DeltaStep, Span, TopicId, capacity_of};
use crate::encoder::CacheOutput;
use crate::subscriber_set::Hit;
use crate::topics::TopicGroupId;
use std::sync::Arc;
use worldkeep_query::Table;
use worldkeep_schema::short::append;
use worldkeep_schema::{ColumnMask, TableId};
use worldkeep_state::{Change, RowPair};
use worldkeep_store::Burst;

/// Of each buffer.
const PREFETCHED_BYTES_MAX: usize = 32 << 10;
/// What the router needs besides a change's rows to write it for one group: a step, and a hit for each side.
const BYTES_PER_WRITING: usize = size_of::<DeltaStep>() + 2 * size_of::<Hit>();

/// The name of a cell table. It is used again once that table is closed.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct CellTableId(pub u32);

/// A topic that its key decides, with that key's code if it is short.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KeyedTopic {
    pub id: TopicId,
    pub group: TopicGroupId,
    pub code: Option<u64>,
}

#[derive(Debug)]
pub(crate) enum Instruction {
    /// Forget everything: what follows is about another copy of the world.
    Restart,
    AddGroup(TopicGroupId, Box<KeyedGroup>),
    RemoveGroup(TopicGroupId),
    List(KeyedTopic),
    Unlist(KeyedTopic),
    /// With the inserts of all its rows, in the order of their keys.
    OpenTable(KeyedTopic, CellTableId, Box<[u8]>),
    CloseTable(KeyedTopic, CellTableId),
    /// A row that some other commit has written, as a span of `rows`.
    Put(CellTableId, Span),
    Take(CellTableId, Span),
    /// Write the operations of the keyed commits up to this position in `commit_ends`, and keep the tables.
    Route {
        until: u32,
    },
    /// End the latest keyed commit with these operations for one connection, and a span of `copies` among them.
    WriteLast {
        connection: ConnectionId,
        ops: Span,
        copies: Span,
    },
    /// Begin it with a span of steps.
    BeginWith(Span),
    /// Add a span of `copies` to the operations of one connection's step, or to those of a request.
    CopyToStep {
        step: u32,
        copies: Span,
    },
    CopyToRequest {
        request: u32,
        copies: Span,
    },
}

/// A group whose topics ask nothing of a row but its values in `columns`.
#[derive(Debug)]
pub(crate) struct KeyedGroup {
    pub table: Arc<Table>,
    pub columns: ColumnMask,
    pub output: CacheOutput,
}

/// The inserts or the deletes of all of a cell's rows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CellCopy {
    pub table: CellTableId,
    pub is_added: bool,
    /// So many bytes of the other operations come before it.
    pub after: u32,
}

/// A [`RowPair`] in the rows of its instructions.
#[derive(Debug)]
pub(crate) struct PassedChange {
    columns: ColumnMask,
    start: u32,
    lengths: [u32; 2],
    pub table: TableId,
}

#[derive(Debug, Default)]
pub(crate) struct Instructions {
    pub list: Vec<Instruction>,
    /// Those of the keyed commits, and where each commit's end.
    pub changes: Vec<PassedChange>,
    pub commit_ends: Vec<u32>,
    pub rows: Vec<u8>,
    pub copies: Vec<CellCopy>,
    /// Of the operations that `copies` stand for.
    pub copied_bytes: usize,
    /// What the router will write or take in besides those, and beyond the size of `changes` and `rows`.
    pub other_bytes: usize,
}

impl Instructions {
    pub fn clear(&mut self) {
        self.list.clear();
        self.changes.clear();
        self.commit_ends.clear();
        self.rows.clear();
        self.copies.clear();
        (self.copied_bytes, self.other_bytes) = (0, 0);
    }

    pub fn capacity(&self) -> usize {
        capacity_of(&self.list)
            + capacity_of(&self.changes)
            + capacity_of(&self.commit_ends)
            + capacity_of(&self.rows)
            + capacity_of(&self.copies)
    }

    /// They lie in the cache of the core that wrote them.
    pub fn prefetch(&self) {
        let mut burst = Burst::default();
        burst.add_whole(
            &self.changes[..self
                .changes
                .len()
                .min(PREFETCHED_BYTES_MAX / size_of::<PassedChange>())],
        );
        burst.add_whole(&self.rows[..self.rows.len().min(PREFETCHED_BYTES_MAX)]);
        burst.add_whole(
            &self.list[..self
                .list
                .len()
                .min(PREFETCHED_BYTES_MAX / size_of::<Instruction>())],
        );
        burst.fetch();
    }

    /// With what they will add.
    #[inline]
    pub fn bytes(&self) -> usize {
        size_of_val(&self.list[..])
            + size_of_val(&self.changes[..])
            + self.rows.len()
            + self.copied_bytes
            + self.other_bytes
    }

    /// Takes them out of `list`.
    pub fn append(&mut self, list: &mut Vec<Instruction>) {
        for instruction in &*list {
            if let Instruction::OpenTable(.., inserts) = instruction {
                self.other_bytes += inserts.len();
            }
        }
        self.list.append(list);
    }

    /// The router may write it once for each of so many `groups`, which are at least one, in `op_bytes` each. Returns the
    /// most that all but the first can take, which must be counted when the commit [ends](Instructions::end_commit).
    #[inline(always)]
    #[must_use]
    pub fn add_change(&mut self, change: RowPair, groups: usize, op_bytes: usize) -> usize {
        self.changes.push(PassedChange {
            columns: change.columns,
            start: self.rows.len() as u32,
            lengths: change.lengths,
            table: change.table,
        });
        append(&mut self.rows, change.bytes);
        (groups - 1) * (op_bytes + BYTES_PER_WRITING)
    }

    /// Makes room for the open commit's changes to grow so many times, so that they are not copied again and again.
    #[cold]
    pub fn expect_growth(&mut self, times: usize) {
        let open = &self.changes[self.committed_changes()..];
        let (count, bytes) = (
            open.len(),
            open.first()
                .map_or(0, |it| self.rows.len() - it.start as usize),
        );
        self.rows.reserve(bytes * times);
        self.changes.reserve(count * times);
    }

    /// Whether any change has been added since the last keyed commit.
    #[inline]
    pub fn has_open_commit(&self) -> bool {
        self.changes.len() > self.committed_changes()
    }

    /// No other row may have been added since the first of those.
    pub fn drop_open_commit(&mut self) {
        let kept = self.committed_changes();
        (self.changes.get(kept)).inspect(|first| self.rows.truncate(first.start as usize));
        self.changes.truncate(kept);
    }

    #[inline]
    fn committed_changes(&self) -> usize {
        self.commit_ends.last().map_or(0, |&it| it as usize)
    }

    /// Makes a keyed commit of the changes since the last.
    #[inline]
    pub fn end_commit(&mut self, repeated_bytes: usize) {
        self.other_bytes += repeated_bytes;
        self.commit_ends.push(self.changes.len() as u32);
        let until = self.commit_ends.len() as u32;
        match self.list.last_mut() {
            Some(Instruction::Route { until: last }) => *last = until,
            _ => self.list.push(Instruction::Route { until }),
        }
    }

    #[inline]
    pub fn change(&self, position: u32) -> Change<'_> {
        let passed = &self.changes[position as usize];
        let [old, new] = RowPair::split(&self.rows[passed.start as usize..], passed.lengths);
        Change {
            table: passed.table,
            old,
            new,
            columns: passed.columns,
        }
    }

    pub fn add_row(&mut self, row: &[u8]) -> Span {
        Span::extending(&mut self.rows, |rows| append(rows, row))
    }

    /// `bytes` is what they stand for.
    pub fn add_copies(&mut self, copies: &[CellCopy], bytes: usize) -> Span {
        self.copied_bytes += bytes;
        Span::extending(&mut self.copies, |all| all.extend_from_slice(copies))
    }
}
