//! The keys that a new ordered index has yet to take, dealt into ranges.
//!
//! Inserting rows in the order of their slots waits for memory at each level of a large tree. One
//! range is sorted in the cache, and fills whole leaves. A row that changes meanwhile is inserted at once.

use crate::SlotId;
use crate::index::{Index, Indexed};
use crate::small_bytes::SmallBytes;
use std::cmp::Ordering;

const RANGES_MAX: usize = 2048;
/// Few, since the sample is taken in one step.
const SAMPLES_PER_RANGE: usize = 4;
/// A longer range is halved first, so that no step takes much over a millisecond.
const SORTED_KEYS_MAX: usize = 1 << 14;

pub(super) type Keyed = (SmallBytes, SlotId);

#[derive(Clone, Debug)]
pub(super) struct Waiting {
    bounds: Vec<SmallBytes>,
    /// The first word of each bound. They fit the first-level cache, and mostly decide.
    heads: Vec<u64>,
    /// In ascending order. A key stays listed if its row goes.
    ranges: Vec<Vec<Keyed>>,
    is_last_sorted: bool,
    listed: u32,
    /// What the listed keys take that are too long to lie in their entries.
    pub(super) long_key_bytes: usize,
    /// A bit for each slot whose row waits.
    bits: Vec<u64>,
}

#[inline(always)]
fn by_key((one, _): &Keyed, (other, _): &Keyed) -> Ordering {
    one.head().cmp(&other.head()).then_with(|| one.cmp(other))
}

impl Waiting {
    pub(super) fn new(index: &Index, table: Indexed<'_>) -> Self {
        let bounds = index.bounds_of_parts(table, &|_| true, (RANGES_MAX, SAMPLES_PER_RANGE));
        Waiting {
            ranges: vec![Vec::new(); bounds.len() + 1],
            heads: bounds.iter().map(SmallBytes::head).collect(),
            bounds,
            is_last_sorted: false,
            listed: 0,
            long_key_bytes: 0,
            bits: Vec::with_capacity(table.rows.slot_count() as usize / 64 + 1),
        }
    }

    pub(super) fn listed(&self) -> u32 {
        self.listed
    }

    /// All slots are added, in rising order, before any is taken.
    pub(super) fn add(&mut self, key: SmallBytes, slot: SlotId) {
        let head = key.head();
        let mut position = self.heads.partition_point(|&it| it < head);
        if self.heads.get(position) == Some(&head) {
            position += self.bounds[position..].partition_point(|it| *it < key);
        }
        self.long_key_bytes += SmallBytes::heap_bytes(key.len());
        let range = &mut self.ranges[position];
        // Doubling could take more than the finished index is counted as.
        if range.len() == range.capacity() {
            range.reserve_exact(range.len() / 2 + 16);
        }
        range.push((key, slot));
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

    /// Takes from one to `count` of the listed keys. Returns those whose rows are still there, ascending.
    pub(super) fn take(&mut self, count: usize) -> Vec<Keyed> {
        let range = self.sorted_range();
        let mut taken = range.split_off(range.len().saturating_sub(count));
        self.listed -= taken.len() as u32;
        taken.retain(|(key, slot)| {
            self.long_key_bytes -= SmallBytes::heap_bytes(key.len());
            self.remove(*slot)
        });
        taken
    }

    fn sorted_range(&mut self) -> &mut Vec<Keyed> {
        while self.ranges.pop_if(|it| it.is_empty()).is_some() {
            self.is_last_sorted = false;
        }
        while !self.is_last_sorted {
            let last = self.ranges.last_mut().expect("a key is listed");
            if last.len() <= SORTED_KEYS_MAX {
                last.sort_unstable_by(by_key);
                self.is_last_sorted = true;
            } else {
                let half = last.len() / 2;
                last.select_nth_unstable_by(half, by_key);
                let upper = last.split_off(half);
                self.ranges.push(upper);
            }
        }
        self.ranges.last_mut().expect("a key is listed")
    }
}
