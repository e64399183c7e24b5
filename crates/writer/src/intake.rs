//! Inputs that wait for the writer, in two lanes that each keep their order.
//!
//! All inputs come to the prompt lane. The calls of an identity that is ahead of its share move to
//! the deferred one, so that the others wait for one slice of them and not for all.

use bytes::Bytes;
use std::collections::VecDeque;
use std::time::Duration;

/// While both lanes have inputs, the deferred one gets a slice after this many.
const PROMPT_SLICES_MAX: u32 = 4;

#[derive(Default)]
pub(crate) struct Intake {
    /// The lane that this slice takes from. Between slices, that is the prompt one.
    lane: VecDeque<Waiting>,
    other_lane: VecDeque<Waiting>,
    is_deferred_slice: bool,
    prompt_slices: u32,
    /// What the current piece has deferred so far.
    deferring: Vec<u8>,
    size_bytes: usize,
}

pub(crate) struct Waiting {
    pub(crate) inputs: Bytes,
    /// The writer's load clock when they came.
    pub(crate) since: Duration,
}

impl Intake {
    pub(crate) fn is_empty(&self) -> bool {
        self.lane.is_empty() && self.other_lane.is_empty()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    #[inline]
    pub(crate) fn get(&self, position: usize) -> Option<&[u8]> {
        self.lane.get(position).map(|waiting| &waiting.inputs[..])
    }

    pub(crate) fn push_back(&mut self, waiting: Waiting) {
        self.size_bytes += waiting.inputs.len();
        self.lane.push_back(waiting);
    }

    pub(crate) fn push_front(&mut self, waiting: Waiting) {
        if !waiting.inputs.is_empty() {
            self.size_bytes += waiting.inputs.len();
            self.lane.push_front(waiting);
        }
    }

    pub(crate) fn pop(&mut self) -> Option<Waiting> {
        let waiting = self.lane.pop_front()?;
        self.size_bytes -= waiting.inputs.len();
        Some(waiting)
    }

    /// Chooses the lane.
    pub(crate) fn begin_slice(&mut self) {
        if self.other_lane.is_empty() {
            return;
        }
        self.prompt_slices += 1;
        if self.lane.is_empty() || self.prompt_slices > PROMPT_SLICES_MAX {
            self.prompt_slices = 0;
            self.change_lanes();
        }
    }

    pub(crate) fn end_slice(&mut self) {
        if self.is_deferred_slice {
            self.change_lanes();
        }
    }

    /// Takes back the part of a popped piece that the slice had no time for.
    pub(crate) fn end_piece(&mut self, rest: Waiting) {
        if !self.deferring.is_empty() {
            self.size_bytes += self.deferring.len();
            self.other_lane.push_back(Waiting {
                inputs: std::mem::take(&mut self.deferring).into(),
                since: rest.since,
            });
        }
        self.push_front(rest);
    }

    /// False for an input that has been deferred once.
    pub(crate) fn may_defer(&self) -> bool {
        !self.is_deferred_slice
    }

    pub(crate) fn defer(&mut self, input: &[u8]) {
        self.deferring.extend_from_slice(input);
    }

    /// Keeps a request that is out of turn, if the one before it may have been deferred.
    pub(crate) fn defer_behind_others(&mut self, request: &[u8]) {
        if self.may_defer() && !(self.other_lane.is_empty() && self.deferring.is_empty()) {
            self.defer(request);
        }
    }

    fn change_lanes(&mut self) {
        std::mem::swap(&mut self.lane, &mut self.other_lane);
        self.is_deferred_slice = !self.is_deferred_slice;
    }
}
