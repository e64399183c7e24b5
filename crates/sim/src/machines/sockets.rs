//! The connections between clients and nodes: ordered, with a bounded buffer, and able to break or
//! to fall silent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use worldkeep_engine::{ConnectionId, Sent, Sockets};
use worldkeep_schema::{Clock, Moment};

use super::{Death, MachineEvent, Thread};
use crate::agenda::{Agenda, Event};
use crate::players::PlayerEvent;
use crate::simulation::Simulation;

pub(crate) enum Upward {
    Open,
    Message(Vec<u8>),
    Writable,
    Closed,
}

pub(crate) enum Downward {
    Opened,
    Frame(Vec<u8>),
    Closed,
}

pub(crate) struct Connection {
    number: usize,
    player: usize,
    machine: usize,
    shard: u16,
    delay_max: Duration,
    /// The process that accepted it.
    boot: Option<u64>,
    /// Set while the shard knows it.
    id: Option<ConnectionId>,
    /// A black hole swallows everything, and tells neither end.
    pub is_silent: bool,
    last_arrival_up: Moment,
    last_arrival_down: Moment,
    /// Arrived at the client, which is not reading.
    pub unread: VecDeque<Downward>,
    /// Sent by the node and not yet read by the client.
    buffered_bytes: usize,
    is_blocked: bool,
}

impl Connection {
    pub fn send_up(&mut self, event: Upward, agenda: &mut Agenda) {
        if !self.is_silent {
            self.last_arrival_up = self.last_arrival_up.max(agenda.soon(self.delay_max));
            let event = MachineEvent::Socket {
                connection: self.number,
                event,
            };
            agenda.at(self.last_arrival_up, Event::Machine(self.machine, event));
        }
    }

    fn send_down(&mut self, event: Downward, agenda: &mut Agenda) {
        if !self.is_silent {
            self.last_arrival_down = self.last_arrival_down.max(agenda.soon(self.delay_max));
            let event = PlayerEvent::Socket {
                connection: self.number,
                event,
            };
            agenda.at(self.last_arrival_down, Event::Player(self.player, event));
        }
    }

    /// Both ends learn that the connection is gone.
    pub fn reset(&mut self, agenda: &mut Agenda) {
        self.is_silent = false;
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
        let mut connection = Connection {
            number: self.connections.len(),
            player,
            machine,
            shard: self.agenda.random.u16(..self.scenario.node.shards),
            delay_max: self.scenario.network_delay_max,
            boot: None,
            id: None,
            is_silent: false,
            last_arrival_up: Moment(0),
            last_arrival_down: Moment(0),
            unread: VecDeque::new(),
            buffered_bytes: 0,
            is_blocked: false,
        };
        connection.send_up(Upward::Open, &mut self.agenda);
        self.connections.push(connection);
        self.connections.len() - 1
    }

    pub(super) fn socket_event(&mut self, machine: usize, number: usize, event: Upward) {
        let (machine, connection) = (&mut self.machines[machine], &mut self.connections[number]);
        if let Upward::Open = event {
            connection.boot = machine.process.as_ref().map(|process| process.boot);
        }
        match &mut machine.process {
            Some(process) if connection.boot == Some(process.boot) => {
                let thread = Thread::Shard(connection.shard);
                process.mailbox(thread).socket_events.push((number, event));
                process.nudge(thread, self.scenario.turn_delay_max, &mut self.agenda);
            }
            _ if machine.has_power => connection.send_down(Downward::Closed, &mut self.agenda),
            _ => {}
        }
    }

    pub(super) fn read_sockets(&mut self, machine: usize, shard: u16, clock: Clock) {
        let Some(process) = &mut self.machines[machine].process else {
            return;
        };
        for (number, event) in
            std::mem::take(&mut process.mailbox(Thread::Shard(shard)).socket_events)
        {
            let sessions = &mut process.parts.shards[usize::from(shard)].sessions;
            let connection = &mut self.connections[number];
            match (event, connection.id) {
                (Upward::Open, _) => {
                    let id = *connection.id.insert(sessions.connected(clock.now));
                    process.sockets.insert((shard, id), number);
                    connection.send_down(Downward::Opened, &mut self.agenda);
                }
                (_, None) => {}
                (Upward::Message(message), Some(id)) => sessions.received(clock, id, &message),
                (Upward::Writable, Some(id)) => sessions.writable(id),
                (Upward::Closed, Some(id)) => {
                    sessions.disconnected(id);
                    process.sockets.remove(&(shard, id));
                    connection.id = None;
                }
            }
        }
    }

    pub(super) fn write_sockets(&mut self, machine: usize, shard: u16, clock: Clock) {
        let Some(process) = &mut self.machines[machine].process else {
            return;
        };
        let mut sockets = ShardSockets {
            shard,
            numbers: &mut process.sockets,
            connections: &mut self.connections,
            buffer_bytes: self.scenario.socket_buffer_bytes,
            agenda: &mut self.agenda,
        };
        process.parts.shards[usize::from(shard)]
            .sessions
            .flush(clock.now, &mut sockets);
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
            self.connections[number].send_down(Downward::Closed, &mut self.agenda);
        }
    }
}

struct ShardSockets<'a> {
    shard: u16,
    numbers: &'a mut BTreeMap<(u16, ConnectionId), usize>,
    connections: &'a mut [Connection],
    buffer_bytes: usize,
    agenda: &'a mut Agenda,
}

impl Sockets for ShardSockets<'_> {
    fn send(&mut self, id: ConnectionId, frame: &[u8]) -> Sent {
        self.agenda.absorb(frame);
        let connection = &mut self.connections[self.numbers[&(self.shard, id)]];
        connection.send_down(Downward::Frame(frame.to_vec()), self.agenda);
        connection.buffered_bytes += frame.len();
        connection.is_blocked |= connection.buffered_bytes > self.buffer_bytes;
        if connection.is_blocked {
            Sent::Blocked
        } else {
            Sent::Done
        }
    }

    fn close(&mut self, id: ConnectionId) {
        let number = self
            .numbers
            .remove(&(self.shard, id))
            .expect("a shard closes only open sockets");
        self.connections[number].id = None;
        self.connections[number].send_down(Downward::Closed, self.agenda);
    }
}
