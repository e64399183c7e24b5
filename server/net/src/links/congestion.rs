//! Chooses TCP's congestion control for a bulk lane, by the link's length and its losses.
//!
//! Only BBR can carry a feed over a long link that loses anything. But it spreads a burst out at the
//! link's usual rate, and on a short link that delays a game's tick by more than the link itself.
//! It also sizes its window by the least round trip, so it throttles a short link whose ends are busy.

use std::time::{Duration, Instant};

use crate::wire::TcpFigures;

const LONG_MIN: Duration = Duration::from_millis(10);
const CHECK_PERIOD: Duration = Duration::from_secs(1);
/// BBR all but stops for 200 ms once its measure of the link is 10 s old. Started afresh, it never is.
const BBR_RESTART_PERIOD: Duration = Duration::from_secs(5);

pub(super) struct Congestion {
    next_choice: Instant,
    /// As of the last choice.
    lost_packets: u32,
    is_bbr: bool,
}

impl Congestion {
    pub fn new(now: Instant) -> Self {
        Self {
            next_choice: now,
            lost_packets: 0,
            is_bbr: false,
        }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.next_choice
    }

    /// The algorithms to set, in this order. Every process may use Reno.
    pub fn choose(&mut self, now: Instant, tcp: TcpFigures) -> &'static [&'static str] {
        let lost = tcp.repeated_packets.wrapping_sub(tcp.needless_repeats);
        let newly_lost = lost.wrapping_sub(std::mem::replace(&mut self.lost_packets, lost));
        let (has_lost, is_slow) = (newly_lost.cast_signed() > 0, tcp.round_trip >= LONG_MIN);
        self.is_bbr = tcp.least_round_trip >= LONG_MIN
            || match self.is_bbr {
                true => has_lost || is_slow,
                false => has_lost && (is_slow || tcp.waiting_bytes > 0),
            };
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
        let after_a_loss = |least_millis| TcpFigures {
            repeated_packets: 1,
            ..link(12, least_millis)
        };
        assert_eq!(congestion.choose(now, after_a_loss(1)), ["bbr"]);
        assert_eq!(congestion.choose(now, after_a_loss(1)), ["bbr"]);
        assert_eq!(congestion.choose(now, after_a_loss(11)), ["reno", "bbr"]);
    }

    #[test]
    fn a_short_link_with_busy_ends_is_not_taken_for_a_long_or_lossy_one() {
        let now = Instant::now();
        let mut congestion = Congestion::new(now);
        for repeats in 0..3 {
            let tcp = TcpFigures {
                repeated_packets: repeats,
                needless_repeats: repeats,
                waiting_bytes: 9_000,
                ..link(20, 2)
            };
            assert_eq!(congestion.choose(now, tcp), ["reno"]);
        }
        assert_eq!(Congestion::new(now).choose(now, link(20, 19))[1], "bbr");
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
