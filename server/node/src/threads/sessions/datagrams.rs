//! A session thread's UDP socket, and the times at which its connections' paths need a turn.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Buf;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use worldkeep_auth::random_bytes;
use worldkeep_budget::{Reservation, Share};
use worldkeep_net::webtransport::Outlet;
use worldkeep_net::{FrameSender, Offers, Scratch, Wire, XdpSender, websocket};
use worldkeep_schema::{Codec, Moment};
use worldkeep_transport::Timers;
use worldkeep_transport::datagram::{Carriers, DATAGRAM_BYTES_MAX, KEYS_MARK, Keys, Path, PathId};

use crate::threads::tunnels::{KeptTunnel, Tunnel, Tunnels};

pub(super) const FRAME_BYTES_KEPT: usize = 256 << 10;

pub(super) const TOKEN: Token = Token(usize::MAX - 1);
/// A datagram's first byte names its thread. Higher values are QUIC's.
pub(crate) const THREADS_MAX: usize = 64;
/// Paths' times are rounded up to this, so that one wake-up serves many.
const TICK_MICROS: u64 = 2000;
/// A thread that has clients wakes this often, to sweep them.
const SLEEP_MAX: Duration = Duration::from_millis(25);

/// How a client has said that it will send its datagrams.
#[derive(Clone, Copy)]
pub(crate) enum Carrier {
    Udp,
    Tunnel,
}

/// Where a datagram comes from, or goes to.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum DatagramPeer {
    Udp(SocketAddr),
    Tunnel(Tunnel),
}

/// One thread's figures, for the node's status.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct DatagramCounts {
    /// The clients whose frames go by datagram now.
    pub clients: AtomicU64,
    pub sent: AtomicU64,
}

/// The ways by which one thread's datagrams come and go.
pub(crate) struct Ports {
    pub socket: UdpSocket,
    pub tunnels: Tunnels,
    pub offers: Offers,
    /// Sends in the socket's place, to the clients that it is known to reach.
    pub xdp: Option<XdpSender>,
}

pub(super) struct Datagrams {
    counts: Arc<DatagramCounts>,
    ports: Ports,
    pub sender: FrameSender,
    thread: u8,
    pub is_readable: bool,
    /// When the thread last began to read, and for how long it stood still before the datagrams that wait now.
    read_at: Moment,
    pub stall: Duration,
    /// Whether the packet budget has room for copies that leave alone.
    pub has_room: bool,
    /// While frames are held to save packets, only a link that has lost one gets such copies.
    pub is_busy: bool,
    pub is_network_full: bool,
    /// The node's share for the paths' buffers, and whether they should free what they can.
    memory: Share,
    is_short_of_memory: bool,
    pub timers: Timers,
    outgoing: Vec<u8>,
    message: Vec<u8>,
    frame: Vec<u8>,
}

/// One connection's path.
pub(super) struct ClientPath {
    pub path: Path<DatagramPeer>,
    /// A client sends its first message before it knows that it has a path.
    pub awaits_plain_message: bool,
    /// Set while it is counted among the clients on datagrams.
    counted_in: Option<Arc<DatagramCounts>>,
    /// The last to have brought a genuine datagram, so that a client keeps just one open.
    pub tunnel: Option<KeptTunnel>,
    /// For its buffers.
    memory: Reservation,
}

impl Datagrams {
    pub fn new(
        mut ports: Ports,
        thread: usize,
        counts: Arc<DatagramCounts>,
        memory: &Share,
        registry: &Registry,
    ) -> io::Result<Self> {
        registry.register(&mut ports.socket, TOKEN, Interest::READABLE)?;
        Ok(Self {
            counts,
            sender: FrameSender::open(ports.socket.local_addr()?, ports.offers.clone(), thread)?,
            ports,
            thread: thread as u8,
            is_readable: false,
            read_at: Moment(0),
            stall: Duration::ZERO,
            has_room: true,
            is_busy: false,
            is_network_full: false,
            memory: memory.clone(),
            is_short_of_memory: false,
            timers: Timers::default(),
            outgoing: Vec::new(),
            message: Vec::new(),
            frame: Vec::new(),
        })
    }

    /// A path for the socket with this key, and what its client must be told.
    pub fn open(&self, now: Moment, key: usize, carrier: Carrier) -> (Box<ClientPath>, Vec<u8>) {
        let [low, middle, high, ..] = key.to_le_bytes();
        let keys = Keys {
            path: PathId([self.thread, low, middle, high]),
            to_node: random_bytes(),
            to_client: random_bytes(),
        };
        let path = Path::to_client(now, &keys, random_bytes());
        let mut told = [&KEYS_MARK[..], &keys.to_bytes()].concat();
        if let Carrier::Tunnel = carrier {
            told.extend(self.ports.tunnels.certificate_hashes().as_flattened());
        }
        (
            Box::new(ClientPath {
                path,
                awaits_plain_message: true,
                counted_in: None,
                tunnel: None,
                memory: self.memory.reserve(0),
            }),
            told,
        )
    }

    /// Once in each turn, before it learns whether new datagrams have come.
    pub fn begin_reading(&mut self, now: Moment) {
        let away = now.since(std::mem::replace(&mut self.read_at, now));
        let earlier = self.stall * u32::from(self.is_readable);
        self.stall = earlier.max(away.saturating_sub(SLEEP_MAX));
        self.is_short_of_memory = self.memory.held_bytes() > self.memory.bytes_max() / 2;
    }

    /// The next datagram, and its source.
    pub fn receive<'a>(
        &mut self,
        buffer: &'a mut [u8; DATAGRAM_BYTES_MAX],
    ) -> Option<(&'a mut [u8], DatagramPeer)> {
        let received = self.ports.socket.recv_from(buffer);
        self.is_readable = !received
            .as_ref()
            .is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock);
        let (length, from) = received.ok()?;
        Some((&mut buffer[..length], DatagramPeer::Udp(from)))
    }

    /// The key of the socket that a datagram claims to belong to.
    pub fn key_of(datagram: &[u8]) -> Option<usize> {
        let PathId([_, low, middle, high]) = PathId::of(datagram)?;
        Some(u32::from_le_bytes([low, middle, high, 0]) as usize)
    }

    /// A genuine datagram has come through that tunnel.
    pub fn heard(&self, client: &mut ClientPath, from: (Tunnel, &Outlet)) {
        let is_proved = client.path.route() == Some(DatagramPeer::Tunnel(from.0));
        (self.ports.tunnels).keep(&mut client.tunnel, from, is_proved);
    }

    /// Sends the datagrams that wait for others to join them.
    pub fn flush(&mut self) {
        self.sender.flush();
        self.ports.xdp.iter_mut().for_each(XdpSender::flush);
    }

    /// Runs `act` on a path, then does what is due on it and sets its timer.
    #[inline]
    pub fn drive(
        &mut self,
        now: Moment,
        (key, client): (usize, &mut ClientPath),
        (wire, scratch): (&mut Wire, &mut Scratch),
        act: impl FnOnce(&mut Path<DatagramPeer>, &mut Output<'_>),
    ) -> io::Result<()> {
        let has_room = self.has_room && (!self.is_busy || client.path.has_lost());
        if self.is_network_full {
            client.path.forget_losses();
        }
        let mut output = Output {
            datagrams: self,
            wire,
            scratch,
            by_xdp: client.path.shortcut(),
            tunnel: client.tunnel.as_ref(),
            result: Ok(()),
        };
        act(&mut client.path, &mut output);
        let mut wake = client.path.next_wake(has_room);
        if wake.is_some_and(|wake| wake <= now) {
            client.path.poll(now, has_room, &mut output);
            wake = client.path.next_wake(has_room);
        }
        if let Some(xdp) = &output.datagrams.ports.xdp
            && let Some(to @ DatagramPeer::Udp(address)) = client.path.shortcut_to_try(now)
            && xdp.knows_way_to(address)
        {
            output.by_xdp = Some(to);
            client.path.try_shortcut(now, &mut output);
        }
        let result = output.result;
        if self.is_short_of_memory {
            client.path.give_back();
        }
        if client.path.held_bytes() != client.memory.bytes() {
            client.memory.resize(client.path.held_bytes());
        }
        if client.path.uses_datagrams() != client.counted_in.is_some() && !client.uncount() {
            self.counts.clients.fetch_add(1, Ordering::Relaxed);
            client.counted_in = Some(Arc::clone(&self.counts));
        }
        let tick = |wake: Moment| Moment(wake.0.max(now.0 + 1).next_multiple_of(TICK_MICROS));
        self.timers.set(key, wake.map(tick));
        result
    }
}

impl Drop for ClientPath {
    fn drop(&mut self) {
        self.uncount();
    }
}

impl ClientPath {
    /// Returns whether it was counted.
    fn uncount(&mut self) -> bool {
        let counts = self.counted_in.take();
        counts.is_some_and(|counts| counts.clients.fetch_sub(1, Ordering::Relaxed) > 0)
    }
}

pub(super) struct Output<'a> {
    datagrams: &'a mut Datagrams,
    pub wire: &'a mut Wire,
    scratch: &'a mut Scratch,
    by_xdp: Option<DatagramPeer>,
    tunnel: Option<&'a KeptTunnel>,
    result: io::Result<()>,
}

impl Output<'_> {
    /// Takes a whole WebSocket message, with its header.
    pub fn send_shared(&mut self, message: impl Buf + Send + 'static) {
        if self.result.is_ok() {
            self.result = self.wire.send_shared(message);
        }
    }
}

impl Carriers<DatagramPeer> for Output<'_> {
    #[inline]
    fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.datagrams.outgoing
    }

    #[inline]
    fn send_datagram(&mut self, to: DatagramPeer) {
        self.datagrams.counts.sent.fetch_add(1, Ordering::Relaxed);
        let Datagrams {
            outgoing,
            ports,
            sender,
            ..
        } = self.datagrams;
        match to {
            DatagramPeer::Udp(address) => {
                let xdp = ports.xdp.as_mut().filter(|_| self.by_xdp == Some(to));
                if !xdp.is_some_and(|xdp| xdp.send(outgoing, address)) {
                    sender.send(outgoing, address);
                }
            }
            DatagramPeer::Tunnel(tunnel) => {
                if let Some(kept) = self.tunnel {
                    ports.tunnels.send(kept, tunnel, outgoing, sender);
                }
            }
        }
    }

    /// Packers may have the rest, since longer frames would need still more buffers.
    fn has_memory(&self) -> bool {
        let memory = &self.datagrams.memory;
        memory.free_bytes() > memory.bytes_max() / 8
    }

    fn send_reliably(&mut self, header: &[u8], body: &[u8]) {
        let Datagrams { message, frame, .. } = self.datagrams;
        for buffer in [&mut *message, &mut *frame] {
            buffer.clear();
            buffer.shrink_to(FRAME_BYTES_KEPT);
        }
        message.extend_from_slice(header);
        message.extend_from_slice(body);
        websocket::write_message(frame, message);
        if self.result.is_ok() {
            self.result = self.wire.send(frame, self.scratch);
        }
    }
}
