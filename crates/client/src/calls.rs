//! The client's stream of requests.
//!
//! A request keeps its sequence number from the moment that it may have been sent, and is sent
//! again under that number until its outcome arrives, so it runs at most once. Numbers are given
//! out only after a node has said where the stream stands: a save may be older than the stream.
//!
//! Two clients that share a save can give one number to two requests. So a request also has a mark,
//! the epoch of the connection that numbered it, and takes only an outcome with that mark.

mod call;
mod kept;
mod pending;
mod stream;
mod unseen;

use crate::catalog::Catalog;
use crate::client::ServerClock;
use crate::{Finished, Reason, Saved, Ticket};
use call::PendingCall;
pub(crate) use call::Work;
use kept::KeptOutcomes;
use pending::PendingCalls;
use std::time::Duration;
use stream::Stream;
pub(crate) use unseen::Unseen;
use worldkeep_protocol::{ClientMessage, Features, HistoryMark, Resume, Welcome};
use worldkeep_schema::{Moment, Offset, Outcome, Refusal, StreamId};

/// Stream IDs start at 1.
const NO_STREAM: StreamId = StreamId(0);

/// Its methods are those that change or read several of its parts.
pub(crate) struct Calls {
    pub stream: Stream,
    pub pending: PendingCalls,
    pub kept: KeptOutcomes,
    /// The calls that a limit has refused since a node was last told, and whether this node counts them.
    untold_refusals: u32,
    may_tell_refusals: bool,
}

impl Calls {
    pub fn new(saved: Option<Saved>, manual_acknowledge: bool) -> Self {
        let restore = |it: Saved| (Stream::restore(&it), PendingCalls::restore(it.requests));
        let (stream, pending) = saved.map(restore).unwrap_or_default();
        let kept = KeptOutcomes::new(stream.settled(), manual_acknowledge);
        Calls {
            stream,
            pending,
            kept,
            untold_refusals: 0,
            may_tell_refusals: false,
        }
    }

    /// `now` may be earlier than the true time, which only makes a call doubtful sooner.
    pub fn save(&self, now: Moment, clock: &ServerClock, history: Option<HistoryMark>) -> Saved {
        self.pending.note_saved(now, &self.stream);
        let calls = self.kept.unseen.untaken().chain(self.pending.iter());
        let mut requests = Vec::from_iter(calls.map(|call| call.save(now, clock)));
        requests.sort_by_key(|call| call.sequence == 0);
        let has_requests = requests.iter().any(|call| call.sequence != 0);
        let settled = self.kept.releasable(&self.stream);
        Saved {
            history,
            requests,
            ..self.stream.save(settled, has_requests)
        }
    }

    pub fn push(&mut self, ticket: Ticket, label: u64, work: Work, catalog: Option<&Catalog>) {
        let mut call = PendingCall::new(ticket, label, work, &self.stream);
        call.adapt(catalog);
        self.pending.push(call, &mut self.stream);
    }

    /// For a new connection's Hello.
    pub fn resume(&mut self, offset: Option<Offset>, token: &str) -> Option<Resume> {
        let (world, stream) = self.stream.for_hello(token)?;
        Some(Resume {
            world,
            stream,
            acknowledged: self.kept.acknowledged(),
            offset,
        })
    }

    pub fn welcomed(&mut self, welcome: &Welcome, catalog: Option<&Catalog>) -> Result<(), Reason> {
        self.stream.check(welcome)?;
        self.pending.check(welcome)?;
        let last_number = self.pending.numbers().next_back().unwrap_or(0);
        self.stream.welcomed(welcome, last_number);
        self.kept.welcomed(welcome);
        self.may_tell_refusals = welcome.features.has(Features::REFUSALS);
        self.pending.welcomed(welcome, &mut self.stream, catalog);
        Ok(())
    }

    /// The next request that the window has room for, or the `Discard` that makes the room.
    pub fn next_request(
        &mut self,
        now: Moment,
        clock: &ServerClock,
        catalog: Option<&Catalog>,
    ) -> Option<ClientMessage> {
        let (sequence, sent) = (self.pending.next_to_send(now, clock)?, self.pending.sent());
        if !self.kept.make_room_for(now, sequence, sent, &self.stream) {
            return None;
        }
        if let Some(discard) = self.kept.take_discard() {
            return Some(ClientMessage::Discard(discard));
        }
        let call = self.pending.note_sent();
        let mut request = call.send(now, clock, &self.stream, catalog);
        request.acknowledged = self.kept.tell();
        Some(ClientMessage::Request(request))
    }

    pub fn acknowledgement_delay(&self) -> Option<Duration> {
        self.kept.acknowledgement_delay(self.pending.sent() > 0)
    }

    pub fn write_acknowledgement(&mut self, out: &mut Vec<u8>) {
        (self.kept).write_acknowledgement(self.pending.sent() > 0, out);
    }

    /// Returns `None` for a repeat, and for a request that an earlier process made after its save.
    pub fn settle(&mut self, sequence: u64, outcome: Outcome) -> Result<Option<Finished>, Reason> {
        let is_repeat = sequence <= self.stream.settled();
        let through = (self.stream).advance(sequence, self.pending.first_unsent_number())?;
        let call = self.pending.take_oldest(|it| it == sequence);
        self.kept.follow(&self.stream);
        if !is_repeat {
            self.kept.add(sequence, through, &outcome, call.as_ref());
        }
        Ok(call.map(|call| self.finish(call, Some(outcome))))
    }

    /// The oldest call, if the node's limit has kept it from a number.
    pub fn next_refused(&mut self) -> Option<Finished> {
        let call = self.pending.take_refused()?;
        let finished = self.finish(call, Some(Outcome::Refused(Refusal::Cancelled)));
        if finished.outcome == Some(Outcome::Refused(Refusal::Overloaded)) {
            self.untold_refusals = self.untold_refusals.saturating_add(1);
        }
        Some(finished)
    }

    /// While the limit lasts, they are not worth a packet of their own.
    #[inline]
    pub fn tell_refusals(&mut self) -> Option<ClientMessage> {
        let is_due = self.untold_refusals > 0
            && self.may_tell_refusals
            && (self.pending.limit().is_none() || self.pending.first_unsent_number().is_some());
        is_due.then(|| ClientMessage::Refused(std::mem::take(&mut self.untold_refusals)))
    }

    /// After a Welcome: whether a request's outcome was let go since its save.
    pub fn has_forgotten(&self) -> bool {
        (self.pending.numbers()).any(|number| self.stream.has_forgotten(number))
    }

    /// After a snapshot or an outcome: the next request whose outcome was let go since its save. They
    /// are taken one by one, so that a save that is made on hearing of one still holds the others.
    pub fn next_forgotten(&mut self) -> Option<Finished> {
        let call = self.pending.take_oldest(|it| it <= self.stream.settled())?;
        Some(self.finish(call, None))
    }

    fn finish(&mut self, call: PendingCall, outcome: Option<Outcome>) -> Finished {
        let finished = call.finish(outcome, &self.stream);
        self.kept.add_unseen(call);
        finished
    }

    /// The token is now another player's, or may be.
    pub fn switch_player(&mut self) {
        self.stream.switch_player();
        self.pending.cancel_unowned();
    }

    /// Whether it is switching, and no outcome is still to come on this connection.
    pub fn must_switch_now(&self) -> bool {
        self.stream.is_switching() && self.pending.sent() == 0
    }

    /// Returns whether the stream is to be given up, although calls may depend on it.
    pub fn evicted(&mut self) -> bool {
        let is_shut_out = self.stream.evicted();
        if is_shut_out {
            self.pending.shut_out();
        }
        is_shut_out
    }

    /// Whether it is leaving, and no call depends on the stream any more.
    pub fn must_leave_now(&self) -> bool {
        self.stream.is_leaving() && !self.pending.has_numbers()
    }

    /// The Hello's stream cannot be had. `is_gone` if a node has said so, as it also does to another
    /// player. Each call that may have run there keeps its place on the next stream by a cancellation,
    /// so it finishes only once the cache shows what it did.
    pub fn stream_refused(&mut self, now: Moment, is_gone: bool) {
        self.stream.refused(self.pending.has_one_on_its_way());
        self.pending.stream_refused(now, &self.stream, is_gone);
        self.lose_stream();
    }

    /// Gives the stream up. The requests wait for a new one.
    pub fn lose_stream(&mut self) {
        self.pending.lose_stream();
        self.kept.lose_stream(&self.stream);
        self.stream.lose();
    }
}
