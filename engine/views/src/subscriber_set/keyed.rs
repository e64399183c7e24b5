//! The commonest commit: it moves no view, and its rows' keys say which topics have them.
//!
//! That takes one look-up for each row and group, and no search, budget or account.

use super::SubscriberSet;
use super::op_order::sort_rows;
use super::routing::Hit;
use crate::Deltas;
use crate::deltas::Sides;
use crate::topics::TopicGroupId;
use worldkeep_query::Catalog;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_search::{WorldAt, work};
use worldkeep_state::{Applied, Change, World};

/// One that is yet to be made. All of a commit's are asked for first, so that their waits for memory overlap.
pub(super) struct LookUp {
    code: u64,
    row: u32,
    group: TopicGroupId,
    sides: Sides,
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
        let mut bytes = 0;
        self.look_ups.clear();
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
            for &group in &interest.selecting {
                let topics = &self.topics[group];
                let is_keyed = topics.for_each_code(table, &change, |code, sides| {
                    bytes += change.new.or(change.old).map_or(0, <[u8]>::len);
                    self.look_ups.push(LookUp {
                        code,
                        row,
                        group,
                        sides,
                    });
                });
                if !is_keyed && topics.may_have(world, table, &change) {
                    return false;
                }
            }
            let mut anchors = interest.anchors.iter().map(|&id| &self.topics[id]);
            if anchors.any(|it| it.is_followed_in(&change) && it.may_have(world, table, &change)) {
                return false;
            }
        }
        bytes <= SNAPSHOT_BYTES_MAX.min(self.limits.deltas_bytes_max) / 2
    }

    /// Writes the operations for the same changes. Returns false, and
    /// has then changed nothing, if the commit needs [`SubscriberSet::commit`] after all.
    #[inline]
    pub fn end_keyed(&mut self, after: WorldAt, applied: &Applied, deltas: &mut Deltas) -> bool {
        for &LookUp {
            code,
            row,
            group,
            sides,
        } in &self.look_ups
        {
            if let Some(topic) = self.topics[group].topic_with(code) {
                if sides != Sides::BOTH {
                    self.topics.prefetch(topic);
                }
                self.hits.push(Hit {
                    row,
                    topic,
                    group,
                    sides,
                });
            }
        }
        if self.hits.is_empty() {
            return true;
        }
        let mut hits = std::mem::take(&mut self.hits);
        let has_room = |hit: &Hit| match (self.topics[hit.topic].row_count(), &self.limits) {
            (Some(count), limits) => count as usize + hits.len() <= limits.rows_max,
            // One that this commit takes too far is caught at its next row.
            (None, limits) => {
                usize::from(self.topics[hit.topic].growth) <= limits.uncounted_growth_max()
            }
        };
        let fits = (hits.iter().filter(|it| it.sides == Sides::AFTER)).all(has_room);
        let catalog = after.catalog;
        if fits {
            self.tried += hits.len() * (work::SEARCH + work::HIT);
            sort_rows(catalog, |row| applied.change(row), &mut hits);
            for hits in hits.chunk_by_mut(|left, right| left.row == right.row) {
                let change = applied.change(hits[0].row as usize);
                self.write_shared(catalog, &change, hits, deltas);
                hits.iter()
                    .for_each(|hit| _ = self.count(after, &change, hit));
            }
        }
        hits.clear();
        self.hits = hits;
        fits
    }
}
