//! Tells a stream that the world has not issued, as one of an erased history, from one that this node
//! has yet to hear of.
//!
//! Whoever names a stream was given it before. So if it is still missing after a commit that the node
//! asked for later, it is not of this history.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use worldkeep_schema::{Identity, Moment, StreamId};

/// One that is forgotten is found out again.
const DOUBTS_MAX: usize = 4096;
/// A barrier may be lost. Until then no other is sent, so look-ups cannot flood the log.
const BARRIER_PATIENCE: Duration = Duration::from_secs(1);

/// With its asker, so that a guess at a future stream misleads nobody else.
type Doubt = (Identity, StreamId);

#[derive(Default)]
pub(super) struct UnissuedStreams {
    /// The node's last serial when each was first named.
    named_after: BTreeMap<Doubt, u64>,
    in_order: VecDeque<Doubt>,
    /// The highest serial whose refusal has committed.
    passed: u64,
    last_barrier: (u64, Moment),
}

impl UnissuedStreams {
    /// For a stream that is above all that the node knows.
    pub fn is_proved(&mut self, doubt: Doubt, last_serial: u64) -> bool {
        let named_after = *self.named_after.entry(doubt).or_insert_with(|| {
            self.in_order.push_back(doubt);
            last_serial
        });
        if self.in_order.len() > DOUBTS_MAX
            && let Some(oldest) = self.in_order.pop_front()
        {
            self.named_after.remove(&oldest);
        }
        named_after < self.passed
    }

    /// Returns whether a barrier with this serial is to be sent.
    pub fn begin_barrier(&mut self, now: Moment, serial: u64) -> bool {
        let (last, sent_at) = self.last_barrier;
        let is_due = last <= self.passed || now.since(sent_at) >= BARRIER_PATIENCE;
        if is_due {
            self.last_barrier = (serial, now);
        }
        is_due
    }

    pub fn note_refusal(&mut self, serial: u64) {
        self.passed = self.passed.max(serial);
    }
}
