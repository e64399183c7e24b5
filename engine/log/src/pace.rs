//! How much the background lane writes between two syncs.
//!
//! Where syncs are slow, both lanes make about as many, and the log's groups grow. Steps of a fixed
//! size would fall behind those, and the log would grow far past its bounds while it waits for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::disk::{BULK_SYNC_BYTES, FULL_SPEED_SYNC_BYTES};

/// A segment is asked for when the last is half full, and may have to take turns with a checkpoint.
const GROUPS_PER_STEP: u64 = 4;
/// One large group after a stall must not call for a large step.
const GROUPS_IN_MEAN: u64 = 8;

/// The mean size of the log's recent groups, which the log lane keeps up to date.
#[derive(Clone, Default)]
pub(crate) struct Pace(Arc<AtomicU64>);

impl Pace {
    pub fn note_group(&self, bytes: u64) {
        let mean = self.0.load(Ordering::Relaxed);
        let mean = (mean * (GROUPS_IN_MEAN - 1) + bytes) / GROUPS_IN_MEAN;
        self.0.store(mean, Ordering::Relaxed);
    }

    pub fn step_bytes(&self) -> u64 {
        let wanted = GROUPS_PER_STEP * self.0.load(Ordering::Relaxed);
        (wanted - wanted % BULK_SYNC_BYTES).clamp(BULK_SYNC_BYTES, FULL_SPEED_SYNC_BYTES)
    }
}
