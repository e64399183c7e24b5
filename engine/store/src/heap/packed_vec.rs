//! A short vector in a heap. Its capacity changes only when its owner moves the items to another.

use super::pages::{ALIGNMENT, Home};
use super::{Block, Heap, Mover};
use std::fmt;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::ptr::{self, NonNull};

pub(crate) struct PackedVec<T>(Block<Counts>, PhantomData<T>);

#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    /// The first so many items are there.
    length: u16,
    capacity: u16,
}

impl<T> Default for PackedVec<T> {
    fn default() -> Self {
        let block = Block {
            data: NonNull::<T>::dangling().cast(),
            heap: None,
            home: Home::default(),
            note: Counts::default(),
        };
        PackedVec(block, PhantomData)
    }
}

impl<T> PackedVec<T> {
    pub(crate) fn with_capacity(capacity: usize, heap: &Heap) -> Self {
        const { assert!(align_of::<T>() <= ALIGNMENT) };
        let counts = Counts {
            length: 0,
            capacity: capacity.try_into().expect("a short vector"),
        };
        PackedVec(
            heap.allocate(capacity * size_of::<T>(), counts),
            PhantomData,
        )
    }

    pub(crate) fn of(items: impl ExactSizeIterator<Item = T>, heap: &Heap) -> Self {
        let mut all = PackedVec::with_capacity(items.len(), heap);
        items.for_each(|item| all.insert(all.len(), item));
        all
    }

    /// How many more items it has room for.
    #[inline]
    pub(crate) fn room(&self) -> usize {
        usize::from(self.0.note.capacity) - self.len()
    }

    #[inline(always)]
    fn start(&self) -> *mut T {
        self.0.data.as_ptr().cast()
    }

    /// Panics if it has no room.
    #[inline]
    pub(crate) fn insert(&mut self, position: usize, item: T) {
        assert!(position <= self.len() && self.room() > 0);
        // SAFETY: the later items move up into its room, and the gap is filled.
        unsafe {
            let place = self.start().add(position);
            ptr::copy(place, place.add(1), self.len() - position);
            place.write(item);
        }
        self.0.note.length += 1;
    }

    #[inline]
    pub(crate) fn remove(&mut self, position: usize) -> T {
        assert!(position < self.len());
        self.0.note.length -= 1;
        // SAFETY: the item is there, and the later ones close its gap.
        unsafe {
            let place = self.start().add(position);
            let item = place.read();
            ptr::copy(place.add(1), place, self.len() - position);
            item
        }
    }

    /// Moves its items from `position` on to the end of `other`, which must have room for them.
    pub(crate) fn move_to(&mut self, position: usize, other: &mut Self) {
        let count = self[position..].len();
        assert!(count <= other.room());
        // SAFETY: both ranges were checked, and from now on only `other` counts those items.
        unsafe {
            let (from, to) = (self.start().add(position), other.start().add(other.len()));
            ptr::copy_nonoverlapping(from, to, count);
        }
        self.0.note.length -= count as u16;
        other.0.note.length += count as u16;
    }

    pub(crate) fn into_items(mut self) -> impl Iterator<Item = T> {
        self.reverse();
        std::iter::from_fn(move || Some(self.remove(self.len().checked_sub(1)?)))
    }

    #[inline]
    pub(crate) fn show_to(&mut self, mover: &mut Mover<'_>) {
        mover.visit(&mut self.0);
    }
}

impl<T> Deref for PackedVec<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        // SAFETY: so many are there.
        unsafe { std::slice::from_raw_parts(self.start(), self.0.note.length.into()) }
    }
}

impl<T> DerefMut for PackedVec<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: so many are there.
        unsafe { std::slice::from_raw_parts_mut(self.start(), self.0.note.length.into()) }
    }
}

impl<T> Drop for PackedVec<T> {
    fn drop(&mut self) {
        // SAFETY: nothing uses them after this.
        unsafe { ptr::drop_in_place::<[T]>(&mut **self) }
    }
}

impl<T: fmt::Debug> fmt::Debug for PackedVec<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self[..].fmt(formatter)
    }
}
