//! An archive keeps a world's past in a folder or a bucket: its log, occasional images, and an
//! index of its commits. `docs/internals/archive-format.md` describes the files.
//!
//! Only the manifest and its copy are ever replaced, and it has a checksum for every byte of the other files.
//! Those are written before it names them and deleted after it has ceased to, so a writer may be
//! killed at any step. A [`Collector`] turns a world's log into [`Job`]s, which a [`Keeper`] stores.

mod bucket;
mod choice;
mod collector;
mod deletions;
mod folder;
mod history;
mod keeper;
mod manifest;
mod part;
mod patient;
mod search;
mod store;
mod strays;
mod stream;
mod takeover;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;

use rayon::prelude::*;
use worldkeep_schema::Offset;

pub use bucket::{Bucket, Objects, Over};
pub use collector::{Collector, Job, Sizes};
pub use folder::Folder;
pub use history::Term;
pub use keeper::{Keeper, Retention};
pub use manifest::{Epoch, Image, LogPosition, MANIFEST, MANIFEST_COPY, Manifest, Mark};
pub use patient::{Patience, Patient};
pub use search::Search;
pub use store::{Store, StoreError, StoreResult};
pub use stream::Stream;

use crate::BackupError;
use choice::Choice;
use part::{Part, PartFile};

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("there is no archive here, since the file `manifest` is missing")]
    NoManifest,
    #[error("it holds `{0}` but no manifest; a new archive needs an empty place")]
    NotEmpty(String),
    #[error("its file `manifest` is not that of a Worldkeep archive")]
    Foreign,
    #[error("the archive's file `{0}` is an older one, or that of another archive")]
    Misplaced(String),
    #[error(
        "its files `manifest` and `manifest.copy` are of two archives; delete the one that does not belong here"
    )]
    TwoArchives,
    #[error(
        "its manifest is an older one or another archive's, since it does not account for `{0}`; nothing was \
         changed. Put the right `manifest` back, or move away the files that do not belong here"
    )]
    Unexplained(String),
    #[error("the store still lists `{0}`, though it says that it has deleted it")]
    NotDeleted(String),
    #[error("it cannot delete {files} old files, such as `{name}`: {problem}")]
    CannotDelete {
        files: usize,
        name: String,
        problem: String,
    },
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
        let manifest = Arc::new(Choice::for_reader(&*store)?.manifest);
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
        let choice = Choice::for_reader(&*self.store)?;
        let mut faults = Vec::from_iter(choice.manifest_fault.into_iter().chain(choice.copy_fault));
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
