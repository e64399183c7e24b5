//! What one record did. It is reused from record to record, so that replay does not allocate.

use crate::Receipt;
use crate::lookahead::Lookahead;
use std::ops::Range;
use worldkeep_schema::short::append;
use worldkeep_schema::{CallId, ColumnMask, Offset, TableId};

/// The room that a larger record took is given back, since the world may grow into it.
const KEPT_BYTES_MAX: usize = 8 << 20;

#[derive(Clone, Debug, Default)]
pub struct Applied {
    /// Set for a committed call, timer, hook or publish. Other records change no table of the game.
    pub offset: Option<Offset>,
    /// The call that a request or a timer named.
    pub call: Option<CallId>,
    pub receipt: Option<Receipt>,
    pub published: Option<Published>,
    /// The term that this record begins.
    pub term: Option<u64>,
    /// Whether a run began, took a step or ended.
    pub changes_runs: bool,
    pub is_purge: bool,
    tag: Range<usize>,
    changes: Vec<StoredChange>,
    events: Vec<StoredChange>,
    pub(crate) bytes: Vec<u8>,
    pub(crate) lookahead: Lookahead,
}

/// What a publish did to the tables. Its `changes` come on top of this, under the new schema.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Published {
    /// Tables whose rows were all replaced, or gained columns. These rows are not listed as changes.
    pub rewritten: Vec<TableId>,
    /// For some of those, the columns that have the same names and values as before.
    pub kept_columns: Vec<(TableId, Vec<String>)>,
    pub dropped: Vec<TableId>,
    pub schema_changed: bool,
}

/// A transaction's net change to one primary key. The two rows differ.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Change<'a> {
    pub table: TableId,
    pub old: Option<&'a [u8]>,
    pub new: Option<&'a [u8]>,
    /// The columns that an update changed, with those of cells. Every bit is set for an insert or a delete.
    pub columns: ColumnMask,
}

/// The old row and then the new one lie side by side. A table's row is absent if it is empty. An event
/// may have no bytes.
#[derive(Clone, Debug)]
pub(crate) struct StoredChange {
    pub(crate) table: TableId,
    pub(crate) old_start: usize,
    pub(crate) new_start: usize,
    pub(crate) end: usize,
    pub(crate) columns: ColumnMask,
    pub(crate) logged_bytes: u32,
}

/// A change's old row and then its new one, as the history and the router keep them.
#[derive(Clone, Copy, Debug)]
pub struct RowPair<'a> {
    pub table: TableId,
    pub columns: ColumnMask,
    pub bytes: &'a [u8],
    /// They count from 1, so that 0 means absent.
    pub lengths: [u32; 2],
}

impl<'a> RowPair<'a> {
    /// The rows with these lengths at the start of `bytes`.
    #[inline(always)]
    pub fn split(mut bytes: &'a [u8], lengths: [u32; 2]) -> [Option<&'a [u8]>; 2] {
        let mut next = |length: u32| bytes.split_off(..length.checked_sub(1)? as usize);
        [next(lengths[0]), next(lengths[1])]
    }
}

impl Applied {
    #[inline]
    pub fn tag(&self) -> &[u8] {
        &self.bytes[self.tag.clone()]
    }

    /// The changes to the game's tables, at most one for each key, in the order of first write.
    #[inline]
    pub fn changes(&self) -> impl ExactSizeIterator<Item = Change<'_>> + Clone {
        (0..self.changes.len()).map(|position| self.change(position))
    }

    /// The changes, and then the events as if they were inserted.
    #[inline]
    pub fn changes_and_events(&self) -> impl ExactSizeIterator<Item = Change<'_>> + Clone {
        (0..self.changes.len() + self.events.len()).map(
            #[inline(always)]
            |position| self.change(position),
        )
    }

    /// By its position in [`Applied::changes_and_events`].
    #[inline(always)]
    pub fn change(&self, position: usize) -> Change<'_> {
        let (change, is_event) = self.stored(position);
        let old = &self.bytes[change.old_start..change.new_start];
        let new = &self.bytes[change.new_start..change.end];
        Change {
            table: change.table,
            old: (!old.is_empty()).then_some(old),
            new: (is_event || !new.is_empty()).then_some(new),
            columns: change.columns,
        }
    }

    /// By its position in [`Applied::changes_and_events`].
    #[inline(always)]
    pub fn row_pair(&self, position: usize) -> RowPair<'_> {
        let (change, is_event) = self.stored(position);
        let [old, new] = [
            change.new_start - change.old_start,
            change.end - change.new_start,
        ];
        RowPair {
            table: change.table,
            columns: change.columns,
            bytes: &self.bytes[change.old_start..change.end],
            lengths: [
                old + usize::from(old > 0),
                new + usize::from(is_event || new > 0),
            ]
            .map(|it| it as u32),
        }
    }

    /// What the record had of that change: a whole row, a key, or a key with the columns that differ.
    #[inline(always)]
    pub fn logged_bytes(&self, position: usize) -> usize {
        self.stored(position).0.logged_bytes as usize
    }

    /// With whether it is an event.
    #[inline(always)]
    fn stored(&self, position: usize) -> (&StoredChange, bool) {
        match self.changes.get(position) {
            Some(change) => (change, false),
            None => (&self.events[position - self.changes.len()], true),
        }
    }

    /// In the order in which they were emitted.
    #[inline]
    pub fn events(&self) -> impl ExactSizeIterator<Item = (TableId, &[u8])> + Clone {
        self.events
            .iter()
            .map(|it| (it.table, &self.bytes[it.new_start..it.end]))
    }

    #[inline(always)]
    pub(crate) fn size_bytes(&self) -> usize {
        let notes = self.changes.len() + self.events.len();
        self.bytes.len() + notes * size_of::<StoredChange>()
    }

    #[inline]
    pub(crate) fn clear(&mut self) {
        if self.published.is_some() {
            // A migration may have left the buffers very large.
            *self = Applied::default();
        } else if self.size_bytes() > KEPT_BYTES_MAX {
            (self.changes, self.events, self.bytes) = Default::default();
        }
        (self.offset, self.call, self.receipt, self.tag) = (None, None, None, 0..0);
        (self.term, self.changes_runs, self.is_purge) = (None, false, false);
        self.changes.clear();
        self.events.clear();
        self.bytes.clear();
    }

    #[inline]
    pub(crate) fn push_change(&mut self, change: StoredChange) {
        self.changes.push(change);
    }

    pub(crate) fn push_event(&mut self, table: TableId, row: &[u8]) {
        let row = self.keep(row);
        self.events.push(StoredChange {
            table,
            old_start: row.start,
            new_start: row.start,
            end: row.end,
            columns: ColumnMask::ALL,
            logged_bytes: row.len() as u32,
        });
    }

    #[inline]
    pub(crate) fn set_tag(&mut self, tag: &[u8]) {
        self.tag = self.keep(tag);
    }

    #[inline]
    fn keep(&mut self, bytes: &[u8]) -> Range<usize> {
        append(&mut self.bytes, bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }
}
