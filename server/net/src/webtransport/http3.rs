//! The little HTTP/3 that opens a WebTransport session, and frames its datagrams.

use std::time::Instant;

use bytes::Bytes;
use quinn_proto::{Connection, Dir, Event, StreamEvent};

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

pub(crate) fn send(quic: &mut Connection, datagram: &[u8]) {
    // One that QUIC refuses is one more that is lost.
    _ = (quic.datagrams()).send([SESSION, datagram].concat().into(), true);
}

pub(crate) fn next_datagram(quic: &mut Connection) -> Option<Bytes> {
    let mut datagrams = quic.datagrams();
    let datagram = std::iter::from_fn(|| datagrams.recv()).find(|all| all.starts_with(SESSION));
    Some(datagram?.slice(SESSION.len()..))
}

pub(crate) fn close(quic: &mut Connection, now: Instant) {
    quic.close(now, NO_ERROR.into(), Bytes::new());
}

/// Sends the settings once the handshake is done, and accepts the request when it comes.
pub(crate) fn answer(quic: &mut Connection, now: Instant) {
    while let Some(event) = quic.poll() {
        let (stream, bytes) = match event {
            Event::Connected => (quic.streams().open(Dir::Uni), SETTINGS),
            Event::Stream(StreamEvent::Opened { dir: Dir::Bi }) => {
                (quic.streams().accept(Dir::Bi), ACCEPTED)
            }
            _ => continue,
        };
        if stream.map(|stream| quic.send_stream(stream).write(bytes)) != Some(Ok(bytes.len())) {
            close(quic, now);
        }
    }
}
