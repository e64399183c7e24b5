//! The pages of a heap. Blocks of all sizes are cut from the newest, and a freed one serves the next
//! block of its size. A page goes back to the allocator with its last block.
//!
//! Sizes share pages so that a large heap needs only large pages. An allocator puts small ones side
//! by side in pages of its own, which would have holes in turn.

use std::alloc::{self, Layout};
use std::ptr::NonNull;

pub(super) const ALIGNMENT: usize = 8;
/// Each doubling has two to the power of this many sizes, so a block wastes a sixteenth at most.
const SIZE_BITS: u32 = 4;
/// Enough for blocks of 4 GiB.
const CLASS_BITS: u32 = 9;
/// A new page takes at most one part in this many of what the heap holds.
const PAGE_SHARE: usize = 8;
const PAGE_BYTES_MIN: usize = 256;
/// Allocators give a block of this size pages of its own, which then serve any other use.
const PAGE_BYTES_MAX: usize = 1 << 20;
/// The newest page is given up only for one that is this many times its rest. Until then, a block that
/// does not fit there gets a page of its own.
const REST_SHARE: usize = 8;
/// For an allocator's own header, which would otherwise take it to its next size.
const PAGE_SLACK_SHARE: usize = 128;

/// Blocks of one size.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) struct Class(pub(super) usize);

impl Class {
    #[inline]
    pub(super) fn of(bytes: usize) -> Self {
        let last_word = bytes.saturating_sub(1) / ALIGNMENT;
        let shift = (last_word | 1 << SIZE_BITS).ilog2() - SIZE_BITS;
        Class(((shift as usize) << SIZE_BITS) + (last_word >> shift))
    }

    #[inline]
    pub(super) fn bytes(self) -> usize {
        let shift = (self.0 >> SIZE_BITS).saturating_sub(1);
        ((self.0 - (shift << SIZE_BITS) + 1) << shift) * ALIGNMENT
    }
}

/// A block's page and its class, in one word.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Home(u32);

impl Home {
    fn page(self) -> u32 {
        self.0 >> CLASS_BITS
    }

    #[inline]
    pub(super) fn class(self) -> Class {
        Class(self.0 as usize & ((1 << CLASS_BITS) - 1))
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    pub(super) data: NonNull<u8>,
    pub(super) home: Home,
}

#[derive(Debug, Default)]
pub(super) struct Pages {
    pages: Vec<Option<Page>>,
    vacant: Vec<u32>,
    /// The page from which new blocks are cut.
    newest: Option<u32>,
    classes: Vec<ClassTotals>,
    used_bytes: usize,
    hole_bytes: usize,
}

#[derive(Debug, Default)]
struct ClassTotals {
    /// Every page that has a hole of this size. Some may have gone, or begun to leave.
    with_holes: Vec<u32>,
    used: usize,
    holes: usize,
}

#[derive(Debug)]
struct Page {
    data: NonNull<u8>,
    bytes: usize,
    /// Nothing has been cut from here on.
    cut_bytes: usize,
    used_bytes: usize,
    /// By class.
    holes: Vec<Holes>,
    /// Its holes are not used again.
    is_leaving: bool,
}

/// A list. Each hole begins with the offset of the next.
#[derive(Clone, Copy, Debug, Default)]
struct Holes {
    first: u32,
    count: u32,
}

// SAFETY: it owns its memory, and touches only its holes.
unsafe impl Send for Page {}

impl Page {
    fn new(bytes: usize) -> Self {
        // SAFETY: a page holds a block, and no block is empty.
        let data = NonNull::new(unsafe { alloc::alloc(layout_of(bytes)) });
        Page {
            data: data.unwrap_or_else(|| alloc::handle_alloc_error(layout_of(bytes))),
            bytes,
            cut_bytes: 0,
            used_bytes: 0,
            holes: Vec::new(),
            is_leaving: false,
        }
    }

    #[inline]
    fn take_hole(&mut self, class: Class) -> Option<NonNull<u8>> {
        let holes = self.holes.get_mut(class.0);
        let holes = holes.filter(|it| it.count > 0 && !self.is_leaving)?;
        // SAFETY: `add_hole` has put it on the list, and nothing has written it since.
        let hole = unsafe { self.data.add(holes.first as usize) };
        // SAFETY: likewise.
        (holes.first, holes.count) = (unsafe { hole.cast().read() }, holes.count - 1);
        self.used_bytes += class.bytes();
        Some(hole)
    }

    #[inline]
    fn cut(&mut self, bytes: usize) -> Option<NonNull<u8>> {
        (bytes <= self.bytes - self.cut_bytes).then(|| {
            (self.cut_bytes, self.used_bytes) = (self.cut_bytes + bytes, self.used_bytes + bytes);
            // SAFETY: it lies inside the page.
            unsafe { self.data.add(self.cut_bytes - bytes) }
        })
    }

    /// Returns whether it is the page's only one of this class.
    ///
    /// # Safety
    /// It must be a block of this page and this class, which nothing uses any more.
    #[inline]
    unsafe fn add_hole(&mut self, block: NonNull<u8>, class: Class) -> bool {
        if self.holes.len() <= class.0 {
            self.holes.resize(class.0 + 1, Holes::default());
        }
        let holes = &mut self.holes[class.0];
        // SAFETY: every block has room for an offset, and is aligned for one.
        unsafe { block.cast().write(holes.first) };
        holes.first = (block.addr().get() - self.data.addr().get()) as u32;
        holes.count += 1;
        self.used_bytes -= class.bytes();
        holes.count == 1
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        // SAFETY: it was allocated so. A page is dropped only when it has no block left.
        unsafe { alloc::dealloc(self.data.as_ptr(), layout_of(self.bytes)) }
    }
}

fn layout_of(bytes: usize) -> Layout {
    Layout::from_size_align(bytes, ALIGNMENT).expect("a page under 4 GiB")
}

impl Pages {
    pub(super) fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    pub(super) fn hole_bytes(&self) -> usize {
        self.hole_bytes
    }

    /// All that it has taken from the allocator for blocks.
    #[cfg(test)]
    pub(super) fn page_bytes(&self) -> usize {
        self.pages.iter().flatten().map(|it| it.bytes).sum()
    }

    pub(super) fn allocate(&mut self, class: Class) -> Place {
        if self.classes.len() <= class.0 {
            assert!(class.bytes() <= u32::MAX as usize, "a block under 4 GiB");
            self.classes.resize_with(class.0 + 1, ClassTotals::default);
        }
        let (data, page) = (self.take_hole(class)).unwrap_or_else(|| self.cut(class.bytes()));
        self.classes[class.0].used += 1;
        self.used_bytes += class.bytes();
        let home = Home(page << CLASS_BITS | class.0 as u32);
        Place { data, home }
    }

    #[inline]
    fn take_hole(&mut self, class: Class) -> Option<(NonNull<u8>, u32)> {
        let totals = &mut self.classes[class.0];
        loop {
            let number = *totals.with_holes.last()?;
            let page = self.pages[number as usize].as_mut();
            let taken = page.and_then(|it| Some((it.take_hole(class)?, it.holes[class.0].count)));
            if taken.is_none_or(|(_, left)| left == 0) {
                totals.with_holes.pop();
            }
            if let Some((hole, _)) = taken {
                totals.holes -= 1;
                self.hole_bytes -= class.bytes();
                return Some((hole, number));
            }
        }
    }

    #[inline]
    fn cut(&mut self, bytes: usize) -> (NonNull<u8>, u32) {
        if let Some(number) = self.newest
            && let Some(block) = self.page(number).cut(bytes)
        {
            return (block, number);
        }
        let number = self.add_page(bytes);
        (
            self.page(number).cut(bytes).expect("it was made for it"),
            number,
        )
    }

    #[inline]
    fn page(&mut self, number: u32) -> &mut Page {
        self.pages[number as usize].as_mut().expect("a page in use")
    }

    /// The next blocks are likely to be of this one's size.
    #[cold]
    fn add_page(&mut self, block_bytes: usize) -> u32 {
        let wanted = (self.used_bytes / PAGE_SHARE).clamp(PAGE_BYTES_MIN, PAGE_BYTES_MAX);
        let bytes = 1 << wanted.ilog2();
        let newest = self.newest.map(|it| self.page(it));
        let is_apart = newest.is_some_and(|it| it.bytes - it.cut_bytes > bytes / REST_SHARE);
        let blocks = match is_apart {
            true => 1,
            false => ((bytes - bytes / PAGE_SLACK_SHARE) / block_bytes).max(1),
        };
        let number = self.vacant.pop().unwrap_or_else(|| {
            self.pages.push(None);
            self.pages.len() as u32 - 1
        });
        assert!(number <= u32::MAX >> CLASS_BITS, "a heap under 8 TiB");
        self.pages[number as usize] = Some(Page::new(blocks * block_bytes));
        if !is_apart {
            self.close_newest();
            self.newest = Some(number);
        }
        number
    }

    /// What was never cut from it counts as a hole, though only a pass can win that back.
    fn close_newest(&mut self) {
        if let Some(number) = self.newest.take() {
            let page = self.page(number);
            let rest = page.bytes - std::mem::replace(&mut page.cut_bytes, page.bytes);
            self.hole_bytes += rest;
            self.remove_if_empty(number);
        }
    }

    /// # Safety
    /// It must come from [`Pages::allocate`] of these pages, and never be used or freed again.
    pub(super) unsafe fn free(&mut self, Place { data, home }: Place) {
        let (number, class) = (home.page(), home.class());
        let page = self.page(number);
        // SAFETY: the caller has made sure.
        let is_to_list = unsafe { page.add_hole(data, class) } && !page.is_leaving;
        let totals = &mut self.classes[class.0];
        (totals.used, totals.holes) = (totals.used - 1, totals.holes + 1);
        if is_to_list {
            totals.with_holes.push(number);
        }
        self.used_bytes -= class.bytes();
        self.hole_bytes += class.bytes();
        // The newest stays, or one row that comes and goes would take a new page each time.
        if self.newest != Some(number) {
            self.remove_if_empty(number);
        }
    }

    #[inline]
    fn remove_if_empty(&mut self, number: u32) {
        if let Some(page) = self.pages[number as usize].take_if(|it| it.used_bytes == 0) {
            let classes = self.classes.iter_mut().zip(&page.holes);
            classes.for_each(|(totals, holes)| totals.holes -= holes.count as usize);
            self.hole_bytes -= page.cut_bytes;
            self.vacant.push(number);
        }
    }

    /// Marks the emptiest pages as leaving, as many as should halve holes of this size.
    ///
    /// They may all stay until the pass ends, so what it moves to new pages must not come to more either.
    pub(super) fn pick_leaving(&mut self, hole_bytes_max: usize) {
        let rank = |(page, number): (&Option<Page>, u32)| {
            let page = page.as_ref()?;
            let fullness = page.used_bytes as u64 * u64::from(u16::MAX) / page.cut_bytes as u64;
            Some((!page.is_leaving, fullness as u16, number))
        };
        let mut ranked = Vec::from_iter(self.pages.iter().zip(0..).filter_map(rank));
        ranked.sort_unstable();
        let fitting = self.share_that_fits_holes();
        let (mut hole_bytes, mut new_bytes) = (self.hole_bytes, 0);
        for (.., number) in ranked {
            let page = self.page(number);
            let filled = (page.used_bytes as f32 * fitting) as usize;
            hole_bytes = hole_bytes.saturating_sub(page.cut_bytes - page.used_bytes + filled);
            new_bytes += page.used_bytes.saturating_sub(filled);
            page.is_leaving = true;
            match self.newest == Some(number) {
                true => self.close_newest(),
                false => self.remove_if_empty(number),
            }
            if hole_bytes <= hole_bytes_max / 2 || new_bytes >= hole_bytes_max {
                break;
            }
        }
    }

    /// Of the blocks that are about to move, if they are like the others. The rest need new pages.
    fn share_that_fits_holes(&self) -> f32 {
        let moved = self.hole_bytes as f32 / self.used_bytes.max(1) as f32;
        let fitting = self.classes.iter().enumerate().map(|(class, totals)| {
            (totals.holes as f32).min(totals.used as f32 * moved) * Class(class).bytes() as f32
        });
        fitting.sum::<f32>() / self.hole_bytes.max(1) as f32
    }

    #[inline]
    pub(super) fn is_leaving(&mut self, home: Home) -> bool {
        self.page(home.page()).is_leaving
    }
}
