//! What a standby that is short of CPU, or behind a narrow link, keeps for later. Times are simulated.

use worldkeep_cluster::{Role, Tuning};

use crate::harness::{Cluster, FIRST_EDGE, Name, ms, tiny};
use crate::links::give_clients;
use crate::spare::with_spare;

#[test]
fn a_node_that_applies_nothing_stops_taking_entries_and_catches_up_later() {
    for role in [Role::Standby, Role::Spare] {
        let mut cluster = with_spare(1, tiny());
        let [primary, standby, _] = cluster.roles();
        let slow = if role == Role::Spare { 4 } else { standby };
        let capacity = 12 * tiny().checkpoint_log_bytes;
        cluster.machine(slow).disk.set_capacity(Some(capacity));
        cluster.machine(slow).app_stalled_until = cluster.now + ms(26_000);
        for _ in 0..500 {
            cluster.submit(primary, 1_000);
            cluster.run(ms(50));
        }
        assert!(!cluster.status(slow).disk_low, "{role:?}");
        cluster.settle();
    }
}

#[test]
fn a_checkpoint_keeps_pace_with_the_log_on_a_standby_that_is_always_behind() {
    let tuning = Tuning {
        checkpoint_log_bytes: 1 << 20,
        window_bytes: 2 << 20,
        ..Tuning::default()
    };
    let mut cluster = Cluster::new(1, tuning, 0);
    let [primary, slow, _] = cluster.roles();
    cluster.process(slow).app.ballast_chunks = 24;
    // Each turn answers all that was asked of committed state before it.
    for _ in 0..16 {
        cluster.machine(slow).app_stalled_until = cluster.now + ms(101);
        for _ in 0..100 {
            cluster.submit(primary, 20_000);
            cluster.run(ms(1));
        }
    }
    assert!(cluster.status(slow).checkpoint.unwrap().index > 1);
}

/// Its images begin with seven chunks of about 100 bytes.
#[test]
fn a_tiny_chunk_does_not_make_a_checkpoint_ask_for_thousands() {
    let tuning = Tuning {
        checkpoint_log_bytes: 1 << 20,
        ..Tuning::default()
    };
    let mut cluster = Cluster::new(1, tuning, 0);
    let [primary, slow, _] = cluster.roles();
    for _ in 0..8 {
        cluster.machine(slow).app_stalled_until = cluster.now + ms(101);
        for _ in 0..100 {
            cluster.submit(primary, 20_000);
            cluster.run(ms(1));
        }
    }
    let pulls = cluster.process(slow).app.pulls_max;
    assert!((8..=8 + 64).contains(&pulls), "{pulls} chunks");
}

#[test]
fn a_standby_behind_a_narrow_link_takes_no_more_of_an_edges_calls_than_it_can_pass_on() {
    let mut cluster = Cluster::new(1, Tuning::default(), 1);
    give_clients(&mut cluster, &[FIRST_EDGE]);
    cluster.run(ms(3_000));
    let standby = cluster.source(FIRST_EDGE).unwrap();
    cluster.network.narrow_upward.insert(standby, 1_000_000);
    for _ in 0..1_000 {
        cluster.submit_repeats(FIRST_EDGE, 20_000);
        cluster.run(ms(5));
    }
    let waited = cluster.round_trip(standby);
    assert!(waited < ms(5_000), "{waited:?}");
    cluster.network.narrow_upward.clear();
    cluster.settle();
}

/// Adds about this many intervals between checkpoints to the log.
fn log_intervals(cluster: &mut Cluster, primary: Name, intervals: u64) {
    for _ in 0..intervals * tiny().checkpoint_log_bytes / 1_000 {
        cluster.submit(primary, 1_000);
        cluster.run(ms(50));
    }
}

fn limit_disk(cluster: &mut Cluster, node: Name) -> u64 {
    let capacity = 14 * tiny().checkpoint_log_bytes;
    cluster.machine(node).disk.set_capacity(Some(capacity));
    capacity
}

#[track_caller]
fn assert_keeps_room(cluster: &mut Cluster, primary: Name, node: Name) {
    let capacity = limit_disk(cluster, node);
    for _ in 0..30 {
        log_intervals(cluster, primary, 1);
        let free = capacity - cluster.machine(node).disk.used_bytes();
        assert!(free > 2 * tiny().checkpoint_log_bytes, "{free} are free");
    }
}

#[test]
fn a_node_whose_checkpoints_hang_keeps_room_for_the_next() {
    for role in [Role::Standby, Role::Spare, Role::Primary] {
        let mut cluster = with_spare(1, tiny());
        let [primary, standby, other] = cluster.roles();
        let slow = match role {
            Role::Spare => 4,
            Role::Primary => primary,
            _ => standby,
        };
        limit_disk(&mut cluster, slow);
        cluster.run(ms(2_000));
        cluster.machine(slow).background_stalled_until = cluster.now + ms(50_000);
        assert_keeps_room(&mut cluster, other, slow);
        cluster.settle();
    }
}

/// Each turn of its disk takes a window of new entries, and reads back only a few old ones.
#[test]
fn a_standby_that_reads_its_log_back_slowly_keeps_room_for_a_checkpoint() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    let [primary, slow, _] = cluster.roles();
    cluster.machine(slow).app_stalled_until = cluster.now + ms(2_000);
    cluster.machine(slow).disk_latency = ms(150);
    assert_keeps_room(&mut cluster, primary, slow);
    cluster.machine(slow).disk_latency = ms(1);
    cluster.settle();
}

/// Leaves these nodes ten intervals of log to apply, and not a byte of room.
fn fill_with_log(cluster: &mut Cluster, primary: Name, nodes: &[Name]) {
    for node in nodes {
        cluster.machine(*node).app_stalled_until = cluster.now + ms(22_000);
    }
    log_intervals(cluster, primary, 10);
    for node in nodes {
        let disk = &cluster.machine(*node).disk;
        disk.set_capacity(Some(disk.used_bytes()));
    }
    log_intervals(cluster, primary, 3);
}

#[test]
#[should_panic(expected = "all nodes serve")]
fn a_node_whose_own_log_has_filled_its_disk_comes_back() {
    for (is_spare, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = match is_spare {
            true => with_spare(1, tiny()),
            false => Cluster::new(1, tiny(), 0),
        };
        let [primary, standby, other] = cluster.roles();
        let full = if is_spare { 4 } else { standby };
        fill_with_log(&mut cluster, primary, &[full]);
        if restarts {
            cluster.kill(full);
            cluster.machine(full).app_stalled_until = cluster.now;
            cluster.start(full);
        }
        cluster.run(ms(20_000));
        cluster.settle();
        assert!(!cluster.status(full).disk_low);
        cluster.cut_power(full);
        cluster.start(full);
        cluster.settle();
        assert_eq!(cluster.status(full).counters.damage_found, 0);
        cluster.kill(other);
        cluster.round_trip(primary);
    }
}

#[test]
#[should_panic(expected = "all nodes serve")]
fn a_standby_comes_back_though_one_segment_has_filled_its_disk() {
    for (seed, restarts) in (0..6).zip([false, true].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let [primary, full, _] = cluster.roles();
        cluster.machine(full).background_stalled_until = cluster.now + ms(17_000);
        log_intervals(&mut cluster, primary, 10);
        let disk = &cluster.machine(full).disk;
        disk.set_capacity(Some(disk.used_bytes()));
        cluster.isolate(full);
        if restarts {
            cluster.kill(full);
            cluster.start(full);
        }
        log_intervals(&mut cluster, primary, 3);
        cluster.network.cuts.clear();
        cluster.run(ms(20_000));
        cluster.settle();
        assert!(!cluster.status(full).disk_low);
        cluster.cut_power(full);
        cluster.start(full);
        cluster.settle();
        assert_eq!(cluster.status(full).counters.damage_found, 0);
    }
}

#[test]
fn a_disk_that_is_full_for_some_seconds_loses_no_log() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    let [primary, full, _] = cluster.roles();
    fill_with_log(&mut cluster, primary, &[full]);
    let used = cluster.machine(full).disk.used_bytes();
    cluster.run(ms(10_000));
    assert_eq!(cluster.machine(full).disk.used_bytes(), used);
}

#[test]
fn a_full_standby_keeps_its_copy_of_the_world() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    let [primary, full, _] = cluster.roles();
    fill_with_log(&mut cluster, primary, &[full]);
    // Another program takes whatever is freed.
    for _ in 0..60_000 {
        cluster.run(ms(1));
        let disk = &cluster.machine(full).disk;
        disk.set_capacity(Some(disk.used_bytes()));
    }
    cluster.cut_power(full);
    cluster.machine(full).disk.set_capacity(None);
    cluster.start(full);
    assert!(cluster.status(full).checkpoint.is_some());
    assert_eq!(cluster.status(full).counters.damage_found, 0);
    cluster.settle();
}

#[test]
fn a_full_standby_keeps_log_that_only_one_other_voters_checkpoint_covers() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    let [primary, first, second] = cluster.roles();
    fill_with_log(&mut cluster, primary, &[first, second]);
    cluster.run(ms(30_000));
    for voter in [first, second] {
        cluster.cut_power(voter);
        cluster.machine(voter).disk.set_capacity(None);
        cluster.start(voter);
        assert_eq!(cluster.status(voter).counters.damage_found, 0);
        assert_eq!(cluster.status(voter).checkpoint.unwrap().index, 1);
    }
    cluster.settle();
}
