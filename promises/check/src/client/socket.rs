//! A WebSocket to one node.

use anyhow::{Result, anyhow, bail};
use std::io::{ErrorKind, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};
use tungstenite::{Bytes, Error, Message, WebSocket};

pub struct Socket {
    socket: WebSocket<TcpStream>,
    patience: Duration,
    heard_at: Instant,
    pub last_pong: Option<Bytes>,
}

impl Socket {
    /// The socket fails once the node has been silent for `patience`.
    pub fn open(node: &str, patience: Duration) -> Result<Socket> {
        let address = node
            .to_socket_addrs()?
            .next()
            .ok_or(anyhow!("{node} has no address"))?;
        let stream = TcpStream::connect_timeout(&address, patience)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(patience))?;
        stream.set_write_timeout(Some(patience))?;
        let (socket, _) = tungstenite::client(format!("ws://{node}/v1/connect"), stream)
            .map_err(|error| anyhow!("{error}"))?;
        socket
            .get_ref()
            .set_read_timeout(Some(Duration::from_millis(10)))?;
        Ok(Socket {
            socket,
            patience,
            heard_at: Instant::now(),
            last_pong: None,
        })
    }

    pub fn send(&mut self, message: Vec<u8>) -> Result<()> {
        Ok(self.socket.send(Message::binary(message))?)
    }

    /// Writes bytes that are framed already, rightly or not.
    pub fn send_raw(&mut self, bytes: &[u8]) -> Result<()> {
        Ok(self.socket.get_mut().write_all(bytes)?)
    }

    /// Waits a few milliseconds for a frame.
    pub fn poll(&mut self) -> Result<Option<Bytes>> {
        match self.socket.read() {
            Ok(Message::Binary(frame)) => {
                self.heard_at = Instant::now();
                Ok(Some(frame))
            }
            Ok(Message::Pong(payload)) => {
                self.last_pong = Some(payload);
                Ok(None)
            }
            Ok(_) => Ok(None),
            Err(Error::Io(error))
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) =>
            {
                if self.heard_at.elapsed() > self.patience {
                    bail!("the node is silent");
                }
                Ok(None)
            }
            Err(error) => Err(error.into()),
        }
    }
}
