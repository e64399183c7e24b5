//! The server's side of WebSocket framing, on `tungstenite`'s frame headers.
//!
//! `tungstenite::WebSocket` keeps buffers for each connection and reads until the socket is dry.
//! Here a message is unmasked where it was read, and only an unfinished one is copied. A message
//! over its limit is refused by its header, before its body is read.

use std::io::Cursor;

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

/// Why no more is read from a client.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum Ending {
    #[error("the client closed the connection")]
    Closed,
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

impl Decoder {
    /// Goes on with the next bytes from the socket. After an error, feed it no more.
    pub fn feed(&mut self, input: &mut [u8], listener: &mut impl Listener) -> Result<(), Ending> {
        if self.unparsed.is_empty() {
            let used = self.read_frames(input, listener)?;
            self.unparsed = input[used..].to_vec();
            return Ok(());
        }
        let mut joined = std::mem::take(&mut self.unparsed);
        joined.extend_from_slice(input);
        self.unparsed = match self.read_frames(&mut joined, listener)? {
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
        input: &mut [u8],
        listener: &mut impl Listener,
    ) -> Result<usize, Ending> {
        let mut used = 0;
        while used < input.len() {
            let mut cursor = Cursor::new(&input[used..]);
            let parsed = FrameHeader::parse(&mut cursor)
                .or(Err(Ending::Malformed("a frame has a reserved opcode")))?;
            let Some((header, length)) = parsed else {
                break;
            };
            let mask = self.check(&header, length, listener.message_bytes_max())?;
            let start = used + cursor.position() as usize;
            let Some(payload) = input.get_mut(start..start + length as usize) else {
                break;
            };
            unmask(payload, mask);
            used = start + payload.len();
            self.take_frame(&header, payload, listener)?;
        }
        Ok(used)
    }

    /// Returns the frame's mask.
    fn check(&self, header: &FrameHeader, length: u64, limit: usize) -> Result<[u8; 4], Ending> {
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
            _ => {
                return header
                    .mask
                    .ok_or(Ending::Malformed("a client's frames must be masked"));
            }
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
            OpCode::Control(Control::Close) => return Err(Ending::Closed),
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

fn unmask(payload: &mut [u8], mask: [u8; 4]) {
    let (words, rest) = payload.as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    for (byte, mask) in rest.iter_mut().zip(mask) {
        *byte ^= mask;
    }
}

/// Appends a binary message.
pub fn write_message(out: &mut Vec<u8>, payload: &[u8]) {
    write_frame(out, OpCode::Data(Data::Binary), payload);
}

/// Appends the answer to a ping.
pub fn write_pong(out: &mut Vec<u8>, ping: &[u8]) {
    write_frame(out, OpCode::Control(Control::Pong), ping);
}

/// Appends the last frame. The reason travels before it, as a message of the protocol.
pub fn write_close(out: &mut Vec<u8>) {
    write_frame(
        out,
        OpCode::Control(Control::Close),
        &NORMAL_CLOSURE.to_be_bytes(),
    );
}

fn write_frame(out: &mut Vec<u8>, opcode: OpCode, payload: &[u8]) {
    let header = FrameHeader {
        opcode,
        ..FrameHeader::default()
    };
    header
        .format(payload.len() as u64, out)
        .expect("a vector takes any write");
    out.extend_from_slice(payload);
}

#[cfg(test)]
mod tests {
    use super::*;
    use tungstenite::protocol::frame::Frame;

    const LIMIT: usize = 70_000;

    #[derive(Debug, Default, PartialEq)]
    struct Heard {
        messages: Vec<Vec<u8>>,
        pings: Vec<Vec<u8>>,
    }

    impl Listener for Heard {
        fn message_bytes_max(&self) -> usize {
            LIMIT
        }
        fn message(&mut self, bytes: &[u8]) {
            self.messages.push(bytes.to_vec());
        }
        fn other_frame(&mut self, ping: Option<&[u8]>) {
            self.pings.extend(ping.map(<[u8]>::to_vec));
        }
    }

    fn masked(mut frame: Frame) -> Vec<u8> {
        frame.header_mut().mask = Some([1, 22, 133, 244]);
        let mut bytes = Vec::new();
        frame.format(&mut bytes).unwrap();
        bytes
    }

    fn data(kind: Data, is_final: bool, payload: &[u8]) -> Vec<u8> {
        masked(Frame::message(
            payload.to_vec(),
            OpCode::Data(kind),
            is_final,
        ))
    }

    #[test]
    fn messages_survive_any_fragments_and_any_reads() {
        for seed in 0..100 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut sent, mut stream) = (Heard::default(), Vec::new());
            for _ in 0..8 {
                let length = random.choice([0, 1, 125, 126, 999, 65_536, LIMIT]).unwrap();
                let message: Vec<u8> = (0..length).map(|_| random.u8(..)).collect();
                let (head, tail) = message.split_at(random.usize(..=length));
                if random.bool() {
                    stream.extend(data(Data::Binary, true, &message));
                } else {
                    stream.extend(data(Data::Binary, false, head));
                    stream.extend(masked(Frame::ping(
                        sent.pings.push_mut(vec![random.u8(..)]).clone(),
                    )));
                    stream.extend(data(Data::Continue, true, tail));
                }
                sent.messages.push(message);
            }
            let (mut decoder, mut heard) = (Decoder::default(), Heard::default());
            for read in stream.chunks_mut(random.choice([1, 7, 4096, 1 << 20]).unwrap()) {
                decoder.feed(read, &mut heard).unwrap();
            }
            assert!(heard == sent, "seed {seed}");
            assert_eq!(
                decoder.unparsed.capacity() + decoder.held_bytes(),
                0,
                "an idle connection holds nothing"
            );
        }
    }

    #[test]
    fn bad_frames_are_named() {
        let endless = [&[0x82, 0xff][..], &[0xff; 8], &[0; 4]].concat();
        let half = vec![0; LIMIT / 2 + 1];
        let cases = [
            (data(Data::Text, true, b"hi"), "binary"),
            (data(Data::Continue, true, b"hi"), "continues no message"),
            (
                [
                    data(Data::Binary, false, b"a"),
                    data(Data::Binary, true, b"b"),
                ]
                .concat(),
                "inside another",
            ),
            (vec![0x82, 0], "masked"),
            (vec![0xc2, 0x80, 0, 0, 0, 0], "extension"),
            (vec![0x83, 0x80, 0, 0, 0, 0], "reserved opcode"),
            (masked(Frame::ping(vec![0; 126])), "too long"),
            (endless, "over the limit"),
            (
                [
                    data(Data::Binary, false, &half),
                    data(Data::Continue, true, &half),
                ]
                .concat(),
                "over the limit",
            ),
            (masked(Frame::close(None)), "closed"),
        ];
        for (mut bytes, expected) in cases {
            let ending = Decoder::default()
                .feed(&mut bytes, &mut Heard::default())
                .unwrap_err();
            assert!(
                ending.to_string().contains(expected),
                "{ending} instead of {expected}"
            );
        }
    }

    #[test]
    fn noise_never_panics_or_piles_up() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut bytes: Vec<u8> = (0..random.usize(2..40)).map(|_| random.u8(..)).collect();
            bytes[0] &= 0x8b;
            let mut decoder = Decoder::default();
            _ = decoder.feed(&mut bytes, &mut Heard::default());
            assert!(decoder.held_bytes() <= bytes.len());
        }
    }
}
