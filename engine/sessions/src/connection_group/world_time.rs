//! The world's time, as a node tells it to its clients.
//!
//! The writer judges a call's expiry by that time, so one machine's wrong clock must not move it.
//!
//! A client counts on from a time that it was told, at its own steady pace. After two clocks were set
//! back the world runs slower than that, so the node takes the difference off each expiry. A call
//! says which time that was. For clients of 0.3.0 and earlier, the node assumes the last.

use super::ConnectionGroup;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::{Clock, Moment, Timestamp};

/// The agreed time takes shorter steps back while this machine's steady clock is fast.
const SET_BACK_MIN: Duration = Duration::from_millis(250);
/// What the world can lose before a node has read the voters' clocks again.
const UNNOTICED_LOSS_MAX: Duration = Duration::from_millis(70);
/// A slowdown that is forgotten counts as part of the next one, which makes no call late.
const PAST_SLOWDOWNS_MAX: usize = 8;

#[derive(Default)]
pub(super) struct WorldTime {
    agreed: Option<Clock>,
    spread: Duration,
    logged: Timestamp,
    /// The latest time in the log and when that arrived, or the time just before clocks were set back.
    reached: Clock,
    slowdown: Slowdown,
    /// Where the earlier ones ended.
    past_slowdowns: VecDeque<Loss>,
    /// The node may have missed a slowdown before this.
    first_welcome: Option<Timestamp>,
    /// The world's own note of its last slowdown.
    pub slow_until: Timestamp,
}

/// At `since` the world was `lead` ahead of the voters' clocks, which it loses from then on.
#[derive(Default)]
struct Slowdown {
    since: Clock,
    lead: Duration,
    lost_before: Duration,
}

impl Slowdown {
    /// All that the world has lost by then, while this node ran.
    fn lost(&self, at: Moment) -> Duration {
        self.lost_before + self.lead.min(at.since(self.since.now) / Clock::WORLD_SLEW)
    }

    /// How far it has come, or where it ended.
    fn reached(&self, now: Moment) -> Loss {
        let lost = self.lost(now);
        let at = self.since.wall + (lost - self.lost_before) * (Clock::WORLD_SLEW - 1);
        Loss { at, lost }
    }
}

/// All that the world had lost when its own time was `at`.
#[derive(Clone, Copy)]
struct Loss {
    at: Timestamp,
    lost: Duration,
}

/// The most that the world can lose between two of its own times.
fn most_lost(from: Timestamp, to: Timestamp) -> Duration {
    to.since(from) / (Clock::WORLD_SLEW - 1)
}

#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub clock: Clock,
    lost: Duration,
}

/// The last two readings that one client was sent.
pub(super) struct ToldTimes([Reading; 2]);

impl ToldTimes {
    pub fn new(first: Reading) -> Self {
        ToldTimes([first; 2])
    }

    pub fn push(&mut self, reading: Reading) {
        self.0 = [self.0[1], reading];
    }

    /// The last one that can have reached the client.
    pub fn known(&self, written_at: Moment) -> Reading {
        self.0[usize::from(self.0[1].clock.now <= written_at)]
    }
}

impl WorldTime {
    #[inline]
    pub fn note_logged(&mut self, logged: Clock) {
        if logged.wall != self.logged {
            (self.logged, self.reached) = (logged.wall, logged);
            self.measure_lead(logged.now);
        }
    }

    fn measure_lead(&mut self, now: Moment) {
        let Some(agreed) = self.agreed else {
            return;
        };
        let now = now.max(agreed.now).max(self.reached.now);
        let lead = self.slowed(now).since(agreed.at(now).wall + self.spread);
        if lead.max(self.slowdown.lead) > Clock::WORLD_LEAD_MIN {
            let last = &self.slowdown;
            if now.since(last.since.now) / Clock::WORLD_SLEW >= last.lead {
                self.past_slowdowns.push_front(last.reached(now));
                self.past_slowdowns.truncate(PAST_SLOWDOWNS_MAX);
            }
            let wall = self.slowed(now).max(agreed.at(now).wall);
            self.slowdown = Slowdown {
                since: Clock { now, wall },
                lead,
                lost_before: self.slowdown.lost(now),
            };
        }
    }

    /// After two clocks were set back, the world stays ahead of them for a while, and runs slow.
    fn slowed(&self, now: Moment) -> Timestamp {
        let passed = now.since(self.reached.now);
        self.reached.wall + (passed - passed / Clock::WORLD_SLEW)
    }

    /// This machine's clock counts only if no voter's has been read.
    pub fn read(&self, own: Clock) -> Reading {
        let now = own.now;
        let wall = (self.agreed).map_or(own.wall, |it| self.slowed(now).max(it.at(now).wall));
        Reading {
            clock: Clock { now, wall },
            lost: self.slowdown.lost(now),
        }
    }

    #[inline]
    pub fn has_run_slow(&self) -> bool {
        self.slowdown.since.now != Moment::default() || self.slow_until != Timestamp::default()
    }

    /// As [`WorldTime::correct`], by the time that the call names. Any node may have told it.
    pub fn correct_counted(
        &self,
        own: Clock,
        told: &ToldTimes,
        counted_ms: u64,
        expires: Timestamp,
    ) -> Timestamp {
        let read_at = expires - Duration::from_millis(counted_ms);
        let named = read_at..read_at + Duration::from_millis(1);
        if let Some(&told) = told.0.iter().find(|it| named.contains(&it.clock.wall)) {
            return self.correct(own, told, expires);
        }
        // This node's steady clock was not read then, so each doubt goes towards an earlier expiry.
        let mut clock = self.read(own).clock;
        clock.wall = clock.wall + most_lost(read_at, clock.wall);
        let losses = (self.past_slowdowns.iter().copied()).chain([self.slowdown.reached(own.now)]);
        let lost = losses
            .map(|it| it.lost.saturating_sub(most_lost(read_at, it.at)))
            .fold(Duration::ZERO, Duration::max);
        let unseen_until = self.first_welcome.unwrap_or(read_at).min(self.slow_until);
        let missed = most_lost(read_at, unseen_until);
        self.correct(own, Reading { clock, lost }, expires - missed)
    }

    pub fn note_welcome(&mut self, told: Reading) {
        self.first_welcome.get_or_insert(told.clock.wall);
    }

    /// The world's time when a client that counts on from `told` reaches `expires`.
    pub fn correct(&self, own: Clock, told: Reading, expires: Timestamp) -> Timestamp {
        if self.slowdown.lost_before + self.slowdown.lead == told.lost {
            return expires;
        }
        let Reading { clock, lost } = self.read(own);
        // This machine's steady clock may be fast, so it counts only as far as the lead bears it out.
        let behind = told.clock.at(clock.now).wall.since(clock.wall);
        let expires = expires - behind.min(lost.saturating_sub(told.lost) + UNNOTICED_LOSS_MAX);
        let deadline = clock.now + expires.since(clock.wall);
        expires - (self.slowdown.lost(deadline) - lost)
    }
}

impl ConnectionGroup {
    /// The time on which the voters' clocks agree. If only two can be read, it may be up to `spread` later.
    pub fn set_agreed_time(&mut self, time: Clock, spread: Duration) {
        let world_time = &mut self.world_time;
        // The log of a quiet world does not show how far its time had come.
        if let Some(before) = world_time.agreed.map(|it| it.at(time.now))
            && before.wall.since(time.wall + spread) > SET_BACK_MIN
        {
            world_time.reached = world_time.read(time).clock;
        }
        (world_time.agreed, world_time.spread) = (Some(time), spread);
        world_time.measure_lead(time.now);
    }
}
