//! A voter that stays away until it is out, and the other two restarting without it.

use std::time::Duration;

use super::outage::FOR_GOOD;
use super::{Fault, FaultEvent};
use crate::agenda::{Event, millis};
use crate::machines::member;
use crate::simulation::Simulation;

impl Simulation {
    /// The voters that serve, and have `absent` out.
    pub(super) fn pair_without(&self, absent: usize) -> Vec<usize> {
        let has_out = |voter: &usize| {
            self.status(*voter).is_some_and(|status| {
                let mut listed = status.voters.iter();
                status.serving && listed.any(|it| it.is_out && it.member == member(absent))
            })
        };
        self.operator.voters.into_iter().filter(has_out).collect()
    }

    /// Other faults go on meanwhile, and meet the voter as it leaves and as it returns.
    pub(super) fn begin_absence(&mut self, machine: usize, length: Duration) {
        let is_due = self.faults.absence_end + millis(800) <= self.agenda.now;
        if !is_due || !self.operator.voters.contains(&machine) {
            return;
        }
        let until = self.agenda.now + self.scenario.node.cluster.tuning.silence_max + 2 * length;
        (self.faults.end, self.faults.absence_end) = (self.faults.end.max(until), until);
        self.isolate(machine, until);
    }

    /// Takes the place of a squall and its outage.
    pub fn lose_voter_for_good(&mut self) {
        let gone = self.agenda.pick(&self.operator.voters);
        self.isolate(gone, self.agenda.now + FOR_GOOD);
        self.faults.gone_for_good = Some(gone);
        // A spare shows that only while it serves, and the operator vouches for no disk before.
        self.note_catching_up();
        self.restart_without(gone);
    }

    pub(super) fn restart_without(&mut self, gone: usize) {
        use Fault::*;
        let next = Event::Fault(FaultEvent::RestartWithout(gone));
        self.agenda.within(millis(400), next);
        let pair = self.pair_without(gone);
        if pair.len() == 2 {
            let voter = self.agenda.pick(&pair);
            let faults = [Kill, PowerCut, Blackout, OldDisk, EmptyDisk, DamagedDisk];
            let (fault, length) = (self.agenda.pick(&faults), self.agenda.span(millis(300)));
            if self.inject(fault, voter, length).is_some() {
                self.agenda
                    .tally
                    .add("restarts without a voter that is gone");
            }
        }
    }

    pub(super) fn count_absences(&mut self) {
        let voters = self.operator.voters;
        if voters
            .iter()
            .any(|voter| !self.pair_without(*voter).is_empty())
        {
            self.agenda.tally.add("faults while a voter is out");
        }
    }
}
