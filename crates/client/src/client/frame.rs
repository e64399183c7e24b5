//! Reads a node's frames, strictly in order.
//!
//! A frame that does not continue from the last offset announced, or that does not fit the cache,
//! ends the connection with the cache as it was after the last whole transaction.

use super::drive::Phase;
use super::{Client, Handler};
use crate::{Cause, Changes, Event, Finished, QueryRows, Reason, Update};
use worldkeep_protocol::ops::{self, Item};
use worldkeep_protocol::{Block, ClientMessage, FRAME_BYTES_MAX, ServerMessage, Welcome};
use worldkeep_schema::{Codec, Moment, Offset, Outcome, Reader};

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
        let mut changes = std::mem::take(&mut self.rest.changes);
        self.received_using(now, frame, &mut changes, handler);
        self.rest.changes = changes;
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
        self.received_until(now, frame, changes, handler, || false);
    }

    /// Stops between two transactions if `is_late`, and returns the rest as a frame of its own.
    #[inline]
    pub(crate) fn received_until(
        &mut self,
        now: Moment,
        frame: &[u8],
        changes: &mut Changes,
        handler: &mut impl Handler,
        is_late: impl Fn() -> bool,
    ) -> Option<Vec<u8>> {
        if !self.session.is_connected() {
            return None;
        }
        self.heard(now);
        self.session.bytes_received += frame.len() as u64;
        match self.read_frame(now, frame, changes, handler, is_late) {
            Ok(0) => None,
            Ok(bytes_left) => {
                let mut rest = self.session.announced.0.to_bytes();
                rest.extend_from_slice(&frame[frame.len() - bytes_left..]);
                self.session.bytes_received -= rest.len() as u64;
                Some(rest)
            }
            Err(reason) => {
                self.cache.undo(changes);
                self.lose(now, reason, handler);
                None
            }
        }
    }

    /// Returns how many bytes it left unread.
    #[inline]
    fn read_frame(
        &mut self,
        now: Moment,
        frame: &[u8],
        changes: &mut Changes,
        handler: &mut impl Handler,
        is_late: impl Fn() -> bool,
    ) -> Result<usize, Reason> {
        let mut reader = Reader::new(frame);
        let from = Offset(reader.varint()?);
        if from != self.session.announced {
            return Err(self.explain_gap(from, &mut reader));
        }
        let mut open = None;
        while !reader.is_empty() {
            let bytes_left = reader.rest().len();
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
                Item::Transaction { .. } if is_late() && self.session.announced != from => {
                    return Ok(bytes_left);
                }
                Item::Transaction { advance, tag } => {
                    let offset = self.advanced(advance)?;
                    open = Some(Open {
                        offset,
                        tag,
                        bytes_left,
                    });
                }
                Item::Outcome { sequence, outcome } => self.outcome(sequence, outcome, handler)?,
                Item::Message(message) => self.message(now, *message, changes, handler)?,
                _ => return Err(broken("a row or a result outside a transaction")),
            }
        }
        if let Some(transaction) = &open {
            self.commit(transaction, None, 0, changes, handler);
        }
        Ok(0)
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
    fn follows_world(&self) -> bool {
        matches!(self.session.phase, Phase::Live | Phase::Closing) && !self.session.in_block
    }

    #[inline]
    fn advanced(&self, advance: u64) -> Result<Offset, Reason> {
        match self.session.announced.0.checked_add(advance) {
            Some(offset) if advance > 0 && self.follows_world() => Ok(Offset(offset)),
            _ => Err(broken("a transaction is out of order")),
        }
    }

    #[inline]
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
            tag: open.tag,
            changes,
            call,
            bytes: open.bytes_left - bytes_left,
        };
        handler(self, Event::Update(update));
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
        let call = self.settle(self.rest.calls.expected(), outcome)?;
        self.commit(open, call.as_ref(), bytes_left, changes, handler);
        if let Some(call) = &call {
            handler(self, Event::Finished(call));
        }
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
        if let Some(call) = self.settle(sequence, outcome)? {
            handler(self, Event::Finished(&call));
        }
        Ok(())
    }

    fn settle(&mut self, sequence: u64, outcome: Outcome) -> Result<Option<Finished>, Reason> {
        // The window has moved.
        self.session.has_work = true;
        self.rest.calls.settle(sequence, outcome)
    }

    fn message(
        &mut self,
        now: Moment,
        message: ServerMessage,
        changes: &mut Changes,
        handler: &mut impl Handler,
    ) -> Result<(), Reason> {
        // An answer makes room for the next question.
        self.session.has_work |= !matches!(message, ServerMessage::Progress(_));
        match (message, self.session.phase) {
            (ServerMessage::Close(reason), _) => return Err(Reason::Node(reason)),
            (ServerMessage::Welcome(welcome), Phase::Greeting) => {
                self.welcome(now, welcome, handler)?;
            }
            (ServerMessage::Welcome(_), _)
            | (_, Phase::Opening | Phase::Opened | Phase::Greeting) => {
                return Err(broken("the Welcome is missing or repeated"));
            }
            (ServerMessage::Schema { hash, schema }, _) => {
                self.rest.catalog = Some(self.rest.shared_catalog.intern(hash, schema));
                handler(self, Event::Schema);
            }
            (ServerMessage::Resumed { shapes }, phase) => {
                if phase != Phase::Syncing
                    || !self.rest.resumable
                    || !self.cache.has_shapes(&shapes)
                {
                    return Err(broken(
                        "the session was resumed with other tables than it had",
                    ));
                }
                self.go_live(now);
                handler(self, Event::Resumed);
            }
            (ServerMessage::BlockStart(block), _) => self.start_block(block)?,
            (ServerMessage::Piece(piece), _) => match &mut self.rest.block {
                Some((_, bytes)) if bytes.is_empty() => *bytes = piece,
                Some((_, bytes)) if bytes.len() <= FRAME_BYTES_MAX => bytes.extend(piece),
                _ => {
                    return Err(broken(
                        "a piece is outside a block, or the block is too large",
                    ));
                }
            },
            (ServerMessage::BlockEnd, _) => self.end_block(now, changes, handler)?,
            (ServerMessage::ChangeRefused(error), _) => {
                let ticket = Some(self.rest.queries.answer(false)?);
                handler(
                    self,
                    Event::QueryRefused {
                        ticket,
                        error: &error,
                    },
                );
            }
            (ServerMessage::Rows { ticket, rows }, _) => {
                let rows = match rows {
                    Ok(rows) => Ok(QueryRows::read(rows)?),
                    Err(error) => Err(error),
                };
                let ticket = self.rest.questions.answer(
                    |asked| matches!(asked, ClientMessage::Query { ticket: ours, .. } if *ours == ticket),
                )?;
                handler(
                    self,
                    Event::Rows {
                        ticket,
                        rows: &rows,
                    },
                );
            }
            (ServerMessage::Found { request, found }, _) => {
                let question = ClientMessage::Lookup(request);
                let ticket = self.rest.questions.answer(|asked| *asked == question)?;
                handler(
                    self,
                    Event::Found {
                        ticket,
                        found: &found,
                    },
                );
            }
            (ServerMessage::Progress(offset), _) => self.progress(offset, handler)?,
        }
        Ok(())
    }

    fn welcome(
        &mut self,
        now: Moment,
        welcome: Welcome,
        handler: &mut impl Handler,
    ) -> Result<(), Reason> {
        let lost = self.rest.calls.welcomed(&welcome)?;
        self.rest.identity = Some(welcome.identity);
        if let Some(token) = welcome.token {
            self.rest.token = token;
        }
        self.enter(Phase::Syncing, now, self.rest.dialer.patience());
        handler(self, Event::Connected { node: self.node() });
        for call in &lost {
            handler(self, Event::Finished(call));
        }
        Ok(())
    }

    fn go_live(&mut self, now: Moment) {
        self.rest.resumable = true;
        if self.session.phase == Phase::Syncing {
            self.enter(Phase::Live, now, 1);
            self.rest.dialer.live(now);
            (self.session.may_send, self.session.has_work) = (true, true);
        }
    }

    fn progress(&mut self, offset: Offset, handler: &mut impl Handler) -> Result<(), Reason> {
        if offset < self.session.announced {
            return Err(broken("the offset went back"));
        }
        self.session.announced = offset;
        if self.follows_world() && offset > self.cache.offset {
            self.cache.offset = offset;
            handler(self, Event::Progress(offset));
        }
        Ok(())
    }

    fn start_block(&mut self, block: Block) -> Result<(), Reason> {
        if self.session.in_block || block.offset < self.cache.offset {
            return Err(broken("a block is out of order"));
        }
        if !block.reset {
            self.rest.queries.expect_answer()?;
        }
        self.session.in_block = true;
        self.rest.block = Some((block, Vec::new()));
        Ok(())
    }

    fn end_block(
        &mut self,
        now: Moment,
        changes: &mut Changes,
        handler: &mut impl Handler,
    ) -> Result<(), Reason> {
        let (block, operations) =
            (self.rest.block.take()).ok_or_else(|| broken("a block ends that did not start"))?;
        let Block {
            offset,
            reset,
            shapes,
        } = block;
        self.session.in_block = false;
        self.cache
            .apply_block(&shapes, reset, &operations, &self.rest.row_types, changes)?;
        (self.cache.offset, self.session.announced) = (offset, offset);

        let mut causes = Vec::new();
        if reset {
            causes.push(Cause::Snapshot);
            causes.extend(
                self.rest
                    .queries
                    .snapshot_applied()
                    .into_iter()
                    .map(Cause::Queries),
            );
            self.go_live(now);
        } else {
            causes.push(Cause::Queries(self.rest.queries.answer(true)?));
        }
        let mut bytes = operations.len();
        for cause in causes {
            let bytes = std::mem::take(&mut bytes);
            let update = Update {
                cause,
                offset,
                tag: &[],
                changes,
                call: None,
                bytes,
            };
            handler(self, Event::Update(update));
            changes.clear();
        }
        Ok(())
    }
}

#[cold]
fn broken(problem: impl Into<String>) -> Reason {
    Reason::Protocol(problem.into())
}
