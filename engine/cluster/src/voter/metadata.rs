//! What a voter stores about itself and its world, in its log and in each checkpoint.

use super::remembered_commits::RememberedCommits;
use super::siblings::Siblings;
use crate::incarnation::Incarnations;
use crate::kinship::Kinship;
use crate::participation::Participations;
use crate::roster::Roster;
use crate::wire_position::WirePosition;
use crate::{ConfigError, VoterId};
use bytes::Bytes;
use worldkeep_log::Position;
use worldkeep_schema::{
    Codec, DecodeError, FIRST_FORMAT_LEVEL, NewerFormat, Reader, WorldId, write_bytes,
};

const FORMAT: u8 = 3;
const FORMAT_WITH_LEVEL: u8 = 3;
/// The level, the siblings, and then all of format 3. Only a disk that knows of a sibling has it.
const FORMAT_WITH_SIBLINGS: u8 = 4;
const LEVEL_WITH_SIBLINGS: u32 = 6;
/// A vote for nobody, which cannot be given again.
pub(super) const VOTE_SPENT: u64 = u64::MAX;

#[derive(Clone, Debug, Codec)]
pub(super) struct Metadata {
    /// The highest that the disk has applied. It comes first in this format, and in every later one.
    pub format_level: u32,
    pub id: VoterId,
    pub lineage: Option<Lineage>,
    pub term: u64,
    /// Raft's number for the seat voted for in `term`, zero, or [`VOTE_SPENT`].
    pub vote: u64,
    pub incarnations: Incarnations,
    pub ban: Option<Ban>,
    /// The recent ones, as this run last wrote them.
    pub remembered_commits: RememberedCommits,
    pub participations: Participations,
    /// The last roster that was appended before it was in force.
    pub logged_roster: Option<(WirePosition, Roster)>,
    /// The disk began as a copy's and has had no seat, so all entries of its log are committed.
    pub is_of_copy: bool,
    pub founding_image: FoundingImage,
}

/// The chunks of the empty world that a sole voter founded, or none. The log is of no use without
/// them, and no peer could supply them. They run to the end of the metadata.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub(super) struct FoundingImage(pub Vec<Bytes>);

impl Codec for FoundingImage {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.iter().for_each(|chunk| write_bytes(out, chunk));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut chunks = Vec::new();
        while !reader.is_empty() {
            chunks.push(Bytes::copy_from_slice(reader.bytes()?));
        }
        Ok(Self(chunks))
    }
}

impl Metadata {
    pub(super) fn new(id: VoterId) -> Self {
        Self {
            format_level: FIRST_FORMAT_LEVEL,
            id,
            lineage: None,
            term: 0,
            vote: 0,
            incarnations: Incarnations::default(),
            ban: None,
            remembered_commits: RememberedCommits::default(),
            participations: Participations::default(),
            logged_roster: None,
            is_of_copy: false,
            founding_image: FoundingImage::default(),
        }
    }

    pub(super) fn check_owner(&self, expected: VoterId) -> Result<(), ConfigError> {
        let found = self.id;
        (found == expected)
            .then_some(())
            .ok_or(ConfigError::ForeignDisk { expected, found })
    }

    /// Below the level that has them, the siblings are left out.
    pub(super) fn to_stored(&self, siblings: &Siblings) -> Bytes {
        if siblings.is_empty() || self.format_level < LEVEL_WITH_SIBLINGS {
            return to_stored(self);
        }
        let mut stored = vec![FORMAT_WITH_SIBLINGS];
        (self.format_level, siblings.clone()).encode(&mut stored);
        self.encode(&mut stored);
        stored.into()
    }

    pub(super) fn read_with_siblings(stored: &[u8]) -> Result<(Self, Siblings), ConfigError> {
        if stored.first() != Some(&FORMAT_WITH_SIBLINGS) {
            return Ok((Self::read_without_siblings(stored)?, Siblings::default()));
        }
        let (_, siblings, metadata): (u32, _, _) = from_stored(stored)?;
        Ok((metadata, siblings))
    }

    fn read(stored: &[u8]) -> Result<Self, ConfigError> {
        Ok(Self::read_with_siblings(stored)?.0)
    }

    fn read_without_siblings(stored: &[u8]) -> Result<Self, ConfigError> {
        let since_format_1 = |(id, lineage, term, vote)| Self {
            lineage,
            term,
            vote,
            ..Self::new(id)
        };
        match stored.first() {
            Some(1) => from_stored(stored).map(since_format_1),
            Some(2) => {
                let (first, second, founding_image) = from_stored(stored)?;
                let (incarnations, ban, remembered_commits, participations, logged_roster) = second;
                Ok(Self {
                    incarnations,
                    ban,
                    remembered_commits,
                    participations,
                    logged_roster,
                    founding_image,
                    ..since_format_1(first)
                })
            }
            _ => from_stored(stored),
        }
    }
}

/// Why a disk takes no part.
#[derive(Clone, Debug, Codec)]
pub(super) enum Ban {
    /// Another process with the same number kept the seat.
    Twin,
    /// Its checkpoint may hold a state that the other voters never had.
    Diverged,
    /// Its log is from a history that the other two voters have left.
    OtherHistory,
    /// The same, and another process has its seat.
    TwinOfOtherHistory,
    /// A copy was promoted, and its world has taken the place of this disk's.
    Succeeded(Box<Lineage>),
}

impl Ban {
    /// Whether it lasts only until an operator has [chosen a history](super::set_aside).
    pub fn sets_aside(&self) -> bool {
        matches!(self, Ban::OtherHistory | Ban::TwinOfOtherHistory)
    }
}

/// Kept in every checkpoint too, so that one is enough to start from.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub(super) struct Lineage {
    pub world: WorldId,
    pub roster: Roster,
}

impl Lineage {
    /// What another world is to this one.
    pub fn kinship(&self, world: WorldId, roster: Option<&Roster>) -> Kinship {
        Kinship::of((self.world, Some(&self.roster)), (world, roster))
    }

    /// The files of a promoted world go on from those of its predecessors, so all go by one name.
    fn first_world(&self) -> String {
        let first = self.roster.predecessors().first();
        first.map_or(self.world, |it| it.world).to_string()
    }
}

/// What a checkpoint says of itself.
#[derive(Codec)]
pub(super) struct CheckpointLabel {
    pub lineage: Lineage,
    pub remembered_commits: RememberedCommits,
}

impl CheckpointLabel {
    pub fn read(stored: &[u8]) -> Result<Self, ConfigError> {
        if stored.first() != Some(&1) {
            return from_stored(stored);
        }
        Ok(Self {
            lineage: from_stored(stored)?,
            remembered_commits: RememberedCommits::default(),
        })
    }
}

pub(super) fn to_stored(value: &impl Codec) -> Bytes {
    let mut stored = vec![FORMAT];
    value.encode(&mut stored);
    stored.into()
}

fn from_stored<T: Codec>(stored: &[u8]) -> Result<T, ConfigError> {
    let mut reader = Reader::new(stored);
    match reader.byte() {
        Ok(1..=FORMAT_WITH_SIBLINGS) => {
            T::from_bytes(reader.rest()).map_err(|e| ConfigError::UnreadableDisk(e.to_string()))
        }
        _ => Err(ConfigError::UnreadableDisk(format!(
            "its format is not between 1 and {FORMAT_WITH_SIBLINGS}"
        ))),
    }
}

/// For [`Checks`](worldkeep_log::Checks).
pub fn world_of_log(metadata: &[u8]) -> Option<String> {
    let lineage = Metadata::read(metadata).ok()?.lineage?;
    Some(lineage.first_world())
}

/// For [`Checks`](worldkeep_log::Checks).
pub fn world_of_checkpoint(metadata: &[u8]) -> Option<String> {
    Some(CheckpointLabel::read(metadata).ok()?.lineage.first_world())
}

/// For [`Checks`](worldkeep_log::Checks).
pub fn commit_of_log(metadata: &[u8]) -> Option<Position> {
    Some(Metadata::read(metadata).ok()?.remembered_commits.last())
}

/// For [`Checks`](worldkeep_log::Checks).
pub fn level_of_log(metadata: &[u8]) -> u32 {
    match Codec::decode(&mut Reader::new(metadata)) {
        Ok((FORMAT_WITH_LEVEL.., level)) => level,
        _ => FIRST_FORMAT_LEVEL,
    }
}

/// Refuses a log's metadata that the voter `id` could not start from, or only once newcomers answer.
pub fn check_metadata(
    metadata: &[u8],
    id: VoterId,
    config: &crate::Config,
) -> Result<(), ConfigError> {
    NewerFormat::check(level_of_log(metadata), config.format_level_max)?;
    let metadata = Metadata::read(metadata)?;
    metadata.check_owner(id)?;
    let Some(Lineage { roster, .. }) = metadata.lineage else {
        return Ok(());
    };
    if roster.sole_voter() == Some(id) && roster.grown(&config.voters).is_some() {
        return Err(ConfigError::NotGrown(id));
    }
    config.check_disk(id, &roster, metadata.is_of_copy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn siblings_are_stored_from_their_level_on_and_no_spoiled_bytes_panic() {
        let siblings = Siblings::default().seen_from(WorldId([1; 16]), WorldId([2; 16]));
        let mut metadata = Metadata::new(VoterId(1));
        assert_eq!(metadata.to_stored(&siblings), to_stored(&metadata));
        metadata.format_level = LEVEL_WITH_SIBLINGS;
        let stored = metadata.to_stored(&siblings);
        assert_eq!(level_of_log(&stored), LEVEL_WITH_SIBLINGS);
        assert_eq!(Metadata::read_with_siblings(&stored).unwrap().1, siblings);
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut spoiled = stored[..random.usize(2..=stored.len())].to_vec();
            let place = random.usize(1..spoiled.len());
            spoiled[place] = random.u8(..);
            _ = Metadata::read_with_siblings(&spoiled);
        }
    }
}
