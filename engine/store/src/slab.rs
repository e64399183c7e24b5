//! Numbered slots, kept in pages so that growing copies nothing. An item stays in its slot unless
//! the slab's owner moves it, to give memory back.

use crate::CacheLine;
use crate::capture::{Capture, CaptureId, Captured};
use std::ops::{Index, IndexMut};

pub(crate) const PAGE_LENGTH: usize = 1 << 14;
/// A slab is sparse once it has this many vacant slots, and one more for every four items.
const VACANT_SLOTS_MIN: usize = 1024;

/// A place in a [`Slab`]. It is reused once its item is removed.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct SlotId(pub u32);

/// A vector that grows a page at a time.
#[derive(Clone, Debug)]
pub(crate) struct Paged<T> {
    pages: Vec<Vec<T>>,
    length: u32,
}

impl<T> Default for Paged<T> {
    fn default() -> Self {
        Paged {
            pages: Vec::new(),
            length: 0,
        }
    }
}

impl<T> Paged<T> {
    #[inline]
    pub(crate) fn len(&self) -> u32 {
        self.length
    }

    #[inline]
    pub(crate) fn get(&self, slot: SlotId) -> Option<&T> {
        let page = self.pages.get(slot.0 as usize / PAGE_LENGTH)?;
        page.get(slot.0 as usize % PAGE_LENGTH)
    }

    #[inline]
    pub(crate) fn push(&mut self, item: T) -> SlotId {
        let slot = SlotId(self.length);
        self.length = slot.0.checked_add(1).expect("fewer than 2^32 slots");
        let page = slot.0 as usize / PAGE_LENGTH;
        if page == self.pages.len() {
            // The first page starts small, since most tables stay small.
            self.pages
                .push(Vec::with_capacity(page.min(1) * PAGE_LENGTH));
        }
        self.pages[page].push(item);
        slot
    }

    pub(crate) fn truncate(&mut self, length: u32) {
        self.length = self.length.min(length);
        let length = self.length as usize;
        self.pages.truncate(length.div_ceil(PAGE_LENGTH));
        if let Some(page) = self.pages.get_mut(length / PAGE_LENGTH) {
            page.truncate(length % PAGE_LENGTH);
        }
    }
}

impl<T> Index<SlotId> for Paged<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: SlotId) -> &T {
        &self.pages[slot.0 as usize / PAGE_LENGTH][slot.0 as usize % PAGE_LENGTH]
    }
}

impl<T> IndexMut<SlotId> for Paged<T> {
    #[inline]
    fn index_mut(&mut self, slot: SlotId) -> &mut T {
        &mut self.pages[slot.0 as usize / PAGE_LENGTH][slot.0 as usize % PAGE_LENGTH]
    }
}

/// Items in slots. A capture reads them as they were when it began, while they go on changing.
///
/// Using a vacant slot panics, except through [`Slab::get`].
#[derive(Clone, Debug)]
pub struct Slab<T> {
    slots: Paged<Option<T>>,
    /// It may also list slots that were cut off. The slab grows again only once those are gone.
    vacant: Vec<SlotId>,
    vacant_count: usize,
    captures: Vec<Capture<T>>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Slab {
            slots: Paged::default(),
            vacant: Vec::new(),
            vacant_count: 0,
            captures: Vec::new(),
        }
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
        self.slots.get(slot)?.as_ref()
    }

    /// Where the slot is, found without reading it. A slot that does not exist is nowhere.
    #[inline]
    pub fn line(&self, slot: SlotId) -> CacheLine {
        self.slots.get(slot).map(CacheLine::of).unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (SlotId, &T)> {
        let slots = self.slots.pages.iter().flatten().zip(0..);
        slots.filter_map(|(item, slot)| Some((SlotId(slot), item.as_ref()?)))
    }

    #[inline]
    pub fn insert(&mut self, item: T) -> SlotId {
        let slot = self.take_vacant().unwrap_or_else(|| self.slots.push(None));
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
        let item = &mut self.slots[slot];
        if !self.captures.is_empty() {
            preserve(&mut self.captures, slot, item.as_ref());
        }
        item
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
        self.slots[slot].as_ref().expect("an occupied slot")
    }
}

impl<T> IndexMut<SlotId> for Slab<T> {
    #[inline]
    fn index_mut(&mut self, slot: SlotId) -> &mut T {
        self.change(slot).as_mut().expect("an occupied slot")
    }
}
