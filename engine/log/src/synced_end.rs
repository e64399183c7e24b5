//! A note, in a file of its own, of how far the log has been synced.
//!
//! Nothing in a segment tells a last group that has rotted from one that a power cut tore. The note
//! does. It is written after each sync and left to the kernel, so it costs the disk nothing, and a
//! power cut can only make it say less than is true.

use bytes::{Buf, BufMut};

use crate::disk::{Directory, File};
use crate::job::SegmentExtent;
use crate::{Disk, Error};

pub(crate) const NAME: &str = "synced";
const BYTES: usize = 20;

/// The open file, unless the disk had no room for it.
pub(crate) struct SyncedEnd<D: Disk>(Option<File<D>>);

/// A note that is missing or spoiled says nothing. It held no data, so that is no damage.
pub(crate) fn read<D: Disk>(directory: &Directory<D>, name: &str) -> Option<SegmentExtent> {
    let note = directory.open(name).ok()?.read(0, BYTES as u64).ok()?;
    let mut note = &note[..];
    (note.get_u32_le() == crc32fast::hash(note)).then(|| SegmentExtent {
        number: note.get_u64_le(),
        used_bytes: note.get_u64_le(),
    })
}

impl<D: Disk> SyncedEnd<D> {
    pub fn none() -> Self {
        Self(None)
    }

    pub fn open(directory: &Directory<D>) -> Result<Self, Error> {
        match directory.open(NAME).or_else(|_| directory.create(NAME)) {
            Err(error) if error.is_disk_full() => Ok(Self::none()),
            file => Ok(Self(Some(file?))),
        }
    }

    pub fn write(&self, end: SegmentExtent) -> Result<(), Error> {
        let mut note = [0; BYTES];
        let (checksum, fields) = note.split_at_mut(4);
        let mut rest = &mut *fields;
        rest.put_u64_le(end.number);
        rest.put_u64_le(end.used_bytes);
        checksum.copy_from_slice(&crc32fast::hash(fields).to_le_bytes());
        match self.0.as_ref().map_or(Ok(()), |file| file.write(0, &note)) {
            Err(error) if error.is_disk_full() => Ok(()),
            result => result,
        }
    }
}
