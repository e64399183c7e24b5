//! An archive's two edges against real voters: one follows the log, and one only holds it. All times are simulated.

use worldkeep_cluster::{HoldReceipts, Position};
use worldkeep_schema::WorldId;

use crate::harness::{Cluster, FIRST_EDGE, ms, tiny};

const HOLDER: u32 = FIRST_EDGE + 1;
const TOKEN: u64 = u64::MAX;

fn begin(seed: u64) -> (Cluster, WorldId) {
    let mut cluster = Cluster::new(seed, tiny(), 2);
    cluster.run_loaded(ms(500));
    cluster.settle();
    cluster.kill(HOLDER);
    let world = cluster.status(FIRST_EDGE).world.unwrap();
    (cluster, world)
}

fn start_holder(cluster: &mut Cluster, world: WorldId, run: u64, stored: Position) {
    cluster.start(HOLDER);
    let replica = &mut cluster.process(HOLDER).replica;
    replica.follow_nothing(Some(world));
    replica.hold_log(run, stored.index);
}

fn receipts(cluster: &mut Cluster) -> HoldReceipts {
    cluster.process(HOLDER).replica.hold_receipts()
}

/// The holder ends in the moment in which it may.
fn end_holder(cluster: &mut Cluster) {
    let is_confirmed = |it: &mut Cluster| receipts(it) >= HoldReceipts::Majority;
    while !is_confirmed(cluster) {
        cluster.run(ms(1));
    }
    assert_eq!(cluster.status(HOLDER).counters.restores, 0);
    cluster.kill(HOLDER);
}

/// Load comes from a voter, since neither edge takes calls.
fn write_log(cluster: &mut Cluster) {
    for _ in 0..300 {
        let primary = cluster.roles()[0];
        cluster.submit(primary, 300);
        cluster.run(ms(5));
    }
}

#[test]
fn an_archive_misses_no_entry_through_short_runs_long_stalls_and_restarts_of_voters() {
    for seed in 0..4 {
        let (mut cluster, world) = begin(seed);
        let mut random = fastrand::Rng::with_seed(seed);
        for run in 0..4 {
            let process = cluster.process(FIRST_EDGE);
            let (state, stored) = (process.app.committed, process.replica.boundary());
            cluster.kill(FIRST_EDGE);
            start_holder(&mut cluster, world, run, stored);
            if random.bool() {
                for voter in 1..=3 {
                    cluster.cut_power(voter);
                    cluster.start(voter);
                    cluster.run(ms(3_000));
                }
            }
            if run == seed {
                cluster.run(ms(16 * 60_000));
                write_log(&mut cluster);
            }
            end_holder(&mut cluster);
            let checkpoints = cluster.status(1).counters.checkpoints;
            write_log(&mut cluster);
            assert!(cluster.status(1).counters.checkpoints > checkpoints + 2);

            cluster.start(FIRST_EDGE);
            cluster.replies.remove(&TOKEN);
            let process = cluster.process(FIRST_EDGE);
            process.app.committed = state;
            process.replica.resume(world, stored);
            process.replica.want_past();
            process.replica.catch_up(TOKEN);
            cluster.run_until(ms(20_000), "the reply", |it| {
                it.replies.contains_key(&TOKEN)
            });
            assert_eq!(
                cluster.status(FIRST_EDGE).counters.restores,
                0,
                "seed {seed}"
            );
        }
    }
}

#[test]
fn only_voters_that_have_heard_the_latest_request_confirm_a_hold() {
    let (mut cluster, world) = begin(1);
    let stored = cluster.process(FIRST_EDGE).replica.boundary();
    start_holder(&mut cluster, world, 7, stored);
    let expected = [
        HoldReceipts::All,
        HoldReceipts::Majority,
        HoldReceipts::TooFew,
    ];
    for (voter, expected) in (1..).zip(expected) {
        cluster.run(ms(1_000));
        assert_eq!(receipts(&mut cluster), expected);
        cluster.network.cuts.extend([(HOLDER, voter)]);
        cluster.process(HOLDER).replica.hold_log(7, stored.index);
    }
}

#[test]
fn voters_offer_an_image_from_before_a_held_entry() {
    assert_image_is_offered(|_| {});
}

#[test]
fn voters_offer_that_image_after_they_have_all_restarted() {
    assert_image_is_offered(|cluster| {
        (1..=3).for_each(|voter| cluster.kill(voter));
        (1..=3).for_each(|voter| cluster.start(voter));
        cluster.run(ms(5_000));
    });
}

/// `meanwhile` comes when the held entry is several checkpoints back.
fn assert_image_is_offered(meanwhile: impl Fn(&mut Cluster)) {
    let (mut cluster, world) = begin(1);
    write_log(&mut cluster);
    let stored = cluster.process(FIRST_EDGE).replica.boundary();
    cluster.kill(FIRST_EDGE);
    start_holder(&mut cluster, world, 7, stored);
    end_holder(&mut cluster);
    write_log(&mut cluster);
    meanwhile(&mut cluster);
    cluster.start(FIRST_EDGE);
    cluster.process(FIRST_EDGE).replica.want_past();
    while cluster.process(FIRST_EDGE).replica.boundary() == Position::default() {
        cluster.run(ms(1) / 20);
    }
    let first = cluster.process(FIRST_EDGE).replica.boundary();
    assert!(first <= stored, "{first:?} is past {stored:?}");
}
