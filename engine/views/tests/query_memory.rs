//! What a query really allocates stays within a multiple of what it is charged, whichever two of its
//! sizes grow together. This has its own program, since it counts for a whole process.

#[path = "all"]
#[expect(dead_code, reason = "the other tests use the rest")]
mod all {
    pub mod cache;
    pub mod stage;
    pub mod tables;
}

use all::stage::Stage;
use all::{cache, tables};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use std::alloc::System;
use std::sync::Mutex;
use worldkeep_protocol::Query;
use worldkeep_query::Catalog;
use worldkeep_schema::{Composite, Field, Schema, Type, Value};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

fn schema(variants: usize) -> Schema {
    let composite = |fields| Composite {
        name: "Any".into(),
        fields,
    };
    let variants = (0..variants).map(|n| Field::new(format!("Kind{n}"), Type::unit()));
    let kind = Type::Enum(composite(variants.collect()));
    let stack = vec![Field::new("n", Type::U32), Field::new("k", kind.clone())];
    let columns = [
        ("id", Type::U32),
        ("n", Type::U32),
        ("t", Type::String),
        ("k", kind),
        ("s", Type::Struct(composite(stack))),
    ];
    tables::schema([tables::table("lot", &columns)])
}

/// Conditions in which something of `length` is used `count` times.
fn conditions(length: usize, count: usize) -> Vec<String> {
    let sum = |of: &str| (0..length.ilog2()).fold(of.to_owned(), |it, _| format!("{it}+({it})"));
    let (ones, columns, text) = (sum("1"), sum("n"), "x".repeat(3 * length));
    let list = |item: &str| vec![item; count].join(",");
    let branches = " AND (id=1 OR n=2)".repeat(count.ilog2().min(6) as usize);
    let parameters = Vec::from_iter((0..count).map(|n| format!(":p{n}"))).join(",");
    vec![
        format!("(3,{ones}) IN ({})", list("(2,1)")),
        format!("('{text}',1) IN ({})", list("(t,n)")),
        format!("'{text}' IN ({})", list("t")),
        format!("t='{text}'{branches}"),
        format!("n={ones}{branches}"),
        format!("n IN ({}){branches}", list("1")),
        format!("id IN (SELECT id FROM lot WHERE {columns}=1{branches})"),
        format!("({}) IN ({})", ones, list("n")),
        format!("k IN ({parameters})"),
        format!("s.k IN ({parameters})"),
        format!("n IN ({})", list("s.n")),
        format!("k NOT IN ({})", list("s.k")),
    ]
}

#[test]
fn a_plan_takes_about_the_memory_that_it_counts_as() {
    let _alone = ONE_AT_A_TIME.lock();
    let sizes = [2, 32, 256, 512, 1024];
    for (length, count) in sizes.into_iter().flat_map(|it| sizes.map(|n| (it, n))) {
        let catalog = Catalog::new(&schema(length));
        for (number, condition) in conditions(length, count).iter().enumerate() {
            let case = format!("condition {number}, with {count} times {length}");
            let text = format!("SELECT * FROM lot WHERE {condition}");
            // The first plan makes what all plans share.
            let refusal = catalog.plan(&text, false).err();
            assert!(
                refusal.is_none() || length * count > 1024,
                "{case}: {refusal:?}"
            );
            let region = Region::new(ALLOCATOR);
            let plan = catalog.plan(&text, false);
            let change = region.change();
            let allocated = change.bytes_allocated;
            assert!(allocated < 48 << 20, "{case} allocates {allocated}");
            let held = allocated.saturating_sub(change.bytes_deallocated);
            let counted = plan.map_or(0, |plan| plan.bytes());
            assert!(
                held <= 2 * counted + 1024,
                "{case} holds {held}, and counts as {counted}"
            );
        }
    }
}

#[test]
fn a_tick_does_not_copy_a_watched_list_for_each_row() {
    let _alone = ONE_AT_A_TIME.lock();
    let allocated = |values: u32| {
        let monster = tables::numbers("monster", "id lair kind awake").hashed("lair");
        let mut stage = Stage::new(tables::schema([tables::numbers("lair", "id"), monster]));
        stage.fill("monster", 2000, |id| row![id, id, 0u32, 0u32]);
        let text = "SELECT * FROM lair WHERE id IN \
            (SELECT lair FROM monster WHERE awake = 1 AND kind NOT IN (:list))";
        let list = Value::List((1..=values).map(Value::from).collect());
        (stage.set(1, 1, Query::new(text).bind("list", list))).unwrap();
        let region = Region::new(ALLOCATOR);
        stage.fill("monster", 2000, |id| row![id, id, 0u32, 1u32]);
        region.change().bytes_allocated
    };
    let (short, long) = (allocated(4), allocated(4096));
    assert!(long < short + (1 << 20), "{short} bytes became {long}");
}

/// Trying a test on a field allocates, so allocations stand for the work here.
#[test]
fn listed_values_are_not_tried_against_every_test_of_their_fields_for_free() {
    let _alone = ONE_AT_A_TIME.lock();
    let mut stage = Stage::new(schema(2));
    let stack = |n: u32| Value::Named(vec![("n".into(), n.into()), ("k".into(), "Kind0".into())]);
    let list = Value::List((0..4096).map(stack).collect());
    for tests in [2, 500] {
        let tests_text = vec!["s.n<>9999"; tests].join(" AND ");
        for condition in [
            format!("s IN (:list) AND {tests_text}"),
            format!("{tests_text} AND s IN (:list)"),
        ] {
            let query = Query::new(format!("SELECT * FROM lot WHERE {condition}"));
            let region = Region::new(ALLOCATOR);
            let answer = stage.ask(1, query.bind("list", list.clone()));
            let allocations = region.change().allocations;
            assert!(answer.is_ok() || tests > 2, "{answer:?}");
            assert!(allocations < 500_000, "{allocations} allocations");
        }
    }
}

/// Pruning allocates nothing, so its result shows whether it ran.
#[test]
fn selections_with_many_tests_are_not_compared_in_pairs() {
    let _alone = ONE_AT_A_TIME.lock();
    let work = |tests: usize, other_branch: &str| {
        let mut stage = Stage::new(tables::schema([tables::numbers("lot", "id n m")]));
        stage.fill("lot", 2000, |id| row![id, id, id]);
        let all = vec!["n=m"; tests].join(" AND ");
        let text = format!("SELECT * FROM lot WHERE {all} AND (id=n{other_branch})");
        stage.work(|stage| drop(stage.ask(1, &*text).unwrap()))
    };
    let is_pruned = |tests| work(tests, " OR id=n AND id=m") < work(tests, "") * 5 / 4;
    assert!(is_pruned(30) && !is_pruned(300));
}
