//! One part of a [`SlotIndex`](crate::SlotIndex): a hash table of buckets, each one cache line.
//!
//! An entry lies in its hash's own bucket, or after it with only full buckets between. A search
//! compares a whole bucket at once, so it seldom reads a second line or mispredicts a branch.

use crate::{CacheLine, SlotId};

const BUCKET_ENTRIES: usize = 8;
/// No key has this hash.
pub(crate) const VACANT: u32 = 0;

#[derive(Clone, Debug)]
pub(crate) struct Segment {
    /// How many leading bits its hashes share.
    pub(crate) depth: u32,
    used: u32,
    /// A power of two of them, and never all full.
    buckets: Box<[Bucket]>,
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Bucket {
    hashes: [u32; BUCKET_ENTRIES],
    slots: [SlotId; BUCKET_ENTRIES],
}

impl Bucket {
    /// A bit for each entry that has this hash.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    fn matches(&self, hash: u32) -> u8 {
        use std::arch::x86_64::*;
        // SAFETY: every x86-64 processor has SSE2, and any bytes are valid as both types.
        unsafe {
            let [low, high]: [__m128i; 2] = std::mem::transmute(self.hashes);
            let hash = _mm_set1_epi32(hash as i32);
            let equal = _mm_packs_epi32(_mm_cmpeq_epi32(low, hash), _mm_cmpeq_epi32(high, hash));
            _mm_movemask_epi8(_mm_packs_epi16(equal, equal)) as u8
        }
    }

    #[cfg(not(target_arch = "x86_64"))]
    #[inline(always)]
    fn matches(&self, hash: u32) -> u8 {
        (self.hashes.iter().rev()).fold(0, |bits, &each| bits << 1 | u8::from(each == hash))
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.matches(VACANT) == 0
    }
}

impl Segment {
    pub(crate) fn new(depth: u32, buckets: usize) -> Self {
        Segment {
            depth,
            used: 0,
            buckets: vec![Bucket::default(); buckets].into(),
        }
    }

    /// The fewest buckets that this many entries do not crowd.
    pub(crate) fn buckets_for(entries: usize) -> usize {
        (entries * 4 / (3 * BUCKET_ENTRIES) + 1).next_power_of_two()
    }

    /// Searches are still short below this, but it has become crowded well before.
    #[inline]
    pub(crate) fn is_nearly_full(&self) -> bool {
        self.used as usize >= self.buckets.len() * (BUCKET_ENTRIES - 1)
    }

    pub(crate) fn bucket_count(&self) -> usize {
        self.buckets.len()
    }

    #[inline]
    pub(crate) fn is_crowded(&self) -> bool {
        self.used as usize * 4 >= self.buckets.len() * BUCKET_ENTRIES * 3
    }

    /// A very small segment is left as it is, since it would soon grow again.
    #[inline]
    pub(crate) fn is_sparse(&self) -> bool {
        self.used as usize * 4 < self.buckets.len() * BUCKET_ENTRIES && self.buckets.len() > 4
    }

    #[cold]
    pub(crate) fn resize(&mut self, buckets: usize) {
        let mut resized = Segment::new(self.depth, buckets);
        (self.entries()).for_each(|(hash, slot)| resized.insert(hash, slot));
        *self = resized;
    }

    #[inline]
    pub(crate) fn line(&self, hash: u32) -> CacheLine {
        CacheLine::of(&self.buckets[self.wrap(hash as usize)])
    }

    /// Shows each slot that has this hash, with its bucket and position, until `pick` takes one.
    #[inline(always)]
    pub(crate) fn search<T>(
        &self,
        hash: u32,
        mut pick: impl FnMut(SlotId, (usize, usize)) -> Option<T>,
    ) -> Option<T> {
        let mut place = self.wrap(hash as usize);
        loop {
            let bucket = &self.buckets[place];
            let mut matches = bucket.matches(hash);
            while matches != 0 {
                let position = matches.trailing_zeros() as usize;
                if let Some(picked) = pick(bucket.slots[position], (place, position)) {
                    return Some(picked);
                }
                matches &= matches - 1;
            }
            if !bucket.is_full() {
                return None;
            }
            place = self.wrap(place + 1);
        }
    }

    #[inline]
    pub(crate) fn insert(&mut self, hash: u32, slot: SlotId) {
        let mut place = self.wrap(hash as usize);
        while self.buckets[place].is_full() {
            place = self.wrap(place + 1);
        }
        let bucket = &mut self.buckets[place];
        let position = bucket.matches(VACANT).trailing_zeros() as usize;
        (bucket.hashes[position], bucket.slots[position]) = (hash, slot);
        self.used += 1;
    }

    /// Moves later entries back into the hole, so that no tombstone is needed.
    pub(crate) fn remove(&mut self, hash: u32, slot: SlotId) {
        let found = self.search(hash, |each, at| (each == slot).then_some(at));
        let (mut hole, mut position) = found.expect("the slot is in the index");
        let mut place = hole;
        while self.buckets[place].is_full() {
            place = self.wrap(place + 1);
            let later = self.buckets[place];
            let distance_from = |start: usize| self.wrap(place.wrapping_sub(start));
            let has_passed_hole =
                |&hash: &u32| hash != VACANT && distance_from(hash as usize) >= distance_from(hole);
            if let Some(moved) = later.hashes.iter().position(has_passed_hole) {
                let bucket = &mut self.buckets[hole];
                bucket.hashes[position] = later.hashes[moved];
                bucket.slots[position] = later.slots[moved];
                (hole, position) = (place, moved);
            }
        }
        self.buckets[hole].hashes[position] = VACANT;
        self.used -= 1;
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = (u32, SlotId)> {
        let entries =
            (self.buckets.iter()).flat_map(|each| each.hashes.into_iter().zip(each.slots));
        entries.filter(|&(hash, _)| hash != VACANT)
    }

    #[inline]
    fn wrap(&self, place: usize) -> usize {
        place & (self.buckets.len() - 1)
    }
}
