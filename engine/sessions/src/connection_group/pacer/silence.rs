//! Notices within milliseconds that the node's network stands still, since no client is heard.
//!
//! Frames that are sent then only fill a queue, which takes several times as long as the stall to
//! drain, and which calls and the feed must cross meanwhile. Frames that wait arrive hardly later, and
//! take along what the stall has held up. See journal/rationed-networks.md.

use std::time::Duration;
use worldkeep_schema::Moment;

/// A silence counts once it is this many times the usual gap between reports, and within these bounds.
/// Where reports are rarer than that, none does.
const USUAL_GAPS: u32 = 6;
const NOTICED_AFTER: (Duration, Duration) = (Duration::from_millis(3), Duration::from_millis(10));
/// The clients may be gone, or their datagrams blocked.
const PAUSE_MAX: Duration = Duration::from_millis(100);
const AVERAGED_GAPS: u32 = 256;

#[derive(Default)]
pub(super) struct Silence {
    heard_at: Moment,
    usual_gap: Duration,
    /// Unless a client is heard before, frames pause from then on.
    pause_from: Option<Moment>,
    /// When the last long pause ended, and how long it was.
    last_pause: (Moment, Duration),
}

impl Silence {
    /// Only frames that use up their ration pause. A network with room to spare drains at once.
    pub fn hear(&mut self, now: Moment, is_rationed: bool) {
        let gap = now.since(std::mem::replace(&mut self.heard_at, now));
        let sum = (AVERAGED_GAPS - 1) * self.usual_gap + gap.min(NOTICED_AFTER.1);
        self.usual_gap = sum / AVERAGED_GAPS;
        let paused = (self.pause_from).map_or(Duration::ZERO, |it| now.since(it).min(PAUSE_MAX));
        let (ended_at, length) = self.last_pause;
        if paused > length || !paused.is_zero() && now.since(ended_at) > PAUSE_MAX {
            self.last_pause = (now, paused);
        }
        let patience = (USUAL_GAPS * self.usual_gap).max(NOTICED_AFTER.0);
        self.pause_from = (is_rationed && patience <= NOTICED_AFTER.1).then_some(now + patience);
    }

    /// If frames pause now, the latest time at which they go on.
    #[inline]
    pub fn pauses_until(&self, now: Moment) -> Option<Moment> {
        let from = self.pause_from.filter(|&from| from <= now)?;
        Some(from + PAUSE_MAX)
    }

    /// How much of a frame's wait was a pause. Were that held against it, all would leave in one burst.
    #[inline]
    pub fn paused_since(&self, since: Moment) -> Duration {
        self.last_pause.0.since(since).min(self.last_pause.1)
    }
}
