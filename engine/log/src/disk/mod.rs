//! The few file operations that the log needs, on a real directory or in memory.
//!
//! Assumptions about a disk: a sync that returned has made the file's data and length durable; a
//! directory sync has done the same for names; a rename is atomic; and a power cut may keep any
//! part of an unsynced write, but changes no byte that the write did not.

mod damage;
mod memory;
mod real;

use std::io;

pub use memory::{MemoryDisk, MemoryFile};
pub use real::RealDisk;

use crate::Error;
use crate::record::FORMAT_VERSION;

/// One flat directory. Clones share it.
pub trait Disk: Clone + Send + 'static {
    type File: DiskFile;

    /// The full path of a file, for messages.
    fn path(&self, name: &str) -> String;
    fn list(&self) -> io::Result<Vec<String>>;
    /// Creates an empty file, in place of any with that name.
    fn create(&self, name: &str) -> io::Result<Self::File>;
    fn open(&self, name: &str) -> io::Result<Self::File>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
    fn free_bytes(&self) -> io::Result<u64>;
}

/// An open file.
pub trait DiskFile: Send + 'static {
    fn size(&self) -> io::Result<u64>;
    /// Fills the whole buffer, or fails.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Asks that synced data be read from the device next time, not from a cache, and in small pieces.
    fn forget_cached(&self) {}
}

/// A [`Disk`] whose errors name the action and the path.
#[derive(Clone)]
pub(crate) struct Directory<D>(pub D);

impl<D: Disk> Directory<D> {
    fn failed(&self, action: &'static str, name: &str) -> impl FnOnce(io::Error) -> Error {
        move |source| Error::Io {
            action,
            path: self.0.path(name),
            source,
        }
    }

    pub fn list(&self) -> Result<Vec<String>, Error> {
        self.0.list().map_err(self.failed("list", ""))
    }

    /// The numbers of the files called `prefix` and a number, ascending.
    pub fn numbered(&self, prefix: &str) -> Result<Vec<u64>, Error> {
        let number_of = |name: &String| number_in_name(prefix, name);
        let mut numbers: Vec<u64> = self.list()?.iter().filter_map(number_of).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn create(&self, name: &str) -> Result<File<D>, Error> {
        let file = self.0.create(name).map_err(self.failed("create", name))?;
        Ok(File {
            file,
            path: self.0.path(name),
        })
    }

    pub fn open(&self, name: &str) -> Result<File<D>, Error> {
        let file = self.0.open(name).map_err(self.failed("open", name))?;
        Ok(File {
            file,
            path: self.0.path(name),
        })
    }

    /// Renames a file, durably.
    pub fn rename(&self, from: &str, to: &str) -> Result<(), Error> {
        self.0
            .rename(from, to)
            .map_err(self.failed("rename", from))?;
        self.sync()
    }

    /// Removes a file if it exists, durably, so that a power cut never reorders removals.
    pub fn remove(&self, name: &str) -> Result<(), Error> {
        match self.0.remove(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result
                .map_err(self.failed("remove", name))
                .and_then(|()| self.sync()),
        }
    }

    pub fn sync(&self) -> Result<(), Error> {
        self.0.sync_directory().map_err(self.failed("sync", ""))
    }

    pub fn free_bytes(&self) -> Result<u64, Error> {
        self.0
            .free_bytes()
            .map_err(self.failed("measure the free space of", ""))
    }
}

pub(crate) fn numbered_name(prefix: &str, number: u64) -> String {
    format!("{prefix}{number:012}")
}

fn number_in_name(prefix: &str, name: &str) -> Option<u64> {
    let number = name.strip_prefix(prefix)?.parse().ok()?;
    (numbered_name(prefix, number) == name).then_some(number)
}

/// Large files are synced after every this many bytes. Otherwise the kernel writes them back in
/// one burst, and the log's next sync waits behind it.
pub(crate) const BULK_SYNC_BYTES: u64 = 256 << 10;
/// A disk reaches its full speed at about this size.
pub(crate) const FULL_SPEED_SYNC_BYTES: u64 = 4 << 20;

/// A [`DiskFile`] whose errors name the action and the path.
pub(crate) struct File<D: Disk> {
    file: D::File,
    pub path: String,
}

impl<D: Disk> File<D> {
    fn failed(&self, action: &'static str) -> impl FnOnce(io::Error) -> Error {
        move |source| Error::Io {
            action,
            path: self.path.clone(),
            source,
        }
    }

    pub fn damaged(&self, offset: u64) -> Error {
        Error::Damaged {
            path: self.path.clone(),
            offset,
        }
    }

    pub fn other_version(&self, found: u32) -> Error {
        Error::Version {
            path: self.path.clone(),
            found,
            supported: FORMAT_VERSION,
        }
    }

    pub fn size(&self) -> Result<u64, Error> {
        self.file.size().map_err(self.failed("measure"))
    }

    pub fn read(&self, offset: u64, bytes: u64) -> Result<Vec<u8>, Error> {
        let mut buffer = vec![0; bytes as usize];
        self.file
            .read(offset, &mut buffer)
            .map_err(self.failed("read"))?;
        Ok(buffer)
    }

    /// The whole file, with garbage for the pages that cannot be read, and the last such byte.
    pub fn read_what_is_left(&self) -> Result<(Vec<u8>, Option<u64>), Error> {
        const PAGE_BYTES: usize = 4096;
        let mut content = vec![0; self.size()? as usize];
        let mut last_unreadable = None;
        if self.file.read(0, &mut content).is_err() {
            for (offset, page) in (0..)
                .step_by(PAGE_BYTES)
                .zip(content.chunks_mut(PAGE_BYTES))
            {
                if self.file.read(offset, page).is_err() {
                    page.fill(u8::MAX);
                    last_unreadable = Some(offset + page.len() as u64 - 1);
                }
            }
        }
        Ok((content, last_unreadable))
    }

    pub fn write(&self, offset: u64, data: &[u8]) -> Result<(), Error> {
        self.file.write(offset, data).map_err(self.failed("write"))
    }

    /// Writes zeros, and syncs them.
    pub fn fill_with_zeros(
        &self,
        range: std::ops::Range<u64>,
        sync_bytes: u64,
    ) -> Result<(), Error> {
        const ZEROS: &[u8] = &[0; 16 << 10];
        let mut unsynced = 0;
        for offset in range.clone().step_by(ZEROS.len()) {
            let bytes = (range.end - offset).min(ZEROS.len() as u64);
            self.write(offset, &ZEROS[..bytes as usize])?;
            unsynced += bytes;
            if unsynced >= sync_bytes {
                self.sync()?;
                unsynced = 0;
            }
        }
        if unsynced > 0 || range.is_empty() {
            self.sync()?;
        }
        Ok(())
    }

    pub fn sync(&self) -> Result<(), Error> {
        self.file.sync().map_err(self.failed("sync"))
    }

    pub fn forget_cached(&self) {
        self.file.forget_cached();
    }
}
