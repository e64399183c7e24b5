//! The files that a writer has dropped, and has yet to delete. New commits never wait for a deletion that
//! fails, since a bucket may refuse one for good.

use std::collections::VecDeque;

use rayon::prelude::*;

use super::{ArchiveError, Store};

/// It gives up for now when so many deletions have all failed.
const FILES_AT_ONCE: usize = 16;
/// About a minute.
const MANIFESTS_BETWEEN_TRIES: u32 = 30;

#[derive(Default)]
pub(super) struct Deletions {
    /// Those that have failed come last, so that they hold up no others.
    names: VecDeque<String>,
    manifests_to_wait: u32,
    /// The first failure since no file was last left.
    fault: Option<(String, String)>,
}

impl Deletions {
    pub fn add(&mut self, names: impl IntoIterator<Item = String>) {
        for name in names {
            self.names.push_front(name);
            self.manifests_to_wait = 0;
        }
    }

    /// Why some files are left, and how many they are.
    pub fn fault(&self) -> Option<ArchiveError> {
        let (name, problem) = self.fault.clone()?;
        Some(ArchiveError::CannotDelete {
            name,
            problem,
            files: self.names.len(),
        })
    }

    /// Neither stored manifest may name any of them.
    pub fn perform(&mut self, store: &dyn Store) {
        if let Some(fewer) = self.manifests_to_wait.checked_sub(1) {
            self.manifests_to_wait = fewer;
            return;
        }
        let mut untried = self.names.len();
        while untried > 0 {
            let names = Vec::from_iter(self.names.drain(..untried.min(FILES_AT_ONCE)));
            let delete = |name: &String| Some((name.clone(), store.delete(name).err()?));
            let failures: Vec<_> = names.par_iter().filter_map(delete).collect();
            untried = match failures.len() == names.len() {
                true => 0,
                false => untried - names.len(),
            };
            for (name, error) in failures {
                self.fault.get_or_insert((name.clone(), error.to_string()));
                self.names.push_back(name);
            }
        }
        match self.names.is_empty() {
            true => self.fault = None,
            false => self.manifests_to_wait = MANIFESTS_BETWEEN_TRIES,
        }
    }
}
