//! The tunnels of one socket: who may open one, and how long it lasts.

use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::{ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Incoming, Transmit};

use crate::tunnel::Tunnel;
use crate::{Certificates, settings};

/// A tunnel has this long, and this many datagrams, to bring a genuine one.
const TRIAL: Duration = Duration::from_secs(5);
const TRIAL_DATAGRAMS: u8 = 16;

/// Names a tunnel of one [`Server`], and no later one.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct TunnelId {
    handle: usize,
    serial: u64,
}

/// What a [`Server`] needs from its thread.
pub trait Host {
    /// Is held until a tunnel is confirmed, or for the whole trial even if it closes sooner.
    type Place;

    /// A peer that has proved its address wants a handshake.
    fn admit(&mut self, from: IpAddr) -> Option<Self::Place>;

    fn send_packet(&mut self, to: SocketAddr, packet: &[u8]);

    fn deliver(&mut self, tunnel: TunnelId, datagram: &[u8]);
}

/// After any other method, and at the time that it returns, call [`Server::poll`].
pub struct Server<H: Host> {
    endpoint: Endpoint,
    entries: HashMap<usize, Box<Entry<H::Place>>>,
    timers: BTreeSet<(Instant, usize)>,
    serial: u64,
    packet: Vec<u8>,
}

struct Entry<Place> {
    tunnel: Tunnel,
    serial: u64,
    trial: Option<Trial<Place>>,
    timer: Option<Instant>,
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
            entries: HashMap::new(),
            timers: BTreeSet::new(),
            serial: 0,
            packet: Vec::new(),
        }
    }

    pub fn tunnel_count(&self) -> usize {
        self.entries.len()
    }

    /// Takes whatever came to the socket.
    pub fn receive(&mut self, now: Instant, from: SocketAddr, packet: &[u8], host: &mut H) {
        self.packet.clear();
        let event = (self.endpoint).handle(now, from, None, None, packet.into(), &mut self.packet);
        let response = match event {
            Some(DatagramEvent::ConnectionEvent(ConnectionHandle(handle), event)) => {
                let entry = self.entries.get_mut(&handle).expect("kept until drained");
                entry.tunnel.heard(from, packet.len());
                entry.tunnel.quic.handle_event(event);
                return self.drive(now, handle, host);
            }
            Some(DatagramEvent::NewConnection(incoming)) => self.consider(now, incoming, host),
            Some(DatagramEvent::Response(response)) => Some(response),
            None => None,
        };
        // quinn answers only packets of 1,200 bytes, or with less than came.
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
        self.serial += 1;
        let entry = Entry {
            tunnel: Tunnel::new(quic),
            serial: self.serial,
            trial: Some(Trial {
                ends: now + TRIAL,
                datagrams_left: TRIAL_DATAGRAMS,
                _place: place,
            }),
            timer: None,
        };
        self.entries.insert(handle, Box::new(entry));
        self.drive(now, handle, host);
        None
    }

    /// The datagram leaves in a packet of its own, so that two copies are not lost as one.
    pub fn send(&mut self, now: Instant, id: TunnelId, datagram: &[u8], host: &mut H) {
        self.change(now, id, host, |entry| entry.tunnel.send(datagram));
    }

    /// The tunnel has brought a genuine datagram, and may stay.
    pub fn confirm(&mut self, now: Instant, id: TunnelId, host: &mut H) {
        self.change(now, id, host, |entry| entry.trial = None);
    }

    pub fn close(&mut self, now: Instant, id: TunnelId, host: &mut H) {
        self.change(now, id, host, |entry| entry.tunnel.close(now));
    }

    /// Does what is due, and returns when more is.
    pub fn poll(&mut self, now: Instant, host: &mut H) -> Option<Instant> {
        let due: Vec<_> = self.timers.range(..=(now, usize::MAX)).copied().collect();
        for (_, handle) in due {
            let entry = self.entries.get_mut(&handle).expect("it has a timer");
            match entry.trial.take_if(|trial| trial.ends <= now) {
                Some(_) => entry.tunnel.close(now),
                None => entry.tunnel.quic.handle_timeout(now),
            }
            self.drive(now, handle, host);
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
        let entry = self.entries.get_mut(&id.handle);
        if let Some(entry) = entry.filter(|entry| entry.serial == id.serial) {
            change(entry);
            self.drive(now, id.handle, host);
        }
    }

    fn drive(&mut self, now: Instant, handle: usize, host: &mut H) {
        let entry = self.entries.get_mut(&handle).expect("the caller found it");
        let (tunnel, serial) = (&mut entry.tunnel, entry.serial);
        while let Some(datagram) = tunnel.next_datagram() {
            match entry.trial.as_mut().map(|trial| &mut trial.datagrams_left) {
                Some(0) => continue,
                Some(left) => *left -= 1,
                None => {}
            }
            host.deliver(TunnelId { handle, serial }, &datagram);
        }
        tunnel.answer(now);
        while let Some(event) = tunnel.quic.poll_endpoint_events() {
            // The endpoint hears of the end below, since it then gives the handle to another.
            if !event.is_drained()
                && let Some(answer) = self.endpoint.handle_event(ConnectionHandle(handle), event)
            {
                tunnel.quic.handle_event(answer);
            }
        }
        let send = |to, packet: &[u8]| host.send_packet(to, packet);
        tunnel.transmit(now, &mut self.packet, send);

        let trial_ends = entry.trial.as_ref().map(|trial| trial.ends);
        let is_over = tunnel.quic.is_closed() && trial_ends.is_none();
        let timers = [tunnel.quic.poll_timeout(), trial_ends];
        let timer = timers.into_iter().flatten().min().filter(|_| !is_over);
        if timer != entry.timer {
            if let Some(earlier) = std::mem::replace(&mut entry.timer, timer) {
                self.timers.remove(&(earlier, handle));
            }
            self.timers.extend(timer.map(|due| (due, handle)));
        }
        if is_over {
            self.entries.remove(&handle);
            (self.endpoint).handle_event(ConnectionHandle(handle), EndpointEvent::drained());
        }
    }
}
