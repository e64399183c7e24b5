//! The rows that a new ordered index has yet to take, dealt into ranges of its keys.
//!
//! Inserting rows in the order of their slots waits for memory at each level of a large tree. One
//! range's part of the tree stays in the cache. A row that changes meanwhile is inserted at once.

use crate::SlotId;
use crate::index::{Index, Indexed};
use crate::small_bytes::{SmallBytes, compare};

const RANGES_MAX: usize = 2048;
/// Few, since the sample is taken in one step.
const SAMPLES_PER_RANGE: usize = 4;
const PREFETCHED_ROWS: usize = 8;

#[derive(Clone, Debug)]
pub(super) struct Waiting {
    bounds: Vec<SmallBytes>,
    /// A slot stays listed if its row goes.
    ranges: Vec<Vec<SlotId>>,
    /// How many of the last range's slots have been taken, and how many of all have not.
    taken: usize,
    listed: u32,
    /// A bit for each slot whose row waits.
    bits: Vec<u64>,
}

impl Waiting {
    pub(super) fn new(index: &Index, table: Indexed<'_>) -> Self {
        let bounds = index.bounds_of_parts(table, &|_| true, (RANGES_MAX, SAMPLES_PER_RANGE));
        Waiting {
            ranges: vec![Vec::new(); bounds.len() + 1],
            bounds,
            taken: 0,
            listed: 0,
            bits: Vec::with_capacity(table.rows.slot_count() as usize / 64 + 1),
        }
    }

    pub(super) fn listed(&self) -> u32 {
        self.listed
    }

    /// All slots are added, in rising order, before any is taken.
    pub(super) fn add(
        &mut self,
        index: &Index,
        table: Indexed<'_>,
        slot: SlotId,
        key: &mut Vec<u8>,
    ) {
        let row = &table.rows[slot];
        index.write_key(table.layout, row, key);
        (table.layout).write_ordered(row, table.layout.key_columns(), key);
        let range = self.bounds.partition_point(|it| compare(it, key).is_lt());
        self.ranges[range].push(slot);
        self.listed += 1;
        self.bits.resize(slot.0 as usize / 64 + 1, 0);
        self.bits[slot.0 as usize / 64] |= 1 << (slot.0 % 64);
    }

    /// Returns whether the row in this slot was waiting.
    pub(super) fn remove(&mut self, slot: SlotId) -> bool {
        let bit = 1 << (slot.0 % 64);
        let word = self.bits.get_mut(slot.0 as usize / 64);
        word.is_some_and(|word| std::mem::replace(word, *word & !bit) & bit != 0)
    }

    /// Takes one of the listed slots, and returns it unless its row has gone.
    pub(super) fn take(&mut self, table: Indexed<'_>) -> Option<SlotId> {
        while self.ranges.pop_if(|it| it.len() == self.taken).is_some() {
            self.taken = 0;
        }
        let rest = &self.ranges.last().expect("a slot is listed")[self.taken..];
        if let Some(&later) = rest
            .get(PREFETCHED_ROWS)
            .filter(|it| it.0 < table.rows.slot_count())
        {
            table.rows.line(later).prefetch();
        }
        let slot = rest[0];
        (self.taken, self.listed) = (self.taken + 1, self.listed - 1);
        self.remove(slot).then_some(slot)
    }
}
