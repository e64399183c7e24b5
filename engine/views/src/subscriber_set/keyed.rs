//! The commonest commit: its rows' keys say which topics have them, and it slides one view at most.
//!
//! The [router](crate::DeltaRouter) finds those and writes the operations. Only a row that changes a topic's
//! size is looked up here, since the limits depend on that. A view that slides to cells in which the commit wrote
//! nothing gets the shared operations like any other, and then those cells.

use super::cells::MovedCell;
use super::op_order::{OpOrder, OwnOps};
use super::routing::Hit;
use super::sliding::Windows;
use super::view_move::{may_end, prefetch};
use super::{SubscriberId, SubscriberSet};
use crate::deltas::Sides;
use crate::topics::{TopicGroup, TopicGroupId, for_each_short_code};
use crate::{DeltaSteps, Deltas, Eviction};
use worldkeep_query::{Catalog, Table};
use worldkeep_schema::ColumnMask;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_search::{Lapses, WorldAt};
use worldkeep_state::{Applied, Change, World};
use worldkeep_store::SlotId;

/// Of an operation for a client.
const HEADER_BYTES_MAX: usize = 3;
/// A large commit's first part in so many tells how much of it the router will need, if that part has this many rows.
const GROWTH_FORESEEN: u32 = 8;
const FORESEEING_ROWS_MIN: u32 = 1024;

/// Kept from one commit to the next for its capacity.
#[derive(Default)]
pub(super) struct KeyedCommit {
    /// All are asked for first, so that their waits for memory overlap.
    look_ups: Vec<LookUp>,
    anchors: Vec<LookUp>,
    slide: Option<Slide>,
    /// What the router may write because several groups get the same rows.
    repeated_bytes: usize,
}

/// One that a keyed commit has found, and that is yet to be made.
struct Slide(SubscriberId, Windows);

#[derive(Clone, Copy)]
struct LookUp {
    code: u64,
    row: u32,
    group: TopicGroupId,
    sides: Sides,
}

/// Whether a change may give one of a group's topics more rows or fewer, or its cell table another size.
#[inline]
fn may_resize((group, columns): (&TopicGroup, ColumnMask), table: &Table, change: &Change) -> bool {
    change.old.zip(change.new).is_none_or(|(old, new)| {
        change.columns.intersects(columns)
            || group.table_count > 0 && group.encoder().resizes(table, [old, new], change.columns)
    })
}

impl SubscriberSet {
    /// Returns whether it is such a commit, as far as that shows before [`SubscriberSet::end_keyed`].
    /// Unless that makes it one, those that it has passed to the router must be dropped again.
    #[inline]
    pub fn begin_keyed(
        &mut self,
        world: &World,
        catalog: &Catalog,
        applied: &Applied,
        deltas: &mut Deltas,
    ) -> bool {
        let (
            KeyedCommit {
                look_ups,
                anchors,
                repeated_bytes,
                ..
            },
            mut bytes,
        ) = (&mut self.keyed, 0);
        let bytes_max = SNAPSHOT_BYTES_MAX.min(self.limits.deltas_bytes_max) / 2;
        let repeated_max = self.limits.deltas_bytes_max / 2;
        look_ups.clear();
        anchors.clear();
        *repeated_bytes = 0;
        let count = applied.changes_and_events().len() as u32;
        for row in 0..count {
            if row == count / GROWTH_FORESEEN && row >= FORESEEING_ROWS_MIN {
                deltas.instructions.expect_growth(GROWTH_FORESEEN as usize);
            }
            let rows = applied.row_pair(row as usize);
            // An update that leaves its row in a topic is sent as it was logged, but for its header and columns left out.
            let update_bytes = applied.logged_bytes(row as usize) + HEADER_BYTES_MAX;
            if let Some(updates) = self.topics.plain_updates(rows.table)
                && updates.has(&rows)
            {
                if updates.groups > 0 {
                    bytes += updates.groups * update_bytes.min(rows.bytes.len() / 2);
                    *repeated_bytes +=
                        (deltas.instructions).add_change(rows, updates.groups, update_bytes);
                }
                if bytes > bytes_max || *repeated_bytes > repeated_max {
                    return false;
                }
                continue;
            }
            let change = applied.change(row as usize);
            let (interest, table) = (
                self.topics.interest(change.table),
                catalog.table(change.table),
            );
            if !(interest.joining.is_empty() && interest.listing.is_empty())
                || interest.is_crowded()
            {
                return false;
            }
            let (mut groups, mut op_bytes) = (0, update_bytes);
            for &id in &interest.selecting {
                let (group, mut is_keyed) = (&self.topics[id], false);
                if let Some(columns) = group.key_columns {
                    (is_keyed, groups) = (true, groups + 1);
                    let whole = change.new.or(change.old).map_or(0, <[u8]>::len);
                    if change.old.and(change.new).is_some() && !change.columns.intersects(columns) {
                        bytes += update_bytes.min(whole);
                    } else {
                        (bytes, op_bytes) = (bytes + whole, rows.bytes.len());
                    }
                    if group.long_keys > 0 || may_resize((group, columns), table, &change) {
                        let are_short =
                            for_each_short_code((table, columns), &change, |code, sides| {
                                group.prefetch(code);
                                look_ups.push(LookUp {
                                    code,
                                    row,
                                    group: id,
                                    sides,
                                });
                            });
                        is_keyed = are_short || group.long_keys == 0;
                    }
                }
                if !is_keyed && group.may_have(world, table, &change) {
                    return false;
                }
            }
            if groups > 0 {
                *repeated_bytes += deltas.instructions.add_change(rows, groups, op_bytes);
            }
            if bytes > bytes_max || *repeated_bytes > repeated_max {
                return false;
            }
            for &id in &interest.anchors {
                let group = &self.topics[id];
                if !group.is_followed_in(&change) {
                    continue;
                }
                // It keeps its row, which changes in what is followed.
                let is_kept = |columns: &ColumnMask| !may_resize((group, *columns), table, &change);
                let is_keyed = group.anchor_columns.filter(is_kept).is_some_and(|columns| {
                    for_each_short_code((table, columns), &change, |code, sides| {
                        group.prefetch(code);
                        anchors.push(LookUp {
                            code,
                            row,
                            group: id,
                            sides,
                        });
                    })
                });
                if !is_keyed && group.may_have(world, table, &change) {
                    return false;
                }
            }
        }
        true
    }

    /// Leaves the commit to the router. `None` if the commit needs [`SubscriberSet::commit`] after
    /// all, and then nothing has changed. A slide must be [made](SubscriberSet::write_slide) next.
    #[inline]
    pub fn end_keyed(
        &mut self,
        after: WorldAt,
        applied: &Applied,
        deltas: &mut Deltas,
    ) -> Option<DeltaSteps> {
        if !(self.keyed.look_ups.is_empty() && self.keyed.anchors.is_empty()) {
            let mut hits = std::mem::take(&mut self.hits);
            let found = self.look_up(after, applied, &mut hits);
            for hit in hits.drain(..).filter(|_| found.is_some()) {
                self.count(after, &applied.change(hit.row as usize), &hit);
            }
            self.hits = hits;
            found?;
        }
        if !deltas.instructions.has_open_commit() && !self.has_slide() {
            return Some(DeltaSteps::default());
        }
        self.topics.pass_instructions(deltas);
        Some(deltas.end_keyed_commit(self.keyed.repeated_bytes))
    }

    #[inline]
    pub fn has_slide(&self) -> bool {
        self.keyed.slide.is_some()
    }

    /// `None` if a topic may get too many rows, or the commit moves views in any other way.
    fn look_up(&mut self, after: WorldAt, applied: &Applied, hits: &mut Vec<Hit>) -> Option<()> {
        for it in &self.keyed.look_ups {
            if let Some(topic) = self.topics[it.group].topic_with(it.code) {
                self.topics.prefetch(topic);
                hits.push(Hit {
                    row: it.row,
                    topic,
                    group: it.group,
                    sides: it.sides,
                });
            }
        }
        let has_room = |hit: &Hit| match (self.topics[hit.topic].row_count(), &self.limits) {
            (Some(count), limits) => count as usize + hits.len() <= limits.rows_max,
            // One that this commit takes too far is caught at its next row.
            (None, limits) => {
                usize::from(self.topics[hit.topic].growth) <= limits.uncounted_growth_max()
            }
        };
        let found = |it: &LookUp| Some((self.topics[it.group].topic_with(it.code)?, it.row));
        let mut anchors = self.keyed.anchors.iter().filter_map(found);
        let anchor = anchors.next();
        anchor.inspect(|it| self.topics.prefetch(it.0));
        anchor.inspect(|it| self.topics.prefetch_subject(it.0));
        let fits = (hits.iter().filter(|it| it.sides == Sides::AFTER)).all(has_room);
        (fits && anchors.next().is_none()).then_some(())?;
        let Some((anchor, row)) = anchor else {
            return Some(());
        };
        let [id] = self.topics[anchor].dependents[..] else {
            return None;
        };
        let windows = self.find_cells(after, (id, anchor), applied.change(row as usize).new)?;
        let is_plain = self.loads.verdicts == self.heeded_verdicts
            && !applied
                .changes_and_events()
                .any(|it| self.touches_cells(&it));
        is_plain.then(|| self.keyed.slide = Some(Slide(id, windows)))
    }

    /// Its steps must be [added](Deltas::add_to_keyed_commit) to those of its commit.
    pub fn write_slide(&mut self, after: WorldAt, deltas: &mut Deltas) {
        let Slide(id, windows) = self.keyed.slide.take().expect("it has one");
        if deltas.op_bytes() > self.limits.deltas_bytes_max {
            self.evict(id, Eviction::TooLong, deltas);
        }
        if self.has_time_for(id, usize::MAX, deltas) {
            let subscriber = &self.subscribers[SlotId(id)];
            let (connection, lapses) = (
                subscriber.connection,
                Lapses::new(subscriber.principal.identity),
            );
            let (budget, start) = (self.move_budget(), deltas.ops.len());
            let own = after.spending(&budget).minding(&lapses);
            let (moved, movers) = self.slide(own, (id, windows), deltas);
            let mut ops = OwnOps::new(&mut deltas.ops, OpOrder::AsWritten);
            let found = prefetch(own, &self.topics, &moved);
            // It has found nothing if all cells have tables.
            let is_begun = found.is_empty() || may_end(own, &self.topics, &moved, &found);
            let mut found = found.into_iter();
            for (is_added, (_, topic)) in moved {
                if is_begun && !budget.is_exhausted() && ops.len() <= SNAPSHOT_BYTES_MAX {
                    let cell = MovedCell {
                        topic,
                        is_added,
                        found: found.next().flatten(),
                        is_touched: false,
                        written: &[],
                    };
                    cell.write(own, &mut self.topics, (&mut ops, SNAPSHOT_BYTES_MAX));
                }
            }
            let (bytes, (copies, copied_bytes)) = (ops.len(), ops.finish());
            if self.end_move(own, (id, &movers), (is_begun, bytes), deltas) {
                self.topics.pass_instructions(deltas);
                deltas.add_last(connection, start, (&copies, copied_bytes));
            } else {
                deltas.ops.truncate(start);
            }
        }
        self.topics.sweep();
    }
}
