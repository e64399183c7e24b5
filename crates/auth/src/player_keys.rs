//! The keys that may have signed a player's or a guest's token, while `player.key` is changed.
//!
//! Nodes take up a new key one at a time, as they restart. So besides the old keys that the operator
//! lists, a node accepts the key that it would start with now, which others may be signing with.

use crate::key_files::{KeyError, PLAYER_KEY_FILE, read_secret};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const OLD_PLAYER_PREFIX: &str = "old-player";
const OLD_GUEST_PREFIX: &str = "old-guest";
/// Bounds what forged tokens cost. It is less than a node takes to restart and serve.
const READ_GAP_MIN: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub(crate) struct PlayerKeys {
    /// What `player.key` held at the start.
    pub current: String,
    old: Vec<String>,
    /// Whoever has stolen one of these can take no account, since a guest's subject is a secret too.
    old_for_guests: Vec<String>,
    directory: PathBuf,
    last_reading: Arc<Mutex<Option<Reading>>>,
}

struct Reading {
    at: Instant,
    secret: Option<String>,
}

impl PlayerKeys {
    pub fn load(directory: &Path) -> Result<Self, KeyError> {
        Ok(Self {
            current: read_secret(directory, PLAYER_KEY_FILE)?,
            old: read_all(directory, OLD_PLAYER_PREFIX)?,
            old_for_guests: read_all(directory, OLD_GUEST_PREFIX)?,
            directory: directory.to_owned(),
            last_reading: Arc::default(),
        })
    }

    /// The keys that were loaded at the start, the current one first.
    pub fn listed(&self, is_for_guest: bool) -> impl Iterator<Item = &String> {
        let for_guests = self.old_for_guests.iter().filter(move |_| is_for_guest);
        std::iter::once(&self.current)
            .chain(&self.old)
            .chain(for_guests)
    }

    /// What `player.key` holds now.
    pub fn upcoming(&self) -> Option<String> {
        let mut last = self.last_reading.lock().expect("a panic ends the process");
        last.take_if(|reading| reading.at.elapsed() >= READ_GAP_MIN);
        let reading = last.get_or_insert_with(|| Reading {
            secret: read_secret(&self.directory, PLAYER_KEY_FILE).ok(),
            at: Instant::now(),
        });
        reading.secret.clone()
    }
}

/// The secret in each file whose name starts with `prefix`.
fn read_all(directory: &Path, prefix: &str) -> Result<Vec<String>, KeyError> {
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.map_err(|cause| KeyError::Io {
        path: directory.to_owned(),
        cause,
    })?;
    (entries.iter().map(fs::DirEntry::file_name))
        .filter(|name| name.as_encoded_bytes().starts_with(prefix.as_bytes()))
        .map(|name| read_secret(directory, name))
        .collect()
}
