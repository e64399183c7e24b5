//! A file whose name says which world the directory holds.
//!
//! Listing a directory reads none of its files. So a start that can read nothing else still knows
//! whose files these are, and that no other world may take their place.

use bytes::Bytes;

use crate::disk::Directory;
use crate::{Disk, Error, WorldMark, synced_end};

const PREFIX: &str = "world-";
/// Tells a directory that has never held a world from one that an earlier release left unmarked.
const NONE: &str = "world-none";

fn file_names<D: Disk>(directory: &Directory<D>) -> Result<Vec<String>, Error> {
    let mut names = directory.list()?;
    names.retain(|name| is_mark(name));
    Ok(names)
}

pub(crate) fn exists<D: Disk>(directory: &Directory<D>) -> Result<bool, Error> {
    Ok(!file_names(directory)?.is_empty())
}

pub(crate) fn says_none<D: Disk>(directory: &Directory<D>) -> Result<bool, Error> {
    Ok(directory.list()?.iter().any(|name| name == NONE))
}

pub(crate) fn write_none<D: Disk>(directory: &Directory<D>) -> Result<(), Error> {
    match directory.create(NONE) {
        Err(error) if error.is_disk_full() => Ok(()),
        result => result.and_then(|_| directory.sync()),
    }
}

fn is_mark(name: &str) -> bool {
    let is_id = |id: &str| id.len() == 32 && id.bytes().all(|it| it.is_ascii_hexdigit());
    name.strip_prefix(PREFIX).is_some_and(is_id)
}

/// Two marks, as a snapshot leaves that is copied over a directory, say no more than none.
pub(crate) fn read<D: Disk>(directory: &Directory<D>) -> Result<Option<WorldMark>, Error> {
    let Ok([name]) = <[String; 1]>::try_from(file_names(directory)?) else {
        return Ok(None);
    };
    let read_detail = || {
        let file = directory.open(&name).ok()?;
        let content = file.read(0, file.size().ok()?).ok()?;
        let (checksum, rest) = content.split_first_chunk()?;
        let (wants_signature, detail) = rest.split_first()?;
        (u32::from_le_bytes(*checksum) == crc32fast::hash(rest))
            .then(|| (*wants_signature == 1, Bytes::copy_from_slice(detail)))
    };
    let (wants_signature, detail) = read_detail().unwrap_or_default();
    let world = u128::from_str_radix(&name[PREFIX.len()..], 16).expect("the name was checked");
    Ok(Some(WorldMark {
        world: world.to_be_bytes(),
        detail,
        is_signed: synced_end::is_signed(directory).unwrap_or(wants_signature),
    }))
}

/// An earlier mark is renamed, so that there is one at all times, and a full disk takes the name at least.
pub(crate) fn write<D: Disk>(directory: &Directory<D>, mark: &WorldMark) -> Result<(), Error> {
    let name = format!("{PREFIX}{:032x}", u128::from_be_bytes(mark.world));
    let write = || {
        directory.remove(NONE)?;
        for earlier in file_names(directory)?.iter().filter(|it| **it != name) {
            directory.rename(earlier, &name)?;
        }
        let file = directory.create(&name)?;
        directory.sync()?;
        let rest = [&[u8::from(mark.is_signed)], &mark.detail[..]].concat();
        file.write(
            0,
            &[&crc32fast::hash(&rest).to_le_bytes(), &rest[..]].concat(),
        )?;
        file.sync()
    };
    match write() {
        // The next start writes what is missing.
        Err(error) if error.is_disk_full() || error.is_damage() => Ok(()),
        result => result,
    }
}
