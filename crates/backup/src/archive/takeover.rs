//! How a writer begins.

use std::collections::HashSet;

use super::bucket::is_probe;
use super::choice::{Choice, has_any};
use super::part::PartFile;
use super::strays::{Strays, signed_run};
use super::{ArchiveError, Manifest, Result, Store, StoreError};

/// A running writer replaces the manifest every two seconds, so on a slow link a try may be too late.
const TRIES_MAX: u32 = 30;

pub(super) struct Takeover {
    /// It is stored, and its copy is yet to be.
    pub manifest: Manifest,
    pub mended: Option<ArchiveError>,
    pub strays: Strays,
    /// What killed writers have left of their tests of the store.
    pub probes: Vec<String>,
}

/// After an error it has changed nothing, unless the store failed.
pub(super) fn take_over(store: &dyn Store, run: u64) -> Result<Takeover> {
    store.prepare()?;
    // Once the manifest is replaced, a later writer may add files. So they are listed first.
    let (probes, listed): (Vec<_>, Vec<_>) = store.list()?.into_iter().partition(|it| is_probe(it));
    for _ in 0..TRIES_MAX {
        let (manifest, mended) = match (Choice::for_writer(store), listed.first()) {
            (Err(ArchiveError::NoManifest), Some(name)) => {
                return Err(ArchiveError::NotEmpty(name.clone()));
            }
            (Err(ArchiveError::NoManifest), None) => {
                let manifest = Manifest {
                    id: run,
                    ..Manifest::default()
                };
                (manifest, None)
            }
            (choice, _) => choice.map(|it| (it.manifest, it.manifest_fault))?,
        };
        let strays = manifest.strays(&listed);
        check_strays(store, &manifest, &strays)?;
        let taken = Manifest {
            run: signed_run(manifest.id, run),
            ..manifest.clone()
        };
        match store.replace_manifest(&taken.seal()) {
            Err(StoreError::Conflict) => continue,
            replaced => replaced?,
        }
        let lacks_files = !strays.is_empty() && lacks_files(store, &manifest, &listed)?;
        return Ok(Takeover {
            strays: Strays::sort(strays, &manifest, lacks_files),
            manifest: taken,
            mended,
            probes,
        });
    }
    Err(ArchiveError::TakenOver)
}

/// A killed writer leaves no file that begins past its manifest's end, and leaves those that it names.
fn check_strays(store: &dyn Store, manifest: &Manifest, strays: &[String]) -> Result<()> {
    let is_later = |name: &&String| PartFile::offset_in(name) > Some(manifest.end.offset);
    let named = Vec::from_iter(manifest.files());
    let unexplained = match (strays.iter().find(is_later), strays.first()) {
        (Some(later), _) => later,
        (None, Some(any)) if !named.is_empty() && !has_any(store, named)? => any,
        _ => return Ok(()),
    };
    Err(ArchiveError::Unexplained(unexplained.clone()))
}

fn lacks_files(store: &dyn Store, manifest: &Manifest, listed: &[String]) -> Result<bool> {
    let listed = HashSet::<&String>::from_iter(listed);
    for file in manifest.files().filter(|it| !listed.contains(&it.name)) {
        if !file.exists(store)? {
            return Ok(true);
        }
    }
    Ok(false)
}
