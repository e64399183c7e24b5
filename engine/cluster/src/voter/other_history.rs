//! Keeps out a disk from a history that the other two voters have left.
//!
//! After all disks have gone back to a snapshot, a copy from before that may end in a later term
//! than the others have reached. Raft would take it for the best log. But that term's primary would
//! have needed the vote of one of them, so two running voters that know nothing of it prove it foreign.
//! Without a primary they may only lag, and the restart rule looks for a [fork](super::fork).

use std::collections::BTreeMap;

use worldkeep_log::Entry;

use super::metadata::Ban;
use super::store::VoterStore;
use super::{Phase, Voter};
use crate::context::Context;
use crate::incarnation::Stamp;
use crate::wire::{Message, Raft};
use crate::{Member, VOTERS, VoterId};

/// The term in this voter's log that each other voter has said it never reached.
#[derive(Default)]
pub(super) struct Denials(BTreeMap<VoterId, u64>);

impl Denials {
    /// Returns whether both other voters have now denied the term that this log ends in.
    fn hear(&mut self, from: VoterId, term: u64, own: u64, voters: &[Member]) -> bool {
        self.0.insert(from, term);
        let deniers = voters.iter().filter(|it| self.0.get(&it.id) == Some(&own));
        deniers.count() == VOTERS - 1
    }
}

/// Whether the primary that sent this lacks a commit of this voter's. That takes more lost disks than
/// the promises allow for.
pub(super) fn would_erase_commits(
    store: &VoterStore,
    term: u64,
    message: &Raft,
    entries: &[Entry],
) -> bool {
    let contradicts = |theirs| store.is_contradicted_by(theirs);
    match message {
        // A deposed primary may send entries that never committed. A checkpoint has none.
        Raft::Append { after, .. } if term >= store.term() => {
            contradicts(after.0) || entries.iter().any(|entry| contradicts(entry.position))
        }
        Raft::Behind {
            base,
            remembered_commits,
            ..
        } => contradicts(base.0) || remembered_commits.positions().any(contradicts),
        _ => false,
    }
}

impl Voter {
    /// Goes back to the restart rule, which finds the fork and waits for an operator.
    pub(super) fn leave_other_history(&mut self, cx: &mut Context, primary: VoterId) {
        tracing::error!("the primary, {primary}, is not shown to have this voter's commits");
        self.store.record_committed(cx);
        self.recover_again(cx);
    }

    /// The term that this voter's log ends in, until the restart rule has checked it.
    pub(super) fn unchecked_term(&self) -> u64 {
        match self.phase {
            Phase::Running(_) | Phase::Spare(_) => 0,
            Phase::Recovering(_) => self.store.log.end().term,
        }
    }

    /// Returns whether nothing else is to be learned from this message.
    pub(super) fn screen_history(
        &mut self,
        cx: &mut Context,
        from: VoterId,
        stamp: Option<Stamp>,
        message: &Message,
    ) -> bool {
        if let Message::UnknownTerm(term) = *message {
            let (own, voters) = (self.unchecked_term(), self.membership.contacts.members());
            if self.restart.denials.hear(from, term, own, voters) {
                self.ban(cx, Ban::OtherHistory);
            }
            return true;
        }
        // A voter that only lags loses its primary soon, and then listens again.
        let term = stamp.map_or(0, |stamp| stamp.unchecked_term);
        let is_unknown = term > self.store.term() && self.primary_id(cx).is_some();
        if is_unknown {
            cx.send(from, Message::UnknownTerm(term));
        }
        is_unknown
    }
}
