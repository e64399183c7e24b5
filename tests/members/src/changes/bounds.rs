//! Short ways to vary the bounds of a search.

use super::{Changes, DiskLoss, Excess};
use crate::Flaw;

impl Changes {
    pub fn terms(self, terms_max: u8) -> Self {
        Self { terms_max, ..self }
    }

    pub fn changes(mut self, most: u8) -> Self {
        self.changes_max = most;
        self
    }

    pub fn forced_changes(mut self, most: u8) -> Self {
        self.forced_changes_max = most;
        self
    }

    pub fn losses(mut self, most: u8) -> Self {
        self.disk_losses_max = Some(most);
        self
    }

    pub fn losses_before_election(mut self, count: u8) -> Self {
        self.elects_last = true;
        self.losses(count)
    }

    pub fn disks(mut self, losses: &'static [DiskLoss]) -> Self {
        self.disk_losses = losses;
        self
    }

    pub fn all_faults(mut self) -> Self {
        self.has_power_cuts = true;
        self.disks(&[DiskLoss::Old, DiskLoss::Damaged, DiskLoss::Empty])
    }

    pub fn beyond(mut self, excess: Excess) -> Self {
        self.excess = Some(excess);
        self
    }

    pub fn with(mut self, flaw: Flaw) -> Self {
        self.flaw = Some(flaw);
        self
    }
}
