//! Hands a voter's messages to the part that they are for, and keeps out voters without a seat.

use bytes::Bytes;
use worldkeep_schema::{DecodeError, Moment, WorldId};

use super::claim::{ClaimVerdict, StampNews};
use super::copy_requests::CopyRequest;
use super::metadata::{Ban, Lineage};
use super::other_history::would_erase_commits;
use super::{Phase, Voter};
use crate::context::Context;
use crate::incarnation::Stamp;
use crate::kinship::Kinship;
use crate::roster::Roster;
use crate::wire::{self, Message, Raft, Received, RestartAnswer};
use crate::wire_position::WirePosition;
use crate::{Fatal, Peer, VoterId};

impl Voter {
    pub fn receive(
        &mut self,
        cx: &mut Context,
        from: Peer,
        is_dialled: bool,
        received: Received,
    ) -> Result<(), DecodeError> {
        if received.world.is_some_and(|it| !self.store.may_take(it)) {
            cx.counters.messages_refused += 1;
            return Ok(());
        }
        if matches!(received.message, Message::Seek(_)) {
            self.pass_on_succession(cx, from);
        }
        if let (
            Peer::Voter(voter),
            Message::Query {
                profile: Some(profile),
                ..
            },
        ) = (from, &received.message)
            && self
                .membership
                .contacts
                .others(self.store.id())
                .any(|it| it == voter)
        {
            self.hear_profile(cx, voter, profile);
        }
        match from {
            Peer::Voter(voter) if self.screen_set_aside(cx, voter, &received.message) => {}
            _ if self.store.ban().is_some() => {}
            Peer::Voter(voter) if voter != self.store.id() => {
                if !self.restart.joining.screen(
                    cx,
                    &self.store,
                    &mut self.membership,
                    voter,
                    is_dialled,
                    &received,
                ) {
                    return self.hear_voter(cx, voter, received);
                }
            }
            Peer::Voter(_) => cx.counters.messages_refused += 1,
            Peer::Edge(edge) => self.hear_edge(cx, edge, received),
        }
        Ok(())
    }

    /// An edge of another world is still made an offer, from which it learns of this one.
    pub fn heard_other_world(&mut self, cx: &mut Context, from: Peer, received: &Received) {
        let is_related = |(own, world): (&Lineage, WorldId)| {
            own.kinship(world, None) == Kinship::Earlier
                || matches!(from, Peer::Voter(_)) && self.store.siblings().include(world)
        };
        if (self.store.lineage().zip(received.world)).is_some_and(is_related) {
            self.tell_of_succession(cx, from);
        } else if let (Peer::Edge(edge), Message::Seek(_)) = (from, &received.message) {
            self.offer(cx, edge);
        } else if let (Phase::Spare(spare), Peer::Voter(voter), Message::Leads { .. }) =
            (&mut self.phase, from, &received.message)
            && !self.membership.contacts.is_follower(voter)
        {
            // No promotion would stop that world, so none may happen beside it.
            self.membership.hearing.hear(cx, voter);
            spare.has_heard_other_world = true;
        }
    }

    fn hear_voter(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        received: Received,
    ) -> Result<(), DecodeError> {
        let Received {
            world,
            stamp,
            message,
            payload,
        } = received;
        cx.unchecked_term = self.unchecked_term();
        if self.screen_history(cx, from, stamp, &message) {
            return Ok(());
        }
        if let Message::Query { roster, .. } | Message::Answer(RestartAnswer { roster, .. }) =
            &message
        {
            self.hear_roster(cx, from, world, roster.as_ref());
        }
        if let Message::Query {
            nonce,
            is_restart,
            has_primary,
            ref commits,
            ..
        } = message
        {
            // Voters that go on without one that has no room must find it silent, or would never put it out.
            if is_restart || !has_primary || self.no_room.is_none() {
                // Even a voter that was removed is answered, which is how it finds out.
                self.queries.hear(from, nonce, commits);
            }
            let seat = self.store.roster().and_then(|roster| roster.seat(from));
            if let (Phase::Running(consensus), Some(seat)) = (&mut self.phase, seat)
                && is_restart
            {
                consensus.restarted(cx, seat);
                self.log_holds.tell_at_once(cx);
                self.membership.absences[consensus.seat().third(seat)].partner_restarted();
            }
        }
        if let Message::Answer(answer) = &message {
            self.hear_newcomer(cx, from, answer);
        }
        if self.membership.contacts.is_follower(from) {
            self.membership.hearing.hear(cx, from);
            return self.hear_spare(cx, from, message, payload);
        }
        let is_member = (self.membership.contacts.members().iter()).any(|member| member.id == from);
        let Some(stamp) = stamp.filter(|_| is_member) else {
            cx.counters.messages_refused += 1;
            return Ok(());
        };
        self.membership.hearing.hear(cx, from);
        if let Phase::Spare(_) = self.phase {
            return self.hear_as_spare(cx, from, message, payload);
        }
        self.store.goes_on_without.take_if(|gone| *gone == from);
        self.gate.accompanied(cx, 0);
        let is_between_holders = self.hear_stamp(cx, from, stamp);
        if let Message::Answer(answer) = &message {
            let is_from_holder = stamp.is_from_holder(from, self.store.incarnations());
            self.restart
                .reports
                .hear(&self.store, from, answer, is_from_holder);
            self.restart
                .claims
                .compare_commits(&self.store, from, answer);
            self.restart
                .reported_commit
                .hear_answer(&self.store, from, is_from_holder, answer);
        }
        // These count before the seats are claimed, which a voter that is gone can hold up.
        match message {
            Message::Claim(claim) => self.hear_claim(cx, from, stamp, claim),
            Message::EdgesLog(ref commits) => self
                .restart
                .reported_commit
                .hear_of_unproved_edge(&self.store, commits),
            Message::Holds(ref holds) => self.log_holds.heard_from_voter(cx, holds),
            Message::AskConsent { nonce, change } => self.give_consent(cx, from, nonce, change),
            Message::Consent { nonce, objection } => self.hear_consent(cx, from, nonce, objection),
            Message::Answer(RestartAnswer {
                roster: Some(ref theirs),
                ..
            }) => self.membership.confirm(theirs),
            _ => {}
        }
        // Until there is a world, there are no seats to hold.
        if !is_between_holders && self.store.roster().is_some() {
            return Ok(());
        }
        self.clocks.heard(cx, from);
        self.act_on(cx, from, message, payload)
    }

    /// Returns whether nothing else is to be learned from this message.
    fn screen_set_aside(&mut self, cx: &Context, from: VoterId, message: &Message) -> bool {
        match message {
            Message::Query {
                nonce,
                commits,
                is_set_aside,
                ..
            } => {
                self.restart.set_aside.hear_query(cx, from, *is_set_aside);
                if *is_set_aside {
                    self.queries.hear(from, *nonce, commits);
                }
                *is_set_aside
            }
            Message::Answer(answer) if self.is_set_aside() && answer.nonce == cx.boot => {
                self.restart.set_aside.hear_answer(from, answer);
                self.membership.hearing.hear(cx, from);
                self.restart
                    .reported_commit
                    .hear_answer(&self.store, from, false, answer);
                true
            }
            _ => false,
        }
    }

    /// Returns whether the message passed between the holders of two seats.
    fn hear_stamp(&mut self, cx: &mut Context, from: VoterId, stamp: Stamp) -> bool {
        let before = self.store.incarnations();
        match self
            .restart
            .claims
            .hear_stamp(cx, &mut self.store, from, stamp)
        {
            Some(StampNews::Displaced) => self.recover_again(cx),
            Some(StampNews::OtherRunEnded) if self.phase.consensus().is_none() => {
                self.enter_first_phase(cx)
            }
            _ => {}
        }
        let known = self.store.incarnations();
        self.restart.first_claims.note_claims(before, known);
        stamp.is_from_holder(from, known) && stamp.is_for(self.store.id(), cx.boot, known)
    }

    fn hear_claim(&mut self, cx: &mut Context, from: VoterId, stamp: Stamp, claim: wire::Claim) {
        let is_checked = self.phase.consensus().is_some();
        match self
            .restart
            .claims
            .hear(cx, &self.store, is_checked, (from, stamp), claim)
        {
            Some(ClaimVerdict::QueryOthers) => self.queries.ask_now(cx),
            Some(ClaimVerdict::GiveUpSeat(ban)) => self.ban(cx, ban),
            None => {}
        }
    }

    pub(super) fn act_on(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        message: Message,
        payload: Bytes,
    ) -> Result<(), DecodeError> {
        let seat = self.store.roster().and_then(|roster| roster.seat(from));
        if let Some(seat) = seat {
            self.membership.absences.note_presence(cx, seat, &message);
        }
        match (message, &mut self.phase) {
            (Message::AbsenceVote(vote), Phase::Running(consensus)) => {
                if let Some(seat) = seat {
                    self.membership.absences[consensus.seat().third(seat)].hear(cx, vote);
                }
            }
            (Message::BulkPing(sent_at), _) => cx.send(from, Message::BulkPong(sent_at)),
            (Message::BulkPong(sent_at), _) => {
                if let Some(seat) = seat {
                    (self.commit_times).hear_pong(cx, &self.store, seat, Moment(sent_at));
                    if let Some(primary) = self.phase.primary_mut() {
                        primary.standby(seat).resends.confirm(Moment(sent_at));
                    }
                    self.take_pong_as_receipt(cx, from, Moment(sent_at));
                    // A command that names the spare would be refused until the primary knows.
                    if self.profiles.note_answer(cx, from) && self.store.seat().is_none() {
                        self.queries.ask_now(cx);
                    }
                }
            }
            (Message::Checkup(checkup), _) => {
                if let Some(seat) = seat {
                    self.commit_times.hear_checkup(cx, seat, checkup);
                }
            }
            (Message::AskChecksums(places), _) => {
                self.gate.checksums.answer(cx, from.into(), places)
            }
            (Message::Checksums(checksums), _) => self.hear_checksums(cx, from, checksums),
            (Message::AskTime(question), _) => {
                cx.send(from, Message::Time(question, cx.clock().wall))
            }
            (Message::Time(question, wall), _) => self.clocks.answered(cx, from, question, wall),
            (Message::Answer(answer), Phase::Recovering(recovery)) => {
                recovery.answered(from, answer.clone());
                answer
                    .roster
                    .inspect(|roster| self.roster_confirmed(cx, from, roster));
            }
            (
                Message::Answer(RestartAnswer {
                    roster: Some(roster),
                    ..
                }),
                _,
            ) => self.roster_confirmed(cx, from, &roster),
            (Message::Copy(wanted), _) => {
                (self.copy_requests).insert(from, CopyRequest::new(cx, wanted));
            }
            (Message::Copied(copied), Phase::Recovering(recovery)) => {
                recovery.copied(cx, &mut self.store, &mut self.checkpoints, copied, &payload)?;
            }
            (Message::AskRememberedCommits, _) => self.tell_remembered_commits(cx, from.into()),
            (Message::RememberedCommits(checkpoint, remembered_commits), Phase::Running(_)) => {
                self.hear_remembered_commits(cx, from, checkpoint, &remembered_commits)
            }
            (Message::Raft { term, message }, _) => {
                self.hear_raft(cx, from, term, &message, &payload)?
            }
            // Passing them on again could send them round in a circle.
            (Message::Inputs(contents), Phase::Running(consensus))
                if consensus.primary().is_some() =>
            {
                self.inputs.push_from_standby(contents, payload)
            }
            (Message::Part(part), Phase::Running(consensus)) if consensus.primary().is_some() => {
                self.inputs.push_part(cx, from.into(), part, &payload)
            }
            (Message::PartsMissing { name, offset }, _) => {
                self.inputs.parts_missing(from.into(), name, offset)
            }
            (Message::Progress(progress), Phase::Running(consensus))
                if consensus.primary().is_some() =>
            {
                self.reporter.push(cx, progress)
            }
            (Message::Fetch { manifest, chunk }, _) => {
                self.uploads
                    .fetch(cx, &self.checkpoints, from.into(), manifest, chunk)
            }
            (
                Message::Chunk {
                    manifest,
                    chunk,
                    found,
                },
                _,
            ) => {
                self.checkpoints
                    .peer_chunk(cx, manifest, chunk, found.then_some(payload));
            }
            _ => {}
        }
        Ok(())
    }

    fn hear_checksums(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        checksums: Vec<(WirePosition, u64)>,
    ) {
        let majority = self.store.roster().map_or(2, Roster::majority);
        let Some(index) = self.gate.checksums.compare(from, checksums, majority) else {
            return;
        };
        // A restart is a cure only if it loads a state from before the fault.
        if self.checkpoints.position().unwrap_or_default().index <= self.gate.checksums.agreed() {
            return cx.stop(Fatal::Diverged(index));
        }
        tracing::error!(index, "this voter's checksum differs from the other two");
        self.ban(cx, Ban::Diverged);
    }

    /// A voter that was shut out cannot remove another. The word of the spare or a copy counts where that is ruled out.
    fn hear_roster(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        world: Option<WorldId>,
        theirs: Option<&Roster>,
    ) {
        if let Some((world, theirs)) = world.zip(theirs) {
            let roster = Roster::merged(self.store.roster(), theirs.clone());
            let is_from_follower = (self.membership.contacts.first_spare().is_some()
                || self.membership.contacts.lists_copy(from)
                || self.membership.contacts.grown(theirs).is_some())
                && (self.store.roster().is_some()
                    || self.restart.joining.are_all_empty(&self.store, theirs)
                        && !self.is_founding())
                && theirs.members().count() == theirs.seat_count();
            if roster.seat(from).is_some() || is_from_follower {
                self.store.hear_of_world(cx);
                self.learn(cx, Lineage { world, roster });
            }
        }
    }

    fn hear_raft(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        term: u64,
        message: &Raft,
        payload: &Bytes,
    ) -> Result<(), DecodeError> {
        let seat = self.store.roster().and_then(|roster| roster.seat(from));
        let seat = seat.filter(|seat| !self.store.refuses(*seat));
        let takes_entries = !self.must_save_log_first(cx);
        let (Phase::Running(consensus), Some(seat)) = (&mut self.phase, seat) else {
            return Ok(());
        };
        if self.restart.reported_commit.screen(&self.store, message) {
            return Ok(());
        }
        let entries = match message {
            Raft::Append { after, .. } => wire::decode_entries(payload, after.0, term)?,
            _ => Vec::new(),
        };
        if would_erase_commits(&self.store, term, message, &entries) {
            self.leave_other_history(cx, from);
            return Ok(());
        }
        if takes_entries || entries.is_empty() {
            consensus.receive(cx, &mut self.store, seat, term, message, entries);
        }
        if let Raft::Behind {
            base,
            checkpoint,
            remembered_commits,
        } = message
            && !self.store.log.covers(base.0)
        {
            self.fall_behind(cx, from, *checkpoint, remembered_commits);
        }
        Ok(())
    }

    /// An answer vouches that the roster in it will outlast a power cut, so it waits for that. One
    /// that is thought to be outdated would let the machines in it start again.
    pub(super) fn answer_queries(&mut self, cx: &mut Context) {
        while self.queries.are_waiting()
            && self.store.is_lineage_synced()
            && self.membership.successors(&self.store).is_empty()
            && let Some((voter, nonce, commits)) = self.queries.pop()
        {
            if !self.membership.may_answer(&self.store, voter) {
                continue;
            }
            let (roster, end) = (
                self.store.roster().cloned(),
                WirePosition(self.store.log.end()),
            );
            let is_checked = self.phase.consensus().is_some();
            cx.send(
                voter,
                Message::Answer(RestartAnswer {
                    nonce,
                    roster,
                    term: self.store.term(),
                    end,
                    lost_through: WirePosition(self.store.lost_through()),
                    committed: WirePosition(self.store.committed()),
                    outline: self.store.outline_for(commits),
                    absence_report: self.membership.absences.report(cx, &self.store, is_checked),
                    word: self.restart.reported_commit.to_tell(&self.store),
                    coming_roster: self.store.coming_roster(),
                    may_hide_entries: self.store.may_hide_entries(),
                    is_first_claim: self.restart.first_claims.include(voter).into(),
                }),
            );
        }
    }
}
