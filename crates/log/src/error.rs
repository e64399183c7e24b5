use std::io;

/// A reason for the process to stop. Each message says what the operator can do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{path} is in use by another process; give each node a directory of its own")]
    Locked { path: String },

    #[error("cannot {action} {path}: {source}; check the disk, then start the node again")]
    Io {
        action: &'static str,
        path: String,
        source: io::Error,
    },

    #[error(
        "{path} has format version {found}, and this build reads version {supported}; \
         run the version of Worldkeep that wrote it"
    )]
    Version {
        path: String,
        found: u32,
        supported: u32,
    },

    #[error(
        "{path} is damaged at byte {offset}; start the node again, \
         and it will set the damage aside and catch up from the other voters"
    )]
    Damaged { path: String, offset: u64 },
}

impl Error {
    pub(crate) fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Error::Io { source, .. } if matches!(source.kind(), StorageFull | QuotaExceeded))
    }
}
