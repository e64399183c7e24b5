//! The two functions that a module imports. Every address that it passes is checked.

use super::meter::Meter;
use crate::bridge::{Bridge, Fault};
use std::ptr::NonNull;
use wasmtime::{Caller, Engine, Linker, Memory};
use worldkeep_module::abi::{Op, Subject, names};
use worldkeep_schema::short;

/// What the imports of one instance share.
pub(super) struct Guest {
    pub meter: Meter,
    pub memory: Option<Memory>,
    /// Set between `begin` and `end`. A store's data must be `'static`, hence the pointer.
    bridge: Option<NonNull<Bridge<'static, 'static>>>,
    output: Vec<u8>,
}

// SAFETY: `bridge` is set only during an entry, which begins and ends on one thread.
unsafe impl Send for Guest {}

impl Guest {
    pub fn new(meter: Meter) -> Self {
        Guest {
            meter,
            memory: None,
            bridge: None,
            output: Vec::new(),
        }
    }

    /// The module must not run after `bridge`'s borrow ends, other than in another entry.
    #[inline]
    pub fn begin(&mut self, bridge: &mut Bridge<'_, '_>) {
        self.meter.begin(bridge.limits);
        self.bridge = Some(NonNull::from(bridge).cast());
    }

    #[inline]
    pub fn end(&mut self) {
        self.meter.end();
        self.bridge = None;
    }
}

pub(super) fn linker(engine: &Engine) -> wasmtime::Result<Linker<Guest>> {
    let mut linker = Linker::new(engine);
    linker.func_wrap(names::IMPORTS, names::REQUEST, request)?;
    linker.func_wrap(names::IMPORTS, names::TAKE_OUTPUT, take_output)?;
    Ok(linker)
}

#[expect(clippy::too_many_arguments, reason = "WebAssembly passes only numbers")]
#[inline]
fn request(
    mut caller: Caller<'_, Guest>,
    op: u32,
    table: u32,
    index: u32,
    input: u32,
    input_length: u32,
    output: u32,
    output_capacity: u32,
) -> wasmtime::Result<u64> {
    let (memory, guest) = split(&mut caller)?;
    let op = Op::from_code(op).ok_or_else(|| Fault::Other(format!("there is no request {op}")))?;
    // SAFETY: the pointer is set only while `Wasm::run` holds the bridge's exclusive borrow and
    // does not use it. No request runs the module, so there is no second reference.
    let bridge = unsafe { guest.bridge.ok_or_else(too_early)?.as_mut() };
    let input = slice(memory, input, input_length)?;
    let count = bridge.serve(op, Subject { table, index }, input, &mut guest.output)?;
    if !guest.output.is_empty() && guest.output.len() <= output_capacity as usize {
        copy_in(memory, output, &guest.output)?;
    }
    Ok(u64::from(count) << 32 | guest.output.len() as u64)
}

fn take_output(mut caller: Caller<'_, Guest>, output: u32) -> wasmtime::Result<()> {
    let (memory, guest) = split(&mut caller)?;
    Ok(copy_in(memory, output, &guest.output)?)
}

#[inline]
fn split<'a>(caller: &'a mut Caller<'_, Guest>) -> Result<(&'a mut [u8], &'a mut Guest), Fault> {
    let memory = caller.data().memory.ok_or_else(too_early)?;
    Ok(memory.data_and_store_mut(caller))
}

#[inline]
pub(super) fn slice(memory: &[u8], address: u32, length: u32) -> Result<&[u8], Fault> {
    let rest = memory.get(address as usize..);
    rest.and_then(|rest| rest.get(..length as usize))
        .ok_or_else(out_of_bounds)
}

#[inline]
pub(super) fn copy_in(memory: &mut [u8], address: u32, bytes: &[u8]) -> Result<(), Fault> {
    let rest = memory.get_mut(address as usize..);
    let target = rest.and_then(|rest| rest.get_mut(..bytes.len()));
    short::copy(target.ok_or_else(out_of_bounds)?, bytes);
    Ok(())
}

#[cold]
fn out_of_bounds() -> Fault {
    Fault::Other("the module passed an address outside its memory".into())
}

#[cold]
fn too_early() -> Fault {
    Fault::Other("the module made a request while it was starting".into())
}
