//! Works out what a client missed, by running it through the history on its own.
//!
//! The replay is the live code on an audience of one, reading the world as it was, so it is exact
//! for every shape of query. It visits only the commits that touch that viewer's topics.

use crate::audience::{Audience, Request, Rows, Subscription};
use crate::read::Snapshot;
use crate::topics::Subject;
use crate::{Deltas, Fanout, Limits, Viewer};
use std::collections::BTreeSet;
use worldkeep_schema::limits::OUTBOX_BYTES_MAX;
use worldkeep_schema::{Offset, Principal};

/// Replaying a commit takes about as long as reading this many rows, and as many again per change.
const COMMIT_WORK: usize = 8;
/// All resumes together may take this much for each commit, so that a storm of them falls back to
/// snapshots before it can double the cost of committing.
const ALLOWANCE_PER_COMMIT: usize = 8;
/// How many resumes of the greatest cost can be saved up for.
const BURST: usize = 10;
/// Any resume may take this much, which is about what a small snapshot does.
const WORK_MIN: usize = 1000;

/// An offset, its tag, and the viewer's operations.
pub type Transaction = (Offset, Vec<u8>, Vec<u8>);

/// The work that resumes may still do. It is refilled by commits, since a core has no clock.
pub(crate) struct Allowance {
    used: usize,
    as_of: Offset,
}

impl Allowance {
    pub fn new(as_of: Offset) -> Allowance {
        Allowance { used: 0, as_of }
    }

    /// What one resume may take now.
    pub fn grant(&mut self, now: Offset, limits: &Limits) -> usize {
        let commits = (now.0 - std::mem::replace(&mut self.as_of, now).0) as usize;
        self.used = self
            .used
            .saturating_sub(commits.saturating_mul(ALLOWANCE_PER_COMMIT));
        let total = limits.resume_work_max.saturating_mul(BURST);
        self.used = self.used.min(total);
        (total - self.used)
            .max(WORK_MIN)
            .min(limits.resume_work_max)
    }

    pub fn spend(&mut self, work: usize) {
        self.used += work;
    }
}

/// The transactions after `start`'s offset, or `None` if they cost or hold too much.
pub(crate) fn replay(
    start: Snapshot,
    limits: Limits,
    principal: Principal,
    set: Vec<Subscription>,
) -> Option<Vec<Transaction>> {
    let (mut deltas, mut fanout) = (Deltas::default(), Fanout::new(0));
    let mut audience = Audience::new(Limits {
        commit_work_max: limits.commit_work_max.min(start.budget.left()),
        ..limits
    });
    let request = Request {
        viewer: Viewer { shard: 0, slot: 0 },
        principal,
        drop: &[],
        set,
        rows: Rows::Ignore,
    };
    let (steps, changed) = deltas.record(|deltas| audience.change(start, request, deltas));
    changed.ok()?;
    fanout.run(&deltas, steps, |_, _| {});
    let (mut pending, mut missed, mut bytes) = (BTreeSet::new(), Vec::new(), 0);
    note_commits(start, &audience, &mut pending);
    while let Some(offset) = pending.pop_first() {
        // The commits still to come are known, so a replay that cannot finish ends at once.
        if pending.len() * COMMIT_WORK >= start.budget.left() {
            return None;
        }
        let (tag, changes) = start.history.commit(offset, start.catalog);
        let work = COMMIT_WORK * (1 + changes.clone().count());
        deltas.clear();
        let (steps, ()) =
            deltas.record(|deltas| audience.commit(start.at(offset), changes, deltas));
        let mut ops = Vec::new();
        fanout.run(&deltas, steps, |_, more| ops.extend_from_slice(more));
        let rebound = std::mem::take(&mut audience.work);
        start.budget.spend(work + rebound);
        bytes += ops.len() + tag.len();
        if !audience.evicted.is_empty() || bytes > OUTBOX_BYTES_MAX / 2 {
            return None;
        }
        if rebound > 0 {
            note_commits(start.at(offset), &audience, &mut pending);
        }
        if !ops.is_empty() {
            missed.push((offset, tag.to_vec(), ops));
        }
    }
    (!start.budget.is_exhausted()).then_some(missed)
}

/// Adds the later commits that may touch the topics that were made at the snapshot's offset.
fn note_commits(snapshot: Snapshot, audience: &Audience, pending: &mut BTreeSet<Offset>) {
    for topic in audience
        .topics
        .iter()
        .filter(|topic| topic.born == snapshot.offset)
    {
        let Subject::Selection(selection) = &topic.subject else {
            continue;
        };
        for filter in selection.filters() {
            let table = snapshot.catalog.table(filter.table);
            (snapshot.history).changes_after(
                snapshot.offset,
                (table, filter),
                snapshot.budget,
                |offset, rows| {
                    if rows
                        .into_iter()
                        .flatten()
                        .any(|row| filter.matches(table, row))
                    {
                        pending.insert(offset);
                    }
                },
            );
        }
    }
}
