//! Machines whose list of voters changes while disks lose data. A machine that has no vote is a copy.
//!
//! There are no clocks, so any machine may be taken for silent or unfit at any moment.

mod bounds;
mod design;
mod faults;
mod progress;
mod world;

use stateright::{Model, Property};

pub use self::faults::{DiskLoss, Excess};
use self::world::{Step, World};
use crate::search::{CAN_COMMIT, KEEPS_COMMITS};
use crate::{Flaw, Group, Policy};

#[derive(Clone)]
pub struct Changes {
    pub machines: usize,
    /// A leads them in term 1.
    pub first_voters: Group,
    pub targets: Targets,
    pub terms_max: u8,
    pub changes_max: u8,
    pub forced_changes_max: u8,
    pub disk_losses: &'static [DiskLoss],
    /// In a whole run. With `None`, only those at one time are limited.
    pub disk_losses_max: Option<u8>,
    /// No election comes before the last of those losses, which keeps a search of five machines small.
    pub elects_last: bool,
    pub has_power_cuts: bool,
    pub excess: Option<Excess>,
    pub flaw: Option<Flaw>,
}

/// The lists to which a primary or an operator may move.
#[derive(Clone)]
pub enum Targets {
    Any(Vec<Group>),
    ChosenBy(Policy),
}

impl Changes {
    fn everyone(&self) -> Group {
        Group::first(self.machines)
    }

    fn groups_with(&self, who: usize) -> impl Iterator<Item = Group> {
        self.everyone().subsets().filter(move |it| it.has(who))
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn targets(&self, voters: Group, primary: usize) -> Vec<Group> {
        let mut lists = match &self.targets {
            Targets::Any(lists) => lists.clone(),
            Targets::ChosenBy(policy) => (self.groups_with(primary))
                .filter_map(|fit| policy.next_voters(voters, primary, fit))
                .collect(),
        };
        lists.retain(|it| it.has(primary) && *it != voters);
        lists
    }
}

impl Model for Changes {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::founded(self.machines, self.first_voters)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let may_elect = !self.elects_last || self.disk_losses_max == Some(world.disk_losses);
        for who in 0..self.machines {
            for group in self.groups_with(who) {
                steps.extend(self.pass(world, who, group));
                steps.extend(self.pass_by_consent(world, who, group));
                // Real terms end in random bits, so none is used twice, and they come in any order.
                for term in (1..=self.terms_max).filter(|&it| may_elect && !world.has_used(it)) {
                    steps.extend(self.elect(world, who, group, term));
                    steps.extend(self.force(world, who, group, term));
                }
            }
            steps.extend((0..self.machines).filter_map(|from| self.take_log(world, who, from)));
            if world.machines[who].leads() {
                steps.extend((0..self.machines).filter_map(|to| self.send(world, who, to)));
                steps.extend(self.commit(world, who));
                steps.extend(self.append(world, who));
            }
        }
        self.add_faults(world, steps);
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        world.take(step, self);
        world.forget_needless_promises();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_COMMITS, |_, world: &World| !world.has_lost_commit),
            Property::always(CAN_COMMIT, Self::can_commit_again),
        ]
    }
}
