//! Makes a backup from what a following node is given, by way of a copy of the world.
//!
//! The voters send their last checkpoint, whatever its age. Replaying the log on top of it here
//! gives a fresh image at no cost to them, and shows that all that is written will restore.

use crate::{BackupError, Gap, Recorder};
use std::sync::mpsc;
use std::{io, thread};
use worldkeep_schema::{Offset, WorldId};
use worldkeep_state::{Applied, ImageLoader, World};

/// That is 4 MiB. One sync of a whole image would hold up the log of a voter on the same disk.
const CHUNKS_PER_SYNC: usize = 16;

#[derive(Debug)]
pub struct Recording {
    recorder: Recorder,
    loading: Option<ImageLoader>,
    world_id: WorldId,
    world: World,
    applied: Applied,
    /// The offset of the file's first image, once there is one.
    first: Option<Offset>,
    gaps: Vec<Gap>,
}

impl Recording {
    /// Nothing is written until [`Recording::start_file`].
    pub fn new(recorder: Recorder) -> Self {
        Recording {
            recorder,
            loading: None,
            world_id: WorldId([0; 16]),
            world: World::new(),
            applied: Applied::default(),
            first: None,
            gaps: Vec::new(),
        }
    }

    /// Comes first, and again if the node must start over. An unfinished image is then abandoned.
    pub fn begin_image(&mut self, world: WorldId) {
        self.world_id = world;
        self.loading = Some(ImageLoader::new().for_images_only());
    }

    pub fn chunk(&mut self, chunk: &[u8]) -> Result<(), BackupError> {
        Ok(self
            .loading
            .as_mut()
            .expect("an image was begun")
            .push(chunk)?)
    }

    /// Returns the gap that this image leaves in the file, if it leaves one.
    pub fn end_image(&mut self) -> Result<Option<Gap>, BackupError> {
        let world = self.loading.take().expect("an image was begun").finish()?;
        let old = std::mem::replace(&mut self.world, world);
        if self.first.is_none() {
            return Ok(None);
        }
        let gap = Gap::between(&old, &self.world)?;
        self.gaps.extend(gap);
        self.write_image()?;
        Ok(gap)
    }

    /// The next durable batch.
    pub fn records(&mut self, records: &[u8]) -> Result<(), BackupError> {
        self.world.apply_batch(records, &mut self.applied)?;
        if self.first.is_some() {
            self.recorder.records(records)?;
        }
        Ok(())
    }

    /// Writes the world as it is now, and from then on all that comes.
    pub fn start_file(&mut self) -> Result<(), BackupError> {
        self.write_image()?;
        self.first = Some(self.world.offset());
        Ok(())
    }

    fn write_image(&mut self) -> Result<(), BackupError> {
        self.recorder.begin_image(self.world_id)?;
        // The disk works while the next chunks are made.
        let (sender, chunks) = mpsc::sync_channel(CHUNKS_PER_SYNC);
        let (mut image, recorder) = (self.world.image(), &mut self.recorder);
        thread::scope(|scope| {
            thread::Builder::new()
                .spawn_scoped(scope, move || image.all(|it| sender.send(it).is_ok()))?;
            for (chunk, count) in chunks.into_iter().zip(1usize..) {
                recorder.chunk(&chunk)?;
                if count.is_multiple_of(CHUNKS_PER_SYNC) {
                    recorder.sync()?;
                }
            }
            io::Result::Ok(())
        })?;
        Ok(self.recorder.sync()?)
    }

    /// The first offset in the file, once it has been started.
    pub fn first(&self) -> Option<Offset> {
        self.first
    }

    /// As of the latest record that was given. Its rows cannot be read through secondary indexes.
    pub fn world(&self) -> &World {
        &self.world
    }

    pub fn gaps(&self) -> &[Gap] {
        &self.gaps
    }

    /// For flushing and syncing the file.
    pub fn recorder(&mut self) -> &mut Recorder {
        &mut self.recorder
    }

    pub fn into_recorder(self) -> Recorder {
        self.recorder
    }
}
