//! A commit that this voter has heard of, and does not hold.
//!
//! Nearly always it only lags. But the two disks with that commit may both be lost, or be those of
//! processes without a seat, and the restart rule sees only the disks in the seats. So the voter
//! tells the others of the commit, and helps to elect no log that lacks it. Once all of them have
//! answered that they lack it too, it records a [loss](super::loss), which waits for an operator.
//!
//! Word counts from any process, even a stray one. It can only hold up an election, and only until
//! a voter shows a commit of another history.

use std::collections::BTreeSet;

use bytes::Bytes;
use worldkeep_log::Position;
use worldkeep_schema::{Codec, DecodeError};

use super::landmarks::{Landmarks, are_at_odds};
use super::store::Store;
use super::{Phase, Voter};
use crate::VoterId;
use crate::context::Context;
use crate::wire::{Answer, Raft};

#[derive(Default)]
pub(super) struct Hearsay {
    /// They end at the commit, and tell its history from others.
    commits: Landmarks,
    /// The voters that have answered since, with a log that ends before it.
    lacking: BTreeSet<VoterId>,
    /// Whoever holds this one will go on telling of it.
    given_up: Position,
}

impl Hearsay {
    fn missing(&self, store: &Store) -> Option<Position> {
        Some(self.commits.last()).filter(|commit| *commit > store.log.end())
    }

    /// Returns whether that was news.
    fn hear(&mut self, store: &Store, commits: Landmarks) -> bool {
        let commit = commits.last();
        let is_news = commit > self.commits.last().max(store.log.end())
            && (commit.term != self.given_up.term || commit > self.given_up)
            && !commits.positions().any(|it| store.is_contradicted_by(it));
        if is_news {
            self.commits = commits;
            self.lacking.clear();
        }
        is_news
    }

    pub fn give_up(&mut self) {
        if self.commits != Landmarks::default() {
            self.given_up = std::mem::take(&mut self.commits).last();
        }
    }

    fn give_up_if_at_odds(&mut self, commit: Position) {
        if self.commits.positions().any(|it| are_at_odds(it, commit)) {
            self.give_up();
        }
    }

    /// Learns from a heartbeat. Returns whether the message would help to elect a log without the commit.
    pub fn screen(&mut self, store: &Store, message: &Raft) -> bool {
        match *message {
            Raft::Heartbeat { commit, .. } if commit.0 > store.log.end() => {
                self.hear(store, Landmarks::default().ending_at(commit.0));
                false
            }
            Raft::Solicit { end, .. } => self.missing(store).is_some_and(|it| end.0 < it),
            Raft::Vote { granted, .. } => granted && self.missing(store).is_some(),
            _ => false,
        }
    }

    /// The payload of this voter's answers.
    pub fn to_tell(&self, store: &Store) -> Option<Bytes> {
        self.missing(store).map(|_| self.commits.to_bytes().into())
    }
}

impl Voter {
    pub(super) fn hear_of_commits(
        &mut self,
        cx: &Context,
        from: VoterId,
        is_from_holder: bool,
        answer: &Answer,
        payload: &[u8],
    ) -> Result<(), DecodeError> {
        let (hearsay, committed) = (&mut self.hearsay, answer.committed.0);
        let mut is_urgent =
            hearsay.hear(&self.store, answer.outline.ending_at(committed)) && !is_from_holder;
        if !payload.is_empty() {
            is_urgent |= hearsay.hear(&self.store, Landmarks::from_bytes(payload)?);
        }
        if is_from_holder {
            hearsay.give_up_if_at_odds(committed);
            if answer.end.0 < hearsay.commits.last() {
                hearsay.lacking.insert(from);
            } else {
                hearsay.lacking.remove(&from);
            }
        }
        // The other two may be about to elect a primary, so they are answered before they ask.
        if is_urgent && hearsay.missing(&self.store).is_some() {
            for voter in self.other_voters() {
                self.queries.entry(voter).or_default();
            }
            self.next_query = cx.now;
        }
        Ok(())
    }

    fn other_voters(&self) -> Vec<VoterId> {
        let members = self.contacts.members().iter().map(|member| member.id);
        members.filter(|id| *id != self.store.id()).collect()
    }

    pub(super) fn look_for_missing_commit(&mut self, cx: &mut Context) {
        self.hearsay.give_up_if_at_odds(self.store.committed());
        // An operator says which history stays, by moving a disk aside.
        if matches!(&self.phase, Phase::Recovering(recovery) if recovery.has_found_fork()) {
            self.hearsay.give_up();
        }
        let lost = self.hearsay.missing(&self.store).filter(|_| {
            let lacks =
                |id| self.hearsay.lacking.contains(&id) || self.voter_that_is_out() == Some(id);
            self.primary_id(cx).is_none() && self.other_voters().into_iter().all(lacks)
        });
        self.store.is_loss_certain = lost.is_some();
        if let Some(commit) = lost.filter(|commit| *commit > self.store.lost_through()) {
            tracing::error!(
                index = commit.index,
                "an entry was committed that no voter in a seat holds"
            );
            self.store.set_lost_through(cx, commit);
            self.recover_again(cx);
        }
    }
}
