//! Works out what a client missed, by running it through the history on its own.
//!
//! The replay is the live code on an audience of one, reading the world as it was, so it is exact
//! for every shape of query. It visits only the commits that touch that viewer's topics.

use crate::accounts::BRIEF_WORK;
use crate::audience::{Audience, Request, Rows, Subscription};
use crate::budget::Budget;
use crate::read::Snapshot;
use crate::topics::Subject;
use crate::{Deltas, Fanout, Limits, Viewer};
use std::collections::BTreeSet;
use worldkeep_query::Meter;
use worldkeep_schema::limits::OUTBOX_BYTES_MAX;
use worldkeep_schema::{Offset, Principal};

/// Replaying one change takes about as long as reading this many rows.
const CHANGE_WORK: usize = 12;
/// All resumes together may take this much for each commit, so that a storm of them falls back to
/// snapshots before it can double the cost of committing.
const WORK_PER_COMMIT: usize = 16;
/// How many resumes of the greatest cost can be saved up for.
const BURST: usize = 10;
/// Any resume may take this much, which is what a few seconds in a busy place cost. In a storm the
/// last clients have missed that much, however briefly they were away.
const WORK_MIN: usize = 18_000;
/// So many resumes that succeed with [`WORK_MIN`] make up for one that fails.
const SUCCESSES_PER_FAILURE: usize = 4;

const VIEWER: Viewer = Viewer { shard: 0, slot: 0 };

/// An offset, its tag, and the viewer's operations.
pub type Transaction = (Offset, Vec<u8>, Vec<u8>);

/// The work that resumes may still do. It is refilled by commits, since a core has no clock.
pub(crate) struct StormBudget {
    work_max: usize,
    used: usize,
    /// On resumes that got only [`WORK_MIN`] and failed. It has a limit of the same size.
    wasted: usize,
    as_of: Offset,
}

impl StormBudget {
    pub fn new(as_of: Offset, limits: &Limits) -> StormBudget {
        StormBudget {
            work_max: limits.resume_work_max,
            used: 0,
            wasted: 0,
            as_of,
        }
    }

    /// Gives `attempt` what one resume may take now, `work_max` at most, unless that is nothing.
    pub fn spend<T>(
        &mut self,
        now: Offset,
        work_max: usize,
        attempt: impl FnOnce(&Budget) -> Option<T>,
    ) -> Option<T> {
        let commits = (now.0 - std::mem::replace(&mut self.as_of, now).0) as usize;
        let earned = commits.saturating_mul(WORK_PER_COMMIT);
        self.used = self.used.saturating_sub(earned);
        self.wasted = self.wasted.saturating_sub(earned);
        let total = self.work_max.saturating_mul(BURST);
        let left = total.saturating_sub(self.used);
        if left < WORK_MIN && self.wasted >= total {
            return None;
        }
        let budget = Budget::new(left.max(WORK_MIN).min(self.work_max).min(work_max));
        let result = attempt(&budget);
        match (left >= WORK_MIN, &result) {
            (true, _) => self.used += budget.spent(),
            (false, None) => self.wasted += budget.spent(),
            (false, Some(_)) => {
                self.wasted = (self.wasted).saturating_sub(WORK_MIN / SUCCESSES_PER_FAILURE);
            }
        }
        result
    }
}

/// What `rows` asks for at `start`'s offset, and the transactions after it. `None` if they cost or
/// hold too much.
pub(crate) fn replay(
    start: Snapshot,
    limits: Limits,
    principal: Principal,
    (set, rows): (Vec<Subscription>, Rows),
) -> Option<(Vec<u8>, Vec<Transaction>)> {
    let (mut deltas, mut fanout) = (Deltas::default(), Fanout::new(0));
    let mut audience = Audience::new(Limits {
        commit_work_max: limits.commit_work_max.min(start.budget.left()),
        encoded_bytes_max: 0,
        paced: false,
        ..limits
    });
    let request = Request {
        viewer: VIEWER,
        principal,
        drop: &[],
        set,
        rows,
    };
    // Its prices are for reading rows, which a replay does not, so they must not decide the outcome.
    let binding = Budget::new(
        limits
            .request_work_max
            .min(BRIEF_WORK.max(start.budget.left())),
    );
    let (steps, changed) =
        deltas.record(|deltas| audience.change(start.spending(&binding), request, deltas));
    start.budget.spend_on(Meter::Hidden, binding.spent());
    fanout.run(&deltas, steps, |_, _| {});
    let commits = (start.world.offset().0 - start.offset.0) as usize;
    let tries = audience.rate(VIEWER).saturating_mul(commits);
    start.budget.prepay(tries.min(start.budget.left() + 1));
    // The history mixes hidden rows with all others, so only what the client gets is charged for.
    let missed = changed.ok().and_then(|(ops, _)| {
        start.on(Meter::Hidden, |apart| {
            Some((ops, run(apart, start.budget, (audience, fanout))?))
        })
    });
    missed.filter(|_| !start.budget.is_exhausted())
}

fn run(
    start: Snapshot,
    charged: &Budget,
    (mut audience, mut fanout): (Audience, Fanout),
) -> Option<Vec<Transaction>> {
    let mut deltas = Deltas::default();
    let (mut pending, mut missed, mut bytes) = (BTreeSet::new(), Vec::new(), 0);
    note_commits(start, &audience, &mut pending);
    while let Some(offset) = pending.pop_first() {
        if start.budget.is_exhausted() || charged.is_exhausted() {
            return None;
        }
        let (tag, changes) = start.history.commit(offset, start.catalog);
        let work = CHANGE_WORK * changes.clone().count().saturating_sub(1);
        deltas.clear();
        let after = start.at(offset);
        let (steps, ()) = deltas.record(|deltas| audience.commit(after, changes, deltas));
        let mut ops = Vec::new();
        fanout.run(&deltas, steps, |_, more| ops.extend_from_slice(more));
        let [searched, tried, rebound] = [
            &mut audience.work,
            &mut audience.tried,
            &mut audience.bindings,
        ]
        .map(std::mem::take);
        start.budget.spend(work + searched + tried);
        bytes += ops.len() + tag.len();
        if !audience.evicted.is_empty() || bytes > OUTBOX_BYTES_MAX / 2 {
            return None;
        }
        if rebound > 0 {
            note_commits(start.at(offset), &audience, &mut pending);
        }
        if !ops.is_empty() {
            charged.prepay(CHANGE_WORK);
            missed.push((offset, tag.to_vec(), ops));
        }
    }
    (!start.budget.is_exhausted()).then_some(missed)
}

/// Adds the later commits that may touch the topics that were made at the snapshot's offset.
/// Each one's first change is paid for here, so that a replay that cannot finish is not begun.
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
                        && pending.insert(offset)
                    {
                        snapshot.budget.spend(CHANGE_WORK);
                    }
                },
            );
        }
    }
}
