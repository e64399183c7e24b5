//! The order of operations, which must follow from what their receiver may see.
//!
//! The order in which rows are found does not: it shows whose join has reached one, and which branch of
//! a rule has it.

use super::routing::Hit;
use crate::delta_router::{CellCopy, CellTableId};
use crate::deltas::CopiedByShape;
use crate::topics::TopicGroup;
use smallvec::SmallVec;
use std::ops::Range;
use worldkeep_query::{Key, Table};
use worldkeep_schema::{Reader, TableId};
use worldkeep_search::primary_key;
use worldkeep_state::Change;

/// Of a row among those of a commit. Equals stay in the commit's order.
#[derive(Eq, Ord, PartialEq, PartialOrd)]
enum Place {
    PublicWrite,
    /// Whether a row was written as it came into view or left it may be a secret too.
    Keyed(TableId, usize, Key),
    Event,
}

impl Place {
    #[inline]
    fn of((table, change): (&Table, Change)) -> Place {
        if table.holds_events() {
            return Place::Event;
        }
        if table.is_public() && !change.columns.is_empty() {
            return Place::PublicWrite;
        }
        let mut key = primary_key(table, change.new.or(change.old).expect("it has a side"));
        // So that whole numbers ascend.
        key.reverse();
        Place::Keyed(change.table, key.len(), key)
    }
}

/// Takes hits that are sorted by row. Those of one row stay together, in their order.
#[inline]
pub(crate) fn sort_rows<'a>(row_of: impl Fn(&Hit) -> (&'a Table, Change<'a>), hits: &mut [Hit]) {
    let rows = hits.chunk_by(|left, right| left.row == right.row);
    let place = |hits: &[Hit]| Place::of(row_of(&hits[0]));
    if hits.first().map(|it| it.row) == hits.last().map(|it| it.row)
        || rows.clone().map(place).is_sorted()
    {
        return;
    }
    let mut rows = SmallVec::<[_; 8]>::from_iter(rows.map(|hits| (place(hits), hits)));
    rows.sort_by(|left, right| left.0.cmp(&right.0));
    let sorted = SmallVec::<[Hit; 16]>::from_iter(rows.into_iter().flat_map(|it| it.1).copied());
    hits.copy_from_slice(&sorted);
}

/// Sorts one connection's operations for a commit as [`sort_rows`] and the counts after it do the shared ones. A
/// hidden write can decide which of the two it gets.
pub(crate) enum OpPlace<'k> {
    /// With its position among the commit's changes, or among some of them.
    PublicWrite(usize),
    Keyed(TableId, &'k [u8]),
    Event(usize),
    Count,
    /// An unwritten row of a [cell](super::cells) that is added or not, with that cell's turn and its own key.
    InCell(bool, u64, &'k [u8]),
}

impl OpPlace<'_> {
    pub fn sort_key(&self, shape: TableId) -> Key {
        let (kind, number, key) = match *self {
            OpPlace::PublicWrite(position) => (0, position as u64, &[][..]),
            OpPlace::Keyed(table, key) => (1, u64::from(table.0) << 32 | key.len() as u64, key),
            OpPlace::Event(position) => (2, position as u64, &[][..]),
            OpPlace::Count => (3, 0, &[][..]),
            OpPlace::InCell(is_added, turn, key) => {
                let start = [4, u8::from(is_added)].into_iter();
                return start
                    .chain(request_sort_key(shape, Some(turn), key))
                    .collect();
            }
        };
        let mut sort_key = Key::from_slice(&(kind << 56 | number).to_be_bytes());
        sort_key.extend(key.iter().rev().copied().chain(shape.0.to_be_bytes()));
        sort_key
    }
}

/// Sorts the operations of a request. A row has a `turn` if it comes [cell by cell](super::cells).
pub(crate) fn request_sort_key(shape: TableId, turn: Option<u64>, key: &[u8]) -> Key {
    let mut sort_key = Key::from_slice(&shape.0.to_be_bytes());
    turn.inspect(|it| sort_key.extend_from_slice(&it.to_be_bytes()));
    sort_key.extend_from_slice(key);
    sort_key
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum OpOrder {
    AsWritten,
    OfRequest,
    OfCommit,
}

/// The operations of one connection, which are appended to a buffer.
pub(super) struct OwnOps<'o> {
    pub bytes: &'o mut Vec<u8>,
    start: usize,
    order: OpOrder,
    /// The cells that the router is to copy among them, and how many bytes those have.
    copies: SmallVec<[CellCopy; 32]>,
    copied_bytes: usize,
    noted_copies: usize,
    /// Kept only for a request.
    pub copied_by_shape: CopiedByShape,
    /// The sort key of each operation or cell, where its bytes are, and its position among the copies.
    noted: Vec<(Key, Range<usize>, Option<u32>)>,
}

impl<'o> OwnOps<'o> {
    #[inline]
    pub fn new(bytes: &'o mut Vec<u8>, order: OpOrder) -> Self {
        let (start, noted) = (bytes.len(), Vec::new());
        OwnOps {
            bytes,
            start,
            order,
            copies: SmallVec::new(),
            copied_bytes: 0,
            noted_copies: 0,
            copied_by_shape: CopiedByShape::new(),
            noted,
        }
    }

    /// In bytes, with the cells.
    #[inline]
    pub fn len(&self) -> usize {
        self.bytes.len() - self.start + self.copied_bytes
    }

    /// Takes a table with the size of its operations.
    #[inline]
    pub fn copy_cell(
        &mut self,
        (table, bytes): (CellTableId, usize),
        is_added: bool,
        shape: impl Fn() -> TableId,
    ) {
        let after = (self.bytes.len() - self.start) as u32;
        self.copies.extend((bytes > 0).then_some(CellCopy {
            table,
            is_added,
            after,
        }));
        self.copied_bytes += bytes;
        match self.copied_by_shape.last_mut() {
            _ if self.order != OpOrder::OfRequest => {}
            Some(last) if last.0 == shape() => last.1 += bytes,
            _ => self.copied_by_shape.push((shape(), bytes)),
        }
    }

    /// Must follow the rows of each cell, whether they are written or copied.
    #[inline]
    pub fn note_cell(&mut self, shape: TableId, (is_added, turn): (bool, u64)) {
        let sort_key = match self.order {
            OpOrder::AsWritten => return,
            OpOrder::OfRequest => request_sort_key(shape, Some(turn), &[]),
            OpOrder::OfCommit => OpPlace::InCell(is_added, turn, &[]).sort_key(shape),
        };
        let from = self.noted.last().map_or(self.start, |it| it.1.end);
        let copy = (self.noted_copies < self.copies.len()).then_some(self.noted_copies as u32);
        self.noted_copies = self.copies.len();
        self.noted.push((sort_key, from..self.bytes.len(), copy));
    }

    /// Must follow whatever is written for a group's topics: inserts and deletes, or one other operation.
    /// If the commit wrote that row, it comes with its `position` there.
    #[inline]
    pub fn note(&mut self, group: &TopicGroup, position: Option<usize>) {
        if self.order == OpOrder::AsWritten {
            return;
        }
        let mut from = self.noted.last().map_or(self.start, |it| it.1.end);
        let (mut reader, encoder) = (Reader::new(&self.bytes[from..]), group.encoder());
        let (table, shape) = (group.table(), encoder.output().shape);
        while !reader.is_empty() {
            let key = encoder
                .read_key_of_op(table, &mut reader)
                .unwrap_or_default();
            let place = match position {
                _ if group.form.role.is_count() => OpPlace::Count,
                Some(position) if table.holds_events() => OpPlace::Event(position),
                Some(position) if table.is_public() => OpPlace::PublicWrite(position),
                _ => OpPlace::Keyed(table.id(), &key),
            };
            let sort_key = match self.order {
                OpOrder::OfCommit => place.sort_key(shape),
                _ => request_sort_key(shape, None, &key),
            };
            let end = self.bytes.len() - reader.rest().len();
            self.noted.push((sort_key, from..end, None));
            from = end;
        }
    }

    /// Sorts them as a read in slices does, so that they do not show how much work they took either.
    /// Returns the cells to copy, and how many bytes those have.
    #[inline]
    pub fn finish(mut self) -> (SmallVec<[CellCopy; 32]>, usize) {
        if self.noted.is_sorted_by_key(|it| &it.0) {
            return (self.copies, self.copied_bytes);
        }
        self.noted.sort_by(|left, right| left.0.cmp(&right.0));
        let (written, mut copies) = (self.start..self.bytes.len(), SmallVec::new());
        for (_, bytes, copy) in self.noted {
            let after = (self.bytes.len() - written.end) as u32;
            copies.extend(copy.map(|it| CellCopy {
                after,
                ..self.copies[it as usize]
            }));
            self.bytes.extend_from_within(bytes);
        }
        self.bytes.drain(written);
        (copies, self.copied_bytes)
    }
}
