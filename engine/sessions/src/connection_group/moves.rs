//! Asks clients to move to other nodes, and takes those that come from them.
//!
//! A `Move` asks for one attempt. A client that fails says nothing and plays on, so whoever is still
//! here after a while is asked again: soon in a drain or on a late node, and otherwise ever more rarely.
//!
//! Attempts fail most when nodes are overloaded, and each costs a handshake. So while a drain has
//! time, repeated attempts count towards its pace, and the clients take turns.

use super::{ConnectionGroup, Phase, Survivors};
use crate::messages::Intent;
use std::sync::Arc;
use std::time::Duration;
use worldkeep_protocol::{CloseReason, Move, MoveRequest, ServerMessage};
use worldkeep_schema::{Codec, Moment};

/// A node gives its groups new [`Directions`] this often.
pub const DIRECTIONS_PERIOD: Duration = Duration::from_secs(1);
/// A client that has stayed is left alone for this long, and twice as long each further time.
const FIRST_REST: Duration = Duration::from_secs(2);
const REST_DOUBLINGS_MAX: u8 = 8;
/// The same on a late node. A client that knows no other would add its handshakes to that node's work.
const LATE_REST: Duration = Duration::from_millis(250);
const LATE_DOUBLINGS_MAX: u8 = 5;
const DESTINATIONS_PER_MOVE: usize = 3;
/// A drain asks so many clients a second, unless it is given a pace.
const DRAINED_PER_SECOND: f32 = 200.0;
const DRAIN_REST: Duration = Duration::from_millis(250);
/// After so many attempts in a drain, any node will do. By then a proxy has heard of the drain too.
const CHOOSY_ASKS: u8 = 5;
const URGENT_REST: Duration = Duration::from_millis(500);
/// After so many, which take about 5 s, the client is closed.
const DRAIN_ASKS_MAX: u8 = 13;
/// A thread whose frames wait this much longer than it means them to takes only urgent moves.
const HOLD_EXCESS_MAX: Duration = Duration::from_millis(65);

/// What a group is to do until it gets the next.
#[derive(Clone, Debug, Default)]
pub struct Directions {
    /// How many clients to ask to move, and how many to take whose move is not urgent.
    pub send: u32,
    pub take: u32,
    /// Whether this node keeps its clients waiting, so that any other would do.
    pub is_late: bool,
    /// `None` until the primary has named them. Empty if no other node takes clients.
    pub destinations: Option<Arc<[Destination]>>,
    /// `None` under a primary that names none.
    pub survivors: Option<Survivors>,
}

#[derive(Clone, Debug, Codec, PartialEq)]
pub struct Destination {
    /// As in [`Move::nodes`].
    pub names: Vec<String>,
    /// How many more players it should have.
    pub room: u32,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub struct Occupancy {
    /// The clients that can be asked to move.
    pub players: u32,
    /// Those that have been accepted from other nodes since the start.
    pub arrivals: u64,
    pub is_draining: bool,
    /// Whether it has lately refused a call for lack of room.
    pub is_refusing: bool,
}

#[derive(Default)]
pub(super) struct Moves {
    pub occupancy: Occupancy,
    directions: Directions,
    /// How many clients may be asked now, and how fast that grows.
    credit: f32,
    per_second: f32,
    credited_at: Moment,
    /// Until then, a drain has time.
    leisure_until: Option<Moment>,
    /// How long it takes to ask each client once.
    round: Duration,
    /// When the leisure ended. Each client then starts afresh, or all would be due at once.
    hurried_at: Moment,
    asked: u64,
}

/// One connection's part in moves.
#[derive(Default)]
pub(super) struct Mobility {
    pub can_move: bool,
    pub arrival: MoveArrival,
    asks: u8,
    asks_in_drain: u8,
    asks_while_late: u8,
    asked_at: Moment,
}

#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub(super) enum MoveArrival {
    #[default]
    Unannounced,
    Requested,
    Accepted,
    FromLostNode,
}

impl MoveArrival {
    pub fn is_accepted(self) -> bool {
        matches!(self, MoveArrival::Accepted | MoveArrival::FromLostNode)
    }
}

impl Moves {
    /// Credit that `unused_max` has not been enough to spend is lost, so no crowd is asked at once.
    pub fn advance(&mut self, now: Moment, unused_max: Duration) {
        let passed = now.since(std::mem::replace(&mut self.credited_at, now));
        if self.leisure_until.take_if(|end| *end <= now).is_some() {
            self.hurried_at = now;
        }
        self.round = self.leisure_until.map_or(Duration::ZERO, |_| {
            Duration::from_secs_f32(self.occupancy.players as f32 / self.per_second)
        });
        let most = (self.per_second * unused_max.as_secs_f32()).max(2.0);
        self.credit = (self.credit + self.per_second * passed.as_secs_f32()).min(most);
    }

    fn spend(&mut self) -> bool {
        let has_credit = self.credit >= 1.0;
        self.credit -= f32::from(has_credit);
        has_credit
    }

    /// Whether a drain should wait for this client to move, and not close it.
    pub fn waits_for(&self, client: &Mobility) -> bool {
        let destinations = self.directions.destinations.as_ref();
        client.can_move
            && client.asks_in_drain < DRAIN_ASKS_MAX
            && destinations.is_none_or(|all| !all.is_empty())
    }

    /// What to tell this live client, if it is its turn.
    #[inline]
    pub fn ask(&mut self, now: Moment, client: &mut Mobility) -> Option<Move> {
        let rest = now.since(client.asked_at);
        let is_urgent = if self.occupancy.is_draining {
            if client.asked_at < self.hurried_at {
                client.asks_in_drain = 0;
            }
            let is_paced = client.asks_in_drain == 0 || self.leisure_until.is_some();
            let is_due = self.waits_for(client)
                && match client.asks_in_drain {
                    0 => true,
                    1..=CHOOSY_ASKS => rest >= DRAIN_REST.max(self.round),
                    _ => rest >= URGENT_REST.max(self.round),
                }
                && (!is_paced || self.spend());
            is_due.then(|| client.asks_in_drain += 1)?;
            client.asks_in_drain > CHOOSY_ASKS
        } else {
            client.asks_in_drain = 0;
            let is_late = self.directions.is_late;
            client.asks_while_late *= u8::from(is_late);
            let rest_min = match (client.asks, client.asks_while_late) {
                (0, _) => Duration::ZERO,
                (_, asks) if is_late => LATE_REST * (1 << asks.saturating_sub(1)),
                (asks, _) => FIRST_REST * (1 << (asks - 1)),
            };
            let is_due =
                self.directions.send > 0 && client.can_move && rest >= rest_min && self.spend();
            is_due.then(|| self.directions.send -= 1)?;
            client.asks = client.asks.min(REST_DOUBLINGS_MAX) + 1;
            client.asks_while_late =
                (client.asks_while_late.min(LATE_DOUBLINGS_MAX) + 1) * u8::from(is_late);
            client.asks_while_late > 1
        };
        client.asked_at = now;
        Some(Move {
            nodes: self.choose_nodes(),
            is_urgent,
        })
    }

    /// Each destination comes first in proportion to its room.
    fn choose_nodes(&mut self) -> Vec<String> {
        let all = self.directions.destinations.as_deref().unwrap_or_default();
        let total: u64 = all.iter().map(|it| u64::from(it.room)).sum();
        self.asked += 1;
        let mut left = Some(xxhash_rust::xxh3::xxh3_64(&self.asked.to_le_bytes()) % total.max(1));
        let first = all.iter().position(|it| {
            left = left.and_then(|left| left.checked_sub(it.room.into()));
            left.is_none()
        });
        let first = first.unwrap_or(self.asked as usize % all.len().max(1));
        let in_turn = all[first..].iter().chain(&all[..first]);
        (in_turn.take(DESTINATIONS_PER_MOVE))
            .flat_map(|it| it.names.iter().cloned())
            .collect()
    }
}

impl ConnectionGroup {
    /// While draining, new clients are turned away, and the others are sent elsewhere by and by.
    pub fn set_draining(&mut self, draining: bool) {
        let moves = &mut self.moves;
        if std::mem::replace(&mut moves.occupancy.is_draining, draining) != draining {
            // Other nodes may have opened since. If not, the primary says so again at once.
            (moves.directions.destinations).take_if(|all| all.is_empty());
            (moves.per_second, moves.directions.send) = (DRAINED_PER_SECOND, 0);
            moves.leisure_until = None;
        }
    }

    /// After `leisure_until`, only each client's first attempt keeps to the pace.
    pub fn pace_drain(&mut self, asks_per_second: f32, leisure_until: Moment) {
        let moves = &mut self.moves;
        if moves.occupancy.is_draining {
            (moves.per_second, moves.leisure_until) = (asks_per_second, Some(leisure_until));
        }
    }

    pub fn follow(&mut self, mut directions: Directions) {
        if !self.moves.occupancy.is_draining {
            // A little faster, so that all are asked before the next directions.
            self.moves.per_second = 1.25 * directions.send as f32 / DIRECTIONS_PERIOD.as_secs_f32();
        }
        if let Some(survivors) = directions.survivors.take() {
            self.fallbacks.follow(survivors);
        }
        self.moves.directions = directions;
    }

    pub fn occupancy(&self) -> Occupancy {
        let refused_at = self.uplink.refused_at;
        Occupancy {
            is_refusing: refused_at > Moment(0)
                && self.moves.credited_at < refused_at + DIRECTIONS_PERIOD,
            ..self.moves.occupancy
        }
    }

    /// Checks all that could get the Hello refused, while the client still has its last node.
    pub(super) fn consider_move(
        &mut self,
        slot: u32,
        request: &MoveRequest,
    ) -> Result<(), CloseReason> {
        if self.moves.occupancy.is_draining {
            return Err(drained());
        }
        let is_short_of_time =
            self.pacer.hold(self.clock.now) > self.config.hold_max + HOLD_EXCESS_MAX;
        if self.moves.directions.is_late || !request.is_urgent && is_short_of_time {
            let reason = "it is not keeping up with its players";
            return Err(CloseReason::Unavailable(reason.into()));
        }
        if !request.is_urgent && self.moves.directions.take == 0 {
            let reason = "it has its share of the players";
            return Err(CloseReason::Unavailable(reason.into()));
        }
        (self.authenticator).sign_in(&request.token, self.clock.wall)?;
        self.moves.directions.take = self.moves.directions.take.saturating_sub(1);
        let connection = &mut self.connections[slot as usize];
        (
            connection.is_known_to_committed,
            connection.mobility.arrival,
        ) = (true, MoveArrival::Requested);
        self.tell_committed(slot, Intent::Move(request.world, request.offset));
        Ok(())
    }

    pub(super) fn accept_move(&mut self, now: Moment, slot: u32, arrival: MoveArrival) {
        let connection = &mut self.connections[slot as usize];
        if matches!(connection.phase, Phase::Greeting) {
            (connection.heard_at, connection.mobility.arrival) = (now, arrival);
            let frame = &mut self.frames[slot as usize];
            frame.message(&ServerMessage::MoveAccepted);
            self.pacer.hurry(slot, frame);
        }
    }

    /// For a Hello that has been let in.
    pub(super) fn count_player(&mut self, slot: u32, can_move: bool) {
        let mobility = &mut self.connections[slot as usize].mobility;
        mobility.can_move = can_move;
        self.moves.occupancy.players += u32::from(can_move);
        if mobility.arrival == MoveArrival::Accepted {
            self.moves.occupancy.arrivals += 1;
            self.config.metrics.clients_moved_in_total.inc();
        }
    }
}

pub(super) fn drained() -> CloseReason {
    CloseReason::Unavailable("it is being drained".into())
}
