//! Ends the sessions that game logic has asked to end.

use super::Sessions;
use super::hooks::When;
use crate::Writer;
use crate::shares::WorkKind;
use std::time::Duration;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::{Identity, StreamId, Timestamp};
use worldkeep_state::{Attachment, Cause, Session, SessionEnding, SessionStatus};

/// Why a session was ended, for a client that was between connections, or leaving its node for another.
/// Otherwise the client would start it anew by itself, and the game would take that for a new sign-in.
pub(super) struct Untold {
    owner: Identity,
    reason: String,
    since: Timestamp,
    told: Option<Attachment>,
    /// Its node has sent the reason, so only a client that was moving can have missed it.
    pub was_sent: bool,
}

impl Sessions {
    /// One connection is told, however often its node asks. If the client then makes another, its
    /// program has asked it to.
    pub(super) fn take_reason(
        &mut self,
        stream: StreamId,
        asker: Identity,
        attachment: Attachment,
        has_missed_ending: bool,
    ) -> Option<String> {
        let untold = (self.untold.get_mut(&stream))
            .filter(|it| it.owner == asker && (has_missed_ending || !it.was_sent))?;
        (*untold.told.get_or_insert(attachment) == attachment).then(|| untold.reason.clone())
    }

    pub(super) fn forget_reasons(&mut self, grace: Duration) {
        let mut untold = std::mem::take(&mut self.untold);
        untold.retain(|_, it| self.time_to_return(it.since) < grace);
        self.untold = untold;
    }

    fn keep_reason(&mut self, session: &Session, reason: &str, now: Timestamp) {
        // After a failover, the sessions of the node that died still count as attached.
        let is_connected = session.status == SessionStatus::Attached
            && self.leases.contains_key(&session.attachment.node_boot);
        if session.presence {
            let untold = Untold {
                owner: session.owner,
                reason: reason.into(),
                since: now,
                told: None,
                was_sent: is_connected,
            };
            self.untold.insert(session.stream, untold);
        }
    }
}

impl Writer {
    /// Must follow any logic before the next call runs, and before the batch is closed. So the
    /// player gets no further call in, and a failover cannot part a ban from its effect.
    #[inline]
    pub(crate) fn carry_out_endings(&mut self) {
        // A disconnect hook may end further sessions.
        while self.world().has_endings() {
            self.ledger.keeps_batch_open = true;
            for ending in self.ledger.world.take_endings() {
                self.end_sessions(ending);
            }
            self.ledger.keeps_batch_open = false;
        }
    }

    #[cold]
    fn end_sessions(
        &mut self,
        SessionEnding {
            player,
            only,
            reason,
        }: SessionEnding,
    ) {
        let streams = self.world().streams_of(player, StreamId(0));
        let sessions = streams.map(|stream| *stream.session());
        let open = sessions.filter(|session| !matches!(session.status, SessionStatus::Ended(_)));
        let open = open.filter(|session| only.is_none_or(|only| only == session.stream));
        for session in open.collect::<Vec<_>>() {
            let denial = CloseReason::Denied(reason.clone());
            self.ledger
                .record(&Cause::OpenRefused(session.attachment, denial));
            (self.lead.sessions).keep_reason(&session, &reason, self.ledger.time);
            let status = SessionStatus::Ended(self.ledger.time);
            let ended = self.change_session(Session { status, ..session }, &[], When::Now);
            assert!(ended.is_ok(), "a hook may run");
            self.count_work(WorkKind::Logins);
        }
    }
}
