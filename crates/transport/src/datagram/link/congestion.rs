//! How much datagrams may have on a link, and when they must leave it to TCP.

use std::time::Duration;

use worldkeep_schema::Moment;

use crate::datagram::policy::millis;

const WINDOW_BYTES_MIN: u64 = 128 << 10;
/// The window is this many times what arrived in a round trip.
const GAIN: u64 = 3;
const QUEUE_MIN: Duration = millis(20);
/// A queue stands once every piece has met it for this long and four round trips.
const STANDING_MIN: Duration = millis(100);
const LOSS_PACKETS: u64 = 256;
/// Of that many.
const LOST_PACKETS_MAX: i16 = 16;

/// Of a packet whose answer `took` so long. A receipt may wait for an eighth of a round trip.
pub(super) fn has_met_queue(took: Duration, round_trip: Duration) -> bool {
    took > round_trip * 9 / 8 + QUEUE_MIN
}

/// The pieces that a receipt is the first to show.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub bytes: u64,
    /// When the newest left.
    pub sent_at: Moment,
}

pub(super) struct Congestion {
    window_bytes: u64,
    /// When this round trip began, and what has arrived in it.
    round: (Moment, u64),
    late_since: Option<Moment>,
    /// The counts of packets sent and missing when loss was last judged.
    counts: Option<(u64, u16)>,
    is_congested: bool,
}

impl Congestion {
    pub fn new(now: Moment) -> Self {
        Self {
            window_bytes: WINDOW_BYTES_MIN,
            round: (now, 0),
            late_since: None,
            counts: None,
            is_congested: false,
        }
    }

    pub fn window_bytes(&self) -> u64 {
        self.window_bytes
    }

    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    pub fn acknowledged(
        &mut self,
        now: Moment,
        round_trip: Duration,
        arrival: Option<Arrival>,
        (sent, missing): (u64, u16),
    ) {
        let Some(arrival) = arrival else { return };
        if now.since(self.round.0) > round_trip {
            self.window_bytes = WINDOW_BYTES_MIN.max(self.window_bytes * 15 / 16);
            self.round = (now, 0);
        }
        self.round.1 += arrival.bytes;
        self.window_bytes = self.window_bytes.max(GAIN * self.round.1);

        let is_late = has_met_queue(now.since(arrival.sent_at), round_trip);
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        let late_for = now.since(self.late_since.unwrap_or(now));
        self.is_congested |= late_for > STANDING_MIN + 4 * round_trip;

        let (sent_before, missing_before) = *self.counts.get_or_insert((sent, missing));
        let lost = missing.wrapping_sub(missing_before) as i16;
        self.is_congested |= lost > LOST_PACKETS_MAX;
        if sent - sent_before >= LOSS_PACKETS {
            self.counts = Some((sent, missing));
        }
    }
}
