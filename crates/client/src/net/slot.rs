//! One client of a pool, joined to its socket.

use super::connecting::{Connecting, Progress};
use super::datagrams::Turn;
use super::endpoint::Resolver;
use super::socket::{self, Socket, SocketOptions};
use super::traffic::Traffic;
use super::websocket::Incoming;
use crate::{Changes, Client, Effect, Handler};
use mio::{Registry, Token};
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use worldkeep_schema::{Burst, CacheLine, Moment};

/// For how long a call that the schema lacks waits for a client that is still applying frames.
const CALL_HOLD_MAX: Duration = Duration::from_secs(1);

/// What all the slots of a pool use in turn.
pub(super) struct Shared {
    pub registry: Registry,
    pub resolvers: Vec<Resolver>,
    pub input: Box<[u8]>,
    pub output: Vec<u8>,
    pub datagram: Vec<u8>,
    /// Of the connections that have ended.
    pub past_traffic: Traffic,
    pub changes: Changes,
    pub instant: Instant,
    pub now: Moment,
    /// When to stop applying transactions, during a poll that has a budget.
    pub deadline: Option<Instant>,
    /// Set during a flush, which applies nothing.
    pub only_sends: bool,
    /// Whether this poll has asked the system which sockets have input.
    pub has_looked: bool,
}

impl Shared {
    #[inline]
    pub fn turn(&mut self) -> Turn<'_> {
        Turn {
            instant: self.instant,
            now: self.now,
            datagram: &mut self.datagram,
            frames: &mut self.output,
        }
    }
}

pub(super) struct Slot {
    pub client: Client,
    pub socket: Option<Socket>,
    pub next_socket: Option<Box<Socket>>,
    pub reading: bool,
    /// Whether it waits for its turn to read again.
    pub is_resuming: bool,
    /// Whether it is in the pool's list of slots to serve.
    pub queued: bool,
    /// Whether it is in the line of those that are connecting, and whether it has just left that.
    pub is_in_line: bool,
    pub has_turn_to_connect: bool,
    /// Whether its timer has fired since it was last served.
    pub is_due: bool,
    pub handler_memory: (CacheLine, usize),
    pub backlog: Option<Box<Backlog>>,
    pub setup: Box<Setup>,
}

/// What of a slot's is ready.
#[derive(Clone, Copy)]
pub(super) enum Ready {
    Socket,
    NextSocket,
    Timer,
}

/// What was read but did not fit a poll's budget. Nothing more is read until it is applied.
#[derive(Default)]
pub(super) struct Backlog {
    frames: VecDeque<Vec<u8>>,
    /// How the connection ended. It waits for the frames, since the last one may say why.
    ending: Option<io::Error>,
}

/// What only connecting needs.
pub(super) struct Setup {
    pub options: SocketOptions,
    /// The one of the client's nodes to which nothing gets through.
    pub cut_off: Option<usize>,
    /// For each of the client's nodes, its place in `Shared::resolvers`.
    pub resolvers: Vec<usize>,
    /// The node to connect to as soon as its name has been looked up.
    pub unresolved: Option<usize>,
    /// Where the socket is connecting to, until it is open.
    pub dialled: Option<(usize, SocketAddr)>,
    /// Where the latest socket went, if it opened.
    pub opened: Option<(usize, SocketAddr)>,
}

impl Setup {
    pub fn options_for(&self, node: usize) -> SocketOptions {
        let mut options = self.options.clone();
        options.conditions.black_hole |= self.cut_off == Some(node);
        options
    }
}

impl Slot {
    /// Gives its sockets the conditions of the ways to their nodes.
    pub fn apply_conditions(&mut self) {
        let nodes = [Some(self.client.node()), self.client.node_being_tried()];
        let sockets = [self.socket.as_mut(), self.next_socket.as_deref_mut()];
        for (socket, node) in sockets.into_iter().zip(nodes) {
            if let Some((socket, node)) = socket.zip(node) {
                socket.set_conditions(self.setup.options_for(node).conditions);
            }
        }
    }

    #[inline]
    pub fn prefetch(&mut self, step: usize, burst: &mut Burst) {
        if let (0, Some(socket)) = (step, &self.socket) {
            socket.prefetch(burst);
            burst.add_span(self.handler_memory.0, self.handler_memory.1);
        }
        self.client.prefetch(step, burst);
    }

    /// Whether its connection brings frames, as far as it knows.
    #[inline]
    pub fn is_playing(&self) -> bool {
        self.socket.as_ref().is_some_and(|it| !it.is_ending()) && !self.client.is_connecting()
    }

    /// A client that only suspects its node waits in the line with its question, and plays on meanwhile.
    #[inline]
    pub fn line_up(
        &mut self,
        (at, ready): (usize, Ready),
        now: Moment,
        queue: &mut Vec<usize>,
        connecting: &mut Connecting,
    ) {
        let (socket, client) = (self.socket.as_ref(), &self.client);
        let progress = match ready {
            _ if socket.is_none_or(Socket::is_ending) => Some(Progress::YetToDial),
            _ if client.is_connecting() => Some(Progress::UnderWay),
            Ready::Socket => None,
            _ if client.is_asking_about_node() => Some(Progress::UnderWay),
            _ if client.is_trying_to_move() => None,
            _ => client.is_suspicious(now).then_some(Progress::YetToDial),
        };
        match progress {
            None if !std::mem::replace(&mut self.queued, true) => queue.push(at),
            Some(it) if !std::mem::replace(&mut self.is_in_line, true) => connecting.push(at, it),
            _ => {}
        }
    }

    /// Reads what has arrived, and does all that the client then asks for.
    #[inline]
    pub fn serve(&mut self, token: Token, shared: &mut Shared, handler: &mut impl Handler) {
        if self.client.is_interrupted() {
            // Reading waits until the handler has caught up, or its events could pile up until
            // outcomes are missed. Meanwhile the silence is not the node's.
            self.client.heard(shared.now);
            self.drive(token, shared, handler);
            if self.client.is_interrupted() {
                return;
            }
        }
        if self.reading
            && let Err(error) = self.read(shared, handler)
        {
            self.fail(error, shared, handler);
        }
        if self.socket.is_none()
            && let Some(node) = self.setup.unresolved.take()
            && let Err(error) = self.perform(Effect::Connect { node }, token, shared)
        {
            self.fail(error, shared, handler);
        }
        // A client that makes no calls learns the round trip only so. Its timer is soon enough.
        if std::mem::take(&mut self.is_due)
            && let Some(round_trip) = self.socket.as_ref().and_then(|socket| socket.round_trip())
        {
            self.client.measured_round_trip(round_trip);
        }
        let may_hold =
            (self.client.call_held_since()).is_none_or(|at| shared.now.since(at) < CALL_HOLD_MAX);
        let is_behind = !shared.has_looked || may_hold && self.has_input();
        self.client.set_behind(self.reading && is_behind);
        self.drive(token, shared, handler);
        if self.tend_move(token, shared) {
            self.drive(token, shared, handler);
        }
    }

    #[inline]
    pub fn has_input(&self) -> bool {
        self.backlog.is_some() || self.socket.as_ref().is_some_and(Socket::has_input)
    }

    /// Does all that the client asks for.
    #[inline]
    fn drive(&mut self, token: Token, shared: &mut Shared, handler: &mut impl Handler) {
        loop {
            let result = match self.client.poll_keeping_panic(shared.now, handler) {
                Some(effect) => self.perform(effect, token, shared),
                None => match self.write(shared) {
                    Ok(()) => return,
                    failed => failed,
                },
            };
            if let Err(error) = result {
                self.fail(error, shared, handler);
            }
        }
    }

    #[inline]
    fn read(&mut self, shared: &mut Shared, handler: &mut impl Handler) -> io::Result<()> {
        if shared.only_sends {
            self.look_for_life(shared);
            return Ok(());
        }
        if self.backlog.is_none() && shared.deadline.is_none() {
            let now = shared.now;
            return self.read_socket(shared, |client, frame, changes| {
                client.received_using(now, frame, changes, handler);
            });
        }
        self.read_within_budget(shared, handler)
    }

    /// A node whose frames wait for the next poll is not silent.
    fn look_for_life(&mut self, shared: &mut Shared) {
        if self.client.is_out_of_patience(shared.now) {
            let backlog = self.take_backlog(shared);
            if !backlog.frames.is_empty() || backlog.ending.is_some() {
                self.client.heard(shared.now);
                self.backlog = Some(backlog);
            }
        }
    }

    /// It reads a new one if there is none.
    fn take_backlog(&mut self, shared: &mut Shared) -> Box<Backlog> {
        self.backlog.take().unwrap_or_else(|| {
            let mut frames = VecDeque::new();
            let read = self.read_socket(shared, |_, frame, _| frames.push_back(frame.to_vec()));
            let ending = read.err();
            Box::new(Backlog { frames, ending })
        })
    }

    #[cold]
    fn read_within_budget(
        &mut self,
        shared: &mut Shared,
        handler: &mut impl Handler,
    ) -> io::Result<()> {
        let mut backlog = self.take_backlog(shared);
        let deadline = shared.deadline;
        let is_late = || deadline.is_some_and(|deadline| Instant::now() >= deadline);
        while let Some(frame) = backlog.frames.pop_front() {
            let (now, changes) = (shared.now, &mut shared.changes);
            if let Some(rest) = (self.client).received_until(now, &frame, changes, handler, is_late)
            {
                backlog.frames.push_front(rest);
            }
            if is_late() && !backlog.frames.is_empty() {
                self.backlog = Some(backlog);
                return Ok(());
            }
        }
        backlog.ending.map_or(Ok(()), Err)
    }

    #[inline]
    fn read_socket(
        &mut self,
        shared: &mut Shared,
        mut take: impl FnMut(&mut Client, &[u8], &mut Changes),
    ) -> io::Result<()> {
        let Slot {
            client,
            socket: Some(socket),
            setup,
            ..
        } = self
        else {
            return Ok(());
        };
        let Shared {
            input,
            output,
            changes,
            instant,
            now,
            ..
        } = shared;
        let heard = socket.read(*instant, *now, input, &mut |incoming| match incoming {
            Incoming::Message(frame) => take(client, frame, changes),
            Incoming::Ping(ping) => socket::encode_pong(ping, output),
            Incoming::Opened => {
                setup.opened = setup.dialled.take();
                client.connected(*now);
            }
        })?;
        // A handshake takes several polls, and the time between them is not the node's.
        if socket.take_connected() || heard {
            client.heard(*now);
        }
        Ok(())
    }

    #[inline]
    fn write(&mut self, shared: &mut Shared) -> io::Result<()> {
        let Some(socket) = &mut self.socket else {
            return Ok(());
        };
        socket.check_connected(shared.now)?;
        let written = socket.write(shared.turn());
        match (written, &mut self.backlog) {
            (Err(error), Some(backlog)) => _ = backlog.ending.get_or_insert(error),
            (written, _) => written?,
        }
        Ok(())
    }

    fn perform(&mut self, effect: Effect, token: Token, shared: &mut Shared) -> io::Result<()> {
        match effect {
            Effect::Send(message) => {
                if let Some(socket) = &mut self.socket {
                    socket.send(&message, shared.turn());
                }
            }
            Effect::Disconnect => self.hang_up(shared),
            Effect::Connect { node } => {
                if let Some((at, address)) = self.setup.opened.take()
                    && self.client.was_turned_away()
                {
                    shared.resolvers[at].turned_away(address);
                }
                let at = self.setup.resolvers[node];
                let resolver = &mut shared.resolvers[at];
                let Some(address) = resolver.address(shared.instant)? else {
                    self.setup.unresolved = Some(node);
                    return Ok(());
                };
                self.setup.dialled = Some((at, address));
                let options = &self.setup.options_for(node);
                let mut socket =
                    Socket::connect(&resolver.endpoint, address, options, shared.instant)?;
                socket.connect_by = self.client.connect_patience().map(|time| shared.now + time);
                self.socket
                    .insert(socket)
                    .register(&shared.registry, token)?;
            }
        }
        Ok(())
    }

    #[cold]
    fn fail(&mut self, error: io::Error, shared: &mut Shared, handler: &mut impl Handler) {
        self.hang_up(shared);
        self.client
            .disconnected_keeping_panic(shared.now, error, handler);
    }

    pub(super) fn hang_up(&mut self, shared: &mut Shared) {
        shared.output.clear();
        (self.backlog, self.setup.unresolved) = (None, None);
        if let Some((resolver, address)) = self.setup.dialled.take() {
            shared.resolvers[resolver].failed(address);
        }
        if let Some(socket) = self.socket.take() {
            shared.past_traffic += socket.traffic();
            socket.abort();
        }
    }
}
