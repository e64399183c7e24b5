//! Lets a voter that is [out](super::absence) stand in for one of the pair, on an operator's word.
//!
//! The absent voter does not learn of that, and only its partner's disk records it. If that disk is
//! lost, the old pair must not go on from the absent voter's log. So a voter **vouches** for its
//! partner, whatever its disk, only for `vouch_time` after the partner last heard it, and the partner
//! lets nobody stand in for as long. Later, only a disk that is not shown to be old can say that
//! nobody has stood in.

use worldkeep_schema::Moment;

use super::Voter;
use super::absence::Absence;
use crate::context::Context;
use crate::participation::Participation;
use crate::roster::Seat;

impl Voter {
    /// The seat of a refused voter whose place in the pair an operator has freed, and from when it may take it.
    pub(super) fn coming_stand_in(&self, cx: &Context) -> Option<(Seat, Moment)> {
        let (own, roster) = (self.store.seat()?, self.store.roster()?);
        let mut refused = own.others().filter(|it| self.store.refuses(*it));
        refused.find_map(|third| {
            let partner = own.third(third);
            let is_given_up =
                (roster.voter(partner)).is_none_or(|it| self.store.goes_on_without == Some(it));
            // An earlier run may have heard it until this one began.
            let heard_at = self.heard_at.get(&roster.tenure(partner).voter);
            let heard_at = *heard_at.unwrap_or(&self.started_at);
            is_given_up.then(|| (third, heard_at + cx.tuning.vouch_time))
        })
    }

    pub(super) fn admit_stand_in(&mut self, cx: &mut Context) {
        if let Some((seat, from)) = self.coming_stand_in(cx)
            && cx.is_due(from)
        {
            self.store.set_participation(cx, seat, Participation::In);
            self.absences[seat.0] = Absence::default();
        }
    }

    pub(super) fn stand_in_awaits(&self, cx: &Context) -> Option<String> {
        let stand_in = self.store.roster()?.voter(self.coming_stand_in(cx)?.0)?;
        let seconds = cx.tuning.vouch_time.as_secs();
        Some(format!(
            "{seconds} s without word from the absent voter, after which {stand_in} stands in for it"
        ))
    }
}
