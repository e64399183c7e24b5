//! How far the writer may be ahead of what the nodes have applied.
//!
//! Whichever is narrowest of disks, feed, views and sockets, a queue before it only makes every
//! call late. So the writer keeps about as much on the way as that carries in the time that it
//! takes, and a little more. The queue then stands before the writer, which can choose.
//!
//! The way has two stages, which are timed apart: the [disks], and from there to the [nodes]. Each
//! knows what it takes when it is empty, and whether it has a queue. See journal/writers-window.md.

mod disks;
mod nodes;
mod rate;

use disks::Disks;
use nodes::Nodes;
use rate::Rate;
use std::time::Duration;
use worldkeep_schema::Moment;

/// How much queue is allowed, beyond a few times what the way takes when it is empty.
const QUEUE_TIME: Duration = Duration::from_millis(50);
/// A record that takes this much longer than on an empty way is late.
const LATE: Duration = Duration::from_millis(20);
/// The highest rate and the longest sync fade over this time and a few trips. Syncs that swing, or
/// nodes that stand still now and then, would otherwise find the window too small each time.
const MEMORY: Duration = Duration::from_secs(2);
const BYTES_MIN: u64 = 16 << 10;
/// So little is no queue to speak of.
const ALONE_BYTES: u64 = 4 << 10;
/// While records are on time, the window may be raised by a trip's bytes, and by this much at least.
const BURST_BYTES: u64 = 64 << 10;
/// Room for a backlog of some 100,000 timers, which the nodes apply in a second or so.
const WIDENED_BYTES: u64 = 4 << 20;
/// A crowded writer fills half of the window at most in this time. If it filled all at once, one sync
/// would take all, and the disk would then rest until the writer had heard of it.
const HALF_TIME: Duration = Duration::from_millis(10);

/// Positions are counts of the bytes that the writer has written in its term.
#[derive(Default)]
pub(crate) struct WriteWindow {
    /// The index that the nodes have applied. There is no limit until a driver reports one.
    applied_index: Option<u64>,
    written: u64,
    durable: u64,
    applied: u64,
    disks: Disks,
    nodes: Nodes,
    rate: Rate,
    /// When the current [`HALF_TIME`] ends, and the position at its start.
    half: (Moment, u64),
    waits_for_disks: bool,
    /// Adds [`WIDENED_BYTES`] for the nodes, and leaves what is not durable without a bound.
    pub(crate) is_widened: bool,
}

/// Records that left a stage together.
#[derive(Clone, Copy, Debug, Default)]
struct Step {
    bytes: u64,
    /// From when the stage could work on them until they left.
    time: Duration,
}

/// The share of a remembered figure that is left after this time.
fn share_kept(passed: Duration, delay: Duration) -> f64 {
    1.0 / (1.0 + passed.div_duration_f64(MEMORY + 4 * delay))
}

impl WriteWindow {
    pub(crate) fn wrote(&mut self, now: Moment, bytes: usize) {
        if now >= self.half.0 {
            self.half = (now + HALF_TIME, self.written);
        }
        self.written += bytes as u64;
        if self.applied_index.is_some() {
            self.disks.wrote(now, self.written);
        }
    }

    pub(crate) fn made_durable(&mut self, bytes: usize) {
        self.durable += bytes as u64;
    }

    /// All that is durable lies up to this index of the log.
    pub(crate) fn durable_at(&mut self, now: Moment, index: u64) {
        (self.nodes).fed(
            now,
            index,
            self.disks.last_slice(self.durable),
            self.durable,
        );
        self.disks.synced(now, self.durable, &mut self.rate);
        self.move_on(now);
    }

    pub(crate) fn applied_at(&mut self, now: Moment, index: u64, round_trip: Duration) {
        (self.applied_index, self.nodes.round_trip) = (Some(index), round_trip);
        self.move_on(now);
    }

    fn move_on(&mut self, now: Moment) {
        let Some(index) = self.applied_index else {
            return;
        };
        let sync_time = self.disks.sync_time();
        if let Some(applied) = self.nodes.applied(now, index, sync_time, &self.rate) {
            self.rate.add(now, applied - self.applied, self.delay());
            self.applied = applied;
        }
    }

    fn has_bytes_on_the_way(&self) -> bool {
        self.applied_index.is_some() && self.written > self.applied
    }

    fn delay(&self) -> Duration {
        self.disks.sync_time() + self.nodes.delay()
    }

    /// Without one, a full window only has yet to grow, or waits out a standstill. Neither is load.
    pub(crate) fn has_queue(&self) -> bool {
        self.disks.has_queue() || self.nodes.has_queue()
    }

    /// Whether the disks had more of what was on the way than the nodes, since this was last asked.
    pub(crate) fn has_waited_for_disks(&mut self) -> bool {
        let is_so = self.written - self.durable >= self.durable - self.applied;
        std::mem::replace(&mut self.waits_for_disks, is_so)
    }

    /// A slice is to end once it has written this much. One of cheap calls could otherwise write many windows.
    pub(crate) fn slice_bytes_max(&self, is_crowded: bool) -> u64 {
        match self.applied_index {
            None => u64::MAX,
            Some(_) if self.disks.is_next_a_probe() => 1,
            Some(_) => {
                let (size, burst) = self.size_and_burst(is_crowded);
                ((size + burst).saturating_sub(self.written - self.applied)).max(ALONE_BYTES)
            }
        }
    }

    /// A crowded writer gets no burst, since it would use every one.
    fn size_and_burst(&self, is_crowded: bool) -> (u64, u64) {
        let is_late = self.disks.is_late() || self.nodes.has_queue();
        // A further trip lets the rate grow.
        let trips = if is_late { 2 } else { 3 };
        let time = QUEUE_TIME + trips * self.delay() + 2 * self.disks.sync_time();
        // A window that a queue has closed lets the way run empty, so that its delay is measured anew.
        let least = match self.has_queue() {
            true => ALONE_BYTES,
            false => BYTES_MIN,
        };
        let size = self.rate.bytes_in(time).max(least) + u64::from(self.is_widened) * WIDENED_BYTES;
        let burst = match is_crowded || is_late {
            true => 0,
            false => (self.rate.bytes_in(QUEUE_TIME + self.delay())).max(BURST_BYTES),
        };
        (size, burst)
    }

    pub(crate) fn is_full(&mut self, now: Moment, is_crowded: bool) -> bool {
        // A slow sync takes any amount, and each further one would make more timers overdue.
        let is_wide_open = self.is_widened && self.durable - self.applied <= WIDENED_BYTES;
        if !self.has_bytes_on_the_way() || is_wide_open {
            return false;
        }
        if self.disks.holds_writer() || self.nodes.holds_writer() {
            return true;
        }
        let (size, burst) = self.size_and_burst(is_crowded);
        let is_full = self.written - self.applied > size + burst;
        if is_full {
            self.disks.probe_if_late(now);
        }
        is_full || (is_crowded && now < self.half.0 && self.written - self.half.1 > size / 2)
    }

    /// When a full window may have room again, though nothing more is applied.
    pub(crate) fn next_wake(&self, now: Moment) -> Option<Moment> {
        Some(self.half.0).filter(|&end| now < end && self.has_bytes_on_the_way())
    }
}
