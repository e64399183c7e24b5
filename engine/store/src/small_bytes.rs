//! A byte string that needs no allocation, and no second cache miss, when it is short.

use crate::Captured;
use std::cmp::Ordering;
use std::ops::Deref;
use worldkeep_schema::short::{self, Padded};
use worldkeep_schema::write_bytes;

pub(crate) const INLINE_BYTES_MAX: usize = Padded::BYTES_MAX;

#[derive(Clone, Debug)]
pub(crate) enum SmallBytes {
    Inline(u8, [u8; INLINE_BYTES_MAX]),
    Heap(Box<[u8]>),
}

const _: () = assert!(size_of::<Option<SmallBytes>>() == 32);

impl SmallBytes {
    #[inline]
    pub(crate) fn new(bytes: &[u8]) -> Self {
        let mut inline = [0; INLINE_BYTES_MAX];
        match inline.get_mut(..bytes.len()) {
            Some(used) => short::copy(used, bytes),
            None => return SmallBytes::Heap(bytes.into()),
        }
        SmallBytes::Inline(bytes.len() as u8, inline)
    }

    /// The first eight bytes, filled up with zeros unless it has been [set](SmallBytes::set).
    #[inline(always)]
    pub(crate) fn head(&self) -> u64 {
        let bytes: &[u8] = match self {
            SmallBytes::Inline(_, inline) => inline,
            SmallBytes::Heap(heap) => {
                std::hint::cold_path();
                heap
            }
        };
        u64::from_be_bytes(*bytes.first_chunk().expect("both are longer"))
    }

    #[inline(always)]
    pub(crate) fn padded(&self) -> Option<Padded<'_>> {
        match self {
            SmallBytes::Inline(length, inline) => Padded::at_start_of(inline, (*length).into()),
            SmallBytes::Heap(_) => None,
        }
    }

    /// What a string of this length takes from the allocator, which rounds sizes up.
    #[inline]
    pub(crate) fn heap_bytes(length: usize) -> usize {
        match length > INLINE_BYTES_MAX {
            true => length + length / 8 + 8,
            false => 0,
        }
    }

    #[inline(always)]
    pub(crate) fn set(&mut self, bytes: &[u8]) {
        match self {
            SmallBytes::Inline(length, inline) if bytes.len() <= INLINE_BYTES_MAX => {
                short::copy(&mut inline[..bytes.len()], bytes);
                *length = bytes.len() as u8;
            }
            _ => self.set_long(bytes),
        }
    }

    #[inline(never)]
    fn set_long(&mut self, bytes: &[u8]) {
        match self {
            SmallBytes::Heap(heap) if heap.len() == bytes.len() => heap.copy_from_slice(bytes),
            _ => *self = SmallBytes::new(bytes),
        }
    }
}

impl Deref for SmallBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            SmallBytes::Inline(length, inline) => &inline[..usize::from(*length)],
            SmallBytes::Heap(heap) => heap,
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
