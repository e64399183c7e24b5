//! A client's connections, from its driver's side.
//!
//! The driver calls [`Client::poll`] until it returns nothing: after every input, after the
//! program has used the client, and at [`Client::next_wake`]. A client plays on one connection at
//! a time. Once it has asked to disconnect, the driver must tell it nothing more of that one.

use super::link_patience::LinkPatience;
use super::moving::Attempt;
use super::panics::Interruption;
use super::suspicion::Alarm;
use super::{Client, Handler};
use crate::token::Answer;
use crate::{Event, Reason};
use std::time::Duration;
use worldkeep_protocol::{
    CLIENT_HEARTBEAT_PERIOD, CLIENT_SILENCE_MAX, ClientMessage, CloseReason, Millis,
};
use worldkeep_schema::{Codec, Moment, Offset, TableId};

/// How often to look whether the game has answered a request for a token.
const TOKEN_RECHECK: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum Effect {
    /// Open a connection to this one of [`Client::nodes`], then call [`Client::connected`] or
    /// [`Client::disconnected`].
    Connect { node: usize },
    /// Send this as one binary WebSocket message.
    Send(Vec<u8>),
    /// Drop the connection, or the attempt at one.
    Disconnect,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Phase {
    Offline,
    Opening,
    /// The Hello is to be sent.
    Opened,
    /// Waiting for the Welcome.
    Greeting,
    /// Waiting for `Resumed` or a snapshot.
    Syncing,
    Live,
    /// The Goodbye was sent.
    Closing,
    Stopped,
}

/// What the program has asked for, to be done at the next poll.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Wish {
    Reconnect,
    Close,
}

pub(super) struct Session {
    pub phase: Phase,
    /// The offset that the next frame must continue from.
    pub announced: Offset,
    /// That of this connection's last transaction.
    pub time: Millis,
    /// False only if there is nothing to send, which keeps the common poll short.
    pub has_work: bool,
    /// Whether the schema is known to be current, so that calls can be given their ids.
    pub may_send: bool,
    /// Whether this connection has brought a snapshot, or has resumed.
    pub has_rows: bool,
    /// Whether the rows are the last player's, or those of a history that was erased.
    pub is_cache_stale: bool,
    /// Whether there is an unfinished block, which goes before the next frame's items.
    pub is_in_block: bool,
    /// Those that the next snapshot does not replace.
    pub kept_tables: Box<[TableId]>,
    /// The Goodbye went before the Welcome came, so nothing that this connection brings is read.
    pub is_left_unwelcomed: bool,
    pub bytes_received: u64,
    /// Whether the next frame is the rest of one that a budget cut short.
    pub awaits_rest: bool,
    /// Of its frames. It only decides what memory is fetched ahead.
    pub last_was_packed: bool,
    /// When the calls that a limit of 0 holds are refused.
    pub refusal_due: Option<Moment>,
    /// Whether frames may have come that are yet to be applied.
    pub is_behind: bool,
    /// Since when a call has waited for those, as only a new schema could let it run.
    pub call_held_since: Option<Moment>,
    wish: Option<Wish>,
    /// The program asked to reconnect while a logout was under way, which ends first.
    reopens: bool,
    must_disconnect: bool,
    pub listening: bool,
    pub heard_at: Moment,
    /// How long after `heard_at` the node is given up.
    pub patience: Duration,
    /// What requests on their way add to that. It is worked out only once the rest has run out.
    pub upload_patience: Duration,
    /// When to ask another node about this one's silence.
    pub alarm: Alarm,
    /// The node that was left on such an answer, until the program has been told.
    pub untold_loss: Option<usize>,
    /// When to connect, or to send a heartbeat. During a handshake, when that began.
    pub due: Moment,
    /// When to send one between the Welcome and the rows, which may be long on a narrow link.
    pub early_heartbeat: Option<Moment>,
    /// When a request or an acknowledgement was last sent.
    pub acknowledged_at: Moment,
    /// [`Client::acknowledgement_due`] as of the last poll, which keeps the common poll short.
    pub acknowledgement_due: Moment,
    /// A message that the last one had no room for.
    pub held_over: Option<Box<[u8]>>,
    pub interruption: Option<Box<Interruption>>,
    /// At a move to another node.
    pub attempt: Option<Box<Attempt>>,
    /// From leaving a node that asked for it until the next one is live. The program is not told.
    pub is_arriving: bool,
}

impl Session {
    pub fn new() -> Self {
        Session {
            phase: Phase::Offline,
            announced: Offset(0),
            time: Millis(0),
            has_work: false,
            may_send: false,
            has_rows: false,
            is_cache_stale: false,
            is_in_block: false,
            kept_tables: Box::default(),
            is_left_unwelcomed: false,
            bytes_received: 0,
            awaits_rest: false,
            last_was_packed: false,
            refusal_due: None,
            is_behind: false,
            call_held_since: None,
            wish: None,
            reopens: false,
            must_disconnect: false,
            listening: true,
            heard_at: Moment(0),
            patience: Duration::ZERO,
            upload_patience: Duration::ZERO,
            alarm: Alarm::default(),
            untold_loss: None,
            due: Moment(0),
            early_heartbeat: None,
            acknowledged_at: Moment(0),
            acknowledgement_due: Moment(0),
            held_over: None,
            interruption: None,
            attempt: None,
            is_arriving: false,
        }
    }

    pub fn is_connected(&self) -> bool {
        !matches!(self.phase, Phase::Offline | Phase::Stopped)
    }

    /// Whether it is live, and the program has not asked to change that.
    pub fn is_settled(&self) -> bool {
        self.phase == Phase::Live && self.wish.is_none()
    }

    pub(super) fn must_empty_cache(&self) -> bool {
        use Phase::*;
        self.is_cache_stale && matches!(self.phase, Offline | Opening | Opened | Stopped)
    }

    fn may_say_goodbye(&self) -> bool {
        self.may_send || matches!(self.phase, Phase::Greeting | Phase::Syncing)
    }

    pub(super) fn has_paused_too_long(&self, now: Moment) -> bool {
        now.since(self.due) + CLIENT_HEARTBEAT_PERIOD > CLIENT_SILENCE_MAX
    }
}

impl Client {
    /// Ends the session at once, which is a logout. [`Event::Stopped`] follows. Pending calls
    /// are cancelled. To learn whether they had run, save them or reconnect.
    pub fn close(&mut self) {
        self.rest.calls.pending.cancel_all();
        (self.session.wish, self.session.reopens) = (Some(Wish::Close), false);
    }

    /// Drops the connection without warning, and makes a new one. Also starts a stopped client
    /// again, with its cache, queries and pending calls. After a close, it logs out first.
    pub fn reconnect(&mut self) {
        let session = &mut self.session;
        session.reopens = session.phase == Phase::Closing
            || session.may_say_goodbye() && session.wish == Some(Wish::Close);
        if !session.reopens {
            session.wish = Some(Wish::Reconnect);
        }
        self.rest.renewal.start_afresh();
        if self.session.phase == Phase::Stopped {
            self.session.phase = Phase::Offline;
        }
    }

    /// The next thing for the driver to do.
    #[inline]
    pub fn poll(&mut self, now: Moment, handler: &mut impl Handler) -> Option<Effect> {
        let effect = self.poll_keeping_panic(now, handler);
        if effect.is_none() {
            self.pass_panic_on();
        }
        effect
    }

    /// For a driver that [takes the panic](Client::take_panic) when its own state allows.
    #[inline]
    pub(crate) fn poll_keeping_panic(
        &mut self,
        now: Moment,
        handler: &mut impl Handler,
    ) -> Option<Effect> {
        let is_due = self.connection_wake().is_some_and(|wake| wake <= now);
        is_due.then(|| self.poll_due(now, handler)).flatten()
    }

    /// When to poll again if nothing else happens. It may be in the past.
    #[inline]
    pub fn next_wake(&self) -> Option<Moment> {
        let own = self.connection_wake();
        self.attempt_wake()
            .map_or(own, |at| Some(own.map_or(at, |own| own.min(at))))
    }

    #[inline]
    fn connection_wake(&self) -> Option<Moment> {
        let session = &self.session;
        if session.must_disconnect
            || session.wish.is_some()
            || session.must_empty_cache()
            || self.is_interrupted()
            || session.has_work && session.may_send
        {
            return Some(Moment(0));
        }
        let give_up = self.give_up_at();
        match session.phase {
            Phase::Offline => Some(session.due),
            Phase::Opened => Some(Moment(0)),
            _ if session.may_send => {
                let due = session.acknowledgement_due;
                let due = session.refusal_due.map_or(due, |at| at.min(due));
                Some(give_up.map_or(due, |at| at.min(due)))
            }
            Phase::Syncing => give_up.into_iter().chain(session.early_heartbeat).min(),
            _ => give_up,
        }
    }

    #[inline]
    fn give_up_at(&self) -> Option<Moment> {
        let session = &self.session;
        let watching = session.listening || session.phase == Phase::Closing;
        // Only the largest addition counts, since their sum could outlast the grace period.
        let added = session.upload_patience.max(session.alarm.patience);
        (watching && session.is_connected()).then(|| session.heard_at + session.patience + added)
    }

    #[cfg(feature = "net")]
    #[inline]
    pub(crate) fn set_behind(&mut self, is_behind: bool) {
        let session = &mut self.session;
        session.is_behind = is_behind;
        session.has_work |= session.call_held_since.take_if(|_| !is_behind).is_some();
    }

    #[cfg(feature = "net")]
    #[inline]
    pub(crate) fn call_held_since(&self) -> Option<Moment> {
        self.session.call_held_since
    }

    /// Whether the next poll gives the node up, unless something is heard first.
    #[inline]
    pub fn is_out_of_patience(&self, now: Moment) -> bool {
        self.give_up_at().is_some_and(|at| at <= now)
    }

    /// For the latest [`Effect::Connect`]: how long TCP's own handshake may take, if a driver that
    /// can tell should give up sooner than the client would.
    pub fn connect_patience(&self) -> Option<Duration> {
        self.rest.dialer.connect_patience()
    }

    /// The WebSocket is open.
    pub fn connected(&mut self, now: Moment) {
        if self.session.phase == Phase::Opening {
            let handshake = now.since(self.session.due);
            self.rest.link_patience = LinkPatience::new(handshake, self.rest.calls.pending.len());
            // A Welcome takes a commit, which may have to wait for an election.
            self.enter(Phase::Opened, now, 2 * self.rest.dialer.patience());
        }
    }

    /// The link's round trip is no longer than this.
    pub(crate) fn measured_round_trip(&mut self, round_trip: Duration) {
        let excess = self.rest.link_patience.measured(round_trip);
        self.session.patience = self.session.patience.saturating_sub(excess);
        self.set_alarm(self.session.heard_at);
    }

    /// Bytes have arrived, if only part of a frame, or the handshake has taken a step.
    #[inline]
    pub fn heard(&mut self, now: Moment) {
        if self.session.phase != Phase::Closing {
            self.session.heard_at = now;
        }
    }

    /// A round that the driver dated at `began` has lasted until `ended`, and what was heard or begun
    /// in it may be as late as that.
    #[cfg(feature = "net")]
    pub(crate) fn round_was_long(&mut self, began: Moment, ended: Moment) {
        if self.session.heard_at == began {
            self.session.heard_at = ended;
        }
    }

    /// The program is about to use the client. After a long pause this tells a new save from an old
    /// one, whose calls another process may have run.
    pub fn note_time(&mut self, now: Moment) {
        self.rest.used_at = now;
    }

    /// While the driver is not reading, the node's silence is not held against it.
    pub fn set_listening(&mut self, now: Moment, listening: bool) {
        self.session.listening = listening;
        if self.session.phase != Phase::Closing {
            self.session.heard_at = now;
        }
    }

    /// The connection has ended, or could not be made.
    pub fn disconnected(&mut self, now: Moment, why: impl ToString, handler: &mut impl Handler) {
        self.disconnected_keeping_panic(now, why, handler);
        self.pass_panic_on();
    }

    pub(crate) fn disconnected_keeping_panic(
        &mut self,
        now: Moment,
        why: impl ToString,
        handler: &mut impl Handler,
    ) {
        if self.session.is_connected() {
            self.lose(now, Reason::Network(why.to_string()), handler);
        }
        self.session.must_disconnect = false;
    }

    fn poll_due(&mut self, now: Moment, handler: &mut impl Handler) -> Option<Effect> {
        // Effects go first, or a handler that keeps panicking would keep them back for good.
        let effect = self.next_effect(now, handler);
        if effect.is_some() || !self.is_interrupted() {
            return effect;
        }
        self.catch_up(handler);
        self.next_effect(now, handler)
    }

    fn next_effect(&mut self, now: Moment, handler: &mut impl Handler) -> Option<Effect> {
        if self.is_keeping_panic() {
            return None;
        }
        if let Some(node) = self.session.untold_loss.take() {
            let reason = &Reason::Silent;
            self.tell(handler, Event::Disconnected { node, reason });
        }
        if self.session.may_send {
            // After a long pause the node has dropped the connection, whatever frames are still
            // to be read. A call that was written into it would be in doubt for nothing.
            if self.session.has_paused_too_long(now) {
                self.lose(now, Reason::Node(CloseReason::Silent), handler);
            } else if self.rest.calls.must_leave_now() {
                self.lose(now, Reason::Node(CloseReason::Superseded), handler);
            } else if self.rest.calls.must_switch_now() && self.session.wish.is_none() {
                self.lose(now, Reason::Dropped, handler);
            }
        }
        self.refuse_held_calls(now, handler);
        if self.is_keeping_panic() {
            return None;
        }
        if let Some(wish) = self.session.wish
            && let Some(effect) = self.grant(wish, now, handler)
        {
            return Some(effect);
        }
        // False alarms are forgiven with time.
        if !self.session.alarm.patience.is_zero() {
            self.set_alarm(now);
        }
        if self.is_out_of_patience(now) && self.session.phase != Phase::Closing {
            // The larger of the two counts, since their sum could outlast the grace period.
            self.session.upload_patience = (self.rest.uploads.patience(self.session.heard_at))
                .saturating_sub(self.rest.link_patience.time);
        }
        if self.is_out_of_patience(now) {
            self.rest.dialer.timed_out();
            if self.session.phase == Phase::Live {
                (self.rest.dialer).fell_silent(self.rest.link_patience.round_trip());
            }
            self.lose(now, Reason::Silent, handler);
        }
        if std::mem::take(&mut self.session.must_disconnect) {
            return Some(Effect::Disconnect);
        }
        self.empty_stale_cache(handler);
        match self.session.phase {
            Phase::Offline if self.session.due <= now => {
                match self.rest.renewal.answer() {
                    None => {}
                    Some(Answer::Token(token)) => self.set_token(token),
                    Some(Answer::NotYet) => {
                        self.session.due = now + TOKEN_RECHECK;
                        return None;
                    }
                    Some(Answer::Never) => {
                        let why = "its token was refused, and the game gave it no other";
                        self.lose(
                            now,
                            Reason::Node(CloseReason::Unauthenticated(why.into())),
                            handler,
                        );
                        return None;
                    }
                }
                self.enter(Phase::Opening, now, self.rest.dialer.patience());
                self.session.due = now;
                Some(Effect::Connect { node: self.node() })
            }
            Phase::Opened => Some(self.hello(now)),
            Phase::Syncing => self.early_heartbeat(now),
            _ if self.session.may_send => self.next_message(now),
            _ => None,
        }
    }

    fn grant(&mut self, wish: Wish, now: Moment, handler: &mut impl Handler) -> Option<Effect> {
        let says_goodbye = wish == Wish::Close && self.session.may_say_goodbye();
        if says_goodbye
            && self.session.may_send
            && !self.session.reopens
            && let Some(effect) = self.next_message(now)
        {
            return Some(effect);
        }
        self.session.wish = None;
        if says_goodbye {
            let mut message = Vec::new();
            // Before that, the node has yet to repeat the outcomes.
            if std::mem::take(&mut self.session.may_send) {
                ClientMessage::Acknowledge(self.rest.calls.kept.acknowledged())
                    .encode(&mut message);
            }
            self.session.is_left_unwelcomed = self.session.phase == Phase::Greeting;
            self.enter(Phase::Closing, now, 1);
            ClientMessage::Goodbye.encode(&mut message);
            return Some(Effect::Send(message));
        }
        match (wish, self.session.phase) {
            (Wish::Close, Phase::Closing | Phase::Stopped) => {}
            (Wish::Close, _) => self.lose(now, Reason::Closed, handler),
            (Wish::Reconnect, _) => {
                self.rest.dialer.forget_failures();
                match self.session.is_connected() {
                    true => self.lose(now, Reason::Dropped, handler),
                    false => self.session.due = now,
                }
            }
        }
        None
    }

    /// Starts a phase in which the node may be silent for `patience` times the usual limit.
    pub(super) fn enter(&mut self, phase: Phase, now: Moment, patience: u32) {
        self.session.phase = phase;
        self.session.heard_at = now;
        self.session.upload_patience = Duration::ZERO;
        self.session.patience = (self.rest.silence_max.saturating_mul(patience))
            .saturating_add(self.rest.link_patience.time);
    }

    pub(super) fn forget_connection(&mut self) {
        (self.session.may_send, self.session.has_rows) = (false, false);
        self.session.is_left_unwelcomed = false;
        (self.session.held_over, self.session.refusal_due) = (None, None);
        (self.rest.unfinished_block, self.session.is_in_block) = (None, false);
        self.session.kept_tables = Box::default();
        (self.rest.parts, self.rest.unpacker) = Default::default();
        self.session.awaits_rest = false;
        (self.session.alarm, self.rest.suspicion.node) = Default::default();
        (self.rest.link_patience, self.rest.uploads) = Default::default();
        if let Some(catalog) = &self.rest.catalog
            && let Some(call) = self.rest.calls.pending.newest()
        {
            self.rest.queries.note_calls_in_doubt(call, catalog);
        }
        self.rest.queries.disconnected();
        self.rest
            .calls
            .pending
            .set_limit(None, &mut self.rest.calls.stream);
    }

    /// Ends the connection, and decides whether and where to try again.
    pub(super) fn lose(&mut self, now: Moment, mut reason: Reason, handler: &mut impl Handler) {
        if self.session.phase == Phase::Closing {
            reason = Reason::Closed;
        }
        if std::mem::take(&mut self.session.reopens) {
            self.session.wish = None;
            self.rest.calls.stream.sign_out();
            if reason == Reason::Closed {
                reason = Reason::Dropped;
            }
        }
        self.session.must_disconnect |= self.session.is_connected();
        self.session.phase = Phase::Offline;
        self.session.is_arriving = false;
        self.session.attempt.iter_mut().for_each(|it| it.give_up());
        self.forget_connection();

        if !matches!(reason, Reason::Node(CloseReason::Unauthenticated(_))) {
            // A fresh token may expire before any node can be reached.
            self.rest.renewal.start_afresh();
        }

        let node = self.node();
        match self.recover(now, &reason) {
            Recovery::Stop => {
                self.session.phase = Phase::Stopped;
                self.rest.calls.stream.sign_out();
                self.rest.reason = reason.clone();
                self.tell(handler, Event::Stopped(&reason));
            }
            recovery => {
                self.session.due = self.rest.dialer.lost(now, recovery == Recovery::Elsewhere);
                if reason == Reason::Node(CloseReason::Superseded)
                    && self.rest.calls.stream.gives_way()
                {
                    self.session.due = now + self.rest.dialer.delay_max;
                }
                if recovery == Recovery::SameNode {
                    self.rest.dialer.node = node;
                }
                self.empty_stale_cache(handler);
                self.tell(
                    handler,
                    Event::Disconnected {
                        node,
                        reason: &reason,
                    },
                );
            }
        }
    }

    fn give_up_stream(&mut self, now: Moment, is_gone: bool) {
        self.rest.resumable = false;
        self.rest.calls.stream_refused(now, is_gone);
    }

    fn recover(&mut self, now: Moment, reason: &Reason) -> Recovery {
        match reason {
            Reason::Network(_) | Reason::Silent => Recovery::Elsewhere,
            Reason::Protocol(_) => {
                self.rest.resumable = false;
                Recovery::Elsewhere
            }
            Reason::Dropped | Reason::Node(CloseReason::Lagging | CloseReason::Silent) => {
                Recovery::Here
            }
            Reason::Node(close @ (CloseReason::StreamGone | CloseReason::OtherWorld)) => {
                let is_same_world = *close == CloseReason::StreamGone;
                if !is_same_world {
                    if self.cache.offset > Offset(0) {
                        self.rest
                            .calls
                            .pending
                            .history_lost(&self.rest.calls.stream);
                    }
                    (self.session.is_cache_stale, self.rest.history) = (true, None);
                }
                self.give_up_stream(now, is_same_world);
                Recovery::Here
            }
            // It concerns the last player, and the next one's token has yet to be tried.
            Reason::Node(CloseReason::Denied(_) | CloseReason::BadQuery(_))
                if self.rest.calls.stream.is_switching() =>
            {
                Recovery::Here
            }
            Reason::Node(CloseReason::BadQuery(_)) if self.rest.queries.blame_hello() => {
                Recovery::Here
            }
            Reason::Node(CloseReason::Superseded) => {
                if self.rest.calls.evicted() {
                    self.give_up_stream(now, false);
                }
                Recovery::Elsewhere
            }
            Reason::Node(CloseReason::Unauthenticated(_))
                if self.rest.token_is_new || self.rest.renewal.ask() =>
            {
                Recovery::SameNode
            }
            Reason::Node(close) if close.is_temporary() => Recovery::Elsewhere,
            Reason::Closed => {
                self.rest.calls.pending.cancel_all();
                Recovery::Stop
            }
            Reason::Node(_) | Reason::Incompatible(_) => Recovery::Stop,
        }
    }
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Recovery {
    /// The node was not at fault.
    Here,
    /// Not even the preferred node, so that a bad token is refused twice in a row.
    SameNode,
    Elsewhere,
    Stop,
}
