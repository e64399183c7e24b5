//! Watches what build scripts may have read. Cargo lists only what they name, and nothing after a failure.
//!
//! That is all of their packages, which may also hold a log of `dev` itself or a world's data. So these
//! files are kept apart from the known sources, and one that keeps changing by itself causes no build.

use crate::watched::{Fingerprint, fingerprint};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::SystemTime;

/// A file that has changed during this many builds in a row is taken for some program's output.
const REWRITES_MIN: u32 = 3;

#[derive(Default)]
pub(crate) struct ScriptInputs {
    watched: BTreeSet<PathBuf>,
    /// The files that the last build saw as they were at its end.
    built: Fingerprint,
    rewrites: BTreeMap<PathBuf, u32>,
}

impl ScriptInputs {
    /// Call this after each build, once its outcome has been shown.
    pub fn watch(&mut self, watched: BTreeSet<PathBuf>, build_started: SystemTime) {
        self.built = fingerprint(&watched);
        let rewritten = (self.built).extract_if(.., |_, stamp| stamp.changed >= build_started);
        let counted = rewritten.map(|(file, _)| {
            let count = self.rewrites.get(&file).unwrap_or(&0) + 1;
            (file, count)
        });
        (self.rewrites, self.watched) = (counted.collect(), watched);
    }

    /// Leaves out the `known` sources.
    pub fn have_changed(&self, known: &Fingerprint) -> bool {
        let now = fingerprint(&self.watched);
        now.keys().chain(self.built.keys()).any(|file| {
            now.get(file) != self.built.get(file)
                && !known.contains_key(file)
                && self.rewrites.get(file) < Some(&REWRITES_MIN)
        })
    }
}
