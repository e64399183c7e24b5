//! Lets a later start find out how far the log went, if an earlier one could not read its end.
//!
//! That start records a loss of unknown extent, and goes on in a new segment. It keeps the
//! [note of the synced end](crate::synced_end) under that segment's number, without having to read it. With the
//! note, a later start can judge the earlier segments just as that one would have, had it read them.
//!
//! That is all that the log has lost only while the record of the loss stands, since a voter
//! acknowledges nothing until it has replaced that. So the kept note is deleted before it does.

use bytes::Bytes;

use crate::checks::Worlds;
use crate::disk::{Directory, numbered_name};
use crate::scan::SegmentScan;
use crate::{Checks, Config, Disk, Error, Position, Reread, segment, synced_end};

const PREFIX: &str = "synced-before-";

/// The number of the first segment that follows the end which could not be read.
#[derive(Clone, Copy)]
pub(crate) struct KeptNote(u64);

impl KeptNote {
    pub fn find<D: Disk>(directory: &Directory<D>) -> Result<Option<Self>, Error> {
        Ok(directory.numbered(PREFIX)?.first().copied().map(Self))
    }

    /// The loss must be on record, since the next start no longer has the note to show it.
    pub fn keep<D: Disk>(directory: &Directory<D>, segment: u64) -> Result<Option<Self>, Error> {
        let kept = Self(segment);
        match directory.rename(synced_end::NAME, &kept.name()) {
            Err(error) if error.is_damage() || error.is_disk_full() => Ok(None),
            result => result.map(|()| Some(kept)),
        }
    }

    fn name(self) -> String {
        numbered_name(PREFIX, self.0)
    }

    pub fn delete<D: Disk>(self, directory: &Directory<D>) -> Result<(), Error> {
        directory.remove(&self.name())
    }

    /// `None` unless the earlier segments now show where they end.
    pub fn reread<D: Disk>(
        self,
        directory: &Directory<D>,
        config: Config,
        checks: Checks,
    ) -> Result<Option<Reread>, Error> {
        let (mut scan, mut worlds) = (SegmentScan::new(config), Worlds::new(checks));
        scan.synced_end = synced_end::read(directory, &self.name());
        let mut numbers = directory.numbered(segment::PREFIX)?;
        numbers.retain(|number| *number < self.0);
        if scan.synced_end.is_none() || numbers.last().map(|last| last + 1) != Some(self.0) {
            return Ok(None);
        }
        for number in numbers {
            scan.read_segment(directory, number, &mut worlds)?;
        }
        scan.finish(directory, &mut worlds);
        let reached = scan.lost_through.max(scan.current.last());
        let is_known = !scan.is_in_gap && reached != Position::UNKNOWN;
        let metadata = scan.metadata.filter(|_| is_known).map(Bytes::from);
        Ok(metadata.map(|metadata| Reread {
            reached,
            metadata,
            committed: scan.committed,
        }))
    }
}
