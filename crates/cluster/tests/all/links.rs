//! The feed on links that are narrow, long or lossy. All times are simulated.

use std::time::Duration;

use worldkeep_cluster::{Event, Tuning};

use crate::harness::{Cluster, FIRST_EDGE, Name, ms};

const VOTERS: [Name; 3] = [1, 2, 3];

fn narrow(cluster: &mut Cluster, bytes_per_second: u32) {
    cluster.network.uplinks = VOTERS.map(|voter| (voter, bytes_per_second)).into();
}

fn import(cluster: &mut Cluster, megabytes: u32) {
    for _ in 0..5 * megabytes {
        cluster.submit(cluster.roles()[0], 200_000);
        cluster.run(ms(5));
    }
}

fn voters_sent(cluster: &Cluster) -> u64 {
    let sent = VOTERS.map(|voter| cluster.status(voter).counters.bytes_sent);
    sent.iter().sum()
}

#[track_caller]
fn catch_up(cluster: &mut Cluster, limit: Duration) -> Duration {
    cluster.run_until(limit, "the edges catch up", |cluster| {
        let end = cluster.status(cluster.roles()[0]).durable;
        (cluster.edges().iter()).all(|edge| cluster.status(*edge).released == end)
    })
}

#[test]
fn edges_that_are_behind_catch_up_at_the_speed_of_any_link() {
    for bytes_per_second in [500_000, 5_000_000, 50_000_000] {
        let mut cluster = Cluster::new(1, Tuning::default(), 8);
        cluster.run(ms(4_000));
        narrow(&mut cluster, bytes_per_second);
        let resume_at = cluster.now + ms(2_000);
        (cluster.edges().into_iter()).for_each(|edge| cluster.pause(edge, resume_at));
        import(&mut cluster, 6);
        cluster.run(resume_at.since(cluster.now));
        let before = voters_sent(&cluster);
        let needed = Duration::from_secs(4 * 6_000_000) / bytes_per_second;
        catch_up(&mut cluster, 2 * needed + ms(500));
        let sent = voters_sent(&cluster) - before;
        assert!(sent < 8 * 6_600_000, "{sent} bytes at {bytes_per_second}");
    }
}

#[test]
fn a_far_edge_joins_through_a_narrow_link_and_fills_it() {
    let mut cluster = Cluster::new(2, Tuning::default(), 0);
    import(&mut cluster, 20);
    narrow(&mut cluster, 6_250_000);
    cluster.network.separate(&VOTERS, &[FIRST_EDGE], ms(150));
    let before = voters_sent(&cluster);
    cluster.start(FIRST_EDGE);
    catch_up(&mut cluster, ms(5_500));
    assert!(voters_sent(&cluster) - before < 22_000_000);
}

#[test]
fn edges_that_join_leave_a_narrow_link_to_those_that_serve() {
    let mut cluster = Cluster::new(3, Tuning::default(), 2);
    import(&mut cluster, 20);
    cluster.settle();
    narrow(&mut cluster, 10_000_000);
    (2..4).for_each(|edge| cluster.start(FIRST_EDGE + edge));
    for _ in 0..20 {
        cluster.run(ms(50));
        let queues = VOTERS.map(|voter| cluster.network.uplink_queue(voter, cluster.now));
        assert!(queues.iter().all(|queue| *queue < ms(100)), "{queues:?}");
        assert!(cluster.round_trip(FIRST_EDGE) < ms(100));
    }
    catch_up(&mut cluster, ms(5_000));
}

fn give_clients(cluster: &mut Cluster, nodes: &[Name]) {
    (nodes.iter()).for_each(|node| cluster.inject(*node, Event::HasClients(true)));
}

/// By how many entries the primary's writer is told that it is ahead. There are 500 in a second.
fn entries_ahead(cluster: &mut Cluster) -> u64 {
    let primary = cluster.roles()[0];
    cluster.status(primary).durable - cluster.process(primary).uptake.unwrap().index
}

fn stall_apps(cluster: &mut Cluster, nodes: &[Name], duration: Duration) {
    for node in nodes {
        cluster.machine(*node).app_stalled_until = cluster.now + duration;
    }
}

#[test]
fn the_writer_hears_what_three_quarters_of_the_nodes_with_clients_have_applied() {
    let deep = Tuning {
        voter_fanout: 2,
        fanout: 2,
        ..Tuning::default()
    };
    // Nodes with clients, how many of them are slow, and whether that must hold the writer.
    for (nodes, slow, holds) in [
        (1, 1, true),
        (2, 1, false),
        (2, 2, true),
        (8, 2, false),
        (8, 3, true),
    ] {
        let mut cluster = Cluster::new(4, deep.clone(), 12);
        let edges = cluster.edges();
        give_clients(&mut cluster, &edges[..nodes]);
        cluster.run_loaded(ms(2_000));
        assert!(entries_ahead(&mut cluster) < 15);
        stall_apps(&mut cluster, &edges[..slow], ms(400));
        stall_apps(&mut cluster, &edges[nodes..], ms(400));
        cluster.run_loaded(ms(300));
        assert_eq!(
            entries_ahead(&mut cluster) > 100,
            holds,
            "{slow} of {nodes}"
        );
        assert!(cluster.status(edges[0]).lag > ms(200));
        cluster.run_loaded(ms(200));
        assert!(entries_ahead(&mut cluster) < 15);
        assert!(cluster.status(edges[0]).lag < ms(20));
    }
}

#[test]
fn voters_with_clients_are_waited_for_like_edges() {
    let mut cluster = Cluster::new(5, Tuning::default(), 0);
    give_clients(&mut cluster, &VOTERS);
    cluster.run_loaded(ms(500));
    let standbys = &cluster.roles()[1..];
    stall_apps(&mut cluster, standbys, ms(400));
    cluster.run_loaded(ms(300));
    assert!(entries_ahead(&mut cluster) > 100);
}

#[test]
fn nodes_that_are_cut_off_or_stuck_do_not_hold_the_writer() {
    let mut cluster = Cluster::new(6, Tuning::default(), 4);
    let edges = cluster.edges();
    give_clients(&mut cluster, &edges);
    cluster.run_loaded(ms(500));
    edges[..2].iter().for_each(|edge| cluster.isolate(*edge));
    cluster.run_loaded(ms(80));
    assert!(entries_ahead(&mut cluster) < 15);
    stall_apps(&mut cluster, &edges[2..], ms(5_000));
    cluster.run_loaded(ms(1_100));
    assert_eq!(entries_ahead(&mut cluster), 0);
}

#[test]
fn the_writer_hears_of_a_narrow_feed_and_of_how_far_away_the_edges_are() {
    let mut cluster = Cluster::new(7, Tuning::default(), 0);
    let edges = Vec::from_iter(FIRST_EDGE..FIRST_EDGE + 4);
    cluster.network.separate(&VOTERS, &edges, ms(80));
    edges.iter().for_each(|edge| cluster.start(*edge));
    give_clients(&mut cluster, &edges);
    cluster.run_loaded(ms(3_000));
    let primary = cluster.roles()[0];
    let round_trip = cluster.process(primary).uptake.unwrap().round_trip;
    assert!((ms(80)..ms(82)).contains(&round_trip), "{round_trip:?}");
    narrow(&mut cluster, 100_000);
    let before = cluster.status(primary).durable;
    import(&mut cluster, 1);
    for _ in 0..30 {
        cluster.run(ms(100));
        assert!(cluster.process(primary).uptake.unwrap().index < before + 4);
    }
}
