//! Ends the sessions that game logic has asked to end.
//!
//! The client is cut off at once, whatever room there is. If the disconnect hook cannot run then, the
//! session lingers with its ending noted, and so owes a logout. The sweep makes up for that, or the
//! player's next login does. Nobody can resume such a session.

use super::details::add_sign_in;
use super::hooks::{Arrival, When};
use super::{NotYet, SessionChanges};
use crate::stream_marks::Mark;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Identity, StreamId};
use worldkeep_state::{
    Absence, Attachment, Cause, Ending, Purpose, Session, SessionEnding, SessionStatus, World,
};

/// Below this format level a primary of 0.4.0 may take over, and would let a session that owes a logout be resumed.
const OWED_LOGOUTS_LEVEL: u32 = 6;

impl SessionChanges<'_> {
    /// Why game logic ended this stream's session, if the client must hear that. Otherwise it would
    /// start another by itself, and the game would take that for a new sign-in.
    pub(super) fn missed_ending(
        &mut self,
        stream: StreamId,
        asker: Identity,
        attachment: Attachment,
        purpose: Purpose,
    ) -> Option<String> {
        self.executor
            .world()
            .stream(stream)
            .filter(|it| it.owner() == asker)?;
        let mut ending = self.executor.world().session_details(stream).ending?;
        if !ending.is_latest {
            let was_in_it =
                matches!(purpose, Purpose::Continue(at @ 1..) if at <= ending.signed_in_at);
            return was_in_it.then_some(ending.reason);
        }
        let is_first = *ending.sent_to.get_or_insert(attachment) == attachment;
        match purpose {
            Purpose::SignIn => return None,
            // One connection is told, however often its node asks. If the client then makes another,
            // its program has probably asked it to.
            Purpose::Unknown if !is_first => return None,
            Purpose::Unknown | Purpose::Continue(_) => {}
        }
        let reason = ending.reason.clone();
        (self.executor.ledger).change_details(stream, |it| it.ending = Some(ending));
        Some(reason)
    }

    /// On any stream, since a client whose Welcome was lost does not know its own.
    pub(super) fn ending_of_sign_in(&mut self, player: Identity, id: u32) -> Option<String> {
        let ledger = &mut self.executor.ledger;
        let streams = ledger.streams_marked(player, Mark::SignIn(id)).into_iter();
        let mut endings = streams.filter_map(|it| ledger.world.session_details(it).ending);
        Some(endings.find(|it| it.sign_in_ids.contains(&id))?.reason)
    }

    pub(super) fn keep_reason(&mut self, session: &Session, reason: &str) {
        // After a failover, the sessions of the node that died still count as attached.
        let is_connected = session.status == SessionStatus::Attached
            && (self.sessions.leases).contains_key(&session.attachment.node_boot);
        (self.executor.ledger).change_details(session.stream, |details| {
            let mut sign_in_ids =
                (details.ending.take()).map_or_else(Vec::new, |it| it.sign_in_ids);
            for id in details.sign_in_ids.drain(..) {
                add_sign_in(&mut sign_in_ids, id);
            }
            details.absence = Absence::None;
            details.ending = Some(Ending {
                reason: reason.into(),
                sign_in_ids,
                signed_in_at: details.signed_in_at,
                is_latest: true,
                sent_to: is_connected.then_some(session.attachment),
            });
        });
    }

    /// Returns whether it was not over yet. Unless it `may_hook`, a hook is left to the sweep.
    #[cold]
    pub(crate) fn end_session(
        &mut self,
        session: Session,
        ending: &SessionEnding,
        may_hook: bool,
    ) -> bool {
        let (ledger, reason) = (&mut self.executor.ledger, &ending.reason);
        if let SessionStatus::Ended(_) = session.status {
            if ledger.world.session_details(session.stream).absence == Absence::SentForHook {
                self.keep_reason(&session, reason);
            }
            return false;
        }
        // Nothing tells which of a client's two Hellos is the late one. If it is on this session, it
        // finds that ended without a reason, and comes back.
        if !ending.is_of_same_client {
            let denial = CloseReason::Denied(reason.clone());
            ledger.record(&Cause::OpenRefused(session.attachment, denial));
            self.keep_reason(&session, reason);
        }
        let when = match may_hook {
            _ if self.executor.world().format_level() < OWED_LOGOUTS_LEVEL => When::Now,
            true => When::BeforeOverdueTimers,
            false => When::Later,
        };
        if self.log_out(session, when).is_err() {
            self.linger(session);
        }
        true
    }

    pub(super) fn log_out(&mut self, session: Session, when: When) -> Result<(), NotYet> {
        let status = SessionStatus::Ended(self.executor.ledger.time);
        self.change_session(Session { status, ..session }, Arrival::default(), when)
    }

    /// Comes before a login, so that the game sees its player leave before they come back.
    pub(super) fn make_owed_logouts(&mut self, player: Identity, when: When) -> Result<(), NotYet> {
        let mut owing = self.sessions_that_owe_logouts(player);
        owing.retain(|it| !self.logout_waits(it));
        (owing.into_iter()).try_for_each(|session| self.log_out(session, when))
    }

    pub(super) fn sessions_that_owe_logouts(&mut self, player: Identity) -> Vec<Session> {
        let ledger = &mut self.executor.ledger;
        if ledger.world.presences(player) == 0 {
            return Vec::new();
        }
        let streams = ledger.streams_marked(player, Mark::Ended).into_iter();
        let sessions = streams.filter_map(|it| Some(*ledger.world.stream(it)?.session()));
        (sessions.filter(|it| owes_logout(&ledger.world, it))).collect()
    }
}

/// Whether game logic has ended it, and its disconnect hook has yet to run.
pub(super) fn owes_logout(world: &World, session: &Session) -> bool {
    matches!(session.status, SessionStatus::Lingering(_))
        && (world.session_details(session.stream).ending).is_some_and(|it| it.is_latest)
}

#[cold]
pub(crate) fn sessions_to_end(world: &World, ending: &SessionEnding) -> Vec<Session> {
    let streams = world.streams_of(ending.player, ending.only.unwrap_or(StreamId(0)));
    let sessions = streams.map(|stream| *stream.session());
    let is_meant = |session: &Session| ending.only.is_none_or(|only| only == session.stream);
    sessions.take_while(is_meant).collect()
}
