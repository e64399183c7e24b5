//! The one writer of an archive's files. It compresses, merges and deletes them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rayon::prelude::*;
use worldkeep_schema::{Offset, Timestamp};

use super::collector::{Piece, Work};
use super::manifest::LogFile;
use super::part::{Part, PartFile, compress};
use super::takeover::take_over;
use super::{
    Archive, ArchiveError, Epoch, Image, Job, Manifest, Mark, Result, Sizes, Store, StoreError,
};

const ERASE_TRIES_MAX: u32 = 5;

/// After an error it must be thrown away. The archive is then as of its last manifest.
pub struct Keeper {
    store: Arc<dyn Store>,
    manifest: Manifest,
    sizes: Sizes,
    /// How far back the archive must reach, unless it keeps all.
    keep: Option<Duration>,
    /// Where the archive ended when it was taken over.
    end_at_start: Offset,
    files_named: u64,
    /// The one whose files are being written.
    image: Option<Image>,
    /// Files to delete once the stored manifest no longer names them.
    dropped: Vec<String>,
    /// Files that the manifest does not name, and that may hold what its missing files did.
    spared: Vec<String>,
    /// Others that it does not name, and that may hold commits which it lacks.
    unproved: Vec<String>,
    /// Data files that no writer of this archive is known to have written. Only an erasure deletes them.
    foreign: Vec<String>,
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
        keep: Option<Duration>,
        run: u64,
        clock: impl FnOnce() -> Timestamp,
    ) -> Result<Keeper> {
        let takeover = take_over(&*store, run)?;
        let mut keeper = Keeper {
            store,
            end_at_start: takeover.manifest.end.offset,
            manifest: takeover.manifest,
            sizes,
            keep,
            files_named: 0,
            image: None,
            dropped: takeover.probes,
            spared: Vec::new(),
            unproved: Vec::new(),
            foreign: takeover.foreign,
            damaged_images: Vec::new(),
            damage: None,
            mended: takeover.mended,
        };
        match takeover.lacks_files {
            true => keeper.spared = takeover.strays,
            false => keeper.unproved = takeover.strays,
        }
        keeper.drop_needless_strays(false);
        keeper.finish_commit(&keeper.manifest.seal())?;
        let now = clock();
        // A clock that was fast wrote that, so it does not tell how far the archive reaches.
        let is_in_future = keeper.manifest.covered_until > now;
        if is_in_future {
            keeper.manifest.covered_until = Timestamp::default();
        }
        // On a full disk, nothing can be added until this is done.
        if keeper.expire(now)? || is_in_future {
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

    /// The data files that it found and leaves alone, since they may be another archive's.
    pub fn foreign_files(&self) -> &[String] {
        &self.foreign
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
        for tries in 1.. {
            self.dropped = self.manifest.strays(&self.store.list()?);
            let left = self.dropped.first().cloned();
            // This shows that no later writer's files were listed. It also makes the deletions
            // so far outlast a power cut.
            self.commit()?;
            match left {
                None => break,
                Some(name) if tries == ERASE_TRIES_MAX => {
                    return Err(ArchiveError::NotDeleted(name));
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
            self.drop_needless_strays(true);
            self.expire(time)?;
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
        let first = self.first_piece();
        let pieces = self.manifest.logs.split_off(first);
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
                (self.dropped).extend(pieces.iter().map(|it| it.file.name.clone()));
                vec![LogFile {
                    file: self.write(&merged, pieces[0].before, "log")?,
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
        (self.manifest.logs).extend(logs.into_iter().map(|it| LogFile {
            is_piece: false,
            ..it
        }));
        self.commit()
    }

    fn begin_image(&mut self) -> Result<()> {
        let abandoned = self.image.take().into_iter().flat_map(|it| it.files);
        self.dropped.extend(abandoned.map(|it| it.name));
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

    /// Both the world's clock and this machine's must have passed, so that one wrong clock deletes nothing.
    /// Returns whether it has dropped anything.
    fn expire(&mut self, now: Timestamp) -> Result<bool> {
        let Some(keep) = self.keep else {
            return Ok(false);
        };
        let keep = i64::try_from(keep.as_micros()).unwrap_or(i64::MAX);
        let oldest = now.min(self.manifest.end.time).0.saturating_sub(keep);
        let may_be_first =
            |it: &Image| it.at.time.0 <= oldest && !self.damaged_images.contains(&it.number);
        let Some(first @ 1..) = self.manifest.images.iter().rposition(may_be_first) else {
            return Ok(false);
        };
        // If this image is damaged, only the files before it lead to the points after it.
        let image = &self.manifest.images[first];
        match (image.files.iter()).try_for_each(|it| it.read_blocks(&*self.store).map(drop)) {
            Err(error) if error.is_damage() => {
                self.damaged_images.push(image.number);
                self.damage = Some(error);
                self.expire(now)
            }
            read => read.map(|()| self.start_at(first)).map(|()| true),
        }
    }

    /// Drops the files that the manifest does not name, as soon as it has all that they can hold.
    fn drop_needless_strays(&mut self, has_caught_up: bool) {
        let manifest = &self.manifest;
        // A file from before the archive's start stands in for nothing, and may hold erased rows.
        let start = manifest.images.first().map(|it| it.at.offset);
        let is_past = |name: &mut String| PartFile::offset_in(name) < start;
        // A killed writer's last file looks just like one that only a later manifest names.
        let is_covered = |name: &mut String| {
            let offset = PartFile::offset_in(name);
            (has_caught_up || offset < Some(self.end_at_start))
                && manifest.gaps().all(|(gap, _)| offset != Some(gap.after))
        };
        self.dropped.extend(self.spared.extract_if(.., is_past));
        self.dropped
            .extend(self.unproved.extract_if(.., is_covered));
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
        self.dropped.extend(files.map(|it| it.name));
        epochs.drain(
            ..epochs
                .partition_point(|it| it.first <= offset)
                .saturating_sub(1),
        );
        self.drop_needless_strays(false);
    }

    fn write(&mut self, part: &Part, after: Mark, kind: &str) -> Result<PartFile> {
        self.files_named += 1;
        let (run, number) = (self.manifest.run, self.files_named);
        let (file, bytes) = part.encode(PartFile::name_of(after.offset, run, number, kind));
        self.store.write(&file.name, &bytes)?;
        Ok(file)
    }

    fn commit(&mut self) -> Result<()> {
        let sealed = self.manifest.seal();
        self.store.replace_manifest(&sealed).map_err(of_replacing)?;
        self.finish_commit(&sealed)
    }

    /// The copy comes before any deletion, so that it too names only files that exist.
    fn finish_commit(&mut self, sealed: &Bytes) -> Result<()> {
        (self.store.replace_manifest_copy(sealed)).map_err(of_replacing)?;
        let dropped = std::mem::take(&mut self.dropped);
        Ok(dropped
            .par_iter()
            .try_for_each(|name| self.store.delete(name))?)
    }
}

fn of_replacing(error: StoreError) -> ArchiveError {
    match error {
        StoreError::Conflict => ArchiveError::TakenOver,
        error => error.into(),
    }
}
