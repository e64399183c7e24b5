//! The values that one host's secrets have had on this voter. A service that keeps its answers by
//! `Idempotency-Key` quotes the one that it was first sent.
//!
//! They are kept in the data directory, since a change of a secret often comes with a restart. They are
//! sealed there, and are in neither the log nor a checkpoint, so no other node and no backup gets them.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use worldkeep_auth::WorldKeys;
use worldkeep_schema::{Codec, Timestamp};
use worldkeep_system::{OwnerOnly, sync_directory};
use xxhash_rust::xxh3::xxh3_64;

use super::secrets::{DISTINCT_BYTES_MIN, Secrets};

/// So many values of each secret are sought besides the present one.
const FORMER_VALUES_MAX: usize = 8;
/// A request is retried for a week at most.
const WITHDRAWN_KEPT_FOR: Duration = Duration::from_hours(8 * 24);

#[derive(Default)]
pub(super) struct SeenValues {
    /// Oldest first.
    values: Vec<Seen>,
    file: Option<(PathBuf, WorldKeys)>,
    /// A file that cannot be read for now must not be replaced.
    has_read: bool,
    unread: Option<io::Error>,
    is_saved: bool,
    has_warned: bool,
}

#[derive(Clone, Codec, PartialEq)]
struct Seen {
    name: String,
    value: String,
    /// When this voter found another value in its place.
    replaced: Option<Timestamp>,
}

impl Seen {
    fn is_same(&self, other: &Seen) -> bool {
        self.name == other.name && self.value == other.value
    }
}

impl SeenValues {
    /// The file is read at the first [`SeenValues::note`].
    pub fn kept_in(data: &Path, host: &str, keys: &WorldKeys) -> SeenValues {
        let path = data.join(format!("secrets-{:016x}", xxh3_64(host.as_bytes())));
        SeenValues {
            file: Some((path, keys.clone())),
            ..SeenValues::default()
        }
    }

    /// Puts the file's values before any that it has noted since.
    fn read_file(&mut self) -> io::Result<()> {
        let Some((path, keys)) = self.file.as_ref().filter(|_| !self.has_read) else {
            return Ok(());
        };
        match fs::read(path).map(|it| Vec::<Seen>::from_bytes(&keys.unseal(&it)?).ok()) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            Err(_) => {}
            Ok(None) => tracing::warn!(
                file = %path.display(),
                "former secrets are forgotten, since their file is damaged or all keys have been replaced"
            ),
            Ok(Some(mut earlier)) => {
                let is_noted = |old: &Seen| self.values.iter().any(|it| it.is_same(old));
                earlier.retain(|it| !is_noted(it));
                self.values.splice(..0, earlier);
            }
        }
        self.has_read = true;
        Ok(())
    }

    pub fn note(&mut self, present: &Secrets, now: Timestamp) {
        let before = self.values.clone();
        self.unread = self.read_file().err();
        for seen in &mut self.values {
            if present.get(&seen.name).as_ref() != Some(&seen.value) {
                seen.replaced.get_or_insert(now);
            }
        }
        for (name, value) in present.present.iter().cloned() {
            let current = Seen {
                name,
                value,
                replaced: None,
            };
            if !self.values.contains(&current) {
                self.values.retain(|it| !it.is_same(&current));
                let is_former = |it: &Seen| it.name == current.name;
                if self.values.iter().filter(|it| is_former(it)).count() > FORMER_VALUES_MAX {
                    let oldest = self.values.iter().position(is_former);
                    self.values.remove(oldest.expect("there are several"));
                }
                self.values.push(current);
            }
        }
        let is_needless = |it: &Seen| {
            present.get(&it.name).is_none()
                && it
                    .replaced
                    .is_some_and(|at| now.since(at) > WITHDRAWN_KEPT_FOR)
        };
        self.values.retain(|it| !is_needless(it));
        self.is_saved &= self.values == before;
    }

    /// Those to seek in the answer to a request that the game made at `asked`.
    pub fn former(&self, asked: Timestamp) -> Vec<(String, String)> {
        // A short placeholder would go on spoiling honest answers after it was corrected, and so would
        // a value that the operator no longer counts as a secret.
        let is_lasting =
            |seen: &Seen| seen.value.len() >= DISTINCT_BYTES_MIN && self.has_secret(&seen.name);
        let is_sought = |it: &&Seen| (it.replaced).is_some_and(|at| asked <= at || is_lasting(it));
        let sought = self.values.iter().filter(is_sought);
        sought
            .map(|it| (it.name.clone(), it.value.clone()))
            .collect()
    }

    fn has_secret(&self, name: &str) -> bool {
        (self.values.iter()).any(|it| it.name == name && it.replaced.is_none())
    }

    /// If that fails, as on a full disk, requests go on and the next call tries again.
    pub fn save(&mut self) {
        let Some((path, keys)) = &self.file else {
            return;
        };
        // A voter whose directory was deleted makes it anew.
        let is_current = match path.exists() {
            true => self.is_saved,
            false => self.values.is_empty(),
        };
        if is_current {
            return;
        }
        let saved = match &self.unread {
            Some(error) => Err(io::Error::other(error.to_string())),
            None => replace(path, &keys.seal(&self.values.to_bytes())),
        };
        if let (Err(error), false) = (&saved, self.has_warned) {
            let file = path.display();
            tracing::warn!(%file, %error, "a restart would forget which secrets to remove from responses");
        }
        (self.is_saved, self.has_warned) = (saved.is_ok(), saved.is_err());
    }
}

fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let (next, mut options) = (path.with_extension("next"), OpenOptions::new());
    let mut file = (options.write(true).create(true).truncate(true).owner_only()).open(&next)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(next, path)?;
    sync_directory(path.parent().expect("it is in a directory"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_values_are_sought_through_restarts_and_short_ones_only_for_older_requests() {
        let directory = tempfile::tempdir().unwrap();
        let keys = WorldKeys::create(&directory.path().join("keys")).unwrap();
        for restarts in [false, true] {
            let load = || SeenValues::kept_in(directory.path(), &restarts.to_string(), &keys);
            let (mut seen, mut now) = (load(), 0);
            let mut change = |name: &str, value: &str| {
                now += 1;
                if restarts {
                    seen = load();
                }
                let present = vec![(name.into(), value.into())];
                let former = Vec::new();
                seen.note(&Secrets { present, former }, Timestamp(now));
                seen.save();
                [now, now + 1].map(|asked| {
                    let values = seen.former(Timestamp(asked)).into_iter();
                    Vec::from_iter(values.map(|(_, value)| value.replace("password", ""))).concat()
                })
            };
            for number in (0..=FORMER_VALUES_MAX).flat_map(|it| [it; 3]) {
                change("K", &format!("password{number}"));
            }
            assert_eq!(change("K", "todo"), ["12345678"; 2]);
            assert_eq!(change("K", "password9"), ["2345678todo", "2345678"]);
            assert_eq!(change("K", "password4"), ["2356789"; 2]);
            assert_eq!(change("RENAMED", "another"), ["4", ""]);
        }
    }

    #[cfg(unix)]
    #[test]
    fn a_file_that_cannot_be_read_at_the_start_is_kept_and_read_later() {
        let directory = tempfile::tempdir().unwrap();
        let keys = WorldKeys::create(&directory.path().join("keys")).unwrap();
        let start = || SeenValues::kept_in(directory.path(), "host", &keys);
        let note = |seen: &mut SeenValues, value: &str| {
            let (present, former) = (vec![("K".into(), value.into())], Vec::new());
            seen.note(&Secrets { present, former }, Timestamp(1));
            seen.save();
            seen.former(Timestamp(2))
        };
        note(&mut start(), "password1");
        let (mut seen, aside) = (start(), directory.path().join("aside"));
        let path = seen.file.clone().unwrap().0;
        fs::rename(&path, &aside).unwrap();
        // A link to itself cannot be read, and can be replaced.
        std::os::unix::fs::symlink(&path, &path).unwrap();
        note(&mut seen, "password2");
        assert!(path.is_symlink());
        fs::rename(&aside, &path).unwrap();
        let former = [("K".into(), "password1".into())];
        assert_eq!(note(&mut seen, "password2"), former);
        assert_eq!(note(&mut start(), "password2"), former);
    }
}
