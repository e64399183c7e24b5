//! A checkpoint file: a start record, numbered chunks, and an end record that counts them.
//!
//! It is written under a temporary name, and gets its real one only after it was synced, read back
//! and verified. A file with a real name that fails verification is therefore damaged, not torn.

use bytes::Bytes;

use crate::disk::{BULK_SYNC_BYTES, Directory, File, numbered_name};
use crate::record::{FORMAT_VERSION, HEADER_BYTES, Record};
use crate::{Checkpoint, Disk, Error, Position};

pub(crate) const PREFIX: &str = "checkpoint-";
pub(crate) const UNFINISHED: &str = "checkpoint.unfinished";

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
        };
        unfinished.write(Record::CheckpointStart { position, metadata })?;
        Ok(unfinished)
    }

    pub fn add(&mut self, data: &[u8]) -> Result<(), Error> {
        self.write(Record::Chunk {
            number: self.chunk_count,
            data,
        })?;
        self.chunk_count += 1;
        if self.written_bytes - self.synced_bytes >= BULK_SYNC_BYTES {
            self.file.sync()?;
            self.synced_bytes = self.written_bytes;
        }
        Ok(())
    }

    pub fn finish(&mut self, directory: &Directory<D>) -> Result<Saved, Error> {
        self.write(Record::CheckpointEnd {
            chunk_count: self.chunk_count,
        })?;
        self.file.sync()?;
        self.file.forget_cached();
        let saved = Saved::verify(&self.file)?;
        directory.rename(UNFINISHED, &name(saved.checkpoint.position.index))?;
        Ok(saved)
    }

    fn write(&mut self, record: Record) -> Result<(), Error> {
        self.buffer.clear();
        record.encode(&mut self.buffer);
        self.file.write(self.written_bytes, &self.buffer)?;
        self.written_bytes += self.buffer.len() as u64;
        Ok(())
    }
}

/// A verified checkpoint, and where its chunks lie.
pub(crate) struct Saved {
    pub checkpoint: Checkpoint,
    chunk_offsets: Vec<u64>,
}

impl Saved {
    /// Reads the whole file, one record at a time.
    pub fn verify<D: Disk>(file: &File<D>) -> Result<Saved, Error> {
        let start = read_record(file, 0)?;
        let mut checkpoint = match Record::decode(&mut &start[..]) {
            Some(Record::CheckpointStart { position, metadata }) => Checkpoint {
                position,
                metadata: start.slice_ref(metadata),
                chunk_count: 0,
                data_bytes: 0,
            },
            Some(Record::OtherVersion(found)) => {
                return Err(Error::Version {
                    path: file.path.clone(),
                    found,
                    supported: FORMAT_VERSION,
                });
            }
            _ => return Err(file.damaged(0)),
        };
        let mut chunk_offsets = Vec::new();
        let mut offset = start.len() as u64;
        loop {
            let record = read_record(file, offset)?;
            match Record::decode(&mut &record[..]) {
                Some(Record::Chunk { number, data }) if number == checkpoint.chunk_count => {
                    checkpoint.chunk_count += 1;
                    checkpoint.data_bytes += data.len() as u64;
                    chunk_offsets.push(offset);
                    offset += record.len() as u64;
                }
                Some(Record::CheckpointEnd { chunk_count })
                    if chunk_count == checkpoint.chunk_count =>
                {
                    return Ok(Saved {
                        checkpoint,
                        chunk_offsets,
                    });
                }
                _ => return Err(file.damaged(offset)),
            }
        }
    }

    pub fn read_chunk<D: Disk>(
        &self,
        directory: &Directory<D>,
        chunk: u64,
    ) -> Result<Option<Bytes>, Error> {
        let Some(&offset) = self.chunk_offsets.get(chunk as usize) else {
            return Ok(None);
        };
        let file = directory.open(&name(self.checkpoint.position.index))?;
        let record = read_record(&file, offset)?;
        match Record::decode(&mut &record[..]) {
            Some(Record::Chunk { number, data }) if number == chunk => {
                Ok(Some(record.slice_ref(data)))
            }
            _ => Err(file.damaged(offset)),
        }
    }
}

/// Reads one record, trusting its length no further than the end of the file.
fn read_record<D: Disk>(file: &File<D>, offset: u64) -> Result<Bytes, Error> {
    let left = file.size()?.saturating_sub(offset);
    let header = file.read(offset, left.min(HEADER_BYTES as u64))?;
    match Record::size(&header) {
        Some(size) if size as u64 <= left => Ok(file.read(offset, size as u64)?.into()),
        _ => Err(file.damaged(offset)),
    }
}
