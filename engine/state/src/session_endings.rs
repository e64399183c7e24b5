//! Game logic's orders to end a player's sessions. They change nothing by themselves: once their
//! transaction has committed, the writer carries them out in records of their own.

use crate::{Transaction, TransactionError, World};
use worldkeep_schema::{Identity, StreamId};

/// Each may run a disconnect hook before any other call has its turn.
pub const ENDINGS_MAX: usize = 256;
/// A longer reason is cut, since it is logged for each session.
const REASON_BYTES_MAX: usize = 256;

#[derive(Debug)]
pub struct SessionEnding {
    pub player: Identity,
    /// `None` for all of them.
    pub only: Option<StreamId>,
    pub reason: String,
    /// Whether the session is one that the same client has opened, whose login gave this order.
    pub is_of_same_client: bool,
}

impl Transaction<'_> {
    /// The IDs of those that keep the player online, oldest first, but for [`Transaction::session`].
    pub fn other_sessions(&self, player: Identity) -> Vec<u64> {
        let sessions = (self.world.streams_of(player, StreamId(0))).map(|stream| stream.session());
        let others = sessions.filter(|it| it.keeps_online() && Some(it.stream) != self.session);
        let mut ids = Vec::from_iter(others.map(|it| self.world.session_id(it.stream)));
        ids.sort_unstable();
        ids
    }

    pub fn end_sessions(&mut self, player: Identity, reason: &str) -> Result<(), TransactionError> {
        self.end(player, None, reason)
    }

    pub fn end_session(&mut self, id: u64, reason: &str) -> Result<(), TransactionError> {
        let only = self.world.stream_of_session(id);
        match only.and_then(|it| self.world.stream(it)) {
            Some(stream) => self.end(stream.owner(), only, reason),
            None => Ok(()),
        }
    }

    /// The reason, if this transaction ends one of the player's other sessions by its ID, and a client
    /// of that one signed in after this time.
    pub fn ending_of_later_sign_in(&self, player: Identity, signed_in_at: u64) -> Option<String> {
        let is_later = |stream| {
            Some(stream) != self.session
                && (self.world.stream(stream))
                    .is_some_and(|it| it.owner() == player && it.session().keeps_online())
                && self.world.session_details(stream).signed_in_at > signed_in_at
        };
        let mut endings = self.world.pending.endings.iter();
        Some(
            endings
                .find(|it| it.only.is_some_and(is_later))?
                .reason
                .clone(),
        )
    }

    fn end(
        &mut self,
        player: Identity,
        only: Option<StreamId>,
        reason: &str,
    ) -> Result<(), TransactionError> {
        let pending = &mut self.world.pending;
        // Only a publish has no limit. Its record ends a batch, so nothing can follow it there.
        if pending.size_bytes_max == usize::MAX {
            return Err(TransactionError::EndingInPublish);
        }
        if pending.endings.len() == ENDINGS_MAX {
            return Err(TransactionError::TooManyEndings);
        }
        let reason = reason[..reason.floor_char_boundary(REASON_BYTES_MAX)].into();
        pending.endings.push(SessionEnding {
            player,
            only,
            reason,
            is_of_same_client: false,
        });
        Ok(())
    }
}

impl World {
    /// Whether a committed transaction has left orders that have not been taken.
    #[inline]
    pub fn has_endings(&self) -> bool {
        !self.pending.committed_endings.is_empty()
    }

    /// Marks the orders for this stream as [`SessionEnding::is_of_same_client`].
    pub fn note_same_client(&mut self, stream: StreamId) {
        for ending in &mut self.pending.committed_endings {
            ending.is_of_same_client |= ending.only == Some(stream);
        }
    }

    pub fn take_endings(&mut self) -> Vec<SessionEnding> {
        std::mem::take(&mut self.pending.committed_endings)
    }
}
