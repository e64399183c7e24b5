//! Tells by one mask that an update concerns nobody but the [router](crate::DeltaRouter), as most do.

use super::{Interest, Topics};
use worldkeep_schema::{ColumnMask, TableId};
use worldkeep_state::RowPair;

/// Those of one table that keep their row's length and its topics, and that no view follows.
#[derive(Clone, Copy)]
pub(crate) struct PlainUpdates {
    /// They change none of these.
    columns: ColumnMask,
    /// In how many groups the router looks them up.
    pub groups: usize,
}

impl PlainUpdates {
    #[inline]
    pub fn has(&self, change: &RowPair) -> bool {
        !change.columns.intersects(self.columns) && change.lengths[0] == change.lengths[1]
    }
}

impl Topics {
    /// `None` if every change to the table must be shown to its groups.
    #[inline]
    pub fn plain_updates(&self, table: TableId) -> Option<&PlainUpdates> {
        self.interest(table).plain_updates.as_ref()
    }

    /// Must follow each change to a table's groups, to whether they have long keys, or to what its anchors test.
    pub(super) fn review_plain_updates(&mut self, table: TableId) {
        if self.router.is_some() {
            self.interest_mut(table).plain_updates = self.plain_updates_of(self.interest(table));
        }
    }

    fn plain_updates_of(&self, interest: &Interest) -> Option<PlainUpdates> {
        let has_joins = !(interest.joining.is_empty() && interest.listing.is_empty());
        (!has_joins && !interest.is_crowded()).then_some(())?;
        let mut columns = ColumnMask(0);
        for group in interest.selecting.iter().map(|&id| &self[id]) {
            columns |= group.key_columns.filter(|_| group.long_keys == 0)?;
            // A part of a row may change its length, though the whole does not.
            let chosen = group.encoder().output().columns;
            if group.may_keep_tables && chosen != group.table().all_columns() {
                columns |= chosen;
            }
        }
        for group in interest.anchors.iter().map(|&id| &self[id]) {
            columns |= group.followed_columns()?;
        }
        let groups = interest.selecting.len();
        Some(PlainUpdates { columns, groups })
    }
}
