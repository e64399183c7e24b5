//! The one writer of an archive's files. It compresses, merges and deletes them.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rayon::prelude::*;
use worldkeep_schema::Timestamp;

use super::collector::{Piece, Work};
use super::manifest::LogFile;
use super::part::{Part, PartFile, compress};
use super::{Archive, ArchiveError, Epoch, Image, Job, Manifest, Mark, Result, Sizes, Store};

/// After an error it must be thrown away. The archive is then as of its last manifest.
pub struct Keeper {
    store: Arc<dyn Store>,
    manifest: Manifest,
    sizes: Sizes,
    /// How far back the archive must reach, unless it keeps all.
    keep: Option<Duration>,
    files_named: u64,
    /// The one whose files are being written.
    image: Option<Image>,
    /// Files to delete once the stored manifest no longer names them.
    dropped: Vec<String>,
    damage: Option<ArchiveError>,
    mended: Option<ArchiveError>,
}

impl Keeper {
    /// Founds an archive in an empty place, or takes one over and deletes what a killed writer
    /// left. `run` must be random.
    pub fn open(
        store: Arc<dyn Store>,
        sizes: Sizes,
        keep: Option<Duration>,
        run: u64,
    ) -> Result<Keeper> {
        let stored = store.claim_manifest()?;
        // Once the manifest is replaced, a later writer may add files. So they are listed first.
        let mut names = store.list()?;
        let (manifest, mended) = match (Manifest::recover(stored, &*store), names.first()) {
            (Err(ArchiveError::NoManifest), Some(name)) => {
                return Err(ArchiveError::NotEmpty(name.clone()));
            }
            (Err(ArchiveError::NoManifest), None) => {
                let manifest = Manifest {
                    id: run,
                    ..Manifest::default()
                };
                (manifest, None)
            }
            (recovered, _) => recovered?,
        };
        let mut named = HashSet::<&str>::from_iter(manifest.files().map(|it| it.name.as_str()));
        names.retain(|name| !named.remove(name.as_str()) && PartFile::is_name(name));
        let mut keeper = Keeper {
            store,
            manifest: Manifest { run, ..manifest },
            sizes,
            keep,
            files_named: 0,
            image: None,
            dropped: names,
            damage: None,
            mended,
        };
        keeper.commit()?;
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

    /// `None` until it has an image.
    pub fn archive(&self) -> Option<Archive> {
        (!self.manifest.images.is_empty()).then(|| Archive {
            store: Arc::clone(&self.store),
            manifest: Arc::new(self.manifest.clone()),
        })
    }

    /// Goes on in the same place, reached another way.
    pub fn set_store(&mut self, store: Arc<dyn Store>) {
        self.store = store;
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
            Work::ErasePast => {
                self.start_at(self.manifest.images.len() - 1);
                // The second makes the deletions of the first outlast a power cut.
                self.commit()?;
                self.commit()
            }
        }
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
        self.manifest.covered_until = self.manifest.covered_until.max(piece.covered_until);
        self.expire(piece.covered_until);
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
    fn expire(&mut self, now: Timestamp) {
        let Some(keep) = self.keep else { return };
        let keep = i64::try_from(keep.as_micros()).unwrap_or(i64::MAX);
        let oldest = now.min(self.manifest.end.time).0.saturating_sub(keep);
        if let Some(first) = (self.manifest.images.iter()).rposition(|it| it.at.time.0 <= oldest) {
            self.start_at(first);
        }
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
    }

    fn write(&mut self, part: &Part, after: Mark, kind: &str) -> Result<PartFile> {
        self.files_named += 1;
        let (run, number) = (self.manifest.run, self.files_named);
        let (file, bytes) =
            part.encode(format!("{:016}-{run:016x}-{number}.{kind}", after.offset.0));
        self.store.write(&file.name, &bytes)?;
        Ok(file)
    }

    fn commit(&mut self) -> Result<()> {
        let sealed = self.manifest.seal();
        // The copy comes before any deletion, so that it too names only files that exist.
        let replaced = (self.store.replace_manifest(&sealed))
            .and_then(|()| self.store.replace_manifest_copy(&sealed));
        match replaced {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                return Err(ArchiveError::TakenOver);
            }
            replaced => replaced?,
        }
        let dropped = std::mem::take(&mut self.dropped);
        Ok(dropped
            .par_iter()
            .try_for_each(|name| self.store.delete(name))?)
    }
}
