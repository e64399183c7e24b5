//! Bounds the bytes that one commit brings a viewer.
//!
//! What a transaction writes is small. But one written row can move any number of long rows through
//! a link or past a `LIMIT`, and a short update can move a long row into a view.

use super::long_read::is_shadow;
use super::matching::Matched;
use super::{Audience, WatcherId, held};
use crate::deltas::TopicId;
use crate::{Deltas, Eviction, Limits};
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use worldkeep_query::{Catalog, too_large};
use worldkeep_schema::TableId;
use worldkeep_schema::limits::SNAPSHOT_BYTES_MAX;
use worldkeep_state::Change;

pub(super) type TopicSet = HashSet<TopicId, FixedState>;

impl Matched<'_> {
    #[inline]
    pub fn may_be_oversized(&self, limits: &Limits) -> bool {
        let bytes_of = |row: &Change| row.new.or(row.old).map_or(0, <[u8]>::len);
        // A row is encoded for each choice of columns, and a group's topics have the same.
        let by_group = (self.hits).chunk_by(|a, b| (a.row, a.group) == (b.row, b.group));
        let encoded = by_group.map(|hits| bytes_of(&self.rows[hits[0].row as usize]));
        self.rows.iter().map(bytes_of).sum::<usize>() > SNAPSHOT_BYTES_MAX / 2
            || encoded.sum::<usize>() > limits.deltas_bytes_max / 2
    }
}

/// A table, and the bits of the columns that are chosen of it.
type Choice = (TableId, u128);

/// The bytes of one commit's operations.
#[derive(Default)]
struct Sizes {
    by_topic: HashMap<TopicId, (Choice, usize), FixedState>,
    /// With each row once, however many topics have it.
    by_choice: HashMap<Choice, usize, FixedState>,
}

impl Sizes {
    /// At least what a viewer of `topics` gets, which is each row once.
    fn of(&self, topics: &[TopicId]) -> usize {
        let sizes = topics.iter().filter_map(|topic| self.by_topic.get(topic));
        let mut sizes = Vec::from_iter(sizes.copied());
        sizes.sort_unstable();
        let together = |sizes: &[(Choice, usize)]| {
            let (choice, greatest) = sizes[sizes.len() - 1];
            let distinct = self.by_choice.get(&choice).copied().unwrap_or(0);
            let sum: usize = sizes.iter().map(|it| it.1).sum();
            // A topic that is too large was not counted to its end.
            sum.min(distinct).max(greatest)
        };
        sizes.chunk_by(|a, b| a.0 == b.0).map(together).sum()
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
        let sizes = self.sizes(catalog, matched);
        if sizes.by_choice.values().sum::<usize>()
            <= SNAPSHOT_BYTES_MAX.min(self.limits.deltas_bytes_max)
        {
            return TopicSet::default();
        }
        let oversized = self.watchers_with(|watcher| {
            sizes.of(&held(&watcher.subscriptions)) > SNAPSHOT_BYTES_MAX
                && !is_shadow(watcher.viewer)
        });
        let moved = HashSet::<_, FixedState>::from_iter(moved);
        for id in oversized.into_iter().filter(|id| !moved.contains(id)) {
            let error = too_large("one commit moved too many bytes into the view");
            self.evict(id, Eviction::TooLarge(error), deltas);
        }
        let oversized =
            (sizes.by_topic.into_iter()).filter(|(_, size)| size.1 > SNAPSHOT_BYTES_MAX);
        oversized.map(|(topic, _)| topic).collect()
    }

    /// Stops counting a topic once it is too large. So is any that does not fit beside the others.
    fn sizes(&self, catalog: &Catalog, matched: &Matched) -> Sizes {
        let mut sizes = Sizes::default();
        let (mut op, mut forms, mut total) = (Vec::new(), Vec::new(), 0);
        for hits in matched.hits.chunk_by(|left, right| left.row == right.row) {
            let change = &matched.rows[hits[0].row as usize];
            forms.clear();
            for hit in hits {
                let encoder = self.topics[hit.group].encoder();
                let choice = (change.table, encoder.columns().0);
                let (_, size) = sizes.by_topic.entry(hit.topic).or_insert((choice, 0));
                if *size > SNAPSHOT_BYTES_MAX || total > self.limits.deltas_bytes_max {
                    *size = SNAPSHOT_BYTES_MAX + 1;
                    continue;
                }
                let form = (choice, hit.sides);
                let known = forms.iter().find(|(other, _)| *other == form);
                *size += known.map(|it| it.1).unwrap_or_else(|| {
                    op.clear();
                    encoder.write_change(catalog.table(change.table), change, hit.sides, &mut op);
                    forms.push((form, op.len()));
                    total += op.len();
                    *sizes.by_choice.entry(choice).or_default() += op.len();
                    op.len()
                });
            }
        }
        sizes
    }
}
