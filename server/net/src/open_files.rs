//! Keeps the last of a process's open files from connections, so that the log never lacks one.
//!
//! A new file gets the lowest free number. So a socket's number shows how many files are really open,
//! whatever holds them, and the numbers that connections may not have stay free for the rest.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use worldkeep_system::{AsRawSocket, Limit, files_open_before};

static SET_ASIDE: AtomicU64 = AtomicU64::new(0);

/// Each has the number of files that it leaves.
#[derive(Clone, Copy)]
pub enum FileUse {
    Client = 512,
    /// A client that is let in only to be turned away, or to administer.
    SpareClient = 256,
    /// A connection to the peers' port, which may be anyone's.
    Link = 64,
}

impl FileUse {
    /// Makes each leave so many more, for sockets whose numbers cannot be checked.
    pub fn set_aside(files: u64) {
        SET_ASIDE.store(files, Relaxed);
    }

    /// It may go on until so many files are open.
    pub fn files_max(self) -> u64 {
        let limit = Limit::OpenFiles.get().unwrap_or(u64::MAX);
        limit.saturating_sub(self as u64 + SET_ASIDE.load(Relaxed))
    }

    pub fn may_keep(self, socket: &impl AsRawSocket) -> bool {
        files_open_before(socket) < self.files_max()
    }
}
