//! Losses that the voters let pass, and a slow catch-up. Each test is expected to fail, as docs/known-issues.md says.

use std::time::Duration;

use worldkeep_cluster::Tuning;

use crate::harness::{Cluster, FIRST_EDGE, ms};
use crate::links::{give_clients, import};
use crate::losses::{copies, restart_from};
use crate::one_voter::world_of_one;
use crate::restarts::with_old_disks;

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

/// Commits as fast as the nodes with clients allow, as a timer does that has much to catch up on.
/// Returns for how long the edge served meanwhile.
fn commit_without_a_pause(cluster: &mut Cluster, seconds: u32) -> Duration {
    let mut served = Duration::ZERO;
    for _ in 0..seconds * 200 {
        let applied = cluster.process(1).apply_progress.unwrap().index;
        if cluster.status(1).durable < applied + 8 {
            cluster.submit(1, 2_000);
        }
        cluster.run(ms(5));
        served += ms(5) * cluster.is_serving(FIRST_EDGE).into();
    }
    served
}

/// The writer waits only for nodes that serve, and this one cannot until it has caught up.
#[test]
#[should_panic(expected = "the edge stays behind")]
fn a_slow_edge_comes_back_while_the_writer_always_has_work() {
    let mut cluster = world_of_one(1, Tuning::default(), 1);
    cluster.network.narrow_nodes.insert(FIRST_EDGE, 200_000);
    give_clients(&mut cluster, &[FIRST_EDGE]);
    assert_eq!(commit_without_a_pause(&mut cluster, 10), ms(10_000));
    cluster.isolate(FIRST_EDGE);
    commit_without_a_pause(&mut cluster, 5);
    cluster.network.cuts.clear();
    let served = commit_without_a_pause(&mut cluster, 60);
    cluster.run_until(ms(120_000), "it serves in a quiet world", |cluster| {
        cluster.is_serving(FIRST_EDGE)
    });
    assert!(served >= ms(30_000), "the edge stays behind: {served:?}");
}
