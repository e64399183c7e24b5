//! How much longer a node may be silent because its link is long.
//!
//! The handshake gives the first figure. It is too high if the node was busy then, as when many log
//! in together, so each shorter round trip that is seen later lowers it.

use std::time::Duration;
use worldkeep_schema::Moment;

/// A handshake is two or three round trips, and each loss on a long link costs several.
const HANDSHAKES: u32 = 6;
const ROUND_TRIPS: u32 = 2 * HANDSHAKES;
const LONGEST: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct LinkPatience {
    pub time: Duration,
    /// Only a call that has no other before it is timed. One that is sent again may be answered
    /// before it arrives.
    may_time: bool,
    called_at: Option<Moment>,
}

impl LinkPatience {
    pub fn new(handshake: Duration, pending_calls: usize) -> Self {
        LinkPatience {
            time: (HANDSHAKES * handshake).min(LONGEST),
            may_time: pending_calls == 0,
            called_at: None,
        }
    }

    /// The round trip that it allows for.
    pub fn round_trip(&self) -> Duration {
        self.time / ROUND_TRIPS
    }

    pub fn called(&mut self, now: Moment) {
        if std::mem::take(&mut self.may_time) {
            self.called_at = Some(now);
        }
    }

    /// Returns how long the call took, if it was timed.
    pub fn answered(&mut self, now: Moment, pending_calls: usize) -> Option<Duration> {
        self.may_time = pending_calls == 0;
        self.called_at.take().map(|at| now.since(at))
    }

    /// Returns by how much that lowers the patience.
    pub fn measured(&mut self, round_trip: Duration) -> Duration {
        let excess = self.time.saturating_sub(ROUND_TRIPS * round_trip);
        self.time -= excess;
        excess
    }
}
