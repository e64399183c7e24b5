//! The rows that enter and leave when a viewer's topics change.

use super::overlaps::Overlaps;
use super::{Subscription, TopicIds, lacking};
use crate::deltas::TopicId;
use crate::topics::{ENCODED_BYTES_MAX, Field, QUICK_WORK_PER_ROW, Subject, Topics};
use smallvec::SmallVec;
use worldkeep_query::Meter;
use worldkeep_schema::TableId;
use worldkeep_search::{Budget, Snapshot, conceal_order, work};

/// The rows of this many topics are fetched side by side, before any is read.
const PREFETCHED_TOPICS_MAX: usize = 32;

/// The topics whose rows a viewer gets, before and after. Both are sorted.
pub(super) struct Shift {
    pub old: TopicIds,
    pub new: TopicIds,
    pub hidden: HiddenTables,
    /// Draws the order in which topics are written. That of their ids would show which were made.
    pub shuffle: u64,
}

/// The tables whose topics depend on hidden rows. They are read apart, and only the rows that
/// enter and leave are charged for.
#[derive(Default)]
pub(super) struct HiddenTables {
    tables: SmallVec<[TableId; 8]>,
}

impl HiddenTables {
    #[inline]
    pub fn add(&mut self, subscription: &Subscription) {
        let plan = &subscription.prepared.plan;
        if subscription.fingerprint().is_some()
            && plan.hides_rows()
            && !self.tables.contains(&plan.table())
        {
            self.tables.push(plan.table());
        }
    }

    #[inline]
    pub fn meter(&self, table: TableId) -> Meter {
        if self.tables.contains(&table) {
            Meter::Hidden
        } else {
            Meter::Open
        }
    }
}

impl Shift {
    #[inline]
    fn turn_of(&self, topic: TopicId) -> (u64, TopicId) {
        let turn = fastrand::Rng::with_seed(self.shuffle ^ u64::from(topic.0)).u64(..);
        (turn, topic)
    }

    /// The rows that it is sure to pass over and be charged for, as far as that is known without reading.
    pub fn least_work(&self, snapshot: Snapshot, topics: &Topics) -> usize {
        let moved = lacking(&self.old, &self.new).chain(lacking(&self.new, &self.old));
        let open =
            moved.filter(|&it| self.hidden.meter(topics.group_of(it).form.table) == Meter::Open);
        let rows = |id: TopicId| match &topics[id].subject {
            Subject::Selection(selection) => snapshot.least_rows_to_pass(selection),
            Subject::Ranking(_) => 0,
        };
        // Other viewers decide which small topics are encoded, so no small one counts.
        let stored = open.filter(|&it| topics.encoded(it, true).is_none());
        let large = stored.map(rows).filter(|&it| it > ENCODED_BYTES_MAX);
        large.map(|rows| work::LOOKUP + rows).sum()
    }

    /// Writes deletes and inserts, and counts the rows of the added topics. It leaves out the rows
    /// of `touched`, which is sorted. Every other row must be in the same topics as it was before.
    /// It gives up once it has written more than `room` bytes. `note` is told what each topic is charged.
    pub fn write_moved_rows(
        &self,
        snapshot: Snapshot,
        topics: &mut Topics,
        touched: &[(TableId, &[u8])],
        (out, room): (&mut Vec<u8>, usize),
        mut note: impl FnMut(TopicId, usize),
    ) {
        let bytes_max = out.len() + room;
        let mut known: SmallVec<[(TableId, Overlaps); 4]> = SmallVec::new();
        let removed = lacking(&self.old, &self.new).map(|topic| (topic, false));
        let added = lacking(&self.new, &self.old).map(|topic| (topic, true));
        let mut moved: SmallVec<[_; PREFETCHED_TOPICS_MAX]> = removed.chain(added).collect();
        prefetch(snapshot, topics, &moved);
        moved.sort_unstable_by_key(|&(topic, added)| (added, self.turn_of(topic)));
        let charged = |out: &[u8]| snapshot.budget.open_spent() + out.len() / work::BYTES_PER_ROW;
        for (topic, added) in moved {
            let before = charged(out);
            let table = topics.group_of(topic).form.table;
            let position = known.iter().position(|(id, _)| *id == table);
            let position = position.unwrap_or_else(|| {
                known.push((
                    table,
                    Overlaps::new(
                        topics,
                        table,
                        self.old
                            .iter()
                            .copied()
                            .chain(lacking(&self.new, &self.old)),
                    ),
                ));
                known.len() - 1
            });
            let (overlaps, meter) = (&known[position].1, self.hidden.meter(table));
            if let Some(ops) = topics.encoded(topic, added).filter(|_| overlaps.are_none()) {
                out.extend_from_slice(ops);
                let rows = topics[topic].row_count.expect("encoded rows were counted");
                snapshot.budget.spend(rows as usize);
                match meter {
                    Meter::Open => snapshot.budget.charge_as_unshared(work::LOOKUP),
                    _ => snapshot.on(meter, |it| {
                        _ = it.budget.spend(work::LOOKUP + rows as usize)
                    }),
                }
            } else {
                let besides = (overlaps, rows_of(touched, table));
                let written = snapshot.on(meter, |snapshot| {
                    self.write_stored_rows(
                        snapshot,
                        topics,
                        (topic, added),
                        besides,
                        (out, bytes_max),
                    )
                });
                snapshot
                    .budget
                    .spend(if meter == Meter::Open { 0 } else { written });
            }
            note(topic, charged(out) - before);
            if snapshot.budget.is_exhausted() || out.len() > bytes_max {
                return;
            }
        }
    }

    /// Reads one topic that is added or removed. If that ends in time, the topic keeps what was found.
    /// Returns how many rows it wrote.
    fn write_stored_rows<'a>(
        &self,
        snapshot: Snapshot<'a, '_>,
        topics: &mut Topics,
        (topic, added): (TopicId, bool),
        (overlaps, touched): (&Overlaps, &[(TableId, &[u8])]),
        (out, bytes_max): (&mut Vec<u8>, usize),
    ) -> usize {
        let group = topics.group_of(topic);
        let (table, encoder) = (snapshot.catalog.table(group.form.table), group.encoder());
        let write = |row, is_insert, out: &mut Vec<u8>| match is_insert {
            true => encoder.write_insert(table, row, out),
            false => encoder.write_delete(table, row, out),
        };
        // Of the topics that move together, the first one that has a row reports it.
        let (moving, staying) = match added {
            true => (&self.new, &self.old),
            false => (&self.old, &self.new),
        };
        let reports = |other: TopicId| {
            staying.binary_search(&other).is_ok()
                || self.turn_of(other) < self.turn_of(topic) && moving.binary_search(&other).is_ok()
        };
        let (alone, own_group) = (overlaps.are_none(), topics[topic].group);
        // A topic that nobody holds is about to be dropped, or may be one player's own rows.
        let conceals = self.hidden.meter(table.id()) == Meter::Hidden;
        let mut keeps = alone && topics[topic].holders > 0 && (conceals || !group.is_guarded);
        // What the next viewer saves by that must be known, since it is charged all the same.
        if let Subject::Selection(selection) = &topics[topic].subject {
            keeps = keeps && snapshot.is_direct(selection);
        }
        let mut written = 0;
        let (start, mut count, mut kept) = (out.len(), 0, SmallVec::<[&[u8]; 64]>::new());
        let visit = |row: &'a [u8]| {
            count += 1;
            let is_touched = touched
                .binary_search_by(|(_, other)| (*other).cmp(row))
                .is_ok();
            // A touched row is tried too, since another player's topic may have had it touched.
            if (alone
                || !overlaps.any(
                    snapshot,
                    topics,
                    (table, row, own_group),
                    (reports, |_, _| true),
                ))
                && !is_touched
            {
                write(row, added, out);
                written += 1;
            }
            keeps &= !is_touched && out.len() - start <= ENCODED_BYTES_MAX;
            if keeps {
                kept.push(row);
            }
            out.len() <= bytes_max
        };
        if conceals {
            let mut rows = SmallVec::<[_; 64]>::new();
            for_each_row(snapshot, topics, topic, |row| {
                rows.push(row);
                true
            });
            if !snapshot.budget.is_exhausted() {
                conceal_order(&mut rows);
                rows.into_iter().all(visit);
            }
        } else {
            for_each_row(snapshot, topics, topic, visit);
        }
        if snapshot.budget.is_exhausted() || out.len() > bytes_max {
            return written;
        }
        if keeps {
            let end = out.len();
            kept.iter().for_each(|row| write(row, !added, out));
            let (own, opposite) = out[start..].split_at(end - start);
            match added {
                true => topics.keep_encoded(topic, own, opposite),
                false => topics.keep_encoded(topic, opposite, own),
            }
            out.truncate(end);
        }
        topics[topic].row_count = Some(count);
        written
    }

    /// Counts the rows of the new topics. Returns those for which the budget was enough. Those that
    /// depend on hidden rows have `hidden_work` instead.
    pub fn count_rows(
        &self,
        snapshot: Snapshot,
        topics: &mut Topics,
        hidden_work: usize,
    ) -> TopicIds {
        let apart = Budget::with(hidden_work, None);
        let count_one = |&topic: &TopicId| {
            let snapshot = match self.hidden.meter(topics.group_of(topic).form.table) {
                Meter::Hidden if snapshot.budget.hidden.is_some() => snapshot.spending(&apart),
                _ => snapshot,
            };
            if snapshot.budget.is_exhausted() {
                return false;
            }
            let mut count = 0;
            match (&topics[topic].subject, topics[topic].row_count) {
                (Subject::Selection(selection), Some(known)) if snapshot.is_direct(selection) => {
                    count = known;
                    (snapshot.budget).charge_as_unshared(work::LOOKUP + known as usize);
                }
                _ => for_each_row(snapshot, topics, topic, |_| {
                    count += 1;
                    true
                }),
            }
            let is_counted = !snapshot.budget.is_exhausted();
            if is_counted {
                topics[topic].row_count = Some(count);
            }
            is_counted
        };
        let counted = self.new.iter().copied().filter(count_one).collect();
        snapshot.budget.spend_on(Meter::Hidden, apart.spent());
        counted
    }
}

/// Asks for memory in rounds, so that the waits of all the topics overlap.
fn prefetch(snapshot: Snapshot, topics: &Topics, moved: &[(TopicId, bool)]) {
    let mut stored = SmallVec::<[TopicId; PREFETCHED_TOPICS_MAX]>::new();
    for &(topic, added) in moved.iter().take(PREFETCHED_TOPICS_MAX) {
        if !topics.prefetch_encoded(topic, added) {
            topics.prefetch_subject(topic);
            stored.push(topic);
        }
    }
    snapshot.prefetch(stored.iter().filter_map(|&id| match &topics[id].subject {
        Subject::Selection(selection) => Some(&selection.filter),
        Subject::Ranking(_) => None,
    }));
}

fn rows_of<'t, 'r>(
    touched: &'t [(TableId, &'r [u8])],
    table: TableId,
) -> &'t [(TableId, &'r [u8])] {
    let from = &touched[touched.partition_point(|(other, _)| *other < table)..];
    &from[..from.partition_point(|(other, _)| *other == table)]
}

#[inline]
pub(super) fn for_each_row<'a>(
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
            // It costs what its encoded rows do, unless it has to be sorted afresh. So it may
            // take what is left, and a look-up for each row that this could pay for.
            let (left, count) = (snapshot.budget.left(), topics[topic].row_count.unwrap_or(0));
            let quick = (1 + count as usize) * QUICK_WORK_PER_ROW;
            let apart = Budget::with(left + quick.min(left * (work::LOOKUP + 1)), None);
            let read = |field: &Field<'a, '_, '_>| ranking.standing.rows(field);
            let rows = topics.with_field(snapshot.spending(&apart), &ranking.contest, read);
            if apart.is_exhausted() {
                return snapshot.budget.exhaust();
            }
            let is_quick = ranking.standing.capacity() > 0
                || apart.spent() <= (1 + rows.len()) * QUICK_WORK_PER_ROW;
            snapshot.budget.spend(if is_quick {
                work::LOOKUP + rows.len()
            } else {
                apart.spent()
            });
            rows.into_iter().all(visit);
        }
    }
}
