//! Copies each connection's part of a delta batch into its outbox.

use super::backlog::DELIVERY_COST;
use super::moves::MoveArrival;
use super::outbox::{OpenFrame, PORTION_BYTES, TransactionHead};
use super::reads::Reads;
use super::requests::Requests;
use super::shared_bytes::Portion;
use super::world_time::ToldTimes;
use super::{ConnectionGroup, ConnectionSlot, LiveState, Phase};
use crate::event_tables::EventTables;
use crate::messages::{BatchEntry, DeltaBatch, DownloadRoom, RequestOutcome, ToConnection};
use bytes::Bytes;
use worldkeep_protocol::{ServerMessage, Welcome, ops};
use worldkeep_schema::{CallId, Moment, Offset, Outcome, Refusal};
use worldkeep_store::CacheLine;
use worldkeep_views::DeltaSteps;

impl LiveState {
    /// Returns whether the limit on calls had changed.
    #[inline]
    pub(super) fn tell_limit(&mut self, frame: &mut OpenFrame) -> bool {
        (self.requests.take_limit())
            .map(|limit| frame.message(&ServerMessage::CallLimit(limit)))
            .is_some()
    }

    /// A message ends a transaction, so this goes before the one that brings the result.
    #[inline]
    fn tell_version(&self, frame: &mut OpenFrame, sequence: u64, call: Option<CallId>) {
        if let Some(call) = call.filter(|_| self.requests.needs_version(sequence)) {
            frame.message(&ServerMessage::ResultVersion { sequence, call });
        }
    }
}

impl ConnectionGroup {
    /// Starts at the notice `from`, and returns where to go on. It stops only before a transaction.
    pub(super) fn read_delta_batch(
        &mut self,
        now: Moment,
        delta_batch: &DeltaBatch,
        from: usize,
    ) -> usize {
        if from == 0 {
            self.prefetch_frames(delta_batch);
            self.follow_world_time(now, delta_batch);
        }
        let mut transaction = TransactionHead::default();
        for (number, entry) in (from..).zip(&delta_batch.entries[from..]) {
            match entry {
                BatchEntry::Transaction {
                    offset,
                    time,
                    tag,
                    steps,
                } => {
                    self.seal_overflowed(now);
                    if !self.may_read_on() {
                        self.offset = Offset(offset.0 - 1);
                        return number;
                    }
                    transaction = TransactionHead {
                        offset: *offset,
                        time: *time,
                        tag: delta_batch.kept(tag),
                    };
                    if let Some(&BatchEntry::Committed {
                        connection,
                        sequence,
                        call,
                        ..
                    }) = delta_batch.entries.get(number + 1)
                        && connection.group == self.number
                        && let Phase::Live(live) = &self.connections[connection.slot as usize].phase
                    {
                        live.tell_version(
                            &mut self.frames[connection.slot as usize],
                            sequence,
                            call,
                        );
                    }
                    self.fan_out(now, delta_batch, *steps, transaction);
                }
                BatchEntry::Committed {
                    connection,
                    sequence,
                    value,
                    ..
                } if connection.group == self.number => {
                    self.committed(
                        now,
                        connection.slot,
                        *sequence,
                        delta_batch.kept(value),
                        transaction,
                    );
                }
                BatchEntry::For(connection, message) if connection.group == self.number => {
                    self.hear(now, connection.slot, message);
                }
                BatchEntry::Committed { .. } | BatchEntry::For(..) => {}
                BatchEntry::Watching(steps) => {
                    self.fanout.run(&delta_batch.deltas, *steps, |_, _| {
                        unreachable!("rows travel in transactions and blocks")
                    })
                }
                BatchEntry::Term(term) => self.announce_term(now, *term),
                BatchEntry::Schema(schemas) => self.announce_schema(now, schemas),
            }
        }
        self.seal_overflowed(now);
        self.offset = delta_batch.offset;
        self.memory_limit = delta_batch.memory_limit;
        self.format_level = delta_batch.format_level;
        delta_batch.entries.len()
    }

    fn announce_schema(&mut self, now: Moment, schemas: &[(Bytes, EventTables); 2]) {
        let portions = schemas.each_ref().map(|(item, _)| self.shared.share(item));
        for slot in 0..self.connections.len() {
            let kind = usize::from(self.connections[slot].admin);
            let (_, event_tables) = &schemas[kind];
            if let Phase::Live(live) = &mut self.connections[slot].phase {
                if live.reads.held_bytes() > 0
                    && event_tables.may_have_replaced_rows_of(&live.event_tables)
                    && live.reads.await_all_changes()
                {
                    live.requests.await_change();
                }
                live.event_tables = event_tables.clone();
            }
            self.add_message(now, slot as u32, |group| {
                group.write_schema(slot, &portions[kind])
            });
        }
    }

    /// Returns whether the connection is live.
    fn write_schema(&mut self, slot: usize, item: &Portion) -> bool {
        let is_live = matches!(self.connections[slot].phase, Phase::Live(_));
        if is_live {
            self.frames[slot].items();
            self.frames[slot].share(item.clone());
        }
        is_live
    }

    /// It goes to everyone at once, so it waits for the packet budget.
    fn announce_term(&mut self, now: Moment, term: u64) {
        let connections = self.connections.iter().zip(&mut self.frames);
        for (slot, (connection, frame)) in (0..).zip(connections) {
            if matches!(&connection.phase, Phase::Live(_)) {
                frame.message(&ServerMessage::Term(term));
                self.pacer.schedule(now, slot, frame);
            }
        }
    }

    /// The kernel's work on sockets pushes the outboxes out of the cache between two delta batches, so
    /// a delivery would wait for memory twice: for its frame, then for the end of its bytes.
    fn prefetch_frames(&mut self, delta_batch: &DeltaBatch) {
        let frames = &self.frames;
        (self.fanout).foresee(&delta_batch.deltas, frames.len(), &mut self.foreseen);
        let foreseen = self.foreseen.iter().map(|&slot| &frames[slot as usize]);
        (foreseen.clone()).for_each(|frame| CacheLine::of(frame).prefetch());
        foreseen.for_each(|frame| frame.end_line().prefetch());
    }

    /// Runs once for each delivery, so it touches nothing of a connection but its open frame.
    #[inline]
    fn fan_out(
        &mut self,
        now: Moment,
        delta_batch: &DeltaBatch,
        steps: DeltaSteps,
        head: TransactionHead<'_>,
    ) {
        let (deltas, copied_max) = (&delta_batch.deltas, self.config.uncounted_bytes_max());
        let shared_min = self.config.shared_bytes_min();
        let is_shared = steps.op_bytes() >= shared_min
            && steps.op_bytes() * self.frames.len() > copied_max
            && self.fanout.delivered_bytes(deltas, steps) > copied_max;
        let (frames, pacer, overflowed) = (&mut self.frames, &mut self.pacer, &mut self.overflowed);
        let mut delivered = |slot, frame: &mut OpenFrame| {
            pacer.schedule(now, slot, frame);
            if frame.has_overflowed() {
                frame.limit = usize::MAX;
                overflowed.push(slot);
            }
        };
        let (mut added, mut deliveries) = (0, 0);
        if is_shared {
            let before = self.shared.bytes();
            let portions = self.shared.divide(&mut self.fanout, deltas, steps);
            (added, deliveries) = (self.shared.bytes() - before, portions.len());
            for (slot, portion) in portions {
                let frame = &mut frames[slot as usize];
                if frame.limit > 0 {
                    frame.transaction(head);
                    frame.share(portion);
                    added += PORTION_BYTES + head.tag.len();
                    delivered(slot, frame);
                }
            }
        } else {
            self.fanout.run(deltas, steps, |slot, ops| {
                let frame = &mut frames[slot as usize];
                deliveries += 1;
                if frame.limit > 0 {
                    let before = frame.bytes().len();
                    frame.transaction(head).extend_from_slice(ops);
                    added += frame.bytes().len() - before;
                    delivered(slot, frame);
                }
            });
        }
        self.backlog.turn_cost += added + deliveries * DELIVERY_COST;
        self.count_held(now, added);
    }

    fn committed(
        &mut self,
        now: Moment,
        slot: u32,
        sequence: u64,
        value: &[u8],
        head: TransactionHead<'_>,
    ) {
        if let Phase::Live(live) = &mut self.connections[slot as usize].phase {
            live.requests.settle(now, sequence, &mut self.uplink);
            self.traces.committed(now, slot, sequence, head.offset);
            ops::write_committed(self.frames[slot as usize].transaction(head), value);
            live.tell_limit(&mut self.frames[slot as usize]);
            // Not at once, since a publish's new schema belongs in the same frame.
            if self.frames[slot as usize].has_overflowed() {
                self.overflowed.push(slot);
            }
            self.send_soon(slot);
            self.count_held(now, value.len());
        }
    }

    fn hear(&mut self, now: Moment, slot: u32, message: &ToConnection) {
        if let ToConnection::Outcome(outcome) = message {
            self.traces.ended_otherwise(slot, outcome.sequence);
        }
        match message {
            ToConnection::Left => {
                self.connections[slot as usize].is_known_to_committed = false;
                self.free_if_unused(slot);
            }
            ToConnection::MoveAccepted => self.accept_move(now, slot, MoveArrival::Accepted),
            ToConnection::Close(reason) => self.close(ConnectionSlot(slot), reason.clone()),
            _ => self.add_message(now, slot, |group| group.write_message(now, slot, message)),
        }
    }

    /// `write` returns whether there is anything to send.
    fn add_message(&mut self, now: Moment, slot: u32, write: impl FnOnce(&mut Self) -> bool) {
        let held = |group: &Self| {
            let sealed = &group.connections[slot as usize].sealed;
            group.frames[slot as usize].own_bytes() + sealed.own_bytes() + group.shared.bytes()
        };
        let downloaded = |group: &Self| group.connections[slot as usize].sealed.download_bytes();
        let (before, downloaded_before) = (held(self), downloaded(self));
        if !write(self) {
            return;
        }
        let (added, downloaded) = (held(self) - before, downloaded(self) - downloaded_before);
        let connection = &mut self.connections[slot as usize];
        let frame = &mut self.frames[slot as usize];
        // What a client asked for, or missed, is bounded by other limits, and must not count as
        // lag: it would be dropped again at every reconnect.
        if frame.len() > self.config.asked_frame_bytes() && connection.blocked.is_none() {
            frame.seal(&mut connection.sealed);
        }
        self.send_soon(slot);
        self.seal_if_overflowed(now, slot);
        self.backlog.turn_cost += added + downloaded + DELIVERY_COST;
        self.count_held(now, added);
    }

    fn write_message(&mut self, now: Moment, slot: u32, message: &ToConnection) -> bool {
        let connection = &mut self.connections[slot as usize];
        let frame = &mut self.frames[slot as usize];
        let mut answer =
            |frame: &mut OpenFrame, sealed: &mut _, room: &DownloadRoom, item: (&[u8], &[u8])| {
                let holder = match room {
                    Some((ticket, _)) => (&mut self.downloads, Some(ticket.clone())),
                    None => (&mut self.shared, None),
                };
                frame.answer(sealed, holder, &self.config, item)
            };
        match (message, &mut connection.phase) {
            (ToConnection::Admitted, Phase::Opening) => {
                (connection.phase, connection.written_at) = (Phase::Admitted, now);
                return false;
            }
            (
                ToConnection::Welcome {
                    welcome,
                    epoch,
                    window,
                    event_tables,
                },
                Phase::Admitted,
            ) => {
                let time = self.world_time.read(self.clock.at(now));
                self.world_time.note_welcome(time);
                // Its client had to be silent until now.
                connection.heard_at = now;
                connection.phase = Phase::Live(LiveState {
                    requests: Requests::new(welcome, *epoch, window.clone()),
                    reads: Reads::default(),
                    swept_offset: (frame.announced, now),
                    event_tables: event_tables.clone(),
                    told_times: Box::new(ToldTimes::new(time)),
                });
                frame.message(&ServerMessage::Welcome(Welcome {
                    time: time.clock.wall,
                    ..welcome.clone()
                }));
            }
            (
                ToConnection::Admitted
                | ToConnection::Welcome { .. }
                | ToConnection::Left
                | ToConnection::Close(_),
                _,
            )
            | (ToConnection::MoveAccepted, _)
            | (_, Phase::Greeting | Phase::Opening | Phase::Admitted | Phase::Ended) => {
                return false;
            }
            (ToConnection::Resend, Phase::Live(live)) => {
                live.requests.resend(now, &mut self.uplink);
                return false;
            }
            (ToConnection::Schema(item), Phase::Live(_)) => {
                let whole = self.shared.share(item);
                return self.write_schema(slot as usize, &whole);
            }
            (ToConnection::Items(items), Phase::Live(_)) => {
                connection
                    .packing
                    .notice_resume(items, &mut self.known_layouts);
                frame.items().extend_from_slice(items);
            }
            (ToConnection::Bulk(start, rest, room), Phase::Live(_)) => {
                answer(frame, &mut connection.sealed, room, (start, rest));
            }
            (ToConnection::Block { block, ops, room }, Phase::Live(_)) => {
                (connection.packing).use_shapes(&block.shapes, &mut self.known_layouts);
                let mut start = Vec::new();
                ops::write_block_start(&mut start, block, ops.len());
                answer(frame, &mut connection.sealed, room, (&start, ops.bytes()));
                frame.announce(block.offset);
            }
            (
                ToConnection::Replay {
                    offset,
                    time,
                    tag,
                    ops,
                    own,
                },
                Phase::Live(live),
            ) => {
                let head = TransactionHead {
                    offset: *offset,
                    time: *time,
                    tag,
                };
                if let Some((sequence, call)) = *own {
                    live.tell_version(frame, sequence, call);
                }
                frame.transaction(head).extend_from_slice(ops);
                if let Some((sequence, _)) = *own {
                    live.requests.settle(now, sequence, &mut self.uplink);
                    live.tell_limit(frame);
                }
            }
            (ToConnection::Behind, Phase::Live(_)) => {
                frame.is_behind = true;
                return false;
            }
            (ToConnection::Progress(offset), Phase::Live(_)) => frame.progress(*offset),
            (
                ToConnection::Outcome(RequestOutcome {
                    sequence, outcome, ..
                }),
                Phase::Live(live),
            ) if *outcome == Outcome::Refused(Refusal::Overloaded) && !connection.admin => {
                (live.requests).settle_overloaded(now, *sequence, &mut self.uplink);
                // First, or a program that calls again on the refusal would get past it.
                live.tell_limit(frame);
                ops::write_outcome(frame.items(), *sequence, outcome);
            }
            (
                ToConnection::Outcome(RequestOutcome {
                    sequence,
                    call,
                    outcome,
                }),
                Phase::Live(live),
            ) => {
                live.requests.settle(now, *sequence, &mut self.uplink);
                if *outcome == Outcome::Refused(Refusal::OverBudget) {
                    live.requests.throttle();
                }
                live.tell_limit(frame);
                if matches!(outcome, Outcome::Committed { .. } | Outcome::Rejected(_)) {
                    live.tell_version(frame, *sequence, *call);
                }
                ops::write_outcome(frame.items(), *sequence, outcome);
            }
            (ToConnection::Answered, Phase::Live(live)) => {
                if live.reads.finish() {
                    live.requests.change_answered(now, &mut self.uplink);
                }
            }
        }
        true
    }

    fn send_soon(&mut self, slot: u32) {
        self.pacer.hurry(slot, &mut self.frames[slot as usize]);
        self.advance_session(slot);
    }
}
