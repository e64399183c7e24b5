//! Runs that take the status at its word. As soon as the primary says that the world would survive the
//! loss of any one machine, one is lost for good, and the others must go on.
//!
//! No status can know of a fault at once, so it is believed only some time after the last one began.

use std::time::Duration;

use super::Fault;
use super::outage::FOR_GOOD;
use crate::agenda::millis;
use crate::simulation::Simulation;

/// Added to the first seed of any kind of run but a surge, it has such a run believe the status.
pub const SEEDS_WITH_TRUST: u64 = 700_000_000;
/// A machine misses an answer for 1.6 s, and its word of that may take as long.
pub(crate) const NOTICE_TIME: Duration = Duration::from_millis(3_500);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Trust {
    /// In the calm, while voters may still be coming back.
    AtOnce,
    /// After the recovery, and then a cut between two voters that stays.
    AfterCut,
}

impl Simulation {
    pub fn add_trust(&mut self) {
        self.trust = Some(
            self.agenda
                .pick(&[Trust::AtOnce, Trust::AtOnce, Trust::AfterCut]),
        );
        (self.scenario.has_swap, self.scenario.has_stand_in) = (false, false);
        // After one, the operator may have yet to consent or to empty a disk.
        self.scenario.faults.retain(|it| *it != Fault::Rollback);
    }

    pub fn is_survival_promised(&self) -> bool {
        let status = self.primary().and_then(|primary| self.status(primary));
        self.agenda.now >= self.faults.last_began + NOTICE_TIME
            && self.operator.is_free()
            && !self.is_growing()
            && status.is_some_and(|it| it.serving && it.survives_any_machine == Some(true))
    }

    pub fn cut_between_voters(&mut self) {
        let mut voters = self.operator.voters;
        self.agenda.random.shuffle(&mut voters);
        let ([one, other, _], now) = (voters, self.agenda.now);
        self.agenda
            .trace(format_args!("FAULT m{one} is cut off from m{other}"));
        match self.agenda.one_in(2) {
            true => self.cut_both_ways(one, other, now + FOR_GOOD),
            false => self.network.cut(one, other, now + FOR_GOOD, false),
        }
        (self.faults.last_began, self.faults.lasting_cut) = (now, Some([one, other]));
        self.agenda.tally.add("statuses asked across a cut link");
    }

    /// The ends of that cut, if the world has a spare and has lost neither. The spare has then taken the
    /// seat of one, which cannot serve or fill another seat while it does not hear the other.
    pub fn cut_that_strands_a_spare(&self) -> Option<[usize; 2]> {
        let lost = self.faults.gone_for_good?;
        (self.faults.lasting_cut).filter(|ends| self.operator.has_spare && !ends.contains(&lost))
    }

    pub fn lose_promised_machine(&mut self) {
        let voter = self.agenda.pick(&self.operator.voters);
        let fault = self.agenda.pick(&[Fault::Kill, Fault::PowerCut]);
        self.agenda.tally.add("machines lost on the status's word");
        self.faults.gone_for_good = Some(voter);
        self.machines[voter].in_service = false;
        self.inject(fault, voter, millis(0));
    }
}
