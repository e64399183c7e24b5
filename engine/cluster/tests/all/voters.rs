//! Three voters: commits, failover and checkpoints. All times are simulated.

use worldkeep_cluster::{Event, Tuning, VoterId};

use crate::harness::{Cluster, echo, ms, tiny};
use crate::restarts::make_candidate;

#[test]
fn a_commit_takes_one_sync_and_no_timer() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    for voter in [1, 2, 3] {
        cluster.run(ms(77));
        cluster.round_trip(voter);
        // A sync takes up to 1.5 ms here, and a hop up to 0.2 ms.
        assert!(cluster.latencies.pop().unwrap().as_micros() < 2_500);
    }
}

#[test]
fn a_standby_sees_a_commit_without_waiting_for_its_acknowledgement() {
    let mut cluster = Cluster::new(17, Tuning::default(), 0);
    cluster.run(ms(200));
    let [primary, standby, _] = cluster.roles();
    let durable = cluster.status(primary).durable;
    cluster.deafen(primary);
    cluster.submit(primary, 10);
    cluster.run(ms(3));
    assert_eq!(cluster.status(standby).released, durable + 1);
    assert_eq!(cluster.status(primary).released, durable);
}

#[test]
fn proposals_share_syncs() {
    let mut cluster = Cluster::new(2, Tuning::default(), 0);
    let [primary, ..] = cluster.roles();
    cluster.machine(primary).disk_latency = ms(20);
    let syncs = cluster.status(primary).counters.syncs;
    for _ in 0..200 {
        cluster.submit(primary, 10);
        cluster.run(ms(1));
    }
    cluster.settle();
    assert!(cluster.status(primary).counters.syncs - syncs < 25);
}

#[test]
fn nothing_is_durable_without_the_primary_and_a_standby() {
    let mut cluster = Cluster::new(3, tiny(), 1);
    let [primary, first, second] = cluster.roles();
    for stalled in [vec![primary], vec![first, second]] {
        let (records, until) = (cluster.referee.records(), cluster.now + ms(1_500));
        stalled
            .iter()
            .for_each(|voter| cluster.machine(*voter).disk_stalled_until = until);
        cluster.submit(primary, 10);
        cluster.run(ms(1_400));
        assert_eq!(cluster.referee.records(), records);
        cluster.settle();
    }
    assert_eq!(
        cluster.referee.terms_led(),
        1,
        "a slow disk is no reason for an election"
    );
}

#[test]
fn pausing_the_whole_machine_causes_no_election() {
    let mut cluster = Cluster::new(5, tiny(), 2);
    for _ in 0..20 {
        for name in cluster.up() {
            let until = cluster.now + ms(1_000 + cluster.rng.u64(..30));
            cluster.pause(name, until);
        }
        cluster.run_loaded(ms(1_300));
    }
    assert_eq!(cluster.referee.terms_led(), 1);
}

#[test]
fn a_huge_batch_on_a_slow_link_causes_no_election() {
    let mut cluster = Cluster::new(6, Tuning::default(), 1);
    cluster.network.bytes_per_second = Some(50_000_000);
    let ([primary, ..], records) = (cluster.roles(), cluster.referee.records());
    cluster.submit(primary, 40 << 20);
    cluster.run_until(ms(990), "the batch", |cluster| {
        cluster.referee.records() > records
    });
    cluster.settle();
    assert_eq!(cluster.referee.terms_led(), 1);
}

#[test]
fn half_a_split_batch_is_dropped_in_a_failover() {
    let mut cluster = Cluster::new(7, tiny(), 1);
    let [primary, standby, _] = cluster.roles();
    let (records, durable) = (cluster.referee.records(), cluster.status(standby).durable);
    cluster.submit(primary, 200_000);
    cluster.run_until(ms(100), "some parts", |cluster| {
        cluster.status(standby).durable > durable + 20
    });
    cluster.cut_power(primary);
    cluster.run(ms(1_000));
    assert_eq!(cluster.referee.records(), records);
    cluster.start(primary);
    cluster.settle();
}

/// From the fault to the next commit through a standby, for each of some seeds.
pub fn failover_times(seeds: u64, fault: fn(&mut Cluster, u32)) -> Vec<std::time::Duration> {
    let time = |seed| {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        cluster.run_loaded(ms(100 + seed % 50));
        let [primary, standby, _] = cluster.roles();
        fault(&mut cluster, primary);
        cluster.round_trip(standby)
    };
    let mut times: Vec<_> = (0..seeds).map(time).collect();
    times.sort();
    times
}

#[test]
fn commits_resume_soon_after_the_primary_is_lost() {
    assert!(failover_times(50, Cluster::kill)[49] < ms(100));
    assert!(failover_times(50, Cluster::isolate)[49] < ms(500));
    assert!(failover_times(50, Cluster::deafen)[49] < ms(1_000));
}

#[test]
fn a_standby_that_was_cut_off_does_not_disturb_the_primary() {
    let mut cluster = Cluster::new(8, tiny(), 0);
    let [_, standby, _] = cluster.roles();
    cluster.isolate(standby);
    cluster.run_loaded(ms(4_000));
    assert!(!cluster.is_serving(standby));
    cluster.network.cuts.clear();
    cluster.settle();
    assert_eq!(cluster.referee.terms_led(), 1);
    assert_eq!(
        cluster.status(standby).counters.restores,
        2,
        "it was far behind"
    );
}

#[test]
fn a_late_request_for_pre_votes_does_not_upset_an_election() {
    for rival_is_behind in [false, true] {
        let mut cluster = Cluster::new(17, tiny(), 0);
        let [voter, winner, rival] = cluster.roles();
        cluster.run(ms(200));
        cluster.isolate(rival);
        let mut requests = cluster.record(|cluster| cluster.run(ms(500)));
        requests.retain(|(from, ..)| *from == VoterId(rival).into());
        cluster.network.cuts.clear();
        if rival_is_behind {
            cluster.round_trip(voter);
        }
        cluster.run(ms(500));

        cluster.network.delay = ms(5);
        make_candidate(&mut cluster, winner);
        cluster.run(ms(7));
        let term = cluster.status(winner).term;
        assert_eq!(cluster.status(voter).term, term);
        cluster.network.cuts.insert((winner, voter));
        cluster.replay(&requests, voter);
        cluster.run(ms(100));
        assert_eq!(
            (cluster.leader(), cluster.status(voter).term),
            (Some(winner), term)
        );
    }
}

#[test]
fn a_standby_far_behind_catches_up_without_the_third_voter() {
    let mut cluster = Cluster::new(9, tiny(), 0);
    let [_, behind, lost] = cluster.roles();
    cluster.isolate(behind);
    cluster.run_loaded(ms(4_000));
    cluster.cut_power(lost);
    cluster.network.cuts.clear();
    cluster.settle();
}

#[test]
fn checkpoints_keep_the_disk_flat() {
    let mut cluster = Cluster::new(12, tiny(), 0);
    let mut seconds = 0;
    // The inputs' sizes are random, so their sum may need a little longer.
    while seconds < 20 || cluster.process(1).released_bytes <= 900_000 {
        cluster.run_loaded(ms(1_000));
        seconds += 1;
        assert!((1..=3).all(|voter| cluster.machine(voter).disk.used_bytes() < 300_000));
        assert!(cluster.referee.records() + 32 > 500 * seconds);
    }
    assert!((1..=3).all(|voter| cluster.status(voter).counters.restores == 1));
}

#[test]
fn slow_committed_state_is_sent_no_more_than_a_window() {
    let mut cluster = Cluster::new(13, tiny(), 1);
    let ([primary, standby, _], edge) = (cluster.roles(), cluster.edges()[0]);
    for slow in [standby, edge] {
        cluster.machine(slow).app_stalled_until = cluster.now + ms(2_000);
    }
    for _ in 0..1_000 {
        cluster.submit(primary, 200);
        cluster.run(ms(1));
    }
    for slow in [standby, edge] {
        let process = cluster.process(slow);
        assert!(process.released_bytes - process.applied_bytes < 2 * tiny().window_bytes);
    }
    cluster.settle();
}

#[test]
fn a_proposal_from_an_ended_lead_is_dropped() {
    let mut cluster = Cluster::new(14, tiny(), 0);
    let (term, records) = (cluster.status(1).term, cluster.referee.records());
    let [primary, standby, _] = cluster.roles();
    cluster.inject(
        primary,
        Event::Propose {
            term: term - 1,
            batch: "stale".into(),
        },
    );
    cluster.inject(
        standby,
        Event::Propose {
            term,
            batch: "stale".into(),
        },
    );
    cluster.run(ms(500));
    assert_eq!(cluster.referee.records(), records);
}

#[test]
fn truncated_and_replayed_messages_do_no_harm() {
    let mut cluster = Cluster::unfounded(15, tiny());
    let sent = cluster.record(|cluster| {
        cluster.found();
        cluster.start(crate::harness::FIRST_EDGE);
        cluster.run_loaded(ms(1_500));
        cluster.isolate(cluster.roles()[0]);
        cluster.run_loaded(ms(1_000));
    });
    cluster.network.cuts.clear();
    for (from, to, message) in sent {
        // Links deliver whole messages, so only cuts inside the header are of interest.
        let cut = message.slice(..cluster.rng.usize(..message.len().min(18)));
        cluster.inject(to, echo(from, cut));
        cluster.inject(to, echo(from, message));
        cluster.run(ms(1));
    }
    cluster.settle();
    assert!(cluster.status(1).counters.messages_refused > 100);
}

#[test]
fn a_standby_that_is_stuck_or_unheard_sends_its_clients_elsewhere() {
    for is_mute in [false, true] {
        let mut cluster = Cluster::new(16, tiny(), 0);
        let [primary, standby, _] = cluster.roles();
        if is_mute {
            cluster.network.cuts.insert((standby, primary));
        } else {
            cluster.machine(standby).disk_stalled_until = cluster.now + ms(60_000);
            cluster.submit(primary, 100_000);
        }
        cluster.run_until(ms(5_000), "it stops serving", |cluster| {
            !cluster.is_serving(standby)
        });
        assert!(cluster.is_serving(primary));
    }
}

#[test]
fn a_standby_on_a_narrow_link_sends_its_clients_elsewhere() {
    // The log outruns the link, or else only the standby's own calls do.
    for (log_bytes, call_bytes) in [(1_000, 0), (0, 1_000)] {
        let mut cluster = Cluster::new(17, Tuning::default(), 0);
        let [primary, narrow, other] = cluster.roles();
        cluster.run_loaded(ms(500));
        cluster.network.narrow_nodes.insert(narrow, 200_000);
        cluster.run_until(ms(7_000), "it stops serving", |cluster| {
            cluster.submit(other, log_bytes);
            cluster.submit(narrow, call_bytes);
            !cluster.is_serving(narrow)
        });
        assert!(cluster.is_serving(primary) && cluster.is_serving(other));
        cluster.network.narrow_nodes.clear();
        cluster.run(cluster.backlog());
        cluster.settle();
    }
}

/// The standbys would give way to it, and wait for an election that it cannot hold.
#[test]
fn a_deaf_primary_does_not_stand_again_ahead_of_the_standbys() {
    assert!(failover_times(1_000, Cluster::deafen)[999] < ms(700));
}
