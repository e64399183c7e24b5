//! QuickJS as a Worldkeep module. It knows no game: the npm package starts one in it, and adds the
//! resulting memory to it as an [image](worldkeep_module::image). Every entry starts from that image,
//! so nothing here cleans up after a call.

mod call;
mod collation;
mod dates;
mod declarations;
mod failures;
mod game;
mod host;
mod natives;
mod promises;
mod quickjs;
mod radix;
mod requests;
mod values;

use std::ffi::CStr;

/// Above the longest input of an entry. Only the part that is used takes any of the machine's memory.
const INPUT_BYTES: usize = 1 << 20;
/// A call that holds this much has run for many milliseconds already.
const UNCOLLECTED_BYTES: usize = 16 << 20;
/// The heap that calls can use without asking the host for more.
const READY_BYTES: usize = 1 << 20;

/// Holds an entry's input and, once that has failed, its backtrace.
static mut INPUT: [u8; INPUT_BYTES] = [0; INPUT_BYTES];

fn packed(bytes: &[u8]) -> u64 {
    (bytes.as_ptr() as u64) << 32 | bytes.len() as u64
}

/// For the input of [`worldkeep_start`].
#[unsafe(no_mangle)]
extern "C" fn worldkeep_allocate(length: usize) -> *mut u8 {
    Box::into_raw(vec![0_u8; length].into_boxed_slice()).cast()
}

/// Runs a game's top level. The input is its bundle, a zero, and the text of its
/// [places](failures::load_places).
///
/// # Safety
///
/// The input must be from [`worldkeep_allocate`].
#[unsafe(no_mangle)]
unsafe extern "C" fn worldkeep_start(input: *mut u8, length: usize) {
    // SAFETY: the caller vouches for it.
    let mut input = unsafe { Box::from_raw(std::ptr::slice_from_raw_parts_mut(input, length)) };
    std::panic::set_hook(Box::new(|panic| {
        host::fail(&worldkeep_module::panic_text(panic))
    }));
    let bundle = CStr::from_bytes_until_nul(&input).expect("a zero ends the bundle");
    failures::load_places(&String::from_utf8_lossy(&input[bundle.count_bytes() + 1..]));
    quickjs::start();
    natives::install();
    call::begin_top_level();
    if quickjs::run_top_level(bundle, failures::BUNDLE).is_err() {
        failures::fail_with(quickjs::take_thrown());
    }
    // Zeros take no room in the image.
    input.fill(0);
    drop(std::hint::black_box(input));
    quickjs::settle(UNCOLLECTED_BYTES);
    drop(std::hint::black_box(Vec::<u8>::with_capacity(READY_BYTES)));
}

#[unsafe(no_mangle)]
extern "C" fn worldkeep_v1_reserve(length: usize) -> *mut u8 {
    assert!(length <= INPUT_BYTES, "the input is too long");
    (&raw mut INPUT).cast()
}

#[unsafe(no_mangle)]
extern "C" fn worldkeep_v1_enter(length: usize) -> u64 {
    // SAFETY: nothing writes to it until the entry has ended.
    let input = unsafe { std::slice::from_raw_parts(worldkeep_v1_reserve(length), length) };
    packed(game::enter(input).leak())
}

#[unsafe(no_mangle)]
extern "C" fn worldkeep_v1_trace() -> u64 {
    // SAFETY: the entry that read it has ended.
    let room = unsafe { std::slice::from_raw_parts_mut((&raw mut INPUT).cast(), INPUT_BYTES) };
    packed(failures::write_backtrace(room))
}
