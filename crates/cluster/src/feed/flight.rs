//! What is on its way to one edge, and how much more may follow.

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::Context;
use crate::throughput::Throughput;
use crate::wire::Report;

#[derive(Default)]
pub(super) struct Flight {
    /// Messages that have not arrived, and those that have but are not released yet.
    on_link: Messages,
    at_edge: Messages,
    arrivals: Throughput,
    /// How many bytes may be on the link.
    window: usize,
}

/// The last index and the weight of each.
#[derive(Default)]
struct Messages {
    each: VecDeque<(u64, usize)>,
    bytes: usize,
}

impl Messages {
    fn push(&mut self, last: u64, bytes: usize) {
        self.each.push_back((last, bytes));
        self.bytes += bytes;
    }

    fn pop_through(&mut self, index: u64) -> Option<(u64, usize)> {
        (self.each.pop_front_if(|(last, _)| *last <= index))
            .inspect(|(_, bytes)| self.bytes -= bytes)
    }
}

impl Flight {
    pub fn sent(&mut self, last: u64, bytes: usize) {
        self.on_link.push(last, bytes);
    }

    /// An edge that serves may queue a heartbeat's worth on its link, and any other a quarter of
    /// that. So where the two kinds share a narrow link, the queue of the first shrinks the window
    /// of the second to its least.
    pub fn reported(&mut self, cx: &Context, report: &Report, round_trip: Duration) {
        while let Some((last, bytes)) = self.on_link.pop_through(report.arrived) {
            self.arrivals.add(cx.now, bytes as u64);
            self.at_edge.push(last, bytes);
        }
        if report.has_gap {
            self.on_link = Messages::default();
        }
        while self.at_edge.pop_through(report.released).is_some() {}
        let divisor = if report.serving { 1 } else { 4 };
        let span = 2 * round_trip + cx.tuning.heartbeat / divisor;
        let least = cx.tuning.entry_bytes_max / divisor as usize;
        self.window = least + self.arrivals.within(cx.now, span) as usize;
    }

    /// One message may always be on the link.
    pub fn has_room(&self, cx: &Context) -> bool {
        self.on_link.bytes <= self.window
            && self.on_link.bytes + self.at_edge.bytes < cx.tuning.window_bytes
    }
}
