//! Puts together the next message that a client sends.

use super::Client;
use super::drive::{Effect, Phase};
use worldkeep_protocol::{
    CLIENT_HEARTBEAT_PERIOD, ClientMessage, Features, HELLO_HOLD, Hello, MESSAGE_BYTES_MAX, Millis,
};
use worldkeep_schema::{Codec, Moment};

const PING_COMPANY_BYTES_MAX: usize = 1024;

impl Client {
    pub(super) fn hello(&mut self, now: Moment) -> Effect {
        let rest = &mut *self.rest;
        let may_hold = rest.dialer.opened(now);
        rest.clock.greeted(now);
        if rest.calls.must_leave_now() {
            rest.calls.lose_stream();
            rest.resumable = false;
        }
        let offset = rest.resumable.then_some(self.cache.offset);
        rest.catalog = rest.catalog.take().or_else(|| rest.shared_catalog.newest());
        rest.questions.ask_again();
        rest.token_is_new = false;
        let mut hello = Hello {
            features: Features(
                Features::CLOCK.0
                    | Features::PACKED.0
                    | Features::WHOLE_COUNTS.0
                    | Features::SIGN_INS.0
                    | Features::RESULT_VERSIONS.0
                    | Features::REFUSALS.0
                    | Features::KEPT_TABLES.0,
            ),
            presence: rest.presence,
            resume: rest.calls.resume(offset, &rest.token),
            schema_hash: rest.catalog.as_ref().map_or(0, |catalog| catalog.hash),
            queries: rest.queries.for_hello(rest.resumable),
            settled: rest.calls.stream.settled(),
            build: rest.node_build,
            sign_in_id: rest.calls.stream.sign_in_id,
            signed_in_at: rest.calls.stream.signed_in_at().unwrap_or(0),
            ..Hello::new(rest.token.clone())
        };
        hello.features.0 |=
            (Features::MOVES.0 | Features::FALLBACKS.0) * u64::from(rest.allows_moves);
        if rest.calls.stream.signed_in_at().is_some() {
            hello.features.0 |= Features::CONTINUES.0 | Features::SIGN_IN_AGE.0;
            hello.sign_in_age_ms = rest.clock.sign_in_age(now).as_millis() as u64;
        }
        if may_hold {
            hello.features.0 |= Features::HOLD_HELLO.0;
            self.session.patience = self.session.patience.saturating_add(HELLO_HOLD);
        }
        self.session.phase = Phase::Greeting;
        (self.session.announced, self.session.time) = (offset.unwrap_or_default(), Millis(0));
        self.session.due = now + CLIENT_HEARTBEAT_PERIOD;
        self.session.early_heartbeat = Some(self.session.due);
        self.session.acknowledged_at = now;
        hello.history = self.history_mark();
        self.rest.queries.describe_hello(&mut hello);
        Effect::Send(ClientMessage::Hello(hello).to_bytes())
    }

    /// It acknowledges nothing, since the node has yet to repeat the outcomes. None follows a pause
    /// that may have ended the connection, so that this is still known once the client is live.
    pub(super) fn early_heartbeat(&mut self, now: Moment) -> Option<Effect> {
        let session = &mut self.session;
        session.early_heartbeat.take_if(|due| *due <= now)?;
        if session.has_paused_too_long(now) {
            return None;
        }
        session.due = now + CLIENT_HEARTBEAT_PERIOD;
        session.early_heartbeat = Some(session.due);
        Some(Effect::Send(ClientMessage::Acknowledge(0).to_bytes()))
    }

    /// Packs what is waiting into one WebSocket message.
    pub(super) fn next_message(&mut self, now: Moment) -> Option<Effect> {
        let mut bytes = self
            .session
            .held_over
            .take()
            .map_or_else(Vec::new, Vec::from);
        while let Some(message) = self.next_waiting(now) {
            let start = bytes.len();
            message.encode(&mut bytes);
            if let ClientMessage::Request(request) = &message {
                (self.rest.uploads).sent(now, request.sequence, bytes.len() - start);
            }
            if start > 0 && bytes.len() > MESSAGE_BYTES_MAX {
                self.session.held_over = Some(bytes.split_off(start).into());
                break;
            }
        }
        self.session.has_work = self.session.held_over.is_some();
        if bytes.is_empty() && self.acknowledgement_due() <= now {
            self.rest.calls.write_acknowledgement(&mut bytes);
            self.session.acknowledged_at = now;
        }
        // A long message would slow the `Ping` down, and may have no room for it.
        if bytes.len() <= PING_COMPANY_BYTES_MAX && self.rest.clock.asks(now, !bytes.is_empty()) {
            ClientMessage::Ping.encode(&mut bytes);
        }
        if !bytes.is_empty() {
            self.session.due = now + CLIENT_HEARTBEAT_PERIOD;
        }
        self.session.acknowledgement_due = self.acknowledgement_due();
        (!bytes.is_empty()).then_some(Effect::Send(bytes))
    }

    /// A heartbeat is an acknowledgement too.
    fn acknowledgement_due(&self) -> Moment {
        let (session, delay) = (&self.session, self.rest.calls.acknowledgement_delay());
        delay.map_or(session.due, |it| {
            session.due.min(session.acknowledged_at + it)
        })
    }

    /// Changes of queries go first, so that a call's rows reach a query that was made before it.
    fn next_waiting(&mut self, now: Moment) -> Option<ClientMessage> {
        let rest = &mut *self.rest;
        if rest.calls.stream.is_switching() {
            return None;
        }
        (rest.queries.next_change().map(ClientMessage::Change))
            .or_else(|| rest.calls.tell_refusals())
            .or_else(|| {
                let (call, catalog) = (rest.calls.pending.first_unsent()?, rest.catalog.as_deref());
                if catalog.is_some_and(|catalog| rest.queries.holds_up(call, catalog)) {
                    return None;
                }
                if self.session.is_behind
                    && catalog.is_some_and(|it| rest.calls.pending.is_next_unknown_to(it))
                {
                    self.session.call_held_since.get_or_insert(now);
                    return None;
                }
                let request = rest.calls.next_request(now, &rest.clock, catalog);
                request.inspect(|_| {
                    rest.link_patience.called(now);
                    self.session.acknowledged_at = now;
                })
            })
            .or_else(|| rest.questions.next())
    }
}
