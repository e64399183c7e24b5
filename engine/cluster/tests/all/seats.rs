//! Changes of the roster, which commit through the log.

use std::time::Duration;

use worldkeep_cluster::{Command, CommandError, Event, Fatal, VoterId};
use worldkeep_log::MemoryDisk;
use worldkeep_schema::WorldId;

use crate::harness::{Cluster, Name, State, WORLD, member, ms, tiny};

/// Shorter than any hop or sync.
pub const STEP: Duration = Duration::from_micros(25);

fn replacing(old: Name) -> Command {
    Command::Replace {
        old: VoterId(old),
        new: member(4),
    }
}

pub fn lists(cluster: &Cluster, name: Name, voter: Name) -> bool {
    let voters = cluster.status(name).voters;
    voters.iter().any(|listed| listed.member == member(voter))
}

fn start_newcomer(cluster: &mut Cluster, staying: [Name; 2]) {
    let voters = std::mem::replace(&mut cluster.voters, vec![staying[0], staying[1], 4]);
    cluster.start(4);
    cluster.voters = voters;
}

/// A quiet world whose primary has just been told to replace a standby that runs. Returns the
/// primary, the standby that stays and the one that leaves.
fn begin_replacement(seed: u64) -> (Cluster, [Name; 3]) {
    let mut cluster = Cluster::new(seed, tiny(), 0);
    cluster.run(ms(1_000));
    let roles @ [primary, _, old] = cluster.roles();
    cluster.machine(old).may_stop = true;
    let command = replacing(old);
    cluster.inject(primary, Event::Command { token: 0, command });
    (cluster, roles)
}

/// The same, as far as the primary's appending the roster, which it has not synced yet.
fn log_replacement(seed: u64) -> (Cluster, [Name; 3]) {
    let (mut dry_run, [primary, ..]) = begin_replacement(seed);
    dry_run.run(ms(100));
    let end = dry_run.status(primary).log_end;
    let (mut cluster, roles) = begin_replacement(seed);
    while cluster.status(primary).log_end < end {
        cluster.run(STEP);
    }
    (cluster, roles)
}

/// The times from now, up to `limit`, by which some node has just sent something.
pub fn times_of_messages(mut cluster: Cluster, limit: Duration) -> Vec<Duration> {
    let times = (1..).map(|steps| STEP * steps).take_while(|at| *at < limit);
    let sending = times.filter(|_| !cluster.record(|cluster| cluster.run(STEP)).is_empty());
    [Duration::ZERO].into_iter().chain(sending).collect()
}

pub fn waiting_for(cluster: &Cluster, name: Name) -> String {
    cluster.status(name).waiting_for.unwrap_or_default()
}

/// Does what the statuses ask about a voter that has failed, and requires commits. A machine that
/// was told that it was removed is never started again.
pub fn go_on_after_failure(cluster: &mut Cluster, roles: [Name; 3], failed: Name, returns: bool) {
    let [primary, witness, old] = roles;
    cluster.run(ms(4_000));
    start_newcomer(cluster, [primary, witness]);
    cluster.run(ms(4_000));
    if returns {
        cluster.start(failed);
    } else if cluster.leader().is_none() {
        let advises = |name: &Name| {
            let advice = waiting_for(cluster, *name);
            advice.contains(&format!("voter {failed}")) && advice.contains("remove it")
        };
        assert!(cluster.up().iter().any(advises), "no status names {failed}");
        let survivor = if failed == primary { witness } else { primary };
        let remove = Command::Remove(VoterId(failed));
        assert_eq!(cluster.command(survivor, remove), Ok(()));
    }
    cluster.run(ms(4_000));
    if !lists(cluster, cluster.leader().expect("nobody leads"), 4) {
        assert_eq!(cluster.machine(old).fatal, None);
        cluster.cut_power(4);
    }
    cluster.settle();
}

#[test]
fn a_replacement_survives_the_failure_of_any_voter_after_any_message() {
    for seed in [11, 12] {
        for time in times_of_messages(begin_replacement(seed).0, ms(12)) {
            for (role, returns) in (0..3).flat_map(|role| [(role, false), (role, true)]) {
                println!("seed {seed}: role {role} fails after {time:?}; returns: {returns}");
                let (mut cluster, roles) = begin_replacement(seed);
                cluster.run(time);
                match seed % 2 {
                    0 => cluster.cut_power(roles[role]),
                    _ if cluster.is_up(roles[role]) => cluster.kill(roles[role]),
                    _ => {}
                }
                go_on_after_failure(&mut cluster, roles, roles[role], returns);
            }
        }
    }
}

/// A world with a log to copy, whose newcomer has a slow disk and has just started.
fn begin_catching_up() -> (Cluster, [Name; 2]) {
    let mut cluster = Cluster::new(24, tiny(), 0);
    cluster.run_loaded(ms(20));
    let [primary, witness, old] = cluster.roles();
    cluster.cut_power(old);
    assert_eq!(cluster.command(primary, replacing(old)), Ok(()));
    cluster.machine(4).disk_latency = ms(5);
    start_newcomer(&mut cluster, [primary, witness]);
    cluster.voters = vec![primary, witness, 4];
    (cluster, [primary, witness])
}

#[test]
fn the_survivor_offers_removal_if_a_voter_dies_while_the_newcomer_catches_up() {
    let mut stops = 0;
    for time in times_of_messages(begin_catching_up().0, ms(300)) {
        for role in 0..2 {
            let (mut cluster, staying) = begin_catching_up();
            let (dead, survivor) = (staying[role], staying[1 - role]);
            cluster.run(time);
            cluster.cut_power(dead);
            cluster.run(ms(5_000));
            if cluster.leader().is_none() {
                stops += 1;
                let [words, newcomers] = [survivor, 4].map(|it| waiting_for(&cluster, it));
                assert!(
                    words.contains(&format!("voter {dead};")),
                    "{time:?}: {words}"
                );
                assert!(words.ends_with("remove it"), "{time:?}: {words}");
                assert!(!newcomers.contains("only copy"), "{time:?}: {newcomers}");
                let remove = Command::Remove(VoterId(dead));
                assert_eq!(cluster.command(survivor, remove), Ok(()));
            }
            cluster.settle();
        }
    }
    assert!(stops > 10, "{stops}");
}

/// A quiet world in which the voter in role `asked` has just been told to shut out a dead one.
fn begin_shutting_out(asked: usize, is_replaced: bool) -> (Cluster, [Name; 3]) {
    let mut cluster = Cluster::new(23, tiny(), 0);
    let roles @ [.., gone] = cluster.roles();
    cluster.cut_power(gone);
    cluster.run(ms(3_000));
    let command = match is_replaced {
        true => replacing(gone),
        false => Command::Remove(VoterId(gone)),
    };
    cluster.inject(roles[asked], Event::Command { token: 0, command });
    (cluster, roles)
}

#[test]
fn shutting_out_a_dead_voter_survives_a_power_cut_after_any_message() {
    for (asked, is_replaced) in [(0, true), (0, false), (1, false)] {
        for time in times_of_messages(begin_shutting_out(asked, is_replaced).0, ms(12)) {
            for role in 0..2 {
                println!("asked {asked}, replaced {is_replaced}: {role} fails after {time:?}");
                let (mut cluster, roles) = begin_shutting_out(asked, is_replaced);
                let [primary, witness, gone] = roles;
                cluster.run(time);
                cluster.cut_power(roles[role]);
                cluster.start(roles[role]);
                cluster.run(ms(6_000));
                if lists(&cluster, primary, gone) {
                    let remove = Command::Remove(VoterId(gone));
                    assert_eq!(cluster.command(roles[asked], remove), Ok(()));
                }
                start_newcomer(&mut cluster, [primary, witness]);
                cluster.run(ms(2_000));
                let leader = cluster.leader().expect("nobody leads");
                if !lists(&cluster, leader, 4) {
                    assert_eq!(cluster.command(leader, replacing(gone)), Ok(()));
                }
                cluster.settle();
            }
        }
    }
}

#[test]
fn the_standbys_go_on_when_the_primarys_disk_fails_on_the_roster() {
    let (mut cluster, [primary, witness, old]) = log_replacement(13);
    cluster.machine(primary).disk.fail_after(0);
    cluster.round_trip(witness);
    assert!(lists(&cluster, witness, old));
}

#[test]
fn a_roster_does_not_commit_on_the_voter_that_leaves() {
    let (mut cluster, [primary, witness, old]) = log_replacement(14);
    cluster.network.cuts.insert((primary, witness));
    cluster.cut_power(witness);
    let roster = cluster.status(primary).log_end.index;
    cluster.run(ms(5_000));
    assert!(cluster.status(primary).durable < roster);
    assert!(cluster.is_up(old) && lists(&cluster, primary, old));
}

/// It copies the entry when it restarts. The last release also sent it there.
#[test]
fn two_voters_go_on_though_only_the_one_that_leaves_has_the_roster() {
    let (mut cluster, roles @ [primary, witness, old]) = log_replacement(15);
    (cluster.network.cuts).extend([(primary, witness), (witness, primary)]);
    cluster.kill(old);
    cluster.start(old);
    cluster.run(ms(100));
    assert!(cluster.status(old).log_end > cluster.status(witness).log_end);
    cluster.cut_power(primary);
    go_on_after_failure(&mut cluster, roles, primary, false);
}

#[test]
fn a_voter_is_not_told_to_leave_while_only_one_other_knows_why() {
    let (mut cluster, [primary, witness, old]) = log_replacement(16);
    cluster.network.cuts.insert((witness, primary));
    cluster.run(ms(10));
    assert!(lists(&cluster, witness, 4));
    cluster.network.cuts.insert((primary, witness));
    cluster.run(ms(1_000));
    cluster.cut_power(witness);
    cluster.machine(witness).disk = MemoryDisk::default();
    cluster.network.cuts.clear();
    cluster.run(ms(5_000));
    let remove = Command::Remove(VoterId(witness));
    let refusal = CommandError::Unanswered(VoterId(4));
    assert_eq!(cluster.command(primary, remove.clone()), Err(refusal));
    start_newcomer(&mut cluster, [primary, witness]);
    assert_eq!(cluster.command(primary, remove), Ok(()));
    cluster.kill(4);
    cluster.machine(4).disk = MemoryDisk::default();
    cluster.run(ms(2_000));
    assert!(cluster.is_up(old));
    start_newcomer(&mut cluster, [primary, witness]);
    cluster.run_until(ms(5_000), "the exit", |cluster| !cluster.is_up(old));
    cluster.settle();
}

#[test]
fn a_second_replacement_waits_for_the_first_newcomer() {
    for seed in 0..10 {
        let (mut cluster, [primary, witness, _]) = begin_replacement(seed);
        cluster.machine(primary).disk_latency = ms(4);
        cluster.machine(witness).disk_latency = ms(8);
        cluster.run_until(ms(500), "a reply", |cluster| !cluster.replies.is_empty());
        let to = Some(VoterId(4));
        let second = Command::Replace {
            old: VoterId(witness),
            new: member(5),
        };
        let newcomer = cluster.status(primary).voters.into_iter();
        let synced = newcomer.filter(|voter| voter.member == member(4));
        assert_eq!(Vec::from_iter(synced.map(|it| it.synced)), [Some(0)]);
        for command in [Command::HandOver { to }, second] {
            let result = cluster.command(primary, command);
            assert_eq!(result, Err(CommandError::NoStandby));
        }
        start_newcomer(&mut cluster, [primary, witness]);
        cluster.run(ms(2_000));
        cluster.settle();
    }
}

#[test]
fn a_replacement_is_refused_just_after_the_other_standby_has_died() {
    let (mut cluster, [primary, witness, old]) = begin_replacement(17);
    cluster.cut_power(witness);
    cluster.round_trip(primary);
    cluster.run(ms(2_000));
    assert_eq!(cluster.replies[&0], Err(CommandError::NoStandby));
    assert!(cluster.round_trip(old) < ms(50));
}

#[test]
fn a_voter_that_either_other_one_hears_is_not_removed() {
    let mut cluster = Cluster::new(18, tiny(), 0);
    let [primary, standby, _] = cluster.roles();
    (cluster.network.cuts).extend([(primary, standby), (standby, primary)]);
    cluster.run(ms(4_000));
    for (asked, gone) in [(standby, primary), (primary, standby)] {
        let result = cluster.command(asked, Command::Remove(VoterId(gone)));
        assert_eq!(result, Err(CommandError::StillAlive(VoterId(gone))));
    }
    cluster.network.cuts.clear();
    cluster.settle();
}

#[test]
fn voters_that_have_just_started_do_not_take_the_third_for_silent() {
    let mut cluster = Cluster::new(19, tiny(), 0);
    (1..=2).for_each(|voter| cluster.cut_power(voter));
    cluster.isolate(3);
    (1..=2).for_each(|voter| cluster.start(voter));
    cluster.run(ms(100));
    let command = Command::Remove(VoterId(3));
    cluster.inject(1, Event::Command { token: 0, command });
    cluster.run(ms(500));
    cluster.network.cuts.clear();
    cluster.settle();
    let refusal = CommandError::StillAlive(VoterId(3));
    assert_eq!(cluster.replies[&0], Err(refusal));
}

#[test]
fn two_removals_never_leave_one_voter() {
    let mut cluster = Cluster::new(20, tiny(), 0);
    let [primary, witness, first] = cluster.roles();
    cluster.isolate(first);
    cluster.run(ms(3_000));
    let end = cluster.status(primary).log_end.index;
    let command = Command::Remove(VoterId(first));
    cluster.inject(primary, Event::Command { token: 0, command });
    // An empty entry comes ahead of the roster.
    while cluster.status(primary).log_end.index < end + 2 && cluster.replies.is_empty() {
        cluster.run(STEP);
    }
    cluster.cut_power(witness);
    cluster.network.cuts.clear();
    cluster.run(ms(6_000));
    for asked in [primary, first] {
        let result = cluster.command(asked, Command::Remove(VoterId(witness)));
        assert!(result.unwrap_err().to_string().contains("empty directory"));
    }
    cluster.machine(first).may_stop = true;
    cluster.machine(witness).disk = MemoryDisk::default();
    cluster.start(witness);
    cluster.run(ms(3_000));
    cluster.settle();
}

fn founding(world: WorldId) -> Command {
    let image = State::default().image();
    Command::Found { world, image }
}

#[test]
fn no_world_is_founded_on_the_word_of_voters_that_have_stopped_since() {
    for delay in [0, 10_000] {
        let mut cluster = Cluster::new(21, tiny(), 0);
        (1..=3).for_each(|voter| cluster.kill(voter));
        let disks = [1, 2, 3].map(|voter| std::mem::take(&mut cluster.machine(voter).disk));
        (1..=3).for_each(|voter| cluster.start(voter));
        cluster.run(ms(1_000));
        (2..=3).for_each(|voter| cluster.cut_power(voter));
        cluster.run(ms(delay));
        assert!(delay == 0 || !cluster.status(1).awaits_founding());
        assert!(cluster.command(1, founding(WorldId([2; 16]))).is_err());
        for (voter, disk) in (1..=3).zip(disks).skip(1) {
            cluster.machine(voter).disk = disk;
            cluster.start(voter);
        }
        cluster.settle();
        assert_eq!(cluster.status(1).world, Some(WORLD));
    }
}

#[test]
fn two_voters_that_are_told_to_found_a_world_do_not_both_do_it() {
    for delay in (0..8).map(ms) {
        let mut cluster = Cluster::unfounded(22, tiny());
        cluster.run(ms(1_000));
        for voter in [1, 2] {
            let (token, command) = (voter.into(), founding(WorldId([voter as u8; 16])));
            cluster.inject(voter, Event::Command { token, command });
            cluster.run(delay);
        }
        cluster.run(ms(1_000));
        if cluster.replies.values().all(Result::is_err) {
            cluster.found();
        }
        cluster.settle();
    }
}

#[test]
fn a_replacement_on_a_primary_that_is_cut_off_never_takes_effect() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    cluster.run(ms(200));
    let [primary, witness, old] = cluster.roles();
    cluster.isolate(primary);
    assert_eq!(
        cluster.command(primary, replacing(old)),
        Err(CommandError::TimedOut)
    );
    cluster.round_trip(old);
    cluster.cut_power(witness);
    cluster.machine(witness).disk = MemoryDisk::default();
    cluster.network.cuts.clear();
    cluster.start(witness);
    start_newcomer(&mut cluster, [primary, witness]);
    cluster.run(ms(3_000));
    cluster.cut_power(4);
    cluster.settle();
    assert!((1..=3).all(|voter| lists(&cluster, voter, old)));
}

#[test]
fn a_voter_is_not_replaced_while_it_holds_the_second_copy_of_a_commit() {
    let mut cluster = Cluster::new(2, tiny(), 0);
    let [primary, witness, old] = cluster.roles();
    cluster.machine(witness).disk_stalled_until = cluster.now + ms(1_800);
    cluster.round_trip(primary);
    assert_eq!(
        cluster.command(primary, replacing(old)),
        Err(CommandError::NoStandby)
    );
    assert!(cluster.round_trip(primary) < ms(50));
    cluster.settle();
    assert!(lists(&cluster, primary, old));
}

#[test]
fn a_replacement_that_commits_late_leaves_every_commit_on_both_voters_that_stay() {
    for is_cut_off in [true, false] {
        let (mut cluster, [primary, witness, old]) = log_replacement(3);
        let (records, roster) = (cluster.referee.records(), cluster.status(primary).log_end);
        match is_cut_off {
            true => cluster.isolate(witness),
            false => cluster.machine(witness).disk_stalled_until = cluster.now + ms(2_200),
        }
        cluster.submit(primary, 10);
        cluster.run(ms(100));
        assert_eq!(cluster.status(primary).log_end, roster, "a call got past");
        cluster.run(ms(2_000));
        assert_eq!(cluster.referee.records(), records);
        assert!(cluster.status(old).log_end < roster);
        assert_eq!(cluster.machine(old).fatal, None);

        // With the vote of the one that leaves, the witness could win and drop the roster.
        let is_with_primary = |cut: &(Name, Name)| cut.0 == primary || cut.1 == primary;
        cluster.network.cuts.retain(|cut| !is_with_primary(cut));
        cluster.run(ms(2_000));
        assert_eq!(
            cluster.machine(old).fatal,
            Some(Fatal::Removed(VoterId(old)))
        );
        let [ahead, behind] = [primary, witness].map(|it| cluster.status(it).log_end);
        assert_eq!(ahead, behind);

        cluster.network.cuts.clear();
        start_newcomer(&mut cluster, [primary, witness]);
        cluster.settle();
        assert!(lists(&cluster, witness, 4));
    }
}

#[test]
fn a_primary_commits_a_removal_through_the_log() {
    let mut cluster = Cluster::new(4, tiny(), 1);
    let [primary, witness, gone] = cluster.roles();
    cluster.cut_power(gone);
    cluster.run_loaded(ms(2_500));
    cluster.isolate(primary);
    let remove = Command::Remove(VoterId(gone));
    assert!(cluster.command(primary, remove.clone()).is_err());
    assert!(lists(&cluster, primary, gone));
    cluster.network.cuts.clear();
    cluster.run_loaded(ms(3_000));
    assert_eq!(cluster.command(cluster.leader().unwrap(), remove), Ok(()));
    assert!(!lists(&cluster, primary, gone) && !lists(&cluster, witness, gone));
    cluster.settle();
}

#[test]
fn a_replacement_under_load_holds_commits_up_only_briefly() {
    let mut cluster = Cluster::new(5, tiny(), 2);
    let [primary, _, old] = cluster.roles();
    cluster.cut_power(old);
    cluster.run_loaded(ms(500));
    let command = replacing(old);
    cluster.inject(primary, Event::Command { token: 0, command });
    assert!(cluster.round_trip(primary) < ms(30));
    assert!(lists(&cluster, primary, 4));
}
