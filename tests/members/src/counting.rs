//! Fixed voters whose votes, acknowledgements and restart answers are gathered one at a time, so that a
//! count may hold a promise that its maker has since forgotten.
//!
//! A is the primary, and has one entry to commit. B stands in a later term without that entry. A commit
//! is lost if both succeed.

use std::fmt;

use stateright::{Model, Property};

use crate::group::{MACHINES_MAX, letter};
use crate::rules::{allowed_losses, has_enough_answers};
use crate::search::KEEPS_COMMITS;
use crate::{Flaw, Group};

const PRIMARY: usize = 0;
const CANDIDATE: usize = 1;
const RESTARTS_MAX: usize = 5;

#[derive(Clone, Copy)]
pub struct Counting {
    pub voters: usize,
    pub restarts_max: usize,
    pub flaw: Option<Flaw>,
}

/// For each restart so far, in their order, the voter that restarted if that is known.
type Restarts = [Group; RESTARTS_MAX];

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Voter {
    has_entry: bool,
    has_voted: bool,
    is_unchecked: bool,
    /// A's acknowledgements, B's votes, or the answers to a voter that has restarted.
    counted: Group,
    /// The answers that came from unchecked voters.
    doubted: Group,
    known_restarts: Restarts,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    voters: [Voter; MACHINES_MAX],
    restarts: Restarts,
    lost_disks: Group,
    is_committed: bool,
    is_elected: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Acknowledge(usize),
    /// The entry, and the primary's word that it has synced it, reach this standby however late.
    CommitEarly(usize),
    Stand,
    Vote(usize),
    Answer {
        from: usize,
        to: usize,
    },
    Restart(usize),
    LoseDisk(usize),
}

impl Counting {
    fn everyone(&self) -> Group {
        Group::first(self.voters)
    }

    /// Every message names the restarts that its sender knows of. Returns all whom `to` has counted.
    fn count(&self, state: &mut State, from: usize, to: usize) -> Group {
        for (sender, hearer) in [(to, from), (from, to)] {
            let told = state.voters[sender].known_restarts;
            let hearer = &mut state.voters[hearer];
            for (known, told) in hearer.known_restarts.iter_mut().zip(told) {
                let mut stale = told - *known;
                // Those voters may have caught up since, and so made room for this loss.
                if !stale.is_empty() && self.flaw != Some(Flaw::DoubtedAnswersAreKept) {
                    stale = stale | hearer.doubted;
                }
                hearer.counted = hearer.counted - stale;
                hearer.doubted = hearer.doubted - stale;
                *known = *known | told;
            }
        }
        state.voters[to].counted = state.voters[to].counted | Group::only(from);
        state.voters[to].counted
    }

    fn completes_majority(&self, state: &mut State, from: usize, to: usize) -> bool {
        let is_complete = self.count(state, from, to).has_majority_of(self.everyone());
        if is_complete {
            state.voters[to].counted = Group::NONE;
        }
        is_complete
    }

    fn answer(&self, state: &mut State, from: usize, to: usize) {
        let heard = self.count(state, from, to) | Group::only(to);
        let other = state.voters[from];
        let asker = &mut state.voters[to];
        asker.has_entry |= other.has_entry;
        asker.has_voted |= other.has_voted;
        asker.doubted = match other.is_unchecked {
            true => asker.doubted | Group::only(from),
            false => asker.doubted - Group::only(from),
        };
        let unchecked = asker.doubted | Group::only(to);
        if has_enough_answers(self.everyone(), heard, unchecked, self.flaw) {
            (asker.is_unchecked, asker.counted, asker.doubted) = (false, Group::NONE, Group::NONE);
            state.lost_disks = state.lost_disks - Group::only(to);
        }
    }

    fn restart(&self, state: &mut State, who: usize) -> Option<()> {
        let number = (state.restarts[..self.restarts_max].iter()).position(|it| it.is_empty())?;
        // The voters after A and B are alike, so they may as well have their first restarts in order.
        (who <= CANDIDATE + 1 || state.restarts.contains(&Group::only(who - 1))).then_some(())?;
        state.restarts[number] = Group::only(who);
        let voter = &mut state.voters[who];
        (voter.is_unchecked, voter.counted, voter.doubted) = (true, Group::NONE, Group::NONE);
        if self.flaw != Some(Flaw::OldPromisesCount) {
            voter.known_restarts[number] = Group::only(who);
        }
        Some(())
    }

    fn may_commit_early(&self, who: usize, standby: &Voter) -> bool {
        let pair = Group::only(PRIMARY) | Group::only(who);
        let is_word_old = standby.known_restarts.contains(&Group::only(PRIMARY));
        (pair.has_majority_of(self.everyone()) || self.flaw == Some(Flaw::AnyTwoCommitEarly))
            && (!is_word_old || self.flaw == Some(Flaw::OldWordOfSyncCounts))
    }
}

impl Model for Counting {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.voters[PRIMARY].has_entry = true;
        state.voters[PRIMARY].counted = Group::only(PRIMARY);
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let is_counting = |who: usize| state.voters[who].counted.has(who);
        let is_leading = is_counting(PRIMARY) && !state.voters[PRIMARY].has_voted;
        for (who, voter) in state.voters[..self.voters].iter().enumerate() {
            steps.extend([Step::Restart(who), Step::LoseDisk(who)]);
            if voter.is_unchecked {
                let others = self.everyone() - Group::only(who);
                steps.extend(others.iter().map(|from| Step::Answer { from, to: who }));
                continue;
            }
            if who != PRIMARY && !voter.has_voted {
                steps.extend(is_leading.then_some(Step::Acknowledge(who)));
                steps.extend((self.may_commit_early(who, voter)).then_some(Step::CommitEarly(who)));
            }
            if !voter.has_entry && !state.is_elected {
                match (who == CANDIDATE, is_counting(CANDIDATE)) {
                    (true, false) => steps.push(Step::Stand),
                    (false, true) => steps.push(Step::Vote(who)),
                    _ => {}
                }
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Acknowledge(who) => {
                state.voters[who].has_entry = true;
                state.is_committed |= self.completes_majority(&mut state, who, PRIMARY);
            }
            Step::CommitEarly(who) => {
                state.voters[who].has_entry = true;
                state.is_committed = true;
            }
            Step::Stand => {
                state.voters[CANDIDATE].has_voted = true;
                state.voters[CANDIDATE].counted = Group::only(CANDIDATE);
            }
            Step::Vote(who) => {
                state.voters[who].has_voted = true;
                state.is_elected |= self.completes_majority(&mut state, who, CANDIDATE);
            }
            Step::Answer { from, to } => self.answer(&mut state, from, to),
            Step::Restart(who) => self.restart(&mut state, who)?,
            Step::LoseDisk(who) => {
                state.lost_disks = state.lost_disks | Group::only(who);
                (state.lost_disks.len() <= allowed_losses(self.everyone())).then_some(())?;
                state.voters[who] = Voter::default();
                self.restart(&mut state, who)?;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let keeps_commits = |_: &Self, state: &State| !(state.is_committed && state.is_elected);
        vec![Property::always(KEEPS_COMMITS, keeps_commits)]
    }
}

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Step::Acknowledge(who) => write!(out, "{} acknowledges A's entry", letter(who)),
            Step::CommitEarly(who) => write!(out, "{} applies it on A's word", letter(who)),
            Step::Stand => write!(out, "B stands"),
            Step::Vote(who) => write!(out, "{} votes for B", letter(who)),
            Step::Answer { from, to } => write!(out, "{} answers {}", letter(from), letter(to)),
            Step::Restart(who) => write!(out, "{} restarts", letter(who)),
            Step::LoseDisk(who) => write!(out, "{} gets an old disk", letter(who)),
        }
    }
}
