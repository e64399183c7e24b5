//! When a call is no longer worth running.

use crate::client::ServerClock;
use worldkeep_schema::{Moment, Timestamp};

/// A time of the world's, as a request or a save holds it.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct ExpiryTime {
    pub time: Timestamp,
    /// As in a [`Request`](worldkeep_protocol::Request).
    pub counted_ms: u64,
}

impl ExpiryTime {
    pub fn counted_from(read_at: Timestamp, time: Timestamp) -> Self {
        let counted_ms = time.since(read_at).as_micros().div_ceil(1000).max(1) as u64;
        ExpiryTime { time, counted_ms }
    }
}

/// By default it never comes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Expiry {
    /// It holds even if this machine's clock stops in a sleep.
    pub at_latest: Option<ExpiryTime>,
    /// On this machine's clock. It is converted for each sending, by all that is known by then.
    pub deadline: Option<Moment>,
}

impl Expiry {
    pub fn at(time: Timestamp, counted_ms: u64) -> Self {
        Expiry {
            at_latest: Some(ExpiryTime { time, counted_ms }),
            deadline: None,
        }
    }

    pub fn time(self, now: Moment, clock: &ServerClock) -> Option<ExpiryTime> {
        let converted = self
            .deadline
            .and_then(|deadline| clock.expiry(now, deadline));
        converted.into_iter().chain(self.at_latest).min()
    }

    /// Whether the call should wait for another `Pong`, since it might be refused far too early.
    pub fn awaits_clock(self, now: Moment, clock: &ServerClock) -> bool {
        clock.is_vague() && self.deadline > Some(now)
    }
}
