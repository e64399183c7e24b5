//! Finds the builds that Cargo takes for current although they came from other source.
//!
//! Cargo goes by file times, and by a crate's name where two share a target directory. So source
//! that was unpacked from an archive, or copied with its times, counts as built already. To see
//! that, a record of the source's contents is kept beside each artifact of a local package.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use walkdir::{DirEntry, WalkDir};
use xxhash_rust::xxh3::xxh3_64;

/// Cargo's message about something that it has built, or found built.
#[derive(Deserialize)]
pub(crate) struct Artifact {
    package_id: String,
    manifest_path: PathBuf,
    pub filenames: Vec<PathBuf>,
    /// Whether it was found built.
    fresh: bool,
}

/// Cargo's message about a build script that it has run, now or earlier.
#[derive(Deserialize)]
pub(crate) struct ScriptRun {
    package_id: String,
    out_dir: PathBuf,
}

impl ScriptRun {
    /// Cargo takes a script that names nothing to depend on all of its package, but lists none of it.
    fn names_its_inputs(&self) -> bool {
        let said = fs::read(self.out_dir.with_file_name("output")).unwrap_or_default();
        String::from_utf8_lossy(&said).contains(":rerun-if-")
    }
}

#[derive(Deserialize, Serialize)]
struct Record {
    /// The artifact's time, which tells if something else has built it since.
    built: SystemTime,
    /// The hash of each file, by its path from the package's directory.
    files: BTreeMap<PathBuf, u64>,
}

impl Artifact {
    fn directory(&self) -> &Path {
        self.manifest_path.parent().expect("a manifest is a file")
    }

    fn record_path(&self) -> PathBuf {
        self.filenames[0].with_added_extension("sources")
    }

    /// A `listed` file that is newer than the artifact does not count: Cargo has seen it, and knows
    /// that only another artifact of the package uses it. Of any other it may have seen nothing.
    fn is_stale(&self, present: &Record, listed: &BTreeSet<PathBuf>) -> bool {
        let recorded = fs::read(self.record_path()).unwrap_or_default();
        let Ok(recorded) = serde_json::from_slice::<Record>(&recorded) else {
            return true;
        };
        let changed_unseen = |(file, hash): (&PathBuf, &u64)| {
            let path = self.directory().join(file);
            recorded.files.get(file) != Some(hash)
                && (!listed.contains(&path)
                    || modified(&path).is_ok_and(|time| time <= present.built))
        };
        let is_gone = |file: &PathBuf| !self.directory().join(file).exists();
        recorded.built != present.built
            || present.files.iter().any(changed_unseen)
            || recorded.files.keys().any(is_gone)
    }
}

/// Returns the packages that must be built again, and records the source of all others.
pub(crate) fn stale_packages(
    artifacts: &[Artifact],
    scripts: &[ScriptRun],
    module: &Path,
) -> io::Result<BTreeSet<String>> {
    let is_local = |artifact: &&Artifact| artifact.package_id.starts_with("path+");
    let local = Vec::from_iter(artifacts.iter().filter(is_local));
    let mut sources = hash_sources(module)?;
    let listed = BTreeSet::from_iter(sources.keys().cloned());
    for script in scripts {
        if let Some(artifact) = local.iter().find(|it| it.package_id == script.package_id)
            && !script.names_its_inputs()
        {
            sources.extend(hash_package(artifact.directory()));
        }
    }
    let package_of = |file: &Path| {
        let directories = local.iter().map(|artifact| artifact.directory());
        directories.filter(|it| file.starts_with(it)).max()
    };
    let mut stale = BTreeSet::new();
    for artifact in &local {
        let directory = artifact.directory();
        // A file outside all packages may be used by any of them.
        let own = (sources.iter())
            .filter(|(file, _)| package_of(file).is_none_or(|package| package == directory))
            .map(|(file, &hash)| (file.strip_prefix(directory).unwrap_or(file).into(), hash));
        let record = Record {
            built: modified(&artifact.filenames[0])?,
            files: own.collect(),
        };
        if artifact.fresh && artifact.is_stale(&record, &listed) {
            stale.insert(artifact.package_id.clone());
        } else {
            fs::write(artifact.record_path(), serde_json::to_vec(&record)?)?;
        }
    }
    Ok(stale)
}

/// Cargo lists all local files that went into a module beside it, as a rule for `make`.
fn hash_sources(module: &Path) -> io::Result<BTreeMap<PathBuf, u64>> {
    let rule = fs::read_to_string(module.with_extension("d"))?.replace("\\ ", "\0");
    let listed = rule.trim_end().split(' ').skip(1);
    // A build script may name a directory, or a file that does not exist.
    let found = listed.flat_map(|path| WalkDir::new(path.replace('\0', " ")).follow_links(true));
    let files = found.flatten().filter(|entry| entry.file_type().is_file());
    files
        .map(|file| Ok((file.path().into(), xxh3_64(&fs::read(file.path())?))))
        .collect()
}

/// Leaves out what is hidden, build directories and other packages, as Cargo does.
fn hash_package(directory: &Path) -> impl Iterator<Item = (PathBuf, u64)> {
    let is_own = |entry: &DirEntry| {
        let is_hidden = entry.file_name().as_encoded_bytes().starts_with(b".");
        let has = |name| entry.path().join(name).exists();
        entry.depth() == 0 || !(is_hidden || has("CACHEDIR.TAG") || has("Cargo.toml"))
    };
    let found = (WalkDir::new(directory).follow_links(true).into_iter()).filter_entry(is_own);
    let files = found.flatten().filter(|entry| entry.file_type().is_file());
    // The script cannot have read what is unreadable.
    files.filter_map(|file| Some((file.path().into(), xxh3_64(&fs::read(file.path()).ok()?))))
}

fn modified(path: &Path) -> io::Result<SystemTime> {
    fs::metadata(path)?.modified()
}
