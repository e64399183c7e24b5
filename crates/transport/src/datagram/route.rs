//! Whether datagrams pass, and to which address. A client probes, and a node challenges.
//!
//! A node sends an address nothing but one challenge for each genuine packet from there, and no
//! larger one, until the client has echoed a challenge from that address.

use crate::datagram::policy::millis;
use crate::datagram::seal::unguessable;
use std::time::Duration;
use worldkeep_schema::Moment;

/// A node sends something more often than this, so the silence means trouble.
const SILENCE_MAX: Duration = millis(600);
const PROBE_GAP_FIRST: Duration = millis(100);
const PROBE_GAP_MAX: Duration = Duration::from_secs(10);
const CHALLENGE_GAP_MIN: Duration = millis(250);
/// After each failure a node leaves datagrams alone for twice as long, until they have lasted.
const REST_FIRST: Duration = millis(250);
const REST_MAX: Duration = Duration::from_secs(60);
const LASTED: Duration = Duration::from_secs(30);

/// The client's side.
pub(crate) struct Prober {
    due: Moment,
    gap: Duration,
    /// When the probe left, if just one has since the last answer. Only then can it be timed.
    only_probe: Option<Moment>,
    pub heard_at: Option<Moment>,
    /// The challenge to echo.
    pub response: Option<[u8; 8]>,
}

impl Prober {
    pub fn new(now: Moment) -> Self {
        Prober {
            due: now,
            gap: PROBE_GAP_FIRST,
            only_probe: None,
            heard_at: None,
            response: None,
        }
    }

    pub fn due(&self) -> Moment {
        self.due
    }

    /// Returns whether it is the first since the last answer.
    pub fn probed(&mut self, now: Moment) -> bool {
        self.only_probe = (self.gap == PROBE_GAP_FIRST).then_some(now);
        self.due = now + self.gap;
        self.gap = (2 * self.gap).min(PROBE_GAP_MAX);
        self.only_probe.is_some()
    }

    /// Returns the round trip, if it can be told.
    pub fn challenged(&mut self, now: Moment, challenge: [u8; 8]) -> Option<Duration> {
        self.response = Some(challenge);
        self.only_probe.take().map(|sent| now.since(sent))
    }

    /// `is_open` is false while the client's own datagrams are known to fail.
    #[inline]
    pub fn heard(&mut self, now: Moment, is_open: bool) {
        self.heard_at = Some(now);
        if is_open {
            (self.due, self.gap) = (now + SILENCE_MAX, PROBE_GAP_FIRST);
        }
    }

    pub fn failed(&mut self, now: Moment) {
        self.due = self.due.min(now);
    }
}

/// The node's side.
pub(crate) struct Challenger<A> {
    secret: [u8; 32],
    challenges_made: u64,
    /// The latest challenge, until it is answered.
    open: Option<Challenge<A>>,
    /// The address that is owed a challenge, and how large that may be.
    owed: Option<(A, usize)>,
    /// When the keys were sent, until the first packet has come.
    keys_sent_at: Option<Moment>,
    /// The address that was proved last, even if it has failed since.
    pub proved: Option<A>,
    rests_until: Moment,
    rest: Duration,
}

struct Challenge<A> {
    address: A,
    value: [u8; 8],
    sent_at: Moment,
}

impl<A: Copy + Eq> Challenger<A> {
    pub fn new(now: Moment, secret: [u8; 32]) -> Self {
        Challenger {
            secret,
            challenges_made: 0,
            open: None,
            owed: None,
            keys_sent_at: Some(now),
            proved: None,
            rests_until: Moment(0),
            rest: REST_FIRST,
        }
    }

    /// The first packet answers the keys, so it shows a round trip from before any queue of ours.
    pub fn first_round_trip(&mut self, now: Moment) -> Option<Duration> {
        self.keys_sent_at.take().map(|sent| now.since(sent))
    }

    /// A genuine packet of this size has come from an address that is not proved, or is a probe.
    pub fn consider(&mut self, now: Moment, from: A, bytes: usize, round_trip: Duration) {
        let patience = CHALLENGE_GAP_MIN.max(2 * round_trip);
        let is_awaited =
            |open: &Challenge<A>| open.address == from && now.since(open.sent_at) < patience;
        // What failed was the old address.
        let may_try = now >= self.rests_until || self.proved.is_some_and(|proved| proved != from);
        if may_try && !self.open.as_ref().is_some_and(is_awaited) {
            self.owed = Some((from, bytes));
        }
    }

    pub fn is_owing(&self) -> bool {
        self.owed.is_some()
    }

    /// The challenge to send, its address, and the size of the packet that asked for it.
    pub fn take_owed(&mut self, now: Moment) -> Option<([u8; 8], A, usize)> {
        let (address, bytes) = self.owed.take()?;
        let value = self.draw();
        self.open = Some(Challenge {
            address,
            value,
            sent_at: now,
        });
        Some((value, address, bytes))
    }

    pub fn draw(&mut self) -> [u8; 8] {
        self.challenges_made += 1;
        unguessable(&self.secret, self.challenges_made)
    }

    /// The round trip, if this proves the address.
    pub fn check(&mut self, now: Moment, from: A, response: [u8; 8]) -> Option<Duration> {
        let answered = self
            .open
            .take_if(|open| open.address == from && open.value == response)?;
        Some(now.since(answered.sent_at))
    }

    pub fn failed(&mut self, now: Moment) {
        if now.since(self.rests_until) > LASTED {
            self.rest = REST_FIRST;
        }
        (self.rests_until, self.open, self.owed) = (now + self.rest, None, None);
        self.rest = (2 * self.rest).min(REST_MAX);
    }
}
