//! Ends the sessions that game logic has asked to end.

use super::hooks::When;
use crate::Writer;
use crate::shares::Kind;
use worldkeep_protocol::CloseReason;
use worldkeep_schema::StreamId;
use worldkeep_state::{Cause, Ending, Session, Status};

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
        Ending {
            player,
            only,
            reason,
        }: Ending,
    ) {
        let streams = self.world().streams_of(player, StreamId(0));
        let sessions = streams.map(|stream| *stream.session());
        let open = sessions.filter(|session| !matches!(session.status, Status::Ended(_)));
        let open = open.filter(|session| only.is_none_or(|only| only == session.stream));
        for session in open.collect::<Vec<_>>() {
            let denial = CloseReason::Denied(reason.clone());
            self.ledger
                .record(&Cause::OpenRefused(session.attachment, denial));
            let status = Status::Ended(self.ledger.time);
            let ended = self.change_session(Session { status, ..session }, &[], When::Now);
            assert!(ended.is_ok(), "a hook may run");
            self.count_work(Kind::Logins);
        }
    }
}
