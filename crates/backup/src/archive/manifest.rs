//! The file that says what an archive holds.

use std::collections::HashSet;

use bytes::Bytes;
use worldkeep_schema::{Codec, Offset, Schema, TableId, Timestamp, WorldId};
use worldkeep_state::World;
use xxhash_rust::xxh3::xxh3_64;

use super::part::{PartFile, compress, decompress};
use super::{ArchiveError, Result};
use crate::Gap;

pub const MANIFEST: &str = "manifest";
/// No other file can be read without the manifest, so it is stored twice.
pub const MANIFEST_COPY: &str = "manifest.copy";
const SIGNATURE: &[u8] = b"worldkeep archive";
const VERSION: u8 = 1;

#[derive(Clone, Debug, Default, Codec)]
pub struct Manifest {
    /// Random, and the same for as long as the archive lasts.
    pub id: u64,
    /// New for each run of a writer, so that its first manifest differs from all before.
    pub(super) run: u64,
    pub world: WorldId,
    /// Oldest first. The first is where the archive starts.
    pub images: Vec<Image>,
    /// They have every block of log from the first image on, in order.
    pub(super) logs: Vec<LogFile>,
    /// Oldest first. The first is in force at the first image.
    pub epochs: Vec<Epoch>,
    /// The world after the last record.
    pub end: Mark,
    pub position: LogPosition,
    /// It has all that was confirmed before this time. A quiet world's last record can be much older.
    pub covered_until: Timestamp,
}

/// A world's latest commit, and the time of its latest record.
#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub struct Mark {
    pub offset: Offset,
    pub time: Timestamp,
}

/// An entry of the voters' log.
#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, Codec)]
pub struct Image {
    /// One more than that of the image before.
    pub(super) number: u64,
    pub at: Mark,
    /// If the log before does not lead to this image: where that log ends.
    pub(super) broken_at: Option<Mark>,
    /// The number of the first block of log after it. A file begins there.
    pub(super) next_block: u64,
    pub(super) plain_bytes: u64,
    pub(super) files: Vec<PartFile>,
}

#[derive(Clone, Debug, Codec)]
pub(super) struct LogFile {
    pub file: PartFile,
    pub first_block: u64,
    pub blocks: u32,
    pub plain_bytes: u64,
    /// The world before its first record, and after its last.
    pub before: Mark,
    pub after: Mark,
    /// Whether it is yet to be merged with the files around it.
    pub is_piece: bool,
}

/// How to read the history of a run of commits.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub struct Epoch {
    pub first: Offset,
    /// Its commits are no earlier than this, and those before are no later.
    pub time: Timestamp,
    pub schema: Schema,
    /// The tables that the first commit dropped, whose ids others may have now.
    pub dropped: Vec<TableId>,
    /// The tables that the history has, each with the columns whose values are [terms](super::Term).
    pub indexed: Vec<(TableId, Vec<u16>)>,
}

impl Mark {
    pub fn of(world: &World) -> Mark {
        Mark {
            offset: world.offset(),
            time: world.time(),
        }
    }
}

impl Image {
    pub fn size_bytes(&self) -> u64 {
        (self.files.iter().map(PartFile::size_bytes)).fold(0, u64::saturating_add)
    }
}

impl LogFile {
    pub fn next_block(&self) -> u64 {
        self.first_block.saturating_add(self.blocks.into())
    }
}

impl Epoch {
    pub fn indexed_columns(&self, table: TableId) -> Option<&[u16]> {
        let found = self.indexed.iter().find(|(id, _)| *id == table);
        found.map(|(_, columns)| &columns[..])
    }
}

impl Manifest {
    /// The commits that it lacks, with the times between which they were made.
    pub fn gaps(&self) -> impl Iterator<Item = (Gap, [Timestamp; 2])> {
        self.images.iter().skip(1).filter_map(|image| {
            let before = image.broken_at.filter(|it| it.offset < image.at.offset)?;
            let (after, resumes) = (before.offset, image.at.offset);
            Some((Gap { after, resumes }, [before.time, image.at.time]))
        })
    }

    pub fn size_bytes(&self) -> u64 {
        (self.files().map(PartFile::size_bytes)).fold(0, u64::saturating_add)
    }

    pub(super) fn files(&self) -> impl Iterator<Item = &PartFile> {
        let of_images = self.images.iter().flat_map(|it| &it.files);
        of_images.chain(self.logs.iter().map(|it| &it.file))
    }

    pub(super) fn next_block(&self) -> u64 {
        let of_image = || self.images.last().map_or(0, |it| it.next_block);
        self.logs.last().map_or_else(of_image, LogFile::next_block)
    }

    /// Those of the `listed` files that are named as a writer names its data, and that it lacks.
    pub(super) fn strays(&self, listed: &[String]) -> Vec<String> {
        let named = HashSet::<&String>::from_iter(self.files().map(|it| &it.name));
        let is_stray =
            |name: &&String| !named.contains(name) && PartFile::offset_in(name).is_some();
        listed.iter().filter(is_stray).cloned().collect()
    }

    pub(super) fn seal(&self) -> Bytes {
        Manifest::seal_body(&self.to_bytes())
    }

    pub(super) fn seal_body(body: &[u8]) -> Bytes {
        let mut bytes = [SIGNATURE, &[VERSION], &compress(body)].concat();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes.into()
    }

    pub(super) fn unseal(bytes: &[u8]) -> Result<Manifest> {
        let damaged = || ArchiveError::Damaged(MANIFEST.into());
        if !bytes.starts_with(SIGNATURE) && !SIGNATURE.starts_with(bytes) {
            return Err(ArchiveError::Foreign);
        }
        let sealed = bytes.split_last_chunk();
        let (sealed, _) =
            (sealed.filter(|(it, sum)| xxh3_64(it).to_le_bytes() == **sum)).ok_or_else(damaged)?;
        match sealed.strip_prefix(SIGNATURE) {
            Some([VERSION, packed @ ..]) => decompress(packed)
                .and_then(|body| Manifest::from_bytes(&body).ok())
                .filter(Manifest::is_sound)
                .ok_or_else(damaged),
            Some([other, ..]) => Err(ArchiveError::Version(*other)),
            _ => Err(damaged()),
        }
    }

    /// What its readers rely on.
    fn is_sound(&self) -> bool {
        let Some(first) = self.images.first() else {
            return self.logs.is_empty();
        };
        let mut next_block = first.next_block;
        let follows = |log: &LogFile| {
            log.blocks > 0
                && std::mem::replace(&mut next_block, log.next_block()) == log.first_block
        };
        let begins_a_file = |image: &Image| {
            let found = (self.logs).binary_search_by_key(&image.next_block, |it| it.first_block);
            found.is_ok() || image.next_block == self.next_block()
        };
        let are_in_order = |a: &Image, b: &Image| {
            a.number.checked_add(1) == Some(b.number) && a.next_block <= b.next_block
        };
        let is_readable = |epoch: &Epoch| epoch.first.0 > 0 && epoch.schema.validate().is_ok();
        self.logs.iter().all(follows)
            && self.images.iter().all(begins_a_file)
            && self.images.is_sorted_by(are_in_order)
            && self
                .files()
                .all(|it| PartFile::offset_in(&it.name).is_some())
            && (self.epochs.first())
                .is_some_and(|it| it.first.0.saturating_sub(1) <= first.at.offset.0)
            && self.epochs.is_sorted_by(|a, b| a.first < b.first)
            && self.epochs.iter().all(is_readable)
    }
}
