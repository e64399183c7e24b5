//! Numbered slots, kept in pages so that growing copies nothing. An item stays in its slot unless
//! the slab's owner moves it, to give memory back.

use crate::capture::{Capture, CaptureId, Captured};
use crate::heap::{Filler, Heap};
use crate::paged::{PAGE_LENGTH, SlotId};
use crate::slots::{Revision, Slots};
use crate::{CacheLine, parallel};
use std::ops::{Index, IndexMut};
use std::sync::Arc;

/// Enough for all cores to end at about the same time.
const RUNS_MAX: usize = 128;
/// A slab is sparse once it has this many vacant slots, and one more for every four items.
const VACANT_SLOTS_MIN: usize = 1024;

/// Items in slots. A capture reads them as they were when it began, while they go on changing.
///
/// Using a vacant slot panics, except through [`Slab::get`].
#[derive(Debug)]
pub struct Slab<T> {
    slots: Slots<T>,
    /// It may also list slots that were cut off. The slab grows again only once those are gone.
    vacant: Vec<SlotId>,
    vacant_count: usize,
    captures: Vec<Capture<T>>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Slab {
            slots: Slots::default(),
            vacant: Vec::new(),
            vacant_count: 0,
            captures: Vec::new(),
        }
    }
}

impl<T: Clone + Send + Sync> Clone for Slab<T> {
    fn clone(&self) -> Self {
        self.copy_into(&Heap::default(), |item, _| item.clone())
    }
}

impl<T: Send + Sync> Slab<T> {
    pub(crate) fn copy_into(
        &self,
        heap: &Heap,
        copy_item: impl Fn(&T, &mut Filler<'_>) -> T + Sync,
    ) -> Self {
        Slab {
            slots: self.slots.copy_into(heap, copy_item),
            vacant: self.vacant.clone(),
            vacant_count: self.vacant_count,
            captures: self.captures.clone(),
        }
    }

    /// Puts the items of each run, which comes with their number, into new slots at the end.
    /// `bytes` is what they hold outside those.
    pub(crate) fn append(
        &mut self,
        runs: Vec<(usize, impl Iterator<Item = T> + Send)>,
        bytes: usize,
    ) {
        assert!(self.vacant.is_empty() && self.captures.is_empty());
        let count: usize = runs.iter().map(|(count, _)| count).sum();
        (self.slots).extend_runs(runs, count * size_of::<T>() + bytes);
    }

    /// Makes an entry for some items, and deals the entries out to `count` parts, which can then be
    /// worked on side by side. `deal` gets its thread's `tools`, and returns the entry with its part's number.
    /// A part comes in pieces, and is in the order of the slots.
    pub(crate) fn deal<E: Send, S>(
        &self,
        count: usize,
        tools: impl Fn() -> S + Sync,
        deal: impl Fn(SlotId, &T, &mut S) -> Option<(usize, E)> + Sync,
    ) -> Vec<Vec<Vec<E>>> {
        let pages = (self.slots.len() as usize).div_ceil(PAGE_LENGTH);
        let run_pages = pages.div_ceil(RUNS_MAX).max(1);
        let even_share = (run_pages * PAGE_LENGTH).min(self.len()) / count;
        let firsts = (0..pages).step_by(run_pages);
        let runs = parallel::map(firsts, self.slots.size_bytes(), |first| {
            let (mut pieces, mut tools) = (Vec::<Vec<E>>::new(), tools());
            pieces.resize_with(count, Vec::new);
            self.iter_pages(first, run_pages).for_each(|(slot, item)| {
                if let Some((part, entry)) = deal(slot, item, &mut tools) {
                    let piece = &mut pieces[part];
                    if piece.is_empty() {
                        // Four standard deviations, if the parts go by a hash.
                        piece.reserve_exact(even_share + 4 * even_share.isqrt());
                    }
                    piece.push(entry);
                }
            });
            pieces
        });
        let mut parts = Vec::from_iter((0..count).map(|_| Vec::with_capacity(runs.len())));
        for pieces in runs {
            (parts.iter_mut().zip(pieces)).for_each(|(part, piece)| part.push(piece));
        }
        parts
    }
}

impl<T> Slab<T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.slots.len() as usize - self.vacant_count
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Every slot, vacant or not, has a number below this.
    #[inline]
    pub fn slot_count(&self) -> u32 {
        self.slots.len()
    }

    #[inline]
    pub fn get(&self, slot: SlotId) -> Option<&T> {
        self.slots.get(slot)
    }

    /// Where the slot is, found without reading it. A slot that does not exist is nowhere.
    #[inline]
    pub fn line(&self, slot: SlotId) -> CacheLine {
        self.slots.line(slot)
    }

    pub fn iter(&self) -> impl Iterator<Item = (SlotId, &T)> {
        self.iter_pages(0, usize::MAX)
    }

    #[inline]
    fn iter_pages(&self, first: usize, count: usize) -> impl Iterator<Item = (SlotId, &T)> {
        let slots = (self.slots.iter_from_page(first)).take(count.saturating_mul(PAGE_LENGTH));
        slots.filter_map(|(slot, item)| Some((slot, item?)))
    }

    #[inline]
    pub fn insert(&mut self, item: T) -> SlotId {
        let slot = self
            .take_vacant()
            .unwrap_or_else(|| self.slots.push_vacant());
        *self.change(slot) = Some(item);
        slot
    }

    #[inline]
    fn take_vacant(&mut self) -> Option<SlotId> {
        let slot =
            std::iter::from_fn(|| self.vacant.pop()).find(|slot| slot.0 < self.slots.len())?;
        self.vacant_count -= 1;
        Some(slot)
    }

    #[inline]
    pub fn remove(&mut self, slot: SlotId) -> T {
        self.vacant.push(slot);
        self.vacant_count += 1;
        self.change(slot).take().expect("an occupied slot")
    }

    /// Whether it is time for [`Slab::shorten`]. One removal calls for two of those at most.
    #[inline]
    pub fn is_sparse(&self) -> bool {
        self.vacant_count > VACANT_SLOTS_MIN + self.len() / 4
    }

    /// The last slot, if it has an item.
    pub fn last_occupied(&self) -> Option<SlotId> {
        let last = SlotId(self.slots.len().checked_sub(1)?);
        self.get(last).map(|_| last)
    }

    /// Cuts off the last slot. If that has an item, returns the vacant slot to which it moved.
    pub fn shorten(&mut self) -> Option<SlotId> {
        let length = self.slots.len() - 1;
        let moved_to = match self.change(SlotId(length)).take() {
            Some(item) => Some(self.insert(item)),
            None => {
                self.vacant_count -= 1;
                None
            }
        };
        self.slots.truncate(length);
        if self.vacant.capacity() > 4 * self.vacant_count {
            self.vacant.retain(|slot| slot.0 < length);
            self.vacant.shrink_to_fit();
        }
        moved_to
    }

    #[inline(always)]
    fn change(&mut self, slot: SlotId) -> &mut Option<T> {
        let item = self.slots.get_mut(slot);
        if !self.captures.is_empty() {
            preserve(&mut self.captures, slot, item.as_ref());
        }
        item
    }

    /// Changes every item, though not for the captures that are open.
    pub(crate) fn revise(&mut self, revision: Arc<dyn Revision<T>>, heap: &Heap) {
        (self.captures.iter_mut())
            .for_each(|it| it.convert_first(revision.clone(), |it, item| it.revert(item, None)));
        self.slots.revise(revision, heap);
    }

    /// Takes back the last revision, once every item is as that left it.
    pub(crate) fn revert(&mut self, revision: Arc<dyn Revision<T>>, heap: &Heap) {
        (self.captures.iter_mut())
            .for_each(|it| it.convert_first(revision.clone(), |it, item| it.apply(item, None)));
        self.slots.revert(&*revision, heap);
    }

    /// As [`Slots::as_stored`].
    #[inline]
    pub(crate) fn as_stored(&mut self, slot: SlotId) -> Option<&mut T> {
        self.slots.as_stored(slot)
    }

    /// As [`Slots::sweep`].
    pub(crate) fn sweep(&mut self, go_on: impl FnMut(Option<&T>) -> bool) -> bool {
        self.slots.sweep(go_on)
    }

    pub fn begin_capture(&mut self, id: CaptureId)
    where
        T: Captured,
    {
        self.captures.push(Capture::new(id, self.slots.len()));
    }

    /// Appends about `bytes_max` bytes of whole items, in no particular order. Returns whether
    /// more may follow; if not, the capture has ended.
    pub fn read_capture(&mut self, id: CaptureId, bytes_max: usize, out: &mut Vec<u8>) -> bool {
        let capture = self.captures.iter_mut().find(|capture| capture.id == id);
        let more = capture.is_some_and(|capture| capture.read(&self.slots, bytes_max, out));
        if !more {
            self.end_capture(id);
        }
        more
    }

    /// The memory that a capture takes for the items that have changed and are yet to be read.
    pub fn captured_bytes(&self, id: CaptureId) -> usize {
        let capture = self.captures.iter().find(|capture| capture.id == id);
        capture.map_or(0, Capture::kept_bytes)
    }

    pub fn end_capture(&mut self, id: CaptureId) {
        self.captures.retain(|capture| capture.id != id);
    }
}

#[inline(never)]
fn preserve<T>(captures: &mut [Capture<T>], slot: SlotId, item: Option<&T>) {
    (captures.iter_mut()).for_each(|capture| capture.preserve(slot, item));
}

impl<T> Index<SlotId> for Slab<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: SlotId) -> &T {
        self.slots.get(slot).expect("an occupied slot")
    }
}

impl<T> IndexMut<SlotId> for Slab<T> {
    #[inline]
    fn index_mut(&mut self, slot: SlotId) -> &mut T {
        self.change(slot).as_mut().expect("an occupied slot")
    }
}
