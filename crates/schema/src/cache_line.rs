//! Asks the processor for memory ahead of its use.
//!
//! A large world does not fit in the caches, and one thread that waits for each miss in turn is
//! idle for most of the time. Fetching for several calls at once lets their misses overlap.

const LINE_BYTES: usize = 64;

/// An address that is only ever a hint, so it does no harm once what was there has moved.
/// The default is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct CacheLine(usize);

impl CacheLine {
    /// The line in which `item` starts.
    #[inline]
    pub fn of<T: ?Sized>(item: &T) -> Self {
        CacheLine(std::ptr::from_ref(item).addr())
    }

    #[inline]
    pub fn at(address: usize) -> Self {
        CacheLine(address)
    }

    #[inline]
    #[must_use]
    pub fn next(self) -> Self {
        CacheLine(self.0.wrapping_add(LINE_BYTES))
    }

    /// Does nothing on processors other than x86-64 and AArch64.
    #[inline]
    pub fn prefetch(self) {
        // No translation is cached for an unmapped page, so it would cost a page walk each time.
        if self.0 == 0 {
            return;
        }
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE, and a prefetch of any address is allowed: it
        // never faults and changes nothing that a program can see.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(self.0));
        }
        #[cfg(target_arch = "aarch64")]
        // SAFETY: as above, for the instruction that every AArch64 processor has.
        unsafe {
            std::arch::asm!("prfm pldl1keep, [{}]", in(reg) self.0, options(nostack, readonly, preserves_flags));
        }
    }
}

const BURST_LINES: usize = 64;

/// Lines to be asked for back to back.
///
/// A prefetch holds up the processor until its address is translated, which in a large world is
/// itself a cache miss. Only prefetches with nothing between them share that wait.
#[derive(Clone, Debug)]
pub struct Burst {
    lines: [CacheLine; BURST_LINES],
    count: usize,
}

impl Default for Burst {
    fn default() -> Self {
        Burst {
            lines: [CacheLine::default(); BURST_LINES],
            count: 0,
        }
    }
}

impl Burst {
    #[inline(always)]
    pub fn add(&mut self, line: CacheLine) {
        if self.count >= BURST_LINES {
            self.fetch();
        }
        self.lines[self.count % BURST_LINES] = line;
        self.count += 1;
    }

    /// Adds every line in which a part of `item` lies.
    #[inline]
    pub fn add_whole<T: ?Sized>(&mut self, item: &T) {
        self.add_span(CacheLine::of(item), size_of_val(item));
    }

    #[inline]
    pub fn add_span(&mut self, CacheLine(start): CacheLine, bytes: usize) {
        if bytes > 0 {
            let lines = start / LINE_BYTES..(start + bytes).div_ceil(LINE_BYTES);
            lines.for_each(|line| self.add(CacheLine(line * LINE_BYTES)));
        }
    }

    #[inline(never)]
    pub fn fetch(&mut self) {
        let count = std::mem::take(&mut self.count);
        self.lines[..count].iter().for_each(|line| line.prefetch());
    }
}
