//! The tunnels of one socket: who may open one, and how long it lasts.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::{ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Incoming, Transmit};

use crate::webtransport::acks::UnreadAcks;
use crate::webtransport::outlet::Link;
use crate::webtransport::{Certificates, Outlet, http3, settings};

/// A tunnel has this long, and this many datagrams, to bring a genuine one.
const TRIAL: Duration = Duration::from_secs(5);
const TRIAL_DATAGRAMS: u8 = 16;
/// A packet has room for hundreds, each of which would cost a session thread as much as a packet.
const DATAGRAMS_PER_PACKET_MAX: usize = 8;
/// How long the acknowledgement of a datagram waits for a frame to ride in. A call's own result is sooner.
const ACK_WAIT: Duration = Duration::from_millis(20);
/// QUIC acknowledges a packet within this.
const ACK_DELAY_MAX: Duration = Duration::from_millis(30);
/// Once it has, all that QUIC does on time is to probe for lost packets, which the path inside the
/// tunnel does too. So a confirmed tunnel's timers may be this late.
const TIMER_DELAY_MAX: Duration = Duration::from_secs(1);

/// Names a tunnel of one [`Server`], and no later one, at one address of its browser's.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct TunnelId {
    handle: usize,
    serial: u32,
    pub(super) address: u32,
}

impl TunnelId {
    /// Whether the two differ at most in the address.
    pub fn is_same_tunnel(self, other: TunnelId) -> bool {
        (self.handle, self.serial) == (other.handle, other.serial)
    }
}

/// What a [`Server`] needs from its thread.
pub trait Host {
    /// Is held until a tunnel is confirmed, or for the whole trial even if it closes sooner.
    type Place;

    /// A peer that has proved its address wants a handshake.
    fn admit(&mut self, from: IpAddr) -> Option<Self::Place>;

    fn send_packet(&mut self, to: SocketAddr, packet: &[u8]);

    fn deliver(&mut self, tunnel: TunnelId, outlet: &Outlet, datagram: &[u8]);
}

/// After any other method, and at the time that it returns, call [`Server::poll`].
pub struct Server<H: Host> {
    endpoint: Endpoint,
    /// By QUIC's handle.
    entries: Vec<Option<Entry<H::Place>>>,
    timers: BTreeSet<(Instant, usize)>,
    serial: u32,
    packet: Vec<u8>,
}

struct Entry<Place> {
    outlet: Outlet,
    serial: u32,
    first_address: SocketAddr,
    trial: Option<Box<Trial<Place>>>,
    /// Nothing is due before it. Most packets only put off what is, which leaves it alone.
    timer: Option<Instant>,
    unread: UnreadAcks,
}

struct Trial<Place> {
    ends: Instant,
    datagrams_left: u8,
    _place: Place,
}

impl<H: Host> Server<H> {
    /// `number` is the first byte of each connection ID that it issues.
    pub fn new(number: u8, certificates: Arc<Certificates>) -> Self {
        Server {
            endpoint: settings::endpoint(number, certificates),
            entries: Vec::new(),
            timers: BTreeSet::new(),
            serial: 0,
            packet: Vec::new(),
        }
    }

    pub fn tunnel_count(&self) -> usize {
        self.entries.iter().flatten().count()
    }

    /// Takes whatever came to the socket.
    pub fn receive(&mut self, now: Instant, from: SocketAddr, packet: &[u8], host: &mut H) {
        self.packet.clear();
        let mut route =
            |from| (self.endpoint).handle(now, from, None, None, packet.into(), &mut self.packet);
        let response = match route(from) {
            Some(DatagramEvent::ConnectionEvent(ConnectionHandle(handle), mut event)) => {
                let Some(Some(entry)) = self.entries.get_mut(handle) else {
                    return;
                };
                // QUIC knows only the first address, for the reason given with `Addresses`.
                if from != entry.first_address
                    && let Some(DatagramEvent::ConnectionEvent(_, disguised)) =
                        route(entry.first_address)
                {
                    event = disguised;
                }
                if entry.trial.is_none() && entry.unread.may_wait(from, packet.len()) {
                    entry.unread.keep(event);
                    return self.set_timer(handle, now + TIMER_DELAY_MAX);
                }
                let mut link = entry.unread.lock_and_read(now, &entry.outlet);
                link.quic.handle_event(event);
                entry.unread.note_read(now, from);
                let id = TunnelId {
                    handle,
                    serial: entry.serial,
                    address: link.addresses.heard(from, packet.len()),
                };
                let mut has_delivered = false;
                let datagrams = std::iter::from_fn(|| http3::next_datagram(&mut link.quic));
                for (count, datagram) in datagrams.enumerate() {
                    match entry.trial.as_mut().map(|trial| &mut trial.datagrams_left) {
                        _ if count >= DATAGRAMS_PER_PACKET_MAX => continue,
                        Some(0) => continue,
                        Some(left) => *left -= 1,
                        None => {}
                    }
                    host.deliver(id, &entry.outlet, &datagram);
                    has_delivered = true;
                }
                let may_wait = has_delivered && entry.trial.is_none() && !link.keeps_datagrams();
                drop(link);
                return match may_wait {
                    true => self.set_timer(handle, now + ACK_WAIT),
                    false => self.drive(now, handle, None, host),
                };
            }
            Some(DatagramEvent::NewConnection(incoming)) => self.consider(now, incoming, host),
            // A reset or a list of versions is of no use to a browser, and any noise would draw one.
            Some(DatagramEvent::Response(_)) | None => None,
        };
        // quinn takes only a packet of 1,200 bytes for the start of a handshake.
        if let Some(response) = response {
            host.send_packet(response.destination, &self.packet[..response.size]);
        }
    }

    /// Nothing is kept, and nothing signed, for an address that has not answered a Retry.
    fn consider(&mut self, now: Instant, incoming: Incoming, host: &mut H) -> Option<Transmit> {
        if !incoming.remote_address_validated() {
            let retry = self.endpoint.retry(incoming, &mut self.packet);
            return Some(retry.expect("only a validated address has had a Retry"));
        }
        let Some(place) = host.admit(incoming.remote_address().ip()) else {
            self.endpoint.ignore(incoming);
            return None;
        };
        let (ConnectionHandle(handle), quic) =
            match self.endpoint.accept(incoming, now, &mut self.packet, None) {
                Ok(accepted) => accepted,
                Err(error) => return error.response,
            };
        self.serial = self.serial.wrapping_add(1);
        let entry = Entry {
            first_address: quic.remote_address(),
            unread: UnreadAcks::new(now, quic.remote_address()),
            outlet: Outlet::new(now, quic),
            serial: self.serial,
            trial: Some(Box::new(Trial {
                ends: now + TRIAL,
                datagrams_left: TRIAL_DATAGRAMS,
                _place: place,
            })),
            timer: None,
        };
        (self.entries).resize_with(self.entries.len().max(handle + 1), || None);
        self.entries[handle] = Some(entry);
        self.drive(now, handle, None, host);
        None
    }

    /// Sends what [`Outlet::send`] has kept, now or when QUIC allows it.
    pub fn wake(&mut self, now: Instant, id: TunnelId, host: &mut H) {
        self.change(now, id, host, |_| {});
    }

    /// The tunnel has brought a genuine datagram, and may stay.
    pub fn confirm(&mut self, now: Instant, id: TunnelId, host: &mut H) {
        self.change(now, id, host, |entry| entry.trial = None);
    }

    /// The browser has answered a challenge that was sent to this address.
    pub fn prove_address(&mut self, now: Instant, id: TunnelId, host: &mut H) {
        self.change(now, id, host, |entry| {
            entry.outlet.lock(now).addresses.prove(id.address)
        });
    }

    pub fn close(&mut self, now: Instant, id: TunnelId, host: &mut H) {
        self.change(now, id, host, |entry| {
            http3::close(&mut entry.outlet.lock(now).quic, now)
        });
    }

    /// Does what is due, and returns when more is.
    pub fn poll(&mut self, now: Instant, host: &mut H) -> Option<Instant> {
        let due: Vec<_> = self.timers.range(..=(now, usize::MAX)).copied().collect();
        for (time, handle) in due {
            self.timers.remove(&(time, handle));
            let entry = self.entries[handle].as_mut().expect("it has a timer");
            entry.timer = None;
            let mut link = entry.unread.lock_and_read(now, &entry.outlet);
            let Link {
                quic, now: time, ..
            } = &mut *link;
            match entry.trial.take_if(|trial| trial.ends <= now) {
                Some(_) => http3::close(quic, *time),
                None => quic.handle_timeout(*time),
            }
            drop(link);
            self.drive(now, handle, None, host);
        }
        self.timers.first().map(|&(due, _)| due)
    }

    fn change(
        &mut self,
        now: Instant,
        id: TunnelId,
        host: &mut H,
        change: impl FnOnce(&mut Entry<H::Place>),
    ) {
        let entry = self.entries.get_mut(id.handle).and_then(Option::as_mut);
        if let Some(entry) = entry.filter(|entry| entry.serial == id.serial) {
            drop(entry.unread.lock_and_read(now, &entry.outlet));
            change(entry);
            self.drive(now, id.handle, Some(id.address), host);
        }
    }

    fn drive(&mut self, now: Instant, handle: usize, address: Option<u32>, host: &mut H) {
        let entry = self.entries[handle].as_mut().expect("the caller found it");
        let mut link = entry.outlet.lock(now);
        let quic = &mut link.quic;
        http3::answer(quic, now);
        while let Some(event) = quic.poll_endpoint_events() {
            // The endpoint hears of the end below, since it then gives the handle to another.
            if !event.is_drained()
                && let Some(answer) = self.endpoint.handle_event(ConnectionHandle(handle), event)
            {
                quic.handle_event(answer);
            }
        }
        while let Some(to) = link.next_packet(address, &mut self.packet) {
            host.send_packet(to, &self.packet);
        }

        let trial_ends = entry.trial.as_ref().map(|trial| trial.ends);
        let is_over = link.quic.is_closed() && trial_ends.is_none();
        let is_punctual = trial_ends.is_some()
            || link.keeps_datagrams()
            || now < entry.unread.last_read_at() + ACK_DELAY_MAX;
        let earliest = if is_punctual {
            now
        } else {
            now + TIMER_DELAY_MAX
        };
        let timeout = link.quic.poll_timeout().map(|it| it.max(earliest));
        drop(link);
        if is_over {
            if let Some(timer) = entry.timer {
                self.timers.remove(&(timer, handle));
            }
            self.entries[handle] = None;
            (self.endpoint).handle_event(ConnectionHandle(handle), EndpointEvent::drained());
        } else if let Some(due) = timeout.into_iter().chain(trial_ends).min() {
            self.set_timer(handle, due);
        }
    }

    /// An earlier one stays.
    fn set_timer(&mut self, handle: usize, due: Instant) {
        let entry = self.entries[handle].as_mut().expect("the caller found it");
        if entry.timer.is_none_or(|timer| due < timer) {
            if let Some(later) = entry.timer.replace(due) {
                self.timers.remove(&(later, handle));
            }
            self.timers.insert((due, handle));
        }
    }
}
