//! Two processes with one voter's number.

use worldkeep_cluster::{Command, Fatal, Role, VoterId};
use worldkeep_log::MemoryDisk;

use crate::harness::{Cluster, Name, TWIN, ms, tiny};
use crate::losses::assert_waits_for_operator;

fn start_twin(cluster: &mut Cluster, voter: Name, disk: MemoryDisk) -> Name {
    let twin = cluster.machine(voter + TWIN);
    (twin.disk, twin.may_stop) = (disk, true);
    cluster.start(voter + TWIN);
    voter + TWIN
}

#[track_caller]
fn assert_lost(cluster: &mut Cluster, name: Name) {
    let twin = Fatal::Twin(VoterId(name % TWIN));
    assert_eq!(cluster.machine(name).fatal.take(), Some(twin));
}

#[test]
fn a_twin_of_a_working_voter_stops_and_disturbs_nobody() {
    for (role, is_copy) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cluster = Cluster::new(1, tiny(), 1);
        let (voter, terms) = (cluster.roles()[role], cluster.referee.terms_led());
        let disk = match is_copy {
            true => cluster.machine(voter).disk.copy(),
            false => MemoryDisk::default(),
        };
        let twin = start_twin(&mut cluster, voter, disk);
        cluster.run_until(ms(3_000), "the twin to stop", |cluster| {
            assert!(cluster.is_serving(voter) && !cluster.is_serving(twin));
            !cluster.is_up(twin)
        });
        assert_lost(&mut cluster, twin);
        assert_eq!(cluster.referee.terms_led(), terms);
        cluster.settle();
    }
}

/// Nobody dials it, so its own links must last until the holder has echoed.
#[test]
fn a_twin_of_the_lowest_voter_stops_though_the_holder_is_slow_to_echo() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        cluster.network.separate(&[1], &[2, 3], ms(20));
        cluster.run(ms(25 * seed));
        let disk = match seed % 2 {
            0 => cluster.machine(1).disk.copy(),
            _ => MemoryDisk::default(),
        };
        cluster.machine(1 + TWIN).is_unlisted = true;
        let twin = start_twin(&mut cluster, 1, disk);
        cluster.run_until(ms(3_000), "the twin to stop", |cluster| {
            !cluster.is_up(twin)
        });
        assert_lost(&mut cluster, twin);
    }
}

#[test]
fn the_loser_stays_out_while_the_holder_restarts() {
    let mut cluster = Cluster::new(2, tiny(), 0);
    let twin = start_twin(&mut cluster, 3, MemoryDisk::default());
    cluster.run_loaded(ms(1_000));
    assert_lost(&mut cluster, twin);
    cluster.cut_power(twin);
    cluster.kill(3);
    cluster.start(twin);
    cluster.run_loaded(ms(3_000));
    assert_lost(&mut cluster, twin);
    cluster.start(3);
    cluster.settle();
}

#[test]
fn a_holder_that_was_displaced_while_cut_off_commits_nothing_more() {
    let mut cluster = Cluster::new(3, tiny(), 0);
    let [old, standby, other] = cluster.roles();
    cluster.machine(old).may_stop = true;
    cluster.isolate(old);
    let twin = start_twin(&mut cluster, old, MemoryDisk::default());
    cluster.run_until(ms(3_000), "the twin to serve", |cluster| {
        cluster.is_serving(twin)
    });

    // Each of the two now reaches one other voter.
    cluster.network.cuts.clear();
    for (one, two) in [(old, other), (twin, standby), (standby, other)] {
        cluster.network.cuts.extend([(one, two), (two, one)]);
    }
    cluster.run_loaded(ms(4_000));
    assert!(!cluster.is_serving(old) && !cluster.is_serving(standby));
    cluster.round_trip(twin);
    cluster.network.cuts.clear();
    cluster.run_loaded(ms(2_000));
    assert_lost(&mut cluster, old);
    cluster.settle();
}

#[test]
fn twins_that_reach_the_voters_in_opposite_orders_do_not_both_pass() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let [primary, standby, voter] = cluster.roles();
        cluster.kill(voter);
        cluster.run_loaded(ms(100));
        cluster.network.cuts = [(voter, primary), (voter + TWIN, standby)].into();
        cluster.machine(voter).may_stop = true;
        cluster.start(voter);
        let twin = start_twin(&mut cluster, voter, MemoryDisk::default());
        cluster.run_loaded(ms(100));
        cluster.network.cuts.clear();
        cluster.run_loaded(ms(2_000));
        assert_ne!(cluster.is_up(voter), cluster.is_up(twin));
        cluster.settle();
    }
}

#[test]
fn a_holder_takes_its_seat_back_from_a_twin_that_has_died() {
    let mut cluster = Cluster::new(5, tiny(), 0);
    cluster.isolate(3);
    let twin = start_twin(&mut cluster, 3, MemoryDisk::default());
    cluster.run_loaded(ms(3_000));
    assert!(cluster.is_serving(twin));
    cluster.cut_power(twin);
    cluster.network.cuts.clear();
    cluster.run_until(ms(1_000), "the restart rule", |cluster| {
        cluster.status(3).role == Role::Recovering
    });
    cluster.settle();
}

#[test]
fn a_disk_is_not_shut_out_for_a_twin_that_has_yet_to_copy_the_log() {
    let mut cluster = Cluster::new(8, tiny(), 0);
    cluster.isolate(3);
    cluster.machine(3 + TWIN).disk_stalled_until = cluster.now + ms(60_000);
    let twin = start_twin(&mut cluster, 3, MemoryDisk::default());
    cluster.run_loaded(ms(2_000));
    cluster.network.cuts.clear();
    cluster.run_loaded(ms(3_000));
    cluster.cut_power(twin);
    cluster.settle();
    assert!(cluster.is_serving(3));
}

#[test]
fn a_twin_does_not_answer_for_the_voter_that_holds_a_commit() {
    let mut cluster = Cluster::new(6, tiny(), 0);
    let [primary, forgetful, behind] = cluster.roles();
    let old = [primary, forgetful].map(|voter| cluster.machine(voter).disk.copy());
    cluster.isolate(behind);
    cluster.round_trip(primary);
    cluster.network.cuts.clear();
    cluster.isolate(primary);
    cluster.cut_power(forgetful);
    cluster.machine(forgetful).disk = old[1].copy();
    // Both twins are running, so only the one that holds the seat may speak for it.
    cluster.network.cuts.insert((primary + TWIN, behind));
    start_twin(&mut cluster, primary, old[0].copy());
    cluster.start(forgetful);
    cluster.run(ms(3_000));
    assert_eq!(cluster.status(forgetful).role, Role::Recovering);
    cluster.cut_power(primary + TWIN);
    cluster.network.cuts.clear();
    cluster.settle();
}

#[test]
fn a_restart_waits_for_no_silence() {
    let mut cluster = Cluster::new(7, tiny(), 0);
    let standby = cluster.roles()[1];
    for (stop, limit) in [
        (Cluster::kill as fn(&mut _, _), 15),
        (Cluster::cut_power, 40),
    ] {
        stop(&mut cluster, standby);
        cluster.start(standby);
        cluster.run_until(ms(limit), "recovery", |cluster| {
            cluster.status(standby).role == Role::Standby
        });
        cluster.settle();
    }
}

#[test]
fn a_clone_does_not_displace_a_working_voter_that_is_far_away() {
    for (round_trip, role, is_clone_near) in [(40, 0, false), (40, 1, true), (120, 0, true)] {
        let mut cluster = Cluster::new(9, tiny(), 0);
        let voter = cluster.roles()[role];
        let others = Vec::from_iter((1..=3).filter(|other| *other != voter));
        let far = [voter, voter + TWIN];
        let far = &far[..if is_clone_near { 1 } else { 2 }];
        cluster.network.separate(far, &others, ms(round_trip));
        let disk = cluster.machine(voter).disk.copy();
        cluster.run_loaded(ms(1_200));
        let twin = start_twin(&mut cluster, voter, disk);
        cluster.run_loaded(ms(3_000));
        assert_lost(&mut cluster, twin);
        cluster.settle();
    }
}

/// The holder's last commit is on one other disk, which goes back just as the twin takes the seat.
#[test]
fn a_displaced_holder_with_commits_that_the_others_lack_is_not_told_to_empty_its_disk() {
    for restarts in [false, true] {
        let mut cluster = Cluster::new(10, tiny(), 0);
        let [holder, forgetful, behind] = cluster.roles();
        cluster.run(ms(500));
        let (old, referee) = (
            cluster.machine(forgetful).disk.copy(),
            cluster.referee.clone(),
        );
        cluster.isolate(behind);
        cluster.round_trip(holder);
        cluster.run(ms(500));
        cluster.network.cuts.clear();
        cluster.isolate(holder);
        cluster.cut_power(forgetful);
        (cluster.machine(forgetful).disk, cluster.referee) = (old, referee);
        cluster.start(forgetful);
        let twin = start_twin(&mut cluster, holder, MemoryDisk::default());
        cluster.round_trip(twin);

        cluster.machine(holder).may_stop = true;
        if restarts {
            cluster.kill(holder);
            cluster.start(holder);
        }
        cluster.network.cuts.clear();
        cluster.run(ms(3_000));
        let fatal = &cluster.machine(holder).fatal;
        assert_eq!(*fatal, Some(Fatal::DiskOfOtherHistory));
    }
}

/// The holder's last commit is on one other disk, which goes back while the holder is paused and a
/// twin takes its seat. Returns the holder, that voter and the third, and the records before that commit.
fn with_paused_holder(seed: u64, is_clone: bool) -> (Cluster, [Name; 3], u64) {
    let mut cluster = Cluster::new(seed, tiny(), 0);
    let [holder, forgetful, behind] = cluster.roles();
    cluster.run(ms(500));
    let (old, records) = (
        cluster.machine(forgetful).disk.copy(),
        cluster.referee.records(),
    );
    let twins_disk = match is_clone {
        true => cluster.machine(holder).disk.copy(),
        false => MemoryDisk::default(),
    };
    cluster.isolate(behind);
    cluster.round_trip(holder);
    cluster.run(ms(500));
    cluster.machine(holder).may_stop = true;
    cluster.pause(holder, cluster.now + ms(1_500));
    cluster.network.cuts.clear();

    // Slow disks keep both restarts from ending until the holder has been back for a second.
    cluster.cut_power(forgetful);
    cluster.machine(forgetful).disk = old;
    for name in [forgetful, holder + TWIN] {
        cluster.machine(name).disk_stalled_until = cluster.now + ms(2_600);
    }
    cluster.start(forgetful);
    start_twin(&mut cluster, holder, twins_disk);
    (cluster, [holder, forgetful, behind], records)
}

#[test]
fn a_displaced_holder_that_is_heard_before_the_restarts_end_loses_no_commit() {
    let (mut cluster, [holder, forgetful, behind], _) = with_paused_holder(11, false);
    let (twin, terms) = (holder + TWIN, cluster.referee.terms_led());
    cluster.run(ms(2_500));
    for name in [holder, twin, forgetful] {
        assert_eq!(cluster.status(name).role, Role::Recovering, "{name}");
    }
    assert_eq!(cluster.referee.terms_led(), terms);

    assert_waits_for_operator(&mut cluster, &[twin, forgetful, behind]);
    cluster.kill(twin);
    cluster.settle();
    assert!(cluster.is_serving(holder));
}

#[test]
fn one_voter_that_hears_a_displaced_holder_is_enough() {
    for seed in 0..24 {
        let (is_clone, deaf, holder_dies) = (seed % 2 == 0, seed / 2 % 2, seed / 4 % 2 == 0);
        let (mut cluster, [holder, others @ ..], _) = with_paused_holder(seed, is_clone);
        let deaf = others[deaf as usize];
        cluster.network.cuts = [(holder, deaf), (deaf, holder)].into();
        cluster.run(ms(2_500));
        if holder_dies {
            cluster.kill(holder);
        }
        assert_waits_for_operator(&mut cluster, &[holder + TWIN, others[0], others[1]]);

        cluster.kill(holder + TWIN);
        cluster.network.cuts.clear();
        if holder_dies {
            cluster.start(holder);
        }
        cluster.settle();
    }
}

/// The holder comes back at each moment of the restarts and the election that follows them.
#[test]
fn a_displaced_holder_is_never_told_to_empty_the_only_copy_of_a_commit() {
    let (mut waited, mut went_on) = (0, 0);
    for moment in (2_500..3_200).step_by(5) {
        let (mut cluster, [holder, _, behind], records) = with_paused_holder(moment, false);
        cluster.pause(holder, cluster.now + ms(moment));
        // The referee is to allow the loss that nobody could know of.
        cluster.referee.accept_loss_after(records);
        for voter in cluster.up() {
            cluster.process(voter).records_at_start = records;
        }
        let terms = cluster.referee.terms_led();
        cluster.run(ms(moment + 5));
        let twins = [holder + TWIN, holder % 3 + 1, (holder + 1) % 3 + 1];
        let has_begun = (twins.iter()).any(|it| cluster.status(*it).role == Role::Primary);
        cluster.run(ms(3_000));
        if cluster.referee.terms_led() == terms {
            assert_waits_for_operator(&mut cluster, &[behind]);
            assert!(cluster.is_up(holder));
            waited += 1;
        } else {
            assert!(has_begun, "{moment}");
            let fatal = &cluster.machine(holder).fatal;
            assert_eq!(*fatal, Some(Fatal::DiskOfOtherHistory), "{moment}");
            went_on += 1;
        }
    }
    assert!(waited > 20 && went_on > 20, "{waited} {went_on}");
}

#[test]
fn the_voters_go_on_without_a_displaced_holders_commit_once_an_operator_consents() {
    for seed in 0..8 {
        let (mut cluster, [holder, forgetful, behind], records) =
            with_paused_holder(seed, seed % 2 == 0);
        let voters = [holder + TWIN, forgetful, behind];
        cluster.run(ms(2_500));
        assert_waits_for_operator(&mut cluster, &voters);
        cluster.referee.accept_loss_after(records);
        for voter in voters {
            cluster.process(voter).records_at_start = records;
            assert_eq!(cluster.command(voter, Command::AcceptLoss), Ok(()));
        }
        cluster.run(ms(3_000));
        let fatal = &cluster.machine(holder).fatal;
        assert_eq!(*fatal, Some(Fatal::DiskOfOtherHistory));
        cluster.settle();
        cluster.kill(behind);
        cluster.start(behind);
        cluster.settle();
    }
}

/// The referee sees that no record changes, and that the clone serves only once it has them all.
#[test]
fn a_clone_that_displaces_a_stalled_holder_loses_no_commit() {
    let mut displaced = 0;
    for seed in 0..120 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let roles = cluster.roles();
        let (holder, behind) = (roles[seed as usize % 2], roles[2]);
        let disk = cluster.machine(holder).disk.copy();
        // The latest commits are on the holder's disk and one other.
        cluster.isolate(behind);
        cluster.run_loaded(ms(100 + seed));
        cluster.machine(holder).may_stop = true;
        cluster.pause(holder, cluster.now + ms(20 + 5 * seed));
        cluster.network.cuts.clear();
        let twin = start_twin(&mut cluster, holder, disk);
        cluster.run_loaded(ms(3_000));
        assert_ne!(cluster.is_up(holder), cluster.is_up(twin));
        let loser = if cluster.is_up(twin) { holder } else { twin };
        assert_lost(&mut cluster, loser);
        displaced += u32::from(loser == holder);
        cluster.settle();
    }
    assert!(displaced > 20, "{displaced}");
}
