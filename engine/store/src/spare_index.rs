//! An index that is kept current but not read: one that is being built for the table's next
//! definition, a few rows at a time, or one that the table may yet go back to.

use crate::SlotId;
use crate::index::{Index, Indexed};
use worldkeep_schema::IndexDef;

/// Equal keys make a unique index slow, and this many are no passing state of a transaction.
const CLASHES_MAX: usize = 1024;

#[derive(Clone, Debug)]
pub(crate) struct SpareIndex {
    pub(crate) index: Index,
    /// It has the rows in the slots below this, which is `u32::MAX` once it has been built.
    end: u32,
    rows: usize,
    /// For a unique index: its rows that have no `None`, less their different keys.
    clashes: usize,
    /// Whether it is kept only in case the table goes back.
    is_dropped: bool,
}

impl SpareIndex {
    pub(crate) fn new(def: IndexDef) -> Self {
        SpareIndex {
            end: 0,
            is_dropped: false,
            ..SpareIndex::of(Index::new(def), 0)
        }
    }

    /// For an index that has all the table's rows, none of which clash.
    pub(crate) fn of(index: Index, rows: usize) -> Self {
        SpareIndex {
            index,
            end: u32::MAX,
            rows,
            clashes: 0,
            is_dropped: true,
        }
    }

    pub(crate) fn slots_left(&self, table: Indexed<'_>) -> u32 {
        table.rows.slot_count().saturating_sub(self.end)
    }

    pub(crate) fn has_clash(&self) -> bool {
        self.clashes > 0
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.index.size_bytes(self.rows)
    }

    pub(crate) fn build(&mut self, table: Indexed<'_>, slots: u32, key: &mut Vec<u8>) {
        for _ in 0..slots.min(self.slots_left(table)) {
            if self.clashes > CLASHES_MAX {
                return;
            }
            let slot = SlotId(self.end);
            self.end += 1;
            if table.rows.get(slot).is_some() {
                self.insert(table, slot, key);
            }
        }
        if self.slots_left(table) == 0 {
            self.end = u32::MAX;
        }
    }

    pub(crate) fn insert(&mut self, table: Indexed<'_>, slot: SlotId, key: &mut Vec<u8>) {
        if slot.0 < self.end {
            self.clashes += usize::from(self.has_key_of(table, slot, key));
            self.rows += 1;
            self.index.insert(table, slot, key);
            // If the table goes back, it is built anew, once the rows differ again.
            if self.is_dropped && self.clashes > CLASHES_MAX {
                *self = SpareIndex::new(self.index.def.clone());
            }
        }
    }

    /// The row must still be in its slot.
    pub(crate) fn remove(&mut self, table: Indexed<'_>, slot: SlotId, key: &mut Vec<u8>) {
        if slot.0 < self.end {
            self.index.remove(table, slot, key);
            self.rows -= 1;
            self.clashes -= usize::from(self.has_clash() && self.has_key_of(table, slot, key));
        }
    }

    fn has_key_of(&self, table: Indexed<'_>, slot: SlotId, key: &mut Vec<u8>) -> bool {
        let mut rivals = self.index.rivals(table, &table.rows[slot], key);
        rivals.next().is_some()
    }
}
