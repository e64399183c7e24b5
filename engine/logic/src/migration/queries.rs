//! Finds where a name in a shipped client's query may come to mean another table's column.
//!
//! A query is text, which the world reads in its present schema. In a join or a subquery, a name
//! without a table belongs to the nearest table that has such a column. So a table that gains or loses a
//! column lists its rivals for that name, and a query of both is refused unless it says which it means.
//! The world does not know the game's queries, so any two tables may be in one.

use super::Plan;
use super::clients::added;
use super::earlier_publishes::Fact;
use worldkeep_schema::{Field, TableDef, TableId, Type, Visibility};
use worldkeep_state::World;

fn has(table: &TableDef, name: &str) -> bool {
    (table.columns.iter()).any(|it| it.name.eq_ignore_ascii_case(name))
}

/// A query may also call a column by its former name.
fn answers_to(table: &TableDef, name: &str) -> bool {
    let mut former = table.columns.iter().filter_map(|it| it.was.as_ref());
    has(table, name) || former.any(|was| was.eq_ignore_ascii_case(name))
}

fn is_visible(table: &TableDef) -> bool {
    table.visibility != Visibility::Private
}

pub(super) fn was_added(world: &World, table: TableId, column: &str) -> bool {
    let column = Field::new(column, Type::unit());
    added(&format!("table {table}"), "", &column).is_remembered(world)
}

fn is_gone(table: &TableDef, name: &str) -> bool {
    Field::new(name, Type::unit()).is_gone(&table.gone)
}

/// For a column that a default may stand for, so that the schema does not list it as gone.
pub(super) fn lost(table: TableId, name: &str) -> Fact {
    let text = format!("{table} {}", name.to_ascii_lowercase());
    Fact::new("lost column ", text.as_bytes())
}

/// 0.2.0 listed no rivals. It recorded which columns it added, but not which tables there were then.
fn mark_unlisted(world: &World, plan: &mut Plan) {
    let holds = |kind| Fact::new(kind, &[]).is_remembered(world);
    let is_from_0_2_0 =
        holds("renames from the start ") && !holds("renames inside types from the start ");
    const DONE: &str = "unlisted rivals are marked ";
    if holds(DONE) || !is_from_0_2_0 && plan.first_named_table == 0 {
        return;
    }
    plan.to_remember.insert(Fact::new(DONE, &[]));
    for new in &mut plan.schema.tables {
        let columns = world
            .schema()
            .table(new.id)
            .into_iter()
            .flat_map(|it| &it.columns);
        for column in columns {
            let mut names = column.was.iter().chain([&column.name]);
            if names.any(|name| was_added(world, new.id, name)) {
                new.mark_rivals_as_unlisted(&column.name);
            }
        }
    }
}

pub(super) fn plan(world: &World, plan: &mut Plan) {
    mark_unlisted(world, plan);
    let new_schema = plan.schema.clone();
    let tables = world
        .schema()
        .tables
        .iter()
        .filter_map(|old| Some((old, new_schema.table(old.id)?)));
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
                let has_had_it = answers_to(other, name)
                    || is_gone(other, name)
                    || lost(other.id, name).is_remembered(world);
                other.id != old.id && has_had_it && !is_settled(other, now)
            });
            let rivals = Vec::from_iter(rivals);
            for (before, other) in &rivals {
                if [old, new, before, other].into_iter().all(is_visible)
                    && answers_to(if has(new, name) { before } else { other }, name)
                {
                    ask([old, other], name, plan);
                }
            }
            if has(old, name) && !is_gone(new, name) {
                plan.to_remember.insert(lost(old.id, name));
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

fn ask([table, other]: [&TableDef; 2], name: &str, plan: &mut Plan) {
    let text = format!(
        "older clients' queries of both `{}` and `{}` may be refused if they write `{name}` without \
         its table, since that may now mean the other's",
        table.name, other.name
    );
    plan.stop_clients(&table.name, text);
}
