//! Reads an image, to build its world or only to check it.
//!
//! Rows are gathered until every core has a share, and indexes are built after the last of them.
//! So a fault in a chunk of rows may show only at a later chunk.

use super::{
    DRAFT, END, FILLS, FORMAT_VERSION, HEADER, MODULE, PIECE, ROWS, STAGED_MODULE, STREAMS, TERMS,
};
use crate::Footprint;
use crate::streams::whole_checksum;
use crate::system::{COUNTERS, is_system};
use crate::terms::Terms;
use crate::world::WorldPosition;
use crate::{Capacity, Module, NoRoom, Stream, TransactionError, World};
use std::collections::BTreeMap;
use std::mem::take;
use std::ops::RangeInclusive;
use worldkeep_schema::limits::ROW_BYTES_MAX;
use worldkeep_schema::{Codec, DecodeError, Reader, Schema, TableId, TableKind};
use worldkeep_store::{LoadError, Table, parallel};
use xxhash_rust::xxh3::xxh3_64;

const VERSIONS_READ: RangeInclusive<u32> = 1..=FORMAT_VERSION;
/// A few milliseconds of work, for which starting a thread pays.
const GATHERED_BYTES_PER_THREAD: usize = 1 << 20;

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
    #[error("the world takes more than the {} MiB that this voter has room for", .0.bytes_max >> 20)]
    TooLarge(#[from] NoRoom),
}

fn inconsistent(problem: impl ToString) -> ImageError {
    ImageError::Inconsistent(problem.to_string())
}

/// Chunks of rows that wait for more.
#[derive(Debug, Default)]
struct Gathered {
    tables: BTreeMap<TableId, Vec<Vec<u8>>>,
    bytes: usize,
    /// For an image before format 4: how far all its rows so far put its checksum from today's.
    former_surplus: Option<u64>,
}

impl Gathered {
    /// Takes the rest of a chunk of rows. Returns whether there is enough to work on.
    fn add(&mut self, world: &World, chunk: &mut Reader<'_>) -> Result<bool, ImageError> {
        let id = TableId::decode(chunk)?;
        if (world.store.table(id)).is_none_or(|table| table.def().kind != TableKind::Rows) {
            return Err(inconsistent(format!("no table {id} takes rows")));
        }
        let rows = chunk.take(chunk.rest().len())?;
        if let Some(surplus) = &mut self.former_surplus {
            *surplus = surplus.wrapping_add(world.known_table(id).former_checksum_surplus(rows)?);
        }
        self.tables.entry(id).or_default().push(rows.to_vec());
        self.bytes += size_of::<Vec<u8>>() + rows.len();
        Ok(self.bytes >= GATHERED_BYTES_PER_THREAD * parallel::thread_count())
    }

    /// A store's checksum as this image has it.
    fn as_stored(&self, checksum: u64) -> u64 {
        checksum.wrapping_add(self.former_surplus.unwrap_or(0))
    }

    fn load_into(&mut self, world: &mut World) -> Result<(), ImageError> {
        let (tables, bytes) = (take(&mut self.tables), take(&mut self.bytes));
        let targets = (world.store.tables_mut()).filter(|it| tables.contains_key(&it.def().id));
        in_each(targets, bytes, |table| {
            let id = table.def().id;
            // The engine's rows add their own columns to arguments that may be nearly this large.
            let row_bytes_max = if is_system(id) {
                usize::MAX
            } else {
                ROW_BYTES_MAX
            };
            table.load_rows(&tables[&id], row_bytes_max)?;
            // A node's capacity depends on the limits among them.
            match id {
                COUNTERS => table.index_keys(),
                _ => Ok(()),
            }
        })
    }

    /// Drops the rows, and adds what they are worth to a store's checksum.
    fn add_to(&mut self, checksum: &mut u64, world: &World) -> Result<(), ImageError> {
        let (tables, bytes) = (take(&mut self.tables), take(&mut self.bytes));
        let chunks = (tables.iter())
            .flat_map(|(&id, chunks)| chunks.iter().map(move |it| (world.known_table(id), it)));
        for sum in parallel::map(chunks, bytes, |(table, rows)| table.checksum_of(rows)) {
            *checksum = checksum.wrapping_add(sum?);
        }
        Ok(())
    }
}

fn in_each<'a>(
    tables: impl Iterator<Item = &'a mut Table>,
    bytes: usize,
    work: impl Fn(&mut Table) -> Result<(), LoadError> + Sync,
) -> Result<(), ImageError> {
    let results = parallel::map(tables, bytes, |table| {
        work(table).map_err(|error| {
            let table = table.def().name.clone();
            inconsistent(match error {
                LoadError::BadRow(error) => TransactionError::BadRow { table, error },
                LoadError::RowTooLarge(bytes) => TransactionError::RowTooLarge { table, bytes },
                LoadError::DuplicateKey => TransactionError::DuplicateKey { table },
                LoadError::NotUnique(index) => TransactionError::NotUnique { table, index },
            })
        })
    });
    results.into_iter().collect()
}

/// Builds a world from an image's chunks, in order. No bytes can make it panic.
#[derive(Debug, Default)]
pub struct ImageLoader {
    world: Option<World>,
    gathered: Gathered,
    capacity: Option<Capacity>,
    is_for_images: bool,
    complete: bool,
}

impl ImageLoader {
    pub fn new() -> Self {
        ImageLoader::default()
    }

    /// One that gives up before it holds more than this, on a world whose
    /// [size](World::memory_bytes) is above it.
    pub fn within(memory_bytes_max: usize) -> Self {
        ImageLoader::with_capacity(Some(Capacity::Counted(memory_bytes_max)))
    }

    /// The same by any measure.
    pub fn with_capacity(capacity: Option<Capacity>) -> Self {
        ImageLoader {
            capacity,
            ..ImageLoader::default()
        }
    }

    /// Lets it leave out the game's indexes that check nothing. The world can then apply records and
    /// give images, but no index of the game's may be read.
    #[must_use]
    pub fn for_images_only(mut self) -> Self {
        self.is_for_images = true;
        self
    }

    /// After an error the loader must be thrown away.
    pub fn push(&mut self, chunk: &[u8]) -> Result<(), ImageError> {
        let mut reader = Reader::new(chunk);
        let room = self.capacity.unwrap_or(Capacity::Counted(usize::MAX));
        match (reader.byte()?, &mut self.world) {
            _ if self.complete => return Err(inconsistent("a chunk follows the last")),
            (HEADER, None) => {
                let version = u32::decode(&mut reader)?;
                self.gathered.former_surplus = (version < 4).then_some(0);
                self.world = Some(load_header(version, &mut reader)?);
            }
            (_, None) => return Err(inconsistent("it does not start with a header")),
            (PIECE, Some(world)) => world.staged.push(reader.take(reader.rest().len())?),
            (MODULE, Some(world)) => world.module = Some(Module::new(world.staged.take_pieces())),
            (STAGED_MODULE, Some(world)) => {
                world.staged.module = Some(Module::new(world.staged.take_pieces()));
            }
            (TERMS, Some(world)) => world.terms = Terms::new(Codec::decode(&mut reader)?),
            (DRAFT, Some(world)) => load_draft(world, &mut reader)?,
            (FILLS, Some(world)) => {
                let (id, fills) = Codec::decode(&mut reader)?;
                let table = world.store.table_mut(id).filter(|_| !is_system(id));
                if !table.is_some_and(|table| table.load_fills(fills)) {
                    return Err(inconsistent(format!(
                        "table {id} has no such added columns"
                    )));
                }
            }
            (ROWS, Some(world)) => {
                if self.gathered.add(world, &mut reader)? {
                    self.gathered.load_into(world)?;
                }
            }
            (STREAMS, Some(world)) => load_streams(world, &mut reader)?,
            (END, Some(world)) => {
                self.gathered.load_into(world)?;
                let store = self.gathered.as_stored(world.store.checksum());
                if reader.varint()? != world.checksum_with(store, world.streams.checksum()) {
                    return Err(ImageError::Checksum);
                }
                build_indexes(world, room, self.is_for_images)?;
                world.capacity = self.capacity;
                self.complete = true;
            }
            (other, _) => return Err(DecodeError::UnknownVariant(other.into()).into()),
        }
        if let Some((world, room)) = self.world.as_ref().zip(self.capacity) {
            check_room(world, room)?;
        }
        Ok(reader.finish()?)
    }

    /// The module comes ahead of the rows.
    pub fn has_module(&self) -> bool {
        self.world.as_ref().is_some_and(|it| it.module.is_some())
    }

    /// A world that has only the schema and the module, once those have come.
    pub fn outline(&self) -> Option<World> {
        let world = self.world.as_ref().filter(|_| self.has_module())?;
        let mut outline = World::with_schema(Schema::clone(world.schema()));
        outline.module.clone_from(&world.module);
        Some(outline)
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

/// Returns the world's size.
fn check_room(world: &World, room: Capacity) -> Result<usize, ImageError> {
    room.room(world)?;
    Ok(room.size_of(world))
}

fn build_indexes(world: &mut World, room: Capacity, is_for_images: bool) -> Result<(), ImageError> {
    let (bytes, bytes_max) = (check_room(world, room)?, room.bytes_max(world));
    let has_rows = |table: &&mut Table| !table.is_empty();
    in_each(
        world.store.tables_mut().filter(has_rows),
        bytes,
        Table::index_keys,
    )?;
    // An index's size shows only once it is built, but it never adds twice what the world takes so far.
    let most = world
        .store
        .tables()
        .map(Table::index_count)
        .max()
        .unwrap_or(0);
    let sure_to_fit = (bytes_max - bytes) / (2 * bytes).max(1);
    if is_for_images && sure_to_fit >= most {
        let tables = world
            .store
            .tables_mut()
            .filter(|it| !is_system(it.def().id));
        tables.for_each(Table::keep_only_unique_indexes);
    }
    let at_once = match is_for_images {
        true => sure_to_fit.min(most),
        false if sure_to_fit >= most || index_bytes_max(world) <= room.room(world)? => most,
        false => return build_indexes_in_steps(world, room),
    }
    .max(1);
    for first in (0..most).step_by(at_once) {
        let tables = world.store.tables_mut().filter(has_rows);
        in_each(tables, bytes, |table| {
            table.fill_indexes(first..first + at_once)
        })?;
        check_room(world, room)?;
    }
    Ok(())
}

/// Slower, for a node that might run out of memory within one large index.
fn build_indexes_in_steps(world: &mut World, room: Capacity) -> Result<(), ImageError> {
    let (mut left, schema) = (room.room(world)?, world.schema().clone());
    for table in world.store.tables_mut().filter(|it| !it.is_empty()) {
        left += table.index_bytes();
        if schema.table(table.def().id).is_some() {
            table.keep_only_unique_indexes();
        }
        in_each([&mut *table].into_iter(), 0, |it| {
            it.fill_indexes(0..it.index_count())
        })?;
        left = left.saturating_sub(table.index_bytes());
    }
    let built = world.build_indexes_within(Footprint::per_copy(left));
    built.map_err(|_| room.no_room(world))?;
    match world.define_tables() {
        Some(clash) => Err(inconsistent(clash)),
        None => check_room(world, room).map(drop),
    }
}

/// What all indexes would take if no two rows agreed in any, from a sample of the rows.
fn index_bytes_max(world: &World) -> usize {
    const STRIDE: usize = 64;
    let of_table = |table: &Table| {
        let (sample, mut key) = (table.rows().step_by(STRIDE), Vec::new());
        STRIDE
            * sample
                .map(|row| table.index_bytes_for(row, &mut key))
                .sum::<usize>()
    };
    world.store.tables().map(of_table).sum()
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
                if self.loader.gathered.add(world, &mut reader)? {
                    self.loader.gathered.add_to(&mut self.rows, world)?;
                }
            }
            (STREAMS, Some(_)) => {
                while !reader.is_empty() {
                    let stream = Stream::read_captured(&mut reader)?;
                    self.streams = self.streams.wrapping_add(whole_checksum(&stream));
                }
            }
            (END, Some(world)) => {
                self.loader.gathered.add_to(&mut self.rows, world)?;
                let store = self.rows.wrapping_add(world.store.checksum());
                let store = self.loader.gathered.as_stored(store);
                if reader.varint()? != world.checksum_with(store, self.streams) {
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

fn load_header(version: u32, reader: &mut Reader<'_>) -> Result<World, ImageError> {
    if !VERSIONS_READ.contains(&version) {
        return Err(ImageError::Version(version));
    }
    let (position, schema): (WorldPosition, Schema) = Codec::decode(reader)?;
    schema.validate().map_err(inconsistent)?;
    let mut world = World::with_schema(schema);
    world.position = position;
    Ok(world)
}

fn load_draft(world: &mut World, reader: &mut Reader<'_>) -> Result<(), ImageError> {
    let start = reader.rest();
    let definition = Codec::decode(reader)?;
    let hash = xxh3_64(reader.read_since(start));
    // Earlier releases wrote no hash.
    if !reader.is_empty() && reader.varint()? != hash {
        return Err(ImageError::Checksum);
    }
    world.add_draft(&definition).map_err(inconsistent)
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
