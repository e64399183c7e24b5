//! The pages of a heap. Each holds blocks of one size, and goes back to the allocator with its last.

use std::alloc::{self, Layout};
use std::ptr::NonNull;

pub(super) const ALIGNMENT: usize = 8;
/// Each doubling has two to the power of this many sizes, so a block wastes a sixteenth at most.
const SIZE_BITS: u32 = 4;
/// A new page takes at most one part in this many of what its class holds.
const PAGE_SHARE: usize = 32;
const PAGE_BYTES_MIN: usize = 256;
/// Allocators give a block of this size pages of its own, which then serve any other use.
const PAGE_BYTES_MAX: usize = 1 << 20;
/// For an allocator's own header, which would otherwise take it to its next size.
const PAGE_SLACK_SHARE: usize = 128;

/// The number of the class for a block of this length, and the size of that class's blocks.
#[inline]
pub(super) fn class_of(bytes: usize) -> (usize, usize) {
    let last_word = bytes.saturating_sub(1) / ALIGNMENT;
    let shift = (last_word | 1 << SIZE_BITS).ilog2() - SIZE_BITS;
    let steps = (last_word >> shift) + 1;
    let class = ((shift as usize) << SIZE_BITS) + steps - 1;
    (class, (steps << shift) * ALIGNMENT)
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    pub(super) data: NonNull<u8>,
    pub(super) page: u32,
}

#[derive(Debug, Default)]
pub(super) struct Pages {
    pages: Vec<Option<Page>>,
    vacant: Vec<u32>,
    classes: Vec<Class>,
    page_bytes: usize,
    used_bytes: usize,
    /// The pages that the running pass began with. A number may have gone to another page since.
    leaving: Vec<u32>,
}

#[derive(Debug, Default)]
struct Class {
    /// The pages that have room and are not leaving. New blocks go to the last.
    open: Vec<u32>,
    used_bytes: usize,
}

#[derive(Debug)]
struct Page {
    data: NonNull<u8>,
    block_bytes: u32,
    capacity: u16,
    /// The blocks from this one on have never been used.
    fresh: u16,
    holes: Vec<u16>,
    /// Its position among the open ones, while it is there.
    open_at: u32,
    is_leaving: bool,
}

// SAFETY: it owns its memory, and never reads or writes it.
unsafe impl Send for Page {}

impl Page {
    fn new(block_bytes: usize, class_bytes: usize) -> Self {
        let wanted = (class_bytes / PAGE_SHARE).clamp(PAGE_BYTES_MIN, PAGE_BYTES_MAX);
        let bytes = 1 << wanted.ilog2();
        let capacity = (bytes - bytes / PAGE_SLACK_SHARE) / block_bytes;
        let capacity = capacity.clamp(1, u16::MAX.into());
        let layout = layout_of(capacity * block_bytes);
        // SAFETY: no block is empty.
        let data = NonNull::new(unsafe { alloc::alloc(layout) });
        Page {
            data: data.unwrap_or_else(|| alloc::handle_alloc_error(layout)),
            block_bytes: block_bytes.try_into().expect("a block under 4 GiB"),
            capacity: capacity as u16,
            fresh: 0,
            holes: Vec::new(),
            open_at: 0,
            is_leaving: false,
        }
    }

    fn bytes(&self) -> usize {
        usize::from(self.capacity) * self.block_bytes as usize
    }

    fn used(&self) -> usize {
        usize::from(self.fresh) - self.holes.len()
    }

    fn is_full(&self) -> bool {
        self.used() == self.capacity.into()
    }

    fn hole_bytes(&self) -> usize {
        self.bytes() - self.used() * self.block_bytes as usize
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        // SAFETY: it was allocated so. A page is dropped only when it has no block left.
        unsafe { alloc::dealloc(self.data.as_ptr(), layout_of(self.bytes())) }
    }
}

fn layout_of(bytes: usize) -> Layout {
    Layout::from_size_align(bytes, ALIGNMENT).expect("a page under 4 GiB")
}

fn page_at(pages: &mut [Option<Page>], number: u32) -> &mut Page {
    pages[number as usize].as_mut().expect("a page in use")
}

impl Pages {
    pub(super) fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    pub(super) fn hole_bytes(&self) -> usize {
        self.page_bytes - self.used_bytes
    }

    pub(super) fn allocate(&mut self, bytes: usize) -> Place {
        let (class, block_bytes) = class_of(bytes);
        if self.classes.len() <= class {
            self.classes.resize_with(class + 1, Class::default);
        }
        let open = self.classes[class].open.last().copied();
        let number = open.unwrap_or_else(|| self.add_page(class, block_bytes));
        let (page, class) = (page_at(&mut self.pages, number), &mut self.classes[class]);
        let position = page.holes.pop().unwrap_or_else(|| {
            page.fresh += 1;
            page.fresh - 1
        });
        if page.is_full() {
            class.open.pop();
            page.holes.shrink_to(ALIGNMENT);
        }
        class.used_bytes += block_bytes;
        self.used_bytes += block_bytes;
        Place {
            // SAFETY: an open page is not full, so the block lies inside it.
            data: unsafe { page.data.add(usize::from(position) * block_bytes) },
            page: number,
        }
    }

    /// Returns the size of the block, which must be in use.
    pub(super) fn free(&mut self, place: Place) -> usize {
        let page = page_at(&mut self.pages, place.page);
        let (class, block_bytes) = class_of(page.block_bytes as usize);
        let (was_full, is_leaving) = (page.is_full(), page.is_leaving);
        let offset = place.data.addr().get() - page.data.addr().get();
        page.holes.push((offset as u32 / page.block_bytes) as u16);
        let is_empty = page.used() == 0;
        self.classes[class].used_bytes -= block_bytes;
        self.used_bytes -= block_bytes;
        if was_full {
            self.open(class, place.page);
        }
        // The last open page stays, or one row that comes and goes would take a new one each time.
        if is_empty && (is_leaving || self.classes[class].open.len() > 1) {
            if !is_leaving {
                self.close(class, place.page);
            }
            self.remove_page(place.page);
        }
        block_bytes
    }

    #[cold]
    fn add_page(&mut self, class: usize, block_bytes: usize) -> u32 {
        let page = Page::new(block_bytes, self.classes[class].used_bytes);
        self.page_bytes += page.bytes();
        let number = self.vacant.pop().unwrap_or_else(|| {
            self.pages.push(None);
            self.pages.len() as u32 - 1
        });
        self.pages[number as usize] = Some(page);
        self.open(class, number);
        number
    }

    fn remove_page(&mut self, number: u32) {
        let page = self.pages[number as usize].take().expect("a page in use");
        self.page_bytes -= page.bytes();
        self.vacant.push(number);
    }

    fn open(&mut self, class: usize, number: u32) {
        let open = &mut self.classes[class].open;
        page_at(&mut self.pages, number).open_at = open.len() as u32;
        open.push(number);
    }

    fn close(&mut self, class: usize, number: u32) {
        let (open, at) = (
            &mut self.classes[class].open,
            page_at(&mut self.pages, number).open_at,
        );
        assert_eq!(open.swap_remove(at as usize), number);
        if let Some(&moved) = open.get(at as usize) {
            page_at(&mut self.pages, moved).open_at = at;
        }
    }

    pub(super) fn is_in_pass(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// Picks the pages that are to leave, and returns whether any has blocks to move.
    pub(super) fn begin_pass(&mut self) -> bool {
        (0..self.classes.len()).for_each(|class| self.pick_leaving(class));
        self.is_in_pass()
    }

    /// The emptiest go, until their blocks would leave the others with the room of one new page.
    fn pick_leaving(&mut self, class: usize) {
        let rank = |&number: &u32| {
            let page = page_at(&mut self.pages, number);
            let fullness = (page.used() << u16::BITS) / usize::from(page.capacity);
            (fullness, number, page.bytes(), page.hole_bytes())
        };
        let mut ranked = Vec::from_iter(self.classes[class].open.iter().map(rank));
        ranked.sort_unstable();
        let mut hole_bytes: usize = ranked.iter().map(|it| it.3).sum();
        let hole_bytes_max = self.classes[class].used_bytes / PAGE_SHARE + PAGE_BYTES_MIN;
        for (fullness, number, bytes, _) in ranked {
            if hole_bytes <= hole_bytes_max {
                break;
            }
            hole_bytes = hole_bytes.saturating_sub(bytes);
            self.close(class, number);
            if fullness == 0 {
                self.remove_page(number);
            } else {
                page_at(&mut self.pages, number).is_leaving = true;
                self.leaving.push(number);
            }
        }
    }

    /// The size of its blocks.
    #[inline]
    pub(super) fn size_if_leaving(&mut self, number: u32) -> Option<usize> {
        let page = page_at(&mut self.pages, number);
        page.is_leaving.then_some(page.block_bytes as usize)
    }

    /// A page with blocks that the pass did not meet is used again.
    pub(super) fn end_pass(&mut self) {
        for number in std::mem::take(&mut self.leaving) {
            if let Some(page) = (self.pages[number as usize].as_mut()).filter(|it| it.is_leaving) {
                page.is_leaving = false;
                let (class, _) = class_of(page.block_bytes as usize);
                self.open(class, number);
            }
        }
    }
}
