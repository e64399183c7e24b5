//! Moves to another node when the present one asks for that, with no sign to the program. A client
//! whose node falls silent makes the same attempt, and is accepted if the cluster has lost that node.
//!
//! The client plays on while it opens a second connection and asks whether that node will take it.
//! Any failure up to there only ends the attempt. Once it is accepted, it leaves the last node between
//! two transactions and resumes on the next, as after a lost connection. It never reads from both.

use super::drive::Phase;
use super::link_patience::LinkPatience;
use super::{Client, Effect};
use crate::token::Answer;
use std::time::Duration;
use worldkeep_protocol::ops::{self, Item};
use worldkeep_protocol::{
    ClientMessage, CloseReason, Fallback, Move, MoveRequest, NodeId, ServerMessage,
};
use worldkeep_schema::{Codec, Moment, Reader};

/// TCP, TLS and the WebSocket take three round trips. A node that needs more than so many of the
/// present node's, and this much more, is too far away.
const OPENING_ROUND_TRIPS: u32 = 4;
const OPENING_SLACK: Duration = Duration::from_millis(50);
/// One that needs this much longer to answer is too slow, or too far behind.
const ANSWER_SLACK: Duration = Duration::from_millis(50);

pub(super) struct Attempt {
    node: usize,
    purpose: Purpose,
    stage: Stage,
    /// For opening the connection.
    patience: Duration,
    handshake: Duration,
}

#[derive(Clone, Copy)]
enum Purpose {
    Move {
        is_urgent: bool,
    },
    /// It ends as soon as the present node is heard again.
    Fallback {
        from: NodeId,
        heard_at: Moment,
    },
}

#[derive(Clone, Copy)]
enum Stage {
    Due,
    Opening { since: Moment },
    Opened,
    Asking { since: Moment },
    Failed,
}

impl Attempt {
    fn next_wake(&self) -> Moment {
        match self.stage {
            Stage::Due | Stage::Opened | Stage::Failed => Moment(0),
            Stage::Opening { since } => since + self.patience,
            Stage::Asking { since } => since + self.patience + ANSWER_SLACK,
        }
    }

    pub fn give_up(&mut self) {
        self.stage = Stage::Failed;
    }
}

impl Client {
    /// For a driver that can keep a second connection, and calls [`Client::poll_move`] after each
    /// [`Client::poll`]. Otherwise the client is never asked to move, and a drain disconnects it.
    pub fn allow_moves(&mut self) {
        self.rest.allows_moves = true;
    }

    #[cfg(feature = "net")]
    #[inline]
    pub(crate) fn is_trying_to_move(&self) -> bool {
        self.session.attempt.is_some()
    }

    /// Whether it is making its only connection, and not for a move.
    #[cfg(feature = "net")]
    #[inline]
    pub(crate) fn is_connecting(&self) -> bool {
        self.session.phase != Phase::Live && !self.session.is_arriving
    }

    /// Whether it asks another node about its own, which is still silent.
    #[cfg(feature = "net")]
    #[inline]
    pub(crate) fn is_asking_about_node(&self) -> bool {
        (self.session.attempt.as_deref()).is_some_and(|it| {
            matches!(it.purpose, Purpose::Fallback { .. }) && !self.is_false_alarm(it)
        })
    }

    #[inline]
    pub(super) fn attempt_wake(&self) -> Option<Moment> {
        match &self.session.attempt {
            Some(attempt) if self.is_false_alarm(attempt) => Some(Moment(0)),
            Some(attempt) => Some(attempt.next_wake()),
            None => {
                (self.session.alarm.due(self.session.heard_at)).filter(|_| self.session.listening)
            }
        }
    }

    /// Whether the next [`Client::poll_move`] may ask about the node, unless something is heard first.
    #[cfg(feature = "net")]
    #[inline]
    pub(crate) fn is_suspicious(&self, now: Moment) -> bool {
        self.attempt_wake().is_some_and(|at| at <= now)
    }

    fn is_false_alarm(&self, attempt: &Attempt) -> bool {
        matches!(attempt.purpose, Purpose::Fallback { heard_at, .. }
            if heard_at != self.session.heard_at && self.session.phase == Phase::Live)
    }

    pub(super) fn note_fallback(&mut self, now: Moment, fallback: &Fallback) {
        let rest = &mut *self.rest;
        rest.dialer.note_fallbacks(&rest.nodes, &fallback.nodes);
        rest.suspicion.note(fallback);
        self.set_alarm(now);
    }

    pub(super) fn set_alarm(&mut self, now: Moment) {
        if self.session.phase == Phase::Live && self.rest.allows_moves {
            let round_trip = self.round_trip_estimate();
            let (rest, alarm) = (&mut *self.rest, &mut self.session.alarm);
            rest.suspicion.set(alarm, now, round_trip);
            alarm.patience =
                (rest.suspicion.patience(rest.silence_max)).saturating_sub(rest.link_patience.time);
        }
    }

    fn round_trip_estimate(&self) -> Duration {
        let by_handshake = self.rest.link_patience.round_trip();
        (self.rest.clock.round_trip()).map_or(by_handshake, |it| it.min(by_handshake))
    }

    fn suspect_node(&mut self, now: Moment) {
        let (session, rest) = (&mut self.session, &mut *self.rest);
        let heard_at = session.heard_at;
        if session.alarm.rings(now, heard_at)
            && session.is_settled()
            && let Some((from, _)) = rest.suspicion.node
        {
            rest.suspicion.count_alarm(now);
            self.set_alarm(now);
            let (session, rest) = (&mut self.session, &mut *self.rest);
            session.attempt = Some(Box::new(Attempt {
                node: rest.dialer.choose_fallback(),
                purpose: Purpose::Fallback { from, heard_at },
                stage: Stage::Due,
                // The present node is given up first, which ends the attempt.
                patience: session.patience.saturating_add(session.alarm.patience),
                handshake: Duration::ZERO,
            }));
        }
    }

    #[cfg(feature = "net")]
    pub(crate) fn node_being_tried(&self) -> Option<usize> {
        Some(self.session.attempt.as_deref()?.node)
    }

    /// For a move.
    #[cfg(feature = "net")]
    #[inline]
    pub(crate) fn node_being_dialled(&self) -> Option<usize> {
        let attempt = self.session.attempt.as_deref()?;
        matches!(attempt.stage, Stage::Opening { .. }).then_some(attempt.node)
    }

    /// The next thing for the driver to do with the second connection.
    #[inline]
    pub fn poll_move(&mut self, now: Moment) -> Option<Effect> {
        self.attempt_wake().filter(|&at| at <= now)?;
        if self.session.attempt.is_none() {
            self.suspect_node(now);
        }
        let attempt = self.session.attempt.as_deref()?;
        let (stage, effect) = match (attempt.stage, self.world()) {
            _ if self.is_false_alarm(attempt) => {
                self.move_disconnected();
                return Some(Effect::Disconnect);
            }
            (Stage::Due, _) => {
                let node = attempt.node;
                (Stage::Opening { since: now }, Effect::Connect { node })
            }
            (Stage::Opened, Some(world)) => {
                let request = match attempt.purpose {
                    Purpose::Move { is_urgent } => ClientMessage::MoveRequest(MoveRequest {
                        token: self.rest.token.clone(),
                        world,
                        offset: self.cache.offset,
                        is_urgent,
                    }),
                    Purpose::Fallback { from, .. } => ClientMessage::FallbackRequest(from),
                };
                (
                    Stage::Asking { since: now },
                    Effect::Send(request.to_bytes()),
                )
            }
            _ => {
                self.move_disconnected();
                return Some(Effect::Disconnect);
            }
        };
        self.session.attempt.as_mut()?.stage = stage;
        Some(effect)
    }

    /// The second connection's WebSocket is open.
    pub fn move_connected(&mut self, now: Moment) {
        if let Some(attempt) = &mut self.session.attempt
            && let Stage::Opening { since } = attempt.stage
            && now < attempt.next_wake()
        {
            (attempt.stage, attempt.handshake) = (Stage::Opened, now.since(since));
        }
    }

    /// A message has come on the second connection. If this returns true, the driver must drop the
    /// first with all that it has read from there, and the second takes its place.
    #[must_use]
    pub fn move_received(&mut self, now: Moment, frame: &[u8]) -> bool {
        let Some(mut attempt) = self.session.attempt.take() else {
            return false;
        };
        match (only_message(frame), attempt.stage) {
            (Some(ServerMessage::MoveAccepted), Stage::Asking { .. })
                if self.may_leave(&attempt) =>
            {
                if let Purpose::Fallback { .. } = attempt.purpose {
                    self.session.untold_loss = Some(self.node());
                    (self.rest.dialer).fell_silent(self.rest.link_patience.round_trip());
                    self.rest.dialer.left_lost_node(now, attempt.node);
                    self.rest.suspicion.was_true();
                }
                self.forget_connection();
                self.rest.dialer.node = attempt.node;
                self.rest.link_patience =
                    LinkPatience::new(attempt.handshake, self.pending_calls());
                self.enter(Phase::Opened, now, 2);
                self.session.is_arriving = self.session.untold_loss.is_none();
                return true;
            }
            (Some(ServerMessage::Close(CloseReason::Unauthenticated(_))), _) => {
                self.rest.renewal.ask();
            }
            _ => {}
        }
        attempt.give_up();
        self.session.attempt = Some(attempt);
        false
    }

    /// The second connection has ended, or could not be made.
    pub fn move_disconnected(&mut self) {
        if let Some(attempt) = self.session.attempt.take()
            && let Purpose::Move { .. } = attempt.purpose
        {
            self.rest.dialer.last_failed_move = Some(attempt.node);
        }
    }

    pub(super) fn asked_to_move(&mut self, Move { nodes, is_urgent }: Move) {
        match self.rest.renewal.answer() {
            Some(Answer::Token(token)) => self.set_token(token),
            Some(Answer::NotYet) => return,
            Some(Answer::Never) | None => {}
        }
        if self.session.attempt.is_some() || !self.rest.allows_moves {
            return;
        }
        let (round_trip, rest) = (self.round_trip_estimate(), &mut *self.rest);
        self.session.attempt = Some(Box::new(Attempt {
            node: rest.dialer.choose_for_move(&rest.nodes, &nodes),
            purpose: Purpose::Move { is_urgent },
            stage: Stage::Due,
            patience: match is_urgent {
                true => (rest.silence_max / 2).saturating_add(rest.link_patience.time),
                false => OPENING_ROUND_TRIPS * round_trip + OPENING_SLACK,
            },
            handshake: Duration::ZERO,
        }));
    }

    /// A query on events that has no answer yet would miss those of the calls that follow it.
    fn may_leave(&self, attempt: &Attempt) -> bool {
        let rest = &self.rest;
        if let Purpose::Fallback { heard_at, .. } = attempt.purpose {
            return self.session.is_settled() && heard_at == self.session.heard_at;
        }
        self.session.is_settled()
            && rest.calls.stream.may_number()
            && !(rest.catalog.as_ref()).is_some_and(|it| rest.queries.awaits_events(it))
    }
}

fn only_message(frame: &[u8]) -> Option<ServerMessage> {
    let mut reader = Reader::new(frame);
    reader.varint().ok()?;
    match ops::read_item(&mut reader) {
        Ok(Item::Message(message)) => Some(*message),
        _ => None,
    }
}
