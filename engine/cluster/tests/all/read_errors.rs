//! Files that cannot be read during one start, and can again afterwards.

use worldkeep_cluster::{Command, Event, Tuning};
use worldkeep_log::Disk;
use worldkeep_schema::{FIRST_FORMAT_LEVEL, WorldId};

use crate::absence::send_away;
use crate::harness::{Cluster, Name, State, ms, tiny};
use crate::known_issues::commits_within;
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

#[test]
fn voters_go_on_by_themselves_once_a_read_error_has_passed() {
    for (voters, prefix) in [1, 3]
        .into_iter()
        .flat_map(|it| ["", "log-", "checkpoint-"].map(|prefix| (it, prefix)))
    {
        let mut cluster = stopped_world(voters, tiny());
        for voter in cluster.voters.clone() {
            for name in files(&mut cluster, voter, prefix) {
                cluster.machine(voter).disk.make_unreadable(&name, 0);
            }
            cluster.machine(voter).can_restart = true;
            cluster.start(voter);
        }
        let boot = cluster.process(1).boot;
        cluster.run(ms(20_000));
        assert_eq!(cluster.process(1).boot, boot, "it restarts in vain");
        for voter in cluster.voters.clone() {
            cluster.machine(voter).disk.heal_reads();
        }
        cluster.settle();
    }
}

/// It can read its checkpoint, and no record of its log.
fn start_without_log(cluster: &mut Cluster, voter: Name) {
    let (disk, logs) = (
        cluster.machine(voter).disk.clone(),
        files(cluster, voter, "log-"),
    );
    let flip = |name: &String| disk.tamper(name, |all| all.iter_mut().for_each(|it| *it ^= 1));
    logs.iter().for_each(flip);
    cluster.start(voter);
    logs.iter().for_each(flip);
}

/// The pair is down, and the third is cut off and out.
fn stopped_pair(seed: u64) -> (Cluster, [Name; 3]) {
    let mut cluster = Cluster::new(seed, Tuning::default(), 0);
    (1..=3).for_each(|voter| cluster.kill(voter));
    for voter in 1..=3 {
        cluster.machine(voter).releases_ahead = 1;
        cluster.start(voter);
        cluster.inject(voter, Event::FormatLevel(FIRST_FORMAT_LEVEL + 1));
    }
    cluster.settle();
    let roles = cluster.roles();
    send_away(&mut cluster, roles[2]);
    cluster.run_loaded(ms(300));
    roles[..2].iter().for_each(|voter| cluster.kill(*voter));
    (cluster, roles)
}

#[test]
fn a_pair_goes_on_without_the_third_after_a_start_that_could_not_read_the_logs() {
    for (seed, count) in (0..4).zip([1, 2].into_iter().cycle()) {
        let (mut cluster, [first, second, third]) = stopped_pair(seed);
        cluster.kill(third);
        for voter in &[first, second][..count] {
            start_without_log(&mut cluster, *voter);
        }
        cluster.run(ms(4_000));
        cluster
            .up()
            .into_iter()
            .for_each(|voter| cluster.kill(voter));
        [first, second].into_iter().for_each(|it| cluster.start(it));
        cluster.settle();
    }
}

#[test]
fn a_pair_goes_on_without_the_third_if_their_read_errors_pass_one_after_the_other() {
    let (mut cluster, [first, second, third]) = stopped_pair(1);
    cluster.kill(third);
    [first, second]
        .into_iter()
        .for_each(|it| start_without_log(&mut cluster, it));
    for voter in [first, second] {
        cluster.run(ms(1_000));
        cluster.kill(voter);
        cluster.start(voter);
        cluster.run(ms(500));
    }
    cluster.settle();
}

/// If the other two committed meanwhile, the pair's disks could both have the third out, and lack that commit.
#[test]
fn a_voter_that_could_not_read_its_log_lets_no_third_in_behind_its_own_back() {
    let (mut cluster, [blind, partner, third]) = stopped_pair(1);
    let old = cluster.machine(partner).disk.copy();
    // It answers, but cannot follow the restart rule itself.
    cluster.network.cuts.clear();
    cluster.cut(&[blind], &[third]);
    start_without_log(&mut cluster, blind);
    cluster.start(partner);
    cluster.run(ms(3_000));
    cluster.kill(blind);
    commits_within(&mut cluster, partner, ms(3_000));
    [partner, third].into_iter().for_each(|it| cluster.kill(it));
    cluster.machine(partner).disk = old;
    cluster.network.cuts.clear();
    [blind, partner]
        .into_iter()
        .for_each(|it| cluster.start(it));
    cluster.run(ms(5_000));
    cluster.start(third);
    cluster.settle();
}
