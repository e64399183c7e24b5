//! Which to believe of the manifest and its copy. Either may be damaged, older, or another archive's.

use std::cmp::Reverse;
use std::collections::HashSet;

use bytes::Bytes;

use super::part::PartFile;
use super::store::if_present;
use super::{
    ArchiveError, MANIFEST, MANIFEST_COPY, Manifest, Result, Store, StoreError, StoreResult,
};

/// So many of a manifest's files are looked for, before none is taken to be there.
const FILES_SOUGHT: usize = 16;

pub(super) struct Choice {
    pub manifest: Manifest,
    /// What is wrong with the two files. A copy may be missing or behind, as after a kill.
    pub manifest_fault: Option<ArchiveError>,
    pub copy_fault: Option<ArchiveError>,
}

impl Choice {
    pub fn for_reader(store: &dyn Store) -> Result<Choice> {
        Choice::make(store, || store.read_whole(MANIFEST))
    }

    pub fn for_writer(store: &dyn Store) -> Result<Choice> {
        Choice::make(store, || store.claim_manifest())
    }

    fn make(store: &dyn Store, read_manifest: impl Fn() -> StoreResult<Bytes>) -> Result<Choice> {
        let mut before = None;
        loop {
            // A writer replaces the copy second, so in this order it is never ahead.
            let copy = content(store.read_whole(MANIFEST_COPY))?;
            let stored = content(read_manifest())?;
            let choice = Choice::between(stored.as_deref(), copy.as_deref(), store);
            // A writer may have deleted the files that were to speak for its manifest.
            let is_settled = choice.as_ref().is_ok_and(|it| it.manifest_fault.is_none());
            if is_settled || before.replace(stored.clone()) == Some(stored) {
                return choice;
            }
        }
    }

    fn between(stored: Option<&[u8]>, copy: Option<&[u8]>, store: &dyn Store) -> Result<Choice> {
        let of = |manifest, manifest_fault, copy_fault| Choice {
            manifest,
            manifest_fault,
            copy_fault,
        };
        let copy = copy.filter(|it| Some(*it) != stored).map(Manifest::unseal);
        let (manifest, copy) = match (stored.map(Manifest::unseal), copy) {
            (Some(Err(newer @ ArchiveError::Version(_))), _) => return Err(newer),
            (Some(Ok(manifest)), Some(Ok(copy))) => (manifest, copy),
            (Some(Ok(manifest)), copy) => {
                let fault = copy.map(|_| ArchiveError::Damaged(MANIFEST_COPY.into()));
                return Ok(of(manifest, None, fault));
            }
            (Some(Err(_)), Some(Ok(copy))) => {
                return Ok(of(copy, Some(ArchiveError::Damaged(MANIFEST.into())), None));
            }
            (None, Some(Ok(copy))) => {
                return Ok(of(copy, Some(ArchiveError::Missing(MANIFEST.into())), None));
            }
            (Some(Err(error)), _) => return Err(error),
            (None, _) => return Err(ArchiveError::NoManifest),
        };
        let is_same_archive = manifest.id == copy.id;
        let is_here = |one, other| {
            let own = files_only_of(one, other);
            Result::<_>::Ok(own.is_empty() && is_same_archive || has_any(store, own)?)
        };
        let is_copy_right = if !is_same_archive {
            match (is_here(&manifest, &copy)?, is_here(&copy, &manifest)?) {
                (true, false) => false,
                (false, true) => true,
                _ => return Err(ArchiveError::TwoArchives),
            }
        // A copy of an archive has the same id, and may have gone further elsewhere.
        } else if progress(&copy) > progress(&manifest) {
            is_here(&copy, &manifest)? || !is_here(&manifest, &copy)?
        } else {
            !is_here(&manifest, &copy)? && is_here(&copy, &manifest)?
        };
        let misplaced = |name: &str| Some(ArchiveError::Misplaced(name.into()));
        Ok(match is_copy_right {
            true => of(copy, misplaced(MANIFEST), None),
            false => of(
                manifest,
                None,
                misplaced(MANIFEST_COPY).filter(|_| !is_same_archive),
            ),
        })
    }
}

/// A file that cannot be read is as good as an empty one.
fn content(read: StoreResult<Bytes>) -> StoreResult<Option<Bytes>> {
    match read {
        Err(StoreError::Damaged(_)) => Ok(Some(Bytes::new())),
        read => if_present(read),
    }
}

/// It rises with each change of an archive's files.
fn progress(manifest: &Manifest) -> impl Ord {
    let [first, last] =
        [manifest.images.first(), manifest.images.last()].map(|it| Some(it?.number));
    let pieces = manifest.logs.iter().filter(|it| it.is_piece).count();
    (
        last,
        manifest.next_block(),
        manifest.position.index,
        first,
        Reverse(pieces),
    )
}

fn files_only_of<'a>(one: &'a Manifest, other: &Manifest) -> Vec<&'a PartFile> {
    let others = HashSet::<&str>::from_iter(other.files().map(|it| it.name.as_str()));
    one.files()
        .filter(|it| !others.contains(it.name.as_str()))
        .collect()
}

pub(super) fn has_any(store: &dyn Store, files: Vec<&PartFile>) -> Result<bool> {
    for file in files
        .iter()
        .rev()
        .step_by(files.len().div_ceil(FILES_SOUGHT).max(1))
    {
        if file.exists(store)? {
            return Ok(true);
        }
    }
    Ok(false)
}
