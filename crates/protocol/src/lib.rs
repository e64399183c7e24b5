//! What clients and nodes say to each other, in binary WebSocket messages.
//!
//! A client's message holds one or more [`ClientMessage`]s, back to back. A node's message is a
//! frame, or [a part](Parts) of one: the offset that it continues from, then items (see [`ops`]).
//! `docs/internals/protocol.md` is the specification.

mod client;
pub mod consent;
mod discard;
mod edit;
mod features;
mod fingerprint;
mod framing;
mod history;
mod millis;
pub mod ops;
pub mod packed;
mod parts;
mod query;
mod replacement;
mod server;
pub mod splice;

pub use client::{
    Action, ClientMessage, Hello, MoveRequest, Publish, Request, Resume, TimerCommand,
};
pub use discard::{Discard, Gap};
pub use edit::{Edit, EditEffect, EditError, RowEdit};
pub use features::Features;
pub use fingerprint::{FLOATS_FROM_TEXT, are_arguments_whole, fingerprint, fingerprint_of_checked};
pub use history::HistoryMark;
pub use millis::Millis;
pub use parts::Parts;
pub use query::{
    FIRST_LIST_SHAPE, Query, QueryChange, QueryError, QueryErrorKind, QueryId, Rows, TableShape,
};
pub use replacement::{Replacement, TableRows};
pub use server::{
    Block, CloseReason, Fallback, Found, Move, NodeId, Origin, ServerMessage, Welcome,
};

use std::time::Duration;
use worldkeep_schema::limits;

pub const VERSION: u32 = 2;
/// Where a node accepts WebSocket connections.
pub const PATH: &str = "/v1/connect";
/// The largest WebSocket message from a player.
pub const MESSAGE_BYTES_MAX: usize = 256 << 10;
/// What the lists in one [`ClientMessage`] may take of a node's memory. Any message that a player may
/// send fits, since a client cannot count this. The densest list has 56 bytes for every 3 sent.
pub const DECODED_BYTES_MAX: u32 = 20 * MESSAGE_BYTES_MAX as u32;
/// A client's standing queries, encoded. They must all fit in one Hello, beside a token.
pub const QUERIES_BYTES_MAX: usize = MESSAGE_BYTES_MAX - (32 << 10);
/// How many changes of queries, one-off queries and look-ups may wait for their answers.
pub const UNANSWERED_MAX: usize = 1024;
/// The same in bytes, as they were sent.
pub const UNANSWERED_BYTES_MAX: usize = 1 << 20;
/// The largest WebSocket message from an administrator after the Welcome, which fits a module.
pub const ADMIN_MESSAGE_BYTES_MAX: usize = limits::MODULE_BYTES_MAX + MESSAGE_BYTES_MAX;
/// The largest frame that a client must accept.
pub const FRAME_BYTES_MAX: usize = 2 * limits::SNAPSHOT_BYTES_MAX;
/// A node sends a welcomed client a frame at least this often.
pub const HEARTBEAT_PERIOD: Duration = Duration::from_millis(500);
/// A client sends something at least this often; [`ClientMessage::Acknowledge`] will do.
pub const CLIENT_HEARTBEAT_PERIOD: Duration = Duration::from_secs(15);
/// A node drops a client that has been silent for this long.
pub const CLIENT_SILENCE_MAX: Duration = Duration::from_secs(90);
/// See [`Features::HOLD_HELLO`]. A client would sleep for about as long between two attempts.
pub const HELLO_HOLD: Duration = Duration::from_millis(1500);
