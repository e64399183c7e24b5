//! Random surges against a writer, a disk, a feed or views of limited speed.
//!
//! `SURGES=25 cargo test -p worldkeep-sessions --test surges -- --nocapture` plays more of them.

mod game;
mod long_calls;
mod misses;
mod rig;
mod swings;
mod way;

use fastrand::Rng;
use game::Act;
use rig::{LAP, Rig, STEP};
use std::time::Duration;
use way::Speed;
use worldkeep_schema::{Moment, Outcome};

const USUAL_BYTES: usize = 10;
/// What a commit's record holds besides the text.
const RECORD_BYTES: usize = 40;
const RECOVERY: usize = 2;

#[derive(Clone, Copy, Debug)]
enum Narrow {
    Writer,
    Disk,
    Feed,
    Views,
}

#[derive(Clone, Copy, Debug, Default)]
enum Crowd {
    /// Players' rates are alike, and the narrow part has room for more than all of them.
    #[default]
    Even,
    /// A few players are far busier than most, and there is room for about their usual calls only.
    Skewed,
    /// An even one whose calls are so many that each must be cheap.
    Large,
}

impl Crowd {
    fn players(self) -> usize {
        match self {
            Crowd::Even | Crowd::Skewed => 3000,
            Crowd::Large => 10_000,
        }
    }

    /// The calls that a player makes in a second, on average.
    fn mean_rate(self) -> f64 {
        match self {
            Crowd::Even | Crowd::Skewed => 1.5,
            Crowd::Large => 3.0,
        }
    }

    /// The seconds for which it plays before a surge.
    fn before(self) -> usize {
        match self {
            Crowd::Even | Crowd::Large => 2,
            Crowd::Skewed => 10,
        }
    }

    /// This and the next two are in terms of the mean rate.
    fn rate_max(self) -> f64 {
        match self {
            Crowd::Even | Crowd::Large => 1.6,
            Crowd::Skewed => 7.0,
        }
    }

    fn draw_rate(self, random: &mut Rng) -> f64 {
        match self {
            Crowd::Even | Crowd::Large => 0.4 + 1.2 * random.f64(),
            Crowd::Skewed => {
                let normal = (0..12).map(|_| random.f64()).sum::<f64>() - 6.0;
                (0.5 * normal - 0.125).exp().min(self.rate_max())
            }
        }
    }

    fn draw_room(self, narrow: Narrow, random: &mut Rng) -> f64 {
        match (self, narrow) {
            (Crowd::Even | Crowd::Large, _) => 1.3 + random.f64(),
            // Their usual records are smaller than those of the surge, but as many.
            (Crowd::Skewed, Narrow::Disk | Narrow::Feed) => 1.0 + 0.5 * random.f64(),
            (Crowd::Skewed, Narrow::Writer | Narrow::Views) => 1.2 + 0.3 * random.f64(),
        }
    }
}

#[derive(Debug, Default)]
struct Surge {
    crowd: Crowd,
    seconds: usize,
    /// Of the usual rate, for all players but a calm tenth.
    times: f64,
    text_bytes: usize,
    /// The commits a second that the narrow part has room for in the surge.
    room: f64,
    call_micros: u64,
    /// What the writer takes to read an input, and again to run or refuse it if it had to wait.
    reading: Duration,
    speeds: [Speed; 3],
    /// For how long the feed stands still, a second into the surge.
    standstill: Duration,
    /// For how long it does so at most, at random, about five times a second throughout.
    stutter: Duration,
    /// The time of a sync and the feed's delay from a second into the surge, if they change.
    later_sync_and_distance: Option<[Duration; 2]>,
    /// Whether the players who join the surge never hear of a limit.
    ignores_limits: bool,
    /// So many more seconds are played at the end.
    longer_recovery: usize,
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

fn is_calm(player: usize) -> bool {
    player.is_multiple_of(10)
}

impl Surge {
    fn draw(crowd: Crowd, narrow: Narrow, random: &mut Rng) -> Self {
        Self::draw_with(crowd, narrow, None, None, random)
    }

    /// What is given takes the place of what is drawn. `room` is in terms of the usual calls.
    fn draw_with(
        crowd: Crowd,
        narrow: Narrow,
        room: Option<f64>,
        text_bytes: Option<usize>,
        random: &mut Rng,
    ) -> Self {
        let room = room.unwrap_or(crowd.draw_room(narrow, random));
        let room = crowd.players() as f64 * crowd.mean_rate() * room;
        let text_bytes = text_bytes.unwrap_or(random.usize(100..400));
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
            crowd,
            seconds: random.usize(4..7),
            times: 4.0 + 6.0 * random.f64(),
            text_bytes,
            room,
            call_micros,
            speeds: [disk, feed, views],
            ..Surge::default()
        }
    }

    /// Calls count for the second in which they were made.
    fn play(&self, random: &mut Rng) -> Vec<Second> {
        let (players, mean_rate) = (self.crowd.players(), self.crowd.mean_rate());
        let ignores_limit: fn(usize) -> bool = match self.ignores_limits {
            true => |player| !is_calm(player),
            false => |_| false,
        };
        let mut rig = Rig::new(players, self.speeds, ignores_limit);
        LAP.set(self.reading);
        let rates = Vec::from_iter((0..=players).map(|_| mean_rate * self.crowd.draw_rate(random)));
        let before = self.crowd.before();
        let mut seconds =
            vec![Second::default(); before + self.seconds + RECOVERY + 2 + self.longer_recovery];
        let (start, mut pending) = (rig.now, 0);
        let second_of = |time: Moment| time.since(start).as_secs() as usize;
        while second_of(rig.now) < seconds.len() || pending > 0 {
            let second = second_of(rig.now);
            assert!(second <= seconds.len(), "{pending} calls have no outcome");
            let is_surge = (before..before + self.seconds).contains(&second);
            // Tries at the greatest rate, thinned to each player's own.
            let rate_max =
                self.crowd.rate_max() * mean_rate * if is_surge { self.times } else { 1.0 };
            let tries = players as f64 * rate_max * STEP.as_secs_f64() + random.f64();
            for _ in (0..tries as usize).filter(|_| second < seconds.len()) {
                let player = random.usize(1..=players);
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
            if rig.now.since(start).as_millis() == (before as u128 + 1) * 1000 {
                rig.feed.stand_still_until(rig.now + self.standstill);
                self.later_sync_and_distance.inspect(|it| rig.lengthen(*it));
            }
            if !self.stutter.is_zero() && random.u32(..200) == 0 {
                (rig.feed).stand_still_until(rig.now + self.stutter.mul_f64(random.f64()));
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

/// The share of the calm players' calls.
fn calm_refused(seconds: &[Second]) -> f64 {
    let sum = |count: fn(&Second) -> usize| seconds.iter().map(count).sum::<usize>() as f64;
    sum(|it| it.calm_refused) / sum(|it| it.calm_calls)
}

fn meets_aims(surge: &Surge, random: &mut Rng, name: &str) -> bool {
    let seconds = surge.play(random);
    let (before, rest) = seconds.split_at(surge.crowd.before());
    let (during, rest) = rest.split_at(surge.seconds);
    let after = &rest[RECOVERY..];
    let commits: u64 = during.iter().map(|second| second.commits).sum();
    let room_used = commits as f64 / (surge.room * surge.seconds as f64);
    let calm_refused = calm_refused(during);
    let [p99_before, p99_during, p99_after] = [before, during, after].map(p99);
    println!(
        "{name}: {room_used:.2} of the room used, {calm_refused:.3} of calm calls refused, p99 \
         {p99_before:?}, {p99_during:?}, {p99_after:?}"
    );
    let has_recovered = before.iter().chain(after).all(|second| second.refused == 0)
        && p99_after <= (p99_before * 5 / 4).max(p99_before + Duration::from_millis(5));
    has_recovered
        && room_used >= 0.8
        && calm_refused <= 0.05
        && p99_during <= Duration::from_millis(500)
}

/// Returns the surge if it misses an aim.
fn play_seed(crowd: Crowd, narrow: Narrow, seed: u64) -> Option<(u64, Surge)> {
    let random = &mut Rng::with_seed(4 * seed + narrow as u64);
    let surge = Surge::draw(crowd, narrow, random);
    let is_met = meets_aims(&surge, random, &format!("{crowd:?} {narrow:?} {seed}"));
    (!is_met).then_some((seed, surge))
}

fn recovers(crowd: Crowd, narrow: Narrow) {
    let seeds = std::env::var("SURGES").map_or(3, |count| count.parse().unwrap());
    let missed = Vec::from_iter((0..seeds).filter_map(|seed| play_seed(crowd, narrow, seed)));
    assert!(missed.is_empty(), "{missed:?}");
}

/// A skewed crowd, and room for so many times its usual calls.
fn recovers_with_little_room(narrow: Narrow, room: f64) {
    let crowd = Crowd::Skewed;
    for seed in 0..3 {
        let random = &mut Rng::with_seed(4 * seed + narrow as u64);
        let surge = Surge::draw_with(crowd, narrow, Some(room), None, random);
        let is_met = meets_aims(&surge, random, &format!("{narrow:?} {seed}"));
        assert!(is_met, "{surge:?} misses an aim with little room");
    }
}

#[test]
fn a_writer_that_has_hardly_room_for_the_usual_calls_spares_calm_players() {
    recovers_with_little_room(Narrow::Writer, 1.05);
}

#[test]
fn views_that_have_hardly_room_for_the_usual_calls_spare_calm_players() {
    recovers_with_little_room(Narrow::Views, 1.05);
}

#[test]
fn a_narrow_writer_recovers() {
    recovers(Crowd::Even, Narrow::Writer);
}

#[test]
fn a_narrow_disk_recovers() {
    recovers(Crowd::Even, Narrow::Disk);
}

#[test]
fn a_narrow_feed_recovers() {
    recovers(Crowd::Even, Narrow::Feed);
}

#[test]
fn narrow_views_recover() {
    recovers(Crowd::Even, Narrow::Views);
}

#[test]
fn a_narrow_writer_spares_busy_players_who_keep_their_rate() {
    recovers(Crowd::Skewed, Narrow::Writer);
}

#[test]
fn a_narrow_disk_spares_busy_players_who_keep_their_rate() {
    recovers(Crowd::Skewed, Narrow::Disk);
}

#[test]
fn a_narrow_feed_spares_busy_players_who_keep_their_rate() {
    recovers(Crowd::Skewed, Narrow::Feed);
}

#[test]
fn narrow_views_spare_busy_players_who_keep_their_rate() {
    recovers(Crowd::Skewed, Narrow::Views);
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
            ..Surge::default()
        };
        let seconds = surge.play(&mut Rng::with_seed(sync));
        refusals.push(seconds.iter().map(|second| second.refused).sum::<usize>());
    }
    assert_eq!(refusals, [0; 7]);
}

#[test]
fn a_way_that_grows_longer_gets_nobody_refused_while_there_is_room() {
    let cases = [
        (1.0, [0, 25]),
        (8.0, [0, 25]),
        (8.0, [0, 125]),
        (1.0, [100, 0]),
        (8.0, [40, 0]),
    ];
    let refusals = cases.map(|(times, later)| {
        let surge = Surge {
            seconds: 4,
            times,
            text_bytes: 100,
            call_micros: 3,
            later_sync_and_distance: Some(later.map(Duration::from_millis)),
            ..Surge::default()
        };
        let seconds = surge.play(&mut Rng::with_seed(1));
        seconds.iter().map(|second| second.refused).sum::<usize>()
    });
    assert_eq!(refusals, [0; 5]);
}

fn assert_slower_disks_get_nobody_refused(sync: Duration) {
    let refusals = |first_sync| {
        let mut surge = Surge {
            seconds: 4,
            times: 1.0,
            text_bytes: 300,
            call_micros: 3,
            later_sync_and_distance: Some([sync, Duration::ZERO]),
            ..Surge::default()
        };
        surge.speeds[0].per_round = first_sync;
        let seconds = surge.play(&mut Rng::with_seed(1));
        seconds.iter().map(|second| second.refused).sum::<usize>()
    };
    assert_eq!(refusals(sync), 0, "there is no room");
    let refused = refusals(Duration::ZERO);
    assert_eq!(refused, 0, "slower disks get calls refused");
}

#[test]
fn disks_that_grow_slower_get_nobody_refused_while_there_is_room() {
    assert_slower_disks_get_nobody_refused(Duration::from_millis(120));
}

#[test]
fn refusals_end_while_disks_that_have_grown_slower_stay_so() {
    for millis in [120, 200, 400] {
        let surge = Surge {
            seconds: 12,
            times: 1.0,
            text_bytes: 300,
            call_micros: 3,
            later_sync_and_distance: Some([Duration::from_millis(millis), Duration::ZERO]),
            ..Surge::default()
        };
        let seconds = surge.play(&mut Rng::with_seed(1));
        let refused = Vec::from_iter(seconds.iter().map(|second| second.refused));
        let last = &seconds[surge.crowd.before() + surge.seconds - 1];
        assert!(last.refused < 100 && last.commits > 4000, "{refused:?}");
        assert!(refused.iter().sum::<usize>() < 10_000, "{refused:?}");
    }
}

#[test]
fn a_narrow_feed_that_stutters_does_not_pass_for_an_ever_longer_one() {
    let random = &mut Rng::with_seed(1);
    let surge = Surge {
        stutter: Duration::from_millis(200),
        ..Surge::draw(Crowd::Even, Narrow::Feed, random)
    };
    let p99 = p99(&surge.play(random)[surge.crowd.before()..][..surge.seconds]);
    assert!(p99 <= Duration::from_millis(800), "{p99:?}");
}

#[test]
fn a_feed_that_stutters_gets_nobody_refused_while_there_is_room() {
    let refusals = [80, 200, 400].map(|millis| {
        let surge = Surge {
            seconds: 4,
            times: 8.0,
            text_bytes: 100,
            room: f64::INFINITY,
            call_micros: 3,
            stutter: Duration::from_millis(millis),
            ..Surge::default()
        };
        let seconds = surge.play(&mut Rng::with_seed(millis));
        seconds.iter().map(|second| second.refused).sum::<usize>()
    });
    assert_eq!(refusals, [0; 3]);
}

/// The surge brings a call every 30 µs.
fn surge_for_slow_reader(reading_micros: u64) -> Surge {
    Surge {
        seconds: 4,
        times: 8.0,
        text_bytes: 100,
        call_micros: 30,
        reading: Duration::from_micros(reading_micros),
        ..Surge::default()
    }
}

#[test]
fn a_writer_that_cannot_even_read_a_surge_recovers() {
    for reading_micros in [20, 30, 40] {
        let surge = surge_for_slow_reader(reading_micros);
        let seconds = surge.play(&mut Rng::with_seed(reading_micros));
        let after = &seconds[surge.crowd.before() + surge.seconds + RECOVERY..];
        assert!(after.iter().all(|second| second.refused == 0));
        assert!(p99(after) <= Duration::from_millis(10), "{:?}", p99(after));
    }
}

#[test]
fn a_writer_with_more_cheap_calls_than_it_can_run_recovers() {
    recovers(Crowd::Large, Narrow::Writer);
}

#[test]
fn a_feed_with_more_cheap_calls_than_it_can_carry_recovers() {
    recovers(Crowd::Large, Narrow::Feed);
}

#[test]
fn a_backlog_of_cheap_calls_clears_on_a_writer_that_is_nine_tenths_busy() {
    // A call comes every 22 µs and takes 20, or 30 if the writer must look at it twice.
    let surge = Surge {
        crowd: Crowd::Large,
        seconds: 5,
        times: 1.55,
        text_bytes: USUAL_BYTES,
        call_micros: 10,
        reading: Duration::from_micros(10),
        standstill: Duration::from_millis(200),
        ..Surge::default()
    };
    let seconds = surge.play(&mut Rng::with_seed(1));
    assert!(seconds.iter().all(|second| second.refused == 0));
    let last = surge.crowd.before() + surge.seconds - 1;
    let p99 = p99(&seconds[last..=last]);
    assert!(p99 <= Duration::from_millis(10), "{p99:?}");
}

#[test]
fn nodes_that_often_stand_still_get_nobody_refused_by_a_writer_that_is_nine_tenths_busy() {
    let refusals = [50, 100, 150].map(|millis| {
        let mut surge = Surge {
            crowd: Crowd::Large,
            seconds: 5,
            times: 1.5,
            text_bytes: USUAL_BYTES,
            call_micros: 10,
            reading: Duration::from_micros(10),
            stutter: Duration::from_millis(millis),
            ..Surge::default()
        };
        surge.speeds[2].per_commit = Duration::from_micros(15);
        let seconds = surge.play(&mut Rng::with_seed(millis));
        seconds.iter().map(|second| second.refused).sum::<usize>()
    });
    assert_eq!(refusals, [0; 3]);
}

/// Their records are so small that refusing every call would take most of the feed.
fn surge_that_ignores_limits(narrow: Narrow) -> Surge {
    let random = &mut Rng::with_seed(2);
    Surge {
        seconds: 6,
        times: 8.0,
        ignores_limits: true,
        longer_recovery: 12,
        ..Surge::draw_with(Crowd::Even, narrow, Some(1.5), Some(USUAL_BYTES), random)
    }
}

#[test]
fn clients_that_ignore_their_limit_leave_a_narrow_way_to_the_others() {
    for narrow in [Narrow::Feed, Narrow::Disk] {
        let surge = surge_that_ignores_limits(narrow);
        let seconds = surge.play(&mut Rng::with_seed(2));
        // The calls that came before any limit have been refused by then.
        let rest = &seconds[surge.crowd.before() + 3..];
        let fewest = rest.iter().map(|second| second.commits).min().unwrap();
        assert!(fewest as f64 >= surge.room / 2.0, "{narrow:?}: {fewest}");
        let refused = calm_refused(&rest[..3]);
        assert!(refused <= 0.05, "{narrow:?}: {refused}");
        let after = &seconds[seconds.len() - 2..];
        assert!(after.iter().all(|second| second.refused == 0));
        assert!(p99(after) <= Duration::from_millis(50), "{:?}", p99(after));
    }
}
