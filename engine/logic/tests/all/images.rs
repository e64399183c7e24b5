//! Modules whose every entry starts from an image of their memory.

use crate::rig::{Rig, WASM, assert_mentions};
use probe::CountCalls;
use std::cell::Cell;
use worldkeep_logic::{CompileError, Compiler, Entry, Failure, WasmCompiler, has_faulty_engine};
use worldkeep_module::image::{REVISION_SECTION, SECTION};
use worldkeep_schema::{Call, Codec, write_bytes};

const PAGES: u32 = 5;
const PAGE_BYTES: u32 = 1 << 16;
/// Its two halves must be alike, which any stray write is very likely to spoil.
const HALF_BYTES: u32 = 2 * PAGE_BYTES;
const TRACE: &str = "inner\tsrc/a.ts\t3\ninner\tsrc/a.ts\t3\nouter\tsrc/b.ts\t40\nnonsense";

/// A call aborts with no backtrace unless it finds the image. It then writes at as many random places as
/// its arguments say, may take a page more, and commits, rejects or traps. It returns the image's first byte.
fn engine() -> Vec<u8> {
    let escape = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("\\{it:02x}")));
    let description = [&[0], &probe::MODULE.describe().to_bytes()[..]].concat();
    let (length, description) = (description.len(), escape(&description));
    let (trace_bytes, trace) = (TRACE.len(), escape(TRACE.as_bytes()));
    let text = format!(
        r#"(module
        (import "worldkeep_v1" "request" (func (param i32 i32 i32 i32 i32 i32 i32) (result i64)))
        (memory (export "memory") 1)
        (data (i32.const 0) "{description}")
        (data (i32.const 30000) "{trace}")
        (func (export "worldkeep_v1_trace") (result i64)
            (i64.or (i64.shl (i64.const 30000) (i64.const 32)) (i64.load8_u (i32.const 31008))))
        (func (export "worldkeep_v1_reserve") (param i32) (result i32) (i32.const 32768))
        (func (export "worldkeep_v1_enter") (param $end i32) (result i64)
            (local $at i32) (local $seed i32) (local $left i32)
            (if (i32.eqz (i32.load8_u (i32.const 32768))) (then (return (i64.const {length}))))
            (if (i32.ne (i32.const 1) (i32.load8_u (i32.const 32768))) (then (return (i64.const 1))))
            (if (i32.ne (memory.size) (i32.const {PAGES})) (then unreachable))
            (loop $compare
                (if (i64.ne (i64.load offset={PAGE_BYTES} (local.get $at))
                        (i64.load offset={second_half} (local.get $at)))
                    (then unreachable))
                (local.set $at (i32.add (local.get $at) (i32.const 8)))
                (br_if $compare (i32.lt_u (local.get $at) (i32.const {HALF_BYTES}))))
            (i32.store8 (i32.const 31001) (i32.load8_u (i32.const {PAGE_BYTES})))
            (local.set $seed (i32.load offset=32758 (local.get $end)))
            (local.set $left (i32.load offset=32762 (local.get $end)))
            (if (i32.load8_u offset=32766 (local.get $end)) (then
                (drop (memory.grow (i32.const 1)))
                (if (i32.load (i32.const {size})) (then unreachable))
                (i32.store (i32.const {size}) (i32.const 1))))
            (loop $write
                (local.set $seed (i32.add (i32.mul (local.get $seed) (i32.const 1664525)) (i32.const 1013904223)))
                (i64.store offset={PAGE_BYTES} (i32.rem_u (local.get $seed) (i32.const {last}))
                    (i64.mul (i64.extend_i32_u (local.get $seed)) (i64.const 0x123456789abcdef)))
                (br_if $write (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
            (i32.store8 (i32.const 31008) (i32.const {trace_bytes}))
            (if (i32.eq (i32.const 2) (i32.load8_u offset=32767 (local.get $end))) (then unreachable))
            (if (i32.load8_u offset=32767 (local.get $end)) (then (i32.store16 (i32.const 31000) (i32.const 1))))
            (i64.or (i64.shl (i64.const 31000) (i64.const 32)) (i64.const 2))))"#,
        second_half = PAGE_BYTES + HALF_BYTES,
        size = PAGES * PAGE_BYTES,
        last = 2 * HALF_BYTES - 8,
    );
    wat::parse_str(text).unwrap()
}

fn with_section(contents: &[u8]) -> Vec<u8> {
    let (mut module, section) = (
        engine(),
        [&SECTION.to_string().to_bytes(), contents].concat(),
    );
    module.push(0);
    write_bytes(&mut module, &section);
    module
}

fn image(first_byte: u8) -> Vec<u8> {
    let mut half = vec![first_byte; HALF_BYTES as usize];
    fastrand::Rng::with_seed(1).fill(&mut half[1..]);
    let mut image = PAGES.to_le_bytes().to_vec();
    for address in [PAGE_BYTES, PAGE_BYTES + HALF_BYTES] {
        image.extend([address, HALF_BYTES].map(u32::to_le_bytes).concat());
        image.extend(&half);
    }
    image
}

fn call(rig: &mut Rig, seed: u32, writes: u32, grows: bool, ending: u8) -> Result<u8, Failure> {
    let arguments = [seed, writes].map(u32::to_le_bytes).concat();
    let arguments = [&arguments[..], &[grows.into(), ending]].concat();
    let (result, value) = rig.invoke(Entry::Call(rig.call_id(CountCalls::NAME)), &arguments);
    result.map(|()| value[0])
}

#[test]
fn only_an_engine_without_a_revision_is_faulty() {
    let old = with_section(&image(7));
    let mut revised = [engine(), vec![0]].concat();
    let revision = [REVISION_SECTION.to_string().to_bytes(), vec![1]].concat();
    write_bytes(&mut revised, &revision);
    revised.extend(&old[engine().len()..]);
    assert!(has_faulty_engine(&old));
    assert!(!has_faulty_engine(&revised) && !has_faulty_engine(&engine()));
    assert!(WASM.compile(&old).is_ok() && WASM.compile(&revised).is_ok());
}

#[test]
fn every_entry_finds_the_image_whatever_came_before() {
    let mut rig = Rig::new(WASM.compile(&with_section(&image(7))).unwrap());
    let mut random = fastrand::Rng::with_seed(0);
    for step in 0..6000 {
        // Long calm stretches let marks last until they are cleared for their age.
        let is_calm = step / 1500 % 2 == 0;
        let (seeds, writes_max) = if is_calm { (20, 8) } else { (u32::MAX, 600) };
        let (seed, writes) = (random.u32(..seeds), random.u32(1..writes_max));
        let (grows, ending) = (!is_calm && random.u8(..10) == 0, random.u8(..3));
        let is_apart = random.u8(..10) == 0;
        if is_apart {
            rig.logic.set_apart(true);
            assert_eq!(call(&mut rig, seed, writes, grows, 0).ok(), Some(7));
        }
        match (ending, call(&mut rig, seed, writes, grows, ending)) {
            (0, Ok(7)) | (1, Err(Failure::Rejected)) | (2, Err(Failure::Failed(_))) => {}
            other => panic!("step {step}: {other:?}"),
        }
        match random.u8(..10) {
            _ if is_apart => rig.logic.set_apart(false),
            0 => rig.logic.take_back(),
            1 if !is_calm => rig.logic.reset(),
            _ => {}
        }
    }
}

#[test]
fn a_failure_has_the_backtrace_that_the_module_tells() {
    let mut rig = Rig::new(WASM.compile(&with_section(&image(7))).unwrap());
    call(&mut rig, 1, 1, false, 2).unwrap_err();
    let expected = "; in inner at src/a.ts:3; in outer at src/b.ts:40";
    assert_eq!(rig.logic.take_log()[0].backtrace, expected);
}

#[test]
fn an_engine_is_compiled_once_for_all_its_games() {
    let (compiler, compilations) = (WasmCompiler::new().unwrap(), Cell::new(0));
    let machine_code = |module: &[u8]| {
        compilations.set(compilations.get() + 1);
        compiler.machine_code(module)
    };
    let mut other_engine = with_section(&image(9));
    other_engine.splice(8..8, [0, 2, 1, b'x']);
    for (module, first_byte, expected) in [
        (with_section(&image(7)), 7, 1),
        (with_section(&image(8)), 8, 1),
        (other_engine, 9, 2),
    ] {
        // SAFETY: the compiler itself makes the code.
        let mut rig = Rig::new(unsafe { compiler.compile_with(&module, machine_code) }.unwrap());
        assert_eq!(call(&mut rig, 1, 1, false, 0).ok(), Some(first_byte));
        assert_eq!(compilations.get(), expected);
    }
}

#[test]
fn a_bad_image_is_refused_with_the_cause() {
    let numbers = |all: &[u32]| Vec::from_iter(all.iter().flat_map(|it| it.to_le_bytes()));
    for (image, expected) in [
        (numbers(&[]), "malformed"),
        (numbers(&[1, 0, 5, 0]), "malformed"),
        (numbers(&[1, PAGE_BYTES - 3, 4, 0]), "outside its memory"),
        (numbers(&[1, u32::MAX, 4, 0]), "outside its memory"),
        (numbers(&[u32::MAX]), "more than 64 MiB"),
    ] {
        match WASM.compile(&with_section(&image)).err() {
            Some(CompileError::Module(problem)) => assert_mentions(&problem, expected),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_damaged_image_is_loaded_or_refused() {
    let (mut random, compiler) = (fastrand::Rng::with_seed(0), WasmCompiler::new().unwrap());
    for _ in 0..300 {
        let numbers = (0..random.usize(..12)).map(|_| random.u32(..) >> random.u32(12..32));
        let mut image = Vec::from_iter(numbers.flat_map(u32::to_le_bytes));
        image.truncate(image.len().saturating_sub(random.usize(..2)));
        let problem = compiler.compile(&with_section(&image)).err();
        assert!(!matches!(problem, Some(CompileError::Host(_))), "{image:?}");
    }
}
