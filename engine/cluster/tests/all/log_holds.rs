//! An archive's two edges against real voters: one follows the log, and one only holds it. All times are simulated.

use worldkeep_cluster::{Event, HoldReceipts, Position};
use worldkeep_schema::{FIRST_FORMAT_LEVEL, WorldId};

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

/// The command's loop: it asks, stores what it has once it is answered, and moves its hold there.
#[test]
fn under_random_faults_an_archive_claims_only_what_it_has_and_gets_no_gap() {
    let mut answers = 0;
    for seed in 0..20 {
        let (mut cluster, world) = begin(seed);
        let mut random = fastrand::Rng::with_seed(seed);
        let stored_by = |cluster: &mut Cluster| {
            let process = cluster.process(FIRST_EDGE);
            (process.app.committed, process.replica.boundary())
        };
        let (mut stored, mut run, mut question) = (stored_by(&mut cluster), 0, None);
        start_holder(&mut cluster, world, run, stored.1);
        cluster.process(FIRST_EDGE).replica.wait_for_past();
        cluster.run(ms(1_000));
        for token in (0..150).map(|it| TOKEN - it) {
            let (voter, until) = (random.u32(1..=3), cluster.now + ms(random.u64(..2_000)));
            match random.u8(..24) {
                0 if cluster.is_up(voter) => cluster.kill(voter),
                1 => cluster.cut_power(voter),
                2 => cluster.pause(voter, until),
                3 => cluster.cut(&[voter], &[voter % 3 + 1, FIRST_EDGE]),
                4 => cluster.isolate(FIRST_EDGE),
                5 => cluster.pause(FIRST_EDGE, until),
                6 => cluster.network.stragglers = random.f64() * 0.3,
                7 => {
                    (run, question) = (run + 1, None);
                    cluster.kill(FIRST_EDGE);
                    cluster.kill(HOLDER);
                    start_holder(&mut cluster, world, run, stored.1);
                    cluster.start(FIRST_EDGE);
                    let process = cluster.process(FIRST_EDGE);
                    process.app.committed = stored.0;
                    process.replica.resume(world, stored.1);
                    process.replica.wait_for_past();
                }
                8..12 => cluster.network.cuts.clear(),
                _ if !cluster.is_up(voter) => cluster.start(voter),
                _ => {}
            }
            // A new question takes the place of one that has no answer yet, as after a signal.
            if question.is_none() || random.u8(..8) == 0 {
                let voters = cluster.up().into_iter().filter(|it| *it < FIRST_EDGE);
                question = Some((token, voters.map(|it| cluster.status(it).durable).max()));
                cluster.process(FIRST_EDGE).replica.catch_up(token);
            }
            for _ in 0..40 {
                if let Some(primary) = cluster.leader() {
                    cluster.submit(primary, 300);
                }
                cluster.run(ms(5));
                // Only the first run has begun with an image.
                let images = cluster.status(FIRST_EDGE).counters.restores;
                assert_eq!(images, u64::from(run == 0), "seed {seed}");
                if let Some((_, confirmed)) =
                    question.take_if(|it| cluster.replies.contains_key(&it.0))
                {
                    stored = stored_by(&mut cluster);
                    assert!(Some(stored.1.index) >= confirmed, "seed {seed}");
                    cluster
                        .process(HOLDER)
                        .replica
                        .hold_log(run, stored.1.index);
                    answers += 1;
                }
            }
        }
    }
    assert!(answers > 500, "{answers}");
}

/// They forget the hold at a restart, and at the first format level nobody tells them. Returns the third.
fn make_two_voters_prune(cluster: &mut Cluster) -> u32 {
    let [keeper, others @ ..] = cluster.roles();
    for voter in others {
        cluster.kill(voter);
        cluster.start(voter);
        cluster.run(ms(3_000));
    }
    write_log(cluster);
    keeper
}

#[test]
fn an_archive_waits_a_quarter_of_an_hour_for_the_one_voter_that_may_have_its_log() {
    for (silent_ms, images) in [(60_000, 0), (14 * 60_000, 0), (17 * 60_000, 1)] {
        let (mut cluster, world) = begin(1);
        let process = cluster.process(FIRST_EDGE);
        let (state, stored) = (process.app.committed, process.replica.boundary());
        cluster.kill(FIRST_EDGE);
        start_holder(&mut cluster, world, 1, stored);
        end_holder(&mut cluster);
        let keeper = make_two_voters_prune(&mut cluster);

        cluster.cut(&[FIRST_EDGE], &[keeper]);
        start_holder(&mut cluster, world, 2, stored);
        cluster.start(FIRST_EDGE);
        let process = cluster.process(FIRST_EDGE);
        process.app.committed = state;
        process.replica.resume(world, stored);
        process.replica.wait_for_past();
        cluster.run(ms(20_000));
        let reason = cluster.status(FIRST_EDGE).waiting_for.unwrap_or_default();
        assert!(reason.contains("may still have"), "{reason}");
        cluster.run(ms(silent_ms - 20_000));
        cluster.network.cuts.clear();
        cluster.run_until(ms(20_000), "progress", |it| {
            it.status(FIRST_EDGE).released > stored.index
        });
        assert_eq!(cluster.status(FIRST_EDGE).counters.restores, images);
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

#[test]
fn an_archive_that_lacks_its_state_waits_for_the_one_voter_that_may_have_an_old_image() {
    for (silent_ms, has_gap) in [(60_000, false), (17 * 60_000, true)] {
        let (mut cluster, world) = begin(1);
        write_log(&mut cluster);
        let stored = cluster.process(FIRST_EDGE).replica.boundary();
        cluster.kill(FIRST_EDGE);
        start_holder(&mut cluster, world, 1, stored);
        end_holder(&mut cluster);
        let keeper = make_two_voters_prune(&mut cluster);

        cluster.cut(&[FIRST_EDGE], &[keeper]);
        start_holder(&mut cluster, world, 2, stored);
        cluster.start(FIRST_EDGE);
        (cluster.process(FIRST_EDGE).replica).wait_for_image_up_to(stored.index);
        cluster.run(ms(20_000));
        let reason = cluster.status(FIRST_EDGE).waiting_for.unwrap_or_default();
        assert!(reason.contains("may still have"), "{reason}");
        cluster.run(ms(silent_ms - 20_000));
        cluster.network.cuts.clear();
        while cluster.process(FIRST_EDGE).replica.boundary() == Position::default() {
            cluster.run(ms(1) / 20);
        }
        let first = cluster.process(FIRST_EDGE).replica.boundary();
        assert_eq!(first > stored, has_gap);
    }
}

#[test]
fn an_archive_that_lacks_its_state_waits_for_nobody_if_an_image_will_do() {
    let (mut cluster, world) = begin(1);
    let stored = cluster.process(FIRST_EDGE).replica.boundary();
    cluster.kill(FIRST_EDGE);
    start_holder(&mut cluster, world, 1, stored);
    write_log(&mut cluster);
    let [_, silent, _] = cluster.roles();
    cluster.cut(&[FIRST_EDGE], &[silent]);
    cluster.start(FIRST_EDGE);
    (cluster.process(FIRST_EDGE).replica).wait_for_image_up_to(stored.index);
    cluster.run_until(ms(20_000), "the log", |it| {
        it.status(FIRST_EDGE).released > stored.index
    });
}

#[test]
fn voters_that_restart_in_turn_keep_a_hold_until_its_own_end() {
    for (away_minutes, images) in [(14, 0), (16, 1)] {
        let (mut cluster, world) = begin(1);
        for name in [1, 2, 3, FIRST_EDGE, HOLDER] {
            cluster.machine(name).releases_ahead = 1;
        }
        for name in cluster.up() {
            cluster.kill(name);
            cluster.start(name);
        }
        cluster.settle();
        for voter in 1..=3 {
            cluster.inject(voter, Event::FormatLevel(FIRST_FORMAT_LEVEL + 1));
        }
        let process = cluster.process(FIRST_EDGE);
        let (state, stored) = (process.app.committed, process.replica.boundary());
        cluster.kill(FIRST_EDGE);
        start_holder(&mut cluster, world, 1, stored);
        end_holder(&mut cluster);
        for voter in 1..=3 {
            cluster.kill(voter);
            // So much that checkpoints fall due while it catches up.
            for _ in 0..600 {
                cluster.submit(voter % 3 + 1, 300);
                cluster.run(ms(5));
            }
            cluster.run(ms(100));
            cluster.start(voter);
            cluster.run(ms(3_000));
        }
        write_log(&mut cluster);
        cluster.run(ms(away_minutes * 60_000));
        write_log(&mut cluster);

        cluster.start(FIRST_EDGE);
        let process = cluster.process(FIRST_EDGE);
        process.app.committed = state;
        process.replica.resume(world, stored);
        process.replica.wait_for_past();
        cluster.run_until(ms(20_000), "progress", |it| {
            it.status(FIRST_EDGE).released > stored.index
        });
        assert_eq!(cluster.status(FIRST_EDGE).counters.restores, images);
    }
}
