//! The program's allocator, which lets a node that runs out of memory say so.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::OnceLock;

use mimalloc::MiMalloc;
use mimalloc::sys::{mi_option_arena_max_object_size, mi_option_arena_reserve};

const RESERVE_KIB_MIN: u64 = 32 << 10;
/// Under a lower limit, even the least reserve can take all the room that a node has left.
const RESERVING_LIMIT_KIB_MIN: u64 = 1 << 20;
/// The size of its pages for objects of middling size.
const BLOCK_KIB_MIN: u64 = 512;

static LAST_WORDS: OnceLock<String> = OnceLock::new();

/// Batches are allocated on one thread and freed on another, which the system allocator handles badly.
pub struct Allocator;

/// From now on a failed allocation writes this line and exits with 1, where it would have aborted.
pub fn stop_when_exhausted(line: String) {
    _ = LAST_WORDS.set(line + "\n");
}

/// Rust's runtime makes the first allocation before `main`.
#[used]
#[cfg_attr(target_os = "linux", unsafe(link_section = ".init_array"))]
static BEFORE_FIRST_ALLOCATION: extern "C" fn() = fit_to_limits;

/// The allocator reserves 1 GiB at a time. A limit counts all of that, and may leave nothing for
/// stacks and modules. It never gives a reserve back either, so large blocks are mapped by themselves.
extern "C" fn fit_to_limits() {
    if let Some(limit) = worldkeep_node::least_memory_limit() {
        let limit_kib = limit / 1024;
        let reserve_kib = match limit_kib < RESERVING_LIMIT_KIB_MIN {
            true => 0,
            false => (limit_kib / 64).max(RESERVE_KIB_MIN),
        };
        let block_kib = (limit_kib / 1024).max(BLOCK_KIB_MIN);
        for (option, kib) in [
            (mi_option_arena_reserve, reserve_kib),
            (mi_option_arena_max_object_size, block_kib),
        ] {
            mimalloc::option_set(option, mimalloc::option_get(option).min(kib as _));
        }
    }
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
        worldkeep_system::exit_saying(line)
    }
}

// SAFETY: every call goes to mimalloc, and its result comes back unchanged.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the contract is the same.
        checked(unsafe { MiMalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the contract is the same.
        checked(unsafe { MiMalloc.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the contract is the same.
        checked(unsafe { MiMalloc.realloc(block, layout, size) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the contract is the same.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}
