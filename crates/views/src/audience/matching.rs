//! Finds, for one transaction, the topics that have each affected row before and after it.
//!
//! The affected rows are those that it wrote, those joined to them through a link, and those that
//! a ranking's boundary passes over. No other row enters or leaves any topic.

use super::joining::{Steady, Unindexed};
use super::routing::{Hit, Router, merge};
use crate::Limits;
use crate::accounts::Payer;
use crate::budget::{Budget, work};
use crate::deltas::{Sides, TopicId};
use crate::topics::{Boundary, GroupId, Move, Role, Topics};
use foldhash::fast::FixedState;
use hashbrown::HashSet;
use smallvec::SmallVec;
use std::cell::RefCell;
use worldkeep_query::Filter;
use worldkeep_schema::{ColumnMask, TableId};
use worldkeep_state::Change;

/// Added to the budget for shared links, for each row that they did not ask to have routed.
pub(crate) const LINK_WORK_PER_ROW: usize = 64;

type Cause = (GroupId, Option<Payer>);

pub(super) struct Matching<'a, 'b> {
    pub router: Router<'a, 'b>,
    /// Those that some topic has. A row that was not written is its own old and new value.
    pub rows: SmallVec<[Change<'a>; 4]>,
    /// Sorted by row, with one at most for each row and topic.
    pub hits: Vec<Hit>,
    /// Too much had to be read to keep these exact.
    pub broken_groups: SmallVec<[GroupId; 2]>,
    pub broken_rankings: Vec<TopicId>,
    /// The stored rows that have been matched. Filled only if rows that were not written may be.
    known: HashSet<(TableId, &'a [u8]), FixedState>,
    feeds_hit: bool,
    /// Kept for its capacity.
    sort_key: RefCell<Vec<u8>>,
    /// The searches that links have caused, and for whom unless a rule did.
    pub joined: HashSet<(Option<Cause>, Filter), FixedState>,
    pub steady: RefCell<Steady>,
    pub unindexed: Vec<Unindexed>,
}

impl<'a, 'b> Matching<'a, 'b> {
    /// `hits` is an empty buffer.
    #[inline]
    pub fn new(router: Router<'a, 'b>, hits: Vec<Hit>) -> Self {
        Matching {
            router,
            rows: SmallVec::new(),
            hits,
            broken_groups: SmallVec::new(),
            broken_rankings: Vec::new(),
            known: HashSet::default(),
            feeds_hit: false,
            sort_key: RefCell::default(),
            joined: HashSet::default(),
            steady: RefCell::default(),
            unindexed: Vec::new(),
        }
    }

    #[inline]
    pub fn run(
        &mut self,
        topics: &mut Topics,
        changes: impl Iterator<Item = Change<'a>> + Clone,
        limits: &Limits,
    ) {
        let mut linked = false;
        self.router.unlist_stopped(topics);
        for change in changes.clone() {
            linked |= !topics.interest(change.table).linking.is_empty();
            self.add(topics, change);
        }
        if !linked && !self.feeds_hit {
            return;
        }
        let written = changes
            .clone()
            .filter_map(|change| Some((change.table, change.new?)));
        self.known.extend(written);
        for change in changes {
            for position in 0..topics.interest(change.table).linking.len() {
                self.add_joined(
                    topics,
                    topics.interest(change.table).linking[position],
                    &change,
                );
            }
        }
        if !self.unindexed.is_empty() {
            self.add_unindexed(topics, limits.commit_work_max);
        }
        if self.feeds_hit {
            self.rank(topics, limits);
        }
    }

    #[inline]
    fn add(&mut self, topics: &mut Topics, change: Change<'a>) {
        let (row, first) = (self.rows.len() as u32, self.hits.len());
        for &id in &topics.interest(change.table).selecting {
            let (group, before) = (&topics[id], self.hits.len());
            (self.router).find_hits((topics, id), (row, &change), &mut self.hits);
            self.feeds_hit |= self.hits.len() > before && group.form.role == Role::Feed;
            if group.tested.len() > 1 && self.router.after.budget.is_exhausted() {
                self.broken_groups.push(id);
            }
        }
        if self.hits.len() > first {
            self.rows.push(change);
        }
        self.router.unlist_stopped(topics);
    }

    /// Adds a stored row for `payer`'s sake, unless it has been matched already.
    pub fn add_unwritten(
        &mut self,
        topics: &mut Topics,
        (table, row): (TableId, &'a [u8]),
        payer: Option<Payer>,
        is_guarded: bool,
    ) {
        let Router {
            accounts, after, ..
        } = self.router;
        if accounts.stop_of(payer).is_none() && self.known.insert((table, row)) {
            (after.budget).raise(payer.map_or(0, |_| LINK_WORK_PER_ROW));
            let change = Change {
                table,
                old: Some(row),
                new: Some(row),
                columns: ColumnMask(0),
            };
            self.router.is_free = is_guarded;
            self.add(topics, change);
            self.router.is_free = false;
        }
    }

    /// Moves the boundaries, then replaces the hits on feeds with hits on their rankings.
    fn rank(&mut self, topics: &mut Topics, limits: &Limits) {
        let mut boundaries_before = Vec::new();
        // A ranking that must be read again would cost as much in its viewers' snapshots.
        let mut shared_work_left = limits.request_work_max.max(limits.commit_work_max);
        for hits in self
            .ranking_hits(topics)
            .chunk_by(|left, right| left.topic == right.topic)
        {
            let (ranking, payer) = (hits[0].topic, topics[hits[0].topic].holders.payer());
            if self.router.accounts.stop_of(payer).is_some() {
                continue;
            }
            let own_work = limits.commit_work_max.min(hits.len() * LINK_WORK_PER_ROW);
            let budget = Budget::new(match payer {
                Some(_) => limits.commit_work_max,
                None => own_work + shared_work_left,
            });
            let contest = &topics[ranking].ranking().expect("a ranking").contest;
            let is_guarded = (contest.feeds.iter()).any(|&feed| topics.group_of(feed).is_guarded);
            boundaries_before.extend(self.move_boundary(topics, hits, (&budget, is_guarded)));
            self.router.settle(&budget, payer, is_guarded);
            if payer.is_none() {
                shared_work_left = budget.left().min(shared_work_left);
                self.broken_rankings
                    .extend(budget.is_exhausted().then_some(ranking));
            }
        }
        let ranked = self.ranking_hits(topics).into_iter().map(|hit| {
            let moved = boundaries_before.binary_search_by_key(&hit.topic, |(topic, _)| *topic);
            let before = moved.ok().map(|position| &boundaries_before[position].1);
            let sides = self.within(topics, hit, before);
            Hit { sides, ..hit }
        });
        let ranked: Vec<Hit> = ranked.filter(|hit| hit.sides != Sides::NEITHER).collect();
        self.hits
            .retain(|hit| topics[hit.group].form.role != Role::Feed);
        self.hits.extend(ranked);
        merge(&mut self.hits, 0);
    }

    /// For each ranking, the rows that any of its feeds has. Sorted by ranking.
    fn ranking_hits(&self, topics: &Topics) -> Vec<Hit> {
        let mut hits = Vec::new();
        for hit in self
            .hits
            .iter()
            .filter(|hit| topics[hit.group].form.role == Role::Feed)
        {
            for &ranking in &topics[hit.topic].followers {
                let (topic, ranking) = (TopicId(ranking), &topics[TopicId(ranking)]);
                let (group, payer) = (ranking.group, ranking.holders.payer());
                if self.router.accounts.stop_of(payer).is_none() {
                    self.router
                        .charge_for(&topics[hit.group], work::RANKED_ROW, || payer);
                    hits.push(Hit {
                        topic,
                        group,
                        ..*hit
                    });
                }
            }
        }
        merge(&mut hits, 0);
        hits.sort_by_key(|hit| hit.topic);
        hits
    }

    /// The sides on which a row of a ranking's feeds is also within its boundary.
    fn within(&self, topics: &Topics, hit: Hit, before: Option<&Boundary>) -> Sides {
        let ranking = topics[hit.topic]
            .ranking()
            .expect("feeds are followed by rankings");
        let (change, order) = (&self.rows[hit.row as usize], &ranking.contest.order);
        let table = self.router.after.catalog.table(change.table);
        let admits = |boundary: &Boundary, row: Option<_>| {
            row.is_some_and(|row| {
                boundary.admits((table, order), row, &mut self.sort_key.borrow_mut())
            })
        };
        Sides::new(
            hit.sides.before() && admits(before.unwrap_or(&ranking.standing.boundary), change.old),
            hit.sides.after() && admits(&ranking.standing.boundary, change.new),
        )
    }

    /// Returns the ranking with its boundary from before, if that moved.
    fn move_boundary(
        &mut self,
        topics: &mut Topics,
        hits: &[Hit],
        (budget, is_guarded): (&Budget, bool),
    ) -> Option<(TopicId, Boundary)> {
        let id = hits[0].topic;
        let growth: i32 = hits
            .iter()
            .map(|&hit| self.within(topics, hit, None).growth())
            .sum();
        let (after, payer) = (self.router.after, topics[id].holders.payer());
        if topics[id].born == after.offset {
            return None;
        }
        let count = topics[id].row_count?.saturating_add_signed(growth) as usize;
        let changes = hits.iter().map(|hit| {
            let Change { old, new, .. } = self.rows[hit.row as usize];
            [
                old.filter(|_| hit.sides.before()),
                new.filter(|_| hit.sides.after()),
            ]
        });
        let Move { from, crossed } =
            topics.with_standing((after.spending(budget), id), |standing, field| {
                let table = after.catalog.table(field.contest.table);
                standing.note((table, &field.contest.order), changes);
                standing.settle(field, count)
            });
        if budget.is_exhausted() {
            return None;
        }
        let contest = &topics[id].ranking()?.contest;
        let (table, limit) = (contest.table, contest.limit);
        topics[id].row_count = Some(limit.min(count + crossed.len()) as u32);
        (self.router).charge_piece(crossed.len() * work::UNWRITTEN_ROW, payer, is_guarded);
        for row in crossed {
            self.add_unwritten(topics, (table, row), payer, is_guarded);
        }
        Some((id, from?))
    }
}
