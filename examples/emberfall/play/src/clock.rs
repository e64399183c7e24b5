//! One clock for a whole run, which every machine can read.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime};
use worldkeep_schema::{Codec, Timestamp};

/// Reads like this machine's wall clock, but never jumps. The coordinator's is the run's.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    started: Instant,
    wall_at_start: Timestamp,
}

impl RunClock {
    pub fn start() -> Self {
        Self {
            started: Instant::now(),
            wall_at_start: SystemTime::now().into(),
        }
    }

    pub fn now(&self) -> Timestamp {
        self.wall_at_start + self.started.elapsed()
    }

    pub fn sleep_until(&self, time: Timestamp) {
        std::thread::sleep(time.since(self.now()));
    }

    /// Measures how far another clock is ahead of this one. Each answer was read between its
    /// question and its arrival, which bounds the skew on both sides whatever the paths' delays.
    pub fn measure<E>(&self, mut ask: impl FnMut() -> Result<Timestamp, E>) -> Result<Skew, E> {
        const QUESTIONS: usize = 24;
        let (mut least, mut most) = (i64::MIN, i64::MAX);
        for _ in 0..QUESTIONS {
            let asked = self.now();
            let answer = ask()?;
            least = least.max(answer.0 - self.now().0);
            most = most.min(answer.0 - asked.0);
        }
        // Clocks that may be equal are taken to be, which is exact on one machine.
        let micros = if (least..=most).contains(&0) {
            0
        } else {
            least.midpoint(most)
        };
        let error = Duration::from_micros(micros.abs_diff(least).max(micros.abs_diff(most)));
        Ok(Skew { micros, error })
    }
}

/// A worker's copy of the coordinator's clock. Machines drift apart by milliseconds a minute, so it
/// is set again and again during a run.
pub struct FollowingClock {
    own: RunClock,
    skew_micros: AtomicI64,
    stops_at_micros: AtomicI64,
}

impl FollowingClock {
    pub fn start() -> Self {
        Self {
            own: RunClock::start(),
            skew_micros: AtomicI64::new(0),
            stops_at_micros: AtomicI64::new(i64::MAX),
        }
    }

    pub fn now(&self) -> Timestamp {
        Timestamp(self.own.now().0 + self.skew_micros.load(Ordering::Relaxed)).min(self.stops_at())
    }

    pub fn stops_at(&self) -> Timestamp {
        Timestamp(self.stops_at_micros.load(Ordering::Relaxed))
    }

    /// It will read no later than this, until it is given another such time.
    pub fn stop_at(&self, time: Timestamp) {
        self.stops_at_micros.store(time.0, Ordering::Relaxed);
    }

    pub fn sleep_until(&self, time: Timestamp) {
        std::thread::sleep(time.since(self.now()));
    }

    /// Sets this clock by the other, and returns how far that was ahead.
    pub fn set<E>(&self, mut ask: impl FnMut() -> Result<Timestamp, E>) -> Result<Skew, E> {
        let known = self.skew_micros.load(Ordering::Relaxed);
        let skew = (self.own).measure(|| ask().map(|time| Timestamp(time.0 - known)))?;
        self.skew_micros
            .store(known + skew.micros, Ordering::Relaxed);
        Ok(skew)
    }
}

#[derive(Clone, Copy, Debug, Default, Codec)]
pub struct Skew {
    pub micros: i64,
    /// The true skew is no further than this from `micros`.
    pub error: Duration,
}

pub fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

#[test]
fn the_true_skew_is_within_the_stated_error() {
    let clock = RunClock::start();
    for ahead in [-7_000_000, 0, 250_000] {
        let skew = clock
            .measure(|| Ok::<_, ()>(Timestamp(clock.now().0 + ahead)))
            .unwrap();
        assert!(u128::from(skew.micros.abs_diff(ahead)) <= skew.error.as_micros());
    }
}

#[test]
fn a_following_clock_keeps_up_with_one_that_drifts() {
    let (leader, follower) = (RunClock::start(), FollowingClock::start());
    for ahead in [3_000_000, 3_200_000, 2_900_000] {
        let lead = || Timestamp(leader.now().0 + ahead);
        let error = follower.set(|| Ok::<_, ()>(lead())).unwrap().error;
        let (before, time, after) = (lead(), follower.now(), lead());
        let slack = error + Duration::from_micros(2);
        assert!(before - slack <= time && time <= after + slack);
    }
}
