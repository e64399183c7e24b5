//! Keeps out a disk from a history that the other two voters have left.
//!
//! After all disks have gone back to a snapshot, a copy from before that may end in a later term
//! than the others have reached. Raft would take it for the best log. But that term's primary would
//! have needed the vote of one of them, so two running voters that know nothing of it prove it foreign.
//! Without a primary they may only lag, and then the proof is that it lacks a commit of each.

use std::collections::BTreeMap;

use worldkeep_log::Position;

use super::Voter;
use super::loss::Holding;
use super::store::{Ban, Store};
use crate::context::Context;
use crate::incarnation::Stamp;
use crate::wire::Message;
use crate::{VOTERS, VoterId};

/// The term in this voter's log that each other voter has said it never reached.
pub(super) type Denials = BTreeMap<VoterId, u64>;

/// A log that ends in a term which the other two voters have not reached.
pub(super) struct Outlier {
    pub voter: VoterId,
    /// An entry that each of them knows to be committed, so every later primary of its history had it.
    committed: [Position; 2],
}

impl Outlier {
    pub fn find(holdings: &[Holding]) -> Option<Outlier> {
        let mut holdings = <[Holding; VOTERS]>::try_from(holdings).ok()?;
        holdings.sort_by_key(|holding| holding.end);
        let [shortest, middle, best] = holdings;
        // A voter that makes up for a loss has forgotten its votes.
        let vouches =
            |it: Holding| it.term < best.end.term && it.lost_through == Position::default();
        // An entry that both held within its own term is committed, even if neither knows it.
        let is_shared = [shortest, middle].map(|it| it.term) == [shortest.end.term; 2];
        (vouches(shortest) && vouches(middle)).then_some(Outlier {
            voter: best.voter,
            committed: match is_shared {
                true => [shortest.end; 2],
                false => [shortest.landmark, middle.landmark],
            },
        })
    }

    /// Only its own voter can tell. One witness is too few, since that may be the foreign one.
    pub fn is_foreign(&self, store: &Store) -> bool {
        (self.committed.iter()).all(|entry| store.landmarks().rule_out(&store.log, *entry))
    }
}

impl Voter {
    /// The term that this voter's log ends in, until the restart rule has checked it.
    pub(super) fn unchecked_term(&self) -> u64 {
        match self.phase.consensus() {
            Some(_) => 0,
            None => self.store.log.end().term,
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
            self.denials.insert(from, term);
            let own = self.unchecked_term();
            let members = self.contacts.members().iter();
            let deniers = members.filter(|member| self.denials.get(&member.id) == Some(&own));
            if deniers.count() == VOTERS - 1 {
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
