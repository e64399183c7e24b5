//! What clients send.

use super::moves::{MoveArrival, drained};
use super::requests::Worth;
use super::screening::{screen, screen_by_fingerprint};
use super::{ConnectionGroup, ConnectionSlot, Phase};
use crate::messages::{Greeting, Intent, Read};
use worldkeep_protocol::{
    Action, ClientMessage, CloseReason, DECODED_BYTES_MAX, Features, Hello, ServerMessage, VERSION,
};
use worldkeep_schema::{Clock, Codec, DecodeError, Moment, Reader};
use worldkeep_state::Input;
use xxhash_rust::xxh3::xxh3_64;

/// Messages that change nothing, in one sweep's time. A reconnect repeats a window of requests.
const IDLE_MESSAGES_MAX: u32 = 2048;
/// The bytes that have come before a Hello's version. Version 1 had two kinds of Hello.
const HELLO_STARTS: [u8; 2] = [0, 7];
const NO_HELLO: &str = "the first message must be a Hello";

impl ConnectionGroup {
    /// One binary WebSocket message has arrived.
    pub fn received(&mut self, clock: Clock, connection: ConnectionSlot, message: &[u8]) {
        self.clock = clock;
        self.note_own_clock(clock);
        if let Err(reason) = self.read_messages(clock, connection, message) {
            self.close(connection, reason);
        }
    }

    /// A client that has been welcomed is not silent, though no whole message has come.
    pub fn heard(&mut self, now: Moment, connection: ConnectionSlot) {
        let connection = &mut self.connections[connection.0 as usize];
        if matches!(connection.phase, Phase::Live(_)) {
            connection.heard_at = now;
        }
    }

    fn read_messages(
        &mut self,
        clock: Clock,
        id: ConnectionSlot,
        bytes: &[u8],
    ) -> Result<(), CloseReason> {
        let limit = self.message_bytes_max(id);
        if bytes.len() > limit {
            return Err(CloseReason::TooLarge {
                limit: limit as u64,
            });
        }
        let mut reader = Reader::new(bytes);
        loop {
            let before = reader.rest().len();
            match self.connections[id.0 as usize].phase {
                Phase::Ended => return Ok(()),
                Phase::Greeting if let Some(request) = self.read_request(id, &mut reader) => {
                    match request {
                        ClientMessage::MoveRequest(it) => self.consider_move(id.0, &it)?,
                        ClientMessage::FallbackRequest(it) => self.consider_fallback(id.0, it)?,
                        _ => return Err(malformed(NO_HELLO)),
                    }
                }
                Phase::Greeting => {
                    check_version(reader.clone())?;
                    let (ClientMessage::Hello(hello), held) = decode(&mut reader)? else {
                        return Err(malformed(NO_HELLO));
                    };
                    self.connections[id.0 as usize].hello_bytes = held;
                    self.greet(clock, id.0, hello)?;
                    self.count_held(clock.now, held);
                }
                Phase::Opening | Phase::Admitted => {
                    let Ok((ClientMessage::Goodbye, _)) = decode(&mut reader) else {
                        return Err(malformed("a message came before the Welcome"));
                    };
                    // The login goes on, since only it can end a session that the Hello resumes.
                    self.connections[id.0 as usize].said_goodbye = true;
                }
                Phase::Live(_) => {
                    let (message, held) = decode(&mut reader)?;
                    self.obey(clock.now, id.0, message, before - reader.rest().len(), held)?;
                }
            }
            if reader.is_empty() {
                return Ok(());
            }
        }
    }

    /// Only a connection's first message may ask to be taken from another node.
    fn read_request(&self, id: ConnectionSlot, reader: &mut Reader<'_>) -> Option<ClientMessage> {
        let is_first = self.connections[id.0 as usize].mobility.arrival == MoveArrival::Unannounced;
        let start = reader.rest().first().filter(|_| is_first);
        start.filter(|it| !HELLO_STARTS.contains(it))?;
        let mut rest = reader.clone();
        let (request, _) = decode(&mut rest).ok()?;
        *reader = rest;
        Some(request)
    }

    fn greet(&mut self, clock: Clock, slot: u32, hello: Hello) -> Result<(), CloseReason> {
        let arrival = self.connections[slot as usize].mobility.arrival;
        if arrival == MoveArrival::Requested || self.frames[slot as usize].len() > 0 {
            return Err(malformed("a Hello came before its move was accepted"));
        }
        let is_moving = arrival.is_accepted();
        let from = hello.resume.as_ref().and_then(|resume| resume.offset);
        self.frames[slot as usize].start_at(from.unwrap_or_default());
        self.fanout.reuse(slot);
        // One that was accepted has left its last node by now.
        if self.moves.occupancy.is_draining && !is_moving {
            return Err(drained());
        }
        let signed_in = self.authenticator.sign_in(&hello.token, clock.wall)?;
        if from.is_some() && hello.presence && arrival != MoveArrival::Accepted {
            self.pacer.count_returning(clock.now);
        }
        self.count_player(slot, hello.features.has(Features::MOVES));
        let connection = &mut self.connections[slot as usize];
        connection.phase = Phase::Opening;
        connection.is_known_to_committed = true;
        connection.wants_short_parts = hello.features.has(Features::SHORT_PARTS);
        connection.vigil.is_wanted = hello.features.has(Features::FALLBACKS);
        connection.packing.use_features(hello.features);
        connection.admin = signed_in.principal.admin;
        connection.player_hash = xxh3_64(&signed_in.principal.identity.0) as u32;
        connection.grant = signed_in.grant.clone();
        let greeting = Greeting {
            hello,
            principal: signed_in.principal,
            new_token: signed_in.new_token,
            claims: signed_in.claims,
            grant: signed_in.grant,
            accepted_at: connection.heard_at,
            came_after: clock.now.since(connection.heard_at),
            is_moving,
        };
        self.tell_committed(slot, Intent::Open(Box::new(greeting)));
        Ok(())
    }

    fn obey(
        &mut self,
        now: Moment,
        slot: u32,
        message: ClientMessage,
        bytes: usize,
        held: usize,
    ) -> Result<(), CloseReason> {
        let connection = &mut self.connections[slot as usize];
        let Phase::Live(live) = &mut connection.phase else {
            unreachable!("the caller checked the phase");
        };
        connection.heard_at = now;
        let mut held_for_reads = 0;
        let mut read = |read: Read| {
            held_for_reads = held;
            // Rows need no such care, since the query's block brings them as they are by then.
            let is_awaited =
                matches!(&read, Read::Change(it) if live.event_tables.may_be_watched_by(it));
            if is_awaited {
                live.requests.await_change();
            }
            live.reads
                .push(read, bytes, held, is_awaited)
                .map(|()| Worth::Something)
        };
        let worth = match message {
            ClientMessage::Hello(_) => {
                return Err(malformed("a second Hello"));
            }
            ClientMessage::Change(change) => read(Read::Change(change))?,
            ClientMessage::Query { ticket, query } => read(Read::Query { ticket, query })?,
            ClientMessage::Lookup(request) => read(Read::Lookup(request))?,
            ClientMessage::Request(mut request) => {
                // A client with nothing pending always gets one small request in, so that a few
                // heavy callers cannot shut out the rest.
                let has_room = self.uplink.pending_bytes < self.config.request_room()
                    || (live.requests.is_idle() && bytes <= 1024);
                request.action = screen(
                    request.action,
                    connection.admin,
                    has_room,
                    self.memory_limit,
                )?;
                if let Some(grant) = &connection.grant {
                    request.action = grant.screen(request.action, &live.event_tables.schema);
                }
                if self.format_level < Input::FINGERPRINTS_LEVEL {
                    screen_by_fingerprint(&mut request, &live.event_tables.schema);
                }
                if let Action::ExpiringCall { expires, .. } = &mut request.action {
                    let told = (&*live.told_times, connection.written_at);
                    let deadline =
                        (self.world_time).convert(self.clock, told, request.counted_ms, expires);
                    live.requests.expect_deadline(request.sequence, deadline);
                }
                self.status.requests += 1;
                // A publish may take minutes, and no player waits for it.
                if !matches!(request.action, Action::Publish(_)) {
                    self.traces
                        .arrived(now, self.number, slot, request.sequence);
                }
                let worth = (live.requests).accept(now, request, &mut self.uplink)?;
                held_for_reads = live.requests.parked_bytes().min(bytes);
                let frame = &mut self.frames[slot as usize];
                if live.tell_limit(frame) {
                    self.pacer.hurry(slot, frame);
                }
                worth
            }
            ClientMessage::Acknowledge(through) => {
                live.requests.acknowledge(through, &mut self.uplink)?
            }
            ClientMessage::Discard(discard) => live.requests.discard(discard)?,
            ClientMessage::Refused(count) => {
                (self.config.metrics.calls_refused_by_clients_total).inc_by(count.into());
                Worth::Nothing
            }
            ClientMessage::Goodbye => {
                connection.said_goodbye = true;
                Worth::Nothing
            }
            ClientMessage::Ping => {
                let frame = &mut self.frames[slot as usize];
                let time = self.world_time.read(self.clock);
                live.told_times.push(time);
                frame.message(&ServerMessage::Pong(time.clock.wall));
                self.pacer.hurry(slot, frame);
                Worth::Nothing
            }
            ClientMessage::MoveRequest(_) | ClientMessage::FallbackRequest(_) => {
                return Err(malformed("a move after the Hello"));
            }
            ClientMessage::Unknown(_) => Worth::Nothing,
        };
        connection.idle_messages += u32::from(matches!(worth, Worth::Nothing));
        if connection.idle_messages > IDLE_MESSAGES_MAX {
            return Err(CloseReason::OverLimit(
                "too many messages that do nothing".into(),
            ));
        }
        self.advance_session(slot);
        self.count_held(now, held_for_reads);
        Ok(())
    }

    /// Starts the next read, or ends a session whose client has said goodbye and has no request
    /// left that could still be lost.
    pub(super) fn advance_session(&mut self, slot: u32) {
        let connection = &mut self.connections[slot as usize];
        let Phase::Live(live) = &mut connection.phase else {
            return;
        };
        let (sealed, blocked) = (&mut connection.sealed, connection.blocked.as_ref());
        let is_backed_up = !sealed.is_empty() || blocked.is_some();
        if std::mem::take(&mut live.reads.has_new_answer) {
            sealed.until_answer_bytes = sealed.bytes() + self.frames[slot as usize].len();
        }
        // Answers must not pile up. Transactions hold up no read, since it may be what ends their flood.
        if is_backed_up
            && (sealed.until_answer_bytes > 0
                || sealed.bytes() > sealed.live_bytes()
                || blocked.is_some_and(|it| it.live_since.is_none()))
        {
            return;
        }
        if connection.said_goodbye && live.requests.is_idle() {
            self.end_session(slot);
            self.closing.push(slot);
        } else if let Some(read) = live.reads.start() {
            self.tell_committed(slot, Intent::Read(read));
        }
    }
}

/// Reads the version before the rest, which another version may lay out differently.
fn check_version(mut reader: Reader<'_>) -> Result<(), CloseReason> {
    if !HELLO_STARTS.contains(&reader.byte().map_err(undecodable)?) {
        return Err(malformed(NO_HELLO));
    }
    match u32::decode(&mut reader).map_err(undecodable)? {
        VERSION => Ok(()),
        // Such a client shows its player the words of no other reason, and stops at this one.
        earlier @ ..VERSION => Err(CloseReason::Denied(format!(
            "this client is too old for the server: update the game. It speaks protocol version \
             {earlier}, and must be rebuilt with an SDK for version {VERSION}, from Worldkeep 0.2.0 on"
        ))),
        _ => Err(CloseReason::UnsupportedVersion { supported: VERSION }),
    }
}

/// Also returns the memory that the message takes.
fn decode(reader: &mut Reader<'_>) -> Result<(ClientMessage, usize), CloseReason> {
    (reader.within(DECODED_BYTES_MAX, ClientMessage::decode)).map_err(undecodable)
}

fn malformed(problem: &str) -> CloseReason {
    CloseReason::Malformed(problem.into())
}

fn undecodable(error: DecodeError) -> CloseReason {
    match error {
        DecodeError::TooLarge => CloseReason::TooLarge {
            limit: DECODED_BYTES_MAX.into(),
        },
        _ => CloseReason::Malformed(error.to_string()),
    }
}
