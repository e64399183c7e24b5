//! A world whose disks have lost nothing never waits for an operator, whatever its edges have seen.

use worldkeep_cluster::{Command, Tuning, VoterId};

use crate::absence::has_out;
use crate::harness::{Cluster, FIRST_EDGE, Name, ms, tiny};
use crate::spare::with_spare;

fn tuning(seed: u64) -> Tuning {
    match seed % 2 {
        0 => tiny(),
        _ => Tuning::default(),
    }
}

/// Stops some or all of them under load, and again while they start.
fn interrupt(cluster: &mut Cluster, voters: &[Name]) {
    for &voter in voters {
        cluster.machine(voter).disk_latency = ms(cluster.rng.u64(1..20));
    }
    cluster.run_loaded(ms(100));
    for _ in 0..cluster.rng.u8(1..4) {
        let mut stopped = voters.to_vec();
        cluster.rng.shuffle(&mut stopped);
        if cluster.rng.u8(..3) == 0 {
            stopped.pop();
        }
        for &voter in &stopped {
            match cluster.rng.bool() {
                true => cluster.kill(voter),
                false => cluster.cut_power(voter),
            }
            run_for_one_of(cluster, [0, 4, 30]);
        }
        run_for_one_of(cluster, [0, 500, 11_000]);
        for voter in stopped {
            cluster.start(voter);
            run_for_one_of(cluster, [0, 20, 300]);
        }
        let time = ms(cluster.rng.u64(..1_500));
        cluster.run_loaded(time);
    }
    cluster.settle();
    assert!(voters.iter().all(|it| cluster.status(*it).erased.is_none()));
}

fn run_for_one_of(cluster: &mut Cluster, milliseconds: [u64; 3]) {
    let time = ms(cluster.rng.choice(milliseconds).unwrap());
    cluster.run_loaded(time);
}

fn wait_until_out(cluster: &mut Cluster, pair: [Name; 2], gone: Name) {
    cluster.run_until(ms(32_000), "it is out", |cluster| {
        pair.iter().all(|it| has_out(cluster, *it, gone))
    });
}

#[test]
fn all_voters_return_beside_edges_and_the_spare() {
    for seed in 0..6 {
        let mut cluster = with_spare(seed, tuning(seed));
        (0..2).for_each(|edge| cluster.start(FIRST_EDGE + edge));
        for voters in [&[1, 2, 3][..], &[1, 2, 3, 4], &[1, 2, 3]] {
            interrupt(&mut cluster, voters);
        }
    }
}

#[test]
fn a_pair_returns_beside_edges_before_and_after_a_stand_in() {
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed, tuning(seed), 2);
        cluster.cut_power(3);
        wait_until_out(&mut cluster, [1, 2], 3);
        (0..2).for_each(|_| interrupt(&mut cluster, &[1, 2]));

        cluster.cut_power(2);
        cluster.start(3);
        cluster.run(ms(4_000));
        for voter in [1, 3] {
            (cluster.command(voter, Command::GoOnWithout(VoterId(2)))).unwrap();
        }
        wait_until_out(&mut cluster, [1, 3], 2);
        interrupt(&mut cluster, &[1, 3]);
        cluster.start(2);
        run_for_one_of(&mut cluster, [0, 20, 300]);
        interrupt(&mut cluster, &[1, 2, 3]);
    }
}
