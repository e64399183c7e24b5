//! Lets a standby see for itself that an entry is durable, two hops before the primary could say.
//!
//! An entry of the current term that is synced here and on the primary is committed. But word of
//! the primary's sync may arrive after that primary has lost its disk, restarted, and been told
//! by this voter that the log ends earlier: then this copy is the only one. So the word must echo
//! a challenge, which is drawn anew whenever that seat asks the restart rule's question.

use worldkeep_log::Position;

use super::store::VoterStore;
use crate::VOTERS;
use crate::context::Context;
use crate::roster::Seat;

pub(super) struct EarlyCommit {
    challenges: [u64; VOTERS],
    /// A term, and the index up to which its primary has synced.
    primary_synced: Position,
}

impl EarlyCommit {
    pub fn new(cx: &mut Context) -> Self {
        Self {
            challenges: std::array::from_fn(|_| cx.rng.u64(..)),
            primary_synced: Position::default(),
        }
    }

    pub fn challenge(&self, seat: Seat) -> u64 {
        self.challenges[seat.0]
    }

    /// Forgets all that this seat's voter has said so far, though it may yet be heard to say it.
    pub fn renew_challenge(&mut self, cx: &mut Context, seat: Seat) {
        self.challenges[seat.0] = cx.rng.u64(..);
        self.primary_synced = Position::default();
    }

    pub fn primary_synced(&mut self, primary: Seat, challenge: u64, synced: Position) {
        if challenge == self.challenge(primary) {
            self.primary_synced = self.primary_synced.max(synced);
        }
    }

    /// The last entry that is synced on both. One of an earlier term could still be replaced, and
    /// once this voter is in a later term it may have voted for a log without it.
    pub fn durable(&self, store: &VoterStore) -> Option<Position> {
        let Position { term, index } = self.primary_synced;
        let on_both = store.log.position(index.min(store.synced_index()))?;
        (term == store.term() && on_both.term == term).then_some(on_both)
    }
}
