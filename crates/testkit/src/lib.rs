//! Plays a module inside an ordinary `#[test]`. `docs/guide/testing.md` is the manual.
//!
//! The writer, the views, the sessions, the protocol and the client are the real ones. Only the log
//! is left out: each batch is durable at once. Every method returns when all that it caused has
//! reached every cache, time stands still until the test moves it, and a test gives the same
//! result on every run.

mod bare_connection;
#[cfg(feature = "driver")]
mod driver;
mod node;
mod options;
mod player;
mod requests;
mod stage;
mod tokens;
#[cfg(feature = "wasm")]
mod wasm;
mod world;

pub use bare_connection::BareConnection;
#[cfg(feature = "driver")]
#[doc(hidden)]
pub use driver::drive;
pub use options::Options;
pub use player::{CallError, SentCall, TestPlayer};
pub use requests::TestRequest;
#[doc(hidden)]
pub use world::TestWorld;
pub use worldkeep_client::protocol::TableRows;
pub use worldkeep_client::{Predicted, Query, QueryError, QueryId};
pub use worldkeep_logic::{Level, LogLine};
pub use worldkeep_schema::Refusal;
