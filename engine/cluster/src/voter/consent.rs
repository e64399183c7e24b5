//! Asks other voters about a change that no log puts in order, once an operator has ordered it.
//!
//! What they said before the command may be out of date, and what this voter hears may not be what
//! they hear. Two voters that are both told to found a world object to each other, so at most one does.

use worldkeep_schema::Moment;

use super::Voter;
use crate::context::Context;
use crate::roster::Roster;
use crate::wire::{Message, Objection, OrderedChange};
use crate::{CommandError, VoterId};

/// One change, and the voters that have yet to agree to it.
pub(super) struct Poll {
    change: OrderedChange,
    nonce: u64,
    pub undecided: Vec<VoterId>,
    next_ask: Moment,
}

impl Poll {
    pub fn new(cx: &mut Context, change: OrderedChange, voters: Vec<VoterId>) -> Self {
        Self {
            change,
            nonce: cx.rng.u64(..),
            undecided: voters,
            next_ask: cx.now,
        }
    }

    pub fn ask(&mut self, cx: &mut Context) {
        if cx.tick(&mut self.next_ask, cx.tuning.heartbeat) {
            let (nonce, change) = (self.nonce, self.change);
            for voter in &self.undecided {
                cx.send(*voter, Message::AskConsent { nonce, change });
            }
        }
    }

    pub fn hear(
        &mut self,
        from: VoterId,
        nonce: u64,
        objection: Option<Objection>,
    ) -> Result<(), CommandError> {
        if nonce == self.nonce {
            if let (OrderedChange::Found, Some(Objection::Hears(voter))) = (self.change, objection)
            {
                return Err(CommandError::OtherWorldServes(voter));
            }
            objection.map_or(Ok(()), Err)?;
            self.undecided.retain(|voter| *voter != from);
        }
        Ok(())
    }
}

impl From<Objection> for CommandError {
    fn from(objection: Objection) -> Self {
        match objection {
            Objection::HasWorld => CommandError::AlreadyFounded,
            Objection::IsFounding => CommandError::Busy,
            Objection::Hears(voter) => CommandError::StillAlive(voter),
            Objection::Needs(voter) => CommandError::Needed(voter),
        }
    }
}

impl Voter {
    pub(super) fn give_consent(
        &self,
        cx: &mut Context,
        to: VoterId,
        nonce: u64,
        change: OrderedChange,
    ) {
        let objection = match change {
            OrderedChange::Found if cx.world.is_some() || self.store.may_hide_a_world() => {
                Some(Objection::HasWorld)
            }
            OrderedChange::Found if self.is_founding() => Some(Objection::IsFounding),
            OrderedChange::Found if !self.membership.hearing.has_listened(cx) => return,
            OrderedChange::Found => self
                .restart
                .joining
                .voter_of_live_world(cx)
                .map(Objection::Hears),
            OrderedChange::Remove(gone) => match self.objection_to_removal(cx, gone) {
                // This run is too young to tell. The question will be repeated.
                None if !self.membership.hearing.is_silent(cx, gone) => return,
                objection => objection,
            },
        };
        cx.send(to, Message::Consent { nonce, objection });
    }

    pub(super) fn objection_to_removal(&self, cx: &Context, gone: VoterId) -> Option<Objection> {
        if self.membership.hearing.has_ever_heard(gone)
            && !self.membership.hearing.is_silent(cx, gone)
        {
            return Some(Objection::Hears(gone));
        }
        self.needs(gone).then_some(Objection::Needs(gone))
    }

    /// Whether removing `voter` would leave one voter alone, now or once the log has committed. That
    /// one could never commit the entry that fills a seat.
    pub(super) fn needs(&self, voter: VoterId) -> bool {
        let stays = |roster: Roster| roster.members().filter(|it| it.id != voter).count();
        let roster = (self.store.coming_roster()).or_else(|| self.store.roster().cloned());
        roster.is_some_and(|roster| stays(roster) < 2)
    }
}
