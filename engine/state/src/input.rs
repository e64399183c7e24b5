//! What sessions send to the writer, and what comes back to them through the log.
//!
//! Inputs travel encoded, back to back. Any of them may be lost, repeated or late, so a node sends
//! each again until its receipt has committed.

use crate::{Stream, World};
use std::time::Duration;
use worldkeep_protocol::{Action, CloseReason, Discard};
use worldkeep_schema::{
    CallId, Codec, DecodeError, Identity, Outcome, Reader, RequestId, StreamId, Timestamp,
    write_bytes,
};

/// One connection to one run of one node. Never reused.
#[derive(Clone, Copy, Debug, Codec, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Attachment {
    pub node_boot: u64,
    pub connection: u64,
}

/// What a node knew when it sent an `Open`. A world remembers only each stream's latest attachment,
/// so this is what tells a late copy from a new connection.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub struct Seen {
    time: Timestamp,
    next_stream: StreamId,
    /// Of the stream to attach, or 0.
    epoch: u64,
    pub purpose: Purpose,
    /// The Hello's, or 0.
    pub sign_in_id: u32,
}

/// Why a client connects.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum Purpose {
    /// It does not say, so it may be either of the others.
    Unknown,
    /// Its program has just made it, or has started it again after a stop.
    SignIn,
    /// It has lost or left a connection, and takes its session to be running. The number is the
    /// Hello's `signed_in_at`.
    Continue(u64),
}

/// Far less than a stream is kept for, so the stream that an earlier copy opened is still there.
const OPEN_AGE_MAX: Duration = Duration::from_secs(60);

impl Seen {
    pub fn of(world: &World, stream: Option<StreamId>) -> Self {
        Seen {
            time: world.time(),
            next_stream: world.next_stream(),
            epoch: (stream.and_then(|id| world.stream(id))).map_or(0, Stream::epoch),
            purpose: Purpose::Unknown,
            sign_in_id: 0,
        }
    }

    /// A world's time stands still while nothing is logged. Without this, logins after a quiet
    /// minute would be taken for late copies, and need a second try.
    #[must_use]
    pub fn after_idling(self, idle: Duration) -> Self {
        Seen {
            time: self.time + idle,
            ..self
        }
    }

    /// Whether a connection that came after this one may have attached since. `signed_in` must include each of the
    /// owner's streams that has this sign-in.
    pub fn is_outdated(
        &self,
        world: &World,
        (owner, signed_in): (Identity, &[StreamId]),
        stream: Option<&Stream>,
    ) -> bool {
        let has_sign_in = |&id: &StreamId| {
            id >= self.next_stream
                && (world.session_details(id).sign_in_ids).contains(&self.sign_in_id)
        };
        world.time().since(self.time) > OPEN_AGE_MAX
            || match stream {
                Some(stream) => stream.epoch() != self.epoch,
                None => {
                    (world.streams_of(owner, self.next_stream)).any(|it| it.epoch() > 1)
                        || signed_in.iter().any(has_sign_in)
                }
            }
    }
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub enum Input {
    /// Runs only if `sequence` is the stream's next and `epoch` its current one.
    Request {
        stream: StreamId,
        epoch: u64,
        sequence: u64,
        acknowledged: u64,
        /// Kept with the outcome.
        mark: u64,
        /// A crowded writer charges a call's cost this many times. It is 1 at its caller's usual rate.
        /// [`Input::FLOATS`] may be added to it.
        weight: u8,
        action: Action,
    },
    /// Issues a stream, or attaches the owner's under a new epoch. A repeat changes nothing. A copy
    /// that may be a late one is refused as `Superseded`, and a node that still wants it asks again.
    Open {
        attachment: Attachment,
        identity: Identity,
        admin: bool,
        presence: bool,
        stream: Option<StreamId>,
        seen: Seen,
        /// Those of its token, for the game. They are not logged.
        claims: Vec<(String, String)>,
    },
    /// Frees the outcomes up to this sequence number. It has no receipt.
    Acknowledge {
        stream: StreamId,
        epoch: u64,
        acknowledged: u64,
    },
    /// Ends the session: at once if `clean`, else after the grace period.
    Detach {
        stream: StreamId,
        epoch: u64,
        clean: bool,
    },
    /// Renews the lease on all of a node's sessions. It is not logged.
    Alive { node_boot: u64 },
    /// How long a node took to apply some records that held a job's step. It is not logged.
    StepCost(Duration),
    /// Ends the hold on a restored world. A node sends it until its committed state shows that.
    OpenWorld,
    /// How large a world this voter can hold. It sends this until its committed state shows that.
    MemoryLimit {
        voter: u32,
        size_bytes_max: u64,
        /// All the voters, or none unless the sender is the primary. The limits of others lapse.
        voters: Vec<u32>,
    },
    /// Skips stream IDs, if the next [is one that any world issues](crate::is_early_stream).
    SkipStreams,
    /// Those of an open connection's token, which the writer has asked for. It is not logged.
    Claims(Attachment, Vec<(String, String)>),
    /// As [`Input::Acknowledge`], for outcomes behind one that is still wanted.
    Discard {
        stream: StreamId,
        epoch: u64,
        discard: Discard,
    },
    /// Only has itself refused, like an `Open`. A node that has applied the receipt has every commit
    /// from before it asked.
    Barrier(Attachment),
    /// The most [`World::edge_bytes`](crate::World::edge_bytes) that an edge can hold. One with less
    /// memory than the voters repeats this every second, and its limit lapses when it stops.
    EdgeLimit { name: String, bytes_max: u64 },
    /// An operator has finished an upgrade. A node sends it until its committed state shows that.
    RaiseFormatLevel(u32),
}

impl Input {
    /// Marks a request that [floats](worldkeep_protocol::Request::floats). It shares the weight's byte.
    pub const FLOATS: u8 = 32;
    /// Marks a call whose arguments end in its [fingerprint](worldkeep_protocol::Request::fingerprint).
    pub const HAS_FINGERPRINT: u8 = 64;
    /// The format level from which a call may have that mark.
    pub const FINGERPRINTS_LEVEL: u32 = 6;
}

#[derive(Clone, Debug, PartialEq)]
pub enum Receipt {
    Outcome {
        request: RequestId,
        outcome: Outcome,
    },
    /// May repeat. The connection may have gone in the meantime; its node must then detach it.
    Opened {
        attachment: Attachment,
        stream: StreamId,
        epoch: u64,
        next_sequence: u64,
    },
    /// Also comes for a connection that is open, when game logic ends its session. For such a one,
    /// `Unauthenticated` ends nothing: it asks for [`Input::Claims`], and then for the requests again.
    OpenRefused {
        attachment: Attachment,
        reason: CloseReason,
    },
    /// May repeat, and also comes unasked when a node's lease has run out.
    Detached { stream: StreamId, epoch: u64 },
}

/// An [`Input::Request`] for a call, with the same encoding, that borrows its arguments.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CallInput<'a> {
    pub stream: StreamId,
    pub epoch: u64,
    pub sequence: u64,
    pub acknowledged: u64,
    pub mark: u64,
    pub weight: u8,
    pub floats: bool,
    pub fingerprint: u32,
    pub call: CallId,
    pub arguments: &'a [u8],
    pub expires: Option<Timestamp>,
}

const REQUEST_VARIANT: u8 = 0;
const CALL_VARIANT: u8 = 0;
const EXPIRING_CALL_VARIANT: u8 = 7;

impl<'a> CallInput<'a> {
    /// `None` if the input is of another kind. The reader is then left somewhere inside it.
    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Option<Self>, DecodeError> {
        if reader.byte()? != REQUEST_VARIANT {
            return Ok(None);
        }
        let (stream, epoch) = (StreamId(reader.varint()?), reader.varint()?);
        let (sequence, acknowledged) = (reader.varint()?, reader.varint()?);
        let (mark, weight) = (reader.varint()?, reader.byte()?);
        let variant = reader.byte()?;
        if !matches!(variant, CALL_VARIANT | EXPIRING_CALL_VARIANT) {
            return Ok(None);
        }
        let (call, arguments) = (CallId::decode(reader)?, reader.bytes()?);
        let (arguments, fingerprint) = match weight & Input::HAS_FINGERPRINT {
            0 => (arguments, 0),
            _ => (arguments.split_last_chunk()).map_or((arguments, 0), |(own, last)| {
                (own, u32::from_le_bytes(*last))
            }),
        };
        let expires = (variant == EXPIRING_CALL_VARIANT).then(|| Timestamp::decode(reader));
        Ok(Some(CallInput {
            stream,
            epoch,
            sequence,
            acknowledged,
            mark,
            weight: weight & !(Input::FLOATS | Input::HAS_FINGERPRINT),
            floats: weight & Input::FLOATS != 0,
            fingerprint,
            call,
            arguments,
            expires: expires.transpose()?,
        }))
    }

    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        (
            REQUEST_VARIANT,
            self.stream,
            self.epoch,
            self.sequence,
            self.acknowledged,
        )
            .encode(out);
        let variant = self.expires.map_or(CALL_VARIANT, |_| EXPIRING_CALL_VARIANT);
        let weight = self.weight | if self.floats { Input::FLOATS } else { 0 };
        if self.fingerprint == 0 {
            (self.mark, weight, variant, self.call).encode(out);
            write_bytes(out, self.arguments);
        } else {
            (
                self.mark,
                weight | Input::HAS_FINGERPRINT,
                variant,
                self.call,
            )
                .encode(out);
            write_bytes(
                out,
                &[self.arguments, &self.fingerprint.to_le_bytes()].concat(),
            );
        }
        self.expires.inspect(|time| time.encode(out));
    }
}
