//! Where an archive's files lie, and the ways in which that can fail.

use std::ops::Range;

use bytes::Bytes;

/// A store says the first four only when it has proof. Each text is for an operator.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("there is no such file")]
    Absent,
    /// The file is there, and its bytes cannot be had.
    #[error("{0}")]
    Damaged(String),
    #[error("another writer has replaced it")]
    Conflict,
    #[error(
        "its folder was moved or emptied, or its file `lock` was deleted, while this command ran"
    )]
    Moved,
    /// It will fail again until an operator does something, such as giving it the rights.
    #[error("{0}")]
    Refused(String),
    /// The disk has no room for a data file.
    #[error("{0}")]
    Full(String),
    /// Anything else. The step may have taken effect, or may yet.
    #[error("{0}")]
    Passing(String),
}

pub type StoreResult<T> = Result<T, StoreError>;

/// What a method has done when it returns survives a power cut. Each may be repeated after an error.
pub trait Store: Send + Sync {
    /// A writer's first step, which makes sure that two writers cannot both go on.
    fn prepare(&self) -> StoreResult<()>;

    /// The names of all files.
    fn list(&self) -> StoreResult<Vec<String>>;

    /// Gives fewer bytes, or none, if the file is shorter.
    fn read(&self, name: &str, range: Range<u64>) -> StoreResult<Bytes>;

    /// For the manifest and its copy.
    fn read_whole(&self, name: &str) -> StoreResult<Bytes>;

    /// No two files get the same name.
    fn write(&self, name: &str, bytes: &Bytes) -> StoreResult<()>;

    /// A missing file is no error.
    fn delete(&self, name: &str) -> StoreResult<()>;

    /// Reads the manifest as the one that [`Store::replace_manifest`] is to replace.
    fn claim_manifest(&self) -> StoreResult<Bytes>;

    /// All or nothing. It is a conflict if another writer has replaced the manifest since this one
    /// claimed or replaced it.
    fn replace_manifest(&self, bytes: &Bytes) -> StoreResult<()>;

    /// All or nothing.
    fn replace_manifest_copy(&self, bytes: &Bytes) -> StoreResult<()>;
}

/// `None` for a file that is absent.
pub(super) fn if_present<T>(read: StoreResult<T>) -> StoreResult<Option<T>> {
    match read {
        Err(StoreError::Absent) => Ok(None),
        read => read.map(Some),
    }
}
