//! The time that game logic sees.
//!
//! It goes by elapsed time, and leaves that only when two voters' clocks say so: it jumps forward
//! to a time that two have reached, and runs a little slow while it is ahead of two. Standbys keep
//! it too, so a new primary goes on from where the old one would be.

use worldkeep_cluster::TimeBounds;
use worldkeep_schema::{Moment, Timestamp};

/// While it is ahead of two clocks, world time loses one part in this many.
const SLEW: u32 = 16;

#[derive(Default)]
pub(crate) struct WorldClock {
    /// The last time that was set, and when.
    base: (Moment, Timestamp),
    bounds: Option<TimeBounds>,
}

impl WorldClock {
    pub fn read(&self, now: Moment) -> Timestamp {
        let passed = now.since(self.base.0);
        let elapsed = self.base.1 + passed;
        let Some(bounds) = self.bounds else {
            return elapsed;
        };
        let age = now.since(bounds.at);
        let slowed = self.base.1 + (passed - passed / SLEW);
        let least = slowed.max(bounds.earliest + age);
        elapsed.min(bounds.latest + age).max(least)
    }

    pub fn set_bounds(&mut self, now: Moment, bounds: Option<TimeBounds>) {
        self.base = (now, self.read(now));
        self.bounds = bounds;
    }

    /// Takes note of a time that is in the log.
    pub fn reach(&mut self, now: Moment, time: Timestamp) {
        if time > self.read(now) {
            self.base = (now, time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Moment {
        Moment(seconds * 1_000_000)
    }

    fn time(seconds: i64) -> Timestamp {
        Timestamp(seconds * 1_000_000)
    }

    fn vouch(clock: &mut WorldClock, now: u64, earliest: i64, latest: i64) {
        let (at, earliest, latest) = (at(now), time(earliest), time(latest));
        let bounds = TimeBounds {
            at,
            earliest,
            latest,
        };
        clock.set_bounds(at, Some(bounds));
    }

    #[test]
    fn downtime_passes_once_two_clocks_show_it() {
        let mut clock = WorldClock::default();
        clock.reach(at(0), time(100));
        assert_eq!(clock.read(at(1)), time(101));
        vouch(&mut clock, 1, 5_000, 5_000);
        assert_eq!(clock.read(at(2)), time(5_001));
    }

    #[test]
    fn it_goes_by_elapsed_time_while_no_two_clocks_agree() {
        let mut clock = WorldClock::default();
        vouch(&mut clock, 0, 1_000, 1_000);
        vouch(&mut clock, 16, 7, 1_016);
        vouch(&mut clock, 32, 1_032, 9_999);
        clock.set_bounds(at(48), None);
        assert_eq!(clock.read(at(64)), time(1_064));
    }

    #[test]
    fn it_neither_goes_back_nor_stops_when_two_clocks_jump_back() {
        let mut clock = WorldClock::default();
        vouch(&mut clock, 0, 1_000, 1_000);
        vouch(&mut clock, 0, 998, 998);
        let read = [0, 16, 32, 48].map(|now| clock.read(at(now)));
        assert_eq!(read, [1_000, 1_015, 1_030, 1_046].map(time));
    }
}
