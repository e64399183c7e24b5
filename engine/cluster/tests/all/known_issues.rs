//! Losses that the voters let pass, needless waits and slow catch-ups. Each test is expected to fail, as docs/known-issues.md says.

use std::time::Duration;

use worldkeep_cluster::{Event, Tuning};

use crate::absence::{pair_and_third, send_away};
use crate::catching_up::{CHUNK_BYTES, purge};
use crate::harness::{Cluster, FIRST_EDGE, Name, ms};
use crate::links::{give_clients, import};
use crate::losses::{copies, restart_from};
use crate::restarts::with_old_disks;
use crate::returning_edges::{commit_without_a_pause, slow_edge_that_was_cut_off};

/// The referee must be as old as the disks, or it would object first.
fn assert_no_old_world_serves(mut cluster: Cluster) {
    cluster.run(ms(5_000));
    let is_served = (1..=3).any(|voter| cluster.is_serving(voter));
    assert!(!is_served, "an old world serves");
}

#[test]
#[should_panic(expected = "an old world serves")]
fn three_old_disks_lose_no_commit_without_consent() {
    let mut cluster = Cluster::new(0, Tuning::default(), 0);
    let (old_disks, old_referee) = (copies(&mut cluster, [1, 2, 3]), cluster.referee.clone());
    cluster.round_trip(1);
    assert!(cluster.referee.records() > old_referee.records());
    cluster.referee = old_referee;
    restart_from(&mut cluster, old_disks);
    assert_no_old_world_serves(cluster);
}

#[test]
#[should_panic(expected = "an old world serves")]
fn replaced_machines_that_no_successor_reaches_do_not_serve() {
    let (mut cluster, old_referee) = with_old_disks(0);
    [4, 5].into_iter().for_each(|voter| cluster.isolate(voter));
    cluster.run(ms(1_000));
    (cluster.voters, cluster.referee) = (vec![1, 2, 3], old_referee);
    (1..=3).for_each(|voter| cluster.start(voter));
    assert_no_old_world_serves(cluster);
}

/// A link whose round trip is always 100 ms needs 2.5 s.
#[test]
#[should_panic(expected = "it caught up too late")]
fn an_edge_catches_up_quickly_over_a_link_whose_delay_varies() {
    let took = Vec::from_iter((1..=6).map(catch_up_over_a_varying_link));
    let is_quick = took.iter().all(|it| *it <= ms(4_000));
    assert!(is_quick, "it caught up too late: {took:?}");
}

fn catch_up_over_a_varying_link(seed: u64) -> Duration {
    let mut cluster = Cluster::new(seed, Tuning::default(), 1);
    cluster.isolate(FIRST_EDGE);
    import(&mut cluster, 40);
    // Only an edge that has stopped serving yields to others.
    cluster.run(ms(4_000));
    cluster.network.cuts.clear();
    cluster.network.packet_loss = 0.005;
    cluster.run_until(ms(60_000), "the edge catches up", |cluster| {
        if cluster.rng.u8(..30) == 0 {
            let round_trip = ms(cluster.rng.u64(12..=132));
            (cluster.network).separate(&[1, 2, 3], &[FIRST_EDGE], round_trip);
        }
        cluster.status(FIRST_EDGE).released == cluster.status(1).durable
    })
}

/// Its threads answer `status` only once they have applied all that they were given. That is bounded
/// in bytes, and a step in the building of an index is a tiny entry with much work.
#[test]
#[should_panic(expected = "it is given its whole log at once")]
fn a_restarted_voter_replays_tiny_entries_a_part_at_a_time() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    let [primary, standby, _] = cluster.roles();
    (0..5_000).for_each(|_| _ = cluster.round_trip(primary));
    cluster.kill(standby);
    cluster.machine(standby).app_stalled_until = cluster.now + ms(10_000);
    cluster.start(standby);
    cluster.run(ms(5_000));
    let released = cluster.status(standby).released;
    assert!(released < 5_000, "it is given its whole log at once");
}

/// Waiting for the edge would hold up the voter's own players.
#[test]
#[should_panic(expected = "the edge stays behind")]
fn a_slow_edge_comes_back_while_other_nodes_players_keep_the_writer_busy() {
    let mut cluster = slow_edge_that_was_cut_off();
    give_clients(&mut cluster, &[1]);
    let served = commit_without_a_pause(&mut cluster, 60);
    assert!(served >= ms(30_000), "the edge stays behind: {served:?}");
}

/// Whether a call that is made at this node commits in that time.
pub fn commits_within(cluster: &mut Cluster, node: Name, limit: Duration) -> bool {
    let (input, deadline) = (cluster.submit(node, 10), cluster.now + limit);
    while cluster.process(node).unconfirmed.contains_key(&input) {
        if cluster.now > deadline {
            return false;
        }
        cluster.run(ms(100));
    }
    true
}

#[test]
#[should_panic(expected = "the two that are left wait")]
fn two_voters_go_on_if_the_third_is_lost_just_as_one_of_them_returns() {
    let [long_after, just_after] = [1_000, 100].map(|delay| {
        let (mut cluster, [primary, standby, _]) = pair_and_third(1);
        cluster.network.cuts.clear();
        cluster.run(ms(delay));
        cluster.cut_power(primary);
        let goes_on = commits_within(&mut cluster, standby, ms(60_000));
        cluster.start(primary);
        cluster.round_trip(standby);
        goes_on
    });
    assert!(long_after);
    assert!(just_after, "the two that are left wait");
}

/// Both of the others must sync the step that lets it back in.
#[test]
#[should_panic(expected = "two voters with room wait")]
fn a_returning_voter_is_let_back_in_though_the_primarys_disk_is_full() {
    let (mut cluster, [primary, standby, _]) = pair_and_third(1);
    cluster.machine(primary).disk.set_capacity(Some(0));
    // The log goes on until its last file is full.
    for _ in 0..400 {
        cluster.submit(standby, 250_000);
        cluster.run(ms(20));
    }
    cluster.network.cuts.clear();
    cluster.run(ms(5_000));
    let goes_on = commits_within(&mut cluster, standby, ms(60_000));
    cluster.machine(primary).disk.set_capacity(None);
    cluster.run(ms(5_000));
    cluster.round_trip(standby);
    assert!(goes_on, "two voters with room wait");
}

/// The primary raises a limit that a dead voter has lowered only as far as it has heard from that voter.
#[test]
#[should_panic(expected = "the limit stays lowered")]
fn a_restarted_primary_knows_the_usual_memory_limit_of_a_voter_that_is_gone() {
    const LIMIT: u64 = 1 << 30;
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    let [primary, standby, gone] = cluster.roles();
    let is_known = |cluster: &Cluster| {
        let statuses = [primary, standby].map(|it| cluster.status(it).voters);
        (statuses.iter().flatten()).any(|it| it.world_bytes_max_when_back == Some(LIMIT))
    };
    cluster.inject(gone, Event::WorldBytesMax(LIMIT));
    cluster.run(ms(2_000));
    send_away(&mut cluster, gone);
    assert!(is_known(&cluster));
    for voter in [primary, standby] {
        cluster.kill(voter);
        cluster.start(voter);
        cluster.round_trip(voter);
    }
    cluster.run(ms(10_000));
    assert!(is_known(&cluster), "the limit stays lowered");
}

/// The most that a voter's disk holds, as a share of the three checkpoints and eight intervals of log
/// that operators plan for. The voters' background work gets only 10 ms in every 700.
fn share_of_planned_disk(has_slow_edge: bool) -> f64 {
    const INTERVAL_BYTES: u64 = 2 << 20;
    const CHUNKS: u32 = 6;
    let tuning = Tuning {
        checkpoint_log_bytes: INTERVAL_BYTES,
        ..Tuning::default()
    };
    let mut cluster = Cluster::new(1, tuning, 0);
    purge(&mut cluster, CHUNKS);
    if has_slow_edge {
        cluster.network.narrow_nodes.insert(FIRST_EDGE, 400_000);
        cluster.start(FIRST_EDGE);
    }
    let mut most = 0;
    for step in 0..500 {
        cluster.submit(cluster.roles()[0], 100_000);
        cluster.run(ms(20));
        for voter in 1..=3 {
            if step % 35 == 0 {
                cluster.machine(voter).background_stalled_until = cluster.now + ms(690);
            }
            most = most.max(cluster.machine(voter).disk.used_bytes());
        }
    }
    most as f64 / (u64::from(3 * CHUNKS * CHUNK_BYTES) + 8 * INTERVAL_BYTES) as f64
}

#[test]
#[should_panic(expected = "the disk passes its plan")]
fn a_starved_voter_keeps_to_its_planned_disk_beside_a_slow_edge() {
    let [alone, beside_edge] = [false, true].map(share_of_planned_disk);
    assert!(alone <= 1.0, "{alone}");
    assert!(
        beside_edge <= 1.0,
        "the disk passes its plan: {beside_edge}"
    );
}
