//! Memory for the long rows of one table, or for the nodes and long keys of one index.
//!
//! An allocator cannot move a block, so a few survivors would keep each of its pages in use, for
//! blocks of their own size only. Here the owner knows where its blocks are. Once too many holes have
//! gathered, the emptiest pages are marked as leaving, and a pass over the owner moves their blocks out.
//!
//! Each freed byte pays for a little of that pass. So it needs no thread and makes no pause, and holes
//! never come to much more than a sixth of the owner's size.

mod long_bytes;
mod packed_vec;
mod pages;

pub(crate) use long_bytes::{Filler, LongBytes};
pub(crate) use packed_vec::PackedVec;

use pages::{Class, Home, Pages, Place};
use std::ptr::NonNull;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

/// A pass begins when holes are one part in this many of the owner. A freed byte pays for moving as many.
const HOLE_SHARE: usize = 16;
/// Reading this many bytes in order takes as long as moving one.
const READS_PER_MOVE: usize = 4;
/// So that a small heap is left alone.
const HOLE_BYTES_MIN: usize = 16 << 10;
/// How many freed bytes one step answers for. The most takes a few hundred microseconds.
const STEP_BYTES_MIN: usize = 4 << 10;
const STEP_BYTES_MAX: usize = 80 << 10;

/// A handle. The pages last as long as any handle or block does.
#[derive(Clone, Debug, Default)]
pub(crate) struct Heap(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// Only loading, copying and a read that revises its row come from several threads at once.
    pages: Mutex<Pages>,
    /// Written only under the lock, as is the next.
    is_in_pass: AtomicBool,
    /// What has been freed, and has not paid for a step yet.
    owed_bytes: AtomicUsize,
}

/// Memory that is aligned to eight bytes. Whoever wraps it keeps a `note` of what is in it.
#[derive(Debug)]
pub(crate) struct Block<N> {
    data: NonNull<u8>,
    /// Without one, the memory is its wrapper's to free.
    heap: Option<Heap>,
    home: Home,
    note: N,
}

// SAFETY: it alone reaches its memory, as a `Box` would.
unsafe impl<N: Send> Send for Block<N> {}
// SAFETY: likewise.
unsafe impl<N: Sync> Sync for Block<N> {}

impl<N> Block<N> {
    fn place(&self) -> Place {
        Place {
            data: self.data,
            home: self.home,
        }
    }
}

impl<N> Drop for Block<N> {
    #[inline(never)]
    fn drop(&mut self) {
        if let Some(heap) = &self.heap {
            let mut pages = heap.lock();
            // SAFETY: it is this heap's, and this is its end.
            unsafe { pages.free(self.place()) };
            let owed = heap.0.owed_bytes.load(Relaxed) + self.home.class().bytes();
            heap.0.owed_bytes.store(owed, Relaxed);
        }
    }
}

impl Heap {
    fn lock(&self) -> MutexGuard<'_, Pages> {
        self.0.pages.lock().expect("nothing panics under it")
    }

    fn allocate<N>(&self, bytes: usize, note: N) -> Block<N> {
        let place = self.lock().allocate(Class::of(bytes));
        self.block_at(place, note)
    }

    fn block_at<N>(&self, Place { data, home }: Place, note: N) -> Block<N> {
        let heap = Some(self.clone());
        Block {
            data,
            heap,
            home,
            note,
        }
    }

    #[inline]
    pub(crate) fn owes_step(&self) -> bool {
        self.0.owed_bytes.load(Relaxed) >= STEP_BYTES_MIN
    }

    /// Takes a step of the pass, or begins one if it is time. `visit` shows the mover the owner's
    /// blocks from where it last stopped, and returns whether it has shown them all. It must neither
    /// make nor drop a block. `other_bytes` is what a whole pass reads outside this heap.
    #[cold]
    pub(crate) fn step(&self, other_bytes: usize, visit: impl FnOnce(&mut Mover<'_>) -> bool) {
        let mut pages = self.lock();
        let (owed, is_first) = (
            self.0.owed_bytes.load(Relaxed),
            !self.0.is_in_pass.load(Relaxed),
        );
        let holes_max = HOLE_BYTES_MIN + (pages.used_bytes() + other_bytes) / HOLE_SHARE;
        if is_first {
            if pages.hole_bytes() <= holes_max {
                return self.0.owed_bytes.store(0, Relaxed);
            }
            pages.pick_leaving(holes_max);
        }
        let paid = owed.min(STEP_BYTES_MAX);
        self.0.owed_bytes.store(owed - paid, Relaxed);
        let mut mover = Mover {
            heap: self,
            pages: &mut pages,
            budget_bytes: paid * HOLE_SHARE,
            is_first,
        };
        self.0.is_in_pass.store(!visit(&mut mover), Relaxed);
    }
}

/// One step of a pass.
pub(crate) struct Mover<'a> {
    heap: &'a Heap,
    pages: &'a mut Pages,
    budget_bytes: usize,
    /// Whether the pass has just begun.
    pub(crate) is_first: bool,
}

impl Mover<'_> {
    #[inline]
    pub(crate) fn is_spent(&self) -> bool {
        self.budget_bytes == 0
    }

    /// For memory that the owner has read on its way.
    #[inline]
    pub(crate) fn spend(&mut self, bytes: usize) {
        self.budget_bytes = self.budget_bytes.saturating_sub(bytes / READS_PER_MOVE);
    }

    #[inline]
    fn visit<N>(&mut self, block: &mut Block<N>) {
        let is_own = (block.heap.as_ref()).is_some_and(|it| Arc::ptr_eq(&it.0, &self.heap.0));
        if is_own && self.pages.is_leaving(block.home) {
            let class = block.home.class();
            let (to, bytes) = (self.pages.allocate(class), class.bytes());
            // SAFETY: both have this size, nothing else reaches either, and the old one is not used again.
            unsafe {
                to.data.copy_from_nonoverlapping(block.data, bytes);
                self.pages.free(block.place());
            }
            (block.data, block.home) = (to.data, to.home);
            self.budget_bytes = self.budget_bytes.saturating_sub(bytes);
        }
    }
}

#[cfg(test)]
mod tests;
