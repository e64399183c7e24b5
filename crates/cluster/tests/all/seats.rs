//! Changes of the roster, which commit through the log.

use worldkeep_cluster::{Command, CommandError, Event, Fatal, VoterId};
use worldkeep_log::MemoryDisk;

use crate::harness::{Cluster, Name, member, ms, tiny};

fn replacing(old: Name) -> Command {
    Command::Replace {
        old: VoterId(old),
        new: member(4),
    }
}

fn lists(cluster: &Cluster, name: Name, voter: Name) -> bool {
    let voters = cluster.status(name).voters;
    voters.iter().any(|listed| listed.member == member(voter))
}

fn start_newcomer(cluster: &mut Cluster, staying: [Name; 2]) {
    let voters = std::mem::replace(&mut cluster.voters, vec![staying[0], staying[1], 4]);
    cluster.start(4);
    cluster.voters = voters;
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
    let mut cluster = Cluster::new(3, tiny(), 0);
    cluster.run(ms(200));
    let [primary, witness, old] = cluster.roles();
    let records = cluster.referee.records();
    cluster.machine(old).may_stop = true;
    cluster.isolate(witness);
    cluster.network.cuts.insert((old, primary));
    let command = replacing(old);
    cluster.inject(primary, Event::Command { token: 0, command });
    cluster.submit(primary, 10);
    cluster.run(ms(100));
    cluster.network.cuts.remove(&(old, primary));
    cluster.run(ms(2_000));
    assert_eq!(
        cluster.machine(old).fatal,
        Some(Fatal::Removed(VoterId(old)))
    );
    assert_eq!(cluster.referee.records(), records);

    cluster.network.cuts.clear();
    start_newcomer(&mut cluster, [primary, witness]);
    cluster.settle();
    assert!(lists(&cluster, witness, 4));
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
