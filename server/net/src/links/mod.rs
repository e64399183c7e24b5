//! A node's links to other nodes, served by the thread that runs replication.
//!
//! A link is two connections, so that heartbeats and votes never queue behind the log. A message for
//! a peer with no link, or with a full queue, is dropped: replication sends again what matters.
//! On a long link, datagrams carry the bulk lane where they can.
//!
//! Two processes with one name each get a link, and every message for that name. Only the replicas
//! can tell which of them is meant, and neither must be able to break the other's link.

mod congestion;
mod connection;
mod connector;
mod handshake;
mod lookup;
mod udp;

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use mio::{Events, Registry, Token};
use slab::Slab;
use tokio::task::JoinSet;
use worldkeep_auth::tls::PeerTls;
use worldkeep_auth::{WorldKeys, random_bytes};
use worldkeep_cluster::{Event, Lane, LinkOp, Peer};
use worldkeep_config::Encryption;
use worldkeep_transport::datagram::PathId;

use crate::Scratch;
use connection::Connection;
use connector::Connector;
pub use connector::Established;
use handshake::{Credentials, Handshake, ProcessId, Proved};
use udp::UdpSockets;

/// One connection's share of a turn.
const READ_BYTES: usize = 256 << 10;
const CHECK_PERIOD: Duration = Duration::from_millis(200);

/// Who this node is, and how it meets others.
pub struct LinkSettings {
    pub me: Peer,
    pub keys: WorldKeys,
    pub encryption: Encryption,
    /// From [`listen`](crate::listen), if others may dial this node.
    pub listener: Option<std::net::TcpListener>,
}

/// Each turn: [`adopt`](Links::adopt), [`read`](Links::read), [`send`](Links::send), [`flush`](Links::flush).
pub struct Links {
    dials: HashMap<Peer, (String, JoinSet<()>)>,
    connector: Connector,
    registry: Registry,
    connections: Slab<Connection>,
    /// For each name, the oldest first.
    links: HashMap<Peer, Vec<Link>>,
    udp: UdpSockets,
    /// The one for the connections that this node accepts.
    listening_udp: Option<usize>,
    /// The connections that may use datagrams.
    paths: HashMap<PathId, usize>,
    events: Vec<Event>,
    scratch: Scratch,
}

/// The connections to one process.
struct Link {
    run: ProcessId,
    /// By [`Lane`].
    routes: [Route; 2],
}

impl Link {
    fn is_up(&self) -> bool {
        self.routes.iter().all(|route| route.preferred().is_some())
    }

    fn keys(&self) -> impl Iterator<Item = usize> {
        (self.routes.iter())
            .flat_map(|route| [route.dialled, route.accepted])
            .flatten()
    }
}

/// Two nodes may dial each other. Both connections are then read, and the dialled one is written.
#[derive(Default)]
struct Route {
    dialled: Option<usize>,
    accepted: Option<usize>,
}

impl Route {
    fn place_of(&mut self, connection: &Connection) -> &mut Option<usize> {
        if connection.is_dialled() {
            &mut self.dialled
        } else {
            &mut self.accepted
        }
    }

    fn preferred(&self) -> Option<usize> {
        self.dialled.or(self.accepted)
    }
}

impl Links {
    /// The longest from when an address answers again until it is dialled. A link to it may have
    /// gone silent just before, or a dial may hang.
    pub fn redial_max() -> Duration {
        connection::SILENCE_MAX.max(connector::HANDSHAKE_TIMEOUT) + connector::REDIAL_MAX
    }

    /// `deliver` is called on another thread, and must pass its argument on to [`Links::adopt`].
    pub fn start(
        LinkSettings {
            me,
            keys,
            encryption,
            listener,
        }: LinkSettings,
        registry: &Registry,
        deliver: impl Fn(Established) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let tls = PeerTls::new(&keys).map_err(io::Error::other)?;
        let mut udp = UdpSockets::new();
        let address = listener.as_ref().map(|listener| listener.local_addr());
        let listening_udp = address
            .transpose()?
            .and_then(|address| udp.bind(address, registry));
        Ok(Self {
            udp,
            listening_udp,
            paths: HashMap::new(),
            dials: HashMap::new(),
            connector: Connector::start(
                Credentials {
                    me,
                    run: random_bytes(),
                    keys,
                    tls,
                    encryption,
                    has_primary: false.into(),
                },
                listener,
                Box::new(deliver),
            )?,
            registry: registry.try_clone()?,
            connections: Slab::new(),
            links: HashMap::new(),
            events: Vec::new(),
            scratch: Scratch::new(READ_BYTES),
        })
    }

    /// Keeps a link to `peer` at `address`, instead of any earlier address.
    pub fn dial(&mut self, peer: Peer, address: String) {
        if self
            .dials
            .get(&peer)
            .is_none_or(|(current, _)| *current != address)
        {
            self.hang_up(peer);
            let tasks = self.connector.dial(peer, &address);
            self.dials.insert(peer, (address, tasks));
        }
    }

    /// While this is set, a node that answers in place of the dialled one gets [`Event::Misdialled`].
    pub fn set_has_primary(&self, has_primary: bool) {
        self.connector.set_has_primary(has_primary);
    }

    /// Undoes [`Links::dial`]. A link that the peer dialled stays.
    pub fn hang_up(&mut self, peer: Peer) {
        self.dials.remove(&peer);
        let routes = (self.links.get(&peer).into_iter().flatten()).flat_map(|link| &link.routes);
        for key in Vec::from_iter(routes.filter_map(|route| route.dialled)) {
            // Its last words, if the kernel takes them.
            _ = self.connections[key].write(Instant::now(), &mut self.scratch, &mut self.udp);
            self.remove(key);
        }
    }

    /// Starts to use a new connection, in place of an older one of the same kind.
    pub fn adopt(&mut self, now: Instant, Established { handshake, redial }: Established) {
        let proved = match handshake {
            Handshake::Link(proved) => *proved,
            Handshake::Misdialled(voter) => return self.events.push(Event::Misdialled(voter)),
        };
        if redial.as_ref().is_some_and(|redial| redial.is_closed()) {
            return;
        }
        let udp_socket = self.udp_socket_for(&proved, redial.is_some());
        let mut connection = Connection::new(now, proved, redial, udp_socket);
        let (peer, run, lane) = (connection.peer, connection.run, connection.lane as usize);
        if let Some(older) = (self.links.get_mut(&peer).into_iter().flatten())
            .find(|link| link.run == run)
            .and_then(|link| *link.routes[lane].place_of(&connection))
        {
            self.remove(older);
        }
        let key = self.connections.vacant_key();
        if let Err(error) = connection.wire.register(&self.registry, Token(key)) {
            return tracing::warn!(%peer, %error, "cannot use a link");
        }
        let links = self.links.entry(peer).or_default();
        let place = (links.iter().position(|link| link.run == run)).unwrap_or_else(|| {
            let routes = Default::default();
            links.push(Link { run, routes });
            links.len() - 1
        });
        let was_up = links[place].is_up();
        *links[place].routes[lane].place_of(&connection) = Some(key);
        self.paths.extend(connection.path.id().map(|id| (id, key)));
        self.connections.insert(connection);
        if links[place]
            .keys()
            .any(|key| self.connections[key].is_to_dialled)
        {
            (links[place].keys()).for_each(|key| self.connections[key].is_to_dialled = true);
        }
        if !was_up && links[place].is_up() {
            tracing::info!(%peer, "link up");
            self.events.push(Event::LinkUp(peer));
        }
    }

    fn udp_socket_for(&mut self, proved: &Proved, is_dialled: bool) -> Option<usize> {
        if proved.lane == Lane::Control || self.paths.contains_key(&proved.keys.path) {
            return None;
        }
        if !is_dialled {
            return self.listening_udp;
        }
        let (mut address, _) = proved.wire.addresses().ok()?;
        address.set_port(0);
        self.udp.bind(address, &self.registry)
    }

    /// On how many links this node sends by datagram now.
    pub fn on_datagrams(&self) -> usize {
        let paths = self.paths.values().map(|key| &self.connections[*key].path);
        paths.filter(|path| path.uses_datagrams()).count()
    }

    /// Yields what peers have sent, and which links came up or went down.
    pub fn read(&mut self, now: Instant, ready: &Events) -> impl Iterator<Item = Event> {
        let mut broken = Vec::new();
        for event in ready {
            self.udp.note_ready(event.token());
            if let Some(connection) = self.connections.get_mut(event.token().0) {
                connection.wants_read |= connection.wire.is_readable(event);
                broken.extend(
                    connection
                        .wire
                        .flush()
                        .err()
                        .map(|error| (event.token().0, error)),
                );
            }
        }
        for (key, connection) in &mut self.connections {
            broken.extend(
                connection
                    .read(now, &mut self.scratch, &mut self.events)
                    .err()
                    .map(|error| (key, error)),
            );
        }
        self.udp.read(|from, datagram| {
            if let Some(&key) = PathId::of(datagram).and_then(|id| self.paths.get(&id)) {
                let taken =
                    self.connections[key].take_datagram(now, from, datagram, &mut self.events);
                broken.extend(taken.err().map(|error| (key, error)));
            }
        });
        self.remove_broken(broken);
        self.events.drain(..)
    }

    pub fn perform(&mut self, op: LinkOp) {
        match op {
            LinkOp::Send { to, lane, message } => self.send(to, lane, &message),
            LinkOp::Dial { peer, address } => self.dial(peer, address),
            LinkOp::HangUp(peer) => self.hang_up(peer),
        }
    }

    /// Queues a message for the next [`Links::flush`].
    pub fn send(&mut self, to: Peer, lane: Lane, message: &[u8]) {
        let links = self.links.get(&to).into_iter().flatten();
        for key in links.filter_map(|link| link.routes[lane as usize].preferred()) {
            self.connections[key].stage(message);
        }
    }

    /// Writes each connection's messages at once. Returns how long the next turn may wait.
    pub fn flush(&mut self, now: Instant) -> Duration {
        let mut broken = Vec::new();
        let (mut unread, mut wait) = (self.udp.wants_read(), CHECK_PERIOD);
        for (key, connection) in &mut self.connections {
            match connection.write(now, &mut self.scratch, &mut self.udp) {
                Ok(its_wait) => wait = wait.min(its_wait.unwrap_or(wait)),
                Err(error) => broken.push((key, error)),
            }
            unread |= connection.wants_read;
        }
        self.udp.flush();
        self.remove_broken(broken);
        if unread || !self.events.is_empty() {
            Duration::ZERO
        } else {
            wait
        }
    }

    fn remove_broken(&mut self, broken: Vec<(usize, io::Error)>) {
        for (key, error) in broken {
            if let Some(peer) = self.remove(key) {
                tracing::info!(%peer, %error, "link down");
            }
        }
    }

    /// Returns the peer if that took its link down. A process that came later and has gone again
    /// does not count, or its going would depose a primary of the same name.
    fn remove(&mut self, key: usize) -> Option<Peer> {
        let connection = self.connections.try_remove(key)?;
        if let Some(id) = connection.path.id() {
            self.paths.remove(&id);
        }
        let peer = connection.peer;
        let links = self
            .links
            .get_mut(&peer)
            .expect("every connection has a link");
        let place = (links.iter().position(|link| link.run == connection.run))
            .expect("every connection has a link");
        let was_oldest = links.iter().position(Link::is_up) == Some(place);
        *links[place].routes[connection.lane as usize].place_of(&connection) = None;
        let went_down = was_oldest && !links[place].is_up();
        links.retain(|link| link.keys().next().is_some());
        if links.is_empty() {
            self.links.remove(&peer);
        }
        went_down.then(|| {
            self.events.push(Event::LinkDown(peer));
            peer
        })
    }
}
