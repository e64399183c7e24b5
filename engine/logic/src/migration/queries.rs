//! Finds where a name in a shipped client's query may come to mean another table's column.
//!
//! A query is text, which the world reads in its present schema. In a join or a subquery, a name
//! without a table belongs to the nearest table that has such a column. So a table that gains or loses a
//! column lists its rivals for that name, and a query of both is refused unless it says which it means.
//! The world does not know the game's queries, so any two tables may be in one.

use super::Plan;
use super::earlier_publishes::Fact;
use worldkeep_schema::{Field, TableDef, Type, Visibility};
use worldkeep_state::World;

fn has(table: &TableDef, name: &str) -> bool {
    (table.columns.iter()).any(|it| it.name.eq_ignore_ascii_case(name))
}

fn is_gone(table: &TableDef, name: &str) -> bool {
    Field::new(name, Type::unit()).is_gone(&table.gone)
}

/// For a column that a default may stand for, so that the schema does not list it as gone.
fn lost(table: &TableDef, name: &str) -> Fact {
    let text = format!("{} {}", table.id, name.to_ascii_lowercase());
    Fact::new("lost column ", text.as_bytes())
}

pub(super) fn plan(world: &World, plan: &mut Plan) {
    let is_visible = |table: &TableDef| table.visibility != Visibility::Private;
    let new_schema = plan.schema.clone();
    let tables = world.schema().tables.iter().filter_map(|old| {
        let new = new_schema.table(old.id)?;
        (new.name == old.name).then_some((old, new))
    });
    let tables = Vec::from_iter(tables);
    let mut rivalries = world.schema().rivalries();
    for &(old, new) in &tables {
        let names = old.columns.iter().chain(&new.columns).map(|it| &it.name);
        for name in names.filter(|name| has(old, name) != has(new, name)) {
            // Queries of these have been refused since the change that this one undoes.
            let is_settled = |other: &TableDef, now: &TableDef| {
                old.has_rival(name, other)
                    || has(other, name) != has(now, name) && other.has_rival(name, old)
            };
            let rivals = tables.iter().filter(|(other, now)| {
                let has_had_it = has(other, name)
                    || is_gone(other, name)
                    || lost(other, name).is_remembered(world);
                other.id != old.id && has_had_it && !is_settled(other, now)
            });
            let rivals = Vec::from_iter(rivals);
            for (before, other) in &rivals {
                if [old, new, before, other].into_iter().all(is_visible)
                    && has(if has(new, name) { before } else { other }, name)
                {
                    let text = format!(
                        "older clients' queries of both `{}` and `{}` may be refused if they write \
                         `{name}` without its table, since that may now mean the other's",
                        old.name, other.name
                    );
                    plan.stop_clients(&old.name, text);
                }
            }
            if has(old, name) && !is_gone(new, name) {
                plan.to_remember.insert(lost(old, name));
            }
            let name = name.to_ascii_lowercase();
            for other in &world.schema().tables {
                rivalries.remove(&(old.id, name.clone(), other.id));
            }
            rivalries.extend(
                rivals
                    .iter()
                    .map(|(other, _)| (old.id, name.clone(), other.id)),
            );
        }
    }
    plan.schema.set_rivalries(&rivalries);
}
