//! A slab's slots, all of whose items can be revised at once, in next to no time.
//!
//! An item is rewritten in its slot when it is first reached after a revision, or when a sweep gets
//! there. Every way to an item leads through this file, so nothing else can meet an outdated one.
//! That includes reads, which is why the slots are cells.

use crate::heap::{Filler, Heap};
use crate::paged::Paged;
use crate::{CacheLine, SlotId};
use std::cell::UnsafeCell;
use std::fmt::Debug;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

/// A change to an item that can be taken back. With no heap, the result is only for a moment.
pub(crate) trait Revision<T>: Debug + Send + Sync {
    fn apply(&self, item: &T, heap: Option<&Heap>) -> T;

    fn revert(&self, item: &T, heap: Option<&Heap>) -> T;
}

/// Through `&self`, a cell is written only under the lock and while it is outdated, and lent out
/// only once it is current. It takes `&mut self` to make it outdated again.
#[derive(Debug)]
pub(crate) struct Slots<T> {
    cells: Paged<Cell<T>>,
    /// The `end` of the last pending revision, or 0.
    outdated_end: u32,
    /// Oldest first. A slot that has had one has had all before it.
    pending: Vec<Pending<T>>,
    lock: Mutex<()>,
}

#[derive(Debug)]
struct Cell<T>(UnsafeCell<Option<T>>);

// SAFETY: only `Slots` has cells, and by its rule no write overlaps with any other use.
unsafe impl<T: Send + Sync> Sync for Cell<T> {}

impl<T> Default for Cell<T> {
    fn default() -> Self {
        Cell(UnsafeCell::new(None))
    }
}

#[derive(Debug)]
struct Pending<T> {
    revision: Arc<dyn Revision<T>>,
    heap: Heap,
    /// The slots from here on have had it.
    end: u32,
    /// A bit for each of the others that has.
    done: Vec<AtomicU64>,
}

impl<T> Pending<T> {
    #[inline]
    fn lacks(&self, SlotId(slot): SlotId) -> bool {
        slot < self.end
            && self.done[slot as usize / 64].load(Ordering::Acquire) >> (slot % 64) & 1 == 0
    }
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Slots {
            cells: Paged::default(),
            outdated_end: 0,
            pending: Vec::new(),
            lock: Mutex::new(()),
        }
    }
}

impl<T: Send + Sync> Slots<T> {
    pub(crate) fn copy_into(
        &self,
        heap: &Heap,
        copy_item: impl Fn(&T, &mut Filler<'_>) -> T + Sync,
    ) -> Self {
        let _lock = self.lock();
        let copy_page = |cells: &[Cell<T>]| {
            let mut filler = Filler::new(heap);
            // SAFETY: the lock is held, so no cell is written.
            let items = cells.iter().map(|cell| unsafe { &*cell.0.get() }.as_ref());
            let copies = items.map(|item| item.map(|it| copy_item(it, &mut filler)));
            copies.map(|it| Cell(UnsafeCell::new(it))).collect()
        };
        let copy = |word: &AtomicU64| AtomicU64::new(word.load(Ordering::Relaxed));
        let pending = self.pending.iter().map(|it| Pending {
            revision: it.revision.clone(),
            heap: heap.clone(),
            end: it.end,
            done: it.done.iter().map(copy).collect(),
        });
        Slots {
            cells: self.cells.copy(copy_page),
            outdated_end: self.outdated_end,
            pending: pending.collect(),
            lock: Mutex::new(()),
        }
    }
}

impl<T: Send> Slots<T> {
    /// As [`Paged::extend_runs`].
    pub(crate) fn extend_runs(
        &mut self,
        runs: Vec<(usize, impl Iterator<Item = T> + Send)>,
        bytes: usize,
    ) {
        let in_cell = |item| Cell(UnsafeCell::new(Some(item)));
        let runs = (runs.into_iter()).map(|(count, items)| (count, items.map(in_cell)));
        self.cells.extend_runs(runs.collect(), bytes);
    }
}

impl<T> Slots<T> {
    #[inline]
    pub(crate) fn len(&self) -> u32 {
        self.cells.len()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.cells.size_bytes()
    }

    #[inline]
    pub(crate) fn line(&self, slot: SlotId) -> CacheLine {
        self.cells.get(slot).map(CacheLine::of).unwrap_or_default()
    }

    #[inline(always)]
    pub(crate) fn get(&self, slot: SlotId) -> Option<&T> {
        self.lend(slot, self.cells.get(slot)?)
    }

    /// Panics past the last slot.
    #[inline(always)]
    pub(crate) fn get_mut(&mut self, slot: SlotId) -> &mut Option<T> {
        self.update(slot);
        self.cells[slot].0.get_mut()
    }

    /// It may be outdated, so this is only for a change that shows in nothing. Panics past the last slot.
    #[inline]
    pub(crate) fn as_stored(&mut self, slot: SlotId) -> Option<&mut T> {
        self.cells[slot].0.get_mut().as_mut()
    }

    #[inline]
    pub(crate) fn iter_from_page(&self, page: usize) -> impl Iterator<Item = (SlotId, Option<&T>)> {
        (self.cells.iter_from_page(page)).map(|(slot, cell)| (slot, self.lend(slot, cell)))
    }

    #[inline]
    pub(crate) fn push_vacant(&mut self) -> SlotId {
        self.cells.push(Cell::default())
    }

    pub(crate) fn truncate(&mut self, length: u32) {
        self.cells.truncate(length);
        self.set_current_from(length);
    }

    /// `cell` is the slot's.
    #[inline(always)]
    fn lend<'a>(&'a self, slot: SlotId, cell: &'a Cell<T>) -> Option<&'a T> {
        self.update(slot);
        // SAFETY: it is current, so nothing writes it while `self` is borrowed.
        unsafe { &*cell.0.get() }.as_ref()
    }

    #[inline(always)]
    fn update(&self, slot: SlotId) {
        if slot.0 < self.outdated_end {
            self.apply_pending(slot);
        }
    }

    #[cold]
    #[inline(never)]
    fn apply_pending(&self, slot: SlotId) {
        if !self.pending.last().is_some_and(|last| last.lacks(slot)) {
            return;
        }
        let _lock = self.lock();
        for pending in self.pending.iter().filter(|it| it.lacks(slot)) {
            // SAFETY: this holds the lock, and the cell is outdated until the last bit is set.
            if let Some(item) = unsafe { &mut *self.cells[slot].0.get() } {
                *item = pending.revision.apply(item, Some(&pending.heap));
            }
            pending.done[slot.0 as usize / 64].fetch_or(1 << (slot.0 % 64), Ordering::Release);
        }
    }

    fn lock(&self) -> MutexGuard<'_, ()> {
        self.lock.lock().expect("no revision panics")
    }

    pub(crate) fn revise(&mut self, revision: Arc<dyn Revision<T>>, heap: &Heap) {
        let end = self.len();
        let done = (0..end.div_ceil(64)).map(|_| AtomicU64::new(0)).collect();
        self.pending.push(Pending {
            revision,
            heap: heap.clone(),
            end,
            done,
        });
        self.outdated_end = end;
    }

    /// Takes back the last revision. That takes about as long as has been spent on it so far.
    pub(crate) fn revert(&mut self, revision: &dyn Revision<T>, heap: &Heap) {
        let (end, done) = (self.pending.pop()).map_or((0, Vec::new()), |it| (it.end, it.done));
        self.outdated_end = self.pending.last().map_or(0, |it| it.end);
        let words = (done.into_iter().map(AtomicU64::into_inner)).zip((0..end).step_by(64));
        let reached = words
            .filter(|&(word, _)| word != 0)
            .flat_map(|(word, first)| {
                (first..end)
                    .take(64)
                    .filter(move |slot| word >> (slot % 64) & 1 == 1)
            });
        for slot in reached.chain(end..self.len()) {
            if let Some(item) = self.cells[SlotId(slot)].0.get_mut() {
                *item = revision.revert(item, Some(heap));
            }
        }
    }

    /// Updates slots for as long as `go_on` says, which sees each item. Returns whether any are left.
    pub(crate) fn sweep(&mut self, mut go_on: impl FnMut(Option<&T>) -> bool) -> bool {
        let last = (0..self.outdated_end).rfind(|&slot| !go_on(self.get(SlotId(slot))));
        self.set_current_from(last.unwrap_or(0));
        self.outdated_end > 0
    }

    fn set_current_from(&mut self, slot: u32) {
        self.outdated_end = self.outdated_end.min(slot);
        self.pending.retain_mut(|it| {
            it.end = it.end.min(slot);
            it.end > 0
        });
    }
}
