//! When a call is no longer worth running.

use crate::client::ServerClock;
use worldkeep_schema::{Moment, Timestamp};

/// By default it never comes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Expiry {
    /// In the world's time. It holds even if this machine's clock stops in a sleep.
    pub at_latest: Option<Timestamp>,
    /// On this machine's clock. It is converted for each sending, by all that is known by then.
    pub deadline: Option<Moment>,
}

impl Expiry {
    pub fn at(time: Timestamp) -> Self {
        Expiry {
            at_latest: Some(time),
            deadline: None,
        }
    }

    pub fn time(self, now: Moment, clock: &ServerClock) -> Option<Timestamp> {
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
