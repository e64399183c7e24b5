//! The one writer of an archive's files. It compresses, merges and deletes them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rayon::prelude::*;
use worldkeep_schema::Timestamp;

use super::collector::{Piece, Work};
use super::deletions::Deletions;
use super::manifest::LogFile;
use super::part::{Part, PartFile, compress};
use super::strays::Strays;
use super::takeover::take_over;
use super::{
    Archive, ArchiveError, Epoch, Image, Job, Manifest, Mark, Result, Sizes, Store, StoreError,
};

const ERASE_TRIES_MAX: u32 = 5;

/// How far back an archive must reach.
pub struct Retention {
    pub keep: Duration,
    /// A time that both the voters' clocks and this machine's have reached, if it is known. No job can
    /// bring that while the disk is full.
    pub time_now: Box<dyn Fn() -> Option<Timestamp> + Send + Sync>,
}

/// After an error it must be thrown away. The archive is then as of its last manifest.
pub struct Keeper {
    store: Arc<dyn Store>,
    manifest: Manifest,
    sizes: Sizes,
    /// Unless it keeps all.
    retention: Option<Retention>,
    files_named: u64,
    /// The one whose files are being written.
    image: Option<Image>,
    /// Files to delete once the stored manifest no longer names them.
    dropped: Deletions,
    strays: Strays,
    /// The numbers of those for whose sake the files before them must stay.
    damaged_images: Vec<u64>,
    damage: Option<ArchiveError>,
    mended: Option<ArchiveError>,
}

impl Keeper {
    /// Founds an archive in an empty place, or takes one over and deletes what a killed writer
    /// left. `run` must be random, and `clock` is this machine's.
    pub fn open(
        store: Arc<dyn Store>,
        sizes: Sizes,
        retention: Option<Retention>,
        run: u64,
        clock: impl FnOnce() -> Timestamp,
    ) -> Result<Keeper> {
        let takeover = take_over(&*store, run)?;
        let mut keeper = Keeper {
            store,
            manifest: takeover.manifest,
            sizes,
            retention,
            files_named: 0,
            image: None,
            dropped: Deletions::default(),
            strays: takeover.strays,
            damaged_images: Vec::new(),
            damage: None,
            mended: takeover.mended,
        };
        keeper.dropped.add(takeover.probes);
        (keeper.dropped).add(keeper.strays.take_unfinished_image(&keeper.manifest));
        keeper.finish_commit(&keeper.manifest.seal())?;
        let now = clock();
        // A clock that was fast wrote that, so it does not tell how far the archive reaches.
        let is_in_future = keeper.manifest.covered_until > now;
        if is_in_future {
            keeper.manifest.covered_until = Timestamp::default();
        }
        if keeper.expire(now.min(keeper.manifest.end.time))? || is_in_future {
            keeper.commit()?;
        }
        Ok(keeper)
    }

    /// As it is stored.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// What was wrong with the manifest, if it had to be written again from its copy.
    pub fn mended(&self) -> Option<&ArchiveError> {
        self.mended.as_ref()
    }

    /// The data files that it found and leaves alone, since they may hold commits that it lacks.
    pub fn unexplained_files(&self) -> Vec<&String> {
        self.strays.kept().collect()
    }

    /// Set while files that it has dropped cannot be deleted.
    pub fn deletion_fault(&self) -> Option<ArchiveError> {
        self.dropped.fault()
    }

    /// `None` until it has an image.
    pub fn archive(&self) -> Option<Archive> {
        (!self.manifest.images.is_empty()).then(|| Archive {
            store: Arc::clone(&self.store),
            manifest: Arc::new(self.manifest.clone()),
        })
    }

    /// A file that it has found damaged since this was last asked. No later point can be restored
    /// until there is [another image](super::Collector::want_image).
    pub fn take_damage(&mut self) -> Option<ArchiveError> {
        self.damage.take()
    }

    pub fn perform(&mut self, job: Job) -> Result<()> {
        match job.0 {
            Work::Log(piece) => self.add_log(piece),
            Work::BeginImage => self.begin_image(),
            Work::ImageFile(chunks) => self.add_to_image(&chunks),
            Work::EndImage(at) => {
                self.end_image(at, None);
                self.commit()
            }
            Work::StartOver {
                world,
                at,
                position,
                epoch,
            } => {
                self.end_image(at, Some(self.manifest.end));
                self.add_epoch(epoch);
                let manifest = &mut self.manifest;
                (manifest.world, manifest.end, manifest.position) = (world, at, position);
                self.commit()
            }
            Work::ErasePast => self.erase_past(),
        }
    }

    /// It ends only when a listing shows that no other data is left.
    fn erase_past(&mut self) -> Result<()> {
        self.start_at(self.manifest.images.len() - 1);
        self.commit()?;
        self.strays = Strays::default();
        for tries in 1.. {
            let strays = self.manifest.strays(&self.store.list()?);
            let left = strays.first().cloned();
            self.dropped = Deletions::default();
            self.dropped.add(strays);
            // This shows that no later writer's files were listed. It also makes the deletions
            // so far outlast a power cut.
            self.commit()?;
            match left {
                None => break,
                Some(name) if tries == ERASE_TRIES_MAX => {
                    return Err((self.dropped.fault()).unwrap_or(ArchiveError::NotDeleted(name)));
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    fn add_log(&mut self, piece: Piece) -> Result<()> {
        if !piece.blocks.is_empty() {
            let history = piece.history.into_par_iter();
            let part = Part {
                blocks: piece.blocks.par_iter().map(|it| compress(it)).collect(),
                history: history
                    .map(|it| (compress(&it.plain), it.commits, it.filter))
                    .collect(),
            };
            let log = LogFile {
                file: self.write(&part, self.manifest.end, "log")?,
                first_block: self.manifest.next_block(),
                blocks: part.blocks.len() as u32,
                plain_bytes: piece.blocks.iter().map(|it| it.len() as u64).sum(),
                before: self.manifest.end,
                after: piece.after,
                is_piece: true,
            };
            self.manifest.logs.push(log);
        }
        piece.epochs.into_iter().for_each(|it| self.add_epoch(it));
        (self.manifest.end, self.manifest.position) = (piece.after, piece.position);
        if let Some(time) = piece.covered_until {
            self.manifest.covered_until = time;
            self.dropped.add(self.strays.take_covered(&self.manifest));
            self.expire(time.min(self.manifest.end.time))?;
        }
        self.commit()?;
        let pieces = &self.manifest.logs[self.first_piece()..];
        let bytes: u64 = pieces.iter().map(|it| it.file.size_bytes()).sum();
        if pieces.len() >= self.sizes.pieces_max || bytes >= self.sizes.merged_bytes {
            self.merge_pieces()?;
        }
        Ok(())
    }

    fn add_epoch(&mut self, epoch: Epoch) {
        self.manifest
            .epochs
            .pop_if(|last| last.first >= epoch.first);
        self.manifest.epochs.push(epoch);
    }

    fn first_piece(&self) -> usize {
        let logs = &self.manifest.logs;
        logs.iter()
            .rposition(|it| !it.is_piece)
            .map_or(0, |it| it + 1)
    }

    /// A search reads a few pages of every file, and the manifest names each. So they must be few.
    fn merge_pieces(&mut self) -> Result<()> {
        // They stay in the manifest for now, since a full disk has that stored during a write.
        let pieces = self.manifest.logs[self.first_piece()..].to_vec();
        let read = |it: &LogFile| Part::read(&*self.store, &it.file);
        let parts =
            (pieces.len() > 1).then(|| pieces.par_iter().map(read).collect::<Result<Vec<_>>>());
        let logs = match parts {
            Some(Ok(parts)) => {
                let mut merged = Part::default();
                for part in parts {
                    merged.blocks.extend(part.blocks);
                    merged.history.extend(part.history);
                }
                let file = self.write(&merged, pieces[0].before, "log")?;
                (self.dropped).add(pieces.iter().map(|it| it.file.name.clone()));
                vec![LogFile {
                    file,
                    blocks: merged.blocks.len() as u32,
                    plain_bytes: pieces.iter().map(|it| it.plain_bytes).sum(),
                    after: pieces[pieces.len() - 1].after,
                    ..pieces[0].clone()
                }]
            }
            // The others can still be searched, and the file may be put back from a copy.
            Some(Err(error)) if error.is_damage() => {
                self.damage = Some(error);
                pieces
            }
            Some(Err(error)) => return Err(error),
            None => pieces,
        };
        self.manifest.logs.truncate(self.first_piece());
        (self.manifest.logs).extend(logs.into_iter().map(|it| LogFile {
            is_piece: false,
            ..it
        }));
        self.commit()
    }

    fn begin_image(&mut self) -> Result<()> {
        let abandoned = self.image.take().into_iter().flat_map(|it| it.files);
        self.dropped.add(abandoned.map(|it| it.name));
        // No file may hold log from both sides of an image, or its older half could not be erased.
        self.merge_pieces()?;
        self.image = Some(Image {
            number: self.manifest.images.last().map_or(0, |it| it.number + 1),
            at: self.manifest.end,
            broken_at: None,
            next_block: self.manifest.next_block(),
            plain_bytes: 0,
            files: Vec::new(),
        });
        Ok(())
    }

    fn add_to_image(&mut self, chunks: &[Bytes]) -> Result<()> {
        let mut image = self.image.take().expect("one was begun");
        let blocks = chunks.par_iter().map(|it| compress(it)).collect();
        let part = Part {
            blocks,
            ..Part::default()
        };
        image.files.push(self.write(&part, image.at, "image")?);
        image.plain_bytes += chunks.iter().map(|it| it.len() as u64).sum::<u64>();
        self.image = Some(image);
        Ok(())
    }

    fn end_image(&mut self, at: Mark, broken_at: Option<Mark>) {
        let image = self.image.take().expect("one was begun");
        self.manifest.images.push(Image {
            at,
            broken_at,
            ..image
        });
    }

    /// Both the world's clock and this machine's must have reached `now`, so that one wrong clock deletes
    /// nothing. Returns whether it has dropped anything.
    fn expire(&mut self, now: Timestamp) -> Result<bool> {
        let Some(Retention { keep, .. }) = self.retention else {
            return Ok(false);
        };
        let oldest = (now.0).saturating_sub(i64::try_from(keep.as_micros()).unwrap_or(i64::MAX));
        let may_be_first =
            |it: &Image| it.at.time.0 <= oldest && !self.damaged_images.contains(&it.number);
        let Some(first) = self.manifest.images.iter().rposition(may_be_first) else {
            return Ok(false);
        };
        let image = &self.manifest.images[first];
        // If this image is damaged, only the files before it lead to the points after it.
        let mut checked = image.files.iter().filter(|_| first > 0);
        match checked.try_for_each(|it| it.read_blocks(&*self.store).map(drop)) {
            Err(error) if error.is_damage() => {
                self.damaged_images.push(image.number);
                self.damage = Some(error);
                return self.expire(now);
            }
            read => read?,
        }
        let strays = self.strays.take_before(image.at.offset);
        let has_dropped = first > 0 || !strays.is_empty();
        self.dropped.add(strays);
        self.start_at(first);
        Ok(has_dropped)
    }

    /// Drops all before this image.
    fn start_at(&mut self, image: usize) {
        let Manifest {
            images,
            logs,
            epochs,
            ..
        } = &mut self.manifest;
        let (next_block, offset) = (images[image].next_block, images[image].at.offset);
        let old_logs = logs.drain(..logs.partition_point(|it| it.first_block < next_block));
        let files =
            (images.drain(..image).flat_map(|it| it.files)).chain(old_logs.map(|it| it.file));
        self.dropped.add(files.map(|it| it.name));
        epochs.drain(
            ..epochs
                .partition_point(|it| it.first <= offset)
                .saturating_sub(1),
        );
    }

    fn write(&mut self, part: &Part, after: Mark, kind: &str) -> Result<PartFile> {
        self.files_named += 1;
        let (run, number) = (self.manifest.run, self.files_named);
        let (file, bytes) = part.encode(PartFile::name_of(after.offset, run, number, kind));
        loop {
            match self.store.write(&file.name, &bytes) {
                Err(StoreError::Full(_)) => self.make_room()?,
                written => return Ok(written.map(|()| file)?),
            }
        }
    }

    fn make_room(&mut self) -> Result<()> {
        let now = self.retention.as_ref().and_then(|it| (it.time_now)());
        match now.map(|now| self.expire(now)).transpose()? {
            Some(true) => self.commit(),
            _ => Ok(()),
        }
    }

    fn commit(&mut self) -> Result<()> {
        let sealed = self.manifest.seal();
        self.store.replace_manifest(&sealed).map_err(of_replacing)?;
        self.finish_commit(&sealed)
    }

    /// The copy comes before any deletion, so that it too names only files that exist.
    fn finish_commit(&mut self, sealed: &Bytes) -> Result<()> {
        (self.store.replace_manifest_copy(sealed)).map_err(of_replacing)?;
        self.dropped.perform(&*self.store);
        Ok(())
    }
}

fn of_replacing(error: StoreError) -> ArchiveError {
    match error {
        StoreError::Conflict => ArchiveError::TakenOver,
        error => error.into(),
    }
}
