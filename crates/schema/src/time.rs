//! Time as a value, so that cores can be given it instead of reading it.

use crate::Codec;
use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime};

/// Wall-clock time, in microseconds since 1970 UTC. It can jump either way.
#[derive(Clone, Copy, Debug, Default, Codec, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Timestamp(pub i64);

/// Monotonic time, in microseconds since some point in this process's past.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Moment(pub u64);

/// Both clocks, read together.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Clock {
    pub now: Moment,
    pub wall: Timestamp,
}

impl Clock {
    /// While it is ahead of two clocks, world time loses one part in this many. That must outweigh the
    /// tenth by which Linux lets a time daemon speed up the monotonic clock.
    pub const WORLD_SLEW: u32 = 8;
    /// The world's time may seem so far ahead of the voters' clocks only because messages take time.
    pub const WORLD_LEAD_MIN: Duration = Duration::from_millis(50);

    /// What they show at a later moment, unless the wall clock jumps.
    #[must_use]
    pub fn at(self, now: Moment) -> Clock {
        let wall = self.wall + now.since(self.now);
        Clock { now, wall }
    }
}

/// A timer's ticks fall on its first due time plus whole periods, so they never drift.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub struct Repeat {
    pub period: Duration,
    pub missed: Missed,
}

/// What a repeating timer does about ticks that passed while it could not run.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum Missed {
    /// Runs once for all of them.
    Skip,
    /// Runs once for each, as fast as the writer has room for.
    CatchUp,
}

#[inline]
pub(crate) fn micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

impl Timestamp {
    /// Zero if `earlier` is later.
    pub fn since(self, earlier: Timestamp) -> Duration {
        Duration::from_micros(self.max(earlier).0.abs_diff(earlier.0))
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        match time.duration_since(SystemTime::UNIX_EPOCH) {
            Ok(after) => Timestamp(0) + after,
            Err(before) => Timestamp(0) - before.duration(),
        }
    }
}

impl Add<Duration> for Timestamp {
    type Output = Timestamp;

    fn add(self, duration: Duration) -> Timestamp {
        Timestamp(self.0.saturating_add_unsigned(micros(duration)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Timestamp;

    fn sub(self, duration: Duration) -> Timestamp {
        Timestamp(self.0.saturating_sub_unsigned(micros(duration)))
    }
}

impl Moment {
    /// Zero if `earlier` is later.
    #[inline]
    pub fn since(self, earlier: Moment) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Moment {
    type Output = Moment;

    #[inline]
    fn add(self, duration: Duration) -> Moment {
        Moment(self.0.saturating_add(micros(duration)))
    }
}

impl Sub<Duration> for Moment {
    type Output = Moment;

    #[inline]
    fn sub(self, duration: Duration) -> Moment {
        Moment(self.0.saturating_sub(micros(duration)))
    }
}
