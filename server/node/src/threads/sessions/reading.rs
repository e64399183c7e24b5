//! Turns a socket's bytes into messages for its connection group, within limits that the group cannot see.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use worldkeep_net::websocket::{Decoder, Ending, Listener};
use worldkeep_parts::ConnectionSlot;
use worldkeep_protocol::{CloseReason, MESSAGE_BYTES_MAX};
use worldkeep_schema::{Clock, Moment};
use worldkeep_sessions::{ConnectionGroup, LinkReport};
use worldkeep_transport::datagram::{PIECE_OVERHEAD_BYTES, Violation};

use super::datagrams::{ClientPath, DatagramPeer};

/// Once a thread has no room for unfinished messages, a player whose own is larger is dropped.
const HELD_BYTES_ALWAYS_ALLOWED: usize = 4 << 10;
/// An SDK sends nothing so long but a module.
const UPLOAD_BYTES_MIN: usize = 2 << 20;
/// A node has room for one long module at a time, whichever thread it comes to.
static UPLOAD: Semaphore = Semaphore::const_new(1);
/// Pings, pongs and fragments from one player in a second.
const OTHER_FRAMES_MAX: u32 = 1024;
/// A client may send a message by both carriers, so each pays for one WebSocket piece that brings
/// nothing. This many are saved up, which is more calls than a window holds.
const REPEATS_MAX: u32 = 4096;

/// A client may log out before it has the keys. No piece looks like this, since it would end a
/// message of one byte.
const PLAIN_GOODBYE: [u8; 2] = [1, 6];

/// The reading half of a connection.
pub(super) struct Inbound {
    pub connection: ConnectionSlot,
    pub address_hash: u32,
    pub path: Option<Box<ClientPath>>,
    /// `None` once the connection was refused, after which its bytes are skipped.
    decoder: Option<Decoder>,
    /// Held while a long module arrives.
    upload: Option<SemaphorePermit<'static>>,
    other_frames: u32,
    counted_since: Moment,
    repeats_left: u32,
}

/// What the socket's owner has to act on.
#[derive(Default)]
pub(super) struct SocketInput {
    /// Only the latest ping needs an answer.
    pub ping: Option<Vec<u8>>,
    pub closed: bool,
}

impl Inbound {
    pub fn new(
        connection: ConnectionSlot,
        address_hash: u32,
        path: Option<Box<ClientPath>>,
    ) -> Self {
        Self {
            connection,
            address_hash,
            path,
            decoder: Some(Decoder::default()),
            upload: None,
            other_frames: 0,
            counted_since: Moment(0),
            repeats_left: 0,
        }
    }

    /// `all_held` is the size of the thread's unfinished messages, and is kept up to date.
    pub fn feed(
        &mut self,
        clock: Clock,
        bytes: &mut [u8],
        all_held: &mut usize,
        group: &mut ConnectionGroup,
    ) -> SocketInput {
        let Some(decoder) = &mut self.decoder else {
            return SocketInput::default();
        };
        if clock.now.since(self.counted_since) >= Duration::from_secs(1) {
            (self.other_frames, self.counted_since) = (0, clock.now);
        }
        *all_held -= decoder.held_bytes();
        let mut delivery = Delivery {
            clock,
            connection: self.connection,
            path: self.path.as_deref_mut(),
            group,
            ping: None,
            other_frames: 0,
            repeats_left: &mut self.repeats_left,
        };
        let has_bytes = !bytes.is_empty();
        let ending = decoder.feed(bytes, &mut delivery).err();
        let is_player = delivery.group.message_bytes_max(self.connection) <= MESSAGE_BYTES_MAX;
        let heard = SocketInput {
            ping: delivery.ping,
            closed: matches!(ending, Some(Ending::Closed(_))),
        };
        self.other_frames += delivery.other_frames;
        let held = decoder.held_bytes();
        let is_upload = held > UPLOAD_BYTES_MIN;
        self.upload = match is_upload {
            true => self.upload.take().or_else(|| UPLOAD.try_acquire().ok()),
            false => None,
        };
        let refusal = match ending {
            Some(Ending::TooLarge(_)) => CloseReason::TooLarge {
                limit: group.message_bytes_max(self.connection) as u64,
            },
            Some(Ending::Malformed(problem)) => CloseReason::Malformed(problem.to_owned()),
            None if is_player && self.other_frames > OTHER_FRAMES_MAX => CloseReason::OverLimit(
                format!("more than {OTHER_FRAMES_MAX} pings or fragments in a second"),
            ),
            None if is_player
                && held > HELD_BYTES_ALWAYS_ALLOWED
                && *all_held > group.incomplete_bytes_max() =>
            {
                CloseReason::OverLimit("too many large messages are arriving at once".to_owned())
            }
            None if is_upload && self.upload.is_none() => {
                CloseReason::OverLimit("another long module is arriving".to_owned())
            }
            Some(Ending::Closed(_)) | None => {
                *all_held += held;
                if held > 0 && has_bytes {
                    group.heard(clock.now, self.connection);
                }
                return heard;
            }
        };
        self.refuse(refusal, group);
        heard
    }

    /// Returns whether the datagram was this connection's.
    pub fn take_datagram(
        &mut self,
        clock: Clock,
        (from, stall): (DatagramPeer, Duration),
        datagram: &mut [u8],
        group: &mut ConnectionGroup,
    ) -> bool {
        let (Some(client), connection) = (&mut self.path, self.connection) else {
            return false;
        };
        let mut deliver = |message: &[u8]| {
            self.repeats_left = REPEATS_MAX.min(self.repeats_left + 1);
            group.received(clock, connection, message);
        };
        client.path.note_stall(stall);
        let taken = (client.path).receive_datagram(clock.now, from, datagram, &mut deliver);
        if let Some((sent_at, delay)) = client.path.take_delay()
            && let Some(owner) = group.link_owner(connection, self.address_hash)
        {
            let (loss, span) = client.path.take_loss(clock.now);
            let report = LinkReport {
                owner,
                sent_at,
                delay,
                loss,
                span,
            };
            group.hear_link(clock.now, report);
        }
        taken.unwrap_or_else(|violation| {
            close_for(&violation, connection, group);
            false
        })
    }

    /// Its unfinished message must not be counted in `all_held`.
    pub fn refuse(&mut self, reason: CloseReason, group: &mut ConnectionGroup) {
        (self.decoder, self.upload) = (None, None);
        group.close(self.connection, reason);
    }

    pub fn end(self, all_held: &mut usize) -> ConnectionSlot {
        *all_held -= self.decoder.map_or(0, |decoder| decoder.held_bytes());
        self.connection
    }
}

struct Delivery<'a> {
    clock: Clock,
    connection: ConnectionSlot,
    path: Option<&'a mut ClientPath>,
    group: &'a mut ConnectionGroup,
    ping: Option<Vec<u8>>,
    other_frames: u32,
    repeats_left: &'a mut u32,
}

impl Listener for Delivery<'_> {
    fn message_bytes_max(&self) -> usize {
        let overhead = self.path.as_ref().map_or(0, |_| PIECE_OVERHEAD_BYTES);
        self.group.message_bytes_max(self.connection) + overhead
    }

    fn message(&mut self, bytes: &[u8]) {
        let mut count = 0;
        let mut deliver = |message: &[u8]| {
            count += 1;
            self.group.received(self.clock, self.connection, message);
        };
        let Some(client) = &mut self.path else {
            return deliver(bytes);
        };
        if std::mem::take(&mut client.awaits_plain_message) || bytes == PLAIN_GOODBYE {
            return deliver(bytes);
        }
        if let Err(violation) = (client.path).receive_reliable(self.clock.now, bytes, &mut deliver)
        {
            close_for(&violation, self.connection, self.group);
        }
        match (*self.repeats_left + count).checked_sub(u32::from(count == 0)) {
            Some(left) => *self.repeats_left = REPEATS_MAX.min(left),
            None => self.other_frames += 1,
        }
    }

    fn other_frame(&mut self, ping: Option<&[u8]>) {
        self.other_frames += 1;
        self.ping = ping.map(<[u8]>::to_vec).or(self.ping.take());
    }
}

fn close_for(violation: &Violation, connection: ConnectionSlot, group: &mut ConnectionGroup) {
    group.close(connection, CloseReason::Malformed(violation.to_string()));
}
