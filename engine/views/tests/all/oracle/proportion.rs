//! Flags a commit whose work is out of proportion to what it changes for anybody.
//!
//! The random worlds are too small to show that. These have thousands of rows and many connections, with
//! each kind of rule, query and index that should scale, and SQLite checks their caches too.

use super::generate::Select;
use super::seeds;
use super::sqlite::Sqlite;
use crate::stage::{Stage, identity, principal};
use crate::tables::{self, Table, encode};
use fastrand::Rng;
use std::collections::BTreeSet;
use std::time::Duration;
use worldkeep_schema::{Schema, TableDef, TableId, Type, Value};
use worldkeep_views::Eviction;

const ROWS: u32 = 3000;
const CONNECTIONS: std::ops::Range<u32> = 10..50;
const COMMITS: usize = 60;
/// For the row that a commit writes, and for each that it changes in some cache.
const WORK_PER_ROW_MAX: usize = 600;

const RULES: [&str; 8] = [
    "c0 >= 0",
    "c1 NOT IN (SELECT c0 FROM t1)",
    "c1 NOT IN (SELECT c1 FROM t1 WHERE c2 < 3)",
    "c1 IN (SELECT c0 FROM t1 WHERE c2 <> 0)",
    "c1 IN (SELECT c1 FROM t1) OR c2 = 0",
    "EXISTS (SELECT 1 FROM t1 s WHERE s.c0 = t0.c1 AND s.c2 > 0)",
    ":viewer NOT IN (SELECT c3 FROM t1)",
    "c1 NOT IN (SELECT c1 FROM t1 WHERE c3 = :viewer)",
];

const BODIES: [&str; 5] = [
    "FROM {0} t",
    "FROM {0} t WHERE t.c2 = 1",
    "FROM {0} t WHERE t.c1 BETWEEN 100 AND 900",
    "FROM {0} t WHERE t.c1 NOT IN (SELECT s.c0 FROM {1} s WHERE s.c2 = 1)",
    "FROM {0} t JOIN {1} s ON s.c0 = t.c1 WHERE s.c2 = 2",
];

/// Each follows a row that is written often, or that is missing while its rule's list changes.
const FOLLOWING: [(u16, &str); 3] = [
    (
        0,
        "FROM {0} t JOIN {1} me ON t.c1 BETWEEN me.c1 AND me.c1 + 60 WHERE me.c0 = 0",
    ),
    (
        1,
        "FROM {1} t JOIN {0} me ON t.c0 BETWEEN me.c1 AND me.c1 + 60 WHERE me.c0 = 0",
    ),
    (1, "FROM {1} t JOIN {0} me ON t.c0 = me.c1 WHERE me.c0 = 1"),
];
const FOLLOWERS: std::ops::Range<u32> = 10..700;
/// For binding and for moving, each with the view that passes the limit.
const COMMIT_WORK_MAX: usize = 125_000;

fn schema(rng: &mut Rng) -> Schema {
    let joined = if rng.bool() {
        Type::U32
    } else {
        Type::Option(Box::new(Type::U32))
    };
    let table = |name, joined| {
        tables::table(
            name,
            &[
                ("c0", Type::U32),
                ("c1", joined),
                ("c2", Type::U32),
                ("c3", Type::Identity),
            ],
        )
    };
    let mut perhaps = |table: Table, columns| match rng.u8(..3) {
        0 => table.hashed(columns),
        1 => table.ordered(columns),
        _ => table,
    };
    let near = perhaps(table("t0", joined).hashed("c1"), "c2");
    let far = perhaps(table("t1", Type::U32).hashed("c3"), "c1");
    tables::schema([near.rule(rng.choice(RULES).unwrap()), far])
}

fn row(rng: &mut Rng, table: &TableDef, key: u32) -> Vec<Value> {
    let joined = match table.columns[1].ty {
        Type::U32 => rng.u32(..ROWS).into(),
        _ => (rng.u8(..100) > 0).then(|| rng.u32(..ROWS)).into(),
    };
    vec![
        key.into(),
        joined,
        rng.u32(..4).into(),
        identity(rng.u32(100..5000)).into(),
    ]
}

fn world(rng: &mut Rng) -> (Schema, Stage, Sqlite) {
    let schema = schema(rng);
    let (mut stage, mut sqlite) = (Stage::new(schema.clone()), Sqlite::new(&schema));
    for table in &schema.tables {
        let rows = Vec::from_iter((0..ROWS / 2).map(|n| row(rng, table, 2 * n)));
        stage.fill(&table.name, ROWS / 2, |n| rows[n as usize].clone());
        rows.into_iter().for_each(|row| sqlite.insert(table, row));
    }
    (schema, stage, sqlite)
}

fn play(seed: u64) {
    let mut rng = Rng::with_seed(seed);
    let (schema, mut stage, mut sqlite) = world(&mut rng);
    let is_ranked = rng.bool();
    let select = Select {
        table: TableId(0),
        body: rng.choice(BODIES).unwrap().to_owned(),
        order: Vec::from_iter(is_ranked.then(|| (rng.usize(..3), rng.bool()))),
        limit: is_ranked.then_some(20),
        ..Select::default()
    };
    let context = format!("seed {seed}: {:?}\n{schema:?}", select.query());
    CONNECTIONS.for_each(|client| stage.set(client, 0, select.query()).expect(&context));
    let (mut work, mut effect) = (0, 0);
    for _ in 0..COMMITS {
        let table = rng.choice(&schema.tables).unwrap();
        let key = rng.u32(..ROWS);
        let (row, before) = (row(&mut rng, table, key), stage.commit_work());
        stage.commit(|writes| writes.0.upsert(table.id, &encode(table, &row)).unwrap());
        sqlite.put(table, row);
        assert_eq!(stage.evicted, [], "{context}");
        let told = BTreeSet::from_iter(stage.caches.values().flat_map(|cache| &cache.told));
        (work, effect) = (
            work.max((stage.commit_work() - before) / (1 + told.len())),
            effect + told.len(),
        );
    }
    assert!(
        work <= WORK_PER_ROW_MAX,
        "work of {work} for each row, with {effect} changed, {context}"
    );
    let expected = sqlite.answer(&schema, &select, principal(CONNECTIONS.start));
    let expected = expected.into_iter().map(|(_, row)| (select.table, row));
    assert_eq!(
        stage.caches[&CONNECTIONS.start].rows(),
        expected.collect(),
        "{context}"
    );
}

#[test]
fn a_commit_costs_by_the_rows_that_it_changes_for_somebody() {
    seeds(80).for_each(play);
}

/// Returns how many views were left for later.
fn follow(seed: u64) -> usize {
    let mut rng = Rng::with_seed(seed);
    let (schema, mut stage, mut sqlite) = world(&mut rng);
    let (table, body) = rng.choice(FOLLOWING).unwrap();
    let select = Select {
        table: TableId(table),
        body: body.to_owned(),
        ..Select::default()
    };
    let context = format!("seed {seed}: {:?}\n{schema:?}", select.query());
    FOLLOWERS.for_each(|client| stage.set(client, 0, select.query()).expect(&context));
    let mut too_long = 0;
    for table in schema.tables.iter().cycle().take(4) {
        let (row, before) = (row(&mut rng, table, 0), stage.commit_work());
        stage.pass(Duration::from_secs(1));
        stage.commit(|writes| writes.0.upsert(table.id, &encode(table, &row)).unwrap());
        sqlite.put(table, row);
        let work = stage.commit_work() - before;
        assert!(work <= COMMIT_WORK_MAX, "work of {work}, {context}");
        too_long += stage.catch_up();
        for (client, why) in std::mem::take(&mut stage.evicted) {
            assert_eq!(why, Eviction::TooLong, "{context}");
            stage.resnapshot(client).unwrap();
        }
        for client in [FOLLOWERS.start, FOLLOWERS.end - 1] {
            let expected = sqlite.answer(&schema, &select, principal(client));
            let expected = expected.into_iter().map(|(_, row)| (select.table, row));
            assert_eq!(
                stage.caches[&client].rows(),
                expected.collect(),
                "{context}"
            );
        }
    }
    too_long
}

#[test]
fn a_commit_is_bounded_however_many_follow_its_row() {
    assert!(seeds(12).map(follow).sum::<usize>() > 0);
}
