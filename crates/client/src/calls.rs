//! The client's stream of requests.
//!
//! A request keeps its sequence number from the moment that it may have been sent, and is sent
//! again under that number until its outcome arrives, so it runs at most once. Numbers are given
//! out only after a node has said where the stream stands: a save may be older than the stream.
//!
//! Two clients that share a save can give one number to two requests. So a request also has a mark,
//! the epoch of the connection that numbered it, and takes only an outcome with that mark.

mod pending;
mod saving;

use crate::catalog::Catalog;
use crate::client::ServerClock;
use crate::expiry::Expiry;
use crate::kept_outcomes::{Kept, KeptOutcomes, WantedBy};
use crate::prediction::Prediction;
use crate::queries::Questions;
use crate::queued_outcome::{OutcomeQueue, QueuedOutcome};
use crate::token::player_hash;
use crate::{Finished, Intent, LeftStream, Reason, Saved, Ticket};
use pending::PendingCall;
pub(crate) use pending::Work;
use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use worldkeep_protocol::{
    Action, CLIENT_HEARTBEAT_PERIOD, ClientMessage, CloseReason, Found, Gap, Origin, Request,
    Welcome,
};
use worldkeep_schema::limits::{KEPT_OUTCOME_BYTES_MAX, RESULT_BYTES_MAX};
use worldkeep_schema::{
    CallId, Codec, Identity, Moment, Outcome, Refusal, RequestId, StreamId, WorldId,
};

/// No module has this call, so the world refuses it, and that refusal is the request's fence.
const NO_SUCH_CALL: CallId = CallId(u32::MAX);
/// Stream IDs start at 1.
const NO_STREAM: StreamId = StreamId(0);
const NO_REQUEST: RequestId = RequestId {
    stream: NO_STREAM,
    sequence: 0,
};
/// One eviction may be by a late copy of this client's own Hello. Two mean another client.
const EVICTIONS_MAX: u8 = 2;
/// Whoever leaves starts a session, and a game may then end the one left behind. So the client that
/// signed in first waits this long for the other to leave.
const OLDER_EVICTIONS_MAX: u8 = 8;
/// A client without presence cannot take a stream from one that is online. So many attempts outlast
/// a holder whose socket has closed. After them its calls can only be looked up, from another stream.
const SHUT_OUTS_MAX: u8 = 16;
/// The results that surely get no call refused. The world counts a little more for each.
const ROOM_FOR_RESULTS: usize = KEPT_OUTCOME_BYTES_MAX - 2 * RESULT_BYTES_MAX;
/// A stream is kept for an hour after its last use. So if it has expired this soon after a save, no
/// other client with that save has run a call on it.
const SAVE_AGE_MAX: Duration = Duration::from_mins(30);
/// A stream whose player never returns would otherwise stay in saves for good.
const LEFT_STREAMS_MAX: usize = 16;
/// A world that is short of memory holds a request until earlier outcomes are acknowledged.
const STALL: Duration = Duration::from_secs(1);

/// Tells what a call did on a stream that was left. It is asked under the call's own ticket.
enum Lookup {
    Due { mark: u64 },
    Asked { mark: u64 },
    Answered(Option<Outcome>),
}

#[derive(Default)]
pub(crate) struct Calls {
    stream: Option<(WorldId, StreamId)>,
    /// Known once a node has welcomed this process on the stream.
    next_sequence: Option<u64>,
    /// That of the latest Welcome.
    epoch: u64,
    /// Whose the token is, if a node has said so. Until then calls get no number, so the stream
    /// holds only those of its owner.
    identity: Option<Identity>,
    /// Whether the token has become another player's since the latest Hello.
    has_switched: bool,
    /// Hashes of the latest Hello's player, and of the stream's if that is known.
    player_sent: u32,
    owner: u32,
    left_streams: Vec<LeftStream>,
    /// How often another connection has taken the stream over.
    evictions: u8,
    /// The `signed_in_at` of this client's first Welcome since it was made, had stopped or switched players.
    sign_in: Option<u64>,
    /// For the Hello.
    pub sign_in_id: u32,
    /// Whether another client has signed in on the stream since.
    is_older: bool,
    /// The evictions since the last Welcome.
    shut_outs: u8,
    /// While so many calls are pending, new ones get no number.
    limit: Option<u32>,
    /// Those that have a number come first.
    pending: VecDeque<PendingCall>,
    /// How many of `pending` need no sending on this connection.
    sent: usize,
    /// Every outcome up to here has been reported.
    settled: u64,
    /// What the world may forget. It follows `settled`, unless the program moves it by hand.
    acknowledged: u64,
    /// The `acknowledged` that the node has been told.
    told: u64,
    /// The program will not ask for the outcomes from `acknowledged` up to here, though another client
    /// may. They are acknowledged once a world that is short of memory holds a request up for them.
    forgettable: u64,
    /// The unacknowledged outcomes, if the program acknowledges by hand.
    kept: KeptOutcomes,
    manual_acknowledge: bool,
    /// The outcome that this connection brings next.
    expected: u64,
    /// Those among the outcomes that it has yet to bring.
    gaps: VecDeque<Gap>,
    /// Whether the calls that are reported now stay in `unseen`.
    withholds: bool,
    /// Whether the outcomes that only a listener has heard count as unseen.
    awaits_poll: bool,
    /// What `settled` was when the program last acknowledged.
    settled_when_acknowledged: u64,
    /// Finished calls, in order, whose outcomes the program has yet to be handed. Saves keep them,
    /// and they are not acknowledged. It is empty unless the program acknowledges by hand.
    unseen: VecDeque<PendingCall>,
    /// The last to leave `unseen`, which its handler may yet put back.
    handed_over: Option<Box<PendingCall>>,
    queue: OutcomeQueue,
}

impl Calls {
    pub fn new(saved: Option<Saved>, manual_acknowledge: bool) -> Self {
        let mut calls = Calls {
            manual_acknowledge,
            ..Calls::default()
        };
        if let Some(saved) = saved {
            calls.stream = (saved.stream != NO_STREAM).then_some((saved.world, saved.stream));
            (calls.settled, calls.acknowledged) = (saved.settled, saved.settled);
            (calls.owner, calls.left_streams) = (saved.owner, saved.left_streams);
            let requests = saved.requests.into_iter().zip(1..);
            calls.pending = requests.map(PendingCall::restore).collect();
        }
        calls
    }

    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn stream(&self) -> Option<(WorldId, StreamId)> {
        self.stream
    }

    pub fn settled(&self) -> u64 {
        self.settled
    }

    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    pub fn acknowledge(&mut self, now: Moment) {
        self.settled_when_acknowledged = self.settled;
        self.unseen.retain(|call| !call.is_taken(self.awaits_poll));
        self.release(now, u64::MAX);
    }

    /// Nobody will ask for the outcomes up to here once the program has recorded those that it has had.
    fn releasable(&self) -> u64 {
        self.seen()
            .min(self.kept.last_before_spared(self.acknowledged))
    }

    fn untaken(&self) -> impl Iterator<Item = &PendingCall> {
        self.unseen
            .iter()
            .filter(|call| !call.is_taken(self.awaits_poll))
    }

    /// How long after the last request or acknowledgement an acknowledgement is due.
    pub fn acknowledgement_delay(&self) -> Option<Duration> {
        match (self.acknowledged > self.told, self.sent > 0) {
            (true, true) => Some(STALL),
            (false, true) if self.kept.has_unwanted(self.told) => Some(STALL),
            (false, true) if self.forgettable <= self.told => None,
            (false, false) => None,
            _ => Some(CLIENT_HEARTBEAT_PERIOD),
        }
    }

    /// Requests that wait although all else is acknowledged may be waiting for the outcomes that
    /// nobody wants, and after those for what is forgettable.
    pub fn write_acknowledgement(&mut self, out: &mut Vec<u8>) {
        if self.sent > 0 && self.kept.has_unwanted(self.acknowledged) {
            self.kept.free_unwanted(&mut self.acknowledged);
            if let Some(discard) = self.kept.take_discard(self.acknowledged) {
                ClientMessage::Discard(discard).encode(out);
            }
        } else if self.sent > 0 && self.acknowledged == self.told {
            self.acknowledged = self.acknowledged.max(self.forgettable);
        }
        self.told = self.acknowledged;
        ClientMessage::Acknowledge(self.told).encode(out);
    }

    /// The program has had every outcome up to here.
    fn seen(&self) -> u64 {
        let first = self.untaken().find_map(|call| call.sequence);
        first.map_or(self.settled, |sequence| sequence - 1)
    }

    #[cfg(feature = "net")]
    pub fn withhold_outcomes(&mut self, withholds: bool) {
        self.withholds = withholds;
    }

    /// Returns the setting that it replaces.
    #[cfg(feature = "net")]
    pub fn await_poll(&mut self, awaits: bool) -> bool {
        std::mem::replace(&mut self.awaits_poll, awaits)
    }

    /// Its `Finished` is about to go to a listener.
    #[cfg(feature = "net")]
    pub fn hearing(&mut self, ticket: Ticket) {
        if let Some(call) = self.unseen.iter_mut().rfind(|call| call.ticket == ticket) {
            call.was_heard = true;
        }
    }

    /// A program that has its outcomes from a listener may never poll again. So before its calls
    /// stall, its last acknowledgement counts for those too. That leaves out saved calls, since the
    /// listener may only log, and a restart would then have to report them.
    fn release_heard(&mut self, now: Moment) {
        let (through, before) = (self.settled_when_acknowledged, self.unseen.len());
        (self.unseen).retain(|call| {
            !call.was_heard || call.saved.get() || call.sequence.is_none_or(|it| it > through)
        });
        if self.unseen.len() < before {
            self.release(now, through);
        }
    }

    fn release(&mut self, now: Moment, through: u64) {
        let unseen = BTreeSet::from_iter(self.unseen.iter().flat_map(|call| call.sequence));
        (self.kept).release(now, |sequence| {
            sequence > through || unseen.contains(&sequence)
        });
        self.acknowledged = self.acknowledged.max(self.releasable().min(through));
        self.forgettable = self.forgettable.max(self.seen().min(through));
    }

    /// Its `Finished` is about to go to a handler.
    pub fn reporting(&mut self, ticket: Ticket) {
        if !self.withholds {
            self.hand_over(ticket);
        }
    }

    pub fn hand_over(&mut self, ticket: Ticket) {
        if let Some(at) = self.unseen.iter().rposition(|call| call.ticket == ticket) {
            self.handed_over = self.unseen.remove(at).map(Box::new);
        }
    }

    pub fn queue_outcome(&mut self, finished: &Finished) -> QueuedOutcome {
        let (outcome, receipt) = self.queue.push(finished.clone());
        self.unseen.retain(|call| !call.is_taken_for_good());
        if let Some(mut call) = self
            .handed_over
            .take_if(|call| call.ticket == finished.ticket)
        {
            (call.receipt, call.was_heard) = (Some(receipt), false);
            let at = self.unseen.partition_point(|it| it.ticket < call.ticket);
            self.unseen.insert(at, *call);
        }
        outcome
    }

    pub fn is_unseen(&self, ticket: Ticket) -> bool {
        self.unseen.iter().rev().any(|call| call.ticket == ticket)
    }

    pub fn push(&mut self, ticket: Ticket, label: u64, work: Work, catalog: Option<&Catalog>) {
        let may_number = self.may_number()
            && self.limit.is_none_or(|limit| {
                self.pending.len() < limit as usize
                    && (self.pending.back()).is_none_or(|call| call.sequence.is_some())
            });
        let next = self.next_sequence.as_mut().filter(|_| may_number);
        let mut call = PendingCall {
            ticket,
            label,
            sequence: next.map(take_number),
            mark: self.epoch,
            owner: self.identity,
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
        };
        call.adapt(catalog);
        self.pending.push_back(call);
    }

    pub fn limit(&self) -> Option<u32> {
        self.limit
    }

    /// If it is lifted, the calls that have not been refused by now are sent after all.
    pub fn set_limit(&mut self, limit: Option<u32>) {
        if std::mem::replace(&mut self.limit, limit).is_some() && limit.is_none() {
            self.number_held();
        }
    }

    /// As far as the limit allows.
    pub fn number_held(&mut self) {
        let may_number = self.may_number();
        if let Some(next) = self.next_sequence.as_mut().filter(|_| may_number) {
            let room = self.limit.map_or(usize::MAX, |limit| limit as usize);
            for call in (self.pending.iter_mut().take(room)).filter(|it| it.sequence.is_none()) {
                (call.sequence, call.mark) = (Some(take_number(next)), self.epoch);
            }
        }
    }

    /// The last player's limit is not the next one's.
    fn is_limited(&self) -> bool {
        self.limit.is_some() && !self.has_switched
    }

    /// Calls finish in order, so one without a number waits for those before it.
    pub fn has_one_to_refuse(&self) -> bool {
        self.is_limited() && (self.pending.front()).is_some_and(|call| call.sequence.is_none())
    }

    pub fn next_refused(&mut self) -> Option<Finished> {
        let call = self.pending.pop_front_if(|call| call.sequence.is_none())?;
        call.barred_by_limit.set(true);
        Some(self.finish(call, Some(Outcome::Refused(Refusal::Cancelled))))
    }

    pub fn may_number(&self) -> bool {
        self.identity.is_some() && !self.is_leaving()
    }

    /// The token is now another player's, or may be.
    pub fn switch_player(&mut self) {
        self.stopped();
        (self.identity, self.has_switched) = (None, true);
        // No node has said whose these are, and none will.
        (self.pending.iter_mut())
            .filter(|call| call.owner.is_none() && call.sequence.is_none())
            .for_each(PendingCall::cancel);
    }

    /// Whether it needs a connection that is made with the present token. Nothing more is then asked
    /// as the last player.
    pub fn is_switching(&self) -> bool {
        self.has_switched
    }

    /// Whether it is switching, and no outcome is still to come on this connection.
    pub fn must_switch_now(&self) -> bool {
        self.is_switching() && self.sent == 0
    }

    /// Returns whether the stream is to be given up, although calls may depend on it.
    pub fn evicted(&mut self) -> bool {
        self.evictions = self.evictions.saturating_add(1);
        self.shut_outs = (self.shut_outs + 1) % SHUT_OUTS_MAX;
        if self.shut_outs > 0 {
            return false;
        }
        for call in (self.pending.iter_mut()).filter(|call| call.sequence.is_some()) {
            call.may_have_run |= call.saved_since.get().is_some();
            let has_own_id = matches!(call.intent_in_effect(), Intent::Run | Intent::Cancel);
            if call.may_have_run && has_own_id && !call.id_taken {
                call.lookup = Some(Box::new(Lookup::Due { mark: call.mark }));
            }
        }
        true
    }

    /// After a Welcome. Each of those calls keeps its place by a cancellation, once it has its answer.
    pub fn look_up_left(&mut self, questions: &mut Questions) {
        for call in &mut self.pending {
            if let Some(&Lookup::Due { mark }) = call.lookup.as_deref()
                && let Some(request) = call.unknown_as()
            {
                questions.push(call.ticket, ClientMessage::Lookup(request));
                call.lookup = Some(Box::new(Lookup::Asked { mark }));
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
        let Some(call) = self.position(ticket).map(|at| &mut self.pending[at]) else {
            return false;
        };
        let Some(lookup @ &mut Lookup::Asked { mark }) = call.lookup.as_deref_mut() else {
            return false;
        };
        call.has_flipped_mark = origin.mark == flipped(mark);
        *lookup = Lookup::Answered(match found {
            // Release 0.1.0 saved no mark, and any twin's connection came after the stream's first.
            Found::Outcome(outcome) if origin.mark == mark.max(1) || call.has_flipped_mark => {
                Some(outcome.clone())
            }
            _ => None,
        });
        call.answered_in(origin.call, catalog);
        true
    }

    pub fn answered_in(&mut self, sequence: u64, id: CallId, catalog: Option<&Catalog>) {
        // A call that is looked up has its outcome on another stream.
        if let Some(call) = self
            .pending
            .iter_mut()
            .find(|it| it.sequence == Some(sequence))
            && call.lookup.is_none()
        {
            call.answered_in(Some(id), catalog);
        }
    }

    /// Whether the stream is to be left to another client, so that new calls wait for a new one.
    fn is_leaving(&self) -> bool {
        self.evictions
            >= if self.is_older {
                OLDER_EVICTIONS_MAX
            } else {
                EVICTIONS_MAX
            }
    }

    /// `None` if the next Hello is a sign-in.
    pub fn signed_in_at(&self) -> Option<u64> {
        self.sign_in
    }

    /// Only the program can start the client again, and that is a sign-in.
    pub fn stopped(&mut self) {
        self.sign_in = None;
        self.sign_in_id = self.sign_in_id.wrapping_add(1).max(1);
    }

    /// Whether to wait before taking the stream back, so that a newer client can finish its calls and leave.
    pub fn gives_way(&self) -> bool {
        self.is_older && self.evictions > EVICTIONS_MAX
    }

    /// Whether it is leaving, and no call depends on the stream any more.
    pub fn must_leave_now(&self) -> bool {
        self.is_leaving() && (self.pending.front()).is_none_or(|call| call.sequence.is_none())
    }

    fn position(&self, ticket: Ticket) -> Option<usize> {
        self.pending
            .binary_search_by_key(&ticket, |call| call.ticket)
            .ok()
    }

    pub fn is_pending(&self, ticket: Ticket) -> bool {
        self.position(ticket).is_some()
    }

    pub fn request_id(&self, ticket: Ticket) -> Option<RequestId> {
        let call = &self.pending[self.position(ticket)?];
        // The number of a cancellation that only keeps a call's place is not the call's.
        match call.intent_in_effect() {
            Intent::Run | Intent::Cancel => Some(RequestId {
                stream: self.stream?.1,
                sequence: call.sequence?,
            }),
            Intent::ReportUnknownAs(request) => Some(request),
            Intent::ReportUnknown | Intent::ReportOverloaded => None,
        }
    }

    /// Returns whether the call is pending.
    fn change(&mut self, ticket: Ticket, change: impl FnOnce(&mut PendingCall)) -> bool {
        let position = self.position(ticket);
        position.map(|at| change(&mut self.pending[at])).is_some()
    }

    pub fn cancel(&mut self, ticket: Ticket) -> bool {
        self.change(ticket, PendingCall::cancel)
    }

    pub fn expire(&mut self, ticket: Ticket, expiry: Expiry) {
        self.change(ticket, |call| call.expiry = expiry);
    }

    pub fn predict(&mut self, ticket: Ticket, prediction: Prediction) -> bool {
        self.change(ticket, |call| call.prediction = Some(prediction))
    }

    /// A snapshot comes before the outcomes of the calls that it shows, so it may show any that were sent.
    pub fn drop_sent_predictions(&mut self) {
        (self.pending.iter_mut().take(self.sent)).for_each(|call| call.prediction = None);
    }

    /// In the order of their calls.
    pub fn predictions(&self) -> impl Iterator<Item = &Prediction> {
        self.pending.iter().flat_map(|call| &call.prediction)
    }

    pub fn cancel_all(&mut self) {
        self.pending.iter_mut().for_each(PendingCall::cancel);
    }

    /// The rows by which the program chose its calls may have been erased, so none of them is to run.
    pub fn history_lost(&mut self) {
        let stream = self.stream.map_or(NO_STREAM, |(_, stream)| stream);
        for call in &mut self.pending {
            match call.sequence {
                Some(_) => call.report_unknown(stream),
                None => call.cancel(),
            }
        }
    }

    fn left_stream_of_hello(&self) -> Option<usize> {
        (self.left_streams.iter()).position(|it| it.owner == self.player_sent)
    }

    /// The Hello's stream cannot be had. `is_gone` if a node has said so, as it also does to another
    /// player. Each call that may have run there keeps its place on the next stream by a cancellation,
    /// so it finishes only once the cache shows what it did.
    pub fn stream_refused(&mut self, now: Moment, is_gone: bool) {
        // Unless the stream has expired, a twin may have run a saved call, however new the save is.
        if let Some((_, stream)) = self.stream
            && (!is_gone || self.identity.is_none())
        {
            (self.pending.iter_mut())
                .filter(|call| !call.may_have_run && call.saved_since.get().is_some())
                .for_each(|call| call.report_unknown(stream));
        }
        let is_on_its_way = self.pending.front().is_some_and(|call| call.may_have_run);
        let owner = self.owner;
        let is_anothers = owner != 0 && owner != self.player_sent;
        match (self.stream, self.left_stream_of_hello()) {
            (Some((world, stream)), _) if is_on_its_way && is_anothers => {
                self.left_streams.push(LeftStream {
                    world,
                    stream,
                    owner,
                });
                if self.left_streams.len() > LEFT_STREAMS_MAX {
                    self.left_streams.remove(0);
                }
            }
            (None, Some(at)) => _ = self.left_streams.remove(at),
            _ => {}
        }
        let stream = self.stream.map_or(NO_STREAM, |(_, stream)| stream);
        for call in (self.pending.iter_mut()).take_while(|call| call.is_in_doubt(now)) {
            call.may_have_run = true;
            call.report_unknown(stream);
        }
        self.lose_stream();
    }

    pub fn welcomed(&mut self, welcome: &Welcome, catalog: Option<&Catalog>) -> Result<(), Reason> {
        let stream = (welcome.world, welcome.stream);
        let settled = self.settled.max(welcome.acknowledged);
        let is_sound = |gap: &Gap| (gap.first..welcome.next_sequence).contains(&gap.last);
        if *self.stream.get_or_insert(stream) != stream
            || welcome.next_sequence <= settled
            || !welcome.gaps.iter().all(is_sound)
        {
            let problem = "the Welcome is for another stream, or has forgotten outcomes";
            return Err(Reason::Protocol(problem.into()));
        }
        // The node finds an erased outcome only up to the Hello's `settled`, and a save's may be lower.
        let numbers = self.pending.iter().flat_map(|call| call.sequence);
        let to_send = numbers.filter(|&number| number >= welcome.next_sequence);
        if to_send
            .zip(welcome.next_sequence..)
            .any(|(number, due)| number != due)
        {
            return Err(Reason::Node(CloseReason::OtherWorld));
        }
        if let Some(at) = (self.left_streams.iter()).position(|it| (it.world, it.stream) == stream)
        {
            self.left_streams.remove(at);
            self.evictions = EVICTIONS_MAX;
        }
        self.shut_outs = 0;
        if !self.has_switched {
            self.sign_in.get_or_insert(welcome.signed_in_at);
        }
        self.is_older =
            !self.is_leaving() && self.sign_in.is_some_and(|it| it < welcome.signed_in_at);
        self.owner = (welcome.token.as_deref()).map_or(self.player_sent, player_hash);
        self.settled = settled;
        self.acknowledged = self.acknowledged.max(welcome.acknowledged);
        self.told = welcome.acknowledged;
        self.expected = welcome.acknowledged + 1;
        (self.gaps, self.kept.owes_discard) = (welcome.gaps.clone().into(), true);

        let highest = self.pending.iter().rev().find_map(|call| call.sequence);
        let mut next = welcome.next_sequence.max(highest.unwrap_or(0) + 1);
        self.epoch = welcome.mark;
        self.identity = (!self.has_switched).then_some(welcome.identity);
        let may_number = self.may_number();
        for call in &mut self.pending {
            if let Some(identity) = self.identity
                && *call.owner.get_or_insert(identity) != identity
            {
                call.cancel();
            }
            match call.sequence {
                Some(sequence) => {
                    // A client with the same save may have sent it.
                    call.may_have_run |= sequence < welcome.next_sequence;
                    let kept = mark_of_outcome(welcome, sequence);
                    if call.lookup.is_none() {
                        call.has_flipped_mark = kept == Some(flipped(call.mark));
                        if kept.is_some() {
                            call.answered_in(None, catalog);
                        }
                    }
                    call.id_taken = kept.is_some_and(|mark| match call.mark {
                        // Any twin's connection came after the stream's first.
                        0 => mark != 1 && self.epoch > 2,
                        own => mark != own && mark != flipped(own),
                    });
                }
                None if may_number => {
                    (call.sequence, call.mark) = (Some(take_number(&mut next)), self.epoch);
                }
                None => {}
            }
        }
        self.next_sequence = Some(next);
        let has_outcome =
            |call: &PendingCall| call.sequence.is_some_and(|at| at < welcome.next_sequence);
        self.sent = self.pending.partition_point(has_outcome);
        Ok(())
    }

    /// After a Welcome: whether a request's outcome was let go since its save.
    pub fn has_forgotten(&self) -> bool {
        (self.pending.iter().flat_map(|call| call.sequence)).any(|number| {
            number <= self.settled
                || (self.gaps.iter()).any(|it| (it.first..=it.last).contains(&number))
        })
    }

    /// After a snapshot or an outcome: the next request whose outcome was let go since its save. They
    /// are taken one by one, so that a save that is made on hearing of one still holds the others.
    pub fn next_forgotten(&mut self) -> Option<Finished> {
        let is_forgotten =
            |call: &mut PendingCall| call.sequence.is_some_and(|at| at <= self.settled);
        let call = self.pending.pop_front_if(is_forgotten)?;
        self.sent -= 1;
        Some(self.finish(call, None))
    }

    /// For when the schema has changed, since a save may come before the calls are sent.
    pub fn adapt(&mut self, catalog: Option<&Catalog>) {
        self.pending.iter_mut().for_each(|call| call.adapt(catalog));
    }

    pub fn newest(&self) -> Option<Ticket> {
        Some(self.pending.back()?.ticket)
    }

    pub fn first_unsent(&self) -> Option<Ticket> {
        Some(self.pending.get(self.sent)?.ticket)
    }

    /// Whether the next request is a call that this schema lacks, or whose arguments or results do not fit it.
    pub fn is_next_unknown_to(&self, catalog: &Catalog) -> bool {
        self.pending.get(self.sent).is_some_and(|call| {
            matches!(&call.work, Work::Call { target, arguments }
                if call.intent_in_effect() == Intent::Run && !catalog.serves(target, arguments))
        })
    }

    /// The next request that the window has room for, or the `Discard` that makes the room.
    pub fn next_request(
        &mut self,
        now: Moment,
        clock: &ServerClock,
        catalog: Option<&Catalog>,
    ) -> Option<ClientMessage> {
        let call = self.pending.get(self.sent)?;
        let waits = call.awaits_lookup() || call.expiry.awaits_clock(now, clock);
        let sequence = call.sequence.filter(|_| !waits)?;
        if !self.make_room_for(sequence) {
            self.release_heard(now);
            if !self.make_room_for(sequence) {
                return None;
            }
        }
        if let Some(discard) = self.kept.take_discard(self.acknowledged) {
            return Some(ClientMessage::Discard(discard));
        }
        let call = &mut self.pending[self.sent];
        self.sent += 1;
        call.adapt(catalog);
        call.may_have_run = true;
        let cancellation = Action::Refuse(Refusal::Cancelled);
        let mut request = Request::new(sequence, self.acknowledged, cancellation);
        request.mark = Some(call.mark).filter(|&mark| mark != 0 && mark != self.epoch);
        match (call.intent_in_effect(), &mut call.work) {
            (Intent::Run, Work::Call { target, arguments }) => {
                let address = catalog.and_then(|catalog| {
                    if call.floats {
                        catalog.float(target, arguments);
                    }
                    catalog.address(target, arguments)
                });
                let expiry = call.expiry.time(now, clock);
                request.counted_ms = expiry.map_or(0, |it| it.counted_ms);
                request.floats = call.floats;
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
        self.told = self.acknowledged;
        Some(ClientMessage::Request(request))
    }

    fn make_room_for(&mut self, sequence: u64) -> bool {
        let requests = sequence.saturating_sub(self.settled);
        if self.kept.make_room_for(requests, &mut self.acknowledged) {
            // Those that the program has not taken by now leave its saves too.
            (self.unseen).retain(|call| {
                call.sequence.is_none_or(|it| self.kept.contains(it)) || call.is_wanted.get()
            });
        }
        // Outcomes of calls that this process does not know must get no call refused. So while there
        // are any, a request waits until the results before it would fit at their largest.
        let to_come = requests.saturating_sub(1) as usize;
        let has_forgettable = self.forgettable > self.acknowledged || to_come > self.sent;
        self.kept.has_room_for(requests)
            && (!has_forgettable
                || self.kept.bytes() + to_come * RESULT_BYTES_MAX <= ROOM_FOR_RESULTS)
    }

    pub fn expected(&self) -> u64 {
        self.expected
    }

    /// Returns `None` for a repeat, and for a request that an earlier process made after its save.
    pub fn settle(&mut self, sequence: u64, outcome: Outcome) -> Result<Option<Finished>, Reason> {
        let first_unsent = self.pending.get(self.sent).and_then(|call| call.sequence);
        if sequence != self.expected || Some(sequence) >= first_unsent.or(self.next_sequence) {
            return Err(Reason::Protocol(format!(
                "outcome {sequence} is out of turn"
            )));
        }
        let gap = self.gaps.pop_front_if(|gap| gap.first == sequence + 1);
        let (through, is_repeat) = (gap.map_or(sequence, |it| it.last), sequence <= self.settled);
        (self.expected, self.settled) = (through + 1, self.settled.max(through));
        let call = (self.pending).pop_front_if(|call| call.sequence == Some(sequence));
        if !self.manual_acknowledge {
            self.acknowledged = self.settled;
        } else if !is_repeat {
            self.keep(sequence, &outcome, call.as_ref());
        }
        let Some(call) = call else {
            if !is_repeat && sequence == self.forgettable.max(self.acknowledged) + 1 {
                self.forgettable = through;
            }
            return Ok(None);
        };
        self.sent -= 1;
        Ok(Some(self.finish(call, Some(outcome))))
    }

    fn keep(&mut self, sequence: u64, outcome: &Outcome, call: Option<&PendingCall>) {
        if matches!(outcome, Outcome::Refused(Refusal::MemoryFull(_))) {
            self.kept.stop_sparing();
        }
        self.kept.push(Kept {
            sequence,
            bytes: outcome.to_bytes().len(),
            wanted_by: match call.filter(|call| !call.id_taken) {
                None => WantedBy::AnotherClient,
                Some(call) if call.is_wanted.get() => WantedBy::Program,
                Some(_) => WantedBy::Nobody,
            },
        });
    }

    /// Gives the stream up. The requests wait for a new one.
    pub fn lose_stream(&mut self) {
        let mut pending = std::mem::take(&mut self.pending);
        for call in &mut pending {
            (call.sequence, call.saved_since) = (None, Cell::new(None));
            call.saved.set(false);
        }
        let mut unseen = std::mem::take(&mut self.unseen);
        for call in &mut unseen {
            call.report_unknown(self.stream.map_or(NO_STREAM, |(_, stream)| stream));
            call.sequence = None;
        }
        *self = Calls {
            pending,
            unseen,
            withholds: self.withholds,
            awaits_poll: self.awaits_poll,
            queue: std::mem::take(&mut self.queue),
            identity: self.identity,
            sign_in: self.sign_in,
            sign_in_id: self.sign_in_id,
            has_switched: self.has_switched,
            left_streams: std::mem::take(&mut self.left_streams),
            ..Calls::new(None, self.manual_acknowledge)
        };
    }

    fn finish(&mut self, call: PendingCall, outcome: Option<Outcome>) -> Finished {
        let mut finished = Finished {
            ticket: call.ticket,
            label: call.label,
            request: RequestId {
                stream: call.sequence.and(self.stream).map_or(NO_STREAM, |it| it.1),
                sequence: call.sequence.unwrap_or(0),
            },
            // A cancellation is of the ID, whoever sent it.
            id_taken: call.id_taken && outcome != Some(Outcome::Refused(Refusal::Cancelled)),
            outcome,
            target: match &call.work {
                Work::Call { target, .. } if call.has_flipped_mark => Some(target.in_own_types()),
                Work::Call { target, .. } => Some(target.clone()),
                Work::Publish(_) => None,
            },
        };
        // It was never sent. Any number that it has is that of the cancellation which kept its place.
        if call.intent_in_effect() == Intent::ReportOverloaded {
            finished.outcome = Some(Outcome::Refused(Refusal::Overloaded));
            (finished.request, finished.id_taken) = (NO_REQUEST, false);
        }
        if let Some(request) = call.unknown_as() {
            let found = match call.lookup.as_deref() {
                // If this stream is gone too, the world may have been rolled back since the look-up.
                Some(Lookup::Answered(found)) if finished.outcome.is_some() => found.clone(),
                _ => None,
            };
            (finished.request, finished.outcome, finished.id_taken) = (request, found, false);
        }
        finished.outcome.take_if(|_| finished.id_taken);
        finished.id_taken &= call.mark != 0;
        if self.manual_acknowledge {
            self.unseen.push_back(call);
        }
        finished
    }
}

/// SDKs of 39af10a5 send a call under this mark if it goes to a later version than its saves name.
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

fn take_number(next: &mut u64) -> u64 {
    std::mem::replace(next, *next + 1)
}
