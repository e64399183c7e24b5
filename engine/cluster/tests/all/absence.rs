//! A voter that is gone for long, and the restarts of the other two.

use worldkeep_cluster::{Command, Role, Tuning, VoterId};
use worldkeep_log::MemoryDisk;

use crate::harness::{Cluster, Name, TWIN, ms, tiny};
use crate::operations::replace;

pub fn has_out(cluster: &Cluster, voter: Name, gone: Name) -> bool {
    cluster.is_up(voter)
        && (cluster.status(voter).voters.iter()).any(|it| it.is_out && it.member.id.0 == gone)
}

/// Cuts `gone` off until it is out.
pub fn send_away(cluster: &mut Cluster, gone: Name) {
    cluster.isolate(gone);
    let took = cluster.run_until(ms(32_000), "it is out", |cluster| {
        (1..=3).all(|voter| voter == gone || has_out(cluster, voter, gone))
    });
    assert!(took > ms(29_000), "{took:?}");
}

/// The primary, the standby that stays, and the voter that is out.
pub fn pair_and_third(seed: u64) -> (Cluster, [Name; 3]) {
    let mut cluster = Cluster::new(seed, Tuning::default(), 0);
    let roles = cluster.roles();
    send_away(&mut cluster, roles[2]);
    cluster.run_loaded(ms(300));
    (cluster, roles)
}

pub fn restart_from(cluster: &mut Cluster, voter: Name, disk: MemoryDisk) {
    cluster.cut_power(voter);
    cluster.machine(voter).disk = disk;
    cluster.start(voter);
}

#[track_caller]
pub fn assert_waits(cluster: &mut Cluster, voter: Name) {
    cluster.run(ms(5_000));
    assert_eq!(cluster.status(voter).role, Role::Recovering);
}

#[test]
fn two_voters_restart_without_one_that_is_gone_for_good() {
    let (mut cluster, [primary, standby, gone]) = pair_and_third(1);
    cluster.cut_power(gone);
    for voters in [&[primary][..], &[standby], &[primary, standby]] {
        voters.iter().for_each(|voter| cluster.cut_power(*voter));
        voters.iter().for_each(|voter| cluster.start(*voter));
        assert!(cluster.round_trip(primary) < ms(1_500));
    }
}

#[test]
fn an_old_or_empty_disk_loses_nothing_while_a_voter_is_out() {
    let mut cluster = Cluster::new(2, tiny(), 0);
    let [primary, standby, gone] = cluster.roles();
    let old = cluster.machine(primary).disk.copy();
    send_away(&mut cluster, gone);
    for (voter, disk) in [(primary, old), (standby, MemoryDisk::default())] {
        cluster.run_loaded(ms(500));
        restart_from(&mut cluster, voter, disk);
        cluster.round_trip(voter);
    }
    cluster.network.cuts.clear();
    cluster.settle();
}

#[test]
fn a_voter_that_returns_counts_again() {
    for restarts in [false, true] {
        let (mut cluster, [primary, standby, third]) = pair_and_third(3);
        if restarts {
            restart_from(&mut cluster, third, MemoryDisk::default());
        }
        cluster.network.cuts.clear();
        cluster.settle();
        cluster.cut_power(primary);
        cluster.round_trip(standby);
    }
}

#[test]
fn a_voter_that_one_of_the_others_hears_stays_in() {
    let mut cluster = Cluster::new(4, tiny(), 0);
    let [primary, standby, third] = cluster.roles();
    (cluster.network.cuts).extend([(primary, third), (third, primary)]);
    cluster.run(ms(60_000));
    assert!(!has_out(&cluster, primary, third) && !has_out(&cluster, standby, third));
    cluster.cut_power(primary);
    cluster.round_trip(standby);
}

#[test]
fn a_voter_that_is_out_commits_nothing_with_one_of_the_pair_alone() {
    let (mut cluster, [primary, standby, third]) = pair_and_third(5);
    cluster.network.cuts.clear();
    cluster.isolate(standby);
    cluster.run(ms(100));
    let records = cluster.referee.records();
    cluster.submit(primary, 10);
    cluster.run(ms(10_000));
    assert_eq!(cluster.referee.records(), records);

    cluster.cut_power(standby);
    let remove = Command::Remove(VoterId(standby));
    cluster.command(primary, remove).unwrap();
    cluster.round_trip(third);
}

/// One of the pair has not recorded the third's return, since it is lost or its disk is full. It goes on with
/// the other's old disk, which would lose whatever that one had committed with the third.
#[test]
fn a_pair_loses_nothing_to_an_old_disk_after_one_of_them_has_missed_the_thirds_return() {
    for is_full in [false, true] {
        let (mut cluster, [primary, standby, third]) = pair_and_third(1);
        let old = cluster.machine(standby).disk.copy();
        if is_full {
            cluster.machine(primary).disk.set_capacity(Some(0));
            for _ in 0..400 {
                cluster.submit(standby, 250_000);
                cluster.run(ms(20));
            }
        } else {
            cluster.cut_power(primary);
        }
        cluster.network.cuts.clear();
        cluster.run(ms(10_000));
        cluster.submit(standby, 10);
        cluster.run(ms(10_000));
        cluster.isolate(third);
        cluster.cut_power(primary);
        cluster.machine(primary).disk.set_capacity(None);
        restart_from(&mut cluster, standby, old);
        cluster.start(primary);
        cluster.round_trip(primary);
    }
}

/// The commits that follow the return are on the primary and the third alone.
#[test]
fn a_disk_from_the_time_when_a_voter_was_out_does_not_do_without_it_later() {
    for do_both_restart in [false, true] {
        let (mut cluster, [primary, standby, third]) = pair_and_third(6);
        let old = cluster.machine(primary).disk.copy();
        cluster.network.cuts.clear();
        cluster.settle();
        cluster.isolate(standby);
        cluster.run_loaded(ms(100));
        cluster.network.cuts.clear();
        cluster.isolate(third);
        restart_from(&mut cluster, primary, old);
        if do_both_restart {
            cluster.kill(standby);
            cluster.start(standby);
            assert_waits(&mut cluster, standby);
        }
        assert_waits(&mut cluster, primary);
        cluster.network.cuts.clear();
        cluster.settle();
    }
}

#[test]
fn word_from_an_earlier_return_does_not_let_a_voter_back() {
    let (mut cluster, [primary, standby, third]) = pair_and_third(11);
    cluster.network.cuts.clear();
    let earlier = cluster.record(Cluster::settle);
    cluster.run(ms(1_000));
    send_away(&mut cluster, third);
    cluster.network.cuts.clear();
    cluster.isolate(standby);
    cluster.run(ms(1_000));
    let records = cluster.referee.records();
    for message in earlier.chunks(1) {
        cluster.replay(message, primary);
        cluster.run(ms(1));
    }
    cluster.submit(primary, 10);
    cluster.run(ms(5_000));
    assert_eq!(cluster.referee.records(), records);
}

/// The standby's disk has the third out all along, so the primary must not commit without it.
#[test]
fn a_voter_that_has_forgotten_to_refuse_the_third_learns_it_from_the_other() {
    let mut cluster = Cluster::new(12, tiny(), 0);
    let [primary, standby, third] = cluster.roles();
    let before = cluster.machine(primary).disk.copy();
    send_away(&mut cluster, third);
    let during = cluster.machine(primary).disk.copy();
    cluster.network.cuts = [(standby, third), (third, standby)].into();
    cluster.kill(standby);
    cluster.machine(standby).disk_stalled_until = cluster.now + ms(1_000);
    cluster.network.cuts.insert((primary, third));
    cluster.start(standby);
    cluster.run(ms(100));
    cluster.network.cuts.remove(&(primary, third));
    restart_from(&mut cluster, primary, before);
    cluster.run_until(ms(5_000), "the primary is checked", |cluster| {
        cluster.status(primary).role != Role::Recovering
    });
    cluster.submit(third, 10);
    cluster.run(ms(3_000));
    cluster.isolate(third);
    restart_from(&mut cluster, primary, during);
    cluster.round_trip(standby);
    cluster.network.cuts.clear();
    cluster.settle();
}

#[test]
fn a_voter_is_not_out_until_the_standby_has_what_it_helped_to_commit() {
    let mut cluster = Cluster::new(7, tiny(), 0);
    let [primary, standby, third] = cluster.roles();
    cluster.isolate(standby);
    cluster.submit(primary, 20_000);
    cluster.run(ms(100));
    cluster.network.cuts.clear();
    cluster.network.narrow_nodes.insert(standby, 100);
    cluster.isolate(third);
    cluster.run(ms(40_000));
    assert!(!has_out(&cluster, primary, third) && !has_out(&cluster, standby, third));
}

#[test]
fn a_disk_from_an_erased_history_does_not_win_while_a_voter_is_out() {
    let (mut cluster, [primary, standby, _]) = pair_and_third(8);
    let snapshot = [primary, standby].map(|voter| (voter, cluster.machine(voter).disk.copy()));
    let referee = cluster.referee.clone();
    for _ in 0..4 {
        let leader = cluster.leader().unwrap();
        (cluster.command(leader, Command::HandOver { to: None })).unwrap();
        cluster.run_loaded(ms(200));
    }
    let erased = cluster.machine(primary).disk.copy();
    cluster.cut_power(primary);
    cluster.cut_power(standby);
    cluster.run(ms(100));
    cluster.referee = referee;
    for (voter, disk) in snapshot {
        restart_from(&mut cluster, voter, disk);
    }
    cluster.round_trip(primary);
    cluster.machine(primary).may_stop = true;
    restart_from(&mut cluster, primary, erased);
    assert_waits(&mut cluster, primary);
    cluster.kill(standby);
    cluster.start(standby);
    assert_waits(&mut cluster, standby);
}

#[test]
fn a_twin_is_turned_away_while_a_voter_is_out() {
    let (mut cluster, [primary, standby, _]) = pair_and_third(9);
    cluster.machine(standby + TWIN).disk = cluster.machine(standby).disk.copy();
    cluster.machine(standby + TWIN).may_stop = true;
    cluster.start(standby + TWIN);
    cluster.run_loaded(ms(3_000));
    assert!(cluster.is_up(standby) != cluster.is_up(standby + TWIN));
    cluster.round_trip(primary);
}

#[test]
fn a_voter_that_is_out_can_be_replaced() {
    let (mut cluster, [primary, standby, gone]) = pair_and_third(10);
    cluster.cut_power(gone);
    replace(&mut cluster, gone, 4);
    cluster.settle();
    cluster.cut_power(primary);
    cluster.round_trip(standby);
}

#[test]
fn a_voter_that_is_back_at_work_between_two_queries_stays_in() {
    // Queries go twice a second, so this limit can be reached well after one that was lost.
    let tuning = Tuning {
        silence_max: ms(1_400),
        ..Tuning::default()
    };
    let mut returns_in_time = 0;
    for start in (0..500).step_by(100) {
        for away in (600..1_200).step_by(100) {
            let mut cluster = Cluster::new(6, tuning.clone(), 0);
            let [primary, standby, third] = cluster.roles();
            cluster.run_loaded(ms(1_000 + start));
            cluster.isolate(third);
            cluster.run_loaded(ms(away));
            cluster.network.cuts.clear();
            let end = cluster.status(primary).log_end.index;
            cluster.run_loaded(ms(100));
            let is_out =
                |cluster: &Cluster| [primary, standby].map(|it| has_out(cluster, it, third));
            if is_out(&cluster) != [false; 2] || cluster.status(third).durable <= end {
                continue;
            }
            returns_in_time += 1;
            for _ in 0..50 {
                cluster.run_loaded(ms(10));
                assert_eq!(is_out(&cluster), [false; 2], "{start} ms, then {away} ms");
            }
            cluster.cut_power(primary);
            cluster.round_trip(standby);
        }
    }
    assert!(returns_in_time >= 10, "{returns_in_time}");
}

#[test]
fn an_old_answer_does_not_bring_back_a_voter_that_is_out() {
    let mut cluster = Cluster::new(13, Tuning::default(), 0);
    let [primary, standby, gone] = cluster.roles();
    let mut earlier = cluster.record(|cluster| cluster.run_loaded(ms(1_000)));
    earlier.retain(|(from, ..)| *from == VoterId(gone).into());
    send_away(&mut cluster, gone);
    cluster.run(ms(500));
    cluster.kill(standby);
    cluster.replay(&earlier, primary);
    cluster.start(standby);
    cluster.round_trip(standby);
}

#[test]
fn a_voter_that_answers_only_while_one_of_the_pair_is_down_stays_out() {
    let (mut cluster, [_, standby, third]) = pair_and_third(14);
    cluster.cut_power(standby);
    cluster.run(ms(2_000));
    cluster.network.cuts.clear();
    cluster.run(ms(3_000));
    cluster.cut_power(third);
    cluster.run(ms(2_000));
    cluster.start(standby);
    cluster.round_trip(standby);
}

#[test]
fn a_voter_that_serves_again_can_stand_in_for_the_primary_at_once() {
    let (mut cluster, [primary, standby, third]) = pair_and_third(15);
    cluster.network.cuts = [(third, standby)].into();
    cluster.run_until(ms(2_000), "both need it again", |cluster| {
        !has_out(cluster, primary, third) && !has_out(cluster, standby, third)
    });
    // The primary's next word to the standby is lost.
    cluster.network.cuts = [(primary, standby)].into();
    cluster.run(ms(20));
    cluster.network.cuts.clear();
    cluster.run_until(ms(5_000), "it serves", |cluster| cluster.is_serving(third));
    cluster.cut_power(primary);
    cluster.round_trip(standby);
}

#[test]
fn a_voter_takes_back_its_word_that_the_third_is_silent() {
    let mut cluster = Cluster::new(16, Tuning::default(), 0);
    let [primary, standby, third] = cluster.roles();
    cluster.network.cuts = [(third, primary)].into();
    cluster.run(ms(1_000));
    cluster.isolate(third);
    // Only the primary has missed it for 30 s, and it is back before the standby has.
    cluster.run(ms(29_200));
    cluster.network.cuts = [(third, standby)].into();
    for _ in 0..200 {
        cluster.run_loaded(ms(10));
        let voters = cluster.status(standby).voters;
        assert!(voters.iter().all(|voter| !voter.is_refused));
    }
}

#[test]
fn heartbeats_that_waited_in_a_cut_link_do_not_make_a_voter_that_is_out_serve() {
    let mut cluster = Cluster::new(17, Tuning::default(), 0);
    let [primary, _, third] = cluster.roles();
    let delayed = cluster.record(|cluster| cluster.run(ms(200)));
    cluster.isolate(third);
    cluster.run(ms(35_000));
    assert!(has_out(&cluster, primary, third));
    cluster.replay(&delayed, third);
    for _ in 0..100 {
        cluster.run(ms(10));
        assert!(!cluster.is_serving(third));
    }
    cluster.network.cuts.clear();
    cluster.run_until(ms(5_000), "it serves", |cluster| cluster.is_serving(third));
}

/// The third copies an entry from the primary, which then loses it, and later gets it back with an
/// old disk. Two disks now hold it in its own term, though the standby has committed another.
#[test]
fn an_entry_that_a_voter_copied_while_it_was_out_does_not_pass_for_a_commit() {
    for seed in 0..12 {
        let (mut cluster, [primary, standby, third]) = pair_and_third(seed);
        cluster.run(ms(500));
        let without_entry = cluster.machine(primary).disk.copy();
        cluster.isolate(standby);
        cluster.submit(primary, 10);
        cluster.run(ms(1_500));
        cluster.kill(third);
        cluster.network.cuts = [(primary, standby), (standby, primary)].into();
        cluster.start(third);
        cluster.run(ms(1_000));
        let end = cluster.status(primary).log_end;
        assert!(cluster.status(third).log_end == end && cluster.status(standby).log_end < end);
        let with_entry = cluster.machine(primary).disk.copy();

        cluster.isolate(third);
        cluster.run(ms(1_500));
        cluster.network.cuts.clear();
        cluster.isolate(third);
        restart_from(&mut cluster, primary, without_entry);
        cluster.round_trip(standby);
        cluster.run_loaded(ms(10 + 50 * seed));

        restart_from(&mut cluster, primary, with_entry);
        for voter in [standby, third].into_iter().take(1 + seed as usize % 2) {
            cluster.kill(voter);
            cluster.start(voter);
        }
        cluster.network.cuts.clear();
        cluster.settle();
    }
}

#[test]
fn a_voter_that_is_out_does_not_help_to_put_out_one_of_the_pair() {
    for away in 0..2 {
        let (mut cluster, roles @ [.., third]) = pair_and_third(18);
        cluster.cut_power(roles[away]);
        cluster.run(ms(3_000));
        cluster.network.cuts.clear();
        cluster.run(ms(35_000));
        cluster.cut_power(third);
        cluster.run(ms(3_000));
        cluster.start(roles[away]);
        cluster.round_trip(roles[away]);
    }
}

/// What was sent to it meanwhile waits, and is the first that it hears.
#[test]
fn a_voter_that_was_paused_until_it_was_out_serves_only_once_it_can_stand_in() {
    for (role, pauses) in [(0, 1), (1, 1), (1, 2)] {
        let mut cluster = Cluster::new(19, Tuning::default(), 0);
        let paused = cluster.roles()[role];
        let pair = Vec::from_iter((1..=3).filter(|voter| *voter != paused));
        if pauses > 1 {
            cluster.isolate(paused);
        }
        for _ in 0..pauses {
            cluster.pause(paused, cluster.now + ms(35_000 / pauses));
            cluster.run(ms(35_000 / pauses + 1));
        }
        assert!(!cluster.is_serving(paused), "{role}, {pauses}");
        cluster.network.cuts.clear();
        cluster.run_until(ms(5_000), "it serves", |cluster| cluster.is_serving(paused));
        cluster.cut_power(pair[0]);
        cluster.round_trip(pair[1]);
    }
}
