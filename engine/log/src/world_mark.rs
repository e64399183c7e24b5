//! A file whose name says which world the directory holds.
//!
//! Listing a directory reads none of its files. So a start that can read nothing else still knows
//! whose files these are, and that no other world may take their place.

use bytes::Bytes;

use crate::disk::Directory;
use crate::{Disk, Error, WorldMark, checkpoint, segment};

const PREFIX: &str = "world-";

fn file_name<D: Disk>(directory: &Directory<D>) -> Result<Option<String>, Error> {
    let names = directory.list()?.into_iter();
    Ok(names.filter(|name| is_mark(name)).min())
}

fn is_mark(name: &str) -> bool {
    let is_id = |id: &str| id.len() == 32 && id.bytes().all(|it| it.is_ascii_hexdigit());
    name.strip_prefix(PREFIX).is_some_and(is_id)
}

/// Deletes a mark that is all that is left of its world.
pub(crate) fn read<D: Disk>(directory: &Directory<D>) -> Result<Option<WorldMark>, Error> {
    let Some(name) = file_name(directory)? else {
        return Ok(None);
    };
    if directory.numbered(segment::PREFIX)?.is_empty()
        && directory.numbered(checkpoint::PREFIX)?.is_empty()
    {
        return directory.remove(&name).map(|()| None);
    }
    let read_detail = || {
        let file = directory.open(&name).ok()?;
        let content = file.read(0, file.size().ok()?).ok()?;
        let (checksum, detail) = content.split_first_chunk()?;
        (u32::from_le_bytes(*checksum) == crc32fast::hash(detail))
            .then(|| Bytes::copy_from_slice(detail))
    };
    let world = u128::from_str_radix(&name[PREFIX.len()..], 16).expect("the name was checked");
    Ok(Some(WorldMark {
        world: world.to_be_bytes(),
        detail: read_detail().unwrap_or_default(),
    }))
}

/// An earlier mark is renamed, so that there is one at all times, and a full disk takes the name at least.
pub(crate) fn write<D: Disk>(directory: &Directory<D>, mark: &WorldMark) -> Result<(), Error> {
    let name = format!("{PREFIX}{:032x}", u128::from_be_bytes(mark.world));
    let write = || {
        if let Some(earlier) = file_name(directory)?.filter(|earlier| *earlier != name) {
            directory.rename(&earlier, &name)?;
        }
        let file = directory.create(&name)?;
        directory.sync()?;
        let checksum = crc32fast::hash(&mark.detail).to_le_bytes();
        file.write(0, &[&checksum[..], &mark.detail].concat())?;
        file.sync()
    };
    match write() {
        // The next start writes what is missing.
        Err(error) if error.is_disk_full() || error.is_damage() => Ok(()),
        result => result,
    }
}
