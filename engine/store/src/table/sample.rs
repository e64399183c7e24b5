//! A few rows that stand for all, for estimates that must take no pass over the table.

use super::Table;
use crate::SlotId;

/// A sample is this many runs of as many neighbours, since neighbours often share an index's keys.
const RUNS: u32 = 32;

impl Table {
    /// A small table is its own sample. In a larger one, a long row that is picked would stand for a
    /// thousand like it. So the longest are left out until the rest are no longer than the average.
    pub fn sample(&self) -> Vec<&[u8]> {
        let stride = (self.slot_count() / RUNS).max(RUNS);
        let slots = (0..RUNS).flat_map(|run| run * stride..run * stride + RUNS);
        let mut rows = Vec::from_iter(slots.filter_map(|slot| self.row_if_any(SlotId(slot))));
        rows.sort_by_key(|row| row.len());
        let mut bytes: usize = rows.iter().map(|row| row.len()).sum();
        let mean = self.row_bytes().div_ceil(self.len().max(1));
        while bytes > mean * rows.len() {
            bytes -= rows.pop().map_or(0, <[u8]>::len);
        }
        rows
    }

    /// What all its rows come to, if so many of its sample come to `bytes`.
    pub fn scale_up(&self, bytes: usize, sampled_rows: usize) -> usize {
        (bytes as u128 * self.len() as u128 / sampled_rows.max(1) as u128) as usize
    }
}
