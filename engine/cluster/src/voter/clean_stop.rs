//! Readies a voter to stop, so that it can start again while another stays away.
//!
//! Until it ends, a short silence is enough for it and its partner to put the third voter
//! [out](super::absence). While both others answer, nothing changes. A third that may only be
//! paused is waited for, and can then still get back in without this voter.

use worldkeep_schema::Moment;

use super::Voter;
use crate::context::Context;
use crate::roster::Seat;
use crate::{CommandError, Effect};

#[derive(Clone, Copy)]
pub(super) struct CleanStop {
    token: u64,
    since: Moment,
}

impl Voter {
    pub(super) fn begin_clean_stop(&mut self, cx: &Context, token: u64) {
        let since = cx.now;
        self.clean_stop = Some(CleanStop { token, since });
        self.queries.ask_now(cx);
    }

    pub(super) fn advance_clean_stop(&mut self, cx: &mut Context) {
        let Some(CleanStop { token, since }) = self.clean_stop else {
            return;
        };
        let result = if self.may_stop(cx, since) {
            Ok(())
        } else if cx.is_due(since + cx.tuning.pause_max() + cx.tuning.putting_out_time()) {
            Err(CommandError::TimedOut)
        } else {
            return;
        };
        self.clean_stop = None;
        cx.emit(Effect::Reply { token, result });
    }

    fn may_stop(&self, cx: &Context, since: Moment) -> bool {
        let Some((consensus, roster)) = self.phase.consensus().zip(self.store.roster()) else {
            return true;
        };
        let with_voter = |seat: Seat| Some((seat, roster.voter(seat)?));
        let others = || consensus.seat().others().filter_map(with_voter);
        let has_partner = others().any(|(seat, voter)| {
            !self.store.refuses(seat) && self.restart.claims.hears_holder(cx, voter)
        });
        !has_partner
            || others().all(|(seat, _)| {
                self.membership.absences.is_settled(
                    cx,
                    &self.store,
                    &self.restart.reports,
                    seat,
                    since,
                )
            })
    }
}
