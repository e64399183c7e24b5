//! Nodes whose committed state differs from the voters'.

use worldkeep_cluster::{Fatal, Tuning};
use worldkeep_log::MemoryDisk;

use crate::harness::{Cluster, FIRST_EDGE, Name, ms, tiny};

fn spoil(cluster: &mut Cluster, name: Name) {
    cluster.machine(name).may_stop = true;
    cluster.process(name).app.flipped_bits = 1;
}

#[test]
fn a_node_that_differs_from_two_voters_stops_whether_the_world_is_busy_or_idle() {
    for (role, is_busy) in [0, 1, 3]
        .into_iter()
        .flat_map(|role| [(role, true), (role, false)])
    {
        let tuning = Tuning {
            checkpoint_log_bytes: 8 << 20,
            ..tiny()
        };
        let mut cluster = Cluster::new(1, tuning, 2);
        cluster.run_loaded(ms(3_000));
        let node = cluster.roles().get(role).copied().unwrap_or(FIRST_EDGE);
        spoil(&mut cluster, node);
        cluster.submit(node, 10);
        let limit = ms(if node == FIRST_EDGE { 1_100 } else { 500 });
        match is_busy {
            true => cluster.run_loaded(limit),
            false => cluster.run(limit),
        }
        let fatal = cluster.machine(node).fatal.take();
        assert!(matches!(fatal, Some(Fatal::Diverged(_))), "{fatal:?}");
        cluster.start(node);
        cluster.settle();
    }
}

#[test]
fn a_voter_whose_checkpoint_may_differ_stays_out_until_it_is_emptied() {
    let mut cluster = Cluster::new(2, tiny(), 0);
    spoil(&mut cluster, 2);
    // One voter alone cannot show that it differs.
    let silent = if cluster.leader() == Some(1) { 3 } else { 1 };
    cluster.isolate(silent);
    let before = cluster.status(2).checkpoint;
    cluster.run_loaded(ms(2_000));
    assert!(cluster.status(2).checkpoint > before);
    cluster.network.cuts.clear();
    cluster.run_loaded(ms(3_000));
    for _ in 0..2 {
        assert_eq!(cluster.machine(2).fatal.take(), Some(Fatal::DivergedOnDisk));
        cluster.start(2);
    }
    cluster.machine(2).disk = MemoryDisk::default();
    cluster.start(2);
    cluster.settle();
}

#[test]
fn a_node_that_differs_stops_though_the_voters_apply_their_logs_seconds_later() {
    let mut cluster = Cluster::new(4, Tuning::default(), 1);
    cluster.run_loaded(ms(1_000));
    spoil(&mut cluster, FIRST_EDGE);
    let [_, standbys @ ..] = cluster.roles();
    for _ in 0..5 {
        for voter in standbys {
            cluster.machine(voter).app_stalled_until = cluster.now + ms(1_490);
        }
        cluster.run_loaded(ms(1_490));
    }
    let fatal = cluster.machine(FIRST_EDGE).fatal.take();
    assert!(matches!(fatal, Some(Fatal::Diverged(_))), "{fatal:?}");
}

#[test]
fn one_voter_cannot_stop_another() {
    let mut cluster = Cluster::new(3, tiny(), 1);
    cluster.kill(3);
    cluster.process(2).app.flipped_bits = 1;
    cluster.run_loaded(ms(10_000));
    assert_eq!(cluster.up(), [1, 2, FIRST_EDGE]);
}
