//! The design's rules. Each function returns the steps that they allow.

use super::Changes;
use super::world::{Step, World};
use crate::log::Lists;
use crate::rules::has_enough_answers;
use crate::{Flaw, Group};

impl Changes {
    /// The restart rule.
    pub(super) fn pass(&self, world: &World, who: usize, heard: Group) -> Option<Step> {
        world.unchecked.has(who).then_some(())?;
        let log = match self.has(Flaw::RestartByOwnList) {
            true => &world.machines[who].log,
            false => world.best_log(heard),
        };
        let lists = log.lists();
        // They may have come back and overruled the forced change.
        let has_heard_dropped =
            heard.includes(lists.dropped) || self.has(Flaw::RestartTrustsUnfinishedForce);
        let is_enough = !log.is_empty()
            && has_heard_dropped
            && lists.all(|voters| has_enough_answers(voters, heard, world.unchecked, self.flaw))
            && (heard == self.everyone() || !self.must_hear_everyone(world, who, lists));
        is_enough.then_some(Step::Pass { who, heard })
    }

    /// Whether these lists could have ended without leaving a trace among their other voters.
    fn must_hear_everyone(&self, world: &World, who: usize, lists: Lists) -> bool {
        let voters = lists.voters();
        let believes_disk = self.has(match voters.has(who) {
            true => Flaw::SoleVoterBelievesDisk,
            false => Flaw::CopyBelievesSoleVoter,
        });
        let may_have_grown =
            voters.len() == 1 && world.unchecked.includes(voters) && !believes_disk;
        let may_have_been_forced = !lists.all(|it| it.len() % 2 == 1)
            && world.known_losses.has(who)
            && !self.has(Flaw::KnownLossAsksNoMore);
        may_have_grown || may_have_been_forced
    }

    /// An operator says, truly, that no disk has lost data. Those present then have every commit if the
    /// absent are too few to be a majority. Absent copies count, since one may have been forced in.
    fn may_go_on_with(&self, world: &World, present: Group) -> bool {
        let lists = world.best_log(present).lists();
        let absent = |voters: Group| match self.has(Flaw::ForceIgnoresCopies) {
            true => voters - present,
            false => self.everyone() - present - lists.dropped,
        };
        self.forced_changes_max > 0
            && world.lost_disks.is_empty()
            && lists.all(|it| absent(it).len() < it.majority())
    }

    pub(super) fn pass_by_consent(&self, world: &World, who: usize, heard: Group) -> Option<Step> {
        (world.unchecked.has(who) && self.may_go_on_with(world, heard))
            .then_some(Step::Pass { who, heard })
    }

    pub(super) fn would_vote(
        &self,
        world: &World,
        voter: usize,
        candidate: usize,
        term: u8,
    ) -> bool {
        let machine = &world.machines[voter];
        !world.unchecked.has(voter)
            && machine.term < term
            && machine.log.rank() <= world.machines[candidate].log.rank()
            && (!self.has(Flaw::CopiesDoNotVote) || machine.log.lists().voters().has(voter))
    }

    pub(super) fn elect(&self, world: &World, who: usize, by: Group, term: u8) -> Option<Step> {
        let lists = world.machines[who].log.lists();
        let wins = by.has(who)
            && lists.voters().includes(by)
            && lists.is_quorum(by)
            && by.iter().all(|it| self.would_vote(world, it, who, term));
        wins.then_some(Step::Elect { who, by, term })
    }

    /// All who are present elect a primary. Its first entry is joint, and drops the absent voters from
    /// each list in which the others are no majority. That leaves one of two, or two of four.
    pub(super) fn force(&self, world: &World, who: usize, by: Group, term: u8) -> Vec<Step> {
        let lists = world.machines[who].log.lists();
        let shrinks_all =
            self.has(Flaw::ForceShrinksEveryList) || self.has(Flaw::ForcedListIsNotJoint);
        let is_allowed = world.forced_changes < self.forced_changes_max
            && !by.includes(lists.voters())
            && (shrinks_all || !lists.is_quorum(by))
            && self.may_go_on_with(world, by)
            && by.iter().all(|it| self.would_vote(world, it, who, term));
        if !is_allowed {
            return Vec::new();
        }
        let shrink = |voters: Group| match by.has_majority_of(voters) && !shrinks_all {
            true => voters,
            false => voters & by,
        };
        let targets = match lists.is_joint() {
            true => vec![shrink(lists.new)],
            false => self.targets(lists.old, who),
        };
        let step = |new| {
            let lists = match self.has(Flaw::ForcedListIsNotJoint) {
                true => Lists::single(new),
                false => Lists {
                    old: shrink(lists.old),
                    new,
                    dropped: lists.dropped | (lists.voters() - by),
                },
            };
            Step::Force {
                who,
                by,
                term,
                lists,
            }
        };
        let can_commit = |new: &Group| new.len() > 1 && by.has_majority_of(*new);
        targets.into_iter().filter(can_commit).map(step).collect()
    }

    /// A copy with the best log cannot stand, and would refuse its vote to all who ask for it.
    pub(super) fn take_log(&self, world: &World, who: usize, from: usize) -> Option<Step> {
        let (own, better) = (&world.machines[who].log, &world.machines[from].log);
        let voters = better.lists().voters();
        let is_due = (voters - world.unchecked).has(who)
            && !(voters | world.unchecked).has(from)
            && better.rank() > own.rank()
            && !self.has(Flaw::CopiesKeepTheirLogs);
        is_due.then_some(Step::TakeLog { who, from })
    }

    pub(super) fn send(&self, world: &World, from: usize, to: usize) -> Option<Step> {
        let accepts =
            !world.unchecked.has(to) && world.machines[to].term <= world.machines[from].term;
        (from != to && accepts).then_some(Step::Send { from, to })
    }

    /// This covers a standby's early commit, which is allowed where it and the primary are a quorum.
    pub(super) fn commit(&self, world: &World, who: usize) -> Option<Step> {
        let primary = &world.machines[who];
        let (lists, holders) = (primary.log.lists(), primary.acknowledged);
        let is_durable = lists.is_quorum(holders)
            || self.has(Flaw::AnyTwoCommitEarly) && (holders & lists.voters()).len() >= 2;
        (is_durable && !world.committed.extends(&primary.log)).then_some(Step::Commit(who))
    }

    /// A primary changes the list only once its whole log is committed, with an entry of its own term.
    pub(super) fn append(&self, world: &World, who: usize) -> Vec<Step> {
        let primary = &world.machines[who];
        let lists @ Lists { old, new, .. } = primary.log.lists();
        let mut next = Vec::new();
        if !world.committed.extends(&primary.log) {
            return Vec::new();
        } else if lists.is_joint() {
            // Two old disks and a voter that never heard of the change would be the old world again.
            let waits = lists.grows_past_three()
                && !primary.acknowledged.includes(old)
                && !self.has(Flaw::GrowthLeavesVoterBehind);
            // It may give up instead, since that voter may be gone.
            next.push(Lists::single(if waits { old } else { new }));
        } else if world.changes < self.changes_max {
            for new in self.targets(old, who) {
                if !self.has(Flaw::NoJointList) {
                    next.push(Lists { new, ..lists });
                } else if ((old - new) | (new - old)).len() == 1 {
                    next.push(Lists::single(new));
                }
            }
        }
        // It hands over before it leaves.
        next.retain(|it| it.new.has(who));
        next.into_iter().map(|it| Step::Append(who, it)).collect()
    }
}
