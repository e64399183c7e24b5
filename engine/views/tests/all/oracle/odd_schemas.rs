//! No query, summary or edit panics, on schemas at the edges of what a module may declare.

use super::{Tally, seeds};
use crate::stage::{ADMIN, Stage, identity};
use crate::tables::{encode, schema, table};
use fastrand::Rng;
use std::panic::{AssertUnwindSafe, catch_unwind};
use worldkeep_protocol::{Query, QueryError, Rows};
use worldkeep_query::{Catalog, EditStatement, Summary, check_rules};
use worldkeep_schema::limits::COLUMNS_MAX;
use worldkeep_schema::{
    Field, IndexDef, IndexKind, Reader, Schema, TableDef, TableId, TableKind, Timestamp, Type,
    Value, Visibility,
};

const TABLES: u16 = 3;
/// A line for each way to write the `<name>` with which it starts. The first few of a name do not
/// nest, and end a text that has grown deep.
const GRAMMAR: &str = "\
select SELECT <columns> FROM <table> t <where> <order>
select SELECT t.* FROM <table> t JOIN <table> u ON t.<column> <compare> u.<column> <where> <order>
select SELECT t.* FROM <table> t JOIN <table> u ON t.<column> = u.<column> AND u.<column> = <value>
summary SELECT <fold> FROM <table> t <where>
summary SELECT <fold>, <fold> AS n FROM <table> t <where> ORDER BY n DESC LIMIT <number>
summary SELECT c0, <fold> FROM <table> t <where> GROUP BY c0, <column>
edit DELETE FROM <table> WHERE <test>
edit UPDATE <table> SET <column> = <term> WHERE <test>
edit UPDATE <table> SET <column> = <term> WHERE TRUE
edit INSERT INTO <table> (c0) VALUES (<value>)
edit INSERT INTO <table> (c0, c1) VALUES (<value>, <term>), (<value>, <value>)
fold COUNT(*)
fold COUNT(<column>)
fold SUM(<column>)
fold MIN(<column>)
fold MAX(<column>)
columns *
columns DISTINCT *
columns <column>
where --\\n
where WHERE <test>
order --\\n
order LIMIT <number>
order ORDER BY <column>
order ORDER BY <column> DESC, <column> LIMIT <number>
test <column> <compare> <term>
test <column> = <value>
test <column> IS NULL
test <column>
test <column> BETWEEN <value> AND <value>
test <column> IN (<value>, <value>)
test <value> <compare> <value>
test NOT (<test>)
test (<test> OR <test>)
test <test> AND <test>
test <column> IN (SELECT <column> FROM <table> <where>)
test <value> IN (SELECT <term> FROM <table> <where>)
test EXISTS (SELECT * FROM <table> <where>)
term <value>
term <column>
term <term> <operator> <term>
value <number>
value :p<digit>
value :p<digit>
value <literal>
number <digit>
number <digit>
number -1
number 0.5
number 1e308
number 18446744073709551615
number 170141183460469231731687303715884105727
literal NULL
literal TRUE
literal ''
literal 'f0'
literal X'00'
literal :viewer
compare =
compare <>
compare >=
compare >
operator +
operator *
operator /
operator %
table t<digit>
column c0
column c0
column c<digit>
column c1
column c127
digit 0
digit 1
digit 2";

fn text(rng: &mut Rng, name: &str, depth: usize) -> String {
    let ways = GRAMMAR.lines().filter_map(|line| line.split_once(' '));
    let ways = Vec::from_iter(ways.filter(|way| way.0 == name).map(|way| way.1));
    let Some(mut rest) = rng
        .choice(&ways[..ways.len().min(if depth > 4 { 2 } else { 99 })])
        .copied()
    else {
        return format!("<{name}>");
    };
    let mut text = String::new();
    while let Some((before, (name, after))) =
        (rest.split_once('<')).and_then(|(before, from)| Some((before, from.split_once('>')?)))
    {
        text += before;
        text += &self::text(rng, name, depth + 1);
        rest = after;
    }
    text + &rest.replace("\\n", "\n")
}

fn odd_type(rng: &mut Rng, depth: usize) -> Type {
    use Type::*;
    let fields = |rng: &mut Rng| {
        let field = |n| Field::new(format!("f{n}"), odd_type(rng, depth + 1));
        Vec::from_iter((0..3).map(field))
    };
    let count = rng.usize(..3);
    match rng.u8(if depth < 2 { 0..9 } else { 4..9 }) {
        0 => Option(Box::new(odd_type(rng, depth + 1))),
        1 => List(Box::new(odd_type(rng, depth + 1))),
        2 => Type::structure("S", fields(rng)[..count].to_vec()),
        3 => Type::enumeration("E", fields(rng)[..count].to_vec()),
        4 => Type::unit(),
        _ => {
            let plain = [
                Bool, U8, U64, I8, I64, F32, F64, String, Bytes, Timestamp, Duration, Identity,
            ];
            rng.choice(plain).unwrap()
        }
    }
}

/// `None` if the type has no value, as an enum without variants.
fn odd_value(rng: &mut Rng, ty: &Type) -> Option<Value> {
    let floats = [0.0, -0.0, 1.0, f64::NAN, f64::INFINITY, f32::MAX.into()];
    Some(match ty {
        Type::Bool => rng.bool().into(),
        Type::U64 => rng.choice([0, 1, u64::MAX])?.into(),
        Type::I64 => rng.choice([i64::MIN, 1, i64::MAX])?.into(),
        Type::F32 | Type::F64 => rng.choice(floats)?.into(),
        Type::String => rng.choice(["", "\0", "f0"])?.into(),
        Type::Bytes => Value::Bytes(vec![0; rng.usize(..3)]),
        Type::Timestamp => Timestamp(rng.choice([i64::MIN, 1, i64::MAX])?).into(),
        Type::Duration => std::time::Duration::from_micros(rng.choice([1, u64::MAX])?).into(),
        Type::Identity => identity(rng.u32(..2)).into(),
        Type::Option(inner) => {
            Value::Option(odd_value(rng, inner).filter(|_| rng.bool()).map(Box::new))
        }
        Type::List(item) => Value::List(
            (0..rng.u8(..3))
                .filter_map(|_| odd_value(rng, item))
                .collect(),
        ),
        Type::Struct(inner) => Value::Struct(odd_row(rng, &inner.fields)?),
        Type::Enum(inner) => {
            let (number, variant) = rng.choice(inner.fields.iter().enumerate())?;
            Value::Enum(number as u32, Box::new(odd_value(rng, &variant.ty)?))
        }
        _ => rng.u8(..3).into(),
    })
}

fn odd_row(rng: &mut Rng, fields: &[Field]) -> Option<Vec<Value>> {
    fields
        .iter()
        .map(|field| odd_value(rng, &field.ty))
        .collect()
}

/// It may be one that no publish accepts.
fn odd_table(rng: &mut Rng, id: u16) -> TableDef {
    let width = rng.choice([0, 1, 2, 3, 3, 3, COLUMNS_MAX]).unwrap();
    // A wide table of nested types would hardly ever be valid.
    let column = |n| Field::new(format!("c{n}"), odd_type(rng, if n < 3 { 0 } else { 2 }));
    let columns = Vec::from_iter((0..width).map(column));
    let some_columns = |rng: &mut Rng| {
        let candidates = [0, 1, 2, 127].into_iter();
        Vec::from_iter(candidates.filter(|&n| usize::from(n) < width && rng.u8(..3) == 0))
    };
    let index = |n| IndexDef {
        name: format!("i{n}"),
        columns: some_columns(rng),
        kind: rng.choice([IndexKind::Hash, IndexKind::Ordered]).unwrap(),
        unique: rng.u8(..8) == 0,
        grid: None,
    };
    let mut indexes = Vec::from_iter((0..3).map(index));
    indexes.retain(|index| !index.columns.is_empty());
    let is_events = rng.u8(..5) == 0;
    TableDef {
        id: TableId(id),
        name: format!("t{id}"),
        kind: if is_events {
            TableKind::Events
        } else {
            TableKind::Rows
        },
        key: if is_events {
            Vec::new()
        } else {
            some_columns(rng)
        },
        indexes: if is_events { Vec::new() } else { indexes },
        columns,
        visibility: Visibility::Public,
        gone: Vec::new(),
    }
}

fn odd_schema(rng: &mut Rng) -> Schema {
    let mut schema = Schema::default();
    while schema.tables.len() < TABLES.into() {
        schema
            .tables
            .push(odd_table(rng, schema.tables.len() as u16));
        if schema.validate().is_err() {
            schema.tables.pop();
        }
    }
    for _ in 0..8 {
        let mut guarded = schema.clone();
        guarded.tables[rng.usize(..usize::from(TABLES))].visibility =
            Visibility::Rule(text(rng, "test", 0));
        if check_rules(&guarded).is_ok() {
            schema = guarded;
        }
    }
    schema
}

fn write_rows(rng: &mut Rng, stage: &mut Stage) {
    let tables = stage.world.schema().tables.clone();
    stage.commit(|writes| {
        for table in tables.iter().flat_map(|table| [table; 3]) {
            match (odd_row(rng, &table.columns), table.kind) {
                (None, _) => {}
                (Some(row), TableKind::Events) => writes.put(&table.name, row),
                // A unique index may refuse it.
                (Some(row), _) => drop(writes.0.upsert(table.id, &encode(table, &row))),
            }
        }
    });
}

/// Reads them as a node does for an answer in JSON.
fn print(rows: &Rows) {
    let (ty, mut reader) = (
        Type::structure("", rows.shape.columns.clone()),
        Reader::new(&rows.rows),
    );
    (0..rows.count).for_each(|_| drop(Value::read(&ty, &mut reader).unwrap().to_json(&ty)));
    reader.finish().unwrap();
}

fn run(stage: &mut Stage, client: u32, kind: &str, query: &Query) -> Result<(), QueryError> {
    let ask = |stage: &mut Stage, client, query: &Query| stage.rows(client, query);
    let with_text = |text| Query {
        text,
        ..query.clone()
    };
    if let Some(summary) = Summary::parse(&query.text).transpose()? {
        let rows = ask(
            stage,
            client,
            &with_text(summary.rows_query(stage.world.schema())),
        )?;
        return summary.fold(&rows).map(|rows| print(&rows));
    }
    if kind == "edit" {
        let catalog = Catalog::new(stage.world.schema());
        let statement = EditStatement::parse(&catalog, query)?;
        let found = statement.rows_query().map(|query| ask(stage, ADMIN, query));
        let edit = statement.edit(found.transpose()?.as_ref())?;
        let rows = edit.rows.iter().flat_map(|row| row.sides()).flatten();
        rows.for_each(|row| edit.shape.layout().check(row).unwrap());
        return Ok(());
    }
    drop(ask(
        stage,
        ADMIN,
        &with_text(format!("EXPLAIN {}", query.text)),
    ));
    print(&ask(stage, client, query)?);
    stage.set(client, 0, query.clone())
}

#[test]
fn no_query_summary_or_edit_panics() {
    let mut tally = Tally::new();
    for seed in seeds(400) {
        let rng = &mut Rng::with_seed(seed);
        let schema = odd_schema(rng);
        let mut stage = Stage::new(schema.clone());
        for turn in 0..150 {
            let kind = rng.choice(["select", "select", "summary", "edit"]).unwrap();
            let mut words = Vec::from_iter(text(rng, kind, 0).split(' ').map(String::from));
            if rng.u8(..8) == 0 {
                let (from, to) = (rng.usize(..words.len()), rng.usize(..words.len()));
                words[to] = words[from].repeat(rng.usize(..2));
            }
            let mut query = Query::new(words.join(" "));
            for n in 0..3 {
                let columns = &rng.choice(&schema.tables).unwrap().columns;
                let column = rng.choice(columns.iter().take(3));
                let value = column
                    .and_then(|column| Some(odd_value(rng, &column.ty)?.with_names(&column.ty)));
                query = query.bind(format!("p{n}"), value.unwrap_or(Value::NONE));
            }
            let outcome = catch_unwind(AssertUnwindSafe(|| {
                if turn % 10 == 0 {
                    write_rows(rng, &mut stage);
                    for (client, _) in std::mem::take(&mut stage.evicted) {
                        stage.disconnect(client);
                    }
                }
                run(&mut stage, rng.u32(1..=ADMIN), kind, &query)
            }));
            let outcome = outcome.unwrap_or_else(|_| panic!("seed {seed}: {query:?}\n{schema:?}"));
            *tally
                .entry(outcome.map_or("refused", |()| kind))
                .or_default() += 1;
        }
    }
    assert!(
        tally.len() == 4 && tally.values().all(|&count| count > seeds(400).count()),
        "{tally:?}"
    );
}

#[test]
fn an_event_without_fields_counts_as_none() {
    let mut stage = Stage::new(schema([table("dawn", &[]).events()]));
    let summary = Summary::parse("SELECT COUNT(*) FROM dawn")
        .unwrap()
        .unwrap();
    let query = Query::new(summary.rows_query(stage.world.schema()));
    let rows = stage.rows(1, &query);
    assert_eq!(summary.fold(&rows.unwrap()).unwrap().rows, [0]);
}
