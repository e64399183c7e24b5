//! Numbered slots that never move, kept in pages so that growing copies nothing.

use crate::CacheLine;
use crate::capture::{Capture, CaptureId, Captured};
use std::ops::{Index, IndexMut};

const PAGE_LENGTH: usize = 1 << 14;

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
    vacant: Vec<SlotId>,
    captures: Vec<Capture<T>>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Slab {
            slots: Paged::default(),
            vacant: Vec::new(),
            captures: Vec::new(),
        }
    }
}

impl<T> Slab<T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.slots.len() as usize - self.vacant.len()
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
        let Some(slot) = self.vacant.pop() else {
            return self.slots.push(Some(item));
        };
        *self.change(slot) = Some(item);
        slot
    }

    #[inline]
    pub fn remove(&mut self, slot: SlotId) -> T {
        self.vacant.push(slot);
        self.change(slot).take().expect("an occupied slot")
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
