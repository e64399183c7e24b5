//! Bounds the rows that are kept for a scan of a whole table.
//!
//! The scan reads its table as it was at one offset, so a row that changes before the scan has reached it
//! must be kept. If those rows fill their room, later records wait until the scan has read some.

use super::CommittedState;
use worldkeep_budget::{Reservation, Share};
use worldkeep_schema::TableId;
use worldkeep_state::ImageId;

/// So much may be kept in a full share, lest each record wait for the scan.
const KEPT_BYTES_MIN: usize = 1 << 20;

pub(super) struct TableScan {
    image: ImageId,
    kept: Reservation,
}

impl CommittedState {
    /// As [`World::begin_table_image`](worldkeep_state::World::begin_table_image). The rows that it keeps
    /// take at most half of what others leave of `share`. The caller must go on reading it, or cancel it.
    pub fn begin_table_scan(&mut self, image: ImageId, table: TableId, share: &Share) {
        let loaded = self.loaded.as_mut().expect("a table is in a world");
        loaded.world.begin_table_image(image, table);
        let kept = share.reserve(0);
        loaded.table_scans.push(TableScan { image, kept });
    }

    /// Brings the reservations up to date, and returns whether the next record must wait for a scan.
    #[inline]
    pub fn awaits_table_scan(&mut self) -> bool {
        let Some(loaded) = self.loaded.as_mut().filter(|it| !it.table_scans.is_empty()) else {
            return false;
        };
        let mut is_full = false;
        loaded.table_scans.retain_mut(|TableScan { image, kept }| {
            kept.resize(loaded.world.table_image_kept_bytes(*image));
            is_full |= kept.bytes() > kept.share().free_bytes().max(KEPT_BYTES_MIN);
            loaded.world.is_image_open(*image)
        });
        is_full
    }
}
