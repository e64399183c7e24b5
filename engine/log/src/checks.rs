//! Checks of the bytes that the log does not interpret. Whoever opens it supplies them.

use std::collections::BTreeMap;

use crate::{Error, Position};

/// Is given the chunks of a checkpoint in order, and then `None`. An error says what is wrong.
pub type ImageCheck = Box<dyn FnMut(Option<&[u8]>) -> Result<(), String> + Send>;

/// The default accepts everything.
#[derive(Clone, Copy)]
pub struct Checks {
    /// The world that a [`Job::Metadata`](crate::Job::Metadata) names, if any.
    pub world_of_log: fn(&[u8]) -> Option<String>,
    /// The same for a checkpoint's metadata.
    pub world_of_checkpoint: fn(&[u8]) -> Option<String>,
    /// The last commit that a [`Job::Metadata`](crate::Job::Metadata) names.
    pub commit_of_log: fn(&[u8]) -> Option<Position>,
    /// The world's format level, as a [`Job::Metadata`](crate::Job::Metadata) names it.
    pub level_of_log: fn(&[u8]) -> u32,
    /// A directory of a higher level is left as it is, since its newer parts would look like damage.
    pub level_max: u32,
    pub image: fn() -> ImageCheck,
}

impl Default for Checks {
    fn default() -> Self {
        Checks {
            world_of_log: |_| None,
            world_of_checkpoint: |_| None,
            commit_of_log: |_| None,
            level_of_log: |_| 0,
            level_max: 0,
            image: || Box::new(|_| Ok(())),
        }
    }
}

/// The worlds that a directory's files name, and the files of each.
pub(crate) struct Worlds {
    checks: Checks,
    files: BTreeMap<String, Vec<String>>,
}

impl Worlds {
    pub fn new(checks: Checks) -> Self {
        Worlds {
            checks,
            files: BTreeMap::new(),
        }
    }

    pub fn note_log(&mut self, path: &str, metadata: &[u8]) {
        self.note(path, (self.checks.world_of_log)(metadata));
    }

    pub fn note_checkpoint(&mut self, path: &str, metadata: &[u8]) {
        self.note(path, (self.checks.world_of_checkpoint)(metadata));
    }

    fn note(&mut self, path: &str, world: Option<String>) {
        if let Some(world) = world {
            let files = self.files.entry(world).or_default();
            if files.last().is_none_or(|last| last != path) {
                files.push(path.into());
            }
        }
    }

    /// Nothing here tells which of two worlds is the one that the operator means to run.
    pub fn require_one(&self) -> Result<(), Error> {
        if self.files.len() <= 1 {
            return Ok(());
        }
        let describe = |(world, files): (&String, &Vec<String>)| {
            format!("world {world} has {}", files.join(", "))
        };
        let worlds = Vec::from_iter(self.files.iter().map(describe));
        Err(Error::MixedWorlds(worlds.join("; ")))
    }
}
