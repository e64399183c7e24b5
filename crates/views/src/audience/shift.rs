//! The rows that enter and leave when a viewer's topics change.

use super::lacking;
use crate::deltas::TopicId;
use crate::read::{Snapshot, Start};
use crate::topics::{GroupId, Subject, Topics};
use smallvec::SmallVec;
use worldkeep_query::Table;
use worldkeep_schema::TableId;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;

/// The rows of this many topics are fetched side by side, before any is read.
const PREFETCHED_TOPICS_MAX: usize = 32;

/// The topics whose rows a viewer gets, before and after. Both are sorted.
pub(super) struct Shift {
    pub old: Vec<TopicId>,
    pub new: Vec<TopicId>,
}

/// A viewer's topics on one table, old and new, arranged to tell which of them have a row.
#[derive(Default)]
struct Overlaps {
    /// A row is in one topic at most of each of these groups, which its key finds.
    exact: SmallVec<[GroupId; 2]>,
    others: Vec<TopicId>,
}

impl Shift {
    /// Writes deletes and inserts, and counts the rows of the added topics. It leaves out the rows
    /// of `touched`, which is sorted. Every other row must be in the same topics as it was before.
    pub fn write_moved_rows(
        &self,
        snapshot: Snapshot,
        topics: &mut Topics,
        touched: &[(TableId, &[u8])],
        out: &mut Vec<u8>,
    ) {
        let bytes_max = out.len() + SNAPSHOT_BYTES_MAX;
        let mut known: SmallVec<[(TableId, Overlaps); 4]> = SmallVec::new();
        let removed = lacking(&self.old, &self.new).map(|topic| (topic, false));
        let added = lacking(&self.new, &self.old).map(|topic| (topic, true));
        let moved: SmallVec<[_; PREFETCHED_TOPICS_MAX]> = removed.chain(added).collect();
        for &(topic, _) in moved.iter().take(PREFETCHED_TOPICS_MAX) {
            if let Subject::Selection(selection) = &topics[topic].subject {
                snapshot.prefetch(&selection.filter);
            }
        }
        for (topic, added) in moved {
            let group = topics.group_of(topic);
            let (table, encoder) = (snapshot.catalog.table(group.form.table), group.encoder());
            let position = known.iter().position(|(id, _)| *id == table.id());
            let position = position.unwrap_or_else(|| {
                known.push((table.id(), self.overlaps(topics, table.id())));
                known.len() - 1
            });
            let overlaps = &known[position].1;
            let alone = overlaps.others.is_empty() && overlaps.exact.len() == 1;
            let touched = rows_of(touched, table.id());
            // Of the topics that move together, the first one that has a row reports it.
            let (moving, staying) = if added {
                (&self.new, &self.old)
            } else {
                (&self.old, &self.new)
            };
            let reports = |other: TopicId| {
                staying.binary_search(&other).is_ok()
                    || other < topic && moving.binary_search(&other).is_ok()
            };
            let mut count = 0;
            for_each_row(snapshot, topics, topic, |row| {
                count += 1;
                let is_touched = touched
                    .binary_search_by(|(_, other)| (*other).cmp(row))
                    .is_ok();
                if !is_touched && (alone || !overlaps.any(snapshot, topics, (table, row), reports))
                {
                    match added {
                        true => encoder.write_insert(table, row, out),
                        false => encoder.write_delete(table, row, out),
                    }
                }
                out.len() <= bytes_max
            });
            if snapshot.budget.is_exhausted() || out.len() > bytes_max {
                return;
            }
            if added {
                topics[topic].row_count = Some(count);
            }
        }
    }

    /// Counts the rows of those new topics that have not been counted.
    pub fn count_rows(&self, snapshot: Snapshot, topics: &mut Topics) {
        for &topic in &self.new {
            if topics[topic].row_count.is_none() {
                let mut count = 0;
                for_each_row(snapshot, topics, topic, |_| {
                    count += 1;
                    true
                });
                topics[topic].row_count = Some(count).filter(|_| !snapshot.budget.is_exhausted());
            }
        }
    }

    fn overlaps(&self, topics: &Topics, table: TableId) -> Overlaps {
        let mut overlaps = Overlaps::default();
        for topic in self
            .old
            .iter()
            .copied()
            .chain(lacking(&self.new, &self.old))
        {
            let group = topics[topic].group;
            let form = &topics[group].form;
            if form.table != table || overlaps.exact.contains(&group) {
                continue;
            }
            match form.search.as_ref().is_some_and(|search| search.exact) {
                true => overlaps.exact.push(group),
                false => overlaps.others.push(topic),
            }
        }
        overlaps
    }
}

impl Overlaps {
    /// Whether `row` is in a topic that is `wanted`.
    fn any(
        &self,
        snapshot: Snapshot,
        topics: &Topics,
        (table, row): (&Table, &[u8]),
        wanted: impl Fn(TopicId) -> bool,
    ) -> bool {
        snapshot
            .budget
            .spend((self.exact.len() + self.others.len()) / 4);
        let mut found = false;
        for &group in &self.exact {
            topics[group].near(table, row, |topic, _| found |= wanted(topic));
        }
        let has_row = |topic: TopicId| match &topics[topic].subject {
            Subject::Selection(selection) => snapshot.selects(selection, row),
            Subject::Ranking(ranking) => {
                ranking.boundary.admits(table, &ranking.contest.order, row)
                    && (topics.feeds(&ranking.contest)).any(|feed| snapshot.selects(feed, row))
            }
        };
        found
            || self
                .others
                .iter()
                .any(|&topic| wanted(topic) && has_row(topic))
    }
}

fn rows_of<'t, 'r>(
    touched: &'t [(TableId, &'r [u8])],
    table: TableId,
) -> &'t [(TableId, &'r [u8])] {
    let from = &touched[touched.partition_point(|(other, _)| *other < table)..];
    &from[..from.partition_point(|(other, _)| *other == table)]
}

#[inline]
fn for_each_row<'a>(
    snapshot: Snapshot<'a, '_>,
    topics: &Topics,
    topic: TopicId,
    visit: impl FnMut(&'a [u8]) -> bool,
) {
    match &topics[topic].subject {
        Subject::Selection(selection) => {
            if !snapshot
                .catalog
                .table(selection.filter.table)
                .holds_events()
            {
                snapshot.for_each(selection, visit);
            }
        }
        Subject::Ranking(ranking) => {
            let contest = &ranking.contest;
            let rows = snapshot.first_rows(
                topics.feeds(contest),
                &contest.order,
                Start::First,
                contest.limit,
            );
            rows.into_iter().all(visit);
        }
    }
}
