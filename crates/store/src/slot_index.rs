//! A hash table from keys to slots that grows without a pause.
//!
//! It holds no keys, only 32 bits of each one's hash; the caller compares the key with the slot's
//! item. The table is split into segments by the hash's leading bits (extendible hashing), and a
//! full segment splits in two, so no insertion rehashes more than one segment. Inside a segment it
//! probes linearly, so a search usually reads one cache line, whose place is known beforehand.
//!
//! Its seed is random, so players cannot choose keys that collide. It cannot be iterated, so the
//! seed shows in nothing but speed.

use crate::{CacheLine, SlotId};
use foldhash::quality::RandomState;
use std::hash::{BuildHasher, Hasher};

/// A segment doubles up to this many places, and then splits.
const SEGMENT_PLACES_MAX: usize = 4096;
const SEGMENT_PLACES_MIN: usize = 4;
/// A segment that is still full at this depth holds equal keys, which no split would part.
const DEPTH_MAX: u32 = 20;
const VACANT: Entry = Entry {
    hash: 0,
    slot: SlotId(u32::MAX),
};

#[derive(Clone, Debug)]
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

#[derive(Clone, Debug)]
struct Segment {
    /// How many leading bits its hashes share.
    depth: u32,
    used: u32,
    /// A power of two of them, and never all used.
    places: Box<[Entry]>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Entry {
    hash: u32,
    slot: SlotId,
}

impl Segment {
    fn new(depth: u32, places: usize) -> Self {
        Segment {
            depth,
            used: 0,
            places: vec![VACANT; places].into(),
        }
    }

    #[inline]
    fn wrap(&self, place: usize) -> usize {
        place & (self.places.len() - 1)
    }

    /// The first place from the hash's own on that is vacant or passes `test`.
    #[inline]
    fn probe(&self, hash: u32, mut test: impl FnMut(Entry) -> bool) -> usize {
        let mut place = self.wrap(hash as usize);
        while self.places[place] != VACANT && !test(self.places[place]) {
            place = self.wrap(place + 1);
        }
        place
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.used as usize * 4 >= self.places.len() * 3
    }

    #[inline]
    fn insert(&mut self, entry: Entry) {
        self.places[self.probe(entry.hash, |_| false)] = entry;
        self.used += 1;
    }

    /// Moves later entries back into the hole, so that no tombstone is needed.
    #[inline]
    fn remove(&mut self, entry: Entry) {
        let mut hole = self.probe(entry.hash, |each| each == entry);
        assert_eq!(self.places[hole], entry, "the slot is not in the index");
        let mut place = self.wrap(hole + 1);
        while self.places[place] != VACANT {
            let from_home = self.wrap(place.wrapping_sub(self.places[place].hash as usize));
            if from_home >= self.wrap(place.wrapping_sub(hole)) {
                self.places[hole] = self.places[place];
                hole = place;
            }
            place = self.wrap(place + 1);
        }
        self.places[hole] = VACANT;
        self.used -= 1;
    }

    fn entries(&self) -> impl Iterator<Item = Entry> {
        self.places.iter().copied().filter(|&entry| entry != VACANT)
    }
}

impl Default for SlotIndex {
    fn default() -> Self {
        let segments = vec![Segment::new(0, SEGMENT_PLACES_MIN)];
        SlotIndex {
            hasher: RandomState::default(),
            directory: vec![0],
            depth: 0,
            segments,
        }
    }
}

impl SlotIndex {
    #[inline]
    pub fn hash(&self, key: &[u8]) -> KeyHash {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(key);
        KeyHash((hasher.finish() >> 32) as u32)
    }

    /// A slot that was inserted under `key`. `has_key` rules out the others with the same hash.
    #[inline]
    pub fn find(&self, key: &[u8], has_key: impl FnMut(SlotId) -> bool) -> Option<SlotId> {
        self.find_hashed(self.hash(key), has_key)
    }

    #[inline]
    pub fn find_hashed(
        &self,
        KeyHash(hash): KeyHash,
        mut has_key: impl FnMut(SlotId) -> bool,
    ) -> Option<SlotId> {
        let segment = &self.segments[self.segment(hash)];
        let entry =
            segment.places[segment.probe(hash, |entry| entry.hash == hash && has_key(entry.slot))];
        (entry != VACANT).then_some(entry.slot)
    }

    /// Where a search for this hash starts.
    #[inline]
    pub fn line(&self, KeyHash(hash): KeyHash) -> CacheLine {
        let segment = &self.segments[self.segment(hash)];
        CacheLine::of(&segment.places[segment.wrap(hash as usize)])
    }

    /// A key may have several slots.
    #[inline]
    pub fn insert(&mut self, key: &[u8], slot: SlotId) {
        let KeyHash(hash) = self.hash(key);
        while self.segments[self.segment(hash)].is_full() {
            self.make_room(hash);
        }
        let segment = self.segment(hash);
        self.segments[segment].insert(Entry { hash, slot });
    }

    /// Panics unless the pair was inserted.
    #[inline]
    pub fn remove(&mut self, key: &[u8], slot: SlotId) {
        let KeyHash(hash) = self.hash(key);
        let segment = self.segment(hash);
        self.segments[segment].remove(Entry { hash, slot });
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
        let places = full.places.len();
        if places < SEGMENT_PLACES_MAX || full.depth == DEPTH_MAX {
            let mut doubled = Segment::new(full.depth, 2 * places);
            full.entries().for_each(|entry| doubled.insert(entry));
            self.segments[position] = doubled;
            return;
        }
        let depth = full.depth + 1;
        let mut halves = [(); 2].map(|()| Segment::new(depth, places));
        for entry in full.entries() {
            halves[(entry.hash >> (32 - depth) & 1) as usize].insert(entry);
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
