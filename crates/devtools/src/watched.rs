//! The files whose change makes `dev` build.

use crate::build::LOCK_FILE;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use toml::{Table, Value};
use worldkeep_system::{FileId, time_of_change};

pub(crate) type Fingerprint = BTreeMap<PathBuf, Stamp>;

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Stamp {
    /// Unlike the time of modification, no copy or archive can set this back.
    pub changed: SystemTime,
    id: FileId,
    length: u64,
}

impl Stamp {
    fn of(path: &Path, file: &fs::Metadata) -> Option<Stamp> {
        Some(Stamp {
            changed: time_of_change(path).ok()?,
            id: FileId::at(path).ok()?,
            length: file.len(),
        })
    }
}

/// Adds the source and manifests of the package in `directory`, and of its path dependencies.
/// Cargo is not asked, since it names none of them while one is broken.
pub(crate) fn add_package(directory: &Path, paths: &mut BTreeSet<PathBuf>) {
    let directory = &dunce::canonicalize(directory).unwrap_or(directory.into());
    if !paths.insert(directory.join("src")) {
        return;
    }
    paths.insert(directory.join("build.rs"));
    let own = manifest(directory);
    let targets = own.get("target").into_iter().flat_map(values);
    let dependencies = (targets.chain([&own]))
        .flat_map(|table| ["dependencies", "build-dependencies"].map(|kind| table.get(kind)))
        .filter_map(|list| list?.as_table());
    let dependencies = Vec::from_iter(dependencies.flatten());
    let mut follow = |base: &Path, dependency: &Value| {
        if let Some(path) = dependency.get("path").and_then(Value::as_str) {
            add_package(&base.join(path), paths);
        }
    };
    (dependencies.iter()).for_each(|(_, dependency)| follow(directory, dependency));
    // Any of these may be the root of its workspace.
    for root in directory.ancestors() {
        let manifest = manifest(root);
        let inherited = (dependencies.iter())
            .filter_map(|(name, _)| manifest.get("workspace")?.get("dependencies")?.get(name));
        let patches = manifest.get("patch").into_iter().flat_map(values);
        (inherited.chain(patches.flat_map(values))).for_each(|it| follow(root, it));
    }
    for root in directory.ancestors() {
        paths.extend(["Cargo.toml", "Cargo.lock"].map(|name| root.join(name)));
    }
}

/// It is empty if it cannot be read.
fn manifest(directory: &Path) -> Value {
    let text = fs::read_to_string(directory.join("Cargo.toml")).unwrap_or_default();
    Value::Table(text.parse().unwrap_or_default())
}

fn values(table: &Value) -> impl Iterator<Item = &Value> {
    table.as_table().into_iter().flat_map(Table::values)
}

/// Files that vanish or cannot be read are left out, which is a change like any other.
pub(crate) fn fingerprint(watched: &BTreeSet<PathBuf>) -> Fingerprint {
    let mut files = Fingerprint::new();
    let mut pending = Vec::from_iter(watched.iter().cloned());
    while let Some(path) = pending.pop() {
        match fs::metadata(&path) {
            // A build script may name a directory that holds the build's own.
            Ok(_) if path.join(LOCK_FILE).exists() => {}
            Ok(metadata) if metadata.is_dir() => {
                let entries = fs::read_dir(&path).into_iter().flatten().flatten();
                // Editors keep their swap files hidden.
                let visible =
                    entries.filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
                pending.extend(visible.map(|entry| entry.path()));
            }
            Ok(metadata) => files.extend(Stamp::of(&path, &metadata).map(|it| (path, it))),
            Err(_) => {}
        }
    }
    files
}
