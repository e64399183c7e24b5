//! Inputs that the writer has not read yet, in the order in which they came.

use crate::inputs::{Call, Inputs};
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Default)]
pub(crate) struct UnreadInputs {
    batches: VecDeque<Waiting>,
    size_bytes: usize,
    arrived_bytes: u64,
}

pub(crate) struct Waiting {
    pub(crate) inputs: Inputs,
    /// The writer's load clock when they came.
    pub(crate) since: Duration,
}

impl UnreadInputs {
    pub(crate) fn is_empty(&self) -> bool {
        self.batches.is_empty()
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

    pub(crate) fn batches(&self) -> impl Iterator<Item = &[u8]> {
        self.batches.iter().map(|waiting| waiting.inputs.bytes())
    }

    /// The decoded calls of the first few batches.
    #[inline]
    pub(crate) fn calls(&self, batches: usize) -> impl Iterator<Item = Call<'_>> {
        (self.batches.iter().take(batches)).flat_map(|waiting| waiting.inputs.calls())
    }

    /// The load clock when the oldest came.
    pub(crate) fn since(&self) -> Option<Duration> {
        self.batches.front().map(|waiting| waiting.since)
    }

    pub(crate) fn push_back(&mut self, waiting: Waiting) {
        self.size_bytes += waiting.inputs.bytes().len();
        self.arrived_bytes += waiting.inputs.bytes().len() as u64;
        self.batches.push_back(waiting);
    }

    #[inline]
    pub(crate) fn push_front(&mut self, waiting: Waiting) {
        if !waiting.inputs.bytes().is_empty() {
            self.size_bytes += waiting.inputs.bytes().len();
            self.batches.push_front(waiting);
        }
    }

    #[inline]
    pub(crate) fn pop(&mut self) -> Option<Waiting> {
        let waiting = self.batches.pop_front()?;
        self.size_bytes -= waiting.inputs.bytes().len();
        Some(waiting)
    }
}
