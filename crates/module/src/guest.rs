//! The WebAssembly side of the boundary. The signatures are given in [`crate::abi::names`].

use crate::abi::{Op, Subject};
use crate::{Instance, Module};
use std::cell::RefCell;
use std::panic::{self, PanicHookInfo};

#[link(wasm_import_module = "worldkeep_v1")]
unsafe extern "C" {
    fn request(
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

pub struct Imports;

impl Imports {
    /// As [`Host::request`](crate::abi::Host::request).
    #[inline(always)]
    pub(crate) fn request(
        &mut self,
        op: Op,
        subject: Subject,
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> u32 {
        output.clear();
        // SAFETY: the host reads only `input`, and writes only within the capacity that it is
        // given. It reports the output's length, all of which is written by one call or the other.
        unsafe {
            let answer = request(
                op as u32,
                subject.table,
                subject.index,
                input.as_ptr(),
                input.len(),
                output.as_mut_ptr(),
                output.capacity(),
            );
            let length = answer as u32 as usize;
            if length > output.capacity() {
                take_long_output(output, length);
            }
            output.set_len(length);
            (answer >> 32) as u32
        }
    }
}

/// # Safety
///
/// `length` must be that of the host's output.
#[cold]
#[inline(never)]
unsafe fn take_long_output(output: &mut Vec<u8>, length: usize) {
    output.reserve(length);
    // SAFETY: there is room for it now.
    unsafe { take_output(output.as_mut_ptr()) }
}

thread_local! {
    static INPUT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static INSTANCE: RefCell<Option<Instance>> = const { RefCell::new(None) };
}

pub fn reserve(length: usize) -> *mut u8 {
    INPUT.with_borrow_mut(|input| {
        input.resize(length, 0);
        input.as_mut_ptr()
    })
}

pub fn enter(module: &'static Module, input_length: usize) -> u64 {
    INSTANCE.with_borrow_mut(|instance| {
        let instance = match instance {
            Some(instance) => instance,
            None => start(instance, module),
        };
        let reply = INPUT.with_borrow(|input| instance.enter(&input[..input_length], &mut Imports));
        (reply.as_ptr() as u64) << 32 | reply.len() as u64
    })
}

#[cold]
#[inline(never)]
fn start<'a>(instance: &'a mut Option<Instance>, module: &'static Module) -> &'a mut Instance {
    panic::set_hook(Box::new(report_panic));
    instance.insert(Instance::new(module))
}

fn report_panic(panic: &PanicHookInfo<'_>) {
    let text = crate::messages::panic_text(panic);
    Imports.request(
        Op::Panic,
        Subject::default(),
        text.as_bytes(),
        &mut Vec::new(),
    );
}
