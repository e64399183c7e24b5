//! Holds a transaction to the memory that is left, however roomy the world was when it began.

use super::{Level, Memory};
use worldkeep_schema::Refusal;
use worldkeep_state::{Shortage, Transaction};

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
        self.admit_size(transaction, usize::MAX)
    }

    #[inline]
    pub(super) fn admit_size(
        &mut self,
        transaction: &Transaction<'_>,
        size_max: usize,
    ) -> Result<(), Refusal> {
        match transaction.shortage(size_max) {
            Some(shortage) => self.refuse_for(shortage),
            None => Ok(()),
        }
    }

    /// One transaction may make a world nearly full, but leaves most of the rest to others.
    #[inline]
    pub(super) fn size_max(&self) -> usize {
        let excess = self.outcomes.map_or(0, |it| it.excess);
        let module = self.module_excess;
        let of_voters = match (self.limit, self.level) {
            (Some(limit), Level::Roomy) => {
                (limit.nearly_full + excess + limit.large / 2).saturating_sub(module.wanted)
            }
            (Some(limit), Level::NearlyFull) => limit.full.saturating_sub(module.secured),
            // In a full world, all growth is refused anyway.
            _ => usize::MAX,
        };
        of_voters.min(self.size_max_for_edges.unwrap_or(usize::MAX))
    }

    #[cold]
    fn refuse_for(&mut self, shortage: Shortage<'_>) -> Result<(), Refusal> {
        match shortage {
            Shortage::ForGrowth(table) => self.refuse(format!("the table `{}`", table.def().name)),
            Shortage::ForWork(room) => {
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
