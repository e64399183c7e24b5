//! Replaces a world's authority while its nodes run.
//!
//! `ca.key` and `ca.pem` may each hold two. A node signs with the first key and accepts all, so nodes
//! that are one step apart still know each other.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use worldkeep_system::{OwnerOnly, sync_directory};

use crate::certificates::new_authority;
use crate::key_files::{AUTHORITY_KEY_FILE, pem_blocks};
use crate::tls::PeerTls;
use crate::{AUTHORITY_CERTIFICATE_FILE, KeyError, WorldKeys};

/// In this order. Every node must have been restarted with one step's files before the next.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum AuthorityStep {
    /// Makes a new authority, which nodes accept beside the old.
    Add,
    /// Has them sign with the new one.
    Switch,
    /// Drops the old one.
    Finish,
}

impl AuthorityStep {
    /// Rewrites the files in `directory`, and says whether it did. Taking a step again changes nothing.
    pub fn take(self, directory: &Path) -> Result<bool, KeyError> {
        let all = WorldKeys::load(directory)?;
        PeerTls::new(&all)?;
        let keys = pem_blocks(&all.authority_key);
        let certificates = pem_blocks(&all.authority_certificate);
        let newest = *certificates.last().expect("one was just used");
        let has_switched = all.is_newest_authority(keys[0]);
        let write = |name, blocks: &[&str]| replace(&directory.join(name), &blocks.join("\n"));
        let too_soon = |step| KeyError::malformed(directory, format!("`{step}` comes first"));
        // No key is ever without its certificate, so a step that breaks off can be taken again.
        match (self, &keys[..], has_switched) {
            (Self::Add, &[old], _) => {
                let (key, certificate) = new_authority()?;
                write(
                    AUTHORITY_CERTIFICATE_FILE,
                    &[&all.authority_certificate, &certificate],
                )?;
                write(AUTHORITY_KEY_FILE, &[old, key.trim()])?;
            }
            (Self::Switch, [_], _) => return Err(too_soon("add")),
            (Self::Switch, &[old, .., new], false) => write(AUTHORITY_KEY_FILE, &[new, old])?,
            (Self::Finish, [_, _, ..], false) => return Err(too_soon("switch")),
            (Self::Finish, &[new, ..], true) if certificates.len() > 1 => {
                write(AUTHORITY_KEY_FILE, &[new])?;
                write(AUTHORITY_CERTIFICATE_FILE, &[newest])?;
            }
            _ => return Ok(false),
        }
        Ok(true)
    }
}

impl WorldKeys {
    fn is_newest_authority(&self, key: &str) -> bool {
        (pem_blocks(&self.authority_certificate).last()).is_some_and(|&newest| {
            let pair = WorldKeys {
                authority_key: key.to_owned(),
                authority_certificate: newest.to_owned(),
                ..self.clone()
            };
            PeerTls::new(&pair).is_ok()
        })
    }

    /// A node without that key works for now, but refuses the others once they sign with it.
    pub fn check_newest_authority(&self) -> Result<(), KeyError> {
        let keys = pem_blocks(&self.authority_key);
        if keys.iter().any(|key| self.is_newest_authority(key)) {
            return Ok(());
        }
        Err(KeyError::malformed(
            AUTHORITY_KEY_FILE,
            "lacks the key of the newest authority in ca.pem; copy both files, \
             or repeat `worldkeep authority add` if it broke off",
        ))
    }
}

fn replace(path: &Path, text: &str) -> Result<(), KeyError> {
    let (draft, mut options) = (path.with_extension("draft"), File::options());
    let written = (options.write(true).create(true).truncate(true).owner_only())
        .open(&draft)
        .and_then(|mut file| {
            writeln!(file, "{}", text.trim())?;
            file.sync_all()?;
            fs::rename(&draft, path)?;
            sync_directory(&path.with_file_name("."))
        });
    written.map_err(|cause| KeyError::Io {
        path: path.to_owned(),
        cause,
    })
}

#[cfg(test)]
mod tests {
    use super::AuthorityStep::{Add, Finish, Switch};
    use super::*;

    #[test]
    fn nodes_one_step_apart_know_each_other_and_the_old_key_ends_up_shut_out() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path().join("keys");
        let knows = |a: &WorldKeys, b: &WorldKeys| a.is_member(b"c", &b.prove_membership(b"c"));
        let first = WorldKeys::create(&directory).unwrap();
        let mut last = first.clone();
        for (step, too_soon) in [(Add, Some(Switch)), (Switch, Some(Finish)), (Finish, None)] {
            assert!(too_soon.is_none_or(|it| it.take(&directory).is_err()));
            let [next, again] = [true, false].map(|changes| {
                assert_eq!(step.take(&directory).unwrap(), changes);
                WorldKeys::load(&directory).unwrap()
            });
            assert_eq!(next.authority_key, again.authority_key);
            assert!(knows(&last, &next) && knows(&next, &last));
            last = next;
        }
        assert!(!knows(&last, &first));
        assert!(!(last.authority_certificate).contains(&first.authority_certificate));
    }

    #[test]
    fn files_that_were_copied_in_part_are_refused_before_the_switch_shuts_their_node_out() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path().join("keys");
        let first = WorldKeys::create(&directory).unwrap();
        assert!(!Finish.take(&directory).unwrap() && Add.take(&directory).unwrap());
        let added = WorldKeys::load(&directory).unwrap();
        let (keys, certificates) = (&added.authority_key[..], &added.authority_certificate[..]);
        for (key, certificate, problem) in [
            (
                keys,
                &first.authority_certificate[..],
                "does not belong to ca.key",
            ),
            (
                &keys[..keys.len() - 99],
                certificates,
                "ca.key: is cut short",
            ),
            (
                keys,
                &certificates[..certificates.len() - 99],
                "ca.pem: is cut short",
            ),
        ] {
            let copied = WorldKeys {
                authority_key: key.to_owned(),
                authority_certificate: certificate.to_owned(),
                ..added.clone()
            };
            let error = PeerTls::new(&copied).err().expect(problem).to_string();
            assert!(error.contains(problem), "{error}");
        }
    }
}
