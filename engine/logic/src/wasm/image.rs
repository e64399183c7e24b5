//! Modules whose every entry starts from an [image](worldkeep_module::image) of their memory.

use super::imports::{self, Guest};
use super::journal::PAGE_BYTES;
use super::{Instance, WasmCompiler};
use crate::backtrace::{self, SourceLine};
use crate::fault::Fault;
use crate::{CompileError, Logic, limits};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};
use wasm_encoder::{CustomSection, Section};
use wasmparser::{Parser, Payload};
use wasmtime::{Memory, Store};
use worldkeep_module::image::{REVISION_SECTION, SECTION};
use worldkeep_schema::{DecodeError, Reader};

const TRACE_BYTES_MAX: u32 = 64 << 10;

/// The engine that was compiled last. A game's releases share theirs, and compiling it takes seconds.
#[derive(Default)]
pub(super) struct LastEngine(Mutex<Option<Arc<Engine>>>);

struct Engine {
    module: Vec<u8>,
    machine_code: Vec<u8>,
}

pub(super) struct Image {
    pages: u32,
    /// Each one's address, and its place in `bytes`.
    pieces: Vec<(u32, Range<usize>)>,
    /// The section, until an instance has been made. From then on, all of that one's first memory.
    bytes: Arc<[u8]>,
    is_whole: bool,
}

impl WasmCompiler {
    /// Has `machine_code` do the costly part of compiling, unless that has been done already.
    ///
    /// # Safety
    ///
    /// `machine_code` must return all that [`WasmCompiler::machine_code`] does, in this program.
    pub unsafe fn compile_with(
        &self,
        module: &[u8],
        machine_code: impl FnOnce(&[u8]) -> Result<Vec<u8>, CompileError>,
    ) -> Result<Box<dyn Logic>, CompileError> {
        let Some((module, image)) = split(module) else {
            // SAFETY: the caller vouches for the code.
            return unsafe { self.load(&machine_code(module)?, None) };
        };
        let image = Image::read(image).map_err(|error| {
            CompileError::Module(format!("the image of its memory is malformed: {error}"))
        })?;
        let last = || (self.last_engine.0.lock()).unwrap_or_else(PoisonError::into_inner);
        let known = last().clone().filter(|it| it.module == module);
        let engine = match known {
            Some(engine) => engine,
            None => Arc::new(Engine {
                machine_code: machine_code(&with_empty_image(module))?,
                module: module.into(),
            }),
        };
        *last() = Some(engine.clone());
        // SAFETY: this caller or an earlier one has vouched for the code.
        unsafe { self.load(&engine.machine_code, Some(image)) }
    }
}

/// An engine is [rewritten](super::rewrite) in its own way, so it must still be known for one.
fn with_empty_image(engine: &[u8]) -> Vec<u8> {
    let section = CustomSection {
        name: SECTION.into(),
        data: Default::default(),
    };
    let mut module = engine.to_vec();
    section.append_to(&mut module);
    module
}

/// The engine and the image, if the last section is one.
pub(super) fn split(module: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut engine_bytes = 0;
    for payload in Parser::new(0).parse_all(module).map_while(Result::ok) {
        if let Payload::CustomSection(it) = &payload
            && it.name() == SECTION
            && it.range().end == module.len()
        {
            return Some((&module[..engine_bytes], it.data()));
        }
        engine_bytes = (payload.as_section()).map_or(engine_bytes, |(_, range)| range.end);
    }
    None
}

/// Whether the module has the TypeScript engine of 0.4.0, which computes some wrong values. It keeps
/// running, since an image fits no other engine than its own.
pub fn has_faulty_engine(module: &[u8]) -> bool {
    let is_revision =
        |it: Payload<'_>| matches!(it, Payload::CustomSection(it) if it.name() == REVISION_SECTION);
    split(module).is_some_and(|(engine, _)| {
        let payloads = Parser::new(0).parse_all(engine);
        !payloads.map_while(Result::ok).any(is_revision)
    })
}

impl Image {
    fn read(section: &[u8]) -> Result<Image, DecodeError> {
        let reader = &mut Reader::new(section);
        let number = |reader: &mut Reader<'_>| reader.array().map(u32::from_le_bytes);
        let (pages, mut pieces) = (number(reader)?, Vec::new());
        while !reader.rest().is_empty() {
            let (address, length) = (number(reader)?, number(reader)?);
            let start = section.len() - reader.rest().len();
            let end = start + reader.take(length as usize)?.len();
            pieces.extend((length > 0).then_some((address, start..end)));
        }
        Ok(Image {
            pages,
            pieces,
            bytes: section.into(),
            is_whole: false,
        })
    }

    /// For a new instance's memory. Returns all that it then holds.
    pub fn write_to(
        &mut self,
        memory: Memory,
        store: &mut Store<Guest>,
    ) -> wasmtime::Result<Arc<[u8]>> {
        (store.data().meter).check_memory(self.pages as usize * PAGE_BYTES)?;
        let missing = u64::from(self.pages).saturating_sub(memory.size(&*store));
        memory.grow(&mut *store, missing)?;
        for (address, place) in &self.pieces {
            let bytes = &self.bytes[place.clone()];
            imports::copy_in(memory.data_mut(&mut *store), *address, bytes)
                .map_err(|_| Fault::Other("the module's image lies outside its memory".into()))?;
        }
        if !std::mem::replace(&mut self.is_whole, true) {
            self.bytes = memory.data(&*store).into();
            for (address, place) in &mut self.pieces {
                *place = *address as usize..*address as usize + place.len();
            }
        }
        Ok(self.bytes.clone())
    }
}

impl Instance {
    /// The backtrace of the entry that has just failed, if the module can tell it.
    #[cold]
    pub(super) fn own_backtrace(&mut self) -> Option<String> {
        let trace = self.trace.as_ref()?;
        self.store.data_mut().meter.begin(&limits::CALL);
        let place = trace.call(&mut self.store, ());
        self.store.data_mut().meter.end();
        let place = place.ok()?;
        let (address, length) = ((place >> 32) as u32, (place as u32).min(TRACE_BYTES_MAX));
        let text = imports::slice(self.memory.data(&self.store), address, length).ok()?;
        let text = String::from_utf8_lossy(text);
        Some(backtrace::in_words(text.lines().filter_map(|line| {
            let (function, rest) = line.split_once('\t')?;
            let (file, line) = rest.split_once('\t')?;
            Some(SourceLine {
                function,
                file,
                line: line.parse().ok()?,
            })
        })))
    }
}
