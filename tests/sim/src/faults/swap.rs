//! Runs that end with a swap in which one of the two voters that stay fails, often when the new roster
//! is on one disk alone. The operator's advice must bring commits back while that voter stays away. The
//! other then loses its disk, and the voter that left must not make up for that.

use worldkeep_cluster::Command;
use worldkeep_log::Job;
use worldkeep_parts::Mail;
use worldkeep_schema::Moment;

use super::spare::advises_removal;
use super::{FIRST_SPARE, Fault, FaultEvent};
use crate::agenda::{Event, millis};
use crate::machines::{MachineEvent, member};
use crate::simulation::Simulation;

/// The seeds from here up to those with one voter end with such a swap.
pub const FIRST_SWAP_SEED: u64 = 5_000_000_000;

#[derive(Clone, Copy)]
pub(crate) enum Swap {
    Due,
    /// The voter that is to fail, the other that stays, the one that leaves, and the spare.
    Ordered {
        roles: [usize; 4],
        writes_left: u32,
    },
    Interrupted {
        roles: [usize; 4],
        at: Moment,
        is_split: bool,
    },
}

impl Simulation {
    pub fn begin_swap(&mut self) {
        self.faults.swap = Some(Swap::Due);
        self.advance_swap();
    }

    pub(super) fn advance_swap(&mut self) {
        match self.faults.swap {
            Some(Swap::Due | Swap::Ordered { .. }) => _ = self.order_swap(),
            Some(Swap::Interrupted {
                roles,
                at,
                is_split,
            }) => {
                self.keep_away(roles, is_split);
                // The other side of a split may advise the opposite.
                let [failed, survivor, old, spare] = roles;
                let reached = [survivor, spare, old];
                self.do_without(failed, &reached[..3 - usize::from(is_split)]);
                let works = self
                    .status(survivor)
                    .is_some_and(|it| it.serving && it.primary.is_some());
                if works
                    && self.operator.removals.is_empty()
                    && self.agenda.now.since(at) > millis(4_000)
                    && self.agenda.one_in(4)
                {
                    return self.end_swap(roles);
                }
            }
            None => return,
        }
        (self.agenda).after(millis(100), Event::Fault(FaultEvent::Swap));
    }

    fn order_swap(&mut self) -> Option<()> {
        let primary = self.primary()?;
        let status = self.status(primary).filter(|it| it.has_ready_spare)?;
        let voters = Vec::from_iter(status.voters.iter().map(|it| it.member.id.0 as usize - 1));
        let is_in = |it: &usize| {
            (self.status(*it)).is_some_and(|it| {
                it.serving && it.role.is_voter() && it.voters.iter().all(|other| !other.is_refused)
            })
        };
        (voters.iter().all(is_in) && self.are_others_whole(primary)).then_some(())?;
        let mut standbys = Vec::from_iter(voters.iter().copied().filter(|it| *it != primary));
        self.agenda.random.shuffle(&mut standbys);
        let spare = (0..=FIRST_SPARE).find(|it| !voters.contains(it))?;
        let mut roles = [primary, standbys[0], standbys[1], spare];
        self.agenda.random.shuffle(&mut roles[..2]);
        // The last order may still be under way, and then decides who leaves.
        if let Some(Swap::Ordered { roles: earlier, .. }) = self.faults.swap
            && let Some(stayer) = roles[..2]
                .iter()
                .position(|it| *it == earlier[2] && *it != primary)
        {
            roles.swap(stayer, 2);
        }
        self.keep_copy(roles[1]);
        let writes_left = self.agenda.pick(&[0, 1, 2, 2, 2, 3, 4]);
        self.faults.swap = Some(Swap::Ordered { roles, writes_left });
        let (old, new) = (member(roles[2]).id, member(spare));
        self.command(primary, Command::Replace { old, new });
        Some(())
    }

    /// Each voter that stays writes its metadata when it logs the roster, and when that is in force.
    pub(super) fn interrupt_swap(&mut self, mail: &Mail) {
        if let Some(Swap::Ordered { roles, writes_left }) = &mut self.faults.swap
            && matches!(mail, Mail::Disk(Job::Metadata(_)))
        {
            if *writes_left > 0 {
                *writes_left -= 1;
                return;
            }
            let (roles, at) = (*roles, self.agenda.now);
            (self.agenda).trace(format_args!("FAULT in the swap of {roles:?}"));
            let mut known = self.status(roles[1]).into_iter().flat_map(|it| it.voters);
            // Until then, the one that leaves is needed to get on.
            let is_split = known.any(|it| it.member == member(roles[3]));
            self.faults.swap = Some(Swap::Interrupted {
                roles,
                at,
                is_split,
            });
            self.keep_away(roles, is_split);
            self.agenda.cancel(|event| {
                matches!(event, Event::Machine(to, MachineEvent::Message { .. }) if [roles[0], roles[2]].contains(to))
            });
        }
    }

    fn keep_away(&mut self, [failed, survivor, old, spare]: [usize; 4], is_split: bool) {
        let until = self.agenda.now + millis(120);
        if !is_split {
            return self.drop_all_messages(failed, until);
        }
        for near in [survivor, spare] {
            self.drop_messages_between(failed, near, until);
            self.drop_messages_between(old, near, until);
        }
    }

    fn do_without(&mut self, failed: usize, reached: &[usize]) {
        let id = member(failed).id;
        let words = String::from_iter(
            reached
                .iter()
                .filter_map(|it| self.status(*it)?.waiting_for),
        );
        if words.contains(&format!("go-on-without {}", id.0)) {
            self.agenda.tally.add("voters told to go on without one");
            for machine in reached {
                self.command(*machine, Command::GoOnWithout(id));
            }
        } else if advises_removal(&words, failed) {
            self.agenda.tally.add("voters removed in a swap");
            self.remove_for_good(reached[0], failed);
        }
    }

    fn end_swap(&mut self, [failed, survivor, old, spare]: [usize; 4]) {
        use Fault::*;
        self.faults.swap = None;
        let lists_spare = |machine| {
            (self.status(machine))
                .is_some_and(|it| it.voters.iter().any(|it| it.member == member(spare)))
        };
        let is_uneven = lists_spare(survivor) && !lists_spare(failed);
        let loss = self.agenda.pick(&[OldDisk, EmptyDisk]);
        let is_caught_up = self
            .status(spare)
            .is_some_and(|it| it.serving && it.role.is_voter());
        if is_uneven && is_caught_up && self.inject(loss, survivor, millis(200)).is_some() {
            self.agenda
                .tally
                .add("disks lost after an interrupted swap");
            self.inject(PowerCut, spare, millis(5_000));
            self.inject(PowerCut, failed, millis(200));
            self.inject(PowerCut, old, millis(200));
        }
        self.end_phase();
    }
}
