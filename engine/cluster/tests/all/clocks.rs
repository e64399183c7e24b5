//! What the voters make of each other's wall clocks.

use worldkeep_cluster::CLOCK_ERROR_MAX;

use crate::harness::{Cluster, Name, ms, tiny};

const YEAR: i64 = 365 * 86_400 * 1_000_000;

/// How far the bounds that this voter's writer has are from true time, in milliseconds.
fn bounds(cluster: &mut Cluster, voter: Name) -> [i64; 2] {
    let bounds = cluster.process(voter).time_bounds.unwrap();
    [bounds.earliest, bounds.latest].map(|time| (time.0 - bounds.at.0 as i64) / 1_000)
}

fn is_reported(cluster: &Cluster, voter: Name) -> bool {
    u128::from(cluster.status(voter).clock_error_micros.unsigned_abs())
        > CLOCK_ERROR_MAX.as_micros()
}

#[test]
fn one_wrong_clock_moves_no_bound_and_is_reported() {
    for (role, skew) in [(0, YEAR), (0, -YEAR), (1, YEAR), (1, -YEAR)] {
        let mut cluster = Cluster::new(1, tiny(), 0);
        let wrong = cluster.roles()[role];
        for skew in [skew, 0] {
            cluster.machine(wrong).wall_skew_micros = skew;
            for _ in 0..40 {
                cluster.run_loaded(ms(50));
                assert_eq!(
                    [1, 2, 3].map(|voter| bounds(&mut cluster, voter)),
                    [[0; 2]; 3]
                );
            }
            for voter in 1..=3 {
                assert_eq!(is_reported(&cluster, voter), voter == wrong && skew != 0);
            }
        }
    }
}

#[test]
fn slow_answers_let_no_clock_that_is_ahead_move_the_time() {
    for seed in 0..40 {
        let mut cluster = Cluster::new(seed, tiny(), 0);
        let [wrong, slow, third] = cluster.roles();
        let skews = [YEAR, cluster.rng.i64(20_000..400_000)];
        cluster.machine(wrong).wall_skew_micros = skews[seed as usize % 2];
        for _ in 0..5 {
            // If all answers stay slow, the voters might as well be far apart.
            let (far, lasts) = match cluster.rng.bool() {
                true => (vec![slow], 300),
                false => (vec![slow, third], 80),
            };
            for (round_trip, steps) in [(cluster.rng.u64(20..400), lasts), (0, 100)] {
                cluster.network.separate(&[wrong], &far, ms(round_trip));
                for _ in 0..steps {
                    cluster.run(ms(10));
                    let ahead = bounds(&mut cluster, wrong)[0];
                    assert!(ahead <= 0, "seed {seed}: {ahead} ms ahead");
                }
            }
        }
    }
}

#[test]
fn two_voters_that_disagree_commit_and_vouch_for_neither_clock() {
    let mut cluster = Cluster::new(2, tiny(), 0);
    let [primary, ahead, right] = cluster.roles();
    cluster.machine(ahead).wall_skew_micros = YEAR;
    cluster.kill(primary);
    cluster.run(ms(3_000));
    cluster.settle();
    for voter in [ahead, right] {
        assert_eq!(bounds(&mut cluster, voter), [0, YEAR / 1_000]);
        assert!(is_reported(&cluster, voter));
    }
}

#[test]
fn distance_does_not_hold_time_back() {
    let mut cluster = Cluster::new(3, tiny(), 0);
    cluster.network.delay = ms(30);
    cluster.run(ms(3_000));
    assert_eq!(
        [1, 2, 3].map(|voter| bounds(&mut cluster, voter)[0]),
        [0; 3]
    );
}

/// How far the two ends of a node's agreed time are from true time, in seconds.
fn agreed_errors(cluster: &mut Cluster, node: Name) -> [i64; 2] {
    let time = cluster.process(node).replica.agreed_time().unwrap();
    [time.earliest, time.latest].map(|end| (end.0 - time.at.0 as i64) / 1_000_000)
}

#[test]
fn a_voter_that_starts_beside_one_other_takes_neither_clock_for_the_time() {
    for skew in [YEAR, -YEAR] {
        let mut cluster = Cluster::new(4, tiny(), 0);
        cluster.run(ms(2_000));
        cluster.kill(3);
        // Until the third is out, no other can start.
        cluster.run(ms(40_000));
        cluster.kill(2);
        cluster.machine(2).wall_skew_micros = skew;
        cluster.start(2);
        cluster.run(ms(3_000));
        assert_eq!(agreed_errors(&mut cluster, 1), [0, 0]);
        let [earliest, latest] = agreed_errors(&mut cluster, 2);
        assert!(earliest <= 0 && latest >= 0, "{earliest} to {latest}");
        cluster.start(3);
        cluster.run(ms(3_000));
        assert_eq!(agreed_errors(&mut cluster, 2), [0, 0]);
    }
}

#[test]
fn one_wrong_clock_moves_no_nodes_agreed_time() {
    for (place, skew) in (0..4).flat_map(|place| [(place, YEAR), (place, -YEAR)]) {
        let mut cluster = Cluster::new(4, tiny(), 1);
        let nodes = [&cluster.roles()[..], &cluster.edges()].concat();
        let wrong = nodes[place];
        let watch = |cluster: &mut Cluster| {
            for _ in 0..400 {
                cluster.run(ms(10));
                for node in cluster.up() {
                    assert!(!cluster.is_serving(node) || agreed_errors(cluster, node) == [0, 0]);
                }
            }
            assert!(cluster.is_serving(wrong));
        };
        cluster.machine(wrong).wall_skew_micros = skew;
        watch(&mut cluster);
        cluster.kill(wrong);
        cluster.start(wrong);
        watch(&mut cluster);
        cluster.kill(nodes[(place + 1) % 3]);
        watch(&mut cluster);
    }
}

#[test]
fn the_agreed_time_goes_back_when_the_voters_clocks_do() {
    let mut cluster = Cluster::new(5, tiny(), 1);
    for skew in [YEAR, 0] {
        (1..=3).for_each(|voter| cluster.machine(voter).wall_skew_micros = skew);
        cluster.run(ms(5_000));
        for node in cluster.up() {
            for error in agreed_errors(&mut cluster, node) {
                assert!((error - skew / 1_000_000).abs() <= 1);
            }
        }
    }
}

#[test]
fn an_edge_goes_by_the_middle_voter_although_its_own_clock_sides_with_another() {
    for skew in [YEAR, -YEAR] {
        let mut cluster = Cluster::new(6, tiny(), 1);
        let edge = cluster.edges()[0];
        [1, edge]
            .into_iter()
            .for_each(|node| cluster.machine(node).wall_skew_micros = skew);
        cluster.run(ms(5_000));
        assert_eq!(agreed_errors(&mut cluster, edge), [0, 0]);
    }
}

#[test]
fn a_copy_of_a_world_of_one_voter_goes_by_that_voters_clock() {
    for skew in [-86_400_000_000, 86_400_000_000] {
        let mut cluster = crate::copies::with_copies(1, Default::default(), &[1]);
        cluster.kill(5);
        cluster.machine(5).wall_skew_micros = skew;
        cluster.start(5);
        cluster.run(ms(5_000));
        assert_eq!(agreed_errors(&mut cluster, 5), [0, 0]);
    }
}
