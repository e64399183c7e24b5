//! An edge's choice of sources.
//!
//! The main source always sends the feed. An edge that a voter feeds also keeps a second one, which
//! sends a copy while its link has room, and the edge takes each entry from whichever is first. All
//! sources speak of the same durable log, so the two can change places at any time, and every
//! change of source that is not forced goes by way of the second place.

use std::collections::BTreeMap;
use std::time::Duration;

use worldkeep_log::Position;
use worldkeep_schema::Moment;

use super::lateness::{SHUNNED_MAX, Shunned, Tips};
use super::source::Source;
use super::way::{self, Way, nearly};
use crate::contacts::Contacts;
use crate::context::Context;
use crate::voter::RememberedCommits;
use crate::wire::{Condition, Message, Offer, SourceStatus};
use crate::{EdgeId, Effect, LinkOp, Peer, VoterId};

/// An edge this far down starts again from a voter.
const DEPTH_MAX: usize = 12;
/// An edge below a relay asks the voters for room at least once in so many reviews.
const REVIEWS_PER_RETURN_MAX: u32 = 64;

pub(super) struct Upstream {
    id: EdgeId,
    relay_address: Option<String>,
    main: Option<Source>,
    second: Option<Source>,
    tips: Tips,
    shunned: Shunned,
    /// The last source status from a main source.
    source_status: SourceStatus,
    /// The main source and its route when sessions were last told to send again.
    announced: Option<(Peer, u64)>,
    /// The edge that the main source pointed at, which has not fed this one yet.
    invitation: Option<Invitation>,
    /// The last relay that was left for being slow, and when.
    slow_relay: Option<(Peer, Moment)>,
    searching_since: Option<Moment>,
    sought_at: Option<Moment>,
    /// How long after that an edge with a working voter asks again. It is random, since edges that
    /// asked together would all move.
    review_after: Duration,
    /// Below a relay it waits so many times as long. That doubles whenever it is sent down, since a
    /// voter may have room only because edges keep leaving it for being late.
    reviews_per_return: u32,
    /// When a voter that is not the first choice first answered in this search.
    makeshift_offered_at: Option<Moment>,
    /// The last commit that each voter has named in an offer.
    commits: BTreeMap<VoterId, Position>,
}

struct Invitation {
    edge: EdgeId,
    expires: Moment,
    next_ask: Moment,
}

impl Upstream {
    pub fn new(id: EdgeId, relay_address: Option<String>) -> Self {
        Self {
            id,
            relay_address,
            main: None,
            second: None,
            tips: Tips::default(),
            shunned: Shunned::default(),
            source_status: SourceStatus::default(),
            announced: None,
            invitation: None,
            slow_relay: None,
            searching_since: None,
            sought_at: None,
            review_after: Duration::ZERO,
            reviews_per_return: 1,
            makeshift_offered_at: None,
            commits: BTreeMap::new(),
        }
    }

    pub fn main(&self) -> Option<Peer> {
        self.main.as_ref().map(|source| source.peer)
    }

    pub fn second(&self) -> Option<Peer> {
        self.second.as_ref().map(|source| source.peer)
    }

    /// Below a relay there is none: a relay joins calls with its own, so a copy could not be told.
    pub fn primary_beyond_sources(&self) -> Option<Peer> {
        let main = self.main.as_ref().filter(|main| main.is_voter())?;
        let primary = Peer::from(main.source_status.as_ref()?.primary?);
        (main.peer != primary && self.second() != Some(primary)).then_some(primary)
    }

    /// The main one first.
    pub fn sources(&mut self) -> impl Iterator<Item = &mut Source> {
        self.main.iter_mut().chain(&mut self.second)
    }

    pub fn source(&mut self, peer: Peer) -> Option<&mut Source> {
        self.sources().find(|source| source.peer == peer)
    }

    pub fn source_status_for_children(&self, cx: &Context) -> SourceStatus {
        let mut source_status = self.source_status.clone();
        match (self.main.as_ref()).filter(|main| main.source_status.is_some() && main.is_alive(cx))
        {
            Some(main) => {
                source_status.distance_micros = main.round_trip_to_primary(cx).as_micros() as u32
            }
            None => source_status.route = None,
        }
        source_status.is_last_resort = false;
        source_status.path.push(self.id);
        source_status
    }

    fn is_searching(&self, cx: &Context) -> bool {
        self.main.as_ref().is_none_or(|main| main.is_troubled(cx))
    }

    pub fn has_searched(&self, cx: &Context, duration: Duration) -> bool {
        self.searching_since
            .is_some_and(|since| cx.now.since(since) >= duration)
    }

    pub fn search_afresh(&mut self) {
        (
            self.searching_since,
            self.sought_at,
            self.makeshift_offered_at,
        ) = (None, None, None);
    }

    pub fn would_take(&mut self, cx: &Context, voter: VoterId, offer: &Offer) -> bool {
        let (peer, source_status) = (Peer::from(voter), &offer.source_status);
        let is_last_resort = source_status.is_last_resort;
        let offered = Way::by(cx, peer, Some(source_status), offer.condition.0);
        if let Some(source) = self.source(peer) {
            (source.children, source.has_room) = (Some(offer.children), offer.has_room);
        }
        if !offer.current {
            return false;
        }
        if self.is_searching(cx) {
            // Its feed may only be stalled, which asking again would not cure.
            if (self.main.as_ref()).is_some_and(|main| {
                main.peer == peer && main.is_alive(cx) && !main.has_lost_its_way(cx)
            }) {
                return false;
            }
            // A new primary is ready before its standbys are, so they get one more round.
            let primary = source_status
                .primary
                .map(|primary| way::length(cx, primary.into(), Duration::ZERO, true));
            let is_measured = source_status
                .primary
                .and_then(|primary| cx.peers.round_trip(primary))
                .is_some();
            let is_makeshift = is_last_resort || (is_measured && Some(offered.length) > primary);
            return !is_makeshift
                || cx
                    .now
                    .since(*self.makeshift_offered_at.get_or_insert(cx.now))
                    >= cx.tuning.heartbeat / 2;
        }
        let Some(main) = self.main.as_ref().filter(|main| main.works(cx)) else {
            return false;
        };
        let is_vacant = self
            .second
            .as_ref()
            .is_none_or(|second| second.is_troubled(cx));
        let (present, is_shunned) = (main.way(cx), !self.shunned.time_left(cx, peer).is_zero());
        let has_quicker = (self.second.as_ref().filter(|_| !is_vacant)).is_some_and(|it| {
            it.source_status.is_none() || it.way(cx).is_worth_a_move_from(present)
        });
        let is_quicker = !has_quicker && offered.is_worth_a_move_from(present);
        let may_go = main.is_voter()
            || (offer.has_room
                && is_vacant
                && !is_last_resort
                && !present.is_quicker_than(offered.remembered()));
        let is_nearer = offered.is_nearer_than(present) && (is_vacant || !is_shunned);
        let suits = is_vacant && offered.suits_second_place_beside(present);
        ![self.main(), self.second()].contains(&Some(peer))
            && self.invitation.is_none()
            && cx.peers.round_trip(peer).is_some()
            && (is_quicker || (may_go && (is_nearer || suits)))
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        contacts: &Contacts,
        roster_version: u64,
        alone: Duration,
        log: &RememberedCommits,
    ) {
        if let Some(main) = self.main.as_ref().filter(|it| it.is_slow_relay(cx)) {
            self.slow_relay = Some((main.peer, cx.now));
        }
        (self.slow_relay).take_if(|(_, left_at)| cx.now.since(*left_at) >= SHUNNED_MAX);
        self.order_sources(cx);
        let is_searching = self.is_searching(cx);
        self.searching_since = is_searching.then(|| self.searching_since.unwrap_or(cx.now));
        self.makeshift_offered_at.take_if(|_| !is_searching);
        let period = match &self.main {
            // Hundreds of edges may be waiting for a world to be founded.
            _ if self.has_searched(cx, cx.tuning.contact_timeout) => cx.tuning.election_timeout,
            _ if is_searching => cx.tuning.heartbeat,
            // It may be only its relay that is cut off, and then its clients can stay.
            _ if alone > cx.tuning.alone_max / 2 => cx.tuning.election_timeout,
            // An edge that misses a replacement may soon know no voter that is left.
            _ if self.source_status.roster_version > roster_version => cx.tuning.heartbeat,
            Some(main) if main.way(cx).is_delayed() => self.review_after / 2,
            Some(main) if main.is_voter() => self.review_after,
            _ => self.review_after * self.reviews_per_return,
        };
        if let Some(main) = &self.main {
            main.wake_when_overdue(cx);
        }
        if self.sought_at.is_none_or(|at| cx.is_due(at + period)) {
            self.sought_at = Some(cx.now);
            self.review_after =
                cx.tuning.source_review_min() + cx.jitter(cx.tuning.source_review_jitter());
            self.sources().for_each(|source| source.children = None);
            // The first standby to answer is taken, so the order spreads the edges over them.
            let mut voters: Vec<_> = contacts.members().iter().map(|member| member.id).collect();
            cx.rng.shuffle(&mut voters);
            (voters.into_iter()).for_each(|voter| self.seek(cx, voter, log));
        }
        if let Some(invitation) = &mut self.invitation {
            let edge = invitation.edge;
            if cx.now >= invitation.expires {
                self.withdraw(cx);
            } else if cx.tick(&mut invitation.next_ask, cx.tuning.heartbeat) {
                self.ask(cx, edge.into(), log.last().index);
            }
        }
    }

    /// Makes the better source the main one, and keeps the other only if it is nearly as good.
    fn order_sources(&mut self, cx: &mut Context) {
        let Some(second) = &self.second else { return };
        let shunned = self.shunned.time_left(cx, second.peer);
        let is_late = (self.main.as_ref()).is_some_and(|it| it.is_later_than(cx, second, shunned));
        let is_better = |main: &Source| {
            let (its, ours) = (second.way(cx), main.way(cx));
            let is_idler = second.has_room
                && (second.children.zip(main.children))
                    .is_some_and(|(its, ours)| its < ours.saturating_sub(1));
            let is_better_placed = !main.is_voter()
                || its.is_nearer_than(ours)
                || (is_idler && !second.is_last_resort() && its.is_as_good_as(ours));
            let is_trusted = shunned.is_zero() && !second.lateness.is_late();
            main.is_troubled(cx) || is_late || (is_better_placed && is_trusted)
        };
        if second.works(cx) && self.main.as_ref().is_none_or(is_better) {
            if let Some(main) = self.main.as_ref().filter(|_| is_late) {
                self.shunned.add(cx, main.peer);
            }
            std::mem::swap(&mut self.main, &mut self.second);
            for source in self.sources() {
                source.children = None;
                source.report_at_once();
            }
            self.source_status = (self.main.as_ref())
                .and_then(|main| main.source_status.clone())
                .expect("it works");
        }
        let main = self.main.as_ref().filter(|main| main.works(cx));
        let is_useless = |second: &mut Source| {
            let suits = |main: &Source| {
                let (its, ours) = (second.way(cx), main.way(cx));
                its.suits_second_place_beside(ours) || its.is_worth_a_move_from(ours)
            };
            !second.is_voter()
                || second.is_gone(cx)
                || (second.works(cx) && main.is_some_and(|main| !suits(main)))
        };
        if let Some(second) = self.second.take_if(is_useless) {
            part_from(cx, second.peer);
        }
    }

    fn ask(&self, cx: &mut Context, peer: Peer, after: u64) {
        cx.send(
            peer,
            Message::Follow {
                after,
                is_main: self.second() != Some(peer),
                relay_address: self.relay_address.clone(),
            },
        );
    }

    /// Takes a voter for which [`Upstream::would_take`] holds.
    pub fn follow(&mut self, cx: &mut Context, peer: Peer, after: u64) {
        let replaced = if self.is_searching(cx) {
            self.withdraw(cx);
            self.second.take_if(|second| second.peer == peer);
            self.announced = None;
            self.makeshift_offered_at = None;
            self.main.replace(Source::new(cx, peer))
        } else {
            self.second.replace(Source::new(cx, peer))
        };
        if let Some(replaced) = replaced.filter(|replaced| replaced.peer != peer) {
            part_from(cx, replaced.peer);
        }
        self.ask(cx, peer, after);
    }

    pub fn leave(&mut self, cx: &mut Context) {
        self.withdraw(cx);
        for source in self.main.take().into_iter().chain(self.second.take()) {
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
        if self.is_invited_by(peer) || self.main() == Some(peer) {
            self.withdraw(cx);
        }
        for place in [&mut self.main, &mut self.second] {
            if place.take_if(|source| source.peer == peer).is_some() {
                part_from(cx, peer);
            }
        }
    }

    pub fn redirected(&mut self, cx: &mut Context, from: Peer, edge: EdgeId, address: String) {
        if self.main() == Some(from)
            && self.invitation.is_none()
            && edge != self.id
            && from != edge.into()
            && self.slow_relay.is_none_or(|(slow, _)| slow != edge.into())
        {
            cx.emit(Effect::Link(LinkOp::Dial {
                peer: edge.into(),
                address,
            }));
            self.invitation = Some(Invitation {
                edge,
                expires: cx.now + cx.tuning.redirect_time(),
                next_ask: cx.now,
            });
        }
    }

    /// Takes note of a feed message that ends at `last`. Returns whether it came from a source.
    pub fn accept(
        &mut self,
        cx: &mut Context,
        from: Peer,
        (source_status, condition): (SourceStatus, Option<Condition>),
        last: u64,
        bytes: usize,
    ) -> bool {
        if source_status.path.contains(&self.id) || source_status.path.len() >= DEPTH_MAX {
            self.abandon(cx, from);
            return false;
        }
        if self.is_invited_by(from) && source_status.is_sound() {
            self.consider_relay(cx, from, &source_status);
        }
        if self.main() == Some(from) {
            self.source_status = source_status.clone();
        }
        let is_main = self.main() == Some(from);
        let (source, other) = match is_main {
            true => (self.main.as_mut(), self.second.as_ref()),
            false => (self.second.as_mut(), self.main.as_ref()),
        };
        let Some(source) = source.filter(|source| source.peer == from) else {
            return false;
        };
        // Only a second source that already sends a copy is known to have room on its link.
        let is_excused = is_main && !other.is_some_and(|second| second.brings_entries(cx));
        let is_behind = self.tips.hear(cx, &source_status) && !is_excused;
        source.hear_condition(condition);
        source.fed(cx, source_status, last, bytes);
        let is_slower = other
            .filter(|it| it.works(cx))
            .is_some_and(|other| match is_main {
                true => other.way(cx).is_worth_a_move_from(source.way(cx)),
                false => other.way(cx).is_quicker_than(source.way(cx)),
            });
        source.lateness.note(cx, is_behind || is_slower);
        if is_slower && !is_main {
            self.shunned.is_still_late(cx, from);
        }
        true
    }

    /// Moves to the relay once its link is measured, unless that would be a detour. Then the
    /// invitation runs out, and the main source names another.
    fn consider_relay(&mut self, cx: &mut Context, relay: Peer, source_status: &SourceStatus) {
        let Some(hop) = cx.peers.round_trip(relay) else {
            return;
        };
        let present = self
            .main
            .as_ref()
            .map(|main| main.round_trip_to_primary(cx));
        if present.is_none_or(|present| hop + source_status.distance() <= nearly(present)) {
            if self.main.as_ref().is_some_and(Source::is_voter) {
                self.reviews_per_return = REVIEWS_PER_RETURN_MAX.min(2 * self.reviews_per_return);
            }
            self.invitation = None;
            self.leave(cx);
            self.main = Some(Source::new(cx, relay));
        }
    }

    /// Whether there is a new way to the primary.
    pub fn take_route_change(&mut self, cx: &Context) -> bool {
        let main = self.main.as_ref().filter(|main| main.is_alive(cx));
        let route = main.and_then(|main| Some((main.peer, main.source_status.as_ref()?.route?)));
        route.is_some() && std::mem::replace(&mut self.announced, route) != route
    }

    /// While it has not, inputs may be dropped: sessions send theirs again once it has.
    pub fn has_announced_route(&self) -> bool {
        self.announced
            .is_some_and(|(peer, _)| Some(peer) == self.main())
    }

    pub fn link_up(&mut self, cx: &mut Context, peer: Peer, log: &RememberedCommits) {
        self.announced.take_if(|(main, _)| *main == peer);
        if self.source(peer).is_some() || self.is_invited_by(peer) {
            self.ask(cx, peer, log.last().index);
        } else if let Peer::Voter(voter) = peer
            && self.is_searching(cx)
        {
            self.seek(cx, voter, log);
        }
    }

    pub fn seek(&self, cx: &mut Context, voter: VoterId, log: &RememberedCommits) {
        let commit = self.commits.get(&voter).copied().unwrap_or_default();
        cx.send(voter, Message::Seek(log.recent_and_around(&[commit])));
    }

    /// A voter that is far behind could not compare what it was told, and may be about to vote.
    pub fn note_commit(
        &mut self,
        cx: &mut Context,
        voter: VoterId,
        commit: Position,
        log: &RememberedCommits,
    ) {
        let known = self.commits.insert(voter, commit).unwrap_or_default();
        if known.term != commit.term && log.recent_and_around(&[commit]) != log.recent() {
            self.seek(cx, voter, log);
        }
    }

    pub fn link_down(&mut self, peer: Peer) {
        self.announced.take_if(|(main, _)| *main == peer);
        if let Some(source) = self.source(peer) {
            source.link_down();
        }
    }
}

fn part_from(cx: &mut Context, peer: Peer) {
    cx.send(peer, Message::Leave);
    if let Peer::Edge(_) = peer {
        cx.emit(Effect::Link(LinkOp::HangUp(peer)));
    }
}
