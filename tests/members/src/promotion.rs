//! Promotions as the product has them, in `engine/cluster/src/voter/promotion.rs` and `siblings.rs`.
//!
//! A is the first world's only voter, and the others are its copies. Each promotion makes a world of one
//! voter, at any time: the voters before it may run, and any copy may be away. Two machines meet in one step.

use std::fmt;

use stateright::{Model, Property};

use crate::Flaw;
use crate::group::letter;
use crate::search::{KEEPS_COMMITS, SERVES_ONE_WORLD};

const MACHINES: usize = 3;

pub struct Promotion {
    pub calls_max: u8,
    pub choices_max: u8,
    pub flaw: Option<Flaw>,
}

/// A world goes by the number of its voter, since each machine is promoted once at most.
#[derive(Clone, Copy, Default, Eq, Hash, PartialEq)]
struct World {
    /// One bit for each world that it goes back to.
    predecessors: u8,
    /// For each of those: the calls that were taken from it.
    taken: [u8; MACHINES],
    /// One bit for each call: those that it began with, and those that it has confirmed.
    calls: u8,
    promotions_before: u8,
}

#[derive(Clone, Copy, Default, Eq, Hash, PartialEq)]
struct Disk {
    world: usize,
    log: u8,
    /// Calls that it holds, and cannot read for now.
    unread: u8,
    is_succeeded: bool,
    /// For each sibling that it knows of: its own world's rank, and that one's.
    ranks: [Option<(u8, u8)>; MACHINES],
}

#[derive(Clone, Default, Eq, Hash, PartialEq)]
pub struct State {
    disks: [Disk; MACHINES],
    worlds: [World; MACHINES],
    /// Machines that have heard of a successor, though their disks may not know yet.
    has_heard: [bool; MACHINES],
    snapshot: Option<(usize, Disk)>,
    calls: u8,
    promotions: u8,
    choices: u8,
    has_wrong_calls: bool,
    has_two_worlds: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    Commit(usize),
    Copy(usize),
    Promote(usize),
    Meet(usize, usize),
    SyncMark(usize),
    Choose(usize),
    FailToRead(usize),
    ReadAgain(usize),
    Snapshot(usize),
    OldDisk(usize),
}

impl Disk {
    fn is_halted(&self) -> bool {
        self.ranks.iter().flatten().any(|(own, its)| own <= its)
    }
}

impl State {
    fn descends_from(&self, world: usize, ancestor: usize) -> bool {
        self.worlds[world].predecessors >> ancestor & 1 == 1
    }

    fn is_voter(&self, who: usize) -> bool {
        self.disks[who].world == who
    }
}

impl Promotion {
    fn works(&self, state: &State, who: usize) -> bool {
        let is_stopped = match self.flaw {
            Some(Flaw::SuccessorIsForgotten) => state.disks[who].is_succeeded,
            _ => state.has_heard[who],
        };
        !is_stopped && !state.disks[who].is_halted()
    }

    fn leads(&self, state: &State, who: usize) -> bool {
        state.is_voter(who) && self.works(state, who)
    }

    fn allows(&self, state: &State, step: Step) -> bool {
        let is_copy = |who| !state.is_voter(who) && self.works(state, who);
        match step {
            Step::Commit(who) => self.leads(state, who) && state.calls < self.calls_max,
            Step::Copy(who) => is_copy(who) && self.leads(state, state.disks[who].world),
            Step::Promote(who) | Step::FailToRead(who) => is_copy(who),
            Step::Meet(..) => true,
            Step::SyncMark(who) => state.has_heard[who],
            Step::Choose(who) => state.disks[who].is_halted() && state.choices < self.choices_max,
            Step::ReadAgain(who) => state.disks[who].unread != 0,
            Step::Snapshot(who) => is_copy(who) && state.snapshot.is_none(),
            // No call rests on a copy's disk.
            Step::OldDisk(who) => {
                !state.is_voter(who) && state.snapshot.is_some_and(|(owner, _)| owner == who)
            }
        }
    }

    /// `who` hears what the disk `theirs` says.
    fn hear(&self, state: &mut State, who: usize, theirs: Disk) {
        let (own, other) = (state.disks[who].world, theirs.world);
        let (is_earlier, is_later) = (
            state.descends_from(own, other),
            state.descends_from(other, own),
        );
        let (is_voter, worlds, disk) = (state.is_voter(who), state.worlds, &mut state.disks[who]);
        let merge = |known: Option<(u8, u8)>, (own, its): (u8, u8)| {
            known.map_or((own, its), |known| (known.0.max(own), known.1.max(its)))
        };
        if state.has_heard[who] || is_earlier {
        } else if own == other {
            for (known, heard) in disk.ranks.iter_mut().zip(theirs.ranks) {
                *known = heard.map(|it| merge(*known, it)).or(*known);
            }
        } else if is_later {
            let held = match self.flaw {
                Some(Flaw::UnreadEntriesAreIgnored) => disk.log,
                _ => disk.log | disk.unread,
            };
            match !is_voter && held & !worlds[other].taken[own] == 0 {
                true => disk.world = other,
                false => state.has_heard[who] = true,
            }
        } else if self.flaw == Some(Flaw::LaterPromotionWins) {
            let is_beaten = worlds[own].promotions_before < worlds[other].promotions_before;
            state.has_heard[who] = is_beaten;
            state.has_wrong_calls |= is_beaten && worlds[own].calls & !worlds[other].calls != 0;
        } else if self.flaw != Some(Flaw::SiblingsAreStrangers) {
            let (its, own) = theirs.ranks[own].unwrap_or_default();
            disk.ranks[other] = Some(merge(disk.ranks[other], (own, its)));
        }
    }
}

impl Model for Promotion {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Meet(0, 1), Meet(0, 2), Meet(1, 2)]);
        for step in [
            Commit, Copy, Promote, SyncMark, Choose, FailToRead, ReadAgain, Snapshot, OldDisk,
        ] {
            steps.extend((0..MACHINES).map(step));
        }
        steps.retain(|it| self.allows(state, *it));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Commit(who) => {
                state.disks[who].log |= 1 << state.calls;
                state.worlds[who].calls |= 1 << state.calls;
                state.calls += 1;
            }
            Step::Copy(who) => state.disks[who].log |= before.disks[before.disks[who].world].log,
            Step::Promote(who) => {
                let Disk { world, log, .. } = before.disks[who];
                let new = &mut state.worlds[who];
                *new = before.worlds[world];
                new.predecessors |= 1 << world;
                (new.taken[world], new.calls) = (log, log);
                new.promotions_before = state.promotions;
                state.promotions += 1;
                (state.disks[who].world, state.disks[who].unread) = (who, 0);
            }
            Step::Meet(one, other) => {
                for (who, from) in [(one, other), (other, one)] {
                    if !before.has_heard[from] {
                        self.hear(&mut state, who, before.disks[from]);
                    }
                }
                state.has_two_worlds |= self.leads(&state, one) && self.leads(&state, other);
            }
            Step::SyncMark(who) => state.disks[who].is_succeeded = true,
            Step::Choose(who) => {
                state.choices += 1;
                for (own, its) in state.disks[who].ranks.iter_mut().flatten() {
                    *own = (*own).max(*its + 1);
                }
            }
            Step::FailToRead(who) => {
                let disk = &mut state.disks[who];
                let last = 1 << disk.log.checked_ilog2()?;
                (disk.log, disk.unread) = (disk.log & !last, disk.unread | last);
            }
            Step::ReadAgain(who) => {
                let disk = &mut state.disks[who];
                disk.log |= std::mem::take(&mut disk.unread);
            }
            Step::Snapshot(who) => state.snapshot = Some((who, before.disks[who])),
            Step::OldDisk(who) => {
                (state.disks[who], state.has_heard[who]) = (state.snapshot.take()?.1, false)
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        // No world is stopped with calls that nobody gave up, and no disk holds one that its world lacks.
        let keeps_commits = |_: &Self, state: &State| {
            let is_right = |it: &Disk| it.log & !state.worlds[it.world].calls == 0;
            !state.has_wrong_calls && state.disks.iter().all(is_right)
        };
        let serves_one_world = |_: &Self, state: &State| !state.has_two_worlds;
        vec![
            Property::always(KEEPS_COMMITS, keeps_commits),
            Property::always(SERVES_ONE_WORLD, serves_one_world),
        ]
    }
}

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (who, deed) = match *self {
            Step::Meet(one, other) => {
                return write!(out, "{} meets {}", letter(one), letter(other));
            }
            Step::Commit(who) => (who, "confirms a call"),
            Step::Copy(who) => (who, "copies its voter's log"),
            Step::Promote(who) => (who, "is promoted"),
            Step::SyncMark(who) => (who, "syncs the mark of its successor"),
            Step::Choose(who) => (who, "has its world chosen"),
            Step::FailToRead(who) => (who, "cannot read its last call"),
            Step::ReadAgain(who) => (who, "reads all its calls again"),
            Step::Snapshot(who) => (who, "has its disk copied"),
            Step::OldDisk(who) => (who, "gets that old disk"),
        };
        write!(out, "{} {deed}", letter(who))
    }
}
