//! Replays a backup record by record, showing the rows before and after each.

use crate::frame::{CHUNK, END, FrameReader, IMAGE, Next, RECORDS};
use crate::{BackupError, Gap};
use std::io::Read;
use std::ops::Range;
use worldkeep_schema::{Codec, Timestamp, WorldId};
use worldkeep_state::{Applied, Cause, ImageId, ImageLoader, World};

/// It holds the whole world in memory, as of the latest record that it has read.
///
/// ```no_run
/// # fn main() -> Result<(), Box<dyn std::error::Error>> {
/// let mut backup = worldkeep_backup::Reader::new(std::fs::File::open("world.backup")?)?;
/// while backup.advance()? {
///     for change in backup.applied().changes() {
///         println!("{:?}: {change:?}", backup.applied().offset);
///     }
/// }
/// # Ok(()) }
/// ```
#[derive(Debug)]
pub struct Reader<R> {
    frames: FrameReader<R>,
    /// `None` until the first image is complete.
    world_id: Option<WorldId>,
    world: World,
    loading: Option<(WorldId, ImageLoader)>,
    new_loader: fn() -> ImageLoader,
    /// An image that is open in `world`, and that world once a later image has taken its place.
    image: Option<(ImageId, Option<World>)>,
    /// The records of the current frame that are not applied yet.
    records: Range<usize>,
    applied: Applied,
    finished: bool,
    /// From the end mark. A quiet world's last record can be much older.
    pub(crate) covered_until: Option<Timestamp>,
}

impl<R: Read> Reader<R> {
    /// Loads the image that the backup starts with, and verifies its checksum.
    pub fn new(source: R) -> Result<Self, BackupError> {
        Reader::with_loader(source, ImageLoader::new)
    }

    pub(crate) fn with_loader(
        source: R,
        new_loader: fn() -> ImageLoader,
    ) -> Result<Self, BackupError> {
        let mut reader = Reader {
            new_loader,
            frames: FrameReader::new(source)?,
            world_id: None,
            world: World::new(),
            loading: None,
            image: None,
            records: 0..0,
            applied: Applied::default(),
            finished: false,
            covered_until: None,
        };
        while reader.world_id.is_none() {
            if !reader.read_frame()? {
                return Err(BackupError::NoImage);
            }
        }
        Ok(reader)
    }

    /// The world that was backed up.
    pub fn world_id(&self) -> WorldId {
        self.world_id.expect("an image was loaded")
    }

    /// The schema, rows and streams, as of the latest record.
    pub fn world(&self) -> &World {
        &self.world
    }

    pub(crate) fn world_mut(&mut self) -> &mut World {
        &mut self.world
    }

    /// Has [`Reader::into_world`] give the world that this image is open in, however far it reads.
    pub(crate) fn keep_world_of(&mut self, image: ImageId) {
        self.image = Some((image, None));
    }

    pub fn into_world(self) -> World {
        self.image
            .and_then(|(_, world)| world)
            .unwrap_or(self.world)
    }

    /// What the latest record did.
    pub fn applied(&self) -> &Applied {
        &self.applied
    }

    /// Whether the mark that ends a backup has been read, and did not cut an image short.
    pub fn is_finished(&self) -> bool {
        self.finished && self.loading.is_none()
    }

    /// The end mark's time, before which the backup has all that was confirmed.
    pub fn covered_until(&self) -> Option<Timestamp> {
        self.covered_until
    }

    /// Applies the next record. Returns false if the file has no more; it may be called again
    /// when the file has grown.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, BackupError> {
        self.advance_after(|_, _| {})
    }

    /// Like [`Reader::advance`], but first gives `look` the world and bytes that start with the record.
    #[inline]
    pub fn advance_after(&mut self, look: impl FnOnce(&World, &[u8])) -> Result<bool, BackupError> {
        if !self.find_record()? {
            return Ok(false);
        }
        look(&self.world, self.frames.payload(self.records.clone()));
        let mut records = worldkeep_schema::Reader::new(self.frames.payload(self.records.clone()));
        self.world.apply_next(&mut records, &mut self.applied)?;
        self.records.start = self.records.end - records.rest().len();
        Ok(true)
    }

    /// What the record that was found sets the world's clock to, if it sets it.
    pub(crate) fn next_time(&self) -> Option<Timestamp> {
        match self
            .world
            .next_cause(self.frames.payload(self.records.clone()))
        {
            Ok(Cause::Time(time)) => Some(time),
            _ => None,
        }
    }

    /// Whether the record that was found takes an offset, prepares a publish, or cannot be read.
    pub(crate) fn may_be_part_of_a_commit(&self) -> bool {
        let records = self.frames.payload(self.records.clone());
        self.world.is_next_part_of_a_commit(records).unwrap_or(true)
    }

    /// Reads on to the next record, without applying it. Returns false if the file has no more.
    #[inline]
    pub(crate) fn find_record(&mut self) -> Result<bool, BackupError> {
        while self.records.is_empty() {
            if !self.read_frame()? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn read_frame(&mut self) -> Result<bool, BackupError> {
        let intact_to = self.world_id.map(|_| self.world.offset());
        let byte = self.frames.position;
        let damaged = || BackupError::Damaged { byte, intact_to };
        let (kind, place) = match self.frames.read()? {
            Next::Frame(kind, place) if !self.finished => (kind, place),
            Next::NotYet => return Ok(false),
            Next::Frame(..) | Next::Damaged => return Err(damaged()),
        };
        let payload = self.frames.payload(place.clone());
        match (kind, &mut self.loading) {
            (IMAGE, _) => {
                let id = WorldId::from_bytes(payload).ok();
                let id = id.filter(|&id| self.world_id.is_none_or(|known| known == id));
                self.loading = Some((id.ok_or_else(damaged)?, (self.new_loader)()));
            }
            (CHUNK, Some((_, loader))) => loader.push(payload)?,
            (RECORDS, None) if self.world_id.is_some() => self.records = place,
            (END, _) => {
                self.finished = true;
                self.covered_until = Timestamp::from_bytes(payload).ok();
            }
            _ => return Err(damaged()),
        }
        if let Some((id, loader)) = self.loading.take_if(|(_, loader)| loader.is_complete()) {
            let old = std::mem::replace(&mut self.world, loader.finish()?);
            let gap = (self.world_id.replace(id)).map(|_| Gap::between(&old, &self.world));
            if let Some((image, kept)) = &mut self.image
                && old.is_image_open(*image)
            {
                *kept = Some(old);
            }
            if let Some(gap) = gap.transpose()?.flatten() {
                return Err(BackupError::Gap(gap));
            }
        }
        Ok(true)
    }
}
