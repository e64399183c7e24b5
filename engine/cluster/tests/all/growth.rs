//! A world of one voter grows to three.

use worldkeep_cluster::{Command, CommandError, ConfigError, Event, Role, Tuning, VoterId};
use worldkeep_log::MemoryDisk;

use crate::harness::{Cluster, FIRST_EDGE, Name, TWIN, member, ms, tiny};
use crate::known_issues::commits_within;
use crate::one_voter::{refusal, world_of_one};
use crate::readiness::promises_survival;

fn grow_to(voters: &[Name]) -> Command {
    let voters = voters.iter().copied().map(member).collect();
    Command::Grow { voters }
}

/// Voter 1 has not read its new file yet.
fn with_newcomers(seed: u64, tuning: Tuning) -> Cluster {
    let mut cluster = world_of_one(seed, tuning, 1);
    cluster.run_loaded(ms(1_000));
    cluster.voters = vec![1, 2, 3];
    (2..=3).for_each(|name| restart_from(&mut cluster, name, MemoryDisk::default()));
    cluster
}

fn grow(cluster: &mut Cluster) {
    cluster.command(1, grow_to(&[1, 2, 3])).unwrap();
    cluster.referee.has_one_voter = false;
}

fn restart_from(cluster: &mut Cluster, name: Name, disk: MemoryDisk) {
    cluster.cut_power(name);
    cluster.machine(name).disk = disk;
    cluster.start(name);
}

#[test]
fn it_grows_under_load_with_no_election_and_then_survives_its_first_voter() {
    for seed in 0..8 {
        let mut cluster = with_newcomers(seed, tiny());
        let (token, command) = (u64::MAX, grow_to(&[1, 2, 3]));
        cluster.latencies.clear();
        cluster.inject(1, Event::Command { token, command });
        cluster.run_loaded(ms(4_000));
        assert_eq!(cluster.replies[&token], Ok(()));
        cluster.referee.has_one_voter = false;
        cluster.settle();
        let longest = cluster.latencies.iter().max().unwrap();
        assert!(*longest < ms(400), "a call took {longest:?}");
        assert_eq!(cluster.referee.terms_led(), 1);
        assert_eq!(cluster.command(1, grow_to(&[1, 2, 3])), Ok(()));

        cluster.cut_power(1);
        cluster.run_loaded(ms(1_000));
        cluster.settle();
        assert!(!cluster.status(FIRST_EDGE).has_one_voter);
    }
}

/// The referee sees to it that no record is lost or changed.
#[test]
fn a_power_cut_at_any_moment_leaves_one_voter_or_three() {
    for (seed, victims) in (0..120).zip([&[1][..], &[2], &[1, 3], &[1, 2, 3]].into_iter().cycle()) {
        let mut cluster = with_newcomers(seed, tiny());
        cluster.kill(1);
        cluster.start(1);
        cluster.settle();
        let (token, command) = (u64::MAX, grow_to(&[1, 2, 3]));
        cluster.inject(1, Event::Command { token, command });
        cluster.run_loaded(ms(seed / 4 * 2));
        victims.iter().for_each(|it| cluster.cut_power(*it));
        victims.iter().for_each(|it| cluster.start(*it));
        cluster.run_loaded(ms(3_000));
        cluster.settle();
        let has_one_voter = [1, 2, 3].map(|it| cluster.status(it).has_one_voter);
        assert_eq!(has_one_voter, [has_one_voter[0]; 3]);
        cluster
            .command(cluster.leader().unwrap(), grow_to(&[1, 2, 3]))
            .unwrap();
        cluster.referee.has_one_voter = false;
        cluster.settle();
    }
}

#[test]
fn the_first_voters_disk_may_be_lost_as_soon_as_a_newcomer_knows_of_its_seat() {
    for seed in 0..12 {
        let mut cluster = with_newcomers(seed, tiny());
        cluster.kill(1);
        cluster.start(1);
        cluster.settle();
        // Voter 3 serves, but its disk is behind.
        cluster.machine(3).disk_latency = ms(40);
        cluster.machine(2).disk_latency = ms(20);
        let (token, command) = (u64::MAX, grow_to(&[1, 2, 3]));
        cluster.run_loaded(ms(100));
        cluster.inject(1, Event::Command { token, command });
        while cluster.status(2).has_one_voter {
            cluster.run_loaded(ms(2));
        }
        restart_from(&mut cluster, 1, MemoryDisk::default());
        cluster.referee.has_one_voter = false;
        cluster.settle();
    }
}

#[test]
fn a_repeated_order_succeeds_only_once_a_newcomer_has_its_seat() {
    let mut cluster = with_newcomers(4, tiny());
    let (token, command) = (u64::MAX, grow_to(&[1, 2, 3]));
    cluster.inject(1, Event::Command { token, command });
    cluster.run_until(ms(5_000), "the roster", |it| !it.status(1).has_one_voter);
    (2..=3).for_each(|name| cluster.cut_power(name));
    cluster.run(ms(6_000));
    assert_eq!(cluster.replies[&token], Err(CommandError::TimedOut));
    assert_eq!(
        cluster.command(1, grow_to(&[1, 2, 3])),
        Err(CommandError::TimedOut)
    );
    (2..=3).for_each(|name| cluster.start(name));
    cluster.settle();
    grow(&mut cluster);
}

#[test]
fn a_disk_from_when_the_voter_was_alone_waits_for_both_others() {
    let mut cluster = with_newcomers(1, Tuning::default());
    let old = [1, 2].map(|name| cluster.machine(name).disk.copy());
    grow(&mut cluster);
    cluster.run_loaded(ms(1_000));
    cluster.settle();
    cluster.kill(FIRST_EDGE);

    let [first, second] = old;
    cluster.kill(3);
    restart_from(&mut cluster, 1, first);
    restart_from(&mut cluster, 2, second);
    cluster.run(ms(30_000));
    assert_eq!(cluster.leader(), None);
    let awaited = cluster.status(1).waiting_for.unwrap();
    assert!(awaited.starts_with("an answer from voter 3"), "{awaited}");
    cluster.start(3);
    cluster.settle();
}

#[test]
fn each_obstacle_is_named_and_changes_nothing() {
    let mut cluster = world_of_one(2, Tuning::default(), 0);
    for voters in [&[1][..], &[2, 3, 4], &[1, 2, 2]] {
        let result = cluster.command(1, grow_to(voters));
        assert_eq!(result, Err(CommandError::NotGrown(VoterId(1))));
    }
    cluster.voters = vec![1, 2, 3];
    restart_from(&mut cluster, 2, MemoryDisk::default());
    let order = |cluster: &mut Cluster| cluster.command(1, grow_to(&[1, 2, 3])).unwrap_err();
    assert_eq!(order(&mut cluster), CommandError::Unanswered(VoterId(3)));

    cluster.voters = vec![1, 3, 4];
    restart_from(&mut cluster, 3, MemoryDisk::default());
    assert_eq!(order(&mut cluster), CommandError::NoNewcomer(VoterId(3)));

    cluster.voters = vec![1, 2, 3];
    cluster.network.bulk_cuts.insert((1, 3));
    restart_from(&mut cluster, 3, MemoryDisk::default());
    assert!(matches!(
        order(&mut cluster),
        CommandError::NewcomerBehind {
            voter: VoterId(3),
            ..
        }
    ));

    cluster.network.bulk_cuts.clear();
    cluster.settle();
    cluster.run(ms(500));
    cluster.machine(3).disk_stalled_until = cluster.now + ms(1_800);
    assert_eq!(order(&mut cluster), CommandError::NewcomersTooSlow);
    cluster.settle();
    assert!(cluster.status(1).has_one_voter);

    grow(&mut cluster);
    cluster.settle();
    let result = cluster.command(1, grow_to(&[1, 2, 4]));
    assert_eq!(result, Err(CommandError::HasThreeVoters));
    assert_eq!(refusal(&mut cluster, &[1]), Some(ConfigError::TooFewVoters));
}

#[test]
fn copies_become_voters_once_their_own_files_say_so() {
    let mut cluster = world_of_one(3, tiny(), 0);
    cluster.copies = vec![2, 3, 4];
    cluster.kill(1);
    cluster.start(1);
    (2..=4).for_each(|name| restart_from(&mut cluster, name, MemoryDisk::default()));
    cluster.settle();
    cluster.run_loaded(ms(500));
    let result = cluster.command(1, grow_to(&[1, 2, 3]));
    assert_eq!(result, Err(CommandError::NoNewcomer(VoterId(2))));

    (cluster.voters, cluster.copies) = (vec![1, 2, 3], vec![4]);
    for name in [2, 3] {
        cluster.kill(name);
        cluster.start(name);
    }
    grow(&mut cluster);
    cluster.settle();
    cluster.cut_power(1);
    cluster.run(ms(1_000));
    cluster.settle();
    assert_eq!(cluster.status(4).role, Role::Copy);
}

#[test]
fn a_growing_world_goes_on_without_a_newcomer_that_fails_at_any_moment() {
    for (delay, victim) in (0..60).flat_map(|it| [(ms(it), 2), (ms(it), 3)]) {
        let mut cluster = with_newcomers(1, tiny());
        cluster.kill(1);
        cluster.start(1);
        cluster.settle();
        let (token, command) = (u64::MAX, grow_to(&[1, 2, 3]));
        cluster.inject(1, Event::Command { token, command });
        cluster.run_loaded(delay);
        cluster.cut_power(victim);
        let goes_on = commits_within(&mut cluster, 1, ms(60_000));
        cluster.start(victim);
        cluster.round_trip(1);
        assert!(goes_on, "the world waits for the newcomer after {delay:?}");
    }
}

#[test]
fn any_voter_may_be_lost_as_soon_as_the_status_says_so() {
    for (seed, victim) in (0..12).zip((1..=3).cycle()) {
        let mut cluster = with_newcomers(seed, tiny());
        (1..=3).for_each(|name| cluster.machine(name).disk_latency = ms(1 + 30 * (seed / 3)));
        grow(&mut cluster);
        cluster.run_until(ms(10_000), "the promise", |it| promises_survival(it, 1));
        cluster.cut_power(victim);
        cluster.round_trip(victim % 3 + 1);
    }
}

/// The second process has followed the first voter too, but its seat has been used since.
#[test]
fn a_newcomers_twin_does_not_go_on_with_the_first_voter_alone() {
    let mut cluster = with_newcomers(5, tiny());
    cluster.kill(FIRST_EDGE);
    cluster.kill(2);
    cluster.start(2 + TWIN);
    cluster.kill(1);
    cluster.start(1);
    cluster.settle();
    cluster.start(2);
    cluster.isolate(2 + TWIN);
    grow(&mut cluster);
    cluster.run_until(ms(5_000), "three voters", |it| promises_survival(it, 1));
    cluster.isolate(1);
    cluster.round_trip(3);
    cluster.cut_power(2);
    cluster.network.cuts.clear();
    cluster.isolate(3);
    assert!(!commits_within(&mut cluster, 1, ms(10_000)));
    assert_eq!(cluster.status(2 + TWIN).role, Role::Recovering);
    cluster.network.cuts.clear();
    cluster.settle();
}
