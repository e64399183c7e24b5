//! Changes of module and schema.
//!
//! A migration is logged as its result: the new schema, all rows of the tables that it rewrites,
//! and the changes that the module's hook made after that. So replay needs no logic. It travels in
//! pieces that change nothing by themselves, and one small record makes it all take effect. The
//! rows of a large table come ahead of it, as a [draft](crate::drafts).

use crate::drafts::draft_of;
use crate::module::Module;
use crate::record::mismatch;
use crate::transaction::{check_row, load_row};
use crate::undo::RareUndoOp;
use crate::{
    Applied, Cause, Footprint, Published, RecordError, RuleIndexes, Transaction, Undo, World,
};
use bytes::Bytes;
use hashbrown::HashMap;
use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use worldkeep_schema::{
    CallDef, CallId, Codec, DecodeError, Field, Reader, RowLayout, Schema, TableDef, TableId,
    TableKind, Type, write_bytes,
};
use worldkeep_store::{AddedColumns, Fill, Table, WidenedColumns, WiderColumn};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// How much of a module or a migration one record or one chunk of an image carries.
pub const PIECE_BYTES_MAX: usize = 256 << 10;
/// The bytes of rewritten rows were counted when their pieces came, but not their places in a table.
const UNMEASURED_ROWS_MAX: u64 = 1024;

#[derive(Clone, Debug, Default)]
pub(crate) struct Staged {
    pub(crate) module: Option<Module>,
    pub(crate) pieces: Vec<Bytes>,
    pieces_checksum: u64,
}

impl Staged {
    pub(crate) fn checksum(&self) -> (Option<[u8; 16]>, u64) {
        (
            self.module.as_ref().map(Module::digest),
            self.pieces_checksum,
        )
    }

    pub(crate) fn push(&mut self, piece: &[u8]) {
        self.pieces_checksum = xxh3_64_with_seed(piece, self.pieces_checksum);
        self.pieces.push(Bytes::copy_from_slice(piece));
    }

    /// With the room to join its pieces.
    pub(crate) fn size_bytes(&self) -> usize {
        let pieces: usize = self.pieces.iter().map(Bytes::len).sum();
        self.module.as_ref().map_or(0, |it| it.bytes().len()) + 2 * pieces
    }

    /// Removes the pieces and joins them.
    pub(crate) fn take_pieces(&mut self) -> Bytes {
        self.pieces_checksum = 0;
        mem::take(&mut self.pieces).concat().into()
    }
}

/// The schema, with its calls found by id.
#[derive(Clone, Debug)]
pub struct CallCatalog {
    pub(crate) schema: Arc<Schema>,
    pub(crate) checksum: u64,
    pub(crate) schema_bytes: usize,
    /// For each id: its call's position, which of that call's versions it is, and its place in `arguments`.
    calls: HashMap<CallId, [usize; 3]>,
    /// Parameters as one row, which is quicker to check. The former versions' come last.
    arguments: Vec<RowLayout>,
}

impl CallCatalog {
    pub(crate) fn new(schema: Schema) -> Self {
        let current = (schema.calls.iter().enumerate()).map(|(at, call)| (call, at, 0));
        let former = (current.clone()).flat_map(|(call, at, _)| {
            (call.former.iter().zip(1..)).map(move |(it, version)| (it, at, version))
        });
        let all = current.chain(former);
        CallCatalog {
            checksum: xxh3_64(&schema.to_bytes()),
            schema_bytes: crate::memory::schema_bytes(&schema),
            calls: (all.clone().enumerate())
                .map(|(place, (call, at, version))| (call.id, [at, version, place]))
                .collect(),
            arguments: (all.map(|(call, ..)| RowLayout::new(&flattened(&call.parameters), &[])))
                .collect(),
            schema: Arc::new(schema),
        }
    }

    pub fn schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// Finds a call and checks that `arguments` are exactly its parameters. If there is one, the error has it.
    #[inline]
    pub fn check(
        &self,
        id: CallId,
        arguments: &[u8],
    ) -> Result<&CallDef, Option<(&CallDef, DecodeError)>> {
        let (call, layout) = self.call(id).ok_or(None)?;
        (layout.check(arguments)).map_or_else(|error| Err(Some((call, error))), |()| Ok(call))
    }

    #[inline(always)]
    pub(crate) fn call(&self, id: CallId) -> Option<(&CallDef, &RowLayout)> {
        // Ids are positions until a publish retires a call.
        let (call, place) = match self.schema.calls.get(id.0 as usize) {
            Some(call) if call.id == id => (call, id.0 as usize),
            _ => {
                let [at, version, place] = *self.calls.get(&id)?;
                (self.schema.calls[at].versions().nth(version)?, place)
            }
        };
        Some((call, &self.arguments[place]))
    }
}

/// A struct is encoded as its fields are.
fn flattened(fields: &[Field]) -> Vec<Field> {
    let parts = fields.iter().map(|field| match &field.ty {
        Type::Struct(inner) => flattened(&inner.fields),
        _ => vec![field.clone()],
    });
    parts.flatten().collect()
}

/// Stands where a rewritten table's id would, ahead of what [`Migration::keep_columns`] says.
const KEPT_COLUMNS: TableId = TableId(u16::MAX);
/// Likewise for the two parts of [`Migration::change_in_place`].
const ADDED_COLUMNS: TableId = TableId(u16::MAX - 1);
const WIDER_COLUMNS: TableId = TableId(u16::MAX - 2);

/// A change of schema, in its logged form.
#[derive(Debug)]
pub struct Migration {
    bytes: Vec<u8>,
    rows: usize,
    /// What the added and the wider columns take.
    growth: Footprint,
}

impl Migration {
    /// Tables that keep their id keep their rows, unless they are rewritten or have a draft.
    pub fn new(schema: &Schema) -> Self {
        Migration {
            bytes: schema.to_bytes(),
            rows: 0,
            growth: Footprint::default(),
        }
    }

    /// Replaces all rows of a table with the `count` that [`Migration::push_row`] gives next.
    pub fn rewrite(&mut self, table: TableId, count: usize) {
        (Some(table), count as u64).encode(&mut self.bytes);
    }

    /// Widens some of a table's columns, and then gives all its rows these values for its new ones. The
    /// others must keep their order and their bytes. To readers of the log, the table is rewritten.
    pub fn change_in_place(&mut self, table: &Table, wider: Vec<WiderColumn>, fills: Vec<Fill>) {
        self.growth += Footprint::of_growth(table, &wider, &fills);
        if !wider.is_empty() {
            (Some(WIDER_COLUMNS), (table.def().id, wider)).encode(&mut self.bytes);
        }
        (Some(ADDED_COLUMNS), (table.def().id, fills)).encode(&mut self.bytes);
    }

    /// Says which columns of a table that is rewritten keep their names and their values.
    pub fn keep_columns(&mut self, table: TableId, names: Vec<String>) {
        (Some(KEPT_COLUMNS), (table, names)).encode(&mut self.bytes);
    }

    pub fn push_row(&mut self, row: &[u8]) {
        write_bytes(&mut self.bytes, row);
        self.rows += 1;
    }
}

/// What a migration took out of the world.
#[derive(Debug)]
pub(crate) struct Replaced {
    catalog: CallCatalog,
    tables: Vec<Table>,
    /// The tables whose drafts took their place.
    drafted: Vec<TableId>,
    widened_columns: Vec<WidenedColumns>,
    added_columns: Vec<AddedColumns>,
}

/// What a migration says after its schema.
#[derive(Default)]
struct TableChanges {
    built: Vec<Table>,
    kept_columns: Vec<(TableId, Vec<String>)>,
    /// Each of these tables is among those of `fills`.
    wider: BTreeMap<TableId, Vec<WiderColumn>>,
    fills: BTreeMap<TableId, Vec<Fill>>,
}

impl World {
    /// Migrates, then lets `hook` write under the new schema as much as memory allows.
    ///
    /// On success, returns the bytes to log as [`Cause::Piece`]s. The caller then commits an empty
    /// transaction for [`Cause::Publish`] under the same `undo`; pieces commute with the migration,
    /// so they may have undos of their own that come earlier. On failure nothing has changed.
    pub fn migrate(
        &mut self,
        migration: Migration,
        undo: &mut Undo,
        hook: impl FnOnce(&mut Transaction<'_>) -> Result<(), String>,
    ) -> Result<Vec<u8>, String> {
        let mut bytes = migration.bytes;
        None::<TableId>.encode(&mut bytes);
        let module = self.staged.module.as_ref();
        let room = self.room_for_publish(module.map_or(0, |it| it.bytes().len()))?;
        let (size_max, added_before) = (self.footprint() + room, self.added_bytes());
        let room = room.after(migration.growth, || "adding or widening the columns".into())?
            - Footprint::to_write(migration.rows, bytes.len());
        let mut transaction = self.begin(undo);
        transaction.world.pending.size_bytes_max = usize::MAX;
        let installed = transaction
            .world
            .install(&mut Reader::new(&bytes), Some(transaction.undo));
        installed.map_err(|error| match error {
            RecordError::Mismatch(problem) => problem,
            other => other.to_string(),
        })?;
        let room = transaction.world.build_indexes_within(room)?;
        transaction.world.define_tables().map_or(Ok(()), Err)?;
        // The rules' indexes are built only once the tables that were replaced are gone.
        let added = Footprint::once(transaction.world.added_bytes().saturating_sub(added_before));
        let left = size_max - (transaction.world.footprint() - added);
        let left = left.after(added, || "indexing for the rules".into())?;
        transaction.world.pending.room_bytes = Some(room.combine(left, usize::min));
        hook(&mut transaction)?;
        transaction.keep_changes(&mut bytes);
        Ok(bytes)
    }

    pub(crate) fn added_bytes(&self) -> usize {
        self.store.tables().map(Table::added_bytes).sum()
    }

    pub(crate) fn replay_migration(&mut self, applied: &mut Applied) -> Result<(), RecordError> {
        let bytes = self.staged.take_pieces();
        let mut reader = Reader::new(&bytes);
        applied.published = Some(self.install(&mut reader, None)?);
        if let Some(capacity) = self.capacity {
            // An index that is built in one go first has its keys sorted, which takes as much again.
            let room = self.room()?.saturating_sub(bytes.len()) >> u8::from(self.has_no_say());
            (self.build_indexes_within(Footprint::per_copy(room)))
                .map_err(|_| capacity.no_room(self))?;
        }
        self.define_tables()
            .map_or(Ok(()), |problem| Err(mismatch(problem)))?;
        self.apply_operations(&mut reader, applied)?;
        Ok(reader.finish()?)
    }

    pub(crate) fn apply_staging(
        &mut self,
        cause: &Cause<'_>,
        for_undo: bool,
    ) -> Result<RareUndoOp, RecordError> {
        let drafts = match cause {
            Cause::Piece(_) => Vec::new(),
            _ => self.end_preparations(for_undo),
        };
        let before = (self.module.clone(), self.staged.clone(), drafts);
        match cause {
            Cause::Piece(piece) => self.staged.push(piece),
            Cause::Stage => self.staged.module = Some(Module::new(self.staged.take_pieces())),
            Cause::Publish { .. } => {
                let staged = mem::take(&mut self.staged).module;
                self.module = Some(staged.ok_or_else(|| mismatch("no module is staged"))?);
            }
            _ => self.staged = Staged::default(),
        }
        Ok(RareUndoOp::Modules(Box::new(before)))
    }

    /// [`World::define_tables`] must follow.
    fn install(
        &mut self,
        reader: &mut Reader<'_>,
        undo: Option<&mut crate::Undo>,
    ) -> Result<Published, RecordError> {
        let joined_bytes = reader.rest().len();
        let schema = Schema::decode(reader)?;
        schema.validate().map_err(mismatch)?;
        // The writer, which may undo it, has made sure of its room.
        let check_room = |world: &World, bytes| match undo {
            Some(_) => Ok(()),
            None => Ok(world.check_room_for(joined_bytes + bytes)?),
        };
        let TableChanges {
            built,
            kept_columns,
            wider,
            fills,
        } = read_table_changes(&schema, reader, |bytes| check_room(self, bytes))?;
        let old = self.schema().clone();
        let mut rewritten: Vec<TableId> = built.iter().map(|table| table.def().id).collect();
        let mut drafted = Vec::new();
        for draft in self.draft_definitions() {
            match schema.table(draft.id) {
                _ if rewritten.contains(&draft.id) => {}
                Some(new) if *new == draft => drafted.push(draft.id),
                _ => {
                    return Err(mismatch(format!(
                        "the draft of `{}` does not fit",
                        draft.name
                    )));
                }
            }
        }
        // Replicas keep their tables in different orders.
        drafted.sort_unstable();
        rewritten.extend(&drafted);
        for (&id, fills) in &fills {
            let wider = wider_in(&wider, id);
            let widened = old
                .table(id)
                .and_then(|it| WiderColumn::apply_all(wider, it));
            let defs = schema.table(id).zip(widened);
            if rewritten.contains(&id)
                || !defs.is_some_and(|(new, old)| adds_only(new, &old, fills))
            {
                return Err(mismatch(format!("table {id} cannot gain these columns")));
            }
            rewritten.push(id);
        }
        for (&id, wider) in &wider {
            self.survey(id, wider, 1)?;
            if !fills.contains_key(&id) || self.known_table(id).has_oversized_rows() {
                return Err(mismatch(format!(
                    "the rows of table {id} cannot be widened"
                )));
            }
        }
        let growth = fills.iter().map(|(&id, fills)| {
            let (table, extra) = (self.known_table(id), Fill::bytes_of(fills));
            table.growth_bytes(wider_in(&wider, id), extra).0
        });
        check_room(
            self,
            growth.chain(built.iter().map(Table::size_bytes)).sum(),
        )?;
        let mut dropped = Vec::new();
        for def in old.tables.iter().filter(|def| !rewritten.contains(&def.id)) {
            match schema.table(def.id) {
                None => dropped.push(def.id),
                Some(new) if keeps_bytes(new, def) => {}
                Some(new) => return Err(mismatch(format!("`{}` must be rewritten", new.name))),
            }
        }
        let schema_changed = schema != *old;
        let tables = rewritten
            .iter()
            .filter(|id| !fills.contains_key(id))
            .chain(&dropped)
            .filter_map(|&id| self.take_table(id, undo.is_some()))
            .collect();
        let widened_columns = Vec::from_iter(wider.keys().map(|&id| self.store.widen_columns(id)));
        // With no fill, this still takes the names and the types that keep their bytes.
        let added_columns = (fills.into_iter())
            .map(|(id, fills)| {
                self.store
                    .add_columns(schema.table(id).expect("it was checked"), fills)
            })
            .collect();
        let catalog = mem::replace(&mut self.catalog, CallCatalog::new(schema));
        drafted
            .iter()
            .for_each(|&id| self.move_table(draft_of(id), id));
        if let Some(undo) = undo {
            undo.push_rare(RareUndoOp::Migrated(Box::new(Replaced {
                catalog,
                tables,
                drafted,
                widened_columns,
                added_columns,
            })));
        }
        built.into_iter().for_each(|table| self.store.add(table));
        Ok(Published {
            rewritten,
            kept_columns,
            dropped,
            schema_changed,
        })
    }

    /// Counts each index that the schema lacks as it grows, since no plan knows what a conversion
    /// makes, or what its sample has missed. Returns the room that is left.
    pub(crate) fn build_indexes_within(&mut self, room: Footprint) -> Result<Footprint, String> {
        let (rule_indexes, mut needed) = (RuleIndexes::of(self.schema()), Footprint::default());
        for def in &self.catalog.schema.tables {
            let Some(table) = self.store.table_mut(def.id).filter(|it| !it.is_empty()) else {
                continue;
            };
            for index in &rule_indexes.declared_in(def).indexes {
                let left = room - needed;
                let bytes_max = left.edge.min(left.voter / Footprint::per_copy(1).voter);
                needed += Footprint::per_copy(table.build_index_within(index, bytes_max));
                room.after(needed, || format!("indexing `{}`", def.name))?;
            }
        }
        Ok(room - needed)
    }

    pub(crate) fn undo_migration(&mut self, replaced: Replaced) {
        let undone = mem::replace(&mut self.catalog, replaced.catalog);
        (replaced.drafted.iter()).for_each(|&id| self.move_table(id, draft_of(id)));
        for id in undone.schema.tables.iter().map(|def| def.id) {
            let was_replaced = replaced.tables.iter().any(|table| table.def().id == id);
            if was_replaced || self.schema().table(id).is_none() {
                self.take_table(id, true);
            }
        }
        replaced
            .tables
            .into_iter()
            .for_each(|table| self.store.add(table));
        for added in replaced.added_columns {
            let table = self.store.table_mut(added.table());
            table.expect("a table to undo").undo_added_columns(added);
        }
        for widened in replaced.widened_columns {
            let table = self.store.table_mut(widened.table());
            (table.expect("a table to undo")).undo_widened_columns(widened);
        }
        assert_eq!(self.define_tables(), None, "the old schema held before");
    }

    /// Brings every table in line with the schema. Describes a unique index that does not hold.
    pub(crate) fn define_tables(&mut self) -> Option<String> {
        let (rule_indexes, mut problem) = (RuleIndexes::of(self.schema()), None);
        for def in &self.catalog.schema.tables {
            if self.store.table(def.id).is_none() {
                self.store.add(Table::new(def.clone()));
            }
            let table = self.store.table_mut(def.id).expect("it was added");
            if let Some(index) = table.redefine(def.clone()) {
                let table = &def.name;
                problem = Some(format!(
                    "rows of `{table}` clash in the unique index `{index}`"
                ));
                continue;
            }
            (rule_indexes.on(def)).for_each(|index| table.add_extra_index(index));
            table.count_added_indexes(rule_indexes.added_to(def), &rule_indexes.tallies_of(def));
        }
        problem
    }

    /// Unless it is wanted `for_undo`, an open image may keep the table, which spares a copy.
    pub(crate) fn take_table(&mut self, id: TableId, for_undo: bool) -> Option<Table> {
        let table = self.store.remove(id)?;
        self.images.rescue(table, !for_undo)
    }
}

fn read_table_changes(
    schema: &Schema,
    reader: &mut Reader<'_>,
    check_room: impl Fn(usize) -> Result<(), RecordError>,
) -> Result<TableChanges, RecordError> {
    let (mut changes, mut scratch) = (TableChanges::default(), Vec::new());
    let TableChanges {
        built,
        kept_columns,
        wider,
        fills,
    } = &mut changes;
    while let Some(id) = Option::<TableId>::decode(reader)? {
        if id == KEPT_COLUMNS {
            kept_columns.push(Codec::decode(reader)?);
            continue;
        }
        if id == WIDER_COLUMNS {
            wider.extend([<(TableId, Vec<WiderColumn>)>::decode(reader)?]);
            continue;
        }
        if id == ADDED_COLUMNS {
            fills.extend([<(TableId, Vec<Fill>)>::decode(reader)?]);
            continue;
        }
        let def = schema
            .table(id)
            .filter(|_| built.iter().all(|table| table.def().id != id));
        let def = def.ok_or_else(|| mismatch(format!("table {id} cannot be rewritten")))?;
        // Indexes are built later, with all the rows at hand.
        let mut table = Table::new(TableDef {
            indexes: Vec::new(),
            ..def.clone()
        });
        let built_bytes: usize = built.iter().map(Table::size_bytes).sum();
        for number in 0..reader.varint()? {
            if number % UNMEASURED_ROWS_MAX == 0 {
                check_room(built_bytes + table.size_bytes())?;
            }
            let row = reader.bytes()?;
            check_row(&table, TableKind::Rows, row).map_err(mismatch)?;
            load_row(&mut table, row, &mut scratch).map_err(mismatch)?;
        }
        built.push(table);
    }
    Ok(changes)
}

fn wider_in(all: &BTreeMap<TableId, Vec<WiderColumn>>, table: TableId) -> &[WiderColumn] {
    all.get(&table).map_or(&[], Vec::as_slice)
}

/// Whether rows stored under `old` are valid under `new` once they have these fills.
fn adds_only(new: &TableDef, old: &TableDef, fills: &[Fill]) -> bool {
    let bare = TableDef {
        indexes: Vec::new(),
        ..new.clone()
    };
    old.kind == TableKind::Rows
        && Fill::remove_all(fills, &bare).is_some_and(|it| keeps_bytes(&it, old))
}

/// Whether rows stored under `old` are valid under `new` as they are, with the same keys.
fn keeps_bytes(new: &TableDef, old: &TableDef) -> bool {
    let mut columns = new.columns.iter().zip(&old.columns);
    let readable =
        new.columns.len() == old.columns.len() && columns.all(|(new, old)| new.ty.reads(&old.ty));
    // A table of events has no key and no rows, so it can change in any way.
    new.key == old.key && (readable || old.key.is_empty())
}
