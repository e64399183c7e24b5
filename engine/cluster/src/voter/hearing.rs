//! When this run began, and when it last heard each other machine that keeps the log.

use std::collections::BTreeMap;
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::VoterId;
use crate::context::Context;

pub(super) struct Hearing {
    started_at: Moment,
    heard_at: BTreeMap<VoterId, Moment>,
}

impl Hearing {
    pub fn new(cx: &Context) -> Self {
        Self {
            started_at: cx.now,
            heard_at: BTreeMap::new(),
        }
    }

    pub fn hear(&mut self, cx: &Context, voter: VoterId) {
        self.heard_at.insert(voter, cx.now);
    }

    pub fn forget_all(&mut self) {
        self.heard_at.clear();
    }

    /// An earlier run may have heard it until this one began.
    pub fn silent_since(&self, voter: VoterId) -> Moment {
        *self.heard_at.get(&voter).unwrap_or(&self.started_at)
    }

    /// Whether `remove-voter` would take this voter to be gone.
    pub fn is_silent(&self, cx: &Context, voter: VoterId) -> bool {
        cx.now.since(self.silent_since(voter)) >= cx.tuning.silent_after()
    }

    pub fn has_ever_heard(&self, voter: VoterId) -> bool {
        self.heard_at.contains_key(&voter)
    }

    pub fn has_just_heard(&self, cx: &Context, voter: VoterId) -> bool {
        cx.is_recent(self.heard_at.get(&voter).copied(), cx.tuning.missed_after())
    }

    pub fn run_time(&self, cx: &Context) -> Duration {
        cx.now.since(self.started_at)
    }

    pub fn has_run_for(&self, cx: &Context, time: Duration) -> bool {
        !cx.is_recent(Some(self.started_at), time)
    }

    /// Whether a world that serves has had time to dial this run, and to speak.
    pub fn has_listened(&self, cx: &Context) -> bool {
        self.has_run_for(cx, cx.tuning.redial_max + cx.tuning.first_word_time())
    }
}
