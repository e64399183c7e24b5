//! When a node that pulls a log or a checkpoint from a voter asks again, and when it gives up.
//!
//! Silence may mean a lost message, a hung disk, or only a slow one. So every wait that ends in
//! vain makes the next one longer, until it is long enough for any source that works at all.

use std::time::Duration;

use worldkeep_schema::Moment;

use crate::VoterId;
use crate::context::Context;
use crate::source_failures::STAKE_MAX;

const DOUBLINGS_MAX: u32 = 5;

pub(crate) struct Transfer {
    source: VoterId,
    progress_at: Moment,
    asked_at: Moment,
}

impl Transfer {
    pub fn new(cx: &Context, source: VoterId) -> Self {
        Self {
            source,
            progress_at: cx.now,
            asked_at: cx.now,
        }
    }

    pub fn source(&self) -> VoterId {
        self.source
    }

    pub fn progressed(&mut self, cx: &Context) {
        self.progress_at = cx.now;
    }

    pub fn asked(&mut self, cx: &Context) {
        self.asked_at = cx.now;
    }

    /// Part of any message counts, since the answer is that one or waits behind it.
    fn last_progress(&self, cx: &Context) -> Moment {
        let arriving_at = cx.peers.arriving_at(self.source);
        self.progress_at.max(arriving_at.unwrap_or_default())
    }

    /// How long an answer usually takes at most, if the source needs so long to `read` it.
    fn answer_time(&self, cx: &Context, read: Duration) -> Duration {
        let round_trip = cx.peers.round_trip(self.source).unwrap_or_default();
        cx.tuning.election_timeout + 2 * round_trip + read
    }

    /// The rest of a message comes unless the link breaks, and a repeat would only queue behind it.
    fn gap_max(&self, cx: &Context) -> Duration {
        cx.tuning.message_gap_max() * u32::from(cx.peers.is_in_message(self.source))
    }

    /// Repeats get rarer, since each may be answered in the end.
    pub fn is_overdue(&self, cx: &Context, read: Duration) -> bool {
        let progress_at = self.last_progress(cx);
        let waited = (self.asked_at.since(progress_at) / 2).min(cx.tuning.transfer_retry_max());
        let allowed = self.answer_time(cx, read).max(waited).max(self.gap_max(cx));
        cx.now.since(progress_at.max(self.asked_at)) > allowed
    }

    /// Whether the wait has cost more than the time at `stake`, so that another source may be tried.
    pub fn is_worth_leaving(&self, cx: &Context, read: Duration, stake: Duration) -> bool {
        let allowed = self.answer_time(cx, read) + stake.min(STAKE_MAX);
        cx.now.since(self.last_progress(cx)) > allowed.max(self.gap_max(cx))
    }

    /// A source that is still there is also given the time at `stake`, which a fresh start would cost.
    pub fn has_stalled(&self, cx: &Context, read: Duration, stake: Duration) -> bool {
        let usual = cx.tuning.transfer_stall_min() + 3 * self.answer_time(cx, read);
        let doublings = cx.source_failures.count(self.source).min(DOUBLINGS_MAX);
        let allowed = match cx.is_recent(cx.peers.heard_at(self.source), usual) {
            true => usual * (1 << doublings) + stake.min(STAKE_MAX),
            false => usual,
        };
        cx.now.since(self.last_progress(cx)) > allowed.max(self.gap_max(cx))
    }
}
