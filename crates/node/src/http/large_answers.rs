//! Bounds the memory of large answers, from their rows until the socket has taken their text.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use worldkeep_protocol::CloseReason;

const LARGE_ANSWERS_BYTES_MAX: usize = 256 << 20;
/// A text this short needs no room, since a connection has one answer at a time.
const SMALL_BYTES_MAX: usize = 32 << 10;

#[derive(Clone)]
pub(super) struct LargeAnswers(Arc<Semaphore>);

impl Default for LargeAnswers {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(LARGE_ANSWERS_BYTES_MAX)))
    }
}

impl LargeAnswers {
    pub fn reserve(&self, bytes: usize) -> Result<OwnedSemaphorePermit, CloseReason> {
        let full = |_| CloseReason::OverLimit("too many large answers are under way".into());
        Arc::clone(&self.0)
            .try_acquire_many_owned(bytes as u32)
            .map_err(full)
    }

    pub fn text(&self) -> Text {
        Text {
            bytes: Vec::new(),
            room: None,
            answers: self.clone(),
        }
    }
}

/// An answer that has room for its buffer before the buffer grows.
pub(super) struct Text {
    bytes: Vec<u8>,
    room: Option<OwnedSemaphorePermit>,
    answers: LargeAnswers,
}

impl Text {
    pub fn push(&mut self, part: &str) -> Result<(), CloseReason> {
        let needed = self.bytes.len() + part.len();
        if needed > self.bytes.capacity() {
            let capacity = needed + needed / 2;
            let room = (capacity > SMALL_BYTES_MAX).then(|| self.answers.reserve(capacity));
            // The old room lasts until its bytes have been moved.
            let _old_room = std::mem::replace(&mut self.room, room.transpose()?);
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend_from_slice(part.as_bytes());
        Ok(())
    }

    /// The room is given back when the last of these bytes is dropped.
    pub fn into_bytes(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for Text {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
