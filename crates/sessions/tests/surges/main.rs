//! Random surges against a writer, a disk, a feed or views of limited speed.
//!
//! `SURGES=25 cargo test -p worldkeep-sessions --test surges -- --nocapture` plays more of them.

mod game;
mod rig;
mod way;

use fastrand::Rng;
use game::Act;
use rig::{Rig, STEP};
use std::time::Duration;
use way::Speed;
use worldkeep_schema::{Moment, Outcome};

const PLAYERS: usize = 3000;
const CALLS_PER_SECOND: f64 = 1.5;
const USUAL_BYTES: usize = 10;
/// What a commit's record holds besides the text.
const RECORD_BYTES: usize = 40;
const BEFORE: usize = 2;
const RECOVERY: usize = 2;

#[derive(Clone, Copy, Debug)]
enum Narrow {
    Writer,
    Disk,
    Feed,
    Views,
}

#[derive(Debug)]
struct Surge {
    seconds: usize,
    /// Of the usual rate, for all players but a calm tenth.
    times: f64,
    text_bytes: usize,
    /// The commits a second that the narrow part has room for in the surge.
    room: f64,
    call_micros: u64,
    speeds: [Speed; 3],
    /// For how long the feed stands still, a second into the surge.
    standstill: Duration,
}

#[derive(Clone, Default)]
struct Second {
    commits: u64,
    calls: usize,
    refused: usize,
    calm_calls: usize,
    calm_refused: usize,
    /// Without the calls that their own client refused.
    waits: Vec<Duration>,
}

impl Surge {
    fn draw(narrow: Narrow, random: &mut Rng) -> Self {
        let room = PLAYERS as f64 * CALLS_PER_SECOND * (1.3 + random.f64());
        let text_bytes = random.usize(100..400);
        let per_commit = Duration::from_secs_f64(1.0 / room);
        let per_byte = per_commit / (text_bytes + RECORD_BYTES) as u32;
        let [mut disk, mut feed, mut views] = [Speed::default(); 3];
        disk.per_round = Duration::from_millis(random.u64(1..5));
        feed.delay = Duration::from_millis(random.choice([0, 1, 20]).unwrap());
        let mut call_micros = 1;
        match narrow {
            Narrow::Writer => call_micros = per_commit.as_micros() as u64,
            Narrow::Disk => disk.per_byte = per_byte,
            Narrow::Feed => feed.per_byte = per_byte,
            Narrow::Views => views.per_commit = per_commit,
        }
        Surge {
            seconds: random.usize(4..7),
            times: 4.0 + 6.0 * random.f64(),
            text_bytes,
            room,
            call_micros,
            speeds: [disk, feed, views],
            standstill: Duration::ZERO,
        }
    }

    /// Calls count for the second in which they were made.
    fn play(&self, random: &mut Rng) -> Vec<Second> {
        let mut rig = Rig::new(PLAYERS, self.speeds);
        let rates =
            Vec::from_iter((0..=PLAYERS).map(|_| CALLS_PER_SECOND * (0.4 + 1.2 * random.f64())));
        let is_calm = |player: usize| player.is_multiple_of(10);
        let mut seconds = vec![Second::default(); BEFORE + self.seconds + RECOVERY + 2];
        let (start, mut pending) = (rig.now, 0);
        let second_of = |time: Moment| time.since(start).as_secs() as usize;
        while second_of(rig.now) < seconds.len() || pending > 0 {
            let second = second_of(rig.now);
            assert!(second <= seconds.len(), "{pending} calls have no outcome");
            let is_surge = (BEFORE..BEFORE + self.seconds).contains(&second);
            // Tries at the greatest rate, thinned to each player's own.
            let rate_max = 1.6 * CALLS_PER_SECOND * if is_surge { self.times } else { 1.0 };
            let tries = PLAYERS as f64 * rate_max * STEP.as_secs_f64() + random.f64();
            for _ in (0..tries as usize).filter(|_| second < seconds.len()) {
                let player = random.usize(1..=PLAYERS);
                let times = if is_surge && !is_calm(player) {
                    self.times
                } else {
                    1.0
                };
                if random.f64() * rate_max < rates[player] * times {
                    let bytes = if is_surge {
                        self.text_bytes
                    } else {
                        USUAL_BYTES
                    };
                    let (micros, text) = (self.call_micros, vec![random.u8(..); bytes]);
                    (rig.clients[player].call_labelled(&Act { micros, text }, rig.now.0)).unwrap();
                    pending += 1;
                }
            }
            if rig.now.since(start).as_millis() == (BEFORE as u128 + 1) * 1000 {
                rig.feed.stand_still_until(rig.now + self.standstill);
            }
            let commits = rig.commits();
            rig.step();
            if let Some(second) = seconds.get_mut(second) {
                second.commits += rig.commits() - commits;
            }
            for (player, call) in rig.finished.drain(..) {
                let (made_at, is_calm) = (Moment(call.label), usize::from(is_calm(player)));
                let refused = usize::from(matches!(call.outcome, Some(Outcome::Refused(_))));
                let second = &mut seconds[second_of(made_at)];
                second.calls += 1;
                second.refused += refused;
                second.calm_calls += is_calm;
                second.calm_refused += is_calm * refused;
                (second.waits).extend((call.request.sequence > 0).then(|| rig.now.since(made_at)));
                pending -= 1;
            }
        }
        seconds
    }
}

fn p99(seconds: &[Second]) -> Duration {
    let mut waits = Vec::from_iter(seconds.iter().flat_map(|second| &second.waits));
    waits.sort();
    *waits[waits.len() * 99 / 100]
}

fn recovers(narrow: Narrow) {
    let seeds = std::env::var("SURGES").map_or(3, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let random = &mut Rng::with_seed(4 * seed + narrow as u64);
        let surge = Surge::draw(narrow, random);
        let seconds = surge.play(random);
        let (before, rest) = seconds.split_at(BEFORE);
        let (during, rest) = rest.split_at(surge.seconds);
        let after = &rest[RECOVERY..];
        let sum = |count: fn(&Second) -> usize| during.iter().map(count).sum::<usize>() as f64;
        let room_used = sum(|it| it.commits as usize) / (surge.room * surge.seconds as f64);
        let calm_refused = sum(|it| it.calm_refused) / sum(|it| it.calm_calls);
        let [p99_before, p99_during, p99_after] = [before, during, after].map(p99);
        println!(
            "{narrow:?} {seed}: {room_used:.2} of the room used, {calm_refused:.3} of calm calls \
             refused, p99 {p99_before:?}, {p99_during:?}, {p99_after:?}"
        );
        let has_recovered = before.iter().chain(after).all(|second| second.refused == 0)
            && p99_after <= (p99_before * 5 / 4).max(p99_before + Duration::from_millis(5));
        assert!(has_recovered, "{surge:?}");
        assert!(room_used >= 0.8 && calm_refused <= 0.05, "{surge:?}");
        assert!(p99_during <= Duration::from_millis(500), "{surge:?}");
    }
}

#[test]
fn a_narrow_writer_recovers() {
    recovers(Narrow::Writer);
}

#[test]
fn a_narrow_disk_recovers() {
    recovers(Narrow::Disk);
}

#[test]
fn a_narrow_feed_recovers() {
    recovers(Narrow::Feed);
}

#[test]
fn narrow_views_recover() {
    recovers(Narrow::Views);
}

#[test]
fn slow_syncs_long_links_and_standstills_get_nobody_refused_while_there_is_room() {
    let mut refusals = Vec::new();
    for (sync, distance, standstill) in [
        (1, 0, 150),
        (1, 0, 600),
        (40, 0, 0),
        (150, 0, 0),
        (2, 40, 0),
        (2, 100, 0),
        (10, 40, 300),
    ] {
        let [mut disk, mut feed, views] = [Speed::default(); 3];
        disk.per_round = Duration::from_millis(sync);
        feed.delay = Duration::from_millis(distance);
        let surge = Surge {
            seconds: 3,
            times: 8.0,
            text_bytes: 100,
            room: f64::INFINITY,
            call_micros: 3,
            speeds: [disk, feed, views],
            standstill: Duration::from_millis(standstill),
        };
        let seconds = surge.play(&mut Rng::with_seed(sync));
        refusals.push(seconds.iter().map(|second| second.refused).sum::<usize>());
    }
    assert_eq!(refusals, [0; 7]);
}
