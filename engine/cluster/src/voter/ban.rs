//! What a voter does while its disk takes no part.

use super::Voter;
use super::metadata::Ban;
use crate::Fatal;
use crate::context::Context;

impl Voter {
    /// Keeps this run out, and later ones on this disk. A supervisor would start it again.
    pub(super) fn ban(&mut self, cx: &mut Context, ban: Ban) {
        self.recover_again(cx);
        self.store.set_ban(cx, Some(ban));
    }

    fn lift_ban(&mut self, cx: &mut Context) {
        self.store.set_ban(cx, None);
        self.banned_at = None;
        self.restart.forget_other_history();
        self.recover_again(cx);
    }

    /// Returns whether this disk is banned. Unless it is only [set aside](super::set_aside), the process
    /// ends once that is synced, or the disk hangs.
    pub(super) fn enforce_ban(&mut self, cx: &mut Context) -> bool {
        let Some(ban) = self.store.ban().cloned() else {
            return false;
        };
        self.store.flush(cx);
        if self.banned_at.is_none() && matches!(ban, Ban::OtherHistory) {
            tracing::error!("{}", Fatal::DiskOfOtherHistory);
        }
        let since = *self.banned_at.get_or_insert(cx.now);
        let fatal = match ban {
            Ban::Twin => Some(Fatal::Twin(self.store.id())),
            Ban::Diverged => Some(Fatal::DivergedOnDisk),
            Ban::OtherHistory => None,
            Ban::Succeeded(successor) => {
                self.make_way(cx, &successor, since);
                return true;
            }
            // Two processes must not keep running with one number, so it looks only after a start.
            Ban::TwinOfOtherHistory => self
                .membership
                .hearing
                .has_listened(cx)
                .then_some(Fatal::DiskOfOtherHistory),
        };
        match fatal {
            None => self.advance_set_aside(cx),
            Some(fatal)
                if self.store.is_all_synced() || cx.is_due(since + cx.tuning.disk_stall_max) =>
            {
                cx.stop(fatal)
            }
            Some(_) => {}
        }
        true
    }

    pub(super) fn is_set_aside(&self) -> bool {
        self.store.ban().is_some_and(Ban::sets_aside)
    }

    fn advance_set_aside(&mut self, cx: &mut Context) {
        // The runs of this history would send the other's voters back to the restart rule.
        cx.incarnations = None;
        (self.restart.set_aside).ask(cx, &self.store, &mut self.membership);
        self.answer_queries(cx);
        self.advance_command(cx);
        self.advance_clean_stop(cx);
        if (self.restart.set_aside).is_chosen(cx, &self.store, &self.membership) {
            tracing::warn!(
                "no other voter holds another history now, so this one takes part again"
            );
            self.restart.set_aside.forget_answers();
            cx.incarnations = Some(self.store.incarnations());
            self.lift_ban(cx);
        }
    }
}
