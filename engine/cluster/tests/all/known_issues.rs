//! Losses that the voters let pass, and a slow catch-up. Each test is expected to fail, as docs/known-issues.md says.

use worldkeep_cluster::Tuning;

use crate::harness::{Cluster, FIRST_EDGE, ms};
use crate::links::import;
use crate::losses::{copies, restart_from};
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
    let mut cluster = Cluster::new(1, Tuning::default(), 1);
    cluster.isolate(FIRST_EDGE);
    import(&mut cluster, 40);
    // Only an edge that has stopped serving yields to others.
    cluster.run(ms(4_000));
    cluster.network.cuts.clear();
    cluster.network.packet_loss = 0.005;
    let took = cluster.run_until(ms(60_000), "the edge catches up", |cluster| {
        if cluster.rng.u8(..30) == 0 {
            let round_trip = ms(cluster.rng.u64(12..=132));
            (cluster.network).separate(&[1, 2, 3], &[FIRST_EDGE], round_trip);
        }
        cluster.status(FIRST_EDGE).released == cluster.status(1).durable
    });
    assert!(took <= ms(4_000), "it caught up too late: {took:?}");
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
