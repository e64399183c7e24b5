//! How a starved machine stands still and runs by turns.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Rhythm {
    stopped: Duration,
    running: Duration,
    is_random: bool,
}

impl Rhythm {
    pub fn steady(stopped: Duration, running: Duration) -> Self {
        Self {
            stopped,
            running,
            is_random: false,
        }
    }

    /// Each turn takes from nothing to twice these.
    pub fn random(stopped: Duration, running: Duration) -> Self {
        Self {
            is_random: true,
            ..Self::steady(stopped, running)
        }
    }

    /// How long the next stop lasts, and the run after it.
    pub fn draw(&self, rng: &mut fastrand::Rng) -> [Duration; 2] {
        [self.stopped, self.running].map(|mean| match self.is_random {
            true => mean.mul_f64(2.0 * rng.f64()),
            false => mean,
        })
    }
}
