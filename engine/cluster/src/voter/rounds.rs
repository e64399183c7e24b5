//! Answers the other machines that keep the log, and asks them the routine questions.

use super::{Phase, Voter};
use crate::context::Context;
use crate::wire::Message;

impl Voter {
    pub(super) fn serve_voters(&mut self, cx: &mut Context) {
        self.answer_queries(cx);
        let commit = (self.phase.term_led()).and_then(|_| self.store.log.position(self.durable()));
        self.copy_requests
            .retain(|to, request| !request.answer(cx, &self.store, &self.checkpoints, commit, *to));
        let is_urgent = self.awaits_roster()
            || self.membership.contacts.former().next().is_some()
            || self.clean_stop.is_some()
            || matches!(self.phase, Phase::Recovering(_))
                && self.restart.listens_for_followers(cx, &self.membership);
        let period = if is_urgent {
            cx.tuning.heartbeat
        } else {
            cx.tuning.query_period()
        };
        if self.queries.is_round_due(cx, period) {
            self.keep_links(cx);
            self.profiles.thin_out(cx);
            for voter in self.membership.contacts.former() {
                self.queries.tell(voter);
            }
            for other in self.membership.contacts.others(self.store.id()) {
                if !self.membership.hearing.has_just_heard(cx, other)
                    || !self.store.siblings().is_empty()
                {
                    self.tell_of_succession(cx, other);
                }
                cx.send(
                    other,
                    Message::Query {
                        nonce: (self.restart.reported_commit.nonce_for(&self.store, other))
                            .unwrap_or_else(|| {
                                self.membership.absences.challenge_for(&self.store, other)
                            }),
                        is_restart: false,
                        roster: self.store.roster().cloned(),
                        has_primary: self.primary_id(cx).is_some(),
                        commits: self
                            .restart
                            .reports
                            .commits_to_compare(&self.store, &self.membership.contacts),
                        is_set_aside: false,
                        profile: Some(self.profile(cx)),
                    },
                );
            }
        }
    }
}
