//! A voter: it keeps the log on disk, and is the primary, a standby, the spare or a copy.

mod absence;
mod advice;
mod ban;
mod behind;
mod calls;
mod checkpoints;
mod chunks;
mod claim;
mod clean_stop;
mod clocks;
mod commands;
mod commit_times;
mod comparison;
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
mod halt;
mod hearing;
mod joining;
mod log_holds;
mod loss;
mod membership;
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
mod queries;
mod raft_core;
mod raft_messages;
mod readiness;
mod recovery;
mod remembered_commits;
mod repair;
mod reported_commit;
mod resends;
mod restart;
mod rounds;
mod seat_change;
mod seat_offers;
mod set_aside;
mod siblings;
mod spare;
mod stand_in;
mod status;
mod store;
mod stranded;
mod sync_gap;
mod unsaved_log;
mod wait;

use std::collections::BTreeMap;

use worldkeep_log::Recovered;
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
use crate::wire::Health;
use crate::{Config, ConfigError, Event, Peer, Place, Role, VoterId};
use absence::Urgency;
use checkpoints::Checkpoints;
use chunks::{Loader, Uploads};
use clean_stop::CleanStop;
pub use clocks::CLOCK_ERROR_MAX;
pub(crate) use clocks::{Clocks, Timekeepers};
use commands::PendingCommand;
use commit_times::CommitTimes;
use consensus::{Consensus, Contact};
use copy_requests::CopyRequest;
use membership::{Membership, RosterVerdict};
use metadata::Lineage;
pub use metadata::{
    check_metadata, commit_of_log, level_of_log, world_of_checkpoint, world_of_log,
};
use placement::Placement;
use primary::Primary;
use purge::Purges;
use recovery::Recovery;
pub(crate) use remembered_commits::RememberedCommits;
use repair::Repairs;
use reported_commit::Standing;
use restart::Restart;
pub(crate) use siblings::Siblings;
use spare::Spare;
use store::VoterStore;

pub(crate) struct Voter {
    store: VoterStore,
    membership: Membership,
    restart: Restart,
    phase: Phase,
    /// Since when this run has known that its disk takes no part.
    banned_at: Option<Moment>,
    /// It has a new seat and still serves as it did as the spare, but has not yet caught up with a primary in that seat.
    is_taking_seat: bool,
    /// What it waits for, if it cannot hold the world.
    no_room: Option<String>,
    is_compiling: bool,
    world_bytes_max: Option<u64>,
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

    clocks: Clocks,
    commit_times: CommitTimes,
    placement: Placement,
    place: Place,
    profiles: profiles::Profiles,
    queries: queries::Queries,
    copy_requests: BTreeMap<VoterId, CopyRequest>,
    next_word_to_followers: Moment,
    remembered_commits_asked_at: Option<Moment>,
    pending: Option<PendingCommand>,
    clean_stop: Option<CleanStop>,
}

enum Phase {
    Recovering(Box<Recovery>),
    Running(Box<Consensus>),
    Spare(Box<Spare>),
}

impl Phase {
    fn first(cx: &mut Context, store: &VoterStore, membership: &Membership) -> Self {
        match membership.is_follower(store) {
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
        let checkpoints = Checkpoints::new(disk.checkpoint, disk.older_checkpoints);
        let mut gate = ApplyGate::default();
        // A checkpoint holds only what committed, so it can load while the restart rule runs.
        let loader = checkpoints
            .manifest(cx)
            .map(|manifest| Loader::begin(cx, &mut gate, manifest));
        let membership = Membership::new(cx, contacts);
        let mut voter = Self {
            restart: Restart::new(cx, &store),
            phase: Phase::first(cx, &store, &membership),
            membership,
            banned_at: None,
            is_taking_seat: false,
            no_room: None,
            is_compiling: true,
            world_bytes_max: None,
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
            clocks: Clocks::default(),
            commit_times: CommitTimes::default(),
            placement: Placement::default(),
            place: config.place.clone(),
            profiles: Default::default(),
            queries: Default::default(),
            copy_requests: BTreeMap::new(),
            next_word_to_followers: cx.now,
            remembered_commits_asked_at: None,
            pending: None,
            clean_stop: None,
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
                self.restart.claims.link_up(cx);
                match &mut self.phase {
                    Phase::Recovering(recovery) => recovery.link_up(cx),
                    // It may be restarting from a disk with an old roster.
                    Phase::Running(_) | Phase::Spare(_) => self.queries.ask_now(cx),
                }
                if self.primary_id(cx) == Some(voter) {
                    self.route = None;
                }
            }
            Event::LinkDown(Peer::Voter(voter)) => {
                self.restart.claims.link_down(voter);
                self.profiles.link_down(voter);
                let seat = self.store.roster().and_then(|roster| roster.seat(voter));
                if let (Phase::Running(consensus), Some(seat)) = (&mut self.phase, seat) {
                    consensus.link_down(cx, seat);
                    self.membership.absences[seat].link_down(cx);
                }
            }
            Event::LinkDown(Peer::Edge(edge)) => self.feed.forget(edge),
            Event::Misdialled(voter) => self.restart.joining.hear_live_stranger(cx, voter),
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
            Event::Compiling(is_compiling) => self.is_compiling = is_compiling,
            Event::WorldBytesMax(bytes) => self.world_bytes_max = Some(bytes),
            Event::FormatLevel(level) => self.store.raise_format_level(cx, level),
            Event::Lease(lease) => self.reporter.set_lease(lease),
            Event::Clients(clients) => self.reporter.set_clients(clients),
            Event::Command { token, command } => self.command(cx, token, command),
            Event::LinkUp(Peer::Edge(_))
            | Event::Message { .. }
            | Event::Arriving(_)
            | Event::Stalled(_)
            | Event::TraceBegins(_)
            | Event::TraceEnds { .. } => {}
        }
    }

    fn learn(&mut self, cx: &mut Context, lineage: Lineage) {
        match self.membership.judge(&self.store, &lineage.roster) {
            RosterVerdict::Ignore => return,
            RosterVerdict::Stop(fatal) => return cx.stop(fatal),
            RosterVerdict::Adopt => {}
        }
        let before = self.store.roster().cloned();
        if before.is_some()
            && self
                .membership
                .contacts
                .keep_shut_out_pair(cx, &lineage.roster)
        {
            self.queries.ask_now(cx);
        }
        let (tenure, was_sole_voter) = (self.store.tenure(), self.store.is_sole_voter());
        self.store.learn(cx, lineage);
        self.membership.contacts.follow_growth(self.store.roster());
        let was_spare = matches!(self.phase, Phase::Spare(_));
        if was_spare != self.membership.is_follower(&self.store)
            || tenure.is_some() && tenure != self.store.tenure()
        {
            let has_followed = was_spare && self.phase.contact().is_some();
            self.begin_afresh(cx);
            (before.iter().filter(|_| has_followed)).for_each(|it| self.note_fellow_newcomer(it));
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

    fn keep_links(&mut self, cx: &mut Context) {
        let is_claiming = self.restart.claims.is_claiming(&self.store);
        self.membership
            .keep_links(cx, &self.store, self.gate.is_serving(), is_claiming);
    }

    fn recover_again(&mut self, cx: &mut Context) {
        self.store.was_checked |= self.phase.consensus().is_some();
        self.enter_first_phase(cx);
        self.gate.stop_serving(cx);
    }

    fn enter_first_phase(&mut self, cx: &mut Context) {
        if let Some(primary) = self.phase.primary_mut() {
            primary.stop_leading(cx);
        }
        self.restart.first_claims = Default::default();
        self.phase = Phase::first(cx, &self.store, &self.membership);
    }

    /// A pause counts only briefly for this voter, but in full for the others. So after one in which
    /// they may have put it out, it trusts nothing that it had heard or that has been waiting for it.
    pub fn note_time(&mut self, cx: &mut Context) {
        let now = cx.clock().now;
        let limit = (cx.tuning.silence_max / 2).max(cx.tuning.contact_timeout);
        if now.since(self.in_touch_at) >= limit && !self.store.is_sole_voter() {
            self.in_touch_at = now;
            self.gate.stop_serving(cx);
            if let Phase::Running(consensus) = &mut self.phase {
                consensus.lose_touch(cx, &mut self.store);
            }
        }
    }

    /// The index up to which the log is known to be durable.
    fn durable(&self) -> u64 {
        let checkpointed = self.checkpoints.position().unwrap_or_default().index;
        // An operator who is to choose between two worlds must see how far each has got.
        let has_rival = || self.store.siblings().rival().is_some();
        match &self.phase {
            Phase::Running(consensus) => consensus.raft_core().commit(),
            Phase::Recovering(_) if has_rival() && self.store.is_sole_voter() => {
                self.store.synced_index()
            }
            Phase::Recovering(it) if !it.shows_commits() && !has_rival() => checkpointed,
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
        } else if self.store.roster().and_then(Roster::sole_voter).is_some() {
            self.clocks.go_by(Timekeepers::SoleVoter);
        } else {
            self.clocks.go_by(Timekeepers::AnyTwo);
        }
        self.clocks.advance(cx);
        if self.enforce_ban(cx) {
            return;
        }
        self.advance_command(cx);
        self.membership.admit_stand_in(cx, &mut self.store);
        if self
            .restart
            .claims
            .advance(cx, &mut self.store, &self.membership)
        {
            self.enter_first_phase(cx);
        }
        self.store.must_save_log_first = self.must_save_log_first(cx);
        if !self.is_halted() {
            self.take_part(cx);
        }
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
        self.retry_reads(cx);
        self.repair(cx);
        self.keep_disk(cx);
        self.store.flush(cx);
    }

    fn take_part(&mut self, cx: &mut Context) {
        if let Phase::Spare(spare) = &mut self.phase {
            let is_current = self.gate.is_serving() && !self.gate.is_lagging(cx);
            spare.advance(cx, &mut self.store, &self.checkpoints, is_current);
            spare.offer_candidacy(cx, &self.store, &self.membership.contacts, is_current);
        } else {
            self.look_for_missing_commit(cx);
        }
        self.place_primary(cx);
        self.agree(cx);
        self.track_absences(cx);
    }

    fn look_for_missing_commit(&mut self, cx: &mut Context) {
        let consensus = self.phase.consensus();
        let standing = Standing {
            is_serving: self.gate.is_serving(),
            is_checked: consensus.is_some(),
            follows_primary: self.primary_id(cx).is_some()
                && consensus.is_none_or(|it| it.role() != Role::Candidate),
            is_forked: matches!(&self.phase, Phase::Recovering(it) if it.has_found_fork()),
            lacks_absent_voters_word: consensus.is_some()
                && self
                    .store
                    .voter_done_without()
                    .is_some_and(|it| !self.restart.reports.has(it)),
        };
        let (store, queries) = (&mut self.store, &mut self.queries);
        if self.restart.reported_commit.look_for_missing(
            cx,
            store,
            &self.membership,
            queries,
            standing,
        ) {
            self.recover_again(cx);
        }
    }

    fn track_absences(&mut self, cx: &mut Context) {
        if self.gate.is_serving() && self.store.goes_on_without == self.store.voter_that_is_out() {
            self.store.goes_on_without = None;
        }
        if let Some(consensus) = self.phase.consensus() {
            let urgency = Urgency {
                is_stopping: self.clean_stop.is_some(),
                set_aside: self.restart.set_aside.asker(cx),
            };
            self.membership
                .absences
                .track(cx, &mut self.store, consensus, urgency);
        }
    }

    fn agree(&mut self, cx: &mut Context) {
        let durable = self.durable();
        if let Phase::Recovering(recovery) = &mut self.phase
            && self
                .restart
                .may_follow_rule(cx, &self.store, &self.membership)
            && recovery.advance(
                cx,
                &mut self.store,
                &self.checkpoints,
                &self.membership,
                &self.restart.reports,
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
            (self.membership.absences, self.store.fellow_newcomer) = Default::default();
            // What was released may be pruned, and the library needs the log from its commit on.
            let released = Some(self.gate.boundary()).filter(|it| self.store.log.holds(*it));
            let commit = durable.max(released.unwrap_or_default().index);
            self.phase =
                Phase::Running(Box::new(Consensus::new(cx, &mut self.store, seat, commit)));
        }
        self.restart.has_seen_no_world |=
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
        self.loader.take_if(|_| self.no_room.is_some());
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
        let others = (self.membership.contacts.members().iter())
            .filter(|member| member.id != self.store.id());
        (self.gate).ask_for_checksums(cx, others, cx.tuning.election_timeout);
        if let Phase::Running(consensus) = &mut self.phase
            && let unbroken_after = (consensus.handed_over_term(&self.store))
                .or(self.restart.has_seen_no_world.then_some(0))
            && let Some(primary) = consensus.primary_mut()
            && self.clocks.has_told_bounds()
            && primary.lead_if_ready(cx, self.gate.released(), unbroken_after)
        {
            consensus.announce(cx, &self.store, None);
        }
    }
}
