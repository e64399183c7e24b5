//! A voter: it keeps the log on disk, and is the primary, a standby, the spare or a copy.

mod absence;
mod advice;
mod behind;
mod calls;
mod checkpoints;
mod chunks;
mod claim;
mod clean_stop;
mod clocks;
mod commands;
mod commit_times;
mod consensus;
mod consent;
mod copier;
mod copy_requests;
mod disk;
mod early_commit;
mod edges;
mod election;
mod fork;
mod founding;
mod growth;
mod joining;
mod log_holds;
mod loss;
mod messages;
mod metadata;
mod newcomers;
mod other_history;
mod outbox;
mod placement;
mod primary;
mod profiles;
mod promotion;
mod purge;
mod raft_core;
mod raft_messages;
mod recovery;
mod remembered_commits;
mod repair;
mod reported_commit;
mod resends;
mod seat_change;
mod set_aside;
mod spare;
mod stand_in;
mod status;
mod store;
mod stranded;
mod sync_gap;
mod unsaved_log;

use std::collections::BTreeMap;

use worldkeep_log::{Position, Recovered};
use worldkeep_schema::Moment;

use crate::apply_gate::ApplyGate;
use crate::apply_progress::{ProgressReporter, ProgressTally};
use crate::contacts::Contacts;
use crate::context::Context;
use crate::feed::Feed;
use crate::inputs::Inputs;
pub(crate) use crate::participation::Participation;
use crate::roster::{Roster, Seat};
use crate::uplink::Uplink;
use crate::wire::{Added, Health, Message};
use crate::{Config, ConfigError, Event, Fatal, Peer, Place, Role, VOTERS, VoterId};
use absence::Absence;
use checkpoints::Checkpoints;
use chunks::{Loader, Uploads};
use claim::SeatClaims;
use clean_stop::CleanStop;
pub use clocks::CLOCK_ERROR_MAX;
pub(crate) use clocks::{Clocks, Timekeepers};
use commands::PendingCommand;
use commit_times::CommitTimes;
use consensus::{Consensus, Contact};
use copy_requests::CopyRequest;
use metadata::Lineage;
pub use metadata::{
    check_metadata, commit_of_log, level_of_log, world_of_checkpoint, world_of_log,
};
use placement::Placement;
use primary::Primary;
use purge::Purges;
use recovery::{Recovery, commits_to_compare};
pub(crate) use remembered_commits::RememberedCommits;
use repair::Repairs;
use spare::{Spare, is_spare};
use store::VoterStore;

pub(crate) struct Voter {
    store: VoterStore,
    claims: SeatClaims,
    phase: Phase,
    /// Whether the world was founded during this run.
    has_seen_no_world: bool,
    /// It has a new seat and still serves as it did as the spare, but has not yet caught up with a primary in that seat.
    is_taking_seat: bool,
    checkpoints: Checkpoints,
    loader: Option<Loader>,
    uploads: Uploads,
    log_holds: log_holds::LogHolds,
    repairs: Repairs,
    purges: Purges,
    gate: ApplyGate,
    feed: Feed,
    inputs: Inputs,
    uplink: Uplink,
    reporter: ProgressReporter,
    tally: ProgressTally,
    /// The contact that the route for inputs was last judged by.
    route: Option<Contact>,
    /// By the machine's own clock: when it last heard a working primary, or forgot what it had heard.
    in_touch_at: Moment,
    disk_full: bool,
    disks_spent: bool,
    next_space_check: Moment,

    contacts: Contacts,
    absences: [Absence; VOTERS],
    clocks: Clocks,
    commit_times: CommitTimes,
    placement: Placement,
    place: Place,
    profiles: profiles::Profiles,
    denials: other_history::Denials,
    set_aside: set_aside::SetAside,
    reported_commit: reported_commit::ReportedCommit,
    joining: joining::Joining,
    started_at: Moment,
    heard_at: BTreeMap<VoterId, Moment>,
    reports: BTreeMap<VoterId, advice::DiskReport>,
    /// The changes of seats that other voters have said are on their disks.
    confirmed_roster: Option<Roster>,
    next_query: Moment,
    /// Requests of other voters that wait for the disk, with their nonces.
    queries: BTreeMap<VoterId, u64>,
    copy_requests: BTreeMap<VoterId, CopyRequest>,
    /// The commits that each has named in its last query.
    askers_commits: BTreeMap<VoterId, Vec<Position>>,
    remembered_commits_asked_at: Option<Moment>,
    pending: Option<PendingCommand>,
    clean_stop: Option<CleanStop>,
    /// On the primary: the spare that last said it could take a seat, under which roster, and when.
    spare_ready_at: Option<(VoterId, u64, Moment)>,
    next_word_to_spare: Moment,
    seat_offered_at: Option<Moment>,
    candidacies: growth::Candidacies,
}

enum Phase {
    Recovering(Box<Recovery>),
    Running(Box<Consensus>),
    Spare(Box<Spare>),
}

impl Phase {
    fn first(cx: &mut Context, store: &VoterStore, contacts: &Contacts) -> Self {
        match is_spare(store, contacts) {
            true => Phase::Spare(Box::default()),
            false => Phase::Recovering(Box::new(Recovery::new(cx, store))),
        }
    }

    fn contact(&self) -> Option<Contact> {
        match self {
            Phase::Recovering(_) => None,
            Phase::Running(consensus) => consensus.contact(),
            Phase::Spare(spare) => spare.contact(),
        }
    }

    fn role(&self) -> Role {
        match self {
            Phase::Recovering(_) => Role::Recovering,
            Phase::Running(consensus) => consensus.role(),
            Phase::Spare(_) => Role::Spare,
        }
    }

    /// Set while this voter's writer runs.
    fn term_led(&self) -> Option<u64> {
        let primary = self.consensus()?.primary()?;
        primary.is_leading().then_some(primary.term)
    }

    fn consensus(&self) -> Option<&Consensus> {
        match self {
            Phase::Recovering(_) | Phase::Spare(_) => None,
            Phase::Running(consensus) => Some(consensus),
        }
    }

    fn primary_mut(&mut self) -> Option<&mut Primary> {
        match self {
            Phase::Recovering(_) | Phase::Spare(_) => None,
            Phase::Running(consensus) => consensus.primary_mut(),
        }
    }
}

impl Voter {
    pub fn new(
        cx: &mut Context,
        id: VoterId,
        config: &Config,
        disk: Recovered,
    ) -> Result<Self, ConfigError> {
        if config.listed().all(|member| member.id != id) {
            return Err(ConfigError::NotListed(id));
        }
        let store = VoterStore::open(cx, id, config.lists_copy(id), &disk)?;
        let mut contacts = Contacts::of_voter(config);
        if let Some(roster) = store.roster() {
            config.check_disk(id, roster, store.is_of_copy())?;
            contacts.follow_promotion(roster);
        }
        let repairs = Repairs::new(cx, &disk);
        let checkpoints = Checkpoints::new(disk.checkpoint, disk.older_checkpoint);
        let mut gate = ApplyGate::default();
        // A checkpoint holds only what committed, so it can load while the restart rule runs.
        let loader = checkpoints
            .manifest(cx)
            .map(|manifest| Loader::begin(cx, &mut gate, manifest));
        let mut voter = Self {
            claims: SeatClaims::new(cx, store.incarnations().of(id)),
            phase: Phase::first(cx, &store, &contacts),
            has_seen_no_world: false,
            is_taking_seat: false,
            store,
            checkpoints,
            loader,
            uploads: Uploads::default(),
            log_holds: log_holds::LogHolds::default(),
            repairs,
            purges: Purges::default(),
            gate,
            feed: Feed::default(),
            inputs: Inputs::default(),
            uplink: Uplink::default(),
            reporter: ProgressReporter::default(),
            tally: ProgressTally::default(),
            route: None,
            in_touch_at: cx.clock().now,
            disk_full: false,
            disks_spent: false,
            next_space_check: cx.now,
            contacts,
            absences: Default::default(),
            clocks: Clocks::default(),
            commit_times: CommitTimes::default(),
            placement: Placement::default(),
            place: config.place.clone(),
            profiles: Default::default(),
            denials: BTreeMap::new(),
            set_aside: Default::default(),
            reported_commit: Default::default(),
            joining: Default::default(),
            started_at: cx.now,
            heard_at: BTreeMap::new(),
            reports: BTreeMap::new(),
            confirmed_roster: None,
            next_query: cx.now,
            queries: BTreeMap::new(),
            copy_requests: BTreeMap::new(),
            askers_commits: BTreeMap::new(),
            remembered_commits_asked_at: None,
            pending: None,
            clean_stop: None,
            spare_ready_at: None,
            next_word_to_spare: cx.now,
            seat_offered_at: None,
            candidacies: Default::default(),
        };
        voter.keep_links(cx);
        Ok(voter)
    }

    pub fn clocks(&self) -> &Clocks {
        &self.clocks
    }

    pub fn id(&self) -> VoterId {
        self.store.id()
    }

    pub fn handle(&mut self, cx: &mut Context, event: Event) {
        match event {
            Event::LinkUp(Peer::Voter(voter)) => {
                self.claims.link_up(cx);
                match &mut self.phase {
                    Phase::Recovering(recovery) => recovery.link_up(cx),
                    // It may be restarting from a disk with an old roster.
                    Phase::Running(_) | Phase::Spare(_) => self.next_query = cx.now,
                }
                if self.primary_id(cx) == Some(voter) {
                    self.route = None;
                }
            }
            Event::LinkDown(Peer::Voter(voter)) => {
                self.claims.link_down(voter);
                self.profiles.link_down(voter);
                let seat = self.store.roster().and_then(|roster| roster.seat(voter));
                if let (Phase::Running(consensus), Some(seat)) = (&mut self.phase, seat) {
                    consensus.link_down(cx, seat);
                    self.absences[seat.0].link_down(cx);
                }
            }
            Event::LinkDown(Peer::Edge(edge)) => self.feed.forget(edge),
            Event::Misdialled(voter) => self.joining.hear_live_stranger(cx, voter),
            Event::Disk(done) => self.disk_answered(cx, done),
            Event::Propose { term, batch } => {
                if let Some(primary) = self.phase.primary_mut() {
                    primary.propose(term, batch);
                }
            }
            Event::Inputs(inputs) => self.inputs.push(inputs),
            Event::ImageChunk { image, chunk } => self.checkpoints.image_chunk(cx, image, chunk),
            Event::Checksum { position, checksum } => self.gate.checksums.taken(position, checksum),
            Event::Reached(watermark) => self.gate.reached(watermark),
            Event::Freed(bytes) => self.checkpoints.freed(bytes),
            Event::FormatLevel(level) => self.store.raise_format_level(cx, level),
            Event::Lease(lease) => self.reporter.set_lease(lease),
            Event::Command { token, command } => self.command(cx, token, command),
            Event::LinkUp(Peer::Edge(_))
            | Event::Message { .. }
            | Event::Arriving(_)
            | Event::TraceBegins(_)
            | Event::TraceEnds { .. } => {}
        }
    }

    fn learn(&mut self, cx: &mut Context, lineage: Lineage) {
        let id = self.store.id();
        if (self.store.roster()).is_some_and(|own| own.succeeds(&lineage.roster)) {
            return;
        }
        self.contacts.follow_promotion(&lineage.roster);
        if self.contacts.lists_copy(id) && lineage.roster.seat(id).is_some() {
            return cx.stop(Fatal::CopyHasSeat(id));
        }
        let may_be_spare = self.contacts.first_spare().is_some()
            && !Roster::merged(self.store.roster(), lineage.roster.clone()).has_expelled(id);
        if lineage.roster.shuts_out(id) && !may_be_spare && !self.store.is_of_copy() {
            return cx.stop(Fatal::Removed(id));
        }
        let before = self.store.roster().cloned();
        if before.is_some() && self.contacts.keep_shut_out_pair(cx, &lineage.roster) {
            self.next_query = cx.now;
        }
        let (tenure, was_sole_voter) = (self.store.tenure(), self.store.is_sole_voter());
        self.store.learn(cx, lineage);
        self.contacts.follow_growth(self.store.roster());
        let was_spare = matches!(self.phase, Phase::Spare(_));
        if was_spare != is_spare(&self.store, &self.contacts)
            || tenure.is_some() && tenure != self.store.tenure()
        {
            self.begin_afresh(cx);
        } else if was_sole_voter && !self.store.is_sole_voter() {
            self.note_growth(cx);
        } else if let (Phase::Running(consensus), Some(before), Some(after)) =
            (&mut self.phase, before, self.store.roster())
        {
            let holder = |roster: &Roster, seat| (roster.voter(seat), roster.tenure(seat));
            let changed = Seat::all().filter(|it| holder(&before, *it) != holder(after, *it));
            changed.for_each(|seat| consensus.seat_changed(cx, &self.store, seat));
        }
        self.keep_links(cx);
    }

    /// Of two voters, the higher dials. But nobody dials one that was replaced, so a voter that
    /// cannot serve also dials those that it does not hear, and may learn from them why. One that
    /// is [joining] dials both. Nobody may dial a twin either, so those links last until the claim
    /// to the seat is decided. All dial the copies, since one may have been promoted.
    fn keep_links(&mut self, cx: &mut Context) {
        let (id, now, missed_after) = (self.store.id(), cx.now, cx.tuning.missed_after());
        // A voter with its disk from before the promotion dials only the earlier world's voters.
        let is_promoted = (self.store.roster()).is_some_and(|it| !it.predecessors().is_empty());
        let is_missed = |other| {
            let heard_at = self.heard_at.get(&other).unwrap_or(&self.started_at);
            (!self.gate.is_serving() || is_promoted) && now.since(*heard_at) >= missed_after
        };
        let is_empty = self.store.lineage().is_none();
        let kept = Vec::from_iter(self.contacts.dialled().filter(|_| self.is_claiming()));
        let copies = Vec::from_iter(self.contacts.copies().map(|copy| copy.id));
        let is_needed = |other| {
            is_empty || is_missed(other) || kept.contains(&other) || copies.contains(&other)
        };
        let dials = |other| other < id || (other > id && is_needed(other));
        self.contacts.update(cx, self.store.roster(), dials);
    }

    /// The index up to which the log is known to be durable.
    fn durable(&self) -> u64 {
        let checkpointed = self.checkpoints.position().unwrap_or_default().index;
        match &self.phase {
            Phase::Running(consensus) => consensus.raft_core().commit(),
            Phase::Recovering(recovery) if !recovery.shows_commits() => checkpointed,
            Phase::Recovering(_) | Phase::Spare(_) => {
                checkpointed.max(self.store.committed().index)
            }
        }
    }

    /// The primary, if its writer runs and it was heard lately.
    pub fn primary_id(&self, cx: &Context) -> Option<VoterId> {
        let contact = self.phase.contact()?;
        let primary = self.store.roster()?.voter(contact.primary);
        primary.filter(|_| cx.is_recent(Some(contact.at), cx.tuning.election_timeout))
    }

    pub fn advance(&mut self, cx: &mut Context) {
        cx.unchecked_term = self.unchecked_term();
        self.adopt_synced_growth(cx);
        if self.store.is_sole_voter() {
            self.clocks.go_by(Timekeepers::ThisNode);
            self.gate.accompanied(cx, 0);
        } else {
            self.clocks.go_by(Timekeepers::AnyTwo);
        }
        self.clocks.advance(cx);
        if self.enforce_ban(cx) {
            return;
        }
        self.advance_command(cx);
        self.admit_stand_in(cx);
        self.advance_claims(cx);
        self.store.must_save_log_first = self.must_save_log_first(cx);
        if let Phase::Spare(spare) = &mut self.phase {
            let is_current = self.gate.is_serving() && !self.gate.is_lagging(cx);
            spare.advance(cx, &mut self.store, &self.checkpoints, is_current);
            spare.offer_candidacy(cx, &self.store, &self.contacts, is_current);
        } else {
            self.look_for_missing_commit(cx);
        }
        self.place_primary(cx);
        self.agree(cx);
        self.track_absences(cx);
        self.advance_clean_stop(cx);
        self.lead_spare(cx);
        // Ahead of the sync, so that no call of a term is acknowledged before its remembered commit is on disk.
        self.store.note_committed(cx, self.durable());
        self.store.flush(cx);
        self.release_entries(cx);
        self.pass_inputs(cx);
        self.feed_edges(cx);
        self.serve_voters(cx);
        self.profiles.note_durable(cx, self.durable());
        self.ask_newcomer(cx);
        self.repair(cx);
        self.keep_disk(cx);
        self.store.flush(cx);
    }

    fn agree(&mut self, cx: &mut Context) {
        let durable = self.durable();
        if !self.is_claiming()
            && !self.listens_for_spare(cx)
            && !self.listens_for_edges()
            && self.rival_history().is_none()
            && self.coming_stand_in(cx).is_none()
            && let Phase::Recovering(recovery) = &mut self.phase
            && recovery.advance(
                cx,
                &mut self.store,
                &self.checkpoints,
                &self.contacts,
                &self.heard_at,
                &self.reports,
            )
            && let Some(seat) = self.store.seat()
        {
            tracing::info!(
                term = crate::term_count(self.store.term()),
                index = self.store.log.end().index,
                "log checked against the other voters"
            );
            // The checked log holds all that committed before this run began.
            if !self.gate.is_serving() {
                self.gate.require(self.store.log.end());
            }
            self.absences = Default::default();
            // What was released may be pruned, and the library needs the log from its commit on.
            let released = Some(self.gate.boundary()).filter(|it| self.store.log.holds(*it));
            let commit = durable.max(released.unwrap_or_default().index);
            self.phase =
                Phase::Running(Box::new(Consensus::new(cx, &mut self.store, seat, commit)));
        }
        self.has_seen_no_world |=
            matches!(&self.phase, Phase::Recovering(recovery) if recovery.nobody_has_a_world());
        let disk_spent = self.is_disk_spent();
        if let Phase::Running(consensus) = &mut self.phase {
            let disk_low = self.store.disk_low;
            let disk_stalled = self.store.is_stalled(cx) || self.store.are_uploads_stalled(cx);
            let is_current = match consensus.commit_of_waiting_primary(&self.store) {
                // Nobody serves until a primary leads.
                Some(commit) => self.gate.released() >= Some(commit),
                None => self.gate.is_serving() && !self.gate.is_lagging(cx),
            };
            consensus.set_health(Health {
                fit: is_current
                    && !disk_low
                    && !disk_stalled
                    && !self.store.is_beyond_repair
                    && !self.store.must_save_log_first,
                disk_low,
                disk_spent,
                disk_stalled,
            });
            if self.gate.is_loading() {
                consensus.hand_over_while_loading(cx);
            }
            let checkpoint = self.checkpoints.manifest(cx);
            consensus.advance(cx, &mut self.store, checkpoint, &self.commit_times);
        }
    }

    fn release_entries(&mut self, cx: &mut Context) {
        if self
            .loader
            .take_if(|loader| loader.advance(cx, &mut self.gate))
            .is_some()
        {
            self.checkpoints.image_loaded(&self.gate);
        }
        let contact = self.phase.contact();
        self.is_taking_seat &= self.gate.is_serving()
            && contact.is_none_or(|it| self.gate.released() < Some(it.commit));
        if let Some(contact) = contact.filter(|new| self.route.is_none_or(|old| new.at > old.at)) {
            self.gate.sight(cx, contact.commit);
            self.in_touch_at = cx.clock().now;
        }
        let round_trip = contact.and_then(|it| self.commit_times.round_trip(cx, it.primary));
        self.gate.set_input_delay(round_trip.unwrap_or_default());
        let durable = self.durable();
        self.gate.advance(cx, &self.store.log, durable);
        // A voter leaves only when it is told to, since the others may not know of the commit yet.
        if let Some(roster) = self.gate.take_roster()
            && !(roster.shuts_out(self.store.id()) && self.store.seat().is_some())
        {
            self.adopt_roster(cx, roster);
        }
        let others = (self.contacts.members().iter()).filter(|member| member.id != self.store.id());
        (self.gate).ask_for_checksums(cx, others, cx.tuning.election_timeout);
        if let Phase::Running(consensus) = &mut self.phase
            && let unbroken_after =
                (consensus.handed_over_term(&self.store)).or(self.has_seen_no_world.then_some(0))
            && let Some(primary) = consensus.primary_mut()
            && self.clocks.has_told_bounds()
            && primary.lead_if_ready(cx, self.gate.released(), unbroken_after)
        {
            consensus.announce(cx, &self.store, None);
        }
    }

    fn serve_voters(&mut self, cx: &mut Context) {
        self.answer_queries(cx);
        let commit = (self.phase.term_led()).and_then(|_| self.store.log.position(self.durable()));
        self.copy_requests
            .retain(|to, request| !request.answer(cx, &self.store, &self.checkpoints, commit, *to));
        let is_urgent = self.awaits_roster()
            || self.contacts.former().next().is_some()
            || self.clean_stop.is_some()
            || self.listens_for_spare(cx);
        let period = if is_urgent {
            cx.tuning.heartbeat
        } else {
            cx.tuning.query_period()
        };
        if cx.tick(&mut self.next_query, period) {
            self.keep_links(cx);
            self.profiles.thin_out(cx);
            for voter in self.contacts.former() {
                self.queries.entry(voter).or_default();
            }
            for other in self.contacts.others(self.store.id()) {
                if !cx.is_recent(self.heard_at.get(&other).copied(), cx.tuning.missed_after()) {
                    self.tell_of_succession(cx, other);
                }
                cx.send(
                    other,
                    Message::Query {
                        nonce: (self.reported_commit.nonce_for(&self.store, other))
                            .unwrap_or_else(|| self.challenge_for(other)),
                        is_restart: false,
                        roster: self.store.roster().cloned(),
                        has_primary: self.primary_id(cx).is_some(),
                        commits: commits_to_compare(&self.store, &self.contacts, &self.reports),
                        is_set_aside: Added(None),
                        profile: Some(self.profile(cx)),
                    },
                );
            }
        }
    }
}
