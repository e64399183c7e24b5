//! An administrator's summary of a whole table, which keeps no row and so has no limit on them.

use crate::bind::NoRows;
use crate::error::Result;
use crate::summary::Fold;
use crate::{Catalog, Filter, Summary, Table};
use std::sync::Arc;
use worldkeep_budget::Share;
use worldkeep_protocol::Rows;
use worldkeep_schema::{Identity, Offset, Reader, Schema, TableId, Value};

pub struct TableScan {
    table: Arc<Table>,
    /// A row must pass one. They are in sets that fix the same columns, each in the order of its keys.
    filters: Vec<Vec<Filter>>,
    /// An error is kept, since a plain query would only say that a large table has too many rows.
    fold: Result<Fold>,
}

impl TableScan {
    /// `None` unless the summary's plain query is valid, and its condition needs only the row itself.
    pub fn plan(
        summary: &Summary,
        schema: &Schema,
        parameters: &[(impl AsRef<str>, Value)],
        administrator: Identity,
    ) -> Option<TableScan> {
        let catalog = Catalog::new(schema);
        let plan = catalog.plan(&summary.rows_query(schema), true).ok()?;
        let bound = plan
            .bind(&catalog, parameters, administrator, &mut NoRows)
            .ok()?;
        let filters =
            (bound.selections.into_iter()).map(|it| it.semi_joins.is_empty().then_some(it.filter));
        let mut filters = filters.collect::<Option<Vec<Filter>>>()?;
        filters.sort_by(|a, b| (a.equal.0, &a.key[..]).cmp(&(b.equal.0, &b.key[..])));
        let table = catalog.shared_table(plan.table());
        Some(TableScan {
            filters: filters
                .chunk_by(|a, b| a.equal == b.equal)
                .map(Vec::from)
                .collect(),
            fold: summary.begin_fold(&table.shape(table.all_columns())),
            table,
        })
    }

    pub fn table(&self) -> TableId {
        self.table.id()
    }

    /// Goes before the first row. With a `LIMIT`, it may have as many groups as their rows fit in this share.
    pub fn reserve_from(&mut self, share: &Share) {
        if let Ok(fold) = &mut self.fold {
            fold.reserve_from(share);
            fold.allow_any_number_of_groups();
        }
    }

    /// Takes more of the table's rows, each behind its length.
    pub fn add(&mut self, rows: &[u8]) -> Result<()> {
        let mut reader = Reader::new(rows);
        while let Ok(row) = reader.bytes() {
            if self.filters.iter().any(|set| self.passes_any(set, row)) {
                self.fold.as_mut().map_err(|it| it.clone())?.add(row)?;
            }
        }
        Ok(())
    }

    fn passes_any(&self, set: &[Filter], row: &[u8]) -> bool {
        if let [only] = set {
            return only.matches(&self.table, row);
        }
        let key = self.table.key_of(row, set[0].equal);
        let from_key = &set[set.partition_point(|it| it.key[..] < key[..])..];
        (from_key.iter().take_while(|it| it.key == key)).any(|it| it.matches(&self.table, row))
    }

    pub fn finish(self, offset: Offset) -> Result<Rows> {
        self.fold?.finish(offset)
    }
}
