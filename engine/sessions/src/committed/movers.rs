//! Accepts a client from another node only once this one has come as far as its cache. So a node
//! that is slow or behind gets none: they play on where they are.

use super::{Committed, not_serving};
use crate::messages::News;
use worldkeep_protocol::CloseReason;

impl Committed {
    pub(super) fn answer_movers(&mut self) {
        let loaded = self.loaded.as_ref().filter(|_| self.serving);
        self.movers.retain(|&viewer, &mut (world, offset)| {
            let answer = match loaded {
                None => News::Close(not_serving()),
                Some(loaded) if loaded.id != world => News::Close(CloseReason::OtherWorld),
                Some(loaded) if loaded.world.offset() < offset => return true,
                Some(_) => News::MoveAccepted,
            };
            self.releases.open.tell(viewer, answer);
            false
        });
    }
}
