//! What a node knows of its links: how long each is, and whether a message is on its way in.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use worldkeep_schema::Moment;

use crate::context::Context;
use crate::wire::{Message, Received, TimeQuestion};
use crate::{Lane, Peer};

/// A peer that is heard is pinged this often at most.
const PING_PERIOD: Duration = Duration::from_millis(500);
/// How long a measurement counts, and how long a silent peer is remembered.
pub(crate) const MEMORY: Duration = Duration::from_secs(10);
/// So many pings in a row must be late before a link counts as slower than it was.
const RECENT_PINGS: usize = 3;
/// A peer is far if it is this much further away than the nearest voter.
const FAR_MIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Peers {
    links: BTreeMap<Peer, PeerLink>,
    crowded_voter: Option<Duration>,
    /// They go by a voter's name, and feed no edge.
    pub followers: Vec<Peer>,
    /// This machine's slowness, as its sources and its edges are told it.
    pub own_slowness: Duration,
    /// For operators: the time of each voter's last ping by the machine's own clock, and its boot.
    pub pinged_by: BTreeMap<crate::VoterId, (Moment, u64)>,
}

struct PeerLink {
    pinged_at: Moment,
    /// Each with the time at which it was measured.
    round_trips: VecDeque<(Moment, Duration)>,
    shortest: Option<Duration>,
    median: Option<Duration>,
    arriving_at: Option<Moment>,
    is_in_message: bool,
    heard_at: Option<Moment>,
}

impl Peers {
    /// The shortest of the last seconds, so it is the link's length and leaves out its queues.
    pub fn round_trip(&self, peer: impl Into<Peer>) -> Option<Duration> {
        self.links.get(&peer.into())?.shortest
    }

    /// By how much all of the last few round trips were longer than that.
    pub fn recent_delay(&self, peer: Peer) -> Duration {
        let delay = self.links.get(&peer).and_then(|link| {
            let recent = link.round_trips.iter().rev().take(RECENT_PINGS);
            Some(recent.map(|(_, took)| *took).min()? - link.shortest?)
        });
        delay.unwrap_or_default()
    }

    /// With the waits that busy machines usually add.
    pub fn usual_round_trip(&self, peer: impl Into<Peer>) -> Option<Duration> {
        self.links.get(&peer.into())?.median
    }

    /// The longest of the last seconds, so it includes queues and hiccups.
    pub fn longest_round_trip(&self, peer: impl Into<Peer>) -> Option<Duration> {
        let measured = &self.links.get(&peer.into())?.round_trips;
        measured.iter().map(|(_, took)| *took).max()
    }

    pub fn round_trips(&self, now: Moment) -> Vec<(Peer, Duration)> {
        (self.links.iter())
            .filter(|(_, link)| now.since(link.pinged_at) < MEMORY)
            .filter_map(|(peer, link)| Some((*peer, link.shortest?)))
            .collect()
    }

    /// The round trip to the only other voter that is near, if it would feed over half its fanout.
    pub fn crowded_voter(&self) -> Option<Duration> {
        self.crowded_voter
    }

    fn find_crowded_voter(&mut self, now: Moment, fanout: usize) {
        let (voters, edges): (Vec<_>, Vec<_>) = (self.round_trips(now).into_iter())
            .filter(|(peer, _)| !self.followers.contains(peer))
            .partition(|(peer, _)| matches!(peer, Peer::Voter(_)));
        let nearest = voters.iter().map(|(_, round_trip)| *round_trip).min();
        self.crowded_voter = nearest.filter(|nearest| {
            let is_near = |(_, round_trip): &&(Peer, Duration)| *round_trip < *nearest + FAR_MIN;
            voters.iter().filter(is_near).count() == 1
                && edges.iter().filter(is_near).count() > fanout / 2
        });
    }

    /// When part of a message last came from this peer.
    pub fn arriving_at(&self, peer: impl Into<Peer>) -> Option<Moment> {
        self.links.get(&peer.into())?.arriving_at
    }

    /// When a whole message last did.
    pub fn heard_at(&self, peer: impl Into<Peer>) -> Option<Moment> {
        self.links.get(&peer.into())?.heard_at
    }

    /// Whether a message has begun to come on the bulk lane, and has not ended.
    pub fn is_in_message(&self, peer: impl Into<Peer>) -> bool {
        (self.links.get(&peer.into())).is_some_and(|link| link.is_in_message)
    }

    pub fn arriving(&mut self, now: Moment, peer: Peer) {
        if let Some(link) = self.links.get_mut(&peer) {
            (link.arriving_at, link.is_in_message) = (Some(now), true);
        }
    }
}

/// Takes note of any message. Returns whether it was only for measuring the link.
pub(crate) fn hear(cx: &mut Context, from: Peer, received: &Received) -> bool {
    if let Some(link) = cx.peers.links.get_mut(&from) {
        link.heard_at = Some(cx.now);
        link.is_in_message &= received.message.lane() != Lane::Bulk;
    }
    if let (Peer::Voter(id), Message::Ping(question)) = (from, &received.message) {
        cx.peers
            .pinged_by
            .insert(id, (cx.clock().now, question.boot));
    }
    match received.message {
        Message::Ping(question) => cx.send(from, Message::Pong(question)),
        Message::Pong(question) => measure(cx, from, question),
        _ => {
            ping_if_due(cx, from);
            return false;
        }
    }
    true
}

pub(crate) fn ping_if_due(cx: &mut Context, peer: Peer) {
    let (now, links) = (cx.now, &mut cx.peers.links);
    match links.get_mut(&peer) {
        Some(link) if now.since(link.pinged_at) < PING_PERIOD => return,
        Some(link) => link.pinged_at = now,
        None => {
            links.retain(|_, link| now.since(link.pinged_at) < MEMORY);
            let link = PeerLink {
                pinged_at: now,
                round_trips: VecDeque::new(),
                shortest: None,
                median: None,
                arriving_at: None,
                is_in_message: false,
                heard_at: None,
            };
            links.insert(peer, link);
        }
    }
    let (boot, asked_at) = (cx.boot, cx.clock().now.0);
    cx.send(peer, Message::Ping(TimeQuestion { boot, asked_at }));
}

fn measure(cx: &mut Context, peer: Peer, question: TimeQuestion) {
    let (now, took) = (cx.now, cx.clock().now.since(Moment(question.asked_at)));
    // A longer one measured a pause at either end. Timeouts grow with the round trip, and a peer
    // that is silent is not measured again.
    let took = took.min(cx.tuning.round_trip_max());
    if let Some(link) = cx.peers.links.get_mut(&peer)
        && question.boot == cx.boot
    {
        link.round_trips.retain(|(at, _)| now.since(*at) < MEMORY);
        link.round_trips.push_back((now, took));
        let mut times = Vec::from_iter(link.round_trips.iter().map(|(_, took)| *took));
        times.sort_unstable();
        (link.shortest, link.median) = (Some(times[0]), Some(times[(times.len() - 1) / 2]));
        if let Peer::Voter(_) = peer {
            cx.peers.find_crowded_voter(now, cx.tuning.voter_fanout);
        }
    }
}
