//! Clients over real sockets.

mod blocking;
mod connecting;
mod datagrams;
mod endpoint;
mod moving;
mod pool;
mod shaped_link;
mod slot;
mod socket;
mod tls;
mod traffic;
mod tunnel;
mod websocket;

pub use blocking::Connection;
pub use pool::{ClientId, Pool, Waker};
pub use shaped_link::Conditions;
pub use socket::SocketOptions;
pub use tls::Trust;
pub use traffic::Traffic;
pub use tunnel::{OpenTunnel, Tunnel};
