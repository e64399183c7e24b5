//! Messages from a client.

use crate::{Edit, HistoryMark, Query, QueryChange, QueryId};
use worldkeep_schema::{CallId, Codec, Offset, Refusal, RequestId, StreamId, WorldId};

#[derive(Clone, Debug, Codec, PartialEq)]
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
    /// In place of `Hello`, from a client that knows all that was added after release 0.1.0.
    ExtendedHello(Hello, HelloExtension),
    /// A request with this mark. A plain `Request` gets its connection's own.
    MarkedRequest(Request, u64),
    /// Like `Lookup`, but answered by `ExtendedFound`.
    ExtendedLookup(RequestId),
}

/// What a client says at the start, beyond its [`Hello`].
#[derive(Clone, Debug, Default, Codec, PartialEq)]
pub struct HelloExtension {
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
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub struct Hello {
    /// First, so that every version can read it.
    pub version: u32,
    /// Empty to come in as a new guest.
    pub token: String,
    /// Whether this session counts as its identity being online, and so runs the hooks.
    pub presence: bool,
    /// `None` asks for a new stream.
    pub resume: Option<Resume>,
    /// The hash of the schema that the client holds, or 0.
    pub schema_hash: u64,
    pub queries: Vec<(QueryId, Query)>,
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
#[derive(Clone, Debug, Codec, PartialEq)]
pub struct Request {
    pub sequence: u64,
    /// As in [`ClientMessage::Acknowledge`]. `sequence` may be at most
    /// `limits::REQUESTS_IN_FLIGHT_MAX` above it.
    pub acknowledged: u64,
    pub action: Action,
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
    /// With the names of the losses that are agreed to.
    PublishWithConsent(Publish, Vec<String>),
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
    /// disk. It takes no offset, and ends as a `Refusal::DryRun` whose lines name what may still hold one.
    Purge,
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
    /// Counts for nothing, since it names no loss. It keeps its place for clients of 0.1.0.
    pub allow_data_loss: bool,
    /// Only plans the migration; the outcome is `Refusal::DryRun`.
    pub dry_run: bool,
}
