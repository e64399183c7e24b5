//! What is on its way to one edge, and how much more may follow.

use std::collections::VecDeque;
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::context::Context;
use crate::throughput::Throughput;
use crate::wire::EdgeReport;

#[derive(Default)]
pub(super) struct SendWindow {
    /// Messages that have not arrived, and those that have but are not released yet.
    on_link: Messages,
    at_edge: Messages,
    arrivals: Throughput,
    /// How many bytes may be on the link.
    window: usize,
    is_serving: bool,
}

#[derive(Default)]
struct Messages {
    each: VecDeque<Sent>,
    bytes: usize,
}

#[derive(Clone, Copy)]
struct Sent {
    last: u64,
    bytes: usize,
    at: Moment,
}

impl Messages {
    fn push(&mut self, sent: Sent) {
        self.each.push_back(sent);
        self.bytes += sent.bytes;
    }

    fn pop_through(&mut self, index: u64) -> Option<Sent> {
        (self.each.pop_front_if(|sent| sent.last <= index)).inspect(|sent| self.bytes -= sent.bytes)
    }
}

impl SendWindow {
    pub fn sent(&mut self, at: Moment, last: u64, bytes: usize) {
        self.on_link.push(Sent { last, bytes, at });
    }

    /// Returns how long the newest message took, if this acknowledges any.
    ///
    /// An edge that serves may queue a heartbeat's worth on its link, and any other a quarter of
    /// that. So where the two kinds share a narrow link, the queue of the first shrinks the window
    /// of the second to its least.
    pub fn reported(
        &mut self,
        cx: &Context,
        report: &EdgeReport,
        round_trip: Duration,
    ) -> Option<Duration> {
        let mut took = None;
        while let Some(sent) = self.on_link.pop_through(report.arrived) {
            self.arrivals.add(cx.now, sent.bytes as u64);
            self.at_edge.push(sent);
            took = Some(cx.now.since(sent.at));
        }
        if report.has_gap {
            self.on_link = Messages::default();
        }
        // An edge that is congested drops what arrives, and will never release that.
        while let Some(dropped) = self.at_edge.each.pop_back_if(|sent| sent.last > report.end) {
            self.at_edge.bytes -= dropped.bytes;
        }
        while self.at_edge.pop_through(report.released).is_some() {}
        self.is_serving = report.serving;
        let divisor = if report.serving { 1 } else { 4 };
        // A lost packet stops arrivals for a round trip or two, which must not close the window.
        let round_trips = if report.serving { 4 } else { 2 };
        let span = round_trips * round_trip + cx.tuning.heartbeat / divisor;
        let least = cx.tuning.entry_bytes_max / divisor as usize;
        self.window = least.max(self.arrivals.within(cx.now, span) as usize);
        took
    }

    /// The size at which the next message takes no further entry.
    pub fn message_bytes(&self, cx: &Context) -> usize {
        let most = cx.tuning.entry_bytes_max;
        // Entries that arrive together look like a quicker link, and would widen the window further.
        let room = self.window.saturating_sub(self.on_link.bytes);
        room.clamp(most / 4, if self.is_serving { most } else { most / 4 })
    }

    /// One message may always be on the link.
    pub fn has_room(&self, cx: &Context) -> bool {
        self.on_link.bytes < self.window.max(1)
            && self.on_link.bytes + self.at_edge.bytes < cx.tuning.window_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    #[test]
    fn what_an_edge_has_dropped_does_not_fill_its_window() {
        let cx = Context::new(&Config::new(0, Vec::new()));
        for (end, has_room) in [(9, false), (4, true)] {
            let mut send_window = SendWindow::default();
            send_window.sent(cx.now, 9, cx.tuning.window_bytes);
            let report = EdgeReport {
                arrived: 9,
                end,
                released: 4,
                ..EdgeReport::default()
            };
            send_window.reported(&cx, &report, Duration::ZERO);
            assert_eq!(send_window.has_room(&cx), has_room);
        }
    }
}
