//! Images: a whole world as a sequence of chunks, for checkpoints, catch-up and backups.
//!
//! An image is exactly the world as it was at [`World::begin_image`], however many records are
//! applied between its slices. Several may be open at once.

use crate::streams::whole_checksum;
use crate::terms::Terms;
use crate::transaction::{check_row, load_row};
use crate::world::Position;
use crate::{Module, PIECE_BYTES_MAX, Stream, World};
use bytes::Bytes;
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use worldkeep_schema::{Codec, DecodeError, Reader, Schema, TableId, TableKind};
use worldkeep_store::{CaptureId, Table};

/// Covers the records too. Each version only adds to the one before, so all are read alike.
const FORMAT_VERSION: u32 = 2;
const VERSIONS_READ: RangeInclusive<u32> = 1..=FORMAT_VERSION;

/// How many rows are loaded together: about as many misses as a core can wait for.
const PREFETCH_GROUP: usize = 16;

const HEADER: u8 = 1;
const PIECE: u8 = 2;
const MODULE: u8 = 3;
const STAGED_MODULE: u8 = 4;
const ROWS: u8 = 5;
const STREAMS: u8 = 6;
const END: u8 = 7;
const TERMS: u8 = 16;
const DRAFT: u8 = 20;

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct ImageId(u64);

#[derive(Debug, Default)]
pub(crate) struct Images {
    begun: u64,
    open: Vec<Image>,
}

#[derive(Debug)]
struct Image {
    id: ImageId,
    /// Chunks that go out next, as their kind and their content.
    ready: VecDeque<(u8, Bytes)>,
    /// The tables not read to their end yet, the current one last.
    tables: Vec<(TableId, Source)>,
    streams_left: bool,
    checksum: u64,
}

/// Where a table is now.
#[derive(Debug)]
enum Source {
    Store(TableId),
    /// A migration has taken it out of the world.
    Kept(Box<Table>),
}

impl Image {
    fn position_of(&self, table: TableId) -> Option<usize> {
        (self.tables.iter())
            .position(|(_, source)| matches!(source, Source::Store(id) if *id == table))
    }
}

impl ImageId {
    fn capture(self) -> CaptureId {
        CaptureId(self.0)
    }
}

impl Images {
    pub(crate) fn ids(&self) -> impl Iterator<Item = ImageId> {
        self.open.iter().map(|image| image.id)
    }

    /// Reads all that open images still need of a table that a migration is removing. If one
    /// `may_keep` the table, it does so instead, and the table is not returned.
    pub(crate) fn rescue(&mut self, mut table: Table, may_keep: bool) -> Option<Table> {
        let id = table.def().id;
        let readers =
            (self.open.iter_mut()).filter_map(|image| Some((image.position_of(id)?, image)));
        let mut readers = Vec::from_iter(readers);
        let keeper = readers.pop_if(|_| may_keep);
        for (position, image) in readers {
            let (named, mut more) = (image.tables.remove(position).0, true);
            while more {
                let mut content = named.to_bytes();
                more = table.read_capture(image.id.capture(), PIECE_BYTES_MAX, &mut content);
                image.ready.push_back((ROWS, content.into()));
            }
        }
        let Some((position, image)) = keeper else {
            return Some(table);
        };
        image.tables[position].1 = Source::Kept(Box::new(table));
        None
    }

    pub(crate) fn follow_table(&mut self, from: TableId, to: TableId) {
        for image in &mut self.open {
            if let Some(position) = image.position_of(from) {
                image.tables[position].1 = Source::Store(to);
            }
        }
    }
}

impl World {
    /// Takes no pass over the rows. The image must be read to its end or cancelled.
    pub fn begin_image(&mut self) -> ImageId {
        self.images.begun += 1;
        let id = ImageId(self.images.begun);
        let mut header = (FORMAT_VERSION, self.position).to_bytes();
        self.schema().encode(&mut header);
        let mut ready = VecDeque::from([(HEADER, header.into())]);
        ready.extend(self.terms.to_bytes().map(|terms| (TERMS, terms.into())));
        let drafts = self.draft_definitions();
        ready.extend(drafts.iter().map(|def| (DRAFT, def.to_bytes().into())));
        for (kind, module) in [(MODULE, &self.module), (STAGED_MODULE, &self.staged.module)] {
            let Some(bytes) = module.as_ref().map(Module::bytes) else {
                continue;
            };
            ready.extend(
                bytes
                    .chunks(PIECE_BYTES_MAX)
                    .map(|piece| (PIECE, bytes.slice_ref(piece))),
            );
            ready.push_back((kind, Bytes::new()));
        }
        ready.extend(
            self.staged
                .pieces
                .iter()
                .map(|piece| (PIECE, piece.clone())),
        );
        let mut tables = Vec::new();
        for table in self.store.tables_mut().filter(|table| !table.is_empty()) {
            table.begin_capture(id.capture());
            tables.push((table.def().id, Source::Store(table.def().id)));
        }
        self.streams.slab.begin_capture(id.capture());
        let checksum = self.checksum();
        self.images.open.push(Image {
            id,
            ready,
            tables,
            streams_left: true,
            checksum,
        });
        id
    }

    /// The image's next chunk, or `None` after the last. Rows and streams come in chunks of about
    /// `bytes_max`; a module comes in chunks of [`PIECE_BYTES_MAX`].
    pub fn image_slice(&mut self, id: ImageId, bytes_max: usize) -> Option<Bytes> {
        let image = self.images.open.iter_mut().find(|image| image.id == id)?;
        let mut chunk = Vec::new();
        if let Some((kind, content)) = image.ready.pop_front() {
            chunk = [&[kind], &content[..]].concat();
        } else if let Some((named, source)) = image.tables.last_mut() {
            (ROWS, *named).encode(&mut chunk);
            let table = match source {
                Source::Store(id) => self
                    .store
                    .table_mut(*id)
                    .expect("removed tables are rescued"),
                Source::Kept(table) => table,
            };
            if !table.read_capture(id.capture(), bytes_max, &mut chunk) {
                image.tables.pop();
            }
        } else if image.streams_left {
            chunk.push(STREAMS);
            image.streams_left =
                self.streams
                    .slab
                    .read_capture(id.capture(), bytes_max, &mut chunk);
        } else {
            (END, image.checksum).encode(&mut chunk);
            self.cancel_image(id);
        }
        Some(chunk.into())
    }

    /// Whether [`World::image_slice`] has another chunk to give.
    pub fn is_image_open(&self, id: ImageId) -> bool {
        self.images.ids().any(|open| open == id)
    }

    pub fn cancel_image(&mut self, id: ImageId) {
        self.images.open.retain(|image| image.id != id);
        self.store
            .tables_mut()
            .for_each(|table| table.end_capture(id.capture()));
        self.streams.slab.end_capture(id.capture());
    }

    /// A whole image at once.
    pub fn image(&mut self) -> impl Iterator<Item = Bytes> {
        let id = self.begin_image();
        std::iter::from_fn(move || self.image_slice(id, PIECE_BYTES_MAX))
    }
}

#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
pub enum ImageError {
    #[error("the image is in format {0}, and this program reads formats up to {FORMAT_VERSION}")]
    Version(u32),
    #[error("the image is malformed: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the image is inconsistent: {0}")]
    Inconsistent(String),
    #[error("the image ends too soon")]
    Incomplete,
    #[error("the image's content does not match its checksum")]
    Checksum,
}

fn inconsistent(problem: impl ToString) -> ImageError {
    ImageError::Inconsistent(problem.to_string())
}

/// Builds a world from an image's chunks, in order. No bytes can make it panic.
#[derive(Debug, Default)]
pub struct ImageLoader {
    world: Option<World>,
    complete: bool,
}

impl ImageLoader {
    pub fn new() -> Self {
        ImageLoader::default()
    }

    /// After an error the loader must be thrown away.
    pub fn push(&mut self, chunk: &[u8]) -> Result<(), ImageError> {
        let mut reader = Reader::new(chunk);
        match (reader.byte()?, &mut self.world) {
            _ if self.complete => return Err(inconsistent("a chunk follows the last")),
            (HEADER, None) => self.world = Some(load_header(&mut reader)?),
            (_, None) => return Err(inconsistent("it does not start with a header")),
            (PIECE, Some(world)) => world.staged.push(reader.take(reader.rest().len())?),
            (MODULE, Some(world)) => world.module = Some(Module::new(world.staged.take_pieces())),
            (STAGED_MODULE, Some(world)) => {
                world.staged.module = Some(Module::new(world.staged.take_pieces()));
            }
            (TERMS, Some(world)) => world.terms = Terms::new(Codec::decode(&mut reader)?),
            (DRAFT, Some(world)) => {
                (world.add_draft(&Codec::decode(&mut reader)?)).map_err(inconsistent)?
            }
            (ROWS, Some(world)) => load_rows(world, &mut reader)?,
            (STREAMS, Some(world)) => load_streams(world, &mut reader)?,
            (END, Some(world)) if reader.varint()? == world.checksum() => self.complete = true,
            (END, _) => return Err(ImageError::Checksum),
            (other, _) => return Err(DecodeError::UnknownVariant(other.into()).into()),
        }
        Ok(reader.finish()?)
    }

    /// As [`World::memory_bytes`], of what has been loaded.
    pub fn memory_bytes(&self) -> usize {
        self.world.as_ref().map_or(0, World::memory_bytes)
    }

    /// Whether the last chunk has come, and the checksum has matched.
    pub fn is_complete(&self) -> bool {
        self.complete
    }

    pub fn finish(self) -> Result<World, ImageError> {
        self.world
            .filter(|_| self.complete)
            .ok_or(ImageError::Incomplete)
    }

    pub fn load(chunks: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<World, ImageError> {
        let mut loader = ImageLoader::new();
        chunks
            .into_iter()
            .try_for_each(|chunk| loader.push(chunk.as_ref()))?;
        loader.finish()
    }
}

/// Compares an image with its checksum, as [`ImageLoader`] does, but keeps no row or stream.
#[derive(Debug, Default)]
pub struct ImageChecker {
    loader: ImageLoader,
    rows: u64,
    streams: u64,
}

impl ImageChecker {
    pub fn push(&mut self, chunk: &[u8]) -> Result<(), ImageError> {
        let mut reader = Reader::new(chunk);
        let world = self.loader.world.as_ref().filter(|_| !self.loader.complete);
        match (reader.byte()?, world) {
            (ROWS, Some(world)) => {
                let id = TableId::decode(&mut reader)?;
                let table = (world.store.table(id))
                    .ok_or_else(|| inconsistent(format!("no table {id}")))?;
                let mut rows = Vec::new();
                while !reader.is_empty() {
                    rows.push(reader.bytes()?);
                }
                self.rows = self.rows.wrapping_add(table.checksum_of(rows));
            }
            (STREAMS, Some(_)) => {
                while !reader.is_empty() {
                    let stream = Stream::read_captured(&mut reader)?;
                    self.streams = self.streams.wrapping_add(whole_checksum(&stream));
                }
            }
            (END, Some(world)) => {
                if reader.varint()? != world.checksum_with(self.rows, self.streams) {
                    return Err(ImageError::Checksum);
                }
                self.loader.complete = true;
            }
            _ => return self.loader.push(chunk),
        }
        Ok(reader.finish()?)
    }

    pub fn finish(&self) -> Result<(), ImageError> {
        (self.loader.complete.then_some(())).ok_or(ImageError::Incomplete)
    }
}

fn load_header(reader: &mut Reader<'_>) -> Result<World, ImageError> {
    let version = u32::decode(reader)?;
    if !VERSIONS_READ.contains(&version) {
        return Err(ImageError::Version(version));
    }
    let (position, schema): (Position, Schema) = Codec::decode(reader)?;
    schema.validate().map_err(inconsistent)?;
    let mut world = World::with_schema(schema);
    world.position = position;
    Ok(world)
}

fn load_rows(world: &mut World, reader: &mut Reader<'_>) -> Result<(), ImageError> {
    let id = TableId::decode(reader)?;
    let table = world
        .store
        .table_mut(id)
        .ok_or_else(|| inconsistent(format!("no table {id}")))?;
    let key = &mut world.key;
    while !reader.is_empty() {
        let mut group = [&[][..]; PREFETCH_GROUP];
        let mut count = 0;
        while count < group.len() && !reader.is_empty() {
            let row = reader.bytes()?;
            check_row(table, TableKind::Rows, row).map_err(inconsistent)?;
            table
                .index_line(table.hash(table.layout().key(row, key)))
                .prefetch();
            group[count] = row;
            count += 1;
        }
        group[..count]
            .iter()
            .try_for_each(|row| load_row(table, row, key))
            .map_err(inconsistent)?;
    }
    Ok(())
}

fn load_streams(world: &mut World, reader: &mut Reader<'_>) -> Result<(), ImageError> {
    while !reader.is_empty() {
        let stream = Stream::read_captured(reader)?;
        if world.stream(stream.session.stream).is_some() {
            return Err(inconsistent("a stream appears twice"));
        }
        world.streams.insert(stream);
    }
    Ok(())
}
