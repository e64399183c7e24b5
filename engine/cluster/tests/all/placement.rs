//! Where the primary goes when disks or links differ, and how syncs fit a ration. All times are simulated.

use std::time::Duration;

use worldkeep_cluster::{Command, Role, Tuning, VoterId};

use crate::harness::{Cluster, Name, Ration, ms};

fn warm(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, Tuning::default(), 0);
    cluster.run_loaded(ms(1_500));
    cluster
}

/// Gives `node` an input of `bytes` in each millisecond.
fn load(cluster: &mut Cluster, node: Name, bytes: u32, duration: Duration) {
    for _ in 0..duration.as_millis() {
        if cluster.process(node).unconfirmed.len() < 300 {
            cluster.submit(node, bytes);
        }
        cluster.run(ms(1));
    }
}

fn percentile(cluster: &mut Cluster, percent: usize) -> Duration {
    let mut latencies = std::mem::take(&mut cluster.latencies);
    latencies.sort();
    latencies[(latencies.len() - 1) * percent / 100]
}

/// Checks that `sick` is replaced within 3 s, once, and that calls are quick from then on.
#[track_caller]
fn assert_replaced(cluster: &mut Cluster, sick: Name, caller: Name, bytes: u32) {
    let terms = cluster.referee.terms_led();
    load(cluster, caller, bytes, ms(3_000));
    assert!(cluster.leader().is_some_and(|leader| leader != sick));
    cluster.latencies.clear();
    load(cluster, caller, bytes, ms(5_000));
    assert!(percentile(cluster, 100) < ms(20));
    assert_eq!(cluster.referee.terms_led(), terms + 1);
}

#[test]
fn a_primary_whose_disk_hangs_while_a_link_is_cut_is_replaced() {
    for seed in 0..8 {
        let mut cluster = warm(seed);
        let [primary, mut near, mut cut] = cluster.roles();
        if seed % 2 == 0 {
            std::mem::swap(&mut near, &mut cut);
        }
        cluster
            .network
            .cuts
            .extend([(primary, cut), (cut, primary)]);
        cluster.run_loaded(ms(1_000 * seed));
        cluster.machine(primary).disk_stalled_until = cluster.now + ms(60_000);
        assert_replaced(&mut cluster, primary, near, 50);
    }
}

#[test]
fn a_primary_whose_disk_hangs_stays_if_its_standby_has_nobody_else() {
    let mut cluster = warm(1);
    let [primary, standby, gone] = cluster.roles();
    cluster.cut_power(gone);
    cluster.machine(primary).disk_stalled_until = cluster.now + ms(5_000);
    load(&mut cluster, standby, 50, ms(6_000));
    assert_eq!(cluster.referee.terms_led(), 1);
}

#[test]
fn a_primary_with_slow_syncs_is_replaced() {
    for (seed, sync) in (0..).zip([100, 400, 1_000, 1_500, 1_500, 1_500]) {
        let mut cluster = warm(seed);
        let [primary, standby, _] = cluster.roles();
        cluster.machine(primary).disk_latency = ms(sync);
        assert_replaced(&mut cluster, primary, standby, 50);
    }
}

#[test]
fn a_primary_with_a_narrow_link_is_replaced() {
    for (seed, bytes) in (0..).zip([300, 300, 1_000, 1_000, 3_000, 3_000]) {
        let mut cluster = warm(seed);
        let [primary, standby, _] = cluster.roles();
        cluster.network.narrow_nodes.insert(primary, 187_500);
        assert_replaced(&mut cluster, primary, standby, bytes);
    }
}

#[test]
fn a_primary_far_from_both_standbys_moves_once() {
    let mut cluster = warm(2);
    let [far, one, other] = cluster.roles();
    cluster.network.separate(&[far], &[one, other], ms(60));
    assert_replaced(&mut cluster, far, one, 50);
}

#[test]
fn a_small_gain_takes_longer_to_move_the_primary() {
    let mut cluster = warm(3);
    let [primary, standby, _] = cluster.roles();
    cluster.machine(primary).disk_latency = ms(15);
    load(&mut cluster, standby, 50, ms(5_000));
    assert_eq!(cluster.leader(), Some(primary));
    load(&mut cluster, standby, 50, ms(4_000));
    assert_ne!(cluster.leader(), Some(primary));
}

#[test]
fn the_primary_stays_where_no_other_voter_is_healthier() {
    let conditions: [fn(&mut Cluster); 6] = [
        |cluster| cluster.network.bytes_per_second = Some(187_500),
        |cluster| cluster.network.bytes_per_second = Some(900_000),
        |cluster| cluster.network.delay = ms(30),
        |cluster| (1..=3).for_each(|voter| cluster.machine(voter).disk_latency = ms(12)),
        |cluster| (1..=3).for_each(|voter| cluster.machine(voter).disk_latency = ms(400)),
        |cluster| {
            let [_, standbys @ ..] = cluster.roles();
            standbys
                .iter()
                .for_each(|voter| cluster.machine(*voter).disk_latency = ms(100));
        },
    ];
    for (seed, condition) in (0..).zip(conditions) {
        let mut cluster = warm(seed);
        let primary = cluster.roles()[0];
        condition(&mut cluster);
        load(&mut cluster, primary, 1_000, ms(30_000));
        assert_eq!(cluster.referee.terms_led(), 1, "condition {seed}");
    }
}

#[test]
fn calls_that_fill_any_link_move_nothing_though_they_add_little_to_the_log() {
    for (seed, bytes) in (0..).zip([1_100, 1_500, 3_000]) {
        let mut cluster = warm(seed);
        let [primary, standbys @ ..] = cluster.roles();
        cluster.network.bytes_per_second = Some(1_000_000);
        for _ in 0..8_000 {
            (standbys.iter()).for_each(|standby| cluster.submit_repeats(*standby, bytes));
            load(&mut cluster, primary, 10, ms(1));
        }
        assert_eq!(cluster.referee.terms_led(), 1, "{bytes} bytes");
    }
}

#[test]
fn brief_stalls_of_its_disk_do_not_move_the_primary() {
    let mut cluster = warm(4);
    let [primary, standby, _] = cluster.roles();
    for stall in [1_400, 500, 500, 500, 1_400] {
        cluster.machine(primary).disk_stalled_until = cluster.now + ms(stall);
        load(&mut cluster, standby, 50, ms(3_000));
    }
    assert_eq!(cluster.referee.terms_led(), 1);
}

#[test]
fn slowness_that_follows_the_primary_moves_it_ever_more_seldom() {
    let mut cluster = warm(5);
    let mut terms = Vec::new();
    for _ in 0..4 {
        let before = cluster.referee.terms_led();
        for _ in 0..600 {
            for voter in 1..=3 {
                let leads = cluster.leader() == Some(voter);
                cluster.machine(voter).disk_latency = ms(if leads { 100 } else { 1 });
            }
            cluster.submit(1, 10);
            cluster.run(ms(100));
        }
        terms.push(cluster.referee.terms_led() - before);
    }
    assert!(terms[0] <= 14 && terms[3] <= 3, "{terms:?} in each minute");
}

#[test]
fn a_voter_that_was_told_to_hand_over_does_not_take_the_role_back_for_a_small_gain() {
    let mut cluster = warm(6);
    let [quick, one, other] = cluster.roles();
    cluster.machine(one).disk_latency = ms(15);
    let to = Some(VoterId(one));
    cluster.command(quick, Command::HandOver { to }).unwrap();
    cluster.network.separate(&[other], &[quick, one], ms(60));
    for _ in 0..9_000 {
        cluster.submit(one, 10);
        cluster.run(ms(10));
    }
    assert_eq!(cluster.leader(), Some(one));
}

#[test]
fn syncs_are_spread_to_fit_a_rationed_disk_until_the_ration_ends() {
    for (syncs_per_second, p99) in [(300, 10), (200, 15), (600, 7)] {
        let mut cluster = warm(7);
        let primary = cluster.roles()[0];
        for voter in 1..=3 {
            cluster.machine(voter).disk_latency = Duration::from_micros(400);
            cluster.machine(voter).disk_ration = Some(Ration::per_second(syncs_per_second));
        }
        load(&mut cluster, primary, 50, ms(1_000));
        cluster.latencies.clear();
        load(&mut cluster, primary, 50, ms(130_000));
        let found = percentile(&mut cluster, 99);
        assert!(found < ms(p99), "{found:?} at {syncs_per_second}");
        assert_eq!(cluster.referee.terms_led(), 1);

        (1..=3).for_each(|voter| cluster.machine(voter).disk_ration = None);
        cluster.run(ms(120_000));
        cluster.latencies.clear();
        load(&mut cluster, primary, 50, ms(1_000));
        assert!(percentile(&mut cluster, 99) < ms(2));
    }
}

#[test]
fn one_stall_after_a_quiet_spell_shows_a_ration() {
    let mut cluster = warm(11);
    let primary = cluster.roles()[0];
    cluster.run(ms(1_000));
    cluster.machine(primary).disk_latency = Duration::from_micros(400);
    cluster.machine(primary).disk_ration = Some(Ration::per_second(300));
    let before = cluster.status(primary).counters.slow_syncs;
    load(&mut cluster, primary, 50, ms(5_000));
    assert_eq!(cluster.status(primary).counters.slow_syncs - before, 1);
}

/// Each sync takes from 2.5 to 7.5 ms.
#[test]
fn on_slow_disks_a_call_waits_for_no_more_than_two_syncs() {
    let mut cluster = warm(10);
    let [primary, _, absent] = cluster.roles();
    cluster.kill(absent);
    (1..=3).for_each(|voter| cluster.machine(voter).disk_latency = ms(5));
    cluster.latencies.clear();
    load(&mut cluster, primary, 50, ms(10_000));
    let longest = percentile(&mut cluster, 100);
    assert!(longest < ms(2 * 7 + 3), "{longest:?}");
}

#[test]
fn a_checkpoint_leaves_a_rationed_disk_to_the_log() {
    let tuning = Tuning {
        checkpoint_log_bytes: 4 << 20,
        ..Tuning::default()
    };
    let mut cluster = Cluster::new(8, tuning, 0);
    let primary = cluster.roles()[0];
    for voter in 1..=3 {
        cluster.machine(voter).disk_latency = Duration::from_micros(400);
        cluster.machine(voter).disk_ration = Some(Ration::per_second(300));
        cluster.process(voter).app.ballast_chunks = 128;
    }
    load(&mut cluster, primary, 1_000, ms(2_000));
    let before = cluster.status(primary).counters.checkpoints;
    cluster.latencies.clear();
    load(&mut cluster, primary, 1_000, ms(8_000));
    assert_eq!(cluster.status(primary).counters.checkpoints, before + 1);
    let p99 = percentile(&mut cluster, 99);
    assert!(p99 < ms(10), "{p99:?}");
}

#[test]
fn the_primary_does_not_move_to_a_voter_that_applies_nothing() {
    let mut cluster = warm(9);
    let [primary, standbys @ ..] = cluster.roles();
    for voter in standbys {
        cluster.machine(voter).app_stalled_until = cluster.now + ms(60_000);
    }
    cluster.machine(primary).disk_latency = ms(200);
    load(&mut cluster, primary, 50, ms(10_000));
    assert_eq!(cluster.status(primary).role, Role::Primary);
    assert_eq!(cluster.referee.terms_led(), 1);
}

#[test]
fn large_entries_that_fill_any_link_move_nothing() {
    for bytes in [240_000, 4_000_000] {
        let mut cluster = warm(4);
        let primary = cluster.roles()[0];
        cluster.network.bytes_per_second = Some(300_000);
        for _ in 0..2 {
            cluster.run(ms(1_000));
            cluster.submit(primary, bytes);
            for _ in 0..4_000_000 / bytes - 1 {
                cluster.run(ms(100));
                cluster.submit(primary, bytes);
            }
            cluster.run(ms(15_000));
        }
        assert_eq!(cluster.referee.terms_led(), 1, "{bytes} bytes");
    }
}
