//! Tells a way that is long from one that is full, by what becomes of the records on it.
//!
//! Records are late on both. But a full way carries as much when less is put on it, and a long one does
//! not. So late records narrow the window for a trip, and only if the rate then holds is there a queue.

use std::time::Duration;
use worldkeep_schema::Moment;

/// How much queue is allowed, beyond the time that the way takes when it is empty.
pub(super) const QUEUE_TIME: Duration = Duration::from_millis(50);
/// Nodes' reports are this inexact.
const LATE: Duration = Duration::from_millis(20);
/// A way is full while it carries this share of what it did.
const FULL_SHARE: f64 = 0.75;
/// The highest rate and the delay fade over about this time. Syncs that swing, or nodes that stand still
/// now and then, would otherwise find the window too small each time.
const MEMORY: Duration = Duration::from_secs(2);

/// What one report shows.
#[derive(Clone, Copy, Debug)]
pub(super) struct Trip {
    /// That of the oldest record in it.
    pub(super) written_at: Moment,
    /// For how long nothing had been applied before it.
    pub(super) silence: Duration,
    /// The bytes a second that were applied meanwhile.
    pub(super) rate: f64,
    /// Whether too little was on the way to make a queue.
    pub(super) is_alone: bool,
}

#[derive(Default)]
pub(super) struct Way {
    /// From writing to hearing that it is applied, with no queue on the way.
    delay: Duration,
    pub(super) round_trip: Duration,
    latest_rate: f64,
    highest_rate: f64,
    heard_at: Option<Moment>,
    guess: Option<Guess>,
    narrowed: Option<Narrowed>,
    has_queue: bool,
    queue_seen_until: Moment,
}

/// A silence that was taken for length.
struct Guess {
    at: Moment,
    earlier_delay: Duration,
}

/// The trip that those written from `since` on are compared with.
struct Narrowed {
    since: Moment,
    took: Duration,
    rate: f64,
}

impl Way {
    pub(super) fn has_queue(&self) -> bool {
        self.has_queue
    }

    pub(super) fn is_narrowed(&self) -> bool {
        self.narrowed.is_some()
    }

    pub(super) fn delay(&self) -> Duration {
        self.delay.max(self.round_trip)
    }

    /// How much may be on it.
    pub(super) fn room_bytes(&self) -> u64 {
        let (rate, trips) = match self.narrowed {
            Some(_) => (self.latest_rate, 1),
            None => (self.highest_rate, 3),
        };
        (rate * (QUEUE_TIME + trips * self.delay()).as_secs_f64()) as u64
    }

    pub(super) fn hear(&mut self, now: Moment, trip: Trip) {
        let took = now.since(trip.written_at);
        let Some(before) = self.heard_at.replace(now) else {
            (self.delay, self.latest_rate, self.highest_rate) = (took, trip.rate, trip.rate);
            return;
        };
        let passed = now.since(before);
        let kept = 1.0 / (1.0 + passed.div_duration_f64(MEMORY + 8 * self.delay()));
        self.latest_rate = trip.rate;
        self.highest_rate = trip.rate.max(self.highest_rate * kept);
        (self.guess).take_if(|guess| now.since(guess.at) > MEMORY + 8 * self.delay);
        if took < self.delay {
            self.delay = took + (self.delay - took).mul_f64(kept);
        }
        let delay = self.delay();
        match &mut self.narrowed {
            None if took <= 2 * delay + LATE => {
                self.has_queue = false;
                if trip.is_alone && took > self.delay {
                    self.delay = (3 * self.delay + took) / 4;
                }
            }
            None => self.hear_late(now, took, trip),
            Some(_) if took <= delay + LATE => (self.narrowed, self.has_queue) = (None, false),
            Some(before) if trip.written_at < before.since => {
                (before.took, before.rate) = (took, trip.rate);
            }
            Some(_) if trip.is_alone => self.take_for_length(took),
            Some(before) if trip.rate >= FULL_SHARE * before.rate => {
                (before.took, before.rate) = (took, trip.rate.max(before.rate));
                (self.has_queue, self.queue_seen_until) = (true, now + MEMORY / 2);
                let earlier = self.guess.take().map(|guess| guess.earlier_delay);
                self.delay = self
                    .delay
                    .mul_f64(kept)
                    .min(earlier.unwrap_or(Duration::MAX));
            }
            // The way itself has changed, so the two trips cannot be compared.
            Some(before) if took.mul_f64(FULL_SHARE) > before.took => {
                (before.since, before.took, before.rate) = (now, took, trip.rate);
                self.has_queue &= took < 4 * QUEUE_TIME;
            }
            Some(_) => self.take_for_length(took),
        }
    }

    fn hear_late(&mut self, now: Moment, took: Duration, trip: Trip) {
        let is_silence = trip.silence > LATE && trip.rate < FULL_SHARE * self.highest_rate;
        let may_guess = now >= self.queue_seen_until
            && (self.guess.as_ref()).is_none_or(|guess| now.since(guess.at) > 2 * self.delay);
        if trip.is_alone || (is_silence && may_guess) {
            let earlier_delay = (self.guess.take()).map_or(self.delay, |it| it.earlier_delay);
            self.guess = Some(Guess {
                at: now,
                earlier_delay,
            });
            self.delay = took + trip.silence;
        } else {
            let (since, rate) = (now, trip.rate);
            self.narrowed = Some(Narrowed { since, took, rate });
            self.has_queue = now < self.queue_seen_until;
        }
    }

    fn take_for_length(&mut self, took: Duration) {
        (self.delay, self.guess, self.narrowed) = (took, None, None);
        (self.has_queue, self.queue_seen_until) = (false, Moment(0));
    }
}
