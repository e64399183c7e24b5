//! The feed on links that are narrow, long or lossy. All times are simulated.

use std::time::Duration;

use worldkeep_cluster::{Event, Tuning};
use worldkeep_schema::Moment;

use crate::harness::{Cluster, FIRST_EDGE, Name, ms, tiny};

const VOTERS: [Name; 3] = [1, 2, 3];

fn narrow(cluster: &mut Cluster, bytes_per_second: u32) {
    cluster.network.uplinks = VOTERS.map(|voter| (voter, bytes_per_second)).into();
}

fn deep_tree() -> Tuning {
    Tuning {
        voter_fanout: 2,
        fanout: 2,
        ..Tuning::default()
    }
}

pub fn import(cluster: &mut Cluster, megabytes: u32) {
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

fn lease_of(node: Name) -> u64 {
    1_000 + u64::from(node)
}

pub fn give_clients(cluster: &mut Cluster, nodes: &[Name]) {
    for &node in nodes {
        cluster.inject(node, Event::Lease(Some((lease_of(node), Moment(u64::MAX)))));
    }
}

/// By how many entries the primary's writer is told that it is ahead. There are 500 in a second.
fn entries_ahead(cluster: &mut Cluster) -> u64 {
    let primary = cluster.roles()[0];
    cluster.status(primary).durable - cluster.process(primary).apply_progress.unwrap().index
}

fn stall_apps(cluster: &mut Cluster, nodes: &[Name], duration: Duration) {
    for node in nodes {
        cluster.machine(*node).app_stalled_until = cluster.now + duration;
    }
}

#[test]
fn a_node_that_has_just_applied_a_long_batch_still_holds_the_writer() {
    let mut cluster = Cluster::new(4, Tuning::default(), 1);
    let primary = cluster.roles()[0];
    give_clients(&mut cluster, &[FIRST_EDGE]);
    cluster.run_loaded(ms(200));
    stall_apps(&mut cluster, &[FIRST_EDGE], ms(400));
    cluster.round_trip(primary);
    cluster.run(ms(450));
    // Its next word is still on the way when the writer decides.
    cluster.isolate(FIRST_EDGE);
    cluster.round_trip(primary);
    assert!(entries_ahead(&mut cluster) > 0);
}

#[test]
fn the_writer_hears_what_three_quarters_of_the_nodes_with_clients_have_applied() {
    // Nodes with clients, how many of them are slow, and whether that must hold the writer.
    for (nodes, slow, holds) in [
        (1, 1, true),
        (2, 1, false),
        (2, 2, true),
        (8, 2, false),
        (8, 3, true),
    ] {
        let mut cluster = Cluster::new(4, deep_tree(), 12);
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
fn the_writer_waits_for_nodes_by_how_many_clients_they_have() {
    // The clients of the slow nodes and of the others, and whether that must hold the writer.
    let cases: [(&[u32], &[u32], bool); 6] = [
        (&[1, 1], &[1, 2_000, 2_000, 2_000], false),
        (&[1, 40, 2_000], &[2_000, 2_000], false),
        (&[2_000], &[1_500], false),
        (&[2_000, 2_000], &[1, 1, 1, 1, 1, 2_000], true),
        (&[2_000], &[1, 1], true),
        (&[900, 900], &[2_000, 2_000, 2_000], false),
    ];
    for (slow, quick, holds) in cases {
        let mut cluster = Cluster::new(4, deep_tree(), (slow.len() + quick.len()) as u32);
        let edges = cluster.edges();
        give_clients(&mut cluster, &edges);
        for (edge, clients) in edges.iter().zip([slow, quick].concat()) {
            cluster.inject(*edge, Event::Clients(clients));
        }
        cluster.run_loaded(ms(2_000));
        stall_apps(&mut cluster, &edges[..slow.len()], ms(400));
        cluster.run_loaded(ms(300));
        let ahead = entries_ahead(&mut cluster);
        assert!(
            if holds { ahead > 100 } else { ahead < 15 },
            "{slow:?}: {ahead}"
        );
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
fn a_brief_silence_of_all_nodes_does_not_let_the_writer_run_on() {
    let mut cluster = Cluster::new(6, Tuning::default(), 4);
    let edges = cluster.edges();
    give_clients(&mut cluster, &edges);
    cluster.run_loaded(ms(500));
    edges.iter().for_each(|edge| cluster.isolate(*edge));
    cluster.run_loaded(ms(300));
    let ahead = entries_ahead(&mut cluster);
    assert!(ahead > 40, "{ahead}");
    cluster.run_loaded(ms(300));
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
    let round_trip = cluster.process(primary).apply_progress.unwrap().round_trip;
    assert!((ms(80)..ms(82)).contains(&round_trip), "{round_trip:?}");
    narrow(&mut cluster, 100_000);
    let before = cluster.status(primary).durable;
    import(&mut cluster, 1);
    for _ in 0..30 {
        cluster.run(ms(100));
        assert!(cluster.process(primary).apply_progress.unwrap().index < before + 4);
    }
}

/// Edges with clients, once they have found their places.
fn add_edges(cluster: &mut Cluster, edges: &[Name]) {
    edges.iter().for_each(|edge| cluster.start(*edge));
    give_clients(cluster, edges);
    cluster.settle();
    cluster.run_loaded(ms(4_000));
}

fn edge_names(count: u32) -> Vec<Name> {
    (FIRST_EDGE..FIRST_EDGE + count).collect()
}

/// Each edge in turn submits a call, one in every millisecond.
fn play(cluster: &mut Cluster, bytes: u32, duration: Duration) {
    for edge in cluster
        .edges()
        .into_iter()
        .cycle()
        .take(duration.as_millis() as usize)
    {
        cluster.submit(edge, bytes);
        cluster.run(ms(1));
    }
}

/// Of the calls since the last time that this was asked.
fn p99(cluster: &mut Cluster) -> Duration {
    let mut latencies = std::mem::take(&mut cluster.latencies);
    latencies.sort();
    latencies[latencies.len() * 99 / 100]
}

fn second_copies(cluster: &Cluster) -> usize {
    VOTERS
        .map(|voter| cluster.status(voter).second_copies)
        .iter()
        .sum()
}

#[test]
fn a_standby_that_pauses_is_not_felt_and_no_call_runs_twice() {
    let mut cluster = Cluster::new(8, Tuning::default(), 0);
    add_edges(&mut cluster, &edge_names(4));
    let standby = cluster.roles()[1];
    cluster.settle();
    cluster.latencies.clear();
    let before = cluster.referee.records();
    play(&mut cluster, 50, ms(1_000));
    cluster.run(ms(20));
    assert_eq!(cluster.referee.records() - before, 1_000);
    for _ in 0..3 {
        cluster.pause(standby, cluster.now + ms(500));
        play(&mut cluster, 50, ms(3_000));
    }
    let longest = cluster.latencies.iter().max().unwrap();
    assert!(*longest < ms(12), "{longest:?}");
}

/// Each of four edges sends 400 kB of calls a second.
fn play_busily(cluster: &mut Cluster, duration: Duration) {
    for _ in 0..duration.as_millis() / 4 {
        (cluster.edges().into_iter()).for_each(|edge| cluster.submit_repeats(edge, 1_600));
        play(cluster, 50, ms(4));
    }
}

/// All that passes it waits ever longer, as when it lacks CPU time.
#[test]
fn edges_leave_a_standby_that_is_slow_but_never_silent_and_come_back() {
    for seed in 0..3 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 0);
        let edges = edge_names(4);
        add_edges(&mut cluster, &edges);
        let slow = cluster.roles()[1];
        for round_trip in (0..=300).step_by(20) {
            cluster.network.separate(&[slow], &edges, ms(round_trip));
            play_busily(&mut cluster, ms(100));
        }
        let times_full = |cluster: &mut Cluster| -> u32 {
            let each = edges
                .iter()
                .map(|it| cluster.process(*it).uplink_full_count);
            each.sum()
        };
        let before = times_full(&mut cluster);
        cluster.latencies.clear();
        play_busily(&mut cluster, ms(5_000));
        let p99 = p99(&mut cluster);
        assert!(p99 < ms(12), "seed {seed}: {p99:?}");
        assert_eq!(times_full(&mut cluster), before);
        assert_eq!(cluster.status(slow).children, 0);

        cluster.network.separate(&[slow], &edges, ms(0));
        cluster.run_loaded(ms(5_000));
        assert_eq!(cluster.status(slow).children, 2, "seed {seed}");
    }
}

#[test]
fn edges_stay_with_a_late_standby_if_the_other_has_no_room_for_them() {
    let mut cluster = Cluster::new(0, Tuning::default(), 0);
    add_edges(&mut cluster, &edge_names(8));
    let late = cluster.roles()[1];
    narrow(&mut cluster, 4_800_000);
    cluster.network.uplinks.insert(late, 2_400_000);
    for _ in 0..10 {
        play(&mut cluster, 1_000, ms(96));
        assert_eq!(cluster.status(late).children, 4);
    }
}

/// A link takes 2.15 ms, and a sync 0.2.
#[test]
fn a_call_crosses_three_links_and_one_more_while_its_edge_cannot_reach_the_primary() {
    let mut cluster = Cluster::new(17, Tuning::default(), 0);
    cluster.network.delay = ms(2);
    for voter in VOTERS {
        cluster.machine(voter).disk_latency = Duration::from_micros(200);
    }
    add_edges(&mut cluster, &edge_names(1));
    for (is_cut, links) in [(false, 3), (true, 4), (false, 3)] {
        cluster.network.bulk_cuts = is_cut
            .then_some((FIRST_EDGE, cluster.roles()[0]))
            .into_iter()
            .collect();
        cluster.submit_repeats(FIRST_EDGE, 100_000);
        play(&mut cluster, 50, ms(500));
        cluster.latencies.clear();
        play(&mut cluster, 50, ms(500));
        let p99 = p99(&mut cluster);
        assert!(
            (ms(2 * links)..ms(2 * links + 2)).contains(&p99),
            "{links} links: {p99:?}"
        );
    }
}

/// Each sync takes from 2.5 to 7.5 ms.
#[test]
fn calls_do_not_wait_at_an_edge_for_a_feed_that_slow_disks_make_rare() {
    let mut cluster = Cluster::new(16, Tuning::default(), 0);
    (VOTERS.iter()).for_each(|voter| cluster.machine(*voter).disk_latency = ms(5));
    add_edges(&mut cluster, &edge_names(1));
    cluster.latencies.clear();
    play(&mut cluster, 50, ms(10_000));
    let mean = cluster.latencies.iter().sum::<Duration>() / cluster.latencies.len() as u32;
    assert!(mean < Duration::from_micros(10_500), "{mean:?}");
}

#[test]
fn no_second_copy_is_sent_while_the_main_sources_are_on_time() {
    let mut cluster = Cluster::new(14, Tuning::default(), 0);
    add_edges(&mut cluster, &edge_names(32));
    let standbys_sent = |cluster: &Cluster| {
        voters_sent(cluster) - cluster.status(cluster.roles()[0]).counters.bytes_sent
    };
    let before = standbys_sent(&cluster);
    play(&mut cluster, 2_300, ms(1_000));
    let sent = standbys_sent(&cluster) - before;
    assert!(sent < 32 * 2_300_000 * 11 / 10, "{sent}");
}

#[test]
fn lost_packets_on_a_long_link_are_hidden_by_the_second_copy() {
    let mut cluster = Cluster::new(9, Tuning::default(), 0);
    cluster.network.separate(&VOTERS, &edge_names(4), ms(80));
    add_edges(&mut cluster, &edge_names(4));
    cluster.network.packet_loss = 0.0002;
    play(&mut cluster, 2_300, ms(2_000));
    cluster.latencies.clear();
    play(&mut cluster, 2_300, ms(10_000));
    let p99 = p99(&mut cluster);
    assert!(p99 < ms(95), "{p99:?}");
}

#[test]
fn the_second_copy_gives_way_on_a_narrow_link_and_comes_back() {
    let mut cluster = Cluster::new(10, Tuning::default(), 0);
    add_edges(&mut cluster, &edge_names(8));
    // One copy for each of four edges fills nine tenths of it.
    narrow(&mut cluster, 4_800_000);
    assert_eq!(second_copies_after_a_burst(&mut cluster), 8);
    play(&mut cluster, 1_000, ms(3_000));
    assert_eq!(second_copies(&cluster), 0);
    assert!(cluster.round_trip(FIRST_EDGE) < ms(20));
    play(&mut cluster, 1_000, ms(12_000));
    assert!(cluster.latencies.iter().all(|latency| *latency < ms(300)));
    cluster.network.uplinks.clear();
    cluster.run(ms(40_000));
    narrow(&mut cluster, 4_800_000);
    assert_eq!(second_copies_after_a_burst(&mut cluster), 8);
}

/// On a narrow link, the burst makes every main source late.
fn second_copies_after_a_burst(cluster: &mut Cluster) -> usize {
    cluster.submit(FIRST_EDGE, 60_000);
    play(cluster, 1_000, ms(30));
    second_copies(cluster)
}

#[test]
fn edges_are_fed_by_the_voters_that_are_near_them() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 0);
        let edges = edge_names(8);
        add_edges(&mut cluster, &edges);
        let [primary, near, far] = cluster.roles();
        let (here, there) = edges.split_at(6);
        let (here, there) = ([here, &[primary, near]].concat(), [there, &[far]].concat());
        cluster.network.separate(&here, &there, ms(60));
        cluster.run_loaded(ms(14_000));
        for (side, voter) in [(&here, near), (&there, far)] {
            for edge in side.iter().filter(|name| **name >= FIRST_EDGE) {
                assert_eq!(cluster.source(*edge), Some(voter), "seed {seed}");
                assert_eq!(cluster.status(*edge).second_source, None);
            }
        }
        cluster.kill(near);
        cluster.run_loaded(ms(300));
        assert_eq!(cluster.source(here[0]), Some(primary), "seed {seed}");
    }
}

#[test]
fn the_primary_shares_many_edges_with_a_standby_whose_fellow_is_far() {
    let mut cluster = Cluster::new(15, Tuning::default(), 0);
    let edges = edge_names(24);
    add_edges(&mut cluster, &edges);
    let roles @ [primary, near, far] = cluster.roles();
    let here = [&edges[..], &[primary, near]].concat();
    for (round_trip, expected) in [(60, [12, 12, 0]), (0, [0, 12, 12])] {
        cluster.network.separate(&here, &[far], ms(round_trip));
        cluster.run_loaded(ms(16_000));
        for _ in 0..20 {
            cluster.run_loaded(ms(100));
            assert_eq!(roles.map(|voter| cluster.status(voter).children), expected);
        }
    }
}

#[test]
fn a_near_edge_is_never_fed_through_a_far_one() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, deep_tree(), 0);
        let edges = edge_names(16);
        let (far, near) = edges.split_at(8);
        cluster
            .network
            .separate(far, &[near, &VOTERS].concat(), ms(80));
        add_edges(&mut cluster, far);
        near.iter().for_each(|edge| cluster.start(*edge));
        for _ in 0..200 {
            cluster.run_loaded(ms(50));
            let mut sources = near.iter().filter_map(|edge| cluster.source(*edge));
            assert!(sources.all(|source| !far.contains(&source)), "seed {seed}");
        }
        assert!(
            VOTERS
                .iter()
                .all(|voter| cluster.status(*voter).children <= 2)
        );
    }
}

#[test]
fn nodes_that_are_cut_off_send_their_clients_away_soon_but_not_for_a_stall() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 0);
        let edges = edge_names(6);
        add_edges(&mut cluster, &edges);
        // A zone with the primary or a standby and two edges, or one edge alone.
        let zone = match seed as usize % 4 {
            3 => vec![edges[0]],
            role => vec![cluster.roles()[role], edges[0], edges[1]],
        };
        let rest = Vec::from_iter(cluster.up().into_iter().filter(|name| !zone.contains(name)));
        let pairs = zone
            .iter()
            .flat_map(|one| rest.iter().map(|other| (*one, *other)));
        let cuts = Vec::from_iter(pairs.flat_map(|(one, other)| [(one, other), (other, one)]));
        for (lasts, is_long) in [(800, false), (1_150, true)] {
            cluster.network.cuts.extend(&cuts);
            for _ in 0..lasts / 10 {
                cluster.run_loaded(ms(10));
                assert!(rest.iter().all(|name| cluster.is_serving(*name)));
            }
            assert!(
                zone.iter().all(|name| cluster.is_serving(*name) != is_long),
                "seed {seed}"
            );
            cluster.network.cuts.clear();
            for _ in 0..200 {
                cluster.run_loaded(ms(10));
                assert!(is_long || zone.iter().all(|name| cluster.is_serving(*name)));
            }
        }
        cluster.settle();
    }
}

#[test]
fn an_edge_keeps_its_clients_when_its_relay_loses_the_voters() {
    let mut cluster = Cluster::new(11, deep_tree(), 0);
    add_edges(&mut cluster, &edge_names(8));
    let relays = cluster.edges().into_iter();
    let relay = relays
        .max_by_key(|edge| cluster.status(*edge).children)
        .unwrap();
    assert!(cluster.status(relay).children > 0);
    let cuts = VOTERS
        .iter()
        .flat_map(|voter| [(*voter, relay), (relay, *voter)]);
    cluster.network.cuts.extend(cuts);
    for _ in 0..300 {
        cluster.run_loaded(ms(10));
        let mut others = cluster.edges().into_iter().filter(|edge| *edge != relay);
        assert!(others.all(|edge| cluster.is_serving(edge)));
    }
    assert!(!cluster.is_serving(relay));
}

#[test]
fn a_slow_backup_holds_nobody_back_and_has_the_log_kept_for_it() {
    let tuning = Tuning {
        checkpoint_log_bytes: 2 << 20,
        ..Tuning::default()
    };
    let mut cluster = Cluster::new(12, tuning, 1);
    cluster.run(ms(2_000));
    narrow(&mut cluster, 1_000_000);
    for _ in 0..7 {
        import(&mut cluster, 1);
        cluster.run(ms(50));
        assert_eq!(entries_ahead(&mut cluster), 0);
    }
    catch_up(&mut cluster, ms(10_000));
    assert_eq!(cluster.status(FIRST_EDGE).counters.restores, 1);
}

#[test]
fn edges_that_queue_for_a_narrow_link_bear_with_its_silences() {
    let mut cluster = Cluster::new(13, Tuning::default(), 0);
    add_edges(&mut cluster, &edge_names(8));
    narrow(&mut cluster, 3_000_000);
    play(&mut cluster, 1_000, ms(1_500));
    let source = cluster.source(FIRST_EDGE).unwrap();
    cluster.network.cuts.insert((source, FIRST_EDGE));
    cluster.run(ms(150));
    let silent_from = cluster.now + cluster.network.uplink_queue(source, cluster.now);
    cluster.run(silent_from.since(cluster.now));
    assert_eq!(cluster.source(FIRST_EDGE), Some(source));
    cluster.run(ms(1_500));
    assert_ne!(cluster.source(FIRST_EDGE), Some(source));
}

/// The pause falls into the link's only measurement, and the first chunks are lost.
#[test]
fn a_pause_is_not_taken_for_the_length_of_a_link() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, Tuning::default(), 0);
        cluster.network.delay = ms(10);
        cluster.start(FIRST_EDGE);
        cluster.run_until(ms(1_000), "a download", |cluster| {
            let waiting_for = cluster.status(FIRST_EDGE).waiting_for;
            waiting_for.is_some_and(|what| what.starts_with("a checkpoint from"))
        });
        for voter in VOTERS {
            cluster.machine(voter).disk_stalled_until = cluster.now + ms(100);
        }
        cluster.pause(FIRST_EDGE, cluster.now + ms(60_000));
        cluster.run(ms(50));
        cluster.isolate(FIRST_EDGE);
        cluster.run(ms(59_000));
        cluster.network.cuts.clear();
        cluster.run_until(ms(5_000), "the edge to serve", |cluster| {
            cluster.is_serving(FIRST_EDGE)
        });
    }
}

/// Offers `bytes` of inputs in every 10 ms for 4 s. Returns for how many of those turns the edge
/// did not have what another node had committed 700 ms before.
fn flood_upward(cluster: &mut Cluster, edge: Name, bytes: usize) -> usize {
    let primary = cluster.roles()[0];
    let mut durable = Vec::new();
    let is_stale = |&turn: &usize| {
        cluster.submit_repeats(edge, bytes);
        cluster.submit(primary, 5_000);
        cluster.run(ms(10));
        durable.push(cluster.status(primary).durable);
        !cluster.is_serving(edge)
            || cluster.status(edge).released < durable[turn.saturating_sub(70)] && turn >= 70
    };
    (0..400).filter(is_stale).count()
}

#[test]
fn calls_that_fill_the_way_up_do_not_stall_the_feed() {
    for (bytes, is_full) in [(500, false), (20_000, true)] {
        let mut cluster = Cluster::new(31, Tuning::default(), 1);
        give_clients(&mut cluster, &[FIRST_EDGE]);
        cluster.run(ms(4_000));
        cluster.network.narrow_upward.insert(FIRST_EDGE, 200_000);
        assert_eq!(flood_upward(&mut cluster, FIRST_EDGE, bytes), 0);
        assert_eq!(cluster.process(FIRST_EDGE).uplink_full_count > 0, is_full);
        // Each of its two links could have carried 800,000.
        let sent = cluster.status(FIRST_EDGE).counters.bytes_sent;
        assert!(sent < 1_400_000, "the second copy went on: {sent}");
    }
}

#[test]
fn an_edge_hears_that_the_way_up_from_its_relay_is_full() {
    let mut cluster = Cluster::new(32, deep_tree(), 8);
    cluster.run(ms(6_000));
    let mut pairs = (cluster.edges().into_iter()).map(|edge| (edge, cluster.source(edge).unwrap()));
    let (edge, relay) = pairs.find(|(_, source)| *source >= FIRST_EDGE).unwrap();
    cluster.network.narrow_upward.insert(relay, 200_000);
    assert_eq!(flood_upward(&mut cluster, edge, 20_000), 0);
    assert!(cluster.process(edge).uplink_full_count > 0);
}

#[test]
fn a_wide_way_up_is_not_full_in_a_burst_or_a_cut() {
    let mut cluster = Cluster::new(33, Tuning::default(), 1);
    cluster.network.separate(&VOTERS, &[FIRST_EDGE], ms(80));
    cluster.run(ms(4_000));
    assert_eq!(flood_upward(&mut cluster, FIRST_EDGE, 10_000), 0);
    cluster.isolate(FIRST_EDGE);
    flood_upward(&mut cluster, FIRST_EDGE, 10_000);
    assert_eq!(cluster.process(FIRST_EDGE).uplink_full_count, 0);
}

#[test]
fn a_standby_on_a_narrow_link_is_sent_little_more_than_a_window() {
    let tuning = Tuning {
        checkpoint_log_bytes: 1 << 20,
        ..tiny()
    };
    let mut cluster = Cluster::new(1, tuning, 0);
    let [primary, narrow, _] = cluster.roles();
    cluster.network.narrow_nodes.insert(narrow, 5_000);
    cluster.submit(primary, 300_000);
    for _ in 0..20 {
        cluster.run(ms(1_000));
        assert!(cluster.backlog() < ms(5_000), "{:?}", cluster.backlog());
    }
}

/// An edge or a standby with clients, whose links toward the voters stay this narrow.
fn narrow_way_up(is_edge: bool, bytes_per_second: u32) -> (Cluster, Name) {
    let mut cluster = Cluster::new(34, Tuning::default(), 1);
    let node = if is_edge {
        FIRST_EDGE
    } else {
        cluster.roles()[1]
    };
    give_clients(&mut cluster, &[node]);
    cluster.run(ms(4_000));
    cluster.network.narrow_upward.insert(node, bytes_per_second);
    (cluster, node)
}

#[test]
fn a_large_request_crosses_a_narrow_link_once_while_calls_and_the_feed_go_on() {
    for is_edge in [true, false] {
        let (mut cluster, node) = narrow_way_up(is_edge, 200_000);
        let (primary, records) = (cluster.roles()[0], cluster.referee.records());
        let before = cluster.status(node).counters.bytes_sent;
        cluster.submit_large(node, 2_000_000);
        let (until, mut calls) = (cluster.now + ms(14_000), 0);
        while cluster.now < until {
            cluster.submit(primary, 50_000);
            let took = cluster.round_trip(node);
            assert!(took < ms(600), "{took:?}, on an edge: {is_edge}");
            assert!(cluster.is_serving(node));
            cluster.run(ms(50));
            calls += 2;
        }
        assert_eq!(cluster.referee.records() - records, calls + 1);
        if is_edge {
            let sent = cluster.status(node).counters.bytes_sent - before;
            assert!(sent < 2_300_000, "{sent}");
        }
    }
}

/// Alone it takes 10 s, and the standbys stand still in turn every 3 s.
#[test]
fn a_large_request_goes_on_where_it_was_after_each_stall() {
    for (is_edge, stall) in [(true, 150), (true, 900), (false, 150), (false, 600)] {
        let (mut cluster, node) = narrow_way_up(is_edge, 200_000);
        cluster.submit_large(node, 2_000_000);
        let deadline = cluster.now + ms(30_000);
        while cluster.process(node).large.is_some() {
            assert!(cluster.now < deadline, "{stall} ms, on an edge: {is_edge}");
            cluster.run(ms(2_600 - 2 * stall));
            for standby in &cluster.roles()[1..] {
                cluster.pause(*standby, cluster.now + ms(stall));
                cluster.run(ms(stall + 200));
            }
        }
    }
}

#[test]
fn a_large_request_survives_the_loss_of_some_parts() {
    for is_edge in [true, false] {
        let (mut cluster, node) = narrow_way_up(is_edge, 200_000);
        cluster.submit_large(node, 2_000_000);
        for _ in 0..3 {
            cluster.run(ms(2_000));
            (cluster.network.bulk_cuts).extend(VOTERS.map(|voter| (node, voter)));
            cluster.run(ms(60));
            cluster.network.bulk_cuts.clear();
        }
        cluster.run_until(ms(8_000), "the request", |cluster| {
            cluster.process(node).large.is_none()
        });
    }
}

/// 400 kB/s, which is over what the least window carries on the longer link.
#[test]
fn a_wide_way_up_that_grows_longer_is_not_full() {
    for (is_edge, round_trip) in [(true, 120), (true, 250), (false, 120)] {
        let (mut cluster, node) = narrow_way_up(is_edge, 100_000_000);
        assert_eq!(flood_upward(&mut cluster, node, 4_000), 0);
        cluster.network.separate(&VOTERS, &[node], ms(round_trip));
        for _ in 0..3 {
            flood_upward(&mut cluster, node, 4_000);
        }
        let count = cluster.process(node).uplink_full_count;
        assert_eq!(count, 0, "{round_trip} ms, on an edge: {is_edge}");
    }
}

#[test]
fn a_large_request_reaches_the_writer_through_a_relay_and_a_standby() {
    let mut cluster = Cluster::new(32, deep_tree(), 8);
    cluster.run(ms(6_000));
    let records = cluster.referee.records();
    (cluster.edges().into_iter()).for_each(|edge| cluster.submit_large(edge, 500_000));
    cluster.run(ms(500));
    assert_eq!(cluster.referee.records() - records, 8);
}

#[test]
fn an_edge_is_fed_while_one_message_of_its_own_takes_seconds() {
    let (mut cluster, edge) = narrow_way_up(true, 30_000);
    let source = cluster.source(edge);
    cluster.submit_repeats(edge, 100_000);
    for _ in 0..100 {
        cluster.run(ms(50));
        assert_eq!(cluster.source(edge), source);
        assert!(cluster.is_serving(edge));
    }
}

#[test]
fn a_standby_whose_calls_fill_its_link_says_so_and_goes_on_serving() {
    for (bytes, is_full) in [(500, false), (6_000, true)] {
        let (mut cluster, standby) = narrow_way_up(false, 200_000);
        for _ in 0..2 {
            assert_eq!(flood_upward(&mut cluster, standby, bytes), 0);
        }
        assert_eq!(cluster.process(standby).uplink_full_count > 0, is_full);
    }
}

#[test]
fn the_writer_hears_of_a_node_only_while_its_committed_state_renews_the_lease() {
    for is_edge in [true, false] {
        let (mut cluster, node) = narrow_way_up(is_edge, 200_000);
        let primary = cluster.roles()[0];
        for is_renewing in [true, false, true] {
            for _ in 0..5 {
                if is_renewing {
                    let lease = (lease_of(node), cluster.now + ms(1_000));
                    cluster.inject(node, Event::Lease(Some(lease)));
                }
                cluster.run(ms(1_000));
            }
            let heard_at = cluster.process(primary).heard_at[&lease_of(node)];
            let silence = cluster.now.since(heard_at);
            let expected = match is_renewing {
                true => ms(0)..ms(1_500),
                false => ms(3_500)..ms(6_500),
            };
            assert!(expected.contains(&silence), "{is_renewing}: {silence:?}");
        }
    }
}

#[test]
fn the_writer_hears_of_a_node_while_a_long_line_of_calls_waits_there() {
    for is_edge in [true, false] {
        let (mut cluster, node) = narrow_way_up(is_edge, 200_000);
        (0..200).for_each(|_| cluster.submit_repeats(node, 16_000));
        let primary = cluster.roles()[0];
        for _ in 0..15 {
            cluster.run(ms(1_000));
            let heard_at = cluster.process(primary).heard_at[&lease_of(node)];
            assert!(cluster.now.since(heard_at) < ms(1_500));
        }
    }
}

#[test]
fn an_edge_leaves_a_relay_whose_link_carries_less_than_the_log() {
    let mut cluster = crate::one_voter::world_of_one(1, deep_tree(), 0);
    let edges = edge_names(3);
    add_edges(&mut cluster, &edges);
    let is_below = |edge: &&Name| cluster.source(**edge) >= Some(FIRST_EDGE);
    let below = *edges.iter().find(is_below).unwrap();
    let relay = cluster.source(below).unwrap();
    cluster.network.uplinks.insert(relay, 187_000);
    for step in 0..12_000 {
        cluster.submit(1, 1_200);
        cluster.run(ms(5));
        assert!(step < 4_000 || cluster.is_serving(below), "at step {step}");
    }
}
