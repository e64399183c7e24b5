//! A link's round trip without its queues.

use std::collections::VecDeque;
use std::time::Duration;

use crate::datagram::policy::millis;

/// On a shorter link TCP mends a loss soon enough, and costs the kernel less.
const LONG_MIN: Duration = millis(10);
const SAMPLES: usize = 4;

#[derive(Default)]
pub(super) struct Length {
    shortest: Option<Duration>,
    latest: VecDeque<Duration>,
}

impl Length {
    /// A queue varies and a route does not, so the length grows only when the samples agree.
    pub fn measured(&mut self, round_trip: Duration) {
        self.latest.truncate(SAMPLES - 1);
        self.latest.push_front(round_trip);
        let least = *self.latest.iter().min().expect("there is one");
        let is_steady = self.latest.iter().all(|sample| *sample <= least * 9 / 8);
        if is_steady || Some(least) < self.shortest {
            self.shortest = Some(least);
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.shortest.unwrap_or_default()
    }

    pub fn is_long(&self) -> bool {
        self.round_trip() >= LONG_MIN
    }
}
