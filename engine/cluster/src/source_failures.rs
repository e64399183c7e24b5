//! Remembers which voters have failed as sources of a transfer.

use crate::VoterId;
use crate::context::Context;
use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_schema::Moment;

/// Limits how long a source is waited for because of the work that would be lost.
pub(crate) const STAKE_MAX: Duration = Duration::from_secs(30);

/// How often each voter was given up as a source since a transfer last ended well.
#[derive(Default)]
pub(crate) struct SourceFailures {
    counts: BTreeMap<VoterId, u32>,
    last_at: Option<Moment>,
}

impl SourceFailures {
    pub fn note(&mut self, now: Moment, source: VoterId) {
        *self.counts.entry(source).or_default() += 1;
        self.last_at = Some(now);
    }

    pub fn count(&self, source: VoterId) -> u32 {
        self.counts.get(&source).copied().unwrap_or(0)
    }

    /// Whether to wait for an offer from a voter that has failed less often than this one.
    pub fn holds_back(&self, cx: &Context, source: VoterId) -> bool {
        let wait = self.count(source) * cx.tuning.source_failure_penalty();
        cx.is_recent(self.last_at, wait.min(STAKE_MAX))
    }
}
