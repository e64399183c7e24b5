//! A client of the public protocol and the HTTP API, written from their descriptions.

pub mod cache;
pub mod datagrams;
pub mod http;
pub mod inbound;
pub mod outbound;
pub mod packed;
pub mod packet;
pub mod socket;
pub mod udp;
pub mod wire;
