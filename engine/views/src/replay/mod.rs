//! Works out what a client missed, by running it through the history on its own.
//!
//! A replay goes in short steps, and can stop after any of them and go on after later commits. So
//! its work need have no limit, which would show the hidden rows that it passes.
//!
//! Most commits are [followed](following) with the live code. One that is too long for a step is
//! worked out by a [comparison] of the view before and after it.

mod answer;
mod binding;
mod comparison;
mod following;
mod order;
mod storm;

pub(crate) use answer::PastAnswer;
pub(crate) use order::Order;
pub(crate) use storm::{Grant, StormBudget};

use crate::audience::Subscription;
use crate::{Limits, Viewer};
use binding::{Binding, Terms};
use comparison::Comparison;
use following::{Followed, Following};
use std::collections::BTreeSet;
use worldkeep_query::Catalog;
use worldkeep_schema::limits::{OUTBOX_BYTES_MAX, SNAPSHOT_BYTES_MAX};
use worldkeep_schema::{Offset, Principal, TableId};
use worldkeep_search::{SHORT_WORK_MAX, Snapshot};

/// Replaying one small commit takes about as long as reading this many rows.
const CHANGE_WORK: usize = 12;
/// The transactions of a resume. A connected client may get as much as one commit could bring it.
const RESUMED_BYTES_MAX: usize = OUTBOX_BYTES_MAX / 2;
/// The copies of rows that one search, one binding or one comparison keeps.
const KEPT_BYTES_MAX: usize = 3 * SNAPSHOT_BYTES_MAX;

const VIEWER: Viewer = Viewer { shard: 0, slot: 0 };

/// An offset, its tag, and the viewer's operations.
pub type Transaction = (Offset, Vec<u8>, Vec<u8>);

/// The history is gone, or the view or what it missed is past a limit on what the client may see.
pub(crate) struct Failed;

#[derive(Clone, Copy)]
pub(crate) struct Start {
    pub offset: Offset,
    /// Whether the client needs all its rows as of that offset.
    pub with_snapshot: bool,
    /// Limits the transactions of a client that was away, and the work of its queries on public tables.
    pub grant: Option<Grant>,
}

pub(crate) struct Replay {
    start: Start,
    principal: Principal,
    set: Vec<Subscription>,
    /// Empty until its first step.
    parts: Vec<Part>,
    bytes: usize,
    count: usize,
    /// Of the part that reads only public tables, without the history's shared work.
    open_work: usize,
}

/// Some of the queries, which share no table with the others.
struct Part {
    set: Vec<Subscription>,
    /// All that they read. Sorted.
    tables: Vec<TableId>,
    has_rules: bool,
    /// It has all transactions up to here.
    offset: Offset,
    stage: Stage,
    order: Option<Order>,
    snapshot: Vec<u8>,
    missed: Vec<Transaction>,
}

enum Stage {
    Binding(Binding),
    Following(Box<Following>),
    Comparing(Box<Comparison>),
}

impl Replay {
    pub fn new(start: Start, principal: Principal, set: Vec<Subscription>) -> Replay {
        Replay {
            start,
            principal,
            set,
            parts: Vec::new(),
            bytes: 0,
            count: 0,
            open_work: 0,
        }
    }

    pub fn set(&self) -> &[Subscription] {
        &self.set
    }

    pub fn grant(&self) -> Option<Grant> {
        self.start.grant
    }

    /// The work so far in which no hidden row has a part.
    pub fn seen_work(&self) -> usize {
        self.open_work.max(self.count * CHANGE_WORK)
    }

    /// Lets go of all that it holds. It begins again with its next step.
    pub fn rest(&mut self) {
        *self = Replay::new(self.start, self.principal, std::mem::take(&mut self.set));
    }

    /// Takes steps until `latest`'s budget, which must have no limit, has spent `work`. Returns
    /// whether it has caught up. A binding may be charged `binding_work_max`.
    pub fn advance(
        &mut self,
        latest: Snapshot,
        (limits, binding_work_max): (&Limits, usize),
        work: usize,
    ) -> Result<bool, Failed> {
        if self.parts.is_empty() {
            self.parts = self.divide(latest.catalog);
        }
        let (history, budget) = (latest.history, latest.budget);
        let real_work = || [budget.spent(), history.shared_work.get()];
        let (work_max, bytes_max) = match self.start.grant {
            Some(grant) => (grant.work, RESUMED_BYTES_MAX),
            None => (usize::MAX, SNAPSHOT_BYTES_MAX),
        };
        let open_work_max = work_max.saturating_mul(2).saturating_add(SHORT_WORK_MAX);
        for part in &mut self.parts {
            let terms = Terms {
                principal: self.principal,
                limits,
                binding_work_max,
                may_share: part.has_rules || self.start.grant.is_none(),
            };
            if !(history.start_of(&part.tables)..=latest.offset).contains(&part.offset) {
                return Err(Failed);
            }
            while !part.has_reached(latest.offset) {
                if budget.spent() >= work {
                    return Ok(false);
                }
                let before = real_work();
                let found = part.step(latest, terms)?;
                let [all, shared] = [0, 1].map(|n| real_work()[n] - before[n]);
                self.open_work += usize::from(!part.has_rules) * all.saturating_sub(shared);
                if let Some((offset, ops)) = found {
                    let ops = part.put_in_order(latest.at(offset), ops);
                    let tag = history.commit(offset, latest.catalog).0;
                    self.bytes += tag.len() + ops.len();
                    self.count += 1;
                    part.missed.push((offset, tag.to_vec(), ops));
                }
                // One that cannot finish need not go on.
                if let (false, Stage::Following(following)) = (part.has_rules, &part.stage)
                    && self.open_work + following.work_ahead() > open_work_max
                {
                    self.open_work = self.open_work.max(open_work_max);
                    return Err(Failed);
                }
                if self.bytes > bytes_max
                    || self.count * CHANGE_WORK > work_max
                    || self.open_work > open_work_max
                {
                    return Err(Failed);
                }
            }
        }
        Ok(true)
    }

    /// The snapshot if one was asked for, and the transactions after it.
    pub fn finish(self) -> (Vec<u8>, Vec<Transaction>) {
        let (mut snapshot, mut missed) = (Vec::new(), Vec::new());
        for part in self.parts {
            snapshot.extend(part.snapshot);
            missed.extend(part.missed);
        }
        missed.sort_by_key(|(offset, ..)| *offset);
        missed.dedup_by(|later, first| {
            let is_same = later.0 == first.0;
            if is_same {
                first.2.append(&mut later.2);
            }
            is_same
        });
        (snapshot, missed)
    }

    /// Queries whose work is limited go apart from those that a rule has a say in.
    fn divide(&self, catalog: &Catalog) -> Vec<Part> {
        // A viewer gets the union of its queries on a table, and a commit's events in their order.
        let stream = |it: &Subscription| {
            Some(it.prepared.plan.table()).filter(|&id| !catalog.table(id).holds_events())
        };
        let with_rules = self.set.iter().filter(|it| it.prepared.plan.has_rules());
        let streams = BTreeSet::from_iter(with_rules.map(stream));
        let is_limited = self.start.grant.is_some();
        let (open, others): (Vec<_>, Vec<_>) =
            (self.set.iter().cloned()).partition(|it| is_limited && !streams.contains(&stream(it)));
        let sets = [open, others].into_iter().filter(|set| !set.is_empty());
        sets.map(|set| Part::new(set, self.start)).collect()
    }
}

impl Part {
    fn new(set: Vec<Subscription>, start: Start) -> Part {
        let tables = set.iter().flat_map(|it| it.prepared.plan.tables_read());
        Part {
            tables: Vec::from_iter(BTreeSet::from_iter(tables.copied())),
            has_rules: set.iter().any(|it| it.prepared.plan.has_rules()),
            set,
            offset: start.offset,
            stage: match start.with_snapshot {
                true => Stage::Comparing(Comparison::with_nothing(start.offset)),
                false => Stage::Binding(Binding::default()),
            },
            order: None,
            snapshot: Vec::new(),
            missed: Vec::new(),
        }
    }

    fn has_reached(&self, latest: Offset) -> bool {
        self.offset == latest && !matches!(self.stage, Stage::Comparing(_))
    }

    fn put_in_order(&mut self, after: Snapshot, ops: Vec<u8>) -> Vec<u8> {
        let order = self.order.get_or_insert_with(|| {
            let plans = self.set.iter().map(|it| &it.prepared.plan);
            Order::new(
                after.catalog,
                &plans.map(|it| (it.table(), it.columns())).collect(),
            )
        });
        order.apply(after, ops)
    }

    /// Returns the operations of a commit, if this step has found any.
    fn step(
        &mut self,
        latest: Snapshot,
        terms: Terms,
    ) -> Result<Option<(Offset, Vec<u8>)>, Failed> {
        let mut ops = Vec::new();
        match &mut self.stage {
            Stage::Binding(binding) => {
                if let Some(bound) = binding.step(latest.at(self.offset), terms, &self.set)? {
                    self.stage = Stage::Following(Following::new(bound, self.offset));
                }
            }
            Stage::Following(following) => {
                match following.step(latest.at(self.offset), terms.limits, &self.tables) {
                    Followed::UpTo(offset, found) => (self.offset, ops) = (offset, found),
                    Followed::TooLong(offset) => {
                        self.stage = Stage::Comparing(Comparison::across(offset));
                    }
                }
            }
            Stage::Comparing(comparison) => {
                if let Some((bound, found)) = comparison.step(latest, terms, &self.set)? {
                    match comparison.offset() == self.offset {
                        true => self.snapshot = found,
                        false => (self.offset, ops) = (comparison.offset(), found),
                    }
                    self.stage = Stage::Following(Following::new(bound, self.offset));
                }
            }
        }
        Ok((!ops.is_empty()).then_some((self.offset, ops)))
    }
}
