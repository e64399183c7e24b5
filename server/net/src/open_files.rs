//! Keeps the last of a process's open files from connections, so that the log never lacks one.
//!
//! A new file gets the lowest free number. So a socket's number shows how many files are really open,
//! whatever holds them, and the numbers that connections may not have stay free for the rest.

use worldkeep_system::{AsRawSocket, Limit, files_open_before};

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
    /// It may go on until so many files are open.
    pub fn files_max(self) -> u64 {
        let limit = Limit::OpenFiles.get().unwrap_or(u64::MAX);
        limit.saturating_sub(self as u64)
    }

    pub fn may_keep(self, socket: &impl AsRawSocket) -> bool {
        files_open_before(socket) < self.files_max()
    }
}
