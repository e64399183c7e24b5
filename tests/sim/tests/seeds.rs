//! The fixed seeds that every build must pass, and the simulator's own guarantees.

use std::ops::Range;
use std::process::Command;

use worldkeep_sim::{
    FIRST_CRAMPED_SEED, FIRST_ONE_DEVICE_SEED, FIRST_ONE_VOTER_SEED, FIRST_READ_ERROR_SEED,
    FIRST_SPARE_SEED, FIRST_STAND_IN_SEED, FIRST_STEEP_SURGE_SEED, FIRST_SURGE_SEED,
    FIRST_SWAP_SEED, SEEDS_WITH_COPIES, SEEDS_WITH_GROWTH, SEEDS_WITH_LOST_TIME,
    SEEDS_WITH_SHORT_READS, SEEDS_WITH_STARVATION, SEEDS_WITH_TRUST, SEEDS_WITH_UPGRADE,
    SEEDS_WITH_ZONES, Tally, Violation, run_seed, run_seeds,
};

/// If one of these stops happening, the seeds pass for the wrong reason.
const MUST_HAPPEN: &[&str] = &[
    "HTTP answers taken",
    "HTTP requests sent again",
    "checkpoints saved",
    "checkpoints without room",
    "checksums taken",
    "clients dropped for lagging",
    "clients told of a rollback",
    "commits before a retry",
    "damaged disks noticed",
    "edges sent down the tree",
    "edges stopped by a rollback",
    "erased disks that waited",
    "erased disks turned away",
    "faults in a squall",
    "faults while a voter is out",
    "live nodes restored from an image",
    "messages by datagram",
    "messages by datagram from a new address",
    "messages by the WebSocket in place of datagrams",
    "migrations",
    "migrations in mid-pass",
    "moves",
    "moves given up",
    "moves off a lost node",
    "processes stopped in mid-write",
    "replaced voters turned away",
    "replacements finished",
    "requests failed",
    "requests refused: cancelled",
    "requests refused: disk full",
    "requests refused: load",
    "requests rejected",
    "restarts without a voter that is gone",
    "resumes",
    "rollbacks that erased commits",
    "streams expired",
    "timers and hooks",
    "torn tails trimmed",
    "twins turned away",
    "voters displaced by a twin",
    "writes given up by a failed sync",
];

#[test]
fn the_fixed_seeds_keep_every_promise() {
    // The rarest event that must happen comes in about one seed of 200.
    let faults = worldkeep_sim::fault_names();
    assert_kept(0..1500, MUST_HAPPEN.iter().copied().chain(faults));
}

#[test]
fn the_fixed_seeds_with_a_spare_keep_every_promise() {
    let must_happen = [
        "clean stops",
        "seats taken by a voter that had been replaced",
        "seats taken by the first spare",
        "voters told to go on without one",
    ];
    assert_kept(FIRST_SPARE_SEED..FIRST_SPARE_SEED + 150, must_happen);
}

#[test]
fn the_fixed_seeds_with_lost_time_keep_every_promise() {
    let must_happen = [
        "fault: all clocks stepped",
        "fault: all voters paused",
        "pauses inside a call",
        "requests refused: expired",
    ];
    for kind in [0, FIRST_CRAMPED_SEED, FIRST_ONE_VOTER_SEED] {
        let first = kind + SEEDS_WITH_LOST_TIME;
        assert_kept(first..first + 200, must_happen);
    }
}

#[test]
fn the_fixed_seeds_with_zones_keep_every_promise() {
    let first = FIRST_SPARE_SEED + SEEDS_WITH_ZONES;
    assert_kept(
        first..first + 40,
        ["seats taken by a voter that had been replaced"],
    );
}

#[test]
fn the_fixed_seeds_with_copies_keep_every_promise() {
    let must_happen = [
        "disks lost by copies",
        "promotions that lost commits",
        "promotions to one voter",
        "promotions to three voters",
    ];
    for kind in [0, FIRST_ONE_VOTER_SEED, FIRST_SPARE_SEED] {
        let first = kind + SEEDS_WITH_COPIES;
        assert_kept(first..first + 60, must_happen);
    }
}

#[test]
fn the_fixed_seeds_that_put_all_disks_back_beside_copies_keep_every_promise() {
    let first = SEEDS_WITH_COPIES + 60;
    assert_kept(first..first + 100, ["copies emptied after a rollback"]);
}

#[test]
fn the_fixed_seeds_with_short_reads_keep_every_promise() {
    let first = SEEDS_WITH_SHORT_READS;
    assert_kept(first..first + 100, ["short reads of the log"]);
}

#[test]
fn the_fixed_seeds_that_believe_the_status_keep_every_promise() {
    let must_happen = [
        "machines lost on the status's word",
        "statuses asked across a cut link",
    ];
    for kind in [
        0,
        FIRST_ONE_VOTER_SEED + SEEDS_WITH_GROWTH,
        FIRST_SPARE_SEED + SEEDS_WITH_ZONES,
    ] {
        let first = kind + SEEDS_WITH_TRUST;
        assert_kept(first..first + 40, must_happen);
    }
}

#[test]
fn the_fixed_seeds_with_starved_machines_keep_every_promise() {
    let first = SEEDS_WITH_STARVATION;
    assert_kept(first..first + 100, ["fault: machine starved"]);
}

#[test]
fn the_fixed_seeds_with_an_upgrade_keep_every_promise() {
    let must_happen = [
        "older programs refused by their disk",
        "older programs stopped",
        "upgrades finished in a storm",
    ];
    assert_kept(SEEDS_WITH_UPGRADE..SEEDS_WITH_UPGRADE + 150, must_happen);
}

#[test]
fn the_fixed_seeds_with_one_voter_keep_every_promise() {
    let must_happen = [
        "HTTP requests sent again",
        "damaged disks noticed",
        "torn tails trimmed",
    ];
    assert_kept(
        FIRST_ONE_VOTER_SEED..FIRST_ONE_VOTER_SEED + 100,
        must_happen,
    );
}

#[test]
fn the_fixed_seeds_that_grow_from_one_voter_keep_every_promise() {
    let must_happen = [
        "worlds grown to three voters",
        "fault: old disk",
        "fault: empty disk",
    ];
    for (kind, count) in [(0, 150), (SEEDS_WITH_COPIES, 40)] {
        let first = FIRST_ONE_VOTER_SEED + SEEDS_WITH_GROWTH + kind;
        assert_kept(first..first + count, must_happen);
    }
}

#[test]
fn the_fixed_seeds_with_a_stand_in_keep_every_promise() {
    let must_happen = ["disks lost after a stand-in"];
    assert_kept(FIRST_STAND_IN_SEED..FIRST_STAND_IN_SEED + 40, must_happen);
}

#[test]
fn the_fixed_seeds_with_read_errors_keep_every_promise() {
    let must_happen = ["fault: read errors at one start"];
    assert_kept(
        FIRST_READ_ERROR_SEED..FIRST_READ_ERROR_SEED + 200,
        must_happen,
    );
}

#[test]
fn the_fixed_seeds_with_an_interrupted_swap_keep_every_promise() {
    let must_happen = [
        "disks lost after an interrupted swap",
        "voters removed in a swap",
    ];
    assert_kept(FIRST_SWAP_SEED..FIRST_SWAP_SEED + 100, must_happen);
}

#[test]
fn the_fixed_seeds_with_one_device_keep_every_promise() {
    let must_happen = ["devices thrown out", "resumes", "migrations"];
    assert_kept(
        FIRST_ONE_DEVICE_SEED..FIRST_ONE_DEVICE_SEED + 300,
        must_happen,
    );
}

#[test]
fn the_fixed_seeds_with_little_memory_and_bursts_of_timers_keep_every_promise() {
    let must_happen = [
        "requests refused: memory full",
        "bursts of timers asked for",
        "migrations",
    ];
    assert_kept(FIRST_CRAMPED_SEED..FIRST_CRAMPED_SEED + 200, must_happen);
}

#[test]
fn a_sole_voter_serves_after_damage_to_the_checkpoint_that_founds_it() {
    assert_kept(6_040_001_592..6_040_001_593, []);
}

fn assert_kept(seeds: Range<u64>, must_happen: impl IntoIterator<Item = &'static str>) {
    let (mut tally, mut failures) = (Tally::default(), Vec::new());
    let threads = std::thread::available_parallelism().map_or(2, |cores| cores.get().min(8));
    run_seeds(seeds, threads, |report| {
        tally.merge(&report.tally);
        failures.extend(
            report
                .violation
                .map(|violation| format!("./sim --seeds {} --trace: {violation}", report.seed)),
        );
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for what in must_happen {
        assert!(tally.0.get(what) > Some(&0), "no seed had any of: {what}");
    }
}

#[test]
fn clusters_recover_from_random_surges() {
    let (mut tally, mut failures) = (Tally::default(), Vec::new());
    run_seeds(FIRST_SURGE_SEED..FIRST_SURGE_SEED + 12, 2, |report| {
        tally.merge(&report.tally);
        failures.extend(report.violation.map(|it| format!("{}: {it}", report.seed)));
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(tally.0.get("calls refused in a surge") > Some(&0));
}

/// Expected to fail, as docs/known-issues.md says. About a third of these seeds do.
#[test]
#[should_panic(expected = "had outcomes later than 500 ms")]
fn outcomes_come_within_500_ms_in_random_surges() {
    for seed in FIRST_SURGE_SEED..FIRST_SURGE_SEED + 75 {
        let tally = run_seed(seed, false).tally;
        let late = tally.0.get("surges with outcomes later than 500 ms");
        assert!(late <= Some(&0), "{seed} had outcomes later than 500 ms");
    }
}

fn assert_seed_passes(seed: u64) {
    if let Some(Violation { problem, .. }) = run_seed(seed, false).violation {
        panic!("{seed}: {problem}");
    }
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "after its expiry")]
fn no_call_is_late_after_a_slow_login() {
    assert_seed_passes(541_003_008);
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "after its expiry")]
fn no_call_is_late_on_a_node_that_catches_up_with_a_slow_world() {
    assert_seed_passes(541_003_834);
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "after its expiry")]
fn no_call_is_late_by_another_nodes_leap() {
    assert_seed_passes(542_000_029);
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "after its expiry")]
fn no_call_is_late_under_a_primary_that_is_behind_its_edges() {
    assert_seed_passes(542_000_203);
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "the voters now run another world")]
fn an_edge_outlasts_a_promoted_voter_that_starts_with_its_disk_from_before() {
    assert_seed_passes(941_007_473);
}

/// Each showed a known issue until the timing changed. Those issues are open, and have tests of their own.
#[test]
fn seeds_that_once_met_a_known_issue_pass() {
    let surges = [9_000_800_106, 9_040_000_129, 9_040_000_545];
    let others = [27_040_337, 35_004_575, 3_035_002_850];
    for seed in surges.into_iter().chain(others) {
        assert_kept(seed..seed + 1, []);
    }
}

/// Expected to fail, as docs/known-issues.md says. About a third of these seeds do.
#[test]
#[should_panic(expected = "it is still slow or refuses calls")]
fn a_narrow_writer_recovers_within_4_s_of_a_surge() {
    for seed in FIRST_STEEP_SURGE_SEED..FIRST_STEEP_SURGE_SEED + 40 {
        let Some(Violation { problem, .. }) = run_seed(seed, false).violation else {
            continue;
        };
        let only_recovery_fails = problem.contains("Writer narrow, 0 clients were dropped")
            && problem.contains(", 0) before the surge");
        assert!(only_recovery_fails, "{seed} has another fault: {problem}");
        panic!("it is still slow or refuses calls in {seed}: {problem}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    run_seeds(0..60, 2, |report| {
        assert_eq!(report, run_seed(report.seed, false))
    });
}

fn sim(arguments: &[&str]) -> (Option<i32>, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_worldkeep-sim"))
        .args(arguments)
        .output()
        .unwrap();
    (
        output.status.code(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

#[test]
fn another_process_replays_it_too_even_when_tracing() {
    let digest = format!("(digest {:016x})", run_seed(3, false).digest);
    let (code, output) = sim(&["--seeds", "3..=3", "--trace"]);
    assert_eq!(code, Some(0));
    assert!(output.contains("PHASE Calm") && output.contains(&digest));
}

#[test]
fn a_bad_or_empty_range_is_not_a_pass() {
    for (seeds, problem) in [
        ("5..5", "holds no seed"),
        ("9..2", "holds no seed"),
        ("1..x", "`x` is not a seed"),
    ] {
        let (code, output) = sim(&["--seeds", seeds]);
        assert_eq!(code, Some(2));
        assert!(output.contains(problem), "{output}");
    }
}
