//! Whatever a WebAssembly module does fails that call alone.

use crate::rig::{Rig, assert_mentions, wasm_probe};
use probe::{CountCalls, Misbehave, Misdeed, UseStack};
use std::thread;
use std::time::Duration;
use worldkeep_logic::WasmCompiler;

fn on_a_writers_stack(test: fn()) {
    let thread = thread::Builder::new().stack_size(WasmCompiler::THREAD_STACK_BYTES);
    thread.spawn(test).unwrap().join().unwrap();
}

#[test]
fn a_call_has_as_much_stack_as_a_test() {
    on_a_writers_stack(|| Rig::new(wasm_probe()).call(UseStack {}).unwrap());
}

#[test]
fn each_misdeed_fails_its_call_and_leaves_statics_as_they_were() {
    on_a_writers_stack(try_each_misdeed);
}

fn try_each_misdeed() {
    let mut rig = Rig::new(wasm_probe());
    rig.context.admin = true;
    let mut counts = 1..;
    for (misdeed, expected) in [
        (Misdeed::Panic, "the secret is 9"),
        (Misdeed::WriteTooMuch, "limit"),
        (Misdeed::ReturnTooMuch, "over the limit"),
        (Misdeed::Loop, "deadline of 20ms"),
        (Misdeed::LoopOverRequests, "deadline of 20ms"),
        (Misdeed::AllocateAtOnce, "more than 64 MiB"),
        (Misdeed::AllocateForever, "more than 64 MiB"),
        (Misdeed::Recurse, "overflowed its stack"),
        (Misdeed::HugeLocal, "overflowed its stack"),
        (Misdeed::Abort, "aborted"),
        (Misdeed::Overflow, "subtract with overflow"),
    ] {
        assert_mentions(&rig.attempt(Misbehave { misdeed }).unwrap_err(), expected);
        assert_eq!(rig.call(CountCalls {}).ok(), counts.next());
    }
}

/// The ticker sleeps between calls. Pauses of all lengths meet it going to sleep and asleep.
#[test]
fn an_endless_loop_is_stopped_after_any_pause() {
    let mut rig = Rig::new(wasm_probe());
    for pause in (0..8000).step_by(250) {
        rig.call(CountCalls {}).unwrap();
        thread::sleep(Duration::from_micros(pause));
        let misdeed = Misdeed::Loop;
        assert_mentions(&rig.attempt(Misbehave { misdeed }).unwrap_err(), "deadline");
    }
}

#[test]
fn time_does_not_add_up_over_calls() {
    let mut rig = Rig::new(wasm_probe());
    for calls in 1..300_000 {
        assert_eq!(rig.call(CountCalls {}), Ok(calls));
    }
}

#[test]
fn a_module_that_is_published_again_has_new_statics() {
    let mut rig = Rig::new(wasm_probe());
    assert_eq!(rig.call(CountCalls {}), Ok(1));
    let used = std::mem::replace(&mut rig.logic, wasm_probe());
    rig.publish(used).unwrap();
    assert_eq!(rig.call(CountCalls {}), Ok(1));
}

#[test]
fn a_declared_deadline_holds_for_its_call_alone() {
    let mut rig = Rig::new(wasm_probe());
    assert_mentions(
        &rig.attempt(probe::LoopLonger {}).unwrap_err(),
        "deadline of 60ms",
    );
    let misdeed = Misdeed::Loop;
    assert_mentions(
        &rig.attempt(Misbehave { misdeed }).unwrap_err(),
        "deadline of 20ms",
    );
}
