//! Calls whose records each take the feed as long as a call may wait.

use super::*;

const HEAVY_PLAYERS: usize = 20;
const PLAYERS: usize = 100;
const SECONDS: usize = 40;

/// The heavy players send a long call each second, and the calm ones two short calls.
fn play(feed_bytes: u32, long_bytes: usize, seed: u64) -> Vec<Second> {
    let random = &mut Rng::with_seed(seed);
    let [mut disk, mut feed, views] = [Speed::default(); 3];
    disk.per_round = Duration::from_millis(random.u64(1..5));
    feed.per_byte = Duration::from_secs(1) / feed_bytes;
    let mut rig = Rig::new(PLAYERS, [disk, feed, views], |_| false);
    let phases = Vec::from_iter((0..=PLAYERS).map(|_| random.u128(..1000)));
    let (start, mut seconds) = (rig.now, vec![Second::default(); SECONDS]);
    while let Some(second) = seconds.get_mut(rig.now.since(start).as_secs() as usize) {
        for (player, phase) in phases.iter().enumerate().skip(1) {
            let (period, bytes) = match player <= HEAVY_PLAYERS {
                true => (1000, long_bytes),
                false => (500, 200),
            };
            if (rig.now.since(start).as_millis() + phase).is_multiple_of(period) {
                let (micros, text) = (random.u64(20..100), vec![random.u8(..); bytes]);
                (rig.clients[player].call_labelled(&Act { micros, text }, rig.now.0)).unwrap();
            }
        }
        rig.step();
        for (_, call) in (rig.finished.drain(..)).filter(|it| it.0 > HEAVY_PLAYERS) {
            second.calm_calls += 1;
            second.calm_refused += usize::from(matches!(call.outcome, Some(Outcome::Refused(_))));
        }
    }
    seconds
}

/// The share of the calm players' calls in the last 10 s.
fn calm_refused_at_the_end(feed_bytes: u32, long_bytes: usize, seed: u64) -> f64 {
    calm_refused(&play(feed_bytes, long_bytes, seed)[SECONDS - 10..])
}

#[test]
fn long_calls_do_not_keep_a_narrow_feed_to_themselves() {
    for (feed_bytes, seed) in [(200_000, 28), (300_000, 31), (300_000, 33)] {
        let refused = calm_refused_at_the_end(feed_bytes, feed_bytes as usize / 5, seed);
        assert!(refused < 0.5, "{seed}: {refused}");
    }
}

/// Each seed is another phase between the players' calls. Which of them go well changes with the length
/// of any record, so no single one tells anything.
fn phases_that_spare_calm_players(phases: u64) -> u64 {
    let is_spared = |&seed: &u64| calm_refused_at_the_end(100_000, 60_000, seed) <= 0.05;
    (0..phases).filter(is_spared).count() as u64
}

#[test]
fn calls_that_each_take_the_feed_over_half_a_second_spare_calm_players_in_some_phases() {
    let spared = phases_that_spare_calm_players(24);
    assert!(spared >= 9, "calm players are spared in {spared} phases");
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "calm players are refused")]
fn such_calls_spare_calm_players_in_every_phase() {
    let spared = phases_that_spare_calm_players(12);
    assert_eq!(spared, 12, "calm players are refused");
}
