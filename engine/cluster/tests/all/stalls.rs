//! Machines, disks and writers that stand still.

use worldkeep_cluster::{Command, Role, VoterId};

use crate::harness::{Cluster, FIRST_EDGE, Rhythm, ms, tiny};

#[test]
fn every_node_knows_how_slow_its_machine_is() {
    let mut cluster = Cluster::new(0, tiny(), 1);
    let [primary, standby, other] = cluster.roles();
    cluster.starve(standby, Some(Rhythm::steady(ms(30), ms(20))));
    cluster.starve(FIRST_EDGE, Some(Rhythm::random(ms(30), ms(20))));
    cluster.pause(other, cluster.now + ms(500));
    cluster.run_loaded(ms(1_200));
    let mut slowness = |name| cluster.process(name).replica.slowness();
    assert!((ms(8)..ms(10)).contains(&slowness(standby)));
    assert!((ms(5)..ms(20)).contains(&slowness(FIRST_EDGE)));
    assert_eq!([primary, other].map(slowness), [ms(0); 2]);
    cluster.starve(standby, None);
    cluster.run(ms(1_100));
    assert_eq!(cluster.process(standby).replica.slowness(), ms(0));
}

#[test]
fn a_primary_whose_disk_alone_stays_hung_is_replaced_soon_after_the_others_recover() {
    for (seed, stall) in (0..).zip([5_000, 20_000, 45_000]) {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let [primary, standby, other] = cluster.roles();
        for (voter, length) in [(primary, 3_600_000), (standby, stall), (other, stall)] {
            cluster.machine(voter).disk_stalled_until = cluster.now + ms(length);
        }
        let input = cluster.submit(standby, 10);
        cluster.run(ms(stall));
        cluster.run_until(ms(4_000), "a commit", |cluster| {
            !cluster.process(standby).unconfirmed.contains_key(&input)
        });
    }
}

#[test]
fn a_winner_that_cannot_begin_to_lead_can_hand_over() {
    for (seed, names_successor) in [(0, false), (1, true)] {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let [primary, stuck, other] = cluster.roles();
        cluster.machine(stuck).app_stalled_until = cluster.now + ms(3_600_000);
        for _ in 0..200 {
            cluster.submit(primary, 1_000);
            cluster.run(ms(5));
        }
        // Only the stuck voter and the primary have the whole log.
        cluster.kill(other);
        cluster.submit(primary, 10);
        cluster.run(ms(100));
        cluster.kill(primary);
        cluster.start(other);
        cluster.run(ms(1_000));
        cluster.start(primary);
        cluster.run(ms(10_000));
        assert_eq!(cluster.status(stuck).role, Role::Primary);
        assert!(!cluster.is_serving(other));
        let to = names_successor.then_some(VoterId(other));
        assert_eq!(cluster.command(stuck, Command::HandOver { to }), Ok(()));
        let input = cluster.submit(other, 10);
        cluster.run_until(ms(4_000), "a commit", |cluster| {
            !cluster.process(other).unconfirmed.contains_key(&input)
        });
    }
}
