//! Any number of clients on one thread.
//!
//! A frame is read into a buffer that all clients share, and decoded in place.
//! Nothing happens between calls to [`Pool::poll`], and the only other threads look up names.

use super::connecting::Connecting;
use super::endpoint::{Endpoint, Resolver};
use super::moving::NEXT_TOKEN;
use super::slot::{Ready, Setup, Shared, Slot};
use super::socket::UDP_TOKEN;
use super::{Conditions, SocketOptions, Traffic};
use crate::{Changes, Client, Error, Event};
use mio::{Events, Poll, Token};
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use worldkeep_protocol::CLIENT_SILENCE_MAX;
use worldkeep_schema::{Burst, CacheLine, Moment, Timestamp};
use worldkeep_transport::Timers;

const INPUT_BYTES: usize = 64 << 10;
/// Few enough that `poll` returns within about a millisecond under load.
const EVENTS_PER_POLL: usize = 128;
/// Clients that read again wait for a round with time to spare, but one goes at least this often.
const RESUME_GAP_MAX: Duration = Duration::from_millis(20);
/// None waits longer, however many they are and however rare the polls.
const RESUME_WAIT_MAX: Duration = Duration::from_secs(1);
/// A shorter round takes too little from a node's time to answer to be worth correcting.
const LONG_ROUND: Duration = Duration::from_millis(50);
/// A shorter sleep makes no call expire early by more than is allowed.
const SLEEP_MIN: Duration = Duration::from_millis(50);
const LOOK_UP_RECHECK: Duration = Duration::from_millis(2);
const WAKER: Token = Token(usize::MAX);

/// Numbered from 0 in the order of [`Pool::add`]. A removed client's number is used again.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct ClientId(pub usize);

/// Makes [`Pool::poll`] return, from another thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<mio::Waker>);

impl Waker {
    pub fn wake(&self) -> io::Result<()> {
        self.0.wake()
    }
}

/// Methods that take a [`ClientId`] panic if the pool has no such client.
pub struct Pool {
    poll: Poll,
    events: Events,
    waker: Waker,
    slots: Vec<Option<Slot>>,
    free: Vec<usize>,
    /// Slots with work that no socket event will announce.
    queue: Vec<usize>,
    connecting: Connecting,
    /// Slots that are to read again, and by when. Each has a backlog, and all at once would hold up the others.
    resuming: VecDeque<(usize, Moment)>,
    resumed_at: Moment,
    timers: Timers,
    started: Instant,
    /// The time for which the machine was suspended, which `Instant` leaves out on some systems.
    slept: Duration,
    /// The time of day when the clock was last read.
    wall: SystemTime,
    shared: Shared,
}

impl Pool {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let started = Instant::now();
        let shared = Shared {
            registry: poll.registry().try_clone()?,
            resolvers: Vec::new(),
            input: vec![0; INPUT_BYTES].into(),
            output: Vec::new(),
            datagram: Vec::new(),
            past_traffic: Traffic::default(),
            changes: Changes::default(),
            instant: started,
            now: Moment(0),
            deadline: None,
            only_sends: false,
            has_looked: false,
        };
        Ok(Pool {
            waker: Waker(Arc::new(mio::Waker::new(poll.registry(), WAKER)?)),
            poll,
            events: Events::with_capacity(EVENTS_PER_POLL),
            slots: Vec::new(),
            free: Vec::new(),
            queue: Vec::new(),
            connecting: Connecting::default(),
            resuming: VecDeque::new(),
            resumed_at: Moment(0),
            timers: Timers::default(),
            started,
            slept: Duration::ZERO,
            wall: SystemTime::now(),
            shared,
        })
    }

    /// Takes a new client, which connects at the next poll.
    pub fn add(&mut self, mut client: Client, options: SocketOptions) -> Result<ClientId, Error> {
        let resolvers = client
            .nodes()
            .iter()
            .map(|node| Ok(self.resolver(node.parse()?)));
        let resolvers: Vec<_> = resolvers.collect::<Result<_, Error>>()?;
        if resolvers.is_empty() {
            return Err(Error::NoNodes);
        }
        let id = ClientId(self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        }));
        client.use_system_clock(Moment(0) + self.slept, self.started);
        client.allow_moves();
        // Two programs may have one seed.
        client.calls_mut().stream.sign_in_id = fastrand::Rng::new().u32(1..);
        self.slots[id.0] = Some(Slot {
            client,
            socket: None,
            next_socket: None,
            reading: true,
            is_resuming: false,
            queued: false,
            is_in_line: false,
            has_turn_to_connect: false,
            is_due: false,
            handler_memory: Default::default(),
            backlog: None,
            setup: Box::new(Setup {
                options,
                cut_off: None,
                resolvers,
                unresolved: None,
                dialled: None,
                opened: None,
            }),
        });
        self.touch(id);
        Ok(id)
    }

    fn resolver(&mut self, endpoint: Endpoint) -> usize {
        let resolvers = &mut self.shared.resolvers;
        let known = resolvers
            .iter()
            .position(|known| known.endpoint == endpoint);
        known.unwrap_or_else(|| {
            resolvers.push(Resolver::new(endpoint));
            resolvers.len() - 1
        })
    }

    /// Drops the client and its socket. To log out, [`Client::close`] it and wait for it to stop.
    pub fn remove(&mut self, id: ClientId) {
        let slot = self.slots[id.0].take().expect("no such client");
        slot.socket
            .iter()
            .for_each(|socket| self.shared.past_traffic += socket.traffic());
        self.timers.set(id.0, None);
        if slot.is_resuming {
            self.resuming.retain(|&(at, _)| at != id.0);
        }
        self.free.push(id.0);
    }

    pub fn ids(&self) -> impl Iterator<Item = ClientId> {
        let slots = self.slots.iter().enumerate();
        slots.filter_map(|(at, slot)| slot.as_ref().map(|_| ClientId(at)))
    }

    pub fn client(&self, id: ClientId) -> &Client {
        &self.slots[id.0].as_ref().expect("no such client").client
    }

    /// What is asked of the client goes out at the next [`Pool::poll`] or [`Pool::flush`].
    pub fn client_mut(&mut self, id: ClientId) -> &mut Client {
        self.read_clock();
        let now = self.shared.now;
        let client = &mut self.touch(id).client;
        client.note_time(now);
        client
    }

    /// What the nodes' clock shows now, once one has welcomed the client.
    pub fn server_time(&self, id: ClientId) -> Option<Timestamp> {
        let now = self.shared.now + self.shared.instant.elapsed();
        self.client(id).server_time(now)
    }

    /// Whether the client's calls go by datagram now, and not by its WebSocket.
    pub fn uses_datagrams(&self, id: ClientId) -> bool {
        let slot = self.slots[id.0].as_ref().expect("no such client");
        slot.socket
            .as_ref()
            .is_some_and(|socket| socket.uses_datagrams())
    }

    /// Of all its clients, since it was made. It takes system calls for each that has used its WebSocket.
    pub fn traffic(&self) -> Traffic {
        let mut total = self.shared.past_traffic;
        let sockets = self.slots.iter().flatten().flat_map(|slot| &slot.socket);
        sockets.for_each(|socket| total += socket.traffic());
        total
    }

    /// A hint for large pools: the handler keeps this for the client, and does not move it. The
    /// pool then has the processor fetch it before the client's events.
    pub fn prefetch_for<T>(&mut self, id: ClientId, item: &T) {
        self.touch(id).handler_memory = (CacheLine::of(item), size_of::<T>());
    }

    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// A client that is not reading still sends. It does not notice that its node has gone.
    /// Clients that start to read again together do so one in each poll, but all within a second.
    pub fn set_reading(&mut self, id: ClientId, reading: bool) {
        self.read_clock();
        let latest = self.shared.now + RESUME_WAIT_MAX;
        let slot = self.touch(id);
        if !reading || slot.reading {
            if slot.is_resuming {
                self.resuming.retain(|&(at, _)| at != id.0);
            }
            self.set_reading_now(id, reading);
        } else if !std::mem::replace(&mut slot.is_resuming, true) {
            self.resuming.push_back((id.0, latest));
        }
    }

    fn resume_due(&mut self) {
        let now = self.shared.now;
        let mut is_turn = self.queue.len() < EVENTS_PER_POLL * 3 / 4
            || now.since(self.resumed_at) >= RESUME_GAP_MAX;
        while let Some((at, _)) =
            (self.resuming).pop_front_if(|(_, latest)| is_turn || *latest <= now)
        {
            (self.resumed_at, is_turn) = (now, false);
            self.set_reading_now(ClientId(at), true);
        }
    }

    fn set_reading_now(&mut self, id: ClientId, reading: bool) {
        let now = self.shared.now;
        let slot = self.touch(id);
        (slot.reading, slot.is_resuming) = (reading, false);
        slot.client.set_listening(now, reading);
    }

    /// Applies to this connection and to later ones.
    pub fn set_conditions(&mut self, id: ClientId, conditions: Conditions) {
        let slot = self.touch(id);
        slot.setup.options.conditions = conditions;
        slot.apply_conditions();
    }

    /// Imitates the loss of the way to one of the client's nodes, while the others can be reached.
    pub fn cut_off(&mut self, id: ClientId, node: Option<usize>) {
        let slot = self.slots[id.0].as_mut().expect("no such client");
        let last = std::mem::replace(&mut slot.setup.cut_off, node);
        let in_use = [Some(slot.client.node()), slot.client.node_being_tried()];
        if last != node
            && [last, node]
                .iter()
                .any(|it| it.is_some() && in_use.contains(it))
        {
            self.touch(id).apply_conditions();
        }
    }

    /// Applies to later connections, and a size also to this one. Only a new connection can go
    /// back to the kernel's own tuning, or take back a window that it has offered.
    pub fn set_receive_buffer(&mut self, id: ClientId, bytes: Option<usize>) -> io::Result<()> {
        let slot = self.touch(id);
        slot.setup.options.receive_buffer_bytes = bytes;
        match (&slot.socket, bytes) {
            (Some(socket), Some(bytes)) => socket.set_receive_buffer(bytes),
            _ => Ok(()),
        }
    }

    fn touch(&mut self, id: ClientId) -> &mut Slot {
        let slot = self.slots[id.0].as_mut().expect("no such client");
        let waits = slot.is_in_line && !slot.is_playing();
        if !waits && !std::mem::replace(&mut slot.queued, true) {
            self.queue.push(id.0);
        }
        slot
    }

    /// Sends what is waiting, waits up to `timeout` for anything to happen, and handles one round
    /// of it. The system rounds a timeout up to a millisecond.
    pub fn poll(
        &mut self,
        timeout: Duration,
        mut handler: impl FnMut(ClientId, &mut Client, Event<'_>),
    ) -> io::Result<()> {
        let mut handled = false;
        self.shared.has_looked = false;
        self.serve_waiting(|id, client, event| {
            handled = true;
            handler(id, client, event);
        });
        let timeout = match self.timers.next() {
            _ if handled || self.has_work() || !self.resuming.is_empty() => Duration::ZERO,
            Some(due) => timeout.min(due.since(self.shared.now)),
            None => timeout,
        };
        self.wait(timeout)?;
        self.serve_queue(&mut handler);
        self.serve_connecting(Duration::MAX, &mut handler);
        Ok(())
    }

    fn has_work(&self) -> bool {
        !(self.queue.is_empty() && self.connecting.is_empty())
    }

    /// At least one takes a step.
    #[inline]
    fn serve_connecting(
        &mut self,
        budget: Duration,
        handler: &mut impl FnMut(ClientId, &mut Client, Event<'_>),
    ) {
        if !self.connecting.is_empty() {
            self.read_clock();
            let end = self.shared.now + self.connecting.turn(self.shared.now).min(budget);
            while let Some(at) = self.connecting.pop() {
                if let Some(slot) = &mut self.slots[at] {
                    (slot.is_in_line, slot.has_turn_to_connect) = (false, true);
                    self.touch(ClientId(at));
                }
                self.serve_queue(handler);
                self.read_clock();
                if self.shared.now >= end {
                    break;
                }
            }
        }
        self.connecting.last_turn_ended = self.shared.now;
    }

    /// For a game loop: does not wait, and applies whole transactions until `budget` is spent.
    /// Returns whether more are waiting, which the next poll takes up.
    ///
    /// Each client takes at least one step, and a snapshot is one step however large it is.
    pub fn poll_within(
        &mut self,
        budget: Duration,
        mut handler: impl FnMut(ClientId, &mut Client, Event<'_>),
    ) -> io::Result<bool> {
        self.wait(Duration::ZERO)?;
        self.shared.deadline = self.shared.instant.checked_add(budget);
        let started = self.shared.instant;
        self.serve_queue(&mut handler);
        self.serve_connecting(budget.saturating_sub(started.elapsed()), &mut handler);
        while !self.queue.is_empty() && started.elapsed() < budget {
            self.serve_waiting(&mut handler);
        }
        self.shared.deadline = None;
        Ok(self.has_work())
    }

    /// Queues the slots whose sockets or timers are ready.
    #[inline]
    fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.read_clock(),
        }
        self.shared.has_looked = true;
        // Visiting every slot first lets the processor fetch them side by side.
        for event in &self.events {
            let at = event.token().0 & !(UDP_TOKEN | NEXT_TOKEN);
            if let Some(Some(slot)) = self.slots.get_mut(at)
                && let (Some(socket), ready) = match event.token().0 & NEXT_TOKEN {
                    0 => (slot.socket.as_mut(), Ready::Socket),
                    _ => (slot.next_socket.as_deref_mut(), Ready::NextSocket),
                }
            {
                socket.note(event);
                slot.line_up(
                    (at, ready),
                    self.shared.now,
                    &mut self.queue,
                    &mut self.connecting,
                );
            }
        }
        self.connecting.are_others_waiting = self.events.iter().count() == EVENTS_PER_POLL;
        self.resume_due();
        self.fire_timers();
        Ok(())
    }

    /// Sends what is waiting. It does not wait, and leaves what has come for the next poll.
    /// A call that fits no call of the last poll's schema is left for that too, as it may bring a new one.
    pub fn flush(&mut self, handler: impl FnMut(ClientId, &mut Client, Event<'_>)) {
        (self.shared.only_sends, self.shared.has_looked) = (true, false);
        self.serve_waiting(handler);
        self.shared.only_sends = false;
    }

    fn serve_waiting(&mut self, mut handler: impl FnMut(ClientId, &mut Client, Event<'_>)) {
        self.read_clock();
        self.serve_queue(&mut handler);
    }

    /// Sends what is waiting, and gives the WebSocket all that a datagram may have lost.
    pub fn flush_reliably(&mut self, id: ClientId) {
        // It reads too, since closing a socket with unread bytes resets it.
        self.serve_waiting(|_, _, _| {});
        if let Some(Slot {
            socket: Some(socket),
            ..
        }) = &mut self.slots[id.0]
        {
            socket.finish(self.shared.turn());
            // The connection is being dropped, so a failure changes nothing.
            _ = socket.write(self.shared.turn());
        }
    }

    fn fire_timers(&mut self) {
        while let Some(at) = self.timers.take_due(self.shared.now) {
            let slot = self.slots[at]
                .as_mut()
                .expect("a timer ends with its client");
            slot.is_due = true;
            slot.line_up(
                (at, Ready::Timer),
                self.shared.now,
                &mut self.queue,
                &mut self.connecting,
            );
        }
    }

    /// The kernel's work pushes a client out of the cache between two of its frames. Each step
    /// needs the last one's memory, so a client takes one for each that is served before it.
    #[inline]
    fn prefetch_up_to(&mut self, furthest: usize, burst: &mut Burst) {
        let at = |nearer: usize| self.queue.get(furthest.checked_sub(nearer)?).copied();
        if let Some(at) = at(0) {
            burst.add_whole(&self.slots[at]);
            self.timers.prefetch(at, burst);
        }
        for step in 0..Client::PREFETCH_STEPS {
            if let Some(at) = at(1 + step)
                && let Some(slot) = &mut self.slots[at]
            {
                slot.prefetch(step, burst);
            }
        }
        burst.fetch();
    }

    fn serve_queue(&mut self, handler: &mut impl FnMut(ClientId, &mut Client, Event<'_>)) {
        let (round, mut burst) = (self.queue.len(), Burst::default());
        let ahead = Client::PREFETCH_STEPS + 1;
        (0..ahead).for_each(|furthest| self.prefetch_up_to(furthest, &mut burst));
        for position in 0..round {
            self.prefetch_up_to(position + ahead, &mut burst);
            let at = self.queue[position];
            self.serve(at, handler);
            if let Some(panic) = (self.slots[at].as_mut()).and_then(|slot| slot.client.take_panic())
            {
                self.end_round(position + 1);
                (self.shared.deadline, self.shared.only_sends) = (None, false);
                std::panic::resume_unwind(panic);
            }
        }
        self.end_round(round);
    }

    /// The clock is read once for a round, so a slow handler's time would count as the nodes' silence.
    fn end_round(&mut self, served: usize) {
        if served > 0
            && let took = self.shared.instant.elapsed()
            && took >= LONG_ROUND
        {
            for &at in &self.queue[..served] {
                if let Some(slot) = &mut self.slots[at] {
                    (slot.client).round_was_long(self.shared.now, self.shared.now + took);
                }
            }
        }
        self.queue.drain(..served);
    }

    #[inline]
    fn serve(&mut self, at: usize, handler: &mut impl FnMut(ClientId, &mut Client, Event<'_>)) {
        let Some(slot) = &mut self.slots[at] else {
            return;
        };
        // If this thread was held up, the node's frames may be waiting behind other sockets'
        // events. Look before blaming the node.
        if (slot.client.is_out_of_patience(self.shared.now)
            || slot.client.is_suspicious(self.shared.now))
            && let Some(socket) = &mut slot.socket
        {
            socket.assume_readable();
        }
        let mut handler =
            |client: &mut Client, event: Event<'_>| handler(ClientId(at), client, event);
        slot.serve(Token(at), &mut self.shared, &mut handler);

        let socket = slot.socket.as_ref();
        slot.queued = slot.reading && slot.has_input()
            || slot.client.is_interrupted()
            || slot.client.call_held_since().is_some();
        if slot.queued {
            self.queue.push(at);
        }
        let sockets = socket.into_iter().chain(slot.next_socket.as_deref());
        let arrival = sockets.filter_map(|it| it.next_arrival(slot.reading)).min();
        let arrival = arrival.map(|instant| Moment(1) + (instant - self.started + self.slept));
        let (own, unresolved) = match socket {
            Some(socket) => (socket.next_wake(), slot.unresolved_next_node()),
            None => (None, slot.setup.unresolved),
        };
        let look_up = unresolved.map(|_| self.shared.now + LOOK_UP_RECHECK);
        let wakes = [slot.client.next_wake(), arrival, own, look_up];
        self.timers.set(at, wakes.into_iter().flatten().min());
    }

    fn read_clock(&mut self) {
        let (instant, wall) = (Instant::now(), SystemTime::now());
        let passed = wall.duration_since(self.wall).unwrap_or_default();
        let uncounted = passed.saturating_sub(instant - self.shared.instant);
        // A shorter step may be a correction of the clock, and has cost no client its connection.
        if uncounted > CLIENT_SILENCE_MAX {
            self.slept += uncounted;
            for slot in self.slots.iter_mut().flatten() {
                (slot.client).use_system_clock(Moment(0) + self.slept, self.started);
            }
        } else if uncounted > SLEEP_MIN {
            (self.slots.iter_mut().flatten()).for_each(|it| it.client.may_have_slept(uncounted));
        }
        (self.shared.instant, self.wall) = (instant, wall);
        self.shared.now = Moment(0) + (instant - self.started + self.slept);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_that_read_again_together_take_turns() {
        let mut pool = Pool::new().unwrap();
        let ids = [0; 3].map(|_| {
            let client = Client::new(crate::Config::new(["ws://127.0.0.1:1"]));
            pool.add(client, SocketOptions::default()).unwrap()
        });
        for reading in [false, true] {
            ids.iter().for_each(|&id| pool.set_reading(id, reading));
        }
        pool.set_reading(ids[1], false);
        // However long this thread is kept waiting.
        (pool.resuming.iter_mut()).for_each(|(_, latest)| *latest = Moment(u64::MAX));
        for expected in [[true, false, false], [true, false, true]] {
            pool.wait(Duration::ZERO).unwrap();
            assert_eq!(ids.map(|id| pool.touch(id).reading), expected);
        }
    }

    #[test]
    fn a_long_round_is_not_held_against_the_node() {
        let node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut config = crate::Config::new([format!("ws://{}", node.local_addr().unwrap())]);
        config.silence_max = Duration::from_mins(10);
        let (mut pool, long) = (Pool::new().unwrap(), Duration::from_hours(2));
        let id = (pool.add(Client::new(config), SocketOptions::default())).unwrap();
        // The first round dials. The second finds TCP connected. The third hears nothing, so it
        // excuses nothing.
        let mut accepted = None;
        for is_silent in [false, false, true] {
            pool.started -= long;
            pool.shared.instant -= long;
            pool.touch(id);
            pool.serve_queue(&mut |_, _, _| {});
            accepted.get_or_insert_with(|| node.accept().unwrap());
            // Or the next round could begin in the microsecond in which this one ended.
            pool.started -= Duration::from_millis(1);
            pool.read_clock();
            assert_eq!(
                pool.client(id).is_out_of_patience(pool.shared.now),
                is_silent
            );
        }
    }

    #[test]
    fn no_client_waits_over_a_second_to_read_again() {
        let mut pool = Pool::new().unwrap();
        let ids = [0; 100].map(|_| {
            let client = Client::new(crate::Config::new(["ws://127.0.0.1:1"]));
            pool.add(client, SocketOptions::default()).unwrap()
        });
        for reading in [false, true] {
            ids.iter().for_each(|&id| pool.set_reading(id, reading));
        }
        pool.started -= RESUME_WAIT_MAX;
        // Asking again does not put it off.
        pool.set_reading(ids[1], true);
        pool.wait(Duration::ZERO).unwrap();
        assert!(ids.iter().all(|&id| pool.touch(id).reading));
    }

    #[test]
    fn the_time_for_which_the_machine_slept_counts() {
        let mut pool = Pool::new().unwrap();
        pool.wall -= Duration::from_hours(2);
        pool.read_clock();
        assert!(pool.shared.now.since(Moment(0)) > Duration::from_hours(1));
    }
}
