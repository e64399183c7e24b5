//! Tells each client where to go if this node is lost, and takes in those whose nodes are.
//!
//! A client whose node falls silent asks another whether the cluster has lost that node too, and keeps
//! its first connection meanwhile. The question waits here until the voters have answered it, or the
//! client hangs up. So a stall, or a client's own bad link, moves nobody.
//!
//! Heartbeats set how soon a silence can be noticed. Quick ones would multiply an idle client's
//! traffic, so only a client that gets frames all the time anyway is promised them.

use super::moves::{Destination, MoveArrival, drained};
use super::{ConnectionGroup, ConnectionSlot, Phase};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use worldkeep_protocol::{CloseReason, Fallback, HEARTBEAT_PERIOD, NodeId};
use worldkeep_schema::Moment;

/// Quiet for this long, a connection gets a heartbeat: in time, though it may wait a whole sweep.
pub(super) const QUIET_MAX: Duration = HEARTBEAT_PERIOD.saturating_sub(Duration::from_millis(175));
const BUSY_QUIET_MAX: Duration = Duration::from_millis(100);
/// The most by which a client's frames are kept apart for its link's sake.
const GAP_MAX: Duration = Duration::from_millis(400);
const BUSY_GAP_MAX: Duration = Duration::from_millis(135);
/// After these, a client that has heard nothing asks another node.
const SILENCE: Duration = HEARTBEAT_PERIOD.saturating_add(Duration::from_millis(100));
const BUSY_SILENCE: Duration = Duration::from_millis(300);
/// A connection is busy once so many sweeps have found a recent frame, until so many are made up for.
const BUSY_SWEEPS: u8 = 12;
const SWEEPS_PER_LULL: u8 = 4;
/// Each change costs a message. So it takes twice as many sweeps to be busy again, up to so many times.
const DOUBLINGS_MAX: u8 = 4;
const NODES_PER_CLIENT: usize = 3;
/// Those who ask within this time after a verdict are let in at once.
const VERDICT_LASTS: Duration = Duration::from_secs(1);

/// This node's name among the voters, and the others that could take its clients.
#[derive(Clone, Debug)]
pub struct Survivors {
    pub own: NodeId,
    /// Each gets a part of the clients in proportion to its room.
    pub nodes: Arc<[Destination]>,
}

/// Whether any client of a group now waits to hear if this node is lost.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Suspicion {
    pub node: NodeId,
    pub is_held: bool,
}

#[derive(Default)]
pub(super) struct Fallbacks {
    survivors: Option<Survivors>,
    /// Of each one's names.
    hashes: Vec<u64>,
    /// How often those have been replaced.
    edition: u32,
    /// The connections that wait to hear whether a node is lost.
    waiting: BTreeMap<NodeId, BTreeSet<u32>>,
    /// The nodes that have entered or left `waiting` since the last poll.
    changed: BTreeSet<NodeId>,
    verdict: Option<(NodeId, Moment)>,
}

/// One connection's part in this.
#[derive(Default)]
pub(super) struct Vigil {
    pub is_wanted: bool,
    is_busy: bool,
    /// Since the last sweep, its link has wanted frames further apart than a busy client's may be.
    pub is_spaced: bool,
    busy_sweeps: u8,
    doublings: u8,
    edition: u32,
    /// The hash of the first node that it was told of.
    first_choice: Option<u64>,
    awaits: Option<NodeId>,
}

impl Vigil {
    /// The part of this gap between frames that the client would not take for silence.
    pub fn allow_gap(&mut self, gap: Duration) -> Duration {
        self.is_spaced |= gap > BUSY_GAP_MAX;
        gap.min(if self.is_busy { BUSY_GAP_MAX } else { GAP_MAX })
    }

    pub fn quiet_max(&self) -> Duration {
        match self.is_busy {
            true => BUSY_QUIET_MAX,
            false => QUIET_MAX,
        }
    }
}

impl Fallbacks {
    pub fn follow(&mut self, survivors: Survivors) {
        let hash = |it: &Destination| xxhash_rust::xxh3::xxh3_64(it.names.concat().as_bytes());
        self.hashes = survivors.nodes.iter().map(hash).collect();
        (self.survivors, self.edition) = (Some(survivors), self.edition.wrapping_add(1));
    }

    #[inline]
    pub fn take_suspicions(&mut self, suspicions: &mut Vec<Suspicion>) {
        while let Some(node) = self.changed.pop_first() {
            let is_held = self.waiting.contains_key(&node);
            suspicions.push(Suspicion { node, is_held });
        }
    }

    fn take_waiting(&mut self, node: NodeId) -> BTreeSet<u32> {
        let slots = self.waiting.remove(&node);
        self.changed.extend(slots.is_some().then_some(node));
        slots.unwrap_or_default()
    }

    /// Once a sweep, for a live client that has had no frame for so long. Returns what it has yet to be told.
    #[inline]
    pub fn visit(&self, client: &mut Vigil, seed: u64, quiet: Duration) -> Option<Fallback> {
        let is_spaced = std::mem::take(&mut client.is_spaced);
        let survivors = self.survivors.as_ref().filter(|_| client.is_wanted)?;
        let was_busy = client.is_busy;
        let needed = BUSY_SWEEPS << if was_busy { 0 } else { client.doublings };
        client.busy_sweeps = match quiet < BUSY_QUIET_MAX {
            _ if is_spaced => 0,
            true => needed.min(client.busy_sweeps + 1),
            false => client.busy_sweeps.saturating_sub(SWEEPS_PER_LULL),
        };
        client.is_busy = client.busy_sweeps == needed || was_busy && client.busy_sweeps > 0;
        client.busy_sweeps =
            client
                .busy_sweeps
                .min(if client.is_busy { BUSY_SWEEPS } else { needed });
        client.doublings =
            DOUBLINGS_MAX.min(client.doublings + u8::from(was_busy && !client.is_busy));
        let is_news = client.is_busy != was_busy;
        if std::mem::replace(&mut client.edition, self.edition) == self.edition && !is_news {
            return None;
        }
        let distance = |at: &usize| distance(seed, self.hashes[*at], survivors.nodes[*at].room);
        let by_distance = |a: &(f32, usize), b: &(f32, usize)| a.0.total_cmp(&b.0);
        let all = (0..self.hashes.len()).map(|at| (distance(&at), at));
        let first = (all.clone().min_by(by_distance)).map_or(0, |(_, at)| self.hashes[at]);
        if client.first_choice.replace(first) == Some(first) && !is_news {
            return None;
        }
        let mut all = Vec::from_iter(all);
        all.sort_by(by_distance);
        let nearest = all.iter().take(NODES_PER_CLIENT);
        let silence = if client.is_busy {
            BUSY_SILENCE
        } else {
            SILENCE
        };
        Some(Fallback {
            own: survivors.own,
            silence_ms: silence.as_millis() as u32,
            nodes: (nearest.flat_map(|&(_, at)| survivors.nodes[at].names.clone())).collect(),
        })
    }

    pub fn forget(&mut self, slot: u32, client: &mut Vigil) {
        if let Some(node) = client.awaits.take()
            && let Some(slots) = self.waiting.get_mut(&node)
            && slots.remove(&slot)
            && slots.is_empty()
        {
            self.take_waiting(node);
        }
    }
}

/// Rendezvous hashing: each node is nearest to a part of the clients in proportion to its room, and a
/// small change of room changes few clients' choices.
fn distance(client: u64, node: u64, room: u32) -> f32 {
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&client.to_le_bytes(), node);
    let uniform = ((hash >> 41) as f32 + 0.5) / (1 << 23) as f32;
    -uniform.ln() / room.max(1) as f32
}

impl ConnectionGroup {
    /// A client asks to be taken if the cluster has lost its `node`.
    pub(super) fn consider_fallback(&mut self, slot: u32, node: NodeId) -> Result<(), CloseReason> {
        if self.moves.occupancy.is_draining {
            return Err(drained());
        }
        // Behind a balancer, a client may ask the very node that it suspects.
        if (self.fallbacks.survivors.as_ref()).is_some_and(|it| it.own == node) {
            return Err(CloseReason::Unavailable("it is that node".into()));
        }
        let (now, connection) = (self.clock.now, &mut self.connections[slot as usize]);
        connection.mobility.arrival = MoveArrival::Requested;
        self.pacer.count_returning(now);
        match self.fallbacks.verdict {
            Some((lost, at)) if lost == node && now.since(at) < VERDICT_LASTS => {
                self.take_in(now, slot)
            }
            _ => {
                connection.vigil.awaits = Some(node);
                let slots = self.fallbacks.waiting.entry(node).or_default();
                (self.fallbacks.changed).extend(slots.is_empty().then_some(node));
                slots.insert(slot);
            }
        }
        Ok(())
    }

    /// A majority of the voters cannot reach that node.
    pub fn node_is_lost(&mut self, now: Moment, node: NodeId) {
        self.fallbacks.verdict = Some((node, now));
        for slot in self.fallbacks.take_waiting(node) {
            self.connections[slot as usize].vigil.awaits = None;
            self.take_in(now, slot);
        }
    }

    /// A majority of the voters knows no such node, so no verdict can come.
    pub fn node_is_unknown(&mut self, node: NodeId) {
        for slot in self.fallbacks.take_waiting(node) {
            let reason = CloseReason::Unavailable("the voters know no such node".into());
            self.close(ConnectionSlot(slot), reason);
        }
    }

    fn take_in(&mut self, now: Moment, slot: u32) {
        debug_assert!(matches!(
            self.connections[slot as usize].phase,
            Phase::Greeting
        ));
        self.config.metrics.clients_of_lost_nodes_total.inc();
        self.accept_move(now, slot, MoveArrival::FromLostNode);
    }
}
