//! The followers: machines that the configuration lists, and that have no seat.
//!
//! Each copies the primary's commits, and serves clients as a standby does. It has no part in Raft. A copy
//! stays so until it is [promoted](super::promotion). The primary gives the spare the seat of a voter that has long been away or unfit, as an operator would,
//! and it then follows the restart rule like any newcomer. The machine that it replaced is the next spare.

use std::collections::BTreeMap;

use bytes::Bytes;
use worldkeep_log::Position;
use worldkeep_schema::{DecodeError, Moment};

use super::checkpoints::Checkpoints;
use super::consensus::Contact;
use super::copier::{Copier, would_erase};
use super::copy_requests::CopyRequest;
use super::loss::DiskSummary;
use super::store::VoterStore;
use super::wait::Wait;
use super::{Phase, Voter};
use crate::contacts::Contacts;
use crate::context::Context;
use crate::roster::Roster;
use crate::wire::{self, Candidacy, Copied, Message, Supply};
use crate::wire_position::WirePosition;
use crate::{Role, VoterId};

#[derive(Default)]
pub(super) struct Spare {
    source: Option<CopySource>,
    contact: Option<Contact>,
    /// The last term whose primary lacked a commit of this disk's, unless another has had them since.
    foreign_term: Option<u64>,
    pub has_heard_other_world: bool,
    /// For each other follower that holds the world: whether its commits contradict this disk's, as it last answered.
    pub contradicts: BTreeMap<VoterId, bool>,
    /// On a [newcomer](super::growth): how far it last said that it had synced, and when it repeats that.
    told_synced: Position,
    next_candidacy: Moment,
}

/// The primary that is being copied.
struct CopySource {
    term: u64,
    copier: Copier,
    /// Drawn anew after each answer, so that an old one does not pass for a working primary.
    nonce: u64,
}

fn is_disk_ready(cx: &Context, store: &VoterStore) -> bool {
    let is_good = !(store.disk_low || store.is_stalled(cx) || store.is_beyond_repair);
    // With a disk that still gives it its last seat, it could help to start an old world.
    is_good && store.is_lineage_synced()
}

impl Spare {
    pub fn contact(&self) -> Option<Contact> {
        self.contact
    }

    fn hear_primary(&mut self, cx: &mut Context, store: &VoterStore, primary: VoterId, term: u64) {
        if self.source.as_ref().is_none_or(|it| it.term < term) && self.foreign_term != Some(term) {
            self.source = Some(CopySource {
                term,
                copier: Copier::new(cx, store, primary),
                nonce: cx.rng.u64(..),
            });
        }
    }

    /// `is_current`: it serves, and is not far behind.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        checkpoints: &Checkpoints,
        is_current: bool,
    ) {
        // No commit rests on this disk, so in a seat it will only be one that lags.
        if is_current {
            store.miss_nothing_after(cx, Position::default());
        }
        // After a restart, it may remember fewer commits than it holds.
        if store.is_of_copy() {
            store.note_committed(cx, store.log.end().index);
        }
        let Some(CopySource { copier, nonce, .. }) = &mut self.source else {
            // A promotion would lose what no primary can send again.
            if store.is_of_copy() && !checkpoints.is_receiving() {
                store.mend(cx, store.committed().index);
            }
            return;
        };
        if store.must_save_log_first {
            return copier.pause(cx);
        }
        if !copier.has_room(cx, store, checkpoints) {
            return;
        }
        if copier.gives_up(cx) {
            self.source = None;
        } else if let Some(wanted) = copier.next_request(cx, *nonce) {
            let is_ready = is_current && is_disk_ready(cx, store);
            let ready_under = store.roster().filter(|_| is_ready).map(Roster::version);
            let request = Message::CopyCommits {
                wanted,
                ready_under,
            };
            cx.send(copier.source(), request);
        }
    }

    /// Tells the world's only voter how far this disk is, if this machine is to join it.
    pub fn offer_candidacy(
        &mut self,
        cx: &mut Context,
        store: &VoterStore,
        contacts: &Contacts,
        is_current: bool,
    ) {
        let Some((voter, grown)) = (store.roster())
            .and_then(|it| it.sole_voter().zip(contacts.grown(it)))
            .filter(|(_, grown)| grown.seat(store.id()).is_some())
        else {
            return;
        };
        let synced = store.log.position(store.synced_index()).unwrap_or_default();
        let is_news = std::mem::replace(&mut self.told_synced, synced) != synced;
        if cx.tick(&mut self.next_candidacy, cx.tuning.heartbeat) || is_news {
            let candidacy = Candidacy {
                roster_version: grown.version(),
                is_ready: is_current && is_disk_ready(cx, store),
                synced: WirePosition(synced),
            };
            cx.send(voter, Message::Candidacy(candidacy));
        }
    }

    fn copied(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        checkpoints: &mut Checkpoints,
        copied: Copied,
        payload: &Bytes,
    ) -> Result<(), DecodeError> {
        let Some(CopySource { copier, nonce, .. }) = &mut self.source else {
            return Ok(());
        };
        if copied.nonce != *nonce || !copier.expects(store, checkpoints, &copied) {
            return Ok(());
        }
        let entries = wire::decode_entries(payload, copier.after(), copied.term)?;
        let lacks_commit = match &copied.supply {
            Supply::Entries => would_erase(store, &copied.supply, &entries),
            Supply::Mismatch(_) => copier.after().index <= store.committed().index,
            Supply::Checkpoint(_, remembered_commits) => !store.is_continued_by(remembered_commits),
        };
        if lacks_commit {
            (self.source, self.foreign_term) = (None, Some(copied.term));
            return Ok(());
        }
        store.is_loss_covered = true;
        store.adopt_term(cx, copied.term);
        let do_logs_match = matches!(copied.supply, Supply::Entries);
        let is_level = do_logs_match && entries.is_empty();
        if !is_level && !copier.take(cx, store, checkpoints, copied.supply, entries) {
            self.source = None;
            return Ok(());
        }
        copier.answered(cx, copied.is_last);
        if copied.is_last {
            *nonce = cx.rng.u64(..);
        }
        if do_logs_match {
            let (term, commit) = (copied.term, copied.end.0.index);
            store.note_committed(cx, copier.after().index.min(commit));
            let seat = store.roster().and_then(|it| it.seat(copier.source()));
            self.contact = seat.map(|primary| Contact {
                term,
                primary,
                commit,
                at: cx.now,
            });
            (self.foreign_term, self.has_heard_other_world) = (None, false);
        }
        Ok(())
    }

    /// Whether no primary has offered it commits during this run.
    pub fn is_idle(&self) -> bool {
        self.source.is_none() && self.contact.is_none() && !self.holds_other_history()
    }

    pub fn holds_other_history(&self) -> bool {
        self.has_heard_other_world || self.foreign_term.is_some()
    }

    pub fn wait_for_operator(&self, role: Role) -> Option<Wait<'static>> {
        match self.has_heard_other_world {
            true => Some(Wait::FollowerOfOtherWorld(role)),
            false => self
                .foreign_term
                .and(Some(Wait::FollowerOfErasedHistory(role))),
        }
    }
}

impl Voter {
    pub(super) fn is_copy(&self) -> bool {
        self.membership.contacts.lists_copy(self.store.id())
    }

    /// For a machine that has got a seat, or lost one.
    pub(super) fn begin_afresh(&mut self, cx: &mut Context) {
        match self.store.seat() {
            Some(_) => tracing::info!("this machine has a voter's seat"),
            None if self.is_copy() => tracing::info!("this machine is a copy"),
            None if self.membership.contacts.is_growing() => {
                tracing::info!("this machine has no seat yet")
            }
            None => tracing::warn!("this machine has no seat, and is the spare"),
        }
        // What it has applied is committed whatever its seat, so its players can stay.
        match self.gate.is_serving() {
            true => self.enter_first_phase(cx),
            false => self.recover_again(cx),
        }
        self.is_taking_seat = self.gate.is_serving();
        (self.store.was_checked, self.store.goes_on_without) = (false, None);
        self.store.fellow_newcomer = None;
        self.restart.change_seat(cx);
        self.feed = Default::default();
    }

    /// On the spare: acts on a voter's message.
    pub(super) fn hear_as_spare(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        message: Message,
        payload: Bytes,
    ) -> Result<(), DecodeError> {
        self.clocks.heard(cx, from);
        // Only running voters ping each other, and the spare must know its partners too.
        if matches!(message, Message::Answer(_))
            && self.membership.contacts.first_spare().is_some()
            && !self.is_copy()
        {
            cx.send(from, Message::BulkPing(cx.now.0));
        }
        match (message, &mut self.phase) {
            (Message::Leads { term }, Phase::Spare(spare)) => {
                self.gate.accompanied(cx, 0);
                // Its answer makes up for any lost receipt for calls.
                cx.send(from, Message::BulkPing(cx.now.0));
                spare.hear_primary(cx, &self.store, from, term);
                Ok(())
            }
            (Message::Copied(copied), Phase::Spare(spare)) => {
                spare.copied(cx, &mut self.store, &mut self.checkpoints, copied, &payload)
            }
            (message, _) => self.act_on(cx, from, message, payload),
        }
    }

    /// On a voter: acts on the spare's message.
    pub(super) fn hear_spare(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        message: Message,
        payload: Bytes,
    ) -> Result<(), DecodeError> {
        match message {
            Message::Answer(answer) if let Phase::Spare(spare) = &mut self.phase => {
                let (own, theirs) = (self.store.remembered_commits(), answer.committed.0);
                let contradicts = (answer.outline.ending_at(theirs).positions())
                    .any(|it| own.contradict(it) || self.store.is_contradicted_by(it));
                match answer.roster {
                    Some(_) => spare.contradicts.insert(from, contradicts),
                    None => spare.contradicts.remove(&from),
                };
            }
            // Only voters weigh what other disks hold.
            _ if matches!(self.phase, Phase::Spare(_)) => {}
            Message::Answer(answer) => {
                self.restart.reports.hear(&self.store, from, &answer, false);
                // A voter with an empty disk cannot tell whether these commits are its world's.
                if self.store.lineage().is_none() {
                    return Ok(());
                }
                self.restart
                    .reported_commit
                    .hear_answer(&self.store, from, false, &answer);
                if let Phase::Recovering(recovery) = &mut self.phase
                    && !self.restart.reported_commit.is_waived()
                {
                    recovery.follower_answered(cx, DiskSummary::of(from, &answer, &self.store));
                }
            }
            Message::CopyCommits {
                wanted,
                ready_under,
            } => {
                (self.copy_requests).insert(from, CopyRequest::for_commits(cx, wanted));
                let ready_under =
                    ready_under.filter(|_| !self.membership.contacts.lists_copy(from));
                self.membership.seat_offers.hear(cx, from, ready_under);
            }
            Message::Candidacy(candidacy) => self.hear_candidacy(cx, from, candidacy),
            // It may still take itself for a voter, so nothing else of its word counts.
            Message::Inputs(_)
            | Message::Part(_)
            | Message::Progress(_)
            | Message::BulkPing(_)
            | Message::AskTime(_)
            | Message::AskChecksums(_)
            | Message::Copied(_)
            | Message::Chunk { .. }
            | Message::Fetch { .. } => return self.act_on(cx, from, message, payload),
            _ => {}
        }
        Ok(())
    }

    /// The primary tells the followers whom to copy, and gives the spare any seat that is [due to it](super::seat_offers).
    pub(super) fn lead_spare(&mut self, cx: &mut Context) {
        let Some(term) = self.phase.term_led() else {
            return;
        };
        if self.membership.contacts.followers().next().is_none()
            || !cx.tick(&mut self.next_word_to_followers, cx.tuning.heartbeat)
        {
            return;
        }
        for follower in self.membership.contacts.followers() {
            cx.send(follower.id, Message::Leads { term });
        }
        let primary = self.phase.consensus().and_then(|it| it.primary());
        let Some((primary, roster)) = primary.zip(self.store.roster()) else {
            return;
        };
        self.membership.seat_offers.watch_trial(cx, roster, primary);
        let place = |id| self.place_of(id);
        let due = (self.membership.seat_offers).seats_to_fill(cx, roster, primary, place);
        // Without its seat, an operator could not choose its history.
        let set_aside = self.restart.set_aside.asker(cx);
        let mut due = (due.into_iter())
            .filter(|(seat, _)| set_aside.is_none_or(|it| roster.voter(*seat) != Some(it)));
        if self.pending.is_none()
            && let Some((seat, reason, spare)) = due
                .find_map(|(seat, reason)| Some((seat, reason, self.spare_for(cx, seat)?.clone())))
        {
            let (old, new) = (roster.tenure(seat).voter, spare.id);
            if self.replace(cx, old, spare).is_ok() {
                tracing::warn!("giving the seat of {old} to the spare, {new}");
                self.membership.seat_offers.note_offer(cx, old, new, reason);
            }
        }
    }
}
