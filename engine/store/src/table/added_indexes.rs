//! Indexes that have only the rows which the table's owner picks.
//!
//! The table keeps a picked row filed while it changes or moves, and drops it when it is deleted.
//! They are no part of its definition or of its size, so copies of a table may differ in them.

use super::Table;
use crate::SlotId;
use crate::index::{Index, Indexed};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use worldkeep_schema::limits::FIRST_ADDED_INDEX;
use worldkeep_schema::{ColumnMask, IndexDef};

#[derive(Clone, Debug)]
pub(super) struct AddedIndex {
    pub(super) index: Index,
    /// One bit for each slot.
    picked: Vec<u64>,
    is_complete: bool,
}

impl AddedIndex {
    fn has(&self, SlotId(slot): SlotId) -> bool {
        (self.picked.get(slot as usize / 64)).is_some_and(|bits| bits >> (slot % 64) & 1 == 1)
    }

    fn toggle(&mut self, SlotId(slot): SlotId) {
        let word = slot as usize / 64;
        self.picked.resize(self.picked.len().max(word + 1), 0);
        self.picked[word] ^= 1 << (slot % 64);
    }
}

impl Table {
    /// Replaces its added indexes, whose positions count from [`FIRST_ADDED_INDEX`]. Each is empty,
    /// unless it comes with the position of one to keep.
    pub fn set_added_indexes(
        &mut self,
        wanted: impl IntoIterator<Item = (IndexDef, Option<usize>)>,
    ) {
        let mut old = Vec::from_iter(self.added.drain(..).map(Some));
        for (def, kept) in wanted {
            self.added.push(match kept {
                Some(position) => old[position - FIRST_ADDED_INDEX].take().expect("kept once"),
                None => AddedIndex {
                    index: Index::new(def),
                    picked: Vec::new(),
                    is_complete: false,
                },
            });
        }
        let size_bytes = old
            .iter()
            .flatten()
            .map(|it| it.index.size_bytes(self.len()))
            .sum();
        super::redefinition::free(old, size_bytes);
    }

    pub fn has_added_indexes(&self) -> bool {
        !self.added.is_empty()
    }

    /// Puts the row in `slot` into an added index, or takes it out.
    pub fn pick(&mut self, index: usize, slot: SlotId, is_picked: bool) {
        let (layout, rows) = (&self.layout, &self.rows);
        let added = &mut self.added[index - FIRST_ADDED_INDEX];
        if added.has(slot) != is_picked {
            added.toggle(slot);
            let update = if is_picked {
                Index::insert
            } else {
                Index::remove
            };
            update(
                &mut added.index,
                Indexed { layout, rows },
                slot,
                &mut self.scratch,
            );
        }
    }

    /// Builds an added index anew, from all the rows that are picked, and completes it.
    pub fn pick_all(&mut self, index: usize, is_picked: &(dyn Fn(&[u8]) -> bool + Sync)) {
        let words = (0..self.slot_count())
            .step_by(64)
            .map(|_| AtomicU64::new(0));
        let picked = Vec::from_iter(words);
        self.rows.deal(
            1,
            || (),
            |SlotId(slot), row, _| {
                let word = &picked[slot as usize / 64];
                // A page has whole words, and only one thread works on it.
                let bit = u64::from(is_picked(row)) << (slot % 64);
                word.store(word.load(Relaxed) | bit, Relaxed);
                None::<(usize, ())>
            },
        );
        let mut added = AddedIndex {
            index: Index::new(self.index(index).def.clone()),
            picked: picked.into_iter().map(AtomicU64::into_inner).collect(),
            is_complete: true,
        };
        let built = Index::build(added.index.def.clone(), self.indexed(), &|slot| {
            added.has(slot)
        });
        added.index = built.expect("it is not unique");
        self.added[index - FIRST_ADDED_INDEX] = added;
    }

    /// Notes that an added index has all the rows that it should.
    pub fn complete(&mut self, index: usize) {
        self.added[index - FIRST_ADDED_INDEX].is_complete = true;
    }

    /// False for an added index that it lacks, or that is not complete.
    #[inline]
    pub fn has_index(&self, index: usize) -> bool {
        let added = index.checked_sub(FIRST_ADDED_INDEX);
        added.is_none_or(|n| self.added.get(n).is_some_and(|it| it.is_complete))
    }

    #[inline]
    pub(super) fn index(&self, index: usize) -> &Index {
        (self.indexes.get(index)).unwrap_or_else(|| &self.added[index - FIRST_ADDED_INDEX].index)
    }

    /// Updates those that have the row in `slot` and one of the `changed` columns.
    #[inline]
    pub(super) fn update_added(
        &mut self,
        slot: SlotId,
        changed: ColumnMask,
        update: impl Fn(&mut Index, Indexed<'_>, SlotId, &mut Vec<u8>),
    ) {
        let (layout, rows) = (&self.layout, &self.rows);
        for added in &mut self.added {
            if added.index.mask.intersects(changed) && added.has(slot) {
                update(
                    &mut added.index,
                    Indexed { layout, rows },
                    slot,
                    &mut self.scratch,
                );
            }
        }
    }

    #[inline]
    pub(super) fn unpick(&mut self, slot: SlotId) {
        (0..self.added.len()).for_each(|n| self.pick(FIRST_ADDED_INDEX + n, slot, false));
    }

    pub(super) fn begin_added_move(&mut self, from: SlotId) {
        let (layout, rows) = (&self.layout, &self.rows);
        for added in self.added.iter_mut().filter(|it| it.has(from)) {
            (added.index).begin_move(Indexed { layout, rows }, from, &mut self.scratch);
        }
    }

    pub(super) fn end_added_move(&mut self, from: SlotId, to: SlotId) {
        let (layout, rows) = (&self.layout, &self.rows);
        for added in self.added.iter_mut().filter(|it| it.has(from)) {
            (added.index).end_move(Indexed { layout, rows }, (from, to), &mut self.scratch);
            added.toggle(from);
            added.toggle(to);
        }
    }
}
