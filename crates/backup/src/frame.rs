//! The file's framing: a signature, then frames whose checksums form a chain.

use crate::BackupError;
use std::io::{self, Read, Write};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SIGNATURE: &[u8; 16] = b"worldkeep backup";
const VERSION: u8 = 1;
/// The kind, the payload's length, and a checksum of those two.
const HEADER_BYTES: usize = 9;
const CHECKSUM_BYTES: usize = 8;
const READ_BYTES: usize = 256 << 10;

/// Starts an image. The payload is the world's id.
pub(crate) const IMAGE: u8 = 1;
pub(crate) const CHUNK: u8 = 2;
pub(crate) const RECORDS: u8 = 3;
/// The recording was ended on purpose. The payload is empty, or the time until which it has every commit.
pub(crate) const END: u8 = 4;

fn header(kind: u8, length: u32, chain: u64) -> [u8; HEADER_BYTES] {
    let mut header = [kind; HEADER_BYTES];
    header[1..5].copy_from_slice(&length.to_le_bytes());
    let checksum = xxh3_64_with_seed(&header[..5], chain) as u32;
    header[5..].copy_from_slice(&checksum.to_le_bytes());
    header
}

#[derive(Debug)]
pub(crate) struct FrameWriter<W> {
    pub(crate) sink: W,
    /// How long the file is once the sink is flushed.
    pub(crate) size_bytes: u64,
    chain: u64,
}

impl<W: Write> FrameWriter<W> {
    pub(crate) fn new(mut sink: W) -> io::Result<Self> {
        sink.write_all(SIGNATURE)?;
        sink.write_all(&[VERSION])?;
        Ok(FrameWriter {
            sink,
            size_bytes: SIGNATURE.len() as u64 + 1,
            chain: 0,
        })
    }

    pub(crate) fn write(&mut self, kind: u8, payload: &[u8]) -> io::Result<()> {
        let length = u32::try_from(payload.len()).map_err(io::Error::other)?;
        self.sink.write_all(&header(kind, length, self.chain))?;
        self.sink.write_all(payload)?;
        self.size_bytes += (HEADER_BYTES + payload.len() + CHECKSUM_BYTES) as u64;
        self.chain = xxh3_64_with_seed(payload, self.chain);
        self.sink.write_all(&self.chain.to_le_bytes())
    }
}

#[derive(Debug)]
pub(crate) struct FrameReader<R> {
    source: R,
    buffer: Vec<u8>,
    /// Where in the buffer the next frame starts.
    next: usize,
    /// Where in the file it starts.
    pub(crate) position: u64,
    chain: u64,
}

pub(crate) enum Next {
    /// The payload's place holds until the next read.
    Frame(u8, Range<usize>),
    /// No whole frame follows. One may later, if the file grows.
    NotYet,
    Damaged,
}

impl<R: Read> FrameReader<R> {
    pub(crate) fn new(source: R) -> Result<Self, BackupError> {
        let mut frames = FrameReader {
            source,
            buffer: Vec::new(),
            next: 0,
            position: 0,
            chain: 0,
        };
        if !frames.fill(SIGNATURE.len() + 1)? || !frames.buffer.starts_with(SIGNATURE) {
            return Err(BackupError::NotABackup);
        }
        match frames.buffer[SIGNATURE.len()] {
            VERSION => frames.consume(SIGNATURE.len() + 1),
            other => return Err(BackupError::Version(other)),
        }
        Ok(frames)
    }

    pub(crate) fn payload(&self, place: Range<usize>) -> &[u8] {
        &self.buffer[place]
    }

    pub(crate) fn read(&mut self) -> io::Result<Next> {
        if !self.fill(HEADER_BYTES)? {
            return Ok(Next::NotYet);
        }
        let found = &self.buffer[self.next..][..HEADER_BYTES];
        let (kind, length) = (
            found[0],
            u32::from_le_bytes([found[1], found[2], found[3], found[4]]),
        );
        if found != header(kind, length, self.chain) {
            return Ok(Next::Damaged);
        }
        let frame_bytes = HEADER_BYTES + length as usize + CHECKSUM_BYTES;
        if !self.fill(frame_bytes)? {
            return Ok(Next::NotYet);
        }
        let payload = self.next + HEADER_BYTES..self.next + frame_bytes - CHECKSUM_BYTES;
        let chain = xxh3_64_with_seed(&self.buffer[payload.clone()], self.chain);
        if !self.buffer[payload.end..].starts_with(&chain.to_le_bytes()) {
            return Ok(Next::Damaged);
        }
        self.chain = chain;
        self.consume(frame_bytes);
        Ok(Next::Frame(kind, payload))
    }

    fn consume(&mut self, bytes: usize) {
        self.next += bytes;
        self.position += bytes as u64;
    }

    /// Returns whether `wanted` bytes are at hand. It reads no further ahead than one `read` goes,
    /// so a source that blocks at its end blocks only when more is needed.
    fn fill(&mut self, wanted: usize) -> io::Result<bool> {
        while self.buffer.len() - self.next < wanted {
            self.buffer.drain(..std::mem::take(&mut self.next));
            let held = self.buffer.len();
            self.buffer.resize(held + READ_BYTES, 0);
            let read = self.source.read(&mut self.buffer[held..]);
            self.buffer.truncate(held + *read.as_ref().unwrap_or(&0));
            match read {
                Ok(0) => return Ok(false),
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(true)
    }
}
