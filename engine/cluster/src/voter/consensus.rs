//! A voter that has passed the restart rule, and takes part in Raft.
//!
//! Votes, requests for votes and acknowledgements leave only once the disk holds what they
//! promise. Heartbeats and their answers never wait for a disk, so a slow one causes no election.

use std::time::Duration;

use raft::StateRole;
use worldkeep_log::{Entry, Position};
use worldkeep_schema::Moment;

use super::commit_times::CommitTimes;
use super::comparison::is_slower;
use super::early_commit::EarlyCommit;
use super::election::ElectionTimer;
use super::outbox::RaftOutbox;
use super::primary::Primary;
use super::raft_core::RaftCore;
use super::raft_messages::OutgoingRaft;
use super::seat_change::is_barred;
use super::store::VoterStore;
use crate::Role;
use crate::context::Context;
use crate::roster::Seat;
use crate::wire::{Health, Manifest, Raft};
use crate::wire_position::WirePosition;

pub(super) struct Consensus {
    seat: Seat,
    raft_core: RaftCore,
    /// Votes must echo it, which tells them from those given to an earlier run of this voter.
    nonce: u64,
    timer: ElectionTimer,
    outbox: RaftOutbox,
    early_commit: EarlyCommit,
    health: Health,
    primary: Option<Primary>,
    /// The last heartbeat of this term from a primary whose writer runs.
    contact: Option<Contact>,
    /// Whether a heartbeat has shown that it was sent during this run, and since any long silence.
    /// An earlier one could make this voter serve without what had committed before it started, or
    /// while it is out.
    has_fresh_heartbeat: bool,
    /// The last term whose primary, heard during this run, told this voter to take over.
    handed_over_in: Option<u64>,
    /// The commit in the last heartbeat, if that primary took no inputs.
    idle_commit: Option<Position>,
    /// What the last heartbeat said, whether it was sent or received.
    disks_full: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Contact {
    pub term: u64,
    pub primary: Seat,
    pub commit: u64,
    pub at: Moment,
}

impl Consensus {
    pub fn new(cx: &mut Context, store: &mut VoterStore, seat: Seat, commit: u64) -> Self {
        Self {
            seat,
            raft_core: RaftCore::new(cx, store, seat, commit),
            nonce: cx.rng.u64(..),
            timer: ElectionTimer::new(cx, seat),
            outbox: RaftOutbox::default(),
            early_commit: EarlyCommit::new(cx),
            health: Health::default(),
            primary: None,
            contact: None,
            has_fresh_heartbeat: false,
            handed_over_in: None,
            idle_commit: None,
            disks_full: false,
        }
    }

    pub fn seat(&self) -> Seat {
        self.seat
    }

    pub fn role(&self) -> Role {
        match self.raft_core.role() {
            StateRole::Leader => Role::Primary,
            StateRole::Follower => Role::Standby,
            StateRole::PreCandidate | StateRole::Candidate => Role::Candidate,
        }
    }

    pub fn raft_core(&self) -> &RaftCore {
        &self.raft_core
    }

    pub fn primary(&self) -> Option<&Primary> {
        self.primary.as_ref()
    }

    pub fn primary_mut(&mut self) -> Option<&mut Primary> {
        self.primary.as_mut()
    }

    pub fn contact(&self) -> Option<Contact> {
        self.contact
    }

    /// Whether the primary refuses every call, for lack of room on the disks.
    pub fn disks_full(&self) -> bool {
        self.disks_full
    }

    pub fn set_health(&mut self, health: Health) {
        self.health = health;
    }

    /// How far this term's primary has committed, if that covers all earlier terms and it does not lead.
    pub fn commit_of_waiting_primary(&self, store: &VoterStore) -> Option<u64> {
        let commit = self.idle_commit.filter(|it| it.term == store.term())?;
        Some(commit.index)
    }

    pub fn hand_over_while_loading(&mut self, cx: &mut Context) {
        if let Some(primary) = &mut self.primary {
            primary.hand_over_while_loading(cx, &self.raft_core);
        }
    }

    /// Tells a primary what its standbys' machines and disks take.
    pub fn note_figures(&mut self, cx: &Context, store: &VoterStore, times: &CommitTimes) {
        let Some(primary) = self.primary.as_mut().filter(|_| !store.is_sole_voter()) else {
            return;
        };
        for seat in self.seat.others() {
            let [it, other] = [seat, self.seat.third(seat)].map(|it| times.figures_of(cx, it));
            primary.standby(seat).is_slower = it
                .zip(other)
                .is_some_and(|(it, other)| is_slower(it, other));
            let sync = it.unwrap_or_default().sync;
            self.raft_core.size_window(cx, &store.log, seat, sync);
        }
    }

    pub fn link_down(&mut self, cx: &Context, peer: Seat) {
        self.timer.link_down(cx, peer);
    }

    /// The voter in this seat is following the restart rule, and is about to be answered.
    pub fn restarted(&mut self, cx: &mut Context, seat: Seat) {
        self.early_commit.renew_challenge(cx, seat);
    }

    /// Takes a primary to be working only on word that is sent from now on.
    pub fn lose_touch(&mut self, cx: &mut Context, store: &mut VoterStore) {
        (self.contact, self.has_fresh_heartbeat) = (None, false);
        (self.seat.others()).for_each(|seat| self.early_commit.renew_challenge(cx, seat));
        if self.primary.as_ref().is_some_and(Primary::is_leading) {
            self.raft_core.step_down(cx, store);
            self.note_role(cx, store);
        }
    }

    /// What was heard from this seat was said by a voter that has left it.
    pub fn seat_changed(&mut self, cx: &Context, store: &VoterStore, seat: Seat) {
        if let Some(primary) = &mut self.primary {
            *primary.standby(seat) = Default::default();
            // The newcomer is given as long as its predecessor was.
            primary.standby(seat).fit_at = Some(cx.now);
            self.raft_core.forget(store, seat);
        }
    }

    /// The other two seats have their first voters, which get as long to answer as after an election.
    pub fn welcome_standbys(&mut self, cx: &Context, store: &VoterStore) {
        for seat in self.seat.others() {
            self.seat_changed(cx, store, seat);
            if let Some(primary) = &mut self.primary {
                primary.standby(seat).heard_at = Some(cx.now);
            }
        }
    }

    pub fn synced(&mut self, cx: &mut Context, store: &mut VoterStore) {
        self.raft_core.note_synced(cx, store);
    }

    pub fn receive(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        from: Seat,
        term: u64,
        message: &Raft,
        entries: Vec<Entry>,
    ) {
        if !self.admits(cx, store, from, term, message, &entries) {
            return;
        }
        if matches!(message, Raft::TakeOver) && self.contact.is_some_and(|it| it.term == term) {
            self.handed_over_in = Some(term);
        }
        if let (Raft::Alive { .. }, Some(primary)) = (message, &mut self.primary)
            && term == primary.term
            && !primary.standby(from).resends.take(cx.now)
        {
            return self.note_message(cx, store, from, message);
        }
        let lease_holds = self.primary.is_some() || self.timer.lease_holds(cx);
        let before = (store.term(), self.raft_core.role());
        self.raft_core
            .receive(cx, store, from, (term, message, entries), lease_holds);
        if self.raft_core.role() == StateRole::Candidate
            && before != (store.term(), StateRole::Candidate)
        {
            self.timer.stood(cx, store);
        }
        self.note_role(cx, store);
        if term == store.term() {
            self.note_message(cx, store, from, message);
        }
        let asker_nonce = match message {
            Raft::Solicit { nonce, .. } => *nonce,
            _ => self.nonce,
        };
        for outgoing in self.raft_core.take_outgoing(asker_nonce) {
            self.note_own_vote(cx, store, term, &outgoing);
            self.post(cx, store, outgoing);
        }
    }

    /// The term before this one, if its primary handed over to this voter.
    pub fn handed_over_term(&self, store: &VoterStore) -> Option<u64> {
        let is_last = |term: &u64| crate::term_count(*term) + 1 == crate::term_count(store.term());
        self.handed_over_in.filter(is_last)
    }

    /// Keeps from the library what it would trust, and must not.
    fn admits(
        &self,
        cx: &mut Context,
        store: &VoterStore,
        from: Seat,
        term: u64,
        message: &Raft,
        entries: &[Entry],
    ) -> bool {
        // Term 0 marks the library's own messages.
        term > 0
            && match *message {
                Raft::Vote { granted: true, .. } if is_barred(store, from) => false,
                Raft::Vote { nonce, .. } => nonce == self.nonce,
                Raft::TakeOver => !is_barred(store, self.seat),
                Raft::Appended { index } | Raft::Rejected { index, .. } => {
                    term != store.term() || index <= store.log.end().index
                }
                Raft::Append { .. } => entries.is_empty() || !store.log.is_congested(&cx.tuning),
                _ => true,
            }
    }

    /// Draws conclusions from a message of the current term.
    fn note_message(&mut self, cx: &mut Context, store: &VoterStore, from: Seat, message: &Raft) {
        if let Some(primary) = &mut self.primary {
            match message {
                Raft::Alive { health, challenge } => {
                    let standby = primary.standby(from);
                    (standby.health, standby.challenge) = (*health, Some(*challenge));
                    standby.fit_at = health.fit.then_some(cx.now).or(standby.fit_at);
                }
                Raft::Appended { .. } | Raft::Rejected { .. } => {}
                _ => return,
            }
            primary.standby(from).heard_at = Some(cx.now);
            return;
        }
        match *message {
            Raft::Append { .. } | Raft::Behind { .. } => {
                self.timer.heard_primary(cx, from, self.health.fit)
            }
            Raft::Commit(commit) => self.raft_core.learn_commit(&store.log, commit.0),
            Raft::Synced { index, challenge } => self.early_commit.primary_synced(
                from,
                challenge,
                Position {
                    term: store.term(),
                    index,
                },
            ),
            Raft::Heartbeat {
                commit,
                takes_inputs,
                disks_full,
                challenge,
            } => {
                self.disks_full = disks_full;
                self.timer.heard_primary(cx, from, self.health.fit);
                self.raft_core.learn_commit(&store.log, commit.0);
                self.idle_commit = (!takes_inputs).then_some(commit.0);
                let is_late = |last: Contact| {
                    last.term == store.term()
                        && !cx.is_recent(Some(last.at), cx.tuning.heartbeat_gap_max())
                };
                if self.has_fresh_heartbeat && self.contact.is_some_and(is_late) {
                    self.has_fresh_heartbeat = false;
                    self.early_commit.renew_challenge(cx, from);
                }
                self.has_fresh_heartbeat |=
                    takes_inputs && challenge == Some(self.early_commit.challenge(from));
                if takes_inputs && self.has_fresh_heartbeat {
                    let (term, commit) = (store.term(), commit.0.index);
                    self.contact = Some(Contact {
                        term,
                        primary: from,
                        commit,
                        at: cx.now,
                    });
                }
            }
            _ => {}
        }
    }

    fn note_own_vote(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        asked_term: u64,
        outgoing: &OutgoingRaft,
    ) {
        let Raft::Vote {
            pre_vote, granted, ..
        } = outgoing.message
        else {
            return;
        };
        match (pre_vote, granted, self.raft_core.role()) {
            (false, true, _) => self.timer.voted(cx),
            (true, true, StateRole::Follower) => drop(self.timer.give_way(cx)),
            // Two that asked at the same moment would both stand, so one of them withdraws.
            (true, true, StateRole::PreCandidate)
                if outgoing.to.0 < self.seat.0 && self.timer.give_way(cx) =>
            {
                self.raft_core.step_down(cx, store);
            }
            // The library also refuses a request for a term that has already begun.
            (true, false, StateRole::Follower) if asked_term > store.term() => {
                self.timer.outranked_rival(cx);
            }
            _ => {}
        }
    }

    /// Follows the library into and out of the primary's role.
    fn note_role(&mut self, cx: &mut Context, store: &VoterStore) {
        let is_primary = self.raft_core.role() == StateRole::Leader;
        if let Some(mut deposed) = self
            .primary
            .take_if(|primary| !is_primary || primary.term != store.term())
        {
            tracing::info!(
                term = crate::term_count(deposed.term),
                "no longer the primary"
            );
            deposed.stop_leading(cx);
            self.contact = None;
            self.timer.restart(cx);
            if deposed.is_in_haste() {
                self.timer.hold_back(cx, cx.tuning.slow_primary_hold_back());
            }
        }
        if is_primary && self.primary.is_none() {
            self.primary = Some(Primary::new(cx, store, self.seat));
            self.timer.settled();
        }
        self.contact.take_if(|contact| contact.term != store.term());
    }

    /// Acts on the time and on what the disk has synced. `checkpoint` is for standbys far behind.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        checkpoint: Option<Manifest>,
        times: &CommitTimes,
    ) {
        if let Some(durable) = self.early_commit.durable(store) {
            self.raft_core.learn_commit(&store.log, durable);
        }
        let vote_time = match self.raft_core.role() {
            StateRole::Candidate => times.quicker_peer_sync(cx),
            _ => Duration::ZERO,
        };
        match &mut self.primary {
            Some(primary) if store.is_sole_voter() => {
                primary.append_proposals(cx, store, &mut self.raft_core)
            }
            // It wins at once, and never steps down. The restart rule has just synced its log.
            None if store.is_sole_voter() => self.raft_core.lead_alone(cx, store),
            Some(primary)
                if primary.is_spent(cx) || primary.seat_change.is_stuck(cx, &self.raft_core) =>
            {
                // It may be heard though it hears nothing, and the standbys would give way to it.
                self.timer.hold_back(cx, 2 * cx.tuning.election_timeout);
                self.raft_core.step_down(cx, store);
            }
            Some(primary) => {
                primary.hand_over_if_unfit(cx, store, &self.raft_core, times);
                primary.append_proposals(cx, store, &mut self.raft_core);
                self.seat
                    .others()
                    .for_each(|seat| self.raft_core.replicate(cx, store, seat));
            }
            None if is_barred(store, self.seat) => {}
            None if self.timer.is_due(cx, store, vote_time) => self.raft_core.campaign(cx, store),
            None => {}
        }
        self.note_role(cx, store);
        for outgoing in self.raft_core.take_outgoing(self.nonce) {
            self.post(cx, store, outgoing);
        }
        self.outbox.send_synced(cx, store);
        self.announce(cx, store, checkpoint);
    }

    /// The primary's messages that the library has no part in.
    pub fn announce(&mut self, cx: &mut Context, store: &VoterStore, checkpoint: Option<Manifest>) {
        let Some(primary) = &mut self.primary else {
            return;
        };
        let commit = store
            .log
            .position(self.raft_core.commit())
            .expect("only released entries are pruned");
        let (term, leading) = (primary.term, primary.is_leading());
        let mut tell = |cx: &mut Context, to, message| {
            self.outbox
                .post(cx, store, OutgoingRaft::plain(to, term, message))
        };
        let is_heartbeat_due = primary.is_heartbeat_due(cx);
        self.disks_full = store.disk_low || primary.standbys_are_full(cx);
        for seat in self.seat.others().filter(|_| !store.is_sole_voter()) {
            let next_index = self.raft_core.next_index(seat);
            if is_heartbeat_due {
                let takes_inputs = leading && primary.hears(cx, seat);
                tell(
                    cx,
                    seat,
                    Raft::Heartbeat {
                        commit: WirePosition(commit),
                        takes_inputs,
                        disks_full: self.disks_full,
                        challenge: primary.standby(seat).challenge,
                    },
                );
                let base = store.log.base();
                if let Some(checkpoint) = checkpoint.filter(|_| next_index <= base.index) {
                    tell(
                        cx,
                        seat,
                        Raft::Behind {
                            base: WirePosition(base),
                            checkpoint,
                            remembered_commits: store.remembered_commits().recent(),
                        },
                    );
                }
            }
            let matched = self.raft_core.matched(seat);
            let news =
                primary
                    .standby(seat)
                    .news(commit, store.synced_index(), next_index - 1, matched);
            news.into_iter()
                .flatten()
                .for_each(|message| tell(cx, seat, message));
        }
        if let Some(successor) = primary.successor_to_call(cx, store, &self.raft_core) {
            tell(cx, successor, Raft::TakeOver);
        }
        self.contact = leading.then_some(Contact {
            term,
            primary: self.seat,
            commit: commit.index,
            at: cx.now,
        });
    }

    fn post(&mut self, cx: &mut Context, store: &VoterStore, mut outgoing: OutgoingRaft) {
        match &mut outgoing.message {
            Raft::Alive { health, challenge } => {
                (*health, *challenge) = (self.health, self.early_commit.challenge(outgoing.to))
            }
            Raft::Append { commit, .. } => {
                if let Some(primary) = &mut self.primary {
                    primary.standby(outgoing.to).told_commit = *commit;
                }
            }
            _ => {}
        }
        self.outbox.post(cx, store, outgoing);
    }
}
