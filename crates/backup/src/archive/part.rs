//! The one kind of data file: compressed blocks of log or image, then blocks of history, the pages
//! of their filters, and a directory.

use std::io::{self, Read, Write};

use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::DeflateDecoder;
use flate2::write::DeflateEncoder;
use worldkeep_schema::{Codec, Offset};
use xxhash_rust::xxh3::xxh3_64;

use super::history::{BlockFilter, FILTER_LINES, LINE_BYTES};
use super::{ArchiveError, Mark, Result, Store, StoreError};

/// Where some compressed bytes lie in a file.
#[derive(Clone, Copy, Debug, Codec, Eq, PartialEq)]
pub(super) struct Span {
    start: u64,
    length: u32,
    checksum: [u8; 8],
}

/// A file as the manifest names it.
#[derive(Clone, Debug, Codec, Eq, PartialEq)]
pub(super) struct PartFile {
    pub name: String,
    /// It ends the file.
    directory: Span,
}

#[derive(Debug, Default, Codec)]
pub(super) struct Directory {
    blocks: Vec<Span>,
    pub history: Vec<(Span, Commits)>,
    /// Page *n* has line *n* of each history block's filter. There are none without such blocks.
    pages: Vec<Span>,
}

/// The first and the last commit in a block of history.
#[derive(Clone, Copy, Debug, Codec)]
pub(super) struct Commits {
    pub first: Mark,
    pub last: Mark,
}

/// A file's content, with its blocks still compressed.
#[derive(Default)]
pub(super) struct Part {
    pub blocks: Vec<Bytes>,
    pub history: Vec<(Bytes, Commits, BlockFilter)>,
}

pub(super) fn compress(plain: &[u8]) -> Bytes {
    let mut encoder = DeflateEncoder::new(Vec::new(), Compression::new(2));
    let written = encoder.write_all(plain).and_then(|()| encoder.finish());
    written.expect("memory takes all").into()
}

pub(super) fn decompress(packed: &[u8]) -> Option<Vec<u8>> {
    let mut plain = Vec::with_capacity(4 * packed.len());
    DeflateDecoder::new(packed).read_to_end(&mut plain).ok()?;
    Some(plain)
}

impl Span {
    fn append(out: &mut Vec<u8>, packed: &[u8]) -> Span {
        out.extend_from_slice(packed);
        Span {
            start: (out.len() - packed.len()) as u64,
            length: packed.len().try_into().expect("a batch is far below 4 GiB"),
            checksum: xxh3_64(packed).to_le_bytes(),
        }
    }

    pub fn packed_bytes(&self) -> usize {
        self.length as usize
    }

    fn end(&self) -> u64 {
        self.start.saturating_add(self.length.into())
    }

    fn holds(&self, packed: &[u8]) -> bool {
        xxh3_64(packed).to_le_bytes() == self.checksum
    }
}

impl PartFile {
    pub fn name_of(after: Offset, run: u64, number: u64, kind: &str) -> String {
        format!("{:016}-{run:016x}-{number}.{kind}", after.0)
    }

    /// The offset after which a file begins, if a writer would name a file just so. No other file is
    /// ever deleted, whatever a manifest says.
    pub fn offset_in(name: &str) -> Option<Offset> {
        PartFile::offset_and_run_in(name).map(|(after, _)| after)
    }

    pub fn run_in(name: &str) -> Option<u64> {
        PartFile::offset_and_run_in(name).map(|(_, run)| run)
    }

    fn offset_and_run_in(name: &str) -> Option<(Offset, u64)> {
        let (stem, kind) = name
            .split_once('.')
            .filter(|(_, it)| ["log", "image"].contains(it))?;
        let mut numbers = stem.split('-');
        let mut next = |radix| u64::from_str_radix(numbers.next()?, radix).ok();
        let (after, run) = (Offset(next(10)?), next(16)?);
        (PartFile::name_of(after, run, next(10)?, kind) == name).then_some((after, run))
    }

    pub fn exists(&self, store: &dyn Store) -> Result<bool> {
        match self.read_range(store, 0, 1) {
            Err(ArchiveError::Missing(_)) => Ok(false),
            Ok(_) | Err(ArchiveError::Damaged(_)) => Ok(true),
            Err(error) => Err(error),
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.directory.end()
    }

    pub fn damaged(&self) -> ArchiveError {
        ArchiveError::Damaged(self.name.clone())
    }

    fn read_range(&self, store: &dyn Store, start: u64, end: u64) -> Result<Bytes> {
        store
            .read(&self.name, start..end)
            .map_err(|error| match error {
                StoreError::Absent => ArchiveError::Missing(self.name.clone()),
                StoreError::Damaged(_) => self.damaged(),
                error => io::Error::other(format!("cannot read `{}`: {error}", self.name)).into(),
            })
    }

    /// Gives those bytes decompressed.
    pub fn read(&self, store: &dyn Store, span: Span) -> Result<Vec<u8>> {
        let packed = self.read_range(store, span.start, span.end())?;
        (span.holds(&packed).then(|| decompress(&packed)).flatten()).ok_or_else(|| self.damaged())
    }

    pub fn read_directory(&self, store: &dyn Store) -> Result<Directory> {
        Directory::parse(&self.read(store, self.directory)?).ok_or_else(|| self.damaged())
    }

    /// One line of each history block's filter.
    pub fn read_page(
        &self,
        store: &dyn Store,
        directory: &Directory,
        line: usize,
    ) -> Result<Vec<u8>> {
        let page = self.read(store, directory.pages[line])?;
        (directory.fits(&page).then_some(page)).ok_or_else(|| self.damaged())
    }

    /// The blocks of log or image, still compressed. They come first, so one request gets them.
    pub fn read_blocks(&self, store: &dyn Store) -> Result<Vec<Bytes>> {
        let spans = self.read_directory(store)?.blocks;
        let Some(last) = spans.last() else {
            return Ok(Vec::new());
        };
        let bytes = self.read_range(store, 0, last.end())?;
        let blocks = spans.iter().map(|span| slice(&bytes, span));
        blocks.collect::<Option<_>>().ok_or_else(|| self.damaged())
    }
}

fn slice(file: &Bytes, span: &Span) -> Option<Bytes> {
    let packed = file.get(span.start.try_into().ok()?..span.end().try_into().ok()?)?;
    span.holds(packed).then(|| file.slice_ref(packed))
}

impl Directory {
    fn parse(plain: &[u8]) -> Option<Directory> {
        let directory = Directory::from_bytes(plain).ok()?;
        let pages = if directory.history.is_empty() {
            0
        } else {
            FILTER_LINES
        };
        (directory.pages.len() == pages).then_some(directory)
    }

    fn fits(&self, page: &[u8]) -> bool {
        page.len() == self.history.len() * LINE_BYTES
    }
}

impl Part {
    pub fn encode(&self, name: String) -> (PartFile, Bytes) {
        let (mut out, mut directory) = (Vec::new(), Directory::default());
        for block in &self.blocks {
            directory.blocks.push(Span::append(&mut out, block));
        }
        for (block, commits, _) in &self.history {
            (directory.history).push((Span::append(&mut out, block), *commits));
        }
        for line in (0..FILTER_LINES).filter(|_| !self.history.is_empty()) {
            let page = Vec::from_iter(self.history.iter().map(|(.., filter)| filter.0[line]));
            (directory.pages).push(Span::append(&mut out, &compress(page.as_flattened())));
        }
        let directory = Span::append(&mut out, &compress(&directory.to_bytes()));
        (PartFile { name, directory }, out.into())
    }

    /// Checks every byte.
    pub fn read(store: &dyn Store, file: &PartFile) -> Result<Part> {
        let bytes = file.read_range(store, 0, file.size_bytes())?;
        Part::decode(&bytes, file).ok_or_else(|| file.damaged())
    }

    fn decode(bytes: &Bytes, file: &PartFile) -> Option<Part> {
        let directory = Directory::parse(&decompress(&slice(bytes, &file.directory)?)?)?;
        let mut part = Part::default();
        for span in &directory.blocks {
            part.blocks.push(slice(bytes, span)?);
        }
        for (span, commits) in &directory.history {
            (part.history).push((slice(bytes, span)?, *commits, BlockFilter::default()));
        }
        for (line, span) in directory.pages.iter().enumerate() {
            let page = decompress(&slice(bytes, span)?).filter(|it| directory.fits(it))?;
            for ((.., filter), bits) in part.history.iter_mut().zip(page.as_chunks().0) {
                filter.0[line] = *bits;
            }
        }
        Some(part)
    }
}

#[cfg(test)]
impl PartFile {
    /// Returns the new file.
    pub fn replace_directory(&mut self, file: &[u8], change: impl FnOnce(&[u8]) -> Bytes) -> Bytes {
        let (rest, directory) = file.split_at(self.directory.start as usize);
        let mut file = rest.to_vec();
        self.directory = Span::append(&mut file, &change(directory));
        file.into()
    }
}
