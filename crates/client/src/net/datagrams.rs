//! A connection's UDP socket, and its path to the node once the node has sent the keys.

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use mio::net::UdpSocket;
use socket2::SockRef;
use worldkeep_schema::{Codec, Moment};
use worldkeep_transport::datagram::{
    Carriers, DATAGRAM_BYTES_MAX, KEYS_MARK, Keys, Path, QUERY, TUNNEL_QUERY, read_address,
};

use super::shaped_link::ShapedLink;
use super::socket::{SocketOptions, encode_message};
use super::traffic::Traffic;
use super::tunnel::{OpenTunnel, Tunnel};

/// For one socket, before the others get their turn.
const DATAGRAMS_PER_TURN: usize = 64;
/// A tunnel's packets are longer than the datagrams in them.
const PACKET_BYTES_MAX: usize = 1500;

pub(super) struct Datagrams {
    pub udp: Udp,
    path: Option<Path<()>>,
    /// The Hello goes as on a plain connection, since the node may not have answered yet.
    has_sent_hello: bool,
}

/// It is not connected, so it follows the machine to a new address.
pub(super) struct Udp {
    pub socket: UdpSocket,
    node: SocketAddr,
    pub link: Option<Box<ShapedLink>>,
    pub traffic: Traffic,
    tunnel: Option<Box<TunnelState>>,
}

struct TunnelState {
    open: OpenTunnel,
    /// Once the keys have come, with which of the node's certificates it may meet.
    certificates: Option<[[u8; 32]; 2]>,
    /// From the first datagram on.
    session: Option<Box<dyn Tunnel>>,
    wake: Option<Moment>,
}

/// Both clocks of a pool, and its room for what is to be sent.
pub(super) struct Turn<'a> {
    pub instant: Instant,
    pub now: Moment,
    pub datagram: &'a mut Vec<u8>,
    pub frames: &'a mut Vec<u8>,
}

impl Datagrams {
    pub fn open(node: SocketAddr, options: &SocketOptions) -> io::Result<Box<Self>> {
        let source = options.loopback_source.filter(|_| node.ip().is_loopback());
        let socket = UdpSocket::bind(match node {
            SocketAddr::V4(_) => (source.unwrap_or(Ipv4Addr::UNSPECIFIED), 0).into(),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
        })?;
        if let Some(bytes) = options.receive_buffer_bytes {
            SockRef::from(&socket).set_recv_buffer_size(bytes)?;
        }
        let udp = Udp {
            socket,
            node,
            link: None,
            traffic: Traffic::default(),
            tunnel: options.open_tunnel.map(|open| {
                Box::new(TunnelState {
                    open,
                    certificates: None,
                    session: None,
                    wake: None,
                })
            }),
        };
        Ok(Box::new(Datagrams {
            udp,
            path: None,
            has_sent_hello: false,
        }))
    }

    /// How the WebSocket asks for them.
    pub fn query(&self) -> &'static str {
        self.udp.tunnel.as_ref().map_or(QUERY, |_| TUNNEL_QUERY)
    }

    pub fn are_in_use(&self) -> bool {
        self.path.as_ref().is_some_and(Path::uses_datagrams)
    }

    pub fn round_trip(&self) -> Option<Duration> {
        let path = self.path.as_ref().filter(|path| path.uses_datagrams());
        path.map(Path::round_trip)
    }

    /// Whether this WebSocket message shows that the connection is plain.
    pub fn is_declined_by(&self, message: &[u8]) -> bool {
        self.path.is_none() && !message.starts_with(&KEYS_MARK)
    }

    /// Takes any other WebSocket message. The first holds the keys.
    pub fn take_reliable(
        &mut self,
        now: Moment,
        message: &[u8],
        deliver: &mut impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let Some(path) = &mut self.path else {
            let told = &message[KEYS_MARK.len()..];
            let (keys, mut address) = told.split_at(size_of::<Keys>().min(told.len()));
            let keys = Keys::from_bytes(keys).map_err(io::Error::other)?;
            if let Some(tunnel) = &mut self.udp.tunnel {
                let ([first, second, ..], _) = address.as_chunks() else {
                    return Err(ErrorKind::InvalidData.into());
                };
                (tunnel.certificates, address) = (Some([*first, *second]), &address[64..]);
            }
            self.udp.node = read_address(address, self.udp.node).ok_or(ErrorKind::InvalidData)?;
            self.path = Some(Path::to_node(now, &keys, ()));
            return Ok(());
        };
        path.receive_reliable(now, message, deliver)
            .map_err(io::Error::other)
    }

    #[inline]
    pub fn read(
        &mut self,
        (instant, now): (Instant, Moment),
        is_readable: &mut bool,
        buffer: &mut [u8],
        deliver: &mut impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let Udp {
            socket,
            node,
            link,
            traffic,
            tunnel,
        } = &mut self.udp;
        let mut session = tunnel.as_mut().and_then(|it| it.session.as_mut());
        let mut take = |datagram: &mut [u8]| match &mut self.path {
            Some(path) => path
                .receive_datagram(now, (), datagram, deliver)
                .map(drop)
                .map_err(io::Error::other),
            None => Ok(()),
        };
        for _ in 0..DATAGRAMS_PER_TURN {
            if !*is_readable {
                break;
            }
            match socket.recv(&mut buffer[..PACKET_BYTES_MAX]) {
                Ok(length) => {
                    traffic.count_datagram(length, node);
                    let mut arrive = |datagram: &mut [u8]| match link {
                        Some(link) => {
                            (link.inbound).push_datagram(instant, &link.conditions, datagram);
                            Ok(())
                        }
                        None => take(datagram),
                    };
                    let Some(session) = &mut session else {
                        arrive(&mut buffer[..length.min(DATAGRAM_BYTES_MAX)])?;
                        continue;
                    };
                    session.receive(instant, &buffer[..length]);
                    while let Some(length) = session.next_datagram(buffer) {
                        arrive(&mut buffer[..length])?;
                    }
                }
                // Any other error tells of one earlier datagram, which is as good as lost.
                Err(error) => *is_readable = error.kind() != ErrorKind::WouldBlock,
            }
        }
        while let Some(mut datagram) = link
            .as_mut()
            .and_then(|link| link.inbound.pop(instant, &link.conditions))
        {
            take(&mut datagram)?;
        }
        Ok(())
    }

    /// `was_heard` if the WebSocket has just had any byte.
    #[inline]
    pub fn check_websocket(&mut self, was_heard: bool) -> io::Result<()> {
        match &mut self.path {
            Some(path) if was_heard => path.heard_websocket(),
            Some(path) if path.has_websocket_died() => {
                let why = "the WebSocket has died, though datagrams still pass";
                return Err(io::Error::new(ErrorKind::TimedOut, why));
            }
            _ => {}
        }
        Ok(())
    }

    pub fn send(&mut self, message: &[u8], turn: Turn<'_>) {
        let is_hello = !std::mem::replace(&mut self.has_sent_hello, true);
        let Some(path) = self.path.as_mut().filter(|_| !is_hello) else {
            // Only a Goodbye can follow the Hello before the keys have come.
            return encode_message(message, turn.frames);
        };
        path.send(
            turn.now,
            message,
            &mut Output {
                udp: &mut self.udp,
                turn,
            },
        );
    }

    pub fn finish(&mut self, turn: Turn<'_>) {
        if let Some(path) = &mut self.path {
            let udp = &mut self.udp;
            path.finish(turn.now, &mut Output { udp, turn });
        }
    }

    #[inline]
    pub fn poll(&mut self, turn: Turn<'_>) {
        let (instant, now) = (turn.instant, turn.now);
        if self.next_wake().is_some_and(|wake| wake <= now)
            && let Some(path) = &mut self.path
        {
            path.poll(
                now,
                true,
                &mut Output {
                    udp: &mut self.udp,
                    turn,
                },
            );
        }
        while let Some(datagram) =
            (self.udp.link.as_mut()).and_then(|link| link.outbound.pop(instant, &link.conditions))
        {
            self.udp.send(instant, &datagram);
        }
        let (tunnel, mut send_packet) = self.udp.split();
        if let Some(TunnelState {
            session: Some(session),
            wake,
            ..
        }) = tunnel
        {
            *wake = session.poll(instant, &mut send_packet).map(|it| now + it);
        }
    }

    #[inline]
    pub fn next_wake(&self) -> Option<Moment> {
        let wake = self.path.as_ref()?.next_wake(true);
        match &self.udp.tunnel {
            Some(tunnel) => wake.into_iter().chain(tunnel.wake).min(),
            None => wake,
        }
    }
}

impl Udp {
    fn send(&mut self, now: Instant, datagram: &[u8]) {
        let node = self.node;
        match self.split() {
            (None, mut send_packet) => send_packet(datagram),
            (Some(tunnel), mut send_packet) => {
                let certificates = tunnel.certificates.expect("they come with the keys");
                let open = || (tunnel.open)(now, node, certificates);
                (tunnel.session.get_or_insert_with(open)).send(now, datagram, &mut send_packet);
            }
        }
    }

    /// Its tunnel, and a way to send packets.
    #[inline]
    fn split(&mut self) -> (Option<&mut TunnelState>, impl FnMut(&[u8])) {
        let send_packet = |packet: &[u8]| {
            self.traffic.count_datagram(packet.len(), &self.node);
            self.traffic.packets_sent += 1;
            // A packet that the kernel refuses is one more that is lost.
            _ = self.socket.send_to(packet, self.node);
        };
        (self.tunnel.as_deref_mut(), send_packet)
    }
}

struct Output<'a, 't> {
    udp: &'a mut Udp,
    turn: Turn<'t>,
}

impl Carriers<()> for Output<'_, '_> {
    fn buffer(&mut self) -> &mut Vec<u8> {
        self.turn.datagram
    }

    fn send_datagram(&mut self, (): ()) {
        match &mut self.udp.link {
            Some(link) => (link.outbound).push_datagram(
                self.turn.instant,
                &link.conditions,
                self.turn.datagram,
            ),
            None => self.udp.send(self.turn.instant, self.turn.datagram),
        }
    }

    fn send_reliably(&mut self, header: &[u8], body: &[u8]) {
        encode_message(&[header, body].concat(), self.turn.frames);
    }
}
