//! A failure's line in the log names the game's own lines.

use crate::rig::{PROBE, Rig, WASM, assert_mentions};
use probe::{Cooldown, Misbehave, Misdeed};
use std::time::Duration;
use worldkeep_logic::{Compiler, NativeCompiler, native_module};
use worldkeep_module::abi::names::NO_STATICS;
use worldkeep_module::lines::{Frame, LineMap, SECTION, Stretch};
use worldkeep_schema::{Call, Codec, write_bytes};

/// The place of the probe's line that has this text.
fn place(function: &str, text: &str) -> String {
    let mut lines = include_str!("../probe/src/lib.rs").lines();
    let line = 1 + lines.position(|line| line.contains(text)).unwrap();
    format!("; in {function} at src/lib.rs:{line}")
}

fn backtrace(rig: &mut Rig, call: impl Call) -> String {
    assert!(!rig.attempt(call).err().unwrap().contains("; in "));
    rig.logic.take_log().pop().unwrap().backtrace
}

pub fn with_section(module: &[u8], name: &str, content: &[u8]) -> Vec<u8> {
    let mut module = [module, &[0]].concat();
    write_bytes(
        &mut module,
        &[&name.to_owned().to_bytes(), content].concat(),
    );
    module
}

#[test]
fn a_panic_in_a_library_and_a_missed_deadline_name_the_games_lines_rewritten_or_not() {
    for module in [PROBE.clone(), with_section(&PROBE, NO_STATICS, &[])] {
        let mut rig = Rig::new(WASM.compile(&module).unwrap());
        for (spent, line) in [([2, 0], "let first = "), ([0, 2], "Ok(first + ")] {
            let expected =
                place("time_left", "Duration::from_secs(1) - ") + &place("cooldown", line);
            assert_eq!(backtrace(&mut rig, Cooldown { spent }), expected);
        }
        for (misdeed, line) in [
            (Misdeed::Loop, "Misdeed::Loop =>"),
            (Misdeed::LoopOverRequests, "Misdeed::LoopOverRequests =>"),
            (Misdeed::AllocateAtOnce, "Misdeed::AllocateAtOnce =>"),
        ] {
            assert_eq!(
                backtrace(&mut rig, Misbehave { misdeed }),
                place("misbehave", line)
            );
        }
    }
    assert!(!PROBE.windows(7).any(|it| it == b".debug_"));
}

#[test]
fn a_flood_of_one_panic_gets_few_backtraces_and_costs_another_none() {
    let mut rig = Rig::new(WASM.compile(&PROBE).unwrap());
    let count = |rig: &mut Rig, spent| {
        let all = (0..100).map(|_| backtrace(rig, Cooldown { spent }));
        all.filter(|it| !it.is_empty()).count()
    };
    assert_eq!([count(&mut rig, [2, 0]), count(&mut rig, [0, 2])], [10, 10]);
    rig.context.now = rig.context.now + Duration::from_secs(1);
    assert_eq!(count(&mut rig, [2, 0]), 1);
}

#[test]
fn no_map_of_lines_makes_the_host_panic() {
    let at = PROBE
        .windows(SECTION.len())
        .rposition(|it| it == SECTION.as_bytes());
    let mut map = LineMap::from_bytes(&PROBE[at.unwrap() + SECTION.len()..]).unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    let mut number = || random.u32(..) >> random.choice([0, 24, 29]).unwrap();
    map.frames.fill_with(|| Frame {
        function: number(),
        file: number(),
        line: number(),
        caller: number(),
    });
    for (_, stretches) in &mut map.functions {
        stretches.fill_with(|| Stretch {
            start: number(),
            frame: number() % 8,
        });
    }
    let module = with_section(&PROBE, SECTION, &map.to_bytes());
    let mut rig = Rig::new(WASM.compile(&module).unwrap());
    assert!(backtrace(&mut rig, Cooldown { spent: [2, 0] }).len() < 5000);
}

#[test]
fn the_native_host_names_the_games_functions_if_asked() {
    let compiler = NativeCompiler::with_backtraces().with(&probe::MODULE);
    let mut rig = Rig::new(compiler.compile(&native_module(&probe::MODULE)).unwrap());
    let backtrace = backtrace(&mut rig, Cooldown { spent: [2, 0] });
    assert_mentions(&backtrace, "time_left");
    assert!(
        !backtrace.contains("core::") && !backtrace.contains("Rig"),
        "{backtrace}"
    );
}
