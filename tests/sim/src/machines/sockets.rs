//! The connections between clients and nodes: ordered, with a bounded buffer, and able to break or
//! to fall silent. Datagrams may run beside them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use worldkeep_parts::{ConnectionSlot, Sent, Sockets};
use worldkeep_schema::{Clock, Moment};

use super::datagrams::{Address, DatagramLink, End};
use super::{Death, MachineEvent, Thread};
use crate::agenda::{Agenda, Event, millis};
use crate::players::PlayerEvent;
use crate::simulation::Simulation;

pub(crate) enum Upward {
    Open,
    /// A WebSocket message, or a datagram with its source.
    Bytes(Option<Address>, Vec<u8>),
    Writable,
    Closed,
}

pub(crate) enum Downward {
    Opened,
    Bytes(Option<Address>, Vec<u8>),
    Closed,
}

pub(crate) struct Connection {
    pub link: Link,
    pub client: End,
    node: End,
    group: u16,
    /// The process that accepted it.
    boot: Option<u64>,
    /// Set while the connection group knows it.
    id: Option<ConnectionSlot>,
    /// Arrived at the client, which is not reading.
    pub unread: VecDeque<Downward>,
}

/// What lies between the two ends.
pub(crate) struct Link {
    pub number: usize,
    player: usize,
    machine: usize,
    pub delay_max: Duration,
    pub datagrams: Option<DatagramLink>,
    /// A black hole swallows everything, and tells neither end.
    pub is_silent: bool,
    /// As after a change of address. The node still learns of a hang-up, as it would by a timeout.
    pub is_websocket_dead: bool,
    last_arrival_up: Moment,
    last_arrival_down: Moment,
    buffer_bytes: usize,
    /// Sent on the WebSocket by the node, and not yet read by the client.
    buffered_bytes: usize,
    is_blocked: bool,
}

impl Link {
    pub(super) fn up(&self, event: Upward) -> Event {
        let connection = self.number;
        Event::Machine(self.machine, MachineEvent::Socket { connection, event })
    }

    pub(super) fn down(&self, event: Downward) -> Event {
        let connection = self.number;
        Event::Player(self.player, PlayerEvent::Socket { connection, event })
    }

    pub fn send_up(&mut self, event: Upward, agenda: &mut Agenda) {
        if !self.is_silent && (!self.is_websocket_dead || matches!(event, Upward::Closed)) {
            self.last_arrival_up = self.last_arrival_up.max(agenda.soon(self.delay_max));
            agenda.at(self.last_arrival_up, self.up(event));
        }
    }

    fn send_down(&mut self, event: Downward, agenda: &mut Agenda) {
        if !self.is_silent && !self.is_websocket_dead {
            self.last_arrival_down = self.last_arrival_down.max(agenda.soon(self.delay_max));
            agenda.at(self.last_arrival_down, self.down(event));
        }
    }

    pub(super) fn write_down(&mut self, bytes: Vec<u8>, agenda: &mut Agenda) {
        self.buffered_bytes += bytes.len();
        self.is_blocked |= self.buffered_bytes > self.buffer_bytes;
        self.send_down(Downward::Bytes(None, bytes), agenda);
    }

    /// Both ends learn that the connection is gone.
    pub fn reset(&mut self, agenda: &mut Agenda) {
        (self.is_silent, self.is_websocket_dead) = (false, false);
        self.send_up(Upward::Closed, agenda);
        self.send_down(Downward::Closed, agenda);
        self.is_silent = true;
    }

    pub fn mark_read(&mut self, bytes: usize, agenda: &mut Agenda) {
        self.buffered_bytes -= bytes;
        if self.buffered_bytes == 0 && std::mem::take(&mut self.is_blocked) {
            self.send_up(Upward::Writable, agenda);
        }
    }
}

impl Simulation {
    pub fn open_connection(&mut self, player: usize, machine: usize) -> usize {
        let odds = self
            .scenario
            .datagram_odds
            .filter(|_| !self.agenda.one_in(5));
        let mut link = Link {
            number: self.connections.len(),
            player,
            machine,
            delay_max: self.scenario.network_delay_max,
            datagrams: odds.map(|odds| DatagramLink {
                odds,
                ..DatagramLink::default()
            }),
            is_silent: false,
            is_websocket_dead: false,
            last_arrival_up: Moment(0),
            last_arrival_down: Moment(0),
            buffer_bytes: self.scenario.socket_buffer_bytes,
            buffered_bytes: 0,
            is_blocked: false,
        };
        link.send_up(Upward::Open, &mut self.agenda);
        self.connections.push(Connection {
            link,
            client: End::new(true),
            node: End::new(false),
            group: self
                .agenda
                .random
                .u16(..self.scenario.node.connection_groups),
            boot: None,
            id: None,
            unread: VecDeque::new(),
        });
        self.connections.len() - 1
    }

    pub(super) fn socket_event(&mut self, machine: usize, number: usize, event: Upward) {
        let (machine, connection) = (&mut self.machines[machine], &mut self.connections[number]);
        if let Upward::Open = event {
            connection.boot = machine.process.as_ref().map(|process| process.boot);
        }
        match &mut machine.process {
            Some(process) if connection.boot == Some(process.boot) => {
                let thread = Thread::ConnectionGroup(connection.group);
                process.mailbox(thread).socket_events.push((number, event));
                process.nudge(thread, self.scenario.turn_delay_max, &mut self.agenda);
            }
            _ if matches!(event, Upward::Bytes(Some(_), _)) => {}
            _ if machine.has_power => connection
                .link
                .send_down(Downward::Closed, &mut self.agenda),
            _ => {}
        }
    }

    pub(super) fn read_sockets(&mut self, machine: usize, group: u16, clock: Clock) {
        let Some(process) = &mut self.machines[machine].process else {
            return;
        };
        for (number, event) in std::mem::take(
            &mut process
                .mailbox(Thread::ConnectionGroup(group))
                .socket_events,
        ) {
            let sessions = &mut process.parts.connection_groups[usize::from(group)].sessions;
            let connection = &mut self.connections[number];
            match (event, connection.id) {
                (Upward::Open, _) => {
                    let id = *connection.id.insert(sessions.connected(clock.now));
                    process.sockets.insert((group, id), number);
                    connection.node.open(clock.now, &connection.link);
                    connection
                        .link
                        .send_down(Downward::Opened, &mut self.agenda);
                }
                (_, None) => {}
                (Upward::Bytes(source, bytes), Some(id)) => {
                    for message in
                        connection
                            .node
                            .receive(clock.now, source, bytes, &mut self.agenda)
                    {
                        sessions.received(clock, id, &message);
                    }
                }
                (Upward::Writable, Some(id)) => sessions.writable(id),
                (Upward::Closed, Some(id)) => {
                    sessions.disconnected(id);
                    process.sockets.remove(&(group, id));
                    connection.id = None;
                }
            }
        }
    }

    pub(super) fn write_sockets(&mut self, machine: usize, group: u16, clock: Clock) {
        let Some(process) = &mut self.machines[machine].process else {
            return;
        };
        let mut sockets = GroupSockets {
            group,
            numbers: &mut process.sockets,
            connections: &mut self.connections,
            now: clock.now,
            agenda: &mut self.agenda,
        };
        process.parts.connection_groups[usize::from(group)]
            .sessions
            .flush(clock.now, &mut sockets);
        let own = (process.sockets.iter()).filter(|((of, _), _)| *of == group);
        let wakes = own.filter_map(|(_, &number)| {
            let Connection { node, link, .. } = &mut self.connections[number];
            node.poll(clock.now, link, &mut self.agenda)
        });
        if let Some(wake) = wakes.min() {
            let at = self.agenda.now + wake.since(clock.now).max(millis(1));
            process.wake(Thread::ConnectionGroup(group), at, &mut self.agenda);
        }
    }

    pub(super) fn drop_connections(&mut self, machine: usize, death: Death) {
        let Some(process) = self.machines[machine]
            .process
            .as_ref()
            .filter(|_| death == Death::Killed)
        else {
            return;
        };
        for &number in process.sockets.values() {
            self.connections[number]
                .link
                .send_down(Downward::Closed, &mut self.agenda);
        }
    }
}

struct GroupSockets<'a> {
    group: u16,
    numbers: &'a mut BTreeMap<(u16, ConnectionSlot), usize>,
    connections: &'a mut [Connection],
    now: Moment,
    agenda: &'a mut Agenda,
}

impl Sockets for GroupSockets<'_> {
    fn send(&mut self, id: ConnectionSlot, frame: &[u8]) -> Sent {
        self.agenda.absorb(frame);
        let connection = &mut self.connections[self.numbers[&(self.group, id)]];
        (connection.node).send(self.now, frame, &mut connection.link, self.agenda);
        if connection.link.is_blocked {
            Sent::Blocked
        } else {
            Sent::Done
        }
    }

    fn close(&mut self, id: ConnectionSlot) {
        let number = self
            .numbers
            .remove(&(self.group, id))
            .expect("a connection group closes only open sockets");
        let Connection { id, node, link, .. } = &mut self.connections[number];
        *id = None;
        node.finish(self.now, link, self.agenda);
        link.send_down(Downward::Closed, self.agenda);
    }
}
