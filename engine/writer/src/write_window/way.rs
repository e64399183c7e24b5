//! What the writer knows of the way from itself, through the disks, to the nodes' states.
//!
//! Records are late both on a way that has grown longer and on one that is full. Only a record that has
//! no other before it tells which. So before late records count as load, the writer lets the way run
//! empty and sends such a *probe*. No time that may include a queue is ever taken for the way's length.

use std::time::Duration;
use worldkeep_schema::Moment;

/// How much queue is allowed, beyond the time that the way takes when it is empty.
pub(super) const QUEUE_TIME: Duration = Duration::from_millis(50);
/// Nodes' reports are this inexact.
const LATE: Duration = Duration::from_millis(20);
/// A way that carries less than this share of its highest rate is not full.
const FULL_SHARE: f64 = 0.6;
/// The highest rate and the longest standstill fade over about this time and some trips. Syncs that
/// swing would otherwise find the window too small each time.
const MEMORY: Duration = Duration::from_secs(2);
/// A probe holds for this time and some trips.
const PROBE_LASTS: Duration = Duration::from_secs(1);

/// What one report shows.
#[derive(Clone, Copy, Debug)]
pub(super) struct Trip {
    /// That of the oldest record in it.
    pub(super) took: Duration,
    /// The bytes a second that were applied meanwhile.
    pub(super) rate: f64,
    /// The size of its records, and for how long nothing had been applied before them.
    pub(super) bytes: u64,
    pub(super) silence: Duration,
    pub(super) is_probe: bool,
}

#[derive(Default)]
pub(super) struct Way {
    /// From writing to hearing that it is applied, with no queue on the way.
    length: Duration,
    probed_length: Duration,
    pub(super) round_trip: Duration,
    /// The longest recent silence, less what its records take at the highest rate.
    standstill: Duration,
    highest_rate: f64,
    heard_at: Option<Moment>,
    /// The latest trip, if it was late.
    late: Option<Trip>,
    probe_holds_until: Moment,
    has_queue: bool,
    queue_seen_at: Option<Moment>,
}

impl Way {
    pub(super) fn has_queue(&self) -> bool {
        self.has_queue
    }

    pub(super) fn is_late(&self) -> bool {
        self.late.is_some() || self.has_queue
    }

    pub(super) fn needs_probe(&self, now: Moment) -> bool {
        (self.late).is_some_and(|trip| now >= self.probe_holds_until || !self.is_at_full_rate(trip))
    }

    /// How much may be on it. A record may wait for the sync before its own, and a third trip lets the rate grow.
    pub(super) fn room_bytes(&self) -> u64 {
        let trips = if self.is_late() { 2 } else { 3 };
        (self.highest_rate * (QUEUE_TIME + trips * self.delay()).as_secs_f64()) as u64
    }

    fn delay(&self) -> Duration {
        self.length.max(self.round_trip) + self.standstill
    }

    fn on_time_max(&self) -> Duration {
        2 * self.delay() - self.round_trip + LATE
    }

    fn is_at_full_rate(&self, trip: Trip) -> bool {
        trip.rate >= FULL_SHARE * self.highest_rate
    }

    fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.highest_rate.max(1.0))
    }

    pub(super) fn hear(&mut self, now: Moment, trip: Trip) {
        let Some(before) = self.heard_at.replace(now) else {
            (self.length, self.highest_rate) = (trip.took, trip.rate);
            return;
        };
        let kept = 1.0 / (1.0 + (now.since(before)).div_duration_f64(MEMORY + 8 * self.delay()));
        self.highest_rate = trip.rate.max(self.highest_rate * kept);
        self.standstill = self.standstill.mul_f64(kept);
        let had_queue = (self.queue_seen_at).is_some_and(|at| now.since(at) < MEMORY);
        if trip.is_probe {
            return self.hear_probe(now, trip, had_queue);
        }
        if trip.took < self.length {
            self.length = (3 * self.length + trip.took) / 4;
        }
        // A disk that lacks bandwidth is late again and again, after ever longer silences.
        let was_late = self.late.is_some();
        let mut is_late = trip.took > self.on_time_max();
        if !had_queue && !(is_late && was_late) {
            let unexplained = trip.silence.saturating_sub(self.time_for(trip.bytes));
            self.standstill = (self.standstill).max(unexplained.saturating_sub(self.length));
            is_late = trip.took > self.on_time_max();
        }
        self.late = is_late.then_some(trip);
        if is_late {
            self.judge(now, trip);
        } else {
            // The head of a burst is on time even on a full way.
            let seen_at = self.queue_seen_at.unwrap_or_default();
            self.has_queue &= now.since(seen_at) < 2 * self.on_time_max();
        }
    }

    fn hear_probe(&mut self, now: Moment, probe: Trip, had_queue: bool) {
        let measured = probe.took.saturating_sub(self.time_for(probe.bytes));
        let before = std::mem::replace(&mut self.probed_length, measured);
        // One probe may have met a standstill, and a full way would then get a long queue.
        self.length = if had_queue {
            measured.min(before)
        } else {
            measured
        };
        self.standstill = self.standstill.min(self.length);
        self.probe_holds_until = now + PROBE_LASTS + 4 * self.length;
        let late = (self.late.take()).filter(|trip| trip.took > self.on_time_max());
        self.has_queue = false;
        if let Some(trip) = late {
            self.judge(now, trip);
            // It has grown narrower.
            if !self.has_queue && trip.took > 2 * measured + LATE {
                self.highest_rate = trip.rate.max(self.highest_rate / 4.0);
            }
        }
    }

    fn judge(&mut self, now: Moment, late: Trip) {
        let is_probed = now < self.probe_holds_until || self.has_queue;
        self.has_queue = is_probed && self.is_at_full_rate(late);
        if self.has_queue {
            (self.queue_seen_at, self.standstill) = (Some(now), Duration::ZERO);
        }
    }
}
