//! Lets a load test send its datagrams as a browser does, without QUIC in this library.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Makes a tunnel to that node, which will show a certificate with one of these SHA-256 hashes.
pub type OpenTunnel = fn(Instant, SocketAddr, [[u8; 32]; 2]) -> Box<dyn Tunnel>;

/// The client's end of a WebTransport session. It does no I/O.
pub trait Tunnel: Send {
    /// It may drop the datagram.
    fn send(&mut self, now: Instant, datagram: &[u8], send_packet: &mut dyn FnMut(&[u8]));

    fn receive(&mut self, now: Instant, packet: &[u8]);

    /// Copies a datagram that has come into `buffer`, and returns its length.
    fn next_datagram(&mut self, buffer: &mut [u8]) -> Option<usize>;

    /// Does what is due, and returns how long it is until more is.
    fn poll(&mut self, now: Instant, send_packet: &mut dyn FnMut(&[u8])) -> Option<Duration>;
}
