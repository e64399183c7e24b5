//! A client of the public protocol and the HTTP API, written from their descriptions.

pub mod cache;
pub mod http;
pub mod inbound;
pub mod outbound;
pub mod socket;
pub mod wire;
