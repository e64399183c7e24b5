//! What a table knows of its rows' lengths. It is enough to tell their size once all have grown.

use crate::small_bytes::{INLINE_BYTES_MAX, SmallBytes};

/// [`SmallBytes::heap_bytes`] grows alike for long rows whose lengths differ by a multiple of this.
const PERIOD: usize = 8;
const SHORT_CLASSES: usize = INLINE_BYTES_MAX + 1;

#[derive(Clone, Debug)]
pub(super) struct Lengths {
    pub(super) bytes: usize,
    /// What the rows take that are too long to lie in their slots.
    pub(super) heap_bytes: usize,
    /// Of all the rows that it has ever had.
    pub(super) longest: usize,
    counts: [u32; SHORT_CLASSES + PERIOD],
}

impl Default for Lengths {
    fn default() -> Self {
        Lengths {
            bytes: 0,
            heap_bytes: 0,
            longest: 0,
            counts: [0; _],
        }
    }
}

/// The least length that grows as this one does.
#[inline]
fn class_of(length: usize) -> usize {
    (length.checked_sub(SHORT_CLASSES)).map_or(length, |over| SHORT_CLASSES + over % PERIOD)
}

impl Lengths {
    #[inline]
    pub(super) fn add(&mut self, length: usize) {
        self.bytes += length;
        self.heap_bytes += SmallBytes::heap_bytes(length);
        self.longest = self.longest.max(length);
        self.counts[class_of(length)] += 1;
    }

    #[inline]
    pub(super) fn remove(&mut self, length: usize) {
        self.bytes -= length;
        self.heap_bytes -= SmallBytes::heap_bytes(length);
        self.counts[class_of(length)] -= 1;
    }

    pub(super) fn add_all(&mut self, other: &Lengths) {
        self.bytes += other.bytes;
        self.heap_bytes += other.heap_bytes;
        self.longest = self.longest.max(other.longest);
        (self.counts.iter_mut().zip(other.counts)).for_each(|(count, more)| *count += more);
    }

    /// Once each row is this much longer.
    pub(super) fn grown_by(&self, extra: usize) -> Lengths {
        let mut grown = Lengths {
            longest: self.longest + extra,
            counts: [0; _],
            ..*self
        };
        for (length, &count) in self.counts.iter().enumerate() {
            let growth = SmallBytes::heap_bytes(length + extra) - SmallBytes::heap_bytes(length);
            grown.bytes += count as usize * extra;
            grown.heap_bytes += count as usize * growth;
            grown.counts[class_of(length + extra)] += count;
        }
        grown
    }
}
