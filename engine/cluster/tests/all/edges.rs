//! Edges, and the tree that feeds them. All times are simulated.

use worldkeep_cluster::{Event, Peer, Tuning};

use crate::harness::{Cluster, FIRST_EDGE, Name, ms, tiny};

/// How many hops the feed takes from a voter to this edge.
pub fn depth(cluster: &Cluster, edge: Name) -> usize {
    let above = |name: &Name| cluster.source(*name).filter(|source| *source >= FIRST_EDGE);
    std::iter::successors(Some(edge), above).take(100).count()
}

fn assert_tidy_tree(cluster: &Cluster, depth_max: usize) {
    let tuning = Tuning::default();
    let fanout = |name| match cluster.edges().contains(name) {
        true => tuning.fanout,
        false => tuning.voter_fanout,
    };
    assert_eq!(
        cluster.status(cluster.roles()[0]).children,
        0,
        "the primary feeds nobody"
    );
    assert!(
        cluster
            .up()
            .iter()
            .all(|name| cluster.status(*name).children <= fanout(name))
    );
    let deepest = cluster
        .edges()
        .iter()
        .map(|edge| depth(cluster, *edge))
        .max()
        .unwrap();
    assert!(deepest <= depth_max, "an edge is {deepest} hops down");
}

#[test]
fn a_late_edge_starts_from_a_checkpoint() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    cluster.run_loaded(ms(3_000));
    cluster.start(FIRST_EDGE);
    cluster.run_loaded(ms(300));
    assert!(cluster.is_serving(FIRST_EDGE));
    cluster.settle();
    let replayed = cluster.process(FIRST_EDGE).released_bytes;
    assert!(replayed < cluster.process(1).released_bytes / 2);
}

#[test]
fn edges_arrange_themselves_into_a_shallow_tree_and_mend_it() {
    let mut cluster = Cluster::new(2, Tuning::default(), 120);
    cluster.run_loaded(ms(2_000));
    assert_tidy_tree(&cluster, 3);
    for round in 0..9 {
        let relays = cluster
            .up()
            .into_iter()
            .filter(|name| cluster.status(*name).children > 0);
        let victims: Vec<_> = relays
            .filter(|name| (*name < FIRST_EDGE) == (round % 3 == 0))
            .collect();
        let victim = cluster.rng.choice(victims).unwrap();
        cluster.cut_power(victim);
        cluster.run_loaded(ms(500));
        cluster.start(victim);
        cluster.run_loaded(ms(1_500));
    }
    cluster.settle();
    assert_tidy_tree(&cluster, 4);
    let restored_again = cluster
        .edges()
        .into_iter()
        .filter(|edge| cluster.status(*edge).counters.restores > 1);
    assert_eq!(restored_again.count(), 0);
}

#[test]
fn edges_that_were_sent_down_the_tree_return_once_a_standby_has_room() {
    for seed in 0..4 {
        let tuning = Tuning {
            voter_fanout: 5,
            ..Tuning::default()
        };
        let mut cluster = Cluster::new(seed, tuning, 10);
        let below_relays = |cluster: &Cluster| {
            let edges = cluster.edges().into_iter();
            edges.filter(|edge| depth(cluster, *edge) > 1).count()
        };
        cluster.run(ms(500));
        let standby = cluster.roles()[1];
        cluster.cut_power(standby);
        cluster.run(ms(4_000));
        assert!(below_relays(&cluster) > 0, "seed {seed}");
        cluster.start(standby);
        for _ in 0..150 {
            cluster.run_loaded(ms(100));
            assert!(cluster.edges().iter().all(|edge| cluster.is_serving(*edge)));
        }
        assert_eq!(below_relays(&cluster), 0, "seed {seed}");
        cluster.settle();
    }
}

/// The log takes 1 MB/s, so each standby's twelve edges would take three times its budget.
#[test]
fn a_standby_whose_network_is_full_feeds_fewer_edges_until_the_load_ends() {
    for (uplink, most_fed) in [(8_000_000, 4), (u32::MAX, 12)] {
        let tuning = Tuning {
            feed_bytes_per_second: 4_000_000,
            ..Tuning::default()
        };
        let mut cluster = Cluster::new(5, tuning, 24);
        cluster.run(ms(4_000));
        let [primary, standbys @ ..] = cluster.roles();
        cluster.network.uplinks = standbys.map(|it| (it, uplink)).into();
        for _ in 0..800 {
            cluster.submit(primary, 5_000);
            cluster.run(ms(5));
        }
        let fed = standbys.map(|it| cluster.status(it).children);
        assert_eq!(fed, [most_fed; 2]);
        for edge in cluster.edges() {
            assert!(cluster.round_trip(edge) < ms(30));
        }
        cluster.run(ms(30_000));
        assert_tidy_tree(&cluster, 1);
    }
}

#[test]
fn edges_keep_serving_through_the_loss_of_any_node() {
    for seed in 0..24 {
        let mut cluster = Cluster::new(
            seed,
            Tuning {
                voter_fanout: 2,
                fanout: 2,
                ..Tuning::default()
            },
            14,
        );
        cluster.run_loaded(ms(1_000));
        let deepest = cluster
            .edges()
            .into_iter()
            .max_by_key(|edge| depth(&cluster, *edge))
            .unwrap();
        let path: Vec<_> =
            std::iter::successors(cluster.source(deepest), |name| cluster.source(*name))
                .chain([cluster.roles()[0]])
                .collect();
        cluster.cut_power(path[seed as usize % path.len()]);
        assert!(cluster.round_trip(deepest) < ms(500), "seed {seed}");
        for _ in 0..40 {
            cluster.run_loaded(ms(100));
            assert!(cluster.edges().iter().all(|edge| cluster.is_serving(*edge)));
        }
    }
}

#[test]
fn an_edge_that_is_cut_off_stops_serving_and_comes_back() {
    let mut cluster = Cluster::new(3, tiny(), 6);
    cluster.run(ms(1_000));
    let relay = cluster
        .edges()
        .into_iter()
        .find(|edge| cluster.status(*edge).children > 0)
        .unwrap();
    cluster.isolate(relay);
    cluster.run_loaded(ms(4_000));
    assert!(
        cluster
            .edges()
            .iter()
            .all(|edge| cluster.is_serving(*edge) == (*edge != relay))
    );
    cluster.network.cuts.clear();
    cluster.settle();
}

#[test]
fn edges_that_cannot_reach_each_other_stay_with_the_voters() {
    let mut cluster = Cluster::new(4, tiny(), 0);
    let edges = FIRST_EDGE..FIRST_EDGE + 9;
    cluster.network.cuts.extend(
        edges
            .clone()
            .flat_map(|from| edges.clone().map(move |to| (from, to))),
    );
    edges.for_each(|edge| cluster.start(edge));
    cluster.settle();
    cluster.latencies.clear();
    cluster.run_loaded(ms(5_000));
    assert!(cluster.latencies.iter().all(|latency| *latency < ms(50)));
}

#[test]
fn an_edge_that_reaches_only_the_primary_is_fed_by_it() {
    let mut cluster = Cluster::new(5, tiny(), 1);
    let [primary, first, second] = cluster.roles();
    cluster
        .network
        .cuts
        .extend([(first, FIRST_EDGE), (second, FIRST_EDGE)]);
    cluster.settle();
    assert_eq!(cluster.source(FIRST_EDGE), Some(primary));
    cluster.network.cuts.clear();
    cluster.run(ms(1_500));
    assert_ne!(cluster.source(FIRST_EDGE), Some(primary));
}

#[test]
fn catching_up_is_not_held_to_the_pace_of_the_feed() {
    let slow_feed = Tuning {
        feed_messages_per_second: 20,
        checkpoint_log_bytes: 1 << 20,
        ..tiny()
    };
    let mut cluster = Cluster::new(6, slow_feed, 0);
    cluster.run_loaded(ms(2_000));
    cluster.start(FIRST_EDGE);
    cluster.run_until(ms(1_000), "the edge serves", |cluster| {
        cluster.is_serving(FIRST_EDGE)
    });
}

#[test]
fn an_edge_leaves_a_source_whose_disk_hangs() {
    let mut cluster = Cluster::new(9, tiny(), 1);
    cluster.run_loaded(ms(1_000));
    let source = cluster.source(FIRST_EDGE).unwrap();
    cluster.machine(source).disk_stalled_until = cluster.now + ms(60_000);
    // One small entry, so that the source stays up to date.
    cluster.round_trip(FIRST_EDGE);
    cluster.run(ms(2_500));
    assert!(cluster.is_serving(source));
    assert_ne!(cluster.source(FIRST_EDGE), Some(source));
}

#[test]
fn the_standbys_share_the_edges_evenly_again_after_one_was_away() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 24);
        let [_, first, second] = cluster.roles();
        cluster.kill(first);
        cluster.run_loaded(ms(1_000));
        assert_eq!(cluster.status(second).children, 24);
        cluster.start(first);
        cluster.run_loaded(ms(4_000));
        let sources = |cluster: &Cluster| {
            let edges = cluster.edges().into_iter();
            edges.map(|edge| cluster.source(edge)).collect::<Vec<_>>()
        };
        let settled = sources(&cluster);
        assert_eq!(
            [first, second].map(|name| cluster.status(name).children),
            [12, 12]
        );
        cluster.run(ms(4_000));
        assert_eq!(sources(&cluster), settled, "seed {seed}");
    }
}

#[test]
fn a_stall_on_any_link_between_an_edge_and_the_primary_costs_under_two_heartbeats() {
    for seed in 0..16 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 1);
        cluster.run_loaded(ms(1_000 + 7 * seed));
        let (primary, source) = (cluster.roles()[0], cluster.source(FIRST_EDGE).unwrap());
        let other_end = if seed % 2 == 0 { FIRST_EDGE } else { primary };
        let cut = [(source, other_end), (other_end, source)];
        cluster.network.cuts.extend(cut);
        let took = cluster.round_trip(FIRST_EDGE);
        assert!(took < ms(100), "seed {seed}: {took:?}");
    }
}

#[test]
fn a_late_request_does_not_make_a_source_repeat_its_whole_log() {
    let tuning = Tuning {
        checkpoint_log_bytes: 8 << 20,
        ..tiny()
    };
    let mut cluster = Cluster::new(18, tuning, 0);
    let mut requests = cluster.record(|cluster| {
        cluster.start(FIRST_EDGE);
        cluster.settle();
    });
    requests.retain(|(from, ..)| matches!(from, Peer::Edge(_)));
    cluster.run_loaded(ms(4_000));
    cluster.settle();
    let source = cluster.source(FIRST_EDGE).unwrap();
    cluster.replay(&requests, source);
    let took = cluster.round_trip(FIRST_EDGE);
    assert!(took < ms(300), "{took:?}");
}

/// A link takes 4 ms, the writer 30, and a sync from 2 to 6.
#[test]
fn a_trace_tells_the_writer_the_disks_and_the_links_apart_from_any_node() {
    let mut cluster = Cluster::new(19, tiny(), 6);
    cluster.run(ms(4_000));
    cluster.network.delay = ms(4);
    (1..=3).for_each(|voter| cluster.machine(voter).disk_latency = ms(4));
    let primary = cluster.roles()[0];
    let mut link_counts = Vec::new();
    for (trace, node) in (0..).zip(cluster.up()) {
        cluster.run(ms(1_000));
        let (up, down) = match node {
            FIRST_EDGE.. => (
                depth(&cluster, node) as u64,
                depth(&cluster, node) as u64 + 1,
            ),
            _ => (u64::from(node != primary), u64::from(node != primary)),
        };
        cluster.machine(primary).app_stalled_until = cluster.now + ms(4 * up + 30);
        cluster.submit(node, 10);
        cluster.inject(node, Event::TraceBegins(trace));
        cluster.run(ms(150));
        let index = cluster.status(node).released;
        cluster.inject(node, Event::TraceEnds { trace, index });
        cluster.run(ms(100));

        let trip = cluster.process(node).traced.take().unwrap();
        let sync = ms(8) * u32::from(node == primary) + ms(2);
        let links = (trip.durable_at).since(trip.sent_at + trip.writer + trip.sync + trip.feed);
        assert_eq!(trip.trace, trace);
        assert!((ms(29)..ms(32)).contains(&trip.writer), "{node}: {trip:?}");
        assert!(
            (sync..sync + ms(5)).contains(&trip.sync),
            "{node}: {trip:?}"
        );
        assert!(
            links.abs_diff(ms(4 * (up + down))) < ms(2),
            "{node}: {trip:?}"
        );
        link_counts.push(up + down);
    }
    assert!([0, 2, 3, 5].iter().all(|it| link_counts.contains(it)));
}
