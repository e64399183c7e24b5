//! The program's allocator, which lets a node that runs out of memory say so.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::{LazyLock, OnceLock};

use mimalloc::MiMalloc;
use mimalloc::sys::mi_option_arena_reserve;

const RESERVE_KIB_MIN: u64 = 32 << 10;
/// Under a lower limit, even the least reserve can take all the room that a node has left.
const RESERVING_LIMIT_BYTES_MIN: u64 = 1 << 30;

static LAST_WORDS: OnceLock<String> = OnceLock::new();
/// Blocks from this size on come from the system's allocator.
static SYSTEM_BYTES_MIN: LazyLock<usize> = LazyLock::new(fit_to_limits);

/// Batches are allocated on one thread and freed on another, which the system allocator handles badly.
pub struct Allocator;

/// From now on a failed allocation writes this line and exits with 1, where it would have aborted.
pub fn stop_when_exhausted(line: String) {
    _ = LAST_WORDS.set(line + "\n");
}

/// mimalloc reserves 1 GiB at a time. A limit counts all of that, and may leave nothing for stacks
/// and modules. It never gives a reserve back either, and each block that it maps outside one leaves
/// 32 KiB of its page map behind. So the system's allocator gets what must stay out of the reserves.
///
/// This runs within the first allocation, so it must make none.
fn fit_to_limits() -> usize {
    let Some(limit) = worldkeep_node::least_memory_limit() else {
        return usize::MAX;
    };
    unmap_large_blocks_when_freed();
    if limit < RESERVING_LIMIT_BYTES_MIN {
        return 0;
    }
    let reserve_kib = (limit / 1024 / 64).max(RESERVE_KIB_MIN);
    let configured = mimalloc::option_get(mi_option_arena_reserve);
    mimalloc::option_set(mi_option_arena_reserve, configured.min(reserve_kib as _));
    (limit / 1024) as usize
}

/// glibc otherwise raises its threshold to the largest block that was freed, and its heaps count as data for good.
fn unmap_large_blocks_when_freed() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it only sets a parameter.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
    }
}

#[inline]
fn is_for_system(bytes: usize) -> bool {
    bytes >= *SYSTEM_BYTES_MIN
}

#[inline]
fn checked(block: *mut u8) -> *mut u8 {
    if block.is_null() {
        stop();
    }
    block
}

#[cold]
fn stop() {
    if let Some(line) = LAST_WORDS.get() {
        worldkeep_node::note_exhaustion();
        worldkeep_system::exit_saying(line)
    }
}

// SAFETY: a block's size alone decides which allocator has it, by a bound that never changes.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the contract is the same.
        checked(unsafe {
            match is_for_system(layout.size()) {
                true => System.alloc(layout),
                false => MiMalloc.alloc(layout),
            }
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the contract is the same.
        checked(unsafe {
            match is_for_system(layout.size()) {
                true => System.alloc_zeroed(layout),
                false => MiMalloc.alloc_zeroed(layout),
            }
        })
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the contract is the same. By it, `size` fits the alignment.
        checked(unsafe {
            match (is_for_system(layout.size()), is_for_system(size)) {
                (true, true) => System.realloc(block, layout, size),
                (false, false) => MiMalloc.realloc(block, layout, size),
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                    moved
                }
            }
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the contract is the same.
        unsafe {
            match is_for_system(layout.size()) {
                true => System.dealloc(block, layout),
                false => MiMalloc.dealloc(block, layout),
            }
        }
    }
}
