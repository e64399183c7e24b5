//! Binds a follower's queries one at a time, in an audience of their own.

use super::Slice;
use crate::anchors::check_followed;
use crate::audience::{Audience, StandingQuery, Watcher, blame};
use crate::topics::Topics;
use crate::{Deltas, Fanout, Limits, Viewer};
use std::collections::VecDeque;
use worldkeep_protocol::QueryError;
use worldkeep_schema::Offset;
use worldkeep_search::Recall;

/// What the one viewer of such an audience is called.
pub(super) const VIEWER: Viewer = Viewer { shard: 0, slot: 0 };

/// An audience of one.
pub(super) struct Bound {
    pub audience: Audience,
    fanout: Fanout,
    deltas: Deltas,
}

pub(super) struct Binding {
    /// With the queries that are bound. Their topics are not held until it is installed.
    pub watcher: Watcher,
    /// The first is under way, and stays there if it fails.
    pub unbound: VecDeque<StandingQuery>,
    recall: Recall,
}

impl Bound {
    pub fn new(limits: &Limits) -> Bound {
        let limits = Limits {
            commit_work_max: limits.step_work(),
            searches_work_max: limits.brief_work,
            encoded_bytes_max: 0,
            // Those lists must be shown every write.
            joined_values_max: 0,
            paced: false,
            ..*limits
        };
        Bound {
            audience: Audience::new(limits),
            fanout: Fanout::new(VIEWER.shard),
            deltas: Deltas::default(),
        }
    }

    pub fn watcher(&self) -> &Watcher {
        self.audience.watcher(VIEWER)
    }

    pub fn install(&mut self, watcher: Watcher) {
        self.change(|audience, deltas| audience.install(watcher, deltas));
    }

    /// Returns the operations that `change` has for the viewer.
    pub fn change(&mut self, change: impl FnOnce(&mut Audience, &mut Deltas)) -> Vec<u8> {
        self.deltas.clear();
        let (steps, ()) = (self.deltas).record(|deltas| change(&mut self.audience, deltas));
        let mut ops = Vec::new();
        (self.fanout).run(&self.deltas, steps, |_, more| ops.extend_from_slice(more));
        ops
    }
}

impl Binding {
    pub fn new(watcher: Watcher, unbound: &[StandingQuery]) -> Binding {
        Binding {
            watcher,
            unbound: unbound.iter().cloned().collect(),
            recall: Recall::default(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.unbound.is_empty()
    }

    /// Takes the query that is under way.
    pub fn take_first(&mut self) -> Option<StandingQuery> {
        self.recall = Recall::default();
        self.unbound.pop_front()
    }

    pub fn step(
        &mut self,
        slice: &mut Slice,
        offset: Offset,
        topics: &mut Topics,
    ) -> Result<(), QueryError> {
        let (snapshot, principal) = (slice.latest.at(offset), self.watcher.principal);
        let query = &self.unbound[0];
        let bound = self
            .recall
            .step(snapshot, slice.limits.step_work(), |snapshot| {
                let mut subscription = query.plan(snapshot, slice.plans, principal)?;
                subscription
                    .bind(snapshot, topics, principal.identity)
                    .map(|()| subscription)
            });
        check_followed(self.recall.bytes()).map_err(|error| blame(query.id, error))?;
        if let Some(subscription) = bound {
            snapshot.budget.spend(self.watcher.subscriptions.len());
            self.watcher
                .add(subscription?, snapshot.catalog, slice.limits)?;
            self.take_first();
        }
        Ok(())
    }
}
