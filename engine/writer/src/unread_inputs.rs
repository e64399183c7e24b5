//! Inputs that the writer has not read yet, in the order in which they came.

use bytes::Bytes;
use std::collections::VecDeque;
use std::time::Duration;
use worldkeep_schema::{Codec, DecodeError, Reader};
use worldkeep_state::{CallInput, Input};

#[derive(Default)]
pub(crate) struct UnreadInputs {
    pieces: VecDeque<Waiting>,
    size_bytes: usize,
    arrived_bytes: u64,
    reorderings: u64,
}

pub(crate) struct Waiting {
    pub(crate) inputs: Bytes,
    /// The writer's load clock when they came.
    pub(crate) since: Duration,
}

impl UnreadInputs {
    pub(crate) fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The size of all that has ever come.
    pub(crate) fn arrived_bytes(&self) -> u64 {
        self.arrived_bytes
    }

    /// Whether the first so many bytes that came have been read.
    pub(crate) fn has_read(&self, bytes: u64) -> bool {
        bytes + self.size_bytes as u64 <= self.arrived_bytes
    }

    #[inline]
    pub(crate) fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.pieces.iter().map(|waiting| &waiting.inputs[..])
    }

    /// The load clock when the oldest came.
    pub(crate) fn since(&self) -> Option<Duration> {
        self.pieces.front().map(|waiting| waiting.since)
    }

    pub(crate) fn push_back(&mut self, waiting: Waiting) {
        self.size_bytes += waiting.inputs.len();
        self.arrived_bytes += waiting.inputs.len() as u64;
        self.pieces.push_back(waiting);
    }

    /// It stays the same for as long as inputs are only added at the back and read in order.
    #[inline]
    pub(crate) fn reorderings(&self) -> u64 {
        self.reorderings
    }

    pub(crate) fn push_front(&mut self, waiting: Waiting) {
        self.reorderings += 1;
        self.put_back_rest(waiting);
    }

    pub(crate) fn pop(&mut self) -> Option<Waiting> {
        self.reorderings += 1;
        self.pop_to_read()
    }

    /// Takes what has not been read of [`UnreadInputs::pop_to_read`]'s piece.
    #[inline]
    pub(crate) fn put_back_rest(&mut self, waiting: Waiting) {
        if !waiting.inputs.is_empty() {
            self.size_bytes += waiting.inputs.len();
            self.pieces.push_front(waiting);
        }
    }

    #[inline]
    pub(crate) fn pop_to_read(&mut self) -> Option<Waiting> {
        let waiting = self.pieces.pop_front()?;
        self.size_bytes -= waiting.inputs.len();
        Some(waiting)
    }
}

/// An input that has been read. A call borrows its arguments.
pub(crate) enum ReadInput<'a> {
    Call(CallInput<'a>),
    Other(Input),
}

impl<'a> ReadInput<'a> {
    pub(crate) fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let start = reader.clone();
        if let Some(call) = CallInput::read(reader)? {
            return Ok(ReadInput::Call(call));
        }
        *reader = start;
        Input::decode(reader).map(ReadInput::Other)
    }
}
