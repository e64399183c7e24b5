//! A slab whose items keep their long strings in a [heap](crate::heap) of its own.

use crate::heap::{Filler, Heap, Mover};
use crate::slots::Revision;
use crate::small_bytes::SmallBytes;
use crate::{Slab, SlotId};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

/// An item that may have a long string.
pub(crate) trait Packed: Sized {
    fn bytes_mut(&mut self) -> &mut SmallBytes;

    fn copy_with(&self, filler: &mut Filler<'_>) -> Self;
}

impl Packed for SmallBytes {
    #[inline]
    fn bytes_mut(&mut self) -> &mut SmallBytes {
        self
    }

    #[inline]
    fn copy_with(&self, filler: &mut Filler<'_>) -> Self {
        match self {
            SmallBytes::Inline(..) => self.clone(),
            SmallBytes::Long(long) => SmallBytes::Long(filler.keep(long)),
        }
    }
}

#[derive(Debug)]
pub(crate) struct PackedSlab<T> {
    slab: Slab<T>,
    heap: Heap,
    /// The pass has yet to visit the slots below this. It goes down, as items do when the slab is shortened.
    unvisited: u32,
}

impl<T> Default for PackedSlab<T> {
    fn default() -> Self {
        PackedSlab::of(Slab::default(), Heap::default())
    }
}

impl<T> PackedSlab<T> {
    pub(crate) fn of(slab: Slab<T>, heap: Heap) -> Self {
        PackedSlab {
            slab,
            heap,
            unvisited: 0,
        }
    }

    #[inline]
    pub(crate) fn heap(&self) -> &Heap {
        &self.heap
    }

    /// As [`Slab::revise`].
    pub(crate) fn revise(&mut self, revision: Arc<dyn Revision<T>>) {
        self.slab.revise(revision, &self.heap);
    }

    /// As [`Slab::revert`].
    pub(crate) fn revert(&mut self, revision: Arc<dyn Revision<T>>) {
        self.slab.revert(revision, &self.heap);
    }
}

impl<T: Packed> PackedSlab<T> {
    /// Follows whatever may have freed a string. No item changes its slot or its bytes.
    #[inline]
    pub(crate) fn pack(&mut self) {
        if self.heap.owes_step() {
            let (slab, unvisited) = (&mut self.slab, &mut self.unvisited);
            let slot_bytes = slab.slot_count() as usize * size_of::<T>();
            (self.heap).step(slot_bytes, |mover| visit(slab, unvisited, mover));
        }
    }
}

fn visit<T: Packed>(slab: &mut Slab<T>, unvisited: &mut u32, mover: &mut Mover<'_>) -> bool {
    if mover.is_first || *unvisited > slab.slot_count() {
        *unvisited = slab.slot_count();
    }
    while *unvisited > 0 && !mover.is_spent() {
        *unvisited -= 1;
        mover.spend(size_of::<T>());
        if let Some(item) = slab.as_stored(SlotId(*unvisited)) {
            item.bytes_mut().show_to(mover);
        }
    }
    *unvisited == 0
}

impl PackedSlab<SmallBytes> {
    /// For where [`SmallBytes::overwrite_short`] will not do.
    #[inline(never)]
    pub(crate) fn set_long(&mut self, slot: SlotId, bytes: &[u8]) {
        let stored = &mut self.slab[slot];
        if !stored.overwrite_long(bytes) {
            *stored = SmallBytes::new_in(bytes, &self.heap);
            self.pack();
        }
    }
}

impl<T: Packed + Send + Sync> Clone for PackedSlab<T> {
    fn clone(&self) -> Self {
        let heap = Heap::default();
        PackedSlab::of(self.slab.copy_into(&heap, T::copy_with), heap)
    }
}

impl<T> Deref for PackedSlab<T> {
    type Target = Slab<T>;

    #[inline(always)]
    fn deref(&self) -> &Slab<T> {
        &self.slab
    }
}

impl<T> DerefMut for PackedSlab<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Slab<T> {
        &mut self.slab
    }
}
