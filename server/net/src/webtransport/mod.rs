//! The server's end of WebTransport, for datagrams alone. Nothing here does I/O.
//!
//! A browser has no UDP socket, so it sends its sealed datagrams through a **tunnel**: one QUIC
//! connection with one WebTransport session. A tunnel knows nothing of players or keys. Whoever
//! opens the datagrams says which tunnels have brought a genuine one, and the others are soon closed.

mod acks;
mod addresses;
mod certificates;
mod http3;
mod outlet;
mod server;
mod settings;

pub use certificates::Certificates;
pub use outlet::Outlet;
pub use server::{Host, Server, TunnelId};
