//! Tells a Hello that was held up on its way from one whose client still waits for the answer.
//!
//! A client has one connection at a time. So if it has logged in since this connection was accepted,
//! it has given this one up. A login on another stream may be another device's, whose session this
//! Hello must not end. So it is refused too if it would start one, and a client that still waits
//! connects again.

use crate::messages::Greeting;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Identity, Moment, StreamId, Timestamp};
use worldkeep_state::{Session, World};

/// A Hello that comes sooner was not held up on its way, so that a player's clients can log in side by side.
pub(super) const PROMPT: Duration = Duration::from_millis(250);
/// A client may have given up a Hello that its node has had for so long, as in a pause.
const HELD_UP: Duration = Duration::from_secs(1);
/// The world's clock may be off by so much between a login and now.
const CLOCK_SLACK: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum LoginKey {
    OfStream(StreamId),
    /// With presence, on any stream.
    OfPlayer(Identity),
}

/// When this node applied the world's latest logins.
pub(super) struct RecentLogins {
    kept_for: Duration,
    /// With the world's time for those that it applied while it was catching up, which may be far older.
    latest: BTreeMap<LoginKey, (Moment, Option<Timestamp>)>,
    in_order: VecDeque<(Moment, LoginKey)>,
    /// Records are applied without a clock, so these wait for the next poll.
    undated: Vec<(LoginKey, Option<Timestamp>)>,
}

impl RecentLogins {
    pub fn new(greeting_max: Duration) -> Self {
        RecentLogins {
            // A connection is closed at the first sweep after its time is up.
            kept_for: 2 * greeting_max,
            latest: BTreeMap::new(),
            in_order: VecDeque::new(),
            undated: Vec::new(),
        }
    }

    pub fn note(&mut self, session: &Session, logged_at: Option<Timestamp>) {
        let of_stream = (session.epoch > 1).then_some(LoginKey::OfStream(session.stream));
        let of_player = session
            .presence
            .then_some(LoginKey::OfPlayer(session.owner));
        let logins = of_stream.into_iter().chain(of_player);
        self.undated.extend(logins.map(|it| (it, logged_at)));
    }

    pub fn poll(&mut self, now: Moment) {
        while let Some(&(at, login)) = self.in_order.front()
            && now.since(at) > self.kept_for
        {
            self.in_order.pop_front();
            if self.latest.get(&login).is_some_and(|it| it.0 == at) {
                self.latest.remove(&login);
            }
        }
        for (login, logged_at) in self.undated.drain(..) {
            self.latest.insert(login, (now, logged_at));
            self.in_order.push_back((now, login));
        }
    }

    pub fn judge(
        &self,
        now: Moment,
        greeting: &Greeting,
        world: &World,
    ) -> Result<(), CloseReason> {
        let is_late = greeting.came_after >= PROMPT || now.since(greeting.accepted_at) >= HELD_UP;
        let came_first = |login| {
            let undated = self.undated.iter().filter(|it| it.0 == login);
            let mut all =
                (self.latest.get(&login).copied().into_iter()).chain(undated.map(|it| (now, it.1)));
            let age_max = now.since(greeting.accepted_at) + CLOCK_SLACK;
            is_late
                && all.any(|(applied_at, logged_at)| {
                    applied_at >= greeting.accepted_at
                        && logged_at.is_none_or(|it| world.time().since(it) <= age_max)
                })
        };
        let hello = &greeting.hello;
        let on_stream =
            (hello.resume.as_ref()).is_some_and(|it| came_first(LoginKey::OfStream(it.stream)));
        let of_player = hello.presence
            && !greeting.resumes_session(world)
            && came_first(LoginKey::OfPlayer(greeting.principal.identity));
        match on_stream || of_player {
            true => Err(CloseReason::Unavailable(
                "the Hello was held up, and a later login came first".into(),
            )),
            false => Ok(()),
        }
    }
}
