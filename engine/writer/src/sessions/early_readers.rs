//! Lets a player read while full disks keep its login's hook behind overdue timers.
//!
//! Its session is opened without presence, so the connect hook only checks it. Once there is room
//! the sweep ends that session. The client comes back by itself, and the hook runs then, with the
//! claims that no voter keeps.

use super::SessionChanges;
use crate::executor::Executor;
use worldkeep_state::Session;

impl SessionChanges<'_> {
    pub(super) fn must_await_hook(&mut self, session: &Session) -> bool {
        self.executor.disk_full
            && session.keeps_online()
            && !session.admin
            && self.timers_wait()
            && self.runs_logic(session)
    }
}

impl Executor {
    /// Whether such a session has become able to call. It must get no request in.
    #[inline]
    pub(crate) fn owes_hook(&self, session: &Session) -> bool {
        !session.presence
            && !session.admin
            && !self.disk_full
            && self.world().session_details(session.stream).awaits_hook()
    }
}
