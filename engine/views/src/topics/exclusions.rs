//! Keeps a row that `<> :viewer` hides from finding that viewer's topics, however well they guess its values.

use super::{TopicGroupId, Topics};
use crate::deltas::TopicId;
use worldkeep_query::Table;

impl Topics {
    /// Looks for a row's topics in a group, without those from which an exclusion hides it. Returns those too.
    /// The row's `side` is 0 for their own table, and then counts their semi-joins.
    #[inline]
    pub fn without_excluded<T>(
        &mut self,
        (id, side): (TopicGroupId, usize),
        (table, row): (&Table, &[u8]),
        find: impl FnOnce(&Topics) -> T,
    ) -> (T, Vec<TopicId>) {
        if !self[id].has_exclusions() {
            return (find(self), Vec::new());
        }
        let mut excluded = Vec::from_iter(self[id].excluded_from(side, (table, row)));
        excluded.sort_unstable();
        excluded.dedup();
        self.file_all(id, &excluded, -1);
        let found = find(self);
        self.file_all(id, &excluded, 1);
        (found, excluded)
    }

    fn file_all(&mut self, id: TopicGroupId, topics: &[TopicId], step: isize) {
        for &topic in topics {
            let selection = self.topics[topic.slot()].selection();
            self.groups[id.slot()].file((id, topic), selection, step);
        }
    }
}
