//! The directory of a local cluster. A real cluster's has files of the same names.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;

use super::{LocalCluster, LocalError};

const LOCK_FILE: &str = "lock";

pub(super) fn lock(directory: &Path) -> Result<File, LocalError> {
    fs::create_dir_all(directory)?;
    let file = File::create(directory.join(LOCK_FILE))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(LocalError::InUse(directory.to_owned())),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

impl LocalCluster {
    /// Fails if `directory` holds a world's files that no local cluster put there.
    pub fn check_directory(directory: &Path) -> Result<(), LocalError> {
        let is_local = [LOCK_FILE, "voter1/node.toml"].map(|name| directory.join(name).exists());
        let is_foreign = |name: &String| match name.strip_suffix(".toml") {
            // Only `worldkeep init` writes these.
            Some(stem) => is_node(stem),
            None => is_part_of_world(name) && !is_local.contains(&true),
        };
        match names_in(directory)?.into_iter().find(is_foreign) {
            Some(name) => Err(LocalError::OtherWorld(directory.join(name))),
            None => Ok(()),
        }
    }

    /// Deletes the local world kept in `directory`, unless a cluster is running there.
    pub fn erase(directory: &Path) -> Result<(), LocalError> {
        Self::check_directory(directory)?;
        let _lock = lock(directory)?;
        let names = names_in(directory)?;
        for name in names.iter().filter(|name| is_part_of_world(name)) {
            match directory.join(name) {
                path if path.is_dir() => fs::remove_dir_all(path)?,
                path => fs::remove_file(path)?,
            }
        }
        Ok(())
    }
}

fn is_part_of_world(name: &str) -> bool {
    matches!(name, "keys" | "nodes") || is_node(name)
}

fn is_node(name: &str) -> bool {
    let number = name.strip_prefix("voter").or(name.strip_prefix("edge"));
    number.is_some_and(|number| number.parse::<u32>().is_ok())
}

fn names_in(directory: &Path) -> io::Result<Vec<String>> {
    if !directory.exists() {
        return Ok(Vec::new());
    }
    let names = fs::read_dir(directory)?.map(|it| Ok(it?.file_name().to_string_lossy().into()));
    names.collect()
}
