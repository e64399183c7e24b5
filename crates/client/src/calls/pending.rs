//! One request that has no outcome yet.

use super::{Lookup, NO_REQUEST, SAVE_AGE_MAX};
use crate::catalog::{Catalog, Target};
use crate::client::ServerClock;
use crate::expiry::Expiry;
use crate::prediction::Prediction;
use crate::queued_outcome::Receipt;
use crate::{Intent, SavedCall, SavedRequest, Ticket};
use std::cell::Cell;
use worldkeep_protocol::Action;
use worldkeep_schema::{CallId, Identity, Moment, RequestId, StreamId};

pub(crate) enum Work {
    Call {
        target: Target,
        arguments: Vec<u8>,
    },
    /// `None` once it has been through a save, which does not hold the module.
    Publish(Option<Box<Action>>),
}

pub(super) struct PendingCall {
    pub ticket: Ticket,
    pub label: u64,
    pub sequence: Option<u64>,
    pub mark: u64,
    /// The only identity that it may run under, once that is known.
    pub owner: Option<Identity>,
    pub may_have_run: bool,
    /// A save has it under its number, so the types of its result must stay those of the save.
    pub saved: Cell<bool>,
    /// It has a label, or is in a save, so its outcome waits for the program's acknowledgement.
    pub is_wanted: Cell<bool>,
    /// No save from before this has its number.
    pub saved_since: Cell<Option<Moment>>,
    /// The node's limit has refused it, or kept it from a number when it was saved. It must not run then,
    /// since a restart could not find its outcome.
    pub barred_by_limit: Cell<bool>,
    /// The outcome under its number is another request's, or may be if it has no mark.
    pub id_taken: bool,
    /// Its version did not serve it when it was first sent or saved, as when the client was shipped
    /// ahead of its module. It then follows the world's versions, and is told which one answered.
    pub floats: bool,
    /// An SDK of 39af10a5 has sent it to a version that answers in the call's own types.
    pub has_flipped_mark: bool,
    /// Set if its stream was left to another client.
    pub lookup: Option<Box<Lookup>>,
    pub intent: Intent,
    pub expiry: Expiry,
    pub prediction: Option<Prediction>,
    /// Set once it has finished, if its handler has only put the outcome in a queue.
    pub receipt: Option<Receipt>,
    /// A listener has had its outcome, which still waits for a poll.
    pub was_heard: bool,
    pub work: Work,
}

impl PendingCall {
    pub fn is_taken(&self, awaits_poll: bool) -> bool {
        (self.was_heard && !awaits_poll)
            || self.is_taken_for_good()
            || self.receipt.as_ref().is_some_and(Receipt::is_passed)
    }

    /// A labelled outcome that left its queue unread stays in saves, for the next process to report.
    pub fn is_taken_for_good(&self) -> bool {
        (self.receipt.as_ref())
            .is_some_and(|it| it.is_dropped() && (it.was_read() || self.label == 0))
    }

    pub fn cancel(&mut self) {
        if self.intent_in_effect() == Intent::Run {
            self.intent = Intent::Cancel;
        }
    }

    pub fn adapt(&mut self, catalog: Option<&Catalog>) {
        if let (Work::Call { target, arguments }, Some(catalog)) = (&mut self.work, catalog) {
            let is_fixed = self.may_have_run || self.saved.get();
            catalog.choose_version(target, is_fixed);
            if !is_fixed {
                self.floats = !target.needs_no_conversion() && !catalog.serves(target, arguments);
            }
        }
    }

    /// `id` is `None` until a node has named the version.
    pub fn answered_in(&mut self, id: Option<CallId>, catalog: Option<&Catalog>) {
        if self.floats
            && let (Work::Call { target, .. }, Some(catalog)) = (&mut self.work, catalog)
        {
            catalog.answered_in(target, id);
        }
    }

    pub fn awaits_lookup(&self) -> bool {
        (self.lookup.as_deref()).is_some_and(|lookup| !matches!(lookup, Lookup::Answered(_)))
    }

    /// Whether it may have run on a stream that is now gone.
    pub fn is_in_doubt(&self, now: Moment) -> bool {
        self.may_have_run || (self.saved_since.get()).is_some_and(|at| now.since(at) > SAVE_AGE_MAX)
    }

    /// `stream` is gone. The call keeps its ID there, in saves too, unless that is another request's.
    pub fn report_unknown(&mut self, stream: StreamId) {
        self.prediction = None;
        if matches!(self.intent_in_effect(), Intent::Run | Intent::Cancel) {
            let own = self.sequence.filter(|_| !self.id_taken || self.mark == 0);
            self.intent = own.map_or(Intent::ReportUnknown, |sequence| {
                Intent::ReportUnknownAs(RequestId { stream, sequence })
            });
        }
    }

    /// The ID to report, if it is to finish as unknown whatever its outcome.
    pub fn unknown_as(&self) -> Option<RequestId> {
        match self.intent {
            Intent::Run | Intent::Cancel | Intent::ReportOverloaded => None,
            Intent::ReportUnknown => Some(NO_REQUEST),
            Intent::ReportUnknownAs(request) => Some(request),
        }
    }

    pub fn intent_in_effect(&self) -> Intent {
        match self.intent {
            Intent::Run if self.barred_by_limit.get() => Intent::ReportOverloaded,
            intent => intent,
        }
    }

    pub fn save(&self, now: Moment, clock: &ServerClock) -> SavedRequest {
        self.saved.set(self.sequence.is_some());
        let expiry = self.expiry.time(now, clock);
        let call = match &self.work {
            Work::Call { target, arguments } => Some(SavedCall {
                name: target.name().into(),
                signature: target.own_signature().into(),
                arguments: arguments.clone(),
                version: target.saved_version(),
                expires: expiry.map(|it| it.time),
                counted_ms: expiry.map_or(0, |it| it.counted_ms),
                floats: self.floats,
            }),
            Work::Publish(_) => None,
        };
        SavedRequest {
            sequence: self.sequence.unwrap_or(0),
            label: self.label,
            call,
            mark: self.mark,
            intent: self.intent_in_effect(),
        }
    }

    pub fn restore((saved, ticket): (SavedRequest, u64)) -> Self {
        let call = saved.call.as_ref();
        let expiry = call.and_then(|call| Some(Expiry::at(call.expires?, call.counted_ms)));
        let floats = call.is_some_and(|call| call.floats);
        let work = saved.call.map_or(Work::Publish(None), |call| Work::Call {
            target: Target::named(call.name, call.signature.into(), call.version),
            arguments: call.arguments,
        });
        let sequence = Some(saved.sequence).filter(|&number| number > 0);
        PendingCall {
            ticket: Ticket(ticket),
            label: saved.label,
            sequence,
            mark: saved.mark,
            owner: None,
            may_have_run: sequence.is_some(),
            saved: Cell::new(true),
            is_wanted: Cell::new(true),
            saved_since: Cell::new(None),
            barred_by_limit: Cell::new(false),
            id_taken: false,
            floats,
            has_flipped_mark: false,
            lookup: None,
            intent: match (sequence, saved.intent) {
                (None, Intent::Run) => Intent::ReportUnknown,
                (_, intent) => intent,
            },
            expiry: expiry.unwrap_or_default(),
            prediction: None,
            receipt: None,
            was_heard: false,
            work,
        }
    }
}
