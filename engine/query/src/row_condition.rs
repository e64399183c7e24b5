//! A condition that needs only the row itself, for rows that are in no table any more.

use crate::bind::NoRows;
use crate::error::{Result, unsupported};
use crate::{Catalog, Filter, Table};
use std::sync::Arc;
use worldkeep_schema::{Identity, Schema, TableDef, Value};

pub struct RowCondition {
    table: Arc<Table>,
    /// A row must pass one.
    filters: Vec<Filter>,
}

impl RowCondition {
    /// `text` is what would follow `WHERE` in an administrator's query of `table`.
    pub fn plan(schema: &Schema, table: &TableDef, text: &str) -> Result<RowCondition> {
        let catalog = Catalog::new(schema);
        let query = format!("SELECT * FROM \"{}\" WHERE {text}", table.name);
        let no_parameters: &[(&str, Value)] = &[];
        let plan = catalog.plan(&query, true)?;
        let bound = plan.bind(&catalog, no_parameters, Identity::default(), &mut NoRows)?;
        if plan.order().is_some() || bound.limit.is_some() {
            return Err(unsupported("a condition has no ORDER BY or LIMIT"));
        }
        let filters = (bound.selections.into_iter()).map(|it| match it.semi_joins.is_empty() {
            true => Ok(it.filter),
            false => Err(unsupported("the condition reads other rows")),
        });
        Ok(RowCondition {
            filters: filters.collect::<Result<_>>()?,
            table: catalog.shared_table(table.id),
        })
    }

    pub fn holds(&self, row: &[u8]) -> bool {
        self.filters.iter().any(|it| it.matches(&self.table, row))
    }

    /// A row that passes has all the encoded values of one of these lists, in their columns.
    pub fn fixed_values(&self) -> Vec<Vec<(u16, &[u8])>> {
        let lists = self.filters.iter().map(|filter| {
            let values = self.table.split_key(&filter.key, filter.equal);
            Vec::from_iter(values.map(|(column, value)| (column as u16, value)))
        });
        lists.collect()
    }
}
