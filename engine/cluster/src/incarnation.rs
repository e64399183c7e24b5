//! Which process holds each seat.
//!
//! The roster gives a seat to a voter's number, but two processes may be started with one number.
//! So each run of a voter claims an incarnation that is later than any before it, and every message
//! between voters says which incarnations its sender knows. Like a roster, that only moves forward.

use worldkeep_schema::{Codec, DecodeError, Reader};

use crate::VoterId;
use crate::roster::{Roster, Seat, Tenure};

/// One run of a voter. Of two in one seat, the greater came later.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct Incarnation {
    tenure: Tenure,
    count: u32,
    /// Decides between two runs that claimed at the same time.
    boot: u64,
}

/// The round shares a number with the count, which is all that earlier releases stored there.
impl Codec for Incarnation {
    fn encode(&self, out: &mut Vec<u8>) {
        let number = u64::from(self.tenure.round) << 32 | u64::from(self.count);
        (self.tenure.voter, number, self.boot).encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (voter, number, boot) = <(VoterId, u64, u64)>::decode(reader)?;
        let (round, count) = ((number >> 32) as u32, number as u32);
        let tenure = Tenure { round, voter };
        Ok(Self {
            tenure,
            count,
            boot,
        })
    }
}

/// The latest claim to each seat.
#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub(crate) struct Incarnations(
    (
        Option<Incarnation>,
        Option<Incarnation>,
        Option<Incarnation>,
    ),
);

/// Goes with every message from one voter to another.
#[derive(Clone, Copy, Debug, Codec)]
pub(crate) struct Stamp {
    pub known: Incarnations,
    /// Whether the sender is one of them.
    is_from_holder: bool,
    /// The last term in the log of a sender that is recovering, and otherwise 0.
    pub unchecked_term: u64,
}

impl Incarnations {
    /// Stands for runs of these voters that left no record, and so comes before any claim of theirs.
    pub fn unrecorded(roster: &Roster) -> Self {
        let of_seat = |seat| {
            let (tenure, count, boot) = (roster.tenure(Seat(seat)), 0, 0);
            roster.voter(Seat(seat)).and(Some(Incarnation {
                tenure,
                count,
                boot,
            }))
        };
        Self(std::array::from_fn(of_seat).into())
    }

    fn all(&self) -> impl Iterator<Item = Incarnation> {
        <[_; 3]>::from(self.0).into_iter().flatten()
    }

    pub fn of(&self, voter: VoterId) -> Option<Incarnation> {
        self.all()
            .find(|incarnation| incarnation.tenure.voter == voter)
    }

    /// Whether the run with this boot number holds a seat.
    pub fn include(&self, boot: u64) -> bool {
        self.all().any(|incarnation| incarnation.boot == boot)
    }

    /// How many seats have passed to other runs since `earlier`.
    pub fn changes_since(&self, earlier: Incarnations) -> usize {
        self.all().filter(|it| !earlier.include(it.boot)).count()
    }

    /// Whether no run of `voter` has held its seat before a given one, which may hold it now.
    pub fn is_first_run(&self, voter: VoterId, is_holder: bool) -> bool {
        self.of(voter).is_none_or(|it| it.count == 0 && is_holder)
    }

    pub fn merged(self, other: Self) -> Self {
        let (ours, theirs) = (self.0, other.0);
        Self((
            ours.0.max(theirs.0),
            ours.1.max(theirs.1),
            ours.2.max(theirs.2),
        ))
    }

    /// Without the runs of tenures that have ended, since their voters may get a seat again.
    pub fn under(self, roster: Option<&Roster>) -> Self {
        let seats = <[Option<Incarnation>; 3]>::from(self.0);
        let of_seat = |seat: usize| {
            seats[seat].filter(|run| roster.is_none_or(|it| run.tenure >= it.tenure(Seat(seat))))
        };
        Self(std::array::from_fn(of_seat).into())
    }

    pub fn with_claim(self, seat: Seat, tenure: Tenure, boot: u64) -> Self {
        let mut seats = <[Option<Incarnation>; 3]>::from(self.0);
        let last = seats[seat.0].filter(|last| last.tenure == tenure);
        let count = last.map_or(0, |last| last.count.saturating_add(1));
        seats[seat.0] = Some(Incarnation {
            tenure,
            count,
            boot,
        });
        self.merged(Self(seats.into()))
    }

    pub fn stamp(self, boot: u64, unchecked_term: u64) -> Stamp {
        Stamp {
            known: self,
            unchecked_term,
            is_from_holder: self.include(boot),
        }
    }
}

impl Stamp {
    /// Whether the run that sent this holds the seat of `sender`, as far as `known` says.
    pub fn is_from_holder(&self, sender: VoterId, known: Incarnations) -> bool {
        self.is_from_holder && self.known.of(sender) == known.of(sender)
    }

    /// Whether this was meant for the present claim of the run with this boot number.
    pub fn is_for(&self, receiver: VoterId, boot: u64, known: Incarnations) -> bool {
        known.include(boot) && self.known.of(receiver) == known.of(receiver)
    }
}
