//! The primary's choice of a seat for the [spare](super::spare).

use worldkeep_schema::Moment;

use super::primary::Primary;
use crate::contacts::Contacts;
use crate::context::Context;
use crate::roster::{Roster, Seat};
use crate::{Member, Place, VoterId};

#[derive(Default)]
pub(super) struct SeatOffers {
    ready: Option<Readiness>,
    offered_at: Option<Moment>,
}

/// The word of the spare that last said it could take a seat.
#[derive(Clone, Copy)]
struct Readiness {
    spare: VoterId,
    roster_version: u64,
    at: Moment,
    /// It has said so without a break since then.
    since: Moment,
}

impl Readiness {
    fn holds(&self, cx: &Context, roster_version: u64) -> bool {
        self.roster_version == roster_version
            && cx.is_recent(Some(self.at), cx.tuning.readiness_lasts())
    }
}

impl SeatOffers {
    pub fn hear(&mut self, cx: &Context, spare: VoterId, ready_under: Option<u64>) {
        let last = self.ready.take_if(|it| it.spare == spare);
        if let Some(roster_version) = ready_under {
            let unbroken = last.filter(|it| it.holds(cx, roster_version));
            self.ready = Some(Readiness {
                spare,
                roster_version,
                at: cx.now,
                since: unbroken.map_or(cx.now, |it| it.since),
            });
        }
    }

    /// The spare, if it could take a seat now.
    pub fn ready_spare<'a>(
        &self,
        cx: &Context,
        roster: &Roster,
        contacts: &'a Contacts,
    ) -> Option<&'a Member> {
        let ready = self.ready.filter(|it| it.holds(cx, roster.version()))?;
        contacts.spares().find(|it| it.id == ready.spare)
    }

    /// A seat that is vacant, whose voter stays away, or that is better placed with the spare. Calls wait
    /// during an attempt to fill it, so one that has failed is not repeated at once.
    pub fn seat_to_fill(
        &self,
        cx: &Context,
        roster: &Roster,
        primary: &Primary,
        place: impl Fn(VoterId) -> Place,
    ) -> Option<Seat> {
        if roster.sole_voter().is_some()
            || cx.is_recent(self.offered_at, cx.tuning.seat_offer_gap())
        {
            return None;
        }
        let vacant = Seat::all().find(|it| roster.voter(*it).is_none());
        (vacant.or_else(|| primary.failing_seat(cx)))
            .or_else(|| self.crowded_seat(cx, roster, primary, place))
    }

    /// The seat of a standby that shares its zone with another voter, while the spare has long been ready
    /// in a third zone of their region. A swap needs both voters that stay, so it waits until all are fit.
    fn crowded_seat(
        &self,
        cx: &Context,
        roster: &Roster,
        primary: &Primary,
        place: impl Fn(VoterId) -> Place,
    ) -> Option<Seat> {
        let ready =
            (self.ready).filter(|it| !cx.is_recent(Some(it.since), cx.tuning.silence_max))?;
        let fit = Vec::from_iter(
            primary
                .active(cx)
                .filter(|(_, it)| it.fit)
                .map(|(seat, _)| seat),
        );
        let places = Vec::from_iter(roster.members().map(|it| place(it.id)));
        let spare = place(ready.spare);
        let is_comparable = |it: &Place| it.zone.is_some() && it.region == spare.region;
        if fit.len() < 2
            || !places.iter().chain([&spare]).all(is_comparable)
            || places.contains(&spare)
        {
            return None;
        }
        // It shares its zone with exactly one other.
        (fit.into_iter())
            .find(|seat| places.iter().filter(|it| **it == places[seat.0]).count() == 2)
    }

    pub fn note_offer(&mut self, cx: &Context) {
        self.offered_at = Some(cx.now);
    }
}
