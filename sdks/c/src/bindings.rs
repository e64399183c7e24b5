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
            let mut own = CallDef {
                gone: Vec::new(),
                ..call.clone()
            };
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
            let in_key = (0..)
                .zip(chosen)
                .filter(|(_, at)| table.key.contains(&(*at as u16)));
            shape.key = in_key.map(|(position, _)| position).collect();
        }
        Ok(shape)
    }
}
