//! Write a game's tables and calls. `docs/guide/modules.md` is the manual.
//!
//! ```
//! use worldkeep_module::prelude::*;
//!
//! #[table(public)]
//! pub struct Greeting {
//!     #[key]
//!     pub author: Identity,
//!     pub text: String,
//! }
//!
//! #[call]
//! pub fn greet(cx: &Context, text: String) -> Result<()> {
//!     ensure!(!text.is_empty(), "say something");
//!     cx.upsert(&Greeting { author: cx.caller(), text });
//!     Ok(())
//! }
//!
//! module! { tables: [Greeting], calls: [Greet] }
//! # fn main() {}
//! ```

pub mod abi;
mod context;
#[doc(hidden)]
pub mod declare;
mod derived;
mod grid;
#[cfg(target_arch = "wasm32")]
#[doc(hidden)]
pub mod guest;
pub mod http;
#[doc(hidden)]
pub mod image;
mod index;
mod instance;
mod jobs;
#[doc(hidden)]
pub mod lines;
mod messages;
#[cfg(doctest)]
mod mistakes;
mod sessions;
mod tables;
mod timers;

pub use abi::{Conflict, Firing, Level, SessionId, TimerId};
pub use context::Context;
pub use declare::{Event, Handler, Module, Table};
pub use derived::{Derived, DerivedFor, Tables};
pub use grid::Grid;
pub use index::{Hashed, Index, Ordered, Repeating, Rows, Scan, Unique};
pub use instance::Instance;
pub use messages::panic_text;
pub use worldkeep_macros::{call, data, event, job, module, table};
pub use worldkeep_schema as schema;
#[cfg(feature = "glam")]
pub use worldkeep_schema::glam;
pub use worldkeep_schema::{Missed, Repeat};

/// How a call ends. The error is a message, unless the call names a type of its own.
pub type Result<T, E = String> = std::result::Result<T, E>;

/// Everything that a module usually needs.
pub mod prelude {
    pub use crate::schema::{Identity, Timestamp};
    pub use crate::{
        Conflict, Context, Derived, DerivedFor, Missed, Repeat, Result, SessionId, Tables, TimerId,
    };
    pub use crate::{call, data, event, job, module, table};
    pub use crate::{debug, ensure, error, info, reject, warn};
    pub use std::time::Duration;
}
