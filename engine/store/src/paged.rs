//! A vector that grows a page at a time, so that growing copies nothing.

use crate::parallel;
use std::ops::{Index, IndexMut};

pub(crate) const PAGE_LENGTH: usize = 1 << 14;

#[derive(Debug)]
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

    pub(crate) fn size_bytes(&self) -> usize {
        self.length as usize * size_of::<T>()
    }

    /// The items of all pages from this one on.
    #[inline]
    pub(crate) fn iter_from_page(&self, page: usize) -> impl Iterator<Item = (SlotId, &T)> {
        let slots = ((page * PAGE_LENGTH) as u32..).map(SlotId);
        slots.zip(self.pages[page..].iter().flatten())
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

impl<T: Send + Sync> Paged<T> {
    pub(crate) fn copy(&self, copy_page: impl Fn(&[T]) -> Vec<T> + Sync) -> Self {
        Paged {
            pages: parallel::map(&self.pages, self.size_bytes(), |page| copy_page(page)),
            length: self.length,
        }
    }
}

impl<T: Clone + Send + Sync> Clone for Paged<T> {
    fn clone(&self) -> Self {
        self.copy(<[T]>::to_vec)
    }
}

impl<T: Default + Send> Paged<T> {
    /// Adds this many default items.
    pub(crate) fn grow(&mut self, count: usize) {
        let length = self.length as usize + count;
        self.length = length.try_into().expect("fewer than 2^32 slots");
        let length_of = |page: usize| (length - page * PAGE_LENGTH).min(PAGE_LENGTH);
        let begun = self.pages.len();
        if let Some(last) = self.pages.last_mut() {
            last.reserve_exact(length_of(begun - 1) - last.len());
            last.resize_with(length_of(begun - 1), T::default);
        }
        let new_page = |number: usize| {
            let mut page = Vec::with_capacity(number.min(1) * PAGE_LENGTH);
            page.resize_with(length_of(number), T::default);
            page
        };
        let numbers = begun..length.div_ceil(PAGE_LENGTH);
        (self.pages).extend(parallel::map(numbers, count * size_of::<T>(), new_page));
    }

    /// Appends the items of each run, which comes with their number. `bytes` is as for [`parallel::map`].
    pub(crate) fn extend_runs(
        &mut self,
        runs: Vec<(usize, impl Iterator<Item = T> + Send)>,
        bytes: usize,
    ) {
        let first = self.length as usize;
        self.grow(runs.iter().map(|(count, _)| count).sum());
        let mut pages = self.pages[first / PAGE_LENGTH..].iter_mut();
        let Some(mut rest) = pages.next().map(|page| &mut page[first % PAGE_LENGTH..]) else {
            return;
        };
        let runs = runs.into_iter().map(|(mut count, items)| {
            let mut stretches = Vec::new();
            while count > rest.len() {
                count -= rest.len();
                let next = pages.next().expect("it has grown");
                stretches.push(std::mem::replace(&mut rest, next));
            }
            stretches.extend(rest.split_off_mut(..count));
            (stretches, items)
        });
        parallel::map(runs, bytes, |(stretches, mut items)| {
            for stretch in stretches {
                (stretch.iter_mut().zip(&mut items)).for_each(|(place, item)| *place = item);
            }
        });
    }

    pub(crate) fn map<U: Send>(self, convert: impl Fn(T) -> U + Sync) -> Paged<U> {
        let (length, bytes) = (self.length, self.size_bytes());
        let convert = |page: Vec<T>| page.into_iter().map(&convert).collect();
        let pages = parallel::map(self.pages, bytes, convert);
        Paged { pages, length }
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
    #[inline(always)]
    fn index_mut(&mut self, slot: SlotId) -> &mut T {
        &mut self.pages[slot.0 as usize / PAGE_LENGTH][slot.0 as usize % PAGE_LENGTH]
    }
}

/// A place in a [`Slab`]. It is reused once its item is removed.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct SlotId(pub u32);

impl SlotId {
    /// No slab has it.
    pub const NONE: SlotId = SlotId(u32::MAX);
}
