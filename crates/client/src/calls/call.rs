//! One request that has no outcome yet.

use super::NO_STREAM;
use super::stream::Stream;
use crate::catalog::{Catalog, Target};
use crate::client::ServerClock;
use crate::expiry::Expiry;
use crate::prediction::Prediction;
use crate::queued_outcome::Receipt;
use crate::{Finished, Intent, SavedCall, SavedRequest, Ticket};
use std::cell::Cell;
use std::time::Duration;
use worldkeep_protocol::{Action, Found, Origin, Request, Welcome};
use worldkeep_schema::{CallId, Identity, Moment, Outcome, Refusal, RequestId, StreamId};

/// No module has this call, so the world refuses it, and that refusal is the request's fence.
const NO_SUCH_CALL: CallId = CallId(u32::MAX);
const NO_REQUEST: RequestId = RequestId {
    stream: NO_STREAM,
    sequence: 0,
};
/// A stream is kept for an hour after its last use. So if it has expired this soon after a save, no
/// other client with that save has run a call on it.
const SAVE_AGE_MAX: Duration = Duration::from_mins(30);

/// Tells what a call did on a stream that was left. It is asked under the call's own ticket.
pub(super) enum Lookup {
    Due { mark: u64 },
    Asked { mark: u64 },
    Answered(Option<Outcome>),
}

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
    /// An SDK of 0.3.0 has sent it to a version that answers in the call's own types.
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
    pub fn new(ticket: Ticket, label: u64, work: Work, stream: &Stream) -> Self {
        PendingCall {
            ticket,
            label,
            sequence: None,
            mark: stream.epoch(),
            owner: stream.identity(),
            may_have_run: false,
            saved: Cell::new(false),
            is_wanted: Cell::new(label != 0),
            saved_since: Cell::new(None),
            barred_by_limit: Cell::new(false),
            id_taken: false,
            floats: false,
            has_flipped_mark: false,
            lookup: None,
            intent: Intent::Run,
            expiry: Expiry::default(),
            prediction: None,
            receipt: None,
            was_heard: false,
            work,
        }
    }

    /// Unless it has one, or the stream gives none now.
    pub fn take_number(&mut self, stream: &mut Stream) {
        if self.sequence.is_none()
            && let number @ Some(_) = stream.take_number()
        {
            (self.sequence, self.mark) = (number, stream.epoch());
        }
    }

    pub fn welcomed(&mut self, welcome: &Welcome, stream: &mut Stream, catalog: Option<&Catalog>) {
        if let Some(identity) = stream.identity()
            && *self.owner.get_or_insert(identity) != identity
        {
            self.cancel();
        }
        let Some(sequence) = self.sequence else {
            return self.take_number(stream);
        };
        // A client with the same save may have sent it.
        self.may_have_run |= sequence < welcome.next_sequence;
        let kept = mark_of_outcome(welcome, sequence);
        if self.lookup.is_none() {
            self.has_flipped_mark = kept == Some(flipped(self.mark));
            if kept.is_some() {
                self.answered_in(None, catalog);
            }
        }
        self.id_taken = kept.is_some_and(|mark| match self.mark {
            // Any twin's connection came after the stream's first.
            0 => mark != 1 && welcome.mark > 2,
            own => mark != own && mark != flipped(own),
        });
    }

    /// What to send for it now. The request acknowledges nothing yet.
    pub fn send(
        &mut self,
        now: Moment,
        clock: &ServerClock,
        stream: &Stream,
        catalog: Option<&Catalog>,
    ) -> Request {
        self.adapt(catalog);
        self.may_have_run = true;
        let cancellation = Action::Refuse(Refusal::Cancelled);
        let mut request = Request::new(
            self.sequence.expect("only a numbered call is sent"),
            0,
            cancellation,
        );
        request.mark = Some(self.mark).filter(|&mark| mark != 0 && mark != stream.epoch());
        match (self.intent_in_effect(), &mut self.work) {
            (Intent::Run, Work::Call { target, arguments }) => {
                let address = catalog.and_then(|catalog| {
                    if self.floats {
                        catalog.float(target, arguments);
                    }
                    catalog.address(target, arguments)
                });
                let expiry = self.expiry.time(now, clock);
                request.counted_ms = expiry.map_or(0, |it| it.counted_ms);
                request.floats = self.floats;
                if let Some(catalog) = catalog.filter(|_| address.is_some()) {
                    request.fingerprint = catalog.fingerprint(target, arguments);
                }
                let (call, arguments) =
                    address.unwrap_or_else(|| (NO_SUCH_CALL, arguments.clone()));
                request.action = match expiry.map(|it| it.time) {
                    None => Action::Call { call, arguments },
                    Some(expires) => Action::ExpiringCall {
                        call,
                        arguments,
                        expires,
                    },
                };
            }
            (Intent::Run, Work::Publish(Some(publish))) => request.action = Action::clone(publish),
            _ => {}
        }
        request
    }

    pub fn finish(&self, outcome: Option<Outcome>, stream: &Stream) -> Finished {
        let mut finished = Finished {
            ticket: self.ticket,
            label: self.label,
            request: RequestId {
                stream: self.sequence.and(stream.id()).map_or(NO_STREAM, |it| it.1),
                sequence: self.sequence.unwrap_or(0),
            },
            // A cancellation is of the ID, whoever sent it.
            id_taken: self.id_taken && outcome != Some(Outcome::Refused(Refusal::Cancelled)),
            outcome,
            target: match &self.work {
                Work::Call { target, .. } if self.has_flipped_mark => Some(target.in_own_types()),
                Work::Call { target, .. } => Some(target.clone()),
                Work::Publish(_) => None,
            },
        };
        // It was never sent. Any number that it has is that of the cancellation which kept its place.
        if self.intent_in_effect() == Intent::ReportOverloaded {
            finished.outcome = Some(Outcome::Refused(Refusal::Overloaded));
            (finished.request, finished.id_taken) = (NO_REQUEST, false);
        }
        if let Some(request) = self.unknown_as() {
            let found = match self.lookup.as_deref() {
                // If this stream is gone too, the world may have been rolled back since the look-up.
                Some(Lookup::Answered(found)) if finished.outcome.is_some() => found.clone(),
                _ => None,
            };
            (finished.request, finished.outcome, finished.id_taken) = (request, found, false);
        }
        finished.outcome.take_if(|_| finished.id_taken);
        finished.id_taken &= self.mark != 0;
        finished
    }

    /// Its stream is being left to another client, so any outcome must be looked up from the next.
    pub fn shut_out(&mut self) {
        if self.sequence.is_none() {
            return;
        }
        self.may_have_run |= self.saved_since.get().is_some();
        let has_own_id = matches!(self.intent_in_effect(), Intent::Run | Intent::Cancel);
        if self.may_have_run && has_own_id && !self.id_taken {
            self.lookup = Some(Box::new(Lookup::Due { mark: self.mark }));
        }
    }

    /// The ID to ask about, if a look-up is due.
    pub fn start_lookup(&mut self) -> Option<RequestId> {
        let &Lookup::Due { mark } = self.lookup.as_deref()? else {
            return None;
        };
        let request = self.unknown_as()?;
        self.lookup = Some(Box::new(Lookup::Asked { mark }));
        Some(request)
    }

    /// Returns whether it had asked.
    pub fn take_found(&mut self, found: &Found, origin: Origin, catalog: Option<&Catalog>) -> bool {
        let Some(lookup @ &mut Lookup::Asked { mark }) = self.lookup.as_deref_mut() else {
            return false;
        };
        self.has_flipped_mark = origin.mark == flipped(mark);
        *lookup = Lookup::Answered(match found {
            // Release 0.1.0 saved no mark, and any twin's connection came after the stream's first.
            Found::Outcome(outcome) if origin.mark == mark.max(1) || self.has_flipped_mark => {
                Some(outcome.clone())
            }
            _ => None,
        });
        self.answered_in(origin.call, catalog);
        true
    }

    pub fn is_taken(&self, awaits_poll: bool) -> bool {
        (self.was_heard && !awaits_poll) || self.is_taken_from_queue()
    }

    pub fn is_taken_from_queue(&self) -> bool {
        self.receipt.as_ref().is_some_and(Receipt::is_taken)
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

/// SDKs of 0.3.0 send a call under this mark if it goes to a later version than its saves name.
fn flipped(mark: u64) -> u64 {
    mark ^ (1 << 30)
}

/// `None` unless the outcome is about to be sent again.
fn mark_of_outcome(welcome: &Welcome, sequence: u64) -> Option<u64> {
    let mut position = sequence.checked_sub(welcome.acknowledged + 1)?;
    for gap in welcome.gaps.iter().take_while(|gap| gap.first <= sequence) {
        position =
            (position.checked_sub(gap.last - gap.first + 1)).filter(|_| gap.last < sequence)?;
    }
    welcome.marks.get(usize::try_from(position).ok()?).copied()
}
