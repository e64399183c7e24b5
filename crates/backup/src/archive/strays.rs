//! The data files that a writer finds at its start, and that its manifest does not name.
//!
//! A manifest that lacks a file proves nothing about it, since any manifest may have been copied here. So a
//! stray is deleted only if the archive has all that it can hold, or on an order that this run was given.

use std::collections::HashSet;

use worldkeep_schema::Offset;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Manifest;
use super::part::PartFile;

#[derive(Default)]
pub(super) struct Strays {
    /// What the last run left when it was killed, if the manifests are the ones that it wrote last.
    remains: Vec<String>,
    /// The number of the latest image when they were found.
    last_image: Option<u64>,
    /// Files of this archive or of a copy of it, which stay until they expire.
    own: Vec<String>,
    /// They may be all that is left of another archive, so only an erasure deletes them.
    foreign: Vec<String>,
}

impl Strays {
    /// `manifest` is as the last run left it. If it `lacks_files`, any stray may stand in for those.
    pub fn sort(names: Vec<String>, manifest: &Manifest, lacks_files: bool) -> Strays {
        // Up to 0.4.0 runs were not signed, so of those only the ones count that the manifest shows.
        let named = manifest.files().filter_map(|it| PartFile::run_in(&it.name));
        let shown = HashSet::<u64>::from_iter(named.chain([manifest.id, manifest.run]));
        let is_own = |run| shown.contains(&run) || signed_run(manifest.id, run) == run;
        // Another run may have been that of a copy, and have followed another history of the world.
        // And of the files that could stand in for a stray, a run reads only those from the last image on.
        let last_image = manifest.images.last();
        let is_remains = |name: &String| {
            !lacks_files
                && PartFile::run_in(name) == Some(manifest.run)
                && PartFile::offset_in(name) >= last_image.map(|it| it.at.offset)
        };
        let (remains, others): (Vec<_>, Vec<_>) = names.into_iter().partition(is_remains);
        let (own, foreign) =
            (others.into_iter()).partition(|name| PartFile::run_in(name).is_some_and(is_own));
        Strays {
            remains,
            last_image: last_image.map(|it| it.number),
            own,
            foreign,
        }
    }

    /// Those that nothing but an order will delete.
    pub fn kept(&self) -> impl Iterator<Item = &String> {
        self.own.iter().chain(&self.foreign)
    }

    /// An image that was never finished. It goes at once, or a run that is killed at each try would fill the disk.
    pub fn take_unfinished_image(&mut self, manifest: &Manifest) -> Vec<String> {
        // One that is named for the archive's end may be of any later point, and have log after it.
        let is_needless = |name: &String| {
            name.ends_with(".image")
                && (manifest.images.is_empty()
                    || PartFile::offset_in(name) < Some(manifest.end.offset))
        };
        match self.remains.iter().all(is_needless) {
            true => std::mem::take(&mut self.remains),
            false => Vec::new(),
        }
    }

    /// For when the archive has all that was confirmed before they were found. A killed run's last file
    /// looks just like one that only a later manifest names, so it stays if a gap or damage has come since.
    pub fn take_covered(&mut self, manifest: &Manifest) -> Vec<String> {
        let mut later = (manifest.images.iter()).filter(|it| Some(it.number) > self.last_image);
        if later.any(|it| it.broken_at.is_some()) {
            self.own.append(&mut self.remains);
        }
        std::mem::take(&mut self.remains)
    }

    /// For when the operator wants nothing from before `offset`.
    pub fn take_before(&mut self, offset: Offset) -> Vec<String> {
        let is_before = |name: &mut String| PartFile::offset_in(name) < Some(offset);
        self.own.extract_if(.., is_before).collect()
    }
}

/// Keeps the lower half of `run`, and derives the upper from that and the archive's id. A file is named
/// for its run, so its name shows its archive even when no manifest names it any more.
pub(super) fn signed_run(archive: u64, run: u64) -> u64 {
    let random = run as u32;
    xxh3_64_with_seed(&random.to_le_bytes(), archive) << 32 | u64::from(random)
}
