//! The primary's choice of a seat for the [spare](super::spare).

use worldkeep_schema::Moment;

use super::primary::Primary;
use crate::contacts::Contacts;
use crate::context::Context;
use crate::roster::{Roster, Seat};
use crate::{Member, VoterId};

#[derive(Default)]
pub(super) struct SeatOffers {
    /// The spare that last said it could take a seat, under which roster, and when.
    ready: Option<(VoterId, u64, Moment)>,
    offered_at: Option<Moment>,
}

impl SeatOffers {
    pub fn hear(&mut self, cx: &Context, spare: VoterId, ready_under: Option<u64>) {
        self.ready.take_if(|(known, ..)| *known == spare);
        if let Some(version) = ready_under {
            self.ready = Some((spare, version, cx.now));
        }
    }

    /// The spare, if it could take a seat now.
    pub fn ready_spare<'a>(
        &self,
        cx: &Context,
        roster: &Roster,
        contacts: &'a Contacts,
    ) -> Option<&'a Member> {
        let (id, version, at) = self.ready?;
        let holds =
            version == roster.version() && cx.is_recent(Some(at), cx.tuning.readiness_lasts());
        contacts.spares().find(|spare| holds && spare.id == id)
    }

    /// A seat that is vacant, or whose voter stays away. Calls wait during an attempt to fill it, so
    /// one that has failed is not repeated at once.
    pub fn seat_to_fill(&self, cx: &Context, roster: &Roster, primary: &Primary) -> Option<Seat> {
        if roster.sole_voter().is_some()
            || cx.is_recent(self.offered_at, cx.tuning.seat_offer_gap())
        {
            return None;
        }
        let vacant = Seat::all().find(|it| roster.voter(*it).is_none());
        vacant.or_else(|| primary.failing_seat(cx))
    }

    pub fn note_offer(&mut self, cx: &Context) {
        self.offered_at = Some(cx.now);
    }
}
