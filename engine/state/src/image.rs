//! Images: a whole world as a sequence of chunks, for checkpoints, catch-up and backups.
//!
//! An image is exactly the world as it was at [`World::begin_image`], however many records are
//! applied between its slices. Several may be open at once.

mod loading;

pub use loading::{ImageChecker, ImageError, ImageLoader};

use crate::footprint::Footprint;
use crate::system::COUNTERS;
use crate::{Module, PIECE_BYTES_MAX, World};
use bytes::Bytes;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use worldkeep_schema::{Codec, TableId};
use worldkeep_store::{CaptureId, Store, Table};
use xxhash_rust::xxh3::xxh3_64;

/// Covers the records too. Each version only adds to the one before, so all are read alike.
const FORMAT_VERSION: u32 = 4;

const HEADER: u8 = 1;
const PIECE: u8 = 2;
const MODULE: u8 = 3;
const STAGED_MODULE: u8 = 4;
const ROWS: u8 = 5;
const STREAMS: u8 = 6;
const END: u8 = 7;
const TERMS: u8 = 16;
const DRAFT: u8 = 20;
const FILLS: u8 = 21;

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct ImageId(u64);

#[derive(Debug, Default)]
pub(crate) struct Images {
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
    /// A migration has taken it out of the world, and the images that were open share it.
    Kept(Arc<Mutex<Table>>),
}

impl Image {
    /// Appends more of the current table.
    fn read_rows(&mut self, store: &mut Store, bytes_max: usize, out: &mut Vec<u8>) {
        let mut read = |table: &mut Table| table.read_capture(self.id.capture(), bytes_max, out);
        let has_more = match &self.tables.last().expect("a table is left").1 {
            Source::Store(id) => read(store.table_mut(*id).expect("removed tables are rescued")),
            Source::Kept(table) => read(&mut table.lock().expect("no reader panics")),
        };
        if !has_more {
            self.tables.pop();
        }
    }

    fn position_of(&self, table: TableId) -> Option<usize> {
        (self.tables.iter())
            .position(|(_, source)| matches!(source, Source::Store(id) if *id == table))
    }
}

impl ImageId {
    /// No other world has it either, so it cannot pass for an image of one that was loaded since.
    pub fn unused() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        ImageId(NEXT.fetch_add(1, Ordering::Relaxed))
    }

    fn capture(self) -> CaptureId {
        CaptureId(self.0)
    }
}

impl Images {
    pub(crate) fn ids(&self) -> impl Iterator<Item = ImageId> {
        self.open.iter().map(|image| image.id)
    }

    /// Reads all that open images still need of a table that a migration is removing. If they
    /// `may_keep` the table, they do so instead, and the table is not returned.
    pub(crate) fn rescue(&mut self, mut table: Table, may_keep: bool) -> Option<Table> {
        let id = table.def().id;
        let readers =
            (self.open.iter_mut()).filter_map(|image| Some((image.position_of(id)?, image)));
        if may_keep {
            let kept = Arc::new(Mutex::new(table));
            readers.for_each(|(position, image)| {
                image.tables[position].1 = Source::Kept(kept.clone())
            });
            return None;
        }
        for (position, image) in readers {
            let (named, mut more) = (image.tables.remove(position).0, true);
            while more {
                let mut content = named.to_bytes();
                more = table.read_capture(image.id.capture(), PIECE_BYTES_MAX, &mut content);
                image.ready.push_back((ROWS, content.into()));
            }
        }
        Some(table)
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
        let id = ImageId::unused();
        let mut header = (FORMAT_VERSION, self.position).to_bytes();
        self.schema().encode(&mut header);
        let mut ready = VecDeque::from([(HEADER, header.into())]);
        ready.extend(self.terms.to_bytes().map(|terms| (TERMS, terms.into())));
        let drafts = self.draft_definitions();
        // The world's checksum leaves these out, so each is followed by a hash of its own.
        ready.extend(drafts.iter().map(|def| {
            let mut bytes = def.to_bytes();
            xxh3_64(&bytes).encode(&mut bytes);
            (DRAFT, bytes.into())
        }));
        let fills = self.store.tables().map(|it| (it.def().id, it.fills()));
        let fills = fills.filter(|(_, fills)| !fills.is_empty());
        ready.extend(fills.map(|fills| (FILLS, fills.to_bytes().into())));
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
        // The last is read first, and the limits tell a small node early what it may take.
        if self.memory_limit().is_some() {
            tables.sort_by_key(|&(id, _)| id == COUNTERS);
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
        } else if let Some((named, _)) = image.tables.last() {
            (ROWS, *named).encode(&mut chunk);
            image.read_rows(&mut self.store, bytes_max, &mut chunk);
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

    /// Begins an image of nothing but one table's rows, for [`World::table_image_slice`].
    pub fn begin_table_image(&mut self, id: ImageId, table: TableId) {
        (self.store.table_mut(table).expect("one of its tables")).begin_capture(id.capture());
        self.images.open.push(Image {
            id,
            ready: VecDeque::new(),
            tables: vec![(table, Source::Store(table))],
            streams_left: false,
            checksum: 0,
        });
    }

    /// More rows, each behind its length, and whether others may follow. `None` if it is not open.
    pub fn table_image_slice(&mut self, id: ImageId, bytes_max: usize) -> Option<(Vec<u8>, bool)> {
        let image = self.images.open.iter_mut().find(|image| image.id == id)?;
        let mut rows = Vec::new();
        image.read_rows(&mut self.store, bytes_max, &mut rows);
        let has_more = !image.tables.is_empty();
        if !has_more {
            self.cancel_image(id);
        }
        Some((rows, has_more))
    }

    /// The memory that such an image holds apart from the world.
    pub fn table_image_kept_bytes(&self, id: ImageId) -> usize {
        let image = self.images.open.iter().find(|image| image.id == id);
        match image.and_then(|image| image.tables.last()) {
            Some((_, Source::Store(table))) => {
                (self.store.table(*table)).map_or(0, |it| it.captured_bytes(id.capture()))
            }
            Some((_, Source::Kept(table))) => {
                let table = table.lock().expect("no reader panics");
                Footprint::of_table(&table).edge + table.captured_bytes(id.capture())
            }
            None => 0,
        }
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
