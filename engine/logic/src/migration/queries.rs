//! Asks where a name in a shipped client's query may come to mean another table's column.
//!
//! A query is text, which the world reads in its present schema. In a join or a subquery, a name
//! without a table belongs to the nearest table that has such a column. The world does not know the
//! game's queries, so any two tables that players can read may be in one.

use super::Plan;
use worldkeep_schema::{Schema, TableDef, Visibility};

pub(super) fn plan(old_schema: &Schema, plan: &mut Plan) {
    let is_visible = |table: &&TableDef| table.visibility != Visibility::Private;
    let tables = (old_schema.tables.iter().filter(is_visible)).filter_map(|old| {
        let new = plan.schema.table(old.id).filter(is_visible)?;
        (new.name == old.name).then_some((old, new))
    });
    let tables = Vec::from_iter(tables);
    let has = |table: &TableDef, name: &str| table.column_named(name).is_some();
    let mut questions = Vec::new();
    for &(old, new) in &tables {
        let others = || tables.iter().filter(|(other, _)| other.id != old.id);
        let added = new.columns.iter().filter(|it| !has(old, &it.name));
        let hiding = added.filter_map(|column| {
            let (other, _) = others().find(|(other, _)| has(other, &column.name))?;
            Some((&column.name, &other.name, &new.name))
        });
        let lost = old.columns.iter().filter(|it| !has(new, &it.name));
        let uncovering = lost.filter_map(|column| {
            let (_, other) = others().find(|(_, other)| has(other, &column.name))?;
            Some((&column.name, &old.name, &other.name))
        });
        for (column, meant, found) in hiding.chain(uncovering) {
            let text = format!(
                "older clients' queries of both `{meant}` and `{found}` go wrong if they write \
                 `{column}` for `{meant}.{column}`, since that may now mean `{found}.{column}`"
            );
            questions.push((old.name.clone(), text));
        }
    }
    for (table, text) in questions {
        plan.stop_clients(&table, text);
    }
}
