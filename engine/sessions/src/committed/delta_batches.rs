//! The delta batch being written, and those that the router or connection groups are still at.

use crate::batch_router::{BatchReceipt, UnfinishedBatch};
use crate::messages::DeltaBatch;
use std::collections::VecDeque;
use worldkeep_budget::{Reservation, Share};
use worldkeep_schema::Offset;
use worldkeep_state::{ClockEra, World};

/// A finished delta batch's buffers are used again unless they are larger than this.
const REUSED_BYTES_MAX: usize = 1 << 20;
/// Connection groups that rest, or work off a backlog, hand many delta batches back at once. Those that
/// are kept for reuse may take this part of the share, on top of it.
const SPARES_PART: usize = 4;

pub(super) struct DeltaBatches {
    pub open: DeltaBatch,
    unread: VecDeque<(BatchReceipt, Reservation)>,
    share: Share,
    spares: Vec<DeltaBatch>,
    spare_bytes: usize,
    last_offset: Offset,
    last_era: ClockEra,
    closed: u64,
}

impl DeltaBatches {
    pub fn new(bytes_max: usize) -> Self {
        DeltaBatches {
            open: DeltaBatch::default(),
            unread: VecDeque::new(),
            share: Share::new(bytes_max),
            spares: Vec::new(),
            spare_bytes: 0,
            last_offset: Offset(0),
            last_era: ClockEra::default(),
            closed: 0,
        }
    }

    pub fn unread_bytes(&self) -> usize {
        self.share.held_bytes()
    }

    /// With those that are kept for reuse.
    pub fn held_bytes(&self) -> usize {
        self.unread_bytes() + self.spare_bytes
    }

    /// How many have been closed, and how many of those taken back.
    pub fn counts(&self) -> (u64, u64) {
        (self.closed, self.closed - self.unread.len() as u64)
    }

    /// Takes back the delta batches that every connection group has dropped.
    pub fn reclaim(&mut self) {
        while let Some((receipt, room)) = self.unread.pop_front_if(|it| it.0.is_read()) {
            if room.bytes() <= REUSED_BYTES_MAX
                && let Some(mut batch) = receipt.into_batch()
                && self.spare_bytes + batch.capacity() <= self.share.bytes_max() / SPARES_PART
            {
                batch.clear();
                self.spare_bytes += batch.capacity();
                self.spares.push(batch);
            }
        }
    }

    /// Ends the open delta batch at the world's offset, if connection groups have a use for it.
    pub fn close(&mut self, world: Option<&World>, has_clients: bool) -> Option<UnfinishedBatch> {
        let offset = world.map_or(Offset(0), World::offset);
        let is_empty = self.open.entries.is_empty() && !self.open.deltas.is_unfinished();
        let era = world.map_or(self.last_era, World::clock_era);
        if is_empty && era == self.last_era && (offset == self.last_offset || !has_clients) {
            self.open.clear();
            return None;
        }
        (self.last_offset, self.last_era) = (offset, era);
        self.open.clock_era = era;
        self.open.offset = offset;
        self.open.time = world.map(World::time).unwrap_or_default();
        self.open.slow_until = world.map(World::slow_until).unwrap_or_default();
        self.open.memory_limit = world.and_then(World::memory_limit);
        self.open.format_level = world.map_or(0, World::format_level);
        let spare = self.spares.pop();
        self.spare_bytes -= spare.as_ref().map_or(0, DeltaBatch::capacity);
        let (next, room) = (
            spare.unwrap_or_default(),
            self.share.reserve(self.open.size()),
        );
        let (delta_batch, receipt) = UnfinishedBatch::new(std::mem::replace(&mut self.open, next));
        self.closed += 1;
        self.unread.push_back((receipt, room));
        Some(delta_batch)
    }
}
