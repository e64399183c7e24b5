//! Opens a directory after whatever happened to it.
//!
//! The log that comes back is always one that this disk held at some time, or an empty one that
//! continues from a verified checkpoint. Nothing that was synced is erased: files that cannot be
//! used are renamed. Recovery may itself be cut short at any point.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::checkpoint::{self, Saved};
use crate::disk::Directory;
use crate::index::Index;
use crate::log::{Active, SegmentStart};
use crate::record::{FORMAT_VERSION, Record};
use crate::segment::{self, Located, Scanner, Tail};
use crate::{Background, Config, Disk, Error, Log, Position, Recovered, Storage};

pub(crate) fn recover<D: Disk>(disk: D, config: Config) -> Result<Storage<D>, Error> {
    let directory = Directory(disk);
    // If only the process died, some of what is about to be read is still in the kernel's cache.
    directory.sync()?;
    let mut replay = Replay::default();
    let numbers = directory.numbered(segment::PREFIX)?;
    // The last segment may only have been prepared, so either of two was being written.
    for &number in numbers.iter().rev().take(2) {
        forget_failed_writes(&directory, number)?;
    }
    for number in numbers {
        replay.read_segment(&directory, number)?;
    }
    let mut damage = Vec::from_iter(replay.damage.clone());
    let torn_bytes = if damage.is_empty() {
        replay.torn_bytes
    } else {
        0
    };
    let saved = newest_checkpoint(&directory, &mut damage)?;
    directory.remove(checkpoint::UNFINISHED)?;

    let checkpoint = saved.as_ref().map(|saved| saved.checkpoint.clone());
    let position = checkpoint
        .as_ref()
        .map_or(Position::default(), |checkpoint| checkpoint.position);
    let base = replay.index.base().index;
    if base > position.index {
        damage.push(format!(
            "{}: the log continues from entry {base}, but no checkpoint reaches past entry {}",
            directory.0.path(""),
            position.index,
        ));
    }
    let mut log = replay.into_log(&directory, config)?;
    let index = log.settle(position)?;
    let recovered = Recovered {
        metadata: index.metadata().map(Bytes::copy_from_slice),
        checkpoint,
        base: index.base(),
        entries: index.positions(),
        torn_bytes,
        damage,
    };
    Ok(Storage {
        log,
        background: Background::new(directory, config, saved),
        recovered,
    })
}

/// After a failed sync, Linux keeps the data in its cache and marks it as written. It would be read
/// back and confirmed, although the device lacks it and no later sync would send it there.
fn forget_failed_writes<D: Disk>(directory: &Directory<D>, segment: u64) -> Result<(), Error> {
    let file = directory.open(&segment::name(segment))?;
    file.sync()?;
    file.forget_cached();
    Ok(())
}

fn newest_checkpoint<D: Disk>(
    directory: &Directory<D>,
    damage: &mut Vec<String>,
) -> Result<Option<Saved>, Error> {
    for index in directory.numbered(checkpoint::PREFIX)?.into_iter().rev() {
        let name = checkpoint::name(index);
        let file = directory.open(&name)?;
        let offset = match Saved::verify(&file) {
            Ok(saved) if saved.checkpoint.position.index == index => return Ok(Some(saved)),
            Ok(_) => 0,
            Err(Error::Damaged { offset, .. }) => offset,
            Err(error) => return Err(error),
        };
        damage.push(damaged_at(&file.path, offset));
        directory.set_aside(&name)?;
    }
    Ok(None)
}

fn damaged_at(path: &str, offset: u64) -> String {
    format!("{path} is damaged at byte {offset}")
}

/// The state of a pass over the segments, oldest first.
#[derive(Default)]
struct Replay {
    index: Index,
    segments: VecDeque<SegmentStart>,
    /// The extent of the good groups in the last of `segments`, and of any garbage after them.
    used_bytes: u64,
    torn_bytes: u64,
    /// The first damage. Nothing after it is replayed, except metadata.
    damage: Option<String>,
    /// Segments without a whole first group, which is normal for the last one.
    unused: Vec<u64>,
    unreachable: Vec<u64>,
}

impl Replay {
    fn read_segment<D: Disk>(
        &mut self,
        directory: &Directory<D>,
        number: u64,
    ) -> Result<(), Error> {
        let file = directory.open(&segment::name(number))?;
        file.sync()?;
        let content = file.read(0, file.size()?)?;
        let mut scanner = Scanner::new(number, &content);
        let first_group = scanner.next_group().unwrap_or_default();
        match first_group.first().map(|located| located.record) {
            Some(Record::SegmentStart {
                previous_bytes,
                last,
            }) => {
                self.check_continues(directory, number, previous_bytes);
                if self.damage.is_none() {
                    self.segments.push_back(SegmentStart {
                        number,
                        last_index: last.index,
                    });
                    self.replay(number, &file.path, first_group, scanner);
                    return Ok(());
                }
            }
            Some(Record::OtherVersion(found)) => {
                return Err(Error::Version {
                    path: file.path,
                    found,
                    supported: FORMAT_VERSION,
                });
            }
            None if !matches!(scanner.tail(), Tail::Damaged) => {
                self.unused.push(number);
                return Ok(());
            }
            _ => drop(self.damage.get_or_insert_with(|| damaged_at(&file.path, 0))),
        }
        // Entries past a gap are of no use, but a later term, vote or membership is.
        for located in first_group
            .into_iter()
            .chain(std::iter::from_fn(|| scanner.next_group()).flatten())
        {
            if let Record::Metadata(data) = located.record {
                self.index.set_metadata(data);
            }
        }
        self.unreachable.push(number);
        Ok(())
    }

    /// A segment was started only after all of the one before it was synced.
    fn check_continues<D: Disk>(
        &mut self,
        directory: &Directory<D>,
        number: u64,
        previous_bytes: u64,
    ) {
        let path = |number| directory.0.path(&segment::name(number));
        let finding = match (self.unused.first(), self.segments.back()) {
            (Some(&unused), _) => damaged_at(&path(unused), 0),
            (_, Some(previous)) if previous.number + 1 != number => {
                format!("{} is missing", path(previous.number + 1))
            }
            (_, Some(previous)) if self.used_bytes != previous_bytes => {
                damaged_at(&path(previous.number), self.used_bytes)
            }
            _ => {
                // If the previous segment is damaged past that point, an earlier start reported it
                // and began this segment.
                if self.unreachable.is_empty() {
                    self.damage = None;
                }
                return;
            }
        };
        self.damage.get_or_insert(finding);
    }

    fn replay<'a>(
        &mut self,
        number: u64,
        path: &str,
        first_group: Vec<Located<'a>>,
        mut scanner: Scanner<'a>,
    ) {
        let mut group = Some(first_group);
        let mut makes_sense = true;
        while let Some(records) = group {
            makes_sense = makes_sense
                && records
                    .iter()
                    .all(|located| self.index.apply(number, located));
            group = scanner.next_group();
        }
        self.used_bytes = scanner.offset();
        self.torn_bytes = 0;
        match scanner.tail() {
            _ if !makes_sense => self.damage = Some(format!("{path} holds entries out of order")),
            Tail::Zeros => {}
            Tail::Torn(bytes) => self.torn_bytes = bytes,
            Tail::Damaged => self.damage = Some(damaged_at(path, self.used_bytes)),
        }
    }

    fn into_log<D: Disk>(self, directory: &Directory<D>, config: Config) -> Result<Log<D>, Error> {
        for &number in self.unreachable.iter().rev() {
            directory.set_aside(&segment::name(number))?;
        }
        for &number in self.unused.iter().rev() {
            directory.remove(&segment::name(number))?;
        }
        let last = self.segments.back().map(|start| start.number);
        let active = match last {
            Some(number) if self.damage.is_none() => {
                let file = directory.open(&segment::name(number))?;
                // What is left of a torn group must not mix with the next one.
                file.fill_with_zeros(self.used_bytes..self.used_bytes + self.torn_bytes)?;
                Active {
                    number,
                    used_bytes: self.used_bytes,
                    prepared_bytes: file.size()?,
                    file,
                }
            }
            _ => {
                let (number, prepared_bytes) = (last.unwrap_or(0) + 1, config.segment_bytes_min);
                Active {
                    number,
                    file: segment::prepare(directory, number, prepared_bytes)?,
                    used_bytes: 0,
                    prepared_bytes,
                }
            }
        };
        let is_new = active.used_bytes == 0;
        let mut log = Log::new(directory.clone(), config, self.index, self.segments, active);
        if is_new {
            log.start_segment(self.used_bytes);
        }
        Ok(log)
    }
}
