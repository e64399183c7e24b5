//! The client's half of a WebSocket, over byte slices: the upgrade, and then the framing that it
//! shares with the node. tungstenite supplies the handshake's keys and the response parser.

use std::io;

use tungstenite::handshake::client::{Response, generate_key};
use tungstenite::handshake::derive_accept_key;
use tungstenite::handshake::machine::TryParse;
use tungstenite::protocol::frame::coding::OpCode;
use worldkeep_protocol::FRAME_BYTES_MAX;
use worldkeep_transport::websocket::{self as framing, Ending, Listener};

use super::endpoint::Endpoint;

const RESPONSE_BYTES_MAX: usize = 16 << 10;

pub(crate) enum Incoming<'a> {
    Opened,
    Message(&'a [u8]),
    Ping(&'a [u8]),
}

pub(crate) struct Decoder {
    /// Until the server has answered.
    upgrade: Option<Box<Upgrade>>,
    frames: framing::Decoder,
}

struct Upgrade {
    /// The answer that the server owes us.
    accept_key: String,
    received: Vec<u8>,
}

impl Decoder {
    /// Starts a connection by adding its upgrade request to `output`.
    pub fn start(endpoint: &Endpoint, query: Option<&str>, output: &mut Vec<u8>) -> Self {
        let key = generate_key();
        let query = query.map_or(String::new(), |query| format!("?{query}"));
        let request = format!(
            "GET {}{query} HTTP/1.1\r\nHost: {}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
             Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n\r\n",
            endpoint.path, endpoint.authority
        );
        output.extend_from_slice(request.as_bytes());
        let upgrade = Upgrade {
            accept_key: derive_accept_key(key.as_bytes()),
            received: Vec::new(),
        };
        Decoder {
            upgrade: Some(Box::new(upgrade)),
            frames: framing::Decoder::default(),
        }
    }

    pub fn feed(&mut self, mut bytes: &[u8], sink: &mut impl FnMut(Incoming)) -> io::Result<()> {
        if let Some(upgrade) = &mut self.upgrade {
            let earlier = upgrade.received.len();
            upgrade.received.extend_from_slice(bytes);
            let Some(length) = check_response(upgrade)? else {
                return Ok(());
            };
            bytes = &bytes[length - earlier..];
            self.upgrade = None;
            sink(Incoming::Opened);
        }
        (self.frames.feed_unmasked(bytes, &mut Sink(sink))).map_err(explain)
    }
}

struct Sink<F>(F);

impl<F: FnMut(Incoming)> Listener for Sink<F> {
    fn message_bytes_max(&self) -> usize {
        FRAME_BYTES_MAX
    }

    #[inline]
    fn message(&mut self, bytes: &[u8]) {
        self.0(Incoming::Message(bytes));
    }

    fn other_frame(&mut self, ping: Option<&[u8]>) {
        if let Some(ping) = ping {
            self.0(Incoming::Ping(ping));
        }
    }
}

#[cold]
fn explain(ending: Ending) -> io::Error {
    match ending {
        Ending::Closed(_) => io::Error::new(
            io::ErrorKind::ConnectionAborted,
            ending.to_string().trim_end(),
        ),
        _ => invalid(format!("{ending}; is the server a Worldkeep node?")),
    }
}

/// Returns the length of a complete, acceptable response.
fn check_response(upgrade: &Upgrade) -> io::Result<Option<usize>> {
    let (bytes, accept_key) = (&upgrade.received[..], upgrade.accept_key.as_str());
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
    let values = |name| response.headers().get_all(name).iter();
    if !values("Sec-WebSocket-Accept").eq([accept_key]) {
        return Err(invalid("the server's WebSocket key is wrong"));
    }
    let lists = |name, token: &str| {
        let mut tokens = values(name).flat_map(|list| list.to_str().unwrap_or("").split(','));
        tokens.any(|listed| listed.trim().eq_ignore_ascii_case(token))
    };
    let mut extras = values("Sec-WebSocket-Extensions").chain(values("Sec-WebSocket-Protocol"));
    if !lists("Upgrade", "websocket")
        || !lists("Connection", "upgrade")
        || extras.any(|extra| !extra.is_empty())
    {
        return Err(invalid("the server did not switch to a plain WebSocket"));
    }
    Ok(Some(length))
}

pub(crate) fn encode(opcode: OpCode, payload: &[u8], output: &mut Vec<u8>) {
    // Masks defend proxies against scripts in a browser. A native program owns its socket anyway,
    // so a fast generator will do.
    let mask = fastrand::u32(..).to_ne_bytes();
    framing::write_frame(output, opcode, Some(mask), payload);
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start() -> (Decoder, Vec<u8>) {
        let decoder = Decoder::start(&"node:1".parse().unwrap(), None, &mut Vec::new());
        let key = &decoder.upgrade.as_ref().unwrap().accept_key;
        let response = format!(
            "HTTP/1.1 101 OK\r\nUpgrade: WebSocket\r\nConnection: keep-alive, upgrade\r\n\
             Sec-WebSocket-Accept: {key}\r\n\r\n"
        );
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
            assert!(decoder.upgrade.is_none() && decoder.frames.held_bytes() == 0);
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
        assert!(error(true, &[0x82, 127, 255, 0, 0, 0, 0, 0, 0, 0]).contains("over the limit"));
        assert!(error(true, b"\x88\x06\x03\xe9away").ends_with("closed the WebSocket away"));
    }

    #[test]
    fn frames_that_break_the_rules_deliver_nothing() {
        let long_ping = [&[0x89, 126, 0, 126][..], &[0; 126]].concat();
        for (frames, problem) in [
            (&[0x80, 1, 7][..], "continues no message"),
            (&[0x02, 1, 7, 0x82, 1, 8], "inside another"),
            (&[0x09, 0], "fragmented or too long"),
            (&long_ping, "fragmented or too long"),
            (&[0x82, 0x80, 0, 0, 0, 0], "masked"),
        ] {
            let (mut decoder, response) = start();
            decoder.feed(&response, &mut |_| {}).unwrap();
            let error = decoder.feed(frames, &mut |_| panic!("{frames:?} was delivered"));
            assert!(error.unwrap_err().to_string().contains(problem));
        }
    }

    #[test]
    fn an_upgrade_to_something_else_is_refused() {
        for (ours, theirs) in [
            ("Upgrade: WebSocket", "Upgrade: h2c"),
            ("keep-alive, upgrade", "keep-alive"),
            ("OK", "OK\r\nSec-WebSocket-Extensions: permessage-deflate"),
            ("OK", "OK\r\nSec-WebSocket-Protocol: chat"),
        ] {
            let (mut decoder, response) = start();
            let response = String::from_utf8(response)
                .unwrap()
                .replacen(ours, theirs, 1);
            let error = decoder.feed(response.as_bytes(), &mut |_| panic!("{theirs}"));
            assert!(error.unwrap_err().to_string().contains("plain WebSocket"));
        }
    }
}
