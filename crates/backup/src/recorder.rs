//! Writes a backup to a file or a pipe.

use crate::frame::{CHUNK, END, FrameWriter, IMAGE, RECORDS};
use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use worldkeep_schema::{Codec, Timestamp, WorldId};
use worldkeep_system::{FileId, OwnerOnly, is_deleted, sync_directory};

const BUFFER_BYTES: usize = 256 << 10;

/// After any error, the file holds a backup that ends early.
#[derive(Debug)]
pub struct Recorder {
    frames: FrameWriter<BufWriter<File>>,
    /// Only of a file that it has created.
    path: Option<PathBuf>,
    covered_until: Option<Timestamp>,
}

impl Recorder {
    /// Refuses to overwrite a file. Only the owner may read the new one: it holds every private row.
    pub fn create(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        // Appending keeps a file that someone has cut short from growing back to its length, with a hole.
        let file = (OpenOptions::new()
            .append(true)
            .create_new(true)
            .owner_only())
        .open(&path)?;
        sync_directory(path.parent().unwrap_or(&path))?;
        Ok(Recorder {
            path: Some(path),
            ..Self::to_stream(file)?
        })
    }

    /// Writes to a pipe, or to an empty file that is open already.
    pub fn to_stream(stream: File) -> io::Result<Self> {
        let found = stream.metadata()?;
        if found.is_file() {
            if found.len() > 0 {
                return Err(io::Error::other("it is a file that is not empty"));
            }
            // On a file system without locks, the file only looks abandoned until it is finished.
            // A lock of Windows would keep readers out.
            #[cfg(unix)]
            let _ = stream.lock();
        }
        let frames = FrameWriter::new(BufWriter::with_capacity(BUFFER_BYTES, stream))?;
        Ok(Recorder {
            frames,
            path: None,
            covered_until: None,
        })
    }

    /// Tells a file that has no end mark yet from one that will never have it.
    pub fn is_writing(file: &File) -> bool {
        matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock))
    }

    /// Comes first, and again if the node must start over. An unfinished image is then abandoned.
    pub fn begin_image(&mut self, world: WorldId) -> io::Result<()> {
        self.frames.write(IMAGE, &world.0)
    }

    pub fn chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.frames.write(CHUNK, chunk)
    }

    /// The next durable batch after the image.
    pub fn records(&mut self, records: &[u8]) -> io::Result<()> {
        self.frames.write(RECORDS, records)
    }

    /// Notes for the end mark that it has been given all that was confirmed before `time`.
    pub fn cover_until(&mut self, time: Timestamp) {
        self.covered_until = Some(time);
    }

    /// Lets readers see all so far.
    pub fn flush(&mut self) -> io::Result<()> {
        self.frames.sink.flush()
    }

    /// Makes all so far survive a loss of power. Fails if the file no longer holds it.
    /// A pipe is only flushed.
    pub fn sync(&mut self) -> io::Result<()> {
        self.flush()?;
        let file = self.frames.sink.get_ref();
        if !file.metadata()?.is_file() {
            return Ok(());
        }
        file.sync_data()?;
        let found = file.metadata()?;
        if is_deleted(file)? && self.path.is_some() {
            return Err(io::Error::other("its file has been deleted or replaced"));
        }
        if found.len() != self.frames.size_bytes {
            return Err(io::Error::other(
                "something else has cut or added to its file",
            ));
        }
        Ok(())
    }

    /// Marks the backup as holding all that was confirmed before it was ended, and syncs it.
    pub fn finish(mut self) -> io::Result<()> {
        let time = self.covered_until.map(|it| it.to_bytes());
        self.frames.write(END, &time.unwrap_or_default())?;
        self.sync()?;
        match self.path.as_ref().is_none_or(|path| self.is_at(path)) {
            true => Ok(()),
            false => Err(io::Error::other(
                "its file has been moved, and is whole under its new name",
            )),
        }
    }

    /// Deletes the file, unless it has been moved or deleted: its name may be another backup's by now.
    pub fn discard(self) -> io::Result<()> {
        match &self.path {
            Some(path) if self.is_at(path) => std::fs::remove_file(path),
            _ => Ok(()),
        }
    }

    fn is_at(&self, path: &Path) -> bool {
        let own = FileId::of(self.frames.sink.get_ref());
        matches!((own, FileId::at(path)), (Ok(own), Ok(named)) if own == named)
    }
}
