//! The world leaves a large module what it needs, and no more.

use crate::memory::{fill, is_committed, limited_to, put, set_limit};
use crate::random_builds::ZONES;
use crate::rig::{ADMIN, Client, Rig, millis};
use crate::statics::{FREED_MIB, RESERVED_MIB};
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::Outcome;

/// Large tables stop growing at 7 MiB, of which the map takes 4.
fn with_map() -> (Rig, Client) {
    let (mut rig, player) = limited_to(8 << 20);
    RESERVED_MIB.set(68);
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
fn a_cap_that_is_lowered_or_dropped_gives_its_room_back() {
    let (rig, player) = &mut with_map();
    RESERVED_MIB.set(66);
    assert_eq!(filled_mib(rig, player), 5);
    RESERVED_MIB.set(0);
    rig.fail_over(0);
    assert_eq!(filled_mib(rig, player), 7);
}

#[test]
fn a_cap_that_an_upgraded_world_has_no_room_for_stops_only_large_tables() {
    for cap_mib in [65, 68, 256] {
        let (rig, player) = &mut limited_to(8 << 20);
        let next = fill(rig, player);
        RESERVED_MIB.set(cap_mib);
        rig.fail_over(0);
        rig.open(2, true);
        assert!(!is_committed(&put(rig, player, next, 10_000)));
        assert_eq!(rig.committed.reservation().secured, 0);
        let admin = &mut rig.open(ADMIN, false);
        rig.ask(admin, rig.call("clear", ()));
        let is_secured = rig.committed.reservation().secured == cap_mib << 20;
        assert_eq!(is_secured, cap_mib < 256);
        RESERVED_MIB.set(0);
    }
}

#[test]
fn a_cap_that_a_lowered_limit_has_no_room_for_keeps_no_player_out() {
    let (rig, _) = &mut with_map();
    set_limit(rig, 1, 4 << 20, &[]);
    rig.open(2, true);
}

#[test]
fn a_module_whose_cap_does_not_fit_is_not_published() {
    let rig = &mut Rig::without_module(Default::default());
    let admin = &mut rig.open(ADMIN, false);
    set_limit(rig, 1, 64 << 20, &[]);
    for dry_run in [true, false] {
        let publish = Publish {
            dry_run,
            ..Publish::new(ZONES.clone())
        };
        let outcome = format!("{:?}", rig.ask(admin, Action::Publish(publish)));
        let words = "160 MiB, and the voters have room for 123 MiB; declare a lower `memory_mib`";
        assert!(outcome.contains(words), "{outcome}");
    }
}

#[test]
fn a_publish_has_none_of_the_running_modules_room() {
    let (rig, _) = &mut with_map();
    FREED_MIB.set(69);
    rig.settle();
    let room = rig.primary.world().room_for_publish(0).unwrap().voter;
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
    let admin = &mut rig.open(ADMIN, false);
    let Outcome::Refused(refusal) = rig.ask(admin, rig.call("put_many", 2000u64)) else {
        panic!("it has no room");
    };
    assert_eq!(
        refusal.to_string(),
        "the voters' memory has no room for a transaction that takes over 5 MiB"
    );
}
