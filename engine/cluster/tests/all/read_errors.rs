//! Files that cannot be read during one start, and can again afterwards.

use worldkeep_cluster::{Command, Tuning};
use worldkeep_log::Disk;
use worldkeep_schema::WorldId;

use crate::harness::{Cluster, Name, State, ms, tiny};
use crate::losses::{assert_waits_for_operator, copies, restart_from};
use crate::one_voter::world_of_one;

fn stopped_world(voters: usize, tuning: Tuning) -> Cluster {
    let mut cluster = match voters {
        1 => world_of_one(1, tuning, 0),
        _ => Cluster::new(1, tuning, 0),
    };
    for _ in 0..90 {
        cluster.submit(1, 1_000);
        cluster.run(ms(10));
    }
    cluster.settle();
    cluster.up().into_iter().for_each(|it| cluster.kill(it));
    cluster
}

fn files(cluster: &mut Cluster, voter: Name, prefix: &str) -> Vec<String> {
    let mut names = cluster.machine(voter).disk.list().unwrap();
    names.retain(|name| name.starts_with(prefix));
    names
}

/// Each bit of `chosen` stands for one of each disk's files. The referee requires every record.
fn survive(mut cluster: Cluster, chosen: u32, is_at_end: bool) {
    let voters = cluster.voters.clone();
    for &voter in &voters {
        let disk = cluster.machine(voter).disk.clone();
        for (bit, name) in files(&mut cluster, voter, "").iter().enumerate() {
            if chosen >> bit & 1 == 1 {
                let mut end = None;
                disk.tamper(name, |it| end = it.iter().rposition(|byte| *byte != 0));
                disk.make_unreadable(name, end.filter(|_| is_at_end).unwrap_or(0));
            }
        }
        if chosen == u32::MAX {
            disk.fail_reads();
        }
        cluster.start(voter);
        disk.heal_reads();
    }
    cluster.run(ms(4_000));
    let (world, image) = (WorldId([2; 16]), State::default().image());
    assert!(cluster.command(1, Command::Found { world, image }).is_err());
    voters.iter().for_each(|voter| cluster.kill(*voter));
    voters.iter().for_each(|voter| cluster.start(*voter));
    cluster.run(ms(4_000));
    cluster.settle();
}

#[test]
fn no_record_is_lost_whichever_files_cannot_be_read_for_one_start() {
    for (voters, tuning) in [1, 3]
        .into_iter()
        .flat_map(|it| [(it, tiny()), (it, Tuning::default())])
    {
        let count = files(&mut stopped_world(voters, tuning.clone()), 1, "").len();
        for chosen in (1..1 << count).chain([u32::MAX]) {
            for is_at_end in [false, true] {
                println!("{voters} voters, files {chosen:b} of {count}, at the end: {is_at_end}");
                survive(stopped_world(voters, tuning.clone()), chosen, is_at_end);
            }
        }
    }
}

#[test]
fn no_world_is_founded_on_or_beside_a_disk_that_could_not_be_read() {
    let mut cluster = stopped_world(3, Tuning::default());
    let unread = cluster.machine(1).disk.clone();
    unread.fail_reads();
    restart_from(
        &mut cluster,
        [
            (1, unread.clone()),
            crate::losses::empty(2),
            crate::losses::empty(3),
        ],
    );
    unread.heal_reads();
    cluster.run(ms(3_000));
    for voter in 1..=3 {
        let (world, image) = (WorldId([2; 16]), State::default().image());
        assert!(
            cluster
                .command(voter, Command::Found { world, image })
                .is_err()
        );
    }
    assert_waits_for_operator(&mut cluster, &[1]);
}

#[test]
fn a_checkpoint_that_was_given_up_is_deleted_and_never_loaded_if_it_is_put_back() {
    for (later_calls, is_put_back) in [(1, false), (1, true), (300, true)] {
        let mut cluster = stopped_world(1, tiny());
        let [(_, before)] = copies(&mut cluster, [1]);
        let disk = cluster.machine(1).disk.clone();
        let newest = files(&mut cluster, 1, "checkpoint-").pop().unwrap();
        for name in files(&mut cluster, 1, "log-").iter().chain([&newest]) {
            disk.make_unreadable(name, 0);
        }
        // No later checkpoint is to take its place.
        cluster.tuning = Tuning::default();
        cluster.start(1);
        disk.heal_reads();
        assert_waits_for_operator(&mut cluster, &[1]);
        let kept = cluster.process(1).app.committed.unwrap().records;
        assert!(kept < cluster.referee.records());
        cluster.referee.accept_loss_after(kept);
        cluster.process(1).records_at_start = kept;
        cluster.command(1, Command::AcceptLoss).unwrap();
        (0..later_calls).for_each(|_| cluster.settle());
        cluster.run(ms(2_000));
        cluster.kill(1);
        assert!(!disk.list().unwrap().contains(&newest));
        if is_put_back {
            disk.create(&newest).unwrap();
            before.tamper(&newest, |old| {
                disk.tamper(&newest, |new| new.clone_from(old))
            });
        }
        cluster.start(1);
        cluster.settle();
    }
}

#[test]
fn voters_that_can_read_their_whole_logs_again_need_no_consent() {
    let mut cluster = stopped_world(3, Tuning::default());
    for voter in 1..=3 {
        let disk = cluster.machine(voter).disk.clone();
        disk.fail_reads();
        cluster.start(voter);
        disk.heal_reads();
    }
    cluster.run(ms(4_000));
    (1..=3).for_each(|voter| cluster.kill(voter));
    (1..=3).for_each(|voter| cluster.start(voter));
    cluster.run(ms(10_000));
    let words = cluster.status(1).waiting_for.unwrap_or_default();
    assert!(
        !words.starts_with("an operator"),
        "they wait for an operator"
    );
    cluster.settle();
}

pub fn start_blind(cluster: &mut Cluster, voter: Name) {
    let disk = cluster.machine(voter).disk.clone();
    disk.fail_reads();
    cluster.start(voter);
    disk.heal_reads();
    cluster.run(ms(4_000));
    cluster.kill(voter);
}

#[test]
fn several_starts_that_read_nothing_need_no_consent_either() {
    let mut cluster = stopped_world(1, tiny());
    (0..3).for_each(|_| start_blind(&mut cluster, 1));
    cluster.start(1);
    cluster.settle();
}

#[test]
fn a_start_that_reads_nothing_hides_no_real_loss() {
    for is_lost_first in [true, false] {
        let mut cluster = stopped_world(1, Tuning::default());
        let before = cluster.machine(1).disk.copy();
        cluster.start(1);
        cluster.round_trip(1);
        cluster.kill(1);
        let (disk, names) = (
            cluster.machine(1).disk.clone(),
            files(&mut cluster, 1, "log-"),
        );
        // Only the note of the synced end shows that there were later groups.
        let lose_last_groups = || {
            for name in &names {
                before.tamper(name, |old| disk.tamper(name, |new| new.clone_from(old)));
            }
        };
        is_lost_first.then(lose_last_groups);
        start_blind(&mut cluster, 1);
        (!is_lost_first).then(lose_last_groups);
        cluster.start(1);
        assert_waits_for_operator(&mut cluster, &[1]);
    }
}

/// Without their count of runs, an earlier run's claim would pass for a later one.
#[test]
fn voters_that_could_not_read_their_logs_ignore_the_messages_of_earlier_runs() {
    let mut cluster = stopped_world(3, tiny());
    let restart = |cluster: &mut Cluster| {
        cluster.up().into_iter().for_each(|it| cluster.kill(it));
        (1..=3).for_each(|voter| cluster.start(voter));
        cluster.run(ms(4_000));
    };
    (0..4).for_each(|_| restart(&mut cluster));
    let old = cluster.record(|cluster| cluster.run(ms(100)));
    (1..=3).for_each(|voter| cluster.kill(voter));
    // Its checkpoint is then all that any of them knows of the world.
    for name in files(&mut cluster, 3, "log-") {
        cluster.machine(3).disk.tamper(&name, |it| it.fill(1));
    }
    cluster.start(3);
    for voter in 1..=2 {
        let disk = cluster.machine(voter).disk.clone();
        disk.fail_reads();
        cluster.start(voter);
        disk.heal_reads();
    }
    cluster.run(ms(4_000));
    restart(&mut cluster);
    (1..=3).for_each(|voter| _ = cluster.command(voter, Command::AcceptLoss));
    cluster.settle();
    cluster.kill(1);
    cluster.settle();
    (2..=3).for_each(|voter| cluster.replay(&old, voter));
    cluster.run(ms(20_000));
    assert!(
        cluster.is_serving(2),
        "old messages stop the two: {:?}",
        cluster.status(2).waiting_for
    );
}
