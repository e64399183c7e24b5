//! Keeps a session's [`SessionDetails`] in step with it.

use super::NotYet;
use super::SessionChanges;
use super::claims::{have_passed, keep_claims, session_attached_as};
use super::hooks::{Arrival, When};
use crate::stream_marks::Mark;
use worldkeep_state::{Absence, Purpose, Seen, Session, SessionStatus};

/// Each reload of a page adds one to a session. Only a client that has had no Welcome depends on them.
const SIGN_IN_IDS_MAX: usize = 8;

pub(super) fn add_sign_in(ids: &mut Vec<u32>, id: u32) {
    if id != 0 && !ids.contains(&id) {
        ids.push(id);
        ids.drain(..ids.len().saturating_sub(SIGN_IN_IDS_MAX));
    }
}

impl SessionChanges<'_> {
    pub(super) fn open_session(
        &mut self,
        session: Session,
        seen: Seen,
        claims: &Vec<(String, String)>,
        when: When,
    ) -> Result<(), NotYet> {
        if when == When::Later && self.runs_logic(&session) {
            return Err(NotYet);
        }
        let before = self
            .executor
            .world()
            .stream(session.stream)
            .map(|it| *it.session());
        let (asked, awaits_hook) = (session, self.must_await_hook(&session));
        let session = Session {
            presence: asked.presence && !awaits_hook,
            ..asked
        };
        let is_repeat = before.is_some_and(|it| it.epoch == session.epoch);
        let earlier_sign_in = self.earlier_sign_in(&session, seen);
        let arrival = Arrival {
            claims,
            earlier_sign_in,
        };
        self.in_one_batch(|this| {
            let old = this.executor.world().session_details(session.stream);
            // The hook reads the ID. If it turns the client away, that names no session.
            if let Some(before) = before.filter(|it| it.epoch != session.epoch) {
                this.note_return(&before, &session, seen.purpose);
            }
            // A node may write the Welcome as soon as it has applied the session's own record.
            if !is_repeat {
                this.note_sign_in(&asked, seen, earlier_sign_in);
            }
            this.change_session(session, arrival, when)?;
            if session_attached_as(&this.executor.ledger.world, session.attachment).is_some() {
                this.take_sign_in_from_other_streams(&session, seen.sign_in_id);
                this.executor.ledger.change_details(session.stream, |it| {
                    it.absence = match awaits_hook || (is_repeat && it.awaits_hook()) {
                        true => Absence::AwaitsHook,
                        false => Absence::None,
                    };
                    it.ending.iter_mut().for_each(|it| it.is_latest = false);
                });
                let is_resume = before.is_some_and(|it| it.keeps_online());
                if !is_resume || have_passed(&this.executor.ledger.world, &session, claims) {
                    keep_claims(&mut this.executor.ledger, &session, claims);
                }
            } else {
                this.executor.ledger.change_details(session.stream, |it| {
                    it.signed_in_at = old.signed_in_at;
                    it.sign_in_ids.retain(|id| old.sign_in_ids.contains(id));
                });
            }
            Ok(())
        })
    }

    fn note_sign_in(&mut self, session: &Session, seen: Seen, earlier_sign_in: Option<u64>) {
        let stream = self.executor.world().stream(session.stream);
        let starts_session =
            session.presence && stream.is_none_or(|it| !it.session().keeps_online());
        // A client without presence is no device, so it goes ahead of none.
        let now = self.executor.ledger.time.0.max(0) as u64 * u64::from(session.presence);
        self.executor.ledger.change_details(session.stream, |it| {
            let signs_in = match seen.purpose {
                Purpose::SignIn => true,
                Purpose::Continue(_) => false,
                Purpose::Unknown => starts_session && !it.has_timed_out(),
            };
            let at = earlier_sign_in.unwrap_or(if signs_in { now } else { 0 });
            it.signed_in_at = at.max(it.signed_in_at.saturating_add(signs_in.into()));
            add_sign_in(&mut it.sign_in_ids, seen.sign_in_id);
        });
    }

    /// When the client signed in, unless it does so now.
    fn earlier_sign_in(&mut self, session: &Session, seen: Seen) -> Option<u64> {
        let (ledger, id) = (&mut self.executor.ledger, seen.sign_in_id);
        let details = match seen.purpose {
            Purpose::Continue(at @ 1..) => return Some(at),
            Purpose::Continue(0) => Some(ledger.world.session_details(session.stream)),
            Purpose::Unknown => {
                Some(ledger.world.session_details(session.stream)).filter(|it| it.has_timed_out())
            }
            Purpose::SignIn => (ledger.streams_marked(session.owner, Mark::SignIn(id)))
                .into_iter()
                .map(|it| ledger.world.session_details(it))
                .find(|it| it.sign_in_ids.contains(&id)),
        };
        details.map(|it| it.signed_in_at)
    }

    /// A client that has lost its Welcome, or left a stream, leaves a session behind. Ending that one
    /// must not shut it out.
    fn take_sign_in_from_other_streams(&mut self, session: &Session, id: u32) {
        let streams = (self.executor.ledger).streams_marked(session.owner, Mark::SignIn(id));
        for stream in streams.into_iter().filter(|&it| it != session.stream) {
            self.executor.ledger.world.note_same_client(stream);
            self.executor.ledger.change_details(stream, |details| {
                let ended = details.ending.iter_mut().map(|it| &mut it.sign_in_ids);
                (ended.chain([&mut details.sign_in_ids]))
                    .for_each(|ids| ids.retain(|&it| it != id));
            });
        }
    }

    fn note_return(&mut self, before: &Session, session: &Session, purpose: Purpose) {
        let has_ended = matches!(before.status, SessionStatus::Ended(_));
        // HTTP requests take turns on a stream, and share one ID.
        let is_client = session.presence || before.presence || purpose != Purpose::Unknown;
        let is_new = is_client && (has_ended || session.presence != before.presence);
        let id = is_new.then(|| self.executor.world().next_stream().0);
        (self.executor.ledger).change_details(session.stream, |it| it.id = id.or(it.id));
    }

    /// So that a failover keeps all of the work's records, or none.
    pub(super) fn in_one_batch<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        self.executor.ledger.close_if_full();
        let was_kept_open = std::mem::replace(&mut self.executor.ledger.keeps_batch_open, true);
        let result = work(self);
        self.executor.ledger.keeps_batch_open = was_kept_open;
        result
    }
}
