//! A directory of the operating system, held by one process at a time.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use worldkeep_system::{self as system, FileId, OwnerOnly, ReadWriteAt};

use super::{Disk, DiskFile, number_in_name};
use crate::{Error, checkpoint, segment, synced_end};

/// A locked directory. The lock ends when the last clone is dropped, or the process dies.
#[derive(Clone, Debug)]
pub struct RealDisk {
    path: PathBuf,
    directory: Arc<Mutex<Arc<Locked>>>,
}

#[derive(Debug)]
struct Locked {
    file: File,
    _lock: File,
}

impl RealDisk {
    /// Creates the directory if need be, readable by its owner alone, and locks it.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        let directory = Arc::new(Mutex::new(Arc::new(lock(path)?)));
        let path = std::path::absolute(path).map_err(failed("find", path))?;
        Ok(RealDisk { path, directory })
    }

    /// Finds what would keep [`RealDisk::open`] from making or writing the directory, or the log from
    /// opening its files. It changes nothing and takes no lock, since the node that is to be replaced
    /// may be running.
    pub fn check(path: &Path) -> Result<(), Error> {
        let path = std::path::absolute(path).map_err(failed("find", path))?;
        let mut existing = path.ancestors().filter(|it| it.symlink_metadata().is_ok());
        let nearest = existing.next().expect("the root exists");
        system::check_directory(nearest).map_err(failed("make or write the directory", &path))?;
        let prefixes = [segment::PREFIX, checkpoint::PREFIX];
        for entry in fs::read_dir(&path).into_iter().flatten().flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_numbered = prefixes
                .iter()
                .any(|it| number_in_name(it, &name).is_some());
            // A running node may have pruned the file by now. A link that leads nowhere is still there.
            if (is_numbered || name == synced_end::NAME)
                && let Err(error) = open_file(&entry.path())
                && (error.kind() != io::ErrorKind::NotFound || entry.path().is_symlink())
            {
                return Err(failed("open", &entry.path())(error));
            }
        }
        Ok(())
    }

    /// The directory at the path. One that was deleted or moved away is made anew, so that a voter
    /// can save the world that it still has in memory.
    fn directory(&self) -> io::Result<Arc<Locked>> {
        let mut directory = self.directory.lock().expect("a user of the disk panicked");
        if FileId::at(&self.path).ok() != Some(FileId::of(&directory.file)?) {
            *directory = Arc::new(lock(&self.path).map_err(io::Error::other)?);
        }
        Ok(Arc::clone(&directory))
    }
}

fn failed(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |source| Error::Io {
        action,
        path: path.display().to_string(),
        source,
    }
}

fn open_file(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).open(path)
}

fn lock(path: &Path) -> Result<Locked, Error> {
    std::path::absolute(path)
        .and_then(|path| create_durably(&path))
        .map_err(failed("create the directory", path))?;
    let file = system::open_directory(path).map_err(failed("open", path))?;
    let lock = system::open_lock_of(path).map_err(failed("open", path))?;
    match lock.try_lock() {
        Ok(()) => Ok(Locked { file, _lock: lock }),
        Err(TryLockError::WouldBlock) => Err(Error::Locked {
            path: path.display().to_string(),
        }),
        Err(TryLockError::Error(source)) => Err(failed("lock", path)(source)),
    }
}

/// Creates a directory and its ancestors, and syncs the name of each into its parent.
fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else {
        return Ok(());
    };
    create_durably(parent)?;
    // `recursive` accepts a directory that a sibling node has created meanwhile.
    fs::DirBuilder::new()
        .recursive(true)
        .owner_only()
        .create(path)?;
    system::sync_directory(parent)
}

impl Disk for RealDisk {
    type File = File;

    fn path(&self, name: &str) -> String {
        self.path.join(name).display().to_string()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.directory()?;
        let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        fs::read_dir(&self.path)?
            .map(|entry| entry.map(name))
            .collect()
    }

    fn create(&self, name: &str) -> io::Result<File> {
        self.directory()?;
        OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(true)
            .open(self.path.join(name))
    }

    fn open(&self, name: &str) -> io::Result<File> {
        open_file(&self.path.join(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.directory()?;
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory()?.file.sync_all()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.directory()?;
        fs4::available_space(&self.path)
    }
}

impl DiskFile for File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_all_at(data, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn forget_cached(&self) {
        // Only advice: if it is refused, the next read comes from the cache.
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed);
        // Reading ahead can ask the device for megabytes at once, and the log's syncs wait behind that.
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::Random);
    }
}
