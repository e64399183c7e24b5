//! An edge: no vote and no disk. It loads a voter's checkpoint, then follows durable entries by
//! index from whichever node feeds it, and feeds other edges in turn.

mod direct;
mod extent_poll;
mod history;
mod image;
mod lateness;
mod log_hold;
mod no_room;
mod past;
mod report;
mod source;
mod status;
mod successor;
mod upstream;
mod way;

use std::time::Duration;

use bytes::Bytes;
use worldkeep_log::Position;
use worldkeep_schema::{DecodeError, Moment, WorldId};

use crate::apply_gate::ApplyGate;
use crate::apply_progress::ProgressReporter;
use crate::contacts::Contacts;
use crate::context::Context;
use crate::feed::Feed;
use crate::inputs::Inputs;
use crate::log::{ReplicaLog, weight};
use crate::roster::Roster;
use crate::uplink::send_receipt;
use crate::voter::RememberedCommits;
use crate::voter::{Clocks, Timekeepers};
use crate::wire::{self, Condition, LogExtent, Message, Received, SourceStatus};
use crate::{CommandError, Config, EdgeId, Effect, Event, Fatal, Peer, VoterId};
use direct::Direct;
use extent_poll::ExtentPoll;
use history::{Match, compare};
use image::Bootstrap;
pub use log_hold::HoldReceipts;
use log_hold::LogHold;
use past::{PastSearch, PastWait};
use upstream::Upstream;
pub(crate) use way::{longest_waits, overdue_beside_stalls};

pub(crate) struct Edge {
    id: EdgeId,
    roster: Option<Roster>,
    contacts: Contacts,
    /// When a voter of this edge's world last spoke.
    voter_heard_at: Moment,
    next_look_at_copies: Moment,
    upstream: Upstream,
    direct: Direct,
    bootstrap: Option<Bootstrap>,
    no_room: Option<no_room::NoRoom>,
    /// Whether it is to skip as little of the world's history as it can.
    wants_past: bool,
    log_hold: Option<LogHold>,
    /// Whether it only keeps up that hold.
    follows_nothing: bool,
    past_search: Option<PastSearch>,
    /// Only an archive has one.
    past_wait: Option<PastWait>,
    /// The token to reply with.
    catching_up: Option<(u64, ExtentPoll)>,
    log: ReplicaLog,
    /// They end where the log does, and reach back past pruning and the last image.
    remembered_commits: RememberedCommits,
    /// A voter's remembered commits, until they are joined to those of the image that it sends.
    earlier: Option<RememberedCommits>,
    gate: ApplyGate,
    feed: Feed,
    inputs: Inputs,
    reporter: ProgressReporter,
    clocks: Clocks,
    /// The term in which a commit index was last heard.
    sighted_term: u64,
}

impl Edge {
    pub fn new(cx: &mut Context, config: &Config, relay_address: Option<String>) -> Self {
        let id = EdgeId(config.boot);
        let mut edge = Self {
            id,
            roster: None,
            contacts: Contacts::of_edge(config),
            voter_heard_at: cx.now,
            next_look_at_copies: cx.now,
            upstream: Upstream::new(id, relay_address),
            direct: Direct::default(),
            bootstrap: None,
            no_room: None,
            wants_past: false,
            log_hold: None,
            follows_nothing: false,
            past_search: None,
            past_wait: None,
            catching_up: None,
            log: ReplicaLog::default(),
            remembered_commits: RememberedCommits::default(),
            earlier: None,
            gate: ApplyGate::default(),
            feed: Feed::default(),
            inputs: Inputs::default(),
            reporter: ProgressReporter::default(),
            clocks: Clocks::default(),
            sighted_term: 0,
        };
        edge.keep_links(cx);
        edge
    }

    pub fn clocks(&self) -> &Clocks {
        &self.clocks
    }

    pub fn id(&self) -> EdgeId {
        self.id
    }

    pub fn want_past(&mut self) {
        self.wants_past = true;
    }

    pub fn wait_for_past(&mut self) {
        self.want_past();
        self.past_wait.get_or_insert_default();
    }

    pub fn wait_for_image_up_to(&mut self, index: u64) {
        self.want_past();
        self.past_wait.get_or_insert_default().stored = Some(index);
    }

    pub fn resume(&mut self, cx: &mut Context, world: WorldId, position: Position) {
        cx.world = Some(world);
        self.gate.start_after(cx, position);
        self.start_log_after(position);
    }

    fn start_log_after(&mut self, position: Position) {
        self.log = ReplicaLog::starting_after(position);
        self.remembered_commits = RememberedCommits::default().ending_at(position);
    }

    pub fn boundary(&self) -> Position {
        self.gate.boundary()
    }

    pub fn hold_log(&mut self, cx: &mut Context, run: u64, stored: u64) {
        self.log_hold = Some(LogHold::new(cx, run, stored));
    }

    pub fn hold_receipts(&self) -> HoldReceipts {
        let receipts = |hold: &LogHold| hold.receipts(&self.contacts, self.majority());
        (self.log_hold.as_ref()).map_or(HoldReceipts::TooFew, receipts)
    }

    pub fn follow_nothing(&mut self, cx: &mut Context, world: Option<WorldId>) {
        (self.follows_nothing, cx.world) = (true, world);
    }

    pub fn lacks_answers(&self) -> bool {
        (self.catching_up.as_ref())
            .is_some_and(|(_, extent_poll)| extent_poll.confirmed_bound(self.majority()).is_none())
    }

    pub fn catch_up(&mut self, cx: &mut Context, token: u64) {
        self.catching_up = Some((token, ExtentPoll::new(cx, self.gate.boundary())));
    }

    pub fn handle(&mut self, cx: &mut Context, event: Event) {
        if let (Event::LinkUp(Peer::Voter(voter)), Some(hold)) = (&event, &mut self.log_hold) {
            hold.link_up(cx, *voter);
        }
        match event {
            _ if self.follows_nothing => {}
            Event::LinkUp(peer) => {
                self.upstream.link_up(cx, peer, &self.remembered_commits);
                // It can be back, with an old disk, before this edge has begun to search.
                if let Some(voter) = self.roster.as_ref().and_then(Roster::sole_voter) {
                    self.upstream.seek(cx, voter, &self.remembered_commits);
                }
                let source = self.bootstrap.as_ref().map(|it| it.download.source());
                if source.map(Peer::from) == Some(peer) && self.earlier.is_none() {
                    cx.send(peer, Message::AskRememberedCommits);
                }
            }
            Event::LinkDown(peer) => {
                self.upstream.link_down(peer);
                if let Peer::Edge(edge) = peer {
                    self.feed.forget(edge);
                }
            }
            Event::Inputs(inputs) => self.inputs.push(inputs),
            Event::Checksum { position, checksum } => self.gate.checksums.taken(position, checksum),
            Event::Reached(watermark) => self.gate.reached(watermark),
            Event::FormatLevel(level) => cx.format_level = level,
            Event::Lease(lease) => self.reporter.set_lease(lease),
            Event::Clients(clients) => self.reporter.set_clients(clients),
            Event::Command { token, .. } => {
                cx.emit(Effect::Reply {
                    token,
                    result: Err(CommandError::NotVoter),
                });
            }
            Event::Message { .. }
            | Event::Arriving(_)
            | Event::Stalled(_)
            | Event::TraceBegins(_)
            | Event::TraceEnds { .. }
            | Event::Misdialled(_)
            | Event::Disk(_)
            | Event::Freed(_)
            | Event::Compiling(_)
            | Event::WorldBytesMax(_)
            | Event::Propose { .. }
            | Event::ImageChunk { .. } => {}
        }
    }

    /// A stray voter of another world is ignored, unless those of this one have gone.
    pub fn heard_other_world(&mut self, cx: &mut Context, from: Peer) {
        let abandoned = cx.now.since(self.voter_heard_at) > cx.tuning.contact_timeout;
        if matches!(from, Peer::Voter(id) if !self.contacts.is_follower(id))
            && abandoned
            && !(self.gate.is_serving() || self.follows_nothing)
        {
            cx.stop(Fatal::WorldChanged);
        }
    }

    pub fn receive(
        &mut self,
        cx: &mut Context,
        from: Peer,
        received: Received,
    ) -> Result<(), DecodeError> {
        let Received {
            world,
            message,
            payload,
            ..
        } = received;
        if let Peer::Voter(voter) = from
            && !self.contacts.is_follower(voter)
        {
            self.voter_heard_at = cx.now;
            // An answer must not set off the next question.
            if !matches!(message, Message::Time(..)) {
                self.clocks.heard(cx, voter);
            }
        }
        match (from, message) {
            (Peer::Voter(voter), Message::Time(question, wall)) => {
                self.clocks.answered(cx, voter, question, wall);
                self.clocks.agree(cx.clock());
            }
            (Peer::Voter(voter), Message::Offer(offer)) => self.offered(cx, voter, world, offer),
            (
                Peer::Voter(_),
                Message::Chunk {
                    manifest,
                    chunk,
                    found,
                },
            ) => {
                if let Some(bootstrap) = &mut self.bootstrap {
                    bootstrap
                        .download
                        .receive(cx, manifest, chunk, found.then_some(payload));
                }
            }
            (Peer::Voter(_), Message::RememberedCommits(_, remembered_commits)) => {
                self.earlier = Some(remembered_commits)
            }
            (
                _,
                Message::Feed {
                    after,
                    source_status,
                    condition,
                },
            ) => self.fed(cx, from, after.0, (source_status, condition.0), &payload)?,
            (_, Message::Redirect { to, address }) => {
                self.upstream.redirected(cx, from, to, address)
            }
            (Peer::Voter(voter), Message::Checksums(checksums)) => {
                let majority = self.majority();
                if let Some(index) = self.gate.checksums.compare(voter, checksums, majority) {
                    cx.stop(Fatal::Diverged(index));
                }
            }
            (Peer::Voter(voter), Message::Extent(extent)) => self.hear_extent(cx, voter, &extent),
            (_, Message::Receipt(total)) => {
                let round_trip = cx.peers.round_trip(from).unwrap_or_default();
                let to_source = self.upstream.source(from).map(|source| &mut source.uplink);
                if let Some(uplink) = to_source.or(self.direct.uplink_to(from)) {
                    uplink.receipt(cx, total, round_trip);
                }
            }
            (_, Message::PartsMissing { name, offset }) => {
                self.inputs.parts_missing(from, name, offset)
            }
            (_, Message::TooOld) => self.upstream.abandon(cx, from),
            (
                Peer::Edge(edge),
                Message::Follow {
                    after,
                    is_main,
                    relay_address,
                },
            ) => self.feed.follow(cx, edge, after, is_main, relay_address),
            (Peer::Edge(edge), Message::Report(report)) => {
                send_receipt(cx, edge, report.calls);
                self.feed.report(cx, edge, report);
                self.inputs.push_joined(None, payload);
            }
            (Peer::Edge(_), Message::Part(part)) => self.inputs.push_part(cx, from, part, &payload),
            (Peer::Edge(_), Message::Progress(progress)) => self.reporter.push(cx, progress),
            (Peer::Edge(edge), Message::Leave) => self.feed.forget(edge),
            _ => cx.counters.messages_refused += 1,
        }
        Ok(())
    }

    fn majority(&self) -> usize {
        self.roster.as_ref().map_or(2, Roster::majority)
    }

    fn learn_roster(&mut self, cx: &mut Context, theirs: Roster) {
        let roster = Roster::merged(self.roster.as_ref(), theirs);
        if let Some((_, extent_poll)) = &mut self.catching_up
            && self.roster.as_ref() != Some(&roster)
        {
            extent_poll.roster_changed(cx);
        }
        self.clocks.go_by(match roster.sole_voter() {
            Some(_) => Timekeepers::SoleVoter,
            None => Timekeepers::AnyTwo,
        });
        self.roster = Some(roster);
        self.keep_links(cx);
    }

    fn hear_extent(&mut self, cx: &mut Context, voter: VoterId, extent: &LogExtent) {
        let theirs = extent.roster.as_ref();
        if let Some(theirs) = theirs {
            self.learn_roster(cx, theirs.clone());
        }
        let counts =
            |ours: &Roster| ours.seat(voter).is_some() && theirs.is_none_or(|it| it == ours);
        if self.roster.as_ref().is_some_and(counts) {
            let catching_up = self.catching_up.as_mut().map(|(_, poll)| poll);
            let searching = self.past_search.as_mut().map(|it| &mut it.extent_poll);
            for extent_poll in searching.into_iter().chain(catching_up) {
                extent_poll.answered(voter, extent);
            }
            (self.log_hold.iter_mut()).for_each(|hold| hold.answered(voter, extent));
        }
    }

    fn fed(
        &mut self,
        cx: &mut Context,
        from: Peer,
        after: Position,
        (source_status, condition): (SourceStatus, Option<Condition>),
        payload: &Bytes,
    ) -> Result<(), DecodeError> {
        let entries = wire::decode_entries(payload, after, u64::MAX)?;
        let end = self.log.end().index;
        let known = entries.partition_point(|entry| entry.position.index <= end);
        let last_known = entries[..known].last().map_or(after, |last| last.position);
        match compare(&self.log, last_known) {
            Match::Same => {}
            Match::TooNewToTell => {
                if let Some(source) = self.upstream.source(from) {
                    source.found_gap(cx);
                }
                return Ok(());
            }
            Match::TooOldToTell => return Ok(()),
            Match::Differs if self.upstream.source(from).is_none() => return Ok(()),
            // Only a voter that is in touch with the primary has the last word.
            Match::Differs if matches!(from, Peer::Voter(_)) && source_status.route.is_some() => {
                cx.stop(Fatal::HistoryChanged);
                return Ok(());
            }
            Match::Differs => {
                self.upstream.abandon(cx, from);
                return Ok(());
            }
        }
        let (tip, alone_millis) = (
            source_status.route.map(|_| source_status.tip),
            source_status.alone_millis,
        );
        let term = source_status.term;
        let last = after.index + entries.len() as u64;
        let bytes = entries.iter().map(weight).sum();
        if !self
            .upstream
            .accept(cx, from, (source_status, condition), last, bytes)
        {
            return Ok(());
        }
        self.gate.accompanied(cx, alone_millis);
        if let Some(tip) = tip {
            // What was heard in another term may have been erased since, and will never come.
            if std::mem::replace(&mut self.sighted_term, term) != term {
                self.gate.limit_sightings(tip);
            }
            self.gate.sight(cx, tip);
        }
        if self.log.is_congested(&cx.tuning) {
            return Ok(());
        }
        for entry in entries.into_iter().skip(known) {
            self.log.append(entry);
        }
        self.remembered_commits
            .extend(&self.log, self.log.end().index);
        self.remembered_commits.keep_terms(cx.tuning.terms_kept_max);
        Ok(())
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if let Some(hold) = &mut self.log_hold {
            hold.advance(cx, &self.contacts);
        }
        self.look_for_successor(cx);
        if self.follows_nothing {
            return;
        }
        self.load_image(cx);
        if let Some(earlier) = self.earlier.take_if(|_| self.bootstrap.is_none()) {
            self.remembered_commits = self.remembered_commits.preceded_by(&earlier);
        }
        let end = self.log.end().index;
        if !self.gate.has_room(cx) || self.bootstrap.is_some() {
            self.upstream.sources().for_each(|source| source.excuse());
        }
        if self.bootstrap.is_none() {
            self.upstream.advance(
                cx,
                &self.contacts,
                self.roster.as_ref().map_or(0, Roster::version),
                Duration::from_millis(self.gate.alone_millis(cx).into()),
                &self.remembered_commits,
            );
        }
        if self.upstream.take_route_change(cx) {
            self.inputs.route_changed(cx);
        }
        // A message that takes long to come is no sign of being cut off.
        if (self.upstream.main())
            .is_some_and(|main| cx.is_recent(cx.peers.arriving_at(main), cx.tuning.heartbeat))
        {
            self.gate.accompanied(cx, 0);
        }
        let mut source_status = self.upstream.source_status_for_children(cx);
        source_status.alone_millis = self.gate.alone_millis(cx);
        source_status.route = source_status.route.map(|_| self.inputs.stamp());
        source_status.is_uplink_full = self.watch_uplink(cx);
        source_status.lagging |= self.gate.is_lagging(cx);
        self.feed
            .advance(cx, &self.log, end, &source_status, cx.tuning.fanout);
        self.gate.advance(cx, &self.log, end);
        self.forget_lack_of_room(cx);
        // Less often than a voter, since hundreds of edges ask the same three.
        let voters = self.contacts.members().iter();
        (self.gate).ask_for_checksums(cx, voters, cx.tuning.edge_checksum_period());
        if let Some(released) = self.gate.released() {
            self.log.evict(released, cx.tuning.tail_bytes);
            self.log.prune(self.log.evicted_through());
        }
        self.advance_past_search(cx);
        self.advance_catching_up(cx);
        self.report(cx, source_status.route.is_some() && !source_status.lagging);
    }

    fn advance_catching_up(&mut self, cx: &mut Context) {
        let Some(roster) = &self.roster else { return };
        let majority = self.majority();
        if let Some((token, extent_poll)) = &mut self.catching_up {
            if extent_poll.is_outdated() {
                *extent_poll = ExtentPoll::new(cx, self.gate.boundary());
            }
            // The caller keeps what it has until a later image is complete.
            let reached = Some(self.gate.boundary()).filter(|it| *it != Position::default());
            if extent_poll
                .confirmed_bound(majority)
                .is_some_and(|bound| reached >= Some(bound))
            {
                cx.emit(Effect::Reply {
                    token: *token,
                    result: Ok(()),
                });
                self.catching_up = None;
            } else {
                extent_poll.ask(cx, roster);
            }
        }
    }
}
