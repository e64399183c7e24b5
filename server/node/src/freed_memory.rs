//! Has the allocators give back memory that has been freed.
//!
//! mimalloc keeps it for four seconds, and glibc for good. That spares page faults, but under mixed loads it
//! comes to as much as all clients may hold. See journal/memory-budget.md.

/// It holds from then on, since a node that has been short of memory is likely to be so again.
pub(crate) fn stop_keeping() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
}

/// What they have kept so far. It may take milliseconds.
pub(crate) fn give_back() {
    mimalloc::collect(true);
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}
