//! Builds or copies a whole index at once, on many cores.
//!
//! Inserting a large table's keys in turn misses the cache for each. So they are first dealt out
//! by their hashes' leading bits, and each part's segments are then filled inside one core's cache.

use super::{DEPTH_MAX, KeyHash, SEGMENT_BUCKETS_MAX, SlotIndex};
use crate::segment::Segment;
use crate::{Slab, SlotId, parallel};

/// A part has two to the power of this many segments, which is half a megabyte.
const PART_DEPTH: u32 = 4;
/// Dealing to more parts than two to the power of this would miss the cache itself.
const PART_BITS_MAX: u32 = 9;

impl KeyHash {
    #[inline]
    pub(crate) fn leading(self, bits: u32) -> usize {
        (u64::from(self.0) >> (32 - bits)) as usize
    }
}

impl SlotIndex {
    /// An index with the same seed, of the items that `hash` takes. That gets a buffer, and
    /// must use [`SlotIndex::hash`]. `None` if two of them `agree`.
    pub(crate) fn with_items<T: Send + Sync>(
        &self,
        items: &Slab<T>,
        hash: impl Fn(SlotId, &T, &mut Vec<u8>) -> Option<KeyHash> + Sync,
        agree: &(dyn Fn(SlotId, SlotId) -> bool + Sync),
    ) -> Option<SlotIndex> {
        let part_bits = (depth_for(items.len()).saturating_sub(PART_DEPTH)).min(PART_BITS_MAX);
        let parts = items.deal(1 << part_bits, Vec::new, |slot, item, buffer| {
            hash(slot, item, buffer).map(|hash| (hash.leading(part_bits), (hash, slot)))
        });
        self.with_parts(parts, agree)
    }

    fn with_parts(
        &self,
        parts: Vec<Vec<Vec<(KeyHash, SlotId)>>>,
        agree: &(dyn Fn(SlotId, SlotId) -> bool + Sync),
    ) -> Option<SlotIndex> {
        let count: usize = parts.iter().flatten().map(Vec::len).sum();
        let depth = depth_for(count).max(parts.len().ilog2());
        let (per_part, buckets) = (
            (1 << depth) / parts.len(),
            Segment::buckets_for(count >> depth),
        );
        let parts = parallel::map(parts, count * Self::ENTRY_BYTES, |part| {
            let mut segments = Vec::from_iter((0..per_part).map(|_| Segment::new(depth, buckets)));
            for (hash, slot) in part.into_iter().flatten() {
                let segment = &mut segments[hash.leading(depth) & (per_part - 1)];
                let rival = segment.search(hash.0, |other, _| agree(other, slot).then_some(()));
                if rival.is_some() {
                    return None;
                }
                if segment.is_nearly_full() {
                    segment.resize(2 * segment.bucket_count());
                }
                segment.insert(hash.0, slot);
            }
            Some(segments)
        });
        let parts: Vec<Vec<Segment>> = parts.into_iter().collect::<Option<_>>()?;
        Some(SlotIndex {
            hasher: self.hasher.clone(),
            directory: (0..1 << depth).collect(),
            depth,
            segments: parts.into_iter().flatten().collect(),
        })
    }
}

fn depth_for(entries: usize) -> u32 {
    let segments = Segment::buckets_for(entries).div_ceil(SEGMENT_BUCKETS_MAX);
    segments.ilog2().min(DEPTH_MAX)
}

impl Clone for SlotIndex {
    fn clone(&self) -> Self {
        let bytes = 64
            * self
                .segments
                .iter()
                .map(Segment::bucket_count)
                .sum::<usize>();
        let parts = self.segments.chunks(4 << PART_DEPTH);
        let parts = parallel::map(parts, bytes, <[Segment]>::to_vec);
        SlotIndex {
            hasher: self.hasher.clone(),
            directory: self.directory.clone(),
            depth: self.depth,
            segments: parts.into_iter().flatten().collect(),
        }
    }
}
