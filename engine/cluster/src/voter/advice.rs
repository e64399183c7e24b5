//! What a status tells an operator to do about a silent voter for which the world waits.
//!
//! Going on without it is advised only if the two that would stay miss nothing that either has acknowledged.

use std::collections::BTreeMap;

use worldkeep_log::Position;

use super::Voter;
use super::fork::Fork;
use super::membership::Membership;
use super::newcomers::coming_in_best_log;
use super::store::VoterStore;
use super::wait::{Advice, Wait};
use crate::contacts::Contacts;
use crate::context::Context;
use crate::roster::Roster;
use crate::wire::RestartAnswer;
use crate::wire_position::WirePosition;
use crate::{VOTERS, VoterId};

/// What another voter last said of its disk.
struct DiskReport {
    end: Position,
    committed: Position,
    lost_through: Position,
    /// It has passed the restart rule.
    is_checked: bool,
    /// The voters with which it exchanges no Raft message.
    refused: Vec<VoterId>,
    coming_roster: Option<Roster>,
}

#[derive(Default)]
pub(super) struct DiskReports(BTreeMap<VoterId, DiskReport>);

impl DiskReports {
    pub fn hear(
        &mut self,
        store: &VoterStore,
        from: VoterId,
        answer: &RestartAnswer,
        is_from_holder: bool,
    ) {
        // A newcomer's empty disk looks like a lost one, but it has acknowledged nothing.
        let is_new = store.incarnations().is_first_run(from, is_from_holder);
        let refused = answer
            .absence_report
            .participations
            .refused(answer.roster.as_ref());
        let report = DiskReport {
            end: answer.end.0,
            committed: answer.committed.0,
            lost_through: match is_new {
                true => Position::default(),
                false => answer.lost_through.0,
            },
            is_checked: answer.absence_report.is_checked,
            refused,
            coming_roster: answer.coming_roster.clone(),
        };
        self.0.insert(from, report);
    }

    pub fn has(&self, voter: VoterId) -> bool {
        self.0.contains_key(&voter)
    }

    pub fn is_checked(&self, voter: VoterId) -> bool {
        self.0.get(&voter).is_some_and(|it| it.is_checked)
    }

    /// The last commit that each other voter has reported, and this one's.
    pub fn commits_to_compare(&self, store: &VoterStore, contacts: &Contacts) -> Vec<WirePosition> {
        let reported =
            (contacts.members().iter()).filter_map(|it| Some(self.0.get(&it.id)?.committed));
        reported
            .chain([store.committed()])
            .map(WirePosition)
            .collect()
    }

    /// The other voters that are heard.
    fn partners(
        &self,
        cx: &Context,
        membership: &Membership,
    ) -> impl Iterator<Item = (VoterId, &DiskReport)> {
        let others = membership.contacts.members().iter().map(|member| member.id);
        let heard = others.filter(|id| !membership.hearing.is_silent(cx, *id));
        heard.filter_map(|id| Some((id, self.0.get(&id)?)))
    }
}

impl Voter {
    fn partners(&self, cx: &Context) -> impl Iterator<Item = (VoterId, &DiskReport)> {
        self.restart.reports.partners(cx, &self.membership)
    }

    /// The voter that leaves is never sent the change, so it has only its partners' word of it.
    pub(super) fn coming_roster(&self, cx: &Context) -> Option<Roster> {
        let logs = self.partners(cx).map(|(_, it)| (it.end, &it.coming_roster));
        coming_in_best_log(&self.store, logs)
    }

    /// Whether an unfinished change of seats can commit only on `voter`, for as long as that has a seat.
    pub(super) fn is_needed_for_change(&self, cx: &Context, voter: VoterId) -> bool {
        (self.coming_roster(cx)).is_some_and(|it| it.seat(voter).is_some())
    }

    /// The silent voters for which the world waits, though this one has passed the restart rule:
    /// it is in the middle of a change of seats, or the other voter cannot pass the rule.
    pub(super) fn wait_of_world(&self, cx: &Context) -> Option<Wait<'static>> {
        let members = Vec::from_iter(self.store.roster()?.members().map(|member| member.id));
        let coming = self.coming_roster(cx);
        // It may have been shut out already, and then hears nobody until the newcomer is there.
        if members.len() < VOTERS && (coming.iter()).any(|it| it.shuts_out(self.store.id())) {
            return Some(Wait::Replacement);
        }
        let refused = self.store.participations().refused(self.store.roster());
        let needs_all = coming.is_some()
            || members.len() < VOTERS
            || (members.iter()).any(|id| self.store.incarnations().of(*id).is_none())
            || self.partners(cx).any(|(id, report)| {
                !report.is_checked
                    || report.refused.contains(&self.store.id())
                    || refused.contains(&id)
            });
        let mut silent = members;
        silent.retain(|id| *id != self.store.id() && self.membership.hearing.is_silent(cx, *id));
        (needs_all && !silent.is_empty() && self.primary_id(cx).is_none())
            .then(|| self.wait_for_answers(cx, silent))
    }

    pub(super) fn wait_for_answers(&self, cx: &Context, voters: Vec<VoterId>) -> Wait<'static> {
        match voters[..] {
            // It runs, but answers nothing until an operator has chosen a history.
            [voter] if self.restart.set_aside.asker(cx) == Some(voter) => {
                let fork = Fork::BestIsForeign(voter);
                Wait::Fork { fork, unread: None }
            }
            [voter] if self.membership.hearing.is_silent(cx, voter) => {
                Wait::SilentVoter(voter, self.advise(cx, voter))
            }
            _ => Wait::Answers(voters),
        }
    }

    fn advise(&self, cx: &Context, silent: VoterId) -> Advice {
        let (end, lost_through) = (self.store.log.end(), self.store.lost_through());
        let known = self.store.incarnations();
        let is_new = known.is_first_run(self.store.id(), known.include(cx.boot));
        let is_needed_for_roster = self.is_needed_for_change(cx, silent);
        let is_out_here =
            self.phase.consensus().is_some() && self.store.voter_that_is_out() == Some(silent);
        match self.partners(cx).next() {
            // The voter that runs has every commit of the pair.
            Some((_, theirs))
                if !is_needed_for_roster
                    && match theirs.is_checked {
                        true => {
                            self.phase.consensus().is_none() && theirs.refused.contains(&silent)
                        }
                        false => is_out_here,
                    } =>
            {
                Advice::GoOnUnlessItStoodIn
            }
            Some((partner, theirs))
                if lost_through > end
                    && theirs.is_checked
                    && (is_new || lost_through <= theirs.end) =>
            {
                Advice::SeeStatusOf(partner)
            }
            _ if lost_through > end => Advice::HasOnlyCopy(None),
            Some((partner, theirs)) if theirs.lost_through > end.max(theirs.end) => {
                Advice::HasOnlyCopy(Some(partner))
            }
            _ if self.needs(silent) => Advice::StartEmpty,
            _ if is_needed_for_roster => Advice::RemoveBesideNewcomer,
            None => Advice::Remove,
            _ => Advice::GoOnOrRemove,
        }
    }
}
