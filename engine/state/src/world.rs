//! The replicated state, and what each cause of a record does to it.

use crate::added_indexes::AddedIndexes;
use crate::image::Images;
use crate::postponed::Postponed;
use crate::publish::{CallCatalog, Staged};
use crate::record::{mismatch, op};
use crate::streams::Streams;
use crate::terms::{Terms, skipped_streams};
use crate::timers::Watch;
use crate::touched_keys::PendingWrites;
use crate::undo::{RareUndoOp, UndoOp};
use crate::{Attachment, Cause, Module, RecordError, Stream, Undo, system};
use std::sync::Arc;
use worldkeep_protocol::Discard;
use worldkeep_schema::{
    CallDef, CallId, Codec, DecodeError, Field, Identity, Offset, Reader, Refusal, RequestId,
    Schema, StreamId, TableId, Timestamp, write_varint,
};
use worldkeep_store::{SlotId, Store, Table};
use xxhash_rust::xxh3::xxh3_64;

/// A clone is an independent copy, without the images that were open or the indexes that rules add.
#[derive(Debug)]
pub struct World {
    pub(crate) position: WorldPosition,
    pub(crate) catalog: CallCatalog,
    pub(crate) module: Option<Module>,
    pub(crate) staged: Staged,
    pub(crate) store: Store,
    pub(crate) streams: Streams,
    pub(crate) terms: Terms,
    pub(crate) images: Images,
    pub(crate) pending: PendingWrites,
    /// Room for a key that must be pieced together.
    pub(crate) key: Vec<u8>,
    pub(crate) postponed: Postponed,
    pub(crate) watch: Watch,
    pub(crate) claims: crate::SessionClaims,
    pub(crate) added_indexes: Option<Box<AddedIndexes>>,
    pub(crate) instance_bytes: usize,
    /// That of the node which loaded it.
    pub(crate) capacity: Option<crate::Capacity>,
    pub(crate) format_level_max: u32,
}

#[derive(Clone, Copy, Debug, Default, Codec, Eq, PartialEq)]
pub(crate) struct WorldPosition {
    pub(crate) offset: Offset,
    pub(crate) time: Timestamp,
    pub(crate) last_stream: StreamId,
}

impl Default for World {
    fn default() -> Self {
        let mut store = Store::default();
        system::tables()
            .into_iter()
            .for_each(|def| store.add(Table::new(def)));
        World {
            position: WorldPosition::default(),
            catalog: CallCatalog::new(Schema::default()),
            module: None,
            staged: Staged::default(),
            store,
            streams: Streams::default(),
            terms: Terms::default(),
            images: Images::default(),
            pending: PendingWrites::default(),
            key: Vec::new(),
            postponed: Postponed::default(),
            watch: Watch::default(),
            claims: Default::default(),
            added_indexes: None,
            instance_bytes: 0,
            capacity: None,
            format_level_max: worldkeep_schema::format_level_max(),
        }
    }
}

impl Clone for World {
    fn clone(&self) -> Self {
        let mut copy = World {
            position: self.position,
            catalog: self.catalog.clone(),
            module: self.module.clone(),
            staged: self.staged.clone(),
            store: self.store.clone(),
            streams: self.streams.clone(),
            terms: self.terms.clone(),
            images: Images::default(),
            pending: PendingWrites::default(),
            key: Vec::new(),
            postponed: Postponed::default(),
            watch: Watch::default(),
            claims: Default::default(),
            added_indexes: None,
            instance_bytes: 0,
            capacity: self.capacity,
            format_level_max: self.format_level_max,
        };
        if self.unfiled_memory_bytes() > 0 {
            copy.store.tables_mut().for_each(Table::file_all);
        }
        self.images.ids().for_each(|image| copy.cancel_image(image));
        copy.store
            .tables_mut()
            .for_each(|table| table.set_added_indexes([]));
        copy
    }
}

impl World {
    /// The world before its first record: no module, no tables, offset 0.
    pub fn new() -> Self {
        World::default()
    }

    /// An empty world that has these tables and calls but no module, for tests and tools.
    pub fn with_schema(schema: Schema) -> Self {
        let mut world = World::new();
        world.catalog = CallCatalog::new(schema);
        world.define_tables();
        world
    }

    /// The offset of the latest commit.
    #[inline]
    pub fn offset(&self) -> Offset {
        self.position.offset
    }

    /// When the latest record ran, in world time. It never goes back.
    #[inline]
    pub fn time(&self) -> Timestamp {
        self.position.time
    }

    #[inline]
    pub fn schema(&self) -> &Arc<Schema> {
        &self.catalog.schema
    }

    pub fn module(&self) -> Option<&Module> {
        self.module.as_ref()
    }

    /// The module that is about to be published, which voters compile ahead.
    pub fn staged_module(&self) -> Option<&Module> {
        self.staged.module.as_ref()
    }

    /// Whether the staged module's migration has begun to arrive.
    pub fn is_migrating(&self) -> bool {
        self.staged.module.is_some() && !self.staged.pieces.is_empty()
    }

    /// Whether a publish was begun and has not ended.
    pub fn has_staged(&self) -> bool {
        self.staged.module.is_some() || !self.staged.pieces.is_empty()
    }

    /// The game's tables and the engine's.
    #[inline]
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// One of the game's tables. A table of events is always empty.
    #[inline]
    pub fn table(&self, id: TableId) -> Option<&Table> {
        self.store.table(id).filter(|_| !system::is_system(id))
    }

    #[inline]
    pub(crate) fn known_table(&self, id: TableId) -> &Table {
        self.store.table(id).expect("a table that was checked")
    }

    /// The rows in the game's tables.
    pub fn row_count(&self) -> usize {
        self.schema()
            .tables
            .iter()
            .map(|def| self.known_table(def.id).len())
            .sum()
    }

    #[inline]
    pub fn call(&self, id: CallId) -> Option<&CallDef> {
        self.catalog.call(id).map(|(call, _)| call)
    }

    /// Finds a call and checks that `arguments` are exactly its parameters.
    #[inline]
    pub fn check_call(&self, id: CallId, arguments: &[u8]) -> Result<&CallDef, Refusal> {
        (self.catalog.check(id, arguments)).map_err(|problem| match problem {
            Some((call, error)) => bad_arguments(call, arguments, error),
            None => Refusal::UnknownCall,
        })
    }

    pub fn catalog(&self) -> &CallCatalog {
        &self.catalog
    }

    #[inline]
    pub fn stream(&self, id: StreamId) -> Option<&Stream> {
        self.streams.find(id).map(|(_, stream)| stream)
    }

    /// The stream whose latest attachment is this one.
    pub fn stream_attached_as(&self, attachment: Attachment) -> Option<&Stream> {
        self.streams.attached_as(attachment)
    }

    pub fn stream_count(&self) -> usize {
        self.streams.slab.len()
    }

    /// The size of the unacknowledged outcomes of all streams.
    pub fn kept_outcome_bytes(&self) -> usize {
        self.streams.kept_bytes()
    }

    /// For a walk over all streams that is taken in steps: they lie at positions below this.
    pub fn stream_positions(&self) -> u32 {
        self.streams.slab.slot_count()
    }

    pub fn stream_at(&self, position: u32) -> Option<&Stream> {
        self.streams.slab.get(SlotId(position))
    }

    /// The id that the next new stream must have.
    pub fn next_stream(&self) -> StreamId {
        StreamId(self.position.last_stream.0.wrapping_add(1))
    }

    /// How many sessions keep this identity online.
    pub fn presences(&self, identity: Identity) -> u32 {
        self.streams.holder(identity).presences
    }

    /// How many streams this identity has, in use or retained.
    pub fn streams_held(&self, identity: Identity) -> u32 {
        self.streams.holder(identity).streams
    }

    pub fn online_count(&self) -> usize {
        self.streams.online_count()
    }

    /// Equal for worlds that have applied the same records. It takes no pass over the rows.
    pub fn checksum(&self) -> u64 {
        self.checksum_with(self.store.checksum(), self.streams.checksum())
    }

    /// The checksum that it would have with other rows and streams.
    pub(crate) fn checksum_with(&self, rows: u64, streams: u64) -> u64 {
        let module = self.module.as_ref().map(Module::digest);
        let parts = (self.catalog.checksum, rows, streams);
        let all = (self.position, parts, module, self.staged.checksum());
        xxh3_64(&all.to_bytes()) ^ self.terms.checksum().unwrap_or(0)
    }

    /// Writes a record that changes no row and takes no offset.
    #[inline(always)]
    pub fn record(&mut self, cause: &Cause<'_>, undo: &mut Undo, out: &mut Vec<u8>) {
        undo.start.get_or_insert(self.position);
        cause.write(&self.terms, false, out);
        write_varint(out, op::END);
        (self.apply_cause(cause, Some(undo))).expect("the writer's own record");
    }

    /// Shared by the primary, which passes its undo, and by replay.
    #[inline(always)]
    pub(crate) fn apply_cause(
        &mut self,
        cause: &Cause<'_>,
        mut undo: Option<&mut Undo>,
    ) -> Result<(), RecordError> {
        let step = match *cause {
            Cause::Request {
                request,
                acknowledged,
                outcome,
                ..
            } => {
                return self.end_request(request, acknowledged, outcome, undo);
            }
            Cause::Acknowledge(stream, sequence) => {
                let slot = self.stream_slot(stream)?;
                return (self.streams)
                    .change_requests(slot, |stream| acknowledge(stream, sequence, undo));
            }
            Cause::Discard(stream, ref discard) => return self.discard(stream, discard, undo),
            Cause::Time(time) => {
                self.position.time = time;
                self.store.fill_some_rows();
                return Ok(());
            }
            Cause::Timer(_) | Cause::OpenRefused(..) | Cause::Purge => return Ok(()),
            Cause::FormatLevel(level) => {
                return Ok(worldkeep_schema::NewerFormat::check(
                    level,
                    self.format_level_max,
                )?);
            }
            Cause::SessionId => {
                self.position.last_stream = self.next_stream();
                return Ok(());
            }
            Cause::Session(session) => {
                if self.stream(session.stream).is_none() {
                    if session.stream != self.next_stream() {
                        return Err(mismatch(format!(
                            "stream {} is out of turn",
                            session.stream
                        )));
                    }
                    self.position.last_stream = session.stream;
                }
                match self.streams.set_session(session) {
                    Some(before) => RareUndoOp::SessionChanged(Box::new(before)),
                    None => RareUndoOp::Issued(session.stream),
                }
            }
            Cause::Forget(stream) => {
                let forgotten = self
                    .streams
                    .remove(stream)
                    .ok_or_else(|| no_stream(stream))?;
                RareUndoOp::Forgotten(Box::new(forgotten))
            }
            Cause::Term(term) => self.begin_term(term, skipped_streams(term))?,
            Cause::UnbrokenTerm(term) => self.begin_term(term, 0)?,
            Cause::Piece(_) | Cause::Stage | Cause::Unstage => {
                self.apply_staging(cause, undo.is_some())?
            }
            Cause::Draft(_) | Cause::Index { .. } | Cause::Survey { .. } => {
                self.apply_preparation(cause, undo.is_some())?
            }
            Cause::Publish {
                request,
                acknowledged,
                outcome,
            } => {
                self.end_request(request, acknowledged, outcome, undo.as_deref_mut())?;
                self.apply_staging(cause, undo.is_some())?
            }
        };
        if let Some(undo) = undo {
            undo.push_rare(step);
        }
        Ok(())
    }

    #[inline(always)]
    pub(crate) fn end_request(
        &mut self,
        request: RequestId,
        acknowledged: u64,
        outcome: &[u8],
        mut undo: Option<&mut Undo>,
    ) -> Result<(), RecordError> {
        let slot = self.stream_slot(request.stream)?;
        self.streams.change_requests(
            slot,
            #[inline(always)]
            |stream| {
                if stream.next_sequence() != request.sequence {
                    return Err(mismatch(format!("request {request} is out of turn")));
                }
                acknowledge(stream, acknowledged, undo.as_deref_mut())?;
                stream.push_outcome(outcome);
                if let Some(undo) = undo {
                    undo.steps.push(UndoOp::Ended(request.stream));
                }
                Ok(())
            },
        )
    }

    #[cold]
    fn discard(
        &mut self,
        id: StreamId,
        discard: &Discard,
        undo: Option<&mut Undo>,
    ) -> Result<(), RecordError> {
        let slot = self.stream_slot(id)?;
        let dropped = (self.streams).change_requests(slot, |stream| stream.discard(discard));
        if let Some(undo) = undo {
            let dropped = undo.keep(&dropped);
            undo.steps.push(UndoOp::Discarded(id, dropped));
        }
        Ok(())
    }

    #[inline(always)]
    pub(crate) fn stream_slot(&mut self, id: StreamId) -> Result<SlotId, RecordError> {
        self.streams
            .find_and_remember(id)
            .ok_or_else(|| no_stream(id))
    }
}

#[inline(always)]
fn acknowledge(
    stream: &mut Stream,
    sequence: u64,
    undo: Option<&mut Undo>,
) -> Result<(), RecordError> {
    let id = stream.session.stream;
    if sequence >= stream.next_sequence() {
        return Err(mismatch(format!(
            "stream {id} acknowledges a request that has not run"
        )));
    }
    if sequence > stream.acknowledged() {
        stream.acknowledge(sequence, |dropped| {
            if let Some(undo) = undo {
                let dropped = undo.keep(dropped);
                undo.steps.push(UndoOp::Acknowledged(id, dropped));
            }
        });
    }
    Ok(())
}

/// Names the parameter that is at fault, if one is.
#[cold]
fn bad_arguments(call: &CallDef, arguments: &[u8], error: DecodeError) -> Refusal {
    let mut reader = Reader::new(arguments);
    let bad = (call.parameters.iter()).find(|each| each.ty.skip(&mut reader).is_err());
    Refusal::BadArguments(match bad {
        Some(Field { name, ty, .. }) => format!("`{name}` ({ty}): {error}"),
        None => error.to_string(),
    })
}

#[cold]
fn no_stream(id: StreamId) -> RecordError {
    mismatch(format!("there is no stream {id}"))
}
