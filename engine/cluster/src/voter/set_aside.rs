//! A disk that is [kept out](super::other_history) for its history, until an operator has chosen one.
//!
//! Its voter claims no seat and answers no restart, and the other two put it out at once. It
//! only asks what their disks hold. Once neither has the other history any more, it takes part again.
//! An empty voter that hears it ask copies no log, since that would make the operator's choice.

use std::collections::BTreeMap;

use worldkeep_schema::Moment;

use super::fork::Fork;
use super::loss::DiskSummary;
use super::membership::Membership;
use super::store::VoterStore;
use super::wait::Wait;
use crate::VoterId;
use crate::context::Context;
use crate::wire::{Message, RestartAnswer};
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

    pub fn hear_query(&mut self, cx: &Context, from: VoterId, is_set_aside: bool) {
        match is_set_aside {
            true => self.asker = Some((from, cx.now)),
            false => drop(self.asker.take_if(|(voter, _)| *voter == from)),
        }
    }

    pub fn hear_answer(&mut self, from: VoterId, answer: &RestartAnswer) {
        self.answers.insert(from, answer.clone());
    }

    pub fn forget_answers(&mut self) {
        self.answers.clear();
    }

    pub fn ask(&mut self, cx: &mut Context, store: &VoterStore, membership: &mut Membership) {
        if cx.tick(&mut self.next_ask, cx.tuning.heartbeat) {
            let id = store.id();
            membership
                .contacts
                .update(cx, store.roster(), |other| other != id);
            let commits = [store.log.end(), store.committed()];
            for voter in membership.other_voters(store) {
                let query = Message::Query {
                    nonce: cx.boot,
                    is_restart: false,
                    roster: None,
                    has_primary: false,
                    commits: commits.map(WirePosition).into(),
                    is_set_aside: true,
                    profile: None,
                };
                cx.send(voter, query);
            }
        }
    }

    /// Whether the other disks were emptied, or those of this history were put back.
    pub fn is_chosen(&self, cx: &Context, store: &VoterStore, membership: &Membership) -> bool {
        let summary = |voter| {
            let answer = self.answers.get(&voter)?;
            let is_known = !membership.hearing.is_silent(cx, voter) && !answer.may_hide_entries;
            is_known.then(|| DiskSummary::of(voter, answer, store))
        };
        let others = membership.other_voters(store).into_iter().map(summary);
        let Some(others) = others.collect::<Option<Vec<_>>>() else {
            return false;
        };
        let own = DiskSummary::own(store);
        let agrees = |it: &DiskSummary| it.outline.include(own.end) || own.has_commits_of(it);
        others.iter().all(|it| it.end.index == 0)
            || others.iter().all(agrees) && others.iter().any(|it| it.has_commits_of(&own))
    }

    /// The voter beside whose history this one would copy another, since its own disk is empty.
    pub fn rival(&self, store: &VoterStore, membership: &Membership) -> Option<VoterId> {
        let (voter, _) = self.asker?;
        (store.log.end().index == 0
            && membership.other_voters(store).contains(&voter)
            && store.goes_on_without != Some(voter))
        .then_some(voter)
    }

    /// While this disk is set aside.
    pub fn wait(&self, store: &VoterStore) -> Wait<'static> {
        let mut answers = self.answers.iter();
        let unread = answers.find(|(_, it)| it.may_hide_entries);
        Wait::Fork {
            fork: Fork::BestIsForeign(store.id()),
            unread: unread.map(|(voter, _)| *voter),
        }
    }
}
