//! The restart rule, one clause at a time. Random faults seldom reach the narrower ones.

use worldkeep_cluster::{Command, Event, Role, Tuning, VoterId, term_count};
use worldkeep_log::MemoryDisk;

use crate::harness::{Cluster, FIRST_EDGE, Name, Referee, ms, tiny};
use crate::losses::{accept_loss, assert_waits_for_operator, copies, empty, restart_from};
use crate::operations::replace;

/// Has the primary hand over to `voter`, and returns as soon as that stands.
pub fn make_candidate(cluster: &mut Cluster, voter: Name) {
    let command = Command::HandOver {
        to: Some(VoterId(voter)),
    };
    cluster.inject(cluster.roles()[0], Event::Command { token: 0, command });
    cluster.run_until(ms(20), "a candidate", |cluster| {
        cluster.status(voter).role == Role::Candidate
    });
}

fn idle_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, tiny(), 0);
    cluster.run(ms(200));
    cluster
}

#[test]
fn an_old_or_empty_disk_cannot_elect_a_voter_that_lacks_a_commit() {
    for empty in [false, true] {
        let mut cluster = Cluster::new(10, tiny(), 0);
        let [primary, forgetful, behind] = cluster.roles();
        let old = if empty {
            MemoryDisk::default()
        } else {
            cluster.machine(forgetful).disk.copy()
        };
        cluster.isolate(behind);
        cluster.round_trip(primary);
        cluster.cut_power(primary);
        cluster.cut_power(forgetful);
        cluster.machine(forgetful).disk = old;
        cluster.network.cuts.clear();
        cluster.start(forgetful);
        cluster.run(ms(5_000));
        assert_eq!(cluster.leader(), None);
        let status = cluster.status(forgetful);
        assert_eq!((status.role, status.serving), (Role::Recovering, false));
        assert!(
            status
                .waiting_for
                .unwrap()
                .contains(&format!("voter {primary}"))
        );
        cluster.start(primary);
        cluster.settle();
    }
}

#[test]
fn all_three_recover_from_a_power_cut() {
    let mut cluster = Cluster::new(11, tiny(), 2);
    for round in 0..10 {
        cluster.run_loaded(ms(200 + 31 * round));
        (1..=3).for_each(|voter| cluster.cut_power(voter));
        (1..=3).for_each(|voter| cluster.start(voter));
        cluster.settle();
    }
}

#[test]
fn answers_given_to_an_earlier_run_do_not_count() {
    let mut cluster = idle_cluster(1);
    let [primary, forgetful, behind] = cluster.roles();
    let old = cluster.machine(forgetful).disk.copy();
    cluster.kill(forgetful);
    let answers = cluster.record(|cluster| {
        cluster.start(forgetful);
        cluster.settle();
    });
    cluster.isolate(behind);
    cluster.round_trip(primary);
    cluster.cut_power(primary);
    cluster.cut_power(forgetful);
    cluster.machine(forgetful).disk = old;
    cluster.start(forgetful);
    cluster.replay(&answers, forgetful);
    cluster.run(ms(1_000));
    assert_eq!(cluster.status(forgetful).role, Role::Recovering);
}

#[test]
fn a_restarted_voter_does_not_vote_in_a_term_that_had_begun() {
    let mut cluster = idle_cluster(2);
    let [primary, candidate, forgetful] = cluster.roles();
    cluster
        .network
        .cuts
        .extend([(candidate, primary), (candidate, forgetful)]);
    let requests = cluster.record(|cluster| {
        make_candidate(cluster, candidate);
        cluster.run(ms(5));
    });
    cluster.network.cuts.clear();
    cluster.kill(forgetful);
    cluster.start(forgetful);
    cluster.run_until(ms(50), "recovery", |cluster| {
        cluster.status(forgetful).role == Role::Standby
    });
    cluster.replay(&requests, forgetful);
    cluster.run(ms(20));
    assert_eq!(cluster.status(candidate).role, Role::Candidate);
    cluster.settle();
}

#[test]
fn votes_given_to_another_run_do_not_count() {
    let [mut earlier, mut cluster] = [3, 4].map(idle_cluster);
    let candidate = (1..=3)
        .find(|voter| ![earlier.leader(), cluster.leader()].contains(&Some(*voter)))
        .unwrap();
    let votes = earlier.record(|earlier| {
        make_candidate(earlier, candidate);
        earlier.settle();
    });
    make_candidate(&mut cluster, candidate);
    cluster.deafen(candidate);
    cluster.run(ms(10));
    assert_eq!(
        term_count(cluster.status(candidate).term),
        term_count(earlier.status(candidate).term)
    );
    let terms_led = cluster.referee.terms_led();
    cluster.replay(&votes, candidate);
    for _ in 0..20 {
        cluster.run(ms(1));
        assert_ne!(cluster.status(candidate).role, Role::Primary);
    }
    assert_eq!(cluster.referee.terms_led(), terms_led);
}

/// These votes have the right term and incarnations, so the nonce is the only guard.
#[test]
fn a_vote_counts_only_with_the_candidates_nonce() {
    let mut cluster = idle_cluster(3);
    let candidate = cluster.roles()[1];
    let votes = cluster.record(|cluster| {
        make_candidate(cluster, candidate);
        cluster.deafen(candidate);
        cluster.run(ms(10));
    });
    // A vote ends with its nonce, and one byte that says whether it is granted.
    let mut altered = votes.clone();
    for (_, _, message) in &mut altered {
        let mut bytes = message.to_vec();
        let in_nonce = bytes.len() - 3;
        bytes[in_nonce] ^= 1;
        *message = bytes.into();
    }
    for (sent, role) in [(altered, Role::Candidate), (votes, Role::Primary)] {
        cluster.replay(&sent, candidate);
        cluster.run(ms(5));
        assert_eq!(cluster.status(candidate).role, role);
    }
}

/// These heartbeats are for the voter's present incarnation, so the challenge is the only guard.
#[test]
fn a_heartbeat_from_before_a_voter_had_recovered_does_not_make_it_serve() {
    let mut cluster = idle_cluster(5);
    let [primary, standby, _] = cluster.roles();
    cluster.kill(standby);
    cluster.network.delay = ms(20);
    let heartbeats = cluster.record(|cluster| {
        cluster.start(standby);
        cluster.run_until(ms(2_000), "recovery", |cluster| {
            cluster.status(standby).role == Role::Standby
        });
    });
    cluster.isolate(primary);
    cluster.replay(&heartbeats, standby);
    cluster.run(ms(20));
    assert!(!cluster.is_serving(standby));
    cluster.network.cuts.clear();
    cluster.settle();
}

#[test]
fn an_old_heartbeat_does_not_make_a_restarted_voter_serve() {
    let mut cluster = idle_cluster(5);
    let [primary, standby, _] = cluster.roles();
    let heartbeats = cluster.record(|cluster| cluster.run(ms(200)));
    cluster.round_trip(standby);
    cluster.kill(standby);
    cluster.start(standby);
    cluster.run_until(ms(50), "recovery", |cluster| {
        cluster.status(standby).role == Role::Standby
    });
    cluster.isolate(primary);
    cluster.replay(&heartbeats, standby);
    cluster.run(ms(20));
    assert!(!cluster.is_serving(standby));
    cluster.network.cuts.clear();
    cluster.settle();
}

#[test]
fn an_old_disk_gets_back_what_it_acknowledged_before_the_primary_had_synced_it() {
    let mut cluster = idle_cluster(6);
    let [primary, forgetful, behind] = cluster.roles();
    let old = cluster.machine(forgetful).disk.copy();
    cluster.network.cuts.insert((primary, behind));
    cluster.machine(primary).disk_stalled_until = cluster.now + ms(300);
    cluster.submit(primary, 10);
    cluster.run(ms(10));
    let acknowledged = cluster.status(forgetful).log_end;
    assert!(acknowledged.index > cluster.status(primary).durable);
    cluster.cut_power(forgetful);
    cluster.machine(forgetful).disk = old;
    cluster.start(forgetful);
    cluster.run_until(ms(200), "recovery", |cluster| {
        cluster.status(forgetful).role == Role::Standby
    });
    assert_eq!(cluster.status(forgetful).log_end, acknowledged);
    cluster.network.cuts.clear();
    cluster.settle();
}

#[test]
fn late_word_of_a_sync_on_a_disk_that_was_lost_since_commits_nothing() {
    let mut cluster = idle_cluster(7);
    let [primary, standby, _] = cluster.roles();
    let (old, records) = (
        cluster.machine(primary).disk.copy(),
        cluster.referee.records(),
    );
    cluster.isolate(primary);
    let late = cluster.record(|cluster| {
        cluster.submit(primary, 10);
        cluster.run(ms(10));
    });
    let lost = cluster.status(primary).log_end;
    cluster.cut_power(primary);
    cluster.machine(primary).disk = old;
    cluster.network.cuts.clear();
    cluster.start(primary);
    cluster.run_until(ms(50), "recovery", |cluster| {
        cluster.status(primary).role == Role::Standby
    });
    cluster.replay(&late, standby);
    cluster.run(ms(10));
    assert!(cluster.status(standby).log_end < lost);
    assert_eq!(cluster.referee.records(), records);
    cluster.isolate(standby);
    cluster.round_trip(primary);
    cluster.network.cuts.clear();
    cluster.settle();
}

/// Voters 4 and 5 have replaced 1 and 2. Those and voter 3 are down, with their disks from before that.
pub fn with_old_disks(seed: u64) -> (Cluster, Referee) {
    let mut cluster = idle_cluster(seed);
    let old_disks = [1, 2, 3].map(|voter| cluster.machine(voter).disk.copy());
    let old_referee = cluster.referee.clone();
    for (old, new) in [(1, 4), (2, 5)] {
        cluster.cut_power(old);
        cluster.run_loaded(ms(1_500));
        replace(&mut cluster, old, new);
        cluster.settle();
    }
    cluster.cut_power(3);
    (1..=3)
        .zip(old_disks)
        .for_each(|(voter, disk)| cluster.machine(voter).disk = disk);
    (cluster, old_referee)
}

#[test]
fn an_old_disk_does_not_join_machines_that_were_replaced_since() {
    let (mut cluster, _) = with_old_disks(8);
    [4, 5].into_iter().for_each(|voter| cluster.isolate(voter));
    cluster.start(3);
    let voters = std::mem::replace(&mut cluster.voters, vec![1, 2, 3]);
    (1..=2).for_each(|voter| cluster.start(voter));
    cluster.voters = voters;
    cluster.run(ms(3_000));
    let status = cluster.status(3);
    assert_eq!(status.role, Role::Recovering);
    assert!(status.waiting_for.unwrap().contains("voter 4 or voter 5"));
    cluster.network.cuts.clear();
    cluster.run(ms(2_000));
    cluster.settle();
    assert_eq!(cluster.up(), [3, 4, 5]);
}

/// The files are as old as the disks, so the three would pass for a whole cluster.
#[test]
fn old_machines_elect_nobody_if_their_successors_reach_one_of_them() {
    for seed in 0..10 {
        let (mut cluster, _) = with_old_disks(seed);
        cluster.run(ms(1_000 + 50 * seed));
        cluster.voters = vec![1, 2, 3];
        (1..=3).for_each(|voter| cluster.start(voter));
        cluster.run(ms(3_000));
        cluster.settle();
        assert_eq!(cluster.up(), [3, 4, 5]);
    }
}

#[test]
fn old_machines_that_serve_again_stop_once_their_successors_reach_the_third() {
    for seed in 0..10 {
        let (mut cluster, old_referee) = with_old_disks(seed);
        [4, 5].into_iter().for_each(|voter| cluster.isolate(voter));
        cluster.run(ms(1_000));
        (cluster.voters, cluster.referee) = (vec![1, 2, 3], old_referee);
        (1..=3).for_each(|voter| cluster.start(voter));
        cluster.round_trip(1);
        // The successors still do not hear each other, since one referee cannot judge two histories.
        cluster.network.cuts = [(4, 5), (5, 4)].into();
        cluster.machine(3).may_stop = true;
        cluster.run_until(ms(1_000), "the old machines stop", |cluster| {
            !cluster.is_up(1) && !cluster.is_up(2)
        });
    }
}

/// Only one disk is short at a time, yet neither answer would name the last commit.
#[test]
fn answers_from_either_side_of_two_lost_disks_do_not_make_a_voter_serve() {
    let mut cluster = idle_cluster(9);
    let [primary, standby, behind] = cluster.roles();
    let heartbeats = cluster.record(|cluster| cluster.run(ms(200)));
    let old = [primary, standby].map(|voter| cluster.machine(voter).disk.copy());
    cluster.kill(behind);
    cluster.round_trip(primary);
    let restart = |cluster: &mut Cluster, voter, disk: &MemoryDisk| {
        cluster.cut_power(voter);
        cluster.machine(voter).disk = disk.copy();
        cluster.start(voter);
    };

    // It claims its seat, but asks for no answers until that is synced.
    for voter in [primary, standby] {
        cluster.machine(voter).disk_stalled_until = cluster.now + ms(20);
    }
    cluster.start(behind);
    cluster.run(ms(10));
    cluster.isolate(primary);
    restart(&mut cluster, standby, &old[1]);
    cluster.run(ms(100));
    cluster.network.cuts = [(primary, behind), (behind, primary)].into();
    cluster.run_until(ms(500), "recovery", |cluster| {
        cluster.status(standby).role != Role::Recovering
    });
    cluster.network.cuts.clear();
    cluster.isolate(standby);
    restart(&mut cluster, primary, &old[0]);
    cluster.run(ms(500));
    assert_eq!(cluster.status(behind).role, Role::Recovering);
    cluster.replay(&heartbeats, behind);
    cluster.run(ms(20));
    assert!(!cluster.is_serving(behind));
    cluster.network.cuts.clear();
    cluster.settle();
}

/// Returns a standby that has lost a log of this size, and is down.
fn wiped_standby(log_bytes: u32) -> (Cluster, Name) {
    let tuning = Tuning {
        checkpoint_log_bytes: 8 << 20,
        ..tiny()
    };
    let mut cluster = Cluster::new(12, tuning, 0);
    let [primary, standby, _] = cluster.roles();
    cluster.submit(primary, log_bytes);
    cluster.settle();
    cluster.kill(standby);
    cluster.machine(standby).disk = MemoryDisk::default();
    (cluster, standby)
}

#[test]
fn a_log_is_copied_a_window_for_each_round_trip() {
    let (mut cluster, standby) = wiped_standby(300_000);
    cluster.network.delay = ms(10);
    cluster.start(standby);
    cluster.run_until(ms(2_000), "recovery", |cluster| {
        cluster.status(standby).role != Role::Recovering
    });
    cluster.settle();
}

#[test]
fn repeated_requests_for_a_log_do_not_swamp_a_slow_link() {
    let (mut cluster, standby) = wiped_standby(100_000);
    cluster.network.bytes_per_second = Some(13_000);
    cluster.start(standby);
    cluster.run(ms(1_000));
    cluster.network.delay = ms(700);
    cluster.run(ms(700));
    cluster.network.delay = ms(0);
    cluster.run_until(ms(15_000), "recovery", |cluster| {
        cluster.status(standby).role != Role::Recovering
    });
}

/// The third voter was stopped before the last commits, so no voter has kept running.
#[test]
fn an_edge_is_heeded_after_all_voters_have_restarted_if_one_has_lost_its_disk() {
    for seed in 0..30 {
        let mut cluster = Cluster::new(seed, tiny(), 1);
        let [old] = copies(&mut cluster, [2]);
        cluster.round_trip(FIRST_EDGE);
        cluster.run(ms(500));
        let referee = cluster.referee.clone();
        let [stopped] = copies(&mut cluster, [3]);
        cluster.kill(3);
        cluster.round_trip(FIRST_EDGE);
        let whole = copies(&mut cluster, [2]);
        let is_given_up = seed % 2 == 1;
        if is_given_up {
            cluster.referee = referee;
        }
        restart_from(&mut cluster, [empty(1), old, stopped]);
        if seed % 3 == 1 {
            cluster.network.cuts.insert((FIRST_EDGE, 1));
        }
        assert_waits_for_operator(&mut cluster, &[1, 2, 3]);
        cluster.network.cuts.clear();
        if !is_given_up {
            restart_from(&mut cluster, whole);
            cluster.settle();
        } else {
            cluster.machine(FIRST_EDGE).may_stop = true;
            accept_loss(&mut cluster, &[1, 2, 3]);
            (1..=3).for_each(|voter| _ = cluster.round_trip(voter));
        }
    }
}
