//! The UDP sockets of a node's links: one on the port where it accepts links, and one for each
//! address from which it has dialled.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use crate::WAKE_TOKEN;

/// The kernel lowers it to its own maximum.
const BUFFER_BYTES: usize = 4 << 20;
/// The kernel takes and gives datagrams of one size in trains of up to this much.
const TRAIN_BYTES_MAX: usize = 64 << 10;
const TRAINS_PER_READ: usize = 32;
/// Leaves room for the headers.
const SENT_TRAIN_BYTES_MAX: usize = 60_000;

pub(super) struct UdpSockets {
    sockets: Vec<Socket>,
    incoming: Box<[u8]>,
    train: Train,
}

struct Socket {
    /// As it was asked for, so with port 0 if any would do.
    address: SocketAddr,
    udp: UdpSocket,
    state: UdpSocketState,
    wants_read: bool,
}

/// Datagrams that leave in one system call. All but the last have the size of the first.
#[derive(Default)]
struct Train {
    way: Option<(usize, SocketAddr)>,
    bytes: Vec<u8>,
    each: usize,
}

fn token(socket: usize) -> Token {
    Token(WAKE_TOKEN.0 - 1 - socket)
}

impl UdpSockets {
    pub fn new() -> Self {
        Self {
            sockets: Vec::new(),
            incoming: vec![0; TRAINS_PER_READ * TRAIN_BYTES_MAX].into(),
            train: Train::default(),
        }
    }

    /// Returns the number of the socket at `address`, which may be an earlier one.
    pub fn bind(&mut self, address: SocketAddr, registry: &Registry) -> Option<usize> {
        let known = self.sockets.iter().position(|one| one.address == address);
        let warn = |error: &io::Error| tracing::warn!(%address, %error, "cannot bind a UDP socket, so long links use TCP alone");
        known.or_else(|| self.add(address, registry).inspect_err(warn).ok())
    }

    fn add(&mut self, address: SocketAddr, registry: &Registry) -> io::Result<usize> {
        let mut udp = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&udp).into())?;
        state.set_recv_buffer_size((&udp).into(), BUFFER_BYTES)?;
        state.set_send_buffer_size((&udp).into(), BUFFER_BYTES)?;
        registry.register(&mut udp, token(self.sockets.len()), Interest::READABLE)?;
        self.sockets.push(Socket {
            address,
            udp,
            state,
            wants_read: false,
        });
        Ok(self.sockets.len() - 1)
    }

    pub fn note_ready(&mut self, ready: Token) {
        for (number, socket) in self.sockets.iter_mut().enumerate() {
            socket.wants_read |= token(number) == ready;
        }
    }

    pub fn wants_read(&self) -> bool {
        self.sockets.iter().any(|socket| socket.wants_read)
    }

    /// Reads once from each socket that may have something.
    pub fn read(&mut self, mut take: impl FnMut(SocketAddr, &mut [u8])) {
        for socket in self.sockets.iter_mut().filter(|socket| socket.wants_read) {
            let mut rooms = self.incoming.chunks_mut(TRAIN_BYTES_MAX);
            let mut trains: [_; TRAINS_PER_READ] =
                std::array::from_fn(|_| IoSliceMut::new(rooms.next().expect("one for each")));
            let mut labels = [RecvMeta::default(); TRAINS_PER_READ];
            let read = (socket.state).recv((&socket.udp).into(), &mut trains, &mut labels);
            let count = read.unwrap_or(0);
            socket.wants_read = count == quinn_udp::BATCH_SIZE.min(TRAINS_PER_READ);
            for (train, label) in trains.iter_mut().zip(&labels[..count]) {
                for datagram in train[..label.len].chunks_mut(label.stride.max(1)) {
                    take(label.addr, datagram);
                }
            }
        }
    }

    /// It may wait for [`UdpSockets::flush`].
    pub fn send(&mut self, socket: usize, to: SocketAddr, datagram: &[u8]) {
        let Train { way, bytes, each } = &self.train;
        let joins = *way == Some((socket, to))
            && datagram.len() <= *each
            && bytes.len() % each == 0
            && bytes.len() / each < self.sockets[socket].state.max_gso_segments()
            && bytes.len() + each <= SENT_TRAIN_BYTES_MAX;
        if !joins {
            self.flush();
            (self.train.way, self.train.each) = (Some((socket, to)), datagram.len());
        }
        self.train.bytes.extend_from_slice(datagram);
    }

    pub fn flush(&mut self) {
        let Some((socket, destination)) = self.train.way.take() else {
            return;
        };
        let transmit = Transmit {
            destination,
            ecn: None,
            contents: &self.train.bytes,
            segment_size: Some(self.train.each),
            src_ip: None,
        };
        let socket = &self.sockets[socket];
        // What the kernel refuses is lost like any datagram.
        _ = socket.state.try_send((&socket.udp).into(), &transmit);
        self.train.bytes.clear();
    }
}
