//! Builds a copy of the world from an image, for the writer and for committed state alike.

use crate::{Mail, Post};
use bytes::Bytes;
use worldkeep_cluster::{DurableBatch, Restore};
use worldkeep_schema::WorldId;
use worldkeep_state::{ImageLoader, RecordError, World};

/// The image that a new world is founded from.
pub fn empty_image() -> Vec<Bytes> {
    World::new().image().collect()
}

#[derive(Default)]
pub(crate) struct Restorer {
    loading: Option<(WorldId, ImageLoader)>,
    failed: bool,
}

impl Restorer {
    /// Returns the world at the last step.
    pub fn step(&mut self, step: Restore, post: &mut Post) -> Option<(WorldId, World)> {
        let loaded = match step {
            Restore::Begin { world } => {
                self.loading = Some((world, ImageLoader::new()));
                Ok(None)
            }
            Restore::Chunk(chunk) => {
                let (_, loader) = self.loading.as_mut().expect("a chunk follows Begin");
                loader.push(&chunk).map(|()| None)
            }
            Restore::End => {
                let (id, loader) = self.loading.take().expect("End follows Begin");
                loader.finish().map(|world| Some((id, world)))
            }
        };
        loaded.unwrap_or_else(|error| {
            self.fail(
                &format!("the world's image cannot be loaded: {error}"),
                post,
            );
            None
        })
    }

    pub fn fail_to_replay(&mut self, batch: &DurableBatch, error: &RecordError, post: &mut Post) {
        let index = batch.position().index;
        self.fail(
            &format!("log entry {index} cannot be applied: {error}"),
            post,
        );
    }

    pub fn is_loading(&self) -> bool {
        self.loading.is_some()
    }

    /// Once true, the copy is unusable, and its part does nothing while the process ends.
    pub fn has_failed(&self) -> bool {
        self.failed
    }

    fn fail(&mut self, problem: &str, post: &mut Post) {
        self.failed = true;
        post.push(Mail::Fatal(format!(
            "{problem}. If the other voters are healthy, start this node with an empty data \
             directory and it will copy their state; otherwise restore from a backup"
        )));
    }
}
