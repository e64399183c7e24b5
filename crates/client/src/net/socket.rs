//! One non-blocking connection: TCP, then a shaped link and TLS if there are any, then WebSocket.
//! Datagrams run beside these.

use std::cell::Cell;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use socket2::{Domain, SockRef, Type};
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};
use worldkeep_schema::{Burst, Moment};

use super::datagrams::{Datagrams, Turn};
use super::endpoint::Endpoint;
use super::shaped_link::{Conditions, ShapedLink};
use super::tls::{Tls, Trust};
use super::traffic::Traffic;
use super::websocket::{self, Decoder, Incoming};

/// Reads for one socket before the others get their turn.
const READS_PER_TURN: usize = 4;
/// Set in the token of a connection's UDP socket, which is otherwise that of its TCP socket.
pub(super) const UDP_TOKEN: usize = 1 << (usize::BITS - 2);

/// How a client's sockets are set up. It outlives each connection.
#[derive(Clone, Debug, Default)]
pub struct SocketOptions {
    /// The size of the kernel's receive buffer. By default the kernel tunes it.
    pub receive_buffer_bytes: Option<usize>,
    // Imitates a bad link. Off by default, since it only slows a client; set it in tests. There is no gain to
    // measure, and the journal has no entry for it.
    pub conditions: Conditions,
    /// For `wss://`. By default, [`Trust::system`].
    pub trust: Option<Trust>,
    // Off by default, since TCP stalls on loss: at 20 ms and 2% loss in bursts, Rust clients' p99 was 262 ms
    // against 49 (journal/figures-of-bb8e745.md). Turn it on where files or UDP ports run short; no gain in speed was
    // measured. See journal/datagrams.md.
    /// Opens no UDP socket, so that a client takes one file and not two.
    pub websocket_only: bool,
    // Off by default, since only such a test needs it. No gain in speed was measured, and the journal has no
    // entry for it.
    /// Where datagrams to a node on this machine come from. One address has only about 28,000 UDP
    /// ports, so a larger load test spreads its clients over several in 127.0.0.0/8.
    pub loopback_source: Option<Ipv4Addr>,
    // Off by default, since it only costs a Rust client time. Set it to measure what browsers cost a node.
    // See journal/browser-datagrams.md.
    #[doc(hidden)]
    pub open_tunnel: Option<super::OpenTunnel>,
}

pub(crate) struct Socket {
    tcp: TcpStream,
    decoder: Decoder,
    datagrams: Option<Box<Datagrams>>,
    tls: Option<Box<Tls>>,
    /// Whether it has read anything since it last wrote. Asking it would wait for its memory.
    may_tls_answer: bool,
    link: Option<Box<ShapedLink>>,
    /// Bytes for TCP that the kernel had no room for.
    unsent: Vec<u8>,
    /// Readiness is edge-triggered, so it is remembered until a read uses it up.
    readable: bool,
    has_datagrams: bool,
    /// The end of the stream is waiting, and no further event will announce it.
    ending: bool,
    connecting: bool,
    /// Whether `take_connected` has yet to report that TCP has connected.
    has_just_connected: bool,
    /// As last asked of the kernel, unless TCP has been used since.
    tcp_traffic: Cell<Option<Traffic>>,
    /// When to give up, if it is still `connecting`.
    pub connect_by: Option<Moment>,
    /// On loopback there are no packets to spare, and a late acknowledgement costs a timer.
    #[cfg(target_os = "linux")]
    is_remote: bool,
}

impl Socket {
    pub fn connect(
        endpoint: &Endpoint,
        address: SocketAddr,
        options: &SocketOptions,
        now: Instant,
    ) -> io::Result<Self> {
        let tls = match (endpoint.secure, &options.trust) {
            (false, _) => None,
            (true, Some(trust)) => Some(Box::new(Tls::new(trust, &endpoint.host)?)),
            (true, None) => Some(Box::new(Tls::new(&Trust::system(), &endpoint.host)?)),
        };
        let mut request = Vec::new();
        let tcp = start_connecting(address, options.receive_buffer_bytes)?;
        // A program that may not use UDP plays over the WebSocket.
        let datagrams = (!options.websocket_only)
            .then(|| Datagrams::open(address, options).ok())
            .flatten();
        let query = datagrams.as_deref().map(Datagrams::query);
        let mut socket = Socket {
            tcp,
            decoder: Decoder::start(endpoint, query, &mut request),
            datagrams,
            tls,
            may_tls_answer: false,
            link: None,
            unsent: Vec::new(),
            readable: false,
            has_datagrams: false,
            ending: false,
            connecting: true,
            has_just_connected: false,
            tcp_traffic: Cell::default(),
            connect_by: None,
            #[cfg(target_os = "linux")]
            is_remote: !address.ip().is_loopback(),
        };
        socket.set_conditions(options.conditions);
        socket.write_layers(now, &mut request)?;
        Ok(socket)
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        if let Some(datagrams) = &mut self.datagrams {
            let token = Token(token.0 | UDP_TOKEN);
            registry.register(&mut datagrams.udp.socket, token, Interest::READABLE)?;
        }
        registry.register(
            &mut self.tcp,
            token,
            Interest::READABLE | Interest::WRITABLE,
        )
    }

    pub fn reregister(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        if let Some(datagrams) = &mut self.datagrams {
            registry.deregister(&mut datagrams.udp.socket)?;
        }
        registry.deregister(&mut self.tcp)?;
        self.register(registry, token)
    }

    pub fn set_conditions(&mut self, conditions: Conditions) {
        if self.link.is_some() || conditions != Conditions::default() {
            self.link.get_or_insert_default().conditions = conditions;
            if let Some(datagrams) = &mut self.datagrams {
                datagrams.udp.link.get_or_insert_default().conditions = conditions;
            }
        }
    }

    pub fn set_receive_buffer(&self, bytes: usize) -> io::Result<()> {
        SockRef::from(&self.tcp).set_recv_buffer_size(bytes)
    }

    #[inline]
    pub fn prefetch(&self, burst: &mut Burst) {
        if let Some(datagrams) = self.datagrams.as_deref() {
            burst.add_whole(datagrams);
        } else if let Some(tls) = self.tls.as_deref() {
            burst.add_whole(tls);
        }
    }

    pub fn traffic(&self) -> Traffic {
        let mut traffic = (self.tcp_traffic.get()).unwrap_or_else(|| Traffic::of_tcp(&self.tcp));
        self.tcp_traffic.set(Some(traffic));
        self.datagrams
            .iter()
            .for_each(|datagrams| traffic += datagrams.udp.traffic);
        traffic
    }

    /// As datagrams have measured it.
    pub fn round_trip(&self) -> Option<std::time::Duration> {
        self.datagrams.as_ref()?.round_trip()
    }

    pub fn uses_datagrams(&self) -> bool {
        self.datagrams
            .as_ref()
            .is_some_and(|datagrams| datagrams.are_in_use())
    }

    #[inline]
    pub fn note(&mut self, event: &mio::event::Event) {
        if event.token().0 & UDP_TOKEN != 0 {
            self.has_datagrams = true;
            return;
        }
        self.tcp_traffic.take();
        self.ending |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.ending;
        if event.is_writable() {
            self.has_just_connected |= std::mem::take(&mut self.connecting);
        }
    }

    #[inline]
    pub fn is_ending(&self) -> bool {
        self.ending
    }

    /// Whether TCP has connected since the last time. The event may not have been seen yet.
    #[inline]
    pub fn take_connected(&mut self) -> bool {
        if self.connecting && self.tcp.peer_addr().is_ok() {
            (self.connecting, self.has_just_connected) = (false, true);
        }
        std::mem::take(&mut self.has_just_connected)
    }

    /// Makes the next `read` ask the kernel, whatever the last events said.
    pub fn assume_readable(&mut self) {
        (self.readable, self.has_datagrams) = (true, true);
    }

    pub fn assume_readable_once_open(&mut self) {
        if !self.connecting {
            self.assume_readable();
        }
    }

    /// Whether `read` has work that no event will announce.
    pub fn has_input(&self) -> bool {
        let has_room = |link: &ShapedLink| link.inbound.room(&link.conditions) > 0;
        self.readable && self.link.as_deref().is_none_or(has_room)
            || self.has_datagrams && self.datagrams.is_some()
    }

    /// When a shaped link next has something to hand over.
    pub fn next_arrival(&self, reading: bool) -> Option<Instant> {
        let stream = self.link.as_ref()?.next_arrival(reading);
        let link = self
            .datagrams
            .as_ref()
            .and_then(|datagrams| datagrams.udp.link.as_ref());
        stream
            .into_iter()
            .chain(link.and_then(|link| link.next_arrival(reading)))
            .min()
    }

    /// When `write` has something to send again, or to acknowledge.
    #[inline]
    pub fn next_wake(&self) -> Option<Moment> {
        match self.connecting {
            true => self.connect_by,
            false => self.datagrams.as_ref()?.next_wake(),
        }
    }

    pub fn check_connected(&self, now: Moment) -> io::Result<()> {
        // The event that tells of it may be waiting behind other sockets'.
        match self.connecting && self.connect_by.is_some_and(|by| by <= now) {
            true => (self.tcp.peer_addr().map(drop)).map_err(|_| io::ErrorKind::TimedOut.into()),
            false => Ok(()),
        }
    }

    /// Hands `sink` what has arrived. Returns whether the WebSocket had any byte, even part of a
    /// message. Datagrams count only if they complete one, or a dead WebSocket would go unnoticed.
    #[inline]
    pub fn read(
        &mut self,
        instant: Instant,
        now: Moment,
        buffer: &mut [u8],
        sink: &mut impl FnMut(Incoming),
    ) -> io::Result<bool> {
        let Some(datagrams) = &mut self.datagrams else {
            return self.read_websocket(instant, buffer, sink);
        };
        datagrams.read(
            (instant, now),
            &mut self.has_datagrams,
            buffer,
            &mut |frame| sink(Incoming::Message(frame)),
        )?;
        if !self.readable && self.link.is_none() {
            return datagrams.check_websocket(false).map(|()| false);
        }
        let (mut datagrams, mut taken) = (self.datagrams.take(), Ok(()));
        let heard = self.read_websocket(instant, buffer, &mut |incoming| match (
            incoming,
            &mut datagrams,
        ) {
            _ if taken.is_err() => {}
            (Incoming::Message(message), Some(asked)) if asked.is_declined_by(message) => {
                datagrams = None;
                sink(Incoming::Message(message));
            }
            (Incoming::Message(message), Some(datagrams)) => {
                taken = datagrams
                    .take_reliable(now, message, &mut |frame| sink(Incoming::Message(frame)));
            }
            (other, _) => sink(other),
        });
        self.datagrams = datagrams;
        let heard = taken.and(heard)?;
        if let Some(datagrams) = &mut self.datagrams {
            datagrams.check_websocket(heard)?;
        }
        Ok(heard)
    }

    fn read_websocket(
        &mut self,
        now: Instant,
        buffer: &mut [u8],
        sink: &mut impl FnMut(Incoming),
    ) -> io::Result<bool> {
        if self.link.is_some() {
            return self.read_shaped(now, buffer, sink);
        }
        let mut heard = false;
        for _ in 0..READS_PER_TURN {
            let Some(length) = self.read_tcp(buffer)? else {
                break;
            };
            heard = true;
            self.unwrap_layers(&buffer[..length], sink)?;
        }
        Ok(heard)
    }

    fn read_shaped(
        &mut self,
        now: Instant,
        buffer: &mut [u8],
        sink: &mut impl FnMut(Incoming),
    ) -> io::Result<bool> {
        let mut link = self.link.take().expect("only shaped sockets come here");
        let conditions = link.conditions;
        let room = link.inbound.room(&conditions).min(buffer.len());
        if room > 0 && !link.inbound.has_ended() {
            match self.read_tcp(&mut buffer[..room]) {
                Ok(length) => link
                    .inbound
                    .push(now, &conditions, &buffer[..length.unwrap_or(0)]),
                Err(_) => link.inbound.push_end(now, &conditions),
            }
        }
        self.readable &= !link.inbound.has_ended();
        let mut heard = false;
        while let Some(packet) = link.inbound.pop(now, &conditions) {
            if packet.is_empty() {
                return Err(closed());
            }
            heard = true;
            self.unwrap_layers(&packet, sink)?;
        }
        self.link = Some(link);
        Ok(heard)
    }

    fn read_tcp(&mut self, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        while self.readable {
            // Linux acknowledges every small frame as it is read, unless told otherwise each time.
            // Acknowledging every second one spares the node a quarter of its packets.
            #[cfg(target_os = "linux")]
            if self.is_remote {
                SockRef::from(&self.tcp).set_tcp_quickack(false)?;
            }
            match self.tcp.read(buffer) {
                Ok(0) => return Err(closed()),
                Ok(length) => {
                    // With epoll and kqueue a short read has emptied the socket, which saves the
                    // second system call. Elsewhere only `WouldBlock` re-arms the event.
                    self.readable = length == buffer.len() || self.ending || cfg!(not(unix));
                    return Ok(Some(length));
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    fn unwrap_layers(&mut self, bytes: &[u8], sink: &mut impl FnMut(Incoming)) -> io::Result<()> {
        self.may_tls_answer = true;
        match &mut self.tls {
            None => self.decoder.feed(bytes, sink),
            Some(tls) => tls.decrypt(bytes, |plain| self.decoder.feed(plain, sink)),
        }
    }

    /// A datagram leaves at once, and WebSocket frames wait in the turn for [`Socket::write`].
    pub fn send(&mut self, message: &[u8], turn: Turn<'_>) {
        match &mut self.datagrams {
            Some(datagrams) => datagrams.send(message, turn),
            None => encode_message(message, turn.frames),
        }
    }

    pub fn finish(&mut self, turn: Turn<'_>) {
        if let Some(datagrams) = &mut self.datagrams {
            datagrams.finish(turn);
        }
    }

    /// Sends what is due, or keeps it until it can, and leaves the turn's frames empty.
    #[inline]
    pub fn write(&mut self, turn: Turn<'_>) -> io::Result<()> {
        let Turn {
            instant,
            now,
            datagram,
            frames,
        } = turn;
        if let Some(datagrams) = &mut self.datagrams {
            datagrams.poll(Turn {
                instant,
                now,
                datagram,
                frames,
            });
        }
        let result = self.write_layers(instant, frames);
        frames.clear();
        result
    }

    fn write_layers(&mut self, now: Instant, bytes: &mut Vec<u8>) -> io::Result<()> {
        if !bytes.is_empty() || self.link.is_some() {
            self.tcp_traffic.take();
        }
        if let Some(tls) = &mut self.tls
            && (std::mem::take(&mut self.may_tls_answer) || !bytes.is_empty())
        {
            tls.encrypt(bytes)?;
        }
        if let Some(link) = &mut self.link {
            link.outbound.push(now, &link.conditions, bytes);
            bytes.clear();
            while let Some(packet) = link.outbound.pop(now, &link.conditions) {
                bytes.extend(packet);
            }
        }
        if self.unsent.is_empty() && !self.connecting {
            let written = write_some(&mut self.tcp, bytes)?;
            self.unsent.extend_from_slice(&bytes[written..]);
            return Ok(());
        }
        self.unsent.extend_from_slice(bytes);
        if !self.connecting {
            let written = write_some(&mut self.tcp, &self.unsent)?;
            self.unsent.drain(..written);
            if self.unsent.is_empty() {
                self.unsent = Vec::new();
            }
        }
        Ok(())
    }

    /// Closes with a reset, as a lost connection does, and leaves no port in TIME_WAIT.
    pub fn abort(self) {
        // If this fails the socket still closes, only more politely.
        let _ = SockRef::from(&self.tcp).set_linger(Some(Duration::ZERO));
    }
}

pub(crate) fn encode_message(message: &[u8], frames: &mut Vec<u8>) {
    websocket::encode(OpCode::Data(Data::Binary), message, frames);
}

pub(crate) fn encode_pong(ping: &[u8], frames: &mut Vec<u8>) {
    websocket::encode(OpCode::Control(Control::Pong), ping, frames);
}

fn start_connecting(address: SocketAddr, receive_buffer: Option<usize>) -> io::Result<TcpStream> {
    let tcp = match receive_buffer {
        None => TcpStream::connect(address)?,
        Some(bytes) => {
            // The size must be set before the handshake, which fixes the window's scale.
            let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
            socket.set_recv_buffer_size(bytes)?;
            socket.set_nonblocking(true)?;
            match socket.connect(&address.into()) {
                Err(error) if !is_in_progress(&error) => return Err(error),
                _ => TcpStream::from_std(socket.into()),
            }
        }
    };
    tcp.set_nodelay(true)?;
    Ok(tcp)
}

fn is_in_progress(error: &io::Error) -> bool {
    #[cfg(unix)]
    if error.raw_os_error() == Some(libc::EINPROGRESS) {
        return true;
    }
    error.kind() == ErrorKind::WouldBlock
}

fn write_some(tcp: &mut TcpStream, bytes: &[u8]) -> io::Result<usize> {
    let mut written = 0;
    while written < bytes.len() {
        match tcp.write(&bytes[written..]) {
            Ok(0) => return Err(closed()),
            Ok(length) => written += length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(written)
}

fn closed() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the node closed the connection")
}
