//! Acts on what a frame holds besides transactions and outcomes: the Welcome, blocks and answers.

use super::drive::Phase;
use super::frame::broken;
use super::{Client, Handler};
use crate::cache::Staging;
use crate::{Cause, Event, LookedUp, QueryRows, Reason, Update};
use worldkeep_protocol::ops::{self, Item};
use worldkeep_protocol::{Block, ClientMessage, Millis, ServerMessage, Welcome};
use worldkeep_schema::{Moment, Offset, Reader, Schema, TableKind};

impl Client {
    pub(super) fn message(
        &mut self,
        now: Moment,
        message: ServerMessage,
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
                self.use_schema(hash, schema);
                self.tell(handler, Event::Schema);
            }
            (ServerMessage::Resumed { shapes }, _) => {
                if self.session.has_rows || !self.rest.resumable || !self.cache.has_shapes(&shapes)
                {
                    return Err(broken(
                        "the session was resumed with other tables than it had",
                    ));
                }
                let has_moved = self.session.is_arriving;
                self.go_live(now);
                if !has_moved {
                    self.tell(handler, Event::Resumed);
                }
            }
            (ServerMessage::Block(block, operations), _) => self.begin_block(block, operations)?,
            (ServerMessage::ChangeRefused(error), _) => {
                for ticket in self.rest.queries.answer(false)? {
                    let (ticket, error) = (Some(ticket), &error);
                    self.tell(handler, Event::QueryRefused { ticket, error });
                }
            }
            (ServerMessage::QueriesSuspended(left_out), _) => {
                self.rest.queries.expect_snapshot_without(left_out)?;
            }
            (ServerMessage::QueryRestored(id), _) => self.rest.queries.expect_rows_of(id)?,
            (ServerMessage::TablesKept(_), _) if !self.session.has_rows => {
                return Err(broken("tables are kept before there are any"));
            }
            (ServerMessage::TablesKept(tables), _) => self.session.kept_tables = tables.into(),
            (ServerMessage::Rows { ticket, rows }, _) => {
                let rows = match rows {
                    Ok(rows) => Ok(QueryRows::read(rows)?),
                    Err(error) => Err(error),
                };
                // The cache may be behind the answer.
                if let (Ok(rows), Some(history)) = (&rows, &mut self.rest.history) {
                    history.offset = history.offset.max(rows.offset);
                }
                let ticket = self.rest.questions.answer(
                    |asked| matches!(asked, ClientMessage::Query { ticket: ours, .. } if *ours == ticket),
                )?;
                self.tell(
                    handler,
                    Event::Rows {
                        ticket,
                        rows: &rows,
                    },
                );
            }
            (
                ServerMessage::Found {
                    request,
                    found,
                    origin,
                },
                _,
            ) => {
                let question = ClientMessage::Lookup(request);
                let ticket = self.rest.questions.answer(|asked| *asked == question)?;
                if self.rest.calls.pending.take_found(
                    ticket,
                    &found,
                    origin,
                    self.rest.catalog.as_deref(),
                ) {
                    return Ok(());
                }
                let found = &LookedUp {
                    request,
                    found,
                    origin,
                    catalog: self.rest.catalog.clone(),
                };
                self.tell(handler, Event::Found { ticket, found });
            }
            (ServerMessage::ResultVersion { sequence, call }, _) => {
                self.rest
                    .calls
                    .pending
                    .answered_in(sequence, call, self.rest.catalog.as_deref());
            }
            (ServerMessage::CallLimit(limit), _) => self
                .rest
                .calls
                .pending
                .set_limit(limit, &mut self.rest.calls.stream),
            (ServerMessage::Pong(time), _) => {
                let now = self.exact_time(now);
                self.rest.clock.answered(now, time);
                self.set_alarm(now);
            }
            (ServerMessage::Move(ask), _) => self.asked_to_move(ask),
            (ServerMessage::Fallback(fallback), _) => self.note_fallback(now, &fallback),
            (ServerMessage::MoveAccepted, _) => return Err(broken("an answer to no question")),
            (ServerMessage::Term(term), _) => self.enter_term(term),
            (ServerMessage::Progress(offset), _) => self.progress(offset, handler)?,
        }
        Ok(())
    }

    /// A Welcome numbers the calls, and a handler's save then fixes their types. So its schema, which
    /// is the next item if it is sent at all, goes first.
    pub(super) fn peek_at_schema(&mut self, mut rest: Reader<'_>) {
        if let Ok(Item::Message(message)) = ops::read_item(&mut rest)
            && let ServerMessage::Schema { hash, schema } = *message
        {
            self.use_schema(hash, schema);
        } else {
            // The Hello may have taken its schema from another client of the pool.
            self.rest.calls.pending.adapt(self.rest.catalog.as_deref());
        }
    }

    fn use_schema(&mut self, hash: u64, schema: Schema) {
        self.rest.catalog = Some(self.rest.shared_catalog.intern(hash, schema));
        self.rest.calls.pending.adapt(self.rest.catalog.as_deref());
    }

    fn welcome(
        &mut self,
        now: Moment,
        welcome: Welcome,
        handler: &mut impl Handler,
    ) -> Result<(), Reason> {
        if self.rest.calls.stream.signed_in_at().is_none() {
            self.rest.clock.note_sign_in(now);
        }
        self.rest
            .calls
            .welcomed(&welcome, self.rest.catalog.as_deref())?;
        self.rest
            .calls
            .pending
            .look_up_left(&mut self.rest.questions);
        self.enter_term(welcome.term);
        self.rest.resumable &= welcome.build == self.rest.node_build;
        self.rest.node_build = welcome.build;
        let arrived_by = self.exact_time(now);
        self.rest.clock.welcomed(arrived_by, &welcome);
        self.rest.identity = Some(welcome.identity);
        self.rest.renewal.start_afresh();
        if let Some(token) = welcome.token.filter(|_| !self.rest.token_is_new) {
            self.rest.token = token;
        }
        // Such a call must finish after its changes, and only a snapshot is known to have them.
        if self.rest.calls.has_forgotten() && std::mem::take(&mut self.rest.resumable) {
            return Err(Reason::Dropped);
        }
        self.enter(Phase::Syncing, now, self.rest.dialer.patience());
        if !self.session.is_arriving {
            self.tell(handler, Event::Connected { node: self.node() });
        }
        Ok(())
    }

    fn go_live(&mut self, now: Moment) {
        (self.rest.resumable, self.session.has_rows) = (true, true);
        self.session.is_arriving = false;
        if self.session.phase == Phase::Syncing {
            self.enter(Phase::Live, now, 1);
            self.rest.dialer.live(now);
            self.set_alarm(now);
            (self.session.may_send, self.session.has_work) = (true, true);
        }
    }

    fn progress(&mut self, offset: Offset, handler: &mut impl Handler) -> Result<(), Reason> {
        if offset < self.session.announced {
            return Err(broken("the offset went back"));
        }
        self.session.announced = offset;
        if self.session.has_rows && offset > self.cache.offset {
            self.cache.offset = offset;
            self.tell(handler, Event::Progress(offset));
        }
        Ok(())
    }

    fn begin_block(&mut self, block: Block, operations: Vec<u8>) -> Result<(), Reason> {
        if block.offset < self.cache.offset {
            return Err(broken("a block is out of order"));
        }
        if !block.reset {
            self.rest.queries.expect_block()?;
        }
        let kept = std::mem::take(&mut self.session.kept_tables);
        let staging = Staging::new(
            &self.cache,
            (&block, &kept),
            operations,
            &self.rest.row_types,
        )?;
        self.rest.unfinished_block = Some(Box::new((block, staging)));
        self.session.is_in_block = true;
        Ok(())
    }

    /// For rows that are the last player's, or of a history that was erased. It waits until no
    /// connection brings more.
    pub(super) fn empty_stale_cache(&mut self, handler: &mut impl Handler) {
        if !self.session.must_empty_cache() {
            return;
        }
        (self.session.is_cache_stale, self.rest.resumable) = (false, false);
        self.rest.history = self.history_mark();
        if std::mem::take(&mut self.cache.offset) > Offset(0) {
            let update = Update {
                cause: Cause::Snapshot,
                offset: Offset(0),
                time: Millis(0).into(),
                tag: &[],
                changes: &self.cache.remove_all_rows(&self.rest.row_types),
                call: None,
                lacks_events: false,
                bytes: 0,
            };
            self.tell(handler, Event::Update(update));
        }
    }

    /// Returns whether the block is done. Until then the cache shows none of it.
    #[cold]
    pub(super) fn continue_block(
        &mut self,
        now: Moment,
        handler: &mut impl Handler,
        is_late: Option<&dyn Fn() -> bool>,
    ) -> Result<bool, Reason> {
        let mut unfinished = (self.rest.unfinished_block.take()).expect("a block has begun");
        if !unfinished.1.advance(&mut self.cache, is_late)? {
            self.rest.unfinished_block = Some(unfinished);
            return Ok(false);
        }
        self.session.is_in_block = false;
        let (block, staging) = *unfinished;
        let Block {
            offset,
            time,
            reset,
            has_all_events,
            shapes,
        } = block;
        let mut bytes = staging.bytes();
        let changes = &mut staging.commit(&mut self.cache);
        (self.cache.offset, self.session.announced) = (offset, offset);

        let mut lacks_events = reset && self.rest.watches_events && !has_all_events;
        lacks_events |= changes.lacks_events;
        lacks_events |= self
            .rest
            .catalog
            .as_ref()
            .is_some_and(|it| self.rest.queries.block_may_be_overtaken(reset, it));
        self.rest.watches_events = shapes.iter().any(|shape| shape.kind == TableKind::Events);
        let (causes, left_out) = self.rest.queries.block_applied(reset)?;
        if reset {
            self.rest.calls.pending.drop_sent_predictions();
            self.go_live(now);
        }
        for cause in causes {
            let bytes = std::mem::take(&mut bytes);
            let update = Update {
                cause,
                offset,
                time: time.into(),
                tag: &[],
                changes,
                call: None,
                lacks_events: std::mem::take(&mut lacks_events),
                bytes,
            };
            self.tell(handler, Event::Update(update));
            changes.clear();
        }
        for error in &left_out {
            self.tell(
                handler,
                Event::QueryRefused {
                    ticket: None,
                    error,
                },
            );
        }
        self.report_forgotten(handler);
        Ok(true)
    }
}
