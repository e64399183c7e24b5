//! The stopwatch that measures logic.

use crate::WriterConfig;
use std::time::Duration;

/// Reading the CPU clock is a system call, so slices that are closer than this share one reading.
const CPU_MARK_LASTS: Duration = Duration::from_millis(1);

pub(crate) struct Stopwatch {
    read: Option<fn() -> Duration>,
    poll_start: Duration,
    start: Duration,
    last: Duration,
    read_cpu: Option<fn() -> Duration>,
    /// One instant, on this stopwatch and on the CPU clock.
    cpu_mark: Option<(Duration, Duration)>,
}

impl Stopwatch {
    pub(crate) fn new(config: &WriterConfig) -> Self {
        Stopwatch {
            read: config.stopwatch,
            read_cpu: config.stopwatch.and(config.cpu_clock),
            cpu_mark: None,
            poll_start: Duration::ZERO,
            start: Duration::ZERO,
            last: Duration::ZERO,
        }
    }

    pub(crate) fn begin_poll(&mut self) {
        self.restart();
        self.poll_start = self.last;
    }

    /// From the poll's start to the last lap.
    #[inline]
    pub(crate) fn in_poll(&self) -> Duration {
        self.last.saturating_sub(self.poll_start)
    }

    /// The same until now, without ending the lap.
    pub(crate) fn in_poll_now(&self) -> Duration {
        (self.read).map_or(Duration::ZERO, |read| {
            read().saturating_sub(self.poll_start)
        })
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

    /// Must come before each slice whose laps [`Stopwatch::cpu_time_within`] is asked about.
    pub(crate) fn mark_cpu(&mut self) {
        if (self.cpu_mark).is_none_or(|(at, _)| self.last.saturating_sub(at) > CPU_MARK_LASTS) {
            self.cpu_mark = self.read_cpu.map(|read| (self.last, read()));
        }
    }

    /// For how much of the last lap the thread ran. What it did between the mark and the lap may be
    /// counted too, which is a slice and [`CPU_MARK_LASTS`] at most.
    pub(crate) fn cpu_time_within(&self, lap: Duration) -> Duration {
        (self.read_cpu.zip(self.cpu_mark)).map_or(Duration::ZERO, |(read, (_, marked))| {
            read().saturating_sub(marked).min(lap)
        })
    }

    /// From the restart to the last lap.
    #[inline]
    pub(crate) fn elapsed(&self) -> Duration {
        self.last.saturating_sub(self.start)
    }
}
