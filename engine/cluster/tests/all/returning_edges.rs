//! An edge that has lost its clients, and catches up with a writer that always has work. All times are simulated.

use std::time::Duration;

use worldkeep_cluster::{Event, Tuning};

use crate::harness::{Cluster, FIRST_EDGE, ms};
use crate::links::give_clients;
use crate::one_voter::world_of_one;

/// Commits as fast as the nodes with clients allow, as a timer does that has much to catch up on.
/// Returns for how long the edge served meanwhile.
pub fn commit_without_a_pause(cluster: &mut Cluster, seconds: u32) -> Duration {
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

pub fn slow_edge_that_was_cut_off() -> Cluster {
    let mut cluster = world_of_one(1, Tuning::default(), 1);
    cluster.network.narrow_nodes.insert(FIRST_EDGE, 200_000);
    give_clients(&mut cluster, &[FIRST_EDGE]);
    assert_eq!(commit_without_a_pause(&mut cluster, 10), ms(10_000));
    cluster.isolate(FIRST_EDGE);
    commit_without_a_pause(&mut cluster, 5);
    cluster.network.cuts.clear();
    cluster
}

#[test]
fn a_slow_edge_comes_back_while_the_writer_always_has_work() {
    let mut cluster = slow_edge_that_was_cut_off();
    let served = commit_without_a_pause(&mut cluster, 60);
    cluster.run_until(ms(120_000), "it serves in a quiet world", |cluster| {
        cluster.is_serving(FIRST_EDGE)
    });
    assert!(served >= ms(30_000), "the edge stays behind: {served:?}");
}

/// The writer makes 200 entries a second by itself, and the edge takes about 100.
#[test]
fn a_returning_edge_slows_the_writer_only_while_no_node_has_clients_and_renews_no_lease() {
    let mut cluster = slow_edge_that_was_cut_off();
    cluster.inject(FIRST_EDGE, Event::Lease(None));
    let commits_in_two_seconds = |cluster: &mut Cluster| {
        commit_without_a_pause(cluster, 1);
        let before = cluster.status(1).durable;
        assert_eq!(commit_without_a_pause(cluster, 2), Duration::ZERO);
        cluster.status(1).durable - before
    };
    let heard_at = cluster.process(1).heard_at.clone();
    let paced = commits_in_two_seconds(&mut cluster);
    assert!((60..140).contains(&paced), "{paced}");
    assert_eq!(cluster.process(1).heard_at, heard_at);
    give_clients(&mut cluster, &[1]);
    let free = commits_in_two_seconds(&mut cluster);
    assert!(free > 380, "{free}");
}
