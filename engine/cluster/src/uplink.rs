//! The calls that are on their way to an edge's source or a standby's primary, and how many more may
//! follow.
//!
//! Acknowledgements share the link with calls, and the log stalls without them. So calls that the link
//! has no room for wait on the node, where those can pass them.

use std::collections::VecDeque;
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::context::Context;
use crate::feed::SecondCopy;
use crate::inputs::Bundle;
use crate::throughput::Throughput;
use crate::wire::{Calls, Message};
use crate::{EdgeId, Peer, peers};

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
    /// When one last did.
    last_queue_at: Option<Moment>,
    /// The time that receipts have taken since they began to be late, and when that was. It is
    /// forgotten once they take much longer.
    longer: Option<(Duration, Moment)>,
    arrivals: Throughput,
    window: u64,
    second_copy: SecondCopy,
}

fn least_window(cx: &Context) -> u64 {
    cx.tuning.entry_bytes_max as u64 / 8
}

/// Less delay than this is no sign of a full link.
fn least_queue(cx: &Context) -> Duration {
    2 * cx.tuning.heartbeat
}

pub(crate) fn send_receipt(cx: &mut Context, edge: EdgeId, calls: Calls) {
    if let Some(total) = calls.wants_receipt {
        cx.send(edge, Message::Receipt(total));
    }
}

impl Uplink {
    pub fn room(&self, cx: &Context) -> usize {
        let window = self.window.max(least_window(cx)).max(1);
        window.saturating_sub(self.sent - self.arrived) as usize
    }

    pub fn takes_copy(&self, cx: &Context, bundle: &Bundle) -> bool {
        self.second_copy.is_allowed(cx)
            && self.room(cx) > 0
            && bundle.bytes() <= cx.tuning.entry_bytes_max
    }

    /// Whether calls are `held` here, and arrive, but late. That is not so of a link that has stopped,
    /// nor of a wide one whose window has yet to open.
    pub fn is_full(&self, cx: &Context, to: Peer, held: Duration) -> bool {
        // A burst, or the wait for a lost packet, is over within a few round trips.
        let round_trip = cx.peers.round_trip(to).unwrap_or_default();
        held > 4 * round_trip + 2 * cx.tuning.heartbeat
            && cx.is_recent(self.queued_at, cx.tuning.uplink_queue_lasts())
    }

    pub fn count(&mut self, bytes: usize) {
        self.sent += bytes as u64;
    }

    /// Counts an edge's bundle, which may be empty, and returns what is to go with it.
    pub fn take(&mut self, cx: &Context, bundle: &Bundle) -> Calls {
        self.count(bundle.bytes());
        Calls {
            number: bundle.number,
            wants_receipt: self.ask(cx),
        }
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
        let took = cx.now.since(self.awaited[at].0);
        self.awaited.drain(..=at);
        // In doubt the second copy gives way, since it may be what fills the link.
        (self.second_copy).acknowledged(cx, took.saturating_sub(round_trip), round_trip);
        let round_trip = self.length(cx, took, round_trip);
        let queue = took.saturating_sub(round_trip);
        self.arrivals.add(cx.now, total - self.arrived);
        self.arrived = total;
        self.queued_at = (queue >= least_queue(cx)).then_some(cx.now);
        self.last_queue_at = self.last_queue_at.max(self.queued_at);
        // A source that pauses loses its place before this closes, so the second copy goes on.
        let span = 4 * round_trip + 3 * cx.tuning.heartbeat;
        self.window = self.arrivals.within(cx.now, span);
    }

    /// The link's round trip, given that a receipt `took` so long.
    ///
    /// The `measured` one takes seconds to show that a link has grown longer, which meanwhile looks
    /// like a queue. So a new delay counts as length, and that opens the window. Only a queue grows then.
    fn length(&mut self, cx: &Context, took: Duration, measured: Duration) -> Duration {
        if took < measured + least_queue(cx) {
            self.longer = None;
        } else if let Some((length, since)) = self.longer {
            let holds = took <= length * 3 / 2 && cx.is_recent(Some(since), 2 * peers::MEMORY);
            self.longer = holds.then_some((length.min(took), since));
        } else if !cx.is_recent(self.last_queue_at, cx.tuning.contact_timeout) {
            self.longer = Some((took, cx.now));
        }
        self.longer.map_or(measured, |(length, _)| length)
    }
}
