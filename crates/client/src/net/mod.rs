//! Clients over real sockets.

mod blocking;
mod datagrams;
mod endpoint;
mod link;
mod moving;
mod pool;
mod slot;
mod socket;
mod timers;
mod tls;
mod traffic;
mod websocket;

pub use blocking::Connection;
pub use link::Conditions;
pub use pool::{ClientId, Pool, Waker};
pub use socket::SocketOptions;
pub use tls::Trust;
pub use traffic::Traffic;
