//! Disks that are slow, hang or fill up.

use worldkeep_cluster::{Role, Tuning, term_count};
use worldkeep_log::Disk;

use crate::harness::{Cluster, FIRST_EDGE, Name, ms, tiny};
use crate::restarts::make_candidate;

fn hang(cluster: &mut Cluster, voter: Name) {
    cluster.machine(voter).disk_stalled_until = cluster.now + ms(60_000);
}

fn fill(cluster: &mut Cluster, voter: Name) {
    let disk = &cluster.machine(voter).disk;
    disk.set_capacity(Some(disk.used_bytes() + 30_000));
    cluster.run(ms(1_500));
}

#[test]
fn very_slow_disks_still_elect_a_primary() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        (1..=3).for_each(|voter| cluster.machine(voter).disk_latency = ms(600));
        let [primary, standby, _] = cluster.roles();
        cluster.cut_power(primary);
        cluster.round_trip(standby);
    }
}

#[test]
fn a_primary_whose_disk_hangs_hands_over() {
    let mut cluster = Cluster::new(4, tiny(), 0);
    let [primary, standby, _] = cluster.roles();
    hang(&mut cluster, primary);
    assert!(cluster.round_trip(standby) < ms(2_200));
    assert_ne!(cluster.leader(), Some(primary));
}

#[test]
fn a_primary_whose_disk_hangs_hands_over_though_a_standby_needs_that_disk() {
    let mut cluster = Cluster::new(4, tiny(), 0);
    let [primary, standby, behind] = cluster.roles();
    cluster.isolate(behind);
    cluster.run_loaded(ms(3_000));
    hang(&mut cluster, primary);
    cluster.network.cuts.clear();
    assert!(cluster.round_trip(standby) < ms(4_000));
    assert_eq!(cluster.leader(), Some(standby));
}

/// With the shorter timeout, the standbys have stopped serving before the hang is noticed.
#[test]
fn a_primary_whose_disk_hangs_before_its_first_commit_hands_over() {
    for contact_timeout in [ms(3_000), ms(1_000)] {
        let tuning = Tuning {
            contact_timeout,
            ..tiny()
        };
        let mut cluster = Cluster::new(5, tuning, 0);
        cluster.network.delay = ms(5);
        cluster.run(ms(200));
        let [_, hung, other] = cluster.roles();
        make_candidate(&mut cluster, hung);
        cluster.run(ms(4));
        hang(&mut cluster, hung);
        cluster.run(ms(100));
        assert_eq!(
            (cluster.status(hung).role, cluster.leader()),
            (Role::Primary, None)
        );
        assert!(cluster.round_trip(other) < ms(2_200));
    }
}

#[test]
fn a_primary_whose_disk_hangs_in_a_read_hands_over() {
    let tuning = Tuning {
        checkpoint_log_bytes: 1 << 20,
        ..tiny()
    };
    let mut cluster = Cluster::new(6, tuning, 0);
    let [primary, _, behind] = cluster.roles();
    cluster.isolate(behind);
    cluster.submit(primary, 100_000);
    cluster.run(ms(1_000));
    let end = cluster.status(primary).log_end.index;
    hang(&mut cluster, primary);
    cluster.network.cuts.clear();
    cluster.run_until(ms(4_500), "the standby catches up", |cluster| {
        cluster.status(behind).released >= end
    });
}

#[test]
fn a_primary_whose_disk_hangs_while_it_loads_a_checkpoint_is_replaced() {
    let mut elected = 0;
    for hung in 1..=3 {
        let mut cluster = Cluster::new(7, tiny(), 0);
        cluster.submit(cluster.roles()[0], 100_000);
        cluster.run(ms(2_000));
        (1..=3).for_each(|voter| cluster.kill(voter));
        cluster.machine(hung).chunks_stalled_until = cluster.now + ms(60_000);
        (1..=3).for_each(|voter| cluster.start(voter));
        let is_primary = |cluster: &Cluster, voter| cluster.status(voter).role == Role::Primary;
        cluster.run_until(ms(2_000), "an election", |cluster| {
            (1..=3).any(|voter| is_primary(cluster, voter))
        });
        elected += u32::from(is_primary(&cluster, hung));
        cluster.run_until(ms(4_500), "another voter leads", |cluster| {
            cluster.leader().is_some_and(|leader| leader != hung)
        });
    }
    assert!(elected > 0, "the hung voter was never elected");
}

/// A new primary that is given no longer than an old one commits in a twelfth of these periods.
#[test]
fn disks_that_are_all_slower_than_a_hang_still_commit() {
    let mut periods_with_commits = 0;
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        (1..=3).for_each(|voter| cluster.machine(voter).disk_latency = ms(3_000));
        for _ in 0..30 {
            let records = cluster.referee.records();
            cluster.submit(1, 10);
            cluster.run(ms(10_000));
            periods_with_commits += u32::from(cluster.referee.records() > records);
        }
    }
    assert!(periods_with_commits > 20 * 30 / 5, "{periods_with_commits}");
}

fn slow_down(cluster: &mut Cluster, latency: u64) {
    (1..=3).for_each(|voter| cluster.machine(voter).disk_latency = ms(latency));
}

#[track_caller]
fn commit_within(cluster: &mut Cluster, node: Name, limit: u64) {
    let input = cluster.submit(node, 10);
    cluster.run_until(ms(limit), "a commit", |cluster| {
        !cluster.process(node).unconfirmed.contains_key(&input)
    });
}

#[test]
fn equally_slow_disks_keep_their_primary_and_commit_every_call() {
    for (seed, latency) in (0..).zip([2_100, 3_000, 4_500, 10_000].repeat(2)) {
        let mut cluster = Cluster::new(seed, tiny(), 1);
        slow_down(&mut cluster, latency);
        commit_within(&mut cluster, 1, 20 * latency);
        let term = cluster.status(1).term;
        for node in [1, 2, 3, FIRST_EDGE].repeat(3) {
            commit_within(&mut cluster, node, 10 * latency);
            cluster.run(ms(seed * 300));
        }
        assert!(term_count(cluster.status(1).term) <= term_count(term) + 1);
    }
}

#[test]
fn equally_slow_disks_replace_a_primary_that_dies_or_hangs() {
    for (seed, latency) in (0..).zip([2_100, 4_500, 10_000].repeat(4)) {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        slow_down(&mut cluster, latency);
        // The role may move once as the disks slow down, and the call may commit during that move.
        let input = cluster.submit(1, 10);
        cluster.run_until(ms(20 * latency), "a commit and a primary", |cluster| {
            !cluster.process(1).unconfirmed.contains_key(&input) && cluster.leader().is_some()
        });
        let [primary, standby, _] = cluster.roles();
        match seed % 2 {
            0 => cluster.cut_power(primary),
            _ => cluster.machine(primary).disk_stalled_until = cluster.now + ms(3_600_000),
        }
        commit_within(&mut cluster, standby, 20 * latency);
    }
}

#[test]
fn any_mix_of_slow_disks_commits_after_a_restart_and_a_failover() {
    const LATENCIES: [u64; 3] = [1, 1_500, 4_500];
    for mix in 0..27 {
        let mut cluster = Cluster::new(mix as u64, tiny(), 0);
        for (voter, digit) in [(1, mix % 3), (2, mix / 3 % 3), (3, mix / 9)] {
            cluster.machine(voter).disk_latency = ms(LATENCIES[digit]);
        }
        let [primary, standby, _] = cluster.roles();
        cluster.submit(primary, 20_000);
        cluster.run(ms(3_000));
        cluster.kill(primary);
        commit_within(&mut cluster, standby, 90_000);
        cluster.start(primary);
        commit_within(&mut cluster, primary, 300_000);
    }
}

#[test]
fn a_primary_with_a_full_disk_hands_over_and_full_disks_refuse_calls() {
    let mut cluster = Cluster::new(10, tiny(), 0);
    let [first, ..] = cluster.roles();
    fill(&mut cluster, first);
    let [second, ..] = cluster.roles();
    assert!(second != first && !cluster.process(second).app.disk_full);

    fill(&mut cluster, 6 - first - second);
    assert!(cluster.process(second).app.disk_full, "no standby has room");
    cluster.run_loaded(ms(4_000));
    (1..=3).for_each(|voter| cluster.machine(voter).disk.set_capacity(None));
    cluster.run(ms(1_500));
    cluster.settle();
    assert!((1..=3).all(|voter| !cluster.process(voter).app.disk_full));
}

#[test]
fn a_primary_reports_full_disks_as_soon_as_it_refuses_calls() {
    let mut cluster = Cluster::new(10, tiny(), 0);
    let [primary, first, second] = cluster.roles();
    fill(&mut cluster, first);
    let disk = &cluster.machine(second).disk;
    disk.set_capacity(Some(disk.used_bytes() + 30_000));
    let refuses = (0..2_000).any(|_| {
        cluster.run(ms(1));
        cluster.process(primary).app.disk_full
    });
    assert!(refuses);
    assert!(cluster.status(primary).disks_full);
}

#[test]
fn a_primary_with_a_full_disk_hands_over_though_a_standby_is_behind() {
    let mut cluster = Cluster::new(11, tiny(), 0);
    let [primary, standby, behind] = cluster.roles();
    cluster.machine(behind).app_stalled_until = cluster.now + ms(60_000);
    cluster.submit(primary, 20_000);
    cluster.run(ms(2_000));
    fill(&mut cluster, primary);
    assert_eq!(cluster.leader(), Some(standby));
    assert!(!cluster.process(standby).app.disk_full);
}

#[test]
fn memory_that_a_migration_has_freed_brings_the_next_checkpoint_nearer() {
    let mut cluster = Cluster::new(1, Tuning::default(), 0);
    let [voter, ..] = cluster.roles();
    cluster.round_trip(voter);
    let before = cluster.status(voter).counters.checkpoints;
    for taken in [0, 1, 1] {
        cluster.inject(voter, worldkeep_cluster::Event::Freed(40 << 20));
        cluster.run(ms(1_000));
        assert_eq!(cluster.status(voter).counters.checkpoints, before + taken);
    }
}

#[test]
fn a_quiet_world_takes_its_checkpoint_within_the_bound_on_its_log() {
    let mut cluster = Cluster::new(1, tiny(), 0);
    let log_bytes = |cluster: &mut Cluster| {
        let (disk, mut bytes) = (cluster.machine(1).disk.copy(), 0);
        for name in disk
            .list()
            .unwrap()
            .iter()
            .filter(|it| it.starts_with("log-"))
        {
            disk.tamper(name, |content| {
                bytes += content.iter().rposition(|byte| *byte != 0).unwrap_or(0) as u64;
            });
        }
        bytes
    };
    let (before, checkpoints) = (
        log_bytes(&mut cluster),
        cluster.status(1).counters.checkpoints,
    );
    let (mut calls, mut grown) = (0, 0);
    while cluster.status(1).counters.checkpoints == checkpoints {
        grown = log_bytes(&mut cluster) - before;
        cluster.round_trip(1);
        cluster.run(ms(400));
        calls += 1;
    }
    assert!(grown <= tiny().checkpoint_log_bytes, "{grown} bytes");
    assert!(grown / calls < 160, "{grown} bytes for {calls} calls");
}
