//! Lets the primary's transactions leave changes to hash indexes for later, which is quicker.
//!
//! Most wait until the end of a slice, and are then made together. A row that only moves between
//! groups may be [left unfiled](Table::replace_unfiled) until somebody reads the index.

use crate::system::is_system;
use crate::{Footprint, Table, Transaction, TransactionError, World};
use worldkeep_schema::{ColumnMask, TableId};
use worldkeep_store::SlotId;

#[derive(Debug, Default)]
pub(crate) struct Postponed {
    /// The tables whose indexes may be behind, while that is allowed.
    tables: Option<Vec<TableId>>,
    /// The most that filing all rows would add to a voter's memory, and a limit on that.
    unfiled_bytes: usize,
    unfiled_bytes_max: usize,
}

impl Postponed {
    /// Comes before a write that may change the table's indexes.
    #[inline]
    pub(crate) fn before_write(&mut self, table: &mut Table) {
        if let Some(tables) = &mut self.tables
            && table.postpone_indexing()
        {
            tables.push(table.def().id);
        }
    }

    #[inline(always)]
    pub(crate) fn replace(
        &mut self,
        table: &mut Table,
        slot: SlotId,
        row: &[u8],
        changed: ColumnMask,
    ) {
        match changed.intersects(table.indexed_mask()) {
            true => self.replace_indexed(table, slot, row, changed),
            false => table.replace(slot, row, changed),
        }
    }

    #[inline(never)]
    fn replace_indexed(
        &mut self,
        table: &mut Table,
        slot: SlotId,
        row: &[u8],
        changed: ColumnMask,
    ) {
        let unfiled_bytes =
            self.unfiled_bytes + Footprint::per_copy(table.unfiled_row_bytes()).voter;
        let may_add = unfiled_bytes <= self.unfiled_bytes_max && !is_system(table.def().id);
        if table.may_leave_unfiled(slot, row, changed, may_add) {
            if table.replace_unfiled(slot, row) {
                self.unfiled_bytes = unfiled_bytes;
            }
        } else {
            self.before_write(table);
            table.replace(slot, row, changed);
        }
    }
}

impl World {
    /// Until [`World::catch_up_indexes`], the world may be used only for transactions, undo and reads
    /// by key, and hash indexes may be read only through [`Transaction::table_to_look_up`].
    /// Rows are left unfiled only while [`World::unfiled_memory_bytes`] stays within the given limit.
    pub fn postpone_indexing(&mut self, unfiled_bytes_max: usize) {
        self.postponed.tables.get_or_insert_default();
        self.postponed.unfiled_bytes_max = unfiled_bytes_max;
    }

    /// Catches up with all but the rows that were left unfiled.
    pub fn stop_postponing(&mut self) {
        self.postponed.unfiled_bytes_max = 0;
        for id in self.postponed.tables.take().unwrap_or_default() {
            let table = self.store.table_mut(id);
            table.expect("a table that was written").catch_up();
        }
    }

    pub fn catch_up_indexes(&mut self) {
        self.stop_postponing();
        if std::mem::take(&mut self.postponed.unfiled_bytes) > 0 {
            self.store.tables_mut().for_each(Table::file_all);
        }
    }

    /// The most by which [`World::memory_bytes`] is too low, until the indexes have caught up.
    pub fn unfiled_memory_bytes(&self) -> usize {
        self.postponed.unfiled_bytes
    }
}

impl Transaction<'_> {
    /// For reads through this hash index.
    #[inline]
    pub fn table_to_look_up(
        &mut self,
        id: TableId,
        index: usize,
    ) -> Result<&Table, TransactionError> {
        if let Some(table) = self.world.store.table_mut(id) {
            if let Some(tables) = &mut self.world.postponed.tables
                && let Some(position) = tables.iter().position(|&each| each == id)
            {
                tables.swap_remove(position);
                table.catch_up();
            }
            table.keep_filed_for(index);
        }
        self.table(id)
    }
}
