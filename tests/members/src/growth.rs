//! The way from one voter to three as the product has it, in `engine/cluster/src/voter/growth.rs`.
//!
//! A is the first voter. A commit among three, and a restart among three, are one step each. Word of
//! the new roster may arrive at any later time, even from a run whose disk has since gone back.

use std::fmt;

use stateright::{Model, Property};

use crate::Flaw;
use crate::group::letter;
use crate::search::KEEPS_COMMITS;

const FIRST: usize = 0;
const NEWCOMERS: [usize; 2] = [1, 2];

pub struct Growth {
    pub calls_max: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Default, Eq, Hash, PartialEq)]
struct Disk {
    /// One bit for each call. A later call has a higher bit, so the best log is the greatest.
    log: u8,
    has_three_voters: bool,
    knows_of_loss: bool,
}

#[derive(Clone, Copy, Default, Eq, Hash, PartialEq)]
struct Machine {
    disk: Disk,
    snapshot: Disk,
    is_checked: bool,
    /// For a newcomer: what A's present run has heard from it.
    has_said_unseated: bool,
    has_said_level: bool,
    /// For a newcomer: this run has followed A while that was alone, and has yet to pass the restart rule.
    has_followed: bool,
    /// And A's present run has grown the world, and has seen no earlier run in this seat.
    is_vouched_for: bool,
}

#[derive(Clone, Default, Eq, Hash, PartialEq)]
pub struct State {
    machines: [Machine; 3],
    calls: u8,
    holds_calls: bool,
    has_grown: bool,
    /// The machine whose disk was lost, until it has caught up.
    untrusted: Option<usize>,
    has_lost_commit: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    CommitAlone,
    Copy(usize),
    HoldCalls,
    SayLevel(usize),
    Grow,
    Learn(usize),
    SayUnseated(usize),
    LeadAlone,
    Check(usize),
    CheckWithFirst(usize),
    CommitWithout(usize),
    Restart(usize),
    Snapshot(usize),
    OldDisk(usize),
    EmptyDisk(usize),
}

impl State {
    fn commit(&mut self, on: &[usize]) {
        let best = on.iter().map(|it| self.machines[*it].disk.log).max();
        let (best, next) = (best.unwrap_or_default(), 1 << self.calls);
        self.has_lost_commit |= best != next - 1;
        self.calls += 1;
        on.iter()
            .for_each(|it| self.machines[*it].disk.log = best | next);
    }

    fn restart(&mut self, who: usize) {
        let machine = &mut self.machines[who];
        machine.is_vouched_for &= !machine.is_checked;
        (machine.is_checked, machine.has_followed) = (false, false);
        if who == FIRST {
            self.holds_calls = false;
            for newcomer in &mut self.machines {
                (newcomer.has_said_unseated, newcomer.has_said_level) = (false, false);
                newcomer.is_vouched_for = false;
            }
        }
    }

    fn catch_up(&mut self, who: usize, log: u8) {
        (
            self.machines[who].disk.log,
            self.machines[who].disk.knows_of_loss,
        ) = (log, false);
        self.untrusted.take_if(|it| *it == who);
    }
}

impl Growth {
    fn allows(&self, state: &State, step: Step) -> bool {
        let machines = &state.machines;
        let (first, newcomers) = (machines[FIRST], &machines[1..]);
        let is_seated = |it: &Machine| it.disk.has_three_voters;
        let leads_alone = first.is_checked && !is_seated(&first);
        let follows = |who: usize| leads_alone && !is_seated(&machines[who]);
        let has_calls = state.calls < self.calls_max;
        match step {
            Step::CommitAlone => leads_alone && !state.holds_calls && has_calls,
            Step::Copy(who) => follows(who),
            Step::HoldCalls => leads_alone,
            Step::SayLevel(who) => {
                follows(who) && state.holds_calls && machines[who].disk == first.disk
            }
            Step::Grow => {
                let needs_no_word = self.flaw == Some(Flaw::NewcomersMayLag);
                leads_alone && (needs_no_word || newcomers.iter().all(|it| it.has_said_level))
            }
            Step::Learn(who) => state.has_grown && !is_seated(&machines[who]),
            Step::SayUnseated(who) => !first.is_checked && !is_seated(&machines[who]),
            Step::LeadAlone => {
                let needed = match self.flaw {
                    Some(Flaw::SoleVoterBelievesDisk) => 0,
                    Some(Flaw::OneNewcomerAnswers) => 1,
                    _ => 2,
                };
                let answers = newcomers.iter().filter(|it| it.has_said_unseated).count();
                !is_seated(&first) && !first.disk.knows_of_loss && answers >= needed
            }
            Step::Check(who) => !machines[who].is_checked && machines.iter().all(is_seated),
            Step::CheckWithFirst(who) => {
                let own = machines[who];
                let is_first_run = match self.flaw {
                    Some(Flaw::AnyNewcomerAsksOne) => true,
                    _ => own.has_followed && own.is_vouched_for,
                };
                !own.is_checked && is_seated(&own) && is_first_run && first.is_checked
            }
            Step::CommitWithout(who) => {
                let takes_part = |it: usize| machines[it].is_checked && is_seated(&machines[it]);
                has_calls && (0..3).all(|it| it == who || takes_part(it))
            }
            Step::Restart(_) | Step::Snapshot(_) => true,
            // Until a newcomer has its seat, the world does not survive the loss of A's disk.
            Step::OldDisk(who) | Step::EmptyDisk(who) => {
                state.untrusted.is_none_or(|it| it == who)
                    && (who != FIRST || newcomers.iter().any(is_seated))
            }
        }
    }
}

impl Model for Growth {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([CommitAlone, HoldCalls, Grow, LeadAlone]);
        for step in [Copy, SayLevel, SayUnseated, CheckWithFirst] {
            steps.extend(NEWCOMERS.map(step));
        }
        for step in [
            Learn,
            Check,
            CommitWithout,
            Restart,
            Snapshot,
            OldDisk,
            EmptyDisk,
        ] {
            steps.extend((0..3).map(step));
        }
        steps.retain(|it| self.allows(state, *it));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let logs = before.machines.map(|it| it.disk.log);
        match step {
            Step::CommitAlone => state.commit(&[FIRST]),
            Step::Copy(who) => {
                state.catch_up(who, logs[FIRST]);
                state.machines[who].has_followed = true;
            }
            Step::HoldCalls => state.holds_calls = true,
            Step::SayLevel(who) => state.machines[who].has_said_level = true,
            Step::Grow => {
                (state.machines[FIRST].disk.has_three_voters, state.has_grown) = (true, true);
                NEWCOMERS
                    .iter()
                    .for_each(|it| state.machines[*it].is_vouched_for = true);
            }
            Step::Learn(who) => {
                state.machines[who].disk.has_three_voters = true;
                state.restart(who);
                state.machines[who].has_followed = before.machines[who].has_followed;
            }
            Step::SayUnseated(who) => state.machines[who].has_said_unseated = true,
            Step::LeadAlone => state.machines[FIRST].is_checked = true,
            Step::Check(who) => {
                state.catch_up(who, logs.into_iter().max()?);
                state.machines[who].is_checked = true;
            }
            Step::CheckWithFirst(who) => {
                state.catch_up(who, logs[FIRST].max(logs[who]));
                state.machines[who].is_checked = true;
            }
            Step::CommitWithout(who) => state.commit(&[(who + 1) % 3, (who + 2) % 3]),
            Step::Restart(who) => state.restart(who),
            Step::Snapshot(who) => state.machines[who].snapshot = before.machines[who].disk,
            Step::OldDisk(who) | Step::EmptyDisk(who) => {
                state.machines[who].disk = match step {
                    Step::OldDisk(_) => before.machines[who].snapshot,
                    _ => Disk {
                        knows_of_loss: true,
                        ..Disk::default()
                    },
                };
                state.untrusted = Some(who);
                state.restart(who);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let keeps_commits = |_: &Self, state: &State| !state.has_lost_commit;
        vec![Property::always(KEEPS_COMMITS, keeps_commits)]
    }
}

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (who, deed) = match *self {
            Step::CommitAlone => (FIRST, "commits alone"),
            Step::Copy(who) => (who, "copies A's log"),
            Step::HoldCalls => (FIRST, "holds calls back"),
            Step::SayLevel(who) => (who, "says that it has A's whole log"),
            Step::Grow => (FIRST, "syncs the new roster"),
            Step::Learn(who) => (who, "hears of the new roster"),
            Step::SayUnseated(who) => (who, "answers that it has no seat"),
            Step::LeadAlone => (FIRST, "leads alone"),
            Step::Check(who) => (who, "passes the restart rule"),
            Step::CheckWithFirst(who) => (who, "passes it on A's answer alone"),
            Step::CommitWithout(who) => (who, "is left out of a commit"),
            Step::Restart(who) => (who, "restarts"),
            Step::Snapshot(who) => (who, "has its disk copied"),
            Step::OldDisk(who) => (who, "gets that old disk"),
            Step::EmptyDisk(who) => (who, "gets an empty disk"),
        };
        write!(out, "{} {deed}", letter(who))
    }
}
