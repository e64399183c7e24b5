//! Whether two named machines could commit together now, under this roster.
//!
//! The status, an operator's commands and the spare's seat all go by this. Each machine names its
//! partners in its [profile](super::profiles): the voters that have just answered it on the connection
//! that entries take, and that it would exchange entries with. No commit rests on any of it.

use super::membership::Membership;
use super::seat_change::is_barred;
use super::{Phase, Voter};
use crate::context::Context;
use crate::roster::{Roster, Seat};
use crate::wire::{Outlook, Profile, Trailing};
use crate::wire_position::WirePosition;
use crate::{Member, Place, ProgramLevels, VOTERS, VoterId};

impl Voter {
    fn roster_version(&self) -> u64 {
        self.store.roster().map_or(0, Roster::version)
    }

    /// It serves under this roster, and its disk takes entries.
    pub(super) fn is_working(&self, cx: &Context, machine: VoterId) -> bool {
        if machine != self.store.id() {
            return (self.profiles.under(cx, machine, self.roster_version()))
                .is_some_and(|it| it.is_working);
        }
        self.gate.is_serving()
            && !matches!(self.phase, Phase::Recovering(_))
            && !(self.store.disk_low || self.store.is_stalled(cx))
    }

    fn own_partners(&self, cx: &Context) -> Vec<VoterId> {
        let Some(roster) = self.store.roster() else {
            return Vec::new();
        };
        let store = &self.store;
        let would_work_with = |seat: Seat| match store.seat() {
            Some(own) => {
                self.is_working(cx, store.id())
                    && !(store.refuses(seat) || is_barred(store, seat) || is_barred(store, own))
            }
            // Its requests for commits say whether it is ready itself.
            None => true,
        };
        let voters = Seat::all().filter(|it| would_work_with(*it));
        (voters.filter_map(|seat| roster.voter(seat)))
            .filter(|it| self.profiles.has_just_answered(cx, *it))
            .collect()
    }

    /// `None` if its program is too old to say.
    fn names_as_partner(&self, cx: &Context, machine: VoterId, voter: VoterId) -> Option<bool> {
        if machine == self.store.id() {
            return Some(self.own_partners(cx).contains(&voter));
        }
        match self.profiles.under(cx, machine, self.roster_version()) {
            Some(profile) => Some(profile.outlook.0.as_ref()?.partners.contains(&voter)),
            None => Some(false),
        }
    }

    /// Each voter among them must be named by the other machine. `None` if that cannot be known.
    fn could_work_together(&self, cx: &Context, one: VoterId, other: VoterId) -> Option<bool> {
        let has_seat = |id| self.store.roster().is_some_and(|it| it.seat(id).is_some());
        let words = [(one, other), (other, one)].into_iter();
        all_of(
            (words.filter(|(_, named)| has_seat(*named)))
                .map(|(machine, named)| self.names_as_partner(cx, machine, named)),
        )
    }

    /// Whether any two voters could commit without the third.
    pub(super) fn survives_any_machine(&self, cx: &Context) -> Option<bool> {
        let voters = Vec::from_iter(self.store.roster()?.members().map(|it| it.id));
        if voters.len() < VOTERS || !voters.iter().all(|it| self.is_working(cx, *it)) {
            return Some(false);
        }
        all_of(
            (0..VOTERS)
                .map(|at| self.could_work_together(cx, voters[at], voters[(at + 1) % VOTERS])),
        )
    }

    /// On the primary: the spare, if it could work with all these voters now. A spare that cannot say is
    /// believed, as it was by its own release.
    fn spare_beside(
        &self,
        cx: &Context,
        mut voters: impl Iterator<Item = VoterId>,
    ) -> Option<&Member> {
        let Membership {
            seat_offers,
            contacts,
            ..
        } = &self.membership;
        let spare = seat_offers.ready_spare(cx, self.store.roster()?, contacts)?;
        (voters.all(|it| self.could_work_together(cx, spare.id, it) != Some(false)))
            .then_some(spare)
    }

    /// On the primary: the spare, if it could pass the restart rule in this seat.
    pub(super) fn spare_for(&self, cx: &Context, seat: Seat) -> Option<&Member> {
        let roster = self.store.roster()?;
        self.spare_beside(cx, seat.others().filter_map(|it| roster.voter(it)))
    }

    /// On the primary: whether the spare could take the seat of whichever voter fails.
    pub(super) fn has_ready_spare(&self, cx: &Context) -> bool {
        let voters = self.membership.contacts.members().iter().map(|it| it.id);
        (self.spare_beside(cx, voters.filter(|it| self.is_working(cx, *it)))).is_some()
    }

    pub(super) fn hear_profile(&mut self, cx: &Context, from: VoterId, profile: &Profile) {
        self.profiles.hear(cx, from, profile.clone());
        let seat = self.store.roster().and_then(|it| it.seat(from));
        if let Some((primary, seat)) = self.phase.primary_mut().zip(seat) {
            let outlook = profile.outlook.0.as_ref();
            primary.standby(seat).is_compiling = outlook.is_some_and(|it| it.is_compiling);
        }
    }

    pub(super) fn place_of(&self, machine: VoterId) -> Place {
        match machine == self.store.id() {
            true => self.place.clone(),
            false => self.profiles.place(machine),
        }
    }

    pub(super) fn levels(&self, cx: &Context) -> ProgramLevels {
        ProgramLevels {
            own: cx.format_level_max,
            of_edges: self.feed.format_level_max(),
        }
    }

    pub(super) fn outlook(&self, cx: &Context) -> Outlook {
        let Membership {
            contacts, hearing, ..
        } = &self.membership;
        let may_vote = contacts.members().iter().chain(contacts.spares());
        let heard = may_vote.filter(|it| hearing.has_ever_heard(it.id));
        let heard = heard.map(|it| (it.id, cx.now.since(hearing.silent_since(it.id))));
        Outlook {
            roster_version: self.roster_version(),
            partners: self.own_partners(cx),
            last_heard: heard.min_by_key(|(_, ago)| *ago),
            has_run_for: hearing.run_time(cx),
            unread_through: WirePosition(self.store.unread_through()),
            is_compiling: self.is_compiling,
        }
    }

    pub(super) fn profile(&self, cx: &Context) -> Profile {
        Profile {
            place: self.place.clone(),
            is_working: self.is_working(cx, self.store.id()),
            levels: self.levels(cx),
            synced: match &self.phase {
                Phase::Spare(spare) if spare.holds_other_history() => 0,
                _ => self.durable().min(self.store.synced_index()),
            },
            outlook: self.outlook(cx).into(),
            world_bytes_max: Trailing(self.world_bytes_max),
        }
    }
}

/// One that is false decides, even beside one that is not known.
fn all_of(mut answers: impl Iterator<Item = Option<bool>> + Clone) -> Option<bool> {
    match answers.clone().any(|it| it == Some(false)) {
        true => Some(false),
        false => answers.all(|it| it.is_some()).then_some(true),
    }
}
