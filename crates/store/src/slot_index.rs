//! A hash table from keys to slots that grows without a pause.
//!
//! It holds no keys, only 32 bits of each one's hash; the caller compares the key with the slot's
//! item. The table is split into segments by the hash's leading bits (extendible hashing), and a
//! full segment splits in two, so no insertion rehashes more than one segment.
//!
//! Its seed is random, so players cannot choose keys that collide. It cannot be iterated, so the
//! seed shows in nothing but speed.

use crate::SlotId;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use std::hash::{BuildHasher, Hasher};

/// What a `HashTable` of 4,096 buckets holds.
const SEGMENT_ENTRIES_MAX: usize = 3584;
/// A segment that is still full at this depth holds equal keys, which no split would part.
const DEPTH_MAX: u32 = 20;

#[derive(Clone, Debug)]
pub struct SlotIndex {
    hasher: RandomState,
    /// A segment for each value of a hash's leading `depth` bits.
    directory: Vec<u32>,
    depth: u32,
    segments: Vec<Segment>,
}

#[derive(Clone, Debug, Default)]
struct Segment {
    /// How many leading bits its hashes share.
    depth: u32,
    entries: HashTable<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Entry {
    hash: u32,
    slot: SlotId,
}

#[inline]
fn widen(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl Segment {
    #[inline]
    fn insert(&mut self, entry: Entry) {
        self.entries
            .insert_unique(widen(entry.hash), entry, |entry| widen(entry.hash));
    }
}

impl Default for SlotIndex {
    fn default() -> Self {
        SlotIndex {
            hasher: RandomState::default(),
            directory: vec![0],
            depth: 0,
            segments: vec![Segment::default()],
        }
    }
}

impl SlotIndex {
    /// A slot that was inserted under `key`. `has_key` rules out the others with the same hash.
    #[inline]
    pub fn find(&self, key: &[u8], mut has_key: impl FnMut(SlotId) -> bool) -> Option<SlotId> {
        let hash = self.hash(key);
        let entries = &self.segments[self.segment(hash)].entries;
        let entry = entries.find(widen(hash), |entry| {
            entry.hash == hash && has_key(entry.slot)
        });
        entry.map(|entry| entry.slot)
    }

    /// A key may have several slots.
    #[inline]
    pub fn insert(&mut self, key: &[u8], slot: SlotId) {
        let hash = self.hash(key);
        let segment = &self.segments[self.segment(hash)];
        if segment.entries.len() >= SEGMENT_ENTRIES_MAX && segment.depth < DEPTH_MAX {
            self.split(hash);
        }
        let segment = self.segment(hash);
        self.segments[segment].insert(Entry { hash, slot });
    }

    /// Panics unless the pair was inserted.
    #[inline]
    pub fn remove(&mut self, key: &[u8], slot: SlotId) {
        let hash = self.hash(key);
        let segment = self.segment(hash);
        let entries = &mut self.segments[segment].entries;
        let entry = entries.find_entry(widen(hash), |entry| *entry == Entry { hash, slot });
        entry.expect("an indexed slot").remove();
    }

    #[inline]
    fn hash(&self, key: &[u8]) -> u32 {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(key);
        (widen_fully(hasher.finish()) >> 32) as u32
    }

    #[inline]
    fn segment(&self, hash: u32) -> usize {
        self.directory[self.leading_bits(hash)] as usize
    }

    #[inline]
    fn leading_bits(&self, hash: u32) -> usize {
        (u64::from(hash) >> (32 - self.depth)) as usize
    }

    #[cold]
    fn split(&mut self, hash: u32) {
        let position = self.segment(hash);
        let old = std::mem::take(&mut self.segments[position]);
        if old.depth == self.depth {
            self.directory = self
                .directory
                .iter()
                .flat_map(|&each| [each, each])
                .collect();
            self.depth += 1;
        }
        let depth = old.depth + 1;
        let mut halves = [(); 2].map(|()| Segment {
            depth,
            entries: HashTable::with_capacity(SEGMENT_ENTRIES_MAX),
        });
        for entry in old.entries {
            halves[(entry.hash >> (32 - depth) & 1) as usize].insert(entry);
        }
        let half = 1 << (self.depth - depth);
        let upper = (self.leading_bits(hash) & !(2 * half - 1)) + half;
        self.directory[upper..upper + half].fill(self.segments.len() as u32);
        let [low, high] = halves;
        self.segments[position] = low;
        self.segments.push(high);
    }
}

#[inline]
fn widen_fully(hash: u64) -> u64 {
    (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
