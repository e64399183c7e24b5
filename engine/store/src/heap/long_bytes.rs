//! A byte string in a heap, or a passing copy of one outside any.

use super::pages::{Class, Home};
use super::{Block, Heap, Mover};
use std::ops::Deref;
use std::ptr::{self, NonNull};

/// A filler takes up to this many blocks of one size at once.
const BATCH_MAX: usize = 64;

/// The note is its length.
#[derive(Debug)]
pub(crate) struct LongBytes(Block<u32>);

fn length_of(bytes: &[u8]) -> u32 {
    bytes.len().try_into().expect("a string under 4 GiB")
}

impl LongBytes {
    /// No pass can move it, so it is for what does not stay long.
    pub(crate) fn loose(bytes: &[u8]) -> Self {
        LongBytes(Block {
            note: length_of(bytes),
            data: NonNull::from(Box::leak(Box::<[u8]>::from(bytes))).cast(),
            heap: None,
            home: Home::default(),
        })
    }

    pub(crate) fn new(bytes: &[u8], heap: &Heap) -> Self {
        // SAFETY: it is allocated for them.
        unsafe { LongBytes::filled(heap.allocate(bytes.len(), 0), bytes) }
    }

    /// # Safety
    /// The block must be in a heap, and have room for the bytes.
    unsafe fn filled(block: Block<u32>, bytes: &[u8]) -> Self {
        let mut filled = LongBytes(block);
        // SAFETY: the caller has made sure.
        unsafe { filled.write(bytes) };
        filled
    }

    /// # Safety
    /// As for [`LongBytes::filled`].
    unsafe fn write(&mut self, bytes: &[u8]) {
        self.0.note = length_of(bytes);
        // SAFETY: it has room, and `bytes` cannot borrow from it.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), self.0.data.as_ptr(), bytes.len()) };
    }

    /// Returns whether its block is of the size that they need. If not, nothing has changed.
    #[inline]
    pub(crate) fn overwrite(&mut self, bytes: &[u8]) -> bool {
        let fits = self.0.heap.is_some() && Class::of(bytes.len()) == self.0.home.class();
        if fits {
            // SAFETY: its block has the size of that class.
            unsafe { self.write(bytes) };
        }
        fits
    }

    #[inline]
    pub(crate) fn show_to(&mut self, mover: &mut Mover<'_>) {
        mover.visit(&mut self.0);
    }
}

impl Deref for LongBytes {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        // SAFETY: so many have been written.
        unsafe { std::slice::from_raw_parts(self.0.data.as_ptr(), self.0.note as usize) }
    }
}

impl Clone for LongBytes {
    fn clone(&self) -> Self {
        LongBytes::loose(self)
    }
}

impl Drop for LongBytes {
    fn drop(&mut self) {
        if self.0.heap.is_none() {
            let bytes = ptr::slice_from_raw_parts_mut(self.0.data.as_ptr(), self.0.note as usize);
            // SAFETY: it came from a `Box`, and a loose one keeps its length.
            drop(unsafe { Box::from_raw(bytes) });
        }
    }
}

/// Lets many threads fill one heap, without taking its lock for each string.
pub(crate) struct Filler<'a> {
    pub(crate) heap: &'a Heap,
    /// By class: how many blocks it has taken, and those that it has not used yet.
    classes: Vec<(usize, Vec<Block<u32>>)>,
}

impl<'a> Filler<'a> {
    pub(crate) fn new(heap: &'a Heap) -> Self {
        let classes = Vec::new();
        Filler { heap, classes }
    }

    pub(crate) fn keep(&mut self, bytes: &[u8]) -> LongBytes {
        let class = Class::of(bytes.len());
        if self.classes.len() <= class.0 {
            self.classes.resize_with(class.0 + 1, Default::default);
        }
        let (taken, spare) = &mut self.classes[class.0];
        if spare.is_empty() {
            // It takes few at first, since what it does not use becomes holes.
            let (count, mut pages) = ((1 + *taken / 8).min(BATCH_MAX), self.heap.lock());
            spare.extend((0..count).map(|_| self.heap.block_at(pages.allocate(class), 0)));
            spare.reverse();
            *taken += count;
        }
        // SAFETY: it was allocated for this class.
        unsafe { LongBytes::filled(spare.pop().expect("some were taken"), bytes) }
    }
}
