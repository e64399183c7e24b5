//! Turns what a following node is given into jobs for a [`Keeper`](super::Keeper), by way of a copy
//! of the world. That copy gives images and rows' old values at no cost to the voters, and shows
//! that all that is stored will restore.

use bytes::Bytes;
use worldkeep_protocol::HistoryMark;
use worldkeep_schema::{Offset, Schema, TableId, Timestamp, WorldId};
use worldkeep_state::{Applied, ImageId, ImageLoader, PIECE_BYTES_MAX, World};

use super::history::{HistoryBlock, Tables, columns_to_index};
use super::{Archive, ArchiveError, Epoch, LogPosition, Mark, Result, Stream};
use crate::{BackupError, Commit, Gap, Point, Reader, RowChange};

const DAY_MICROS: i64 = 24 * 3600 * 1_000_000;

/// Only tests need others than the default.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// These three are before compression.
    pub log_block_bytes: usize,
    pub history_block_bytes: usize,
    pub job_bytes: usize,
    /// An image is due after this much log, or twice the last image's size if that is more.
    pub log_bytes_per_image: u64,
    /// Small files of log are merged once they are so many, or so large together.
    pub pieces_max: usize,
    pub merged_bytes: u64,
}

impl Default for Sizes {
    fn default() -> Self {
        Sizes {
            log_block_bytes: 256 << 10,
            history_block_bytes: 64 << 10,
            job_bytes: 32 << 20,
            log_bytes_per_image: 256 << 20,
            pieces_max: 150,
            merged_bytes: 64 << 20,
        }
    }
}

/// Jobs must be done in the order in which they were made.
pub struct Job(pub(super) Work);

pub(super) enum Work {
    Log(Piece),
    /// An image of the world as it is after the log so far. One that is unfinished is abandoned.
    BeginImage,
    ImageFile(Vec<Bytes>),
    EndImage(Mark),
    /// Ends an image to which no log leads.
    StartOver {
        world: WorldId,
        at: Mark,
        position: LogPosition,
        epoch: Epoch,
    },
    /// Deletes all that is older than the latest image.
    ErasePast,
}

#[derive(Default)]
pub(super) struct Piece {
    pub blocks: Vec<Vec<u8>>,
    pub history: Vec<HistoryBlock>,
    pub epochs: Vec<Epoch>,
    pub after: Mark,
    pub position: LogPosition,
    pub covered_until: Option<Timestamp>,
}

pub struct Collector<S> {
    /// It may block until there is room for another job.
    send: S,
    sizes: Sizes,
    /// The names of the tables that the history leaves out.
    left_out: Vec<String>,
    loading: Option<ImageLoader>,
    world_id: WorldId,
    world: World,
    position: LogPosition,
    applied: Applied,
    /// `None` until the archive has an image. Nothing is kept before that.
    epoch: Option<Epoch>,
    tables: Tables,
    piece: Piece,
    piece_bytes: usize,
    open_image: Option<(ImageId, Mark)>,
    image_bytes: u64,
    imaged_at: Timestamp,
    log_bytes_since_image: u64,
    is_image_wanted: bool,
    /// Set while a damaged archive waits for the voters' log to lead to its end again.
    lost_end: Option<LostEnd>,
}

#[derive(Clone, Copy)]
struct LostEnd {
    world: WorldId,
    offset: Offset,
    position: LogPosition,
}

impl<S: FnMut(Job) -> Result<()>> Collector<S> {
    /// For an empty archive. It keeps nothing until [`Collector::start`].
    pub fn new(send: S, sizes: Sizes, left_out: Vec<String>) -> Self {
        Collector {
            send,
            sizes,
            left_out,
            loading: None,
            world_id: WorldId::default(),
            world: World::new(),
            position: LogPosition::default(),
            applied: Applied::default(),
            epoch: None,
            tables: Tables::default(),
            piece: Piece::default(),
            piece_bytes: 0,
            open_image: None,
            image_bytes: 0,
            imaged_at: Timestamp::default(),
            log_bytes_since_image: 0,
            is_image_wanted: false,
            lost_end: None,
        }
    }

    /// Loads the world as it is at the archive's end. The log must go on from its position.
    ///
    /// If a file that this needs is damaged, it returns what is wrong. It must then be given the
    /// voters' oldest image instead, and their log from there.
    pub fn resume(&mut self, archive: &Archive) -> Result<Option<ArchiveError>> {
        let manifest = archive.manifest();
        self.world = match world_at_end(archive) {
            Err(error) if error.is_damage() => {
                self.lost_end = Some(LostEnd {
                    world: manifest.world,
                    offset: manifest.end.offset,
                    position: manifest.position,
                });
                return Ok(Some(error));
            }
            world => world?,
        };
        let image = manifest.images.last().expect("an archive has one");
        let since = (manifest.logs.iter()).filter(|it| it.first_block >= image.next_block);
        self.log_bytes_since_image = since.map(|it| it.plain_bytes).fold(0, u64::saturating_add);
        (self.image_bytes, self.imaged_at) = (image.plain_bytes, image.at.time);
        (self.world_id, self.position) = (manifest.world, manifest.position);
        self.epoch = manifest.epochs.last().cloned();
        self.follow_schema(self.world.offset().next(), Vec::new());
        Ok(None)
    }

    /// Sends no more jobs. It does not wait for the world to be freed, which can take seconds.
    pub fn end(self) {
        drop(self.send);
        _ = std::thread::Builder::new().spawn(move || drop(self.world));
    }

    /// As of the latest record that was given. Its rows cannot be read through secondary indexes.
    pub fn world(&self) -> &World {
        &self.world
    }

    /// The voters send an image first, and again if they no longer have the log that is needed.
    pub fn begin_loading(&mut self, world: WorldId) {
        self.world_id = world;
        self.loading = Some(ImageLoader::new().for_images_only());
    }

    pub fn load(&mut self, chunk: &[u8]) -> Result<()> {
        let loader = self.loading.as_mut().expect("an image was begun");
        Ok(loader.push(chunk).map_err(BackupError::from)?)
    }

    /// Returns the gap that this image leaves in the archive, if it leaves one.
    pub fn end_loading(&mut self, position: LogPosition) -> Result<Option<Gap>> {
        let loader = self.loading.take().expect("an image was begun");
        let world = loader.finish().map_err(BackupError::from)?;
        if self.epoch.is_none() {
            (self.world, self.position) = (world, position);
            if self.lost_end.is_some_and(|it| it.world != self.world_id) {
                return Err(ArchiveError::OtherWorld);
            }
            let passed = self
                .lost_end
                .filter(|it| it.position.index < position.index);
            let gap = passed.map(|it| Gap {
                after: it.offset,
                resumes: self.world.offset(),
            });
            passed.map_or(Ok(()), |_| self.start())?;
            return Ok(gap.filter(|it| it.after < it.resumes));
        }
        self.flush(None)?;
        let gap = Gap::between(&self.world, &world)?;
        (self.world, self.position, self.open_image) = (world, position, None);
        self.start()?;
        Ok(gap)
    }

    pub fn has_started(&self) -> bool {
        self.epoch.is_some()
    }

    /// Keeps the world as it is now, and from then on all that comes. Since no log can be of use
    /// before this image is whole, it is made at once.
    pub fn start(&mut self) -> Result<()> {
        if let Some(LostEnd {
            offset, position, ..
        }) = self.lost_end.take()
        {
            let term = position.term;
            if self.world.offset() < offset
                || self.world.has_passed(HistoryMark { term, offset }) == Some(false)
            {
                return Err(BackupError::OtherHistory { after: offset }.into());
            }
        }
        self.epoch = None;
        self.follow_schema(self.world.offset().next(), Vec::new());
        let epoch = self.piece.epochs.pop().expect("it was just begun");
        let id = self.begin_image()?;
        while self.send_image_file(id)? {}
        (self.send)(Job(Work::StartOver {
            world: self.world_id,
            at: Mark::of(&self.world),
            position: self.position,
            epoch,
        }))
    }

    /// The next durable batch.
    pub fn records(&mut self, records: &[u8], position: LogPosition) -> Result<()> {
        if (self.lost_end).is_some_and(|it| it.position.index < position.index) {
            self.start()?;
        }
        let mut reader = worldkeep_schema::Reader::new(records);
        while !reader.is_empty() {
            (self.world.apply_next(&mut reader, &mut self.applied)).map_err(BackupError::from)?;
            if self.applied.offset.is_some() && self.has_started() {
                self.add_to_history();
            }
        }
        self.position = position;
        if !self.has_started() || records.is_empty() {
            return Ok(());
        }
        match self.piece.blocks.last_mut() {
            Some(block) if block.len() < self.sizes.log_block_bytes => block.extend(records),
            _ => self.piece.blocks.push(records.into()),
        }
        self.piece_bytes += records.len();
        self.log_bytes_since_image += records.len() as u64;
        match self.piece_bytes < self.sizes.job_bytes {
            true => Ok(()),
            false => self.flush(None),
        }
    }

    fn add_to_history(&mut self) {
        let dropped = self.applied.published.as_ref().map(|it| it.dropped.clone());
        if let Some(dropped) = &dropped {
            self.follow_schema(self.world.offset(), dropped.clone());
        }
        let is_kept = |it: &RowChange<'_>| self.tables.get(it.table).is_some();
        let changes = Vec::from_iter(RowChange::all_of(&self.applied).filter(is_kept));
        if changes.is_empty() && dropped.is_none() {
            return;
        }
        let history = &mut self.piece.history;
        if (history.last()).is_none_or(|it| it.is_full(self.sizes.history_block_bytes)) {
            history.push(HistoryBlock::starting_at(Mark::of(&self.world)));
        }
        let block = history.last_mut().expect("one has room");
        let length = block.plain.len();
        block.add(
            &Commit::of(&self.world, &self.applied),
            &changes,
            &self.tables,
        );
        self.piece_bytes += block.plain.len() - length;
    }

    /// Begins an epoch at `first`, unless the last one will do.
    fn follow_schema(&mut self, first: Offset, dropped: Vec<TableId>) {
        let schema = Schema::clone(self.world.schema());
        let kept = schema
            .tables
            .iter()
            .filter(|it| !self.left_out.contains(&it.name));
        let epoch = Epoch {
            first,
            time: self.world.time(),
            dropped,
            indexed: kept.map(|it| (it.id, columns_to_index(it))).collect(),
            schema,
        };
        self.tables = Tables::of(&epoch);
        let will_do = |last: &Epoch| last.schema == epoch.schema && last.indexed == epoch.indexed;
        if !epoch.dropped.is_empty() || !self.epoch.as_ref().is_some_and(will_do) {
            self.piece.epochs.push(epoch.clone());
            self.epoch = Some(epoch);
        }
    }

    /// Has all so far stored. It has been given all that was confirmed before `covered_until`.
    pub fn flush(&mut self, covered_until: Option<Timestamp>) -> Result<()> {
        if !self.has_started() {
            return Ok(());
        }
        self.piece_bytes = 0;
        (self.send)(Job(Work::Log(Piece {
            after: Mark::of(&self.world),
            position: self.position,
            covered_until,
            ..std::mem::take(&mut self.piece)
        })))
    }

    /// Makes another image due, which is begun once any that is under way has ended.
    pub fn want_image(&mut self) {
        self.is_image_wanted = true;
    }

    /// Makes one more file of an image if one is due or under way, and returns whether it did.
    /// Images bound the log that a restore replays, and let old log be deleted.
    pub fn advance_image(&mut self) -> Result<bool> {
        let is_due = self.is_image_wanted
            || self.log_bytes_since_image
                >= (self.image_bytes.saturating_mul(2)).max(self.sizes.log_bytes_per_image)
            || self.world.time().0.saturating_sub(self.imaged_at.0) >= DAY_MICROS;
        if self.open_image.is_none() && is_due && self.has_started() {
            self.open_an_image()?;
        }
        let Some((id, at)) = self.open_image else {
            return Ok(false);
        };
        if !self.send_image_file(id)? {
            self.open_image = None;
            (self.send)(Job(Work::EndImage(at)))?;
        }
        Ok(true)
    }

    /// Has an image of the world as it is now stored, and all that is older deleted.
    pub fn erase_past(&mut self) -> Result<()> {
        if let Some((id, _)) = self.open_image {
            self.world.cancel_image(id);
        }
        self.open_an_image()?;
        while self.open_image.is_some() {
            self.advance_image()?;
        }
        (self.send)(Job(Work::ErasePast))
    }

    fn open_an_image(&mut self) -> Result<()> {
        self.flush(None)?;
        self.open_image = Some((self.begin_image()?, Mark::of(&self.world)));
        Ok(())
    }

    fn begin_image(&mut self) -> Result<ImageId> {
        (self.image_bytes, self.log_bytes_since_image) = (0, 0);
        (self.imaged_at, self.is_image_wanted) = (self.world.time(), false);
        (self.send)(Job(Work::BeginImage))?;
        Ok(self.world.begin_image())
    }

    /// Returns whether more follow.
    fn send_image_file(&mut self, id: ImageId) -> Result<bool> {
        let (mut chunks, mut bytes) = (Vec::new(), 0);
        while bytes < self.sizes.job_bytes
            && let Some(chunk) = self.world.image_slice(id, PIECE_BYTES_MAX)
        {
            bytes += chunk.len();
            chunks.push(chunk);
        }
        self.image_bytes += bytes as u64;
        (self.send)(Job(Work::ImageFile(chunks)))?;
        Ok(self.world.is_image_open(id))
    }
}

fn world_at_end(archive: &Archive) -> Result<World> {
    let stream = Stream::new(archive.clone(), Point::End, false);
    let mut reader = Reader::with_loader(stream, || ImageLoader::new().for_images_only())?;
    while reader.advance()? {}
    Ok(reader.into_world())
}
