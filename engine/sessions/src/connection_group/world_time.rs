//! The world's time, as a node tells it to its clients.
//!
//! The writer judges a call's expiry by that time, so one machine's wrong clock must not move it.

use super::ConnectionGroup;
use worldkeep_schema::{Clock, Timestamp};

#[derive(Default)]
pub(super) struct WorldTime {
    agreed: Option<Clock>,
    /// The latest time in the log, and when that arrived.
    logged: Clock,
}

impl WorldTime {
    #[inline]
    pub fn note_logged(&mut self, logged: Clock) {
        if logged.wall != self.logged.wall {
            self.logged = logged;
        }
    }

    /// This machine's clock counts only if no voter's has been read.
    pub fn read(&self, own: Clock) -> Timestamp {
        let Some(agreed) = self.agreed else {
            return own.wall;
        };
        // After two clocks were set back, the world stays ahead of them for a while, and runs slow.
        let passed = own.now.since(self.logged.now);
        let slowed = self.logged.wall + (passed - passed / Clock::WORLD_SLEW);
        slowed.max(agreed.at(own.now).wall)
    }
}

impl ConnectionGroup {
    /// The time on which the voters' clocks agree.
    pub fn set_agreed_time(&mut self, time: Clock) {
        self.world_time.agreed = Some(time);
    }
}
