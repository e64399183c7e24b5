//! Runs the live code on a subscriber set of one, with the world as it was, so it is exact for every
//! shape of query. It visits only the commits that touch that connection's topics, which it looks for in
//! one block of the history at a time. If they are fewer than its topics, it visits them all instead.

use super::binding::BoundSet;
use super::commit_work::{PAST_CHANGE_WORK, has_too_many_tries};
use crate::Limits;
use crate::deltas::TopicId;
use crate::topics::{Subject, Topic};
use std::collections::BTreeSet;
use worldkeep_query::{Filter, SemiJoin};
use worldkeep_schema::{Offset, TableId};
use worldkeep_search::{WorldAt, work};

/// Following one small commit takes about as long as reading this many rows.
const COMMIT_WORK: usize = 12;

pub(super) struct HistoryWalk {
    /// Where the block ends, or ended when it was begun.
    horizon: Offset,
    /// The topics whose commits up to there are yet to be looked for.
    unsought: Vec<TopicId>,
    pending: BTreeSet<Offset>,
    /// Whether those are all the commits, and need not touch any topic.
    visits_all: bool,
}

pub(super) enum Walked {
    /// With the operations of that offset's commit, if it was visited in this step.
    UpTo(Offset, Vec<u8>),
    /// It has reached the offset before this commit, which is too large to try.
    TooLong(Offset),
    /// The same, but it has tried, and so has spoilt its subscriber set.
    Failed(Offset),
}

impl HistoryWalk {
    pub fn new(offset: Offset) -> HistoryWalk {
        HistoryWalk {
            horizon: offset,
            unsought: Vec::new(),
            pending: BTreeSet::new(),
            visits_all: false,
        }
    }

    /// `reached` is where the last step left it, before the latest offset. It is shown only the
    /// changes to `tables`.
    pub fn step(
        &mut self,
        reached: WorldAt,
        bound: &mut BoundSet,
        terms: (&Limits, &[TableId]),
    ) -> Walked {
        let topics = &bound.subscriber_set.topics;
        if reached.offset == self.horizon {
            self.horizon = reached.history.end_of_block(reached.offset);
            self.unsought.clear();
            let commits = reached.offset.0 + 1..=self.horizon.0;
            // A connection with many topics would otherwise find new commits each time that it had looked.
            let changes = reached.history.changes_left_in_block(reached.offset);
            self.visits_all = commits.clone().count() + changes < topics.len();
            match self.visits_all {
                true => self.pending.extend(commits.map(Offset)),
                false => self.unsought.extend(topics.ids()),
            }
        }
        if let Some(id) = self.unsought.pop() {
            for_each_commit(reached, &topics[id], self.horizon, |it| {
                _ = self.pending.insert(it)
            });
            return Walked::UpTo(reached.offset, Vec::new());
        }
        let Some(offset) = self.pending.pop_first() else {
            return Walked::UpTo(self.horizon, Vec::new());
        };
        match self.commit(reached.at(offset), bound, terms) {
            // Reading it would look for every topic anyway, and then again for the next such commit.
            Walked::TooLong(_) if self.visits_all => {
                self.visits_all = false;
                self.pending.clear();
                self.unsought.extend(bound.subscriber_set.topics.ids());
                Walked::UpTo(reached.offset, Vec::new())
            }
            walked => walked,
        }
    }

    fn commit(
        &mut self,
        after: WorldAt,
        bound: &mut BoundSet,
        (limits, tables): (&Limits, &[TableId]),
    ) -> Walked {
        let most = limits.brief_work;
        let changes =
            (after.history).changes_to(after.offset, (after.catalog, tables), after.budget);
        let changes = Vec::from_iter(changes.take(most / PAST_CHANGE_WORK + 1));
        after.budget.spend(changes.len() * PAST_CHANGE_WORK);
        if has_too_many_tries(&bound.subscriber_set.topics, &changes, most) {
            return Walked::TooLong(after.offset);
        }
        let ops = bound.change(|subscriber_set, deltas| {
            subscriber_set.commit(after, changes.iter().copied(), deltas)
        });
        let subscriber_set = &mut bound.subscriber_set;
        let [searched, tried, rebound] = [
            &mut subscriber_set.work,
            &mut subscriber_set.tried,
            &mut subscriber_set.bindings,
        ]
        .map(std::mem::take);
        after
            .budget
            .spend(COMMIT_WORK + searched + tried + ops.len() / work::BYTES_PER_ROW);
        if !subscriber_set.evicted.is_empty() {
            return Walked::Failed(after.offset);
        }
        if rebound > 0 {
            let is_new = |&id: &TopicId| subscriber_set.topics[id].born == after.offset;
            self.unsought
                .extend(subscriber_set.topics.ids().filter(is_new));
        }
        Walked::UpTo(after.offset, ops)
    }
}

/// Visits, perhaps often, each commit after `reached` and up to `until` that writes a row which a
/// topic's filters pass. A ranking has none but its inputs'.
pub(super) fn for_each_commit(
    reached: WorldAt,
    topic: &Topic,
    until: Offset,
    mut visit: impl FnMut(Offset),
) {
    let Subject::Selection(selection) = &topic.subject else {
        return;
    };
    let partners = selection
        .semi_joins
        .iter()
        .map(|semi_join| (&semi_join.filter, &[][..]));
    for filter in partners.chain([(&selection.filter, &selection.semi_joins[..])]) {
        let has_lapsed = reached.has_lapsed(filter.0);
        reached.changes(filter, (reached.offset, until), |offset, rows| {
            let mut sides = [Offset(offset.0 - 1), offset].into_iter().zip(rows);
            if sides.any(|(at, row)| {
                row.is_some_and(|row| matters(reached.at(at), (filter, has_lapsed), row))
            }) {
                visit(offset);
            }
        });
    }
}

fn matters(
    at: WorldAt,
    ((filter, semi_joins), has_lapsed): ((&Filter, &[SemiJoin]), bool),
    row: &[u8],
) -> bool {
    let (gate, table) = (filter.gate(), at.catalog.table(filter.table));
    // The filter knows nothing of the bans since it was bound.
    if gate.lists_hints && !at.passes_hints(gate, (table, row)) {
        return false;
    }
    match has_lapsed {
        // The commit may lie past the end of the permission.
        true => at.permits(filter, row),
        false => at.passes_filter((filter, semi_joins), row),
    }
}
