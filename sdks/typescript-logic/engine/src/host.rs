//! The link to the host. The signatures are given in [`worldkeep_module::abi::names`].

use std::alloc::{GlobalAlloc, Layout};
use std::mem::MaybeUninit;
use worldkeep_module::abi::{Op, Subject};

/// Most answers fit on the stack, which the host need not restore.
const SHORT_OUTPUT_BYTES: usize = 256;

#[link(wasm_import_module = "worldkeep_v1")]
unsafe extern "C" {
    #[link_name = "request"]
    fn host_request(
        op: u32,
        table: u32,
        index: u32,
        input: *const u8,
        input_length: usize,
        output: *mut u8,
        output_capacity: usize,
    ) -> u64;

    fn take_output(output: *mut u8);
}

/// `read` gets the count and the output.
#[inline(always)]
pub fn request<T>(op: Op, subject: Subject, input: &[u8], read: impl FnOnce(u32, &[u8]) -> T) -> T {
    let (mut short, mut long) = (
        MaybeUninit::<[u8; SHORT_OUTPUT_BYTES]>::uninit(),
        Vec::new(),
    );
    let mut output = short.as_mut_ptr().cast();
    // SAFETY: the host reads only `input`, and writes only within the capacity that it is given. It
    // reports the output's length, all of which is written by one call or the other.
    let (count, output) = unsafe {
        let answer = host_request(
            op as u32,
            subject.table,
            subject.index,
            input.as_ptr(),
            input.len(),
            output,
            SHORT_OUTPUT_BYTES,
        );
        let length = answer as u32 as usize;
        if length > SHORT_OUTPUT_BYTES {
            long.reserve_exact(length);
            output = long.as_mut_ptr();
            take_output(output);
        }
        (
            (answer >> 32) as u32,
            std::slice::from_raw_parts(output, length),
        )
    };
    read(count, output)
}

/// Ends the entry. A player is shown only what comes before the first `: `.
#[cold]
pub fn fail(text: &str) -> ! {
    request(Op::Panic, Subject::default(), text.as_bytes(), |_, _| ());
    std::process::abort()
}

unsafe extern "C" {
    fn aligned_alloc(alignment: usize, size: usize) -> *mut u8;
    fn free(block: *mut u8);
}

/// Rust and C share one heap.
struct CAllocator;

#[global_allocator]
static ALLOCATOR: CAllocator = CAllocator;

// SAFETY: the C library's functions keep the same contract.
unsafe impl GlobalAlloc for CAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: it takes any power of two and any size.
        unsafe { aligned_alloc(layout.align(), layout.size()) }
    }

    unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
        // SAFETY: the block is from `alloc`.
        unsafe { free(block) }
    }
}
