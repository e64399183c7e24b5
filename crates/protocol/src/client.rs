//! Messages from a client.

use crate::framing::{read_sized, write_sized};
use crate::{Discard, Edit, Features, HistoryMark, NodeId, Query, QueryChange, QueryId, VERSION};
use std::convert::identity;
use worldkeep_schema::{
    CallId, Codec, DecodeError, Offset, Reader, Refusal, RequestId, StreamId, Timestamp, WorldId,
};

/// Its encoding starts with its length, but for a Hello, which takes all of its WebSocket message.
#[derive(Clone, Debug, PartialEq)]
pub enum ClientMessage {
    /// The first message. Send nothing else until the Welcome.
    Hello(Hello),
    Request(Request),
    /// Frees the outcomes of all requests up to this sequence number.
    Acknowledge(u64),
    /// Answered, in order, by a block or by `ChangeRefused`.
    Change(QueryChange),
    /// A one-off query, answered by `Rows` with the same `ticket`.
    Query {
        ticket: u32,
        query: Query,
    },
    /// Asks about a request of any stream of this identity, answered by `Found`.
    Lookup(RequestId),
    /// Ends the session now, instead of after the grace period.
    Goodbye,
    /// Answered by `Pong`.
    Ping,
    /// May come before the Hello. Answered by `MoveAccepted` or `Close`.
    MoveRequest(MoveRequest),
    /// Takes effect with the next request, or when the node repeats one.
    Discard(Discard),
    /// So many more calls were refused by the client itself, under a `CallLimit`. Only metrics count them.
    Refused(u32),
    /// May come before the Hello. Answered by `MoveAccepted` once the cluster has lost that node, or by `Close`.
    FallbackRequest(NodeId),
    /// The number of a later version's message, which a node passes over.
    Unknown(u64),
}

/// Also stands where any other message has its length, which is never 0.
const HELLO: u64 = 0;
const REQUEST: u64 = 1;
const ACKNOWLEDGE: u64 = 2;
const CHANGE: u64 = 3;
const QUERY: u64 = 4;
const LOOKUP: u64 = 5;
const GOODBYE: u64 = 6;
const PING: u64 = 7;
const MOVE_REQUEST: u64 = 8;
const DISCARD: u64 = 9;
const REFUSED: u64 = 10;
const FALLBACK_REQUEST: u64 = 11;

impl Codec for ClientMessage {
    fn encode(&self, out: &mut Vec<u8>) {
        let body = |out: &mut Vec<u8>| match self {
            Self::Hello(hello) => write_variant(out, HELLO, hello),
            Self::Request(request) => request.write(out),
            Self::Acknowledge(through) => write_variant(out, ACKNOWLEDGE, through),
            Self::Change(change) => write_variant(out, CHANGE, change),
            Self::Query { ticket, query } => {
                write_variant(out, QUERY, ticket);
                query.encode(out);
            }
            Self::Lookup(request) => write_variant(out, LOOKUP, request),
            Self::Goodbye => GOODBYE.encode(out),
            Self::Ping => PING.encode(out),
            Self::MoveRequest(request) => write_variant(out, MOVE_REQUEST, request),
            Self::Discard(discard) => write_variant(out, DISCARD, discard),
            Self::Refused(count) => write_variant(out, REFUSED, count),
            Self::FallbackRequest(node) => write_variant(out, FALLBACK_REQUEST, node),
            Self::Unknown(number) => number.encode(out),
        };
        match self {
            Self::Hello(_) => body(out),
            _ => write_sized(out, identity, body),
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let length = reader.length()?;
        if length as u64 == HELLO {
            return read_sized(reader, reader.rest().len(), Hello::decode).map(Self::Hello);
        }
        let after = reader.rest().len().saturating_sub(length);
        read_sized(reader, length, |reader| {
            Ok(match reader.varint()? {
                REQUEST => Self::Request(Request::read(reader, after)?),
                ACKNOWLEDGE => Self::Acknowledge(Codec::decode(reader)?),
                CHANGE => Self::Change(Codec::decode(reader)?),
                QUERY => Self::Query {
                    ticket: Codec::decode(reader)?,
                    query: Codec::decode(reader)?,
                },
                LOOKUP => Self::Lookup(Codec::decode(reader)?),
                GOODBYE => Self::Goodbye,
                PING => Self::Ping,
                MOVE_REQUEST => Self::MoveRequest(Codec::decode(reader)?),
                DISCARD => Self::Discard(Codec::decode(reader)?),
                REFUSED => Self::Refused(Codec::decode(reader)?),
                FALLBACK_REQUEST => Self::FallbackRequest(Codec::decode(reader)?),
                number => Self::Unknown(number),
            })
        })
    }
}

fn write_variant(out: &mut Vec<u8>, number: u64, fields: &impl Codec) {
    number.encode(out);
    fields.encode(out);
}

#[derive(Clone, Debug, PartialEq)]
pub struct Hello {
    /// First, so that every version can read it.
    pub version: u32,
    /// Those that the client wants.
    pub features: Features,
    /// Empty to come in as a new guest.
    pub token: String,
    /// Whether this session counts as its identity being online, and so runs the hooks.
    pub presence: bool,
    /// `None` asks for a new stream.
    pub resume: Option<Resume>,
    /// The hash of the schema that the client holds, or 0.
    pub schema_hash: u64,
    pub queries: Vec<(QueryId, Query)>,
    /// The latest that the client has seen, on any stream. A world that has not come by way of it
    /// answers `OtherWorld`.
    pub history: Option<HistoryMark>,
    /// The client has seen the outcomes up to this one, whether or not it has acknowledged them.
    pub settled: u64,
    /// Those of the Hello's queries whose rows the cache lacks. They stay suspended until each is
    /// announced by `QueryRestored`.
    pub suspended: Vec<QueryId>,
    /// Whether some of the Hello's queries have never been accepted. One that cannot be served then
    /// closes the connection, and is not suspended.
    pub has_new_queries: bool,
    /// That of the last Welcome. A node of another build sends a snapshot, whatever the offset.
    pub build: u64,
    /// A random number that a client keeps until it stops or switches players. It is 0, and not sent,
    /// without [`Features::SIGN_INS`].
    pub sign_in_id: u32,
    /// That of the client's first Welcome. It is 0, and not sent, without [`Features::CONTINUES`].
    pub signed_in_at: u64,
    /// How long ago that Welcome came, by the client's own clocks. It is 0, and not sent, without
    /// [`Features::SIGN_IN_AGE`].
    pub sign_in_age_ms: u64,
}

impl Codec for Hello {
    fn encode(&self, out: &mut Vec<u8>) {
        self.version.encode(out);
        self.features.encode(out);
        self.token.encode(out);
        self.presence.encode(out);
        self.resume.encode(out);
        self.schema_hash.encode(out);
        self.queries.encode(out);
        self.history.encode(out);
        self.settled.encode(out);
        self.suspended.encode(out);
        self.has_new_queries.encode(out);
        self.build.encode(out);
        if self.features.has(Features::SIGN_INS) {
            self.sign_in_id.encode(out);
        }
        if self.features.has(Features::CONTINUES) {
            self.signed_in_at.encode(out);
        }
        if self.features.has(Features::SIGN_IN_AGE) {
            self.sign_in_age_ms.encode(out);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (version, features): (_, Features) = Codec::decode(reader)?;
        Ok(Hello {
            version,
            features,
            token: Codec::decode(reader)?,
            presence: Codec::decode(reader)?,
            resume: Codec::decode(reader)?,
            schema_hash: Codec::decode(reader)?,
            queries: Codec::decode(reader)?,
            history: Codec::decode(reader)?,
            settled: Codec::decode(reader)?,
            suspended: Codec::decode(reader)?,
            has_new_queries: Codec::decode(reader)?,
            build: Codec::decode(reader)?,
            sign_in_id: match features.has(Features::SIGN_INS) {
                true => Codec::decode(reader)?,
                false => 0,
            },
            signed_in_at: match features.has(Features::CONTINUES) {
                true => Codec::decode(reader)?,
                false => 0,
            },
            sign_in_age_ms: match features.has(Features::SIGN_IN_AGE) {
                true => Codec::decode(reader)?,
                false => 0,
            },
        })
    }
}

impl Hello {
    /// Asks for a new stream, without presence or queries.
    pub fn new(token: impl Into<String>) -> Self {
        Hello {
            version: VERSION,
            features: Features::default(),
            token: token.into(),
            presence: false,
            resume: None,
            schema_hash: 0,
            queries: Vec::new(),
            history: None,
            settled: 0,
            suspended: Vec::new(),
            has_new_queries: false,
            build: 0,
            sign_in_id: 0,
            signed_in_at: 0,
            sign_in_age_ms: 0,
        }
    }
}

/// Asks a node whether it will take a client that is still playing on another.
#[derive(Clone, Debug, Codec, PartialEq)]
pub struct MoveRequest {
    pub token: String,
    pub world: WorldId,
    /// The cache's. The node answers only once it has come as far.
    pub offset: Offset,
    /// As in the [`Move`](crate::Move).
    pub is_urgent: bool,
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub struct Resume {
    pub world: WorldId,
    pub stream: StreamId,
    /// The client has the outcomes of all requests up to this one. Later ones are sent again.
    pub acknowledged: u64,
    /// Set only if the cache holds exactly the results of the Hello's queries at this offset.
    pub offset: Option<Offset>,
}

/// On each connection, requests come in sequence with no gap, starting at the Welcome's
/// `next_sequence` or lower. Repeats of those that have an outcome already are ignored.
#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    pub sequence: u64,
    /// As in [`ClientMessage::Acknowledge`]. At most `limits::REQUESTS_IN_FLIGHT_MAX` requests may
    /// follow it, not counting those whose outcomes were discarded.
    pub acknowledged: u64,
    /// That of the connection which numbered it, unless it is this one.
    pub mark: Option<u64>,
    pub action: Action,
    /// How far the client counted on from a reading of the world's time, to reach the call's expiry.
    /// It is 0 if that is not known.
    pub counted_ms: u64,
    /// Whether a call is to be answered in the version that is current when it runs, and not in the
    /// one that it names.
    pub floats: bool,
    /// If a call's arguments were cut or rounded for the version that it names: the
    /// [fingerprint](crate::fingerprint) of those that the program gave. Otherwise it is 0.
    pub fingerprint: u32,
}

impl Request {
    /// One that was numbered on this connection.
    pub fn new(sequence: u64, acknowledged: u64, action: Action) -> Self {
        Request {
            sequence,
            acknowledged,
            mark: None,
            action,
            counted_ms: 0,
            floats: false,
            fingerprint: 0,
        }
    }

    #[inline]
    fn write(&self, out: &mut Vec<u8>) {
        (REQUEST, self.sequence, self.acknowledged, self.mark).encode(out);
        self.action.encode(out);
        if self.fingerprint != 0 {
            (self.counted_ms, self.floats, self.fingerprint).encode(out);
        } else if self.floats {
            (self.counted_ms, true).encode(out);
        } else if self.counted_ms > 0 {
            self.counted_ms.encode(out);
        }
    }

    /// The reader has `after` more bytes beyond the end of the message.
    #[inline]
    fn read(reader: &mut Reader<'_>, after: usize) -> Result<Self, DecodeError> {
        let has_more = |reader: &Reader<'_>| reader.rest().len() > after;
        Ok(Request {
            sequence: Codec::decode(reader)?,
            acknowledged: Codec::decode(reader)?,
            mark: Codec::decode(reader)?,
            action: Codec::decode(reader)?,
            counted_ms: match has_more(reader) {
                true => reader.varint()?,
                false => 0,
            },
            floats: has_more(reader) && bool::decode(reader)?,
            fingerprint: match has_more(reader) {
                true => Codec::decode(reader)?,
                false => 0,
            },
        })
    }
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub enum Action {
    Call {
        call: CallId,
        arguments: Vec<u8>,
    },
    /// Uses up the sequence number, so that no late copy of a call can run under it. If a copy got
    /// there first, its outcome stands. Clients may only send `Refusal::Cancelled`.
    Refuse(Refusal),
    Publish(Publish),
    /// For administrators. It commits with no value, or is refused if nothing has the id.
    Timer(TimerCommand),
    /// For administrators.
    Edit(Box<Edit>),
    /// For administrators: an `INSERT`, `UPDATE` or `DELETE`, whose rows the writer finds. It ends as
    /// an [`Edit`] does, with the number of rows after `by`, or as a dry run if it finds none.
    Statement {
        statement: Box<Query>,
        by: String,
        dry_run: bool,
    },
    /// For administrators: drops the engine's own copies of erased rows, before a voter purges its
    /// disk. It takes no offset, and ends as a `Refusal::DryRun` whose lines name what may still
    /// hold one.
    Purge,
    /// A call that is refused if its turn comes after this time.
    ExpiringCall {
        call: CallId,
        arguments: Vec<u8>,
        expires: Timestamp,
    },
    /// For administrators.
    Replace(Box<crate::Replacement>),
}

#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub enum TimerCommand {
    /// Runs the failure with this id again.
    Retry(u64),
    /// Removes the timer, run or failure with this id.
    Cancel(u64),
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub struct Publish {
    pub module: Vec<u8>,
    /// Only plans the migration; the outcome is `Refusal::DryRun`.
    pub dry_run: bool,
    /// The names of the plan's steps that are agreed to.
    pub consent: Vec<String>,
    /// It is refused unless this is still the number of the world's last publish.
    pub only_after: Option<u64>,
}

impl Publish {
    /// Consents to nothing.
    pub fn new(module: impl Into<Vec<u8>>) -> Self {
        Publish {
            module: module.into(),
            dry_run: false,
            consent: Vec::new(),
            only_after: None,
        }
    }
}
