//! What a query's names were resolved to. A publish goes by this, since a column may have several names.

use std::collections::BTreeMap;
use worldkeep_schema::{ColumnMask, TableId};

/// It has the columns of conditions that were decided while the query was planned, too.
#[derive(Clone, Debug, Default)]
pub struct ColumnsRead {
    by_table: BTreeMap<TableId, ColumnMask>,
    /// Whether it selects `*`, and so any column that its table gains.
    pub selects_all: bool,
    /// Whether it uses `NEAR`, and so any grid that one of its tables gains.
    pub uses_near: bool,
}

impl ColumnsRead {
    /// Those that it names, or that the rules of its tables name.
    pub fn of(&self, table: TableId) -> ColumnMask {
        self.by_table.get(&table).copied().unwrap_or(ColumnMask(0))
    }

    pub(crate) fn add(&mut self, table: TableId, columns: ColumnMask) {
        self.by_table.insert(table, self.of(table) | columns);
    }

    /// A rule's `NEAR` goes by no grid.
    pub(crate) fn add_rule(&mut self, rule: &ColumnsRead) {
        (rule.by_table.iter()).for_each(|(&table, &columns)| self.add(table, columns));
    }

    pub(crate) fn bytes(&self) -> usize {
        // A map's first node has room for eleven.
        self.by_table.len().max(11) * size_of::<(TableId, ColumnMask)>()
    }
}
