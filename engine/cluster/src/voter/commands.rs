//! Carries out an operator's commands, one at a time.

use bytes::Bytes;
use worldkeep_log::Position;
use worldkeep_schema::{Moment, WorldId};

use super::consent::Poll;
use super::metadata::Lineage;
use super::seat_change::{SeatChange, Witness};
use super::store::SyncTicket;
use super::{Phase, Voter};
use crate::context::Context;
use crate::roster::{Roster, Seat};
use crate::wire::{Objection, OrderedChange};
use crate::{Command, CommandError, Effect, Member, VoterId};

/// A command that has been accepted, and not answered yet.
pub(super) struct PendingCommand {
    token: u64,
    deadline: Moment,
    awaited: Awaited,
}

pub(super) enum Awaited {
    Synced(SyncTicket),
    /// Word from both other voters that they hold no world, and then this voter's disk.
    NoWorld {
        world: WorldId,
        image: Vec<Bytes>,
        poll: Poll,
    },
    /// Word from the other remaining voter that it does not hear this one either.
    Silence {
        gone: VoterId,
        poll: Poll,
    },
    Founding {
        world: WorldId,
    },
    Successor {
        term: u64,
        to: Seat,
    },
    /// Word from both newcomers in this roster that they are close behind.
    Newcomers(Roster),
    /// Word from the other remaining voter that it has synced this roster.
    Roster {
        roster: Roster,
        witness: VoterId,
    },
}

impl Voter {
    pub(super) fn command(&mut self, cx: &mut Context, token: u64, command: Command) {
        let accepted = match command {
            _ if self.no_room.is_some() => Err(CommandError::NoRoom),
            Command::PrepareToStop if self.clean_stop.is_none() => {
                return self.begin_clean_stop(cx, token);
            }
            Command::PrepareToStop => Err(CommandError::Busy),
            _ if self.is_set_aside() => Err(CommandError::IsSetAside),
            Command::AcceptLoss if self.is_halted() && self.pending.is_none() => {
                Ok(self.choose_own_world(cx))
            }
            _ if self.is_halted() => Err(CommandError::HasSibling),
            // It may take long, and must not keep the others waiting.
            Command::Purge if self.gate.released().is_some() => {
                return self.purges.begin(cx, token, self.gate.boundary().index);
            }
            Command::Purge => Err(CommandError::NoWorld),
            Command::Promote { world, voters, end } => self.promote(cx, world, &voters, end),
            _ if self.is_copy() => Err(CommandError::IsCopy),
            _ if matches!(self.phase, Phase::Spare(_)) => Err(CommandError::IsSpare),
            _ if self.pending.is_some() => Err(CommandError::Busy),
            Command::Found { .. } if self.store.may_hide_a_world() => Err(CommandError::Unreadable),
            Command::Found { world, image } => {
                let voters = self
                    .membership
                    .contacts
                    .members()
                    .iter()
                    .map(|member| member.id);
                let others = voters.filter(|id| *id != self.store.id()).collect();
                let poll = Poll::new(cx, OrderedChange::Found, others);
                Ok(Awaited::NoWorld { world, image, poll })
            }
            Command::HandOver { .. }
            | Command::Replace { .. }
            | Command::Remove(_)
            | Command::GoOnWithout(_)
                if self.store.roster().and_then(Roster::sole_voter).is_some() =>
            {
                Err(CommandError::SoleVoter)
            }
            Command::Grow { voters } => self.begin_growth(cx, voters),
            Command::HandOver { to } => self.hand_over(cx, to),
            Command::Replace { old, new } => self.replace(cx, old, new),
            Command::AcceptLoss => self.accept_loss(cx),
            Command::Remove(gone) => self.ask_to_remove(cx, gone),
            Command::GoOnWithout(gone) => self.go_on_without(cx, gone),
        };
        self.await_or_refuse(cx, token, accepted);
    }

    fn await_or_refuse(
        &mut self,
        cx: &mut Context,
        token: u64,
        accepted: Result<Awaited, CommandError>,
    ) {
        match accepted {
            Ok(awaited) => {
                self.pending = Some(PendingCommand {
                    token,
                    deadline: cx.now + cx.tuning.command_time(),
                    awaited,
                })
            }
            Err(error) => cx.emit(Effect::Reply {
                token,
                result: Err(error),
            }),
        }
    }

    fn roster(&self) -> Result<Roster, CommandError> {
        self.store.roster().cloned().ok_or(CommandError::NoWorld)
    }

    fn accept_loss(&mut self, cx: &mut Context) -> Result<Awaited, CommandError> {
        let Phase::Recovering(recovery) = &mut self.phase else {
            return Err(CommandError::NoLoss);
        };
        let kept = recovery.accept_loss(cx, &mut self.store)?;
        self.restart.reported_commit.accept_loss(&self.store, kept);
        Ok(Awaited::Synced(self.store.ticket()))
    }

    fn hand_over(
        &mut self,
        cx: &mut Context,
        to: Option<VoterId>,
    ) -> Result<Awaited, CommandError> {
        let (roster, not_primary) = (
            self.roster()?,
            CommandError::NotPrimary(self.primary_id(cx)),
        );
        let consensus = self.phase.consensus().ok_or(not_primary.clone())?;
        let primary = consensus.primary().ok_or(not_primary)?;
        let to = match to {
            None => (primary.heirs(cx))
                .max_by_key(|(seat, it)| {
                    (
                        it.fit,
                        !it.disk_low,
                        primary.promptness(*seat, consensus.raft_core()),
                    )
                })
                .map(|(seat, _)| seat),
            // It is so already, as an operator finds who repeats the command.
            Some(id) if id == self.store.id() => {
                let (term, to) = (primary.term - 1, consensus.seat());
                return Ok(Awaited::Successor { term, to });
            }
            Some(id) => {
                let seat = roster.seat(id).ok_or(CommandError::UnknownVoter(id))?;
                primary
                    .heirs(cx)
                    .map(|(heir, _)| heir)
                    .find(|heir| *heir == seat)
            }
        };
        let (term, to) = (primary.term, to.ok_or(CommandError::NoStandby)?);
        if let Some(primary) = self.phase.primary_mut() {
            primary.hand_over(cx, to);
            self.placement.resign(cx, None);
        }
        Ok(Awaited::Successor { term, to })
    }

    /// The seat of `target`, and the voter that stays on besides this one.
    fn seat_and_witness(
        &self,
        roster: &Roster,
        target: VoterId,
    ) -> Result<(Seat, VoterId), CommandError> {
        let own = roster.seat(self.store.id()).ok_or(CommandError::NoWorld)?;
        let seat = roster
            .last_seat(target)
            .filter(|seat| *seat != own)
            .ok_or(CommandError::UnknownVoter(target))?;
        let witness = own
            .others()
            .find(|other| *other != seat)
            .and_then(|other| roster.voter(other));
        Ok((seat, witness.ok_or(CommandError::NoStandby)?))
    }

    pub(super) fn replace(
        &mut self,
        cx: &mut Context,
        old: VoterId,
        new: Member,
    ) -> Result<Awaited, CommandError> {
        let mut roster = self.roster()?;
        let primary = self
            .phase
            .consensus()
            .and_then(|consensus| consensus.primary());
        let primary = primary.ok_or(CommandError::NotPrimary(self.primary_id(cx)))?;
        if old == self.store.id() {
            return Err(CommandError::IsPrimary(old));
        }
        let (seat, witness) = self.seat_and_witness(&roster, old)?;
        if self.membership.contacts.lists_copy(new.id) {
            return Err(CommandError::NumberOfCopy(new.id));
        } else if self
            .membership
            .contacts
            .spares()
            .any(|spare| spare.id == new.id)
        {
            let ready = self.spare_for(cx, seat).filter(|spare| spare.id == new.id);
            ready.ok_or(CommandError::SpareNotReady(new.id))?;
        } else if new.id <= roster.highest_id() {
            return Err(CommandError::IdTooLow(roster.highest_id()));
        }
        // The newcomer's disk is empty, and only one may be at a time.
        if !primary.is_leading() || !primary.active(cx).any(|(active, _)| active != seat) {
            return Err(CommandError::NoStandby);
        }
        if self.membership.contacts.first_spare().is_some() {
            roster.remember_removal(seat);
        }
        roster.replace(seat, new);
        self.propose_roster(cx, roster, witness)
    }

    /// The roster without `gone`, and the voter that stays on besides this one.
    fn plan_removal(&self, cx: &Context, gone: VoterId) -> Result<(Roster, VoterId), CommandError> {
        let mut roster = self.roster()?;
        if gone == self.store.id() {
            return Err(CommandError::StillAlive(gone));
        }
        if let Some(objection) = self.objection_to_removal(cx, gone)
            && roster.seat(gone).is_some()
        {
            return Err(objection.into());
        }
        let (seat, witness) = self.seat_and_witness(&roster, gone)?;
        if self.membership.hearing.is_silent(cx, witness) {
            return Err(CommandError::Unanswered(witness));
        }
        roster.remove(seat);
        Ok((roster, witness))
    }

    fn go_on_without(&mut self, cx: &mut Context, gone: VoterId) -> Result<Awaited, CommandError> {
        if self.awaited_newcomer() == Some(gone) && !self.needs(gone) {
            self.store.newcomers.excuse(gone);
        } else {
            self.plan_removal(cx, gone)?;
            if self.is_needed_for_change(cx, gone) {
                return Err(CommandError::NeededForChange(gone));
            }
            self.store.goes_on_without = Some(gone);
        }
        tracing::warn!("an operator has told this voter to go on without {gone}");
        Ok(Awaited::Synced(self.store.ticket()))
    }

    fn ask_to_remove(&mut self, cx: &mut Context, gone: VoterId) -> Result<Awaited, CommandError> {
        let (_, witness) = self.plan_removal(cx, gone)?;
        if self.is_needed_for_change(cx, gone) {
            self.store.newcomers.ask_anew(cx);
        }
        let poll = Poll::new(cx, OrderedChange::Remove(gone), vec![witness]);
        Ok(Awaited::Silence { gone, poll })
    }

    fn advance_removal(&mut self, cx: &mut Context, gone: VoterId) {
        if let Err(error) = self.plan_removal(cx, gone) {
            return self.reply(cx, Err(error));
        }
        // A run that has just begun has not listened for long enough.
        if !self.membership.hearing.is_silent(cx, gone) {
            return;
        }
        if let Some(poll) = self.poll().filter(|poll| !poll.undecided.is_empty()) {
            return poll.ask(cx);
        }
        // It may have gone on with the newcomer, and the voter that leaves would then fork the world.
        let coming = self.coming_roster(cx).filter(|it| it.seat(gone).is_some());
        if let Some(known) = self.store.roster().cloned()
            && coming.is_some()
            && self.store.newcomers.hold_up(&known, coming)
        {
            return;
        }
        if let Some(PendingCommand { token, .. }) = self.pending.take() {
            let accepted = self.remove(cx, gone);
            self.await_or_refuse(cx, token, accepted);
        }
    }

    fn remove(&mut self, cx: &mut Context, gone: VoterId) -> Result<Awaited, CommandError> {
        let (roster, witness) = self.plan_removal(cx, gone)?;
        if self.primary_id(cx) == Some(self.store.id()) {
            return self.propose_roster(cx, roster, witness);
        }
        // This voter cannot commit, so it decides alone. That is the risk that the operator accepted.
        self.adopt_roster(cx, roster.clone());
        Ok(Awaited::Roster { roster, witness })
    }

    fn propose_roster(
        &mut self,
        cx: &Context,
        roster: Roster,
        witness: VoterId,
    ) -> Result<Awaited, CommandError> {
        let not_primary = CommandError::NotPrimary(self.primary_id(cx));
        let leading = self
            .phase
            .primary_mut()
            .filter(|primary| primary.is_leading());
        let primary = leading.ok_or(not_primary)?;
        if primary.seat_change.is_under_way() {
            return Err(CommandError::Busy);
        }
        let seat = roster.seat(witness).expect("the witness stays");
        primary.seat_change =
            SeatChange::new(cx, &self.store, roster.clone(), Witness::Standby(seat));
        Ok(Awaited::Roster { roster, witness })
    }

    /// Puts a roster in force, and tells the others.
    pub(super) fn adopt_roster(&mut self, cx: &mut Context, roster: Roster) {
        let world = cx.world.expect("a roster belongs to a world");
        self.learn(cx, Lineage { world, roster });
        self.queries.ask_now(cx);
    }

    fn poll(&mut self) -> Option<&mut Poll> {
        match &mut self.pending.as_mut()?.awaited {
            Awaited::NoWorld { poll, .. } | Awaited::Silence { poll, .. } => Some(poll),
            _ => None,
        }
    }

    pub(super) fn hear_consent(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        nonce: u64,
        objection: Option<Objection>,
    ) {
        if let Some(Err(error)) = self.poll().map(|poll| poll.hear(from, nonce, objection)) {
            self.reply(cx, Err(error));
        }
    }

    pub(super) fn is_founding(&self) -> bool {
        let awaited = self.pending.as_ref().map(|pending| &pending.awaited);
        matches!(
            awaited,
            Some(Awaited::NoWorld { .. } | Awaited::Founding { .. })
        )
    }

    pub(super) fn is_removing(&self) -> bool {
        (self.pending.as_ref()).is_some_and(|it| matches!(it.awaited, Awaited::Silence { .. }))
    }

    pub(super) fn awaits_roster(&self) -> bool {
        matches!(
            self.pending,
            Some(PendingCommand {
                awaited: Awaited::Roster { .. },
                ..
            })
        )
    }

    pub(super) fn roster_confirmed(&mut self, cx: &mut Context, by: VoterId, theirs: &Roster) {
        if let Some(PendingCommand {
            awaited: Awaited::Roster { roster, witness },
            ..
        }) = &self.pending
            && *witness == by
            && theirs.includes(roster)
            && self.store.is_lineage_synced()
        {
            self.reply(cx, Ok(()));
        }
    }

    pub(super) fn founding_failed(&mut self, cx: &mut Context, reason: String) {
        if let Some(PendingCommand {
            awaited: Awaited::Founding { .. },
            ..
        }) = self.pending
        {
            self.reply(cx, Err(CommandError::Disk(reason)));
        }
    }

    fn reply(&mut self, cx: &mut Context, result: Result<(), CommandError>) {
        if let Some(PendingCommand { token, .. }) = self.pending.take() {
            cx.emit(Effect::Reply { token, result });
        }
    }

    pub(super) fn advance_command(&mut self, cx: &mut Context) {
        if let Some(Awaited::Silence { gone, .. }) = self.pending.as_ref().map(|it| &it.awaited) {
            self.advance_removal(cx, *gone);
        }
        if let Some(PendingCommand {
            token,
            deadline,
            awaited: Awaited::Newcomers(roster),
        }) = &self.pending
            && let is_ready = self.membership.candidacies.are_ready(cx, roster)
            && (is_ready || cx.now >= *deadline)
        {
            let (token, roster) = (*token, roster.clone());
            self.pending = None;
            let accepted = match is_ready {
                true => self.propose_growth(cx, roster),
                false => Err(self.obstacle_to_growth(cx, &roster)),
            };
            self.await_or_refuse(cx, token, accepted);
        }
        let (stranger, has_listened) = (
            self.restart.joining.voter_of_live_world(cx),
            self.membership.hearing.has_listened(cx),
        );
        let newcomer = self.awaited_newcomer();
        let follower_with_world = self
            .restart
            .joining
            .follower_with_world(cx, &self.membership);
        let Some(pending) = &mut self.pending else {
            return;
        };
        let contact = self
            .phase
            .consensus()
            .and_then(|consensus| consensus.contact());
        let was_abandoned = self.phase.primary_mut().is_some_and(|primary| {
            let was = matches!(primary.seat_change, SeatChange::Abandoned);
            if was {
                primary.seat_change = SeatChange::None;
            }
            was
        });
        let result = match &mut pending.awaited {
            Awaited::Roster { .. } if was_abandoned => Err(match self.store.is_sole_voter() {
                true => CommandError::NewcomersTooSlow,
                false => CommandError::NoStandby,
            }),
            // An earlier change has committed since, and the witness is not heard any more.
            Awaited::Roster { roster, witness }
                if self.store.is_lineage_synced()
                    && (self.store.roster())
                        .is_some_and(|now| now.includes(roster) && now.shuts_out(*witness)) =>
            {
                Ok(())
            }
            Awaited::Synced(ticket) if self.store.is_synced(*ticket) => Ok(()),
            Awaited::NoWorld { .. } if cx.world.is_some() => Err(CommandError::AlreadyFounded),
            Awaited::NoWorld { .. } if let Some(follower) = follower_with_world => {
                Err(match self.membership.contacts.lists_copy(follower) {
                    true => CommandError::CopyHasWorld(follower),
                    false => CommandError::SpareHasWorld(follower),
                })
            }
            Awaited::NoWorld { .. } if let Some(voter) = stranger => {
                Err(CommandError::OtherWorldServes(voter))
            }
            Awaited::NoWorld { poll, .. } | Awaited::Silence { poll, .. }
                if cx.now >= pending.deadline && !poll.undecided.is_empty() =>
            {
                let undecided = poll.undecided.clone();
                match undecided
                    .iter()
                    .find(|voter| self.membership.hearing.is_silent(cx, **voter))
                {
                    Some(silent) => Err(CommandError::Unanswered(*silent)),
                    None => Err(CommandError::RunsButUnanswered(undecided[0])),
                }
            }
            Awaited::Silence { .. }
                if let Some(newcomer) = newcomer
                    && cx.now >= pending.deadline =>
            {
                Err(CommandError::Unanswered(newcomer))
            }
            Awaited::NoWorld { poll, .. } if !poll.undecided.is_empty() || !has_listened => {
                if self.restart.has_seen_no_world && has_listened {
                    poll.ask(cx);
                }
                return;
            }
            Awaited::NoWorld { world, image, .. } => {
                // The founder's empty disk is no loss, and must say so before it holds a world.
                self.store.miss_nothing_after(cx, Position::default());
                if self.membership.contacts.members().len() == 1 {
                    self.store.keep_founding_image(cx, image);
                }
                if self.store.is_all_synced() {
                    let lineage = Lineage {
                        world: *world,
                        roster: Roster::founding(self.membership.contacts.members()),
                    };
                    self.checkpoints.found(cx, &lineage, std::mem::take(image));
                    pending.awaited = Awaited::Founding {
                        world: lineage.world,
                    };
                }
                return;
            }
            Awaited::Founding { .. } if self.checkpoints.is_receiving() => return,
            Awaited::Founding { world } if cx.world == Some(*world) => Ok(()),
            Awaited::Founding { .. } => Err(CommandError::AlreadyFounded),
            Awaited::Successor { term, to }
                if contact.is_some_and(|now| now.term > *term && now.primary == *to) =>
            {
                Ok(())
            }
            // Another voter has won, so waiting would only keep out the operator's next command.
            Awaited::Successor { term, .. } if contact.is_some_and(|now| now.term > *term) => {
                Err(CommandError::TimedOut)
            }
            _ if cx.now >= pending.deadline => Err(CommandError::TimedOut),
            _ => return,
        };
        self.reply(cx, result);
    }
}
