//! Finds the builds that Cargo takes for current although they came from other source.
//!
//! Cargo goes by file times, and by a crate's name where two share a target directory. So source
//! that was unpacked from an archive, or copied with its times, counts as built already. To see
//! that, each local package has a record: one hash of its inputs' contents and of its outputs' times.
//! A package is trusted only if its record matches, or if all of it has just been built.

use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::hash::Hash;
use std::io;
use std::path::{Path, PathBuf};
use walkdir::{DirEntry, WalkDir};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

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
    /// What it printed. The file is written at each run.
    fn output(&self) -> PathBuf {
        self.out_dir.with_file_name("output")
    }

    /// Cargo takes a script that names nothing to depend on all of its package, but lists none of it.
    fn names_its_inputs(&self) -> bool {
        let said = fs::read(self.output()).unwrap_or_default();
        String::from_utf8_lossy(&said).contains(":rerun-if-")
    }
}

/// A build that has succeeded.
pub(crate) struct Build {
    pub module: PathBuf,
    pub artifacts: Vec<Artifact>,
    pub scripts: Vec<ScriptRun>,
}

impl Build {
    /// Returns the packages that must be built again, and records all others.
    /// The `cleaned` ones have been built from nothing since the lock was taken.
    pub fn stale_packages(&self, cleaned: &BTreeSet<String>) -> io::Result<BTreeSet<String>> {
        let packages = self.local_packages();
        let walk = |path| WalkDir::new(path).follow_links(true);
        let listed = hash_files(self.listed()?.into_iter().flat_map(walk));
        let mut stale = BTreeSet::new();
        for (&id, &directory) in &packages {
            let artifacts = Vec::from_iter(self.artifacts.iter().filter(|it| it.package_id == id));
            let scripts = Vec::from_iter(self.scripts.iter().filter(|it| it.package_id == id));
            let mut hash = Xxh3::new();
            // Cargo does not say who uses a file, so all count but the code of other packages.
            for (file, contents) in &listed {
                let owner = packages.values().filter(|it| file.starts_with(it)).max();
                let is_code = file.extension().is_some_and(|it| it == "rs");
                if !is_code || owner.is_none_or(|it| *it == directory) {
                    (file, contents).hash(&mut hash);
                }
            }
            if scripts.iter().any(|it| !it.names_its_inputs()) {
                hash_package(directory).hash(&mut hash);
            }
            // These tell of a build that left no record, such as one that failed half way.
            let outputs = artifacts.iter().map(|it| it.filenames[0].clone());
            let outputs = BTreeSet::from_iter(outputs.chain(scripts.iter().map(|it| it.output())));
            for output in &outputs {
                fs::metadata(output)?.modified()?.hash(&mut hash);
            }
            let record = outputs.first().expect("it has an artifact");
            let (record, hash) = (
                record.with_added_extension("sources"),
                hash.digest().to_le_bytes(),
            );
            let is_new = cleaned.contains(id) || artifacts.iter().all(|it| !it.fresh);
            if is_new {
                fs::write(record, hash)?;
            } else if !fs::read(record).is_ok_and(|recorded| recorded == hash) {
                stale.insert(id.into());
            }
        }
        Ok(stale)
    }

    /// The directory of each, by its ID.
    pub fn local_packages(&self) -> BTreeMap<&str, &Path> {
        let local = (self.artifacts.iter()).filter(|it| it.package_id.starts_with("path+"));
        local
            .filter_map(|it| Some((&*it.package_id, it.manifest_path.parent()?)))
            .collect()
    }

    /// Cargo lists all local files that went into a module beside it, as a rule for `make`.
    /// A build script may name a directory, or a file that does not exist. What it made is left out.
    pub fn listed(&self) -> io::Result<Vec<PathBuf>> {
        let rule = fs::read_to_string(self.module.with_extension("d"))?.replace("\\ ", "\0");
        let listed = rule.trim_end().split(' ').skip(1);
        let paths = listed.map(|path| PathBuf::from(path.replace('\0', " ")));
        let is_made = |path: &PathBuf| self.scripts.iter().any(|it| path.starts_with(&it.out_dir));
        Ok(paths.filter(|path| !is_made(path)).collect())
    }
}

/// Leaves out what is hidden, build directories and other packages, as Cargo does.
fn hash_package(directory: &Path) -> BTreeMap<PathBuf, u64> {
    let is_own = |entry: &DirEntry| {
        let is_hidden = entry.file_name().as_encoded_bytes().starts_with(b".");
        let has = |name| entry.path().join(name).exists();
        entry.depth() == 0 || !(is_hidden || has("CACHEDIR.TAG") || has("Cargo.toml"))
    };
    hash_files((WalkDir::new(directory).follow_links(true).into_iter()).filter_entry(is_own))
}

/// No build can have read what is unreadable.
fn hash_files(found: impl Iterator<Item = walkdir::Result<DirEntry>>) -> BTreeMap<PathBuf, u64> {
    let files = found.flatten().filter(|entry| entry.file_type().is_file());
    files
        .filter_map(|file| Some((file.path().into(), xxh3_64(&fs::read(file.path()).ok()?))))
        .collect()
}
