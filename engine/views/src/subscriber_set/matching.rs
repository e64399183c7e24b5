//! Finds, for one transaction, the topics that have each affected row before and after it.
//!
//! The affected rows are those that it wrote, those joined to them through a semi-join, and those that
//! a ranking's boundary passes over. No other row enters or leaves any topic.

use super::counts::ChangedCounts;
use super::joining::Joins;
use super::loads::Loads;
use super::routing::{Hit, LONG_SEARCHES_MAX, RowRouter, SEMI_JOIN_WORK_PER_ROW, merge};
use super::unions::{Audience, Unions};
use crate::Limits;
use crate::deltas::{Sides, TopicId};
use crate::topics::{Boundary, BoundaryMove, Role, Topics};
use crate::work_cause::WorkCause;
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use smallvec::SmallVec;
use std::cell::RefCell;
use std::collections::{BTreeMap, BinaryHeap};
use worldkeep_schema::{ColumnMask, TableId};
use worldkeep_search::work;
use worldkeep_state::Change;

/// Stored rows that a search has found for the topics with some causes.
pub(super) struct Reached<'a> {
    pub table: TableId,
    pub rows: Vec<&'a [u8]>,
    pub causes: Vec<WorkCause>,
}

pub(super) struct Matching<'a, 'b, 'r> {
    pub router: &'r mut RowRouter<'a, 'b>,
    /// Those that some topic has. A row that was not written is its own old and new value.
    pub rows: SmallVec<[Change<'a>; 4]>,
    /// Sorted by row, with one at most for each row and topic.
    pub hits: Vec<Hit>,
    loads: &'r mut Loads,
    unions: &'r Unions,
    /// While it tries unwritten rows: the causes that have reached them. Sorted.
    reaching: Vec<WorkCause>,
    /// The new values of the written rows. Filled only if rows that were not written may be matched.
    written_values: HashSet<(TableId, &'a [u8]), FixedState>,
    /// How many of `rows` were written, and the positions of the others.
    written: usize,
    unwritten: HashMap<(TableId, &'a [u8]), u32, FixedState>,
    /// They wait until all who reach a row are known, so that it is routed once.
    pub reached: Vec<Reached<'a>>,
    /// What `hits` come to once each on an input is copied for its rankings, and the limit on that.
    hit_count: usize,
    pub(super) hits_max: usize,
    inputs_hit: bool,
    /// Whether `rows` gets those that no listed topic has, too.
    pub keeps_all: bool,
    /// Kept for its capacity.
    sort_key: RefCell<Vec<u8>>,
    pub joins: Joins,
    counts: ChangedCounts,
}

/// What is left of a [`Matching`] once it has run.
pub(super) struct Matched<'a> {
    pub rows: SmallVec<[Change<'a>; 4]>,
    /// How many of those were written. They come first.
    pub written: usize,
    pub hits: Vec<Hit>,
    pub counts: ChangedCounts,
}

impl<'a, 'b, 'r> Matching<'a, 'b, 'r> {
    /// `hits` is an empty buffer.
    #[inline]
    pub fn new(
        router: &'r mut RowRouter<'a, 'b>,
        (loads, unions): (&'r mut Loads, &'r Unions),
        hits: Vec<Hit>,
    ) -> Self {
        Matching {
            router,
            rows: SmallVec::new(),
            hits,
            loads,
            unions,
            written_values: HashSet::default(),
            written: 0,
            unwritten: HashMap::default(),
            reached: Vec::new(),
            reaching: Vec::new(),
            hit_count: 0,
            hits_max: usize::MAX,
            inputs_hit: false,
            keeps_all: false,
            sort_key: RefCell::default(),
            joins: Joins::default(),
            counts: Vec::new(),
        }
    }

    #[inline]
    pub fn run(
        mut self,
        topics: &mut Topics,
        changes: impl Iterator<Item = Change<'a>> + Clone,
        limits: &Limits,
    ) -> Matched<'a> {
        self.hits_max = limits.hits_max;
        let mut joined = false;
        for change in changes.clone() {
            joined |= !topics.interest(change.table).joining.is_empty();
            if self.add_hits(topics, (self.rows.len() as u32, &change), |_| true) || self.keeps_all
            {
                self.rows.push(change);
            }
        }
        self.written = self.rows.len();
        if joined || self.inputs_hit {
            self.follow(topics, changes, limits);
        }
        let (rows, hits, counts) = (self.rows, self.hits, self.counts);
        Matched {
            rows,
            written: self.written,
            hits,
            counts,
        }
    }

    /// Adds the rows that the changes reach through semi-joins and rankings.
    fn follow(
        &mut self,
        topics: &mut Topics,
        changes: impl Iterator<Item = Change<'a>> + Clone,
        limits: &Limits,
    ) {
        let written = changes
            .clone()
            .filter_map(|change| Some((change.table, change.new?)));
        self.written_values.extend(written);
        for change in changes {
            for position in 0..topics.interest(change.table).joining.len() {
                self.add_joined(
                    topics,
                    topics.interest(change.table).joining[position],
                    &change,
                );
            }
        }
        self.add_reached(topics);
        if self.inputs_hit {
            self.rank(topics, limits);
        }
        self.report(topics);
    }

    #[inline]
    pub fn report(&mut self, topics: &mut Topics) {
        report(self.router, (self.loads, &self.reaching), topics);
    }

    /// Tries the groups and topics that are `wanted`. Returns whether any has the row.
    #[inline]
    fn add_hits(
        &mut self,
        topics: &mut Topics,
        row: (u32, &Change),
        wanted: impl Fn(WorkCause) -> bool,
    ) -> bool {
        let first = self.hits.len();
        for position in 0..topics.interest(row.1.table).selecting.len() {
            let id = topics.interest(row.1.table).selecting[position];
            if !wanted(WorkCause::TopicGroup(id)) {
                continue;
            }
            let (role, before) = (topics[id].form.role, self.hits.len());
            let wanted = |topic| wanted(WorkCause::Topic(topic));
            (self.router).find_hits((topics, id), row, wanted, &mut self.hits);
            let new = self.hits[before..].iter();
            self.hit_count += match role {
                Role::Input => new.map(|hit| copies_for(topics, hit.topic)).sum(),
                _ => new.len(),
            };
            self.inputs_hit |= self.hits.len() > before && role == Role::Input;
        }
        self.report(topics);
        let is_had = self.hits.len() > first;
        if self.hit_count > self.hits_max {
            self.break_busiest(topics);
        }
        is_had
    }

    /// Gives up on the topics with most hits, until half the room for hits is free.
    #[cold]
    fn break_busiest(&mut self, topics: &mut Topics) {
        let mut counts = HashMap::<TopicId, usize, FixedState>::default();
        (self.hits.iter()).for_each(|hit| *counts.entry(hit.topic).or_default() += 1);
        let counts = counts
            .into_iter()
            .map(|(id, count)| (count * copies_for(topics, id), id));
        let mut busiest = BinaryHeap::from_iter(counts);
        while self.hit_count > self.hits_max / 2
            && let Some((count, id)) = busiest.pop()
        {
            self.hit_count -= count;
            topics.unlist(id);
            self.router.broken.get_mut().push(WorkCause::Topic(id));
        }
        let left = HashSet::<_, FixedState>::from_iter(busiest.into_iter().map(|it| it.1));
        self.hits.retain(|hit| left.contains(&hit.topic));
    }

    /// Adds the unwritten rows that have been reached. If that takes too long, it breaks their causes.
    fn add_reached(&mut self, topics: &mut Topics) {
        let reached = std::mem::take(&mut self.reached);
        let rows = reached
            .iter()
            .enumerate()
            .flat_map(|(search, it)| it.rows.iter().map(move |&row| (search, (it.table, row))));
        let mut searches_of = HashMap::<_, SmallVec<[usize; 2]>, FixedState>::default();
        for (search, row) in rows
            .clone()
            .filter(|it| !self.written_values.contains(&it.1))
        {
            searches_of.entry(row).or_default().push(search);
        }
        let mut by_searches = BTreeMap::<_, Vec<_>>::new();
        for (_, row) in rows {
            if let Some(searches) = searches_of.remove(&row) {
                topics.note(self.router.after, row.0, row.1);
                by_searches.entry(searches).or_default().push(row);
            }
        }
        for (searches, rows) in by_searches {
            let causes = searches.iter().flat_map(|&it| &reached[it].causes).copied();
            let audience = self.unions.audience(causes.clone());
            self.reaching.extend(causes.clone());
            self.reaching.sort_unstable();
            if !self.add_unwritten(topics, (rows, searches.len()), &audience) {
                self.router.broken.get_mut().extend(causes);
            }
            self.reaching.clear();
        }
    }

    /// For rows that so many searches have found. Returns false if it took too long.
    fn add_unwritten(
        &mut self,
        topics: &mut Topics,
        (rows, searches): (Vec<(TableId, &'a [u8])>, usize),
        audience: &Audience,
    ) -> bool {
        let mut paid_until = self.router.work() + self.router.sure_work(0);
        for (table, row) in rows {
            let change = Change {
                table,
                old: Some(row),
                new: Some(row),
                columns: ColumnMask(0),
            };
            let known = self.unwritten.get(&(table, row)).copied();
            let position = known.unwrap_or(self.rows.len() as u32);
            if self.add_hits(topics, (position, &change), |it| audience.has(it)) && known.is_none()
            {
                self.unwritten.insert((table, row), position);
                self.rows.push(change);
            }
            paid_until += searches * SEMI_JOIN_WORK_PER_ROW;
            if !(self.router).draw(self.router.work().saturating_sub(paid_until)) {
                return false;
            }
            paid_until = paid_until.max(self.router.work());
        }
        true
    }

    /// Moves the boundaries, then replaces the hits on inputs with hits on their rankings.
    fn rank(&mut self, topics: &mut Topics, limits: &Limits) {
        let (mut boundaries_before, boundary_bytes) = (Vec::new(), topics.boundary_bytes());
        let work_max = limits.commit_work_max.saturating_mul(LONG_SEARCHES_MAX);
        let mut moving = self.ranking_hits(topics);
        // An input may have been asked about such a row for another ranking's sake.
        moving.retain(|hit| (hit.row as usize) < self.written || hit.sides != Sides::BOTH);
        for hits in moving.chunk_by(|left, right| left.topic == right.topic) {
            if topics[hits[0].topic].listed && self.unions.has(WorkCause::Topic(hits[0].topic)) {
                // Each boundary that moves may come to a long row.
                if topics.boundary_bytes() > limits.subscription_bytes_max / 2
                    && topics.boundary_bytes() > boundary_bytes
                {
                    self.router
                        .broken
                        .get_mut()
                        .push(WorkCause::Topic(hits[0].topic));
                    continue;
                }
                boundaries_before.extend(self.move_boundary(topics, hits, work_max));
                self.report(topics);
            }
        }
        drop(moving);
        self.add_reached(topics);
        let mut ranked = self.ranking_hits(topics);
        ranked.retain(|hit| !topics[hit.group].form.role.is_count());
        let ranked = ranked.into_iter().map(|hit| {
            let moved = boundaries_before.binary_search_by_key(&hit.topic, |(topic, _)| *topic);
            let before = moved.ok().map(|position| &boundaries_before[position].1);
            let sides = self.within(topics, hit, before);
            Hit { sides, ..hit }
        });
        let ranked: Vec<Hit> = ranked.filter(|hit| hit.sides != Sides::NEITHER).collect();
        self.hits
            .retain(|hit| topics[hit.group].form.role != Role::Input);
        self.hits.extend(ranked);
        merge(&mut self.hits, 0);
    }

    /// For each ranking, the rows that any of its inputs has. Sorted by ranking.
    fn ranking_hits(&self, topics: &Topics) -> Vec<Hit> {
        let mut hits = Vec::new();
        for hit in self
            .hits
            .iter()
            .filter(|hit| topics[hit.group].form.role == Role::Input)
        {
            for &ranking in &topics[hit.topic].dependents {
                let (topic, group) = (TopicId(ranking), topics[TopicId(ranking)].group);
                hits.push(Hit {
                    topic,
                    group,
                    ..*hit
                });
            }
        }
        merge(&mut hits, 0);
        hits.sort_by_key(|hit| hit.topic);
        hits
    }

    /// The sides on which a row of a ranking's inputs is also within its boundary.
    fn within(&self, topics: &Topics, hit: Hit, before: Option<&Boundary>) -> Sides {
        let ranking = topics[hit.topic]
            .ranking()
            .expect("only rankings depend on inputs");
        let (change, order) = (&self.rows[hit.row as usize], &ranking.spec.order);
        let table = self.router.after.catalog.table(change.table);
        let admits = |boundary: &Boundary, row: Option<_>| {
            row.is_some_and(|row| {
                boundary.admits((table, order), row, &mut self.sort_key.borrow_mut())
            })
        };
        Sides::new(
            hit.sides.before() && admits(before.unwrap_or(&ranking.state.boundary), change.old),
            hit.sides.after() && admits(&ranking.state.boundary, change.new),
        )
    }

    /// Returns the ranking with its boundary from before, if that moved.
    fn move_boundary(
        &mut self,
        topics: &mut Topics,
        hits: &[Hit],
        work_max: usize,
    ) -> Option<(TopicId, Boundary)> {
        let id = hits[0].topic;
        let growth: i32 = hits
            .iter()
            .map(|&hit| self.within(topics, hit, None).growth())
            .sum();
        let (after, spec) = (self.router.after, &topics[id].ranking()?.spec);
        let (table, limit, cause) = (spec.table, spec.limit, WorkCause::Topic(id));
        self.router
            .count_try(Some(cause), hits.len() * work::RANKED_ROW);
        if topics[id].born == after.offset {
            return None;
        }
        let count = topics[id].row_count()?.saturating_add_signed(growth) as usize;
        if topics.role(id).is_count() {
            self.counts
                .extend((growth != 0).then_some((id, topics[id].row_count()?)));
            topics.set_count(id, count as u32);
            return None;
        }
        let changes = hits.iter().map(|hit| {
            let Change { old, new, .. } = self.rows[hit.row as usize];
            [
                old.filter(|_| hit.sides.before()),
                new.filter(|_| hit.sides.after()),
            ]
        });
        let (moved, work) = self.router.search(after, (hits.len(), work_max), |after| {
            topics.with_ranking_state((after, id), |state, reader| {
                let table = after.catalog.table(reader.spec.table);
                state.note((table, &reader.spec.order), changes);
                state.settle(reader, count)
            })
        });
        let crossed = moved.as_ref().map_or(0, |moved| moved.crossed.len());
        self.router
            .put_down_to(cause, work + crossed * work::UNWRITTEN_ROW);
        topics.set_row_count(id, limit.min(count + crossed) as u32);
        let Some(BoundaryMove { from, crossed }) = moved else {
            self.router.broken.get_mut().push(cause);
            return None;
        };
        let reached = |rows| Reached {
            table,
            rows,
            causes: vec![cause],
        };
        self.reached
            .extend((!crossed.is_empty()).then(|| reached(crossed)));
        Some((id, from?))
    }
}

/// How many hits one on this selection becomes.
fn copies_for(topics: &Topics, id: TopicId) -> usize {
    topics[id].dependents.len().max(1)
}

/// Hands over the router's readings. The rest of the commit does nothing for the topics that only
/// heavy players hold.
#[inline]
pub(super) fn report(
    router: &mut RowRouter,
    (loads, reaching): (&mut Loads, &[WorkCause]),
    topics: &mut Topics,
) {
    let verdicts = loads.verdicts;
    while let Some((cause, work)) = router.readings.get_mut().pop() {
        loads.add_shared(cause, work, reaching);
    }
    if loads.verdicts > verdicts {
        unlist_those_of_heavy(loads, topics);
    }
}

#[cold]
fn unlist_those_of_heavy(loads: &Loads, topics: &mut Topics) {
    for cause in loads.causes_of_heavy() {
        if let WorkCause::Topic(topic) = cause {
            topics.unlist(topic);
        }
    }
}
