//! An archive in a directory. A lock on one of its files keeps a second writer out.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use worldkeep_system::{FileId, OwnerOnly, sync_directory};

use super::{MANIFEST, MANIFEST_COPY, Store, StoreError, StoreResult};

const LOCK: &str = "lock";
const NEXT_MANIFEST: &str = "manifest.next";
/// An archive may have a disk to itself.
const OF_FILE_SYSTEM: &str = "lost+found";
/// One sync of a whole file would hold up the log of a voter on the same disk.
const SYNC_BYTES: usize = 4 << 20;
const RESERVE_BYTES_MIN: u64 = 64 << 10;
/// What the system says of a bad sector or a bad checksum. They are `EIO`, `EBADMSG` and `EUCLEAN`,
/// and on Windows `ERROR_CRC` and `ERROR_FILE_CORRUPT`.
const UNREADABLE: &[i32] = match (cfg!(windows), cfg!(target_os = "linux")) {
    (true, _) => &[23, 1392],
    (_, true) => &[5, 74, 117],
    _ => &[5],
};

pub struct Folder {
    path: PathBuf,
    lock: OnceLock<File>,
    manifest_bytes: AtomicU64,
}

impl Folder {
    pub fn new(path: &Path) -> Self {
        Folder {
            path: path.into(),
            lock: OnceLock::new(),
            manifest_bytes: AtomicU64::new(0),
        }
    }

    /// Only the owner may read it: the archive holds every private row.
    fn create(&self, name: &str) -> io::Result<File> {
        let mut options = OpenOptions::new();
        (options.write(true).create(true).truncate(true).owner_only()).open(self.path.join(name))
    }

    fn fill(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.create(name)?;
        let mut write = |piece| file.write_all(piece).and_then(|()| file.sync_data());
        let written = bytes.chunks(SYNC_BYTES).try_for_each(&mut write);
        written.inspect_err(|_| _ = fs::remove_file(self.path.join(name)))
    }

    /// If the directory has been moved or emptied, what is here now may be another archive.
    fn check_lock(&self) -> StoreResult<&File> {
        let lock = self.lock.get().expect("it was prepared");
        match FileId::at(&self.path.join(LOCK)) {
            Ok(found) if found == FileId::of(lock).map_err(failed)? => Ok(lock),
            Err(error) if error.kind() != ErrorKind::NotFound => Err(failed(error)),
            _ => Err(StoreError::Moved),
        }
    }

    /// Files can be deleted only after a manifest has been written. So the lock's file takes the room
    /// for that, before data may.
    fn reserve_room(&self, mut lock: &File) -> io::Result<()> {
        let wanted = 2 * self.manifest_bytes.load(Relaxed) + RESERVE_BYTES_MIN;
        let size = lock.seek(SeekFrom::End(0))?;
        io::copy(
            &mut io::repeat(0).take(wanted.saturating_sub(size)),
            &mut lock,
        )
        .map(drop)
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> StoreResult<()> {
        let lock = self.check_lock()?;
        self.manifest_bytes.store(bytes.len() as u64, Relaxed);
        let replace = || {
            self.fill(NEXT_MANIFEST, bytes)?;
            fs::rename(self.path.join(NEXT_MANIFEST), self.path.join(name))?;
            sync_directory(&self.path)
        };
        let replaced = replace().or_else(|error| match is_full(&error) {
            true => lock.set_len(0).and_then(|()| replace()),
            false => Err(error),
        });
        replaced.map_err(failed)
    }

    /// A file is absent only if its directory is still the writer's own.
    fn read_failed(&self, error: io::Error) -> StoreError {
        match error.kind() {
            ErrorKind::NotFound if self.lock.get().is_none() => StoreError::Absent,
            ErrorKind::NotFound => self.check_lock().err().unwrap_or(StoreError::Absent),
            _ if error
                .raw_os_error()
                .is_some_and(|it| UNREADABLE.contains(&it)) =>
            {
                StoreError::Damaged(error.to_string())
            }
            _ => failed(error),
        }
    }
}

fn is_full(error: &io::Error) -> bool {
    [ErrorKind::StorageFull, ErrorKind::QuotaExceeded].contains(&error.kind())
}

fn failed(error: io::Error) -> StoreError {
    match error.kind() {
        ErrorKind::NotFound
        | ErrorKind::NotADirectory
        | ErrorKind::PermissionDenied
        | ErrorKind::ReadOnlyFilesystem => StoreError::Refused(error.to_string()),
        _ => StoreError::Passing(error.to_string()),
    }
}

impl Store for Folder {
    fn prepare(&self) -> StoreResult<()> {
        let open = || {
            if !self.path.exists() {
                DirBuilder::new().owner_only().create(&self.path)?;
                sync_directory(&self.path.join(".."))?;
            }
            let mut options = OpenOptions::new();
            (options.write(true).create(true).owner_only()).open(self.path.join(LOCK))
        };
        let lock = open().map_err(failed)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                StoreError::Refused("another `worldkeep archive` is writing it".into())
            }
            TryLockError::Error(error) => StoreError::Refused(error.to_string()),
        })?;
        _ = self.lock.set(lock);
        Ok(())
    }

    fn list(&self) -> StoreResult<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(failed)? {
            names.push(
                entry
                    .map_err(failed)?
                    .file_name()
                    .to_string_lossy()
                    .into_owned(),
            );
        }
        names.retain(|name| ![LOCK, NEXT_MANIFEST, OF_FILE_SYSTEM].contains(&name.as_str()));
        Ok(names)
    }

    fn read(&self, name: &str, range: Range<u64>) -> StoreResult<Bytes> {
        let read = || {
            let mut file = File::open(self.path.join(name))?;
            let length = (range.end.min(file.metadata()?.len())).saturating_sub(range.start);
            let mut bytes = Vec::with_capacity(length as usize);
            if length > 0 {
                file.seek(SeekFrom::Start(range.start))?;
                file.take(length).read_to_end(&mut bytes)?;
            }
            Ok(bytes.into())
        };
        read().map_err(|error| self.read_failed(error))
    }

    fn read_whole(&self, name: &str) -> StoreResult<Bytes> {
        self.read(name, 0..u64::MAX)
    }

    fn write(&self, name: &str, bytes: &Bytes) -> StoreResult<()> {
        let written = (self.reserve_room(self.check_lock()?))
            .and_then(|()| self.fill(name, bytes))
            .and_then(|()| sync_directory(&self.path));
        written.map_err(|error| match is_full(&error) {
            true => StoreError::Full(error.to_string()),
            false => failed(error),
        })
    }

    fn delete(&self, name: &str) -> StoreResult<()> {
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(failed(error)),
            // The next manifest syncs the directory.
            _ => Ok(()),
        }
    }

    fn claim_manifest(&self) -> StoreResult<Bytes> {
        self.read_whole(MANIFEST)
    }

    fn replace_manifest(&self, bytes: &Bytes) -> StoreResult<()> {
        self.replace(MANIFEST, bytes)
    }

    fn replace_manifest_copy(&self, bytes: &Bytes) -> StoreResult<()> {
        self.replace(MANIFEST_COPY, bytes)
    }
}
