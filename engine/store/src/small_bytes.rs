//! A byte string that needs no allocation, and no second cache miss, when it is short.

use crate::Captured;
use crate::heap::{Filler, Heap, LongBytes, Mover};
use std::cmp::Ordering;
use std::ops::Deref;
use worldkeep_schema::short::{self, Padded};
use worldkeep_schema::write_bytes;

pub(crate) const INLINE_BYTES_MAX: usize = Padded::BYTES_MAX;

#[derive(Clone, Debug)]
pub(crate) enum SmallBytes {
    Inline(u8, [u8; INLINE_BYTES_MAX]),
    /// A clone is [loose](LongBytes::loose).
    Long(LongBytes),
}

const _: () = assert!(size_of::<Option<SmallBytes>>() == 32);

impl SmallBytes {
    /// For one that does not stay long.
    #[inline]
    pub(crate) fn loose(bytes: &[u8]) -> Self {
        SmallBytes::inline_or(bytes, LongBytes::loose)
    }

    #[inline]
    pub(crate) fn new_in(bytes: &[u8], heap: &Heap) -> Self {
        SmallBytes::inline_or(bytes, |it| LongBytes::new(it, heap))
    }

    #[inline]
    pub(crate) fn loose_or_in(bytes: &[u8], heap: Option<&Heap>) -> Self {
        heap.map_or_else(
            || SmallBytes::loose(bytes),
            |it| SmallBytes::new_in(bytes, it),
        )
    }

    #[inline]
    pub(crate) fn new_with(bytes: &[u8], filler: &mut Filler<'_>) -> Self {
        SmallBytes::inline_or(bytes, |it| filler.keep(it))
    }

    #[inline(always)]
    fn inline_or(bytes: &[u8], long: impl FnOnce(&[u8]) -> LongBytes) -> Self {
        let mut inline = [0; INLINE_BYTES_MAX];
        match inline.get_mut(..bytes.len()) {
            Some(used) => short::copy(used, bytes),
            None => return SmallBytes::Long(long(bytes)),
        }
        SmallBytes::Inline(bytes.len() as u8, inline)
    }

    /// The first eight bytes, filled up with zeros unless it has been [overwritten](SmallBytes::overwrite_short).
    #[inline(always)]
    pub(crate) fn head(&self) -> u64 {
        let bytes: &[u8] = match self {
            SmallBytes::Inline(_, inline) => inline,
            SmallBytes::Long(long) => {
                std::hint::cold_path();
                long
            }
        };
        u64::from_be_bytes(*bytes.first_chunk().expect("both are longer"))
    }

    #[inline(always)]
    pub(crate) fn padded(&self) -> Option<Padded<'_>> {
        match self {
            SmallBytes::Inline(length, inline) => Padded::at_start_of(inline, (*length).into()),
            SmallBytes::Long(_) => None,
        }
    }

    /// What a string of this length is counted as, with its share of its heap's rounding and holes.
    #[inline]
    pub(crate) fn heap_bytes(length: usize) -> usize {
        match length > INLINE_BYTES_MAX {
            true => length + length / 8 + 8,
            false => 0,
        }
    }

    /// Returns whether both are short. If not, nothing has changed.
    #[inline(always)]
    pub(crate) fn overwrite_short(&mut self, bytes: &[u8]) -> bool {
        match self {
            SmallBytes::Inline(length, inline) if bytes.len() <= INLINE_BYTES_MAX => {
                short::copy(&mut inline[..bytes.len()], bytes);
                *length = bytes.len() as u8;
                true
            }
            _ => false,
        }
    }

    /// Likewise, if both are long and need blocks of one size.
    #[inline]
    pub(crate) fn overwrite_long(&mut self, bytes: &[u8]) -> bool {
        match self {
            SmallBytes::Long(long) if bytes.len() > INLINE_BYTES_MAX => long.overwrite(bytes),
            _ => false,
        }
    }

    #[inline]
    pub(crate) fn show_to(&mut self, mover: &mut Mover<'_>) {
        if let SmallBytes::Long(long) = self {
            long.show_to(mover);
        }
    }
}

impl Deref for SmallBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            SmallBytes::Inline(length, inline) => &inline[..usize::from(*length)],
            SmallBytes::Long(long) => long,
        }
    }
}

impl Captured for SmallBytes {
    #[inline]
    fn write_captured(&self, out: &mut Vec<u8>) {
        write_bytes(out, self);
    }
}

#[inline]
pub(crate) fn compare(one: &[u8], other: &[u8]) -> Ordering {
    // The first word mostly decides, and spares a call to `memcmp`.
    match one.first_chunk().zip(other.first_chunk()) {
        Some((&left, &right)) if left != right => {
            u64::from_be_bytes(left).cmp(&u64::from_be_bytes(right))
        }
        _ => one.cmp(other),
    }
}

impl Ord for SmallBytes {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        compare(self, other)
    }
}

impl PartialOrd for SmallBytes {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for SmallBytes {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self[..] == other[..]
    }
}

impl Eq for SmallBytes {}
