//! An archive keeps a world's past in a folder or a bucket: its log, occasional images, and an
//! index of its commits. `docs/internals/archive-format.md` describes the files.
//!
//! Only the manifest and its copy are ever replaced, and it has a checksum for every byte of the other files.
//! Those are written before it names them and deleted after it has ceased to, so a writer may be
//! killed at any step. A [`Collector`] turns a world's log into [`Job`]s, which a [`Keeper`] stores.

mod collector;
mod folder;
mod history;
mod keeper;
mod manifest;
mod part;
mod search;
mod stream;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;
use worldkeep_schema::Offset;

pub use collector::{Collector, Job, Sizes};
pub use folder::Folder;
pub use history::Term;
pub use keeper::Keeper;
pub use manifest::{Epoch, Image, LogPosition, MANIFEST, MANIFEST_COPY, Manifest, Mark};
pub use search::Search;
pub use stream::Stream;

use crate::BackupError;
use part::{Part, PartFile};

/// Where an archive's files lie. What a method has done when it returns survives a power cut.
pub trait Store: Send + Sync {
    /// The names of all files.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Gives fewer bytes if the file is shorter, and fails with `NotFound` if it is missing.
    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;

    /// No two files get the same name, so this may be repeated.
    fn write(&self, name: &str, bytes: &Bytes) -> io::Result<()>;

    /// A missing file is no error.
    fn delete(&self, name: &str) -> io::Result<()>;

    fn read_manifest(&self) -> io::Result<Option<Bytes>>;

    /// Reads the manifest as the one that [`Store::replace_manifest`] is to replace.
    fn claim_manifest(&self) -> io::Result<Option<Bytes>>;

    /// All or nothing. It fails with `AlreadyExists` if another writer has replaced the manifest
    /// since this one claimed or replaced it. After any other error it may be repeated.
    fn replace_manifest(&self, bytes: &Bytes) -> io::Result<()>;

    fn read_manifest_copy(&self) -> io::Result<Option<Bytes>>;

    /// All or nothing, and it may be repeated.
    fn replace_manifest_copy(&self, bytes: &Bytes) -> io::Result<()>;
}

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("there is no archive here, since the file `manifest` is missing")]
    NoManifest,
    #[error("it holds `{0}` but no manifest; a new archive needs an empty place")]
    NotEmpty(String),
    #[error("its file `manifest` is not that of a Worldkeep archive")]
    Foreign,
    #[error("the archive is in format {0}, which this program cannot read")]
    Version(u8),
    #[error("the archive has no complete image of the world yet")]
    NoImage,
    #[error("the archive's file `{0}` is missing")]
    Missing(String),
    #[error("the archive's file `{0}` is damaged or cut short")]
    Damaged(String),
    #[error(
        "the archive's oldest files were deleted while they were read; it now starts at offset {0}"
    )]
    Expired(Offset),
    #[error("another `worldkeep archive` has taken this archive over")]
    TakenOver,
    #[error("the voters hold another world than this archive")]
    OtherWorld,
    #[error(transparent)]
    Backup(#[from] BackupError),
}

impl ArchiveError {
    /// Whether the bytes of one file are lost, and not only out of reach.
    fn is_damage(&self) -> bool {
        match self {
            ArchiveError::Missing(_) | ArchiveError::Damaged(_) => true,
            // A stream passes its errors through a backup's reader.
            ArchiveError::Backup(BackupError::Io(error)) => {
                (error.get_ref().and_then(|it| it.downcast_ref())).is_some_and(Self::is_damage)
            }
            _ => false,
        }
    }
}

pub type Result<T, E = ArchiveError> = std::result::Result<T, E>;

/// An archive as of one manifest, which has at least one image. It may be read while it is written.
#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn Store>,
    manifest: Arc<Manifest>,
}

impl Archive {
    pub fn open(store: Arc<dyn Store>) -> Result<Archive> {
        let manifest = Arc::new(Manifest::recover(store.read_manifest()?, &*store)?.0);
        match manifest.images.is_empty() {
            true => Err(ArchiveError::NoImage),
            false => Ok(Archive { store, manifest }),
        }
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The oldest point that can be restored.
    pub fn start(&self) -> Mark {
        self.manifest.images[0].at
    }

    /// Reads every byte, and returns what is wrong with each file.
    pub fn check_files(&self) -> Result<Vec<ArchiveError>> {
        let (mut archive, mut checked) = (self.clone(), std::collections::HashSet::new());
        let (_, fault) = Manifest::recover(self.store.read_manifest()?, &*self.store)?;
        let mut faults = Vec::from_iter(fault);
        // A missing copy is no fault, since the first writers of this format made none.
        if let Some(copy) = self.store.read_manifest_copy()?
            && !Manifest::unseal(&copy).is_ok_and(|it| it.id == self.manifest.id)
        {
            faults.push(ArchiveError::Damaged(MANIFEST_COPY.into()));
        }
        loop {
            let files = Vec::from_iter(
                archive
                    .manifest
                    .files()
                    .filter(|it| checked.insert(it.name.clone())),
            );
            let fault = |file: &&PartFile| Part::read(&*self.store, file).err();
            let found = Vec::from_iter(
                files
                    .chunks(4)
                    .flat_map(|it| it.par_iter().filter_map(fault).collect::<Vec<_>>()),
            );
            // A writer may have merged some into others, which are then checked too.
            archive.reload()?;
            let count = found.len();
            let before = faults.len();
            faults.extend(found.into_iter().filter(|it| !archive.has_dropped(it)));
            if faults.len() - before == count {
                return Ok(faults);
            }
        }
    }

    fn reload(&mut self) -> Result<()> {
        let fresh = Archive::open(Arc::clone(&self.store))?;
        if fresh.manifest.id != self.manifest.id {
            return Err(io::Error::other("another archive has taken this one's place").into());
        }
        *self = fresh;
        Ok(())
    }

    /// Whether this is only about a file that the manifest no longer names.
    fn has_dropped(&self, error: &ArchiveError) -> bool {
        matches!(error, ArchiveError::Missing(name) if self.manifest.files().all(|it| it.name != *name))
    }

    /// Returns the error, unless a writer has merged or dropped that file. The manifest is then fresh.
    fn recover_from(&mut self, error: ArchiveError) -> Result<()> {
        if matches!(error, ArchiveError::Missing(_)) {
            self.reload()?;
        }
        match self.has_dropped(&error) {
            true => Ok(()),
            false => Err(error),
        }
    }
}
