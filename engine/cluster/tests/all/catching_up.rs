//! A node that is behind catches up while narrow links, slow disks and hung reads last.

use std::time::Duration;

use worldkeep_cluster::{Command, Role, Tuning};
use worldkeep_log::{Disk, MemoryDisk};

use crate::harness::{Cluster, FIRST_EDGE, Name, ms, tiny};

const FOR_GOOD: Duration = Duration::from_secs(3_600);
pub const CHUNK_BYTES: u32 = 256 << 10;

fn restart_empty(cluster: &mut Cluster, voter: Name) {
    cluster.kill(voter);
    cluster.machine(voter).disk = MemoryDisk::default();
    cluster.start(voter);
}

/// Has every voter take a checkpoint with so many large chunks, and prune its log.
pub fn purge(cluster: &mut Cluster, chunks: u32) {
    cluster.settle();
    for voter in 1..=3 {
        cluster.process(voter).app.ballast_chunks = chunks as usize;
        cluster.command(voter, Command::Purge).unwrap();
    }
}

fn hang_reads(cluster: &mut Cluster, voter: Name) {
    cluster.machine(voter).chunks_stalled_until = cluster.now + FOR_GOOD;
}

#[track_caller]
fn await_serving(cluster: &mut Cluster, node: Name, limit: Duration) {
    cluster.run_until(limit, "the node serves", |cluster| cluster.is_serving(node));
}

fn received(cluster: &Cluster, node: Name) -> u64 {
    cluster.status(node).counters.bytes_received
}

#[test]
fn a_log_crosses_a_narrow_link_about_once() {
    const LOG_BYTES: u32 = 4_000_000;
    for (bytes_per_second, delay) in [(100_000, 0), (600_000, 130), (2_000_000, 0)] {
        let mut cluster = Cluster::new(1, Tuning::default(), 0);
        let [primary, _, behind] = cluster.roles();
        cluster.submit(primary, LOG_BYTES);
        cluster.settle();
        (cluster.network.narrow_nodes).insert(behind, bytes_per_second);
        (cluster.network).separate(&[behind], &[1, 2, 3], ms(2 * delay));
        restart_empty(&mut cluster, behind);
        let ideal = Duration::from_secs(LOG_BYTES.into()) / bytes_per_second;
        await_serving(&mut cluster, behind, ideal * 5 / 4 + ms(6_000));
        assert!(received(&cluster, behind) < u64::from(LOG_BYTES) * 5 / 4);
    }
}

#[test]
fn a_voter_catches_up_over_a_narrow_link_while_the_log_grows_and_is_pruned() {
    let tuning = Tuning {
        checkpoint_log_bytes: 2 << 20,
        ..Tuning::default()
    };
    let mut cluster = Cluster::new(2, tuning, 0);
    let [primary, _, behind] = cluster.roles();
    purge(&mut cluster, 8);
    cluster.submit(primary, 1_500_000);
    cluster.settle();
    cluster.network.narrow_nodes.insert(behind, 200_000);
    restart_empty(&mut cluster, behind);
    for _ in 0..900 {
        cluster.submit(primary, 10_000);
        cluster.run(ms(100));
    }
    assert!(cluster.is_serving(behind));
}

#[test]
fn a_checkpoint_does_not_start_over_when_its_source_stalls() {
    const CHUNKS: u32 = 40;
    for node in [3, FIRST_EDGE] {
        let mut cluster = Cluster::new(3, Tuning::default(), 0);
        purge(&mut cluster, CHUNKS);
        cluster.network.narrow_nodes.insert(node, 1_000_000);
        match node {
            FIRST_EDGE => cluster.start(node),
            _ => restart_empty(&mut cluster, node),
        }
        cluster.run(ms(6_000));
        for voter in (1..=3).filter(|voter| *voter != node) {
            cluster.machine(voter).chunks_stalled_until = cluster.now + ms(5_000);
        }
        await_serving(&mut cluster, node, ms(14_000));
        assert!(received(&cluster, node) < u64::from(CHUNKS * CHUNK_BYTES) * 5 / 4);
    }
}

#[test]
fn a_checkpoint_comes_from_another_voter_soon_after_its_source_has_gone() {
    let mut cluster = Cluster::new(3, Tuning::default(), 0);
    purge(&mut cluster, 40);
    cluster.network.narrow_nodes.insert(FIRST_EDGE, 500_000);
    cluster.start(FIRST_EDGE);
    cluster.run(ms(15_000));
    let waiting_for = cluster.status(FIRST_EDGE).waiting_for.unwrap();
    let source = (1..=3).find(|voter| waiting_for.contains(&format!("voter {voter}")));
    cluster.cut_power(source.unwrap());
    cluster.network.narrow_nodes.clear();
    await_serving(&mut cluster, FIRST_EDGE, ms(5_000));
}

#[test]
fn edges_that_share_a_narrow_link_keep_their_places() {
    const CHUNKS: u32 = 12;
    let mut cluster = Cluster::new(4, Tuning::default(), 0);
    purge(&mut cluster, CHUNKS);
    let edges = FIRST_EDGE..FIRST_EDGE + 20;
    for edge in edges.clone() {
        cluster.network.narrow_nodes.insert(edge, 100_000);
        cluster.start(edge);
        cluster.run(ms(130));
    }
    for edge in edges {
        await_serving(&mut cluster, edge, ms(120_000));
        assert!(received(&cluster, edge) < u64::from(CHUNKS * CHUNK_BYTES) * 3 / 2);
    }
}

#[test]
fn nodes_catch_up_from_disks_that_are_all_slower_than_a_hang() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let [_, _, behind] = cluster.roles();
        purge(&mut cluster, 0);
        (1..=3).for_each(|voter| cluster.machine(voter).disk_latency = ms(4_500));
        restart_empty(&mut cluster, behind);
        cluster.start(FIRST_EDGE);
        await_serving(&mut cluster, behind, ms(300_000));
        await_serving(&mut cluster, FIRST_EDGE, ms(60_000));
    }
}

#[test]
fn a_restarted_voter_turns_from_a_source_whose_disk_hangs() {
    for needs_checkpoint in [false, true] {
        for turn in 0..2 {
            let tuning = Tuning {
                checkpoint_log_bytes: 1 << 20,
                ..tiny()
            };
            let mut cluster = Cluster::new(5, tuning, 0);
            let mut roles = cluster.roles();
            roles[..2].rotate_left(turn);
            let [healthy, hung, behind] = roles;
            cluster.kill(behind);
            if needs_checkpoint {
                cluster.machine(behind).disk = MemoryDisk::default();
            }
            cluster.submit(healthy, 100_000);
            cluster.run(ms(1_000));
            cluster.machine(hung).disk_stalled_until = cluster.now + FOR_GOOD;
            cluster.start(behind);
            await_serving(&mut cluster, behind, ms(10_000));
            cluster.round_trip(healthy);
        }
    }
}

#[test]
fn a_primary_that_cannot_read_the_checkpoint_for_a_standby_hands_over() {
    let mut cluster = Cluster::new(6, tiny(), 0);
    let [primary, standby, behind] = cluster.roles();
    cluster.isolate(behind);
    for _ in 0..5 {
        cluster.submit(primary, 40_000);
        cluster.run(ms(1_000));
    }
    hang_reads(&mut cluster, primary);
    cluster.network.cuts.clear();
    await_serving(&mut cluster, behind, ms(5_000));
    assert_eq!(cluster.leader(), Some(standby));
}

#[test]
fn a_primary_whose_scrub_hangs_hands_over_though_no_peer_needs_a_chunk() {
    let mut cluster = Cluster::new(6, tiny(), 0);
    let [primary, standby, _] = cluster.roles();
    cluster.machine(primary).background_stalled_until = cluster.now + ms(600_000);
    cluster.run(ms(25_000));
    assert_eq!(cluster.leader(), Some(primary));
    cluster.run(ms(10_000));
    cluster.round_trip(standby);
    assert_ne!(cluster.leader(), Some(primary));
}

#[test]
fn a_primary_whose_reads_all_fail_hands_over_for_a_standby_that_needs_them() {
    // The standby needs a checkpoint, or entries that are only on the disk.
    for checkpoint_log_bytes in [32 << 10, 1 << 20] {
        let tuning = Tuning {
            checkpoint_log_bytes,
            ..tiny()
        };
        let mut cluster = Cluster::new(6, tuning, 0);
        let [primary, standby, behind] = cluster.roles();
        cluster.isolate(behind);
        for _ in 0..5 {
            cluster.submit(primary, 40_000);
            cluster.run(ms(1_000));
        }
        cluster.machine(primary).disk.fail_reads();
        // It stops if it comes to need an entry from its disk itself.
        cluster.machine(primary).may_stop = true;
        cluster.network.cuts.clear();
        await_serving(&mut cluster, behind, ms(5_000));
        let terms = cluster.referee.terms_led();
        cluster.run_loaded(ms(5_000));
        assert_eq!(cluster.leader(), Some(standby));
        assert_eq!(cluster.referee.terms_led(), terms);
    }
}

#[test]
fn a_winner_that_is_still_loading_its_checkpoint_hands_over() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        purge(&mut cluster, 8);
        let [primary, loading, behind] = cluster.roles();
        cluster.kill(loading);
        cluster.machine(loading).app_stalled_until = cluster.now + FOR_GOOD;
        cluster.start(loading);
        cluster.run(ms(500));
        let waits_for = cluster.status(loading).waiting_for;
        assert_eq!(waits_for.unwrap(), "a checkpoint to load");

        // Only the voter that loads has the log with which to win.
        cluster.isolate(behind);
        cluster.round_trip(primary);
        cluster.run(ms(seed * 500));
        cluster.kill(primary);
        cluster.network.cuts.clear();
        cluster.run_until(ms(2_000), "a primary", |cluster| cluster.leader().is_some());
        assert!(cluster.round_trip(behind) < ms(1_000));
    }
}

#[test]
fn a_new_edge_turns_from_the_nearest_voter_if_no_chunk_comes_from_there() {
    for is_hung in [true, false] {
        let mut cluster = Cluster::new(7, tiny(), 0);
        let [primary, far, near] = cluster.roles();
        (cluster.network).separate(&[FIRST_EDGE], &[primary, far], ms(10));
        if is_hung {
            hang_reads(&mut cluster, near);
        } else {
            cluster.network.bulk_cuts.insert((near, FIRST_EDGE));
        }
        cluster.start(FIRST_EDGE);
        cluster.run_until(ms(4_000), "an image", |cluster| {
            cluster.process(FIRST_EDGE).app.committed.is_some()
        });
    }
}

#[test]
fn a_stranded_entry_of_an_abandoned_term_does_not_undo_the_copy() {
    let tuning = Tuning {
        checkpoint_log_bytes: 1 << 20,
        ..tiny()
    };
    let mut cluster = Cluster::new(8, tuning, 0);
    let [primary, one, other] = cluster.roles();
    for _ in 0..10 {
        cluster.round_trip(primary);
    }
    cluster.network.delay = ms(5);
    cluster.run(ms(100));
    let shared = cluster.status(primary).log_end;
    cluster.isolate(primary);
    cluster.submit(primary, 6_000);
    let has_won = |cluster: &Cluster, voter| cluster.status(voter).role == Role::Primary;
    // The last vote is on its way when the candidates lose each other.
    let has_voted = |cluster: &Cluster, voter| {
        let status = cluster.status(voter);
        status.term > shared.term && status.role == Role::Standby
    };
    cluster.run_until(ms(2_000), "a vote", |cluster| {
        has_voted(cluster, one) || has_voted(cluster, other)
    });
    let (winner, loser) = match has_voted(&cluster, one) {
        true => (other, one),
        false => (one, other),
    };
    cluster.network.cuts.insert((winner, loser));
    cluster.run(ms(20));
    assert!(has_won(&cluster, winner) && cluster.status(loser).log_end == shared);
    cluster.kill(winner);
    cluster.network.cuts.clear();
    cluster.run(ms(2_000));
    cluster.settle();

    let disk = &cluster.machine(winner).disk;
    let is_early = |index| index + 5 == shared.index;
    let flip = |seed| disk.flip_bit_in_entry(seed, is_early);
    (0..8 * disk.list().unwrap().len() as u64)
        .find_map(flip)
        .unwrap();
    cluster.start(winner);
    await_serving(&mut cluster, winner, ms(3_000));
    cluster.settle();
}

#[test]
fn nothing_is_asked_for_again_in_the_gaps_of_a_message() {
    const BYTES: u32 = 8 * CHUNK_BYTES;
    for is_edge in [true, false] {
        let mut cluster = Cluster::new(1, Tuning::default(), 0);
        let [primary, _, voter] = cluster.roles();
        let node = if is_edge { FIRST_EDGE } else { voter };
        if is_edge {
            purge(&mut cluster, 8);
        } else {
            cluster.submit(primary, BYTES);
            cluster.settle();
        }
        cluster.network.narrow_nodes.insert(node, 50_000);
        cluster.network.part_gap = ms(700);
        match is_edge {
            true => cluster.start(node),
            false => restart_empty(&mut cluster, node),
        }
        await_serving(&mut cluster, node, ms(55_000));
        assert!(received(&cluster, node) < u64::from(BYTES) * 5 / 4);
    }
}

#[test]
fn an_edge_that_is_slower_than_the_log_does_not_stop_its_pruning() {
    let tuning = Tuning {
        checkpoint_log_bytes: 1 << 20,
        ..Tuning::default()
    };
    let mut cluster = Cluster::new(1, tuning, 0);
    purge(&mut cluster, 8);
    cluster.network.narrow_nodes.insert(FIRST_EDGE, 400_000);
    cluster.start(FIRST_EDGE);
    for _ in 0..160 {
        cluster.submit(cluster.roles()[0], 250_000);
        cluster.run(ms(20));
        for voter in 1..=3 {
            let names = cluster.machine(voter).disk.list().unwrap();
            let checkpoints = names.iter().filter(|name| name.starts_with("checkpoint"));
            assert!(checkpoints.count() <= 3, "{names:?}");
        }
    }
}

/// The sizes and the limit are the simulator's. The voter copies all of the log, and only then reads it back.
#[test]
fn a_voter_whose_reads_are_slow_applies_a_long_log_within_20_s() {
    let tuning = Tuning {
        entry_bytes_max: 64,
        tail_bytes: 1 << 10,
        window_bytes: 256,
        ..Tuning::default()
    };
    let mut cluster = Cluster::new(1, tuning, 0);
    let [primary, _, behind] = cluster.roles();
    while cluster.status(primary).log_end.index < 2_800 {
        cluster.round_trip(primary);
    }
    (1..=3).for_each(|voter| cluster.machine(voter).disk_latency = ms(13));
    restart_empty(&mut cluster, behind);
    let began = cluster.now;
    await_serving(&mut cluster, behind, ms(120_000));
    let took = cluster.now.since(began);
    assert!(took <= ms(20_000), "it served too late: {took:?}");
}
