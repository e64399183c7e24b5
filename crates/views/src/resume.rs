//! Works out what a client missed, by running it through the history on its own.
//!
//! The replay is the live code on an audience of one, reading the world as it was, so it is exact
//! for every shape of query. It visits only the commits that touch that viewer's topics.
//!
//! Queries that read only public tables are held to a limit on their work. Those that read a table
//! with a rule are replayed apart, and a [forecast](crate::forecast) alone decides whether they are.

use crate::accounts::BRIEF_WORK;
use crate::audience::{Audience, Request, Rows, Subscription};
use crate::budget::Budget;
use crate::forecast::Forecast;
use crate::read::{Snapshot, UNLIMITED};
use crate::topics::Subject;
use crate::{Deltas, Fanout, Limits, Viewer};
use std::collections::BTreeSet;
use worldkeep_query::Meter;
use worldkeep_schema::limits::{OUTBOX_BYTES_MAX, SNAPSHOT_BYTES_MAX};
use worldkeep_schema::{Offset, Principal};

/// Replaying one change takes about as long as reading this many rows.
pub(crate) const CHANGE_WORK: usize = 12;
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

const BYTES_MAX: usize = OUTBOX_BYTES_MAX / 2;

const VIEWER: Viewer = Viewer { shard: 0, slot: 0 };

/// An offset, its tag, and the viewer's operations.
pub type Transaction = (Offset, Vec<u8>, Vec<u8>);
/// The rows that were asked for, and the transactions after them.
type Missed = (Vec<u8>, Vec<Transaction>);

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
            (true, _) => self.used += budget.seen_work(),
            (false, None) => self.wasted += budget.seen_work(),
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
    (mut open, rows): (Vec<Subscription>, Rows),
) -> Option<Missed> {
    // A viewer gets the union of its queries on a table, and a commit's events in their order.
    let stream = |it: &Subscription| {
        Some(it.prepared.plan.table()).filter(|&id| !start.catalog.table(id).holds_events())
    };
    let with_rules = open.iter().filter(|it| it.prepared.plan.has_rules());
    let streams = BTreeSet::from_iter(with_rules.map(stream));
    let guarded = Vec::from_iter(open.extract_if(.., |it| streams.contains(&stream(it))));
    let (mut ops, mut missed) = Missed::default();
    for (set, is_guarded) in [(open, false), (guarded, true)] {
        if set.is_empty() {
            continue;
        }
        let request = Request {
            viewer: VIEWER,
            principal,
            drop: &[],
            set,
            rows,
        };
        let (more_ops, more) = replay_part(start, limits, request, is_guarded)?;
        ops.extend(more_ops);
        missed.extend(more);
    }
    missed.sort_by_key(|(offset, ..)| *offset);
    missed.dedup_by(|later, first| {
        let is_same = later.0 == first.0;
        if is_same {
            first.2.append(&mut later.2);
        }
        is_same
    });
    let bytes = missed.iter().map(|(_, tag, ops)| tag.len() + ops.len());
    (bytes.sum::<usize>() <= BYTES_MAX && ops.len() <= SNAPSHOT_BYTES_MAX).then_some((ops, missed))
}

fn replay_part(
    start: Snapshot,
    limits: Limits,
    request: Request,
    is_guarded: bool,
) -> Option<Missed> {
    let (mut deltas, mut fanout) = (Deltas::default(), Fanout::new(0));
    let mut audience = Audience::new(Limits {
        commit_work_max: match is_guarded {
            true => UNLIMITED,
            false => limits.commit_work_max.min(start.budget.left()),
        },
        encoded_bytes_max: 0,
        paced: false,
        ..limits
    });
    audience.topics.forecast = is_guarded.then(|| {
        let mut forecast = Forecast::new(start.offset, start.budget.limit());
        forecast.reads_results = request.rows != Rows::Ignore;
        forecast
    });
    // Its prices are for reading rows, which a replay does not, so they must not decide the outcome.
    let binding = Budget::new(
        limits
            .request_work_max
            .min(BRIEF_WORK.max(start.budget.left())),
    );
    let sees_all = is_guarded || request.principal.admin;
    let (steps, changed) = deltas.record(|deltas| {
        binding.uncut(|| audience.change(start.spending(&binding), request, deltas))
    });
    start.budget.spend_on(Meter::Hidden, binding.charge());
    start.budget.spend_unseen(binding.uncharged());
    fanout.run(&deltas, steps, |_, _| {});
    let commits = (start.world.offset().0 - start.offset.0) as usize;
    let tries = audience.rate(VIEWER).saturating_mul(commits);
    start.budget.prepay(tries.min(start.budget.left() + 1));
    let (ops, _) = changed.ok()?;
    // Only what the client gets is charged for.
    let missed = match &mut audience.topics.forecast {
        Some(forecast) => {
            forecast.reads_results = true;
            let apart = Budget::with(UNLIMITED, None);
            let missed = run(
                start.spending(&apart),
                start.budget,
                (audience, fanout),
                sees_all,
            );
            start.budget.spend_unseen(apart.spent());
            missed
        }
        None => start.on(Meter::Hidden, |apart| {
            run(apart, start.budget, (audience, fanout), sees_all)
        }),
    };
    Some((ops, missed?)).filter(|_| !start.budget.is_exhausted())
}

/// Unless it `sees_all`, it is not shown the changes to tables that are not public.
fn run(
    start: Snapshot,
    charged: &Budget,
    (mut audience, mut fanout): (Audience, Fanout),
    sees_all: bool,
) -> Option<Vec<Transaction>> {
    let mut deltas = Deltas::default();
    let (mut pending, mut missed, mut bytes) = (BTreeSet::new(), Vec::new(), 0);
    note_commits(start, &audience, &mut pending);
    while let Some(offset) = pending.pop_first() {
        if start.budget.is_exhausted() || charged.is_exhausted() {
            return None;
        }
        let (tag, changes) = start.history.commit(offset, start.catalog);
        let changes = changes.filter(|it| sees_all || start.catalog.table(it.table).is_public());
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
        // A commit that brings the client nothing may have been visited for a hidden row.
        bytes += ops.len() + usize::from(!ops.is_empty()) * tag.len();
        if !audience.evicted.is_empty() || bytes > BYTES_MAX {
            return None;
        }
        if rebound > 0 {
            // A forecast leaves out the rows that an index leads straight to, since they are visible.
            let entered = audience.topics.iter().filter(|it| {
                it.born == offset
                    && matches!(&it.subject, Subject::Selection(it) if after.is_direct(it))
            });
            let rows = entered
                .filter_map(|it| it.row_count)
                .map(|it| it as usize)
                .sum();
            if let Some(forecast) = &mut audience.topics.forecast {
                forecast.spend(rows).ok()?;
            }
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
