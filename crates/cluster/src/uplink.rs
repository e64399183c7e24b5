//! The calls that are on their way to an edge's source or a standby's primary, and how many more may
//! follow.
//!
//! Acknowledgements share the link with calls, and the log stalls without them. So calls that the link
//! has no room for wait on the node, where those can pass them.

use std::collections::VecDeque;
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::Peer;
use crate::context::Context;
use crate::feed::SecondCopy;
use crate::throughput::Throughput;

#[derive(Default)]
pub(crate) struct Uplink {
    /// Totals of bytes: all that were sent, those that a receipt was asked for, and those that have one.
    sent: u64,
    asked: u64,
    arrived: u64,
    /// The receipts that are awaited: when each was first asked for, and for which total.
    awaited: VecDeque<(Moment, u64)>,
    /// When the latest receipt came, if it showed a queue.
    queued_at: Option<Moment>,
    arrivals: Throughput,
    window: u64,
    second_copy: SecondCopy,
}

fn least_window(cx: &Context) -> u64 {
    cx.tuning.entry_bytes_max as u64 / 8
}

impl Uplink {
    pub fn room(&self, cx: &Context) -> usize {
        let window = self.window.max(least_window(cx)).max(1);
        window.saturating_sub(self.sent - self.arrived) as usize
    }

    pub fn takes_copy(&self, cx: &Context) -> bool {
        self.second_copy.is_allowed(cx) && self.room(cx) > 0
    }

    /// Whether calls are `held` here, and arrive, but late. That is not so of a link that has stopped,
    /// nor of a wide one whose window has yet to open.
    pub fn is_full(&self, cx: &Context, to: Peer, held: Duration) -> bool {
        // A burst, or the wait for a lost packet, is over within a few round trips.
        let round_trip = cx.peers.round_trip(to).unwrap_or_default();
        held > 4 * round_trip + 2 * cx.tuning.heartbeat
            && cx.is_recent(self.queued_at, cx.tuning.patience() / 2)
    }

    pub fn count(&mut self, bytes: usize) {
        self.sent += bytes as u64;
    }

    /// The total for which to ask a receipt now, if any. While there is no room there always is one,
    /// since a receipt may be lost.
    pub fn ask(&mut self, cx: &Context) -> Option<u64> {
        if self.sent - self.asked < least_window(cx) / 8 && self.room(cx) > 0 {
            return None;
        }
        if std::mem::replace(&mut self.asked, self.sent) < self.sent {
            self.awaited.push_back((cx.now, self.sent));
        }
        Some(self.sent)
    }

    /// The last total that a receipt was asked for until then, if that is still awaited.
    pub fn asked_by(&self, moment: Moment) -> Option<u64> {
        let earlier = self.awaited.iter().take_while(|(at, _)| *at <= moment);
        earlier.last().map(|(_, total)| *total)
    }

    /// All before `total` has left the link, by arriving or by being lost.
    pub fn receipt(&mut self, cx: &mut Context, total: u64, round_trip: Duration) {
        let Some(at) = self.awaited.iter().position(|(_, asked)| *asked == total) else {
            return;
        };
        let queue = cx.now.since(self.awaited[at].0).saturating_sub(round_trip);
        self.awaited.drain(..=at);
        self.second_copy.acknowledged(cx, queue, round_trip);
        self.arrivals.add(cx.now, total - self.arrived);
        self.arrived = total;
        // Less may be a link that has grown longer, which its round trip shows only seconds later.
        self.queued_at = (queue >= 2 * cx.tuning.heartbeat).then_some(cx.now);
        // A source that pauses loses its place before this closes, so the second copy goes on.
        let span = 4 * round_trip + 3 * cx.tuning.heartbeat;
        self.window = self.arrivals.within(cx.now, span);
    }
}
