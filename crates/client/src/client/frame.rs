//! Reads a node's frames, strictly in order.
//!
//! A frame that does not continue from the last offset announced, or that does not fit the cache,
//! ends the connection with the cache as it was after the last whole transaction.

use super::{Client, Handler};
use crate::{Cause, Changes, Event, Finished, Reason, Update};
use std::cell::Cell;
use std::time::Duration;
use worldkeep_protocol::ServerMessage;
use worldkeep_protocol::ops::{self, Item};
use worldkeep_protocol::packed::Room;
use worldkeep_schema::{Codec, Moment, Offset, Outcome, Reader};

thread_local! {
    /// Where all of a thread's clients unpack their frames.
    static ROOM: Cell<Room> = Cell::default();
    /// Counts the frames of all its clients.
    static TURN: Cell<u32> = const { Cell::new(0) };
}

/// After so few frames of other clients, a client's rows are still in the processor's cache.
const WARM_TURNS_MAX: u32 = 32;

/// A transaction whose operations are being applied.
struct Open<'a> {
    offset: Offset,
    tag: &'a [u8],
    /// The bytes that were left in the frame at its start.
    bytes_left: usize,
}

impl Client {
    /// One binary WebSocket message has arrived.
    pub fn received(&mut self, now: Moment, frame: &[u8], handler: &mut impl Handler) {
        self.catch_up(handler);
        let mut changes = std::mem::take(&mut self.rest.changes);
        self.received_using(now, frame, &mut changes, handler);
        self.rest.changes = changes;
        self.pass_panic_on();
    }

    /// As [`Client::received`], but stops once `is_late`. What it then returns must be received next.
    pub fn received_within(
        &mut self,
        now: Moment,
        frame: &[u8],
        handler: &mut impl Handler,
        is_late: impl Fn() -> bool,
    ) -> Option<Vec<u8>> {
        self.catch_up(handler);
        // A handler's panic would lose the rest, so it comes out of the next poll.
        self.received_until(now, frame, &mut Changes::default(), handler, is_late)
    }

    /// Lets many clients share one `Changes`, which then stays in the processor's cache.
    #[inline]
    pub(crate) fn received_using(
        &mut self,
        now: Moment,
        frame: &[u8],
        changes: &mut Changes,
        handler: &mut impl Handler,
    ) {
        self.receive(now, frame, changes, handler, None);
    }

    /// If `is_late`, stops between two transactions or inside a block, and returns the rest as a frame of its own.
    #[inline]
    pub(crate) fn received_until(
        &mut self,
        now: Moment,
        frame: &[u8],
        changes: &mut Changes,
        handler: &mut impl Handler,
        is_late: impl Fn() -> bool,
    ) -> Option<Vec<u8>> {
        self.receive(now, frame, changes, handler, Some(&is_late))
    }

    #[inline]
    fn receive(
        &mut self,
        now: Moment,
        frame: &[u8],
        changes: &mut Changes,
        handler: &mut impl Handler,
        is_late: Option<&dyn Fn() -> bool>,
    ) -> Option<Vec<u8>> {
        if !self.session.is_connected() || self.session.is_left_unwelcomed {
            return None;
        }
        self.heard(now);
        if !std::mem::take(&mut self.session.awaits_rest) {
            self.session.bytes_received += frame.len() as u64;
        }
        let frame = self.rest.parts.join(frame).unwrap_or_else(|error| {
            self.lose(now, error.into(), handler);
            None
        })?;
        // A handler may serve another client, or the thread may be ending.
        let mut room = ROOM.try_with(Cell::take).unwrap_or_default();
        let rest = match self.rest.unpacker.unpack(&frame, &mut room) {
            Ok(plain) => {
                self.session.last_was_packed = !std::ptr::eq(plain, &*frame);
                let starts = self.rest.unpacker.take_operation_starts();
                let turn = TURN.replace(TURN.get().wrapping_add(1));
                if turn.wrapping_sub(std::mem::replace(&mut self.rest.turn, turn)) > WARM_TURNS_MAX
                {
                    self.cache.look_ahead(plain, starts);
                }
                self.receive_plain(now, plain, changes, handler, is_late)
            }
            Err(error) => {
                self.lose(now, broken(error.to_string()), handler);
                None
            }
        };
        _ = ROOM.try_with(|it| it.set(room));
        rest
    }

    #[inline]
    fn receive_plain(
        &mut self,
        now: Moment,
        frame: &[u8],
        changes: &mut Changes,
        handler: &mut impl Handler,
        is_late: Option<&dyn Fn() -> bool>,
    ) -> Option<Vec<u8>> {
        match self.read_frame(now, frame, changes, handler, is_late) {
            Ok(None) => None,
            Ok(Some(bytes_left)) => {
                let mut rest = self.session.announced.0.to_bytes();
                rest.extend_from_slice(&frame[frame.len() - bytes_left..]);
                self.session.awaits_rest = true;
                Some(rest)
            }
            Err(reason) => {
                self.cache.undo(changes);
                self.lose(now, reason, handler);
                None
            }
        }
    }

    /// Returns how many bytes it left unread, if it stopped early.
    #[inline]
    fn read_frame(
        &mut self,
        now: Moment,
        frame: &[u8],
        changes: &mut Changes,
        handler: &mut impl Handler,
        is_late: Option<&dyn Fn() -> bool>,
    ) -> Result<Option<usize>, Reason> {
        let mut reader = Reader::new(frame);
        let from = Offset(reader.varint()?);
        if from != self.session.announced {
            return Err(self.explain_gap(from, &mut reader));
        }
        let mut open = None;
        loop {
            let bytes_left = reader.rest().len();
            if self.session.is_in_block && !self.continue_block(now, handler, is_late)? {
                return Ok(Some(bytes_left));
            }
            if bytes_left == 0 {
                break;
            }
            let item = ops::read_item(&mut reader)?;
            if let Some(transaction) = &open {
                if self.cache.apply(&item, &mut reader, changes)? {
                    continue;
                }
                if let Item::Committed { value } = item {
                    self.commit_own(transaction, value, reader.rest().len(), changes, handler)?;
                    open = None;
                    continue;
                }
                self.commit(transaction, None, bytes_left, changes, handler);
                open = None;
            }
            match item {
                Item::Transaction { .. }
                    if is_late.is_some_and(|it| it()) && self.session.announced != from =>
                {
                    return Ok(Some(bytes_left));
                }
                Item::Transaction {
                    advance,
                    elapsed_ms,
                    tag,
                } => {
                    self.session.time.0 = self.session.time.0.saturating_add(elapsed_ms);
                    let offset = self.advanced(advance)?;
                    open = Some(Open {
                        offset,
                        tag,
                        bytes_left,
                    });
                }
                Item::Outcome { sequence, outcome } => self.outcome(sequence, outcome, handler)?,
                Item::Message(message) => {
                    if matches!(*message, ServerMessage::Welcome(_)) {
                        self.peek_at_schema(reader.clone());
                    }
                    self.message(now, *message, handler)?;
                }
                Item::Unknown => {}
                _ => return Err(broken("a row or a result outside a transaction")),
            }
        }
        if let Some(transaction) = &open {
            self.commit(transaction, None, 0, changes, handler);
        }
        Ok(None)
    }

    /// A node that could not read the Hello does not know its offset, and may still say why.
    #[cold]
    fn explain_gap(&self, from: Offset, reader: &mut Reader<'_>) -> Reason {
        if let Ok(Item::Message(message)) = ops::read_item(reader)
            && let ServerMessage::Close(reason) = *message
        {
            return Reason::Node(reason);
        }
        let last = self.session.announced;
        broken(format!(
            "a frame continues from offset {from}, but the last was {last}"
        ))
    }

    #[inline]
    fn advanced(&self, advance: u64) -> Result<Offset, Reason> {
        match self.session.announced.0.checked_add(advance) {
            Some(offset) if advance > 0 && self.session.has_rows => Ok(Offset(offset)),
            _ => Err(broken("a transaction is out of order")),
        }
    }

    #[inline(always)]
    fn commit(
        &mut self,
        open: &Open<'_>,
        call: Option<&Finished>,
        bytes_left: usize,
        changes: &mut Changes,
        handler: &mut impl Handler,
    ) {
        (self.cache.offset, self.session.announced) = (open.offset, open.offset);
        let update = Update {
            cause: Cause::Transaction,
            offset: open.offset,
            time: self.session.time.into(),
            tag: open.tag,
            changes,
            call,
            lacks_events: changes.lacks_events,
            bytes: open.bytes_left - bytes_left,
        };
        self.tell(handler, Event::Update(update));
        changes.clear();
    }

    fn commit_own(
        &mut self,
        open: &Open<'_>,
        value: &[u8],
        bytes_left: usize,
        changes: &mut Changes,
        handler: &mut impl Handler,
    ) -> Result<(), Reason> {
        let outcome = Outcome::Committed {
            offset: open.offset,
            value: value.to_vec(),
        };
        let call = self.settle(self.rest.calls.stream.expected(), outcome)?;
        let own = call.as_ref().filter(|call| call.outcome.is_some());
        self.commit(open, own, bytes_left, changes, handler);
        if let Some(call) = &call {
            self.report(call, handler);
        }
        self.report_forgotten(handler);
        Ok(())
    }

    fn outcome(
        &mut self,
        sequence: u64,
        outcome: Outcome,
        handler: &mut impl Handler,
    ) -> Result<(), Reason> {
        if matches!(outcome, Outcome::Committed { offset, .. } if offset > self.cache.offset) {
            return Err(broken("a call's result came before its changes"));
        }
        if matches!(&outcome, Outcome::Refused(refusal) if refusal.is_expired()) {
            self.rest.clock.note_expiry();
        }
        if let Some(call) = self.settle(sequence, outcome)? {
            self.report(&call, handler);
        }
        self.report_forgotten(handler);
        Ok(())
    }

    pub(super) fn report(&mut self, call: &Finished, handler: &mut impl Handler) {
        if !self.is_interrupted() {
            self.unseen().reporting(call.ticket);
        }
        self.tell(handler, Event::Finished(call));
    }

    pub(super) fn report_forgotten(&mut self, handler: &mut impl Handler) {
        while let Some(call) = self.rest.calls.next_forgotten() {
            self.report(&call, handler);
        }
    }

    fn settle(&mut self, sequence: u64, outcome: Outcome) -> Result<Option<Finished>, Reason> {
        // The window has moved.
        self.session.has_work = true;
        let call = self.rest.calls.settle(sequence, outcome)?;
        let (now, pending) = (self.session.heard_at, self.rest.calls.pending.len());
        self.rest.uploads.answered(now, sequence);
        self.session.upload_patience = Duration::ZERO;
        if let Some(took) = self.rest.link_patience.answered(now, pending) {
            self.measured_round_trip(took);
        }
        Ok(call)
    }
}

#[cold]
pub(super) fn broken(problem: impl Into<String>) -> Reason {
    Reason::Protocol(problem.into())
}
