//! The log that archives have yet to store. A voter keeps it for a while after it last heard from
//! one, so that an archive which is restarted goes on without a gap.
//!
//! Holds are kept in memory only. A voter that restarts forgets them, but the others do not.

use std::collections::BTreeMap;
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::context::Context;

const HOLD_TIME: Duration = Duration::from_secs(15 * 60);

/// For each run of an archive's command: the last entry that it has stored, and when it said so.
#[derive(Default)]
pub(super) struct LogHolds(BTreeMap<u64, (u64, Moment)>);

impl LogHolds {
    pub fn heard(&mut self, cx: &Context, archive: u64, stored: u64) {
        self.0.insert(archive, (stored, cx.now));
    }

    /// The last entry that no archive needs.
    pub fn prunable_through(&mut self, cx: &Context) -> u64 {
        (self.0).retain(|_, (_, heard_at)| cx.is_recent(Some(*heard_at), HOLD_TIME));
        (self.0.values().map(|(stored, _)| *stored).min()).unwrap_or(u64::MAX)
    }
}
