//! Finds, for one transaction, the topics that have each affected row before and after it.
//!
//! The affected rows are those that it wrote, those joined to them through a link, and those that
//! a ranking's boundary passes over. No other row enters or leaves any topic.

use super::routing::{Hit, Router, merge};
use crate::accounts::{Holders, Payer};
use crate::budget::{Budget, work};
use crate::deltas::{Sides, TopicId};
use crate::read::Snapshot;
use crate::topics::{Boundary, Fit, Group, GroupId, Role, Subject, Topics};
use foldhash::fast::FixedState;
use hashbrown::HashSet;
use smallvec::SmallVec;
use worldkeep_query::{Filter, Table};
use worldkeep_schema::{ColumnMask, TableId};
use worldkeep_state::Change;

/// Added to the budget for shared links, for each row that they did not ask to have routed.
pub(crate) const LINK_WORK_PER_ROW: usize = 64;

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
        }
    }

    /// Each ranking may take `ranking_work_max`.
    #[inline]
    pub fn run(
        &mut self,
        topics: &mut Topics,
        changes: impl Iterator<Item = Change<'a>> + Clone,
        ranking_work_max: usize,
    ) {
        let mut linked = false;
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
        if self.feeds_hit {
            self.rank(topics, ranking_work_max);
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
    fn add_unwritten(
        &mut self,
        topics: &mut Topics,
        (table, row): (TableId, &'a [u8]),
        payer: Option<Payer>,
    ) {
        let Router {
            accounts, after, ..
        } = self.router;
        accounts.charge(work::UNWRITTEN_ROW, || payer);
        if accounts.stop_of(payer).is_none() && self.known.insert((table, row)) {
            (after.budget).raise(payer.map_or(0, |_| LINK_WORK_PER_ROW));
            let change = Change {
                table,
                old: Some(row),
                new: Some(row),
                columns: ColumnMask(0),
            };
            self.add(topics, change);
        }
    }

    fn add_joined(&mut self, topics: &mut Topics, id: GroupId, change: &Change) {
        let (group, after) = (&topics[id], self.router.after);
        let (near, far) = (
            after.catalog.table(group.form.table),
            after.catalog.table(change.table),
        );
        (self.router.accounts).charge(work::SEARCH, || group.holders.payer());
        let mut joined_rows = Vec::new();
        for (position, link) in group.search().links.iter().enumerate() {
            let joined_on = link
                .on
                .iter()
                .any(|&(_, column)| change.columns.contains(column));
            let matters = joined_on || change.columns.intersects(group.tested[1 + position]);
            if link.table != change.table || !matters || near.holds_events() {
                continue;
            }
            for partner in change.old.into_iter().chain(change.new) {
                let payer = match group.search().driver == Some(position) {
                    true => self.payer_for(topics, group, (far, partner)),
                    false => Some(group.holders.payer()),
                };
                let on = link.on.iter().map(|&(near, far)| (far, near));
                if let Some(payer) = payer
                    && let Some(joined) = Filter::joining(near, (far, partner), on)
                {
                    self.router.follow_links(payer, after, |after: Snapshot| {
                        joined_rows.extend(after.scan(&joined).map(|row| (row, payer)));
                    });
                }
            }
        }
        for (row, payer) in joined_rows {
            self.add_unwritten(topics, (near.id(), row), payer);
        }
        if after.budget.is_exhausted() {
            self.broken_groups.push(id);
        }
    }

    /// Who pays for the topics that may join through `partner`. `None` if there are no such topics.
    fn payer_for(
        &self,
        topics: &Topics,
        group: &Group,
        (far, partner): (&Table, &[u8]),
    ) -> Option<Option<Payer>> {
        let mut payers = Holders::default();
        group.near(far, partner, |topic, fit| {
            let payer = topics[topic].holders.payer();
            self.router.accounts.charge(work::SEARCH, || payer);
            if fit != Fit::No {
                payers.add(payer);
            }
        });
        (!payers.is_empty()).then(|| payers.payer())
    }

    /// Moves the boundaries, then replaces the hits on feeds with hits on their rankings.
    fn rank(&mut self, topics: &mut Topics, work_max: usize) {
        let mut boundaries_before = Vec::new();
        for hits in self
            .ranking_hits(topics)
            .chunk_by(|left, right| left.topic == right.topic)
        {
            let (ranking, budget) = (hits[0].topic, Budget::new(work_max));
            let payer = topics[ranking].holders.payer();
            if self.router.accounts.stop_of(payer).is_none() {
                boundaries_before.extend(self.move_boundary(topics, hits, &budget));
                self.router.settle(&budget, payer);
                if payer.is_none() && budget.is_exhausted() {
                    self.broken_rankings.push(ranking);
                }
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
                    self.router.accounts.charge(work::RANKED_ROW, || payer);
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
            row.is_some_and(|row| boundary.admits(table, order, row))
        };
        Sides::new(
            hit.sides.before() && admits(before.unwrap_or(&ranking.boundary), change.old),
            hit.sides.after() && admits(&ranking.boundary, change.new),
        )
    }

    /// Returns the ranking with its boundary from before, if that moved.
    fn move_boundary(
        &mut self,
        topics: &mut Topics,
        hits: &[Hit],
        budget: &Budget,
    ) -> Option<(TopicId, Boundary)> {
        let id = hits[0].topic;
        let growth: i32 = hits
            .iter()
            .map(|&hit| self.within(topics, hit, None).growth())
            .sum();
        if growth == 0 || topics[id].born == self.router.after.offset {
            return None;
        }
        let ranking = topics[id].ranking()?;
        let count = topics[id].row_count?.saturating_add_signed(growth) as usize;
        let (snapshot, feeds) = (
            self.router.after.spending(budget),
            topics.feeds(&ranking.contest),
        );
        let standing = ranking
            .contest
            .settle(snapshot, feeds, (&ranking.boundary, count));
        if budget.is_exhausted() {
            return None;
        }
        let (table, payer) = (ranking.contest.table, topics[id].holders.payer());
        for row in standing.crossed {
            self.add_unwritten(topics, (table, row), payer);
        }
        topics[id].row_count = Some(standing.row_count as u32);
        let Subject::Ranking(ranking) = &mut topics[id].subject else {
            return None;
        };
        Some((
            id,
            std::mem::replace(&mut ranking.boundary, standing.boundary),
        ))
    }
}
