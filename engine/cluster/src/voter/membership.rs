//! Who takes part in this world, as one machine knows it.
//!
//! The disk has the roster. This has all that a run adds to that, and decides what a roster that it
//! hears of means for this machine. The [`Voter`](super::Voter) acts on those decisions.

use super::absence::Absences;
use super::growth::Candidacies;
use super::hearing::Hearing;
use super::seat_offers::SeatOffers;
use super::store::VoterStore;
use crate::contacts::Contacts;
use crate::context::Context;
use crate::roster::Roster;
use crate::{Fatal, VoterId};

pub(super) struct Membership {
    pub contacts: Contacts,
    pub hearing: Hearing,
    pub absences: Absences,
    pub seat_offers: SeatOffers,
    pub candidacies: Candidacies,
    /// The changes of seats that other voters have said are on their disks.
    confirmed_roster: Option<Roster>,
}

/// What to do with a roster that is in force.
pub(super) enum RosterVerdict {
    /// It is an earlier world's.
    Ignore,
    Stop(Fatal),
    Adopt,
}

impl Membership {
    pub fn new(cx: &Context, contacts: Contacts) -> Self {
        Self {
            contacts,
            hearing: Hearing::new(cx),
            absences: Absences::default(),
            seat_offers: SeatOffers::default(),
            candidacies: Candidacies::default(),
            confirmed_roster: None,
        }
    }

    pub fn judge(&mut self, store: &VoterStore, roster: &Roster) -> RosterVerdict {
        let id = store.id();
        if store.roster().is_some_and(|own| own.succeeds(roster)) {
            return RosterVerdict::Ignore;
        }
        self.contacts.follow_promotion(roster);
        // The log also holds rosters that have been overtaken.
        let merged = Roster::merged(store.roster(), roster.clone());
        let may_be_spare = self.contacts.first_spare().is_some() && !merged.has_expelled(id);
        if self.contacts.lists_copy(id) && merged.seat(id).is_some() {
            RosterVerdict::Stop(Fatal::CopyHasSeat(id))
        } else if roster.shuts_out(id) && !may_be_spare && !store.is_of_copy() {
            RosterVerdict::Stop(Fatal::Removed(id))
        } else {
            RosterVerdict::Adopt
        }
    }

    /// Whether this machine copies the primary's commits, and has no part in Raft.
    pub fn is_follower(&self, store: &VoterStore) -> bool {
        match (self.contacts.first_spare(), store.roster()) {
            _ if self.contacts.lists_copy(store.id()) => true,
            (Some(_), Some(_)) => store.seat().is_none(),
            (_, Some(roster)) if self.contacts.grown(roster).is_some() => store.seat().is_none(),
            (first, _) => first == Some(store.id()),
        }
    }

    pub fn other_voters(&self, store: &VoterStore) -> Vec<VoterId> {
        let members = self.contacts.members().iter().map(|member| member.id);
        members.filter(|id| *id != store.id()).collect()
    }

    /// Another voter has this roster on its disk.
    pub fn confirm(&mut self, theirs: &Roster) {
        let known = self.confirmed_roster.as_ref();
        self.confirmed_roster = Some(Roster::merged(known, theirs.clone()));
    }

    /// A voter that is told of its removal stops. While that is on this disk alone, another voter may
    /// need it yet.
    pub fn may_answer(&self, store: &VoterStore, asker: VoterId) -> bool {
        let is_out = |roster: Option<&Roster>| roster.is_some_and(|it| it.shuts_out(asker));
        !is_out(store.roster())
            || is_out(self.confirmed_roster.as_ref())
            || self.contacts.lists_copy(store.id())
    }

    /// The voters that, by the configuration, have taken the place of all that the disk knows. Those
    /// may be running again, and know no better. The successors have higher ids, so they will dial.
    pub fn successors(&self, store: &VoterStore) -> Vec<VoterId> {
        let Some(roster) = store.roster().filter(|_| !self.contacts.is_growing()) else {
            return Vec::new();
        };
        let configured = self.contacts.configured().map(|member| member.id);
        let others = configured.filter(|id| *id != store.id());
        if others.clone().any(|id| roster.seat(id).is_some()) {
            return Vec::new();
        }
        others.filter(|id| *id > roster.highest_id()).collect()
    }

    /// For a copy that has joined a promoted world.
    pub fn leave_world(&mut self) {
        self.hearing.forget_all();
        self.confirmed_roster = None;
    }

    /// Of two voters, the higher dials. But nobody dials one that was replaced, so a voter that
    /// cannot serve also dials those that it does not hear, and may learn from them why. One that
    /// is [joining](super::joining) dials both. Nobody may dial a twin either, so those links last until the claim
    /// to the seat is decided. All dial the copies, since one may have been promoted.
    pub fn keep_links(
        &mut self,
        cx: &mut Context,
        store: &VoterStore,
        is_serving: bool,
        is_claiming: bool,
    ) {
        let (id, now, missed_after) = (store.id(), cx.now, cx.tuning.missed_after());
        // A voter with its disk from before the promotion dials only the earlier world's voters.
        let is_promoted = store
            .roster()
            .is_some_and(|it| !it.predecessors().is_empty());
        let is_missed = |other| {
            (!is_serving || is_promoted)
                && now.since(self.hearing.silent_since(other)) >= missed_after
        };
        let is_empty = store.lineage().is_none();
        let kept = Vec::from_iter(self.contacts.dialled().filter(|_| is_claiming));
        let copies = Vec::from_iter(self.contacts.copies().map(|copy| copy.id));
        let is_needed = |other| {
            is_empty || is_missed(other) || kept.contains(&other) || copies.contains(&other)
        };
        let dials = |other| other < id || (other > id && is_needed(other));
        self.contacts.update(cx, store.roster(), dials);
    }
}
