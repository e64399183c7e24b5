//! How far the writer may be ahead of what the nodes have applied.
//!
//! Whichever is narrowest of disks, feed, views and sockets, a queue before it only makes every
//! call late. So the writer keeps about as much on the way as has lately been applied in the time
//! that the way takes, and a little more. The queue then stands before the writer, which can choose.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use worldkeep_schema::Moment;

/// How much queue is allowed, beyond twice the time that the way takes when it is empty.
const QUEUE_TIME: Duration = Duration::from_millis(50);
/// The most that the way has carried counts for between one and two of these. Nodes that stand still
/// for a moment are no slower for it, and a busy writer could not make up for waiting on them.
const PEAK_PERIOD: Duration = Duration::from_secs(1);
/// Nodes that are further behind than this are slow, and the peak would add to their backlog.
const BRIEF_MAX: Duration = Duration::from_millis(400);
const BYTES_MIN: u64 = 16 << 10;
/// So little is no queue to speak of.
const ALONE_BYTES: u64 = 4 << 10;
/// While there is no sign of a queue, the window may be doubled, and raised by this much at least.
const BURST_BYTES: u64 = 64 << 10;
/// Room for a backlog of some 100,000 timers, which the nodes apply in a second or so.
const WIDENED_BYTES: u64 = 4 << 20;
/// A record that takes this much longer than on an empty way has met a queue,
const LATE: Duration = Duration::from_millis(20);
/// or a standstill, if nothing at all was applied for this long.
const STANDSTILL: Duration = Duration::from_millis(100);
/// A way that seems to have grown longer is believed for good after so many trips.
const TRIAL_TRIPS: u32 = 8;
/// No trial begins for this long after another, or after a queue. A narrow way that also stutters
/// would have its delay raised again and again.
const TRIAL_REST: Duration = Duration::from_secs(2);
/// A crowded writer fills half of the window at most in this time. If it filled all at once, one sync
/// would take all, and the disk would then rest until the writer had heard of it.
const HALF_TIME: Duration = Duration::from_millis(10);

/// Positions are counts of the bytes that the writer has written in its term.
#[derive(Default)]
pub(crate) struct WriteWindow {
    /// The index that the nodes have applied. There is no limit until a driver reports one.
    applied_index: Option<u64>,
    written: u64,
    durable: u64,
    applied: u64,
    /// The log indexes of positions that are durable and not applied.
    indexes: VecDeque<(u64, u64)>,
    on_the_way: VecDeque<Slice>,
    /// The recent moves of `applied`.
    steps: VecDeque<AppliedSpan>,
    stepped_at: Moment,
    peak: Peak,
    /// When the current [`HALF_TIME`] ends, and the position at its start.
    half: (Moment, u64),
    /// From writing to hearing that it is applied, with no queue on the way.
    delay: Option<Duration>,
    delay_rose_at: Moment,
    trial: Option<Trial>,
    no_trial_until: Moment,
    /// About the largest of the last steps that were on time.
    usual_step_bytes: u64,
    round_trip: Duration,
    was_late: bool,
    has_queue: bool,
    waits_for_disks: bool,
    /// Adds [`WIDENED_BYTES`].
    pub(crate) is_widened: bool,
}

/// The greatest of some figures in this [`PEAK_PERIOD`] and in the last.
#[derive(Default)]
struct Peak {
    current: u64,
    previous: u64,
    period_end: Moment,
    ignored_until: Moment,
}

impl Peak {
    fn including(&mut self, now: Moment, figure: u64) -> u64 {
        if now >= self.period_end {
            let is_recent = now < self.period_end + PEAK_PERIOD;
            self.previous = std::mem::take(&mut self.current) * u64::from(is_recent);
            self.period_end = now + PEAK_PERIOD;
        }
        if now < self.ignored_until {
            (self.current, self.previous) = (0, 0);
        }
        self.current = self.current.max(figure);
        self.current.max(self.previous)
    }
}

/// While the way seems to have grown longer.
struct Trial {
    earlier_delay: Duration,
    began: Moment,
    until: Moment,
}

struct AppliedSpan {
    /// From when the way could work on it until it was applied.
    time: Range<Moment>,
    positions: Range<u64>,
}

struct Slice {
    end: u64,
    at: Moment,
    /// Whether no more than [`ALONE_BYTES`] were before it.
    is_alone: bool,
}

impl WriteWindow {
    pub(crate) fn wrote(&mut self, now: Moment, bytes: usize) {
        if now >= self.half.0 {
            self.half = (now + HALF_TIME, self.written);
        }
        let is_alone = self.written - self.applied <= ALONE_BYTES;
        self.written += bytes as u64;
        if self.applied_index.is_some() {
            self.on_the_way.push_back(Slice {
                end: self.written,
                at: now,
                is_alone,
            });
        }
    }

    pub(crate) fn made_durable(&mut self, bytes: usize) {
        self.durable += bytes as u64;
    }

    /// All that is durable lies up to this index of the log.
    pub(crate) fn durable_at(&mut self, now: Moment, index: u64) {
        self.indexes.push_back((index, self.durable));
        self.move_on(now);
    }

    pub(crate) fn applied_at(&mut self, now: Moment, index: u64, round_trip: Duration) {
        (self.applied_index, self.round_trip) = (Some(index), round_trip);
        self.move_on(now);
    }

    fn move_on(&mut self, now: Moment) {
        let (before, applied_index) = (self.applied, self.applied_index);
        while let Some((_, end)) = (self.indexes).pop_front_if(|it| Some(it.0) <= applied_index) {
            self.applied = end;
        }
        if self.applied == before {
            return;
        }
        let written_at = self.on_the_way.front().map_or(now, |oldest| oldest.at);
        let start = std::mem::replace(&mut self.stepped_at, now).max(written_at);
        self.steps.push_back(AppliedSpan {
            time: start..now,
            positions: before..self.applied,
        });
        let arrived =
            std::iter::from_fn(|| self.on_the_way.pop_front_if(|it| it.end <= self.applied));
        let Some(Slice { at, is_alone, .. }) = arrived.last() else {
            return;
        };
        let took = now.since(at);
        self.try_longer_way(start..now, took, self.applied - before);
        // A slow way can only be told from a narrow one while it is nearly empty. The least time
        // would not do: behind nodes that often stall, the window would be far too small.
        let delay = self.delay.unwrap_or(took);
        // It rises once for each trip, or it would follow a queue as that grows.
        let may_rise = is_alone && at >= self.delay_rose_at;
        if may_rise || took <= delay {
            self.delay = Some((3 * delay + took) / 4);
        }
        if may_rise && took > delay {
            self.delay_rose_at = now;
            // Nothing was before it, so what passed for a queue is the way's own length.
            if self.has_queue {
                self.delay = Some(took);
            }
        }
        // It may have had to wait for the sync before its own.
        let is_late = took > delay + delay.saturating_sub(self.round_trip) + LATE;
        // The head of a burst is on time even on a narrow way, so it says nothing until the rest follows.
        if !is_late && is_alone && self.written - self.applied > BYTES_MIN {
            return;
        }
        let was_late = std::mem::replace(&mut self.was_late, is_late);
        self.has_queue = is_late && (was_late || now.since(start) < STANDSTILL);
        if self.has_queue {
            self.no_trial_until = now + TRIAL_REST;
        }
    }

    /// A busy way is never empty, so its delay could not rise, and the window would close as if for a
    /// queue. So if it is late from one step to the next, with no more to carry, that counts as length
    /// at once. If it was a queue after all, the wider window makes that grow.
    fn try_longer_way(&mut self, step: Range<Moment>, took: Duration, bytes: u64) {
        let (Some(delay), now) = (self.delay, step.end) else {
            return;
        };
        self.trial.take_if(|trial| now >= trial.until);
        let is_usual = bytes <= ALONE_BYTES.max(2 * self.usual_step_bytes);
        let has_jumped = is_usual && now.since(step.start) > LATE && took > delay + LATE;
        let until = now + took * TRIAL_TRIPS;
        match &mut self.trial {
            None if has_jumped && now >= self.no_trial_until => {
                (self.delay, self.no_trial_until) = (Some(took), now + TRIAL_REST);
                self.trial = Some(Trial {
                    earlier_delay: delay,
                    began: now,
                    until,
                });
            }
            // The way there and the way back show their change one after the other.
            Some(trial) if has_jumped && took > now.since(trial.began) => {
                (self.delay, trial.until) = (Some(took), until);
            }
            Some(trial) if took > delay * 3 / 2 + LATE => {
                (self.delay, self.trial) = (Some(delay.min(trial.earlier_delay)), None);
            }
            _ if took <= delay + LATE => {
                self.usual_step_bytes = bytes.max(self.usual_step_bytes * 7 / 8);
            }
            _ => {}
        }
    }

    /// Without one, a full window only has yet to grow, or waits out a standstill. Neither is load.
    pub(crate) fn has_queue(&self) -> bool {
        self.has_queue
    }

    /// Whether the disks had more of what was on the way than the nodes, since this was last asked.
    pub(crate) fn has_waited_for_disks(&mut self) -> bool {
        let is_so = self.written - self.durable >= self.durable - self.applied;
        std::mem::replace(&mut self.waits_for_disks, is_so)
    }

    /// A step that began earlier counts in part. Otherwise one long sync would allow the next.
    fn applied_since(&mut self, start: Moment) -> u64 {
        while (self.steps.pop_front_if(|step| step.time.end <= start)).is_some() {}
        self.steps
            .front()
            .map_or(0, |AppliedSpan { time, positions }| {
                let earlier =
                    start.0.saturating_sub(time.start.0) * (positions.end - positions.start);
                self.applied - positions.start - earlier / (time.end.0 - time.start.0).max(1)
            })
    }

    /// A crowded writer gets no burst, since it would use every one.
    pub(crate) fn is_full(&mut self, now: Moment, is_crowded: bool) -> bool {
        let delay = self.delay.unwrap_or_default().max(self.round_trip);
        let lately = self.applied_since(now - (QUEUE_TIME + 2 * delay));
        // Disks that have grown slower must run empty, so that the way's delay is measured anew.
        let is_unsynced = |it: &Slice| it.end > self.durable && now.since(it.at) > STANDSTILL;
        let is_far_behind = |it: &Slice| now.since(it.at) > 2 * delay + BRIEF_MAX;
        if (self.on_the_way.front()).is_some_and(|it| is_unsynced(it) || is_far_behind(it)) {
            self.peak.ignored_until = now + PEAK_PERIOD;
        }
        let peak = self.peak.including(now, lately);
        if self.on_the_way.is_empty() {
            return false;
        }
        let may_burst = !is_crowded && !self.has_queue;
        let burst = u64::from(may_burst) * lately.max(BURST_BYTES);
        // A window that a queue has closed lets the way run empty, so that its delay is measured anew.
        let least = if self.has_queue {
            ALONE_BYTES
        } else {
            BYTES_MIN
        };
        let size = peak.max(least) + u64::from(self.is_widened) * WIDENED_BYTES;
        self.written - self.applied > size + burst
            || (is_crowded && now < self.half.0 && self.written - self.half.1 > size / 2)
    }

    /// When a full window may have room again, though nothing more is applied.
    pub(crate) fn next_wake(&self, now: Moment) -> Option<Moment> {
        Some(self.half.0).filter(|&end| now < end && !self.on_the_way.is_empty())
    }
}
