//! Checks that no state is a dead end. It does not show that real timers find the way out.

use super::Changes;
use super::world::World;
use crate::Group;

impl Changes {
    /// With no operator, all machines together must be able to commit. So must any that have passed the
    /// restart rule, and are a quorum by each of their logs.
    pub(super) fn can_commit_again(&self, world: &World) -> bool {
        let is_quorum = |up: &Group| {
            !up.is_empty() && (up.iter()).all(|it| world.machines[it].log.lists().is_quorum(*up))
        };
        let quorums = (self.everyone() - world.unchecked)
            .subsets()
            .filter(is_quorum);
        (quorums.chain([self.everyone()]))
            .all(|up| (up.iter()).any(|who| self.commit_under(world, up, who).is_some()))
    }

    /// Restarts those that are `up`, elects `primary` in a new term, and commits.
    fn commit_under(&self, world: &World, up: Group, primary: usize) -> Option<()> {
        let (mut world, term) = (world.clone(), self.terms_max + 1);
        for who in (up & world.unchecked).iter() {
            world.take(self.pass(&world, who, up)?, self);
        }
        for from in up.iter() {
            if let Some(step) = self.take_log(&world, primary, from) {
                world.take(step, self);
            }
        }
        let asked = (up & world.machines[primary].log.lists().voters()).iter();
        let by = asked.filter(|&it| self.would_vote(&world, it, primary, term));
        world.take(self.elect(&world, primary, by.collect(), term)?, self);
        for to in (up - Group::only(primary)).iter() {
            world.take(self.send(&world, primary, to)?, self);
        }
        self.commit(&world, primary).map(drop)
    }
}
