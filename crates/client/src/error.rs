//! What can go wrong, and whether a call may have run.

use worldkeep_protocol::{CloseReason, QueryError};
use worldkeep_schema::{DecodeError, Refusal, RequestId};

/// Why a connection ended.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Reason {
    #[error("{0}")]
    Network(String),
    #[error("the node did not answer in time")]
    Silent,
    #[error("{0}")]
    Node(CloseReason),
    /// The cache is as it was before the bad transaction, and a fresh snapshot will replace it.
    #[error("the node broke the protocol: {0}")]
    Protocol(String),
    /// A row type does not fit the world's table. The program needs new bindings.
    #[error("this client does not fit the world's schema: {0}")]
    Incompatible(String),
    #[error("the program dropped the connection")]
    Dropped,
    #[error("the client was closed")]
    Closed,
}

impl From<DecodeError> for Reason {
    fn from(error: DecodeError) -> Self {
        Reason::Protocol(error.to_string())
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("bad node address `{address}`: {problem}; write it like ws://HOST:PORT")]
    Address { address: String, problem: String },
    #[error("the list of nodes is empty")]
    NoNodes,
    #[error("{0} calls are waiting for their outcomes already")]
    Backlog(usize),
    #[error("{what} would take {bytes} bytes, over the limit of {limit}")]
    TooLarge {
        what: &'static str,
        bytes: usize,
        limit: usize,
    },
    #[error("the module has no call `{0}` that this identity may make")]
    UnknownCall(String),
    #[error("bad arguments for `{call}`: {problem}")]
    BadArguments { call: String, problem: String },
    #[error("this ticket is of no call that is pending, or that finished lately")]
    UnknownTicket,
    #[error("bad query: {0}")]
    Query(#[from] QueryError),
    /// The client has given up, because trying again would not help.
    #[error("{0}")]
    Stopped(Reason),
    /// Holds the last failure to connect, if the client is offline, or else why its calls are held.
    #[error("timed out{}", .0.as_ref().map_or(String::new(), |last| format!(": {last}")))]
    TimedOut(Option<String>),
    /// A blocking call ran out of time while it read what the node had sent before. It is safe to repeat.
    #[error("the call was not made, since the node did not answer in time{}", .0.as_ref().map_or(String::new(), |last| format!(": {last}")))]
    NotMade(Option<String>),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl Error {
    pub(crate) fn check_size(what: &'static str, bytes: usize, limit: usize) -> Result<(), Error> {
        match bytes <= limit {
            true => Ok(()),
            false => Err(Error::TooLarge { what, bytes, limit }),
        }
    }
}

/// Why a call returned no value. `E` is the game's own error.
#[derive(Debug, thiserror::Error)]
pub enum CallError<E> {
    /// The game's logic said no. Nothing changed.
    #[error("rejected: {0:?}")]
    Rejected(E),
    /// The logic panicked or passed a limit. Nothing changed.
    #[error("failed: {0}")]
    Failed(String),
    /// It never ran, and never will.
    #[error("refused: {0}")]
    Refused(Refusal),
    /// It may have run, and the world no longer knows.
    #[error("the outcome of request {0} is gone; it may have run")]
    Unknown(RequestId),
    /// Another client with the same save used this ID for another request, so this call never ran.
    /// That request may have had the same purpose: look at the world before calling again.
    #[error("request {0} was another client's, so this call did not run")]
    IdTaken(RequestId),
    /// It committed or was rejected, with a result that this program's types cannot hold.
    #[error("the result does not fit this client's types: {0}")]
    Undecodable(DecodeError),
    /// After `TimedOut`, `Stopped` and `Io` the call may have run. Otherwise it was not made.
    #[error(transparent)]
    Client(#[from] Error),
}
