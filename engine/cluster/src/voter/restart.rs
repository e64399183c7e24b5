//! What a run must settle before, and beside, the [restart rule](super::recovery): whose world it takes,
//! whether its seat is its own, and whether anybody knows of commits or a history that its disk lacks.
//!
//! These parts decide, and the [`Voter`](super::Voter) changes its phase.

use std::time::Duration;

use super::advice::DiskReports;
use super::claim::SeatClaims;
use super::growth::FirstClaims;
use super::joining::Joining;
use super::membership::Membership;
use super::other_history::Denials;
use super::reported_commit::ReportedCommit;
use super::set_aside::SetAside;
use super::store::VoterStore;
use crate::Member;
use crate::context::Context;

/// Enough for two links with TLS to be set up, halfway around the earth.
const WAIT_FOR_COPIES: Duration = Duration::from_secs(3);

pub(super) struct Restart {
    pub joining: Joining,
    pub claims: SeatClaims,
    pub reports: DiskReports,
    pub reported_commit: ReportedCommit,
    pub denials: Denials,
    pub set_aside: SetAside,
    pub first_claims: FirstClaims,
    /// Whether the world was founded during this run.
    pub has_seen_no_world: bool,
}

impl Restart {
    pub fn new(cx: &mut Context, store: &VoterStore) -> Self {
        Self {
            joining: Joining::default(),
            claims: SeatClaims::new(cx, store.incarnations().of(store.id())),
            reports: DiskReports::default(),
            reported_commit: ReportedCommit::default(),
            denials: Denials::default(),
            set_aside: SetAside::default(),
            first_claims: FirstClaims::default(),
            has_seen_no_world: false,
        }
    }

    /// For a machine that has got a seat, or lost one.
    pub fn change_seat(&mut self, cx: &mut Context) {
        self.claims = SeatClaims::new(cx, None);
        (self.reported_commit, self.reports) = Default::default();
    }

    /// For a disk whose history an operator has chosen.
    pub fn forget_other_history(&mut self) {
        self.claims.forget_contradictions();
        (self.denials, self.reported_commit, self.reports) = Default::default();
    }

    /// Whether a voter that has yet to pass the restart rule may follow it now.
    pub fn may_follow_rule(
        &self,
        cx: &Context,
        store: &VoterStore,
        membership: &Membership,
    ) -> bool {
        !self.claims.is_claiming(store)
            && !self.listens_for_followers(cx, membership)
            && !self.reported_commit.listens_for_edges(store)
            && self.set_aside.rival(store, membership).is_none()
            && membership.coming_stand_in(cx, store).is_none()
    }

    /// If all voters have restarted, their disks may all be old, and a follower's would show that.
    /// A copy may also have been promoted meanwhile, and it may be far away.
    pub fn listens_for_followers(&self, cx: &Context, membership: &Membership) -> bool {
        let Membership {
            contacts, hearing, ..
        } = membership;
        let is_unheard = |it: &Member| !self.reports.has(it.id);
        (!hearing.has_run_for(cx, cx.tuning.first_word_time()) && contacts.spares().any(is_unheard)
            || !hearing.has_run_for(cx, WAIT_FOR_COPIES) && contacts.copies().any(is_unheard))
            && !contacts
                .members()
                .iter()
                .any(|it| self.reports.is_checked(it.id))
    }
}
