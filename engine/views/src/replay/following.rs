//! Runs the live code on an audience of one, with the world as it was, so it is exact for every
//! shape of query. It visits only the commits that touch that viewer's topics, which it looks for in
//! one block of the history at a time.

use super::CHANGE_WORK;
use super::binding::Bound;
use crate::deltas::TopicId;
use crate::topics::Subject;
use crate::{Deltas, Limits};
use std::collections::BTreeSet;
use worldkeep_schema::{Offset, TableId};
use worldkeep_search::Snapshot;

/// Trying a commit's rows against the topics may take this many times what is brief.
const TRIES_PER_BRIEF_WORK: usize = 4;
/// Taking one of a commit's changes out of the history. Trying it is counted by the live code.
const RECALLED_CHANGE_WORK: usize = 2;

pub(super) struct Following {
    bound: Bound,
    deltas: Deltas,
    /// Where the block ends, or ended when it was begun.
    horizon: Offset,
    /// The topics whose commits up to there are yet to be looked for.
    unsought: Vec<TopicId>,
    pending: BTreeSet<Offset>,
}

pub(super) enum Followed {
    /// With the operations of that offset's commit, if it was visited in this step.
    UpTo(Offset, Vec<u8>),
    /// It can go no further than the offset before this one.
    TooLong(Offset),
}

impl Following {
    pub fn new(bound: Bound, offset: Offset) -> Box<Following> {
        Box::new(Following {
            bound,
            deltas: Deltas::default(),
            horizon: offset,
            unsought: Vec::new(),
            pending: BTreeSet::new(),
        })
    }

    /// `reached` is where the last step left it, before the latest offset. It is shown only the
    /// changes to `tables`.
    pub fn step(&mut self, reached: Snapshot, limits: &Limits, tables: &[TableId]) -> Followed {
        if reached.offset == self.horizon {
            self.horizon = reached.history.end_of_block(reached.offset);
            self.unsought.clear();
            self.unsought.extend(self.bound.audience.topics.ids());
        }
        if let Some(topic) = self.unsought.pop() {
            self.seek(reached, topic);
            return Followed::UpTo(reached.offset, Vec::new());
        }
        match self.pending.pop_first() {
            Some(offset) => self.commit(reached.at(offset), limits, tables),
            None => Followed::UpTo(self.horizon, Vec::new()),
        }
    }

    /// The least that the commits which it has found will take.
    pub fn work_ahead(&self) -> usize {
        self.pending.len() * CHANGE_WORK
    }

    fn seek(&mut self, reached: Snapshot, topic: TopicId) {
        let Subject::Selection(selection) = &self.bound.audience.topics[topic].subject else {
            return;
        };
        for filter in selection.filters() {
            let table = reached.catalog.table(filter.table);
            let offsets = (reached.offset, self.horizon);
            (reached.history).changes_between(
                offsets,
                (table, filter),
                reached.budget,
                |offset, rows| {
                    if (rows.into_iter().flatten()).any(|row| filter.matches(table, row)) {
                        self.pending.insert(offset);
                    }
                },
            );
        }
    }

    fn commit(&mut self, after: Snapshot, limits: &Limits, tables: &[TableId]) -> Followed {
        let most = limits.brief_work.saturating_mul(TRIES_PER_BRIEF_WORK);
        let changes =
            (after.history).changes_to(after.offset, (after.catalog, tables), after.budget);
        let changes = Vec::from_iter(changes.take(most / RECALLED_CHANGE_WORK + 1));
        after.budget.spend(changes.len() * RECALLED_CHANGE_WORK);
        if self.has_too_many_tries(changes.len(), most) {
            return Followed::TooLong(after.offset);
        }
        let changes = changes.iter().copied();
        let (audience, deltas) = (&mut self.bound.audience, &mut self.deltas);
        deltas.clear();
        let (steps, ()) = deltas.record(|deltas| audience.commit(after, changes, deltas));
        let [searched, tried, rebound] = [
            &mut audience.work,
            &mut audience.tried,
            &mut audience.bindings,
        ]
        .map(std::mem::take);
        after.budget.spend(CHANGE_WORK + searched + tried);
        if !audience.evicted.is_empty() {
            return Followed::TooLong(after.offset);
        }
        if rebound > 0 {
            let is_new = |&id: &TopicId| audience.topics[id].born == after.offset;
            self.unsought.extend(audience.topics.ids().filter(is_new));
        }
        let mut ops = Vec::new();
        (self.bound.fanout).run(deltas, steps, |_, more| ops.extend_from_slice(more));
        Followed::UpTo(after.offset, ops)
    }

    /// The live code has no limit on trying the rows that a commit wrote.
    fn has_too_many_tries(&self, rows: usize, most: usize) -> bool {
        let topics = &self.bound.audience.topics;
        let is_too_many =
            |tries: usize| rows * (RECALLED_CHANGE_WORK + topics.group_count() + tries) > most;
        let is_tried = |&id: &TopicId| {
            let search = topics.group_of(id).form.search.as_ref();
            search.is_none_or(|search| !search.exact)
        };
        is_too_many(topics.len()) && is_too_many(topics.ids().filter(is_tried).count())
    }
}
