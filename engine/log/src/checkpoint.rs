//! A checkpoint file: a start record, numbered chunks, and an end record that counts them.
//!
//! It is written under a temporary name, and gets its real one only after it was synced, read back
//! and verified. A file with a real name that fails verification is therefore damaged, not torn.

use bytes::Bytes;

use crate::disk::{Directory, FULL_SPEED_SYNC_BYTES, File, numbered_name};
use crate::record::{CHUNK_DATA_OFFSET, HEADER_BYTES, Record};
use crate::{Checkpoint, Checks, Disk, Error, ImageCheck, Position};

pub(crate) const PREFIX: &str = "checkpoint-";
pub(crate) const UNFINISHED: &str = "checkpoint.unfinished";
/// A disk reaches its full speed at about this size.
const RUSHED_READ_BYTES: u64 = 1 << 20;

pub(crate) fn name(index: u64) -> String {
    numbered_name(PREFIX, index)
}

/// A checkpoint that is being written.
pub(crate) struct Unfinished<D: Disk> {
    file: File<D>,
    written_bytes: u64,
    synced_bytes: u64,
    chunk_count: u64,
    buffer: Vec<u8>,
    pub is_rushed: bool,
}

impl<D: Disk> Unfinished<D> {
    pub fn begin(
        directory: &Directory<D>,
        position: Position,
        metadata: &[u8],
    ) -> Result<Self, Error> {
        let file = directory.create(UNFINISHED)?;
        let mut unfinished = Unfinished {
            file,
            written_bytes: 0,
            synced_bytes: 0,
            chunk_count: 0,
            buffer: Vec::new(),
            is_rushed: false,
        };
        unfinished.write(Record::CheckpointStart { position, metadata })?;
        Ok(unfinished)
    }

    pub fn add(&mut self, data: &[u8], step_bytes: u64) -> Result<(), Error> {
        self.write(Record::Chunk {
            number: self.chunk_count,
            data,
        })?;
        self.chunk_count += 1;
        let sync_bytes = match self.is_rushed {
            true => FULL_SPEED_SYNC_BYTES,
            false => step_bytes,
        };
        if self.written_bytes - self.synced_bytes >= sync_bytes {
            self.file.sync()?;
            self.synced_bytes = self.written_bytes;
        }
        Ok(())
    }

    pub fn finish(mut self, checks: Checks) -> Result<Unverified<D>, Error> {
        self.write(Record::CheckpointEnd {
            chunk_count: self.chunk_count,
        })?;
        self.file.sync()?;
        self.file.forget_cached();
        let mut reading = CheckpointReading::begin(&self.file, checks)?;
        reading.ahead_bytes = if self.is_rushed { RUSHED_READ_BYTES } else { 0 };
        Ok(Unverified {
            reading,
            file: self.file,
        })
    }

    fn write(&mut self, record: Record) -> Result<(), Error> {
        self.buffer.clear();
        record.encode(&mut self.buffer);
        self.file.write(self.written_bytes, &self.buffer)?;
        self.written_bytes += self.buffer.len() as u64;
        Ok(())
    }
}

/// A verified checkpoint, and where its records lie.
pub(crate) struct Saved {
    pub checkpoint: Checkpoint,
    /// The offset and checksum of the start record, each chunk and the end record.
    records: Vec<(u64, u32)>,
}

pub(crate) fn find(all: &[Saved], position: Position) -> Option<&Saved> {
    all.iter()
        .find(|saved| saved.checkpoint.position == position)
}

/// A checkpoint that is synced, and is being read back.
pub(crate) struct Unverified<D: Disk> {
    file: File<D>,
    reading: CheckpointReading,
}

impl<D: Disk> Unverified<D> {
    /// Returns whether it has been read to its end.
    pub fn read(&mut self, bytes_max: u64) -> Result<bool, Error> {
        self.reading.go_on(&self.file, bytes_max)
    }

    /// Gives it its real name, once it has been read.
    pub fn save(self, directory: &Directory<D>) -> Result<Saved, Error> {
        let saved = self.reading.so_far;
        directory.rename(UNFINISHED, &name(saved.checkpoint.position.index))?;
        Ok(saved)
    }
}

/// Checks a file from start to end, one record at a time.
struct CheckpointReading {
    so_far: Saved,
    offset: u64,
    /// What has been read from there on, and how much to read beyond a record.
    ahead: Bytes,
    ahead_bytes: u64,
    check: ImageCheck,
}

impl CheckpointReading {
    fn begin<D: Disk>(file: &File<D>, checks: Checks) -> Result<Self, Error> {
        let start = read_record(file, 0)?;
        let checkpoint = match Record::decode(&mut &start[..]) {
            Some(Record::CheckpointStart { position, metadata }) => Checkpoint {
                position,
                metadata: start.slice_ref(metadata),
                chunk_count: 0,
                data_bytes: 0,
            },
            Some(Record::OtherVersion(found)) => return Err(file.other_version(found)),
            _ => return Err(file.damaged(0)),
        };
        let records = vec![(0, Record::checksum(&start))];
        Ok(Self {
            so_far: Saved {
                checkpoint,
                records,
            },
            offset: start.len() as u64,
            ahead: Bytes::new(),
            ahead_bytes: 0,
            check: (checks.image)(),
        })
    }

    /// Reads about `bytes_max`. Returns whether it has reached the end.
    fn go_on<D: Disk>(&mut self, file: &File<D>, bytes_max: u64) -> Result<bool, Error> {
        let Saved {
            checkpoint,
            records,
        } = &mut self.so_far;
        let wrong = |reason| Error::WrongImage {
            path: file.path.clone(),
            reason,
        };
        let limit = self.offset.saturating_add(bytes_max);
        while self.offset < limit {
            let record = take_record(file, self.offset, (&mut self.ahead, self.ahead_bytes))?;
            records.push((self.offset, Record::checksum(&record)));
            match Record::decode(&mut &record[..]) {
                Some(Record::Chunk { number, data }) if number == checkpoint.chunk_count => {
                    (self.check)(Some(data)).map_err(wrong)?;
                    checkpoint.chunk_count += 1;
                    checkpoint.data_bytes += data.len() as u64;
                    self.offset += record.len() as u64;
                }
                Some(Record::CheckpointEnd { chunk_count })
                    if chunk_count == checkpoint.chunk_count =>
                {
                    (self.check)(None).map_err(wrong)?;
                    return Ok(true);
                }
                _ => return Err(file.damaged(self.offset)),
            }
        }
        Ok(false)
    }
}

impl Saved {
    pub fn verify<D: Disk>(file: &File<D>, checks: Checks) -> Result<Saved, Error> {
        let mut reading = CheckpointReading::begin(file, checks)?;
        reading.go_on(file, u64::MAX)?;
        Ok(reading.so_far)
    }

    pub fn open<D: Disk>(&self, directory: &Directory<D>) -> Result<File<D>, Error> {
        directory.open(&name(self.checkpoint.position.index))
    }

    /// The very record that was verified, or `None` past the last.
    pub fn read_record<D: Disk>(
        &self,
        file: &File<D>,
        number: u64,
    ) -> Result<Option<Bytes>, Error> {
        let Some(&(offset, checksum)) = self.records.get(number as usize) else {
            return Ok(None);
        };
        let record = read_record(file, offset)?;
        match Record::decode(&mut &record[..]) {
            Some(_) if Record::checksum(&record) == checksum => Ok(Some(record)),
            _ => Err(file.damaged(offset)),
        }
    }

    pub fn read_chunk<D: Disk>(
        &self,
        directory: &Directory<D>,
        chunk: u64,
    ) -> Result<Option<Bytes>, Error> {
        if chunk >= self.checkpoint.chunk_count {
            return Ok(None);
        }
        let record = self.read_record(&self.open(directory)?, chunk + 1)?;
        Ok(record.map(|record| record.slice(CHUNK_DATA_OFFSET..)))
    }
}

fn read_record<D: Disk>(file: &File<D>, offset: u64) -> Result<Bytes, Error> {
    take_record(file, offset, (&mut Bytes::new(), 0))
}

/// Takes the record at `offset` off the front of what was read `ahead`. If that lacks it, it is read
/// with `ahead_bytes` more. Its length is trusted no further than the end of the file.
fn take_record<D: Disk>(
    file: &File<D>,
    offset: u64,
    (ahead, ahead_bytes): (&mut Bytes, u64),
) -> Result<Bytes, Error> {
    let left = file.size()?.saturating_sub(offset);
    if ahead.len() < HEADER_BYTES {
        *ahead = file.read(offset, left.min(HEADER_BYTES as u64))?.into();
    }
    let size = Record::size(ahead).filter(|&size| size as u64 <= left);
    let size = size.ok_or_else(|| file.damaged(offset))?;
    if ahead.len() < size {
        *ahead = file
            .read(offset, left.min(size as u64 + ahead_bytes))?
            .into();
    }
    Ok(ahead.split_to(size))
}
