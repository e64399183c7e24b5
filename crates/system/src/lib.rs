//! What Linux, macOS and Windows each do in their own way, and the standard library leaves open.
//!
//! `unix.rs` and `windows.rs` have the same items, and the first has their documentation. Speed-ups
//! that only Linux has stay beside the code that they serve.
//!
//! A file's sync needs nothing here: Rust asks for `F_FULLFSYNC` on macOS, and `FlushFileBuffers` on Windows.

#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod os;

use std::io;
use std::path::Path;

pub use os::*;

/// Tells a file from every other on this machine. A move keeps it, and a copy gets another.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct FileId {
    pub device: u64,
    pub number: u64,
}

/// What the system may limit for a process.
#[derive(Clone, Copy)]
pub enum Limit {
    DataBytes,
    AddressBytes,
    Threads,
    OpenFiles,
}

/// For what creates a file or a directory.
pub trait OwnerOnly {
    /// Keeps other users out. On Windows it gets the rights of the directory that it is made in.
    fn owner_only(&mut self) -> &mut Self;
}

/// Makes the names in a directory outlast a power cut.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    open_directory(path)?.sync_all()
}
