//! Requests. Each sequence number of a stream gets exactly one outcome, a refusal included, so no
//! copy of a request can run after its caller was told anything about it.

use crate::executor::Executor;
use crate::inputs::Call;
use crate::prefetch::CallPrefetch;
use worldkeep_logic::{Context, Entry, Failure};
use worldkeep_protocol::Origin;
use worldkeep_protocol::{FLOATS_FROM_TEXT, are_arguments_whole};
use worldkeep_schema::limits::{ARGUMENT_BYTES_MAX, REQUESTS_IN_FLIGHT_MAX, RESULT_BYTES_MAX};
use worldkeep_schema::{
    Access, CallId, Outcome, Principal, Refusal, RequestId, StreamId, Timestamp,
};
use worldkeep_state::{
    CallInput, Cause, Input, PlaceHints, Session, SessionStatus, Transaction, write_kept,
};

/// What every request says about its place in its stream.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct RequestTicket {
    pub(crate) request: RequestId,
    pub(crate) epoch: u64,
    pub(crate) acknowledged: u64,
    pub(crate) mark: u64,
}

impl RequestTicket {
    /// `None` for an input that is no request.
    pub(crate) fn of(input: &Input) -> Option<Self> {
        match *input {
            Input::Request {
                stream,
                epoch,
                sequence,
                acknowledged,
                mark,
                ..
            } => Some(RequestTicket::new(
                stream,
                epoch,
                sequence,
                acknowledged,
                mark,
            )),
            _ => None,
        }
    }

    #[inline]
    pub(crate) fn of_call(call: &CallInput<'_>) -> Self {
        RequestTicket::new(
            call.stream,
            call.epoch,
            call.sequence,
            call.acknowledged,
            call.mark,
        )
    }

    #[inline]
    fn new(stream: StreamId, epoch: u64, sequence: u64, acknowledged: u64, mark: u64) -> Self {
        let acknowledged = acknowledged.min(sequence.saturating_sub(1));
        RequestTicket {
            request: RequestId { stream, sequence },
            epoch,
            acknowledged,
            mark,
        }
    }
}

/// The sender of a request whose turn it is.
#[derive(Clone, Copy)]
pub(crate) struct Sender {
    pub(crate) principal: Principal,
    pub(crate) kept_bytes: usize,
    places: PlaceHints,
}

impl Executor {
    /// `None` for a request that is a repeat, early, late, or from a connection that was replaced,
    /// and for one that must wait for memory.
    #[inline(always)]
    pub(crate) fn sender_in_turn(&self, ticket: RequestTicket) -> Option<Sender> {
        let stream = self.world().stream(ticket.request.stream)?;
        let session = stream.session();
        let in_turn = session.epoch == ticket.epoch
            && session.status == SessionStatus::Attached
            && stream.next_sequence() == ticket.request.sequence
            && (ticket.request.sequence - ticket.acknowledged <= REQUESTS_IN_FLIGHT_MAX
                || ticket.acknowledged.max(stream.acknowledged())
                    >= stream.acknowledged_to_keep_count(REQUESTS_IN_FLIGHT_MAX - 1))
            && !self.owes_hook(session)
            && (self.memory).has_room_for_outcome(self.world(), stream, ticket);
        in_turn.then(|| Sender {
            principal: owner_of(session),
            kept_bytes: stream.kept_bytes_after(ticket.acknowledged),
            places: *stream.places(),
        })
    }

    /// For a call that the intake has not found open to all.
    #[inline(never)]
    pub(crate) fn check_call(&self, call: &Call<'_>, is_admin: bool) -> Result<(), Refusal> {
        check_size(call.arguments.len(), ARGUMENT_BYTES_MAX)?;
        let checked = self.world().check_call(call.id, call.arguments);
        let access = match &checked {
            Ok(call) => call.access,
            Err(_) => (self.world().call(call.id).ok_or(Refusal::UnknownCall)?).access,
        };
        match access {
            Access::Anyone => {}
            Access::Admin if is_admin => {}
            Access::Admin | Access::Timer => return Err(Refusal::Forbidden),
        }
        checked.map(drop)
    }

    /// For a call that has a fingerprint, or that floats.
    #[cold]
    pub(crate) fn check_arguments_are_whole(&self, call: &Call<'_>) -> Result<(), Refusal> {
        let world = self.world();
        let fingerprint = match call.fingerprint {
            // It may have had one, which its node could not pass on.
            0 if world.format_level() < Input::FINGERPRINTS_LEVEL => FLOATS_FROM_TEXT,
            0 => return Ok(()),
            given => given,
        };
        let is_whole = are_arguments_whole(world.schema(), call.id, call.arguments, fingerprint);
        is_whole.then_some(()).ok_or_else(Refusal::call_changed)
    }

    /// Its outcome is then kept with that version's id. If the arguments do not convert, it fails as any
    /// call of a former version does.
    #[cold]
    pub(crate) fn run_in_current_version(
        &mut self,
        call: &Call<'_>,
        sender: Sender,
        prefetch: &mut CallPrefetch,
    ) {
        let converted = (self.world().schema())
            .current_and_former(call.id)
            .and_then(|(current, named)| {
                Some((
                    current.id,
                    named.sending_to(current)?.convert(call.arguments).ok()?,
                ))
            });
        match converted {
            Some((id, arguments)) => self.run_call(
                &Call::new(&call.converted(id), &arguments),
                sender,
                prefetch,
                false,
            ),
            None => self.run_call(call, sender, prefetch, false),
        }
    }

    #[inline]
    pub(crate) fn run_call(
        &mut self,
        call: &Call<'_>,
        sender: Sender,
        prefetch: &mut CallPrefetch,
        is_restart: bool,
    ) {
        let ticket = call.ticket;
        let seed = call.seed.unwrap_or_else(|| self.seeds.draw());
        let context = context_of(sender.principal, self.ledger.time, seed);
        let entry = Entry::Call(call.id);
        let Some(logic) = self.modules.logic() else {
            // This primary could not compile the module, and will hand over to one that can.
            return self.refuse(ticket, Some(call.id), Refusal::Overloaded);
        };
        let (mut transaction, batch) = self.ledger.begin();
        transaction.session = Some(call.stream());
        transaction.hint(sender.places);
        self.memory.watch(&mut transaction);
        self.memory.limit(&mut transaction);
        let ran = logic.invoke(
            entry,
            &context,
            call.arguments,
            &mut transaction,
            &mut self.reply,
        );
        // Only now is it known how long the call has waited for derived data to be built.
        let now = || self.stopwatch.in_poll_now();
        let admitted = match is_restart && call.expires < context.now + now() {
            true if ran != Err(Failure::Restart) => Err(Refusal::expired()),
            _ => (self.memory).admit_run(&transaction, &ran, &self.reply, sender),
        };
        if let Err(refusal) = admitted {
            drop(transaction);
            logic.take_back();
            return self.refuse(ticket, Some(call.id), refusal);
        }
        let outcome = match ran {
            Ok(()) => {
                prefetch.learn(call, &mut transaction);
                commit_request(transaction, (ticket, Some(call.id)), &self.reply, batch);
                self.stats.committed += 1;
                return;
            }
            Err(Failure::Rejected) => {
                self.stats.rejected += 1;
                Outcome::Rejected(self.reply.clone())
            }
            Err(Failure::Restart) => {
                drop(transaction);
                if self.ledger.world.claims().take_miss() {
                    return self.ask_for_claims(call.stream());
                }
                return self.run_call(call, sender, prefetch, true);
            }
            Err(Failure::Host(_)) => unreachable!("it was not admitted"),
            Err(Failure::Failed(problem)) => {
                self.stats.failed += 1;
                Outcome::Failed(shortened(problem))
            }
        };
        drop(transaction);
        self.end_without_offset(ticket, Some(call.id), &outcome);
    }

    pub(crate) fn refuse(&mut self, ticket: RequestTicket, call: Option<CallId>, refusal: Refusal) {
        // A node probes the writer by cancelling a request, and an import makes dry runs. Neither turns a player away.
        self.stats.refused +=
            u64::from(!matches!(refusal, Refusal::Cancelled | Refusal::DryRun(_)));
        self.end_without_offset(ticket, call, &Outcome::Refused(refusal));
    }

    pub(crate) fn end_without_offset(
        &mut self,
        ticket: RequestTicket,
        call: Option<CallId>,
        outcome: &Outcome,
    ) {
        self.error_counts.count(&self.ledger.world, call, outcome);
        self.ledger.record(&request_cause(
            ticket,
            call,
            outcome,
            &mut self.encoded_outcome,
        ));
    }

    #[inline]
    pub(crate) fn context(&mut self, caller: Principal) -> Context {
        context_of(caller, self.ledger.time, self.seeds.draw())
    }
}

#[inline]
fn context_of(caller: Principal, now: Timestamp, seed: [u8; 8]) -> Context {
    Context {
        caller: caller.identity,
        admin: caller.admin,
        now,
        seed,
        timer: None,
    }
}

#[inline]
pub(crate) fn owner_of(session: &Session) -> Principal {
    Principal {
        identity: session.owner,
        admin: session.admin,
    }
}

#[inline(always)]
pub(crate) fn commit_request(
    transaction: Transaction<'_>,
    (ticket, call): (RequestTicket, Option<CallId>),
    value: &[u8],
    batch: &mut Vec<u8>,
) {
    let (ended, mark) = ((ticket.request, ticket.acknowledged), ticket.mark);
    transaction.commit_request(ended, (value, Origin { call, mark }), batch);
}

#[inline(always)]
pub(crate) fn request_cause<'a>(
    ticket: RequestTicket,
    call: Option<CallId>,
    outcome: &Outcome,
    buffer: &'a mut Vec<u8>,
) -> Cause<'a> {
    buffer.clear();
    let mark = ticket.mark;
    write_kept(outcome, Origin { call, mark }, buffer);
    Cause::Request {
        request: ticket.request,
        acknowledged: ticket.acknowledged,
        call: None,
        outcome: buffer,
    }
}

#[inline]
pub(crate) fn check_size(bytes: usize, limit: usize) -> Result<(), Refusal> {
    match bytes <= limit {
        true => Ok(()),
        false => Err(Refusal::TooLarge {
            bytes: bytes as u64,
            limit: limit as u64,
        }),
    }
}

/// Cuts a text down to what an outcome may hold.
pub(crate) fn shortened(mut text: String) -> String {
    const CUT: &str = "\n(cut short)";
    if text.len() > RESULT_BYTES_MAX {
        text.truncate(text.floor_char_boundary(RESULT_BYTES_MAX - CUT.len()));
        text.push_str(CUT);
    }
    text
}
