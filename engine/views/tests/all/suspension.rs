//! Trouble with one subscribed query costs only that one, and its parameters keep their meaning.

use crate::row;
use crate::stage::Stage;
use crate::tables::{game, numbers, schema, table};
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::limits::QUERIES_MAX;
use worldkeep_schema::{Field, Schema, Type, Value};
use worldkeep_state::Migration;
use worldkeep_views::Limits;

fn with_hp(hp: u32) -> Query {
    Query::new("SELECT * FROM avatar WHERE hp = :hp").bind("hp", hp)
}

#[test]
fn a_query_that_outgrows_a_limit_is_left_out_wherever_it_stands() {
    for large in 0..3 {
        let limits = Limits {
            rows_max: 10_000,
            ..Limits::default()
        };
        let mut stage = Stage::limited(game(), limits);
        stage.fill("avatar", 3000, |n| row![n, 1, 1, n]);
        for id in 0..3 {
            let query = if id == large {
                "SELECT * FROM score".into()
            } else {
                with_hp(id)
            };
            stage.set(1, id, query).unwrap();
        }
        stage.fill("score", 11_000, |n| row![n, n]);
        assert_eq!(stage.resnapshot_what_fits(1), [large]);
        assert_eq!(stage.caches[&1].rows().len(), 2);
        stage.put("score", row![1, 7]);
        assert_eq!(stage.told(1), "");
    }
}

#[test]
fn queries_that_were_accepted_one_by_one_can_be_resumed_and_sent_afresh() {
    let mut stage = Stage::new(game());
    stage.fill("avatar", 120_000, |n| row![n, 1, 1, n]);
    let queries = Vec::from_iter((0..5).map(|id| (QueryId(id), with_hp(id))));
    for (id, query) in &queries {
        stage.set(1, id.0, query.clone()).unwrap();
    }
    let cache = stage.disconnect(1);
    assert!(
        stage
            .resume(1, &queries, stage.world.offset())
            .unwrap()
            .is_some()
    );
    stage.caches.insert(1, cache);
    stage.put("avatar", row![9, 1, 1, 4]);
    assert_eq!(stage.told(1), "+avatar 9 1 1 4");
    assert!(stage.resnapshot_what_fits(1).is_empty());
    assert_eq!(stage.caches[&1].rows().len(), 6);
}

#[test]
fn suspended_queries_count_toward_the_limit_until_they_are_replaced() {
    let tables = |is_public| {
        let prop = numbers("prop", "id");
        schema([
            if is_public { prop } else { prop.private() },
            numbers("score", "id"),
        ])
    };
    let mut stage = Stage::new(tables(true));
    let count = QUERIES_MAX as u32;
    (0..count).for_each(|id| stage.set(1, id, "SELECT * FROM prop").unwrap());
    stage.publish(Migration::new(&tables(false)), |_| {});
    assert_eq!(stage.resnapshot_what_fits(1).len(), QUERIES_MAX);
    let error = stage.set(1, count, "SELECT * FROM score").unwrap_err();
    assert!(error.reason.contains("512 subscriptions"), "{error}");
    stage.set(1, 0, "SELECT * FROM score").unwrap();
}

fn offers(variants: [&str; 2], fields: [&str; 2]) -> Schema {
    let kind = Type::enumeration(
        "Kind",
        variants.map(|name| Field::new(name, Type::unit())).into(),
    );
    let cell = Type::structure(
        "Cell",
        fields.map(|name| Field::new(name, Type::U32)).into(),
    );
    schema([table(
        "offer",
        &[("id", Type::U32), ("kind", kind), ("cell", cell)],
    )])
}

#[test]
fn a_parameter_keeps_its_meaning_when_its_type_is_reordered_or_its_query_is_refused() {
    let before = offers(["Sword", "Shield"], ["x", "y"]);
    let first_variant = || Value::Enum(0, Box::new(Value::Struct(Vec::new())));
    for (column, value) in [(1, first_variant()), (2, Value::Struct(row![1u32, 2u32]))] {
        let Field { name, ty, .. } = &before.tables[0].columns[column];
        let query = || Query::new(format!("SELECT id FROM offer WHERE {name} = :wanted"));
        let mut stage = Stage::new(before.clone());
        stage
            .set(1, 0, query().bind("wanted", value.with_names(ty)))
            .unwrap();
        let error = stage.set(2, 0, query().bind("wanted", value)).unwrap_err();
        assert!(error.reason.contains("by position"), "{error}");
        let mut migration = Migration::new(&offers(["Shield", "Sword"], ["y", "x"]));
        migration.rewrite(before.tables[0].id, 0);
        stage.publish(migration, |writes| {
            let sword = Value::Enum(1, Box::new(Value::Struct(Vec::new())));
            writes.put(
                "offer",
                vec![1u32.into(), sword, Value::Struct(row![2u32, 1u32])],
            );
            writes.put(
                "offer",
                vec![
                    2u32.into(),
                    first_variant(),
                    Value::Struct(row![1u32, 2u32]),
                ],
            );
        });
        assert!(stage.resnapshot_what_fits(1).is_empty());
        assert_eq!(stage.told(1), "+offer 1");
    }
}
