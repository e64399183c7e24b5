//! Tells whether a permission that held at an old offset has ended since.
//!
//! A search in the past goes through today's indexes and the later commits. Under a key that the
//! viewer has lost, those have rows which it may never see, so its conditions may not steer there.

use crate::{Budget, Snapshot};
use std::time::Duration;
use worldkeep_query::{Filter, Key, Selection};
use worldkeep_schema::ColumnMask;

/// A client that is only behind reads at offsets as old as this. Its own moves change what rules open
/// to it, and must not make it scan.
const RECENT: Duration = Duration::from_secs(5);
/// A rule whose rows take longer to find is taken to stand, since no commit might bind it again.
const CHECK_WORK_MAX: usize = 20_000;

impl Snapshot<'_, '_> {
    /// The latest offset, unless this one is recent.
    #[inline]
    pub fn latest_if_old(self) -> Option<Self> {
        let latest = self.world.offset();
        let is_old = self.offset < latest
            && self.history.time_of(self.offset.next()) + RECENT < self.world.time();
        is_old.then(|| self.at(latest))
    }

    /// Whether this offset is old, and the `rows` that a rule follows have had other `used` values since.
    #[inline]
    pub fn has_lapsed(self, selections: &[Selection], used: ColumnMask, rows: &[&[u8]]) -> bool {
        let (Some(latest), Some(first)) = (self.latest_if_old(), selections.first()) else {
            return false;
        };
        let (table, apart) = (
            self.catalog.table(first.filter.table),
            Budget::new(CHECK_WORK_MAX),
        );
        let values = |rows: &[&[u8]]| {
            let mut values: Vec<Key> = rows.iter().map(|row| table.key_of(row, used)).collect();
            values.sort_unstable();
            values.dedup();
            values
        };
        let mut differs = values(&latest.spending(&apart).rows_of(selections)) != values(rows);
        differs &= !apart.is_exhausted();
        self.budget.spend(apart.spent());
        differs || (selections.iter()).any(|it| self.has_changed(&it.filter, used))
    }

    /// Whether later commits have changed which rows `filter` has, or their `used` values, even if
    /// they have put them back. It reads only so many of the newest.
    pub(crate) fn has_changed(self, filter: &Filter, used: ColumnMask) -> bool {
        let (table, apart) = (
            self.catalog.table(filter.table),
            Budget::new(CHECK_WORK_MAX),
        );
        let values = |row: Option<&[u8]>| {
            Some(table.key_of(row.filter(|it| filter.matches(table, it))?, used))
        };
        let (mut has_changed, later) = (false, (self.offset, self.world.offset()));
        (self.spending(&apart)).changes((filter, &[]), later, |_, [old, new]| {
            has_changed |= values(old) != values(new)
        });
        self.budget.spend(apart.spent());
        has_changed
    }
}
