//! Follows the world's time, by timing each Hello, and a `Ping` now and then.
//!
//! A node read its clock after the question left, and before the answer came. So each exchange gives
//! two bounds that hold however long either took, and the clock keeps the narrowest of all.

use crate::expiry::ExpiryTime;
use std::time::Duration;
use worldkeep_protocol::{Features, Welcome};
use worldkeep_schema::{Moment, Timestamp};

/// How long after its deadline a call may run. On a quicker link, none is refused early.
const LATENESS_MAX: Duration = Duration::from_millis(100);
/// Wider bounds are worth another exchange at once, and expiring calls wait for it.
const VAGUE_WIDTH: Duration = Duration::from_millis(250);
/// If so many `Pong`s have not narrowed them, the link is just that long.
const PONGS_AWAITED_MAX: usize = 3;
/// Two clocks part by less than one part in this many.
const DRIFT: u32 = 5000;
/// An exchange that misses the bounds by more shows that a clock has jumped.
const JUMP_MIN: Duration = Duration::from_millis(20);
/// The world may have lost time while a Hello was held, if its Welcome is this far below the bounds.
const UNCONFIRMED_MIN: Duration = Duration::from_millis(50);
/// The first exchanges may be slow, while the game is loading, so a few follow each other soon.
/// More do for as long as the bounds are wide.
const EARLY_PONGS: usize = 4;
const EARLY_PERIOD: Duration = Duration::from_secs(1);
const PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct ServerClock {
    /// They outlast a connection, since all nodes tell the same time.
    bounds: Option<Bounds>,
    can_ping: bool,
    /// On this connection.
    pongs: usize,
    round_trip: Option<Duration>,
    /// When the Hello or the `Ping` that is on its way was sent.
    asked_at: Option<Moment>,
    slept_since_asking: Duration,
    signed_in: Moment,
    slept_since_sign_in: Duration,
    due: Moment,
    /// Whether a call has expired since the last `Pong`.
    has_seen_expiry: bool,
    /// Whether the bounds are from an earlier connection, and only a `Pong` can tell if they still hold.
    is_unconfirmed: bool,
    has_had_deadline: bool,
}

/// What the world's time was at `Moment(0)`.
#[derive(Clone, Copy)]
struct Bounds {
    earliest: Timestamp,
    latest: Timestamp,
    /// The world's time in the exchange that gave `earliest`. If the world has run slow since, the
    /// node needs it to correct an expiry.
    read_at: Timestamp,
    measured_at: Moment,
    pongs: usize,
}

impl Bounds {
    fn aged(mut self, now: Moment) -> Self {
        let drift = now.since(self.measured_at) / DRIFT;
        (self.earliest, self.latest) = (self.earliest - drift, self.latest + drift);
        self
    }

    fn width(self) -> Duration {
        self.latest.since(self.earliest)
    }
}

impl ServerClock {
    /// The best guess. A Hello waits for its login, so the Welcome's way was the short one.
    pub fn time(&self, now: Moment) -> Option<Timestamp> {
        let bounds = self.bounds?;
        let way_back = bounds.width() / 2 * u32::from(bounds.pongs > 0);
        Some(bounds.earliest + way_back + now.since(Moment(0)))
    }

    /// The most that the world's time can be at `deadline`.
    pub fn latest(&self, now: Moment, deadline: Moment) -> Option<ExpiryTime> {
        let bounds = self.bounds?.aged(now);
        let time = bounds.latest + deadline.since(Moment(0));
        Some(ExpiryTime::counted_from(bounds.read_at, time))
    }

    /// As near to that as [`LATENESS_MAX`] allows.
    pub fn expiry(&self, now: Moment, deadline: Moment) -> Option<ExpiryTime> {
        let bounds = self.bounds?.aged(now);
        let time = bounds.earliest + bounds.width().min(LATENESS_MAX) + deadline.since(Moment(0));
        Some(ExpiryTime::counted_from(bounds.read_at, time))
    }

    pub fn is_vague(&self) -> bool {
        let is_vague = |it: Bounds| it.width() > VAGUE_WIDTH && it.pongs < PONGS_AWAITED_MAX;
        self.can_ping && (self.is_unconfirmed || self.bounds.is_some_and(is_vague))
    }

    /// A call is about to get a deadline. The `Pong`s before the first may only have seemed slow,
    /// while the game was loading.
    pub fn expect_deadline(&mut self) {
        if !std::mem::replace(&mut self.has_had_deadline, true) {
            self.await_more_pongs();
        }
    }

    /// The time of day has gained on this machine's steady clock, which may have stood still.
    #[cfg(feature = "net")]
    pub fn may_have_slept(&mut self, time: Duration) {
        if let Some(bounds) = &mut self.bounds {
            bounds.latest = bounds.latest + time;
        }
        self.slept_since_asking += time;
        self.slept_since_sign_in += time;
        self.due = Moment(0);
        self.await_more_pongs();
    }

    /// A call was refused as expired, as all would be after the world's time has jumped.
    pub fn note_expiry(&mut self) {
        if let Some(bounds) = self.bounds {
            (self.due, self.has_seen_expiry) =
                (self.due.min(bounds.measured_at + EARLY_PERIOD), true);
        }
    }

    fn await_more_pongs(&mut self) {
        (self.bounds.iter_mut()).for_each(|it| it.pongs = it.pongs.min(1));
    }

    pub fn note_sign_in(&mut self, now: Moment) {
        (self.signed_in, self.slept_since_sign_in) = (now, Duration::ZERO);
    }

    pub fn sign_in_age(&self, now: Moment) -> Duration {
        now.since(self.signed_in) + self.slept_since_sign_in
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    pub fn greeted(&mut self, now: Moment) {
        (self.asked_at, self.slept_since_asking) = (Some(now), Duration::ZERO);
    }

    pub fn welcomed(&mut self, now: Moment, welcome: &Welcome) {
        self.narrow(now, welcome.time, 0);
        self.can_ping = welcome.features.has(Features::CLOCK);
        (self.pongs, self.round_trip) = (0, None);
    }

    /// Whether to send a `Ping` now. Only the first few are worth a packet of their own.
    pub fn asks(&mut self, now: Moment, has_company: bool) -> bool {
        let is_worth_it = has_company || self.has_seen_expiry;
        let is_due = self.pongs == 0 || self.is_vague() || is_worth_it && self.due <= now;
        let asks = is_due && self.can_ping && self.asked_at.is_none();
        if asks {
            (self.asked_at, self.slept_since_asking) = (Some(now), Duration::ZERO);
        }
        asks
    }

    pub fn answered(&mut self, now: Moment, time: Timestamp) {
        if let Some(round_trip) = self.narrow(now, time, 1) {
            (self.pongs, self.round_trip) = (self.pongs + 1, Some(round_trip));
            self.has_seen_expiry = false;
            let is_early =
                self.pongs < EARLY_PONGS || self.bounds.is_some_and(|it| it.width() > VAGUE_WIDTH);
            self.due = now + if is_early { EARLY_PERIOD } else { PERIOD };
        }
    }

    /// Returns the exchange's round trip. `now` must not be earlier than the answer's arrival.
    fn narrow(&mut self, now: Moment, time: Timestamp, pongs: usize) -> Option<Duration> {
        let round_trip = now.since(self.asked_at.take()?);
        let earliest = time - now.since(Moment(0));
        let latest = earliest + round_trip + self.slept_since_asking;
        let agrees =
            |old: &Bounds| old.earliest <= latest + JUMP_MIN && earliest <= old.latest + JUMP_MIN;
        let old = self.bounds.map(|it| it.aged(now)).filter(agrees);
        self.is_unconfirmed =
            pongs == 0 && old.is_some_and(|it| it.earliest > earliest + UNCONFIRMED_MIN);
        self.bounds = Some(Bounds {
            earliest: old.map_or(earliest, |it| it.earliest.clamp(earliest, latest)),
            latest: old.map_or(latest, |it| it.latest.clamp(earliest, latest)),
            read_at: (old.filter(|it| it.earliest > earliest)).map_or(time, |it| it.read_at),
            measured_at: now,
            pongs: old.map_or(0, |it| it.pongs) + pongs,
        });
        Some(round_trip)
    }
}

#[cfg(all(test, feature = "net"))]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn slow_polls_and_sleeps_are_measured_away_before_a_deadline_is_converted() {
        for (way_back, slept) in [(500 * MS, Duration::ZERO), (MS, 5000 * MS)] {
            let mut clock = ServerClock {
                can_ping: true,
                ..ServerClock::default()
            };
            let (mut now, time) = (Moment(0), |at: Moment| {
                Timestamp(1 << 50) + at.since(Moment(0))
            });
            for _ in 0..PONGS_AWAITED_MAX {
                clock.greeted(now);
                clock.answered(now + way_back, time(now));
                now = now + way_back;
            }
            match slept.is_zero() {
                true => clock.expect_deadline(),
                false => clock.may_have_slept(slept),
            }
            assert!(clock.is_vague() && clock.asks(now, false));
            clock.answered(now, time(now + slept));
            assert_eq!(clock.expiry(now, now).unwrap().time, time(now + slept));
        }
    }
}
