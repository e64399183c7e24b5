//! A tunnel thread: one socket's QUIC connections, which carry browsers' datagrams.
//!
//! Handshakes and all that comes in stay here, so that they hold up no session thread.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use worldkeep_budget::{Reservation, Share};
use worldkeep_net::webtransport::{Certificates, Host, Outlet, Server, TunnelId};
use worldkeep_net::{FrameSender, Mailbox};
use worldkeep_transport::datagram::DATAGRAM_BYTES_MAX;

use super::sessions::ToSessions;
use super::{Envelope, Router};
use crate::admission::{Admission, AdmissionTicket};
use crate::connection_sizes::{TUNNEL_BYTES, TUNNEL_TRIAL_BYTES};
use crate::live_count::LiveCount;
use crate::process::{self, Priority};

/// Tunnels of the whole node that have brought no genuine datagram yet.
const ON_TRIAL_MAX: usize = 1024;
const ON_TRIAL_PER_ADDRESS_MAX: usize = 64;
/// Datagrams on their way to one session thread. Any more are lost, as in a socket.
const QUEUED_MAX: usize = 8192;
const PACKETS_PER_TURN: usize = 256;
const PACKET_BYTES_MAX: usize = 1500;

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) struct Tunnel {
    thread: usize,
    id: TunnelId,
}

impl Tunnel {
    /// Whether the two differ at most in the browser's address.
    fn is_same(self, other: Tunnel) -> bool {
        self.thread == other.thread && self.id.is_same_tunnel(other.id)
    }
}

/// A datagram for a session thread, and the way back.
pub(crate) struct Queued {
    pub datagram: Vec<u8>,
    pub outlet: Outlet,
    _place: LiveCount,
}

enum TunnelOrder {
    Wake,
    Confirm,
    ProveAddress,
    Close,
}

type TunnelMailbox = Arc<Mailbox<(TunnelId, TunnelOrder)>>;

/// How one session thread reaches the tunnel threads.
pub(crate) struct Tunnels {
    threads: Vec<TunnelMailbox>,
    certificates: Arc<Certificates>,
    packet: Vec<u8>,
    memory: Share,
}

/// Keeps a tunnel open until it is dropped.
pub(crate) struct KeptTunnel {
    tunnel: Tunnel,
    pub outlet: Outlet,
    /// At the address that was proved last.
    proved: Option<Tunnel>,
    thread: TunnelMailbox,
    _memory: Reservation,
}

impl Tunnels {
    /// Starts a thread for each socket. Returns one `Tunnels` for each session thread.
    pub fn spawn(
        sockets: Vec<UdpSocket>,
        router: &Arc<Router>,
        memory: &Share,
    ) -> io::Result<Vec<Tunnels>> {
        let certificates = Arc::new(Certificates::default());
        let admission = Admission::new(ON_TRIAL_MAX, ON_TRIAL_PER_ADDRESS_MAX, memory.clone());
        let mut addresses = Vec::new();
        for (number, socket) in sockets.into_iter().enumerate() {
            let thread = Thread {
                number,
                socket,
                admission: Arc::clone(&admission),
                router: Arc::clone(router),
                queues: router
                    .connection_groups
                    .iter()
                    .map(|_| LiveCount::default())
                    .collect(),
            };
            addresses.push(thread.spawn(Arc::clone(&certificates))?);
        }
        let for_group = |_| Tunnels {
            threads: addresses.clone(),
            packet: Vec::new(),
            memory: memory.clone(),
            certificates: Arc::clone(&certificates),
        };
        Ok(router.connection_groups.iter().map(for_group).collect())
    }

    pub fn certificate_hashes(&self) -> [[u8; 32]; 2] {
        self.certificates.hashes(SystemTime::now())
    }

    /// A datagram for any other tunnel than the kept one is lost.
    pub fn send(&mut self, kept: &KeptTunnel, to: Tunnel, datagram: &[u8], by: &mut FrameSender) {
        let send_packet = |address, packet: &[u8]| by.send(packet, address);
        if kept.tunnel.is_same(to)
            && !(kept.outlet).send(
                Instant::now(),
                (to.id, datagram),
                &mut self.packet,
                send_packet,
            )
        {
            kept.thread.send((to.id, TunnelOrder::Wake));
        }
    }

    /// The tunnel has brought a genuine datagram, so it takes the place of any other in `kept`.
    pub fn keep(
        &self,
        kept: &mut Option<KeptTunnel>,
        (tunnel, outlet): (Tunnel, &Outlet),
        is_proved: bool,
    ) {
        let thread = &self.threads[tunnel.thread];
        kept.take_if(|other| !other.tunnel.is_same(tunnel));
        let kept = kept.get_or_insert_with(|| {
            thread.send((tunnel.id, TunnelOrder::Confirm));
            KeptTunnel {
                tunnel,
                outlet: outlet.clone(),
                proved: None,
                thread: Arc::clone(thread),
                // It takes the place of its trial's.
                _memory: self.memory.reserve(TUNNEL_BYTES),
            }
        });
        if is_proved && kept.proved.replace(tunnel) != Some(tunnel) {
            thread.send((tunnel.id, TunnelOrder::ProveAddress));
        }
    }
}

impl Drop for KeptTunnel {
    fn drop(&mut self) {
        self.thread.send((self.tunnel.id, TunnelOrder::Close));
    }
}

struct Thread {
    number: usize,
    socket: UdpSocket,
    admission: Arc<Admission>,
    router: Arc<Router>,
    /// One for each session thread.
    queues: Vec<LiveCount>,
}

impl Thread {
    fn spawn(mut self, certificates: Arc<Certificates>) -> io::Result<TunnelMailbox> {
        let mut poll = Poll::new()?;
        (poll.registry()).register(&mut self.socket, Token(0), Interest::READABLE)?;
        let mailbox: TunnelMailbox = Mailbox::for_poll(&poll)?;
        let (address, name) = (Arc::clone(&mailbox), format!("tunnels-{}", self.number));
        process::spawn(name, Priority::Normal, move || {
            let mut server = Server::new(self.number as u8, certificates);
            let (mut ready, mut orders) = (Events::with_capacity(2), Vec::new());
            loop {
                let has_unread = self.read(&mut server);
                let now = Instant::now();
                let wake = server.poll(now, &mut self);
                let timeout = (has_unread.then_some(now).or(wake)).map(|wake| wake - now);
                // A browser acknowledges nearly every frame, and waking for each would cost the most.
                if !has_unread {
                    std::thread::sleep(self.router.slack.common() / 2);
                }
                mailbox.wait_with_sockets(&mut poll, &mut ready, timeout, &mut orders);
                for (id, order) in orders.drain(..) {
                    let now = Instant::now();
                    match order {
                        TunnelOrder::Wake => server.wake(now, id, &mut self),
                        TunnelOrder::Confirm => server.confirm(now, id, &mut self),
                        TunnelOrder::ProveAddress => server.prove_address(now, id, &mut self),
                        TunnelOrder::Close => server.close(now, id, &mut self),
                    }
                }
            }
        })?;
        Ok(address)
    }

    /// Returns whether there may be more to read.
    fn read(&mut self, server: &mut Server<Self>) -> bool {
        let mut packet = [0; PACKET_BYTES_MAX];
        for _ in 0..PACKETS_PER_TURN {
            match self.socket.recv_from(&mut packet) {
                Ok((length, from)) => server.receive(Instant::now(), from, &packet[..length], self),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
                Err(_) => {}
            }
        }
        true
    }
}

impl Host for Thread {
    type Place = (AdmissionTicket, Reservation);

    /// A browser that gets no tunnel plays by its WebSocket.
    fn admit(&mut self, from: IpAddr) -> Option<Self::Place> {
        let mut ticket = self.admission.admit(from)?;
        let memory = ticket.reserve(TUNNEL_BYTES + TUNNEL_TRIAL_BYTES)?;
        Some((ticket, memory))
    }

    fn send_packet(&mut self, to: SocketAddr, packet: &[u8]) {
        // A packet that the kernel refuses is one more that is lost.
        _ = self.socket.send_to(packet, to);
    }

    fn deliver(&mut self, id: TunnelId, outlet: &Outlet, datagram: &[u8]) {
        let thread = self.number;
        if let Some(group) = datagram.first().map(|&first| usize::from(first))
            && datagram.len() <= DATAGRAM_BYTES_MAX
            && let Some(queue) = (self.queues.get(group)).filter(|it| it.taken() < QUEUED_MAX)
        {
            let queued = Queued {
                datagram: datagram.to_vec(),
                outlet: outlet.clone(),
                _place: queue.clone(),
            };
            let message = ToSessions::Datagram(Tunnel { thread, id }, queued);
            self.router.connection_groups[group].send(Envelope::Local(message));
        }
    }
}
