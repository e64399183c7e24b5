//! Messages from a node, other than rows and outcomes.

use crate::{Features, Gap, Millis, QueryError, QueryId, Rows, TableShape};
use worldkeep_schema::{
    CallId, Codec, DecodeError, Identity, Offset, OtherReason, Outcome, Reader, RequestId, Schema,
    StreamId, TableId, Timestamp, WorldId,
};

#[derive(Clone, Debug, Codec, PartialEq)]
pub enum ServerMessage {
    /// The first message, unless that is `Close`. A `Schema` follows if the client's is stale, then
    /// `Resumed` or a block that resets the cache, then the outcomes not acknowledged yet.
    Welcome(Welcome),
    /// The last message.
    Close(CloseReason),
    /// Also sent after a publish that changes the schema.
    Schema { hash: u64, schema: Schema },
    /// The cache stands: the transactions that it missed follow, encoded in these shapes.
    Resumed { shapes: Vec<TableShape> },
    /// With its row operations, which are applied at once.
    Block(Block, Vec<u8>),
    /// The oldest unanswered `Change` was refused, and the queries are as they were.
    ChangeRefused(QueryError),
    Rows {
        ticket: u32,
        rows: Result<Rows, QueryError>,
    },
    /// `origin` is the default unless an outcome was found.
    Found {
        request: RequestId,
        found: Found,
        origin: Origin,
    },
    /// Nothing else up to this offset touches the client's queries. Also the heartbeat.
    Progress(Offset),
    /// What follows belongs to this term.
    Term(u64),
    /// The snapshot that follows leaves out these standing queries. The node keeps trying each,
    /// until it can be served or a `Change` names it.
    QueriesSuspended(Vec<QueryError>),
    /// The block that follows answers no `Change`: it has the rows of this suspended query.
    QueryRestored(QueryId),
    /// While this many of the client's requests have no outcome, it should refuse new ones itself,
    /// before they get a number. If it does not, they wait at the node. `None` lifts the limit.
    CallLimit(Option<u32>),
    /// The world's time, in answer to a `Ping`.
    Pong(Timestamp),
    /// Asks the client to try one other node, while it plays on here.
    Move(Move),
    /// Answers a `MoveRequest` or a `FallbackRequest`: the client may leave its last node, and send its Hello.
    MoveAccepted,
    /// The value or error of this request, which follows, is in the types of this version of its call.
    ResultVersion { sequence: u64, call: CallId },
    /// Where to go if this node is lost. It replaces the last one.
    Fallback(Fallback),
    /// The snapshot that follows leaves these tables their rows, and changes them as a transaction would.
    TablesKept(Vec<TableId>),
}

/// Stands for a node among the others. It means nothing to a client.
#[derive(Clone, Copy, Debug, Codec, Eq, Ord, PartialEq, PartialOrd)]
pub struct NodeId(pub u64);

#[derive(Clone, Debug, Codec, PartialEq)]
pub struct Fallback {
    pub own: NodeId,
    /// A longer silence is a reason to send another node a `FallbackRequest`.
    pub silence_ms: u32,
    /// As in [`Move::nodes`].
    pub nodes: Vec<String>,
}

#[derive(Clone, Debug, Default, Codec, PartialEq)]
pub struct Move {
    /// The hosts and ports of nodes that have room, best first. They only help the client to choose
    /// among the addresses that its game gave it.
    pub nodes: Vec<String>,
    /// Whether a far node, or one without room, is better than staying.
    pub is_urgent: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Welcome {
    /// Those that the node offers.
    pub features: Features,
    pub world: WorldId,
    pub identity: Identity,
    pub stream: StreamId,
    /// Every lower sequence number has an outcome. This one and higher ones have not run, and can
    /// no longer run through an earlier connection.
    pub next_sequence: u64,
    /// Outcomes are sent from the next sequence number on. This is the Hello's value, unless the
    /// client has forgotten a later acknowledgement: the outcomes in between are then gone.
    pub acknowledged: u64,
    /// A new guest's token, to come back with.
    pub token: Option<String>,
    /// No other connection to this stream has had it. It is 1 on the first connection, and 2 on none
    /// but the second. Otherwise it is no count.
    pub mark: u64,
    /// The marks of the outcomes that are about to be sent again, in order.
    pub marks: Vec<u64>,
    /// The latest term so far. See [`HistoryMark`](crate::HistoryMark).
    pub term: u64,
    /// The world's time.
    pub time: Timestamp,
    /// Stands for the node's program. Another build may give a query other rows, so once this
    /// changes, the client must name no offset until it has had a snapshot.
    pub build: u64,
    /// Those among the outcomes that are about to be sent again, in order. Each follows an outcome.
    pub gaps: Vec<Gap>,
    /// Of the latest sign-in on this stream. It grows with each, so of two clients that share the stream,
    /// the older can tell that it is. It is 0, and not sent, without [`Features::SIGN_INS`].
    pub signed_in_at: u64,
}

impl Codec for Welcome {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.features, self.world, self.identity, self.stream).encode(out);
        (self.next_sequence, self.acknowledged).encode(out);
        self.token.encode(out);
        self.mark.encode(out);
        self.marks.encode(out);
        (self.term, self.time, self.build).encode(out);
        self.gaps.encode(out);
        if self.features.has(Features::SIGN_INS) {
            self.signed_in_at.encode(out);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let features = Features::decode(reader)?;
        Ok(Welcome {
            features,
            world: Codec::decode(reader)?,
            identity: Codec::decode(reader)?,
            stream: Codec::decode(reader)?,
            next_sequence: Codec::decode(reader)?,
            acknowledged: Codec::decode(reader)?,
            token: Codec::decode(reader)?,
            mark: Codec::decode(reader)?,
            marks: Codec::decode(reader)?,
            term: Codec::decode(reader)?,
            time: Codec::decode(reader)?,
            build: Codec::decode(reader)?,
            gaps: Codec::decode(reader)?,
            signed_in_at: match features.has(Features::SIGN_INS) {
                true => reader.varint()?,
                false => 0,
            },
        })
    }
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub struct Block {
    /// The cache's offset once the block is applied.
    pub offset: Offset,
    /// The world's time at that offset.
    pub time: Millis,
    /// True for a snapshot, which replaces the whole cache and is never the answer to a `Change`.
    /// False for the answer to the oldest unanswered `Change`, or after `QueryRestored`.
    pub reset: bool,
    /// Whether a snapshot ends with all the events of the transactions that it stands for.
    pub has_all_events: bool,
    /// The shapes in force from here on, this block included. The cache drops every table that is
    /// not listed or whose shape has changed before it applies the block.
    pub shapes: Vec<TableShape>,
}

/// Which request an outcome is of. Release 0.1.0 did not record that, and its outcomes have the
/// mark 0.
#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub struct Origin {
    /// The call whose types the result has. `None` for a request that was no call. With the
    /// mark 0, a look-up gives the lowest id that no call has: only a call above it may have
    /// replaced one with other types.
    pub call: Option<CallId>,
    /// Tells two requests apart that were given the same ID.
    pub mark: u64,
}

impl Origin {
    /// Whether the result that a look-up found may be read by this call's types.
    pub fn fits(self, call: CallId) -> bool {
        self.call.is_some_and(|found| match self.mark {
            0 => call.0 < found.0,
            _ => call == found,
        })
    }
}

#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub enum Found {
    Outcome(Outcome),
    /// No outcome at the answering node's offset. It may still run.
    Pending,
    /// Acknowledged, expired, or not this identity's. It will never run from now on.
    Gone,
}

/// Logs hold it, and shipped clients read it, so a new reason must be an `Other`.
#[derive(Clone, Debug, Codec, Eq, PartialEq, thiserror::Error)]
pub enum CloseReason {
    /// First, so that every version can read it.
    #[error(
        "this node speaks protocol version {supported}: upgrade the nodes to the release of this client's SDK"
    )]
    UnsupportedVersion { supported: u32 },
    #[error("protocol violation: {0}")]
    Malformed(String),
    #[error("a message was over the limit of {limit} bytes")]
    TooLarge { limit: u64 },
    #[error("not signed in: {0}")]
    Unauthenticated(String),
    #[error("the game refused the connection: {0}")]
    Denied(String),
    /// One of the Hello's queries, if it had new ones.
    #[error("bad query: {0}")]
    BadQuery(QueryError),
    #[error("this is another world, or it has gone back to a backup or a snapshot")]
    OtherWorld,
    #[error("the stream has expired or is not this identity's; its requests will never run")]
    StreamGone,
    #[error("another connection has taken over this stream")]
    Superseded,
    #[error("the client fell too far behind")]
    Lagging,
    #[error("the client was silent for too long")]
    Silent,
    #[error("over a limit: {0}")]
    OverLimit(String),
    #[error("this node cannot serve now: {0}")]
    Unavailable(String),
    #[error(transparent)]
    Other(Box<OtherReason>),
}

impl CloseReason {
    /// Whether connecting again as before, preferably to another node, may succeed.
    pub fn is_temporary(&self) -> bool {
        use CloseReason::*;
        match self {
            Other(reason) => reason.is_temporary,
            _ => matches!(
                self,
                Superseded | Lagging | Silent | OverLimit(_) | Unavailable(_)
            ),
        }
    }
}
