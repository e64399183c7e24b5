//! The faults that the design must survive, and some that it cannot.
//!
//! One disk at a time may lose data, or two from when a list of four or five is committed until a
//! smaller one is appended. A disk counts
//! until its machine has passed the restart rule, and a copy's counts too. A sole voter's may lose
//! nothing, and none may until the voters that a forced change dropped have caught up.

use super::Changes;
use super::world::{Step, World};
use crate::Group;
use crate::log::Log;
use crate::rules::allowed_losses;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum DiskLoss {
    /// It goes back to any log that it ever held, and shows no sign of that.
    Old,
    /// It loses the end of its log, keeps its term, and knows of the loss.
    Damaged,
    Empty,
}

/// Faults beyond those.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Excess {
    /// Copies' disks are emptied at any time, and do not count.
    EmptiedCopies,
    /// A disk loses data while a voter that a forced change dropped is still away.
    LossAfterForce,
    /// Two disks lose data after a change to three voters has begun, and before it is committed.
    TwoLossesWhileShrinking,
}

impl Changes {
    pub(super) fn add_faults(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend(self.has_power_cuts.then_some(Step::PowerCut));
        if self.disk_losses_max == Some(world.disk_losses) {
            return;
        }
        let lists = world.committed.lists();
        let uncounted = match self.excess {
            Some(Excess::EmptiedCopies) => self.everyone() - lists.voters(),
            _ => Group::NONE,
        };
        let coming = (world.machines.iter().map(|it| &it.log))
            .filter(|log| {
                !world.committed.extends(log)
                    && self.excess != Some(Excess::TwoLossesWhileShrinking)
            })
            .map(|log| log.lists())
            .filter(|it| it.is_joint())
            .map(|it| it.new);
        let allowed = (coming.chain([lists.new]).map(allowed_losses))
            .fold(allowed_losses(lists.old), usize::min);
        let counted = world.lost_disks - (uncounted & world.known_losses);
        let may_lose_more = counted.len() < allowed.max(1)
            && (world.dropped.is_empty() || self.excess == Some(Excess::LossAfterForce));
        for who in (self.everyone() - world.lost_disks).iter() {
            let mut lose = |loss, left| steps.push(Step::LoseDisk { who, loss, left });
            if uncounted.has(who) {
                lose(DiskLoss::Empty, Log::default());
            }
            if !may_lose_more || lists.voters() == Group::only(who) {
                continue;
            }
            let machine = &world.machines[who];
            for &loss in self.disk_losses {
                match loss {
                    DiskLoss::Empty => lose(loss, Log::default()),
                    DiskLoss::Damaged => machine.log.prefixes().for_each(|left| lose(loss, left)),
                    DiskLoss::Old => (machine.past_logs.iter().chain([&machine.log]))
                        .flat_map(Log::prefixes)
                        .for_each(|left| lose(loss, left)),
                }
            }
        }
    }
}
