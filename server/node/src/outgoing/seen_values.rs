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

impl SeenValues {
    /// It writes nothing until [`SeenValues::save`].
    pub fn load(data: &Path, host: &str, keys: &WorldKeys) -> SeenValues {
        let path = data.join(format!("secrets-{:016x}", xxh3_64(host.as_bytes())));
        let read = fs::read(&path).and_then(|sealed| {
            let values = keys
                .unseal(&sealed)
                .and_then(|it| Vec::from_bytes(&it).ok());
            values.ok_or_else(|| io::Error::other("it is damaged, or all keys have been replaced"))
        });
        let values = read.unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                let file = path.display();
                tracing::warn!(host, %file, %error, "former secrets will not be removed from responses");
            }
            Vec::new()
        });
        SeenValues {
            values,
            file: Some((path, keys.clone())),
            ..SeenValues::default()
        }
    }

    pub fn note(&mut self, present: &Secrets, now: Timestamp) {
        let before = self.values.clone();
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
                (self.values).retain(|it| (&it.name, &it.value) != (&current.name, &current.value));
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
        let saved = replace(path, &keys.seal(&self.values.to_bytes()));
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
            let load = || SeenValues::load(directory.path(), &restarts.to_string(), &keys);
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
}
