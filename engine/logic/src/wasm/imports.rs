//! The two functions that a module imports. Every address that it passes is checked.

use super::journal::{self, Journal};
use super::meter::Meter;
use crate::bridge::Bridge;
use crate::fault::Fault;
use crate::limits;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ptr::NonNull;
use wasmtime::{Caller, Engine, Linker, Memory, ResourceLimiter, WasmBacktrace};
use worldkeep_module::abi::{Op, Subject, names};
use worldkeep_schema::short::{self, Padded};

const TABLE_ELEMENTS_MAX: usize = 1 << 20;

/// An allocator writes far less than this while it looks for room.
const PROBE_BYTES_MAX: usize = 256 << 10;

/// How far the question has got whether the module can allocate a block without more memory.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Probe {
    None,
    Asked,
    HasRoom,
}

/// What the imports of one instance share.
pub(super) struct Guest {
    pub meter: Meter,
    pub memory: Option<Memory>,
    pub journal: Option<Box<Journal>>,
    /// Set between `begin` and `end`. A store's data must be `'static`, hence the pointer.
    bridge: Option<NonNull<Bridge<'static, 'static>>>,
    /// How large the copy that would undo an entry was to be when it last grew.
    pub copy_bytes: usize,
    output: Vec<u8>,
    probe: Probe,
}

// SAFETY: `bridge` is set only during an entry, which begins and ends on one thread.
unsafe impl Send for Guest {}

impl Guest {
    pub fn new(meter: Meter) -> Self {
        Guest {
            meter,
            memory: None,
            journal: None,
            bridge: None,
            copy_bytes: 0,
            output: Vec::new(),
            probe: Probe::None,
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

    /// From now on the module is stopped when it asks for more memory, or begins to fill a block.
    pub fn begin_probe(&mut self) {
        self.meter.begin(&limits::CALL);
        self.probe = Probe::Asked;
    }

    pub fn end_probe(&mut self) -> Probe {
        self.meter.end();
        std::mem::replace(&mut self.probe, Probe::None)
    }

    /// The module's memory, with the host's buffers that grow as it does.
    pub fn held_bytes(&self) -> usize {
        let saved = self.journal.as_ref().map_or(0, |it| it.held_bytes());
        self.meter.memory_bytes() + self.output.capacity() + saved
    }

    /// Asks whether it may hold `more`. What is usual is only counted.
    fn admit(&mut self, more: usize, is_usual: bool) -> Result<(), Fault> {
        let Some(mut bridge) = self.bridge else {
            return Ok(());
        };
        // SAFETY: as in `split_with_bridge`. No request grows or saves memory while it uses the bridge.
        let bridge = unsafe { bridge.as_mut() };
        bridge.hold_for_module(self.held_bytes() + more, is_usual)
    }

    fn is_secured_build(&self, module_bytes: usize) -> bool {
        // SAFETY: as in `admit`.
        (self.bridge).is_some_and(|it| unsafe { it.as_ref() }.is_secured_build(module_bytes))
    }
}

impl ResourceLimiter for Guest {
    fn memory_growing(
        &mut self,
        _: usize,
        desired: usize,
        _: Option<usize>,
    ) -> wasmtime::Result<bool> {
        self.meter.check_memory(desired)?;
        let more = desired.saturating_sub(self.meter.memory_bytes());
        let is_usual = desired <= limits::CALL.memory_bytes || self.is_secured_build(desired);
        self.admit(more, is_usual)?;
        self.meter.grant_memory(desired);
        Ok(true)
    }

    /// The module would take a denial by the machine for its own limit, and abort.
    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        match super::is_of_host(&error) {
            true => Err(error),
            false => Ok(()),
        }
    }

    fn table_growing(
        &mut self,
        _: usize,
        desired: usize,
        _: Option<usize>,
    ) -> wasmtime::Result<bool> {
        Ok(desired <= TABLE_ELEMENTS_MAX)
    }

    fn tables(&self) -> usize {
        1
    }
}

pub(super) fn linker(engine: &Engine) -> wasmtime::Result<Linker<Guest>> {
    let mut linker = Linker::new(engine);
    linker.func_wrap(names::IMPORTS, names::REQUEST, request)?;
    linker.func_wrap(
        names::IMPORTS,
        names::TAKE_OUTPUT,
        |mut caller: Caller<'_, Guest>, output| take_output(&mut caller, output),
    )?;
    Ok(linker)
}

/// An address in the module's memory, and a length or a capacity.
type Span = (u32, u32);

/// The answer to a request that has this count and output.
#[inline(always)]
fn answer(count: u32, length: usize) -> wasmtime::Result<u64> {
    Ok(u64::from(count) << 32 | length as u64)
}

/// The two commonest requests have functions of their own, with small frames.
#[expect(clippy::too_many_arguments, reason = "WebAssembly passes only numbers")]
#[inline(always)]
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
    const GET: u32 = Op::Get as u32;
    const UPDATE: u32 = Op::Update as u32;
    const UPSERT: u32 = Op::Upsert as u32;
    let (input, output) = ((input, input_length), (output, output_capacity));
    match op {
        GET => get(&mut caller, table, input, output),
        UPDATE | UPSERT if update_last_found(&mut caller, table, input)? => answer(1, 0),
        _ => serve(caller, op, Subject { table, index }, input, output),
    }
}

#[inline(always)]
fn get(
    caller: &mut Caller<'_, Guest>,
    table: u32,
    (input, input_length): Span,
    (output, output_capacity): Span,
) -> wasmtime::Result<u64> {
    let (memory, guest, bridge) = split_with_bridge(caller)?;
    let key = slice(memory, input, input_length)?;
    match bridge.get(Subject { table, index: 0 }, key)? {
        None => answer(0, 0),
        Some(row) if row.len() <= output_capacity as usize && guest.journal.is_none() => {
            copy_in(memory, output, row)?;
            answer(1, row.len())
        }
        Some(row) => {
            guest.output.clear();
            short::append(&mut guest.output, row);
            give_output(caller, 1, (output, output_capacity))
        }
    }
}

#[inline(always)]
fn update_last_found(
    caller: &mut Caller<'_, Guest>,
    table: u32,
    (input, input_length): Span,
) -> wasmtime::Result<bool> {
    let (memory, _, bridge) = split_with_bridge(caller)?;
    let rest = memory.get(input as usize..).unwrap_or_default();
    match Padded::at_start_of(rest, input_length as usize) {
        Some(row) => Ok(bridge.update_last_found(table, row)?),
        None => Ok(false),
    }
}

#[inline(never)]
fn serve(
    mut caller: Caller<'_, Guest>,
    op: u32,
    subject: Subject,
    input: Span,
    output: Span,
) -> wasmtime::Result<u64> {
    let Some(op) = Op::from_code(op) else {
        return serve_journal(caller, op, subject.table, subject.index);
    };
    let (memory, guest, bridge) = split_with_bridge(&mut caller)?;
    let bytes = slice(memory, input.0, input.1)?;
    let count = match bridge.serve(op, subject, bytes, &mut guest.output) {
        Err(Fault::NeedsSite) => filter_at_site(&mut caller, subject, input)?,
        served => served?,
    };
    give_output(&mut caller, count, output)
}

/// Output that does not fit is held for [`take_output`].
#[inline(never)]
fn give_output(
    caller: &mut Caller<'_, Guest>,
    count: u32,
    (output, output_capacity): Span,
) -> wasmtime::Result<u64> {
    let length = caller.data().output.len();
    if length > 0 && length <= output_capacity as usize {
        take_output(caller, output)?;
    }
    answer(count, length)
}

#[cold]
fn filter_at_site(
    caller: &mut Caller<'_, Guest>,
    subject: Subject,
    (input, input_length): Span,
) -> Result<u32, Fault> {
    let mut site = DefaultHasher::new();
    for frame in WasmBacktrace::force_capture(&caller).frames() {
        (frame.func_index(), frame.module_offset()).hash(&mut site);
    }
    let (memory, guest, bridge) = split_with_bridge(caller)?;
    bridge.scans.get_or_insert_default().doubts.site = Some(site.finish());
    let input = slice(memory, input, input_length)?;
    bridge.serve(Op::Filter, subject, input, &mut guest.output)
}

#[inline]
fn take_output(caller: &mut Caller<'_, Guest>, output: u32) -> wasmtime::Result<()> {
    let length = caller.data().output.len();
    save(caller, output as usize, length)?;
    let (memory, guest) = split(caller)?;
    Ok(copy_in(memory, output, &guest.output)?)
}

#[inline(never)]
fn serve_journal(
    mut caller: Caller<'_, Guest>,
    op: u32,
    first: u32,
    second: u32,
) -> wasmtime::Result<u64> {
    let served = match op {
        // A module that is starting has no journal yet, and nothing to undo.
        journal::SAVE => Some(save(&mut caller, first as usize, second as usize).map(|()| 0)),
        journal::GROW if caller.data().probe == Probe::Asked => Some(Err(Fault::Restart.into())),
        journal::GROW => grow(caller, first),
        _ => None,
    };
    served.unwrap_or_else(|| Err(Fault::Other(format!("there is no request {op}")).into()))
}

fn grow(caller: Caller<'_, Guest>, pages: u32) -> Option<wasmtime::Result<u64>> {
    journal::with(caller, |journal, mut store| {
        let (guest, more) = (store.data_mut(), pages as usize * journal::PAGE_BYTES);
        // Such growth is never refused, so the copy must make way for it.
        if journal.held_bytes() > journal::KEPT_BYTES_MAX
            && guest.is_secured_build(journal.size_bytes() + more)
            && guest.admit(journal.held_bytes() + more, false).is_err()
        {
            journal.give_up_undo();
            guest.admit(0, true)?;
        }
        journal.grow(store, pages)
    })
}

#[inline]
fn save(caller: &mut Caller<'_, Guest>, address: usize, length: usize) -> wasmtime::Result<()> {
    let saved = journal::with(caller, |journal, mut store| {
        if store.data().probe == Probe::Asked && journal.used_by_entry() + length > PROBE_BYTES_MAX
        {
            store.data_mut().probe = Probe::HasRoom;
            return Err(Fault::Restart.into());
        }
        if let Some(bytes) = journal.room_to_save(address, length) {
            // The journal is out of the store meanwhile, so all of it is more.
            let guest = store.data_mut();
            let is_small = guest.meter.memory_bytes() <= limits::CALL.memory_bytes;
            guest.copy_bytes = bytes;
            match guest.admit(bytes, is_small || bytes <= journal::KEPT_BYTES_MAX) {
                Ok(()) => journal.reserve(bytes),
                // The world keeps room for the module's cap, and none for a copy on top of it.
                Err(_) if guest.is_secured_build(guest.meter.memory_bytes()) => {
                    journal.give_up_undo();
                    guest.admit(0, true)?;
                }
                Err(fault) => return Err(fault.into()),
            }
        }
        journal.save(store, address, length);
        Ok(())
    });
    saved.unwrap_or(Ok(()))
}

#[inline(always)]
fn split_with_bridge<'a>(
    caller: &'a mut Caller<'_, Guest>,
) -> Result<
    (
        &'a mut [u8],
        &'a mut Guest,
        &'a mut Bridge<'static, 'static>,
    ),
    Fault,
> {
    let (memory, guest) = split(caller)?;
    // SAFETY: the pointer is set only while `Wasm::run` holds the bridge's exclusive borrow and
    // does not use it. This reference borrows the store, so there is no second.
    let bridge = unsafe { guest.bridge.ok_or_else(too_early)?.as_mut() };
    Ok((memory, guest, bridge))
}

#[inline(always)]
fn split<'a>(caller: &'a mut Caller<'_, Guest>) -> Result<(&'a mut [u8], &'a mut Guest), Fault> {
    let memory = caller.data().memory.ok_or_else(too_early)?;
    Ok(memory.data_and_store_mut(caller))
}

#[inline]
pub(super) fn slice(memory: &[u8], address: u32, length: u32) -> Result<&[u8], Fault> {
    let start = address as usize;
    (memory.get(start..start.wrapping_add(length as usize))).ok_or_else(out_of_bounds)
}

#[inline(always)]
pub(super) fn copy_in(memory: &mut [u8], address: u32, bytes: &[u8]) -> Result<(), Fault> {
    let start = address as usize;
    let target = memory.get_mut(start..start.wrapping_add(bytes.len()));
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
