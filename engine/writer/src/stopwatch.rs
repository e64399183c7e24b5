//! The stopwatch that measures logic.

use crate::WriterConfig;
use std::time::Duration;

/// Reading the CPU clock is a system call, so slices that are closer than this share one reading.
const CPU_MARK_LASTS: Duration = Duration::from_millis(1);

/// It counts nanoseconds, since every call reads it, and arithmetic on a `Duration` is several times as slow.
pub(crate) struct Stopwatch {
    read: Option<fn() -> Duration>,
    poll_start: u64,
    start: u64,
    last: u64,
    read_cpu: Option<fn() -> Duration>,
    /// One instant, on this stopwatch and on the CPU clock.
    cpu_mark: Option<(u64, Duration)>,
    /// The time since then that lay between polls, or that [`Stopwatch::take_stolen`] has returned.
    accounted_for: u64,
}

#[inline]
pub(crate) const fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}

#[inline]
fn between(earlier: u64, later: u64) -> Duration {
    Duration::from_nanos(later.saturating_sub(earlier))
}

impl Stopwatch {
    pub(crate) fn new(config: &WriterConfig) -> Self {
        Stopwatch {
            read: config.stopwatch,
            read_cpu: config.stopwatch.and(config.cpu_clock),
            cpu_mark: None,
            accounted_for: 0,
            poll_start: 0,
            start: 0,
            last: 0,
        }
    }

    #[inline]
    fn now(&self) -> u64 {
        self.read.map_or(0, |read| nanos(read()))
    }

    pub(crate) fn begin_poll(&mut self) {
        self.accounted_for += self.lap_nanos();
        self.start = self.last;
        self.poll_start = self.last;
        self.mark_cpu();
    }

    /// From the poll's start to the last lap.
    #[inline]
    pub(crate) fn in_poll(&self) -> Duration {
        between(self.poll_start, self.last)
    }

    /// The same until now, without ending the lap.
    pub(crate) fn in_poll_now(&self) -> Duration {
        between(self.poll_start, self.now())
    }

    /// Returns the time since the last restart.
    pub(crate) fn restart(&mut self) -> Duration {
        self.lap();
        between(std::mem::replace(&mut self.start, self.last), self.last)
    }

    /// The time since the last lap.
    #[inline]
    pub(crate) fn lap(&mut self) -> Duration {
        Duration::from_nanos(self.lap_nanos())
    }

    #[inline]
    pub(crate) fn lap_nanos(&mut self) -> u64 {
        let now = self.now();
        now.saturating_sub(std::mem::replace(&mut self.last, now))
    }

    /// Must come before each slice whose laps [`Stopwatch::cpu_time_within`] is asked about.
    pub(crate) fn mark_cpu(&mut self) {
        if (self.cpu_mark).is_none_or(|(at, _)| between(at, self.last) > CPU_MARK_LASTS) {
            self.cpu_mark = self.read_cpu.map(|read| (self.last, read()));
            self.accounted_for = 0;
        }
    }

    /// For how much of the last lap the thread ran. What it did between the mark and the lap may be
    /// counted too, which is a slice and [`CPU_MARK_LASTS`] at most.
    pub(crate) fn cpu_time_within(&self, lap: Duration) -> Duration {
        (self.read_cpu.zip(self.cpu_mark)).map_or(Duration::ZERO, |(read, (_, marked))| {
            read().saturating_sub(marked).min(lap)
        })
    }

    /// For how much of the last lap the machine ran something else. It errs toward none.
    pub(crate) fn take_stolen(&mut self, lap: Duration) -> Duration {
        let Some((read, (at, marked))) = self.read_cpu.zip(self.cpu_mark) else {
            return Duration::ZERO;
        };
        let passed = between(at + self.accounted_for, self.last);
        let stolen = passed.saturating_sub(read().saturating_sub(marked));
        self.accounted_for += nanos(stolen);
        stolen.min(lap)
    }

    /// From the restart to the last lap.
    #[inline]
    pub(crate) fn elapsed(&self) -> Duration {
        between(self.start, self.last)
    }
}
