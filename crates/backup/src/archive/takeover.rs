//! How a writer begins, and which of the files that it finds it may delete.

use std::collections::HashSet;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::bucket::is_probe;
use super::choice::{Choice, has_any};
use super::part::PartFile;
use super::{ArchiveError, Manifest, Result, Store, StoreError};

/// A running writer replaces the manifest every two seconds, so on a slow link a try may be too late.
const TRIES_MAX: u32 = 30;

pub(super) struct Takeover {
    /// It is stored, and its copy is yet to be.
    pub manifest: Manifest,
    pub mended: Option<ArchiveError>,
    /// The data files that it does not name, and that its own writers wrote.
    pub strays: Vec<String>,
    /// The others, which may be all that is left of another archive.
    pub foreign: Vec<String>,
    pub lacks_files: bool,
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
        let (strays, foreign) = split_by_writer(&manifest, strays);
        let manifest = Manifest {
            run: signed_run(manifest.id, run),
            ..manifest
        };
        match store.replace_manifest(&manifest.seal()) {
            Err(StoreError::Conflict) => continue,
            replaced => replaced?,
        }
        return Ok(Takeover {
            lacks_files: !strays.is_empty() && lacks_files(store, &manifest, &listed)?,
            manifest,
            mended,
            strays,
            foreign,
            probes,
        });
    }
    Err(ArchiveError::TakenOver)
}

/// Keeps the lower half of `run`, and derives the upper from that and the archive's id. A file is named
/// for its run, so its name shows its archive even when no manifest names it any more.
fn signed_run(archive: u64, run: u64) -> u64 {
    let random = run as u32;
    xxh3_64_with_seed(&random.to_le_bytes(), archive) << 32 | u64::from(random)
}

/// The files that a writer of this archive wrote, and the rest. Up to 0.4.0 runs were not signed, so
/// of those only the ones count that the manifest shows.
fn split_by_writer(manifest: &Manifest, files: Vec<String>) -> (Vec<String>, Vec<String>) {
    let named = manifest.files().filter_map(|it| PartFile::run_in(&it.name));
    let shown = HashSet::<u64>::from_iter(named.chain([manifest.id, manifest.run]));
    let is_own = |run| shown.contains(&run) || signed_run(manifest.id, run) == run;
    (files.into_iter()).partition(|name| PartFile::run_in(name).is_some_and(is_own))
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
