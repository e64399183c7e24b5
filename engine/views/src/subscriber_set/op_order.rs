//! The order of operations, which must follow from what their receiver may see.
//!
//! The order in which rows are found does not: it shows whose join has reached one, and which branch of
//! a rule has it.

use super::routing::Hit;
use crate::topics::TopicGroup;
use smallvec::SmallVec;
use std::ops::Range;
use worldkeep_query::{Catalog, Key};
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
    fn of(catalog: &Catalog, change: Change) -> Place {
        let table = catalog.table(change.table);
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
pub(super) fn sort_rows<'a>(
    catalog: &Catalog,
    row_at: impl Fn(usize) -> Change<'a>,
    hits: &mut [Hit],
) {
    let rows = hits.chunk_by(|left, right| left.row == right.row);
    let place = |hits: &[Hit]| Place::of(catalog, row_at(hits[0].row as usize));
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
    /// With its place among the unwritten rows that windows of cells gain or lose. Those stay as they are read,
    /// since sorting them would double a node's work at an action game's pace. No rule has a say in them.
    InWindow(usize),
}

impl OpPlace<'_> {
    pub fn sort_key(&self, shape: TableId) -> Key {
        let (kind, number, key) = match *self {
            OpPlace::PublicWrite(position) => (0, position as u64, &[][..]),
            OpPlace::Keyed(table, key) => (1, u64::from(table.0) << 32 | key.len() as u64, key),
            OpPlace::Event(position) => (2, position as u64, &[][..]),
            OpPlace::Count => (3, 0, &[][..]),
            OpPlace::InWindow(place) => (4, place as u64, &[][..]),
        };
        let mut sort_key = Key::from_slice(&(kind << 56 | number).to_be_bytes());
        sort_key.extend(key.iter().rev().copied().chain(shape.0.to_be_bytes()));
        sort_key
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum OpOrder {
    AsWritten,
    /// By shape and key.
    OfRequest,
    OfCommit,
}

/// The operations of one connection, which are appended to a buffer.
pub(super) struct OwnOps<'o> {
    pub bytes: &'o mut Vec<u8>,
    start: usize,
    order: OpOrder,
    /// Each one's sort key, and where its bytes are.
    noted: Vec<(Key, Range<usize>)>,
}

impl<'o> OwnOps<'o> {
    #[inline]
    pub fn new(bytes: &'o mut Vec<u8>, order: OpOrder) -> Self {
        let (start, noted) = (bytes.len(), Vec::new());
        OwnOps {
            bytes,
            start,
            order,
            noted,
        }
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
                _ => shape.0.to_be_bytes().into_iter().chain(key).collect(),
            };
            let end = self.bytes.len() - reader.rest().len();
            self.noted.push((sort_key, from..end));
            from = end;
        }
    }

    /// Sorts them as a read in slices does, so that they do not show how much work they took either.
    /// Any later ones stay as they are written.
    #[inline]
    pub fn end_sorting(&mut self) {
        let order = std::mem::replace(&mut self.order, OpOrder::AsWritten);
        if order == OpOrder::AsWritten || self.noted.is_sorted_by_key(|it| &it.0) {
            return;
        }
        self.noted.sort_by(|left, right| left.0.cmp(&right.0));
        let written = self.start..self.bytes.len();
        (self.noted.drain(..)).for_each(|it| self.bytes.extend_from_within(it.1));
        self.bytes.drain(written);
    }
}
