//! Finished calls whose outcomes the program has yet to take.
//!
//! Saves keep them, and they are not acknowledged. There are none unless the program acknowledges by hand.

use super::call::PendingCall;
use crate::queued_outcome::QueuedOutcome;
use crate::{Finished, Ticket};
use std::collections::VecDeque;
use worldkeep_schema::StreamId;

#[derive(Default)]
pub(crate) struct Unseen {
    /// In order.
    calls: VecDeque<PendingCall>,
    /// The last to leave, which its handler may yet put back.
    handed_over: Option<Box<PendingCall>>,
    /// Whether the calls that are reported now stay here.
    withholds: bool,
    /// Whether the outcomes that only a listener has heard count as unseen.
    awaits_poll: bool,
}

impl Unseen {
    pub(super) fn push(&mut self, call: PendingCall) {
        self.calls.push_back(call);
    }

    pub(super) fn numbers(&self) -> impl Iterator<Item = u64> {
        self.calls.iter().flat_map(|call| call.sequence)
    }

    pub(super) fn untaken(&self) -> impl Iterator<Item = &PendingCall> {
        self.calls
            .iter()
            .filter(|call| !call.is_taken(self.awaits_poll))
    }

    pub(super) fn drop_taken(&mut self) {
        self.calls.retain(|call| !call.is_taken(self.awaits_poll));
    }

    /// Drops the unsaved ones up to here that a listener has heard. Returns whether there were any.
    pub(super) fn drop_heard(&mut self, through: u64) -> bool {
        let before = self.calls.len();
        self.calls.retain(|call| {
            !call.was_heard || call.saved.get() || call.sequence.is_none_or(|it| it > through)
        });
        self.calls.len() < before
    }

    /// Those whose outcomes the world no longer keeps leave the program's saves too.
    pub(super) fn drop_unwanted(&mut self, is_kept: impl Fn(u64) -> bool) {
        (self.calls).retain(|call| call.sequence.is_none_or(&is_kept) || call.is_wanted.get());
    }

    pub(super) fn lose_stream(&mut self, stream: StreamId) {
        for call in &mut self.calls {
            call.report_unknown(stream);
            call.sequence = None;
        }
        self.handed_over = None;
    }

    #[cfg(feature = "net")]
    pub fn withhold_outcomes(&mut self, withholds: bool) {
        self.withholds = withholds;
    }

    #[cfg(feature = "net")]
    pub fn fills_the_stream(&self) -> bool {
        self.untaken().count() as u64 >= worldkeep_schema::limits::REQUESTS_IN_FLIGHT_MAX
    }

    /// Returns the setting that it replaces.
    #[cfg(feature = "net")]
    pub fn await_poll(&mut self, awaits: bool) -> bool {
        std::mem::replace(&mut self.awaits_poll, awaits)
    }

    /// Its `Finished` is about to go to a listener.
    #[cfg(feature = "net")]
    pub fn hearing(&mut self, ticket: Ticket) {
        if let Some(call) = self.calls.iter_mut().rfind(|call| call.ticket == ticket) {
            call.was_heard = true;
        }
    }

    /// Its `Finished` is about to go to a handler.
    pub fn reporting(&mut self, ticket: Ticket) {
        if !self.withholds {
            self.hand_over(ticket);
        }
    }

    pub fn hand_over(&mut self, ticket: Ticket) {
        if let Some(at) = self.calls.iter().rposition(|call| call.ticket == ticket) {
            self.handed_over = self.calls.remove(at).map(Box::new);
        }
    }

    pub fn queue_outcome(&mut self, finished: &Finished) -> QueuedOutcome {
        let (outcome, receipt) = QueuedOutcome::new(finished.clone());
        self.calls.retain(|call| !call.is_taken_from_queue());
        if let Some(mut call) = self
            .handed_over
            .take_if(|call| call.ticket == finished.ticket)
        {
            (call.receipt, call.was_heard) = (Some(receipt), false);
            let at = self.calls.partition_point(|it| it.ticket < call.ticket);
            self.calls.insert(at, *call);
        }
        outcome
    }

    pub fn contains(&self, ticket: Ticket) -> bool {
        self.calls.iter().rev().any(|call| call.ticket == ticket)
    }
}
