//! A WebSocket to one node, with or without datagrams beside it.

use super::datagrams::Path;
use super::packet::{Keys, QUERY};
use super::udp::Udp;
use anyhow::{Context, Result, anyhow, bail};
use fastrand::Rng;
use std::io::{ErrorKind, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};
use tungstenite::{Bytes, Error, Message, WebSocket};

/// Marks an error that is the node's breach of the protocol, and not just a lost connection.
#[derive(Debug)]
pub struct Breach;

impl std::fmt::Display for Breach {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("the node broke the rules for datagrams")
    }
}

pub struct Socket {
    socket: WebSocket<TcpStream>,
    patience: Duration,
    heard_at: Instant,
    pub last_pong: Option<Bytes>,
    pub path: Option<Path>,
    /// The first message is plain.
    has_sent: bool,
}

impl Socket {
    /// The socket fails once the node has been silent for `patience`.
    pub fn open(node: &str, patience: Duration) -> Result<Socket> {
        Socket::connect(node, patience, "")
    }

    /// With `is_faulty`, its datagrams meet one fault after another.
    pub fn open_with_datagrams(
        node: &str,
        patience: Duration,
        is_faulty: bool,
        rng: &mut Rng,
    ) -> Result<Socket> {
        let mut socket = Socket::connect(node, patience, QUERY)?;
        let keys = loop {
            if let Some(message) = socket.poll()? {
                break Keys::decode(message.strip_prefix(&[128, 0]).context("no keys came")?)?;
            }
        };
        let udp = Udp::open(socket.socket.get_ref().peer_addr()?, is_faulty, rng.fork())?;
        socket.path = Some(Path::new(keys, udp, rng.fork()));
        Ok(socket)
    }

    fn connect(node: &str, patience: Duration, query: &str) -> Result<Socket> {
        let address = node
            .to_socket_addrs()?
            .next()
            .ok_or(anyhow!("{node} has no address"))?;
        let stream = TcpStream::connect_timeout(&address, patience)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(patience))?;
        stream.set_write_timeout(Some(patience))?;
        let request = format!("ws://{node}/v1/connect{query}");
        let (socket, _) =
            tungstenite::client(request, stream).map_err(|error| anyhow!("{error}"))?;
        socket
            .get_ref()
            .set_read_timeout(Some(Duration::from_millis(10)))?;
        Ok(Socket {
            socket,
            patience,
            heard_at: Instant::now(),
            last_pong: None,
            path: None,
            has_sent: false,
        })
    }

    pub fn send(&mut self, message: Vec<u8>) -> Result<()> {
        let has_sent = std::mem::replace(&mut self.has_sent, true);
        let Some(path) = self.path.as_mut().filter(|_| has_sent) else {
            return Ok(self.socket.send(Message::binary(message))?);
        };
        path.send(&message);
        self.send_pieces()
    }

    fn send_pieces(&mut self) -> Result<()> {
        for piece in self
            .path
            .iter_mut()
            .flat_map(|path| path.reliable.drain(..))
        {
            self.socket.send(Message::binary(piece))?;
        }
        Ok(())
    }

    /// Writes bytes that are framed already, rightly or not.
    pub fn send_raw(&mut self, bytes: &[u8]) -> Result<()> {
        Ok(self.socket.get_mut().write_all(bytes)?)
    }

    /// Waits a few milliseconds for a frame.
    pub fn poll(&mut self) -> Result<Option<Bytes>> {
        let Some(path) = &mut self.path else {
            return self.read();
        };
        if let Some(frame) = path.frames.pop_front() {
            self.heard_at = Instant::now();
            return Ok(Some(frame.into()));
        }
        path.poll().context(Breach)?;
        // After a failed write there may still be a reason to read.
        let _ = self.send_pieces();
        self.socket.get_ref().set_nonblocking(true)?;
        let read = self.read();
        self.socket.get_ref().set_nonblocking(false)?;
        let path = self.path.as_mut().expect("it had one just now");
        match read {
            Ok(Some(piece)) => path.take_reliable(&piece).context(Breach)?,
            _ if !path.frames.is_empty() => {}
            Ok(None) => await_input([
                self.socket.get_ref().as_raw_fd(),
                path.udp.socket.as_raw_fd(),
            ]),
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    fn read(&mut self) -> Result<Option<Bytes>> {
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

fn await_input(sockets: [i32; 2]) {
    let mut sockets = sockets.map(|fd| libc::pollfd {
        fd,
        events: libc::POLLIN,
        revents: 0,
    });
    // SAFETY: the array has two entries, and outlives the call.
    unsafe { libc::poll(sockets.as_mut_ptr(), 2, 5) };
}
