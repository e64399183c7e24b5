//! Holds frames for as long as they would queue, while most clients' packets wait in a long queue.
//!
//! The [ration](super::ration) keeps such a queue from forming, but cannot end one: its clients give
//! datagrams up, so they stop reporting, and on WebSockets each frame takes two packets. The queue
//! would then stand until it cuts the node off. See journal/bugs/a-full-network-stays-full.md.

use std::time::Duration;
use worldkeep_schema::Moment;

/// A shorter queue is the ration's to answer.
const LONG: Duration = Duration::from_millis(150);
/// What a stall leaves is gone sooner.
const LASTING: Duration = Duration::from_millis(500);
/// Clients would take a longer one for silence.
const HOLD_MAX: Duration = Duration::from_millis(250);
/// By now the ration holds frames as long, if there is need.
const HOLD_MIN: Duration = Duration::from_millis(20);
/// The hold halves in this time once the queue is short. That doubles each time that the queue returns first.
const HALVES_IN: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 3;

#[derive(Default)]
pub(super) struct Overrun {
    hold: Duration,
    heard_at: Moment,
    long_since: Option<Moment>,
    is_shrinking: bool,
    doublings: u32,
}

impl Overrun {
    #[inline]
    pub fn hold(&self) -> Duration {
        self.hold
    }

    /// Takes the queue that the middle client's packets meet, a few times a second.
    pub fn hear(&mut self, now: Moment, queue: Duration) {
        let span = now.since(std::mem::replace(&mut self.heard_at, now));
        // Nothing is known of a time in which this thread stood still.
        let long_since = self.long_since.filter(|_| span < LASTING).unwrap_or(now);
        self.long_since = (queue > LONG).then_some(long_since);
        if self.long_since.is_none() {
            let halvings = span.div_duration_f32(HALVES_IN * (1 << self.doublings));
            self.hold = self.hold.mul_f32(0.5f32.powf(halvings));
            self.is_shrinking = true;
            if self.hold < HOLD_MIN {
                (self.hold, self.doublings) = (Duration::ZERO, 0);
            }
        } else if now.since(long_since) >= LASTING {
            if std::mem::take(&mut self.is_shrinking) && !self.hold.is_zero() {
                self.doublings = DOUBLINGS_MAX.min(self.doublings + 1);
            }
            self.hold = self.hold.max(queue.min(HOLD_MAX));
        }
    }
}
