//! An edge's choice of source.
//!
//! A source is kept until a better one has answered, and all sources speak of the same durable
//! log, so a switch loses nothing. So an edge can afford to leave a source that is only a little
//! late, or a standby that has more than its share of edges.

use std::time::Duration;

use worldkeep_schema::Moment;

use crate::context::Context;
use crate::roster::Contacts;
use crate::wire::{Beacon, Message, Offer};
use crate::{EdgeId, Effect, Peer, VoterId};

/// An edge this far down starts again from a voter.
const DEPTH_MAX: usize = 12;

pub(super) struct Upstream {
    id: EdgeId,
    relay_address: Option<String>,
    source: Option<Source>,
    /// The last beacon from any source.
    beacon: Beacon,
    /// The source and its route when sessions were last told to send again.
    announced: Option<(Peer, u64)>,
    /// The edge that the source pointed at, which has not fed this one yet.
    invitation: Option<Invitation>,
    searching_since: Option<Moment>,
    sought_at: Option<Moment>,
    next_comparison: Moment,
    /// When the primary first answered in this search.
    primary_offered_at: Option<Moment>,
}

struct Source {
    peer: Peer,
    /// `None` once its link has broken.
    heard_at: Option<Moment>,
    /// When it last had a route and was not lagging.
    sound_at: Moment,
    /// Whether `Upstream::beacon` came from it.
    has_fed: bool,
    rewound_at: Option<Moment>,
}

struct Invitation {
    edge: EdgeId,
    expires: Moment,
    next_ask: Moment,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Need {
    Nothing,
    /// The source is a standby that works, but the other may have fewer edges.
    IdlerStandby,
    /// The source works, but is the primary, which has better things to do.
    Standby,
    /// The source's beacon is overdue.
    OtherStandby,
    AnyVoter,
}

impl Upstream {
    pub fn new(id: EdgeId, relay_address: Option<String>) -> Self {
        Self {
            id,
            relay_address,
            source: None,
            beacon: Beacon::default(),
            announced: None,
            invitation: None,
            searching_since: None,
            sought_at: None,
            next_comparison: Moment::default(),
            primary_offered_at: None,
        }
    }

    pub fn source(&self) -> Option<Peer> {
        self.source.as_ref().map(|source| source.peer)
    }

    /// The commit index of a working primary, if the last beacon had one.
    pub fn tip(&self) -> Option<u64> {
        self.beacon.route.map(|_| self.beacon.tip)
    }

    pub fn beacon_for_children(&self, cx: &Context) -> Beacon {
        let mut beacon = self.beacon.clone();
        if !self
            .source
            .as_ref()
            .is_some_and(|source| source.has_fed && source.is_alive(cx))
        {
            beacon.route = None;
        }
        beacon.path.push(self.id);
        beacon
    }

    fn need(&self, cx: &Context) -> Need {
        let Some(source) = self.source.as_ref().filter(|source| source.is_alive(cx)) else {
            return Need::AnyVoter;
        };
        let (grace, is_primary) = match source.peer {
            Peer::Voter(voter) => (Duration::ZERO, self.beacon.primary == Some(voter)),
            // A relay in trouble mends its own way up. Leaving at once would send whole branches
            // to the voters in every failover.
            Peer::Edge(_) => (cx.tuning.patience(), false),
        };
        if !source.has_fed {
            Need::Nothing
        } else if !is_sound(&self.beacon) && cx.now.since(source.sound_at) >= grace {
            Need::AnyVoter
        } else if !cx.is_recent(source.heard_at(cx), source.silence_max(cx)) {
            Need::OtherStandby
        } else if is_primary {
            Need::Standby
        } else if matches!(source.peer, Peer::Voter(_)) {
            Need::IdlerStandby
        } else {
            Need::Nothing
        }
    }

    pub fn has_searched(&self, cx: &Context, duration: Duration) -> bool {
        self.searching_since
            .is_some_and(|since| cx.now.since(since) >= duration)
    }

    pub fn search_afresh(&mut self) {
        (
            self.searching_since,
            self.sought_at,
            self.primary_offered_at,
        ) = (None, None, None);
    }

    pub fn would_take(&mut self, cx: &Context, voter: VoterId, offer: &Offer) -> bool {
        let is_other_standby = !offer.is_primary && self.source() != Some(voter.into());
        let is_settled = self.invitation.is_none();
        offer.current
            && match self.need(cx) {
                Need::Nothing => false,
                Need::IdlerStandby => {
                    let is_idler =
                        offer.has_room && offer.children < self.beacon.children.saturating_sub(1);
                    is_other_standby && is_settled && is_idler
                }
                Need::Standby => is_other_standby && is_settled,
                Need::OtherStandby => is_other_standby,
                // A new primary is ready before its standbys are, so they get one more round.
                Need::AnyVoter if offer.is_primary => {
                    cx.now.since(*self.primary_offered_at.get_or_insert(cx.now))
                        >= cx.tuning.heartbeat / 2
                }
                Need::AnyVoter => true,
            }
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        contacts: &Contacts,
        roster_version: u64,
        end: u64,
    ) {
        let need = self.need(cx);
        self.searching_since =
            (need == Need::AnyVoter).then(|| self.searching_since.unwrap_or(cx.now));
        self.primary_offered_at.take_if(|_| need != Need::AnyVoter);
        let period = match need {
            // Hundreds of edges may be waiting for a world to be founded.
            Need::AnyVoter if self.has_searched(cx, cx.tuning.contact_timeout) => {
                Some(cx.tuning.election_timeout)
            }
            Need::AnyVoter | Need::OtherStandby => Some(cx.tuning.heartbeat),
            // An edge that misses a replacement may soon know no voter that is left.
            _ if self.beacon.roster_version > roster_version => Some(cx.tuning.heartbeat),
            Need::Nothing => None,
            Need::IdlerStandby => self.is_time_to_compare(cx).then_some(Duration::ZERO),
            Need::Standby => Some(cx.tuning.patience()),
        };
        if let Some(source) = &self.source
            && let Some(heard_at) = source.heard_at(cx)
        {
            cx.is_due(heard_at + source.silence_max(cx));
        }
        if let Some(period) = period
            && self.sought_at.is_none_or(|at| cx.is_due(at + period))
        {
            self.sought_at = Some(cx.now);
            // The first standby to answer is taken, so the order spreads the edges over them.
            let mut voters: Vec<_> = contacts.members().iter().map(|member| member.id).collect();
            cx.rng.shuffle(&mut voters);
            voters
                .into_iter()
                .for_each(|voter| cx.send(voter, Message::Seek));
        }
        if let Some(invitation) = &mut self.invitation {
            let edge = invitation.edge;
            if cx.now >= invitation.expires {
                self.withdraw(cx);
            } else if cx.tick(&mut invitation.next_ask, cx.tuning.heartbeat) {
                self.ask(cx, edge.into(), end);
            }
        }
    }

    /// Edges that compared at the same moment would all move.
    fn is_time_to_compare(&mut self, cx: &mut Context) -> bool {
        let is_time = cx.now >= self.next_comparison && self.beacon.children > 1;
        if is_time {
            self.next_comparison = cx.now + cx.jitter(2 * cx.tuning.patience());
        }
        is_time
    }

    fn ask(&self, cx: &mut Context, peer: Peer, after: u64) {
        cx.send(
            peer,
            Message::Follow {
                after,
                relay_address: self.relay_address.clone(),
            },
        );
    }

    pub fn follow(&mut self, cx: &mut Context, peer: Peer, after: u64) {
        if self.source() != Some(peer) {
            self.leave(cx);
        }
        self.adopt(cx, peer);
        self.ask(cx, peer, after);
    }

    fn adopt(&mut self, cx: &mut Context, peer: Peer) {
        self.next_comparison = cx.now + cx.jitter(2 * cx.tuning.patience());
        self.primary_offered_at = None;
        self.announced = None;
        self.source = Some(Source {
            peer,
            heard_at: Some(cx.now),
            sound_at: cx.now,
            has_fed: false,
            rewound_at: None,
        });
    }

    /// Whether to tell `peer` of the gap that its message has shown.
    pub fn should_rewind(&mut self, cx: &Context, peer: Peer) -> bool {
        let Some(source) = self.source.as_mut().filter(|source| source.peer == peer) else {
            return false;
        };
        source.heard_at = Some(cx.now);
        // Every message behind a lost one shows the same gap.
        let is_news = !cx.is_recent(source.rewound_at, source.silence_max(cx));
        if is_news {
            source.rewound_at = Some(cx.now);
        }
        is_news
    }

    pub fn leave(&mut self, cx: &mut Context) {
        self.withdraw(cx);
        if let Some(source) = self.source.take() {
            part_from(cx, source.peer);
        }
    }

    fn withdraw(&mut self, cx: &mut Context) {
        if let Some(invitation) = self.invitation.take() {
            part_from(cx, invitation.edge.into());
        }
    }

    fn is_invited_by(&self, peer: Peer) -> bool {
        self.invitation
            .as_ref()
            .is_some_and(|invitation| peer == invitation.edge.into())
    }

    /// Gives up on a peer that cannot feed this edge.
    pub fn abandon(&mut self, cx: &mut Context, peer: Peer) {
        if self.source() == Some(peer) {
            self.leave(cx);
        } else if self.is_invited_by(peer) {
            self.withdraw(cx);
        }
    }

    pub fn redirected(&mut self, cx: &mut Context, from: Peer, edge: EdgeId, address: String) {
        if self.source() == Some(from)
            && self.invitation.is_none()
            && edge != self.id
            && from != edge.into()
        {
            cx.emit(Effect::Dial {
                peer: edge.into(),
                address,
            });
            self.invitation = Some(Invitation {
                edge,
                expires: cx.now + cx.tuning.patience(),
                next_ask: cx.now,
            });
        }
    }

    /// Takes note of a feed message, and returns whether it came from the source.
    pub fn accept(&mut self, cx: &mut Context, from: Peer, beacon: Beacon) -> bool {
        if beacon.path.contains(&self.id) || beacon.path.len() >= DEPTH_MAX {
            self.abandon(cx, from);
            return false;
        }
        if self.is_invited_by(from) && is_sound(&beacon) {
            self.invitation = None;
            self.leave(cx);
            self.adopt(cx, from);
        }
        let Some(source) = self.source.as_mut().filter(|source| source.peer == from) else {
            return false;
        };
        source.heard_at = Some(cx.now);
        source.has_fed = true;
        if is_sound(&beacon) {
            source.sound_at = cx.now;
        }
        self.beacon = beacon;
        true
    }

    /// Whether the last accepted beacon showed a new way to the primary.
    pub fn take_route_change(&mut self) -> bool {
        let route = self.source().zip(self.beacon.route);
        route.is_some() && std::mem::replace(&mut self.announced, route) != route
    }

    /// While it has not, inputs may be dropped: sessions send theirs again once it has.
    pub fn has_announced_route(&self) -> bool {
        self.announced.is_some()
    }

    pub fn link_up(&mut self, cx: &mut Context, peer: Peer, end: u64) {
        if self.source() == Some(peer) {
            self.announced = None;
            self.ask(cx, peer, end);
        } else if self.is_invited_by(peer) {
            self.ask(cx, peer, end);
        } else if matches!(peer, Peer::Voter(_)) && self.need(cx) == Need::AnyVoter {
            cx.send(peer, Message::Seek);
        }
    }

    pub fn link_down(&mut self, peer: Peer) {
        if let Some(source) = self.source.as_mut().filter(|source| source.peer == peer) {
            source.heard_at = None;
            self.announced = None;
        }
    }
}

impl Source {
    /// Bytes of an unfinished message count.
    fn heard_at(&self, cx: &Context) -> Option<Moment> {
        self.heard_at
            .and(self.heard_at.max(cx.peers.arriving_at(self.peer)))
    }

    /// A lost packet silences a link for a round trip or two.
    fn silence_max(&self, cx: &Context) -> Duration {
        cx.tuning.overdue() + 2 * cx.peers.round_trip(self.peer).unwrap_or_default()
    }

    fn is_alive(&self, cx: &Context) -> bool {
        let limit = self.silence_max(cx) + cx.tuning.election_timeout - cx.tuning.heartbeat / 2;
        cx.is_recent(self.heard_at(cx), limit)
    }
}

fn is_sound(beacon: &Beacon) -> bool {
    beacon.route.is_some() && !beacon.lagging
}

fn part_from(cx: &mut Context, peer: Peer) {
    cx.send(peer, Message::Leave);
    if let Peer::Edge(_) = peer {
        cx.emit(Effect::HangUp(peer));
    }
}
