//! Keeps out a disk from a history that the other two voters have left.
//!
//! After all disks have gone back to a snapshot, a copy from before that may end in a later term
//! than the others have reached. Raft would take it for the best log. But that term's primary would
//! have needed the vote of one of them, so two running voters that know nothing of it prove it foreign.
//! Without a primary they may only lag, and then the proof is an entry that both hold and it lacks.

use std::collections::BTreeMap;

use worldkeep_log::Position;

use super::Voter;
use super::loss::Holding;
use super::store::Ban;
use crate::context::Context;
use crate::incarnation::Stamp;
use crate::log::Log;
use crate::wire::Message;
use crate::{VOTERS, VoterId};

/// The term in this voter's log that each other voter has said it never reached.
pub(super) type Denials = BTreeMap<VoterId, u64>;

/// A log that ends in a term which the other two voters have not reached.
pub(super) struct Outlier {
    pub voter: VoterId,
    /// Both of them held this within its own term, so every later primary of their history had it.
    shared: Position,
}

impl Outlier {
    pub fn find(holdings: &[Holding]) -> Option<Outlier> {
        let mut holdings = <[Holding; VOTERS]>::try_from(holdings).ok()?;
        holdings.sort_by_key(|holding| holding.end);
        let [shortest, middle, best] = holdings;
        let shared = shortest.end;
        // A voter that makes up for a loss has copied its entries, and its votes are forgotten.
        let vouches =
            |it: Holding| it.term == shared.term && it.lost_through == Position::default();
        (vouches(shortest) && vouches(middle) && best.end.term > shared.term).then_some(Outlier {
            voter: best.voter,
            shared,
        })
    }

    /// Only its own voter can tell, and not if it has pruned that far in a later term.
    pub fn is_foreign(&self, log: &Log) -> bool {
        let base = log.base();
        let may_be_pruned = base.index > self.shared.index && base.term >= self.shared.term;
        !log.holds(self.shared) && !may_be_pruned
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
