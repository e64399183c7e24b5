//! The primary's choice of a seat for the [spare](super::spare).

use worldkeep_schema::Moment;

use super::primary::Primary;
use crate::contacts::Contacts;
use crate::context::Context;
use crate::roster::{Roster, Seat};
use crate::{Member, Place, VoterId};

/// The wait for a better zone doubles so often, if those swaps have to be undone.
const DOUBLINGS_MAX: u32 = 7;

#[derive(Default)]
pub(super) struct SeatOffers {
    ready: Option<Readiness>,
    offered_at: Option<Moment>,
    /// The machine that got a working voter's seat for its zone, until it is fit in that seat.
    on_trial: Option<VoterId>,
    failed_trials: u32,
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Reason {
    Needed,
    BetterZone,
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

    /// A seat that is vacant or whose voter stays away, or else those that are better placed with the spare.
    /// Calls wait during an attempt to fill one, so one that has failed is not repeated at once.
    pub fn seats_to_fill(
        &self,
        cx: &Context,
        roster: &Roster,
        primary: &Primary,
        place: impl Fn(VoterId) -> Place,
    ) -> Vec<(Seat, Reason)> {
        if roster.sole_voter().is_some()
            || cx.is_recent(self.offered_at, cx.tuning.seat_offer_gap())
        {
            return Vec::new();
        }
        let vacant = Seat::all().find(|it| roster.voter(*it).is_none());
        if let Some(seat) = vacant.or_else(|| primary.failing_seat(cx)) {
            return vec![(seat, Reason::Needed)];
        }
        let crowded = self.crowded_seats(cx, roster, primary, place).into_iter();
        crowded.map(|seat| (seat, Reason::BetterZone)).collect()
    }

    /// The seats of standbys that share their zone with another voter, while the spare has long been ready
    /// in a third zone of their region. A swap needs both voters that stay, so it waits until all are fit.
    fn crowded_seats(
        &self,
        cx: &Context,
        roster: &Roster,
        primary: &Primary,
        place: impl Fn(VoterId) -> Place,
    ) -> Vec<Seat> {
        let wait = cx.tuning.silence_max * (1 << self.failed_trials.min(DOUBLINGS_MAX));
        let Some(ready) = (self.ready).filter(|it| !cx.is_recent(Some(it.since), wait)) else {
            return Vec::new();
        };
        let mut fit = Vec::from_iter(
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
            return Vec::new();
        }
        // Each shares its zone with exactly one other.
        fit.retain(|seat| places.iter().filter(|it| **it == places[seat.0]).count() == 2);
        fit
    }

    pub fn note_offer(&mut self, cx: &Context, old: VoterId, new: VoterId, reason: Reason) {
        self.offered_at = Some(cx.now);
        self.failed_trials += u32::from(self.on_trial == Some(old));
        self.on_trial = (reason == Reason::BetterZone).then_some(new);
    }

    pub fn watch_trial(&mut self, cx: &Context, roster: &Roster, primary: &Primary) {
        let mut fit = primary.active(cx).filter(|(_, health)| health.fit);
        if self.on_trial.is_some() && fit.any(|(seat, _)| roster.voter(seat) == self.on_trial) {
            (self.on_trial, self.failed_trials) = (None, 0);
        }
    }
}
