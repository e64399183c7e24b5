//! Lets an administrator's one-off query read the tables of timers and of HTTP requests.
//!
//! The former store a call as its id and its arguments as bytes. Here both are given their types: the
//! call becomes an enum of the calls' names, and the arguments an enum of their parameters.

use crate::brief_answer;
use worldkeep_protocol::{Query, QueryError, Rows};
use worldkeep_query::{Catalog, has_engine_name};
use worldkeep_schema::{
    CallDef, Codec, Field, Principal, Reader, RowLayout, Schema, TableDef, Type, write_varint,
};
use worldkeep_search::WorldAt;
use worldkeep_state::{Timer, World, outgoing_tables, timer_tables};

/// What is answered here is read in one piece, so a `$` in a string or a comment must not count.
pub(crate) fn may_be_named(query: &Query, principal: Principal) -> bool {
    principal.admin && has_engine_name(&query.text)
}

pub(crate) fn answer(
    world_at: WorldAt,
    query: &Query,
    principal: Principal,
) -> Result<Rows, QueryError> {
    let catalog = &catalog(world_at.world);
    let plan = catalog.plan(&query.text, principal.admin)?;
    let with_timers = WorldAt {
        catalog,
        ..world_at
    };
    let rows = brief_answer::answer(with_timers, (&plan, query), principal.identity)?;
    Ok(match plan.count() {
        None => with_typed_arguments(world_at.world, rows),
        Some(_) => rows,
    })
}

/// It is made for each query, so that the catalog which all others use stays small, and no
/// subscription can follow these rows, whose changes may take no offset.
fn catalog(world: &World) -> Catalog {
    let mut schema = Schema::clone(world.schema());
    let names = by_call(&schema, "Call", |_| Type::unit());
    schema
        .tables
        .extend(timer_tables().map(|mut table: TableDef| {
            let call = table.column_named("call").expect("a timer's column");
            table.columns[call].ty = names.clone();
            // An enum is stored as its number is, but has another key in an index.
            (table.indexes).retain(|index| !index.columns.contains(&(call as u16)));
            table
        }));
    schema.tables.extend(outgoing_tables());
    Catalog::new(&schema)
}

/// Leaves the rows of a game's table as they are.
fn with_typed_arguments(world: &World, mut answer: Rows) -> Rows {
    let shape = &mut answer.shape;
    let arguments = (shape.columns.iter()).position(|column| column.name == "arguments");
    let (Some(arguments), None) = (arguments, world.table(shape.table)) else {
        return answer;
    };
    let table = world
        .store()
        .table(shape.table)
        .expect("a table that was read");
    let layout = RowLayout::new(&shape.columns, &shape.key);
    let (mut rows, mut typed) = (Reader::new(&answer.rows), Vec::new());
    for _ in 0..answer.count {
        let row = layout
            .read_row(&mut rows)
            .expect("a row that was just written");
        for (column, value) in layout.split(row).enumerate() {
            if column != arguments {
                typed.extend_from_slice(value);
                continue;
            }
            // The answer always has the id, but may lack the call.
            let stored = table.get(layout.column(row, shape.key[0].into()));
            let timer = Timer::decode(&mut Reader::new(stored.expect("a row that was just read")));
            let timer = timer.expect("each of these rows starts with a timer");
            write_varint(&mut typed, timer.call.0.into());
            typed.extend_from_slice(&timer.arguments);
        }
    }
    shape.columns[arguments].ty = by_call(world.schema(), "Arguments", CallDef::arguments_type);
    Rows {
        rows: typed,
        ..answer
    }
}

/// An enum whose variants are numbered as the calls are.
fn by_call(schema: &Schema, name: &str, payload: impl Fn(&CallDef) -> Type) -> Type {
    let ids = schema.calls.iter().map(|call| call.id.0 + 1).max();
    let unused = |id| Field::new(format!("${id}"), Type::unit());
    let mut variants = Vec::from_iter((0..ids.unwrap_or(0)).map(unused));
    for call in &schema.calls {
        variants[call.id.0 as usize] = Field::new(&call.name, payload(call));
    }
    Type::enumeration(name, variants)
}
