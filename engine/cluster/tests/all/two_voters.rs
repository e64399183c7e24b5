//! Two voters go on soon after the third has gone: after a clean stop, or on an operator's word.

use worldkeep_cluster::{Command, CommandError, Tuning, VoterId};
use worldkeep_log::MemoryDisk;

use crate::absence::{assert_waits, pair_and_third, restart_from};
use crate::harness::{Cluster, FIRST_EDGE, Name, ms, tiny};

fn stop_cleanly(cluster: &mut Cluster, voter: Name) {
    cluster.command(voter, Command::PrepareToStop).unwrap();
    cluster.kill(voter);
}

fn waits_for(cluster: &Cluster, voter: Name) -> String {
    cluster.status(voter).waiting_for.unwrap_or_default()
}

#[track_caller]
fn follow_advice(cluster: &mut Cluster, pair: [Name; 2], gone: Name) {
    cluster.run(ms(4_000));
    for voter in pair {
        let words = waits_for(cluster, voter);
        assert!(words.contains(&format!("go-on-without {gone}")), "{words}");
    }
    for voter in pair {
        (cluster.command(voter, Command::GoOnWithout(VoterId(gone)))).unwrap();
    }
}

#[test]
fn a_voter_restarts_cleanly_however_soon_after_another_has_gone() {
    for (seed, pause) in (0..24).zip([0, 300, 10_000].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        cluster.run_loaded(ms(100));
        let mut roles = cluster.roles();
        cluster.rng.shuffle(&mut roles);
        let [stays, restarts, gone] = roles;
        match seed % 2 {
            0 => stop_cleanly(&mut cluster, gone),
            _ => cluster.cut_power(gone),
        }
        cluster.run(ms(pause));
        stop_cleanly(&mut cluster, restarts);
        if seed % 4 < 2 {
            cluster.machine(restarts).disk = MemoryDisk::default();
        }
        cluster.start(restarts);
        cluster.round_trip(stays);
        cluster.start(gone);
        cluster.settle();
    }
}

#[test]
fn a_plain_restart_puts_nobody_out_and_does_not_wait() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    for voter in 1..=3 {
        let began = cluster.now;
        stop_cleanly(&mut cluster, voter);
        assert!(cluster.now.since(began) < ms(10));
        cluster.run(ms(10_000));
        for other in cluster.up() {
            assert!(!cluster.status(other).voters.iter().any(|it| it.is_refused));
        }
        cluster.start(voter);
        cluster.settle();
    }
}

#[test]
fn the_last_voter_to_stop_does_not_wait() {
    let mut cluster = Cluster::new(2, Tuning::default(), 0);
    cluster.kill(1);
    cluster.kill(2);
    let began = cluster.now;
    stop_cleanly(&mut cluster, 3);
    assert!(cluster.now.since(began) < ms(10));
}

#[test]
fn two_voters_go_on_at_an_operators_word_and_the_third_comes_back() {
    for gone in 0..3 {
        let mut cluster = Cluster::new(3, tiny(), 1);
        let mut roles = cluster.roles();
        cluster.isolate(roles[1]);
        cluster.run_loaded(ms(300));
        (1..=3).for_each(|voter| cluster.cut_power(voter));
        cluster.network.cuts.clear();
        roles.rotate_left(gone);
        let [gone, pair @ ..] = roles;
        pair.iter().for_each(|voter| cluster.start(*voter));
        follow_advice(&mut cluster, pair, gone);
        cluster.settle();

        // No second consent is needed.
        cluster.run_loaded(ms(2_000));
        restart_from(&mut cluster, pair[0], MemoryDisk::default());
        cluster.settle();
        cluster.start(gone);
        cluster.settle();
        cluster.cut_power(pair[1]);
        cluster.round_trip(gone);
    }
}

#[test]
fn the_word_also_lets_a_voter_that_was_out_stand_in() {
    for (seed, restarted) in (0..).zip([&[][..], &[2], &[0, 2]]) {
        let (mut cluster, roles @ [stays, gone, third]) = pair_and_third(seed);
        cluster.cut_power(gone);
        cluster.run(ms(1_500));
        cluster.network.cuts.clear();
        for role in restarted {
            cluster.cut_power(roles[*role]);
            cluster.start(roles[*role]);
        }
        follow_advice(&mut cluster, [stays, third], gone);
        cluster.settle();
        cluster.start(gone);
        cluster.settle();
    }
}

#[test]
fn a_word_to_one_of_a_pair_that_needed_none_does_not_hold_up_the_other() {
    let (mut cluster, [told, other, gone]) = pair_and_third(6);
    for voter in [told, other] {
        cluster.cut_power(voter);
        cluster.start(voter);
    }
    (cluster.command(told, Command::GoOnWithout(VoterId(gone)))).unwrap();
    cluster.round_trip(other);
}

#[test]
fn the_word_is_refused_while_the_third_is_heard_and_ends_with_the_run() {
    let mut cluster = Cluster::new(4, Tuning::default(), 0);
    let go_on = || Command::GoOnWithout(VoterId(3));
    let refusal = CommandError::StillAlive(VoterId(3));
    assert_eq!(cluster.command(1, go_on()), Err(refusal));
    (1..=3).for_each(|voter| cluster.cut_power(voter));
    (1..=2).for_each(|voter| cluster.start(voter));
    follow_advice(&mut cluster, [1, 2], 3);
    restart_from(&mut cluster, 1, MemoryDisk::default());
    assert_waits(&mut cluster, 1);
}

#[test]
fn an_edge_that_shows_the_operator_wrong_holds_the_two_up() {
    let mut cluster = Cluster::new(5, Tuning::default(), 1);
    let [primary, behind, gone] = cluster.roles();
    cluster.run(ms(500));
    let old = cluster.machine(primary).disk.copy();
    cluster.cut_power(behind);
    cluster.round_trip(FIRST_EDGE);
    cluster.cut_power(gone);
    restart_from(&mut cluster, primary, old);
    cluster.start(behind);
    follow_advice(&mut cluster, [primary, behind], gone);
    cluster.run(ms(5_000));
    let words = [primary, behind].map(|voter| waits_for(&cluster, voter));
    assert!(
        words.iter().any(|it| it.contains("accept-loss")),
        "{words:?}"
    );
    assert_eq!(cluster.leader(), None);
}

type Fault = fn(&mut Cluster, Name);

/// The voter that was gone still has the stand-in out, and only the lost disk knew better.
#[test]
fn a_disk_that_is_lost_after_a_stand_in_waits_for_the_stand_in() {
    let pause: Fault = |cluster, voter| cluster.pause(voter, cluster.now + ms(600_000));
    let absences = [Cluster::isolate, Cluster::cut_power, pause];
    for seed in 0..24 {
        let (mut cluster, [mut stays, mut gone, stand_in]) = pair_and_third(seed);
        if seed / 12 == 1 {
            (stays, gone) = (gone, stays);
        }
        let disk = match seed / 6 % 2 {
            0 => cluster.machine(stays).disk.copy(),
            _ => MemoryDisk::default(),
        };
        cluster.round_trip(stays);
        cluster.run(ms(500));
        cluster.network.cuts.clear();
        absences[seed as usize % 3](&mut cluster, gone);
        follow_advice(&mut cluster, [stays, stand_in], gone);
        cluster.round_trip(stays);

        cluster.network.cuts.clear();
        absences[seed as usize / 3 % 2](&mut cluster, stand_in);
        restart_from(&mut cluster, stays, disk);
        cluster.pause(gone, cluster.now);
        if !cluster.is_up(gone) {
            cluster.start(gone);
        }
        assert_waits(&mut cluster, stays);
        cluster.network.cuts.clear();
        if !cluster.is_up(stand_in) {
            cluster.start(stand_in);
        }
        cluster.settle();
    }
}

/// Also returns the partner's disk from just before, and how many records that has.
fn after_a_stand_in(seed: u64) -> (Cluster, [Name; 3], MemoryDisk, u64) {
    let (mut cluster, [stays, gone, stand_in]) = pair_and_third(seed);
    cluster.run(ms(500));
    let old = cluster.machine(stays).disk.copy();
    let records = cluster.referee.records();
    cluster.cut_power(gone);
    cluster.run(ms(1_500));
    cluster.network.cuts.clear();
    follow_advice(&mut cluster, [stays, stand_in], gone);
    cluster.round_trip(stays);
    cluster.run(ms(500));
    (cluster, [stays, gone, stand_in], old, records)
}

#[test]
fn an_old_disk_after_a_stand_in_needs_no_operator_while_the_stand_in_runs() {
    for seed in [0, 3, 6] {
        let (mut cluster, [stays, gone, _], old, _) = after_a_stand_in(seed);
        restart_from(&mut cluster, stays, old);
        cluster.start(gone);
        cluster.round_trip(stays);
        cluster.settle();
    }
}

/// The copy leaves no trace, so the old pair goes on. The stand-in must keep its commits.
#[test]
fn a_stand_in_that_the_old_pair_has_left_behind_says_so() {
    let absences: [Fault; 2] = [Cluster::isolate, Cluster::cut_power];
    for (seed, send_away) in [1, 2, 4, 5, 7, 8]
        .into_iter()
        .zip(absences.into_iter().cycle())
    {
        let (mut cluster, [stays, gone, stand_in], old, records) = after_a_stand_in(seed);
        let end = cluster.status(stand_in).log_end;
        let hash = |cluster: &mut Cluster| cluster.process(stand_in).app.committed.unwrap().hash;
        let state = hash(&mut cluster);

        send_away(&mut cluster, stand_in);
        cluster.referee.accept_loss_after(records);
        restart_from(&mut cluster, stays, old);
        cluster.start(gone);
        cluster.round_trip(stays);
        cluster.network.cuts.clear();
        if !cluster.is_up(stand_in) {
            cluster.start(stand_in);
        }
        cluster.run(ms(8_000));
        if cluster.status(stays).erased.is_some() {
            assert!(!cluster.is_serving(stand_in));
            // One that never stopped may have been elected, which adds an entry.
            assert!(cluster.status(stand_in).log_end == end || hash(&mut cluster) == state);
        } else {
            crate::rollbacks::assert_is_set_aside(&mut cluster, stand_in);
            assert_eq!(cluster.status(stand_in).log_end, end);
        }
    }
}

/// The disk is lost at the stand-in's first commit, and the absent voter is back at once.
#[test]
fn no_voter_stands_in_while_the_absent_one_would_vouch_for_an_empty_disk() {
    for (seed, command) in (0..).zip([Command::GoOnWithout, Command::Remove]) {
        let (mut cluster, [stays, gone, stand_in]) = pair_and_third(seed);
        cluster.network.cuts.clear();
        cluster.isolate(gone);
        cluster.run(ms(2_100));
        for voter in [stays, stand_in] {
            cluster.command(voter, command(VoterId(gone))).unwrap();
        }
        assert!(waits_for(&cluster, stays).contains("stands in"));
        cluster.round_trip(stays);
        cluster.network.cuts.clear();
        cluster.isolate(stand_in);
        restart_from(&mut cluster, stays, MemoryDisk::default());
        assert_waits(&mut cluster, stays);
    }
}

#[test]
fn one_of_a_pair_that_was_away_for_long_needs_an_operator_only_if_its_disk_is_lost() {
    let (mut cluster, [primary, standby, out]) = pair_and_third(7);
    cluster.cut_power(primary);
    cluster.run(ms(15_000));
    cluster.start(primary);
    assert!(cluster.round_trip(primary) < ms(1_500));

    cluster.cut_power(standby);
    cluster.run(ms(15_000));
    restart_from(&mut cluster, standby, MemoryDisk::default());
    follow_advice(&mut cluster, [primary, standby], out);
    cluster.round_trip(standby);
    cluster.network.cuts.clear();
    cluster.settle();
}

#[test]
fn a_voter_that_pauses_while_another_stops_cleanly_goes_on_with_the_third() {
    for (seed, pause) in (0..12).zip([1_500, 3_000].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        cluster.run_loaded(ms(100));
        let mut roles = cluster.roles();
        cluster.rng.shuffle(&mut roles);
        let [stays, stops, paused] = roles;
        cluster.pause(paused, cluster.now + ms(pause));
        stop_cleanly(&mut cluster, stops);
        cluster.round_trip(stays);
    }
}

#[test]
fn a_clean_stop_waits_only_briefly_for_a_voter_whose_process_has_ended() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    cluster.kill(3);
    let began = cluster.now;
    stop_cleanly(&mut cluster, 2);
    assert!(cluster.now.since(began) < ms(2_500));
}

/// Returns the voter that stays, one that has stopped cleanly, and one that was cut off meanwhile.
fn stop_beside_a_silent_voter(seed: u64) -> (Cluster, [Name; 3]) {
    let mut cluster = Cluster::new(seed, tiny(), 0);
    cluster.run_loaded(ms(100));
    let mut roles = cluster.roles();
    cluster.rng.shuffle(&mut roles);
    cluster.isolate(roles[2]);
    stop_cleanly(&mut cluster, roles[1]);
    (cluster, roles)
}

#[test]
fn a_voter_that_was_silent_for_a_whole_clean_stop_goes_on_with_the_third() {
    for (seed, pause) in (0..12).zip([0, 500, 5_000, 60_000].into_iter().cycle()) {
        let (mut cluster, [stays, stopped, silent]) = stop_beside_a_silent_voter(seed);
        cluster.run(ms(pause));
        let old = cluster.machine(stays).disk.copy();
        cluster.network.cuts.clear();
        cluster.round_trip(stays);

        // The two disks that had it out must not go on without that commit.
        cluster.cut_power(silent);
        restart_from(&mut cluster, stays, old);
        cluster.start(stopped);
        cluster.run(ms(15_000));
        assert_eq!(cluster.leader(), None);
        cluster.start(silent);
        cluster.settle();
    }
}

#[test]
fn the_silent_voter_is_not_let_back_in_by_one_alone_once_the_stopped_one_has_restarted() {
    for seed in 0..6 {
        let (mut cluster, [stays, stopped, _]) = stop_beside_a_silent_voter(seed);
        cluster.start(stopped);
        cluster.round_trip(stays);
        cluster.cut_power(stopped);
        cluster.run(ms(2_000));
        cluster.network.cuts.clear();
        cluster.run(ms(15_000));
        assert_eq!(cluster.leader(), None);
    }
}

/// A known issue. These disks are those that must wait in
/// `a_voter_that_was_silent_for_a_whole_clean_stop_goes_on_with_the_third`.
#[test]
#[should_panic(expected = "the two wait for the third")]
fn two_voters_go_on_if_one_restarts_after_the_other_stopped_beside_a_silent_third() {
    let (mut cluster, [stays, stopped, _]) = stop_beside_a_silent_voter(1);
    cluster.kill(stays);
    cluster.start(stays);
    cluster.start(stopped);
    cluster.run(ms(60_000));
    assert!(cluster.leader().is_some(), "the two wait for the third");
}
