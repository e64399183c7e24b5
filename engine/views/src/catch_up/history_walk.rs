//! Runs the live code on a subscriber set of one, with the world as it was, so it is exact for every
//! shape of query. That code is shown only the changes that touch the connection's topics, so a tick costs
//! what the client sees of it. They are looked for in one block of the history at a time. If a block has
//! fewer changes than the connection has topics, it is shown them all instead.

use super::binding::BoundSet;
use super::commit_parts::CommitParts;
use super::commit_work::{PAST_CHANGE_WORK, has_too_many_tries};
use crate::Limits;
use crate::deltas::TopicId;
use crate::topics::{Subject, Topic, TopicGroup, Topics};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use worldkeep_query::{Filter, SemiJoin};
use worldkeep_schema::{Offset, TableId};
use worldkeep_search::{Budget, WorldAt};
use worldkeep_state::Change;

/// Looking for the changes of new topics may take this much, besides what following them all would.
const WIDENING_WORK: usize = 64;

pub(super) struct HistoryWalk {
    /// Where the block ends, or ended when it was begun.
    horizon: Offset,
    /// The topics whose commits up to there are yet to be looked for.
    unsought: Vec<TopicId>,
    pending: BTreeMap<Offset, Positions>,
    /// Whether those are all the commits, and need not touch any topic.
    visits_all: bool,
}

/// A set of one commit's changes, with a bit for each.
#[derive(Default)]
struct Positions(SmallVec<[u64; 2]>);

impl Positions {
    fn insert(&mut self, position: usize) {
        if self.0.len() <= position / 64 {
            self.0.resize(position / 64 + 1, 0);
        }
        self.0[position / 64] |= 1 << (position % 64);
    }

    fn iter(&self) -> impl Iterator<Item = usize> {
        self.0.iter().enumerate().flat_map(|(at, &word)| {
            let rests = std::iter::successors(Some(word), |it| Some(it & it.wrapping_sub(1)));
            rests
                .take_while(|&it| it != 0)
                .map(move |it| 64 * at + it.trailing_zeros() as usize)
        })
    }
}

pub(super) enum Walked {
    /// With the operations of that offset's commit, if it was visited in this step.
    UpTo(Offset, Vec<u8>),
    /// It has reached the offset before a commit that takes several steps.
    InParts(CommitParts),
    /// The same if that commit cannot be divided, and is too large to try.
    TooLong(Offset),
    /// The same, but it has tried, and so has spoilt its subscriber set.
    Failed(Offset),
}

impl HistoryWalk {
    pub fn new(offset: Offset) -> HistoryWalk {
        HistoryWalk {
            horizon: offset,
            unsought: Vec::new(),
            pending: BTreeMap::new(),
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
                true => self
                    .pending
                    .extend(commits.map(|it| (Offset(it), Positions::default()))),
                false => self.unsought.extend(topics.ids()),
            }
        }
        if let Some(id) = self.unsought.pop() {
            for_each_change(reached, &topics[id], self.horizon, |(offset, position)| {
                self.pending.entry(offset).or_default().insert(position)
            });
            return Walked::UpTo(reached.offset, Vec::new());
        }
        let Some((offset, positions)) = self.pending.pop_first() else {
            return Walked::UpTo(self.horizon, Vec::new());
        };
        let own = (!self.visits_all).then_some(positions);
        match self.commit((reached.at(offset), own), bound, terms) {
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

    /// Without its `own` changes, it follows them all.
    fn commit(
        &mut self,
        (after, mut own): (WorldAt, Option<Positions>),
        bound: &mut BoundSet,
        (limits, tables): (&Limits, &[TableId]),
    ) -> Walked {
        let most = limits.brief_work;
        let take = |own: Option<&Positions>, topics: &Topics| {
            let (history, count) = (after.history, most / PAST_CHANGE_WORK + 1);
            let changes: Vec<Change> = match own {
                Some(own) => history
                    .changes_at(after.offset, after.catalog, own.iter())
                    .take(count)
                    .collect(),
                None => history
                    .changes_to(after.offset, (after.catalog, tables), after.budget)
                    .take(count)
                    .collect(),
            };
            after.budget.spend(changes.len() * PAST_CHANGE_WORK);
            (!has_too_many_tries(topics, &changes, most)).then_some(changes)
        };
        let topics = &bound.subscriber_set.topics;
        let mut changes = take(own.as_ref(), topics);
        let decides_rule = |it: &Change| {
            (topics.interest(it.table).joining.iter()).any(|&id| has_changing_rule(&topics[id]))
        };
        if own
            .take_if(|_| changes.iter().flatten().any(decides_rule))
            .is_some()
        {
            changes = take(None, topics);
        }
        let Some(changes) = changes else {
            let parts = own.and_then(|own| CommitParts::new((after, own.iter()), bound, limits));
            return parts.map_or(Walked::TooLong(after.offset), Walked::InParts);
        };
        let wider = std::cell::OnceCell::new();
        let widen = |topics: &Topics| {
            let changes = match own {
                Some(own) => wider
                    .get_or_init(|| take(widened(own, after, topics, most).as_ref(), topics))
                    .as_ref()?,
                None => &changes,
            };
            Some(changes.iter().copied())
        };
        let (ops, has_rebound) = bound.follow(after, (changes.iter().copied(), widen));
        let subscriber_set = &bound.subscriber_set;
        if !subscriber_set.evicted.is_empty() {
            return Walked::Failed(after.offset);
        }
        if has_rebound {
            let is_new = |&id: &TopicId| subscriber_set.topics[id].born == after.offset;
            self.unsought
                .extend(subscriber_set.topics.ids().filter(is_new));
        }
        Walked::UpTo(after.offset, ops)
    }
}

/// If so, a commit that changes what the rule shows must be followed whole. A written row that is hidden on
/// both sides could otherwise be taken for one that was shown before.
fn has_changing_rule(group: &TopicGroup) -> bool {
    group.can_close
        || group.form.search.as_ref().is_some_and(|search| {
            !search.gate.hints().is_empty() || search.semi_joins.iter().any(|it| it.kind.of_rule)
        })
}

/// Adds the changes of the topics that the commit has made. `None` if it must be followed whole.
fn widened(mut own: Positions, after: WorldAt, topics: &Topics, most: usize) -> Option<Positions> {
    let mut moved = topics.turnover(after.offset);
    if moved.any(|id| has_changing_rule(topics.group_of(id))) {
        return None;
    }
    let budget = Budget::new(
        most.min(WIDENING_WORK + after.history.change_count(after.offset) * PAST_CHANGE_WORK),
    );
    let before = after.at(Offset(after.offset.0 - 1)).spending(&budget);
    for id in topics.ids().filter(|&id| topics[id].born == after.offset) {
        for_each_change(before, &topics[id], after.offset, |(_, position)| {
            own.insert(position)
        });
    }
    after.budget.spend(budget.spent());
    (!budget.is_exhausted()).then_some(own)
}

/// Visits, perhaps often, each change after `reached` and up to `until` to a row which a
/// topic's filters pass. A ranking has none but its inputs'.
pub(super) fn for_each_change(
    reached: WorldAt,
    topic: &Topic,
    until: Offset,
    mut visit: impl FnMut((Offset, usize)),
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
        let visits_all = reached.must_ignore_flag(filter.0);
        reached.changes(
            filter,
            (reached.offset, until),
            |(offset, position), rows| {
                let mut sides = [Offset(offset.0 - 1), offset].into_iter().zip(rows);
                if visits_all
                    || sides.any(|(at, row)| {
                        row.is_some_and(|row| matters(reached.at(at), (filter, has_lapsed), row))
                    })
                {
                    visit((offset, position));
                }
            },
        );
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
