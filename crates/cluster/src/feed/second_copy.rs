//! Whether an edge's second source may send it a copy of the feed.
//!
//! The copy stops when a queue stands on its link, and is tried again ever more rarely. A lost
//! packet or a pause delays a few messages, but those behind them are on time again.

use std::time::Duration;

use worldkeep_schema::Moment;

use crate::context::Context;

/// A message that takes this much longer than the link's round trip has met a queue.
const QUEUE_MIN: Duration = Duration::from_millis(20);
/// A queue stands if every message has met one for this long, and for the eight round trips
/// that TCP may need to gather speed.
const STANDING_MIN: Duration = Duration::from_millis(100);
const REST_MIN: Duration = Duration::from_secs(4);
const REST_MAX: Duration = Duration::from_secs(128);

#[derive(Default)]
pub(super) struct SecondCopy {
    queued_since: Option<Moment>,
    rest: Duration,
    rests_until: Moment,
}

impl SecondCopy {
    pub fn is_allowed(&self, cx: &Context) -> bool {
        cx.now >= self.rests_until
    }

    /// Takes how long a message took from its sending to its acknowledgement.
    pub fn acknowledged(&mut self, cx: &mut Context, took: Duration, round_trip: Duration) {
        if took < round_trip + QUEUE_MIN || !self.is_allowed(cx) {
            self.queued_since = None;
            return;
        }
        let since = *self.queued_since.get_or_insert(cx.now);
        if cx.now.since(since) >= STANDING_MIN + 8 * round_trip {
            let was_long_ago = cx.now.since(self.rests_until) > REST_MAX;
            self.rest = match was_long_ago {
                true => REST_MIN,
                false => (2 * self.rest).clamp(REST_MIN, REST_MAX),
            };
            // Copies that all came back together would fill the link again.
            self.rests_until = cx.now + self.rest + cx.jitter(self.rest);
        }
    }
}
