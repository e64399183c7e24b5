//! The connections of one session thread.
//!
//! A socket outlives its session: it lingers until the client has had the chance to read why it was
//! closed, since closing a socket with unread input would reset it and destroy that last frame.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use mio::{Events, Registry, Token};
use slab::Slab;
use tokio::sync::mpsc::UnboundedSender;
use worldkeep_budget::{Reservation, Share};
use worldkeep_net::webtransport::Outlet;
use worldkeep_net::{Scratch, Wire, websocket};
use worldkeep_parts::{ConnectionSlot, Sent, Sockets};
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Clock, Moment};
use worldkeep_sessions::{ConnectionGroup, PREFETCH_STEPS, SharedFrame};
use worldkeep_store::{Burst, CacheLine};
use worldkeep_transport::datagram::{DATAGRAM_BYTES_MAX, Path, write_address};

use super::datagrams::{self, ClientPath, DatagramPeer, Datagrams, FRAME_BYTES_KEPT, Output};
use super::link_survey::LinkSurvey;
use super::reading::Inbound;
use super::{InProcessFrame, NewSocket, ToSessions};
use crate::admission::AdmissionTicket;
use crate::clock;
use crate::connection_sizes::SESSION_BYTES;
use crate::live_count::LiveCount;

const READ_BYTES: usize = 16 << 10;
const DATAGRAMS_PER_TURN: usize = 512;
/// A full socket may hold one such frame before its connection is known to be blocked.
const BATCHED_FRAME_BYTES_MAX: usize = 2 << 10;
/// How many paths' memory is fetched side by side.
const PATHS_AT_ONCE: usize = 32;
/// For a client whose socket was full when it was closed.
const LINGER_BLOCKED: Duration = Duration::from_secs(30);
/// For one whose last frame is in the kernel.
const LINGER_FLUSHED: Duration = Duration::from_secs(2);
const LINGER_CHECK_PERIOD: Duration = Duration::from_millis(500);
const ADDRESS_CHECK_PERIOD: Duration = Duration::from_millis(100);

pub(super) struct Clients {
    /// When frames are being written.
    pub now: Moment,
    /// What all lingering sockets may hold. Past it, a blocked client loses its reason.
    pub lingering_bytes_max: usize,
    registry: Registry,
    datagrams: Option<Datagrams>,
    sockets: Slab<Socket>,
    /// Only a hint. Asking the slab for a socket would wait for its memory.
    sockets_address: usize,
    /// Indexed by connection.
    ends: Vec<End>,
    in_process: HashMap<u64, (ConnectionSlot, UnboundedSender<InProcessFrame>, Reservation)>,
    /// The node's share for connections.
    memory: Share,
    /// Sockets to read in the next turn. A key here may have been reused, which costs one idle read.
    unread: Vec<usize>,
    lingering: HashMap<usize, Lingering>,
    lingering_bytes: usize,
    linger_check: Moment,
    survey: LinkSurvey,
    address_check: Moment,
    /// The unfinished messages of all sockets.
    held_bytes: usize,
    scratch: Scratch,
    frame: Vec<u8>,
    received: Vec<[u8; DATAGRAM_BYTES_MAX]>,
}

#[derive(Clone, Copy)]
enum End {
    Socket(usize),
    InProcess(u64),
}

struct Socket {
    wire: Wire,
    /// `None` while the socket lingers.
    inbound: Option<Inbound>,
    queued_for_read: bool,
    /// A write has failed, so it is dropped once what it had received is read.
    is_broken: bool,
    ticket: Arc<AdmissionTicket>,
    /// Counts it among the node's clients, for whom a drain waits.
    seat: Option<LiveCount>,
    /// Apart, since all of a socket is fetched for each frame.
    _memory: Box<Reservation>,
}

impl Socket {
    fn link(&self) -> Option<(&Wire, Option<&ClientPath>)> {
        Some((&self.wire, self.inbound.as_ref()?.path.as_deref()))
    }
}

struct Lingering {
    until: Moment,
    bytes: usize,
}

impl Clients {
    pub fn new(registry: Registry, datagrams: Option<Datagrams>, memory: Share) -> Self {
        Self {
            now: Moment(0),
            registry,
            datagrams,
            sockets: Slab::new(),
            sockets_address: 0,
            ends: Vec::new(),
            in_process: HashMap::new(),
            memory,
            unread: Vec::new(),
            lingering: HashMap::new(),
            lingering_bytes: 0,
            lingering_bytes_max: 0,
            linger_check: Moment(0),
            survey: LinkSurvey::default(),
            address_check: Moment(0),
            held_bytes: 0,
            scratch: Scratch::new(READ_BYTES),
            frame: Vec::new(),
            received: vec![[0; _]; PATHS_AT_ONCE],
        }
    }

    pub fn handle(&mut self, clock: Clock, message: ToSessions, group: &mut ConnectionGroup) {
        match message {
            ToSessions::Socket(socket) => self.adopt(clock, *socket, group),
            ToSessions::Datagram(tunnel, mut queued) => {
                let from = (DatagramPeer::Tunnel(tunnel), Some(&queued.outlet));
                self.take_datagram(clock, from, &mut queued.datagram, group);
            }
            ToSessions::Survey(metrics) => {
                let link = |key| self.sockets.get(key).and_then(Socket::link);
                self.survey.record(&metrics, self.sockets.capacity(), link);
            }
            ToSessions::Attach { number, frames } => {
                let connection = self.connect(clock, End::InProcess(number), group);
                // Its request has been admitted.
                let memory = self.memory.reserve(SESSION_BYTES);
                self.in_process.insert(number, (connection, frames, memory));
            }
            ToSessions::Message { number, message } => {
                if let Some((connection, ..)) = self.in_process.get(&number) {
                    group.received(clock, *connection, &message);
                }
            }
            ToSessions::Detach { number } => {
                if let Some((connection, ..)) = self.in_process.remove(&number) {
                    group.disconnected(connection);
                }
            }
        }
    }

    fn send_in_process(&self, number: u64, frame: InProcessFrame) -> Sent {
        // If the other end is gone, its `Detach` is on the way.
        _ = self.in_process[&number].1.send(frame);
        Sent::Done
    }

    fn adopt(&mut self, clock: Clock, new: NewSocket, group: &mut ConnectionGroup) {
        let NewSocket {
            mut wire,
            mut early_bytes,
            ticket,
            seat,
            memory,
            carrier,
            datagram_address,
        } = new;
        let key = self.sockets.vacant_key();
        if let Err(error) = wire.register(&self.registry, Token(key)) {
            return tracing::warn!(%error, "cannot serve a client");
        }
        let datagrams = self.datagrams.as_ref().zip(carrier);
        let (path, keys) = datagrams
            .map(|(datagrams, carrier)| datagrams.open(clock.now, key, carrier))
            .unzip();
        if let Some(mut keys) = keys {
            datagram_address.inspect(|&it| write_address(it, &mut keys));
            self.frame.clear();
            websocket::write_message(&mut self.frame, &keys);
            if wire.send(&self.frame, &mut self.scratch).is_err() {
                return;
            }
        }
        let connection = self.connect(clock, End::Socket(key), group);
        let mut inbound = Inbound::new(connection, ticket.address_hash(), path);
        if let Some(limit) = &ticket.over_limit {
            inbound.refuse(CloseReason::OverLimit(limit.to_string()), group);
        }
        inbound.feed(clock, &mut early_bytes, &mut self.held_bytes, group);
        self.sockets.insert(Socket {
            wire,
            inbound: Some(inbound),
            queued_for_read: true,
            is_broken: false,
            ticket,
            seat: Some(seat),
            _memory: memory.into(),
        });
        let address = std::ptr::from_ref(&self.sockets[key]).addr();
        self.sockets_address = address - key * size_of::<Socket>();
        self.unread.push(key);
    }

    fn connect(&mut self, clock: Clock, end: End, group: &mut ConnectionGroup) -> ConnectionSlot {
        let connection = group.connected(clock.now);
        let slot = connection.0 as usize;
        self.ends.resize(self.ends.len().max(slot + 1), end);
        self.ends[slot] = end;
        connection
    }

    pub fn have_unread(&self) -> bool {
        !self.unread.is_empty()
            || (self.datagrams.as_ref()).is_some_and(|datagrams| datagrams.is_readable)
    }

    /// Acts on the sockets that are ready. Returns whether any was read.
    pub fn serve(&mut self, clock: Clock, ready: &Events, group: &mut ConnectionGroup) -> bool {
        (self.datagrams.iter_mut()).for_each(|it| it.begin_reading(clock.now));
        for event in ready {
            if let (datagrams::TOKEN, Some(datagrams)) = (event.token(), &mut self.datagrams) {
                datagrams.is_readable = true;
            }
            let key = event.token().0;
            let Some(socket) = self.sockets.get_mut(key) else {
                continue;
            };
            if socket.wire.is_readable(event)
                && !std::mem::replace(&mut socket.queued_for_read, true)
            {
                self.unread.push(key);
            }
            if event.is_writable()
                && socket.wire.unsent_bytes() > 0
                && self.flush(clock.now, key, group).is_err()
            {
                self.write_failed(key);
            }
        }
        let any = self.have_unread();
        self.read_datagrams(clock, group);
        let mut unread = std::mem::take(&mut self.unread);
        unread.retain(|&key| {
            self.read(clock, key, group).unwrap_or_else(|_| {
                self.disconnect(key, group);
                false
            })
        });
        self.unread = unread;
        any
    }

    fn read_datagrams(&mut self, clock: Clock, group: &mut ConnectionGroup) {
        let mut buffers = std::mem::take(&mut self.received);
        for _ in 0..DATAGRAMS_PER_TURN / PATHS_AT_ONCE {
            let Some(datagrams) = self.datagrams.as_mut().filter(|each| each.is_readable) else {
                break;
            };
            let received: Vec<_> = (buffers.iter_mut())
                .map_while(|buffer| datagrams.receive(buffer))
                .collect();
            let keys = received.iter().map(|(bytes, _)| Datagrams::key_of(bytes));
            self.prefetch_sockets(keys.clone().flatten());
            let inbound = keys.filter_map(|key| self.sockets.get(key?)?.inbound.as_ref());
            group.prefetch(inbound.map(|it| it.connection));
            for (datagram, from) in received {
                self.take_datagram(clock, (from, None), datagram, group);
            }
        }
        self.received = buffers;
    }

    /// The kernel's work pushes a client out of the cache between two of its packets. Each step
    /// here needs the last one's memory, so each is taken for all the sockets before the next.
    fn prefetch_sockets(&self, keys: impl Iterator<Item = usize> + Clone) {
        let burst = &mut Burst::default();
        for step in 1..PREFETCH_STEPS {
            (keys.clone()).for_each(|key| self.prefetch_socket(step, key, burst));
            burst.fetch();
        }
    }

    /// Step 0 is to find the key.
    #[inline(always)]
    fn prefetch_socket(&self, step: usize, key: usize, burst: &mut Burst) {
        let client = || self.sockets.get(key)?.inbound.as_ref()?.path.as_deref();
        match step {
            1 => {
                let start = self.sockets_address + key * size_of::<Socket>();
                burst.add_span(CacheLine::at(start), size_of::<Socket>());
            }
            2 => match client() {
                Some(client) => burst.add_whole(client),
                None => (self.sockets.get(key).iter()).for_each(|it| it.wire.prefetch(burst)),
            },
            _ => {
                let lines = client().map_or([0; _], |it| it.path.memory_apart());
                lines
                    .into_iter()
                    .for_each(|it| burst.add(CacheLine::at(it)));
                (self.datagrams.iter()).for_each(|it| it.timers.prefetch(key, burst));
                if let Some(tunnel) = client().and_then(|it| it.tunnel.as_ref()) {
                    tunnel.outlet.prefetch(burst);
                }
            }
        }
    }

    #[inline]
    fn take_datagram(
        &mut self,
        clock: Clock,
        (from, outlet): (DatagramPeer, Option<&Outlet>),
        datagram: &mut [u8],
        group: &mut ConnectionGroup,
    ) {
        if let Some(key) = Datagrams::key_of(datagram)
            && let Some(inbound) = (self.sockets.get_mut(key)).and_then(|to| to.inbound.as_mut())
            && let stall = self
                .datagrams
                .as_ref()
                .map_or(Duration::ZERO, |it| it.stall)
            && inbound.take_datagram(clock, (from, stall), datagram, group)
            && let (Some(datagrams), Some(client)) = (&self.datagrams, &mut inbound.path)
        {
            if let (DatagramPeer::Tunnel(tunnel), Some(outlet)) = (from, outlet) {
                datagrams.heard(client, (tunnel, outlet));
            }
            if let Some(Err(_)) = self.drive_path(clock.now, key, |_, _| {}) {
                self.write_failed(key);
            }
        }
    }

    /// Gives each path that is due its turn. Returns when the next one is.
    pub fn tend_paths(&mut self, now: Moment, group: &mut ConnectionGroup) -> Option<Moment> {
        let datagrams = self.datagrams.as_mut()?;
        if now >= self.address_check {
            self.address_check = now + ADDRESS_CHECK_PERIOD;
            if let Some((_, socket)) = self.sockets.iter().next() {
                group.set_has_many_addresses(socket.ticket.is_among_many_addresses());
            }
        }
        datagrams.has_room = group.has_room(now);
        datagrams.is_busy = !group.hold(now).is_zero();
        datagrams.is_network_full = group.is_network_full(now);
        let due = Vec::from_iter(std::iter::from_fn(|| datagrams.timers.take_due(now)));
        for keys in due.chunks(PATHS_AT_ONCE) {
            self.prefetch_sockets(keys.iter().copied());
            for &key in keys {
                if self.sockets.contains(key)
                    && let Some(Err(_)) = self.drive_path(now, key, |_, _| {})
                {
                    self.write_failed(key);
                }
            }
        }
        self.flush_datagrams();
        self.datagrams.as_ref()?.timers.next()
    }

    /// See [`FrameSender::share`](worldkeep_net::FrameSender::share). Returns when to call it again.
    pub fn share_sending(&mut self, now: Moment, hold: Duration, has_work: bool) -> Option<Moment> {
        self.datagrams.as_mut()?.sender.share(now, hold, has_work)
    }

    pub fn flush_datagrams(&mut self) {
        self.datagrams.iter_mut().for_each(Datagrams::flush);
    }

    /// `None` if the socket has no path.
    #[inline]
    fn drive_path(
        &mut self,
        now: Moment,
        key: usize,
        act: impl FnOnce(&mut Path<DatagramPeer>, &mut Output<'_>),
    ) -> Option<io::Result<()>> {
        let Socket { wire, inbound, .. } = &mut self.sockets[key];
        let client = inbound.as_mut()?.path.as_deref_mut()?;
        Some((self.datagrams.as_mut()?).drive(now, (key, client), (wire, &mut self.scratch), act))
    }

    fn flush(&mut self, now: Moment, key: usize, group: &mut ConnectionGroup) -> io::Result<()> {
        let socket = &mut self.sockets[key];
        let before = socket.wire.unsent_bytes();
        socket.wire.flush()?;
        match &socket.inbound {
            Some(inbound) if (1..before).contains(&socket.wire.unsent_bytes()) => {
                group.took_some(now, inbound.connection)
            }
            _ if socket.wire.unsent_bytes() > 0 => {}
            Some(inbound) => group.writable(inbound.connection),
            None => self.linger(now, key)?,
        }
        Ok(())
    }

    /// Returns whether there is more to read.
    fn read(&mut self, clock: Clock, key: usize, group: &mut ConnectionGroup) -> io::Result<bool> {
        let Some(socket) = self.sockets.get_mut(key) else {
            return Ok(false);
        };
        let received = socket.wire.read(&mut self.scratch)?;
        if socket.is_broken && !received.is_sign_of_life {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let more = received.more || socket.is_broken;
        socket.queued_for_read = more;
        let Some(inbound) = &mut socket.inbound else {
            return Ok(more);
        };
        let heard = inbound.feed(clock, received.bytes, &mut self.held_bytes, group);
        if heard.closed {
            group.disconnected(inbound.connection);
            self.close_socket(key);
            return Ok(true);
        }
        // A client that does not read gets no pongs, so they cannot pile up.
        if let Some(ping) = heard.ping.filter(|_| socket.wire.unsent_bytes() == 0) {
            self.frame.clear();
            websocket::write_pong(&mut self.frame, &ping);
            socket.is_broken |= socket.wire.send(&self.frame, &mut self.scratch).is_err();
        }
        let sent = self.drive_path(clock.now, key, |_, _| {});
        let socket = &mut self.sockets[key];
        socket.is_broken |= matches!(sent, Some(Err(_)));
        socket.queued_for_read |= socket.is_broken;
        Ok(socket.queued_for_read)
    }

    /// A client that closes its socket right after its Goodbye resets it if a frame is on its way.
    /// The Goodbye can still be read.
    #[cold]
    fn write_failed(&mut self, key: usize) {
        let socket = &mut self.sockets[key];
        socket.is_broken = true;
        if !std::mem::replace(&mut socket.queued_for_read, true) {
            self.unread.push(key);
        }
    }

    fn disconnect(&mut self, key: usize, group: &mut ConnectionGroup) {
        if let Some(connection) = self.remove(key) {
            group.disconnected(connection);
        }
    }

    /// Returns the socket's connection, if it still had one.
    fn remove(&mut self, key: usize) -> Option<ConnectionSlot> {
        self.lingering_bytes -= self
            .lingering
            .remove(&key)
            .map_or(0, |lingering| lingering.bytes);
        Some(self.sockets.remove(key).inbound?.end(&mut self.held_bytes))
    }

    fn close_socket(&mut self, key: usize) {
        // If this fails, so does the next write.
        let now = clock::now();
        self.drive_path(now, key, |path, output| path.finish(now, output));
        let socket = &mut self.sockets[key];
        self.frame.clear();
        websocket::write_close(&mut self.frame);
        let sent = socket
            .wire
            .send(&self.frame, &mut self.scratch)
            .and_then(|()| socket.wire.end_tls(&mut self.scratch));
        socket
            .inbound
            .take()
            .expect("a socket is closed once")
            .end(&mut self.held_bytes);
        if sent.and_then(|()| self.linger(now, key)).is_err()
            || self.lingering_bytes > self.lingering_bytes_max
        {
            self.remove(key);
        }
    }

    fn linger(&mut self, now: Moment, key: usize) -> io::Result<()> {
        let Socket { wire, seat, .. } = &mut self.sockets[key];
        let bytes = wire.unsent_bytes();
        // Nothing should wait for a client that may never read again.
        seat.take_if(|_| bytes > 0);
        let until = now
            + if bytes > 0 {
                LINGER_BLOCKED
            } else {
                LINGER_FLUSHED
            };
        self.lingering_bytes += bytes;
        self.lingering_bytes -= self
            .lingering
            .insert(key, Lingering { until, bytes })
            .map_or(0, |earlier| earlier.bytes);
        if bytes == 0 {
            wire.finish_writing()
        } else {
            Ok(())
        }
    }

    #[inline]
    fn after_sending(&mut self, key: usize, sent: io::Result<()>) -> Sent {
        match sent {
            Ok(()) if self.sockets[key].wire.unsent_bytes() == 0 => Sent::Done,
            Ok(()) => Sent::Blocked,
            Err(_) => {
                self.write_failed(key);
                Sent::Blocked
            }
        }
    }

    /// Drops sockets that have lingered long enough. Returns when to call it again.
    pub fn expire(&mut self, now: Moment) -> Option<Moment> {
        if now >= self.linger_check {
            let overdue = self
                .lingering
                .iter()
                .filter(|(_, lingering)| lingering.until <= now);
            for key in overdue.map(|(&key, _)| key).collect::<Vec<_>>() {
                self.remove(key);
            }
            self.linger_check = now + LINGER_CHECK_PERIOD;
        }
        (!self.lingering.is_empty()).then_some(self.linger_check)
    }
}

impl Sockets for Clients {
    fn send(&mut self, connection: ConnectionSlot, frame: &[u8]) -> Sent {
        let key = match self.ends[connection.0 as usize] {
            End::Socket(key) => key,
            End::InProcess(number) => {
                return self.send_in_process(number, InProcessFrame::Own(frame.into()));
            }
        };
        let now = self.now;
        let by_path = self.drive_path(now, key, |path, output| {
            path.sample_websocket(now, || output.wire.queue_time());
            path.send(now, frame, output);
        });
        let wire = &mut self.sockets[key].wire;
        let sent = by_path.unwrap_or_else(|| {
            self.frame.clear();
            self.frame.shrink_to(FRAME_BYTES_KEPT);
            websocket::write_message(&mut self.frame, frame);
            match &mut self.datagrams {
                Some(Datagrams { sender, .. }) if frame.len() <= BATCHED_FRAME_BYTES_MAX => {
                    let write = wire.send_later(&self.frame, &mut self.scratch);
                    write.map(|write| write.into_iter().for_each(|it| sender.write(it)))
                }
                _ => wire.send(&self.frame, &mut self.scratch),
            }
        });
        self.after_sending(key, sent)
    }

    #[inline]
    fn frame_gap(&self, connection: ConnectionSlot, now: Moment) -> Duration {
        let End::Socket(key) = self.ends[connection.0 as usize] else {
            return Duration::ZERO;
        };
        let client = self.sockets[key].link().and_then(|it| it.1);
        client.map_or(Duration::ZERO, |it| it.path.frame_gap(now))
    }

    fn send_shared(&mut self, connection: ConnectionSlot, frame: SharedFrame) -> Sent {
        let key = match self.ends[connection.0 as usize] {
            End::Socket(key) => key,
            End::InProcess(number) => {
                return self.send_in_process(number, InProcessFrame::Shared(frame));
            }
        };
        let (now, length) = (self.now, frame.remaining());
        let mut frame = Some(frame);
        let mut message = |path_header: &[u8]| {
            let mut start = Vec::new();
            websocket::write_message_header(&mut start, path_header.len() + length);
            start.extend_from_slice(path_header);
            Bytes::from(start).chain(frame.take().expect("it goes one way"))
        };
        let by_path = self.drive_path(now, key, |path, output| {
            let header = path.send_apart(now, length, output);
            output.send_shared(message(&header));
        });
        let sent = by_path.unwrap_or_else(|| self.sockets[key].wire.send_shared(message(&[])));
        self.after_sending(key, sent)
    }

    #[inline(always)]
    fn prefetch(&self, step: usize, connection: ConnectionSlot, burst: &mut Burst) {
        let end = &self.ends[connection.0 as usize];
        if step == 0 {
            burst.add(CacheLine::of(end));
        } else if let End::Socket(key) = *end {
            self.prefetch_socket(step, key, burst);
        }
    }

    fn close(&mut self, connection: ConnectionSlot) {
        match self.ends[connection.0 as usize] {
            End::Socket(key) => self.close_socket(key),
            End::InProcess(number) => _ = self.in_process.remove(&number),
        }
    }
}

#[cfg(test)]
mod tests;
