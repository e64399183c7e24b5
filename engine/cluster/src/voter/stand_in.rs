//! Lets a voter that is [out](super::absence) stand in for one of the pair, on an operator's word.
//!
//! The absent voter does not learn of that, and only its partner's disk records it. If that disk is
//! lost, the old pair must not go on from the absent voter's log. So a voter **vouches** for its
//! partner, whatever its disk, only for `vouch_time` after the partner last heard it, and the partner
//! lets nobody stand in for as long. Later, only a disk that is not shown to be old can say that
//! nobody has stood in.

use worldkeep_schema::Moment;

use super::membership::Membership;
use super::store::VoterStore;
use super::wait::Wait;
use crate::context::Context;
use crate::participation::Participation;
use crate::roster::Seat;

impl Membership {
    /// The seat of a refused voter whose place in the pair an operator has freed, and from when it may take it.
    pub fn coming_stand_in(&self, cx: &Context, store: &VoterStore) -> Option<(Seat, Moment)> {
        let (own, roster) = (store.seat()?, store.roster()?);
        let mut refused = own.others().filter(|it| store.refuses(*it));
        refused.find_map(|third| {
            let partner = own.third(third);
            let is_given_up =
                (roster.voter(partner)).is_none_or(|it| store.goes_on_without == Some(it));
            let heard_at = self.hearing.silent_since(roster.tenure(partner).voter);
            is_given_up.then(|| (third, heard_at + cx.tuning.vouch_time))
        })
    }

    pub fn admit_stand_in(&mut self, cx: &mut Context, store: &mut VoterStore) {
        if let Some((seat, from)) = self.coming_stand_in(cx, store)
            && cx.is_due(from)
        {
            store.set_participation(cx, seat, Participation::In);
            self.absences[seat] = Default::default();
        }
    }

    pub fn wait_for_stand_in(&self, cx: &Context, store: &VoterStore) -> Option<Wait<'static>> {
        let voter = store.roster()?.voter(self.coming_stand_in(cx, store)?.0)?;
        let after = cx.tuning.vouch_time;
        Some(Wait::StandIn { voter, after })
    }
}
