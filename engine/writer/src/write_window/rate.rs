//! The most bytes a second that the way has lately carried.

use super::{ALONE_BYTES, QUEUE_TIME, Step, share_kept};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use worldkeep_schema::Moment;

#[derive(Default)]
pub(super) struct Rate {
    highest: f64,
    /// The bytes of the recent reports, each with the time since the one before it.
    reports: VecDeque<(Range<Moment>, u64)>,
    bytes: u64,
}

impl Rate {
    pub(super) fn add(&mut self, now: Moment, bytes: u64, delay: Duration) {
        let span = QUEUE_TIME + 2 * delay;
        let (start, before) = (now - span, self.reports.back().map_or(now, |it| it.0.end));
        self.reports.push_back((before..now, bytes));
        self.bytes += bytes;
        while let Some((_, bytes)) = self.reports.pop_front_if(|it| it.0.end < start) {
            self.bytes -= bytes;
        }
        // A report that began earlier counts in part. Otherwise one long sync would allow the next.
        let (time, first) = &self.reports[0];
        let earlier =
            start.0.saturating_sub(time.start.0) as f64 / (time.end.0 - time.start.0).max(1) as f64;
        let latest = (self.bytes as f64 - *first as f64 * earlier) / span.as_secs_f64();
        self.highest = latest.max(self.highest * share_kept(now.since(before), delay));
    }

    /// For a way that has proved narrower.
    pub(super) fn lower_to(&mut self, step: Step) {
        self.highest = (self.highest).min(step.bytes as f64 / step.time.as_secs_f64());
    }

    pub(super) fn bytes_in(&self, time: Duration) -> u64 {
        (self.highest * time.as_secs_f64()) as u64
    }

    /// The part of a step's time that its size does not explain. A few bytes explain nothing, since the
    /// rate of an idle way says nothing of its bandwidth.
    pub(super) fn unexplained(&self, step: Step) -> Duration {
        let seconds = step.bytes.saturating_sub(ALONE_BYTES) as f64 / self.highest.max(1.0);
        step.time.saturating_sub(Duration::from_secs_f64(seconds))
    }
}
