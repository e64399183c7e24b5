//! Copies each connection's part of a release into its outbox.

use super::outbox::OpenFrame;
use super::reads::Reads;
use super::requests::Requests;
use super::{ConnectionId, Phase, Session, Shard};
use crate::messages::{News, Notice, Release};
use worldkeep_protocol::{ServerMessage, ops};
use worldkeep_schema::{Moment, Offset, Outcome, Refusal};
use worldkeep_store::CacheLine;
use worldkeep_views::Steps;

impl Session {
    /// Returns whether the limit on calls had changed.
    #[inline]
    pub(super) fn tell_limit(&mut self, frame: &mut OpenFrame) -> bool {
        let change = self.is_extended.then(|| self.requests.take_limit());
        (change.flatten())
            .map(|limit| frame.message(&ServerMessage::CallLimit(limit)))
            .is_some()
    }
}

impl Shard {
    pub fn release(&mut self, now: Moment, release: &Release) {
        self.prefetch_frames(release);
        let mut transaction = (Offset(0), &[][..]);
        for notice in &release.notices {
            match notice {
                Notice::Transaction { offset, tag, steps } => {
                    self.seal_overflowed(now);
                    transaction = (*offset, release.kept(tag));
                    self.fan_out(now, release, *steps, transaction);
                }
                Notice::Committed {
                    viewer,
                    sequence,
                    value,
                } if viewer.shard == self.number => {
                    self.committed(
                        now,
                        viewer.slot,
                        *sequence,
                        release.kept(value),
                        transaction,
                    );
                }
                Notice::For(viewer, news) if viewer.shard == self.number => {
                    self.hear(now, viewer.slot, news);
                }
                Notice::Committed { .. } | Notice::For(..) => {}
                Notice::Watching(steps) => self.fanout.run(&release.deltas, *steps, |_, _| {
                    unreachable!("rows travel in transactions and blocks")
                }),
                Notice::Term(term) => self.announce_term(now, *term),
                Notice::Schema { players, admins } => {
                    for slot in 0..self.connections.len() {
                        let items = if self.connections[slot].admin {
                            admins
                        } else {
                            players
                        };
                        self.hear(now, slot as u32, &News::Schema(items.clone()));
                    }
                }
            }
        }
        self.seal_overflowed(now);
        self.offset = release.offset;
    }

    /// It goes to everyone at once, so it waits for the packet budget.
    fn announce_term(&mut self, now: Moment, term: u64) {
        let connections = self.connections.iter().zip(&mut self.frames);
        for (slot, (connection, frame)) in (0..).zip(connections) {
            if matches!(&connection.phase, Phase::Live(session) if session.is_extended) {
                frame.message(&ServerMessage::Term(term));
                self.pacer.schedule(now, slot, frame);
            }
        }
    }

    /// The kernel's work on sockets pushes the outboxes out of the cache between two releases, so
    /// a delivery would wait for memory twice: for its frame, then for the end of its bytes.
    fn prefetch_frames(&mut self, release: &Release) {
        let frames = &self.frames;
        (self.fanout).foresee(&release.deltas, frames.len(), &mut self.foreseen);
        let foreseen = self.foreseen.iter().map(|&slot| &frames[slot as usize]);
        (foreseen.clone()).for_each(|frame| CacheLine::of(frame).prefetch());
        foreseen.for_each(|frame| frame.end_line().prefetch());
    }

    /// Runs once for each delivery, so it touches nothing of a connection but its open frame.
    #[inline]
    fn fan_out(
        &mut self,
        now: Moment,
        release: &Release,
        steps: Steps,
        (offset, tag): (Offset, &[u8]),
    ) {
        let (frames, pacer, overflowed) = (&mut self.frames, &mut self.pacer, &mut self.overflowed);
        self.fanout.run(&release.deltas, steps, |slot, ops| {
            let frame = &mut frames[slot as usize];
            if frame.limit == 0 {
                return;
            }
            frame.transaction(offset, tag).extend_from_slice(ops);
            pacer.schedule(now, slot, frame);
            if frame.has_overflowed() {
                frame.limit = usize::MAX;
                overflowed.push(slot);
            }
        });
    }

    fn committed(
        &mut self,
        now: Moment,
        slot: u32,
        sequence: u64,
        value: &[u8],
        (offset, tag): (Offset, &[u8]),
    ) {
        if let Phase::Live(session) = &mut self.connections[slot as usize].phase {
            session.requests.settle(now, sequence, &mut self.uplink);
            ops::write_committed(self.frames[slot as usize].transaction(offset, tag), value);
            session.tell_limit(&mut self.frames[slot as usize]);
            // Not at once, since a publish's new schema belongs in the same frame.
            if self.frames[slot as usize].has_overflowed() {
                self.overflowed.push(slot);
            }
            self.send_soon(slot);
        }
    }

    fn hear(&mut self, now: Moment, slot: u32, news: &News) {
        let connection = &mut self.connections[slot as usize];
        let frame = &mut self.frames[slot as usize];
        let piece_bytes = self.config.frame_bytes();
        match (news, &mut connection.phase) {
            (News::Left, _) => {
                connection.is_viewer = false;
                return self.free_if_unused(slot);
            }
            (News::Close(reason), _) => return self.close(ConnectionId(slot), reason.clone()),
            (
                News::Welcome {
                    welcome,
                    extension,
                    epoch,
                    window,
                },
                Phase::Opening,
            ) => {
                connection.phase = Phase::Live(Session {
                    requests: Requests::new(welcome, *epoch, window.clone()),
                    reads: Reads::default(),
                    said_goodbye: false,
                    is_extended: extension.is_some(),
                });
                frame.message(&match extension.clone() {
                    Some(extension) => ServerMessage::ExtendedWelcome(welcome.clone(), extension),
                    None => ServerMessage::Welcome(welcome.clone()),
                });
            }
            (News::Welcome { .. }, _) | (_, Phase::Greeting | Phase::Opening | Phase::Ended) => {
                return;
            }
            (News::Schema(item), Phase::Live(session))
                if !session.is_extended
                    && let Some(stamp) = session.requests.epoch_stamp() =>
            {
                stamp.write_schema(item, frame.items());
            }
            (News::Items(items) | News::Schema(items), Phase::Live(_)) => {
                frame.items().extend_from_slice(items)
            }
            (News::Bulk(item), Phase::Live(session))
                if session.is_extended && item.len() > piece_bytes =>
            {
                frame.parts(&mut connection.sealed, item, piece_bytes);
            }
            (News::Bulk(items), Phase::Live(_)) => {
                frame.items().extend_from_slice(items);
                frame.seal(&mut connection.sealed);
            }
            (News::Block(block, ops), Phase::Live(_)) => {
                frame.block(&mut connection.sealed, block, ops, piece_bytes);
            }
            (
                News::Replay {
                    offset,
                    tag,
                    ops,
                    own,
                },
                Phase::Live(session),
            ) => {
                frame.transaction(*offset, tag).extend_from_slice(ops);
                if let Some(sequence) = *own {
                    session.requests.settle(now, sequence, &mut self.uplink);
                    session.tell_limit(frame);
                }
            }
            (News::Behind, Phase::Live(_)) => return frame.is_behind = true,
            (News::Progress(offset), Phase::Live(_)) => frame.progress(*offset),
            (News::Outcome { sequence, outcome }, Phase::Live(session))
                if *outcome == Outcome::Refused(Refusal::Overloaded) && !connection.admin =>
            {
                (session.requests).settle_overloaded(now, *sequence, &mut self.uplink);
                // First, or a program that calls again on the refusal would get past it.
                session.tell_limit(frame);
                ops::write_outcome(frame.items(), *sequence, outcome);
            }
            (News::Outcome { sequence, outcome }, Phase::Live(session)) => {
                session.requests.settle(now, *sequence, &mut self.uplink);
                if *outcome == Outcome::Refused(Refusal::OverBudget) {
                    session.requests.throttle();
                }
                session.tell_limit(frame);
                let older = outcome.for_plain_hello().filter(|_| !session.is_extended);
                ops::write_outcome(frame.items(), *sequence, older.as_ref().unwrap_or(outcome));
            }
            (News::Answered, Phase::Live(session)) => session.reads.finish(),
        }
        // What a client asked for, or missed, is bounded by other limits, and must not count as
        // lag: it would be dropped again at every reconnect.
        if frame.bytes().len() > piece_bytes && connection.blocked.is_none() {
            frame.seal(&mut connection.sealed);
        }
        self.send_soon(slot);
        let burst_bytes = self.seal_if_overflowed(now, slot);
        self.count_held(burst_bytes);
    }

    fn send_soon(&mut self, slot: u32) {
        self.pacer.hurry(slot, &mut self.frames[slot as usize]);
        self.advance_session(slot);
    }
}
