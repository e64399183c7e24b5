//! Turns a backup into what a new cluster is founded from.

use crate::{BackupError, Reader};
use bytes::Bytes;
use std::io::{self, Read};
use worldkeep_schema::{Offset, Timestamp, WorldId};

#[derive(Debug)]
pub struct Restored {
    /// A new id, since the history forks here: no client can resume into it from the old one.
    pub world: WorldId,
    pub source: WorldId,
    pub offset: Offset,
    /// When the last restored record ran.
    pub time: Timestamp,
    pub rows: usize,
    /// The image carries this too, and every node that loads it checks it.
    pub checksum: u64,
    /// No offset was asked for, and the file stops without its end mark: the recording is still
    /// running or was killed, or this copy of the file is incomplete.
    pub ended_early: bool,
    pub image: Vec<Bytes>,
}

/// The world just after the commit at `offset`, or else at the backup's end.
pub fn restore(backup: impl Read, offset: Option<Offset>) -> Result<Restored, BackupError> {
    let mut reader = Reader::new(backup)?;
    match offset {
        Some(wanted) => advance_to(&mut reader, wanted)?,
        None => while advance_over_gaps(&mut reader, None)? {},
    }
    let mut id = [0; 16];
    getrandom::fill(&mut id).map_err(|error| io::Error::other(error.to_string()))?;
    let (source, ended_early) = (reader.world_id(), offset.is_none() && !reader.is_finished());
    let mut world = reader.into_world();
    Ok(Restored {
        world: WorldId(id),
        source,
        offset: world.offset(),
        time: world.time(),
        rows: world.row_count(),
        checksum: world.checksum(),
        ended_early,
        image: world.image().collect(),
    })
}

fn advance_to(reader: &mut Reader<impl Read>, wanted: Offset) -> Result<(), BackupError> {
    let first = reader.world().offset();
    if wanted < first {
        return Err(BackupError::TooEarly { wanted, first });
    }
    while reader.world().offset() < wanted {
        if !advance_over_gaps(reader, Some(wanted))? {
            return Err(BackupError::TooLate {
                wanted,
                last: reader.world().offset(),
            });
        }
    }
    Ok(())
}

/// A gap matters only if the wanted offset lies in it.
fn advance_over_gaps(
    reader: &mut Reader<impl Read>,
    wanted: Option<Offset>,
) -> Result<bool, BackupError> {
    match reader.advance() {
        Err(BackupError::Gap { resumes, .. }) if wanted.is_none_or(|wanted| resumes <= wanted) => {
            Ok(true)
        }
        other => other,
    }
}
