//! Reads an archive as the bytes of a backup file, so that all that reads those reads archives too.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::time::Duration;

use rayon::prelude::*;
use worldkeep_schema::Codec;

use super::part::{PartFile, decompress};
use super::{Archive, ArchiveError, Image, Mark, Result};
use crate::Point;
use crate::frame::{CHUNK, END, FrameWriter, IMAGE, RECORDS};

/// How long a reader that has all waits before it looks for more.
const POLL_PERIOD: Duration = Duration::from_millis(250);
/// So many blocks are decompressed at once.
const BLOCKS_AHEAD: usize = 32;

pub struct Stream {
    archive: Archive,
    is_following: bool,
    frames: FrameWriter<VecDeque<u8>>,
    /// The number of the latest image that it has begun or passed.
    image: u64,
    /// While it reads that image: which file comes next.
    image_file: Option<usize>,
    is_first_image: bool,
    next_block: u64,
    /// What is left of the file that was read last: the kind of its frames, and its blocks.
    unpacked: Option<(PartFile, u8, VecDeque<bytes::Bytes>)>,
    has_ended: bool,
    has_ended_for_now: bool,
}

impl Stream {
    /// Starts at the latest image that leads to `point`, or else at the oldest. If it is following,
    /// it has no end mark, and gives more once the archive has grown.
    pub fn new(archive: Archive, point: Point, is_following: bool) -> Stream {
        let order = |at: Mark| match point {
            Point::End => std::cmp::Ordering::Less,
            Point::Offset(offset) => at.offset.cmp(&offset),
            Point::Time(time) => at.time.cmp(&time),
        };
        // An image at the point's offset may already hold the records that come after its commit.
        let leads_there = |it: &&Image| match it.broken_at {
            Some(_) => order(it.at).is_le(),
            None => order(it.at).is_lt(),
        };
        let images = &archive.manifest.images;
        let image = images.iter().rfind(leads_there).unwrap_or(&images[0]);
        Stream {
            is_following,
            frames: FrameWriter::new(VecDeque::new()).expect("memory takes all"),
            image: image.number,
            image_file: Some(0),
            is_first_image: true,
            next_block: image.next_block,
            unpacked: None,
            has_ended: false,
            has_ended_for_now: false,
            archive,
        }
    }

    fn image(&self, number: u64) -> Result<Option<&Image>> {
        let images = &self.archive.manifest.images;
        let place = number.checked_sub(images[0].number);
        Ok(images.get(place.ok_or_else(|| self.expired())? as usize))
    }

    fn expired(&self) -> ArchiveError {
        ArchiveError::Expired(self.archive.start().offset)
    }

    /// Returns false if it has nothing more for now.
    fn step(&mut self) -> Result<bool> {
        if let Some((file, kind, blocks)) = &mut self.unpacked {
            let next = Vec::from_iter(blocks.drain(..blocks.len().min(BLOCKS_AHEAD)));
            let plain: Option<Vec<_>> = next.par_iter().map(|it| decompress(it)).collect();
            for block in plain.ok_or_else(|| file.damaged())? {
                self.frames.write(*kind, &block)?;
            }
            self.unpacked.take_if(|(.., blocks)| blocks.is_empty());
            return Ok(true);
        }
        match self.image_file {
            Some(place) => self.read_image_file(place).map(|()| true),
            None => self.read_log(),
        }
    }

    fn read_image_file(&mut self, place: usize) -> Result<()> {
        let image = self.image(self.image)?.ok_or(ArchiveError::NoImage)?;
        let Some(file) = image.files.get(place).cloned() else {
            (self.image_file, self.is_first_image) = (None, false);
            return Ok(());
        };
        // The image before leads here too, by way of more log.
        let earlier = (image.number.checked_sub(1))
            .filter(|_| self.is_first_image && image.broken_at.is_none())
            .and_then(|number| self.image(number).ok()?)
            .map(|it| (it.number, it.next_block));
        match (file.read_blocks(&*self.archive.store), earlier) {
            (Err(ArchiveError::Damaged(_) | ArchiveError::Missing(_)), Some(earlier)) => {
                ((self.image, self.next_block), self.image_file) = (earlier, Some(0));
            }
            (blocks, _) => {
                self.unpacked = Some((file, CHUNK, blocks?.into()));
                self.image_file = Some(place + 1);
                if place == 0 {
                    self.frames.write(IMAGE, &self.archive.manifest.world.0)?;
                }
            }
        }
        Ok(())
    }

    fn read_log(&mut self) -> Result<bool> {
        let next_image = self.image(self.image.saturating_add(1))?;
        if let Some(image) =
            next_image.filter(|it| it.next_block <= self.next_block && it.number > self.image)
        {
            (self.image, self.image_file) = (image.number, image.broken_at.map(|_| 0));
            return Ok(true);
        }
        let manifest = &self.archive.manifest;
        if self.next_block < manifest.images[0].next_block {
            return Err(self.expired());
        }
        let place = (manifest.logs).partition_point(|it| it.next_block() <= self.next_block);
        let Some(log) = manifest.logs.get(place) else {
            if !self.is_following && !std::mem::replace(&mut self.has_ended, true) {
                self.frames.write(END, &manifest.covered_until.to_bytes())?;
                return Ok(true);
            }
            return Ok(false);
        };
        // The pieces that it has read may have been merged with later ones since.
        let done = self.next_block - log.first_block;
        let mut blocks = log.file.read_blocks(&*self.archive.store)?;
        if blocks.len() != log.blocks as usize {
            return Err(log.file.damaged());
        }
        self.unpacked = Some((
            log.file.clone(),
            RECORDS,
            blocks.split_off(done as usize).into(),
        ));
        self.next_block = log.next_block();
        Ok(true)
    }

    fn fill(&mut self) -> Result<()> {
        // A reader that follows first gets an end, so that it can pass on what it has.
        if std::mem::take(&mut self.has_ended_for_now) {
            std::thread::sleep(POLL_PERIOD);
            self.archive.reload()?;
        }
        while self.frames.sink.is_empty() {
            match self.step() {
                Ok(true) => {}
                Ok(false) => {
                    self.has_ended_for_now = self.is_following;
                    break;
                }
                Err(error) => self.archive.recover_from(error)?,
            }
        }
        Ok(())
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill().map_err(io::Error::other)?;
        self.frames.sink.read(buffer)
    }
}
