//! The restart rule's part in a change of seats that was interrupted.
//!
//! A roster that the best log holds may be in force on other disks, and the newcomer may have
//! committed with one of the voters that stay, on an operator's word. If that voter's disk is then
//! lost, the one that leaves would answer for a seat whose commits it has never had. No voter can
//! tell that its own disk is not the lost one. So both also ask the newcomer, and either learn of the
//! roster from it, or that it has not taken the seat.

use std::collections::BTreeSet;

use worldkeep_log::Position;
use worldkeep_schema::Moment;

use super::store::VoterStore;
use super::wait::{Wait, WayAround};
use super::{Phase, Voter};
use crate::VoterId;
use crate::context::Context;
use crate::roster::Roster;
use crate::wire::{Message, RestartAnswer};

#[derive(Default)]
pub(super) struct Newcomers {
    /// The one for which the restart rule last had to start over.
    awaited: Option<VoterId>,
    /// Those that have answered this run, or that an operator has told it to do without.
    excused: BTreeSet<VoterId>,
    /// Added to the boot number, it is the nonce of the question.
    round: u64,
    next_ask: Moment,
}

impl Newcomers {
    /// Returns whether the restart rule must wait, given the roster in force and the `coming` one.
    pub fn hold_up(&mut self, known: &Roster, coming: Option<Roster>) -> bool {
        let mut seated = coming.iter().flat_map(Roster::members).map(|it| it.id);
        self.awaited = seated.find(|id| known.seat(*id).is_none() && !self.excused.contains(id));
        self.awaited.is_some()
    }

    pub fn ask_anew(&mut self, cx: &mut Context) {
        self.excused.clear();
        self.round = cx.token();
    }

    fn nonce(&self, cx: &Context) -> u64 {
        cx.boot.wrapping_add(self.round)
    }

    pub fn excuse(&mut self, newcomer: VoterId) {
        self.excused.insert(newcomer);
        self.awaited.take_if(|it| *it == newcomer);
    }
}

/// The roster as it will be, if the best of this log and the `others` holds a change that is not in
/// force here. A change in a lesser log alone has not committed, and will be dropped.
pub(super) fn coming_in_best_log<'a>(
    store: &VoterStore,
    others: impl Iterator<Item = (Position, &'a Option<Roster>)>,
) -> Option<Roster> {
    let logs = others.map(|(end, coming)| (end, coming.clone()));
    let logs = logs.chain([(store.log.end(), store.coming_roster())]);
    let (_, coming) = logs.max_by_key(|(end, coming)| (*end, coming.is_some()))?;
    Some(Roster::merged(store.roster(), coming?)).filter(|it| Some(it) != store.roster())
}

impl Voter {
    pub(super) fn awaited_newcomer(&self) -> Option<VoterId> {
        let is_recovering = matches!(self.phase, Phase::Recovering(_));
        let roster = self
            .store
            .roster()
            .filter(|_| is_recovering || self.is_removing())?;
        (self.store.newcomers.awaited).filter(|id| roster.seat(*id).is_none())
    }

    /// Any answer to this run will do, since its disk was lost before it began or not at all.
    pub(super) fn ask_newcomer(&mut self, cx: &mut Context) {
        if let Some(newcomer) = self.awaited_newcomer()
            && cx.tick(&mut self.store.newcomers.next_ask, cx.tuning.heartbeat)
        {
            let query = Message::Query {
                nonce: self.store.newcomers.nonce(cx),
                is_restart: true,
                roster: self.store.roster().cloned(),
                has_primary: false,
                commits: Vec::new(),
                is_set_aside: false,
                profile: None,
            };
            cx.send(newcomer, query);
        }
    }

    pub(super) fn hear_newcomer(&mut self, cx: &Context, from: VoterId, answer: &RestartAnswer) {
        let is_seated = (answer.roster.as_ref()).is_some_and(|it| it.seat(from).is_some());
        if answer.nonce == self.store.newcomers.nonce(cx) && !is_seated {
            self.store.newcomers.excuse(from);
        }
    }

    pub(super) fn wait_for_newcomer(&self) -> Option<Wait<'static>> {
        let newcomer = self.awaited_newcomer()?;
        let way_around = match self.store.is_sole_voter() {
            true => Some(WayAround::ListOnlyThisVoter),
            false => (!self.needs(newcomer)).then_some(WayAround::GoOnWithout),
        };
        Some(Wait::Newcomer(newcomer, way_around))
    }
}
