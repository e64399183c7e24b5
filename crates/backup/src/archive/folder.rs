//! An archive in a directory. A lock on one of its files keeps a second writer out.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use bytes::Bytes;
use worldkeep_system::{FileId, OwnerOnly, sync_directory};

use super::{MANIFEST, MANIFEST_COPY, Store};

const LOCK: &str = "lock";
const NEXT_MANIFEST: &str = "manifest.next";
/// An archive may have a disk to itself.
const OF_FILE_SYSTEM: &str = "lost+found";
/// One sync of a whole file would hold up the log of a voter on the same disk.
const SYNC_BYTES: usize = 4 << 20;

pub struct Folder {
    path: PathBuf,
    lock: OnceLock<File>,
}

impl Folder {
    pub fn new(path: &Path) -> Self {
        Folder {
            path: path.into(),
            lock: OnceLock::new(),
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

    fn read_whole(&self, name: &str) -> io::Result<Option<Bytes>> {
        match fs::read(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => Ok(Some(read?.into())),
        }
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        // If the directory has been moved or emptied, what is here now may be another archive.
        let own = FileId::of(self.lock.get().expect("it was claimed"))?;
        match FileId::at(&self.path.join(LOCK)) {
            Ok(found) if found == own => {}
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => return Err(ErrorKind::AlreadyExists.into()),
        }
        self.fill(NEXT_MANIFEST, bytes)?;
        fs::rename(self.path.join(NEXT_MANIFEST), self.path.join(name))?;
        sync_directory(&self.path)
    }
}

impl Store for Folder {
    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            names.push(entry?.file_name().to_string_lossy().into_owned());
        }
        names.retain(|name| ![LOCK, NEXT_MANIFEST, OF_FILE_SYSTEM].contains(&name.as_str()));
        Ok(names)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let mut file = File::open(self.path.join(name))?;
        let length = (range.end.min(file.metadata()?.len())).saturating_sub(range.start);
        let mut bytes = Vec::with_capacity(length as usize);
        if length > 0 {
            file.seek(SeekFrom::Start(range.start))?;
            file.take(length).read_to_end(&mut bytes)?;
        }
        Ok(bytes.into())
    }

    fn write(&self, name: &str, bytes: &Bytes) -> io::Result<()> {
        self.fill(name, bytes)?;
        sync_directory(&self.path)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            // The next manifest syncs the directory.
            _ => Ok(()),
        }
    }

    fn read_manifest(&self) -> io::Result<Option<Bytes>> {
        self.read_whole(MANIFEST)
    }

    fn claim_manifest(&self) -> io::Result<Option<Bytes>> {
        if !self.path.exists() {
            DirBuilder::new().owner_only().create(&self.path)?;
            sync_directory(&self.path.join(".."))?;
        }
        let lock = self.create(LOCK)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::other("another `worldkeep archive` is writing it")
            }
            TryLockError::Error(error) => error,
        })?;
        _ = self.lock.set(lock);
        self.read_manifest()
    }

    fn replace_manifest(&self, bytes: &Bytes) -> io::Result<()> {
        self.replace(MANIFEST, bytes)
    }

    fn read_manifest_copy(&self) -> io::Result<Option<Bytes>> {
        self.read_whole(MANIFEST_COPY)
    }

    fn replace_manifest_copy(&self, bytes: &Bytes) -> io::Result<()> {
        self.replace(MANIFEST_COPY, bytes)
    }
}
