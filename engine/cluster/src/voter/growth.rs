//! Takes a world from one voter to three.
//!
//! 1. The files of all three list all three. While the roster names one, the two newcomers follow
//!    it as the spare would, and tell it how far they have synced.
//! 2. On an operator's word, the voter holds calls back until both have its whole log. It then
//!    appends the new roster, and from that entry on, a commit needs a standby.
//! 3. The roster is in force once that entry is on the voter's disk. The newcomers hear of it, and
//!    follow the restart rule. The voter stays the primary if they are quick.
//!
//! That rule asks both others, since either may hold what the seat's earlier runs acknowledged. A
//! newcomer needs only the first voter's answer if there were none: its own run has followed that voter
//! while it was alone, and that voter's run has seen no other claim to the seat. So the world does not
//! wait for a newcomer that fails.
//!
//! So whatever the voter has committed alone is on all three disks. But its own disk may later go
//! back to a time when it was alone, and only its file then shows otherwise. So while the file lists
//! newcomers, it starts only when both have answered that they have no seats.

use std::collections::BTreeMap;

use worldkeep_log::Position;
use worldkeep_schema::Moment;

use super::claim::SeatClaims;
use super::commands::Awaited;
use super::membership::Membership;
use super::seat_change::{SeatChange, Witness};
use super::store::VoterStore;
use super::{Phase, Voter};
use crate::context::Context;
use crate::incarnation::Incarnations;
use crate::roster::Roster;
use crate::wire::Candidacy;
use crate::{CommandError, Member, VoterId};

/// What the newcomers have last told the world's only voter, and when.
#[derive(Default)]
pub(super) struct Candidacies(BTreeMap<VoterId, (Candidacy, Moment)>);

impl Candidacies {
    /// The two newcomers in `grown`, each with its word if that is recent and for this roster.
    fn of(
        &self,
        cx: &Context,
        grown: &Roster,
    ) -> impl Iterator<Item = (VoterId, Option<Candidacy>)> {
        grown.members().skip(1).map(|Member { id, .. }| {
            let heard = self.0.get(&id).filter(|(it, at)| {
                it.roster_version == grown.version()
                    && cx.is_recent(Some(*at), cx.tuning.readiness_lasts())
            });
            (id, heard.map(|(it, _)| *it))
        })
    }

    pub fn are_ready(&self, cx: &Context, grown: &Roster) -> bool {
        (self.of(cx, grown)).all(|(_, it)| it.is_some_and(|it| it.is_ready))
    }

    fn are_level(&self, cx: &Context, grown: &Roster, end: Position) -> bool {
        (self.of(cx, grown)).all(|(_, it)| it.is_some_and(|it| it.is_ready && it.synced.0 == end))
    }
}

/// On the voter that has grown the world in this run: the newcomers whose seats have had one claim at most.
#[derive(Default)]
pub(super) struct FirstClaims(Vec<VoterId>);

impl FirstClaims {
    pub fn include(&self, voter: VoterId) -> bool {
        self.0.contains(&voter)
    }

    pub fn note_claims(&mut self, before: Incarnations, after: Incarnations) {
        (self.0).retain(|id| before.of(*id).is_none_or(|it| after.of(*id) == Some(it)));
    }
}

impl Voter {
    pub(super) fn begin_growth(
        &mut self,
        cx: &mut Context,
        voters: Vec<Member>,
    ) -> Result<Awaited, CommandError> {
        let roster = self.store.roster().ok_or(CommandError::NoWorld)?;
        if roster.sole_voter().is_none() {
            // It is so already, as an operator finds who repeats the command.
            let is_done = voters.len() == roster.members().count()
                && voters.iter().all(|it| roster.seat(it.id).is_some());
            // But the world survives this disk only once another has the roster.
            let others = self.membership.other_voters(&self.store).into_iter();
            let witness = others.max_by_key(|it| self.membership.hearing.silent_since(*it));
            let witness = witness
                .filter(|_| is_done)
                .ok_or(CommandError::HasThreeVoters)?;
            return Ok(Awaited::Roster {
                roster: roster.clone(),
                witness,
            });
        }
        let roster = (roster.grown(&voters)).ok_or(CommandError::NotGrown(self.store.id()))?;
        let primary = self.phase.primary_mut().filter(|it| it.is_leading());
        if primary.is_none_or(|it| it.seat_change.is_under_way()) {
            return Err(CommandError::Busy);
        }
        self.membership.contacts.list_voters(voters);
        self.keep_links(cx);
        Ok(Awaited::Newcomers(roster))
    }

    /// Calls wait from now on, so both newcomers should be close behind.
    pub(super) fn propose_growth(
        &mut self,
        cx: &Context,
        roster: Roster,
    ) -> Result<Awaited, CommandError> {
        let witness = roster.members().last().expect("it has three").id;
        let primary = self.phase.primary_mut().filter(|it| it.is_leading());
        let level = Witness::Newcomers { level_with: None };
        primary.ok_or(CommandError::Busy)?.seat_change =
            SeatChange::new(cx, &self.store, roster.clone(), level);
        Ok(Awaited::Roster { roster, witness })
    }

    /// Why the newcomers in `grown` are not ready.
    pub(super) fn obstacle_to_growth(&self, cx: &Context, grown: &Roster) -> CommandError {
        let unready = (self.membership.candidacies.of(cx, grown))
            .filter(|(_, it)| it.is_none_or(|it| !it.is_ready))
            .min_by_key(|(_, it)| it.map(|it| it.synced.0));
        match unready {
            Some((id, None)) if self.membership.hearing.is_silent(cx, id) => {
                CommandError::Unanswered(id)
            }
            Some((id, None)) => CommandError::NoNewcomer(id),
            Some((voter, Some(it))) => CommandError::NewcomerBehind {
                voter,
                synced: it.synced.0.index,
                end: self.store.log.end().index,
            },
            None => CommandError::Busy,
        }
    }

    pub(super) fn hear_candidacy(&mut self, cx: &Context, from: VoterId, candidacy: Candidacy) {
        self.membership
            .candidacies
            .0
            .insert(from, (candidacy, cx.now));
        if let Some(primary) = self.phase.primary_mut()
            && let SeatChange::Waiting {
                roster,
                witness: Witness::Newcomers { level_with },
                ..
            } = &mut primary.seat_change
        {
            let end = self.store.log.end();
            *level_with = self
                .membership
                .candidacies
                .are_level(cx, roster, end)
                .then_some(end);
        }
    }

    /// Step 3. It comes first after a start too, so the voter never commits that entry alone.
    pub(super) fn adopt_synced_growth(&mut self, cx: &mut Context) {
        if self.store.is_sole_voter()
            && self.store.synced_index() == self.store.log.end().index
            && let Some(grown) = self.store.coming_roster()
        {
            self.adopt_roster(cx, grown);
        }
    }

    /// For a machine that has followed the voter of `before`, and has just got a seat.
    pub(super) fn note_fellow_newcomer(&mut self, before: &Roster) {
        let fellow = |now: &Roster| {
            let (first, own) = (now.seat(before.sole_voter()?)?, self.store.seat()?);
            now.voter(own.third(first))
        };
        self.store.fellow_newcomer = self.store.roster().and_then(fellow);
    }

    /// For the voter that was the only one until now.
    pub(super) fn note_growth(&mut self, cx: &mut Context) {
        tracing::info!("the world has three voters");
        self.membership.candidacies = Candidacies::default();
        match &mut self.phase {
            Phase::Running(consensus) if !consensus.raft_core().is_alone() => {
                consensus.welcome_standbys(cx, &self.store);
                let newcomers = self
                    .store
                    .roster()
                    .iter()
                    .flat_map(|it| it.members().skip(1))
                    .map(|it| it.id)
                    .collect();
                self.restart.first_claims = FirstClaims(newcomers);
            }
            // It did not know, so what it has decided alone since its start does not count.
            _ => {
                self.restart.claims =
                    SeatClaims::new(cx, self.store.incarnations().of(self.store.id()));
                self.recover_again(cx);
            }
        }
    }
}

impl Membership {
    /// Whether the world's only voter has yet to hear that it still is.
    pub fn may_have_grown(&self, store: &mut VoterStore) -> bool {
        let Some(roster) = store.roster().filter(|_| store.is_sole_voter()).cloned() else {
            return false;
        };
        store
            .newcomers
            .hold_up(&roster, self.contacts.grown(&roster))
    }
}
