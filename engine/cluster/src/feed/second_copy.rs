//! Whether an edge's second source sends it a copy of the feed.
//!
//! The copy is needed while the main source is late, or has lately been. It stops when a queue
//! stands on its link, and is tried again ever more rarely. A lost packet or a pause delays a few
//! messages, but those behind them are on time again. An edge stops the second copy of its calls by
//! the same rule.

use std::collections::VecDeque;
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::EdgeId;
use crate::context::Context;

/// A message that takes this much longer than the link's round trip has met a queue.
const QUEUE_MIN: Duration = Duration::from_millis(20);
/// A queue stands once messages have been late for this much longer than they were on time, and
/// for the eight round trips that TCP may need to gather speed.
const STANDING_MIN: Duration = Duration::from_millis(100);
const REST_MIN: Duration = Duration::from_secs(4);
const REST_MAX: Duration = Duration::from_secs(128);
/// Shorter delays of the main source are the usual waits of busy machines.
const LATE_MIN: Duration = Duration::from_millis(3);
/// A delay shows only a round trip after it began, so on a long link the copy goes on for about
/// this many more. It is then already under way at the next delay.
const NEEDED_ROUND_TRIPS: u32 = 100;

#[derive(Default)]
pub(crate) struct SecondCopy {
    /// The indexes that the main source owes the edge, and when word of each one's arrival is due.
    awaited: VecDeque<(u64, Moment)>,
    needed_until: Moment,
    /// For how much longer messages have lately been late than on time.
    late_for: Duration,
    acknowledged_at: Moment,
    stood_at: Option<Moment>,
    rest: Duration,
    rests_until: Moment,
}

impl SecondCopy {
    pub fn is_allowed(&self, cx: &Context) -> bool {
        cx.now >= self.rests_until
    }

    pub fn is_needed(&self, cx: &Context) -> bool {
        cx.now < self.needed_until
    }

    /// Judges the main source, which by the edge's latest report has brought it the log up to
    /// `arrived`. That source may keep an entry for one `round` of its feed.
    pub fn watch_main(
        &mut self,
        cx: &mut Context,
        edge: EdgeId,
        (arrived, reported_at): (u64, Moment),
        durable: u64,
        round: Duration,
    ) {
        let round_trip = |cx: &Context| cx.peers.round_trip(edge).unwrap_or_default();
        while self.awaited.pop_front_if(|it| it.0 <= arrived).is_some() {}
        // An edge may keep its report for a while, so silence takes longer to count.
        let silence = cx.tuning.report_interval * 3 / 2;
        let first_due = self.awaited.front().map(|(_, due)| *due);
        if first_due.is_some_and(|due| reported_at >= due || cx.is_due(due + silence)) {
            let long_part = round_trip(cx).saturating_sub(LATE_MIN);
            self.needed_until = cx.now + QUEUE_MIN + NEEDED_ROUND_TRIPS * long_part;
        } else if self.awaited.back().map_or(arrived, |it| it.0) < durable {
            let allowed = cx.peers.usual_round_trip(edge).unwrap_or_default() + round + LATE_MIN;
            self.awaited.push_back((durable, cx.now + allowed));
        }
    }

    pub fn has_queue_stood(&self, cx: &Context) -> bool {
        cx.is_recent(self.stood_at, cx.tuning.feed_queue_lasts())
    }

    /// Stops the copy for a moment, because the links beside its own are full.
    pub fn put_off(&mut self, cx: &mut Context) {
        if self.rests_until < cx.now + REST_MIN / 8 {
            self.rests_until = cx.now + REST_MIN / 4 + cx.jitter(REST_MIN / 2);
        }
    }

    /// Takes how long a message waited on the link.
    pub fn acknowledged(&mut self, cx: &mut Context, queue: Duration, round_trip: Duration) {
        // One acknowledgement after a pause says little about the link.
        let passed = cx.now.since(self.acknowledged_at).min(STANDING_MIN / 2);
        self.acknowledged_at = cx.now;
        self.late_for = match queue >= QUEUE_MIN {
            true => self.late_for + passed,
            false => self.late_for.saturating_sub(passed),
        };
        if self.late_for >= STANDING_MIN + 8 * round_trip {
            self.late_for = Duration::ZERO;
            self.stood_at = Some(cx.now);
            if !self.is_allowed(cx) {
                return;
            }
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
