//! Binds a replay's queries at an old offset, in an audience of their own.
//!
//! A binding that comes to a long search is thrown away. The search is done in steps, and the
//! queries are then bound again with its rows.

use super::{Failed, KEPT_BYTES_MAX, VIEWER};
use crate::audience::{Audience, Request, Rows, Shapes, Subscription};
use crate::{Deltas, Fanout, Limits};
use worldkeep_schema::Principal;
use worldkeep_search::{Budget, Recall, SharedSearch, Snapshot};

#[derive(Clone, Copy)]
pub(super) struct Terms<'t> {
    pub principal: Principal,
    pub limits: &'t Limits,
    pub binding_work_max: usize,
    /// See [`SharedSearch::step`].
    pub may_share: bool,
}

#[derive(Default)]
pub(super) struct Binding {
    recall: Box<Recall>,
    /// Of the rows that `recall` has.
    bytes: usize,
    wanted: Option<Box<SharedSearch>>,
}

pub(super) struct Bound {
    pub audience: Audience,
    pub fanout: Fanout,
    pub shapes: Shapes,
}

/// What one search or one move may take in a step.
fn step_work(limits: &Limits) -> usize {
    limits.commit_work_max.min(limits.brief_work / 2)
}

impl Binding {
    /// Of the rows that it holds.
    pub fn bytes(&self) -> usize {
        self.bytes + self.wanted.as_ref().map_or(0, |it| it.own.bytes)
    }

    pub fn step(
        &mut self,
        snapshot: Snapshot,
        terms: Terms,
        set: &[Subscription],
    ) -> Result<Option<Bound>, Failed> {
        let limits = (terms.limits, terms.binding_work_max, terms.may_share);
        let bound = self.step_with(snapshot, limits, |recalling| bind(recalling, terms, set))?;
        if self.bytes() > KEPT_BYTES_MAX {
            return Err(Failed);
        }
        bound.transpose()
    }

    /// Returns the result of `bind` once that has had all its searches. It may be charged `work_max`.
    /// It fails if one search has too many rows. The caller must bound their sum.
    pub fn step_with<T>(
        &mut self,
        snapshot: Snapshot,
        (limits, work_max, may_share): (&Limits, usize, bool),
        bind: impl FnOnce(Snapshot) -> T,
    ) -> Result<Option<T>, Failed> {
        let Some(wanted) = &mut self.wanted else {
            let budget = Budget::new(work_max);
            self.recall.left.set(step_work(limits));
            let bound = bind(Snapshot {
                recall: Some(&self.recall),
                ..snapshot.spending(&budget)
            });
            snapshot.budget.spend(budget.spent());
            self.wanted = self
                .recall
                .wanted
                .take()
                .map(SharedSearch::new)
                .map(Box::new);
            return Ok(self.wanted.is_none().then_some(bound));
        };
        let is_done = wanted.step(snapshot, limits.brief_work, may_share);
        if wanted.own.bytes > KEPT_BYTES_MAX {
            return Err(Failed);
        }
        if let Some(done) = self.wanted.take_if(|_| is_done).map(|it| it.own) {
            self.bytes += done.bytes;
            let rows = done.rows.into_iter().map(|(_, row)| row).collect();
            self.recall.found.insert(done.search, rows);
        }
        Ok(None)
    }
}

fn bind(recalling: Snapshot, terms: Terms, set: &[Subscription]) -> Result<Bound, Failed> {
    let at_once = step_work(terms.limits);
    let mut audience = Audience::new(Limits {
        commit_work_max: at_once,
        request_work_max: at_once,
        encoded_bytes_max: 0,
        paced: false,
        ..*terms.limits
    });
    let request = Request {
        viewer: VIEWER,
        principal: terms.principal,
        drop: &[],
        set: set.to_vec(),
        rows: Rows::Ignore,
    };
    let mut deltas = Deltas::default();
    let (steps, changed) = deltas.record(|deltas| audience.change(recalling, request, deltas));
    let (_, shapes) = changed.map_err(|_| Failed)?;
    let mut fanout = Fanout::new(VIEWER.shard);
    fanout.run(&deltas, steps, |_, _| {});
    Ok(Bound {
        audience,
        fanout,
        shapes,
    })
}
