//! A steady load on disks whose syncs take now more and now less time, and on a primary that stalls.

use super::*;

const PLAYERS: usize = 300;
const SECONDS: usize = 20;

/// How the time of a sync gets from one level to the next.
#[derive(Clone, Copy, Debug)]
enum Change {
    Step,
    Ramp,
    /// Each sync takes any time between the two levels.
    Scatter,
}

#[derive(Debug)]
struct Swings {
    calls_per_second: f64,
    text_bytes: usize,
    /// What the narrowest part can carry, in terms of the load.
    room: f64,
    narrow: Narrow,
    sync_max: Duration,
    level_lasts_max: Duration,
    distance: Duration,
    /// The primary stands still for up to this long, after running for as long at most.
    stall_max: Duration,
}

impl Swings {
    fn draw(random: &mut Rng) -> Self {
        let mut millis = |all: &[u64]| Duration::from_millis(all[random.usize(..all.len())]);
        Swings {
            sync_max: millis(&[30, 70, 120, 200, 400]),
            level_lasts_max: millis(&[300, 1000, 4000]),
            distance: millis(&[0, 1, 20]),
            stall_max: millis(&[0, 0, 40, 150]),
            calls_per_second: 1000.0 + 4000.0 * random.f64(),
            text_bytes: random.usize(20..1000),
            room: random.choice([5.0, 20.0, 1000.0]).unwrap(),
            narrow: (random.choice([Narrow::Disk, Narrow::Feed, Narrow::Views])).unwrap(),
        }
    }

    fn speeds(&self) -> [Speed; 3] {
        let per_commit = Duration::from_secs_f64(1.0 / (self.room * self.calls_per_second));
        let per_byte = per_commit / (self.text_bytes + RECORD_BYTES) as u32;
        let [mut disk, mut feed, mut views] = [Speed::default(); 3];
        (disk.per_round, feed.delay) = (STEP, self.distance);
        match self.narrow {
            Narrow::Writer => unreachable!("it is not behind the window"),
            Narrow::Disk => disk.per_byte = per_byte,
            Narrow::Feed => feed.per_byte = per_byte,
            Narrow::Views => views.per_commit = per_commit,
        }
        [disk, feed, views]
    }

    fn play(&self, random: &mut Rng) -> Vec<Second> {
        let mut rig = Rig::new(PLAYERS, self.speeds(), |_| false);
        let (start, mut seconds, mut pending) = (rig.now, vec![Second::default(); SECONDS], 0);
        let second_of = |time: Moment| time.since(start).as_secs() as usize;
        let (mut levels, mut change) = ([STEP; 2], Change::Step);
        let (mut level_time, mut next_stall) = (start..start + Duration::from_secs(1), start);
        while second_of(rig.now) < SECONDS || pending > 0 {
            let now = rig.now;
            assert!(
                second_of(now) < SECONDS + 5,
                "{pending} calls have no outcome"
            );
            if now >= level_time.end {
                let share = [0.0, random.f64(), 1.0][random.usize(..3)];
                levels = [levels[1], STEP.max(self.sync_max.mul_f64(share))];
                level_time = now..now + STEP + self.level_lasts_max.mul_f64(random.f64());
                change = [Change::Step, Change::Ramp, Change::Scatter][random.usize(..3)];
            }
            let progress = match change {
                Change::Step => 1.0,
                Change::Ramp => (now.since(level_time.start))
                    .div_duration_f64(level_time.end.since(level_time.start)),
                Change::Scatter => random.f64(),
            };
            rig.disk.speed.per_round =
                levels[0].mul_f64(1.0 - progress) + levels[1].mul_f64(progress);
            if now >= next_stall {
                rig.primary_stands_until = now + self.stall_max.mul_f64(random.f64());
                next_stall = rig.primary_stands_until + self.stall_max.mul_f64(random.f64());
            }
            let calls = self.calls_per_second * STEP.as_secs_f64() + random.f64();
            for _ in (0..calls as usize).filter(|_| second_of(now) < SECONDS) {
                let (micros, text) = (3, vec![random.u8(..); self.text_bytes]);
                let client = &mut rig.clients[random.usize(1..=PLAYERS)];
                client.call_labelled(&Act { micros, text }, now.0).unwrap();
                pending += 1;
            }
            let commits = rig.commits();
            rig.step();
            if let Some(second) = seconds.get_mut(second_of(now)) {
                second.commits += rig.commits() - commits;
            }
            for (_, call) in rig.finished.drain(..) {
                let second = &mut seconds[second_of(Moment(call.label))];
                second.calls += 1;
                second.refused += usize::from(matches!(call.outcome, Some(Outcome::Refused(_))));
                let wait = rig.now.since(Moment(call.label));
                second
                    .waits
                    .extend((call.request.sequence > 0).then_some(wait));
                pending -= 1;
            }
        }
        seconds
    }
}

fn seeds(count: u64) -> std::ops::Range<u64> {
    0..std::env::var("SURGES").map_or(count, |count| count.parse().unwrap())
}

#[test]
fn swings_of_syncs_and_stalls_of_the_primary_get_nobody_refused_while_there_is_room() {
    let missed = seeds(24).filter_map(|seed| {
        let random = &mut Rng::with_seed(seed);
        let swings = Swings::draw(random);
        let seconds = swings.play(random);
        let (refused, p99) = (
            seconds.iter().map(|it| it.refused).sum::<usize>(),
            p99(&seconds),
        );
        println!("swings {seed}: {refused} refused, p99 {p99:?}, {swings:?}");
        // A call waits for the sync before its own, and for two more if it finds the window closed.
        let trip = 2 * (swings.sync_max + swings.stall_max + swings.distance);
        let is_late = p99 > 2 * trip + Duration::from_millis(100);
        (refused > 0 || is_late).then_some((seed, refused, p99))
    });
    assert_eq!(Vec::from_iter(missed), []);
}

/// Expected to fail, as docs/known-issues.md says. Of the first 260 seeds, only this one does.
#[test]
#[should_panic(expected = "calls are refused")]
fn a_rare_swing_of_syncs_gets_nobody_refused_while_there_is_room() {
    let random = &mut Rng::with_seed(170);
    let seconds = Swings::draw(random).play(random);
    let refused = seconds.iter().map(|it| it.refused).sum::<usize>();
    assert_eq!(refused, 0, "calls are refused");
}

/// Plays the worlds whose narrow part is a disk that also has long syncs, or else the others.
fn assert_short_queues(seeds: std::ops::Range<u64>, of_slow_disks: bool) {
    let missed = seeds.filter_map(|seed| {
        let random = &mut Rng::with_seed(seed);
        let swings = Swings {
            room: 0.4 + 0.4 * random.f64(),
            sync_max: Duration::from_millis(random.u64(1..80)),
            stall_max: Duration::from_millis(random.choice([0, 40]).unwrap()),
            ..Swings::draw(random)
        };
        let is_slow_disk = matches!(swings.narrow, Narrow::Disk) && swings.sync_max > 50 * STEP;
        let seconds = (is_slow_disk == of_slow_disks).then(|| swings.play(random))?;
        let commits = seconds.iter().map(|it| it.commits).sum::<u64>() as f64;
        let used = commits / (swings.room * swings.calls_per_second * SECONDS as f64);
        let p99 = p99(&seconds[2..]);
        println!("narrow {seed}: {used:.2} of the room used, p99 {p99:?}, {swings:?}");
        let trip = 2 * (swings.sync_max + swings.stall_max + swings.distance);
        (used < 0.5 || p99 > 3 * trip + Duration::from_millis(500)).then_some((seed, used, p99))
    });
    assert_eq!(Vec::from_iter(missed), [], "the queue is long");
}

#[test]
fn a_way_that_lacks_bandwidth_keeps_a_short_queue_though_its_syncs_swing() {
    assert_short_queues(seeds(12), false);
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "the queue is long")]
fn a_rare_way_that_lacks_bandwidth_keeps_a_short_queue_though_its_syncs_swing() {
    assert_short_queues(12..13, false);
}

/// Expected to fail, as docs/known-issues.md says.
#[test]
#[should_panic(expected = "the queue is long")]
fn a_disk_that_lacks_bandwidth_and_has_long_syncs_keeps_a_short_queue() {
    assert_short_queues(seeds(24), true);
}

#[test]
fn a_full_feed_that_grows_longer_stays_in_use() {
    let random = &mut Rng::with_seed(2);
    let surge = Surge {
        later_sync_and_distance: Some([3, 50].map(Duration::from_millis)),
        ..Surge::draw(Crowd::Even, Narrow::Feed, random)
    };
    let seconds = surge.play(random);
    let commits = seconds[surge.crowd.before() + 3].commits as f64;
    assert!(
        commits >= 0.8 * surge.room,
        "the longer feed is left unused: {commits}"
    );
}

#[test]
fn disks_that_grow_much_slower_get_nobody_refused_while_there_is_room() {
    assert_slower_disks_get_nobody_refused(Duration::from_millis(200));
}

#[test]
fn a_feed_that_grows_longer_twice_gets_nobody_refused_while_there_is_room() {
    let random = &mut Rng::with_seed(1);
    let (mut rig, mut refused) = (Rig::new(PLAYERS, Default::default(), |_| false), 0);
    for distance in [0, 50, 100].map(Duration::from_millis) {
        rig.lengthen([STEP, distance]);
        for _ in 0..4000 {
            for _ in 0..2 {
                let (micros, text) = (3, vec![random.u8(..); 300]);
                let client = &mut rig.clients[random.usize(1..=PLAYERS)];
                client.call_labelled(&Act { micros, text }, 0).unwrap();
            }
            rig.step();
            let outcomes = rig.finished.drain(..).map(|(_, call)| call.outcome);
            refused += (outcomes.filter(|it| matches!(it, Some(Outcome::Refused(_))))).count();
        }
    }
    assert_eq!(refused, 0);
}
