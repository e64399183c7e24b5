//! Rewrites a module so that it reports to a [journal](super::journal) what it is about to overwrite.
//!
//! All that is added goes at the end of its section, so nothing in the module gets another number.

mod body;

use super::journal::{self, CARD_BITS, CARD_BYTES, PAGE_BYTES};
use std::borrow::Cow;
use wasm_encoder::{
    BlockType, CodeSection, ConstExpr, Encode, ExportKind, Function, GlobalType, InstructionSink,
    MemArg, MemoryType, Module, RawSection, SectionId, TypeSection, ValType,
};
use wasmparser::{
    BinaryReader, DataKind, Operator, Parser, Payload, TypeRef, ValidPayload, Validator,
};
use wasmtime::{Result, bail};
use worldkeep_module::abi::names;
use worldkeep_module::lines::LineMap;

const I32: ValType = ValType::I32;
/// A mark for each card that a 32-bit address can name.
const MARK_PAGES: u64 = (1 << (32 - CARD_BITS)) / PAGE_BYTES as u64;

const MARK: MemArg = MemArg {
    offset: 0,
    align: 0,
    memory_index: 1,
};

/// What the rewriting must know of the whole module.
#[derive(Default)]
struct Survey {
    has_no_statics: bool,
    /// Whether cards are only marked, and not saved.
    has_image: bool,
    /// The imported function through which the journal is reached.
    request: Option<u32>,
    types: u32,
    functions: u32,
    globals: u32,
    /// The first value of global 0, in which the linker keeps the stack pointer.
    stack_top: Option<u32>,
    data_start: Option<u32>,
}

impl Survey {
    fn save_function(&self) -> u32 {
        self.functions
    }

    fn grow_function(&self) -> u32 {
        self.functions + 1
    }
}

/// A module that has no statics, or no way to reach the world, stays as it is. Otherwise `lines`
/// follows its code to the new places.
pub(super) fn with_journal<'a>(module: &'a [u8], lines: &mut LineMap) -> Result<Cow<'a, [u8]>> {
    let survey = survey(module)?;
    let Some(request) = survey.request.filter(|_| !survey.has_no_statics) else {
        return Ok(module.into());
    };
    // The original is validated, so that it cannot name anything that is added.
    let (mut validator, mut allocations) = (Validator::new(), Default::default());
    let (mut sections, mut code) = (Vec::new(), CodeSection::new());
    for payload in Parser::new(0).parse_all(module) {
        let payload = payload?;
        sections.extend(payload.as_section());
        if let ValidPayload::Func(function, body) = validator.payload(&payload)? {
            let mut function = function.into_validator(allocations);
            let mapped = (lines.functions).binary_search_by_key(&function.index(), |it| it.0);
            let stretches = mapped.map_or(&mut [][..], |at| &mut lines.functions[at].1);
            code.function(&body::rewrite(
                module,
                &body,
                &mut function,
                &survey,
                stretches,
            )?);
            allocations = function.into_allocations();
        }
    }
    code.function(&save_function(request, &survey));
    code.function(&grow_function(request));

    let mut out = Module::new();
    let has_globals = (sections.iter()).any(|&(id, _)| id == SectionId::Global as u8);
    for (id, range) in sections {
        if id == SectionId::Export as u8 && !has_globals {
            extend(SectionId::Global as u8, &[0], &survey, &mut out)?;
        }
        match id == SectionId::Code as u8 {
            true => _ = out.section(&code),
            false => extend(id, &module[range], &survey, &mut out)?,
        }
    }
    Ok(out.finish().into())
}

fn survey(module: &[u8]) -> Result<Survey> {
    let mut survey = Survey {
        has_image: super::image::split(module).is_some(),
        ..Survey::default()
    };
    let constant = |value: wasmparser::ConstExpr<'_>| match value.get_operators_reader().read() {
        Ok(Operator::I32Const { value }) => Some(value as u32),
        _ => None,
    };
    let mut validator = Validator::new();
    for payload in Parser::new(0).parse_all(module) {
        let payload = payload?;
        if let ValidPayload::End(types) = validator.payload(&payload)? {
            let types = types.as_ref();
            if types.memory_count() > 1 {
                bail!("it has more than one memory");
            }
            survey.types = types.core_type_count_in_module();
            (survey.functions, survey.globals) = (types.function_count(), types.global_count());
        }
        match payload {
            Payload::Version { .. } if !Parser::is_core_wasm(module) => bail!("it is a component"),
            Payload::CustomSection(section) => {
                survey.has_no_statics |= section.name() == names::NO_STATICS;
            }
            Payload::ImportSection(imports) => {
                let imports = imports.into_imports().collect::<Result<Vec<_>, _>>()?;
                let mut functions = imports
                    .iter()
                    .filter(|it| matches!(it.ty, TypeRef::Func(_)));
                let position = functions.position(|import| import.name == names::REQUEST);
                survey.request = position.map(|position| position as u32);
            }
            Payload::GlobalSection(globals) => {
                let first = globals.into_iter().next().transpose()?;
                let first = first.filter(|global| global.ty.mutable);
                survey.stack_top = first.and_then(|global| constant(global.init_expr));
            }
            Payload::ExportSection(exports) => {
                for export in exports {
                    if export?.name.starts_with(journal::PREFIX) {
                        bail!("it exports a name that begins with `{}`", journal::PREFIX);
                    }
                }
            }
            Payload::DataSection(segments) => {
                for segment in segments {
                    if let DataKind::Active { offset_expr, .. } = segment?.kind {
                        let start = constant(offset_expr).unwrap_or(0);
                        survey.data_start = Some(survey.data_start.unwrap_or(start).min(start));
                    }
                }
            }
            _ => {}
        }
    }
    Ok(survey)
}

/// Writes a section with the entries that the journal needs in it.
fn extend(id: u8, data: &[u8], survey: &Survey, out: &mut Module) -> Result<()> {
    let mut added = Vec::new();
    let count = add_entries(id, survey, &mut added)?;
    if count == 0 {
        out.section(&RawSection { id, data });
        return Ok(());
    }
    let (mut reader, mut whole) = (BinaryReader::new(data, 0), Vec::new());
    (reader.read_var_u32()? + count).encode(&mut whole);
    whole.extend_from_slice(&data[reader.current_position()..]);
    whole.extend(added);
    out.section(&RawSection { id, data: &whole });
    Ok(())
}

/// Returns how many there are.
fn add_entries(section: u8, survey: &Survey, out: &mut Vec<u8>) -> Result<u32> {
    let is = |id: SectionId| section == id as u8;
    Ok(if is(SectionId::Type) {
        let (mut types, mut encoded) = (TypeSection::new(), Vec::new());
        types.ty().function([I32, I32], []);
        types.ty().function([I32], [I32]);
        types.encode(&mut encoded);
        let mut reader = BinaryReader::new(&encoded, 0);
        let (_length, count) = (reader.read_var_u32()?, reader.read_var_u32()?);
        out.extend_from_slice(&encoded[reader.current_position()..]);
        count
    } else if is(SectionId::Function) {
        (survey.types..survey.types + 2).for_each(|ty| ty.encode(out));
        2
    } else if is(SectionId::Memory) {
        let marks = MemoryType {
            minimum: MARK_PAGES,
            maximum: Some(MARK_PAGES),
            memory64: false,
            shared: false,
            page_size_log2: None,
        };
        marks.encode(out);
        1
    } else if is(SectionId::Global) {
        let ty = GlobalType {
            val_type: I32,
            mutable: false,
            shared: false,
        };
        // Rust's linker puts the stack first, unless it is told otherwise.
        let statics_start = (survey.stack_top).filter(|&top| Some(top) <= survey.data_start);
        ty.encode(out);
        ConstExpr::i32_const(statics_start.unwrap_or(0) as i32).encode(out);
        1
    } else if is(SectionId::Export) {
        let mut exports = vec![
            (journal::MARKS, ExportKind::Memory, 1),
            (journal::STATICS_START, ExportKind::Global, survey.globals),
        ];
        exports.extend((survey.stack_top).map(|_| (journal::STACK_POINTER, ExportKind::Global, 0)));
        for (name, kind, index) in &exports {
            name.encode(out);
            kind.encode(out);
            index.encode(out);
        }
        exports.len() as u32
    } else {
        0
    })
}

/// Replaces the address on the stack with its card's mark.
fn load_mark(code: &mut InstructionSink<'_>) {
    code.i32_const(CARD_BITS as i32).i32_shr_u();
    code.i32_load8_u(MARK);
}

/// Takes an address from the stack, and marks its card.
fn set_mark(code: &mut InstructionSink<'_>) {
    code.i32_const(CARD_BITS as i32).i32_shr_u();
    code.i32_const(1).i32_store8(MARK);
}

/// `(address, length)`. A short copy that saves no card is spared the way to the host.
fn save_function(request: u32, survey: &Survey) -> Function {
    let mut function = Function::new([]);
    let code = &mut function.instructions();
    code.local_get(1).i32_const(CARD_BYTES as i32).i32_le_u();
    if survey.has_image {
        set_mark(code.local_get(0));
        set_mark(code.local_get(0).local_get(1).i32_add());
    } else {
        load_mark(code.local_get(0));
        load_mark(code.local_get(0).local_get(1).i32_add());
        code.i32_and().i32_and();
    }
    code.if_(BlockType::Empty).return_().end();
    call_host(code, request, journal::SAVE, 2);
    code.drop().end();
    function
}

/// `(pages) -> pages`, as `memory.grow`.
fn grow_function(request: u32) -> Function {
    let mut function = Function::new([]);
    let code = &mut function.instructions();
    call_host(code, request, journal::GROW, 1);
    code.i32_wrap_i64().end();
    function
}

/// Passes the function's own parameters, and zeros for the rest of a request's six.
fn call_host(code: &mut InstructionSink<'_>, request: u32, op: u32, parameters: u32) {
    code.i32_const(op as i32);
    (0..parameters).for_each(|parameter| _ = code.local_get(parameter));
    (parameters..6).for_each(|_| _ = code.i32_const(0));
    code.call(request);
}
