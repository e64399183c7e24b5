//! The world leaves a large module what it needs, and no more.

use crate::memory::{fill, is_committed, limited_to, put};
use crate::rig::{Client, Rig, millis};
use crate::statics::{FREED_MIB, HAS_MAP, build_map};
use worldkeep_schema::Outcome;

/// Large tables stop growing at 7 MiB, of which the map takes 4.
fn with_map() -> (Rig, Client) {
    let (mut rig, player) = limited_to(8 << 20);
    build_map(68);
    rig.settle();
    (rig, player)
}

fn filled_mib(rig: &mut Rig, player: &mut Client) -> usize {
    rig.settle();
    fill(rig, player);
    rig.committed.memory_bytes() >> 20
}

#[test]
fn a_new_primary_leaves_room_for_derived_data_that_it_has_not_built_yet() {
    let (rig, player) = &mut with_map();
    rig.fail_over(0);
    assert_eq!(filled_mib(rig, player), 3);
}

#[test]
fn derived_data_that_shrinks_or_is_dropped_gives_its_room_back() {
    let (rig, player) = &mut with_map();
    build_map(66);
    assert_eq!(filled_mib(rig, player), 5);
    HAS_MAP.set(false);
    rig.fail_over(0);
    assert_eq!(filled_mib(rig, player), 7);
}

#[test]
fn a_rebuild_in_a_used_instance_lowers_no_room() {
    // A build writes nothing if the data is fresh, and only the call that asked had changed a source.
    for written_mib in [20, 0] {
        let (rig, player) = &mut with_map();
        build_map(written_mib);
        FREED_MIB.set(68 - written_mib);
        rig.settle();
        rig.fail_over(0);
        assert_eq!(filled_mib(rig, player), 3, "{written_mib} MiB");
    }
}

#[test]
fn a_publish_has_none_of_the_running_modules_room() {
    let (rig, _) = &mut with_map();
    FREED_MIB.set(1);
    rig.settle();
    let room = rig.primary.world().room_for_publish(0).unwrap();
    assert!((1 << 20..2 << 20).contains(&room), "{room}");
}

#[test]
fn memory_that_a_call_has_freed_stops_no_growth() {
    let (rig, player) = &mut with_map();
    FREED_MIB.set(100);
    assert!(is_committed(&put(rig, player, 0, 10_000)));
}

#[test]
fn an_instance_that_at_once_grows_again_is_given_up_ever_more_rarely() {
    let (rig, _) = &mut with_map();
    let is_given_up = |_: &u32| {
        FREED_MIB.set(100);
        rig.run_for(millis(100), millis(100));
        FREED_MIB.get() == 0
    };
    assert_eq!((0..1000).filter(is_given_up).count(), 7);
}

#[test]
fn a_large_transaction_in_an_empty_world_is_told_that_it_is_too_large() {
    let (rig, _) = &mut limited_to(8 << 20);
    let admin = &mut rig.open(crate::rig::ADMIN, false);
    let Outcome::Refused(refusal) = rig.ask(admin, rig.call("put_many", 2000u64)) else {
        panic!("it has no room");
    };
    assert_eq!(
        refusal.to_string(),
        "the voters' memory has no room for a transaction that takes over 5 MiB"
    );
}
