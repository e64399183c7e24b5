//! How a process comes to hold its voter's seat, ahead of the restart rule.
//!
//! 1. It asks the other voters whether the seat is free. One that still hears the holder first has
//!    that echo the question. An echo proves that two processes are running, and the asker stops.
//!    Only a holder that has passed the restart rule echoes, so the asker's disk is not needed.
//! 2. Once all have said yes, save one that is [out](super::absence),
//!    it claims the next incarnation, which shuts the earlier run out of
//!    every voter that hears of it.
//! 3. It waits until one of them has synced the claim. The restart rule then counts only answers
//!    that were addressed to it, so they cover all that the earlier run helped to commit.
//!
//! A holder that hears of a later claim goes back to step 1, so only an echo ever ends a process.
//! Steps 2 and 3 keep the log safe. Step 1 keeps a holder that works from being displaced.

use std::collections::{BTreeMap, BTreeSet};

use worldkeep_schema::Moment;

use super::metadata::Ban;
use super::recovery::successors;
use super::{Phase, Voter};
use crate::context::Context;
use crate::incarnation::{Incarnation, Stamp};
use crate::wire::{Claim, Message, RestartAnswer};
use crate::{Fatal, VoterId};

/// This run's claim to its own seat, and its part in the claims of others.
pub(super) struct SeatClaims {
    step: ClaimStage,
    next_ask: Moment,
    /// The run that last wrote this disk.
    predecessor: Option<Incarnation>,
    /// When each other seat's holder last spoke, unless its link has broken since.
    holders_heard_at: BTreeMap<VoterId, Moment>,
    /// Questions from runs that have the holder's own disk, and until when the holder may echo them.
    heirs: BTreeMap<VoterId, (u64, Moment)>,
    /// Holders that wait to hear that their claim is synced.
    unconfirmed: BTreeSet<VoterId>,
    /// When a voter last showed that it hears another process in this one's seat.
    rival_heard_at: Option<Moment>,
    /// The voters that have answered since step 1 began, and whether their commits contradict this
    /// disk's. One that lacks them, and has no others yet, shows nothing.
    contradicts: BTreeMap<VoterId, bool>,
    banned_at: Option<Moment>,
}

enum ClaimStage {
    Asking { nonce: u64, free: BTreeSet<VoterId> },
    Claimed,
    Held,
}

impl ClaimStage {
    fn first(cx: &mut Context) -> Self {
        ClaimStage::Asking {
            nonce: cx.rng.u64(..),
            free: BTreeSet::new(),
        }
    }
}

impl SeatClaims {
    pub fn new(cx: &mut Context, predecessor: Option<Incarnation>) -> Self {
        Self {
            step: ClaimStage::first(cx),
            next_ask: cx.now,
            predecessor,
            holders_heard_at: BTreeMap::new(),
            heirs: BTreeMap::new(),
            unconfirmed: BTreeSet::new(),
            rival_heard_at: None,
            contradicts: BTreeMap::new(),
            banned_at: None,
        }
    }

    pub fn link_up(&mut self, cx: &Context) {
        self.next_ask = cx.now;
    }

    /// For a ban that takes the place of another.
    pub fn restart_ban(&mut self) {
        self.banned_at = None;
    }

    pub fn link_down(&mut self, voter: VoterId) {
        self.holders_heard_at.remove(&voter);
    }

    pub fn hears_holder(&self, cx: &Context, voter: VoterId) -> bool {
        let heard_at = self.holders_heard_at.get(&voter).copied();
        cx.is_recent(heard_at, cx.tuning.holder_silence_max())
    }
}

impl Voter {
    /// Learns of the claims in a message's stamp. Returns whether the message passed between the
    /// holders of two seats.
    pub(super) fn hear_stamp(&mut self, cx: &mut Context, from: VoterId, stamp: Stamp) -> bool {
        if self.store.roster().is_none() {
            return false;
        }
        let had_claimed = self.store.incarnations().include(cx.boot);
        if self.store.learn_incarnations(cx, stamp.known) {
            if had_claimed && !self.store.incarnations().include(cx.boot) {
                tracing::warn!("another process has claimed this voter's seat");
                self.claims.step = ClaimStage::first(cx);
                self.claims.contradicts.clear();
                self.store.goes_on_without = None;
                self.recover_again(cx);
            } else if self.phase.consensus().is_none() {
                // An answer may have come from the run that is now shut out.
                self.enter_first_phase(cx);
            }
        }
        let known = self.store.incarnations();
        let is_from_holder = stamp.is_from_holder(from, known);
        if is_from_holder {
            self.claims.holders_heard_at.insert(from, cx.now);
        }
        is_from_holder && stamp.is_for(self.store.id(), cx.boot, known)
    }

    pub(super) fn recover_again(&mut self, cx: &mut Context) {
        self.store.was_checked |= self.phase.consensus().is_some();
        self.enter_first_phase(cx);
        self.gate.stop_serving(cx);
    }

    pub(super) fn enter_first_phase(&mut self, cx: &mut Context) {
        if let Some(primary) = self.phase.primary_mut() {
            primary.stop_leading(cx);
        }
        self.phase = Phase::first(cx, &self.store, &self.contacts);
    }

    pub(super) fn hear_claim(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        stamp: Stamp,
        claim: Claim,
    ) {
        let (id, known) = (self.store.id(), self.store.incarnations());
        let (is_from_holder, is_for_this_run) = (
            stamp.is_from_holder(from, known),
            stamp.is_for(id, cx.boot, known),
        );
        let out = self.voter_that_is_out();
        let claims = &mut self.claims;
        let reply = |cx: &mut Context, claim| cx.send(from, Message::Claim(claim));
        match (claim, &mut claims.step) {
            (Claim::Ask { nonce, predecessor }, _) => {
                if !claims.hears_holder(cx, from) {
                    return reply(cx, Claim::Free { nonce, out });
                }
                reply(cx, Claim::Probe { nonce });
                // A displaced holder may have commits that no disk in a seat has.
                if predecessor != known.of(from) {
                    self.next_query = cx.now;
                }
                // Unless the disk was copied, its lock shows that the holder has ended.
                let is_new = (claims.heirs.get(&from)).is_none_or(|(asked, _)| *asked != nonce);
                if predecessor == known.of(from) && is_new {
                    // The shortest may be to the asker, which answers to the same number.
                    let round_trip = cx.peers.longest_round_trip(from);
                    let echo_time =
                        round_trip.map_or(cx.tuning.echo_time_unmeasured(), |it| 2 * it);
                    let until = cx.now + cx.tuning.heartbeat / 2 + echo_time;
                    claims.heirs.insert(from, (nonce, until));
                }
            }
            (Claim::Probe { nonce }, _) if is_for_this_run && self.phase.consensus().is_some() => {
                reply(cx, Claim::Echo { nonce });
            }
            (Claim::Probe { nonce }, ClaimStage::Asking { nonce: asked, .. })
                if nonce == *asked =>
            {
                claims.rival_heard_at = Some(cx.now);
            }
            (Claim::Echo { nonce }, _) if is_from_holder => {
                claims.heirs.remove(&from);
                reply(cx, Claim::Taken { nonce });
            }
            (Claim::Free { nonce, out }, ClaimStage::Asking { nonce: asked, free })
                if nonce == *asked =>
            {
                free.insert(from);
                free.extend(out);
            }
            (Claim::Taken { nonce }, ClaimStage::Asking { nonce: asked, .. })
                if nonce == *asked =>
            {
                self.give_up_seat(cx, from);
            }
            (Claim::Confirm, _) if is_from_holder => drop(claims.unconfirmed.insert(from)),
            (Claim::Confirmed, ClaimStage::Claimed) if is_from_holder && is_for_this_run => {
                claims.step = ClaimStage::Held;
            }
            _ => {}
        }
    }

    pub(super) fn compare_commits(&mut self, from: VoterId, answer: &RestartAnswer) {
        let commits = answer.outline.up_to(answer.committed.0);
        let mut commits = commits.positions().chain([answer.committed.0]);
        let contradicts = commits.any(|theirs| self.store.is_contradicted_by(theirs));
        if contradicts || !answer.outline.rule_out(self.store.committed()) {
            self.claims.contradicts.insert(from, contradicts);
        } else {
            self.claims.contradicts.remove(&from);
        }
    }

    /// If the seat has passed on since this disk was written, and another disk was lost meanwhile,
    /// this one may hold the only copy of a commit. Its operator must then not be told to empty it.
    fn give_up_seat(&mut self, cx: &mut Context, witness: VoterId) {
        let has_passed_on =
            self.claims.predecessor != self.store.incarnations().of(self.store.id());
        let committed = self.store.committed().index;
        match self.claims.contradicts.get(&witness) {
            Some(true) => {
                tracing::error!(
                    committed,
                    "another process has this voter's seat, but this disk holds commits that {witness} lacks"
                );
                self.ban(cx, Ban::TwinOfOtherHistory);
            }
            // The question will be repeated.
            None if has_passed_on && committed > 0 => {}
            _ => self.ban(cx, Ban::Twin),
        }
    }

    /// The other voters that have not said that this one's seat is free.
    fn undecided(&self) -> Vec<VoterId> {
        let has_said = |id: &VoterId| match &self.claims.step {
            ClaimStage::Asking { free, .. } => {
                free.contains(id) || self.store.goes_on_without == Some(*id)
            }
            ClaimStage::Claimed | ClaimStage::Held => false,
        };
        let members = self.contacts.members().iter().map(|member| member.id);
        members
            .filter(|id| *id != self.store.id() && !has_said(id))
            .collect()
    }

    /// Whether this voter has a seat, and this run does not hold it yet.
    pub(super) fn is_claiming(&self) -> bool {
        !matches!(self.claims.step, ClaimStage::Held) && self.store.seat().is_some()
    }

    pub(super) fn advance_claims(&mut self, cx: &mut Context) {
        let out = self.voter_that_is_out();
        self.claims.heirs.retain(|voter, &mut (nonce, until)| {
            let is_free = cx.is_due(until);
            if is_free {
                cx.send(*voter, Message::Claim(Claim::Free { nonce, out }));
            }
            !is_free
        });
        while self.store.are_incarnations_synced()
            && let Some(voter) = self.claims.unconfirmed.pop_first()
        {
            cx.send(voter, Message::Claim(Claim::Confirmed));
        }
        let Some((seat, tenure)) = self.store.tenure().filter(|_| self.is_claiming()) else {
            return;
        };
        if matches!(self.claims.step, ClaimStage::Asking { .. })
            && self.undecided().is_empty()
            && !self.may_have_grown()
        {
            let known = self.store.incarnations();
            (self.store).learn_incarnations(cx, known.with_claim(seat, tenure, cx.boot));
            (self.claims.step, self.claims.next_ask) = (ClaimStage::Claimed, cx.now);
            if self.store.is_sole_voter() {
                self.claims.step = ClaimStage::Held;
            }
            self.enter_first_phase(cx);
        }
        if cx.tick(&mut self.claims.next_ask, cx.tuning.heartbeat) {
            let predecessor = self.claims.predecessor;
            let claim = match self.claims.step {
                ClaimStage::Asking { nonce, .. } => Claim::Ask { nonce, predecessor },
                ClaimStage::Claimed | ClaimStage::Held => Claim::Confirm,
            };
            for voter in self.undecided() {
                cx.send(voter, Message::Claim(claim));
            }
        }
    }

    /// The voters whose word this run needs before it can follow the restart rule.
    pub(super) fn claim_awaits(&self, cx: &Context) -> Option<String> {
        if self.is_claiming() && cx.is_recent(self.claims.rival_heard_at, cx.tuning.overdue()) {
            let id = self.store.id();
            return Some(format!("another process that runs as {id} to fall silent"));
        }
        if self.store.is_sole_voter() {
            return self.newcomer_awaits();
        }
        (self.is_claiming() && successors(&self.store, &self.contacts).is_empty())
            .then(|| self.describe_unanswered(cx, self.undecided()))
    }

    /// Keeps this run out, and later ones on this disk. A supervisor would start it again.
    pub(super) fn ban(&mut self, cx: &mut Context, ban: Ban) {
        self.recover_again(cx);
        self.store.set_ban(cx, Some(ban));
    }

    pub(super) fn lift_ban(&mut self, cx: &mut Context) {
        self.store.set_ban(cx, None);
        self.claims.banned_at = None;
        self.claims.contradicts.clear();
        (self.denials, self.reported_commit, self.reports) = Default::default();
        self.recover_again(cx);
    }

    /// Returns whether this disk is banned. Unless it is only [set aside](super::set_aside), the process
    /// ends once that is synced, or the disk hangs.
    pub(super) fn enforce_ban(&mut self, cx: &mut Context) -> bool {
        let Some(ban) = self.store.ban().cloned() else {
            return false;
        };
        self.store.flush(cx);
        if self.claims.banned_at.is_none() && matches!(ban, Ban::OtherHistory) {
            tracing::error!("{}", Fatal::DiskOfOtherHistory);
        }
        let since = *self.claims.banned_at.get_or_insert(cx.now);
        let fatal = match ban {
            Ban::Twin => Some(Fatal::Twin(self.store.id())),
            Ban::Diverged => Some(Fatal::DivergedOnDisk),
            Ban::OtherHistory => None,
            Ban::Succeeded(successor) => {
                self.make_way(cx, &successor, since);
                return true;
            }
            // Two processes must not keep running with one number, so it looks only after a start.
            Ban::TwinOfOtherHistory => self.has_listened(cx).then_some(Fatal::DiskOfOtherHistory),
        };
        match fatal {
            None => self.advance_set_aside(cx),
            Some(fatal)
                if self.store.is_all_synced() || cx.is_due(since + cx.tuning.disk_stall_max) =>
            {
                cx.stop(fatal)
            }
            Some(_) => {}
        }
        true
    }
}
