//! Surges that miss an aim. These tests are expected to fail, as docs/known-issues.md says.

use super::*;

#[test]
#[should_panic(expected = "the slow reader misses an aim")]
fn a_writer_that_cannot_even_read_a_surge_meets_every_aim() {
    for reading_micros in [20, 30, 40] {
        let surge = surge_for_slow_reader(reading_micros);
        let is_met = meets_aims(&surge, &mut Rng::with_seed(reading_micros), "slow reader");
        assert!(is_met, "the slow reader misses an aim: {surge:?}");
    }
}

#[test]
#[should_panic(expected = "misses an aim with little room")]
fn a_disk_with_room_for_fewer_than_the_usual_calls_spares_calm_players() {
    recovers_with_little_room(Narrow::Disk, 0.8);
}

#[test]
#[should_panic(expected = "misses an aim with little room")]
fn a_feed_with_room_for_fewer_than_the_usual_calls_spares_calm_players() {
    recovers_with_little_room(Narrow::Feed, 0.8);
}

/// One seed for each kind of surge that has any such among its first 60.
#[test]
#[should_panic(expected = "a rare seed misses an aim")]
fn rare_seeds_spare_calm_players() {
    for (crowd, narrow, seed) in [
        (Crowd::Even, Narrow::Disk, 26),
        (Crowd::Skewed, Narrow::Disk, 26),
        (Crowd::Skewed, Narrow::Feed, 12),
    ] {
        let missed = play_seed(crowd, narrow, seed);
        assert!(missed.is_none(), "a rare seed misses an aim: {missed:?}");
    }
}
