//! How long a connection must make no calls, after the writer had no room for one.
//!
//! A refusal is a record that every node applies, so refusals alone could fill the feed. A client
//! that is told of a pause refuses its own calls meanwhile, before they get a number. The calls of
//! one that goes on sending wait here, and are then passed on only as fast as they run.

use std::time::Duration;
use worldkeep_schema::Moment;

const PAUSE_MIN: Duration = Duration::from_millis(25);
const PAUSE_FIRST: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// A refusal that comes this long after the last pause starts none.
const CALM_AFTER: Duration = Duration::from_secs(1);
/// So many calls, and as many as ran since the last pause, may have crossed the news of this one.
const CROSSING_CALLS: u32 = 8;

#[derive(Default)]
pub(super) struct Pause {
    /// The start and end of the latest.
    span: Option<(Moment, Moment)>,
    /// The calls that have had their turn since that start.
    ran: u32,
    crossing: u32,
    is_told: bool,
    is_holding: bool,
}

impl Pause {
    #[inline]
    pub fn note_run(&mut self) {
        self.ran = self.ran.saturating_add(1);
    }

    /// Returns the length of the pause that this refusal starts, if any. Pauses grow while no call
    /// runs between them, and shrink while several do. `seed` keeps clients out of step.
    pub fn note_refusal(&mut self, now: Moment, is_told: bool, seed: u64) -> Option<Duration> {
        let longest = match self.span {
            Some((_, end)) if now < end => return None,
            // Calls that were on their way together are refused together. That is reason enough to
            // ask for a pause, though not to hold calls unasked.
            Some((start, _)) if now < start + PAUSE_MIN && is_told => Some(PAUSE_FIRST),
            Some((start, _)) if now < start + PAUSE_MIN => return None,
            Some((start, end)) if now.since(end) < CALM_AFTER => {
                Some(now.since(start) * 3 / self.ran.saturating_add(1))
            }
            _ => None,
        };
        let percent = 50 + (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32 % 51;
        let length = longest.map(|longest| PAUSE_MIN.max(longest.min(PAUSE_MAX) * percent / 100));
        // The client is told whole milliseconds, and must not begin again too soon.
        let length = length.map(|length| Duration::from_millis(length.as_millis() as u64));
        self.span = Some((now, now + length.unwrap_or_default()));
        self.is_told = is_told;
        let ran = std::mem::take(&mut self.ran);
        self.crossing = u32::from(is_told) * CROSSING_CALLS.saturating_add(ran);
        length
    }

    /// Whether one more request may be passed on, beside `on_the_way`.
    #[inline]
    pub fn lets_pass(&mut self, now: Moment, on_the_way: usize) -> bool {
        if self.span.is_none_or(|(_, end)| now >= end) {
            let room = self
                .ran
                .saturating_add(u32::from(self.is_told) * CROSSING_CALLS);
            return !self.is_holding || on_the_way <= room as usize;
        }
        self.is_holding |= self.crossing == 0;
        self.crossing = self.crossing.saturating_sub(1);
        !self.is_holding
    }

    /// No request is held any more.
    #[inline]
    pub fn caught_up(&mut self) {
        self.is_holding = false;
    }
}
