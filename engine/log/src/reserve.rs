//! A file that only takes up room, so that a disk which something else has filled still has enough for the
//! checkpoint that frees the log.

use crate::disk::Directory;
use crate::{Disk, Error};

const NAME: &str = "reserve";

#[derive(Default)]
pub(crate) struct Reserve {
    /// `None` until the file has been looked for.
    held_bytes: Option<u64>,
}

impl Reserve {
    pub fn held_bytes<D: Disk>(&mut self, directory: &Directory<D>) -> u64 {
        let size = || directory.open(NAME).and_then(|file| file.size());
        *self.held_bytes.get_or_insert_with(|| size().unwrap_or(0))
    }

    /// Takes as much of that as is free. A file system that cannot set room aside goes without.
    pub fn fill<D: Disk>(&mut self, directory: &Directory<D>, bytes: u64) -> Result<(), Error> {
        // An operator may have deleted it.
        self.held_bytes = None;
        let held = self.held_bytes(directory);
        let wanted = bytes.min(held + directory.free_bytes()?);
        if wanted > held {
            let file = directory.open(NAME).or_else(|_| directory.create(NAME));
            _ = file.and_then(|file| file.allocate(wanted));
            self.held_bytes = None;
        }
        Ok(())
    }

    pub fn shrink<D: Disk>(&mut self, directory: &Directory<D>, bytes: u64) {
        if self.held_bytes(directory) > bytes {
            _ = directory.open(NAME).and_then(|file| file.truncate(bytes));
            self.held_bytes = None;
        }
    }
}
