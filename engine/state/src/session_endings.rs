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
}

impl Transaction<'_> {
    /// Those that keep the player online, but for [`Transaction::session`].
    pub fn other_sessions(&self, player: Identity) -> Vec<StreamId> {
        let sessions = (self.world.streams_of(player, StreamId(0))).map(|stream| stream.session());
        let others = sessions.filter(|it| it.keeps_online() && Some(it.stream) != self.session);
        others.map(|session| session.stream).collect()
    }

    pub fn end_sessions(&mut self, player: Identity, reason: &str) -> Result<(), TransactionError> {
        self.end(player, None, reason)
    }

    pub fn end_session(&mut self, session: StreamId, reason: &str) -> Result<(), TransactionError> {
        match self.world.stream(session) {
            Some(stream) => self.end(stream.owner(), Some(session), reason),
            None => Ok(()),
        }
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

    pub fn take_endings(&mut self) -> Vec<SessionEnding> {
        std::mem::take(&mut self.pending.committed_endings)
    }
}
