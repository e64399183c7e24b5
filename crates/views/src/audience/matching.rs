//! Finds, for one transaction, the topics that have each affected row before and after it.
//!
//! The affected rows are those that it wrote, those joined to them through a link, and those that
//! a ranking's boundary passes over. No other row enters or leaves any topic.

use crate::budget::Budget;
use crate::deltas::{Sides, TopicId};
use crate::read::Snapshot;
use crate::topics::{Boundary, Group, GroupId, Role, Subject, Topics};
use foldhash::fast::FixedState;
use hashbrown::HashSet;
use smallvec::SmallVec;
use worldkeep_query::Filter;
use worldkeep_schema::{ColumnMask, Offset, TableId};
use worldkeep_state::Change;

#[derive(Clone, Copy, Debug)]
pub(super) struct Hit {
    /// A position among the affected rows.
    pub row: u32,
    pub topic: TopicId,
    /// The topic's. Having it here saves most commits from reading the topic at all.
    pub group: GroupId,
    pub sides: Sides,
}

pub(super) struct Matching<'a, 'b> {
    /// The world after the transaction.
    after: Snapshot<'a, 'b>,
    /// Those that some topic has. A row that was not written is its own old and new value.
    pub rows: SmallVec<[Change<'a>; 4]>,
    /// Sorted by row, with one at most for each row and topic.
    pub hits: Vec<Hit>,
    /// Too much had to be read to keep these exact.
    pub broken_groups: Vec<GroupId>,
    pub broken_rankings: Vec<TopicId>,
    /// The stored rows that have been matched. Filled only if rows that were not written may be.
    known: HashSet<(TableId, &'a [u8]), FixedState>,
    feeds_hit: bool,
}

/// Appends the topics of a group that have the row, merging those that have it on both sides.
#[inline]
pub(super) fn find_hits(
    after: Snapshot,
    (topics, id): (&Topics, GroupId),
    (row, change): (u32, &Change),
    hits: &mut Vec<Hit>,
) {
    let (group, first) = (&topics[id], hits.len());
    let mut find = |snapshot, value, sides| {
        for_each_topic(snapshot, (topics, group), value, |topic| {
            hits.push(Hit {
                row,
                topic,
                group: id,
                sides,
            })
        });
    };
    if let Some(new) = change.new
        && !change.columns.intersects(group.tested[0])
        && change.old.is_some()
        && group.tested.len() == 1
    {
        return find(after, new, Sides::BOTH);
    }
    if let Some(old) = change.old {
        find(after.at(Offset(after.offset.0 - 1)), old, Sides::BEFORE);
    }
    if let Some(new) = change.new {
        find(after, new, Sides::AFTER);
    }
    if hits.len() > first + 1 {
        merge(hits, first);
    }
}

/// May visit a topic twice.
#[inline]
fn for_each_topic(
    snapshot: Snapshot,
    (topics, group): (&Topics, &Group),
    row: &[u8],
    mut visit: impl FnMut(TopicId),
) {
    let (search, table) = (group.search(), snapshot.catalog.table(group.form.table));
    let mut check = |topic: TopicId, is_certain: bool| {
        if is_certain || snapshot.selects(topics[topic].selection(), row) {
            visit(topic);
        }
    };
    let Some(link) = search.driver.map(|link| &search.links[link]) else {
        return group.near(table, row, check);
    };
    let far = snapshot.catalog.table(link.table);
    if let Some(joined) = Filter::joining(far, (table, row), link.on.iter().copied()) {
        snapshot
            .scan(&joined)
            .for_each(|partner| group.near(far, partner, &mut check));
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

impl<'a, 'b> Matching<'a, 'b> {
    /// `hits` is an empty buffer. The snapshot's budget is for links.
    #[inline]
    pub fn new(after: Snapshot<'a, 'b>, hits: Vec<Hit>) -> Self {
        Matching {
            after,
            rows: SmallVec::new(),
            hits,
            broken_groups: Vec::new(),
            broken_rankings: Vec::new(),
            known: HashSet::default(),
            feeds_hit: false,
        }
    }

    /// Returns the work that the rankings took, each of which may take `ranking_work_max`.
    #[inline]
    pub fn run(
        &mut self,
        topics: &mut Topics,
        changes: impl Iterator<Item = Change<'a>> + Clone,
        ranking_work_max: usize,
    ) -> usize {
        let mut linked = false;
        for change in changes.clone() {
            linked |= !topics.interest(change.table).linking.is_empty();
            self.add(topics, change);
        }
        if !linked && !self.feeds_hit {
            return 0;
        }
        let written = changes
            .clone()
            .filter_map(|change| Some((change.table, change.new?)));
        self.known.extend(written);
        for change in changes {
            for &group in &topics.interest(change.table).linking {
                self.add_joined(topics, group, &change);
            }
        }
        match self.feeds_hit {
            true => self.rank(topics, ranking_work_max),
            false => 0,
        }
    }

    #[inline]
    fn add(&mut self, topics: &Topics, change: Change<'a>) {
        let (row, first) = (self.rows.len() as u32, self.hits.len());
        for &id in &topics.interest(change.table).selecting {
            let (group, before) = (&topics[id], self.hits.len());
            find_hits(self.after, (topics, id), (row, &change), &mut self.hits);
            self.feeds_hit |= self.hits.len() > before && group.form.role == Role::Feed;
            if group.tested.len() > 1 && self.after.budget.is_exhausted() {
                self.broken_groups.push(id);
            }
        }
        if self.hits.len() > first {
            self.rows.push(change);
        }
    }

    /// Adds a stored row, unless it has been matched already.
    fn add_unwritten(&mut self, topics: &Topics, table: TableId, row: &'a [u8]) {
        if self.known.insert((table, row)) {
            let change = Change {
                table,
                old: Some(row),
                new: Some(row),
                columns: ColumnMask(0),
            };
            self.add(topics, change);
        }
    }

    fn add_joined(&mut self, topics: &Topics, id: GroupId, change: &Change) {
        let (group, after) = (&topics[id], self.after);
        let (near, far) = (
            after.catalog.table(group.form.table),
            after.catalog.table(change.table),
        );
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
                let mut watched = group.search().driver != Some(position);
                if !watched {
                    group.near(far, partner, |_, _| watched = true);
                }
                let on = link.on.iter().map(|&(near, far)| (far, near));
                if watched && let Some(joined) = Filter::joining(near, (far, partner), on) {
                    after
                        .scan(&joined)
                        .for_each(|row| self.add_unwritten(topics, near.id(), row));
                }
            }
        }
        if after.budget.is_exhausted() {
            self.broken_groups.push(id);
        }
    }

    /// Moves the boundaries, then replaces the hits on feeds with hits on their rankings.
    fn rank(&mut self, topics: &mut Topics, work_max: usize) -> usize {
        let mut boundaries_before = Vec::new();
        let mut work = 0;
        for hits in self
            .ranking_hits(topics)
            .chunk_by(|left, right| left.topic == right.topic)
        {
            let budget = Budget::new(work_max);
            boundaries_before.extend(self.move_boundary(topics, hits, &budget));
            work += budget.spent();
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
        work
    }

    /// For each ranking, the rows that any of its feeds has. Sorted by ranking.
    fn ranking_hits(&self, topics: &Topics) -> Vec<Hit> {
        let mut hits = Vec::new();
        for hit in self
            .hits
            .iter()
            .filter(|hit| topics[hit.group].form.role == Role::Feed)
        {
            let rankings = topics[hit.topic].followers.iter();
            hits.extend(rankings.map(|&ranking| TopicId(ranking)).map(|topic| Hit {
                topic,
                group: topics[topic].group,
                ..*hit
            }));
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
        let table = self.after.catalog.table(change.table);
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
        if growth == 0 || topics[id].born == self.after.offset {
            return None;
        }
        let ranking = topics[id].ranking()?;
        let count = topics[id].row_count?.saturating_add_signed(growth) as usize;
        let (snapshot, feeds) = (self.after.spending(budget), topics.feeds(&ranking.contest));
        let standing = ranking
            .contest
            .settle(snapshot, feeds, (&ranking.boundary, count));
        if budget.is_exhausted() {
            self.broken_rankings.push(id);
            return None;
        }
        for row in standing.crossed {
            self.add_unwritten(topics, ranking.contest.table, row);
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
