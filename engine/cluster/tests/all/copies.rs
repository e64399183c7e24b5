//! Machines that keep the log without a vote, and what operators are told of them.

use std::time::Duration;

use worldkeep_cluster::{Command, CommandError, Fatal, Role, Tuning, VoterId, VoterStatus};
use worldkeep_log::MemoryDisk;

use crate::absence::restart_from;
use crate::harness::{Cluster, Name, State, WORLD, member, ms, tiny};

pub const COPIES: [Name; 3] = [5, 6, 7];

pub fn with_copies(seed: u64, tuning: Tuning, voters: &[Name]) -> Cluster {
    let mut cluster = Cluster::unfounded(seed, tuning);
    (1..=3).for_each(|voter| cluster.kill(voter));
    (cluster.voters, cluster.copies) = (voters.into(), COPIES.into());
    cluster.referee.has_one_voter = voters.len() == 1;
    for name in voters.iter().chain(&COPIES) {
        restart_from(&mut cluster, *name, MemoryDisk::default());
    }
    cluster.command(1, found()).unwrap();
    cluster.settle();
    cluster
}

fn found() -> Command {
    let image = State::default().image();
    Command::Found {
        world: WORLD,
        image,
    }
}

fn copy_as_seen_by(cluster: &Cluster, voter: Name, copy: Name) -> VoterStatus {
    let mut copies = cluster.status(voter).copies.into_iter();
    copies.find(|it| it.member == member(copy)).unwrap()
}

#[test]
fn a_copy_follows_through_failovers_and_lost_disks_and_never_takes_a_seat() {
    let mut cluster = with_copies(1, tiny(), &[1, 2, 3]);
    let old = cluster.machine(5).disk.copy();
    cluster.run_loaded(ms(2_000));
    restart_from(&mut cluster, 5, old);
    restart_from(&mut cluster, 6, MemoryDisk::default());
    cluster.kill(cluster.leader().unwrap());
    cluster.run_loaded(ms(1_000));
    cluster.run(ms(40_000));
    cluster.settle();
    for copy in COPIES {
        assert_eq!(cluster.status(copy).role, Role::Copy);
    }
    let (old, new) = (VoterId(cluster.roles()[1]), member(5));
    assert_eq!(
        cluster.command(cluster.leader().unwrap(), Command::Replace { old, new }),
        Err(CommandError::NumberOfCopy(VoterId(5)))
    );
}

#[test]
fn copies_make_no_majority() {
    let mut cluster = with_copies(2, tiny(), &[1, 2, 3]);
    let [primary, one, other] = cluster.roles();
    [one, other]
        .into_iter()
        .for_each(|standby| cluster.isolate(standby));
    let records = cluster.referee.records();
    cluster.submit(primary, 10);
    cluster.run(ms(40_000));
    assert_eq!(cluster.referee.records(), records);
}

#[test]
fn a_copy_outlasts_a_replacement_with_a_higher_number() {
    let mut cluster = with_copies(3, tiny(), &[1, 2, 3]);
    let [primary, stays, old] = cluster.roles();
    cluster.kill(old);
    let (old, new) = (VoterId(old), member(9));
    (cluster.command(primary, Command::Replace { old, new })).unwrap();
    cluster.voters = vec![primary, stays, 9];
    cluster.start(9);
    restart_from(&mut cluster, 6, MemoryDisk::default());
    cluster.settle();
    cluster.run(ms(1_000));
    (cluster.command(
        primary,
        Command::HandOver {
            to: Some(VoterId(9)),
        },
    ))
    .unwrap();
    cluster.settle();
}

#[test]
fn a_copy_that_has_a_voters_number_stops() {
    let mut cluster = with_copies(4, tiny(), &[1, 2, 3]);
    cluster.cut_power(3);
    (cluster.voters, cluster.copies) = (vec![1, 2, 4], vec![3]);
    cluster.machine(3).may_stop = true;
    restart_from(&mut cluster, 3, MemoryDisk::default());
    cluster.run(ms(3_000));
    assert_eq!(
        cluster.machine(3).fatal,
        Some(Fatal::CopyHasSeat(VoterId(3)))
    );
}

#[test]
fn each_voter_knows_where_the_others_run_and_how_far_a_copy_lags() {
    let mut cluster = with_copies(5, tiny(), &[1, 2, 3]);
    let lag = |cluster: &Cluster, voter| copy_as_seen_by(cluster, voter, 5).lag.unwrap();
    cluster.run_loaded(ms(1_000));
    assert!(lag(&cluster, 1) < ms(50));
    cluster.isolate(5);
    cluster.run_loaded(ms(20_000));
    let [primary, standby, _] = cluster.roles();
    cluster.kill(primary);
    cluster.run(ms(1_000));
    let known = lag(&cluster, standby);
    assert!((ms(21_000)..ms(22_500)).contains(&known), "{known:?}");
    let copy = copy_as_seen_by(&cluster, standby, 5);
    assert_eq!(
        (copy.is_working, copy.place.zone),
        (false, Some("zone-5".into()))
    );
    for voter in cluster.status(standby).voters {
        let name = voter.member.id.0;
        assert_eq!(voter.is_working, name != primary);
        assert_eq!(voter.place.zone, Some(format!("zone-{name}")));
    }
    cluster.network.cuts.clear();
    cluster.settle();
    cluster.run(ms(1_000));
    assert_eq!(lag(&cluster, standby), Duration::ZERO);
    assert!(copy_as_seen_by(&cluster, standby, 5).is_working);
}

#[test]
fn voters_that_have_lost_all_disks_go_on_from_the_furthest_copy_with_consent() {
    for voters in [&[1, 2, 3][..], &[1]] {
        let mut cluster = with_copies(6, tiny(), voters);
        [5, 7].into_iter().for_each(|copy| cluster.isolate(copy));
        cluster.run_loaded(ms(2_000));
        cluster.run(ms(100));
        voters.iter().for_each(|voter| cluster.cut_power(*voter));
        cluster.network.cuts.clear();
        (voters.iter()).for_each(|it| restart_from(&mut cluster, *it, MemoryDisk::default()));
        assert!(cluster.command(1, found()).is_err());
        cluster.run(ms(10_000));
        for &voter in voters {
            let status = cluster.status(voter);
            assert!(status.waiting_for.unwrap().contains("accept-loss"));
            assert_eq!(status.log_end, cluster.status(6).log_end);
        }
        (voters.iter()).for_each(|voter| _ = cluster.command(*voter, Command::AcceptLoss));
        cluster.settle();
    }
}

#[test]
fn old_disks_on_all_voters_do_not_pass_unseen_beside_a_copy() {
    let mut cluster = with_copies(7, tiny(), &[1, 2, 3]);
    let disks = [1, 2, 3].map(|voter| (voter, cluster.machine(voter).disk.copy()));
    cluster.run_loaded(ms(300));
    (1..=3).for_each(|voter| cluster.cut_power(voter));
    disks
        .into_iter()
        .for_each(|(voter, disk)| restart_from(&mut cluster, voter, disk));
    cluster.run(ms(10_000));
    assert_eq!(cluster.leader(), None);
    assert!((cluster.status(1).waiting_for.unwrap()).contains("accept-loss"));
}

#[test]
fn a_copy_of_another_world_says_so_and_misleads_no_empty_voter() {
    let mut other = Cluster::unfounded(8, tiny());
    other.copies = vec![5];
    [1, 2, 3, 5]
        .into_iter()
        .for_each(|name| restart_from(&mut other, name, MemoryDisk::default()));
    let (world, image) = (worldkeep_schema::WorldId([9; 16]), State::default().image());
    other.command(1, Command::Found { world, image }).unwrap();
    other.settle();
    other.run_loaded(ms(2_000));

    let mut cluster = with_copies(8, tiny(), &[1, 2, 3]);
    cluster.cut_power(5);
    // The referee knows only one world's records.
    cluster.machine(5).disk_stalled_until = cluster.now + ms(60_000);
    restart_from(&mut cluster, 5, other.machine(5).disk.copy());
    let [primary, emptied, _] = cluster.roles();
    cluster.network.cuts.insert((primary, emptied));
    restart_from(&mut cluster, emptied, MemoryDisk::default());
    cluster.run(ms(500));
    cluster.network.cuts.clear();
    cluster.run_until(ms(5_000), "the empty voter serves", |it| {
        it.is_serving(emptied)
    });
    cluster.kill(primary);
    cluster.round_trip(emptied);
    assert!((cluster.status(5).waiting_for.unwrap()).contains("another world"));
    let (world, end) = (
        worldkeep_schema::WorldId([8; 16]),
        cluster.status(5).log_end,
    );
    let voters = vec![VoterId(5)];
    cluster.run(ms(2_000));
    let refusal = cluster.command(5, Command::Promote { world, voters, end });
    assert!(
        matches!(refusal, Err(CommandError::StillAlive(_))),
        "{refusal:?}"
    );
}

#[test]
fn a_copy_may_have_the_number_of_a_voter_that_the_log_still_names() {
    let mut cluster = Cluster::new(9, Tuning::default(), 0);
    let [primary, first, second] = cluster.roles();
    for (old, new, stays) in [(first, 4, second), (second, 5, 4)] {
        cluster.kill(old);
        let (old, member) = (VoterId(old), member(new));
        (cluster.command(primary, Command::Replace { old, new: member })).unwrap();
        cluster.voters = vec![primary, stays, new];
        cluster.start(new);
        cluster.settle();
        // The rosters must come in separate messages.
        (0..4).for_each(|_| _ = cluster.submit(primary, 250_000));
        cluster.settle();
    }
    cluster.copies = vec![second];
    for voter in cluster.voters.clone() {
        cluster.kill(voter);
        cluster.start(voter);
        cluster.settle();
    }
    restart_from(&mut cluster, second, MemoryDisk::default());
    cluster.settle();
}
