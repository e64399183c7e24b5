//! The connect and disconnect hooks.
//!
//! A hook's changes and the change of session are one record, so each hook runs once. Hooks follow
//! an identity, not a connection: connect runs when its first session with presence starts, and
//! disconnect when its last one ends. Only start_session runs for each session with presence.
//!
//! Games ban players in the connect hook, so every other session of a player must pass it too. For
//! those it runs as a check, whose writes are undone.

use super::SessionChanges;
use super::claims::{have_passed, keep_claims, session_attached_as};
use super::{NotYet, over_limit};
use crate::calls::{owner_of, shortened};
use crate::modules::Compiled;
use worldkeep_logic::{Entry, Failure, Hook, Login};
use worldkeep_protocol::CloseReason;
use worldkeep_schema::Codec;
use worldkeep_state::{Attachment, Cause, Session, SessionStatus};

const TIMERS_WAIT: &str = "timers are overdue, and wait for room on the voters' disks";

/// The logic that a change of session calls for.
#[derive(Clone, Copy, Default, PartialEq)]
struct Needed {
    /// Comes first.
    check: bool,
    hook: Option<Hook>,
}

/// When a change of session may run its hook.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum When {
    Later,
    IfThereIsRoom,
    /// For a session that game logic ends, perhaps in one of those.
    BeforeOverdueTimers,
    /// The same, however full the world is.
    Now,
}

/// What a client brings to a session that it opens.
#[derive(Clone, Copy, Default)]
pub(super) struct Arrival<'a> {
    pub claims: &'a [(String, String)],
    /// When it signed in, if it now comes back by itself.
    pub earlier_sign_in: Option<u64>,
}

impl SessionChanges<'_> {
    /// Takes the claims that a call has asked for.
    pub(super) fn hear_claims(
        &mut self,
        attachment: Attachment,
        claims: &Vec<(String, String)>,
        when: When,
    ) -> Result<(), NotYet> {
        if let Some(session) = session_attached_as(&self.executor.ledger.world, attachment)
            && (have_passed(&self.executor.ledger.world, &session, claims)
                || self.check_claims(session, claims, when)?)
        {
            keep_claims(&mut self.executor.ledger, &session, claims);
        }
        Ok(())
    }

    /// Records the session, with the hook that the change calls for.
    pub(super) fn change_session(
        &mut self,
        session: Session,
        arrival: Arrival,
        when: When,
    ) -> Result<(), NotYet> {
        self.executor.ledger.world.claims().forget(session.stream);
        if let SessionStatus::Ended(_) = session.status
            && (when != When::Later || !self.runs_logic(&session))
        {
            (self.executor.ledger).change_details(session.stream, |it| it.passed_claims = None);
        }
        if self.needed_for(&session) != Needed::default()
            && matches!(self.executor.modules.active(), Some(Compiled::Failed(_)))
        {
            self.put_off_hook(session, "the primary could not compile the module");
            return Ok(());
        }
        // An administrator must be able to get in, and mend what keeps the timers waiting.
        let timers_go_first = self.timers_wait()
            && !matches!(when, When::BeforeOverdueTimers | When::Now)
            && !session.admin;
        let (needed, also_connects) = self.needed_of_module(&session);
        if needed == Needed::default() {
            self.executor.ledger.record(&Cause::Session(session));
            return Ok(());
        }
        if when == When::Later {
            return Err(NotYet);
        }
        let login = match needed.hook {
            Some(Hook::Disconnect) => Vec::new(),
            _ => Login {
                also_connects,
                claims: arrival.claims.into(),
            }
            .to_bytes(),
        };
        let verdict = needed.check.then(|| self.check(session, &login));
        match (verdict, needed.hook) {
            // One of them may lift the ban, and a client takes a denial for final.
            (Some(Err(_)), _) | (_, Some(_)) if timers_go_first => {
                self.put_off_hook(session, TIMERS_WAIT)
            }
            (Some(Err(failure)), _) => self.deny(&session, failure),
            (_, Some(hook)) => self.run_hook(hook, session, arrival, &login, when),
            (_, None) => self.executor.ledger.record(&Cause::Session(session)),
        }
        Ok(())
    }

    /// Returns whether they pass. If the hook cannot run now, the call that needs them asks again.
    pub(super) fn check_claims(
        &mut self,
        session: Session,
        claims: &[(String, String)],
        when: When,
    ) -> Result<bool, NotYet> {
        match (self.executor.modules)
            .logic()
            .map(|it| it.has_hook(Hook::Connect))
        {
            Some(false) => return Ok(true),
            _ if when == When::Later => return Err(NotYet),
            None => return Ok(false),
            Some(true) => {}
        }
        let login = Login {
            also_connects: false,
            claims: claims.into(),
        };
        match self.check(session, &login.to_bytes()) {
            Ok(()) => return Ok(true),
            Err(_) if self.timers_wait() => {}
            Err(failure) => self.deny(&session, failure),
        }
        Ok(false)
    }

    pub(super) fn runs_logic(&mut self, session: &Session) -> bool {
        self.needed_of_module(session).0 != Needed::default()
    }

    /// Only the hooks that the module has, and whether `start_session` is to run `connect` first.
    fn needed_of_module(&mut self, session: &Session) -> (Needed, bool) {
        let mut needed = self.needed_for(session);
        let logic = self.executor.modules.logic();
        let has = |hook| logic.as_ref().is_some_and(|logic| logic.has_hook(hook));
        let also_connects = needed.hook == Some(Hook::Connect) && has(Hook::StartSession);
        needed.check &= has(Hook::Connect);
        needed.hook =
            (also_connects.then_some(Hook::StartSession)).or(needed.hook.filter(|&hook| has(hook)));
        (needed, also_connects)
    }

    fn needed_for(&self, session: &Session) -> Needed {
        let world = self.executor.world();
        let before = world.stream(session.stream).map(|stream| stream.session());
        let was_counted = before.is_some_and(Session::keeps_online);
        let attaches = before.is_none_or(|before| before.epoch != session.epoch);
        let hook = match (
            was_counted,
            session.keeps_online(),
            world.presences(session.owner),
        ) {
            (false, true, 0) => Some(Hook::Connect),
            (false, true, _) => Some(Hook::StartSession),
            (true, false, 1) => Some(Hook::Disconnect),
            _ => None,
        };
        // A player who comes back within the grace period never left. Administrators must be able to
        // get in and mend a hook that turns everyone away.
        let check = !was_counted && attaches && !session.admin && hook != Some(Hook::Connect);
        Needed { check, hook }
    }

    /// The hook cannot be skipped. A session that is over is ended by a later sweep.
    fn put_off_hook(&mut self, session: Session, reason: &str) {
        if session.status == SessionStatus::Attached {
            let reason = CloseReason::Unavailable(reason.into());
            (self.executor.ledger).record(&Cause::OpenRefused(session.attachment, reason));
        } else if self
            .session_at(session.stream, session.epoch)
            .is_some_and(|old| old.status == SessionStatus::Attached)
        {
            self.linger(session);
        }
    }

    /// Leaves the session for a sweep to end. None of its calls runs from now on.
    pub(super) fn linger(&mut self, session: Session) {
        let status = SessionStatus::Lingering(self.executor.ledger.time);
        (self.executor.ledger).record(&Cause::Session(Session { status, ..session }));
    }

    fn run_hook(
        &mut self,
        hook: Hook,
        session: Session,
        arrival: Arrival,
        login: &[u8],
        when: When,
    ) {
        self.executor.stats.hooks_run += 1;
        let context = self.executor.context(owner_of(&session));
        let entry = Entry::Hook(hook);
        let logic = (self.executor.modules)
            .logic()
            .expect("logic that has the hook");
        let (mut transaction, batch) = self.executor.ledger.begin();
        transaction.session = Some(session.stream);
        transaction.assume_online(session.owner, hook != Hook::Disconnect);
        self.executor.memory.watch(&mut transaction);
        let failure = match logic.invoke(
            entry,
            &context,
            login,
            &mut transaction,
            &mut self.executor.reply,
        ) {
            // Without its changes, the game would take the player to be online for good.
            Ok(())
                if hook == Hook::Disconnect
                    && when != When::Now
                    && self.executor.memory.admit_logout(&transaction).is_err() =>
            {
                drop(transaction);
                logic.take_back();
                return self.linger(session);
            }
            // The hook would have ended this client's session, had that not timed out first.
            Ok(())
                if let Some(reason) = (arrival.earlier_sign_in)
                    .and_then(|at| transaction.ending_of_later_sign_in(session.owner, at)) =>
            {
                drop(transaction);
                logic.take_back();
                let details = self.executor.world().session_details(session.stream);
                if details.has_timed_out() && arrival.earlier_sign_in >= Some(details.signed_in_at)
                {
                    self.keep_reason(&session, &reason);
                }
                let refused = Cause::OpenRefused(session.attachment, CloseReason::Denied(reason));
                return self.executor.ledger.record(&refused);
            }
            // An administrator must be able to get in.
            Ok(())
                if hook != Hook::Disconnect
                    && !session.admin
                    && let Err(refusal) = self.executor.memory.admit(&transaction) =>
            {
                drop(transaction);
                logic.take_back();
                let refused = Cause::OpenRefused(session.attachment, over_limit(refusal));
                return self.executor.ledger.record(&refused);
            }
            Ok(()) => return transaction.commit(&Cause::Session(session), batch),
            Err(failure) => failure,
        };
        drop(transaction);
        match (hook, &failure) {
            (_, Failure::Restart) => {
                self.executor.stats.hooks_run -= 1;
                self.run_hook(hook, session, arrival, login, when);
            }
            (Hook::Connect | Hook::StartSession, _) | (_, Failure::Host(_)) => {
                self.deny(&session, failure)
            }
            _ if failure.lacked_memory() => self.deny(&session, failure),
            _ => {
                self.executor.report_disconnect_error(&failure);
                self.executor.ledger.record(&Cause::Session(session));
            }
        }
    }

    fn check(&mut self, session: Session, login: &[u8]) -> Result<(), Failure> {
        self.executor.collect_log();
        let is_online = self.executor.world().presences(session.owner) > 0;
        let context = self.executor.context(owner_of(&session));
        let logic = (self.executor.modules)
            .logic()
            .expect("logic that has the hook");
        logic.set_apart(true);
        let (mut transaction, _) = self.executor.ledger.begin();
        // A connect hook may count on its player being offline, as when it inserts an avatar. So
        // the check asks whether the player could log out and in again.
        if is_online {
            transaction.session = Some(session.stream);
            transaction.assume_online(session.owner, false);
            let entry = Entry::Hook(Hook::Disconnect);
            // Making room for a longer input cannot be undone, so that must not come between the two.
            let left = logic.invoke(
                entry,
                &context,
                login,
                &mut transaction,
                &mut self.executor.reply,
            );
            if let Err(failure) = left {
                drop(transaction);
                if matches!(failure, Failure::Host(_) | Failure::Restart) || failure.lacked_memory()
                {
                    return self.end_check(session, Err(failure), login);
                }
                transaction = self.executor.ledger.begin().0;
            }
            transaction.renew_limits();
        }
        transaction.session = Some(session.stream);
        transaction.assume_online(session.owner, true);
        let entry = Entry::Hook(Hook::Connect);
        let verdict = logic.invoke(
            entry,
            &context,
            login,
            &mut transaction,
            &mut self.executor.reply,
        );
        drop(transaction);
        self.end_check(session, verdict, login)
    }

    fn end_check(
        &mut self,
        session: Session,
        verdict: Result<(), Failure>,
        login: &[u8],
    ) -> Result<(), Failure> {
        let logic = (self.executor.modules)
            .logic()
            .expect("logic that has the hook");
        logic.set_apart(false);
        match verdict {
            // Its lines would tell of a login that did not happen.
            Ok(()) => drop(logic.take_log()),
            Err(Failure::Restart) => return self.check(session, login),
            Err(_) => {}
        }
        verdict
    }

    fn deny(&mut self, session: &Session, failure: Failure) {
        let reason = match failure {
            Failure::Failed(ref problem) if failure.lacked_memory() => {
                return self.put_off_hook(*session, problem);
            }
            Failure::Rejected => {
                String::from_bytes(&self.executor.reply).expect("a hook's error was checked")
            }
            Failure::Failed(problem) => {
                self.executor.error_counts.count(
                    &self.executor.ledger.world,
                    None,
                    &worldkeep_schema::Outcome::Failed(problem.clone()),
                );
                problem
            }
            Failure::Restart => unreachable!("the hook has run again"),
            // A client takes a denial for final, and the game has said nothing.
            Failure::Host(problem) => {
                self.executor.memory.refuse_for_host();
                return self.put_off_hook(*session, &problem);
            }
        };
        let reason = CloseReason::Denied(shortened(reason));
        (self.executor.ledger).record(&Cause::OpenRefused(session.attachment, reason));
    }
}
