//! A long frame travels in parts, so that other clients' frames can go between them, and so that
//! a browser sees it arrive.

use crate::FRAME_BYTES_MAX;
use std::borrow::Cow;
use worldkeep_schema::DecodeError;

/// Neither starts a frame, since they are varints that are not in their shortest form.
const MORE: [u8; 2] = [0x81, 0];
const LAST: [u8; 2] = [0x82, 0];

/// The parts of a frame so far.
#[derive(Debug, Default)]
pub struct Parts(Vec<u8>);

impl Parts {
    /// The bytes that a part starts with.
    pub fn prefix(is_last: bool) -> [u8; 2] {
        if is_last { LAST } else { MORE }
    }

    /// Takes any message from a node, and returns the frame that it is or completes. The only frame
    /// that can come between parts ends the connection, so one leaves `self` untouched.
    #[inline]
    pub fn join<'m>(&mut self, message: &'m [u8]) -> Result<Option<Cow<'m, [u8]>>, DecodeError> {
        let Some((&prefix @ (MORE | LAST), bytes)) = message.split_first_chunk() else {
            return Ok(Some(message.into()));
        };
        if self.0.len() + bytes.len() > FRAME_BYTES_MAX {
            return Err(DecodeError::TooLarge);
        }
        self.0.extend_from_slice(bytes);
        Ok((prefix == LAST).then(|| std::mem::take(&mut self.0).into()))
    }
}
