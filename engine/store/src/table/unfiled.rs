//! Lets rows that move often stay in their old groups, in hash indexes that nobody reads.
//!
//! A game declares such an index for its players' queries, which read another copy of the world.
//! Whoever does read one has these rows filed first, and from then on none is left unfiled.

use super::Table;
use crate::SlotId;
use crate::groups::group_bytes;
use crate::small_bytes::INLINE_BYTES_MAX;
use worldkeep_schema::ColumnMask;

/// Filing this many takes a few milliseconds, for which the first reader waits.
const UNFILED_MAX: usize = 1 << 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Unfiled {
    /// Any of them may be vacant by now, or hold a row that is filed.
    slots: Vec<SlotId>,
    /// A bit for each of those.
    is_listed: Vec<u64>,
    is_read: bool,
}

impl Unfiled {
    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    #[inline]
    fn has(&self, SlotId(slot): SlotId) -> bool {
        (self.is_listed.get(slot as usize / 64)).is_some_and(|bits| bits >> (slot % 64) & 1 == 1)
    }

    #[cold]
    fn add(&mut self, slot: SlotId) {
        let word = slot.0 as usize / 64;
        self.is_listed.resize(self.is_listed.len().max(word + 1), 0);
        self.is_listed[word] |= 1 << (slot.0 % 64);
        self.slots.push(slot);
    }

    pub(super) fn follow_move(&mut self, from: SlotId, to: SlotId) {
        if self.has(from) && !self.has(to) {
            self.add(to);
        }
    }
}

impl Table {
    /// Whether [`Table::replace_unfiled`] can make this change. Unless it `may_add` one, only a row
    /// that is unfiled already may stay so.
    #[inline]
    pub fn may_leave_unfiled(
        &self,
        slot: SlotId,
        row: &[u8],
        changed: ColumnMask,
        may_add: bool,
    ) -> bool {
        let mut indexes = self.indexes.iter();
        !self.unfiled.is_read
            && row.len() <= INLINE_BYTES_MAX
            && ((may_add && self.unfiled.slots.len() < UNFILED_MAX) || self.unfiled.has(slot))
            && indexes.all(|it| it.groups().is_some() || !it.mask.intersects(changed))
            && self.has_only_indexes_on(changed)
    }

    /// As [`Table::replace`], but a lookup in a hash index that is not unique then panics until
    /// [`Table::file_all`]. Returns whether the row was filed until now.
    #[inline]
    pub fn replace_unfiled(&mut self, slot: SlotId, row: &[u8]) -> bool {
        self.overwrite(slot, row);
        (!self.unfiled.has(slot))
            .then(|| self.unfiled.add(slot))
            .is_some()
    }

    /// The most that filing one such row adds to the table's size.
    #[inline]
    pub fn unfiled_row_bytes(&self) -> usize {
        self.indexes.len() * group_bytes(&[])
    }

    /// Also [catches up](Table::catch_up).
    pub fn file_all(&mut self) {
        self.unfiled.is_listed = Vec::new();
        let slots = std::mem::take(&mut self.unfiled.slots);
        let table = super::Indexed {
            layout: &self.layout,
            rows: &self.rows,
        };
        for index in self.indexes.iter_mut().filter(|it| it.groups().is_some()) {
            index.postpones = true;
            for &slot in slots.iter().filter(|&&it| table.rows.get(it).is_some()) {
                index.remove(table, slot, &mut self.scratch);
                index.insert(table, slot, &mut self.scratch);
            }
        }
        self.catch_up();
    }

    /// Comes before a lookup by someone who is likely to make more.
    #[inline]
    pub fn keep_filed_for(&mut self, index: usize) {
        if !self.unfiled.is_read
            && self
                .indexes
                .get(index)
                .is_some_and(|it| it.groups().is_some())
        {
            self.unfiled.is_read = true;
            self.file_all();
        }
    }
}
