//! Sends a long message as many short ones, to a client that asks for that.
//!
//! A browser shows nothing of a WebSocket message until all of it has come, so it would take a long
//! one on a narrow link for silence. The first slice has the odd bytes, and all others are alike.

use std::io::IoSlice;

use bytes::{Buf, Bytes};
use worldkeep_net::websocket;
use worldkeep_schema::write_varint;
use worldkeep_sessions::SharedFrame;

/// A client asks by this in its WebSocket's query.
pub(crate) const QUERY: &str = "slices=1";
/// Starts a first slice. No frame or piece does, since it is a varint that is not in its shortest form.
const MARK: [u8; 2] = [0x81, 0];
/// Half a second at 64 kbit/s.
const SLICE_BYTES: usize = 4 << 10;
/// A WebSocket's header for a binary message of that size.
const SLICE_HEADER: &[u8] = &[0x82, 126, (SLICE_BYTES >> 8) as u8, SLICE_BYTES as u8];

/// How a socket's messages are put into WebSocket messages.
#[derive(Clone, Copy)]
pub(crate) enum Framing {
    Whole,
    Sliced,
}

impl Framing {
    #[inline]
    pub fn write(self, out: &mut Vec<u8>, message: &[u8]) {
        let first_bytes = self.start(out, &[], message.len());
        let (first, rest) = message.split_at(first_bytes);
        out.extend_from_slice(first);
        for slice in rest.chunks(SLICE_BYTES) {
            out.extend_from_slice(SLICE_HEADER);
            out.extend_from_slice(slice);
        }
    }

    /// The same for a message of `prefix` and `frame`, which is not copied.
    pub fn share(self, prefix: &[u8], frame: SharedFrame) -> impl Buf + Send + use<> {
        let mut start = Vec::new();
        let slice_left = self.start(&mut start, prefix, frame.remaining());
        Bytes::from(start).chain(Slices {
            header: &[],
            slice_left,
            frame,
        })
    }

    /// Appends all that precedes the body, and returns how much of that the first slice has.
    #[inline]
    fn start(self, out: &mut Vec<u8>, prefix: &[u8], body_bytes: usize) -> usize {
        let (mut lead, mut first_bytes) = (Vec::new(), body_bytes);
        if matches!(self, Framing::Sliced) && body_bytes > SLICE_BYTES {
            lead.extend_from_slice(&MARK);
            write_varint(&mut lead, (prefix.len() + body_bytes) as u64);
            first_bytes = (body_bytes - 1) % SLICE_BYTES + 1;
        }
        websocket::write_message_header(out, lead.len() + prefix.len() + first_bytes);
        out.extend_from_slice(&lead);
        out.extend_from_slice(prefix);
        first_bytes
    }
}

/// A frame with a header before each later slice.
struct Slices {
    /// What is unread of the current slice's header, and how much of its body is.
    header: &'static [u8],
    slice_left: usize,
    frame: SharedFrame,
}

impl Buf for Slices {
    fn remaining(&self) -> usize {
        let later_slices = (self.frame.remaining() - self.slice_left) / SLICE_BYTES;
        self.header.len() + self.frame.remaining() + later_slices * SLICE_HEADER.len()
    }

    fn chunk(&self) -> &[u8] {
        let chunk = self.frame.chunk();
        match self.header {
            [] => &chunk[..chunk.len().min(self.slice_left)],
            header => header,
        }
    }

    fn chunks_vectored<'a>(&'a self, out: &mut [IoSlice<'a>]) -> usize {
        let (mut header, mut slice_left, mut rest) = (self.header, self.slice_left, &[][..]);
        let mut chunks = self.frame.chunks();
        let parts = std::iter::from_fn(|| {
            if rest.is_empty() {
                rest = chunks.next()?;
            }
            if slice_left == 0 {
                (header, slice_left) = (SLICE_HEADER, SLICE_BYTES);
            }
            if !header.is_empty() {
                return Some(std::mem::take(&mut header));
            }
            let part = rest.split_off(..rest.len().min(slice_left))?;
            slice_left -= part.len();
            Some(part)
        });
        let filled = out.iter_mut().zip(parts);
        filled.fold(0, |count, (place, part)| {
            *place = IoSlice::new(part);
            count + 1
        })
    }

    fn advance(&mut self, mut count: usize) {
        assert!(count <= self.remaining());
        while count > 0 {
            let of_header = count.min(self.header.len());
            let of_body = (count - of_header).min(self.slice_left);
            self.header = &self.header[of_header..];
            self.frame.advance(of_body);
            self.slice_left -= of_body;
            count -= of_header + of_body;
            if self.slice_left == 0 && self.frame.has_remaining() {
                (self.header, self.slice_left) = (SLICE_HEADER, SLICE_BYTES);
            }
        }
    }
}

#[test]
fn a_shared_frame_is_sliced_like_a_copied_one_however_it_is_read() {
    let lengths = [1, 4095, 4096, 4097, 8192, 8193, 70_000];
    for (framing, length) in [Framing::Whole, Framing::Sliced]
        .into_iter()
        .flat_map(|framing| lengths.map(|length| (framing, length)))
    {
        let message = Bytes::from_iter((0..length).map(|at| (at % 251) as u8));
        let mut expected = Vec::new();
        framing.write(&mut expected, &message);
        let shared = || framing.share(&[], message.clone().into());
        assert!(shared().copy_to_bytes(expected.len()) == expected);
        for step in [3, 4099, 20_000] {
            let (mut shared, mut left) = (shared(), &expected[..]);
            while !left.is_empty() {
                let mut parts = [IoSlice::new(&[]); 5];
                let count = shared.chunks_vectored(&mut parts);
                let seen = Vec::from_iter(parts[..count].iter().map(|part| &part[..])).concat();
                assert!(left.starts_with(&seen) && shared.remaining() == left.len());
                let taken = step.min(seen.len());
                shared.advance(taken);
                left = &left[taken..];
            }
            assert!(!shared.has_remaining());
        }
    }
}
