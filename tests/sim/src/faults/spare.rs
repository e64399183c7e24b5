//! Runs with a spare, in which voters also stop cleanly, and the operator lets two go on without the third.

use worldkeep_cluster::{Command, Role};

use super::Fault;
use crate::agenda::millis;
use crate::machines::{Death, member};
use crate::scenario::Scenario;
use crate::simulation::{Phase, Simulation};

/// The seeds from here up to the surges' have a spare.
pub const FIRST_SPARE_SEED: u64 = 8_000_000_000;
/// Added to that, it puts the first spare in the first voter's zone, so that seats also move back.
pub const SEEDS_WITH_ZONES: u64 = 50_000_000;
/// It and the machines before it take turns as the spare.
pub(crate) const FIRST_SPARE: usize = 3;

impl Scenario {
    pub fn add_spare(&mut self) {
        self.node.cluster.spare = Some(member(FIRST_SPARE));
        // These take the three voters to stay the same while they last.
        (self.faults).retain(|it| !matches!(it, Fault::Replace | Fault::Rollback | Fault::Rot));
        self.faults
            .extend([Fault::OldDisk, Fault::EmptyDisk, Fault::Blackout]);
        if !self.has_absences {
            self.add_absences();
        }
    }
}

impl Simulation {
    pub fn zone_of(&self, machine: usize) -> Option<String> {
        (self.operator.has_zones).then(|| (machine % FIRST_SPARE).to_string())
    }

    pub fn are_voters_spread(&self) -> bool {
        let voters = self.operator.voters;
        !(self.operator.has_zones && voters.contains(&0) && voters.contains(&FIRST_SPARE))
    }

    pub(super) fn begin_clean_stop(&mut self, machine: usize) {
        let token = self.command(machine, Command::PrepareToStop);
        self.faults.clean_stop = Some((token, machine));
    }

    pub(super) fn end_clean_stop(&mut self, token: u64) {
        if let Some((_, machine)) = self.faults.clean_stop.take_if(|(it, _)| *it == token)
            && self.phase == Phase::Storm
        {
            self.agenda.tally.add("clean stops");
            let down_for = self.agenda.span(millis(300));
            self.stop(machine, Death::Killed, down_for);
        }
    }

    pub(super) fn follow_seats(&mut self) {
        let statuses = (0..=FIRST_SPARE).filter_map(|machine| self.status(machine));
        let primaries =
            statuses.filter(|it| it.role == Role::Primary && it.serving && it.voters.len() == 3);
        let newest = primaries.filter(|it| it.term >= self.operator.seats_term);
        if let Some(status) = newest.max_by_key(|it| it.term) {
            let voters = std::array::from_fn(|seat| status.voters[seat].member.id.0 as usize - 1);
            self.operator.seats_term = status.term;
            let before = std::mem::replace(&mut self.operator.voters, voters);
            if before != voters {
                self.agenda.tally.add(match before.contains(&FIRST_SPARE) {
                    true => "seats taken by a voter that had been replaced",
                    false => "seats taken by the first spare",
                });
            }
        }
    }

    /// The operator vouches only for disks that are sound.
    pub(super) fn follow_advice(&mut self) {
        for voter in self.operator.voters {
            let Some(status) = self.status(voter) else {
                continue;
            };
            let words = status.waiting_for.unwrap_or_default();
            for gone in self.operator.voters {
                let id = member(gone).id;
                if words.contains(&format!("go-on-without {}", id.0)) && self.are_others_whole(gone)
                {
                    let mut others = status.voters.iter().filter(|it| it.member.id != id);
                    // Unlike those for a planned stand-in, a random copy of a disk may leave no trace.
                    self.faults.has_rotted |=
                        !self.scenario.has_stand_in && others.any(|it| it.is_refused);
                    self.agenda.tally.add("voters told to go on without one");
                    self.command(voter, Command::GoOnWithout(id));
                }
                if self.faults.gone_for_good == Some(gone) && advises_removal(&words, gone) {
                    self.remove_for_good(voter, gone);
                }
            }
        }
    }
}

/// Only the advice for an unfinished change of seats. In any other state two voters must go on without that.
pub(super) fn advises_removal(words: &str, machine: usize) -> bool {
    let id = member(machine).id;
    words.contains(&format!(
        "from {id}; start it, or if it is gone for good, remove it while the new voter runs"
    ))
}
