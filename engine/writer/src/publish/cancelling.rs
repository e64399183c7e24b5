//! A publisher cancels by leaving. That counts as soon as it has reached the writer, however many
//! inputs are ahead of it, and up to the moment of the commit.

use super::Publishing;
use crate::executor::Executor;
use crate::unread_inputs::UnreadInputs;
use worldkeep_schema::{Codec, Reader};
use worldkeep_state::Input;

impl Publishing {
    /// Takes inputs that have not been read, or never will be.
    pub(crate) fn look_for_cancellation(&mut self, inputs: &[u8]) {
        let mut reader = Reader::new(inputs);
        while let Ok(input) = Input::decode(&mut reader) {
            self.is_cancelled |= matches!(input, Input::Detach { stream, epoch, .. }
                if (stream, epoch) == (self.ticket.request.stream, self.ticket.epoch));
        }
    }

    pub(super) fn is_still_wanted(
        &mut self,
        executor: &Executor,
        unread_inputs: &UnreadInputs,
    ) -> bool {
        (unread_inputs.batches()).for_each(|inputs| self.look_for_cancellation(inputs));
        !self.is_cancelled && executor.sender_in_turn(self.ticket).is_some()
    }
}
