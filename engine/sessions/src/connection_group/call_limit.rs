//! How many of a connection's requests may be on their way, once the writer or the way to it had no
//! room for one.
//!
//! A refusal is a record that every node applies, so refusals alone could fill the feed. The limit
//! is 0 for a pause, and then grows as calls run. A client that is told of it refuses further calls
//! itself, before they get a number. Those of any other client wait here.

use std::time::Duration;
use worldkeep_schema::Moment;
use worldkeep_schema::limits::REQUESTS_IN_FLIGHT_MAX;

/// So many in a row get a connection paused, even if it keeps its usual rate. Those that come
/// together count as one.
const REFUSALS_MAX: u32 = 3;
const PAUSE_FIRST: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// A pause is as long as so many calls have lately taken to get their turns.
const PAUSE_CALLS: u32 = 3;
/// The limit grows by one for so many calls that run.
const RUNS_PER_STEP: u32 = 2;
/// It is lifted this long after a pause,
const CALM_AFTER: Duration = Duration::from_secs(3);
/// or after any connection's last refusal. Sooner, the pauses themselves may be why there is room.
const ALL_CALM_AFTER: Duration = Duration::from_secs(1);
/// When no connection has had a refusal for this long, pauses pass more quickly.
const ROOM_AFTER: Duration = Duration::from_millis(150);
const HASTE: u32 = 3;
/// So many calls, and as many as are on the way, may cross the news of a limit.
const CROSSING_CALLS: u32 = 8;

#[derive(Default)]
pub(super) struct CallLimit {
    limit: Option<Limit>,
    refusals_in_a_row: u32,
    refused_at: Moment,
    /// What the client last heard.
    told: Option<u32>,
    /// How many more requests may have been numbered before it heard.
    crossing: u32,
}

struct Limit {
    paused_at: Moment,
    pause_ends: Moment,
    is_paused: bool,
    /// The calls that have had their turn since `paused_at`, and half of those before.
    ran: u32,
    ran_before: u32,
}

impl CallLimit {
    #[inline]
    fn calls(&self) -> Option<u32> {
        self.limit.as_ref().map(|limit| match limit.is_paused {
            true => 0,
            false => 1 + (limit.ran + limit.ran_before) / RUNS_PER_STEP,
        })
    }

    #[inline]
    pub fn is_reached(&self, on_the_way: usize) -> bool {
        (self.calls()).is_some_and(|calls| on_the_way >= calls as usize)
    }

    #[inline]
    pub fn note_run(&mut self) {
        self.refusals_in_a_row = 0;
        if let Some(limit) = &mut self.limit {
            limit.ran = (limit.ran + 1).min(RUNS_PER_STEP * REQUESTS_IN_FLIGHT_MAX as u32);
        }
    }

    /// Pauses grow while few calls run between them. `seed` keeps clients out of step.
    pub fn note_refusal(&mut self, now: Moment, is_surging: bool, seed: u64) {
        let is_apart = std::mem::replace(&mut self.refused_at, now) < now;
        self.refusals_in_a_row = self.refusals_in_a_row.saturating_add(is_apart.into());
        let (longest, ran_before) = match &self.limit {
            Some(limit) if limit.is_paused => return,
            Some(limit) => (
                now.since(limit.paused_at) * PAUSE_CALLS / (limit.ran + 1),
                (limit.ran + limit.ran_before) / 4,
            ),
            None if is_surging || self.refusals_in_a_row >= REFUSALS_MAX => (PAUSE_FIRST, 0),
            None => return,
        };
        let percent = 25 + (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32 % 76;
        self.limit = Some(Limit {
            paused_at: now,
            pause_ends: now + longest.min(PAUSE_MAX) * percent / 100,
            is_paused: true,
            ran: 0,
            ran_before,
        });
    }

    /// For a surging connection whose call has waited long. While others are being refused, its own
    /// refusal is likely to come, and need not be waited for.
    pub fn foresee_refusal(&mut self, now: Moment, refused_at: Moment) {
        if self.limit.is_none() && now < refused_at + ROOM_AFTER {
            self.limit = Some(Limit {
                paused_at: now - PAUSE_FIRST / PAUSE_CALLS,
                pause_ends: now,
                is_paused: false,
                ran: 0,
                ran_before: 0,
            });
        }
    }

    /// `refused_at` is the time of the group's latest refusal.
    pub fn advance(&mut self, now: Moment, refused_at: Moment, holds_some: bool) {
        let Some(limit) = &mut self.limit else {
            return;
        };
        let hastened = now + now.since(refused_at + ROOM_AFTER) * HASTE;
        limit.is_paused &= hastened < limit.pause_ends;
        let calm_at = (limit.pause_ends + CALM_AFTER).min(refused_at + ALL_CALM_AFTER);
        if !holds_some && now >= calm_at {
            self.limit = None;
        }
    }

    /// Whether one more request may be passed on, beside `on_the_way`.
    #[inline]
    pub fn lets_pass(&mut self, on_the_way: usize) -> bool {
        !self.is_reached(on_the_way)
            || (self.crossing.checked_sub(1))
                .inspect(|&left| self.crossing = left)
                .is_some()
    }

    /// The limit, if the client has yet to hear it.
    #[inline]
    pub fn take_change(&mut self, on_the_way: usize) -> Option<Option<u32>> {
        let calls = self.calls();
        let told = std::mem::replace(&mut self.told, calls);
        if told != calls && (told.is_none() || calls == Some(0)) {
            self.crossing = (self.crossing).max(told.unwrap_or(CROSSING_CALLS + on_the_way as u32));
        }
        (told != calls).then_some(calls)
    }
}
