//! Secondary indexes. All three kinds tolerate duplicates, the unique ones included.
//!
//! As NULL does in SQL, a `None` in a unique index's columns exempts its row from uniqueness.

mod bulk;

use crate::groups::{Groups, group_bytes};
use crate::small_bytes::SmallBytes;
use crate::tree::{self, Tree};
use crate::{Slab, SlotId, SlotIndex};
use smallvec::SmallVec;
use std::ops::Bound;
use std::{option, slice};
use worldkeep_schema::{Codec, ColumnMask, Grid, IndexDef, IndexKind, Reader, RowLayout, Type};

/// A row's place in its group, and its entry among the members, which may be half full.
const MEMBER_BYTES: usize = 16;
/// An entry of the tree has 40 bytes. After deletions its node may have room for half as many again.
const TREE_ENTRY_BYTES: usize = 72;

/// What an index needs of its table.
#[derive(Clone, Copy)]
pub(crate) struct Indexed<'a> {
    pub(crate) layout: &'a RowLayout,
    pub(crate) rows: &'a Slab<SmallBytes>,
}

#[derive(Clone, Debug)]
pub(crate) struct Index {
    pub(crate) def: IndexDef,
    pub(crate) mask: ColumnMask,
    entries: Entries,
    /// The keys that are too long to lie in the tree's nodes.
    long_key_bytes: usize,
    /// Whether changes to groups wait for [`Index::catch_up`].
    pub(crate) postpones: bool,
}

#[derive(Clone, Debug)]
enum Entries {
    /// The rows that have a `None` may agree, so they are kept in groups.
    Unique(SlotIndex, Box<Groups>),
    Grouped(Groups),
    /// By the sort key of the index's columns, then of the primary key.
    Ordered(Tree),
}

impl Index {
    pub(crate) fn new(def: IndexDef) -> Self {
        let entries = match def.kind {
            IndexKind::Hash if def.unique => Entries::Unique(SlotIndex::default(), Box::default()),
            IndexKind::Hash => Entries::Grouped(Groups::default()),
            IndexKind::Ordered => Entries::Ordered(Tree::default()),
        };
        Index {
            mask: ColumnMask::of(&def.columns),
            def,
            entries,
            long_key_bytes: 0,
            postpones: false,
        }
    }

    /// Whether it differs from `def` in nothing but its name.
    pub(crate) fn serves_as(&self, def: &IndexDef) -> bool {
        (&self.def.columns, self.def.kind, self.def.unique) == (&def.columns, def.kind, def.unique)
            && self.def.grid == def.grid
    }

    /// The rows that hold the unique values which `row` needs, itself included.
    #[inline]
    pub(crate) fn rivals<'a>(
        &'a self,
        table: Indexed<'a>,
        row: &[u8],
        key: &mut Vec<u8>,
    ) -> Rows<'a> {
        if !self.def.unique || table.layout.has_none(row, &self.def.columns) {
            return Rows::none(table);
        }
        self.write_key(table.layout, row, key);
        self.find(table, key)
    }

    /// Replaces `key` with what this index files `row` under, without the primary key.
    #[inline]
    pub(crate) fn write_key(&self, layout: &RowLayout, row: &[u8], key: &mut Vec<u8>) {
        key.clear();
        match (self.def.grid, self.def.kind) {
            (Some(grid), _) => self.write_key_in(grid, layout, row, key),
            (_, IndexKind::Hash) => layout.write_columns(row, &self.def.columns, key),
            (_, IndexKind::Ordered) => layout.write_ordered(row, &self.def.columns, key),
        }
    }

    /// Only an index that a rule adds is ordered by cells.
    #[inline(never)]
    fn write_key_in(&self, grid: Grid, layout: &RowLayout, row: &[u8], key: &mut Vec<u8>) {
        let (equal, axes) = grid.split(&self.def.columns);
        let cells = (axes.iter()).map(|&axis| grid.cell_at(layout.coordinate(row, axis)));
        if self.def.kind == IndexKind::Hash {
            layout.write_columns(row, equal, key);
            return cells.for_each(|cell| cell.encode(key));
        }
        layout.write_ordered(row, equal, key);
        for cell in cells.map(|it| it.to_bytes()) {
            (Type::I16.write_ordered(&mut Reader::new(&cell), key)).expect("a valid value");
        }
    }

    /// Whether an update of the `changed` columns gives its row another key here.
    #[inline]
    pub(crate) fn refiles(
        &self,
        layout: &RowLayout,
        rows: [&[u8]; 2],
        changed: ColumnMask,
    ) -> bool {
        let Some(grid) = self.def.grid else {
            return self.mask.intersects(changed);
        };
        let ((equal, axes), has_changed) = (grid.split(&self.def.columns), |it: &&u16| {
            changed.contains((**it).into())
        });
        equal.iter().any(|it| has_changed(&it))
            || !(axes.iter().filter(has_changed)).all(|&it| layout.is_in_one_cell(grid, it, rows))
    }

    pub(crate) fn insert(&mut self, table: Indexed<'_>, slot: SlotId, key: &mut Vec<u8>) {
        let row = &table.rows[slot];
        self.write_key(table.layout, row, key);
        match &mut self.entries {
            Entries::Unique(_, groups) if table.layout.has_none(row, &self.def.columns) => {
                groups.insert(key, slot)
            }
            Entries::Unique(slots, _) => slots.insert(key, slot),
            Entries::Grouped(groups) if self.postpones => groups.insert_later(key, slot),
            Entries::Grouped(groups) => groups.insert(key, slot),
            Entries::Ordered(tree) => {
                table
                    .layout
                    .write_ordered(row, table.layout.key_columns(), key);
                tree.insert(key, slot);
                self.long_key_bytes += SmallBytes::heap_bytes(key.len());
            }
        }
    }

    /// The row must still be in its slot.
    pub(crate) fn remove(&mut self, table: Indexed<'_>, slot: SlotId, key: &mut Vec<u8>) {
        let row = &table.rows[slot];
        if !matches!(self.entries, Entries::Grouped(_)) {
            self.write_key(table.layout, row, key);
        }
        match &mut self.entries {
            Entries::Unique(_, groups) if table.layout.has_none(row, &self.def.columns) => {
                groups.remove(slot)
            }
            Entries::Unique(slots, _) => slots.remove(key, slot),
            Entries::Grouped(groups) if self.postpones => groups.remove_later(slot),
            Entries::Grouped(groups) => groups.remove(slot),
            Entries::Ordered(tree) => {
                table
                    .layout
                    .write_ordered(row, table.layout.key_columns(), key);
                tree.remove(key);
                self.long_key_bytes -= SmallBytes::heap_bytes(key.len());
            }
        }
    }

    /// The row in this slot is about to move to another. [`Index::end_move`] must follow.
    pub(crate) fn begin_move(&mut self, table: Indexed<'_>, from: SlotId, key: &mut Vec<u8>) {
        if self.groups_of(table, from).is_none() {
            self.remove(table, from, key);
        }
    }

    pub(crate) fn end_move(
        &mut self,
        table: Indexed<'_>,
        (from, to): (SlotId, SlotId),
        key: &mut Vec<u8>,
    ) {
        match self.groups_of(table, to) {
            Some(groups) => groups.follow_move(from, to),
            None => self.insert(table, to, key),
        }
    }

    /// Those among which the row in this slot belongs, if it does in any.
    fn groups_of(&mut self, table: Indexed<'_>, slot: SlotId) -> Option<&mut Groups> {
        let has_none = || table.layout.has_none(&table.rows[slot], &self.def.columns);
        match &mut self.entries {
            Entries::Unique(_, groups) if has_none() => Some(groups),
            Entries::Grouped(groups) => Some(groups),
            _ => None,
        }
    }

    /// As [`Table::size_bytes`](crate::Table::size_bytes), for an index of this many rows.
    pub(crate) fn size_bytes(&self, rows: usize) -> usize {
        match &self.entries {
            Entries::Unique(_, groups) => rows * SlotIndex::ENTRY_BYTES + groups.size_bytes(),
            Entries::Grouped(groups) => rows * MEMBER_BYTES + groups.size_bytes(),
            Entries::Ordered(_) => rows * TREE_ENTRY_BYTES + self.long_key_bytes,
        }
    }

    /// The most that a row with a short key takes in an index that is not unique.
    pub(crate) fn entry_bytes_max(kind: IndexKind) -> usize {
        match kind {
            IndexKind::Hash => MEMBER_BYTES + group_bytes(&[]),
            IndexKind::Ordered => TREE_ENTRY_BYTES,
        }
    }

    /// The most that one more row adds, which is when no other has its values.
    pub(crate) fn bytes_for(&self, layout: &RowLayout, row: &[u8], key: &mut Vec<u8>) -> usize {
        self.write_key(layout, row, key);
        match &self.entries {
            Entries::Unique(..) if layout.has_none(row, &self.def.columns) => {
                SlotIndex::ENTRY_BYTES + group_bytes(key)
            }
            Entries::Unique(..) => SlotIndex::ENTRY_BYTES,
            Entries::Grouped(_) => MEMBER_BYTES + group_bytes(key),
            Entries::Ordered(_) => {
                layout.write_ordered(row, layout.key_columns(), key);
                TREE_ENTRY_BYTES + SmallBytes::heap_bytes(key.len())
            }
        }
    }

    /// No row has a slot past these any more.
    pub(crate) fn truncate(&mut self, slot_count: u32) {
        match &mut self.entries {
            Entries::Unique(_, groups) => groups.truncate(slot_count),
            Entries::Grouped(groups) => groups.truncate(slot_count),
            Entries::Ordered(_) => {}
        }
    }

    pub(crate) fn catch_up(&mut self) {
        self.postpones = false;
        if let Entries::Grouped(groups) = &mut self.entries {
            groups.catch_up();
        }
    }

    #[inline]
    pub(crate) fn groups(&self) -> Option<&Groups> {
        match &self.entries {
            Entries::Grouped(groups) => Some(groups),
            _ => None,
        }
    }

    /// The rows under a key as [`Index::write_key`] gives it, or for an ordered index a prefix.
    #[inline]
    pub(crate) fn find<'a>(&'a self, table: Indexed<'a>, key: &[u8]) -> Rows<'a> {
        let columns = &self.def.columns;
        let slots = match &self.entries {
            Entries::Unique(slots, groups) => {
                let has_key = |slot| table.layout.has_values(&table.rows[slot], columns, key);
                match slots.find(key, has_key) {
                    None if !groups.is_empty() => Slots::Group(groups.members(key).iter()),
                    found => Slots::One(found.into_iter()),
                }
            }
            Entries::Grouped(groups) => Slots::Group(groups.members(key).iter()),
            Entries::Ordered(_) => {
                return self.range(table, Bound::Included(key), Bound::Included(key));
            }
        };
        Rows {
            rows: table.rows,
            slots,
        }
    }

    pub(crate) fn range<'a>(
        &'a self,
        table: Indexed<'a>,
        lower: Bound<&[u8]>,
        upper: Bound<&[u8]>,
    ) -> Rows<'a> {
        let Entries::Ordered(tree) = &self.entries else {
            panic!("index `{}` is not ordered", self.def.name);
        };
        let start = match lower {
            Bound::Included(prefix) => Some(Edge::from_slice(prefix)),
            Bound::Excluded(prefix) => past(prefix),
            Bound::Unbounded => Some(Edge::new()),
        };
        let end = match upper {
            Bound::Included(prefix) => past(prefix),
            Bound::Excluded(prefix) => Some(Edge::from_slice(prefix)),
            Bound::Unbounded => None,
        };
        let Some(start) = start.filter(|start| end.as_ref().is_none_or(|end| start < end)) else {
            return Rows::none(table);
        };
        Rows {
            rows: table.rows,
            slots: Slots::Range(tree.range(&start, end.as_deref())),
        }
    }
}

type Edge = SmallVec<[u8; 32]>;

/// The least key above all that start with `prefix`, if there is one.
fn past(prefix: &[u8]) -> Option<Edge> {
    let last = prefix.iter().rposition(|&byte| byte != u8::MAX)?;
    let mut key = Edge::from_slice(&prefix[..=last]);
    key[last] += 1;
    Some(key)
}

/// The rows that an index found. Only an ordered index gives them in a defined order.
///
/// `count`, `nth` and `nth_back` take at most logarithmic time.
#[derive(Clone, Debug)]
pub struct Rows<'a> {
    rows: &'a Slab<SmallBytes>,
    slots: Slots<'a>,
}

#[derive(Clone, Debug)]
enum Slots<'a> {
    One(option::IntoIter<SlotId>),
    Group(slice::Iter<'a, SlotId>),
    Range(tree::Range<'a>),
}

impl<'a> Rows<'a> {
    #[inline]
    pub(crate) fn none(table: Indexed<'a>) -> Self {
        Rows {
            rows: table.rows,
            slots: Slots::One(None.into_iter()),
        }
    }

    /// Leaves only the first `count` rows of a hash index. While a row's key stays, its position
    /// never rises, so a reader that goes backward can stop and go on later without missing it.
    pub fn truncate(&mut self, count: usize) {
        match &mut self.slots {
            Slots::Group(slots) => *slots = slots.as_slice()[..count.min(slots.len())].iter(),
            Slots::One(slot) if count == 0 => *slot = None.into_iter(),
            _ => {}
        }
    }

    /// Takes the last row, and returns where it is.
    #[inline]
    pub fn next_slot_back(&mut self) -> Option<SlotId> {
        match &mut self.slots {
            Slots::One(slot) => slot.next_back(),
            Slots::Group(slots) => slots.next_back().copied(),
            Slots::Range(entries) => entries.next_back(),
        }
    }

    /// Asks the processor for the next `count` rows of a hash index, which lie far apart.
    #[inline]
    pub fn prefetch(&self, count: usize) {
        if let Slots::Group(slots) = &self.slots {
            (slots.clone().take(count)).for_each(|&slot| self.rows.line(slot).prefetch());
        }
    }
}

impl<'a> Iterator for Rows<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        let slot = match &mut self.slots {
            Slots::One(slot) => slot.next()?,
            Slots::Group(slots) => *slots.next()?,
            Slots::Range(entries) => entries.next()?,
        };
        Some(&self.rows[slot])
    }

    fn nth(&mut self, skipped: usize) -> Option<&'a [u8]> {
        let slot = match &mut self.slots {
            Slots::One(slot) => slot.nth(skipped)?,
            Slots::Group(slots) => *slots.nth(skipped)?,
            Slots::Range(entries) => entries.nth(skipped)?,
        };
        Some(&self.rows[slot])
    }

    fn count(self) -> usize {
        match &self.slots {
            Slots::Range(entries) => entries.len(),
            _ => self.size_hint().0,
        }
    }

    /// Exact for a hash index. Searches know an ordered one by its giving no bound.
    #[inline]
    fn size_hint(&self) -> (usize, Option<usize>) {
        match &self.slots {
            Slots::One(slot) => slot.size_hint(),
            Slots::Group(slots) => slots.size_hint(),
            Slots::Range(_) => (0, None),
        }
    }
}

impl DoubleEndedIterator for Rows<'_> {
    #[inline]
    fn next_back(&mut self) -> Option<Self::Item> {
        let slot = self.next_slot_back()?;
        Some(&self.rows[slot])
    }

    fn nth_back(&mut self, skipped: usize) -> Option<Self::Item> {
        let slot = match &mut self.slots {
            Slots::One(slot) => slot.nth_back(skipped)?,
            Slots::Group(slots) => *slots.nth_back(skipped)?,
            Slots::Range(entries) => entries.nth_back(skipped)?,
        };
        Some(&self.rows[slot])
    }
}
