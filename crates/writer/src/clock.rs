//! The time that logic sees, and the stopwatch that measures it.

use std::time::Duration;
use worldkeep_schema::{Clock, Moment, Timestamp};

/// While it is ahead of the wall clock, world time loses one part in this many.
const SLEW: u32 = 16;

/// Follows the primary's wall clock, but never goes back and never stands still: if the wall clock
/// is behind, after a jump or a failover, it runs a little slow until the two meet.
#[derive(Default)]
pub(crate) struct WorldClock {
    base: (Moment, Timestamp),
}

impl WorldClock {
    pub(crate) fn new(now: Moment, at_least: Timestamp) -> Self {
        WorldClock {
            base: (now, at_least),
        }
    }

    pub(crate) fn read(&mut self, clock: Clock) -> Timestamp {
        let passed = clock.now.since(self.base.0);
        let least = self.base.1 + (passed - passed / SLEW);
        if clock.wall >= least {
            self.base = (clock.now, clock.wall);
        }
        clock.wall.max(least)
    }
}

pub(crate) struct Stopwatch {
    read: Option<fn() -> Duration>,
    start: Duration,
    last: Duration,
}

impl Stopwatch {
    pub(crate) fn new(read: Option<fn() -> Duration>) -> Self {
        Stopwatch {
            read,
            start: Duration::ZERO,
            last: Duration::ZERO,
        }
    }

    /// Returns the time since the last restart.
    pub(crate) fn restart(&mut self) -> Duration {
        self.lap();
        self.last
            .saturating_sub(std::mem::replace(&mut self.start, self.last))
    }

    /// The time since the last lap.
    #[inline]
    pub(crate) fn lap(&mut self) -> Duration {
        let now = self.read.map_or(Duration::ZERO, |read| read());
        now.saturating_sub(std::mem::replace(&mut self.last, now))
    }

    /// From the restart to the last lap.
    #[inline]
    pub(crate) fn elapsed(&self) -> Duration {
        self.last.saturating_sub(self.start)
    }
}
