//! Sessions: opening and ending them, and the nodes' leases.
//!
//! Nothing here keeps a deadline for each session. A sweep walks over all streams, a slice at a
//! time, and works out from their replicated state which are over. So a new primary has nothing to
//! rebuild, and gives every session a whole grace period from its own start.

mod claims;
mod details;
mod early_readers;
mod endings;
mod hooks;

use crate::Writer;
use crate::admission::{admit_stream, is_newcomer};
use crate::payer::Payer;
use crate::shares::WorkKind;
use crate::turns::Turn;
use claims::{have_passed, session_attached_as};
use hooks::{Arrival, When};
use std::collections::BTreeMap;
use std::time::Duration;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Moment, Principal, Refusal, StreamId, Timestamp};
use worldkeep_state::{
    Absence, Attachment, Cause, Input, Purpose, Seen, Session, SessionDetails, SessionStatus,
    Stream, is_early_stream,
};

const SWEEP_PERIOD: Duration = Duration::from_millis(500);
/// A sweep takes at least a microsecond for each stream, which keeps its cost near 1%.
const SWEEP_SLICE_STREAMS: u32 = 1024;
const SWEEP_SLICE_PERIOD: Duration = Duration::from_millis(1);
/// A longer gap between polls means that the writer could not hear the nodes.
const LEASE_STEP_MAX: Duration = Duration::from_secs(1);

/// For the writer itself, and then for a node that is three times as slow.
const MIGRATION_TIMES_MAX: u32 = 4;

#[derive(Default)]
pub(crate) struct Sessions {
    /// Every session has a whole grace period from this moment.
    grace_from: Moment,
    /// For how long this primary has been listening.
    lease_clock: Duration,
    /// When each node was last heard, on the lease clock. Others count as heard at its start.
    leases: BTreeMap<u64, Duration>,
    /// The inputs that came before this time have been read, so whoever came back by then is known.
    heard_until: Timestamp,
    /// That moves on to this time once so many bytes of inputs have been read.
    hearing: (Timestamp, u64),
    /// When each recent backlog of timers ended, and for how long nobody could come back before that.
    backlogs: Vec<(Timestamp, Duration)>,
    sweep_position: u32,
    sweep_due: Moment,
}

/// The input needs a hook, and may not run one now.
struct NotYet;

fn over_limit(refusal: Refusal) -> CloseReason {
    CloseReason::OverLimit(refusal.to_string())
}

impl Sessions {
    pub(crate) fn new(now: Moment) -> Self {
        Sessions {
            grace_from: now,
            sweep_due: now + SWEEP_PERIOD,
            ..Sessions::default()
        }
    }

    pub(crate) fn advance(&mut self, passed: Duration) {
        self.lease_clock += passed.min(LEASE_STEP_MAX);
    }

    /// A node is silent while it applies a migration, which takes it about as long as the writer.
    pub(crate) fn allow_for_migration(&mut self, began: Moment, took: Duration) {
        if took > LEASE_STEP_MAX {
            self.give_grace_from(began + took * MIGRATION_TIMES_MAX);
        }
    }

    pub(crate) fn give_grace_from(&mut self, moment: Moment) {
        self.grace_from = self.grace_from.max(moment);
    }

    /// For how long a client whose connection dropped then could have come back.
    fn time_to_return(&self, since: Timestamp) -> Duration {
        let later = self.backlogs.iter().filter(|(ended, _)| *ended > since);
        (self.heard_until.since(since)).saturating_sub(later.map(|(_, took)| *took).sum())
    }

    fn renew(&mut self, node_boot: u64) {
        self.leases.insert(node_boot, self.lease_clock);
    }

    fn silence(&self, node_boot: u64) -> Duration {
        self.lease_clock - self.leases.get(&node_boot).copied().unwrap_or_default()
    }
}

impl Writer {
    /// Until then, a node that seems stuck may only be applying this writer's long migration.
    pub fn nodes_migrate_until(&self) -> Moment {
        self.lead.sessions.grace_from
    }

    /// No session can be resumed during a backlog, so its time is no part of any grace period.
    pub(crate) fn allow_for_backlog(&mut self, began: Timestamp) {
        let (sessions, ended) = (&mut self.lead.sessions, self.ledger.time);
        let took = ended.since(began);
        sessions.give_grace_from((sessions.grace_from + took).min(self.ledger.now));
        let is_past = |(ended, _): &&_| sessions.time_to_return(*ended) >= self.config.grace;
        let past = sessions.backlogs.iter().take_while(is_past).count();
        sessions.backlogs.drain(..past);
        sessions.backlogs.push((ended, took));
    }

    pub(crate) fn open_world_if_asked(&mut self) {
        if std::mem::take(&mut self.lead.opens_world) && self.world().is_held() {
            let (transaction, batch) = self.ledger.begin();
            transaction.open_world(batch);
        }
    }

    pub(crate) fn session_input(&mut self, input: &Input, encoded: &[u8], turn: Turn) {
        if let Input::Alive { node_boot }
        | Input::Open {
            attachment: Attachment { node_boot, .. },
            ..
        } = *input
        {
            self.lead.sessions.renew(node_boot);
        }
        let payer = self.payer_of_hook(input);
        let may_hook = payer.is_some_and(|payer| self.may_run(payer, turn));
        match (self.try_session_input(input, may_hook), payer) {
            (Err(NotYet), Some(payer)) => self.set_aside(payer, encoded, turn),
            (Ok(()), Some(payer)) if may_hook => _ = self.charge(payer),
            _ => _ = self.count_work(WorkKind::Players),
        }
    }

    fn payer_of_hook(&self, input: &Input) -> Option<Payer> {
        let session = |stream| self.world().stream(stream).map(Stream::session);
        let player = match *input {
            Input::Open {
                identity, stream, ..
            } => match stream.and_then(session).map(|session| session.status) {
                Some(SessionStatus::Attached | SessionStatus::Lingering(_)) => {
                    return Some(Payer::Recheck(identity));
                }
                Some(SessionStatus::Ended(_)) | None => identity,
            },
            Input::Detach { stream, .. } => session(stream)?.owner,
            Input::Claims(attachment, ref claims) => {
                let session = session_attached_as(&self.ledger.world, attachment)?;
                let have_passed = have_passed(&self.ledger.world, &session, claims);
                return (!have_passed).then_some(Payer::Recheck(session.owner));
            }
            _ => return None,
        };
        let is_known = !is_newcomer(player, self.ledger.time);
        Some(Payer::Login(is_known.then_some(player)))
    }

    pub(crate) fn sweep_is_due(&self) -> bool {
        self.next_sessions_wake()
            .is_some_and(|due| due <= self.ledger.now)
    }

    pub(crate) fn next_sessions_wake(&self) -> Option<Moment> {
        (self.world().stream_count() > 0).then_some(self.lead.sessions.sweep_due)
    }

    fn try_session_input(&mut self, input: &Input, may_hook: bool) -> Result<(), NotYet> {
        let when = match may_hook {
            true => When::IfThereIsRoom,
            false => When::Later,
        };
        match *input {
            Input::Open {
                attachment,
                identity,
                admin,
                presence,
                stream,
                seen,
                ref claims,
            } => {
                match self.session_to_open(
                    attachment,
                    Principal { identity, admin },
                    presence,
                    stream,
                    seen,
                ) {
                    Ok(session) => self.open_session(session, seen, claims, when)?,
                    Err(reason) => self.ledger.record(&Cause::OpenRefused(attachment, reason)),
                }
            }
            Input::Detach {
                stream,
                epoch,
                clean,
            } => {
                let Some(mut session) = self.session_at(stream, epoch) else {
                    return Ok(());
                };
                session.status = match session.status {
                    SessionStatus::Attached if !clean => SessionStatus::Lingering(self.ledger.time),
                    SessionStatus::Attached | SessionStatus::Lingering(_) if clean => {
                        SessionStatus::Ended(self.ledger.time)
                    }
                    unchanged => unchanged,
                };
                return self.change_session(session, Arrival::default(), when);
            }
            Input::Acknowledge {
                stream,
                epoch,
                acknowledged,
            } => {
                let current = self
                    .world()
                    .stream(stream)
                    .filter(|stream| stream.epoch() == epoch);
                let news = current.map(|stream| stream.acknowledged() + 1..stream.next_sequence());
                if news.is_some_and(|news| news.contains(&acknowledged)) {
                    self.ledger
                        .record(&Cause::Acknowledge(stream, acknowledged));
                }
            }
            Input::Discard {
                stream,
                epoch,
                ref discard,
            } => {
                let current = self.world().stream(stream).filter(|it| it.epoch() == epoch);
                if current.is_some_and(|it| it.would_discard_any(discard)) {
                    self.ledger.record(&Cause::Discard(stream, discard.clone()));
                }
            }
            Input::Claims(attachment, ref claims) => self.hear_claims(attachment, claims, when)?,
            Input::Barrier(attachment) => {
                (self.ledger).record(&Cause::OpenRefused(attachment, CloseReason::StreamGone));
            }
            Input::OpenWorld => self.lead.opens_world = true,
            Input::RaiseFormatLevel(level) => {
                let (transaction, batch) = self.ledger.begin();
                transaction.raise_format_level(level, batch);
            }
            Input::SkipStreams => {
                if is_early_stream(self.world().next_stream()) {
                    let term = self.world().history_mark().term;
                    self.ledger.record(&Cause::Term(term));
                }
            }
            Input::Alive { .. }
            | Input::Request { .. }
            | Input::StepCost(_)
            | Input::EdgeLimit { .. }
            | Input::MemoryLimit { .. } => {}
        }
        Ok(())
    }

    /// For a call that has been undone for want of them. Its node sends the call again too.
    #[cold]
    pub(crate) fn ask_for_claims(&mut self, stream: StreamId) {
        let session = *self
            .world()
            .stream(stream)
            .expect("it has called")
            .session();
        let reason = CloseReason::Unauthenticated(String::new());
        (self.ledger).record(&Cause::OpenRefused(session.attachment, reason));
    }

    fn session_at(&self, stream: StreamId, epoch: u64) -> Option<Session> {
        Some(*self.world().stream(stream)?.session()).filter(|session| session.epoch == epoch)
    }

    fn session_to_open(
        &mut self,
        attachment: Attachment,
        principal: Principal,
        presence: bool,
        stream: Option<StreamId>,
        seen: Seen,
    ) -> Result<Session, CloseReason> {
        let world = &self.ledger.world;
        let may_mend = principal.admin && !principal.identity.has_service_mark();
        if !may_mend && world.is_held() {
            let reason = "the world is held after a restore, until an administrator opens it";
            return Err(CloseReason::Unavailable(reason.into()));
        }
        if let Some(stream) = stream
            && (presence || matches!(seen.purpose, Purpose::Continue(_)))
            && let Some(reason) =
                self.missed_ending(stream, principal.identity, attachment, seen.purpose)
        {
            return Err(CloseReason::Denied(reason));
        }
        if let Some(reason) = self.ending_of_sign_in(principal.identity, seen.sign_in_id) {
            return Err(CloseReason::Denied(reason));
        }
        let world = &self.ledger.world;
        if let Some(repeated) = world.stream_attached_as(attachment) {
            // Recording it again changes nothing, and repeats a receipt that may have been missed.
            return Ok(*repeated.session());
        }
        let owned = |id| {
            let stream = world.stream(id);
            (stream.filter(|stream| stream.owner() == principal.identity && !stream.has_ended()))
                .ok_or(CloseReason::StreamGone)
        };
        let stream = stream.map(owned).transpose()?;
        if seen.is_outdated(world, principal.identity, stream) {
            return Err(CloseReason::Superseded);
        }
        let (stream, epoch) = match stream.map(Stream::session) {
            Some(before) => {
                // Taking it over would log its player out.
                if before.keeps_online() && !presence {
                    let reason = "a client that is online holds this stream";
                    return Err(CloseReason::Unavailable(reason.into()));
                }
                (before.stream, before.epoch + 1)
            }
            None if principal.admin => (world.next_stream(), 1),
            None => {
                self.memory.admit_stream().map_err(over_limit)?;
                admit_stream(
                    world,
                    principal.identity,
                    self.ledger.time,
                    self.memory.streams_max(self.config.streams_max),
                )?;
                (world.next_stream(), 1)
            }
        };
        let Principal {
            identity: owner,
            admin,
        } = principal;
        Ok(Session {
            stream,
            owner,
            admin,
            presence,
            epoch,
            attachment,
            status: SessionStatus::Attached,
        })
    }

    fn note_what_was_heard(&mut self) {
        let (sessions, unread_inputs) = (&mut self.lead.sessions, &self.lead.unread_inputs);
        let (time, (asked_at, bytes)) = (self.ledger.time, sessions.hearing);
        if unread_inputs.has_read(bytes) {
            // After a standstill, what was sent meanwhile may not even have come yet.
            let is_current = unread_inputs.is_empty() && time.since(asked_at) <= LEASE_STEP_MAX;
            sessions.heard_until = if is_current { time } else { asked_at };
            sessions.hearing = (time, unread_inputs.arrived_bytes());
        }
    }

    pub(crate) fn sweep(&mut self) {
        if self.lead.sessions.sweep_position == 0 {
            self.note_what_was_heard();
        }
        let (now, start) = (self.ledger.now, self.lead.sessions.sweep_position);
        let end = self
            .world()
            .stream_positions()
            .min(start + SWEEP_SLICE_STREAMS);
        for position in start..end {
            let Some(session) = self
                .world()
                .stream_at(position)
                .map(|stream| *stream.session())
            else {
                continue;
            };
            if self.has_expired(&session) && !self.logout_waits(&session) {
                self.expire(session);
                self.count_work(WorkKind::Logins);
                if self.slice_is_spent() {
                    self.lead.sessions.sweep_position = position + 1;
                    return;
                }
            }
        }
        self.count_work(WorkKind::Logins);
        let finished = end == self.world().stream_positions();
        let (sessions, grace) = (&mut self.lead.sessions, self.config.grace);
        sessions.sweep_position = if finished { 0 } else { end };
        sessions.sweep_due = now
            + if finished {
                SWEEP_PERIOD
            } else {
                SWEEP_SLICE_PERIOD
            };
        if finished {
            let clock = sessions.lease_clock;
            sessions.leases.retain(|_, heard| clock - *heard < grace);
        }
    }

    /// The disconnect hook may be what a held world is being mended for. And an overdue timer may end a
    /// session, whose client must hear of that.
    fn logout_waits(&self, session: &Session) -> bool {
        let is_open = !matches!(session.status, SessionStatus::Ended(_));
        (session.keeps_online() && self.world().is_held())
            || (is_open && self.disk_full && self.timers_wait())
    }

    #[inline]
    fn has_expired(&self, session: &Session) -> bool {
        let (sessions, grace) = (&self.lead.sessions, self.config.grace);
        let is_over =
            |away: Duration| away.min(self.ledger.now.since(sessions.grace_from)) >= grace;
        match session.status {
            SessionStatus::Attached => {
                is_over(sessions.silence(session.attachment.node_boot)) || self.owes_hook(session)
            }
            SessionStatus::Lingering(since) => is_over(sessions.time_to_return(since)),
            SessionStatus::Ended(since) => self.ledger.time.since(since) >= self.config.retention,
        }
    }

    fn expire(&mut self, session: Session) {
        if let SessionStatus::Ended(_) = session.status {
            return self.in_one_batch(|this| {
                this.ledger
                    .change_details(session.stream, |it| *it = SessionDetails::default());
                this.ledger.record(&Cause::Forget(session.stream));
            });
        }
        let status = SessionStatus::Ended(self.ledger.time);
        let ended = self.in_one_batch(|this| {
            this.ledger.change_details(session.stream, |it| {
                it.absence = match it.absence {
                    Absence::AwaitsHook => Absence::SentForHook,
                    _ if session.presence => Absence::TimedOut,
                    _ => Absence::None,
                };
                it.passed_claims = None;
            });
            let session = Session { status, ..session };
            this.change_session(session, Arrival::default(), When::IfThereIsRoom)
        });
        assert!(ended.is_ok(), "a hook may run");
    }
}
