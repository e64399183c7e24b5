//! Worldkeep's Rust client, in three layers.
//!
//! - [`Client`] is the whole protocol with no I/O: it takes frames and the time, and returns
//!   [`Effect`]s. It keeps the [`Cache`], reconnects, resumes, and settles every call once.
//! - [`Pool`] runs any number of clients over real sockets, on the thread that polls it.
//! - [`Connection`] is one client with blocking calls, for ordinary programs.
//!
//! `docs/reference/rust-client.md` is the manual.

mod cache;
mod calls;
mod catalog;
mod client;
mod config;
mod dialer;
mod error;
mod event;
mod expiry;
mod held_events;
mod interpolator;
mod looked_up;
#[cfg(feature = "net")]
mod net;
mod prediction;
mod publish;
mod queries;
mod queued_outcome;
mod saved;
mod token;

pub use cache::{Cache, Change, Changes, DynamicRow, List, RowConverter, Table};
pub use client::{Client, Effect, Handler, Status};
pub use config::Config;
pub use error::{CallError, Error, Reason};
pub use event::{Cause, Event, Finished, QueryRows, Ticket, Update};
pub use interpolator::Interpolator;
pub use looked_up::LookedUp;
#[cfg(feature = "net")]
pub use net::{ClientId, Conditions, Connection, Pool, SocketOptions, Traffic, Trust, Waker};
#[cfg(feature = "net")]
#[doc(hidden)]
pub use net::{OpenTunnel, Tunnel};
pub use prediction::Predicted;
pub use publish::Publish;
pub use queued_outcome::QueuedOutcome;
pub use saved::{Intent, LeftStream, Saved, SavedCall, SavedRequest};
pub use token::TokenRequest;
pub use worldkeep_protocol as protocol;
pub use worldkeep_protocol::{CloseReason, Found, Query, QueryChange, QueryError, QueryId};
pub use worldkeep_schema as schema;
