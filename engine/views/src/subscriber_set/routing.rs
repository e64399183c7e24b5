//! Finds the topics of one group that have a row, and notes for whom that work is done.

use crate::Limits;
use crate::deltas::{Sides, TopicId};
use crate::topics::{Fit, TopicGroup, TopicGroupId, Topics};
use crate::work_cause::WorkCause;
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use smallvec::SmallVec;
use std::cell::{Cell, RefCell};
use worldkeep_query::{Filter, Gate, Selection, SemiJoin, SemiJoinTurn, Table};
use worldkeep_schema::{Offset, TableId};
use worldkeep_search::{Budget, SHORT_WORK_MAX, WorldAt, work};
use worldkeep_state::Change;

/// What a commit may always spend on a row that a semi-join or a ranking has it route.
pub(super) const SEMI_JOIN_WORK_PER_ROW: usize = 64;

/// The long searches of one commit may together take this many times what one may.
pub(super) const LONG_SEARCHES_MAX: usize = 4;

/// What a commit may always spend on trying a written row. Past its limit, a group that takes more is given up.
const WORK_PER_WRITTEN_ROW: usize = 256;
/// Besides that, it may take this for each hit that it may list, and so many times what one search may.
const WORK_PER_HIT: usize = 4;
const SEARCHES_PER_COMMIT: usize = 10;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Hit {
    /// A position among the affected rows.
    pub row: u32,
    pub topic: TopicId,
    /// The topic's. Having it here saves most commits from reading the topic at all.
    pub group: TopicGroupId,
    pub sides: Sides,
}

/// Whether each of the rules' semi-joins holds for one row. Many topics can have the same.
type KnownSemiJoins<'t> = HashMap<&'t SemiJoin, bool, FixedState>;

/// For one transaction.
pub(super) struct RowRouter<'a, 'b> {
    /// The world after the transaction. Each search replaces its budget.
    pub after: WorldAt<'a, 'b>,
    pub search_work_max: usize,
    searches_work_max: usize,
    /// If so, a join that would pick a cell breaks its topics, whose whole windows are then read.
    pub lists_nothing: bool,
    /// What is left for searches that are not short. A short one never fails.
    long_work_left: Cell<usize>,
    /// For all its work, and for one row in one group once that is spent.
    work_max: usize,
    row_work_max: usize,
    /// Their topics are broken, and no more rows are tried on them.
    given_up: RefCell<HashSet<TopicGroupId, FixedState>>,
    /// For the loads to take.
    pub readings: RefCell<SmallVec<[(WorkCause, usize); 4]>>,
    /// Too much had to be read to keep the topics with these causes exact.
    pub broken: RefCell<SmallVec<[WorkCause; 1]>>,
    /// Of searches, and of all else.
    pub searched: Cell<usize>,
    pub tried: Cell<usize>,
}

impl<'a, 'b> RowRouter<'a, 'b> {
    #[inline]
    pub fn new(after: WorldAt<'a, 'b>, limits: &Limits, written_rows: usize) -> Self {
        let row_work_max = WORK_PER_WRITTEN_ROW.min(limits.commit_work_max);
        RowRouter {
            work_max: (limits.commit_work_max.saturating_mul(SEARCHES_PER_COMMIT))
                .saturating_add(limits.hits_max.saturating_mul(WORK_PER_HIT))
                .saturating_add(written_rows * row_work_max),
            row_work_max,
            given_up: RefCell::default(),
            after,
            search_work_max: limits.commit_work_max,
            searches_work_max: limits.searches_work_max,
            lists_nothing: limits.joined_values_max == 0,
            long_work_left: Cell::new(limits.commit_work_max.saturating_mul(LONG_SEARCHES_MAX)),
            readings: RefCell::default(),
            broken: RefCell::default(),
            searched: Cell::new(0),
            tried: Cell::new(0),
        }
    }

    /// Returns the work so far, for [`RowRouter::end_try`], unless the group is given up.
    #[inline]
    pub fn begin_try(&self, group: TopicGroupId) -> Option<usize> {
        (!self.given_up.borrow().contains(&group)).then(|| self.work())
    }

    /// Players' shares do not bound a commit, since there can be any number of players.
    #[inline]
    pub fn end_try(&self, group: TopicGroupId, before: usize) {
        if self.work() > self.work_max
            && (self.work() - before > self.row_work_max || self.work() / 2 > self.work_max)
        {
            self.give_up(group);
        }
    }

    #[cold]
    pub fn give_up(&self, group: TopicGroupId) {
        self.given_up.borrow_mut().insert(group);
        self.broken.borrow_mut().push(WorkCause::TopicGroup(group));
    }

    /// Appends the `wanted` topics of a group that have the row, merging those that have it on both sides.
    #[inline]
    pub fn find_hits(
        &self,
        (topics, id): (&mut Topics, TopicGroupId),
        (row, change): (u32, &Change),
        wanted: impl Fn(TopicId) -> bool,
        hits: &mut Vec<Hit>,
    ) {
        let Some(before) = self.begin_try(id) else {
            return;
        };
        let (tested, first) = (&topics[id].tested, hits.len());
        let is_untested = !change.columns.intersects(tested[0]) && tested.len() == 1;
        let table = self.after.catalog.table(change.table);
        self.count_look_up(topics, id, change.table);
        let is_excluded_alike = (change.old.zip(change.new))
            .is_some_and(|(old, new)| topics[id].excludes_alike(table, [old, new]));
        let mut find = |images: &[(WorldAt<'a, '_>, &[u8], Sides)]| {
            let ((), excluded) = topics.without_excluded((id, 0), (table, images[0].1), |topics| {
                for &(world_at, value, sides) in images {
                    self.for_each_topic(world_at, (topics, id), value, &wanted, |topic| {
                        hits.push(Hit {
                            row,
                            topic,
                            group: id,
                            sides,
                        })
                    })
                }
            });
            self.count_refiling(excluded, &wanted);
            self.end_try(id, before);
        };
        if let (Some(_), Some(new), true) = (change.old, change.new, is_untested) {
            return find(&[(self.after, new, Sides::BOTH)]);
        }
        let old = change.old.map(|it| (self.before(), it, Sides::BEFORE));
        let new = change.new.map(|it| (self.after, it, Sides::AFTER));
        match old.zip(new).filter(|_| is_excluded_alike) {
            // Its viewer's topics are set aside once, whichever of its hidden values have changed.
            Some((old, new)) => find(&[old, new]),
            None => old.into_iter().chain(new).for_each(|it| find(&[it])),
        }
        if hits.len() > first + 1 {
            merge(hits, first);
        }
    }

    /// May visit a topic twice.
    #[inline]
    fn for_each_topic(
        &self,
        world_at: WorldAt<'a, '_>,
        (topics, id): (&Topics, TopicGroupId),
        row: &[u8],
        wanted: impl Fn(TopicId) -> bool,
        mut visit: impl FnMut(TopicId),
    ) {
        let group = &topics[id];
        let (search, table) = (group.search(), world_at.catalog.table(group.form.table));
        if !self.passes_gate(world_at, (id, &search.gate), (table, row)) {
            return;
        }
        let mut known = KnownSemiJoins::default();
        let mut check = |topic: TopicId, fit: Fit, partner: Option<&[u8]>| {
            let cause = (!search.exact).then_some(WorkCause::Topic(topic));
            let has_row = match fit {
                _ if !wanted(topic) => return self.count_try(None, work::SEARCH),
                Fit::No => return self.count_try(cause, work::SEARCH),
                Fit::Maybe if search.boxed => topics[topic].selection().filter.matches(table, row),
                Fit::Maybe => {
                    self.selects(world_at, (topics, topic), (table, row, partner), &mut known)
                }
                Fit::Sure => true,
            };
            if has_row {
                self.count_try(cause, work::HIT);
                visit(topic);
            }
        };
        let Some(semi_join) = search.driver.map(|semi_join| &search.semi_joins[semi_join]) else {
            return group.near(table, row, |topic, fit| check(topic, fit, None));
        };
        let far = world_at.catalog.table(semi_join.table);
        if let Some(own_key) = group.own_key(table, row)
            && let Some(joined) = Filter::joining(far, (table, row), semi_join.on.iter().copied())
        {
            let mut tried = HashSet::<_, FixedState>::default();
            let mut check = |topic, fit, partner| match fit {
                Fit::Maybe if !tried.insert(topic) => check(topic, Fit::No, None),
                _ => check(topic, fit, Some(partner)),
            };
            // Under an exclusion, nearly every viewer's permit has the same partners.
            let mut met = HashSet::<_, FixedState>::default();
            let mut is_new = |partner| semi_join.excluded.is_none() || met.insert(partner);
            let (columns, permitted) = (joined.equal, group.permitted_partners(joined, far));
            if self.lists_nothing && permitted.iter().any(|it| it.filter.has_cells_in(columns)) {
                return self.give_up(id);
            }
            self.search_for(WorkCause::TopicGroup(id), world_at, |world_at| {
                for partners in permitted {
                    world_at.for_each(&partners, |partner| {
                        if is_new(partner.as_ptr())
                            && self.passes_gate(world_at, (id, &semi_join.gate), (far, partner))
                        {
                            group.near_partner(&own_key, (far, partner), |topic, fit| {
                                check(topic, fit, partner)
                            });
                        }
                        true
                    });
                }
            });
        }
    }

    /// False if no topic of the group can have `row`, or have it as a partner, whatever its key.
    #[inline]
    pub fn passes_gate(
        &self,
        at: WorldAt<'a, '_>,
        (group, gate): (TopicGroupId, &Gate),
        row: (&Table, &[u8]),
    ) -> bool {
        let passes_hints = |at: WorldAt| match gate.lists_hints {
            false => at.passes_hints(gate, row),
            // The group has topics from before this commit's bindings, and from after.
            true => [self.after, self.before()]
                .iter()
                .any(|it| at.at(it.offset).passes_hints(gate, row)),
        };
        gate.passes_tests(row.0, row.1)
            && (gate.hints().is_empty()
                || self.search_for(WorkCause::TopicGroup(group), at, passes_hints) == Some(true))
    }

    #[inline]
    pub fn before(&self) -> WorldAt<'a, 'b> {
        self.after.at(Offset(self.after.offset.0 - 1))
    }

    /// Tries the rule before anything that the player wrote. The row has passed the group's gate.
    /// `partner` is the one through which the group's driver has led to this topic.
    fn selects<'t>(
        &self,
        world_at: WorldAt<'a, '_>,
        (topics, id): (&'t Topics, TopicId),
        (table, row, partner): (&Table, &[u8], Option<&[u8]>),
        known: &mut KnownSemiJoins<'t>,
    ) -> bool {
        let (Selection { filter, semi_joins }, cause) =
            (topics[id].selection(), WorkCause::Topic(id));
        let holds = |semi_join| {
            self.search_for(cause, world_at, |at| {
                at.semi_join_holds(semi_join, (table, row))
            })
        };
        let due = |turn| {
            semi_joins
                .iter()
                .enumerate()
                .filter(move |(_, semi_join)| filter.turn_of(semi_join) == turn)
        };
        let holds_once = |(_, semi_join): (usize, &'t SemiJoin)| {
            let found = known.get(semi_join).copied().or_else(|| holds(semi_join));
            known.extend(found.map(|holds| (semi_join, holds)));
            found == Some(true)
        };
        let is_shown = filter.permits(table, row) && due(SemiJoinTurn::First).all(holds_once);
        self.count_try(
            Some(cause),
            if is_shown {
                filter.work(row)
            } else {
                work::SEARCH
            },
        );
        is_shown
            && filter.matches_key(table, row)
            && filter.passes_tests(table, row)
            && due(SemiJoinTurn::Last).all(|(at, semi_join)| {
                let far = &semi_join.filter;
                if let Some(partner) =
                    partner.filter(|_| far.guard.is_none() && !semi_join.kind.of_rule)
                    && topics.group_of(id).search().driver == Some(at)
                {
                    self.count_try(Some(cause), far.work(partner));
                    if far.matches(world_at.catalog.table(far.table), partner) {
                        return true;
                    }
                }
                match topics
                    .group_of(id)
                    .may_have_partner((at, semi_join), (table, row))
                {
                    true => {
                        let group = topics.group_of(id);
                        self.holds_for_player(
                            world_at,
                            (group, cause),
                            (at, semi_join),
                            (table, row),
                        ) == Some(true)
                    }
                    false => {
                        self.count_try(Some(cause), work::LOOKUP);
                        semi_join.kind.negated
                    }
                }
            })
    }

    /// Whether a player's own semi-join holds, without passing the hidden rows of a cell that `row` picks.
    fn holds_for_player(
        &self,
        world_at: WorldAt<'a, '_>,
        (group, cause): (&TopicGroup, WorkCause),
        (at, semi_join): (usize, &SemiJoin),
        row: (&Table, &[u8]),
    ) -> Option<bool> {
        let (far, far_table) = (
            &semi_join.filter,
            world_at.catalog.table(semi_join.filter.table),
        );
        if self.lists_nothing
            && far.has_cells_in(semi_join.columns().1)
            && semi_join.partners_of(row, far_table).is_some()
        {
            self.broken.borrow_mut().push(cause);
            return None;
        }
        let joined = || Filter::joining(far_table, row, semi_join.on.iter().copied());
        let listed = group.listed_partners((at, far), joined);
        self.search_for(cause, world_at, |world_at| match listed {
            Some(rows) => rows.iter().any(|it| world_at.has_any(it, far)) != semi_join.kind.negated,
            None => world_at.semi_join_holds(semi_join, row),
        })
    }

    /// Runs a search for the topics with one cause. `None` if it was too long, which breaks them.
    pub fn search_for<T>(
        &self,
        cause: WorkCause,
        world_at: WorldAt<'a, '_>,
        search: impl FnOnce(WorldAt<'a, '_>) -> T,
    ) -> Option<T> {
        if self.broken.borrow().last() == Some(&cause) {
            return None;
        }
        let (found, work) = self.search(world_at, (0, self.search_work_max), search);
        self.put_down_to(cause, work);
        self.broken
            .borrow_mut()
            .extend(found.is_none().then_some(cause));
        found
    }

    /// Returns its work too. It may take `most`, of which a short part and as much as `rows` are worth
    /// are sure.
    pub fn search<T>(
        &self,
        world_at: WorldAt<'a, '_>,
        (rows, most): (usize, usize),
        search: impl FnOnce(WorldAt<'a, '_>) -> T,
    ) -> (Option<T>, usize) {
        let sure = self.sure_work(rows);
        let most = most.min(self.searches_work_max.saturating_sub(self.searched.get()));
        let budget = Budget::new(most.min(sure + self.long_work_left.get()));
        let found = search(world_at.spending(&budget));
        self.searched.set(self.searched.get() + budget.spent());
        self.draw(budget.spent().saturating_sub(sure));
        ((!budget.is_exhausted()).then_some(found), budget.spent())
    }

    pub fn sure_work(&self, rows: usize) -> usize {
        SHORT_WORK_MAX.min(self.search_work_max) + rows * SEMI_JOIN_WORK_PER_ROW
    }

    /// Takes from what is left for long work, and returns whether there was enough.
    pub fn draw(&self, work: usize) -> bool {
        let left = self.long_work_left.get();
        self.long_work_left.set(left.saturating_sub(work));
        work <= left
    }

    pub fn work(&self) -> usize {
        self.searched.get() + self.tried.get()
    }

    /// For work that has been counted already.
    #[inline]
    pub fn put_down_to(&self, cause: WorkCause, work: usize) {
        self.readings.borrow_mut().push((cause, work));
    }

    #[inline]
    pub fn count_try(&self, cause: Option<WorkCause>, work: usize) {
        self.tried.set(self.tried.get() + work);
        cause.inspect(|&cause| self.put_down_to(cause, work));
    }

    /// For topics that were taken out of their group for a moment.
    #[inline]
    pub fn count_refiling(&self, topics: Vec<TopicId>, wanted: impl Fn(TopicId) -> bool) {
        for topic in topics {
            self.count_try(
                wanted(topic).then_some(WorkCause::Topic(topic)),
                work::LOOKUP,
            );
        }
    }

    /// For looking in a group on behalf of a row of `table`.
    #[inline]
    pub fn count_look_up(&self, topics: &Topics, group: TopicGroupId, table: TableId) {
        let is_crowded = topics.interest(table).is_crowded();
        self.count_try(
            is_crowded.then_some(WorkCause::TopicGroup(group)),
            work::SEARCH,
        );
    }
}

/// Sorts the hits from `first` on, and joins those of one row and topic.
pub(super) fn merge(hits: &mut Vec<Hit>, first: usize) {
    hits[first..].sort_unstable_by_key(|hit| (hit.row, hit.topic));
    let mut kept = first;
    for next in first..hits.len() {
        let hit = hits[next];
        match hits[first..kept].last_mut() {
            Some(last) if (last.row, last.topic) == (hit.row, hit.topic) => {
                last.sides = last.sides | hit.sides
            }
            _ => {
                hits[kept] = hit;
                kept += 1;
            }
        }
    }
    hits.truncate(kept);
}
