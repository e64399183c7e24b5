//! An operator's commands for a world's rows. `docs/data.md` is their manual.

mod changes;
mod replay;

pub use changes::Changes;

use anyhow::{Context, Result};
use worldkeep_schema::{Reader, Schema, TableDef, Type, Value};

/// As in a query, the exact spelling comes first, and otherwise case does not matter.
fn position_named<'a>(
    mut names: impl Iterator<Item = &'a String> + Clone,
    wanted: &str,
) -> Option<usize> {
    (names.clone().position(|name| name == wanted))
        .or_else(|| names.position(|name| name.eq_ignore_ascii_case(wanted)))
}

fn table_named<'a>(schema: &'a Schema, name: &str) -> Result<&'a TableDef> {
    let position = position_named(schema.tables.iter().map(|table| &table.name), name);
    Ok(&schema.tables[position.with_context(|| format!("there is no table `{name}`"))?])
}

fn json_of(stored: &[u8], ty: &Type) -> serde_json::Value {
    let value = Value::read(ty, &mut Reader::new(stored));
    value.expect("the world has checked it").to_json(ty)
}
