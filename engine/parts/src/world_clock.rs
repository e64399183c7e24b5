//! The time that game logic sees.
//!
//! It goes by elapsed time, and leaves that only when two voters' clocks say so: it jumps forward
//! to a time that two have reached, and runs a little slow while it is ahead of two. Standbys keep
//! it too, so a new primary goes on from where the old one would be.

use std::time::Duration;
use worldkeep_cluster::TimeBounds;
use worldkeep_schema::{Clock, Moment, Timestamp};

/// A longer step of the monotonic clock may be a pause or a fault, which only other clocks can tell.
const STEP_MAX: Duration = Duration::from_secs(1);
/// World time has caught up once two clocks allow no more than this beyond it.
const LAG_MAX: Duration = Duration::from_millis(300);
/// One slow answer leaves the bounds wide for a while. Two clocks that disagree do so for good, and
/// must not stop the world.
const DOUBT_LASTS: Duration = Duration::from_secs(2);
/// A smaller loss leaves calls within their promised lateness.
const LOSS_MIN: Duration = Duration::from_millis(20);

/// It must be read more often than [`STEP_MAX`], as the arrival of bounds sees to.
#[derive(Default)]
pub(crate) struct WorldClock {
    read_at: Moment,
    /// The time when the bounds last changed or the log was ahead, and how much has elapsed since.
    base: Timestamp,
    elapsed: Duration,
    /// The earliest and the latest time that two clocks allow, as of `read_at`.
    bounds: Option<(Timestamp, Timestamp)>,
    doubt: Doubt,
    /// While there is doubt, the reading before the first step that was cut short.
    before_doubt: Option<Clock>,
    has_lost_time: bool,
}

/// What is known of the time that a step lost when it was cut short.
#[derive(Clone, Copy, Default, PartialEq)]
enum Doubt {
    #[default]
    None,
    /// No second clock has been read since.
    Unread,
    /// Clocks have been read since then, and left room for a later time.
    Wide(Moment),
}

impl WorldClock {
    pub fn read(&mut self, now: Moment) -> Timestamp {
        let step = now.since(self.read_at);
        if step > STEP_MAX {
            self.doubt = Doubt::Unread;
            let (now, wall) = (self.read_at, self.advance(Duration::ZERO));
            self.before_doubt.get_or_insert(Clock { now, wall });
        }
        self.read_at = self.read_at.max(now);
        self.advance(step.min(STEP_MAX))
    }

    fn advance(&mut self, step: Duration) -> Timestamp {
        self.elapsed += step;
        let steady = self.base + self.elapsed;
        let Some((earliest, latest)) = &mut self.bounds else {
            return steady;
        };
        (*earliest, *latest) = (*earliest + step, *latest + step);
        let slowed = steady - self.elapsed / Clock::WORLD_SLEW;
        steady.min(*latest).max(slowed).max(*earliest)
    }

    pub fn set_bounds(&mut self, now: Moment, bounds: Option<TimeBounds>) {
        (self.base, self.elapsed) = (self.read(now), Duration::ZERO);
        self.bounds = bounds.map(|bounds| {
            let age = now.since(bounds.at).min(STEP_MAX);
            (bounds.earliest + age, bounds.latest + age)
        });
        let is_fresh = bounds.is_some_and(|bounds| now.since(bounds.at) <= STEP_MAX);
        if let Some((earliest, latest)) = self.bounds.filter(|_| is_fresh) {
            self.doubt = match self.doubt {
                _ if latest.since(self.base.max(earliest)) <= LAG_MAX => Doubt::None,
                Doubt::Unread => Doubt::Wide(now),
                Doubt::Wide(since) if now.since(since) < DOUBT_LASTS => Doubt::Wide(since),
                Doubt::Wide(_) | Doubt::None => Doubt::None,
            };
        }
        if let Some(before) = self.before_doubt.take_if(|_| self.doubt == Doubt::None) {
            self.has_lost_time |= before.at(now).wall.since(self.read(now)) > LOSS_MIN;
        }
    }

    /// Whether the clocks have failed to make up for a step that was cut short, since this was last asked.
    pub fn take_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_lost_time)
    }

    /// While it may, timers may be due that do not seem so.
    pub fn may_be_behind(&self) -> bool {
        self.doubt != Doubt::None
    }

    /// Whether the time that was just read is ahead of two clocks, and so runs slow.
    pub fn is_ahead(&self, time: Timestamp) -> bool {
        (self.bounds).is_some_and(|(_, latest)| time.since(latest) > Clock::WORLD_LEAD_MIN)
    }

    /// Takes note of a time that is in the log.
    pub fn reach(&mut self, now: Moment, time: Timestamp) {
        if time > self.read(now) {
            (self.base, self.elapsed) = (time, Duration::ZERO);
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

    /// Reads it every second until then.
    fn run(clock: &mut WorldClock, until: u64) -> Timestamp {
        (0..until).for_each(|second| _ = clock.read(at(second)));
        clock.read(at(until))
    }

    fn vouch(clock: &mut WorldClock, now: u64, earliest: i64, latest: i64) {
        run(clock, now);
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
        run(&mut clock, 48);
        clock.set_bounds(at(48), None);
        assert_eq!(run(&mut clock, 64), time(1_064));
    }

    #[test]
    fn it_neither_goes_back_nor_stops_when_two_clocks_jump_back() {
        let mut clock = WorldClock::default();
        vouch(&mut clock, 0, 1_000, 1_000);
        vouch(&mut clock, 0, 998, 998);
        let read = [0, 16, 32, 48].map(|now| {
            let time = run(&mut clock, now);
            (time, clock.is_ahead(time))
        });
        let times = [1_000, 1_014, 1_030, 1_046].map(time);
        assert_eq!(read, times.map(|it| (it, it == times[0])));
    }

    #[test]
    fn it_stays_with_two_clocks_while_its_own_is_slewed_as_fast_as_linux_can() {
        let mut clock = WorldClock::default();
        for tenth in 0..10_000 {
            let (at, time) = (Moment(tenth * 110_000), Timestamp(tenth as i64 * 100_000));
            let bounds = TimeBounds {
                at,
                earliest: time,
                latest: time,
            };
            clock.set_bounds(at, Some(bounds));
            let read = clock.read(at);
            assert!(read.since(time) < Duration::from_millis(50) && !clock.is_ahead(read));
        }
    }

    #[test]
    fn a_jump_of_the_monotonic_clock_counts_only_if_two_clocks_show_a_pause() {
        let mut clock = WorldClock::default();
        vouch(&mut clock, 0, 1_000, 1_000);
        assert_eq!(clock.read(at(600)), time(1_001));
        vouch(&mut clock, 600, 1_600, 1_600);
        assert_eq!(clock.read(at(600)), time(1_600));
    }

    #[test]
    fn after_a_pause_it_may_be_behind_until_two_clocks_are_read_afresh() {
        let mut clock = WorldClock::default();
        vouch(&mut clock, 0, 1_000, 1_000);
        assert!(!clock.may_be_behind());
        let before = TimeBounds {
            at: at(0),
            earliest: time(1_000),
            latest: time(1_000),
        };
        for bounds in [Some(before), None] {
            clock.set_bounds(at(600), bounds);
            assert!(clock.may_be_behind());
        }
        vouch(&mut clock, 600, 1_600, 1_600);
        assert!(!clock.may_be_behind());
    }

    #[test]
    fn a_pause_loses_time_only_if_the_clocks_do_not_show_it() {
        for (shown, is_lost) in [(1_600, false), (1_599, true), (900, true)] {
            let mut clock = WorldClock::default();
            vouch(&mut clock, 0, 1_000, 1_000);
            clock.read(at(600));
            vouch(&mut clock, 600, shown, shown);
            assert_eq!([clock.take_loss(), clock.take_loss()], [is_lost, false]);
        }
    }

    #[test]
    fn it_waits_a_while_for_bounds_that_are_narrow() {
        let mut clock = WorldClock::default();
        vouch(&mut clock, 0, 1_000, 1_000);
        clock.read(at(600));
        for second in 0..=2 {
            assert!(clock.may_be_behind());
            vouch(&mut clock, 600 + second, 7, 1_600 + second as i64);
        }
        assert!(!clock.may_be_behind());
    }
}
