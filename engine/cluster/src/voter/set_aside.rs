//! A disk that is [kept out](super::other_history) for its history, until an operator has chosen one.
//!
//! Its voter claims no seat and answers no restart, and the other two put it out at once. It
//! only asks what their disks hold. Once neither has the other history any more, it takes part again.
//! An empty voter that hears it ask copies no log, since that would make the operator's choice.

use std::collections::BTreeMap;

use worldkeep_schema::Moment;

use super::fork::Fork;
use super::loss::DiskSummary;
use super::metadata::Ban;
use super::{Phase, Voter};
use crate::VoterId;
use crate::context::Context;
use crate::wire::{Added, Message, RestartAnswer};
use crate::wire_position::WirePosition;

#[derive(Default)]
pub(super) struct SetAside {
    /// While this disk is set aside: the answers to its last question.
    answers: BTreeMap<VoterId, RestartAnswer>,
    next_ask: Moment,
    /// Another voter whose disk is, until it says otherwise, and when it last asked.
    asker: Option<(VoterId, Moment)>,
}

impl SetAside {
    pub fn asker(&self, cx: &Context) -> Option<VoterId> {
        let (voter, asked_at) = self.asker?;
        (cx.is_recent(Some(asked_at), cx.tuning.set_aside_lasts())).then_some(voter)
    }
}

impl Voter {
    pub(super) fn is_set_aside(&self) -> bool {
        matches!(
            self.store.ban(),
            Some(Ban::OtherHistory | Ban::TwinOfOtherHistory)
        )
    }

    /// Returns whether nothing else is to be learned from this message.
    pub(super) fn screen_set_aside(
        &mut self,
        cx: &Context,
        from: VoterId,
        message: &Message,
    ) -> bool {
        match message {
            Message::Query {
                nonce,
                commits,
                is_set_aside: Added(Some(true)),
                ..
            } => {
                self.set_aside.asker = Some((from, cx.now));
                self.note_query(from, *nonce, commits);
            }
            Message::Answer(answer) if self.is_set_aside() && answer.nonce == cx.boot => {
                self.set_aside.answers.insert(from, answer.clone());
                self.heard_at.insert(from, cx.now);
                self.hear_of_commits(from, false, answer);
            }
            Message::Query { .. } => {
                self.set_aside.asker.take_if(|(voter, _)| *voter == from);
                return false;
            }
            _ => return false,
        }
        true
    }

    pub(super) fn advance_set_aside(&mut self, cx: &mut Context) {
        // The runs of this history would send the other's voters back to the restart rule.
        cx.incarnations = None;
        if cx.tick(&mut self.set_aside.next_ask, cx.tuning.heartbeat) {
            let id = self.store.id();
            (self.contacts).update(cx, self.store.roster(), |other| other != id);
            let commits = [self.store.log.end(), self.store.committed()];
            for voter in self.other_members() {
                let query = Message::Query {
                    nonce: cx.boot,
                    is_restart: false,
                    roster: None,
                    has_primary: false,
                    commits: commits.map(WirePosition).into(),
                    is_set_aside: Added(Some(true)),
                    profile: None,
                };
                cx.send(voter, query);
            }
        }
        self.answer_queries(cx);
        self.advance_command(cx);
        self.advance_clean_stop(cx);
        if self.is_chosen(cx) {
            tracing::warn!(
                "no other voter holds another history now, so this one takes part again"
            );
            self.set_aside.answers.clear();
            cx.incarnations = Some(self.store.incarnations());
            self.lift_ban(cx);
        }
    }

    fn other_members(&self) -> Vec<VoterId> {
        let members = self.contacts.members().iter().map(|member| member.id);
        members.filter(|id| *id != self.store.id()).collect()
    }

    /// Whether the other disks were emptied, or those of this history were put back.
    fn is_chosen(&self, cx: &Context) -> bool {
        let summary = |voter| {
            let answer = self.set_aside.answers.get(&voter)?;
            let is_known = !self.is_silent(cx, voter) && answer.may_hide_entries.0 == Some(false);
            is_known.then(|| DiskSummary::of(voter, answer, &self.store))
        };
        let others = self.other_members().into_iter().map(summary);
        let Some(others) = others.collect::<Option<Vec<_>>>() else {
            return false;
        };
        let own = DiskSummary::own(&self.store);
        let agrees = |it: &DiskSummary| it.outline.include(own.end) || own.has_commits_of(it);
        others.iter().all(|it| it.end.index == 0)
            || others.iter().all(agrees) && others.iter().any(|it| it.has_commits_of(&own))
    }

    /// The voter beside whose history this empty one would copy another.
    pub(super) fn rival_history(&self) -> Option<VoterId> {
        let is_empty =
            matches!(self.phase, Phase::Recovering(_)) && self.store.log.end().index == 0;
        let (voter, _) = self.set_aside.asker?;
        (is_empty
            && self.other_members().contains(&voter)
            && self.store.goes_on_without != Some(voter))
        .then_some(voter)
    }

    pub(super) fn choice_awaits(&self) -> Option<String> {
        if !self.is_set_aside() {
            return Some(Fork::BestIsForeign(self.rival_history()?).describe());
        }
        let mut answers = self.set_aside.answers.iter();
        let unread = answers.find(|(_, it)| it.may_hide_entries.0 == Some(true));
        let doubt = unread.map(|(voter, _)| {
            format!(
                "; {voter} could not read all of its files, so restart it, or move them aside too"
            )
        });
        Some(Fork::BestIsForeign(self.store.id()).describe() + &doubt.unwrap_or_default())
    }
}
