//! Bounds the bytes that one commit brings a viewer.
//!
//! What a transaction writes is small. But one written row can move any number of long rows through
//! a link or past a `LIMIT`, and a short update can move a long row into a view.

use super::long_read::is_shadow;
use super::matching::Matched;
use super::{Audience, WatcherId, held};
use crate::deltas::TopicId;
use crate::{Deltas, Eviction};
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use worldkeep_query::{Catalog, too_large};
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;

pub(super) type TopicSet = HashSet<TopicId, FixedState>;

impl Matched<'_> {
    #[inline]
    pub fn may_be_oversized(&self) -> bool {
        let rows = self.rows.iter().filter_map(|row| row.new.or(row.old));
        rows.map(<[u8]>::len).sum::<usize>() > SNAPSHOT_BYTES_MAX / 2
    }
}

impl Audience {
    /// Evicts those who would get more than a snapshot may have. Views that move are checked as
    /// they are written. Returns the topics whose shared operations nobody needs any more.
    #[cold]
    pub(super) fn evict_oversized(
        &mut self,
        (catalog, matched): (&Catalog, &Matched),
        moved: impl Iterator<Item = WatcherId>,
        deltas: &mut Deltas,
    ) -> TopicSet {
        let sizes = self.sizes_by_topic(catalog, matched);
        let oversized = self.watchers_with(|watcher| {
            let topics = held(&watcher.subscriptions);
            let bytes: usize = topics.iter().filter_map(|topic| sizes.get(topic)).sum();
            bytes > SNAPSHOT_BYTES_MAX && !is_shadow(watcher.viewer)
        });
        let moved = HashSet::<_, FixedState>::from_iter(moved);
        for id in oversized.into_iter().filter(|id| !moved.contains(id)) {
            let error = too_large("one commit moved too many bytes into the view");
            self.evict(id, Eviction::TooLarge(error), deltas);
        }
        let oversized = sizes.into_iter().filter(|it| it.1 > SNAPSHOT_BYTES_MAX);
        oversized.map(|(topic, _)| topic).collect()
    }

    /// Stops counting a topic once it is too large. So is any that does not fit beside the others.
    fn sizes_by_topic(
        &self,
        catalog: &Catalog,
        matched: &Matched,
    ) -> HashMap<TopicId, usize, FixedState> {
        let mut sizes = HashMap::<_, _, FixedState>::default();
        let (mut op, mut forms, mut total) = (Vec::new(), Vec::new(), 0);
        for hits in matched.hits.chunk_by(|left, right| left.row == right.row) {
            let change = &matched.rows[hits[0].row as usize];
            forms.clear();
            for hit in hits {
                let size = sizes.entry(hit.topic).or_insert(0);
                if *size > SNAPSHOT_BYTES_MAX || total > self.limits.deltas_bytes_max {
                    *size = SNAPSHOT_BYTES_MAX + 1;
                    continue;
                }
                let encoder = self.topics[hit.group].encoder();
                let form = (encoder.columns(), hit.sides);
                let known = forms.iter().find(|(other, _)| *other == form);
                *size += known.map(|it| it.1).unwrap_or_else(|| {
                    op.clear();
                    encoder.write_change(catalog.table(change.table), change, hit.sides, &mut op);
                    forms.push((form, op.len()));
                    total += op.len();
                    op.len()
                });
            }
        }
        sizes
    }
}
