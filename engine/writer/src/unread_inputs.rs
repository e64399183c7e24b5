//! Inputs that the writer has not read yet, in the order in which they came.

use bytes::Bytes;
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct UnreadInputs {
    pieces: VecDeque<Waiting>,
    size_bytes: usize,
    arrived_bytes: u64,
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

    pub(crate) fn push_front(&mut self, waiting: Waiting) {
        if !waiting.inputs.is_empty() {
            self.size_bytes += waiting.inputs.len();
            self.pieces.push_front(waiting);
        }
    }

    pub(crate) fn pop(&mut self) -> Option<Waiting> {
        let waiting = self.pieces.pop_front()?;
        self.size_bytes -= waiting.inputs.len();
        Some(waiting)
    }
}
