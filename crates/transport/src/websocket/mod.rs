//! WebSocket framing for both ends of a connection, on `tungstenite`'s frame headers.
//!
//! `tungstenite::WebSocket` keeps buffers for each connection and reads until the socket is dry.
//! Here a message is unmasked where it was read, and only an unfinished one is copied. A message
//! over its limit is refused by its header, before its body is read.

use std::io::Cursor;
use std::ops::Range;

use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

const CONTROL_BYTES_MAX: u64 = 125;
const NORMAL_CLOSURE: u16 = 1000;

/// Takes what a [`Decoder`] finds.
pub trait Listener {
    /// Asked at each frame, since a message may change it.
    fn message_bytes_max(&self) -> usize;
    /// A whole binary message.
    fn message(&mut self, bytes: &[u8]);
    /// A frame that completes no message: a ping with its payload, a pong, or an early fragment.
    fn other_frame(&mut self, ping: Option<&[u8]>);
}

/// Why no more is read from the other end.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Ending {
    /// With the reason that was given, which is often empty.
    #[error("the other end closed the WebSocket {0}")]
    Closed(String),
    #[error("a message was over the limit of {0} bytes")]
    TooLarge(usize),
    #[error("{0}")]
    Malformed(&'static str),
}

/// One connection's unfinished input.
#[derive(Default)]
pub struct Decoder {
    /// The start of a frame.
    unparsed: Vec<u8>,
    /// The payloads of a message's earlier frames.
    fragments: Option<Vec<u8>>,
}

/// A client masks its frames, and a server does not.
enum Input<'a> {
    Masked(&'a mut [u8]),
    Plain(&'a [u8]),
}

impl Input<'_> {
    #[inline]
    fn bytes(&self) -> &[u8] {
        match self {
            Input::Masked(bytes) => bytes,
            Input::Plain(bytes) => bytes,
        }
    }

    /// `None` if not all of it has arrived.
    #[inline]
    fn payload(&mut self, range: Range<usize>, mask: Option<[u8; 4]>) -> Option<&[u8]> {
        if let (Input::Masked(bytes), Some(mask)) = (&mut *self, mask) {
            apply_mask(bytes.get_mut(range.clone())?, mask);
        }
        self.bytes().get(range)
    }
}

impl Decoder {
    /// Goes on with the next bytes from a client. After an error, feed it no more.
    pub fn feed(&mut self, input: &mut [u8], listener: &mut impl Listener) -> Result<(), Ending> {
        self.feed_input(Input::Masked(input), listener)
    }

    /// The same for a client's end, with the next bytes from its server.
    pub fn feed_unmasked(
        &mut self,
        input: &[u8],
        listener: &mut impl Listener,
    ) -> Result<(), Ending> {
        self.feed_input(Input::Plain(input), listener)
    }

    fn feed_input(&mut self, mut input: Input, listener: &mut impl Listener) -> Result<(), Ending> {
        if self.unparsed.is_empty() {
            let used = self.read_frames(&mut input, listener)?;
            self.unparsed.extend_from_slice(&input.bytes()[used..]);
            return Ok(());
        }
        let mut joined = std::mem::take(&mut self.unparsed);
        joined.extend_from_slice(input.bytes());
        let mut input = match input {
            Input::Masked(_) => Input::Masked(&mut joined),
            Input::Plain(_) => Input::Plain(&joined),
        };
        self.unparsed = match self.read_frames(&mut input, listener)? {
            0 => joined,
            used => joined[used..].to_vec(),
        };
        Ok(())
    }

    /// How much unfinished input it holds.
    pub fn held_bytes(&self) -> usize {
        self.unparsed.len() + self.fragments.as_ref().map_or(0, Vec::len)
    }

    /// Returns how many bytes were whole frames.
    fn read_frames(
        &mut self,
        input: &mut Input,
        listener: &mut impl Listener,
    ) -> Result<usize, Ending> {
        let mut used = 0;
        while used < input.bytes().len() {
            let mut cursor = Cursor::new(&input.bytes()[used..]);
            let parsed = FrameHeader::parse(&mut cursor)
                .or(Err(Ending::Malformed("a frame has a reserved opcode")))?;
            let Some((header, length)) = parsed else {
                break;
            };
            self.check(&header, length, listener.message_bytes_max())?;
            if header.mask.is_some() != matches!(input, Input::Masked(_)) {
                return Err(Ending::Malformed(
                    "a client's frames must be masked, and no others",
                ));
            }
            let start = used + cursor.position() as usize;
            let Some(payload) = input.payload(start..start + length as usize, header.mask) else {
                break;
            };
            used = start + payload.len();
            self.take_frame(&header, payload, listener)?;
        }
        Ok(used)
    }

    #[inline]
    fn check(&self, header: &FrameHeader, length: u64, limit: usize) -> Result<(), Ending> {
        let earlier = self
            .fragments
            .as_ref()
            .map(|fragments| fragments.len() as u64);
        let problem = match (header.opcode, earlier) {
            _ if header.rsv1 || header.rsv2 || header.rsv3 => {
                "a frame uses an extension that was not agreed"
            }
            (OpCode::Control(_), _) if !header.is_final || length > CONTROL_BYTES_MAX => {
                "a control frame is fragmented or too long"
            }
            (OpCode::Data(Data::Text), _) => "messages must be binary, not text",
            (OpCode::Data(Data::Continue), None) => "a fragment continues no message",
            (OpCode::Data(Data::Binary), Some(_)) => "a message began inside another",
            (OpCode::Data(_), _) if length.saturating_add(earlier.unwrap_or(0)) > limit as u64 => {
                return Err(Ending::TooLarge(limit));
            }
            _ => return Ok(()),
        };
        Err(Ending::Malformed(problem))
    }

    fn take_frame(
        &mut self,
        header: &FrameHeader,
        payload: &[u8],
        listener: &mut impl Listener,
    ) -> Result<(), Ending> {
        match header.opcode {
            OpCode::Control(Control::Close) => {
                let reason = payload.get(size_of::<u16>()..).unwrap_or_default();
                return Err(Ending::Closed(String::from_utf8_lossy(reason).into()));
            }
            OpCode::Control(control) => {
                listener.other_frame((control == Control::Ping).then_some(payload))
            }
            OpCode::Data(_) if !header.is_final => {
                self.fragments
                    .get_or_insert_default()
                    .extend_from_slice(payload);
                listener.other_frame(None);
            }
            OpCode::Data(_) => match self.fragments.take() {
                None => listener.message(payload),
                Some(mut message) => {
                    message.extend_from_slice(payload);
                    listener.message(&message);
                }
            },
        }
        Ok(())
    }
}

/// Masks, or unmasks.
fn apply_mask(payload: &mut [u8], mask: [u8; 4]) {
    let (words, rest) = payload.as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    for (byte, mask) in rest.iter_mut().zip(mask) {
        *byte ^= mask;
    }
}

/// Appends a server's binary message.
pub fn write_message(out: &mut Vec<u8>, payload: &[u8]) {
    write_frame(out, OpCode::Data(Data::Binary), None, payload);
}

/// Appends the start of a server's binary message. `payload_bytes` more must follow.
pub fn write_message_header(out: &mut Vec<u8>, payload_bytes: usize) {
    write_header(out, OpCode::Data(Data::Binary), None, payload_bytes);
}

/// Appends a server's answer to a ping.
pub fn write_pong(out: &mut Vec<u8>, ping: &[u8]) {
    write_frame(out, OpCode::Control(Control::Pong), None, ping);
}

/// Appends a server's last frame. The reason travels before it, as a message of the protocol.
pub fn write_close(out: &mut Vec<u8>) {
    write_frame(
        out,
        OpCode::Control(Control::Close),
        None,
        &NORMAL_CLOSURE.to_be_bytes(),
    );
}

/// Appends any whole frame. A client must give a `mask`, and a server none.
pub fn write_frame(out: &mut Vec<u8>, opcode: OpCode, mask: Option<[u8; 4]>, payload: &[u8]) {
    write_header(out, opcode, mask, payload.len());
    let start = out.len();
    out.extend_from_slice(payload);
    if let Some(mask) = mask {
        apply_mask(&mut out[start..], mask);
    }
}

#[inline]
fn write_header(out: &mut Vec<u8>, opcode: OpCode, mask: Option<[u8; 4]>, payload_bytes: usize) {
    let header = FrameHeader {
        opcode,
        mask,
        ..FrameHeader::default()
    };
    header
        .format(payload_bytes as u64, out)
        .expect("a vector takes any write");
}

#[cfg(test)]
mod tests;
