//! How far a node's reading of the world's time may be ahead of the writer's.
//!
//! The reading leaps when the voters' clocks are stepped forward, which the writer may learn later
//! than the node. It also leaps with this machine's steady clock, which the writer never follows.
//! Only the times in the log prove how far the writer has come.

use std::time::Duration;
use worldkeep_schema::{Clock, Moment, Timestamp};

/// The agreed time takes shorter steps as the voters' clocks drift.
const AGREED_LEAP_MIN: Duration = Duration::from_millis(20);
/// A group with clients has its turns more often. So a wall clock that is set back shows no leap.
const STEADY_LEAP_MIN: Duration = Duration::from_millis(250);
/// The writer has read the voters' clocks again by then.
const FOLLOWED_AFTER: Duration = Duration::from_secs(3);
/// Records may all be this old when they arrive, so a smaller rest might never be proven.
const LOG_DELAY_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct TimeLeaps {
    unproven: Duration,
    last_at: Moment,
    own: Option<Clock>,
}

impl TimeLeaps {
    #[inline]
    pub fn unproven(&self) -> Duration {
        self.unproven
    }

    /// A pause moves both of this machine's clocks, and is no leap.
    #[inline]
    pub fn note_own_clock(&mut self, own: Clock) {
        if let Some(last) = self.own.replace(own) {
            let leap = own.now.since(last.now);
            if leap > STEADY_LEAP_MIN + own.wall.since(last.wall) {
                self.add(own.now, leap - own.wall.since(last.wall));
            }
        }
    }

    /// Takes the readings before and after a change of the agreed time.
    pub fn note_change(&mut self, now: Moment, before: Timestamp, after: Timestamp) {
        self.unproven = self.unproven.saturating_sub(before.since(after));
        if after.since(before) > AGREED_LEAP_MIN {
            self.add(now, after.since(before));
        }
    }

    /// The time from before the leap was that of the last era, and proves nothing any more.
    /// A small rest stays as it is, since the record that begins an era often comes late.
    pub fn begin_era(&mut self) {
        if self.unproven >= LOG_DELAY_MAX {
            self.unproven = Duration::MAX;
        }
    }

    /// Takes how far the reading is ahead of a record that has just arrived.
    #[inline]
    pub fn note_record(&mut self, now: Moment, lead: Duration) {
        self.unproven = self.unproven.min(lead);
        if self.unproven < LOG_DELAY_MAX && now >= self.last_at + FOLLOWED_AFTER {
            self.unproven = Duration::ZERO;
        }
    }

    #[cold]
    fn add(&mut self, now: Moment, leap: Duration) {
        (self.unproven, self.last_at) = (self.unproven.saturating_add(leap), now);
    }
}
