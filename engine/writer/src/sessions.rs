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

use crate::admission::{Trickle, admit_stream, payer_of_login};
use crate::executor::Executor;
use crate::ledger::Ledger;
use crate::payer::Payer;
use crate::stream_marks::Mark;
use crate::timer_backlog::TimerBacklog;
use crate::unread_inputs::UnreadInputs;
use claims::{have_passed, session_attached_as};
use endings::owes_logout;
pub(crate) use endings::sessions_to_end;
use hooks::{Arrival, When};
use std::collections::BTreeMap;
use std::ops::Range;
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
    trickle: Trickle,
}

/// All that opening and ending sessions, with their hooks, may reach.
pub(crate) struct SessionChanges<'a> {
    pub(crate) executor: &'a mut Executor,
    pub(crate) sessions: &'a mut Sessions,
    pub(crate) backlog: &'a TimerBacklog,
}

/// The input needs a hook, and may not run one now.
pub(crate) struct NotYet;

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

    pub(crate) fn grace_from(&self) -> Moment {
        self.grace_from
    }

    pub(crate) fn give_grace_from(&mut self, moment: Moment) {
        self.grace_from = self.grace_from.max(moment);
    }

    /// For how long a client whose connection dropped then could have come back.
    fn time_to_return(&self, since: Timestamp) -> Duration {
        let later = self.backlogs.iter().filter(|(ended, _)| *ended > since);
        (self.heard_until.since(since)).saturating_sub(later.map(|(_, took)| *took).sum())
    }

    pub(crate) fn renew(&mut self, node_boot: u64) {
        self.leases.insert(node_boot, self.lease_clock);
    }

    fn silence(&self, node_boot: u64) -> Duration {
        self.lease_clock - self.leases.get(&node_boot).copied().unwrap_or_default()
    }

    /// No session can be resumed during a backlog, so its time is no part of any grace period.
    pub(crate) fn allow_for_backlog(&mut self, executor: &Executor, began: Timestamp) {
        let Ledger {
            time: ended, now, ..
        } = executor.ledger;
        let took = ended.since(began);
        self.give_grace_from((self.grace_from + took).min(now));
        let is_past = |(ended, _): &&_| self.time_to_return(*ended) >= executor.config.grace;
        let past = self.backlogs.iter().take_while(is_past).count();
        self.backlogs.drain(..past);
        self.backlogs.push((ended, took));
    }

    pub(crate) fn sweep_is_due(&self, executor: &Executor) -> bool {
        self.next_sessions_wake(executor)
            .is_some_and(|due| due <= executor.ledger.now)
    }

    pub(crate) fn next_sessions_wake(&self, executor: &Executor) -> Option<Moment> {
        (executor.world().stream_count() > 0).then_some(self.sweep_due)
    }

    fn note_what_was_heard(&mut self, time: Timestamp, unread_inputs: &UnreadInputs) {
        let (asked_at, bytes) = self.hearing;
        if unread_inputs.has_read(bytes) {
            // After a standstill, what was sent meanwhile may not even have come yet.
            let is_current = unread_inputs.is_empty() && time.since(asked_at) <= LEASE_STEP_MAX;
            self.heard_until = if is_current { time } else { asked_at };
            self.hearing = (time, unread_inputs.arrived_bytes());
        }
    }

    /// Returns the positions of the streams that this slice of the sweep is to look at.
    pub(crate) fn begin_sweep(
        &mut self,
        ledger: &Ledger,
        unread_inputs: &UnreadInputs,
    ) -> Range<u32> {
        if self.sweep_position == 0 {
            self.note_what_was_heard(ledger.time, unread_inputs);
        }
        let end = self.sweep_position + SWEEP_SLICE_STREAMS;
        self.sweep_position..end.min(ledger.world.stream_positions())
    }

    /// It stays due, and goes on from this position.
    pub(crate) fn interrupt_sweep(&mut self, position: u32) {
        self.sweep_position = position;
    }

    /// Ends a slice that has got to its `end`.
    pub(crate) fn end_sweep(&mut self, executor: &Executor, end: u32) {
        let now = executor.ledger.now;
        if end != executor.world().stream_positions() {
            return (self.sweep_position, self.sweep_due) = (end, now + SWEEP_SLICE_PERIOD);
        }
        (self.sweep_position, self.sweep_due) = (0, now + SWEEP_PERIOD);
        let (clock, grace) = (self.lease_clock, executor.config.grace);
        self.leases.retain(|_, heard| clock - *heard < grace);
    }
}

impl SessionChanges<'_> {
    /// Whether a timer is due that has not had its chance to fire.
    fn timers_wait(&self) -> bool {
        let Ledger { world, time, .. } = &self.executor.ledger;
        !matches!(self.backlog, TimerBacklog::Cleared)
            && world.next_timer_due().is_some_and(|due| due <= *time)
    }

    /// Takes a position among the streams. Returns whether it has ended a session or forgotten a stream.
    #[inline]
    pub(crate) fn expire_if_over(&mut self, position: u32) -> bool {
        let session = self
            .executor
            .world()
            .stream_at(position)
            .map(Stream::session);
        let over = session.filter(|it| self.has_expired(it) && !self.logout_waits(it));
        over.copied().map(|session| self.expire(session)).is_some()
    }

    pub(crate) fn try_session_input(
        &mut self,
        input: &Input,
        may_hook: bool,
    ) -> Result<(), NotYet> {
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
                if presence {
                    self.make_owed_logouts(identity, when)?;
                }
                match self.session_to_open(
                    attachment,
                    Principal { identity, admin },
                    presence,
                    stream,
                    seen,
                ) {
                    Ok(session) => self.open_session(session, seen, claims, when)?,
                    Err(reason) => {
                        (self.executor.ledger).record(&Cause::OpenRefused(attachment, reason))
                    }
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
                    SessionStatus::Attached if !clean => {
                        SessionStatus::Lingering(self.executor.ledger.time)
                    }
                    SessionStatus::Attached | SessionStatus::Lingering(_) if clean => {
                        SessionStatus::Ended(self.executor.ledger.time)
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
                    .executor
                    .world()
                    .stream(stream)
                    .filter(|stream| stream.epoch() == epoch);
                let news = current.map(|stream| stream.acknowledged() + 1..stream.next_sequence());
                if news.is_some_and(|news| news.contains(&acknowledged)) {
                    (self.executor.ledger).record(&Cause::Acknowledge(stream, acknowledged));
                }
            }
            Input::Discard {
                stream,
                epoch,
                ref discard,
            } => {
                let current = self
                    .executor
                    .world()
                    .stream(stream)
                    .filter(|it| it.epoch() == epoch);
                if current.is_some_and(|it| it.would_discard_any(discard)) {
                    (self.executor.ledger).record(&Cause::Discard(stream, discard.clone()));
                }
            }
            Input::Claims(attachment, ref claims) => self.hear_claims(attachment, claims, when)?,
            Input::Barrier(attachment) => {
                (self.executor.ledger)
                    .record(&Cause::OpenRefused(attachment, CloseReason::StreamGone));
            }
            Input::RaiseFormatLevel(level) => {
                let (transaction, batch) = self.executor.ledger.begin();
                transaction.raise_format_level(level, batch);
            }
            Input::SkipStreams => {
                if is_early_stream(self.executor.world().next_stream()) {
                    let term = self.executor.world().history_mark().term;
                    self.executor.ledger.record(&Cause::Term(term));
                }
            }
            Input::Alive { .. }
            | Input::OpenWorld
            | Input::Request { .. }
            | Input::StepCost(_)
            | Input::EdgeLimit { .. }
            | Input::MemoryLimit { .. } => {}
        }
        Ok(())
    }

    fn session_at(&self, stream: StreamId, epoch: u64) -> Option<Session> {
        Some(*self.executor.world().stream(stream)?.session())
            .filter(|session| session.epoch == epoch)
    }

    fn session_to_open(
        &mut self,
        attachment: Attachment,
        principal: Principal,
        presence: bool,
        stream: Option<StreamId>,
        seen: Seen,
    ) -> Result<Session, CloseReason> {
        let world = &self.executor.ledger.world;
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
        // To resume its session would be to get past the connect hook.
        if presence
            && !may_mend
            && !self
                .sessions_that_owe_logouts(principal.identity)
                .is_empty()
        {
            let reason = "the game has ended this player's last session, and its disconnect hook has yet to run";
            return Err(CloseReason::Unavailable(reason.into()));
        }
        let sign_in = Mark::SignIn(seen.sign_in_id);
        let signed_in = (self.executor.ledger).streams_marked(principal.identity, sign_in);
        let world = &self.executor.ledger.world;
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
        if seen.is_outdated(world, (principal.identity, &signed_in), stream) {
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
                self.executor.memory.admit_stream().map_err(over_limit)?;
                admit_stream(
                    world,
                    principal.identity,
                    (self.executor.ledger.time, self.executor.config.retention),
                    (self.executor.memory).streams_max(self.executor.config.streams_max),
                    &mut self.sessions.trickle,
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

    /// The disconnect hook may be what a held world is being mended for. And an overdue timer may end a
    /// session, whose client must hear of that.
    fn logout_waits(&self, session: &Session) -> bool {
        let is_open = !matches!(session.status, SessionStatus::Ended(_));
        (session.keeps_online() && self.executor.world().is_held())
            || (is_open && self.executor.disk_full && self.timers_wait())
    }

    #[inline]
    fn has_expired(&self, session: &Session) -> bool {
        let (sessions, grace) = (&self.sessions, self.executor.config.grace);
        let is_over =
            |away: Duration| away.min(self.executor.ledger.now.since(sessions.grace_from)) >= grace;
        match session.status {
            SessionStatus::Attached => {
                is_over(sessions.silence(session.attachment.node_boot))
                    || self.executor.owes_hook(session)
            }
            SessionStatus::Lingering(since) => {
                is_over(sessions.time_to_return(since))
                    || (!self.executor.memory.refuses_logouts()
                        && owes_logout(self.executor.world(), session))
            }
            SessionStatus::Ended(since) => {
                self.executor.ledger.time.since(since) >= self.executor.config.retention
            }
        }
    }

    fn expire(&mut self, session: Session) {
        if let SessionStatus::Ended(_) = session.status {
            return self.in_one_batch(|this| {
                (this.executor.ledger)
                    .change_details(session.stream, |it| *it = SessionDetails::default());
                this.executor.ledger.record(&Cause::Forget(session.stream));
            });
        }
        let has_timed_out = session.presence && !owes_logout(self.executor.world(), &session);
        let ended = self.in_one_batch(|this| {
            this.executor.ledger.change_details(session.stream, |it| {
                it.absence = match it.absence {
                    Absence::AwaitsHook => Absence::SentForHook,
                    _ if has_timed_out => Absence::TimedOut,
                    _ => Absence::None,
                };
                it.passed_claims = None;
            });
            this.log_out(session, When::IfThereIsRoom)
        });
        assert!(ended.is_ok(), "a hook may run");
    }
}

impl Executor {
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
}

/// `None` for an input that runs no hook.
pub(crate) fn payer_of_hook(input: &Input, ledger: &Ledger) -> Option<Payer> {
    let session = |stream| ledger.world.stream(stream).map(Stream::session);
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
            let session = session_attached_as(&ledger.world, attachment)?;
            let have_passed = have_passed(&ledger.world, &session, claims);
            return (!have_passed).then_some(Payer::Recheck(session.owner));
        }
        _ => return None,
    };
    Some(payer_of_login(player, ledger.time))
}
