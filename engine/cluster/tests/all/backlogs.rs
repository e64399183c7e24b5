//! What a standby that is short of CPU, or behind a narrow link, keeps for later. Times are simulated.

use worldkeep_cluster::{Role, Tuning};

use crate::harness::{Cluster, FIRST_EDGE, ms, tiny};
use crate::links::give_clients;
use crate::spare::with_spare;

#[test]
fn a_node_that_applies_nothing_stops_taking_entries_and_catches_up_later() {
    for role in [Role::Standby, Role::Spare] {
        let mut cluster = with_spare(1, tiny());
        let [primary, standby, _] = cluster.roles();
        let slow = if role == Role::Spare { 4 } else { standby };
        let capacity = 12 * tiny().checkpoint_log_bytes;
        cluster.machine(slow).disk.set_capacity(Some(capacity));
        cluster.machine(slow).app_stalled_until = cluster.now + ms(26_000);
        for _ in 0..500 {
            cluster.submit(primary, 1_000);
            cluster.run(ms(50));
        }
        assert!(!cluster.status(slow).disk_low, "{role:?}");
        cluster.settle();
    }
}

#[test]
fn a_checkpoint_keeps_pace_with_the_log_on_a_standby_that_is_always_behind() {
    let tuning = Tuning {
        checkpoint_log_bytes: 1 << 20,
        window_bytes: 2 << 20,
        ..Tuning::default()
    };
    let mut cluster = Cluster::new(1, tuning, 0);
    let [primary, slow, _] = cluster.roles();
    cluster.process(slow).app.ballast_chunks = 24;
    // Each turn answers all that was asked of committed state before it.
    for _ in 0..16 {
        cluster.machine(slow).app_stalled_until = cluster.now + ms(101);
        for _ in 0..100 {
            cluster.submit(primary, 20_000);
            cluster.run(ms(1));
        }
    }
    assert!(cluster.status(slow).checkpoint.unwrap().index > 1);
}

/// Its images begin with seven chunks of about 100 bytes.
#[test]
fn a_tiny_chunk_does_not_make_a_checkpoint_ask_for_thousands() {
    let tuning = Tuning {
        checkpoint_log_bytes: 1 << 20,
        ..Tuning::default()
    };
    let mut cluster = Cluster::new(1, tuning, 0);
    let [primary, slow, _] = cluster.roles();
    for _ in 0..8 {
        cluster.machine(slow).app_stalled_until = cluster.now + ms(101);
        for _ in 0..100 {
            cluster.submit(primary, 20_000);
            cluster.run(ms(1));
        }
    }
    let pulls = cluster.process(slow).app.pulls_max;
    assert!((8..=8 + 64).contains(&pulls), "{pulls} chunks");
}

#[test]
fn a_standby_behind_a_narrow_link_takes_no_more_of_an_edges_calls_than_it_can_pass_on() {
    let mut cluster = Cluster::new(1, Tuning::default(), 1);
    give_clients(&mut cluster, &[FIRST_EDGE]);
    cluster.run(ms(3_000));
    let standby = cluster.source(FIRST_EDGE).unwrap();
    cluster.network.narrow_upward.insert(standby, 1_000_000);
    for _ in 0..1_000 {
        cluster.submit_repeats(FIRST_EDGE, 20_000);
        cluster.run(ms(5));
    }
    let waited = cluster.round_trip(standby);
    assert!(waited < ms(5_000), "{waited:?}");
    cluster.network.narrow_upward.clear();
    cluster.settle();
}
