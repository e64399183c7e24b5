//! Which machines hold the three seats.
//!
//! Raft knows only the seats, which never change. To Raft, a replacement is its seat's voter
//! restarted with an empty disk, and the restart rule makes that safe; the roster shuts the old
//! machine out. A change commits through the log, unless an operator removes a voter while the log is
//! stuck. Voters pass on only changes that are in force. A seat only moves forward (to vacant, or to a
//! later tenure), so what they hear merges in any order.
//!
//! A world that was promoted from a copy goes on with that copy's log and checkpoints, which hold
//! rosters of the earlier world. Its own roster names that world, and so outranks all of those.

use worldkeep_schema::{Codec, DecodeError, Reader, WorldId};

use crate::wire_position::WirePosition;
use crate::{Member, VOTERS, VoterId};

#[derive(Clone, Debug, Eq, PartialEq)]
pub(crate) struct Roster {
    seats: (SeatHolder, SeatHolder, SeatHolder),
    /// Oldest first.
    predecessors: Vec<Predecessor>,
}

/// A world whose place this one has taken, and the last entry that it took from that world.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub(crate) struct Predecessor {
    pub world: WorldId,
    pub end: WirePosition,
}

/// Comes first if there are predecessors. Otherwise the first seat's voter does, which is never 0.
const HAS_PREDECESSORS: u8 = 0;

impl Codec for Roster {
    fn encode(&self, out: &mut Vec<u8>) {
        if !self.predecessors.is_empty() {
            out.push(HAS_PREDECESSORS);
            self.predecessors.encode(out);
        }
        self.seats.encode(out);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut predecessors = Vec::new();
        if reader.rest().first() == Some(&HAS_PREDECESSORS) {
            reader.byte()?;
            predecessors = Vec::decode(reader)?;
        }
        let seats = Codec::decode(reader)?;
        Ok(Self {
            seats,
            predecessors,
        })
    }
}

/// Ordered by age: of two holders of one seat, the greater came later.
#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
struct SeatHolder {
    tenure: Tenure,
    removed: bool,
    address: String,
    /// Earlier holders that were removed, and would otherwise pass for the spare.
    expelled: Vec<VoterId>,
}

/// Set in a holder's state if a list of the expelled follows. Earlier releases stored none.
const HAS_EXPELLED: u32 = 1 << 31;

/// One voter's time in a seat. Of two in one seat, the greater came later.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct Tenure {
    /// How often the seat has passed to a number that was no higher than the last.
    pub round: u32,
    pub voter: VoterId,
}

impl Tenure {
    const fn first(voter: VoterId) -> Self {
        Self { round: 0, voter }
    }
}

/// The round shares a number with `removed`, which is all that earlier releases stored there.
impl Codec for SeatHolder {
    fn encode(&self, out: &mut Vec<u8>) {
        let flag = if self.expelled.is_empty() {
            0
        } else {
            HAS_EXPELLED
        };
        let state = 2 * u64::from(self.tenure.round) + u64::from(self.removed);
        (self.tenure.voter, state | u64::from(flag)).encode(out);
        self.address.encode(out);
        if flag != 0 {
            self.expelled.encode(out);
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (voter, state, address) = <(VoterId, u32, String)>::decode(reader)?;
        let round = (state & !HAS_EXPELLED) / 2;
        let expelled = match state & HAS_EXPELLED {
            0 => Vec::new(),
            _ => Vec::decode(reader)?,
        };
        Ok(Self {
            tenure: Tenure { round, voter },
            removed: state % 2 == 1,
            address,
            expelled,
        })
    }
}

/// From 0.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Seat(pub usize);

impl Seat {
    pub fn all() -> impl Iterator<Item = Seat> {
        (0..VOTERS).map(Seat)
    }

    pub fn others(self) -> impl Iterator<Item = Seat> {
        Seat::all().filter(move |seat| *seat != self)
    }

    /// The seat that is neither this one nor `other`.
    pub fn third(self, other: Seat) -> Seat {
        let third = self.others().find(|seat| *seat != other);
        third.expect("there are three seats")
    }
}

/// Fills the two seats that a world of one voter does not have. It comes before any voter, so the
/// seats of a world of three can never come to this, whoever is removed.
const NOBODY: SeatHolder = SeatHolder {
    tenure: Tenure::first(VoterId(0)),
    removed: true,
    address: String::new(),
    expelled: Vec::new(),
};

impl From<Member> for SeatHolder {
    fn from(Member { id, address }: Member) -> Self {
        SeatHolder {
            tenure: Tenure::first(id),
            removed: false,
            address,
            expelled: Vec::new(),
        }
    }
}

impl Roster {
    pub fn founding(members: &[Member]) -> Self {
        let mut members = members.to_vec();
        members.sort();
        let mut holders = members.into_iter().map(SeatHolder::from);
        Self {
            seats: std::array::from_fn(|_| holders.next().unwrap_or(NOBODY)).into(),
            predecessors: Vec::new(),
        }
    }

    /// The first roster of the world that takes the place of this roster's, which is `predecessor`.
    pub fn succeeded_by(&self, members: &[Member], predecessor: Predecessor) -> Self {
        Self {
            predecessors: [&self.predecessors[..], &[predecessor]].concat(),
            ..Self::founding(members)
        }
    }

    pub fn predecessors(&self) -> &[Predecessor] {
        &self.predecessors
    }

    pub fn predecessor(&self, world: WorldId) -> Option<Predecessor> {
        (self.predecessors.iter().copied()).find(|it| it.world == world)
    }

    /// Whether this is the roster of a later world than `other`.
    pub fn succeeds(&self, other: &Roster) -> bool {
        self.predecessors.len() > other.predecessors.len()
    }

    /// The voter of a world that has never had more than one.
    pub fn sole_voter(&self) -> Option<VoterId> {
        let (first, second, third) = &self.seats;
        (*second == NOBODY && *third == NOBODY).then_some(first.tenure.voter)
    }

    /// What a roster of one voter becomes, if `voters` are that one and two with higher numbers.
    pub fn grown(&self, voters: &[Member]) -> Option<Roster> {
        let sole_voter = self.sole_voter()?;
        let listed = Self::founding(voters);
        let [first, second, third] = listed.holders().map(|it| it.tenure.voter);
        (voters.len() == VOTERS && first == sole_voter && first < second && second < third).then(
            || Self {
                seats: (self.seats.0.clone(), listed.seats.1, listed.seats.2),
                predecessors: self.predecessors.clone(),
            },
        )
    }

    /// Vacant ones included.
    pub fn seat_count(&self) -> usize {
        self.sole_voter().map_or(VOTERS, |_| 1)
    }

    /// So many voters hold each commit.
    pub fn majority(&self) -> usize {
        self.seat_count() / 2 + 1
    }

    fn holders(&self) -> [&SeatHolder; VOTERS] {
        [&self.seats.0, &self.seats.1, &self.seats.2]
    }

    fn holders_mut(&mut self) -> [&mut SeatHolder; VOTERS] {
        [&mut self.seats.0, &mut self.seats.1, &mut self.seats.2]
    }

    pub fn voter(&self, seat: Seat) -> Option<VoterId> {
        Some(self.holders()[seat.0])
            .filter(|holder| !holder.removed)
            .map(|holder| holder.tenure.voter)
    }

    pub fn seat(&self, id: VoterId) -> Option<Seat> {
        Seat::all().find(|seat| self.voter(*seat) == Some(id))
    }

    /// The last one, if the seat is vacant.
    pub fn tenure(&self, seat: Seat) -> Tenure {
        self.holders()[seat.0].tenure
    }

    /// Whether `id` has no seat, and can get one only as the spare.
    pub fn shuts_out(&self, id: VoterId) -> bool {
        self.seat(id).is_none() && id <= self.highest_id()
    }

    /// Whether an operator has removed `id`, which then cannot be the spare either.
    pub fn has_expelled(&self, id: VoterId) -> bool {
        let names = |it: &&SeatHolder| it.tenure.voter == id || it.expelled.contains(&id);
        self.seat(id).is_none() && self.holders().iter().any(names)
    }

    /// The seat that `id` holds, or held until it was removed.
    pub fn last_seat(&self, id: VoterId) -> Option<Seat> {
        self.holders()
            .iter()
            .position(|holder| holder.tenure.voter == id)
            .map(Seat)
    }

    pub fn members(&self) -> impl Iterator<Item = Member> {
        let present = self.holders().into_iter().filter(|holder| !holder.removed);
        present.map(|holder| Member {
            id: holder.tenure.voter,
            address: holder.address.clone(),
        })
    }

    pub fn highest_id(&self) -> VoterId {
        self.holders()
            .iter()
            .flat_map(|holder| holder.expelled.iter().chain([&holder.tenure.voter]))
            .copied()
            .fold(VoterId(0), VoterId::max)
    }

    /// Rises with every change.
    pub fn version(&self) -> u64 {
        let age = |SeatHolder {
                       tenure, removed, ..
                   }: &SeatHolder| {
            u64::from(tenure.round) << 33 | u64::from(tenure.voter.0) << 1 | u64::from(*removed)
        };
        self.holders()
            .into_iter()
            .map(age)
            .fold(0, u64::saturating_add)
    }

    /// Whether every change in `other` has been made here too, or overtaken.
    pub fn includes(&self, other: &Roster) -> bool {
        Roster::merged(Some(self), other.clone()) == *self
    }

    pub fn remove(&mut self, seat: Seat) {
        self.holders_mut()[seat.0].removed = true;
    }

    pub fn replace(&mut self, seat: Seat, member: Member) {
        assert!(self.seat(member.id).is_none(), "a voter has one seat");
        let (last, mut next) = (self.tenure(seat), SeatHolder::from(member));
        next.tenure.round = last.round + u32::from(next.tenure.voter <= last.voter);
        next.expelled = self.holders()[seat.0].expelled.clone();
        *self.holders_mut()[seat.0] = next;
    }

    /// Lets the removal of this seat's voter, if any, outlast the seat's being filled.
    pub fn remember_removal(&mut self, seat: Seat) {
        let holder = &mut *self.holders_mut()[seat.0];
        holder
            .expelled
            .extend(holder.removed.then_some(holder.tenure.voter));
    }

    /// `theirs`, together with all that `ours` knows.
    pub fn merged(ours: Option<&Roster>, mut theirs: Roster) -> Roster {
        match ours {
            Some(ours) if ours.succeeds(&theirs) => return ours.clone(),
            Some(ours) if theirs.succeeds(ours) => return theirs,
            _ => {}
        }
        for (merged, own) in theirs
            .holders_mut()
            .into_iter()
            .zip(ours.iter().flat_map(|r| r.holders()))
        {
            if own > merged {
                *merged = own.clone();
            }
        }
        theirs
    }
}
