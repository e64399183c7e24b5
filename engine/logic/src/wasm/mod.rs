//! Runs modules in wasmtime.
//!
//! An entry that does not commit is undone through the [journal]. A module without statics has none,
//! and needs none after a rejection. After a trap its heap and stack may be in any state, so its
//! instance is thrown away.

mod image;
mod imports;
mod journal;
mod lines;
mod meter;
mod rewrite;
mod ticker;

pub use image::has_faulty_engine;

use crate::bridge::Bridge;
use crate::fault::Fault;
use crate::hosted::{self, Runtime};
use crate::limits::{self, Limits};
use crate::{CompileError, Compiler, Logic};
use image::{Image, LastEngine};
use imports::{Guest, Probe};
use journal::Journal;
use meter::Meter;
use std::num::NonZero;
use ticker::Ticker;
use wasmtime::{
    Config, Engine, InstancePre, Linker, Memory, Module, Store, Trap, TypedFunc, WasmBacktrace,
};
use worldkeep_module::abi::names;
use worldkeep_module::image::TRACE;
use worldkeep_module::lines::LineMap;
use worldkeep_schema::{Codec, Reader};
use worldkeep_system::Limit;

/// Enough for the input of most calls.
const INPUT_BYTES_FIRST: usize = 4 << 10;
/// For the machine's frames. Locals that have an address are on a second stack, in the module's
/// memory. Each has at least the 2 MiB of a Rust test, so that what passes there runs here.
const FRAMES_BYTES_MAX: usize = 4 << 20;
/// Under a limit on addresses, a memory that outgrows a call's limit moves, and gets this much more.
const GROWTH_BYTES: u64 = 128 << 20;
const GUARD_BYTES: u64 = 64 << 10;
/// Less is not worth a new instance.
const FREED_BYTES_MIN: usize = 8 << 20;

const THREADS_MAX: usize = 8;
/// Compiling this much takes about a fifth of a second.
const MODULE_BYTES_PER_THREAD: usize = 128 << 10;

/// Compiles modules to machine code.
pub struct WasmCompiler {
    linker: Linker<Guest>,
    ticker: Ticker,
    spares_addresses: bool,
    threads: usize,
    last_engine: LastEngine,
}

impl WasmCompiler {
    /// The stack that a thread needs to compile or run a module, which may recurse without end.
    pub const THREAD_STACK_BYTES: usize = 2 * FRAMES_BYTES_MAX;

    pub fn new() -> Result<Self, CompileError> {
        Self::with_layout(Limit::AddressBytes.get().is_some())
    }

    /// Machine code loads only where [`WasmCompiler::spares_addresses`] is as it was for its maker.
    pub fn with_layout(spares_addresses: bool) -> Result<Self, CompileError> {
        Self::start(spares_addresses)
            .map_err(|error| CompileError::Host(format!("cannot start wasmtime: {error:#}")))
    }

    /// Whether instances reserve few addresses, as they must under a limit on those.
    pub fn spares_addresses(&self) -> bool {
        self.spares_addresses
    }

    fn start(spares_addresses: bool) -> wasmtime::Result<Self> {
        let mut config = Config::new();
        config
            .epoch_interruption(true)
            .max_wasm_stack(FRAMES_BYTES_MAX)
            // Unused, but it must not be the smaller.
            .async_stack_size(Self::THREAD_STACK_BYTES)
            .wasm_backtrace_max_frames(NonZero::new(lines::FRAMES_MAX))
            .native_unwind_info(cfg!(windows))
            // Spares each indirect call a check.
            .table_lazy_init(false)
            .wasm_memory64(false);
        // An instance would reserve over 4 GiB of addresses, which spares the code its bounds checks.
        if spares_addresses {
            config
                .memory_reservation(limits::CALL.memory_bytes as u64)
                .memory_reservation_for_growth(GROWTH_BYTES)
                .memory_guard_size(GUARD_BYTES);
        }
        let engine = Engine::new(&config)?;
        Ok(WasmCompiler {
            linker: imports::linker(&engine)?,
            ticker: Ticker::start(engine)?,
            spares_addresses,
            threads: THREADS_MAX,
            last_engine: LastEngine::default(),
        })
    }

    /// Each thread takes the memory for one function at a time.
    #[must_use]
    pub fn on_at_most(self, threads: usize) -> Self {
        let threads = threads.clamp(1, THREADS_MAX);
        WasmCompiler { threads, ..self }
    }

    /// The costly part of compiling, whose time and memory have no bound.
    pub fn machine_code(&self, module: &[u8]) -> Result<Vec<u8>, CompileError> {
        if !module.starts_with(b"\0asm") {
            return Err(CompileError::Module("it is not a WebAssembly file".into()));
        }
        let threads = rayon::ThreadPoolBuilder::new()
            .num_threads(
                self.threads
                    .min(module.len().div_ceil(MODULE_BYTES_PER_THREAD)),
            )
            .stack_size(Self::THREAD_STACK_BYTES)
            .build()
            .map_err(|error| CompileError::Host(format!("cannot start a thread: {error}")))?;
        let (mut lines, engine) = (lines::map_of(module), self.linker.engine());
        let code = (rewrite::with_journal(module, &mut lines))
            .and_then(|module| threads.install(|| engine.precompile_module(&module)))
            .map_err(|error| refuse("it is not valid WebAssembly", error))?;
        Ok([lines.to_bytes(), code].concat())
    }

    /// # Safety
    ///
    /// `machine_code` must be all that [`WasmCompiler::machine_code`] returned, in this program.
    unsafe fn load(
        &self,
        machine_code: &[u8],
        image: Option<Image>,
    ) -> Result<Box<dyn Logic>, CompileError> {
        let mut reader = Reader::new(machine_code);
        let lines = LineMap::decode(&mut reader).expect("the code begins with its map");
        // SAFETY: the caller vouches for the code.
        let module = unsafe { Module::deserialize(self.linker.engine(), reader.rest()) }.map_err(
            |error| {
                CompileError::Host(format!(
                    "this node could not load its machine code: {error:#}"
                ))
            },
        )?;
        if module.get_export(names::ENTER).is_none() {
            return Err(CompileError::Module(format!(
                "it does not export `{}`: its crate has no `module!`, or was built with another \
                 version of worldkeep-module",
                names::ENTER
            )));
        }
        let linked = (self.linker.instantiate_pre(&module))
            .map_err(|error| refuse("it needs something that a module is not given", error))?;
        hosted::load(Wasm {
            linked,
            lines,
            image,
            ticker: self.ticker.clone(),
            instance: None,
        })
    }
}

impl Compiler for WasmCompiler {
    fn compile(&self, module: &[u8]) -> Result<Box<dyn Logic>, CompileError> {
        // SAFETY: that is the very function.
        unsafe { self.compile_with(module, |module| self.machine_code(module)) }
    }
}

fn refuse(why: &str, error: wasmtime::Error) -> CompileError {
    CompileError::Module(format!("{why}: {error:#}"))
}

struct Wasm {
    linked: InstancePre<Guest>,
    lines: LineMap,
    image: Option<Image>,
    ticker: Ticker,
    instance: Option<Instance>,
}

impl Runtime for Wasm {
    const CAPS_MEMORY: bool = true;

    fn reset(&mut self) {
        self.instance = None;
    }

    #[inline]
    fn keep(&mut self) {
        if let Some(instance) = &mut self.instance {
            journal::with(&mut instance.store, Journal::keep);
        }
    }

    #[inline]
    fn undo(&mut self) {
        if let Some(instance) = &mut self.instance {
            journal::with(&mut instance.store, Journal::undo);
        }
    }

    fn memory_bytes(&self) -> usize {
        (self.instance.as_ref()).map_or(0, |it| it.store.data().held_bytes())
    }

    fn give_back_undone(&mut self) -> bool {
        let is_mostly_undone = |it: &mut Instance| {
            let guest = it.store.data();
            let used = guest.journal.as_ref().map_or(0, |it| it.size_bytes());
            guest.held_bytes() > limits::CALL.memory_bytes.max(2 * used)
        };
        self.instance.take_if(is_mostly_undone).is_some()
    }

    fn give_back_freed(&mut self) -> bool {
        self.instance.take_if(Instance::has_freed_much).is_some()
    }

    fn enter(&mut self, input: &[u8], bridge: &mut Bridge<'_, '_>) -> Result<&[u8], Fault> {
        let reply = self.run(input, bridge).map_err(|error| {
            let own_trace = self.instance.as_mut().and_then(Instance::own_backtrace);
            let can_undo = |it: &Guest| it.journal.as_ref().is_some_and(|it| it.can_undo());
            self.instance.take_if(|it| !can_undo(it.store.data()));
            self.undo();
            let trace = || (error.downcast_ref()).map(|trace| lines::in_words(&self.lines, trace));
            bridge.log.backtrace = own_trace.or_else(trace).unwrap_or_default();
            fault_from(error)
        })?;
        let instance = self.instance.as_ref().expect("it has just run");
        let (address, length) = ((reply >> 32) as u32, reply as u32);
        imports::slice(instance.memory.data(&instance.store), address, length)
    }
}

impl Wasm {
    #[inline]
    fn run(&mut self, input: &[u8], bridge: &mut Bridge<'_, '_>) -> wasmtime::Result<u64> {
        // Memory never shrinks, so what a migration took is given back by starting anew.
        let limits = bridge.limits;
        let instance = match &mut self.instance {
            Some(instance) if instance.store.data().meter.is_within(limits) => instance,
            unusable => {
                *unusable = None;
                unusable.insert(Instance::new(
                    &self.linked,
                    self.image.as_mut(),
                    &self.ticker,
                )?)
            }
        };
        instance.store.data_mut().begin(bridge);
        let reply = instance.run(input);
        instance.store.data_mut().end();
        reply
    }
}

struct Instance {
    store: Store<Guest>,
    memory: Memory,
    reserve: TypedFunc<u32, u32>,
    enter: TypedFunc<u32, u64>,
    trace: Option<TypedFunc<(), u64>>,
    has_image: bool,
    input_address: u32,
    input_capacity: usize,
}

impl Instance {
    #[cold]
    fn new(
        linked: &InstancePre<Guest>,
        image: Option<&mut Image>,
        ticker: &Ticker,
    ) -> wasmtime::Result<Self> {
        const STARTING: &Limits = &limits::DESCRIPTION;
        let meter = Meter::new(ticker.clone(), STARTING);
        let mut store = Store::new(linked.module().engine(), Guest::new(meter));
        store.limiter(|guest| guest);
        store.epoch_deadline_callback(|mut store| store.data_mut().meter.on_tick());
        store.set_epoch_deadline(0);
        let instance = linked.instantiate(&mut store)?;
        let memory = (instance.get_memory(&mut store, names::MEMORY))
            .ok_or_else(|| Fault::Other("the module exports no memory".into()))?;
        store.data_mut().memory = Some(memory);
        let image = (image.map(|it| it.write_to(memory, &mut store))).transpose()?;
        let has_image = image.is_some();
        store.data_mut().journal = Journal::of(&instance, memory, image, &mut store);
        Ok(Instance {
            reserve: instance.get_typed_func(&mut store, names::RESERVE)?,
            enter: instance.get_typed_func(&mut store, names::ENTER)?,
            trace: (instance.get_typed_func(&mut store, TRACE).ok()).filter(|_| has_image),
            has_image,
            store,
            memory,
            input_address: 0,
            input_capacity: 0,
        })
    }

    /// Whether it is large, and half of it is free, or half as much as a large entry has overwritten.
    /// Only its allocator knows, so that is asked for an input of this length, and the request is undone.
    #[cold]
    fn has_freed_much(&mut self) -> bool {
        let size = (self.store.data().journal.as_ref()).map_or(0, |it| it.size_bytes());
        let length = match self.store.data().copy_bytes.min(size) / 2 {
            ..FREED_BYTES_MIN => size / 2,
            half_of_copy => half_of_copy,
        };
        if size <= limits::CALL.memory_bytes || length < FREED_BYTES_MIN {
            return false;
        }
        journal::with(&mut self.store, Journal::keep);
        self.store.data_mut().begin_probe();
        // It is stopped as soon as the answer shows.
        _ = self.reserve.call(&mut self.store, length as u32);
        let answer = self.store.data_mut().end_probe();
        journal::with(&mut self.store, Journal::undo);
        answer == Probe::HasRoom
    }

    #[inline]
    fn run(&mut self, input: &[u8]) -> wasmtime::Result<u64> {
        if input.len() > self.input_capacity {
            let capacity = input.len().next_power_of_two().max(INPUT_BYTES_FIRST);
            self.input_address = self.reserve.call(&mut self.store, capacity as u32)?;
            self.input_capacity = capacity;
            journal::with(&mut self.store, Journal::keep);
        }
        if self.has_image {
            journal::with(&mut self.store, Journal::start_from_image);
        }
        // No entry reads another's input, so this needs no undoing.
        imports::copy_in(
            self.memory.data_mut(&mut self.store),
            self.input_address,
            input,
        )?;
        self.enter.call(&mut self.store, input.len() as u32)
    }
}

#[cold]
fn fault_from(error: wasmtime::Error) -> Fault {
    if let Some(fault) = error.downcast_ref::<Fault>() {
        return fault.clone();
    }
    // Wasmtime puts its backtrace before the causes, and a player may be shown these.
    let causes = error.chain().skip(error.is::<WasmBacktrace>().into());
    let causes = Vec::from_iter(causes.map(ToString::to_string)).join(": ");
    if is_of_host(&error) {
        return Fault::Host(causes);
    }
    Fault::Other(match error.downcast_ref::<Trap>() {
        Some(Trap::StackOverflow) => "the module overflowed its stack".into(),
        // The stack of locals lies first in memory and grows down, so it ends at such an access.
        Some(Trap::MemoryOutOfBounds) => {
            "the module overflowed its stack with large local variables, or used a bad pointer"
                .into()
        }
        Some(Trap::UnreachableCodeReached) => "the module aborted".into(),
        _ => format!("the module stopped: {causes}"),
    })
}

/// A module can make no system call, so one that failed was the host's.
fn is_of_host(error: &wasmtime::Error) -> bool {
    #[cfg(unix)]
    if error.is::<rustix::io::Errno>() {
        return true;
    }
    error.is::<std::io::Error>() || error.is::<wasmtime::OutOfMemory>()
}
