//! An entry that does not commit leaves nothing in the module's statics.

use crate::rig::{Rig, wasm_probe};
use probe::{CountCalls, Ending, Pot, Stir};
use worldkeep_testkit::{Options, TestWorld};

fn stir(rig: &mut Rig, steps: &[u32], ballast: u32, ending: Ending) -> Option<u64> {
    let steps = steps.into();
    let stirred = rig.attempt(Stir {
        steps,
        ballast,
        ending,
    });
    match ending {
        Ending::Commit => return Some(stirred.unwrap().unwrap()),
        Ending::Reject => assert_eq!(stirred, Ok(Err("as asked".into()))),
        Ending::Panic => assert!(stirred.unwrap_err().starts_with("panicked")),
    }
    None
}

#[test]
fn statics_hold_what_the_committed_calls_wrote_and_nothing_else() {
    let (mut rig, mut model) = (Rig::new(wasm_probe()), Pot::EMPTY);
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..3000 {
        let steps = Vec::from_iter((0..random.u32(..8)).map(|_| random.u32(..)));
        let ending = random.choice([Ending::Commit, Ending::Reject, Ending::Panic]);
        match stir(&mut rig, &steps, 0, ending.unwrap()) {
            Some(_) if random.u8(..4) == 0 => rig.logic.take_back(),
            Some(digest) => assert_eq!(digest, model.stir(&steps, 0)),
            None => {}
        }
    }
}

#[test]
fn the_memory_that_an_undone_call_took_is_used_again() {
    let (mut rig, mut model) = (Rig::new(wasm_probe()), Pot::EMPTY);
    for ending in [Ending::Reject, Ending::Panic].repeat(3) {
        stir(&mut rig, &[4 << 8 | 6, 7], 40 << 20, ending);
    }
    // Its input also needs a larger buffer, which must outlast the call.
    stir(&mut rig, &[3; 20_000], 0, Ending::Reject);
    let digest = stir(&mut rig, &[3; 20_000], 50 << 20, Ending::Commit);
    assert_eq!(digest, Some(model.stir(&[3; 20_000], 50 << 20)));
}

#[test]
fn entries_that_are_set_apart_see_statics_and_leave_them_as_they_were() {
    let mut rig = Rig::new(wasm_probe());
    assert_eq!(rig.call(CountCalls {}), Ok(1));
    rig.logic.set_apart(true);
    assert_eq!(rig.call(CountCalls {}), Ok(2));
    assert_eq!(rig.call(CountCalls {}), Ok(3));
    rig.logic.set_apart(false);
    assert_eq!(rig.call(CountCalls {}), Ok(2));
}

#[test]
fn a_game_without_statics_is_spared_the_journal() {
    let game = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/coins");
    let mark = worldkeep_module::abi::names::NO_STATICS.as_bytes();
    assert!(worldkeep_devtools::test_game(game).ends_with(mark));
}

#[test]
fn the_test_kit_undoes_statics_in_webassembly() {
    let game = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/probe");
    let world = TestWorld::in_webassembly(game, Options::default());
    let stir = |steps, ending| {
        world.admin().call(Stir {
            steps,
            ballast: 0,
            ending,
        })
    };
    let digest = stir(vec![3], Ending::Commit).unwrap();
    stir(vec![12], Ending::Reject).unwrap_err();
    assert_eq!(stir(vec![], Ending::Commit), Ok(digest));
}
