//! Holds a transaction to the memory that is left, however roomy the world was when it began.

use super::{Level, Memory};
use worldkeep_schema::Refusal;
use worldkeep_state::{Footprint, MemoryLimit, NodeKind, Shortage, Transaction, World};

/// With less, the writer would wait for the log after every few slices.
const AHEAD_BYTES_MIN: usize = 8 << 20;

impl Memory {
    /// Comes after the engine's own writes, which must not fail. [`Memory::admit`] or
    /// [`Memory::admit_failure`] must follow.
    #[inline]
    pub(crate) fn limit(&self, transaction: &mut Transaction<'_>) {
        transaction.limit_memory(self.module_bytes);
    }

    /// Turns a failure for want of memory into a refusal, which uses no timer up.
    #[inline]
    pub(crate) fn admit_failure(&mut self, transaction: &Transaction<'_>) -> Result<(), Refusal> {
        self.admit_size(transaction, false)
    }

    #[inline]
    pub(super) fn admit_size(
        &mut self,
        transaction: &Transaction<'_>,
        keeps_writes: bool,
    ) -> Result<(), Refusal> {
        let size_max = self.size_max.as_ref().filter(|_| keeps_writes);
        match transaction.shortage(size_max.unwrap_or(&Footprint::UNLIMITED)) {
            Some(shortage) => self.refuse_for(shortage, transaction.world()),
            None => Ok(()),
        }
    }

    /// One transaction may make a world nearly full, but leaves most of the rest to others.
    #[inline]
    pub(super) fn size_max_on_voters(&self, limit: MemoryLimit) -> usize {
        let excess = self.outcomes.map_or(0, |it| it.excess);
        let module = self.module_excess;
        match self.level {
            Level::Roomy => {
                (limit.nearly_full + excess + limit.large / 2).saturating_sub(module.wanted)
            }
            Level::NearlyFull => limit.full.saturating_sub(module.secured),
            // In a full world, all growth is refused anyway.
            _ => usize::MAX,
        }
    }

    #[cold]
    fn refuse_for(&mut self, shortage: Shortage<'_>, world: &World) -> Result<(), Refusal> {
        match shortage {
            Shortage::ForGrowth(table) => self.refuse(format!("the table `{}`", table.def().name)),
            Shortage::ForWork(NodeKind::Edge, room) => self.refuse(format!(
                "a transaction that takes over {} MiB on the edge {}",
                room >> 20,
                world.smallest_edge().unwrap_or_default()
            )),
            Shortage::ForWork(NodeKind::Voter, room) => {
                self.refuse(format!("a transaction that takes over {} MiB", room >> 20))
            }
            Shortage::ForModule(bytes) => {
                self.refuse(format!("a module that takes {} MiB", bytes >> 20))
            }
        }
    }

    /// For the records and the undo of what is not durable yet.
    pub(crate) fn ahead_bytes_max(&self, configured: usize) -> usize {
        let share = self
            .limit
            .map(|it| (it.kept_back() / 8).max(AHEAD_BYTES_MIN));
        share.map_or(configured, |share| share.min(configured))
    }
}
