//! Bounds the bytes that one commit brings a connection.
//!
//! What a transaction writes is small. But one written row can move any number of long rows through
//! a semi-join or past a `LIMIT`, and a short update can move a long row into a view.

use super::matching::Matched;
use super::{SubscriberId, SubscriberSet};
use crate::deltas::TopicId;
use crate::{Deltas, Eviction, Limits};
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use worldkeep_query::Catalog;
use worldkeep_schema::TableId;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_state::Change;
use worldkeep_store::SlotId;

pub(super) type TopicSet = HashSet<TopicId, FixedState>;

impl Matched<'_> {
    #[inline]
    pub fn may_be_oversized(&self, limits: &Limits) -> bool {
        let bytes_of = |row: &Change| row.new.or(row.old).map_or(0, <[u8]>::len);
        // A row is encoded for each choice of columns, and a group's topics have the same.
        let by_group = (self.hits).chunk_by(|a, b| (a.row, a.group) == (b.row, b.group));
        let encoded = by_group.map(|hits| bytes_of(&self.rows[hits[0].row as usize]));
        encoded.sum::<usize>() > SNAPSHOT_BYTES_MAX.min(limits.deltas_bytes_max) / 2
    }
}

/// The bytes of one commit's operations.
#[derive(Default)]
struct Sizes {
    by_topic: HashMap<TopicId, TopicSize, FixedState>,
    /// With each form of a row once, however many topics have it.
    total: usize,
}

#[derive(Default)]
struct TopicSize {
    bytes: usize,
    /// Each row's position among the affected rows, and its bytes.
    rows: Vec<(u32, u32)>,
    shape: TableId,
}

impl Sizes {
    /// Whether a connection of `topics` would get too much. It gets each row once in each shape.
    fn are_too_large(&self, topics: &[TopicId]) -> bool {
        let sizes = topics.iter().map(|topic| &self.by_topic[topic]);
        if sizes.clone().map(|size| size.bytes).sum::<usize>() <= SNAPSHOT_BYTES_MAX {
            return false;
        }
        // A topic that is too large was not counted to its end.
        if sizes.clone().any(|size| size.bytes > SNAPSHOT_BYTES_MAX) {
            return true;
        }
        let mut by_row = HashMap::<_, u32, FixedState>::default();
        for size in sizes {
            for &(row, bytes) in &size.rows {
                let longest = by_row.entry((size.shape, row)).or_default();
                *longest = bytes.max(*longest);
            }
        }
        let bytes = by_row.into_values().map(|bytes| bytes as usize);
        bytes.sum::<usize>() > SNAPSHOT_BYTES_MAX
    }
}

impl SubscriberSet {
    /// Evicts those who would get more than a snapshot may have. Views that move are checked as
    /// they are written. Returns the topics whose shared operations nobody needs any more.
    #[cold]
    pub(super) fn evict_oversized(
        &mut self,
        (catalog, matched): (&Catalog, &Matched),
        moved: impl Iterator<Item = SubscriberId>,
        deltas: &mut Deltas,
    ) -> TopicSet {
        let sizes = self.sizes(catalog, matched);
        if sizes.total <= SNAPSHOT_BYTES_MAX.min(self.limits.deltas_bytes_max) {
            return TopicSet::default();
        }
        let mut known = HashMap::<_, _, FixedState>::default();
        let mut oversized = self.subscribers_with(|_| true);
        oversized.retain(|&id| {
            let mut topics = self.subscribers[SlotId(id)].topics();
            topics.retain(|topic| sizes.by_topic.contains_key(topic));
            *(known.entry(topics.into_vec())).or_insert_with_key(|it| sizes.are_too_large(it))
        });
        let moved = HashSet::<_, FixedState>::from_iter(moved);
        for id in oversized.into_iter().filter(|id| !moved.contains(id)) {
            self.evict(id, Eviction::TooLarge, deltas);
        }
        let oversized =
            (sizes.by_topic.into_iter()).filter(|(_, size)| size.bytes > SNAPSHOT_BYTES_MAX);
        oversized.map(|(topic, _)| topic).collect()
    }

    /// Stops counting a topic once it is too large. So is any that does not fit beside the others.
    fn sizes(&self, catalog: &Catalog, matched: &Matched) -> Sizes {
        let mut sizes = Sizes::default();
        let (mut op, mut forms) = (Vec::new(), Vec::new());
        for hits in matched.hits.chunk_by(|left, right| left.row == right.row) {
            let change = &matched.rows[hits[0].row as usize];
            forms.clear();
            for hit in hits {
                let encoder = self.topics[hit.group].encoder();
                let size = sizes.by_topic.entry(hit.topic).or_default();
                if size.bytes > SNAPSHOT_BYTES_MAX || sizes.total > self.limits.deltas_bytes_max {
                    size.bytes = SNAPSHOT_BYTES_MAX + 1;
                    continue;
                }
                let form = (encoder.output(), hit.sides);
                size.shape = form.0.shape;
                let known = forms.iter().find(|(other, _)| *other == form);
                let bytes = known.map(|it| it.1).unwrap_or_else(|| {
                    op.clear();
                    encoder.write_change(catalog.table(change.table), change, hit.sides, &mut op);
                    forms.push((form, op.len()));
                    sizes.total += op.len();
                    op.len()
                });
                size.bytes += bytes;
                size.rows.push((hit.row, bytes as u32));
            }
        }
        sizes
    }
}
