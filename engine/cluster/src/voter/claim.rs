//! How a process comes to hold its voter's seat, ahead of the restart rule.
//!
//! 1. It asks the other voters whether the seat is free. One that still hears the holder first has
//!    that echo the question. An echo proves that two processes are running, and the asker stops.
//!    Only a holder that has passed the restart rule echoes, so the asker's disk is not needed.
//! 2. Once all have said yes, save one that is [out](super::absence) or as [new](super::growth) as itself,
//!    it claims the next incarnation, which shuts the earlier run out of
//!    every voter that hears of it.
//! 3. It waits until one of them has synced the claim. The restart rule then counts only answers
//!    that were addressed to it, so they cover all that the earlier run helped to commit.
//!
//! A holder that hears of a later claim goes back to step 1, so only an echo ever ends a process.
//! Steps 2 and 3 keep the log safe. Step 1 keeps a holder that works from being displaced.

use std::collections::{BTreeMap, BTreeSet};

use worldkeep_schema::Moment;

use super::membership::Membership;
use super::metadata::Ban;
use super::store::VoterStore;
use crate::VoterId;
use crate::context::Context;
use crate::incarnation::{Incarnation, Stamp};
use crate::wire::{Claim, Message, RestartAnswer};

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
}

/// What a stamp has shown.
pub(super) enum StampNews {
    /// Another process has claimed this one's seat.
    Displaced,
    /// A run that may have answered this one is shut out.
    OtherRunEnded,
}

/// What a claim calls for.
pub(super) enum ClaimVerdict {
    /// A displaced holder may have commits that no disk in a seat has.
    QueryOthers,
    GiveUpSeat(Ban),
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
        }
    }

    pub fn link_up(&mut self, cx: &Context) {
        self.next_ask = cx.now;
    }

    pub fn link_down(&mut self, voter: VoterId) {
        self.holders_heard_at.remove(&voter);
    }

    pub fn hears_holder(&self, cx: &Context, voter: VoterId) -> bool {
        let heard_at = self.holders_heard_at.get(&voter).copied();
        cx.is_recent(heard_at, cx.tuning.holder_silence_max())
    }

    pub fn forget_contradictions(&mut self) {
        self.contradicts.clear();
    }

    /// Learns of the claims in a message's stamp.
    pub fn hear_stamp(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        from: VoterId,
        stamp: Stamp,
    ) -> Option<StampNews> {
        store.roster()?;
        let had_claimed = store.incarnations().include(cx.boot);
        let is_news = store.learn_incarnations(cx, stamp.known);
        if stamp.is_from_holder(from, store.incarnations()) {
            self.holders_heard_at.insert(from, cx.now);
        }
        if !had_claimed || store.incarnations().include(cx.boot) {
            return is_news.then_some(StampNews::OtherRunEnded);
        }
        tracing::warn!("another process has claimed this voter's seat");
        self.step = ClaimStage::first(cx);
        self.contradicts.clear();
        store.goes_on_without = None;
        Some(StampNews::Displaced)
    }

    pub fn hear(
        &mut self,
        cx: &mut Context,
        store: &VoterStore,
        is_checked: bool,
        (from, stamp): (VoterId, Stamp),
        claim: Claim,
    ) -> Option<ClaimVerdict> {
        let (id, known) = (store.id(), store.incarnations());
        let (is_from_holder, is_for_this_run) = (
            stamp.is_from_holder(from, known),
            stamp.is_for(id, cx.boot, known),
        );
        let out = store.voter_that_is_out();
        let reply = |cx: &mut Context, claim| cx.send(from, Message::Claim(claim));
        match (claim, &mut self.step) {
            (Claim::Ask { nonce, predecessor }, _) => {
                if !self.hears_holder(cx, from) {
                    reply(cx, Claim::Free { nonce, out });
                    return None;
                }
                reply(cx, Claim::Probe { nonce });
                if predecessor != known.of(from) {
                    return Some(ClaimVerdict::QueryOthers);
                }
                // Unless the disk was copied, its lock shows that the holder has ended.
                let is_new = (self.heirs.get(&from)).is_none_or(|(asked, _)| *asked != nonce);
                if is_new {
                    // The shortest may be to the asker, which answers to the same number.
                    let round_trip = cx.peers.longest_round_trip(from);
                    let echo_time =
                        round_trip.map_or(cx.tuning.echo_time_unmeasured(), |it| 2 * it);
                    let until = cx.now + cx.tuning.heartbeat / 2 + echo_time;
                    self.heirs.insert(from, (nonce, until));
                }
            }
            (Claim::Probe { nonce }, _) if is_for_this_run && is_checked => {
                reply(cx, Claim::Echo { nonce });
            }
            (Claim::Probe { nonce }, ClaimStage::Asking { nonce: asked, .. })
                if nonce == *asked =>
            {
                self.rival_heard_at = Some(cx.now);
            }
            (Claim::Echo { nonce }, _) if is_from_holder => {
                self.heirs.remove(&from);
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
                return self.ban_for_twin(store, from).map(ClaimVerdict::GiveUpSeat);
            }
            (Claim::Confirm, _) if is_from_holder => drop(self.unconfirmed.insert(from)),
            (Claim::Confirmed, ClaimStage::Claimed) if is_from_holder && is_for_this_run => {
                self.step = ClaimStage::Held;
            }
            _ => {}
        }
        None
    }

    pub fn compare_commits(&mut self, store: &VoterStore, from: VoterId, answer: &RestartAnswer) {
        let commits = answer.outline.up_to(answer.committed.0);
        let mut commits = commits.positions().chain([answer.committed.0]);
        let contradicts = commits.any(|theirs| store.is_contradicted_by(theirs));
        if contradicts || !answer.outline.rule_out(store.committed()) {
            self.contradicts.insert(from, contradicts);
        } else {
            self.contradicts.remove(&from);
        }
    }

    /// If the seat has passed on since this disk was written, and another disk was lost meanwhile,
    /// this one may hold the only copy of a commit. Its operator must then not be told to empty it.
    fn ban_for_twin(&self, store: &VoterStore, witness: VoterId) -> Option<Ban> {
        let has_passed_on = self.predecessor != store.incarnations().of(store.id());
        let committed = store.committed().index;
        match self.contradicts.get(&witness) {
            Some(true) => {
                tracing::error!(
                    committed,
                    "another process has this voter's seat, but this disk holds commits that {witness} lacks"
                );
                Some(Ban::TwinOfOtherHistory)
            }
            // The question will be repeated.
            None if has_passed_on && committed > 0 => None,
            _ => Some(Ban::Twin),
        }
    }

    /// The other voters that have not said that this one's seat is free.
    pub fn undecided(&self, store: &VoterStore, membership: &Membership) -> Vec<VoterId> {
        let has_said = |id: &VoterId| match &self.step {
            ClaimStage::Asking { free, .. } => {
                free.contains(id)
                    || [store.goes_on_without, store.fellow_newcomer].contains(&Some(*id))
            }
            ClaimStage::Claimed | ClaimStage::Held => false,
        };
        let others = membership.other_voters(store).into_iter();
        others.filter(|id| !has_said(id)).collect()
    }

    /// Whether this voter has a seat, and this run does not hold it yet.
    pub fn is_claiming(&self, store: &VoterStore) -> bool {
        !matches!(self.step, ClaimStage::Held) && store.seat().is_some()
    }

    /// Returns whether it has just taken step 2, after which the restart rule starts over.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        store: &mut VoterStore,
        membership: &Membership,
    ) -> bool {
        let out = store.voter_that_is_out();
        self.heirs.retain(|voter, &mut (nonce, until)| {
            let is_free = cx.is_due(until);
            if is_free {
                cx.send(*voter, Message::Claim(Claim::Free { nonce, out }));
            }
            !is_free
        });
        while store.are_incarnations_synced()
            && let Some(voter) = self.unconfirmed.pop_first()
        {
            cx.send(voter, Message::Claim(Claim::Confirmed));
        }
        let Some((seat, tenure)) = store.tenure().filter(|_| self.is_claiming(store)) else {
            return false;
        };
        let may_claim = matches!(self.step, ClaimStage::Asking { .. })
            && self.undecided(store, membership).is_empty()
            && !membership.may_have_grown(store);
        if may_claim {
            let known = store.incarnations();
            store.learn_incarnations(cx, known.with_claim(seat, tenure, cx.boot));
            (self.step, self.next_ask) = (ClaimStage::Claimed, cx.now);
            if store.is_sole_voter() {
                self.step = ClaimStage::Held;
            }
        }
        if cx.tick(&mut self.next_ask, cx.tuning.heartbeat) {
            let predecessor = self.predecessor;
            let claim = match self.step {
                ClaimStage::Asking { nonce, .. } => Claim::Ask { nonce, predecessor },
                ClaimStage::Claimed | ClaimStage::Held => Claim::Confirm,
            };
            // One that has said yes is asked again, since its next run may know that the third is out.
            for voter in membership.other_voters(store) {
                cx.send(voter, Message::Claim(claim));
            }
        }
        may_claim
    }

    pub fn hears_rival(&self, cx: &Context) -> bool {
        cx.is_recent(self.rival_heard_at, cx.tuning.overdue())
    }
}
