//! Finds, for one transaction, the topics that have each affected row before and after it.
//!
//! The affected rows are those that it wrote, those joined to them through a link, and those that
//! a ranking's boundary passes over. No other row enters or leaves any topic.

use super::joining::Joins;
use super::routing::{Hit, Router, merge};
use crate::Limits;
use crate::accounts::Accounts;
use crate::deltas::{Sides, TopicId};
use crate::meter::Meter;
use crate::topics::{Boundary, Move, QUICK_WORK_PER_ROW, Role, Topics};
use foldhash::fast::FixedState;
use hashbrown::HashSet;
use smallvec::SmallVec;
use std::cell::RefCell;
use worldkeep_schema::{ColumnMask, TableId};
use worldkeep_search::work;
use worldkeep_state::Change;

/// What a commit may always spend on a row that a link or a ranking has it route.
pub(super) const LINK_WORK_PER_ROW: usize = 64;
/// So much of routing a row that was not written goes on no meter. Another player may be the cause.
const UNMETERED_WORK_PER_ROW: usize = 256;
/// For each row that takes a free place in a ranking that keeps its own order. It stands for reading
/// the candidates again, which comes at a time that depends on when the ranking was made.
const REPLACEMENT_PRICE: usize = 256;

pub(super) struct Matching<'a, 'b, 'r> {
    pub router: &'r mut Router<'a, 'b>,
    /// Those that some topic has. A row that was not written is its own old and new value.
    pub rows: SmallVec<[Change<'a>; 4]>,
    /// Sorted by row, with one at most for each row and topic.
    pub hits: Vec<Hit>,
    accounts: &'r mut Accounts,
    /// The stored rows that have been matched. Filled only if rows that were not written may be.
    known: HashSet<(TableId, &'a [u8]), FixedState>,
    feeds_hit: bool,
    /// Kept for its capacity.
    sort_key: RefCell<Vec<u8>>,
    pub joins: Joins,
}

/// What is left of a [`Matching`] once it has run.
pub(super) struct Matched<'a> {
    pub rows: SmallVec<[Change<'a>; 4]>,
    pub hits: Vec<Hit>,
}

impl<'a, 'b, 'r> Matching<'a, 'b, 'r> {
    /// `hits` is an empty buffer.
    #[inline]
    pub fn new(router: &'r mut Router<'a, 'b>, accounts: &'r mut Accounts, hits: Vec<Hit>) -> Self {
        Matching {
            router,
            rows: SmallVec::new(),
            hits,
            accounts,
            known: HashSet::default(),
            feeds_hit: false,
            sort_key: RefCell::default(),
            joins: Joins::default(),
        }
    }

    #[inline]
    pub fn run(
        mut self,
        topics: &mut Topics,
        changes: impl Iterator<Item = Change<'a>> + Clone,
        limits: &Limits,
    ) -> Matched<'a> {
        let mut linked = false;
        for change in changes.clone() {
            linked |= !topics.interest(change.table).linking.is_empty();
            self.add(topics, change);
        }
        if linked || self.feeds_hit {
            self.follow(topics, changes, limits);
        }
        let (rows, hits) = (self.rows, self.hits);
        Matched { rows, hits }
    }

    /// Adds the rows that the changes reach through links and rankings.
    fn follow(
        &mut self,
        topics: &mut Topics,
        changes: impl Iterator<Item = Change<'a>> + Clone,
        limits: &Limits,
    ) {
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
        self.add_unindexed(topics, limits.commit_work_max);
        if self.feeds_hit {
            self.rank(topics, limits);
        }
        self.report(topics);
    }

    /// Hands over the meters' readings.
    #[inline]
    pub fn report(&mut self, topics: &mut Topics) {
        report(self.router, self.accounts, topics);
    }

    #[inline]
    fn add(&mut self, topics: &mut Topics, change: Change<'a>) {
        let (row, first) = (self.rows.len() as u32, self.hits.len());
        for &id in &topics.interest(change.table).selecting {
            let (group, before) = (&topics[id], self.hits.len());
            (self.router).find_hits((topics, id), (row, &change), &mut self.hits);
            self.feeds_hit |= self.hits.len() > before && group.form.role == Role::Feed;
        }
        if self.hits.len() > first {
            self.rows.push(change);
        }
        self.report(topics);
    }

    /// Adds stored rows, unless they have been matched already. Returns false if it took too long.
    pub fn add_unwritten(
        &mut self,
        topics: &mut Topics,
        table: TableId,
        rows: Vec<&'a [u8]>,
    ) -> bool {
        let mut paid_until = self.router.work() + self.router.sure_work(0);
        for row in rows {
            if self.known.insert((table, row)) {
                let change = Change {
                    table,
                    old: Some(row),
                    new: Some(row),
                    columns: ColumnMask(0),
                };
                self.router.unmetered_until = self.router.work() + UNMETERED_WORK_PER_ROW;
                self.add(topics, change);
                self.router.unmetered_until = 0;
            }
            paid_until += LINK_WORK_PER_ROW;
            if !self
                .router
                .draw(self.router.work().saturating_sub(paid_until))
            {
                return false;
            }
            paid_until = paid_until.max(self.router.work());
        }
        true
    }

    /// Moves the boundaries, then replaces the hits on feeds with hits on their rankings.
    fn rank(&mut self, topics: &mut Topics, limits: &Limits) {
        let mut boundaries_before = Vec::new();
        // A ranking that must be read again would cost as much in its viewers' snapshots.
        let work_max = limits.request_work_max.max(limits.commit_work_max);
        for hits in self
            .ranking_hits(topics)
            .chunk_by(|left, right| left.topic == right.topic)
        {
            if topics[hits[0].topic].listed {
                boundaries_before.extend(self.move_boundary(topics, hits, work_max));
                self.report(topics);
            }
        }
        let ranked = self.ranking_hits(topics).into_iter().map(|hit| {
            let moved = boundaries_before.binary_search_by_key(&hit.topic, |(topic, _)| *topic);
            let before = moved.ok().map(|position| &boundaries_before[position].1);
            let sides = self.within(topics, hit, before);
            Hit { sides, ..hit }
        });
        let ranked: Vec<Hit> = ranked.filter(|hit| hit.sides != Sides::NEITHER).collect();
        for hits in ranked.chunk_by(|left, right| left.topic == right.topic) {
            self.count_moves(topics, hits);
        }
        self.hits
            .retain(|hit| topics[hit.group].form.role != Role::Feed);
        self.hits.extend(ranked);
        merge(&mut self.hits, 0);
    }

    /// Counts the price of the rows that one ranking's boundary has let in or out.
    fn count_moves(&self, topics: &Topics, hits: &[Hit]) {
        let (id, mut price) = (hits[0].topic, 0);
        let ranking = topics[id].ranking().expect("a ranking");
        for hit in hits.iter().filter(|hit| hit.sides != Sides::BOTH) {
            let is_unwritten = self.rows[hit.row as usize].columns.is_empty();
            let is_replacement =
                is_unwritten && hit.sides.after() && ranking.standing.capacity() > 0;
            price += ranking.contest.feeds.len() * work::LOOKUP
                + usize::from(is_unwritten) * work::UNWRITTEN_ROW
                + usize::from(is_replacement) * REPLACEMENT_PRICE;
        }
        (self.router).count_search((Meter::Topic(id), is_guarded(topics, id)), price);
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
        work_max: usize,
    ) -> Option<(TopicId, Boundary)> {
        let id = hits[0].topic;
        let growth: i32 = hits
            .iter()
            .map(|&hit| self.within(topics, hit, None).growth())
            .sum();
        let (after, contest) = (self.router.after, &topics[id].ranking()?.contest);
        let (table, limit, meter) = (contest.table, contest.limit, Meter::Topic(id));
        let is_guarded = is_guarded(topics, id);
        let is_written = |hit: &&Hit| !self.rows[hit.row as usize].columns.is_empty();
        let compared = hits.iter().filter(is_written).count() * work::RANKED_ROW;
        self.router
            .count_try(Some(meter).filter(|_| !is_guarded), compared);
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
        let (moved, work) = self.router.search(after, (hits.len(), work_max), |after| {
            topics.with_standing((after, id), |standing, field| {
                let table = after.catalog.table(field.contest.table);
                standing.note((table, &field.contest.order), changes);
                standing.settle(field, count)
            })
        });
        let crossed = moved.as_ref().map_or(0, |moved| moved.crossed.len());
        // Where the boundary stood depends on when the ranking was made, so short steps have a price.
        let ranking = topics[id].ranking()?;
        let steps = (2 + crossed + hits.len()) * ranking.contest.feeds.len();
        if moved.is_none() || ranking.standing.capacity() == 0 && work > steps * QUICK_WORK_PER_ROW
        {
            self.router.count_search((meter, is_guarded), work);
        }
        topics[id].row_count = Some(limit.min(count + crossed) as u32);
        let from = moved.and_then(|Move { from, crossed }| {
            self.add_unwritten(topics, table, crossed).then_some(from)
        });
        self.router
            .broken
            .get_mut()
            .extend(from.is_none().then_some(meter));
        Some((id, from??))
    }
}

fn is_guarded(topics: &Topics, ranking: TopicId) -> bool {
    let contest = &topics[ranking].ranking().expect("a ranking").contest;
    (contest.feeds.iter()).any(|&feed| topics.group_of(feed).is_guarded)
}

/// Hands over the meters' readings. The rest of the commit does nothing for the topics that only
/// overdrawn players hold.
#[inline]
pub(super) fn report(router: &mut Router, accounts: &mut Accounts, topics: &mut Topics) {
    while let Some((meter, work)) = router.readings.get_mut().pop() {
        accounts.count(meter, work);
    }
    if accounts.find_overdrawn() {
        unlist_those_of_overdrawn(accounts, topics);
    }
}

#[cold]
fn unlist_those_of_overdrawn(accounts: &Accounts, topics: &mut Topics) {
    for (meter, holds) in accounts.meters_of_overdrawn() {
        if let Meter::Topic(topic) = meter
            && topics[topic].holders == holds
        {
            topics.unlist(topic);
        }
    }
}
