//! The memory that a connection holds whatever it is sent, in all threads together.
//!
//! The figures come from heap profiles, and are rounded up. See journal/memory-of-connections.md.

const KIB: usize = 1 << 10;

/// A session with its WebSocket, or with its channel inside the process.
pub(crate) const SESSION_BYTES: usize = 5 * KIB;
/// These come on top of it.
pub(crate) const PATH_BYTES: usize = 3 * KIB / 2;
pub(crate) const TLS_BYTES: usize = 9 * KIB;
pub(crate) const TUNNEL_BYTES: usize = 22 * KIB;
/// A tunnel's handshake, on top of the tunnel.
pub(crate) const TUNNEL_TRIAL_BYTES: usize = 16 * KIB;
/// A connection on the HTTP threads, which a WebSocket is until its handshake ends.
pub(crate) const HTTP_BYTES: usize = 24 * KIB;
/// One that is past a limit, and has not been read yet.
pub(crate) const WAITING_BYTES: usize = 3 * KIB / 2;
/// The most that one connection comes to, with TLS and the longest headers.
pub(crate) const CONNECTION_BYTES_MAX: usize = HTTP_BYTES + TLS_BYTES + 56 * KIB;
