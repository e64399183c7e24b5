//! A machine that must not take part, but that the others may need.
//!
//! It is halted while it has no room for the world, or while a [sibling](super::siblings) waits for
//! an operator. Its disk may hold the only other copy of a commit, so the restart rule cannot skip
//! it. It therefore does all that a voter does before that rule: it claims its seat, answers for its
//! disk and serves its files. It never follows the rule itself, so it neither votes nor acknowledges.

use super::Voter;
use crate::context::Context;

impl Voter {
    pub(super) fn is_halted(&self) -> bool {
        self.no_room.is_some() || self.store.siblings().rival().is_some()
    }

    /// Lasts until the process ends.
    pub fn give_up_world(&mut self, cx: &mut Context, reason: String) {
        self.no_room = Some(reason);
        self.recover_again(cx);
        self.checkpoints.abandon(cx);
        self.gate.forget_state(cx);
    }
}
