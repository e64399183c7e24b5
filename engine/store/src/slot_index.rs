//! A hash table from keys to slots that grows and shrinks without a pause.
//!
//! It holds no keys, only 32 bits of each one's hash; the caller compares the key with the slot's
//! item. The table is split into segments by the hash's leading bits (extendible hashing), and a
//! full segment splits in two, so no insertion rehashes more than one segment. A search usually
//! reads one cache line, whose place is known beforehand.
//!
//! Its seed is random, so players cannot choose keys that collide. It cannot be iterated, so the
//! seed shows in nothing but speed.

mod bulk;

use crate::segment::{Segment, VACANT};
use crate::{CacheLine, SlotId};
use foldhash::quality::RandomState;
use std::hash::{BuildHasher, Hasher};

/// A segment doubles up to this many buckets, and then splits.
const SEGMENT_BUCKETS_MAX: usize = 512;
/// A segment that is still full at this depth holds equal keys, which no split would part.
const DEPTH_MAX: u32 = 20;

#[derive(Debug)]
pub struct SlotIndex {
    hasher: RandomState,
    /// A segment for each value of a hash's leading `depth` bits.
    directory: Vec<u32>,
    depth: u32,
    segments: Vec<Segment>,
}

/// A key's hash in one index.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct KeyHash(u32);

impl Default for SlotIndex {
    fn default() -> Self {
        let segments = vec![Segment::new(0, 1)];
        SlotIndex {
            hasher: RandomState::default(),
            directory: vec![0],
            depth: 0,
            segments,
        }
    }
}

impl SlotIndex {
    /// An entry has 8 bytes, and a segment that has just been split is three eighths full.
    pub const ENTRY_BYTES: usize = 20;

    #[inline]
    pub fn hash(&self, key: &[u8]) -> KeyHash {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(key);
        KeyHash(((hasher.finish() >> 32) as u32).max(VACANT + 1))
    }

    /// A slot that was inserted under `key`. `has_key` rules out the others with the same hash.
    #[inline]
    pub fn find(&self, key: &[u8], has_key: impl FnMut(SlotId) -> bool) -> Option<SlotId> {
        self.find_hashed(self.hash(key), has_key)
    }

    #[inline]
    pub fn find_hashed(
        &self,
        hash: KeyHash,
        mut has_key: impl FnMut(SlotId) -> bool,
    ) -> Option<SlotId> {
        self.find_map(hash, |slot| has_key(slot).then_some(slot))
    }

    /// Shows the slots that have this hash until `pick` takes one.
    #[inline(always)]
    pub fn find_map<T>(
        &self,
        KeyHash(hash): KeyHash,
        mut pick: impl FnMut(SlotId) -> Option<T>,
    ) -> Option<T> {
        self.segments[self.segment(hash)].search(
            hash,
            #[inline(always)]
            |slot, _| pick(slot),
        )
    }

    /// Where a search for this hash starts.
    #[inline]
    pub fn line(&self, KeyHash(hash): KeyHash) -> CacheLine {
        self.segments[self.segment(hash)].line(hash)
    }

    /// A key may have several slots.
    #[inline]
    pub fn insert(&mut self, key: &[u8], slot: SlotId) {
        let KeyHash(hash) = self.hash(key);
        while self.segments[self.segment(hash)].is_crowded() {
            self.make_room(hash);
        }
        let segment = self.segment(hash);
        self.segments[segment].insert(hash, slot);
    }

    /// Panics unless the pair was inserted.
    #[inline]
    pub fn remove(&mut self, key: &[u8], slot: SlotId) {
        let KeyHash(hash) = self.hash(key);
        let segment = self.segment(hash);
        let segment = &mut self.segments[segment];
        segment.remove(hash, slot);
        if segment.is_sparse() {
            segment.resize(segment.bucket_count() / 2);
        }
    }

    /// Follows an item that has moved to another slot.
    pub fn refile(&mut self, key: &[u8], from: SlotId, to: SlotId) {
        self.insert(key, to);
        self.remove(key, from);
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
    fn make_room(&mut self, hash: u32) {
        let position = self.segment(hash);
        let full = &self.segments[position];
        let buckets = full.bucket_count();
        if buckets < SEGMENT_BUCKETS_MAX || full.depth == DEPTH_MAX {
            return self.segments[position].resize(2 * buckets);
        }
        let depth = full.depth + 1;
        let mut halves = [(); 2].map(|()| Segment::new(depth, buckets));
        for (hash, slot) in full.entries() {
            halves[(hash >> (32 - depth) & 1) as usize].insert(hash, slot);
        }
        if depth > self.depth {
            self.directory = self
                .directory
                .iter()
                .flat_map(|&each| [each, each])
                .collect();
            self.depth = depth;
        }
        let half = 1 << (self.depth - depth);
        let upper = (self.leading_bits(hash) & !(2 * half - 1)) + half;
        self.directory[upper..upper + half].fill(self.segments.len() as u32);
        let [low, high] = halves;
        self.segments[position] = low;
        self.segments.push(high);
    }
}
