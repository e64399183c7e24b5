//! Memory for the long rows of one table, or for the nodes and long keys of one index.
//!
//! An allocator cannot move a block, so a few survivors would keep each of its pages in use, for
//! blocks of their own size only. Here the owner knows where its blocks are. Once too many holes have
//! gathered, the emptiest pages are marked as leaving, and a pass over the owner moves their blocks out.
//!
//! Each freed byte pays for a little of that pass. So it needs no thread and makes no pause, and holes
//! never come to much more than an eighth of the owner's size.

mod long_bytes;
mod packed_vec;
mod pages;

pub(crate) use long_bytes::{Filler, LongBytes};
pub(crate) use packed_vec::PackedVec;

use pages::{Pages, Place};
use std::ptr::NonNull;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

/// A pass begins when holes are one part in this many of the owner, and ends before they are two.
const HOLE_SHARE: usize = 16;
/// More than the part-filled pages of all sizes in a small heap, which no pass could free.
const HOLE_BYTES_MIN: usize = 64 << 10;
/// How many freed bytes one step answers for. The most takes about 100 µs.
const STEP_BYTES_MIN: usize = 4 << 10;
const STEP_BYTES_MAX: usize = 64 << 10;

/// A handle. The pages last as long as any handle or block does.
#[derive(Clone, Debug, Default)]
pub(crate) struct Heap(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// Only loading, copying and a read that revises its row come from several threads at once.
    pages: Mutex<Pages>,
    /// What has been freed, and has not paid for a step yet. It is written under the lock.
    owed_bytes: AtomicUsize,
}

/// Memory that is aligned to eight bytes. Whoever wraps it keeps a `note` of what is in it.
#[derive(Debug)]
pub(crate) struct Block<N> {
    data: NonNull<u8>,
    /// Without one, the memory is its wrapper's to free.
    heap: Option<Heap>,
    page: u32,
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
            page: self.page,
        }
    }
}

impl<N> Drop for Block<N> {
    #[inline(never)]
    fn drop(&mut self) {
        if let Some(heap) = &self.heap {
            let mut pages = heap.lock();
            let owed = heap.0.owed_bytes.load(Relaxed) + pages.free(self.place());
            heap.0.owed_bytes.store(owed, Relaxed);
        }
    }
}

impl Heap {
    fn lock(&self) -> MutexGuard<'_, Pages> {
        self.0.pages.lock().expect("nothing panics under it")
    }

    fn allocate<N>(&self, bytes: usize, note: N) -> Block<N> {
        let place = self.lock().allocate(bytes);
        self.block_at(place, note)
    }

    fn block_at<N>(&self, Place { data, page }: Place, note: N) -> Block<N> {
        let heap = Some(self.clone());
        Block {
            data,
            heap,
            page,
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
        let (owed, is_first) = (self.0.owed_bytes.load(Relaxed), !pages.is_in_pass());
        let holes_max = HOLE_BYTES_MIN + (pages.used_bytes() + other_bytes) / HOLE_SHARE;
        if is_first && (pages.hole_bytes() <= holes_max || !pages.begin_pass()) {
            return self.0.owed_bytes.store(0, Relaxed);
        }
        let paid = owed.min(STEP_BYTES_MAX);
        self.0.owed_bytes.store(owed - paid, Relaxed);
        let mut mover = Mover {
            heap: self,
            pages: &mut pages,
            budget_bytes: paid * HOLE_SHARE,
            is_first,
        };
        if visit(&mut mover) {
            pages.end_pass();
        }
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
        self.budget_bytes = self.budget_bytes.saturating_sub(bytes);
    }

    #[inline]
    fn visit<N>(&mut self, block: &mut Block<N>) {
        let is_own = (block.heap.as_ref()).is_some_and(|it| Arc::ptr_eq(&it.0, &self.heap.0));
        if is_own && let Some(bytes) = self.pages.size_if_leaving(block.page) {
            let to = self.pages.allocate(bytes);
            // SAFETY: both blocks have this size, and nothing else reaches either.
            unsafe { to.data.copy_from_nonoverlapping(block.data, bytes) };
            self.pages.free(block.place());
            (block.data, block.page) = (to.data, to.page);
            self.spend(bytes);
        }
    }
}

#[cfg(test)]
mod tests;
