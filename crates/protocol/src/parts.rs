//! Joins a message that comes in parts.

use crate::{FRAME_BYTES_MAX, ServerMessage};
use worldkeep_schema::{Codec, DecodeError};

#[derive(Debug, Default)]
pub struct Parts(Vec<u8>);

impl Parts {
    /// Takes a [`ServerMessage::Part`]. The last one gives the whole message.
    pub fn add(
        &mut self,
        bytes: &[u8],
        is_last: bool,
    ) -> Result<Option<ServerMessage>, DecodeError> {
        if self.0.len() + bytes.len() > FRAME_BYTES_MAX {
            return Err(DecodeError::TooLarge);
        }
        self.0.extend_from_slice(bytes);
        let whole = is_last.then(|| ServerMessage::from_bytes(&std::mem::take(&mut self.0)));
        match whole.transpose()? {
            Some(ServerMessage::Part { .. }) => Err(DecodeError::TooDeep),
            whole => Ok(whole),
        }
    }
}
