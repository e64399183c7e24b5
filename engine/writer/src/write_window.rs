//! How far the writer may be ahead of what the nodes have applied.
//!
//! Whichever is narrowest of disks, feed, views and sockets, a queue before it only makes every
//! call late. So the writer keeps about as much on the [way] as that carries in the time that it
//! takes, and a little more. The queue then stands before the writer, which can choose.

mod way;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use way::{QUEUE_TIME, Trip, Way};
use worldkeep_schema::Moment;

const BYTES_MIN: u64 = 16 << 10;
/// While records are on time, the window may be doubled, and raised by this much at least.
const BURST_BYTES: u64 = 64 << 10;
/// Room for a backlog of some 100,000 timers, which the nodes apply in a second or so.
const WIDENED_BYTES: u64 = 4 << 20;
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
    /// When the current [`HALF_TIME`] ends, and the position at its start.
    half: (Moment, u64),
    way: Way,
    probe: Option<Probe>,
    waits_for_disks: bool,
    /// Adds [`WIDENED_BYTES`].
    pub(crate) is_widened: bool,
}

struct AppliedSpan {
    /// From when the way could work on it until it was applied.
    time: Range<Moment>,
    positions: Range<u64>,
}

struct Slice {
    end: u64,
    at: Moment,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Probe {
    /// Nothing is written until the way is empty.
    Due,
    SentAt(Moment),
}

impl WriteWindow {
    pub(crate) fn wrote(&mut self, now: Moment, bytes: usize) {
        if now >= self.half.0 || self.is_next_a_probe() {
            self.half = (now + HALF_TIME, self.written);
        }
        if self.is_next_a_probe() {
            self.probe = Some(Probe::SentAt(now));
        }
        self.written += bytes as u64;
        if self.applied_index.is_some() {
            self.on_the_way.push_back(Slice {
                end: self.written,
                at: now,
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
        (self.applied_index, self.way.round_trip) = (Some(index), round_trip);
        self.move_on(now);
    }

    fn move_on(&mut self, now: Moment) {
        let (before, applied_index) = (self.applied, self.applied_index);
        while let Some((_, end)) = (self.indexes).pop_front_if(|it| Some(it.0) <= applied_index) {
            self.applied = end;
        }
        let mut arrived =
            std::iter::from_fn(|| self.on_the_way.pop_front_if(|it| it.end <= self.applied));
        let Some(oldest) = arrived.next() else {
            return;
        };
        arrived.for_each(drop);
        let start = std::mem::replace(&mut self.stepped_at, now).max(oldest.at);
        self.steps.push_back(AppliedSpan {
            time: start..now,
            positions: before..self.applied,
        });
        let span = now.since(oldest.at).max(QUEUE_TIME);
        let trip = Trip {
            took: now.since(oldest.at),
            bytes: self.applied - before,
            silence: now.since(start),
            rate: self.applied_since(now - span) as f64 / span.as_secs_f64(),
            is_probe: self.probe.take_if(|it| *it != Probe::Due).is_some(),
        };
        self.way.hear(now, trip);
    }

    /// Without one, a full window only has yet to grow, or waits out a standstill. Neither is load.
    pub(crate) fn has_queue(&self) -> bool {
        self.way.has_queue()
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

    /// If so, the next slice should write as little as it can.
    pub(crate) fn is_next_a_probe(&self) -> bool {
        self.probe == Some(Probe::Due) && self.on_the_way.is_empty()
    }

    /// A crowded writer gets no burst, since it would use every one.
    pub(crate) fn is_full(&mut self, now: Moment, is_crowded: bool) -> bool {
        match self.probe {
            _ if self.on_the_way.is_empty() => return false,
            Some(Probe::Due) if self.is_widened => self.probe = None,
            Some(Probe::Due) => return true,
            // It is to have a sync to itself.
            Some(Probe::SentAt(at)) if now < at + HALF_TIME => return true,
            _ => {}
        }
        let room = self.way.room_bytes();
        let burst = u64::from(!is_crowded && !self.way.is_late()) * room.max(BURST_BYTES);
        let size = room.max(BYTES_MIN) + u64::from(self.is_widened) * WIDENED_BYTES;
        let is_full = self.written - self.applied > size + burst;
        if is_full && self.probe.is_none() && self.way.needs_probe(now) {
            self.probe = Some(Probe::Due);
        }
        is_full || (is_crowded && now < self.half.0 && self.written - self.half.1 > size / 2)
    }

    /// When a full window may have room again, though nothing more is applied.
    pub(crate) fn next_wake(&self, now: Moment) -> Option<Moment> {
        Some(self.half.0).filter(|&end| now < end && !self.on_the_way.is_empty())
    }
}
