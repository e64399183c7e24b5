//! The client's half of a WebSocket, over byte slices.
//!
//! tungstenite's own socket keeps a zeroed read buffer for each connection and reads until the
//! kernel has nothing left. Here messages are handed out in place from a buffer that the whole
//! thread shares, and a connection holds bytes only while a message is incomplete. tungstenite
//! still supplies the handshake's keys, the response parser and the frame headers.

use std::io::{self, Cursor};

use tungstenite::handshake::client::{Response, generate_key};
use tungstenite::handshake::derive_accept_key;
use tungstenite::handshake::machine::TryParse;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use super::endpoint::Endpoint;
use worldkeep_protocol::FRAME_BYTES_MAX;

const RESPONSE_BYTES_MAX: usize = 16 << 10;

pub(crate) enum Incoming<'a> {
    Opened,
    Message(&'a [u8]),
    Ping(&'a [u8]),
}

pub(crate) struct Decoder {
    /// The answer that the server owes us, until it has given it.
    accept_key: Option<Box<str>>,
    /// The start of a frame whose end has not arrived.
    partial: Vec<u8>,
    /// The earlier frames of a message that a proxy has split.
    fragments: Vec<u8>,
}

impl Decoder {
    /// Starts a connection by adding its upgrade request to `output`.
    pub fn start(endpoint: &Endpoint, output: &mut Vec<u8>) -> Self {
        let key = generate_key();
        let request = format!(
            "GET {} HTTP/1.1\r\nHost: {}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
             Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n\r\n",
            endpoint.path, endpoint.authority
        );
        output.extend_from_slice(request.as_bytes());
        let accept_key = Some(derive_accept_key(key.as_bytes()).into());
        Decoder {
            accept_key,
            partial: Vec::new(),
            fragments: Vec::new(),
        }
    }

    pub fn feed(&mut self, bytes: &[u8], sink: &mut impl FnMut(Incoming)) -> io::Result<()> {
        if self.partial.is_empty() {
            let used = self.decode(bytes, sink)?;
            self.partial.extend_from_slice(&bytes[used..]);
            return Ok(());
        }
        let mut joined = std::mem::take(&mut self.partial);
        joined.extend_from_slice(bytes);
        self.partial = match self.decode(&joined, sink)? {
            0 => joined,
            used => joined[used..].to_vec(),
        };
        Ok(())
    }

    /// Returns how many bytes it used.
    fn decode(&mut self, bytes: &[u8], sink: &mut impl FnMut(Incoming)) -> io::Result<usize> {
        let mut used = 0;
        if let Some(accept_key) = &self.accept_key {
            let Some(length) = check_response(bytes, accept_key)? else {
                return Ok(0);
            };
            self.accept_key = None;
            used = length;
            sink(Incoming::Opened);
        }
        while used < bytes.len() {
            let mut cursor = Cursor::new(&bytes[used..]);
            let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(invalid)? else {
                break;
            };
            if length > (FRAME_BYTES_MAX - self.fragments.len()) as u64 {
                return Err(invalid(format!(
                    "a WebSocket message of {length} bytes is too large"
                )));
            }
            let start = used + cursor.position() as usize;
            let Some(payload) = bytes.get(start..start + length as usize) else {
                break;
            };
            used = start + payload.len();
            self.frame(&header, payload, sink)?;
        }
        Ok(used)
    }

    fn frame(
        &mut self,
        header: &FrameHeader,
        payload: &[u8],
        sink: &mut impl FnMut(Incoming),
    ) -> io::Result<()> {
        if header.mask.is_some() || header.rsv1 || header.rsv2 || header.rsv3 {
            return Err(invalid(
                "the server sent a masked or extended WebSocket frame",
            ));
        }
        match header.opcode {
            OpCode::Data(Data::Binary) if header.is_final => sink(Incoming::Message(payload)),
            OpCode::Data(Data::Binary | Data::Continue) => {
                self.fragments.extend_from_slice(payload);
                if header.is_final {
                    sink(Incoming::Message(&std::mem::take(&mut self.fragments)));
                }
            }
            OpCode::Control(Control::Ping) => sink(Incoming::Ping(payload)),
            OpCode::Control(Control::Pong) => {}
            OpCode::Control(Control::Close) => {
                let reason = String::from_utf8_lossy(payload.get(2..).unwrap_or_default());
                let text = format!("the node closed the WebSocket {reason}");
                return Err(io::Error::new(
                    io::ErrorKind::ConnectionAborted,
                    text.trim_end(),
                ));
            }
            _ => return Err(invalid("the server sent text; is it a Worldkeep node?")),
        }
        Ok(())
    }
}

/// Returns the length of a complete, acceptable response.
fn check_response(bytes: &[u8], accept_key: &str) -> io::Result<Option<usize>> {
    let not_http = |error| invalid(format!("no HTTP answer ({error}); is the scheme right?"));
    let Some((length, response)) = Response::try_parse(bytes).map_err(not_http)? else {
        return match bytes.len() > RESPONSE_BYTES_MAX {
            true => Err(invalid("the server's HTTP answer is too long")),
            false => Ok(None),
        };
    };
    if response.status() != 101 {
        let body = String::from_utf8_lossy(&bytes[length..bytes.len().min(length + 200)]);
        let text = format!("the server answered {} {body}", response.status());
        return Err(invalid(text.trim_end()));
    }
    if response
        .headers()
        .get("Sec-WebSocket-Accept")
        .is_none_or(|key| key != accept_key)
    {
        return Err(invalid("the server's WebSocket key is wrong"));
    }
    Ok(Some(length))
}

pub(crate) fn encode(opcode: OpCode, payload: &[u8], output: &mut Vec<u8>) {
    // Masks defend proxies against scripts in a browser. A native program owns its socket anyway,
    // so a fast generator will do.
    let mask = fastrand::u32(..).to_ne_bytes();
    let header = FrameHeader {
        opcode,
        mask: Some(mask),
        ..FrameHeader::default()
    };
    header
        .format(payload.len() as u64, output)
        .expect("writing to memory cannot fail");
    output.extend(
        payload
            .iter()
            .enumerate()
            .map(|(at, byte)| byte ^ mask[at % 4]),
    );
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start() -> (Decoder, Vec<u8>) {
        let decoder = Decoder::start(&"node:1".parse().unwrap(), &mut Vec::new());
        let key = decoder.accept_key.as_deref().unwrap();
        let response = format!("HTTP/1.1 101 OK\r\nSec-WebSocket-Accept: {key}\r\n\r\n");
        (decoder, response.into_bytes())
    }

    #[test]
    fn messages_survive_every_chunk_size() {
        let long = vec![7; 300];
        for chunk_size in 1..400 {
            let (mut decoder, mut stream) = start();
            stream.extend([
                0x82, 1, 1, 0x02, 1, 2, 0x89, 0, 0x80, 1, 3, 0x82, 126, 1, 44,
            ]);
            stream.extend(&long);
            let mut messages = Vec::new();
            for chunk in stream.chunks(chunk_size) {
                let mut sink = |incoming: Incoming| {
                    if let Incoming::Message(message) = incoming {
                        messages.push(message.to_vec());
                    }
                };
                decoder.feed(chunk, &mut sink).unwrap();
            }
            assert_eq!(messages, [vec![1], vec![2, 3], long.clone()]);
            assert_eq!(
                decoder.partial.capacity(),
                0,
                "an idle connection holds no buffer"
            );
        }
    }

    #[test]
    fn a_wrong_server_is_named() {
        let error = |after_upgrade: bool, bytes: &[u8]| {
            let (mut decoder, response) = start();
            if after_upgrade {
                decoder.feed(&response, &mut |_| {}).unwrap();
            }
            decoder.feed(bytes, &mut |_| {}).unwrap_err().to_string()
        };
        assert!(error(false, b"HTTP/1.1 404 Not Found\r\n\r\n").contains("404"));
        assert!(error(false, b"HTTP/1.1 101 OK\r\n\r\n").contains("key is wrong"));
        assert!(error(false, b"\x15\x03\x03\0\x02").contains("scheme"));
        assert!(error(true, &[0x81, 0]).contains("text"));
        assert!(error(true, &[0x82, 127, 255, 0, 0, 0, 0, 0, 0, 0]).contains("too large"));
    }
}
