//! A backup is one file: an image of a world, then the batches that committed after it.
//!
//! It can be read while it grows, and restored to any offset that it covers. Every byte is under a
//! checksum that also covers all before it, so damage is found, and told apart from a file that
//! merely stops early. `docs/guide/backup.md` is the manual.
//!
//! An [`archive`] keeps a world's whole past, and can be read as such a file.

pub mod archive;
mod commit;
mod frame;
mod reader;
mod recorder;
mod recording;
mod restore;

pub use commit::{Commit, CommitCause, RowChange};
pub use reader::Reader;
pub use recorder::Recorder;
pub use recording::Recording;
pub use restore::{Image, Point, Restored, restore};

use worldkeep_schema::{Offset, Timestamp};
use worldkeep_state::{ImageError, RecordError, World};

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(
        "this is not a Worldkeep backup; if it is compressed, pipe it through its decompressor"
    )]
    NotABackup,
    #[error("the backup is in format {0}, which this program cannot read")]
    Version(u8),
    #[error("the backup is damaged after byte {byte}{}", usable(*intact_to))]
    Damaged {
        byte: u64,
        intact_to: Option<Offset>,
    },
    #[error("the backup ends before its image of the world is complete")]
    NoImage,
    #[error(transparent)]
    Image(#[from] ImageError),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(
        "the voters' disks were put back, and their history no longer passes through offset {after} of this one"
    )]
    OtherHistory { after: Offset },
    /// A [`Reader`] can go on from there.
    #[error(transparent)]
    Gap(Gap),
    #[error("{} is before the backup's start, at offset {first} and {}", name(*point), utc(*time))]
    TooEarly {
        point: Point,
        first: Offset,
        time: Timestamp,
    },
    #[error("{} is past the backup's end, at offset {last} and {}", name(*point), utc(*time))]
    TooLate {
        point: Point,
        last: Offset,
        time: Timestamp,
    },
}

/// The recording fell too far behind, and took a new image.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[error("the backup lacks the records between offsets {after} and {resumes}")]
pub struct Gap {
    pub after: Offset,
    pub resumes: Offset,
}

impl Gap {
    /// The commits that lie between the last record of `old` and the image `new`.
    pub fn between(old: &World, new: &World) -> Result<Option<Gap>, BackupError> {
        let (after, resumes) = (old.offset(), new.offset());
        if resumes < after || new.has_passed(old.history_mark()) == Some(false) {
            return Err(BackupError::OtherHistory { after });
        }
        Ok((resumes > after).then_some(Gap { after, resumes }))
    }
}

/// In the form of RFC 3339.
pub fn utc(time: Timestamp) -> String {
    jiff::Timestamp::from_microsecond(time.0).map_or_else(
        |_| format!("{} µs after 1970", time.0),
        |time| time.to_string(),
    )
}

fn name(point: Point) -> String {
    match point {
        Point::End => "the end".into(),
        Point::Offset(offset) => format!("offset {offset}"),
        Point::Time(time) => utc(time),
    }
}

fn usable(intact_to: Option<Offset>) -> String {
    match intact_to {
        Some(offset) => format!("; it can be restored up to offset {offset}"),
        None => ", inside its image".into(),
    }
}
