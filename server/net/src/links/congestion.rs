//! Chooses TCP's congestion control for a bulk lane, by the link's length.
//!
//! Only BBR can carry a feed over a long link that loses anything. But it spreads a burst out at the
//! link's usual rate, and on a short link that delays a game's tick by more than the link itself.

use std::time::{Duration, Instant};

const LONG_MIN: Duration = Duration::from_millis(10);
const CHECK_PERIOD: Duration = Duration::from_secs(1);
/// BBR all but stops for 200 ms once its measure of the link is 10 s old. Started afresh, it never is.
const BBR_RESTART_PERIOD: Duration = Duration::from_secs(5);

/// The algorithms to set, in this order, and when to choose again. Every process may use Reno.
pub(super) fn choose(
    now: Instant,
    round_trip: Duration,
    least_round_trip: Duration,
) -> (&'static [&'static str], Instant) {
    match round_trip < LONG_MIN {
        true => (&["reno"], now + CHECK_PERIOD),
        // A fresh BBR sizes its window by the least round trip, even if the link has since grown longer.
        false if round_trip > 2 * least_round_trip => (&["bbr"], now + CHECK_PERIOD),
        false => (&["reno", "bbr"], now + BBR_RESTART_PERIOD),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bbr_is_left_to_measure_a_link_that_has_grown_longer() {
        let ms = Duration::from_millis;
        let names = |least| choose(Instant::now(), ms(30), ms(least)).0;
        assert_eq!(names(1), ["bbr"]);
        assert_eq!(names(25), ["reno", "bbr"]);
    }
}
