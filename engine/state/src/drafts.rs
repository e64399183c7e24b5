//! What a publish prepares while calls go on, so that taking over needs no pass over the rows.
//!
//! A table that is to be rewritten gets a *draft*: a hidden table with the new definition, which
//! the primary fills and keeps current through ordinary records. The publish then swaps the two.
//!
//! A new index is no part of the replicated state. Records only say when to build some more of it,
//! and a node that has missed some builds the rest at the publish. The same goes for the survey of a
//! table whose columns are to be widened in place.

use crate::record::mismatch;
use crate::rule_indexes::carry_over;
use crate::transaction::check_row;
use crate::undo::RareUndoOp;
use crate::{Cause, RecordError, Transaction, TransactionError, World};
use worldkeep_schema::limits::TABLE_IDS_MAX;
use worldkeep_schema::{IndexDef, Schema, TableDef, TableId, TableKind};
use worldkeep_store::{Table, WiderColumn};

/// A draft's id is this much above its table's, and so above those of the engine's tables.
const DRAFTS: u16 = 2 * TABLE_IDS_MAX as u16;

pub(crate) fn draft_of(table: TableId) -> TableId {
    TableId(table.0.saturating_add(DRAFTS))
}

/// The table that this is a draft of, if it is one.
pub fn drafted_table(id: TableId) -> Option<TableId> {
    id.0.checked_sub(DRAFTS).map(TableId)
}

fn validate(def: TableDef) -> Result<(), RecordError> {
    let (tables, calls) = (vec![def], Vec::new());
    Schema { tables, calls }.validate().map_err(mismatch)
}

/// Whether a record may have the table build this index.
pub fn check_index(table: &TableDef, index: &IndexDef) -> Result<(), RecordError> {
    validate(TableDef {
        indexes: vec![index.clone()],
        ..table.clone()
    })
}

impl World {
    pub fn draft(&self, table: TableId) -> Option<&Table> {
        self.store.table(draft_of(table))
    }

    /// The new definitions, with the ids of the tables that they are to replace.
    pub(crate) fn draft_definitions(&self) -> Vec<TableDef> {
        let defs = self.store.tables().map(Table::def);
        let defs = defs.filter_map(|def| {
            Some(TableDef {
                id: drafted_table(def.id)?,
                ..def.clone()
            })
        });
        defs.collect()
    }

    /// On the primary: the keys that were written in a table that has a draft, since the last time.
    pub fn take_written_keys(&mut self, table: TableId) -> Vec<Vec<u8>> {
        (self.store.table_mut(table)).map_or_else(Vec::new, Table::take_written_keys)
    }

    pub(crate) fn add_draft(&mut self, def: &TableDef) -> Result<(), RecordError> {
        validate(def.clone())?;
        if self.table(def.id).is_none()
            || self.draft(def.id).is_some()
            || def.kind != TableKind::Rows
        {
            return Err(mismatch(format!("table {} cannot get a draft", def.id)));
        }
        let mut draft = Table::new(TableDef {
            id: draft_of(def.id),
            ..def.clone()
        });
        carry_over(self.known_table(def.id), &mut draft);
        self.store.add(draft);
        Ok(())
    }

    pub(crate) fn apply_preparation(
        &mut self,
        cause: &Cause<'_>,
        is_primary: bool,
    ) -> Result<RareUndoOp, RecordError> {
        if self.staged.module.is_none() {
            return Err(mismatch("no module is staged"));
        }
        match cause {
            Cause::Draft(def) => {
                self.add_draft(def)?;
                if is_primary {
                    self.store
                        .table_mut(def.id)
                        .expect("it has a draft")
                        .note_written_keys();
                }
                Ok(RareUndoOp::Drafted(def.id))
            }
            Cause::Index {
                table,
                index,
                steps_left,
            } => {
                let room = if is_primary { usize::MAX } else { self.room()? };
                self.build_index(*table, index, *steps_left, room)?;
                Ok(RareUndoOp::Indexed(*table))
            }
            Cause::Survey {
                table,
                wider,
                steps_left,
            } => {
                self.survey(*table, wider, *steps_left)?;
                Ok(RareUndoOp::Indexed(*table))
            }
            _ => unreachable!("it prepares nothing"),
        }
    }

    fn build_index(
        &mut self,
        id: TableId,
        index: &IndexDef,
        steps_left: u32,
        bytes_max: usize,
    ) -> Result<(), RecordError> {
        let table = self
            .table(id)
            .ok_or_else(|| mismatch(format!("there is no table {id}")))?;
        if table.index_progress(index).is_none() {
            check_index(table.def(), index)?;
        }
        self.store
            .table_mut(id)
            .expect("it was found")
            .build_index(index, steps_left, bytes_max);
        Ok(())
    }

    pub(crate) fn survey(
        &mut self,
        id: TableId,
        wider: &[WiderColumn],
        steps_left: u32,
    ) -> Result<(), RecordError> {
        let refusal = || mismatch(format!("table {id} cannot get these wider columns"));
        let table = self.table(id).ok_or_else(refusal)?;
        if table.slots_to_survey(wider).is_none() {
            validate(WiderColumn::apply_all(wider, table.def()).ok_or_else(refusal)?)?;
        }
        (self.store.table_mut(id).expect("it was found")).survey(wider, steps_left);
        Ok(())
    }

    pub(crate) fn undo_preparation(&mut self, id: TableId, had_draft: bool) {
        if had_draft {
            self.take_table(draft_of(id), true);
        }
        self.store
            .table_mut(id)
            .expect("a table to undo")
            .end_preparations();
    }

    /// Returns the drafts that were left, as [`World::take_table`] does.
    pub(crate) fn end_preparations(&mut self, for_undo: bool) -> Vec<Table> {
        self.store.tables_mut().for_each(Table::end_preparations);
        let drafts = self.draft_definitions().into_iter();
        drafts
            .filter_map(|def| self.take_table(draft_of(def.id), for_undo))
            .collect()
    }

    /// Open images go on reading it under its old id.
    pub(crate) fn move_table(&mut self, from: TableId, to: TableId) {
        let mut table = self.store.remove(from).expect("a table to move");
        table.set_id(to);
        self.store.add(table);
        self.images.follow_table(from, to);
    }
}

impl Transaction<'_> {
    /// Inserts or replaces a row of the table's draft, or with `None` makes sure that `key` has none.
    /// The caller keeps the transaction small.
    pub fn write_draft(
        &mut self,
        table: TableId,
        key: &[u8],
        row: Option<&[u8]>,
    ) -> Result<(), TransactionError> {
        self.world.pending.size_bytes_max = usize::MAX;
        let id = draft_of(table);
        let Some(row) = row else {
            return self.remove_row(id, key).map(drop);
        };
        check_row(self.world.known_table(id), TableKind::Rows, row)?;
        self.put_row(id, row, None)
    }

    /// Keeps changes to drafts, in a record that takes no offset.
    pub fn record_drafts(self, out: &mut Vec<u8>) {
        let time = self.world().time();
        self.record(&Cause::Time(time), out);
    }
}
