//! What a status tells an operator to do about a silent voter for which the world waits.
//!
//! Going on without it is advised only if the two that would stay miss nothing that either has acknowledged.

use worldkeep_log::Position;

use super::Voter;
use super::newcomers::coming_in_best_log;
use crate::context::Context;
use crate::roster::Roster;
use crate::wire::RestartAnswer;
use crate::{VOTERS, VoterId};

/// What another voter last said of its disk.
pub(super) struct DiskReport {
    end: Position,
    pub committed: Position,
    lost_through: Position,
    /// It has passed the restart rule.
    pub is_checked: bool,
    /// The voters with which it exchanges no Raft message.
    refused: Vec<VoterId>,
    coming_roster: Option<Roster>,
}

impl Voter {
    pub(super) fn note_report(
        &mut self,
        from: VoterId,
        answer: &RestartAnswer,
        is_from_holder: bool,
    ) {
        // A newcomer's empty disk looks like a lost one, but it has acknowledged nothing.
        let is_new = (self.store.incarnations()).is_first_run(from, is_from_holder);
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
            coming_roster: answer.coming_roster.0.clone(),
        };
        self.reports.insert(from, report);
    }

    /// The other voters that are heard.
    fn partners(&self, cx: &Context) -> impl Iterator<Item = (VoterId, &DiskReport)> {
        let others = self.contacts.members().iter().map(|member| member.id);
        let heard = others.filter(|id| !self.is_silent(cx, *id));
        heard.filter_map(|id| Some((id, self.reports.get(&id)?)))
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
    pub(super) fn world_awaits(&self, cx: &Context) -> Option<String> {
        let members = Vec::from_iter(self.store.roster()?.members().map(|member| member.id));
        let coming = self.coming_roster(cx);
        // It may have been shut out already, and then hears nobody until the newcomer is there.
        if members.len() < VOTERS && (coming.iter()).any(|it| it.shuts_out(self.store.id())) {
            return Some("its replacement; start the new voter and the one that stays".into());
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
        silent.retain(|id| *id != self.store.id() && self.is_silent(cx, *id));
        (needs_all && !silent.is_empty() && self.primary_id(cx).is_none())
            .then(|| self.describe_unanswered(cx, silent))
    }

    pub(super) fn describe_unanswered(&self, cx: &Context, voters: Vec<VoterId>) -> String {
        let advice = match voters[..] {
            [voter] if self.is_silent(cx, voter) => format!("; {}", self.advise(cx, voter)),
            _ => String::new(),
        };
        let names = Vec::from_iter(voters.iter().map(VoterId::to_string));
        format!("an answer from {}{advice}", names.join(" and "))
    }

    fn advise(&self, cx: &Context, silent: VoterId) -> String {
        let only_copy = |loser: &str| {
            format!("start it, since it may hold the only copy of what {loser} has lost")
        };
        let (end, lost_through) = (self.store.log.end(), self.store.lost_through());
        let known = self.store.incarnations();
        let is_new = known.is_first_run(self.store.id(), known.include(cx.boot));
        let is_needed_for_roster = self.is_needed_for_change(cx, silent);
        let is_out_here =
            self.phase.consensus().is_some() && self.voter_that_is_out() == Some(silent);
        let command = format!("`worldkeep go-on-without {} --accept-risk`", silent.0);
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
                format!(
                    "start it, or if no operator has let it stand in since it was put out, run {command}"
                )
            }
            Some((partner, theirs))
                if lost_through > end
                    && theirs.is_checked
                    && (is_new || lost_through <= theirs.end) =>
            {
                format!("start it, or see the status of {partner}")
            }
            _ if lost_through > end => only_copy("this voter"),
            Some((partner, theirs)) if theirs.lost_through > end.max(theirs.end) => {
                only_copy(&partner.to_string())
            }
            _ if self.needs(silent) => {
                "start it, with an empty directory if its disk is lost".into()
            }
            _ if is_needed_for_roster => {
                "start it, or if it is gone for good, remove it while the new voter runs".into()
            }
            None => "start it, or if it is gone for good, remove it".into(),
            _ => format!(
                "start it, or if neither other voter has an old copy of its disk, run {command} or remove it"
            ),
        }
    }
}
