//! The calls that have no outcome yet, in their order.

use super::call::{PendingCall, Work};
use super::stream::Stream;
use crate::catalog::Catalog;
use crate::client::ServerClock;
use crate::expiry::Expiry;
use crate::prediction::Prediction;
use crate::queries::Questions;
use crate::{Intent, Reason, SavedRequest, Ticket};
use std::cell::Cell;
use std::collections::VecDeque;
use worldkeep_protocol::{ClientMessage, CloseReason, Found, Origin, Welcome};
use worldkeep_schema::{CallId, Moment, RequestId};

#[derive(Default)]
pub(crate) struct PendingCalls {
    /// Those that have a number come first.
    calls: VecDeque<PendingCall>,
    /// How many of them need no sending on this connection.
    sent: usize,
    /// While so many calls are pending, new ones get no number.
    limit: Option<u32>,
}

impl PendingCalls {
    pub(super) fn restore(requests: Vec<SavedRequest>) -> Self {
        let calls = requests.into_iter().zip(1..).map(PendingCall::restore);
        PendingCalls {
            calls: calls.collect(),
            ..PendingCalls::default()
        }
    }

    pub fn len(&self) -> usize {
        self.calls.len()
    }

    /// How many are waiting for their outcomes on this connection.
    pub(super) fn sent(&self) -> usize {
        self.sent
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &PendingCall> {
        self.calls.iter()
    }

    pub(super) fn numbers(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.calls.iter().flat_map(|call| call.sequence)
    }

    pub(super) fn has_numbers(&self) -> bool {
        self.calls.front().is_some_and(|it| it.sequence.is_some())
    }

    pub fn newest(&self) -> Option<Ticket> {
        Some(self.calls.back()?.ticket)
    }

    pub fn first_unsent(&self) -> Option<Ticket> {
        Some(self.calls.get(self.sent)?.ticket)
    }

    fn position(&self, ticket: Ticket) -> Option<usize> {
        self.calls
            .binary_search_by_key(&ticket, |call| call.ticket)
            .ok()
    }

    pub fn is_pending(&self, ticket: Ticket) -> bool {
        self.position(ticket).is_some()
    }

    pub fn request_id(&self, ticket: Ticket, stream: &Stream) -> Option<RequestId> {
        let call = &self.calls[self.position(ticket)?];
        // The number of a cancellation that only keeps a call's place is not the call's.
        match call.intent_in_effect() {
            Intent::Run | Intent::Cancel => Some(RequestId {
                stream: stream.id()?.1,
                sequence: call.sequence?,
            }),
            Intent::ReportUnknownAs(request) => Some(request),
            Intent::ReportUnknown | Intent::ReportOverloaded => None,
        }
    }

    pub(super) fn push(&mut self, mut call: PendingCall, stream: &mut Stream) {
        let has_room = |limit: u32| {
            self.calls.len() < limit as usize
                && (self.calls.back()).is_none_or(|call| call.sequence.is_some())
        };
        if self.limit.is_none_or(has_room) {
            call.take_number(stream);
        }
        self.calls.push_back(call);
    }

    pub fn limit(&self) -> Option<u32> {
        self.limit
    }

    /// If it is lifted, the calls that have not been refused by now are sent after all.
    pub fn set_limit(&mut self, limit: Option<u32>, stream: &mut Stream) {
        if std::mem::replace(&mut self.limit, limit).is_some() && limit.is_none() {
            self.number_held(stream);
        }
    }

    /// As far as the limit allows.
    pub fn number_held(&mut self, stream: &mut Stream) {
        let room = self.limit.map_or(usize::MAX, |limit| limit as usize);
        (self.calls.iter_mut().take(room)).for_each(|call| call.take_number(stream));
    }

    /// The last player's limit is not the next one's.
    fn is_limited(&self, stream: &Stream) -> bool {
        self.limit.is_some() && !stream.is_switching()
    }

    /// Calls finish in order, so one without a number waits for those before it.
    pub fn has_one_to_refuse(&self, stream: &Stream) -> bool {
        self.is_limited(stream) && (self.calls.front()).is_some_and(|call| call.sequence.is_none())
    }

    pub(super) fn take_refused(&mut self) -> Option<PendingCall> {
        let call = self.calls.pop_front_if(|call| call.sequence.is_none())?;
        call.barred_by_limit.set(true);
        Some(call)
    }

    /// Takes the oldest, if it has such a number.
    pub(super) fn take_oldest(&mut self, is_over: impl FnOnce(u64) -> bool) -> Option<PendingCall> {
        let call = (self.calls).pop_front_if(|call| call.sequence.is_some_and(is_over))?;
        self.sent -= 1;
        Some(call)
    }

    /// For when the schema has changed, since a save may come before the calls are sent.
    pub fn adapt(&mut self, catalog: Option<&Catalog>) {
        self.calls.iter_mut().for_each(|call| call.adapt(catalog));
    }

    /// Whether the next request is a call that this schema lacks, or whose arguments or results do not fit it.
    pub fn is_next_unknown_to(&self, catalog: &Catalog) -> bool {
        self.calls.get(self.sent).is_some_and(|call| {
            matches!(&call.work, Work::Call { target, arguments }
                if call.intent_in_effect() == Intent::Run && !catalog.serves(target, arguments))
        })
    }

    pub(super) fn first_unsent_number(&self) -> Option<u64> {
        self.calls.get(self.sent)?.sequence
    }

    /// The number of the next call to send, unless that must wait.
    pub(super) fn next_to_send(&self, now: Moment, clock: &ServerClock) -> Option<u64> {
        let call = self.calls.get(self.sent)?;
        let waits = call.awaits_lookup() || call.expiry.awaits_clock(now, clock);
        call.sequence.filter(|_| !waits)
    }

    /// Returns that call.
    pub(super) fn note_sent(&mut self) -> &mut PendingCall {
        self.sent += 1;
        &mut self.calls[self.sent - 1]
    }

    pub(super) fn note_saved(&self, now: Moment, stream: &Stream) {
        for call in &self.calls {
            call.is_wanted.set(true);
            match call.sequence {
                Some(_) => call.saved_since.update(|since| since.or(Some(now))),
                None => (call.barred_by_limit).update(|was| was || self.is_limited(stream)),
            }
        }
    }

    /// Returns whether the call is pending.
    fn change(&mut self, ticket: Ticket, change: impl FnOnce(&mut PendingCall)) -> bool {
        let position = self.position(ticket);
        position.map(|at| change(&mut self.calls[at])).is_some()
    }

    pub fn cancel(&mut self, ticket: Ticket) -> bool {
        self.change(ticket, PendingCall::cancel)
    }

    pub fn cancel_all(&mut self) {
        self.calls.iter_mut().for_each(PendingCall::cancel);
    }

    pub fn expire(&mut self, ticket: Ticket, expiry: Expiry) {
        self.change(ticket, |call| call.expiry = expiry);
    }

    pub fn predict(&mut self, ticket: Ticket, prediction: Prediction) -> bool {
        self.change(ticket, |call| call.prediction = Some(prediction))
    }

    /// A snapshot comes before the outcomes of the calls that it shows, so it may show any that were sent.
    pub fn drop_sent_predictions(&mut self) {
        (self.calls.iter_mut().take(self.sent)).for_each(|call| call.prediction = None);
    }

    /// In the order of their calls.
    pub fn predictions(&self) -> impl Iterator<Item = &Prediction> {
        self.calls.iter().flat_map(|call| &call.prediction)
    }

    /// At a switch of players. No node has said whose these are, and none will.
    pub(super) fn cancel_unowned(&mut self) {
        (self.calls.iter_mut())
            .filter(|call| call.owner.is_none() && call.sequence.is_none())
            .for_each(PendingCall::cancel);
    }

    /// The node finds an erased outcome only up to the Hello's `settled`, and a save's may be lower.
    pub(super) fn check(&self, welcome: &Welcome) -> Result<(), Reason> {
        let to_send = self.numbers().filter(|&it| it >= welcome.next_sequence);
        match to_send
            .zip(welcome.next_sequence..)
            .all(|(number, due)| number == due)
        {
            true => Ok(()),
            false => Err(Reason::Node(CloseReason::OtherWorld)),
        }
    }

    pub(super) fn welcomed(
        &mut self,
        welcome: &Welcome,
        stream: &mut Stream,
        catalog: Option<&Catalog>,
    ) {
        for call in &mut self.calls {
            call.welcomed(welcome, stream, catalog);
        }
        let has_outcome =
            |call: &PendingCall| call.sequence.is_some_and(|at| at < welcome.next_sequence);
        self.sent = self.calls.partition_point(has_outcome);
    }

    pub fn answered_in(&mut self, sequence: u64, id: CallId, catalog: Option<&Catalog>) {
        // A call that is looked up has its outcome on another stream.
        if let Some(call) = self
            .calls
            .iter_mut()
            .find(|it| it.sequence == Some(sequence))
            && call.lookup.is_none()
        {
            call.answered_in(Some(id), catalog);
        }
    }

    pub(super) fn shut_out(&mut self) {
        self.calls.iter_mut().for_each(PendingCall::shut_out);
    }

    /// After a Welcome. Each of those calls keeps its place by a cancellation, once it has its answer.
    pub fn look_up_left(&mut self, questions: &mut Questions) {
        for call in &mut self.calls {
            if let Some(request) = call.start_lookup() {
                questions.push(call.ticket, ClientMessage::Lookup(request));
            }
        }
    }

    /// Returns false if it was the program that asked.
    pub fn take_found(
        &mut self,
        ticket: Ticket,
        found: &Found,
        origin: Origin,
        catalog: Option<&Catalog>,
    ) -> bool {
        (self.position(ticket)).is_some_and(|at| self.calls[at].take_found(found, origin, catalog))
    }

    /// The rows by which the program chose its calls may have been erased, so none of them is to run.
    pub fn history_lost(&mut self, stream: &Stream) {
        for call in &mut self.calls {
            match call.sequence {
                Some(_) => call.report_unknown(stream.id_or_zero()),
                None => call.cancel(),
            }
        }
    }

    pub(super) fn has_one_on_its_way(&self) -> bool {
        self.calls.front().is_some_and(|call| call.may_have_run)
    }

    pub(super) fn stream_refused(&mut self, now: Moment, stream: &Stream, is_gone: bool) {
        // Unless the stream has expired, a twin may have run a saved call, however new the save is.
        if let Some((_, id)) = stream.id()
            && (!is_gone || stream.identity().is_none())
        {
            (self.calls.iter_mut())
                .filter(|call| !call.may_have_run && call.saved_since.get().is_some())
                .for_each(|call| call.report_unknown(id));
        }
        for call in (self.calls.iter_mut()).take_while(|call| call.is_in_doubt(now)) {
            call.may_have_run = true;
            call.report_unknown(stream.id_or_zero());
        }
    }

    pub(super) fn lose_stream(&mut self) {
        for call in &mut self.calls {
            (call.sequence, call.saved_since) = (None, Cell::new(None));
            call.saved.set(false);
        }
        (self.sent, self.limit) = (0, None);
    }
}
