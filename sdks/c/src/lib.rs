//! The Rust client behind a C interface. `cbindgen.toml` states the rules that callers must keep.
//!
//! Values cross either as JSON, or encoded in the types of the program's bindings.

#![allow(non_camel_case_types, clippy::missing_safety_doc)]
// Every function takes C's word for its pointers, so a block around each use would say nothing.
#![allow(unsafe_op_in_unsafe_fn)]

mod bindings;
mod calls;
mod client;
mod events;
mod ffi;
mod outcome;
mod queries;
mod rows;
