//! Derived data by key is never stale, and is built again only when what it read has changed.

use crate::rig::{Rig, WASM, assert_mentions, native};
use fastrand::Rng;
use std::collections::HashMap;
use tiles::{Play, Step, Tile, Wall, Way};
use worldkeep_logic::{Compiler, Level, Logic};

fn wasm() -> Box<dyn Logic> {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/tiles");
    (WASM.compile(&worldkeep_devtools::test_game(directory))).unwrap()
}

fn on_both_hosts(test: impl Fn(&mut Rig)) {
    test(&mut Rig::new(native(&tiles::MODULE)));
    test(&mut Rig::new(wasm()));
}

fn wall(id: u32, chunk: u32) -> Wall {
    let (height, gate) = (0, Some(id));
    Wall {
        id,
        chunk,
        height,
        gate,
    }
}

/// Also returns the keys that were built, in words.
fn play(
    rig: &mut Rig,
    steps: impl IntoIterator<Item = Step>,
) -> (Result<Vec<Tile>, String>, Vec<String>) {
    rig.context.admin = true;
    let steps = steps.into_iter().collect();
    let result = rig.attempt(Play { steps }).flatten();
    let lines = rig.logic.take_log().into_iter();
    (
        result,
        lines
            .filter(|it| it.level == Level::Info)
            .map(|it| it.text)
            .collect(),
    )
}

fn builds(rig: &mut Rig, ways: impl IntoIterator<Item = Way>) -> Vec<String> {
    let (result, built) = play(rig, ways.into_iter().map(Step::Touch));
    result.unwrap();
    built
}

fn random_way(random: &mut Rng) -> Way {
    let (id, chunk) = (random.u32(..24), random.u32(..4));
    let gate = random.bool().then_some(chunk);
    use Way::*;
    let ways = [
        Get(id),
        Find(gate),
        Filter(chunk),
        Ungated,
        Tallest(chunk),
        Rank(id),
        Count,
        All,
        Follow(id),
        Pair(chunk),
        ThroughWhole,
    ];
    random.choice(ways).unwrap()
}

fn random_edit(random: &mut Rng) -> Step {
    let id = random.u32(..24);
    let (chunk, height, gate) = (random.u32(..5), random.u8(..5), random.u32(..16));
    let gate = (gate < 4).then_some(gate);
    match random.u8(..4) {
        0 => Step::Remove(id),
        _ => Step::Put(Wall {
            id,
            chunk,
            height,
            gate,
        }),
    }
}

#[test]
fn random_calls_see_nothing_stale_and_build_nothing_twice() {
    on_both_hosts(|rig| {
        let (random, mut known, mut reused) = (&mut Rng::with_seed(1), HashMap::new(), 0);
        for round in 0..12_000 {
            let way = random_way(random);
            match random.u8(..100) {
                ..60 => {
                    let (tiles, built) = play(rig, [Step::Look(way)]);
                    let tile = tiles.unwrap().remove(0);
                    let is_own = |it: &String| *it == format!("{way:?}");
                    // These two depend on the whole table, and a pair's halves may have changed places.
                    let is_by_row = !matches!(way, Way::All | Way::ThroughWhole | Way::Pair(_));
                    if is_by_row && known.get(&way) == Some(&tile) {
                        assert!(!built.iter().any(is_own), "round {round}: {way:?}");
                        reused += 1;
                    }
                    // What was built on the way is no longer as it was last seen.
                    known.retain(|it: &Way, _| !built.contains(&format!("{it:?}")));
                    known.insert(way, tile);
                }
                60..98 => _ = play(rig, [random_edit(random)]).0.unwrap(),
                _ => {
                    let step = |random: &mut Rng| match random.bool() {
                        true => random_edit(random),
                        false => Step::Look(random_way(random)),
                    };
                    let mut steps = Vec::from_iter((0..12).map(|_| step(random)));
                    steps.extend(
                        random
                            .choice([None, None, Some(Step::Reject), Some(Step::Panic)])
                            .flatten(),
                    );
                    if let (Err(problem), _) = play(rig, steps) {
                        assert_mentions(&problem, "as asked");
                    }
                    match random.u8(..8) {
                        0 => rig.logic.reset(),
                        1 => rig.logic.take_back(),
                        _ => {}
                    }
                    known.clear();
                }
            }
        }
        assert!(reused > 500, "{reused}");
    });
}

#[test]
fn a_dig_rebuilds_only_the_tiles_that_read_its_row() {
    on_both_hosts(|rig| {
        rig.insert((0..100).map(|id| wall(id, id / 10)));
        let pairs = || (0..9).map(Way::Pair);
        assert_eq!(builds(rig, pairs()).len(), 19);
        play(rig, [Step::Remove(55)]).0.unwrap();
        assert_eq!(builds(rig, pairs()), ["Pair(4)", "Filter(5)", "Pair(5)"]);
        play(rig, [Step::Remove(5), Step::Reject]).0.unwrap_err();
        assert!(builds(rig, pairs()).is_empty());
        let costs = rig.logic.derived_costs();
        assert_eq!((&*costs[0].name, costs[0].builds), ("tiles::Tile", 11));
    });
}

#[test]
fn builds_outlast_a_call_that_rejects_and_take_none_of_its_time() {
    let rig = &mut Rig::new(wasm());
    let slow = || (0..200).map(Way::Slow);
    let (result, built) = play(rig, slow().map(Step::Touch).chain([Step::Reject]));
    assert_eq!((result, built.len()), (Err("as asked".into()), 200));
    assert!(builds(rig, slow()).is_empty());
}

#[test]
fn a_call_with_very_many_keys_ends() {
    on_both_hosts(|rig| {
        let ways = || (0..400).map(Way::Get);
        builds(rig, ways());
        assert_eq!(rig.logic.derived_costs()[0].builds, 256);
        assert!(builds(rig, ways()).is_empty());
    });
}

#[test]
fn reads_too_large_for_a_call_are_checked_outside_it() {
    let rig = &mut Rig::new(wasm());
    // Their rows are more than a call may read at once.
    for first in (0..500_000).step_by(10_000) {
        rig.insert((first..first + 10_000).map(|id| wall(id, 1)));
    }
    assert_eq!(builds(rig, [Way::Filter(1)]).len(), 1);
    for (chunk, expected) in [(2, 0), (1, 1)] {
        play(rig, [Step::Put(wall(1_000_000 + chunk, chunk))])
            .0
            .unwrap();
        assert_eq!(builds(rig, [Way::Filter(1)]).len(), expected);
    }
}

#[test]
fn keys_that_are_not_used_make_room_for_others() {
    let rig = &mut Rig::new(wasm());
    let (favourite, mut random) = (Way::Large(u32::MAX, 256), Rng::with_seed(2));
    builds(rig, [favourite]);
    // Together they are ten times the module's memory.
    for key in 0..2500 {
        let way = Way::Large(key, random.u32(1..512));
        let (result, built) = play(
            rig,
            [Step::Touch(way), Step::Touch(favourite), Step::Allocate(8)],
        );
        assert_eq!((result, built), (Ok(Vec::new()), vec![format!("{way:?}")]));
    }
}

#[test]
fn a_key_whose_build_fails_harms_no_other() {
    on_both_hosts(|rig| {
        rig.insert([wall(1, 1)]);
        for expected in [1, 0] {
            let (result, built) = play(rig, [Step::Look(Way::Picky(2))]);
            assert_mentions(&result.unwrap_err(), "a wall");
            assert_eq!(built.len(), expected);
            play(rig, [Step::Look(Way::Picky(1))]).0.unwrap();
        }
        play(rig, [Step::Put(wall(2, 2))]).0.unwrap();
        play(rig, [Step::Look(Way::Picky(2))]).0.unwrap();
        let (result, _) = play(rig, [Step::Touch(Way::Circular(0))]);
        assert_mentions(&result.unwrap_err(), "Tile` is built from itself");
    });
}

#[test]
fn the_world_reserves_the_cap_of_a_module_whose_first_kind_has_keys() {
    assert_eq!(wasm().reserved_bytes(), 64 << 20);
}

/// It goes by CPU time, so a busy machine does not matter.
#[test]
fn a_long_call_that_lacks_many_values_does_not_start_again_for_each() {
    let rig = &mut Rig::new(native(&tiles::MODULE));
    let mut time_for = |keys: u32, work: u32| {
        let steps = (0..keys).flat_map(|key| [Step::Work(work), Step::Touch(Way::Get(key))]);
        let began = worldkeep_system::thread_cpu_time();
        play(rig, steps).0.unwrap();
        (worldkeep_system::thread_cpu_time() - began).as_secs_f64()
    };
    time_for(1, 0);
    let per_second = 1e8 / time_for(1, 100_000_000);
    // A run takes 0.3 s, and 250 starts would take 37.
    let took = time_for(250, (per_second * 0.3 / 250.0) as u32);
    assert!(took < 8.0, "{took} s");
}
