//! One clock for a whole run, which every machine can read.

use std::time::{Duration, Instant, SystemTime};
use worldkeep_schema::{Codec, Timestamp};

/// Reads like the coordinator's wall clock, but never jumps.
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

    pub fn corrected(self, skew: Skew) -> Self {
        Self {
            wall_at_start: Timestamp(self.wall_at_start.0 + skew.micros),
            ..self
        }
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
