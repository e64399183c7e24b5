//! A wire's socket, with the finished bytes that are next in its stream.
//!
//! Any thread may write those bytes, until the kernel refuses some. They leave only from the front,
//! under a lock, so it does not matter who does, or how often.

use std::io::{self, Write};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{Buf, BytesMut};
use mio::net::TcpStream;

use super::unless_blocked;

pub(super) struct Outflow {
    pub socket: TcpStream,
    unsent: Mutex<Unsent>,
}

#[derive(Default)]
pub(super) struct Unsent {
    /// Already encrypted.
    pub bytes: BytesMut,
    /// Whether the kernel has refused some. If not, a [`PendingWrite`] is on its way to them.
    is_refused: bool,
}

/// Bytes that a wire has taken, and that leave once this is performed.
#[must_use]
pub struct PendingWrite(pub(super) Arc<Outflow>);

impl PendingWrite {
    /// After an error the bytes wait as in a full socket. The wire's own thread gets an event for either.
    pub fn perform(&self) {
        let mut unsent = self.0.unsent();
        // That thread may count its client as blocked until it has written the refused bytes itself.
        if !unsent.is_refused {
            _ = unsent.write_to(&self.0.socket);
        }
    }
}

impl Outflow {
    pub fn new(socket: TcpStream) -> Arc<Self> {
        let unsent = Mutex::default();
        Arc::new(Outflow { socket, unsent })
    }

    #[inline]
    pub fn unsent(&self) -> MutexGuard<'_, Unsent> {
        self.unsent.lock().expect("a panic ends the process")
    }
}

impl Unsent {
    /// Those that wait for room in the kernel.
    #[inline]
    pub fn refused_bytes(&self) -> usize {
        if self.is_refused { self.bytes.len() } else { 0 }
    }

    /// Returns whether all have left.
    pub fn write_to(&mut self, mut socket: &TcpStream) -> io::Result<bool> {
        self.is_refused = true;
        while !self.bytes.is_empty() {
            match unless_blocked(socket.write(&self.bytes))? {
                0 => return Ok(false),
                written => self.bytes.advance(written),
            }
        }
        *self = Unsent::default();
        Ok(true)
    }

    /// Writes `more` after them, and keeps what the kernel has no room for.
    pub fn write_with(&mut self, mut more: &[u8], mut socket: &TcpStream) -> io::Result<()> {
        if !self.is_refused && self.write_to(socket)? {
            more = &more[unless_blocked(socket.write(more))?..];
        }
        self.bytes.extend_from_slice(more);
        self.is_refused = !self.bytes.is_empty();
        Ok(())
    }
}
