//! How a node sends to a client whose packets meet a queue.
//!
//! Repeats, copies and the WebSocket all answer a late packet with more packets. In a queue that many
//! clients share, that makes every packet later. So a node sends fewer, and waits as long as the queue takes.

use super::Path;
use crate::datagram::policy::millis;
use std::time::Duration;
use worldkeep_schema::Moment;

/// With no more than this under way, TCP would send no less, and would take two packets for each.
const THIN_BYTES_MAX: u64 = 8 << 10;
/// What spacing adds to the time for which datagrams may show no progress.
const SPACED_PATIENCE: Duration = millis(1200);
/// In a longer queue, a repair may come too late to keep the client from giving its node up.
const LONG_QUEUE: Duration = millis(150);
/// A thicker stream may be what fills its link, so it gets no copies.
const THIN_BYTES_PER_MS: u64 = 2;
/// A thinner one gets so many for the time by which a frame was held longer than is usual.
const COPY_BYTES_PER_MS: u64 = 6;
const USUAL_GAP_MS: u64 = 25;
/// With a longer queue, a client would give its own datagrams up again at once.
const JAM: Duration = millis(300);
/// TCP's estimate includes the time for which a client keeps its acknowledgements.
const TCP_ACK_WAIT_MAX: Duration = millis(200);
const TCP_SAMPLE_PERIOD: Duration = millis(400);

impl<A: Copy + Eq> Path<A> {
    /// On a node: how long after the last frame the next should leave, unless the client waits for it.
    #[inline]
    pub fn frame_gap(&self, now: Moment) -> Duration {
        self.spacing.gap(now)
    }

    /// The node stood still for so long, while the datagram that it passes in next may have waited.
    pub fn note_stall(&mut self, length: Duration) {
        self.spacing.note_stall(length);
    }

    /// After datagrams were given up, a node learns of the queue from TCP, by how much its estimate of the
    /// round trip is longer than the least.
    #[inline]
    pub fn sample_websocket(&mut self, now: Moment, queue: impl FnOnce() -> Option<Duration>) {
        let last = self.spacing.heard_at;
        if self.has_given_datagrams_up() && now.since(last) >= TCP_SAMPLE_PERIOD {
            let queue = queue().unwrap_or_default();
            (self.spacing).hear_queue(now, last, queue.saturating_sub(TCP_ACK_WAIT_MAX));
        }
    }

    /// The smoothed round trip takes several samples to follow a queue.
    #[inline]
    pub(super) fn queued_round_trip(&self) -> Duration {
        self.quality.round_trip().max(self.spacing.queue())
    }

    /// A thin, spaced stream that still arrives is not left to the WebSocket for being late. Returns from
    /// when the usual patience counts.
    #[inline]
    pub(super) fn passing_until(&self) -> Moment {
        let in_flight = self.outgoing.end() - self.outgoing.acknowledged();
        if !self.spacing.is_spaced() || in_flight > THIN_BYTES_MAX {
            return Moment(0);
        }
        self.sending.passed_at + SPACED_PATIENCE + 2 * self.spacing.queue()
    }

    /// The client says that it hears no datagrams. Its frames may be far apart, so it also gets a sign
    /// of life by WebSocket, which lasts it until that takes over.
    pub(super) fn end_spaced_patience(&mut self) {
        self.sending.passed_at = Moment(0);
        self.check.owes_sign |= self.spacing.is_spaced() && self.route.is_some();
    }

    /// How many bytes of earlier pieces may ride with a spaced one of this length. A loss would
    /// make its client report the gap again and again, for as long as the repair queues.
    pub(super) fn room_for_copies(&self, now: Moment, length: u64) -> u64 {
        if !self.spacing.is_lossy() && self.spacing.queue() <= LONG_QUEUE {
            return 0;
        }
        let ms_since = |at: Option<Moment>| now.since(at.unwrap_or(now)).as_millis() as u64;
        let earlier = self.outgoing.end() - self.outgoing.acknowledged() - length;
        let is_thin = earlier <= THIN_BYTES_PER_MS * ms_since(self.outgoing.oldest_flight());
        let held_ms = ms_since(self.outgoing.newest_flight()).saturating_sub(USUAL_GAP_MS);
        u64::from(is_thin) * COPY_BYTES_PER_MS * held_ms
    }

    /// Whether a probe from the address in use is better left unanswered.
    pub(super) fn is_jammed(&self) -> bool {
        self.spacing.queue() > JAM
    }
}
