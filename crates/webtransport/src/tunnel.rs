//! One QUIC connection: the little HTTP/3 that opens its session, and the addresses it may send to.

use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use quinn_proto::{Connection, Dir, Event, StreamEvent, StreamId};

/// The start of the control stream (RFC 9114, RFC 9220, RFC 9297, draft-ietf-webtrans-http3).
#[rustfmt::skip]
const SETTINGS: &[u8] = &[
    0x00, // the stream's type
    0x04, 18, // a SETTINGS frame, and its length
    0x08, 1, // extended CONNECT
    0x33, 1, // datagrams
    0xab, 0x60, 0x37, 0x42, 1, // WebTransport, as of draft 2
    0xc0, 0, 0, 0, 0xc6, 0x71, 0x70, 0x6a, 1, // one session at most, as of draft 7
];
/// A HEADERS frame with `:status: 200`, which is entry 25 of QPACK's static table. Nothing depends
/// on what a request says, so it is not parsed.
const ACCEPTED: &[u8] = &[0x01, 3, 0, 0, 0xc0 | 25];
/// Starts each datagram, and names the session on the first stream.
const SESSION: &[u8] = &[0];
const NO_ERROR: u16 = 0x100;

pub(crate) struct Tunnel {
    pub quic: Connection,
    /// The last address that has shown that it hears the node.
    proved: SocketAddr,
    /// The last other one that a packet came from, and how many bytes it may still be sent.
    newcomer: (SocketAddr, usize),
}

impl Tunnel {
    /// The connection's address must have answered a Retry.
    pub fn new(quic: Connection) -> Self {
        let proved = quic.remote_address();
        Tunnel {
            quic,
            proved,
            newcomer: (proved, 0),
        }
    }

    pub fn heard(&mut self, from: SocketAddr, bytes: usize) {
        if from == self.newcomer.0 {
            self.newcomer.1 += bytes;
        } else if from != self.proved {
            self.newcomer = (from, bytes);
        }
    }

    pub fn send(&mut self, datagram: &[u8]) {
        // What little a new address may be sent is for QUIC's challenge.
        if self.has_moved() {
            return self.quic.ping();
        }
        // One that QUIC refuses is one more that is lost.
        _ = (self.quic.datagrams()).send([SESSION, datagram].concat().into(), true);
    }

    pub fn next_datagram(&mut self) -> Option<Bytes> {
        let mut datagrams = self.quic.datagrams();
        let datagram = std::iter::from_fn(|| datagrams.recv()).find(|all| all.starts_with(SESSION));
        Some(datagram?.slice(SESSION.len()..))
    }

    pub fn close(&mut self, now: Instant) {
        self.quic.close(now, NO_ERROR.into(), Bytes::new());
    }

    pub fn answer(&mut self, now: Instant) {
        while let Some(event) = self.quic.poll() {
            let (stream, bytes): (Option<StreamId>, _) = match event {
                Event::Connected => (self.quic.streams().open(Dir::Uni), SETTINGS),
                Event::Stream(StreamEvent::Opened { dir: Dir::Bi }) => {
                    (self.quic.streams().accept(Dir::Bi), ACCEPTED)
                }
                _ => continue,
            };
            let written = stream.map(|stream| self.quic.send_stream(stream).write(bytes));
            if written != Some(Ok(bytes.len())) {
                self.close(now);
            }
        }
    }

    /// QUIC would send a new address three times what came from there, and 1,200 bytes at least.
    /// What is over once as much is dropped here, and QUIC sends it again.
    pub fn transmit(
        &mut self,
        now: Instant,
        packet: &mut Vec<u8>,
        mut send: impl FnMut(SocketAddr, &[u8]),
    ) {
        loop {
            packet.clear();
            let challenges = self.has_moved().then(|| self.challenges());
            let Some(transmit) = self.quic.poll_transmit(now, 1, packet) else {
                return;
            };
            let to = transmit.destination;
            // quinn does not say that an address has answered, but challenges it in each packet
            // until then.
            if challenges.is_some_and(|before| before == self.challenges())
                && to == self.quic.remote_address()
                && !self.quic.is_closed()
            {
                self.proved = to;
            }
            if to != self.proved {
                match self.newcomer.1.checked_sub(transmit.size) {
                    Some(left) if to == self.newcomer.0 => self.newcomer.1 = left,
                    _ => continue,
                }
            }
            send(to, &packet[..transmit.size]);
        }
    }

    fn has_moved(&self) -> bool {
        self.quic.remote_address() != self.proved
    }

    fn challenges(&self) -> u64 {
        self.quic.stats().frame_tx.path_challenge
    }
}
