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
        "{path} has format version {found}, and this build reads versions 1 to {supported}; \
         run the version of Worldkeep that wrote it"
    )]
    Version {
        path: String,
        found: u32,
        supported: u32,
    },

    #[error(
        "the world in {path} is at format level {found}, and this program runs levels up to {supported}; \
         install the release that the world was upgraded to"
    )]
    Level {
        path: String,
        found: u32,
        supported: u32,
    },

    #[error("{path} is damaged at byte {offset}")]
    Damaged { path: String, offset: u64 },

    #[error(
        "{path} was written correctly, but {reason}; this machine's memory may be faulty. \
         Start the node again, and it will load the world from its disk"
    )]
    WrongImage { path: String, reason: String },

    #[error(
        "the data directory holds files of different worlds: {0}. Move away those that do not \
         belong, and start the node again; it will fetch what it lacks from the other voters"
    )]
    MixedWorlds(String),
}

pub(crate) fn damaged_at(path: &str, offset: u64) -> String {
    let path = path.into();
    Error::Damaged { path, offset }.to_string()
}

impl Error {
    /// Whether stored data was lost, which harms nothing that is written from here on.
    pub(crate) fn is_damage(&self) -> bool {
        match self {
            Error::Damaged { .. } | Error::Io { action: "read", .. } => true,
            Error::Io { source, .. } => source.kind() == io::ErrorKind::NotFound,
            _ => false,
        }
    }

    /// What was found, without the advice.
    pub(crate) fn finding(&self) -> String {
        match self {
            Error::Io { path, source, .. } => format!("{path} cannot be read: {source}"),
            Error::WrongImage { path, reason } => format!("{path} is damaged: {reason}"),
            other => other.to_string(),
        }
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Error::Io { source, .. } if matches!(source.kind(), StorageFull | QuotaExceeded))
    }
}
