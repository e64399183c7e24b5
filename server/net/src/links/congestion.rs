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
pub(super) fn choose(now: Instant, round_trip: Duration) -> (&'static [&'static str], Instant) {
    match round_trip < LONG_MIN {
        true => (&["reno"], now + CHECK_PERIOD),
        false => (&["reno", "bbr"], now + BBR_RESTART_PERIOD),
    }
}
