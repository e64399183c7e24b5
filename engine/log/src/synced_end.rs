//! A note, in a file of its own, of how far the log has been synced.
//!
//! Nothing in a segment tells a last group that has rotted from one that a power cut tore. The note
//! does. It is written after each sync and left to the kernel, so it costs the disk nothing, and a
//! power cut can only make it say less than is true.
//!
//! A note may be *signed*, by inverting its checksum. Releases up to 0.4.0 write a plain one at every start, so a
//! signed note shows that none of them has been here since, and left the [world's mark](crate::world_mark) behind.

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
    let bytes = directory.open(name).ok()?.read(0, BYTES as u64).ok()?;
    Some(decode(&bytes)?.0)
}

/// `None` if it is missing or spoiled. One that cannot be read may be plain.
pub(crate) fn is_signed<D: Disk>(directory: &Directory<D>) -> Option<bool> {
    let file = directory.open(NAME).ok()?;
    (file.size().ok()? >= BYTES as u64).then_some(())?;
    match file.read(0, BYTES as u64) {
        Ok(bytes) => Some(decode(&bytes)?.1),
        Err(_) => Some(false),
    }
}

fn decode(mut note: &[u8]) -> Option<(SegmentExtent, bool)> {
    let (checksum, plain) = (note.get_u32_le(), crc32fast::hash(note));
    let end = SegmentExtent {
        number: note.get_u64_le(),
        used_bytes: note.get_u64_le(),
    };
    (checksum == plain || checksum == !plain).then_some((end, checksum != plain))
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

    pub fn write(&self, end: SegmentExtent, is_signed: bool) -> Result<(), Error> {
        let mut note = [0; BYTES];
        let (checksum, fields) = note.split_at_mut(4);
        let mut rest = &mut *fields;
        rest.put_u64_le(end.number);
        rest.put_u64_le(end.used_bytes);
        let plain = crc32fast::hash(fields);
        checksum.copy_from_slice(&(if is_signed { !plain } else { plain }).to_le_bytes());
        match self.0.as_ref().map_or(Ok(()), |file| file.write(0, &note)) {
            Err(error) if error.is_disk_full() => Ok(()),
            result => result,
        }
    }

    pub fn sync(&self) -> Result<(), Error> {
        self.0.as_ref().map_or(Ok(()), File::sync)
    }
}
