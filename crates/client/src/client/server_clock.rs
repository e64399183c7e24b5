//! Follows the nodes' clock, by timing a `Ping` now and then.

use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_protocol::{Features, Welcome};
use worldkeep_schema::{Moment, Timestamp};

const SAMPLES_KEPT: usize = 8;
/// The first exchanges may be slow, while the game is loading, so a few follow each other soon.
const EARLY_SAMPLES: usize = 4;
const EARLY_PERIOD: Duration = Duration::from_secs(1);
const PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ServerClock {
    /// What the node's clock showed at `Moment(0)`.
    origin: Option<Timestamp>,
    /// The most that it can have shown, by the Welcome and the time of its Hello.
    latest_origin: Option<Timestamp>,
    greeted_at: Moment,
    /// Oldest first. They outlast a connection, since the next one's first may wait behind its backlog.
    samples: VecDeque<Sample>,
    /// On this connection.
    answers: usize,
    /// `None` while a `Ping` is on its way, or if the node would not answer one.
    due: Option<Moment>,
    asked_at: Option<Moment>,
}

struct Sample {
    /// Right to within half of the round trip.
    origin: Timestamp,
    round_trip: Duration,
}

impl ServerClock {
    pub fn time(&self, now: Moment) -> Option<Timestamp> {
        Some(self.origin? + now.since(Moment(0)))
    }

    /// It errs on the late side, so a delayed Welcome or `Pong` shortens no call's life.
    pub fn time_for_expiry(&self, now: Moment) -> Option<Timestamp> {
        let latest_origin = match self.quickest() {
            Some(sample) => sample.origin + sample.round_trip / 2,
            None => self.latest_origin?,
        };
        Some(latest_origin + now.since(Moment(0)))
    }

    fn quickest(&self) -> Option<&Sample> {
        self.samples.iter().min_by_key(|sample| sample.round_trip)
    }

    pub fn greeted(&mut self, now: Moment) {
        self.greeted_at = now;
    }

    pub fn round_trip(&self) -> Option<Duration> {
        (self.answers > 0).then_some(self.samples.back()?.round_trip)
    }

    pub fn welcomed(&mut self, now: Moment, welcome: &Welcome) {
        *self = ServerClock {
            // The Welcome took a while to come, so it is at least that late.
            origin: self.origin.max(Some(welcome.time - now.since(Moment(0)))),
            latest_origin: Some(welcome.time - self.greeted_at.since(Moment(0))),
            due: welcome.features.has(Features::CLOCK).then_some(now),
            samples: std::mem::take(&mut self.samples),
            ..ServerClock::default()
        };
    }

    /// Whether to send a `Ping` now. Only a connection's first is worth a packet of its own.
    pub fn asks(&mut self, now: Moment, has_company: bool) -> bool {
        let may_ask = has_company || self.answers == 0;
        let asks = self.due.take_if(|due| may_ask && *due <= now).is_some();
        if asks {
            self.asked_at = Some(now);
        }
        asks
    }

    pub fn answered(&mut self, now: Moment, time: Timestamp) {
        let Some(asked_at) = self.asked_at.take() else {
            return;
        };
        let round_trip = now.since(asked_at);
        self.answers += 1;
        let origin = time + round_trip / 2 - now.since(Moment(0));
        // If two cannot both be right, one of the clocks has jumped or drifted since the older.
        self.samples.retain(|old| {
            let apart = Duration::from_micros(old.origin.0.abs_diff(origin.0));
            apart <= (old.round_trip + round_trip) / 2
        });
        if self.samples.len() == SAMPLES_KEPT {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample { origin, round_trip });
        self.origin = self.quickest().map(|sample| sample.origin);
        self.due = Some(
            now + if self.answers < EARLY_SAMPLES {
                EARLY_PERIOD
            } else {
                PERIOD
            },
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delayed_pong_shortens_no_calls_life() {
        let mut clock = ServerClock {
            asked_at: Some(Moment(0)),
            ..ServerClock::default()
        };
        let now = Moment(0) + Duration::from_millis(800);
        clock.answered(now, Timestamp(0));
        assert_eq!(clock.time(now), Some(Timestamp(400_000)));
        assert_eq!(clock.time_for_expiry(now), Some(Timestamp(800_000)));
    }
}
