//! A publisher cancels by leaving. That counts as soon as it has reached the writer, however many
//! inputs are ahead of it, and up to the moment of the commit.

use super::Publishing;
use crate::Writer;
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
}

impl Writer {
    pub(super) fn is_still_wanted(&self, publishing: &mut Publishing) -> bool {
        for inputs in self.lead.unread_inputs.batches() {
            publishing.look_for_cancellation(inputs);
        }
        !publishing.is_cancelled && self.sender_in_turn(publishing.ticket).is_some()
    }
}
