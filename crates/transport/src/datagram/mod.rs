//! Carries messages whole, once and in order over two carriers: datagrams where they pass, and a
//! WebSocket for all else. Nothing here does I/O. `docs/internals/datagrams.md` is the specification.
//!
//! Each direction is one stream of bytes, in which every message follows its length. Both carriers
//! take numbered pieces of that stream, so the receiver drops what it has and waits for what it
//! lacks. Any byte may therefore be sent again, by either carrier, at no risk.
//!
//! Datagrams are for thin and timely traffic. Whatever is large, late or plentiful goes to the
//! WebSocket, whose TCP then supplies flow and congestion control.

mod address;
mod incoming;
mod link;
mod link_quality;
mod outgoing;
mod packet;
mod path;
mod policy;
mod route;
mod seal;
mod spacing;

pub use address::{read_address, write_address};
pub use incoming::Violation;
pub use link::{LINK_SIGN_OF_LIFE, LinkCarriers, LinkPath};
pub use path::{Carriers, Path};
pub use seal::{Keys, PathId};

/// A client asks for a path by this in its WebSocket's query. With a subprotocol, a proxy could
/// give the two ends different answers.
pub const QUERY: &str = "datagrams=1";
/// A browser asks by this. The keys are then followed by the hashes of two certificates for its tunnel.
pub const TUNNEL_QUERY: &str = "webtransport=1";
/// If the node agrees, its first message is this and the [`Keys`]. No frame starts so, since it is a
/// varint that is not in its shortest form. After each end's first message, all are pieces.
pub const KEYS_MARK: [u8; 2] = [0x80, 0];
/// Fits the smallest IPv6 link, and a WebTransport datagram.
pub const DATAGRAM_BYTES_MAX: usize = 1200;
/// No genuine datagram to a node is shorter. It has a header, a byte of flags and a seal.
pub const TO_NODE_BYTES_MIN: usize = size_of::<PathId>() + seal::NUMBER_BYTES + 1 + seal::TAG_BYTES;
/// What a WebSocket's piece adds to the message in it, at most.
pub const PIECE_OVERHEAD_BYTES: usize = 20;
