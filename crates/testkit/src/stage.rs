//! The node, its clients, and the wires between them.

use crate::Options;
use crate::node::Node;
use crate::tokens::is_of_player;
use std::collections::BTreeMap;
use worldkeep_client::{
    Client, Config, DynamicRow, Effect, Event, Finished, QueryError, QueryRows, Status, Ticket,
};
use worldkeep_schema::{Clock, Moment};
use worldkeep_sessions::{ConnectionSlot, Sent, Sockets};

/// Far more than any exchange takes, or a job over millions of rows.
const TURNS_MAX: usize = 1_000_000;

pub(crate) struct Stage {
    pub node: Node,
    pub seats: Vec<Seat>,
    /// Of the connections that have no seat.
    pub bare: Wires,
}

pub(crate) struct Seat {
    pub client: Client,
    pub inbox: Inbox,
    /// While set, the client is given no turns, so it cannot reconnect.
    pub is_cut_off: bool,
    /// While set, it hears the world but sends nothing.
    pub is_stalled: bool,
    connection: Option<ConnectionSlot>,
}

/// What a client was told, until the test takes it.
#[derive(Default)]
pub(crate) struct Inbox {
    pub finished: BTreeMap<Ticket, Finished>,
    pub refused_query: Option<QueryError>,
    pub rows: Option<Result<QueryRows, QueryError>>,
    pub events: Vec<DynamicRow>,
}

/// What the node did to each connection in one turn. `None` closes it.
#[derive(Default)]
pub(crate) struct Wires(pub BTreeMap<ConnectionSlot, Vec<Option<Vec<u8>>>>);

impl Sockets for Wires {
    fn send(&mut self, connection: ConnectionSlot, frame: &[u8]) -> Sent {
        self.0
            .entry(connection)
            .or_default()
            .push(Some(frame.into()));
        Sent::Done
    }

    fn close(&mut self, connection: ConnectionSlot) {
        self.0.entry(connection).or_default().push(None);
    }
}

impl Stage {
    pub fn new(options: Options) -> Stage {
        Stage {
            node: Node::new(options),
            seats: Vec::new(),
            bare: Wires::default(),
        }
    }

    pub fn add_seat(&mut self, token: &str) -> usize {
        let mut config = Config::new(["test"]).token(token);
        config.presence = is_of_player(token);
        config.seed = Some(self.seats.len() as u64);
        self.seats.push(Seat {
            client: Client::new(config),
            inbox: Inbox::default(),
            is_cut_off: false,
            is_stalled: false,
            connection: None,
        });
        self.settle();
        self.seats.len() - 1
    }

    /// Runs until nothing is under way.
    pub fn settle(&mut self) {
        for _ in 0..TURNS_MAX {
            if !self.turn() && self.seats.iter().all(Seat::is_at_rest) {
                return;
            }
        }
        panic!("the world never comes to rest: does a timer keep setting itself for now?");
    }

    fn turn(&mut self) -> bool {
        let mut busy = false;
        for seat in self
            .seats
            .iter_mut()
            .filter(|it| !it.is_cut_off && !it.is_stalled)
        {
            busy |= seat.send(&mut self.node);
        }
        let mut wires = Wires::default();
        busy |= self.node.turn(&mut wires) || !wires.0.is_empty();
        for seat in &mut self.seats {
            let arrivals = seat
                .connection
                .and_then(|connection| wires.0.remove(&connection));
            for arrival in arrivals.into_iter().flatten() {
                seat.receive(self.node.network, arrival);
            }
        }
        for (connection, waiting) in &mut self.bare.0 {
            waiting.extend(wires.0.remove(connection).into_iter().flatten());
        }
        busy
    }

    pub fn cut_off(&mut self, seat: usize) {
        let seat = &mut self.seats[seat];
        if let Some(connection) = seat.connection {
            self.node.group.disconnected(connection);
        }
        seat.receive(self.node.network, None);
        seat.is_cut_off = true;
    }
}

impl Seat {
    fn is_at_rest(&self) -> bool {
        let is_away = self.is_cut_off || self.is_stalled || self.client.status() == Status::Stopped;
        let pending = self.client.pending_query_changes() + self.client.pending_calls();
        is_away || (self.client.status() == Status::Live && pending == 0)
    }

    /// Returns whether the client did anything.
    fn send(&mut self, node: &mut Node) -> bool {
        let (now, mut busy) = (node.network, false);
        while let Some(effect) = self
            .client
            .poll(now, &mut |_, event| self.inbox.take(event))
        {
            busy = true;
            match (effect, self.connection) {
                (Effect::Connect { .. }, _) => {
                    self.connection = Some(node.group.connected(now));
                    self.client.connected(now);
                }
                (Effect::Send(message), Some(connection)) => {
                    let clock = Clock {
                        now,
                        wall: node.game.wall,
                    };
                    node.group.received(clock, connection, &message);
                }
                (Effect::Disconnect, Some(connection)) => {
                    node.group.disconnected(connection);
                    self.connection = None;
                }
                (Effect::Send(_) | Effect::Disconnect, None) => {}
            }
        }
        busy
    }

    fn receive(&mut self, now: Moment, arrival: Option<Vec<u8>>) {
        let mut handler = |_: &mut Client, event: Event<'_>| self.inbox.take(event);
        match arrival {
            Some(frame) => self.client.received(now, &frame, &mut handler),
            None => {
                self.connection = None;
                self.client
                    .disconnected(now, "the connection closed", &mut handler);
            }
        }
    }
}

impl Inbox {
    fn take(&mut self, event: Event<'_>) {
        match event {
            Event::Update(update) => self
                .events
                .extend_from_slice(update.changes.dynamic_events()),
            Event::Finished(finished) => {
                _ = self.finished.insert(finished.ticket, finished.clone())
            }
            Event::QueryRefused { error, .. } => self.refused_query = Some(error.clone()),
            Event::Rows { rows, .. } => self.rows = Some(rows.clone()),
            Event::Disconnected {
                reason: worldkeep_client::Reason::Protocol(problem),
                ..
            } => {
                panic!("the engine broke its protocol: {problem}")
            }
            _ => {}
        }
    }
}
