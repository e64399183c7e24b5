//! The directory of a local cluster. A real cluster's has files of the same names.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use worldkeep_auth::{AUTHORITY_CERTIFICATE_FILE, WorldKeys};
use worldkeep_config::NodeConfig;

use super::{LocalCluster, LocalError};

const LOCK_FILE: &str = "lock";
/// A copy of the authority's certificate, which tells a local cluster's keys from any others.
const OWN_AUTHORITY_FILE: &str = "local-ca.pem";
/// Where keys go that 0.1.0 may not have made.
const SPARED_KEYS: &str = "old-keys";
const FIRST_NODE_FILE: &str = "voter1/node.toml";

pub(super) struct Lock(File);

impl Drop for Lock {
    /// Closing is not enough: a process that another thread is starting has a copy of the file.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

pub(super) fn lock(directory: &Path) -> Result<Lock, LocalError> {
    fs::create_dir_all(directory)?;
    let file = File::create(directory.join(LOCK_FILE))?;
    match file.try_lock() {
        Ok(()) => Ok(Lock(file)),
        Err(TryLockError::WouldBlock) => Err(LocalError::InUse(directory.to_owned())),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// Makes keys if there are none, and remembers which are this cluster's.
pub(super) fn provide_keys(keys: &Path) -> Result<(), LocalError> {
    if !keys.exists() {
        WorldKeys::create(keys)?;
        let own = keys.with_file_name(OWN_AUTHORITY_FILE);
        fs::copy(keys.join(AUTHORITY_CERTIFICATE_FILE), own)?;
    }
    Ok(())
}

/// The authorities of two steps in a row have a certificate in common.
fn are_own(keys: &Path) -> bool {
    let [now, copied] = [
        keys.join(AUTHORITY_CERTIFICATE_FILE),
        keys.with_file_name(OWN_AUTHORITY_FILE),
    ]
    .map(|file| worldkeep_auth::tls::read_certificates(&file).unwrap_or_default());
    now.iter().any(|certificate| copied.contains(certificate))
}

impl LocalCluster {
    /// After each step of a change of authority, so that a local cluster's keys stay known as its own.
    pub fn follow_authority(keys: &Path) -> io::Result<()> {
        let keys = keys.canonicalize()?;
        if keys.ends_with("keys") && are_own(&keys) {
            let draft = keys.join(OWN_AUTHORITY_FILE);
            fs::copy(keys.join(AUTHORITY_CERTIFICATE_FILE), &draft)?;
            fs::rename(draft, keys.with_file_name(OWN_AUTHORITY_FILE))?;
        }
        Ok(())
    }

    /// Fails if `directory` holds a world's files that no local cluster put there.
    pub fn check_directory(directory: &Path) -> Result<(), LocalError> {
        let (keys, own) = (directory.join("keys"), directory.join(OWN_AUTHORITY_FILE));
        let is_local = match own.exists() {
            true => !keys.exists() || are_own(&keys),
            // The clusters of 0.1.0 kept no such copy.
            false => Self::has_run_in(directory) && lists_only_own_nodes(directory)?,
        };
        let is_foreign = |name: &String| match name.strip_suffix(".toml") {
            // Only `worldkeep init` writes these.
            Some(stem) => is_node(stem),
            None => is_part_of_world(name) && !is_local,
        };
        match names_in(directory)?.into_iter().filter(is_foreign).min() {
            Some(name) => Err(LocalError::OtherWorld(directory.join(name))),
            None => Ok(()),
        }
    }

    /// Whether `directory` holds a local cluster's nodes, or a copy of them.
    pub fn has_run_in(directory: &Path) -> bool {
        Self::node_file_in(directory).exists()
    }

    /// The addresses of the nodes that have files there so far, unless `directory` is no local cluster's.
    pub fn urls_in(directory: &Path) -> Option<Vec<String>> {
        let is_local =
            directory.join(LOCK_FILE).exists() && Self::check_directory(directory).is_ok();
        is_local.then(|| own_urls(directory).unwrap_or_default())
    }

    /// How many voters the world has that is kept in `directory`.
    pub fn voters_in(directory: &Path) -> Option<usize> {
        let load = |id| NodeConfig::load(&directory.join(format!("voter{id}/node.toml"))).ok();
        Some((1..=3).find_map(load)?.peers.voters.len())
    }

    /// The file of one of the nodes of the local cluster in `directory`.
    pub fn node_file_in(directory: &Path) -> PathBuf {
        directory.join(FIRST_NODE_FILE)
    }

    /// Deletes the local world kept in `directory`, unless a cluster is running there.
    pub fn erase(directory: &Path) -> Result<(), LocalError> {
        Self::check_directory(directory)?;
        let _lock = lock(directory)?;
        let keys = directory.join("keys");
        if keys.exists() && !directory.join(OWN_AUTHORITY_FILE).exists() {
            fs::rename(keys, directory.join(SPARED_KEYS))?;
        }
        let mut names = names_in(directory)?;
        // If this is cut short, what remains must still be known as a local cluster's.
        names.sort_by_key(|name| (name == OWN_AUTHORITY_FILE, name != "keys"));
        for name in names.iter().filter(|name| is_part_of_world(name)) {
            match directory.join(name) {
                path if path.is_dir() => fs::remove_dir_all(path)?,
                path => fs::remove_file(path)?,
            }
        }
        Ok(())
    }
}

/// Whether each address in `nodes` is that of a node whose directory is beside it.
fn lists_only_own_nodes(directory: &Path) -> io::Result<bool> {
    let listed = match fs::read_to_string(directory.join("nodes")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(true),
        listed => listed?,
    };
    let own = own_urls(directory)?;
    let mut urls = listed.trim_start_matches('\u{feff}').split_whitespace();
    Ok(urls.all(|url| own.iter().any(|own| own == url)))
}

fn own_urls(directory: &Path) -> io::Result<Vec<String>> {
    let mut names = names_in(directory)?;
    names.sort_by_key(|name| (!name.starts_with("voter"), name.clone()));
    let load = |name: &String| NodeConfig::load(&directory.join(name).join("node.toml")).ok();
    let url = |config: NodeConfig| format!("http://{}", config.clients.listen);
    Ok(names.iter().filter_map(load).map(url).collect())
}

/// The nodes are about to get new addresses, and a list of others would pass for a real world's.
pub(super) fn forget_addresses(directory: &Path) {
    _ = fs::remove_file(directory.join("nodes"));
}

fn is_part_of_world(name: &str) -> bool {
    matches!(name, "keys" | "nodes" | OWN_AUTHORITY_FILE) || is_node(name)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_although_a_new_process_still_has_its_file() {
        let directory = tempfile::tempdir().unwrap();
        let held = lock(directory.path()).unwrap();
        let _inherited = held.0.try_clone().unwrap();
        assert!(matches!(lock(directory.path()), Err(LocalError::InUse(_))));
        drop(held);
        assert!(lock(directory.path()).is_ok());
    }
}
