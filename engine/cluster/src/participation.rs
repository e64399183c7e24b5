//! Whether each voter takes part, as another voter records it and tells of it.
//! `voter::absence` has the rules.

use crate::roster::{Roster, Seat};
use crate::{VOTERS, VoterId};
use worldkeep_schema::Codec;

#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub(crate) enum Participation {
    #[default]
    In,
    Leaving,
    Out,
    Returning,
}

impl Participation {
    /// A voter can take over `Returning` at a restart, even after the third has stood in.
    pub(crate) fn is_agreed(self) -> bool {
        matches!(self, Participation::Leaving | Participation::Out)
    }
}

/// One voter's participation for each seat.
#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub(crate) struct Participations((Participation, Participation, Participation));

impl Participations {
    pub fn of(self, seat: Seat) -> Participation {
        <[_; VOTERS]>::from(self.0)[seat.0]
    }

    pub fn with(self, seat: Seat, participation: Participation) -> Self {
        let mut all = <[_; VOTERS]>::from(self.0);
        all[seat.0] = participation;
        Self(all.into())
    }

    pub fn refused(self, roster: Option<&Roster>) -> Vec<VoterId> {
        let seats = Seat::all().filter(|seat| self.of(*seat) != Participation::In);
        seats.filter_map(|seat| roster?.voter(seat)).collect()
    }
}

/// What a voter says of the others to one that has restarted.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct AbsenceReport {
    pub participations: Participations,
    /// It has passed the restart rule, so its disk is not an old one.
    pub is_checked: bool,
    /// The voter that it has out cannot have stood in for it.
    pub vouches: bool,
}
