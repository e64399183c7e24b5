//! Reads the files again, a little at a time, so that damage is found while the world is still in
//! memory and the other disks are still whole.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::checkpoint::{self, Saved};
use crate::disk::{BULK_SYNC_BYTES, Directory};
use crate::job::SegmentExtent;
use crate::{Disk, Error, Position, segment};

/// The segments that are worth checking, which the log lane keeps up to date. The scrub need not
/// ask for them, so it never takes a turn from a sync.
#[derive(Clone, Default)]
pub(crate) struct Extents(Arc<Mutex<Vec<SegmentExtent>>>);

impl Extents {
    pub fn lock(&self) -> MutexGuard<'_, Vec<SegmentExtent>> {
        self.0.lock().expect("the other lane panicked")
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Target {
    Checkpoint(Position),
    Segment(SegmentExtent),
}

/// One pass over the files that there were when it began.
#[derive(Default)]
pub(crate) struct Scrub {
    targets: VecDeque<Target>,
    /// In the first target: a checkpoint's record, or a segment's byte.
    next: u64,
}

/// The files that are in use.
pub(crate) struct Files<'a, D> {
    pub directory: &'a Directory<D>,
    pub checkpoints: &'a [Saved],
    /// The last one is being written.
    pub segments: &'a [SegmentExtent],
}

impl<D: Disk> Files<'_, D> {
    fn targets(&self) -> impl Iterator<Item = Target> {
        let checkpoints = self.checkpoints.iter();
        checkpoints
            .map(|saved| Target::Checkpoint(saved.checkpoint.position))
            .chain(self.segments.iter().copied().map(Target::Segment))
    }

    /// An open file takes writes and syncs even when it has been deleted.
    pub fn missing(&self) -> Result<Vec<(Target, String)>, Error> {
        let names = BTreeSet::from_iter(self.directory.list()?);
        let find = |target| {
            let name = match target {
                Target::Checkpoint(position) => checkpoint::name(position.index),
                Target::Segment(extent) => segment::name(extent.number),
            };
            let finding = || format!("{} is missing", self.directory.0.path(&name));
            (!names.contains(&name)).then(|| (target, finding()))
        };
        Ok(self.targets().filter_map(find).collect())
    }
}

impl Scrub {
    pub fn is_finished(&self) -> bool {
        self.targets.is_empty()
    }

    /// Reads about `bytes_max`, and returns how much it was. Begins a pass if none is under way.
    pub fn step<D: Disk>(
        &mut self,
        files: &Files<D>,
        bytes_max: u64,
        findings: &mut Vec<(Target, String)>,
    ) -> Result<u64, Error> {
        if self.is_finished() {
            self.targets.extend(files.targets());
        }
        let mut bytes = 0;
        while let Some(&target) = self.targets.front().filter(|_| bytes < bytes_max) {
            match self.read(files, target) {
                Ok(Some(read)) => {
                    bytes += read;
                    continue;
                }
                Ok(None) => {}
                Err(error) if error.is_damage() => findings.push((target, error.finding())),
                Err(error) => return Err(error),
            }
            self.targets.pop_front();
            self.next = 0;
        }
        Ok(bytes)
    }

    /// `None` at the end of the target, or if it has been pruned.
    fn read<D: Disk>(&mut self, files: &Files<D>, target: Target) -> Result<Option<u64>, Error> {
        match target {
            Target::Checkpoint(position) => {
                let Some(saved) = checkpoint::find(files.checkpoints, position) else {
                    return Ok(None);
                };
                let file = saved.open(files.directory)?;
                if self.next == 0 {
                    file.forget_cached();
                }
                let record = saved.read_record(&file, self.next)?;
                self.next += 1;
                Ok(record.map(|record| record.len() as u64))
            }
            Target::Segment(SegmentExtent { number, used_bytes }) => {
                let place = files.segments.iter().position(|it| it.number == number);
                let Some(place) = place.filter(|_| self.next < used_bytes) else {
                    return Ok(None);
                };
                let file = files.directory.open(&segment::name(number))?;
                // Without its cached pages, each write to the active segment would need a read.
                if self.next == 0 && place + 1 < files.segments.len() {
                    file.forget_cached();
                }
                let range = self.next..used_bytes;
                let bytes = segment::verify(&file, number, range, BULK_SYNC_BYTES)?;
                self.next += bytes;
                Ok(Some(bytes))
            }
        }
    }
}
