//! A module holds no more than the voter has for it, and gives back what it does not use.

use crate::rig::{Rig, WASM, assert_mentions};
use std::sync::LazyLock;
use worldkeep_logic::{Compiler, Entry, Failure, Hook};
use worldkeep_schema::Codec;

static HOARD: LazyLock<Vec<u8>> = LazyLock::new(|| {
    worldkeep_devtools::test_game(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/hoard"))
});

fn limited_to(mib: u64) -> Rig {
    let mut rig = Rig::new(WASM.compile(&HOARD).unwrap());
    rig.limit_memory(mib << 20);
    rig
}

fn call(rig: &mut Rig, name: &str, mib: u32) -> Result<(), Failure> {
    rig.invoke(Entry::Call(rig.call_id(name)), &mib.to_bytes())
        .0
}

#[track_caller]
fn assert_lacked_memory(result: Result<(), Failure>) {
    assert_mentions(&format!("{result:?}"), "the voters have no room");
}

#[test]
fn a_refused_call_leaves_none_of_its_memory_behind() {
    let rig = &mut limited_to(64);
    assert_lacked_memory(call(rig, "hoard", 200));
    assert!(rig.logic.memory_bytes() < 64 << 20);
}

#[test]
fn a_hook_builds_derived_data_only_within_what_the_world_leaves() {
    let login = Vec::<u8>::new().to_bytes();
    let connect = |mib| limited_to(mib).invoke(Entry::Hook(Hook::Connect), &login).0;
    assert_lacked_memory(connect(16));
    // A world stops growing where it would leave less than this.
    assert_eq!(connect(45), Ok(()));
}

#[test]
fn the_copy_that_would_undo_a_call_counts_as_it_is_made() {
    let rig = &mut limited_to(64);
    (0..20).for_each(|_| call(rig, "hoard", 4).unwrap());
    assert_lacked_memory(call(rig, "wipe", 80));
    assert!(rig.logic.memory_bytes() < 110 << 20);
    // It panics unless all is as it was.
    assert_eq!(call(rig, "wipe", 4), Ok(()));
}

#[test]
fn derived_data_that_fitted_once_is_built_again() {
    let rig = &mut limited_to(64);
    for walls in 0..3 {
        assert_eq!(call(rig, "walk", walls), Ok(()));
        assert!(rig.logic.memory_bytes() < 128 << 20);
        call(rig, "add_wall", walls).unwrap();
    }
}

#[test]
fn derived_data_that_never_fitted_does_not_displace_other_data() {
    let rig = &mut limited_to(64);
    call(rig, "hoard", 1).unwrap();
    call(rig, "walk", 0).unwrap();
    let login = Vec::<u8>::new().to_bytes();
    for _ in 0..2 {
        assert_lacked_memory(rig.invoke(Entry::Hook(Hook::Connect), &login).0);
    }
    // It panics in a new instance.
    assert_eq!(call(rig, "wipe", 1), Ok(()));
}

#[test]
fn memory_that_a_call_has_freed_is_given_back_and_none_that_is_in_use() {
    let rig = &mut limited_to(256);
    call(rig, "walk", 0).unwrap();
    assert!(!rig.logic.give_back_memory());
    call(rig, "hoard", 30).unwrap();
    let held = rig.logic.memory_bytes();
    assert!(!rig.logic.give_back_memory());
    assert!(rig.logic.memory_bytes() < held + (1 << 20));
    // It panics unless all is as it was.
    call(rig, "wipe", 30).unwrap();
    call(rig, "report", 60).unwrap();
    assert!(rig.logic.give_back_memory());
    assert_eq!(call(rig, "walk", 0), Ok(()));
    assert!(rig.logic.memory_bytes() < 110 << 20);
}

#[test]
fn a_call_whose_scratch_memory_fitted_once_runs_again() {
    let rig = &mut limited_to(64);
    (0..3).for_each(|_| assert_eq!(call(rig, "report", 100), Ok(())));
    assert_lacked_memory(call(rig, "report", 200));
}

#[test]
fn a_module_with_derived_data_reserves_its_cap() {
    assert_eq!(limited_to(1024).logic.reserved_bytes(), 256 << 20);
}

#[test]
fn scratch_memory_that_fitted_once_beside_derived_data_fits_again() {
    let rig = &mut limited_to(112);
    rig.reserve_for_module(176 << 20);
    for _ in 0..3 {
        call(rig, "walk", 0).unwrap();
        assert_eq!(call(rig, "report", 60), Ok(()));
    }
}
