//! Tells a file that build scripts write from one that is saved while they run.
//!
//! Every build runs every script. So a file that the same scripts have once left alone is seldom theirs.

use crate::build::{Findings, hash_of};
use crate::watched::Fingerprint;
use std::collections::BTreeMap;
use std::path::PathBuf;

/// An output has changed while the scripts ran in this many builds in a row.
const REWRITES_MIN: u32 = 3;
/// The same for new content in a file that they have left alone. Another input can set them writing it.
const REWRITES_OF_LEFT_ALONE_MIN: u32 = 10;

#[derive(Default)]
pub(crate) struct ScriptOutputs {
    /// The files that changed while the last build's scripts ran.
    rewritten: BTreeMap<PathBuf, Rewrites>,
    /// With the hash of the scripts that did so.
    left_alone: BTreeMap<PathBuf, u64>,
}

struct Rewrites {
    count: u32,
    content: Option<u64>,
    has_new_content: bool,
}

impl ScriptOutputs {
    /// Takes the files that changed during a build, and returns whether they are all outputs.
    pub fn explain(&mut self, changed: &Fingerprint, build: &Findings) -> bool {
        let earlier = std::mem::take(&mut self.rewritten);
        for (file, stamp) in changed {
            if Some(stamp.changed) <= build.scripts_ended {
                let (last, content) = (earlier.get(file), hash_of(file));
                let rewrites = Rewrites {
                    count: last.map_or(0, |it| it.count) + 1,
                    content,
                    has_new_content: last.is_none_or(|it| it.content != content),
                };
                self.rewritten.insert(file.clone(), rewrites);
            }
        }
        changed.keys().all(|file| {
            let was_left_alone = self.left_alone.get(file) == Some(&build.scripts);
            (self.rewritten.get(file)).is_some_and(|it| {
                match it.has_new_content && was_left_alone {
                    true => it.count >= REWRITES_OF_LEFT_ALONE_MIN,
                    false => it.count >= REWRITES_MIN,
                }
            })
        })
    }

    /// Takes the files that stayed as they were during a build that succeeded.
    pub fn rule_out<'a>(&mut self, files: impl Iterator<Item = &'a PathBuf>, build: &Findings) {
        (self.left_alone).extend(files.map(|file| (file.clone(), build.scripts)));
    }

    /// The outputs that could also be saves, made during each build that these scripts have had.
    pub fn presumed(&self) -> impl Iterator<Item = &PathBuf> {
        (self.rewritten.iter()).filter_map(|(file, it)| it.has_new_content.then_some(file))
    }
}
