//! Chooses TCP's congestion control for a bulk lane, by the link's length and its losses.
//!
//! Only BBR can carry a feed over a long link that loses anything. But it spreads a burst out at the
//! link's usual rate, and on a short link that delays a game's tick by more than the link itself.

use std::time::{Duration, Instant};

use crate::wire::TcpFigures;

const LONG_MIN: Duration = Duration::from_millis(10);
const CHECK_PERIOD: Duration = Duration::from_secs(1);
/// BBR all but stops for 200 ms once its measure of the link is 10 s old. Started afresh, it never is.
const BBR_RESTART_PERIOD: Duration = Duration::from_secs(5);

pub(super) struct Congestion {
    next_choice: Instant,
    /// As of the last choice.
    repeated_packets: u32,
    is_bbr: bool,
}

impl Congestion {
    pub fn new(now: Instant) -> Self {
        Self {
            next_choice: now,
            repeated_packets: 0,
            is_bbr: false,
        }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.next_choice
    }

    /// The algorithms to set, in this order. Every process may use Reno.
    pub fn choose(&mut self, now: Instant, tcp: TcpFigures) -> &'static [&'static str] {
        let has_lost = tcp.repeated_packets != self.repeated_packets;
        self.repeated_packets = tcp.repeated_packets;
        self.is_bbr =
            tcp.round_trip >= LONG_MIN || has_lost && (self.is_bbr || tcp.waiting_bytes > 0);
        self.next_choice = now + CHECK_PERIOD;
        if !self.is_bbr {
            return &["reno"];
        }
        // A fresh BBR sizes its window by the least round trip, even if the link has grown longer since.
        if tcp.round_trip > 2 * tcp.least_round_trip {
            return &["bbr"];
        }
        self.next_choice = now + BBR_RESTART_PERIOD;
        &["reno", "bbr"]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn link(round_trip_millis: u64, least_millis: u64) -> TcpFigures {
        TcpFigures {
            round_trip: Duration::from_millis(round_trip_millis),
            least_round_trip: Duration::from_millis(least_millis),
            ..TcpFigures::default()
        }
    }

    #[test]
    fn bbr_is_left_to_measure_a_link_that_has_grown_longer() {
        let now = Instant::now();
        let mut congestion = Congestion::new(now);
        assert_eq!(congestion.choose(now, link(12, 1)), ["bbr"]);
        assert_eq!(congestion.choose(now, link(12, 11)), ["reno", "bbr"]);
    }

    #[test]
    fn a_short_link_has_bbr_from_when_losses_hold_bytes_up_until_they_end() {
        let now = Instant::now();
        let mut congestion = Congestion::new(now);
        for (repeated_packets, waiting_bytes, expected) in [
            (0, 9_000, "reno"),
            (1, 0, "reno"),
            (2, 9_000, "bbr"),
            (3, 0, "bbr"),
            (3, 9_000, "reno"),
        ] {
            let tcp = TcpFigures {
                repeated_packets,
                waiting_bytes,
                ..link(6, 6)
            };
            assert_eq!(congestion.choose(now, tcp).last(), Some(&expected));
        }
    }
}
