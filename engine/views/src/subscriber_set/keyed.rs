//! The commonest commit: it moves no view, and its rows' keys say which topics have them.
//!
//! The [router](crate::DeltaRouter) finds those and writes the operations. Only a row that changes a topic's
//! size is looked up here, since the limits depend on that.

use super::SubscriberSet;
use super::routing::Hit;
use crate::deltas::Sides;
use crate::topics::{TopicGroup, TopicGroupId, for_each_short_code};
use crate::{DeltaSteps, Deltas};
use worldkeep_query::{Catalog, Table};
use worldkeep_schema::ColumnMask;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_search::WorldAt;
use worldkeep_state::{Applied, Change, World};

/// Kept from one commit to the next for its capacity.
#[derive(Default)]
pub(super) struct KeyedCommit {
    /// All are asked for first, so that their waits for memory overlap.
    look_ups: Vec<LookUp>,
    /// The positions of the changes that the router needs.
    passed: Vec<u32>,
}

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
    /// Returns whether `changes` are such a commit, as far as that shows before [`SubscriberSet::end_keyed`].
    #[inline]
    pub fn begin_keyed<'a>(
        &mut self,
        world: &World,
        catalog: &Catalog,
        changes: impl Iterator<Item = Change<'a>>,
    ) -> bool {
        let (KeyedCommit { look_ups, passed }, mut bytes) = (&mut self.keyed, 0);
        look_ups.clear();
        passed.clear();
        for (row, change) in (0..).zip(changes) {
            let (interest, table) = (
                self.topics.interest(change.table),
                catalog.table(change.table),
            );
            if !(interest.joining.is_empty() && interest.listing.is_empty())
                || interest.is_crowded()
            {
                return false;
            }
            let mut is_passed = false;
            for &id in &interest.selecting {
                let (group, mut is_keyed) = (&self.topics[id], false);
                if let Some(columns) = group.key_columns {
                    (is_keyed, is_passed) = (true, true);
                    bytes += change.new.or(change.old).map_or(0, <[u8]>::len);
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
            passed.extend(is_passed.then_some(row));
            let mut anchors = interest.anchors.iter().map(|&id| &self.topics[id]);
            if anchors.any(|it| it.is_followed_in(&change) && it.may_have(world, table, &change)) {
                return false;
            }
        }
        bytes <= SNAPSHOT_BYTES_MAX.min(self.limits.deltas_bytes_max) / 2
    }

    /// Leaves the same changes to the router. `None` if the commit needs [`SubscriberSet::commit`] after
    /// all, and then nothing has changed.
    #[inline]
    pub fn end_keyed(
        &mut self,
        after: WorldAt,
        applied: &Applied,
        deltas: &mut Deltas,
    ) -> Option<DeltaSteps> {
        if !self.keyed.look_ups.is_empty() {
            self.count_keyed(after, applied).then_some(())?;
        }
        if self.keyed.passed.is_empty() {
            return Some(DeltaSteps::default());
        }
        self.topics.pass_instructions(deltas);
        for &row in &self.keyed.passed {
            deltas
                .instructions
                .add_change(&applied.change(row as usize));
        }
        Some(deltas.end_keyed_commit())
    }

    /// Returns false instead if a topic may get too many rows.
    fn count_keyed(&mut self, after: WorldAt, applied: &Applied) -> bool {
        let mut hits = std::mem::take(&mut self.hits);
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
        let fits = (hits.iter().filter(|it| it.sides == Sides::AFTER)).all(has_room);
        for hit in hits.drain(..).filter(|_| fits) {
            self.count(after, &applied.change(hit.row as usize), &hit);
        }
        self.hits = hits;
        fits
    }
}
