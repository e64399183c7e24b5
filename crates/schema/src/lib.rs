//! Types, schemas and the one encoding that Worldkeep uses in memory, on disk and on the wire.
//!
//! The encoding is canonical: decoders refuse every form but the shortest, so two values are
//! equal exactly when their bytes are. Floats compare by their bits here; queries and ordered
//! indexes compare them by value, through [`Type::write_ordered`].

extern crate self as worldkeep_schema;

mod allowance;
mod arrays;
mod attributes;
mod cache_line;
mod codec;
mod column_mask;
mod definition;
mod format_level;
mod former_names;
mod grid;
mod ids;
#[cfg(feature = "json")]
mod json;
mod layout;
pub mod limits;
mod ordered;
mod orders;
mod outcome;
mod reader;
mod recode;
pub mod short;
mod stand_ins;
pub mod statements;
mod time;
mod typed;
mod types;
mod validate;
mod value;
#[cfg(feature = "glam")]
mod vectors;
mod versions;
mod widening;

pub use allowance::Allowance;
#[doc(hidden)]
pub use attributes::Attributes;
#[doc(hidden)]
pub use cache_line::{Burst, CacheLine};
pub use codec::{Codec, write_bytes, write_varint};
pub use column_mask::ColumnMask;
pub use definition::{
    Access, CallDef, IndexDef, IndexKind, Schema, TableDef, TableKind, Visibility,
};
pub use format_level::{FIRST_FORMAT_LEVEL, NewerFormat, format_level_max};
pub use former_names::{Rivalries, gone_inside, loose_name, outlasts_a_drop, set_reordered};
#[cfg(feature = "glam")]
pub use glam;
pub use grid::Grid;
pub use ids::{CallId, Identity, Offset, Principal, RequestId, StreamId, TableId, WorldId};
#[cfg(feature = "json")]
pub use json::{JsonError, check_arrays};
pub use layout::{RowLayout, ShortUpdate};
pub use orders::{CALL_PARTS, Orders, ends_a_path, former_orders, own_paths};
pub use outcome::{OtherReason, Outcome, Refusal};
pub use reader::{DecodeError, Reader};
pub use recode::{Recode, RecodeError, Source};
pub use stand_ins::StandIns;
pub use time::{Clock, Missed, Moment, Repeat, Timestamp};
pub use typed::{Call, Row, Typed};
pub use types::{Composite, Field, Type, position_known_as};
pub use validate::SchemaError;
pub use value::{TypeMismatch, Value};
pub use versions::{Crossing, KeyRecodes, Matches, check_reused_names, counterpart};
pub use worldkeep_macros::{Codec, Row, Typed};
