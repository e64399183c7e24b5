//! An index that is kept current but not read: one that is being built for the table's next
//! definition, a few rows at a time, or one that the table may yet go back to.

mod waiting;

use crate::SlotId;
use crate::index::{Index, Indexed};
use waiting::{Keyed, Waiting};
use worldkeep_schema::{IndexDef, IndexKind};

/// Equal keys make a unique index slow, and this many are no passing state of a transaction.
const CLASHES_MAX: usize = 1024;
/// A run of this many keys stays in the cache while it is merged into the tree.
const RUN_KEYS_MAX: u64 = 512;

#[derive(Clone, Debug)]
pub(crate) struct SpareIndex {
    pub(crate) index: Index,
    /// It has the rows in the slots below this, which is `u32::MAX` once it has seen them all.
    end: u32,
    /// Those of them that are not in `index` yet, while an ordered one is built.
    waiting: Option<Box<Waiting>>,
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
            waiting: None,
            rows,
            clashes: 0,
            is_dropped: true,
        }
    }

    /// A slot that waits counts as half.
    pub(crate) fn slots_left(&self, table: Indexed<'_>) -> u32 {
        self.unseen_slots(table) + self.listed_slots().div_ceil(2)
    }

    fn unseen_slots(&self, table: Indexed<'_>) -> u32 {
        table.rows.slot_count().saturating_sub(self.end)
    }

    fn listed_slots(&self) -> u32 {
        self.waiting.as_ref().map_or(0, |it| it.listed())
    }

    pub(crate) fn has_clash(&self) -> bool {
        self.clashes > 0
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let long_keys = self.waiting.as_ref().map_or(0, |it| it.long_key_bytes);
        self.index.size_bytes(self.rows) + long_keys
    }

    pub(crate) fn build(&mut self, table: Indexed<'_>, slots: u32, key: &mut Vec<u8>) {
        if self.end == 0 && self.index.def.kind == IndexKind::Ordered {
            self.waiting = Some(Box::new(Waiting::new(&self.index, table)));
        }
        let mut steps = u64::from(slots) << u8::from(self.waiting.is_some());
        while steps > 0 && self.unseen_slots(table) > 0 && self.clashes <= CLASHES_MAX {
            let slot = SlotId(self.end);
            (self.end, steps) = (self.end + 1, steps - 1);
            match (&mut self.waiting, table.rows.get(slot)) {
                (Some(waiting), Some(_)) => {
                    waiting.add(self.index.key_to_merge(table, slot, key), slot);
                    self.rows += 1;
                }
                (None, Some(_)) => self.insert(table, slot, key),
                // It needs no second step.
                (Some(_), None) => steps = steps.saturating_sub(1),
                (None, None) => {}
            }
        }
        if self.unseen_slots(table) > 0 {
            return;
        }
        self.end = u32::MAX;
        while steps > 0
            && self.clashes <= CLASHES_MAX
            && let Some(waiting) = self.waiting.as_mut().filter(|it| it.listed() > 0)
        {
            let listed = waiting.listed();
            let run = waiting.take(steps.min(RUN_KEYS_MAX) as usize);
            steps -= u64::from(listed - waiting.listed());
            self.insert_run(table, run, key);
        }
        self.waiting.take_if(|it| it.listed() == 0);
    }

    /// Takes keys that have waited.
    fn insert_run(&mut self, table: Indexed<'_>, run: Vec<Keyed>, key: &mut Vec<u8>) {
        if !self.index.def.unique {
            return self.index.merge(run);
        }
        // Only its row tells whether a key may clash.
        (run.iter()).for_each(|&(_, slot)| table.rows.line(slot).prefetch());
        self.rows -= run.len();
        (run.iter()).for_each(|&(_, slot)| self.insert(table, slot, key));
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
        if self.waiting.as_mut().is_some_and(|it| it.remove(slot)) {
            self.rows -= 1;
        } else if slot.0 < self.end {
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
