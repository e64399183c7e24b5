//! The server's end of WebTransport, for datagrams alone. Nothing here does I/O.
//!
//! A browser has no UDP socket, so it sends its sealed datagrams through a **tunnel**: one QUIC
//! connection with one WebTransport session. A tunnel knows nothing of players or keys. Whoever
//! opens the datagrams says which tunnels have brought a genuine one, and the others are soon closed.

mod addresses;
mod certificates;
mod http3;
mod server;
mod settings;

pub use certificates::Certificates;
pub use server::{Host, Server, TunnelId};

/// A browser asks for a tunnel by this in its WebSocket's query. It cannot offer a subprotocol,
/// since it fails to connect if a proxy drops that.
pub const QUERY: &str = "webtransport=1";
/// Starts the message with a browser's keys and [`Certificates::hashes`]. No frame starts so,
/// since it is a varint that is not in its shortest form.
pub const KEYS_MARK: [u8; 2] = [0x80, 0];
