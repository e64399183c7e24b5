//! The tables and calls that the program was built with.

use std::collections::BTreeMap;
use std::sync::Arc;

use worldkeep_client::protocol::TableShape;
use worldkeep_schema::{CallDef, Codec, Schema, TableDef};

use crate::ffi::Fallible;

#[derive(Default)]
pub struct Bindings {
    pub tables: Vec<TableDef>,
    pub calls: BTreeMap<String, Arc<CallDef>>,
}

impl Bindings {
    pub fn read(encoded: &[u8]) -> Fallible<Self> {
        let schema = Schema::from_bytes(encoded)
            .map_err(|error| format!("the bindings cannot be read: {error}"))?;
        schema.validate()?;
        let calls = schema.calls.iter().map(|call| {
            // The marks of the world that they were generated from need not hold for this one.
            // The orders of their tuples are their own.
            let mut own = call.clone();
            own.gone.retain(|it| it.starts_with("order:"));
            if schema.former_bearer(call).is_some() {
                own.mark_name_as_reused();
            }
            (call.name.clone(), Arc::new(own))
        });
        Ok(Self {
            calls: calls.collect(),
            tables: schema.tables,
        })
    }

    /// A save, or a world that is behind the bindings, may have a call under its former name.
    pub fn call_known_as(&self, name: &str) -> Option<&Arc<CallDef>> {
        let renamed = || (self.calls.values()).find(|it| it.was.as_deref() == Some(name));
        self.calls.get(name).or_else(renamed)
    }

    /// `row_type` is like `account`, or like `account(id, gold)`.
    pub fn shape(&self, row_type: &str) -> Fallible<TableShape> {
        let mut words = row_type
            .split(['(', ')', ',', ' '])
            .filter(|it| !it.is_empty());
        let name = words.next().unwrap_or_default();
        let table = self.tables.iter().find(|it| it.name == name);
        let table = table.ok_or_else(|| format!("the bindings have no table `{name}`"))?;
        let find = |column| {
            (table.column_named(column)).ok_or_else(|| format!("`{name}` has no column `{column}`"))
        };
        let chosen = words.map(find).collect::<Result<Vec<_>, _>>()?;
        let mut shape = TableShape::whole(table);
        if !chosen.is_empty() {
            shape.columns = chosen.iter().map(|&at| table.columns[at].clone()).collect();
            // `wk_find_row` is given the table's key, in whatever order the columns were named.
            let place = |column: &u16| chosen.iter().position(|&at| at == usize::from(*column));
            shape.key = table
                .key
                .iter()
                .filter_map(place)
                .map(|at| at as u16)
                .collect();
            let left_out = table
                .columns
                .iter()
                .filter(|it| !shape.columns.contains(it));
            let left_out = Vec::from_iter(left_out.map(|it| it.name.clone()));
            shape.unselected = left_out.len() as u16;
            shape.gone.splice(..0, left_out);
        }
        Ok(shape)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use worldkeep_schema::{Field, TableId, TableKind, Type, Visibility};

    fn shape(row_type: &str) -> TableShape {
        let columns = ["bag", "position", "count", "level"].map(|it| Field::new(it, Type::U32));
        let slot = TableDef {
            id: TableId(0),
            name: "slot".into(),
            kind: TableKind::Rows,
            columns: columns.into(),
            key: vec![0, 1],
            indexes: Vec::new(),
            visibility: Visibility::Public,
            gone: vec!["note".into()],
        };
        let (tables, calls) = (vec![slot], BTreeMap::new());
        Bindings { tables, calls }.shape(row_type).unwrap()
    }

    #[test]
    fn a_row_types_key_has_the_tables_order() {
        assert_eq!(shape("slot(position, count, bag)").key, [2, 0]);
    }

    #[test]
    fn no_default_stands_for_a_column_that_a_row_type_leaves_out() {
        let shape = shape("slot(bag, position, count)");
        assert_eq!(shape.gone, ["level", "note"]);
        assert_eq!(shape.gone_fields(), ["note"]);
    }
}
