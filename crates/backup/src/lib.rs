//! A backup is one file: an image of a world, then the batches that committed after it.
//!
//! It can be read while it grows, and restored to any offset that it covers. Every byte is under a
//! checksum that also covers all before it, so damage is found, and told apart from a file that
//! merely stops early. `docs/backup.md` is the manual.

mod frame;
mod reader;
mod recorder;
mod restore;

pub use reader::Reader;
pub use recorder::Recorder;
pub use restore::{Restored, restore};

use worldkeep_schema::Offset;
use worldkeep_state::{ImageError, RecordError};

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("this is not a Worldkeep backup")]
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
    /// The recording fell too far behind and took a new image. A [`Reader`] can go on from there.
    #[error("the backup lacks the records between offsets {after} and {resumes}")]
    Gap { after: Offset, resumes: Offset },
    #[error("offset {wanted} is before the backup's start, at offset {first}")]
    TooEarly { wanted: Offset, first: Offset },
    #[error("offset {wanted} is past the backup's end, at offset {last}")]
    TooLate { wanted: Offset, last: Offset },
}

fn usable(intact_to: Option<Offset>) -> String {
    match intact_to {
        Some(offset) => format!("; it can be restored up to offset {offset}"),
        None => ", inside its image".into(),
    }
}
