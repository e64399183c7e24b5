//! Runs modules that are linked into this process: for tests, the simulator and benchmarks.

mod stack;

use crate::bridge::Bridge;
use crate::fault::Fault;
use crate::hosted::{self, Runtime};
use crate::module_log::line_text;
use crate::{CompileError, Compiler, Logic};
use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;
use worldkeep_module::abi::{Host, Op, Subject};
use worldkeep_module::{Instance, Module, panic_text};
use worldkeep_schema::short::Padded;

/// The bytes to publish so that a [`NativeCompiler`] which knows `module` runs it.
pub fn native_module(module: &Module) -> Vec<u8> {
    format!("native:{}", module.name).into()
}

/// Finds modules by name instead of compiling them.
#[derive(Clone, Default)]
pub struct NativeCompiler {
    /// Each with the bytes that publish it.
    modules: Vec<(Vec<u8>, &'static Module)>,
    backtraces: u32,
}

impl NativeCompiler {
    pub fn new() -> Self {
        Self::default()
    }

    /// Each module's first hundred faults get one. It takes milliseconds.
    pub fn with_backtraces() -> Self {
        NativeCompiler {
            backtraces: 100,
            ..Self::default()
        }
    }

    #[must_use]
    pub fn with(mut self, module: &'static Module) -> Self {
        self.add(module);
        self
    }

    /// Returns the bytes that publish `module`. Two versions of one crate have the same name, so
    /// only the first gets those of [`native_module`].
    pub fn add(&mut self, module: &'static Module) -> Vec<u8> {
        let mut known = self.modules.iter();
        if let Some((bytes, _)) = known.find(|(_, known)| std::ptr::eq(*known, module)) {
            return bytes.clone();
        }
        let mut bytes = native_module(module);
        while self.modules.iter().any(|(taken, _)| *taken == bytes) {
            bytes.push(b'+');
        }
        self.modules.push((bytes.clone(), module));
        bytes
    }
}

impl Compiler for NativeCompiler {
    fn compile(&self, bytes: &[u8]) -> Result<Box<dyn Logic>, CompileError> {
        let found = self.modules.iter().find(|(known, _)| known == bytes);
        let &(_, module) = found.ok_or_else(|| {
            CompileError::Module(
                "this process runs only the modules that are linked into it".into(),
            )
        })?;
        capture_module_panics();
        hosted::load(Native {
            instance: Instance::new(module),
            backtraces_left: self.backtraces,
        })
    }
}

thread_local! {
    static IN_MODULE: Cell<bool> = const { Cell::new(false) };
    static WANTS_BACKTRACE: Cell<bool> = const { Cell::new(false) };
    /// With its backtrace.
    static FAULT: Cell<Option<(Fault, String)>> = const { Cell::new(None) };
}

fn note_fault(fault: Fault) {
    let is_wanted = WANTS_BACKTRACE.get() && !matches!(fault, Fault::Restart);
    FAULT.set(Some((
        fault,
        is_wanted.then(stack::in_words).unwrap_or_default(),
    )));
}

/// Only the panic hook knows a panic's file and line. Other panics go to the previous hook.
fn capture_module_panics() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let previous = panic::take_hook();
        panic::set_hook(Box::new(move |panic| match IN_MODULE.get() {
            true => note_fault(Fault::Panic(line_text(panic_text(panic).as_bytes()))),
            false => previous(panic),
        }));
    });
}

/// An instance holds only buffers, which each entry clears, so a fault needs no reset.
struct Native {
    instance: Instance,
    backtraces_left: u32,
}

impl Runtime for Native {
    /// A native module's statics are the process's own.
    fn reset(&mut self) {}

    fn keep(&mut self) {}

    fn undo(&mut self) {}

    fn enter(&mut self, input: &[u8], bridge: &mut Bridge<'_, '_>) -> Result<&[u8], Fault> {
        IN_MODULE.set(true);
        WANTS_BACKTRACE.set(self.backtraces_left > 0);
        let (instance, host) = (&mut self.instance, &mut *bridge);
        let entered = panic::catch_unwind(AssertUnwindSafe(move || {
            // Moved out of the closure, so that the reply may outlive it.
            { instance }.enter(input, host)
        }));
        let was_in_module = IN_MODULE.replace(false);
        entered.map_err(|payload| match was_in_module {
            true => {
                let unknown = (Fault::Panic("panicked".into()), String::new());
                let (fault, backtrace) = FAULT.take().unwrap_or(unknown);
                self.backtraces_left -= u32::from(!backtrace.is_empty());
                bridge.log.backtrace = backtrace;
                fault
            }
            // A panic while serving a request is our own bug, not the module's.
            false => panic::resume_unwind(payload),
        })
    }
}

impl Host for Bridge<'_, '_> {
    fn request(&mut self, op: Op, subject: Subject, input: &[u8], output: &mut Vec<u8>) -> u32 {
        IN_MODULE.set(false);
        self.has_own_find = true;
        let room = &mut [0; _];
        let row = matches!(op, Op::Update | Op::Upsert).then(|| Padded::copied_to(room, input));
        let served = match row
            .flatten()
            .map(|row| self.update_last_found(subject.table, row))
        {
            Some(Ok(true)) => {
                output.clear();
                Ok(1)
            }
            Some(Err(fault)) => Err(fault),
            Some(Ok(false)) | None => self.serve(op, subject, input, output),
        };
        IN_MODULE.set(true);
        served.unwrap_or_else(|fault| {
            note_fault(fault);
            panic::resume_unwind(Box::new(()))
        })
    }
}
