//! In random histories, the world leaves derived data the room that it needs, and gets the rest.
//! `ROOM_SEEDS` asks for more of them.

use crate::sole_writer::SoleWriter;
use fastrand::Rng;
use std::sync::LazyLock;
use std::time::Duration;
use worldkeep_logic::limits::PAST_MEMORY;
use worldkeep_protocol::{Action, Publish};
use worldkeep_schema::{Codec, Outcome, Refusal};

/// The module's share is as much again.
const LIMIT_MIB: usize = 64;
const KINDS: [u8; 4] = [0, 1, 2, 3];

static ATLAS: LazyLock<Vec<u8>> = LazyLock::new(|| {
    worldkeep_devtools::test_game(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/atlas"))
});

/// Releases differ in the name of an empty custom section.
fn publish(writer: &mut SoleWriter, release: u8) {
    let module = [&ATLAS[..], &[0, 2, 1, b'a' + release]].concat();
    let outcome = writer.ask(Action::Publish(Publish::new(module)));
    assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
}

fn new_world() -> SoleWriter {
    let mut writer = SoleWriter::limited_to((LIMIT_MIB as u64) << 20);
    publish(&mut writer, 0);
    writer
}

fn fits(writer: &mut SoleWriter, name: &str, arguments: impl Codec + std::fmt::Debug) -> bool {
    let call = format!("{name} {arguments:?}");
    let outcome = writer.call(name, arguments);
    let size = writer.committed.memory_bytes() >> 20;
    println!("{call}: {outcome:?} in {size} MiB");
    match outcome {
        Outcome::Committed { .. } => true,
        Outcome::Refused(Refusal::MemoryFull(_)) => false,
        Outcome::Failed(problem) if problem.contains(PAST_MEMORY) => false,
        other => panic!("{other:?}"),
    }
}

fn filled_mib(writer: &mut SoleWriter) -> usize {
    while fits(writer, "fill", ()) {}
    writer.committed.memory_bytes() >> 20
}

/// The longest that the world waits for memory that the module has freed.
fn wait(writer: &mut SoleWriter) {
    writer.pass(Duration::from_secs(600));
}

/// Returns whether all of them fit.
fn read_all(writer: &mut SoleWriter, rng: &mut Rng) -> bool {
    let mut kinds = KINDS;
    rng.shuffle(&mut kinds);
    kinds.map(|kind| fits(writer, "read", kind)) == [true; KINDS.len()]
}

fn lose_instance(writer: &mut SoleWriter, rng: &mut Rng) {
    println!("a new instance");
    match rng.u8(..3) {
        0 => writer.begin_term(),
        1 => writer.restart(),
        _ => [1, 0].into_iter().for_each(|it| publish(writer, it)),
    }
}

fn after_each_history(check: impl Fn(&mut SoleWriter, &mut Rng)) {
    for seed in 0..std::env::var("ROOM_SEEDS").map_or(40, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        let (writer, rng) = (&mut new_world(), &mut Rng::with_seed(seed));
        // A table that is not large yet may fill the world by itself.
        assert!((0..8).all(|_| fits(writer, "fill", ())));
        for _ in 0..rng.u8(2..10) {
            let (kind, shape, is_scratch) = (rng.u8(..2), rng.u8(..3), rng.u8(..3) == 0);
            match rng.u8(..10) {
                0..4 => {
                    let mib = [0, rng.u32(..20), rng.u32(20..70), rng.u32(60..125)][rng.usize(..4)];
                    for more in 0..rng.u32(1..3) {
                        fits(writer, "plan", (kind, shape, mib + more, is_scratch));
                        fits(writer, "read", kind);
                    }
                }
                4 => {
                    let mut largest_first = (60..130u32).rev();
                    largest_first.find(|&mib| {
                        fits(writer, "plan", (kind, 0u8, mib, true)) && fits(writer, "read", kind)
                    });
                }
                5 => _ = fits(writer, "report", rng.u32(..125)),
                6 => _ = (0..rng.u8(..60)).all(|_| fits(writer, "fill", ())),
                7 => _ = read_all(writer, rng),
                _ => lose_instance(writer, rng),
            }
        }
        check(writer, rng);
    }
}

#[test]
fn derived_data_that_has_fitted_fits_in_every_later_instance() {
    after_each_history(|writer, rng| {
        if !read_all(writer, rng) {
            return;
        }
        for _ in 0..3 {
            lose_instance(writer, rng);
            filled_mib(writer);
            if rng.bool() {
                fits(writer, "report", rng.u32(..125));
            }
            assert!(read_all(writer, rng), "derived data has lost its room");
        }
    });
}

#[test]
fn no_build_stops_a_small_table() {
    after_each_history(|writer, rng| {
        wait(writer);
        assert!(fits(writer, "arrive", ()), "the instance fills the world");
        lose_instance(writer, rng);
        assert!(fits(writer, "arrive", ()), "its room fills the world");
    });
}

#[test]
fn derived_data_that_is_built_empty_gives_all_its_room_back() {
    after_each_history(|writer, rng| {
        wait(writer);
        assert!((0..2u8).all(|kind| fits(writer, "plan", (kind, 0u8, 0u32, false))));
        assert!(read_all(writer, rng));
        wait(writer);
        assert_eq!(filled_mib(writer), LIMIT_MIB / 8 * 7);
    });
}

#[test]
fn a_call_that_builds_on_its_own_time_keeps_the_room() {
    for mib_before in [0u32, 89] {
        let writer = &mut new_world();
        assert!(fits(writer, "plan", (0u8, 0u8, mib_before, false)) && fits(writer, "read", 0u8));
        assert!(fits(writer, "plan_and_read", (0u8, 88u32, 0u32)));
        writer.restart();
        filled_mib(writer);
        assert!(fits(writer, "read", 0u8));
    }
}

#[test]
fn data_that_is_built_within_other_data_counts_once() {
    for kinds in [[0u8, 2, 0], [2, 4, 2]] {
        let writer = &mut new_world();
        assert!(fits(writer, "plan", (0u8, 0u8, 80u32, false)));
        for kind in kinds {
            assert!(fits(writer, "read", kind));
            writer.restart();
        }
        assert!((36..=40).contains(&filled_mib(writer)));
    }
}

#[test]
fn the_scratch_memory_of_a_call_that_builds_keeps_no_room() {
    let writer = &mut new_world();
    assert!(fits(writer, "plan_and_read", (0u8, 0u32, 100u32)));
    writer.restart();
    assert_eq!(filled_mib(writer), LIMIT_MIB / 8 * 7);
}

#[test]
#[should_panic(expected = "unwritten capacity has no room")]
fn capacity_that_a_first_build_takes_of_freed_memory_has_room() {
    let writer = &mut new_world();
    assert!(fits(writer, "plan", (0u8, 3u8, 80u32, false)) && fits(writer, "report", 90u32));
    assert!(fits(writer, "read", 0u8));
    writer.restart();
    filled_mib(writer);
    assert!(fits(writer, "read", 0u8), "unwritten capacity has no room");
}

#[test]
fn in_a_roomy_world_no_build_costs_the_instance() {
    for way in 0..8 {
        let kinds = [&[2u8, 1, 0][..], &[3]][way & 1];
        let (is_scratch, mesh_changes) = (way & 2 != 0, way & 4 != 0);
        let writer = &mut larger_world();
        assert!(fits(writer, "plan", (0u8, 2u8, 20u32, is_scratch)));
        let round = |number: usize| {
            let mib = 40 + u32::from(mesh_changes) * (number as u32 % 2);
            assert!(fits(writer, "plan", (1u8, 0u8, mib, true)));
            assert!(fits(writer, "arrive", ()));
            assert!(kinds.iter().all(|&kind| fits(writer, "read", kind)));
            let Outcome::Committed { value, .. } = writer.call("count_in_static", ()) else {
                panic!("it needs no room");
            };
            u32::from_bytes(&value).unwrap()
        };
        let counts: [u32; 8] = std::array::from_fn(round);
        assert_eq!(counts, [0, 1, 2, 3, 4, 5, 6, 7]);
    }
}

/// As on voters of 512 MiB.
fn larger_world() -> SoleWriter {
    let mut writer = SoleWriter::limited_to(256 << 20);
    publish(&mut writer, 0);
    writer
}

#[test]
fn a_map_that_is_rebuilt_in_freed_memory_keeps_its_room() {
    let writer = &mut larger_world();
    for mib in [70u32, 71] {
        assert!(fits(writer, "plan", (0u8, 2u8, mib, false)) && fits(writer, "read", 0u8));
    }
    writer.restart();
    filled_mib(writer);
    assert!(fits(writer, "read", 0u8));
}

#[test]
fn the_largest_build_that_is_admitted_leaves_room_for_the_very_next_row() {
    let writer = &mut larger_world();
    while writer.committed.memory_bytes() < 100 << 20 {
        assert!(fits(writer, "fill", ()));
    }
    let is_admitted =
        |mib| fits(writer, "plan", (0u8, 0u8, mib, true)) && fits(writer, "read", 0u8);
    assert!((200..=248u32).rev().step_by(4).any(is_admitted));
    assert!(fits(writer, "arrive", ()));
    writer.restart();
    assert!(fits(writer, "arrive", ()));
}

#[test]
fn many_small_blocks_that_are_dropped_keep_no_room() {
    let writer = &mut larger_world();
    for mib in [100u32, 0] {
        assert!(fits(writer, "plan", (0u8, 1u8, mib, false)) && fits(writer, "read", 0u8));
    }
    assert_eq!(filled_mib(writer), 224);
}

#[test]
fn kinds_that_fit_the_module_in_only_one_order_are_built_in_that_order() {
    let writer = &mut SoleWriter::limited_to(3584 << 20);
    publish(writer, 0);
    assert!(fits(writer, "plan", (1u8, 0u8, 160u32, true)));
    assert!(fits(writer, "plan", (0u8, 0u8, 100u32, false)));
    for kind in [1u8, 0, 1, 0] {
        assert!(fits(writer, "read", kind));
    }
}
