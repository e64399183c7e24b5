//! Turns a backup into what a new cluster is founded from.

use crate::{BackupError, Gap, Reader};
use bytes::Bytes;
use std::io::Read;
use worldkeep_schema::{Offset, Timestamp, WorldId};
use worldkeep_state::{ImageId, PIECE_BYTES_MAX, World};

/// Where in a backup's history to stop.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Point {
    End,
    /// Just after this commit.
    Offset(Offset),
    /// After all that ran at this time or before it, by the world's clock.
    Time(Timestamp),
}

#[derive(Debug)]
pub struct Restored {
    /// The world that was backed up. Founding gives the new one another id.
    pub source: WorldId,
    /// The offset of the backup's first image.
    pub first: Offset,
    pub offset: Offset,
    /// When the last restored record ran.
    pub time: Timestamp,
    pub rows: usize,
    /// The HTTP requests whose answers the game had not taken.
    pub outgoing_requests: usize,
    /// About what the world takes of a voter's memory.
    pub memory_bytes: usize,
    /// The image carries this too, and every node that loads it checks it.
    pub checksum: u64,
    /// Those that lie before the restored point.
    pub gaps: Vec<Gap>,
    /// The end was asked for, and the file stops without its end mark: the recording is still
    /// running or did not finish, or this copy of the file is incomplete.
    pub ended_early: bool,
    /// The backup holds later commits or the preparation of one, or is damaged where they would be.
    pub is_before_end: bool,
    pub image: Image,
}

/// The restored world's chunks. Each is made when it is asked for, so only the world is held.
#[derive(Debug)]
pub struct Image {
    world: World,
    id: ImageId,
    lengths: Vec<usize>,
}

impl Image {
    /// Those of all its chunks, in order.
    pub fn lengths(&self) -> &[usize] {
        &self.lengths
    }
}

impl Iterator for Image {
    type Item = Bytes;

    fn next(&mut self) -> Option<Bytes> {
        self.world.image_slice(self.id, PIECE_BYTES_MAX)
    }
}

/// The world at `point`.
pub fn restore(backup: impl Read, point: Point) -> Result<Restored, BackupError> {
    let mut reader = Reader::new(backup)?;
    let (first, mut gaps) = (reader.world().offset(), Vec::new());
    let time = advance_to(&mut reader, point, &mut gaps)?;
    let (source, ended_early) = (
        reader.world_id(),
        point == Point::End && !reader.is_finished(),
    );
    let world = reader.world_mut();
    let (offset, rows, checksum) = (world.offset(), world.row_count(), world.checksum());
    let memory_bytes = world.memory_bytes();
    // Two images that are open through the same changes have the same chunks.
    let (measured, id) = (world.begin_image(), world.begin_image());
    reader.keep_world_of(id);
    let is_before_end = point != Point::End && has_later_commit(&mut reader);
    let mut world = reader.into_world();
    let chunks = std::iter::from_fn(|| world.image_slice(measured, PIECE_BYTES_MAX));
    let lengths = chunks.map(|chunk| chunk.len()).collect();
    Ok(Restored {
        source,
        first,
        offset,
        time,
        rows,
        outgoing_requests: world.outgoing_count(),
        memory_bytes,
        checksum,
        gaps,
        ended_early,
        is_before_end,
        image: Image { world, id, lengths },
    })
}

/// Returns when the last record up to `point` ran.
fn advance_to(
    reader: &mut Reader<impl Read>,
    point: Point,
    gaps: &mut Vec<Gap>,
) -> Result<Timestamp, BackupError> {
    let has_passed = |reader: &Reader<_>| match point {
        Point::End => false,
        Point::Offset(wanted) => reader.world().offset() > wanted,
        Point::Time(wanted) => reader.world().time() > wanted,
    };
    if has_passed(reader) {
        let (first, time) = (reader.world().offset(), reader.world().time());
        return Err(BackupError::TooEarly { point, first, time });
    }
    loop {
        let (last, time) = (reader.world().offset(), reader.world().time());
        if point == Point::Offset(last) {
            return Ok(time);
        }
        let step = match (reader.find_record(), point) {
            // World time never goes back, so a clock that jumped must stay out of the image.
            (Ok(true), Point::Time(wanted)) if reader.next_time() > Some(wanted) => {
                return Ok(time);
            }
            // A later image has taken the world's place, with no commit between them.
            (Ok(_), Point::Time(_)) if has_passed(reader) => return Ok(time),
            (Ok(false), Point::Time(wanted)) if reader.covered_until >= Some(wanted) => {
                return Ok(time);
            }
            (Ok(true), _) => reader.advance(),
            (other, _) => other,
        };
        match step {
            Ok(true) => {}
            Ok(false) if point == Point::End || point == Point::Time(time) => return Ok(time),
            Ok(false) => return Err(BackupError::TooLate { point, last, time }),
            Err(BackupError::Gap(gap)) if !has_passed(reader) => gaps.push(gap),
            Err(error) => return Err(error),
        }
    }
}

/// It applies no commit and nothing that prepares one, since a migration may be larger than the world.
fn has_later_commit(reader: &mut Reader<impl Read>) -> bool {
    let offset = reader.world().offset();
    loop {
        match reader.find_record() {
            Ok(false) => return reader.world().offset() != offset,
            Ok(true) if !reader.may_be_part_of_a_commit() && reader.advance().is_ok() => {}
            Ok(true) | Err(_) => return true,
        }
    }
}
