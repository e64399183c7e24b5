//! Stands between a client and the nodes, and tells the client of a limit on calls as a node would.
//! Real overload would set one at no certain moment. It can also hold up what the client sends.

use anyhow::{Context, Result};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread::spawn;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::protocol::frame::{Frame, FrameSocket};
use worldkeep_protocol::packed::{Room, Unpacker};
use worldkeep_protocol::{ClientMessage, Parts, ServerMessage, ops};
use worldkeep_schema::{Codec, Reader};

const BINARY: OpCode = OpCode::Data(Data::Binary);

#[derive(Clone, Default)]
pub struct Limiter {
    /// The items to put first in the next frame.
    news: Arc<Mutex<Vec<u8>>>,
    hold: Arc<Mutex<Option<SyncSender<()>>>>,
}

impl Limiter {
    pub fn set(&self, limit: Option<u32>) {
        let mut news = self.news.lock().expect("no holder panics");
        ops::write_message(&mut news, &ServerMessage::CallLimit(limit));
    }

    /// Stops a connection at the client's next request, and keeps it open to the node. The first
    /// message on the channel says that it has. It goes on once the second is taken.
    ///
    /// Other messages pass, since a client sends pings and acknowledgements when it likes.
    pub fn hold_up(&self) -> Receiver<()> {
        let (sender, receiver) = mpsc::sync_channel(0);
        *self.hold.lock().expect("no holder panics") = Some(sender);
        receiver
    }

    fn carry_up(&self, from_client: impl Read, node: impl Write) -> Result<()> {
        let (mut from_client, mut node) = (FrameSocket::new(from_client), FrameSocket::new(node));
        while let Some(frame) = from_client.read(None)? {
            // A `FrameSocket` leaves the mask on what it reads, but applies it to what it sends.
            let mask = frame.header().mask.unwrap_or_default();
            let masked = frame.payload().iter().zip(mask.iter().cycle());
            let payload: Vec<u8> = masked.map(|(byte, mask)| byte ^ mask).collect();
            let is_request = frame.header().opcode == BINARY && has_request(&payload);
            let hold = (self.hold.lock().expect("no holder panics")).take_if(|_| is_request);
            if let Some(hold) = hold {
                hold.send(())?;
                hold.send(())?;
            }
            node.send(Frame::from_payload(frame.header().clone(), payload.into()))?;
        }
        Ok(())
    }

    /// Returns the address that stands for `node`.
    pub fn relay(&self, node: SocketAddr) -> Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let (address, limiter) = (listener.local_addr()?, self.clone());
        spawn(move || {
            for client in listener.incoming().flatten() {
                let limiter = limiter.clone();
                spawn(move || {
                    _ = limiter.carry(&client, node);
                    client.shutdown(Shutdown::Both)
                });
            }
        });
        Ok(address)
    }

    fn carry(&self, mut client: &TcpStream, node: SocketAddr) -> Result<()> {
        let mut node = TcpStream::connect(node)?;
        client.set_nodelay(true)?;
        node.set_nodelay(true)?;
        let mut from_client = BufReader::new(client.try_clone()?);
        let mut from_node = BufReader::new(node.try_clone()?);
        // Frames that went by datagram would be sealed.
        let request = read_head(&mut from_client)?.replace("datagrams=1", "datagrams=0");
        node.write_all(request.as_bytes())?;
        client.write_all(read_head(&mut from_node)?.as_bytes())?;
        let limiter = self.clone();
        spawn(move || {
            _ = limiter.carry_up(&mut from_client, &mut node);
            node.shutdown(Shutdown::Write)
        });
        let (mut from_node, mut to_client) =
            (FrameSocket::new(from_node), FrameSocket::new(client));
        let (mut parts, mut unpacker, mut room) = <(Parts, Unpacker, Room)>::default();
        while let Some(mut frame) = from_node.read(None)? {
            if frame.header().opcode == BINARY {
                let Some(whole) = parts.join(frame.payload())? else {
                    continue;
                };
                let news = std::mem::take(&mut *self.news.lock().expect("no holder panics"));
                let mut reader = Reader::new(unpacker.unpack(&whole, &mut room)?);
                let offset = u64::decode(&mut reader)?.to_bytes();
                frame = Frame::message([&offset, &news, reader.rest()].concat(), BINARY, true);
            }
            to_client.send(frame)?;
        }
        Ok(())
    }
}

fn has_request(messages: &[u8]) -> bool {
    let mut reader = Reader::new(messages);
    std::iter::from_fn(|| ClientMessage::decode(&mut reader).ok())
        .any(|message| matches!(message, ClientMessage::Request(_)))
}

fn read_head(input: &mut impl BufRead) -> Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        (input.read_line(&mut head)?.checked_sub(1)).context("the connection has closed")?;
    }
    Ok(head)
}

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_protocol::{Action, Publish, Request};

    fn masked_frame(messages: &[ClientMessage]) -> Vec<u8> {
        let payload: Vec<u8> = messages.iter().flat_map(Codec::to_bytes).collect();
        let mut frame = Frame::message(payload, BINARY, true);
        frame.header_mut().mask = Some([1, 2, 3, 4]);
        let mut bytes = Vec::new();
        frame.format(&mut bytes).unwrap();
        bytes
    }

    #[test]
    fn a_hold_up_waits_for_a_request() {
        let request = ClientMessage::Request(Request {
            sequence: 1,
            acknowledged: 0,
            mark: None,
            action: Action::Publish(Publish::new([])),
            counted_ms: 0,
            floats: false,
            fingerprint: 0,
        });
        let others = masked_frame(&[ClientMessage::Ping, ClientMessage::Acknowledge(0)]);
        let request = masked_frame(&[ClientMessage::Acknowledge(0), request]);
        let (limiter, mut passed) = (Limiter::default(), Vec::new());
        // With nobody to let it through, the connection ends where it is held up.
        drop(limiter.hold_up());
        let sent = others.as_slice().chain(request.as_slice());
        limiter.carry_up(sent, &mut passed).unwrap_err();
        assert_eq!(passed, others);
    }
}
