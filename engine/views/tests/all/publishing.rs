//! A publish evicts the connections whose queries it changes, and no others.

use crate::row;
use crate::stage::{Stage, identity};
use crate::stories::guildmates;
use crate::tables::{encode, game, numbers, schema};
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Schema, TableDef, TableId, Visibility};
use worldkeep_state::Migration;
use worldkeep_views::Eviction;

fn altered(name: &str, alter: impl FnOnce(&mut TableDef)) -> Schema {
    let mut schema = game();
    alter(schema.tables.iter_mut().find(|t| t.name == name).unwrap());
    schema
}

#[test]
fn new_code_and_additions_disturb_nobody() {
    let mut stage = guildmates();
    let queries = [(QueryId(0), Query::new("SELECT * FROM score"))];
    stage.set(1, 0, queries[0].1.clone()).unwrap();
    let since = stage.world.offset();
    stage.publish(Migration::new(&game()), |writes| {
        writes.put("score", row![1, 1])
    });
    assert_eq!(stage.told(1), "+score 1 1");
    assert_eq!(
        stage
            .resume(2, &queries, since)
            .unwrap()
            .unwrap()
            .transactions
            .len(),
        1
    );
    stage.caches.insert(2, stage.caches[&1].clone());

    let mut schema = altered("score", |score| score.indexes.clear());
    schema.tables.push(TableDef {
        id: TableId(40),
        ..numbers("quest", "id").0
    });
    stage.publish(Migration::new(&schema), |writes| {
        writes.put("score", row![1, 2])
    });
    assert_eq!(
        (stage.told(1), &stage.evicted[..]),
        ("~score 1 2".into(), &[][..])
    );
    stage.set(1, 1, "SELECT * FROM quest").unwrap();
    assert!(stage.resume(3, &queries, since).unwrap().is_none());
}

#[test]
fn an_index_has_only_the_queries_planned_again_whose_cells_it_may_change() {
    let tables = |unit| schema([unit, numbers("camera", "id x y")]);
    let unit = || numbers("unit", "id x y owner").hashed("owner");
    let mut stage = Stage::new(tables(unit()));
    let texts = [
        "SELECT * FROM unit WHERE x BETWEEN 1 AND 2 AND y BETWEEN 1 AND 2",
        "SELECT * FROM unit WHERE x = 1 AND y IN (1, 2)",
        "SELECT * FROM unit WHERE owner > 3",
        "SELECT * FROM camera WHERE x > 3",
    ];
    for (client, text) in (10..).zip(texts) {
        stage.set(client, 0, text).unwrap();
    }
    stage.publish(Migration::new(&tables(unit().hashed("x y"))), |_| {});
    assert_eq!(stage.evicted, [(10, Eviction::TooLong)]);
}

#[test]
fn a_new_rule_takes_effect_before_anything_more_is_sent() {
    let mut stage = guildmates();
    stage.set(1, 0, "SELECT * FROM score").unwrap();
    stage.set(2, 0, "SELECT * FROM avatar").unwrap();
    let schema = altered("score", |t| {
        t.visibility = Visibility::Rule("points < 10".into())
    });
    stage.publish(Migration::new(&schema), |writes| {
        writes.put("score", row![1, 5]);
        writes.put("score", row![2, 50]);
    });
    assert_eq!(stage.evicted, [(1, Eviction::SchemaChanged)]);
    stage.resnapshot(1).unwrap();
    assert_eq!(stage.told(1), "+score 1 5");
}

#[test]
fn rewriting_a_table_that_only_a_rule_reads_evicts_too() {
    let mut stage = guildmates();
    stage.put("item", row![20, 2, 1]);
    stage.set(1, 0, "SELECT * FROM item").unwrap();
    let schema = game();
    let (player, mut migration) = (
        schema.table_named("player").unwrap(),
        Migration::new(&schema),
    );
    migration.rewrite(player.id, 1);
    migration.push_row(&encode(player, &[identity(1).into(), 2.into()]));
    stage.publish(migration, |_| {});
    assert_eq!(stage.evicted, [(1, Eviction::SchemaChanged)]);
    stage.resnapshot(1).unwrap();
    assert_eq!(stage.told(1), "+item 20 2 1");
}

#[test]
fn a_query_on_a_dropped_table_is_refused_by_its_id() {
    let mut stage = guildmates();
    stage.set(1, 4, "SELECT * FROM score").unwrap();
    let mut schema = game();
    schema.tables.retain(|table| table.name != "score");
    stage.publish(Migration::new(&schema), |_| {});
    assert_eq!(stage.resnapshot(1).unwrap_err().query, Some(QueryId(4)));
    stage.disconnect(1);
    assert_eq!(stage.views.statistics().topics, 0);
}

#[test]
fn a_migration_larger_than_any_call_is_sent_as_a_snapshot() {
    let mut stage = guildmates();
    stage.set(1, 0, "SELECT * FROM score WHERE id = 7").unwrap();
    stage.publish(Migration::new(&game()), |writes| {
        (0..80_000).for_each(|n| writes.put("score", row![n, n]));
    });
    assert_eq!(stage.evicted, [(1, Eviction::SchemaChanged)]);
    stage.resnapshot(1).unwrap();
    stage.put("score", row![7, 8]);
    assert_eq!(stage.told(1), "~score 7 8");
}

#[test]
fn a_rewrite_sends_no_snapshot_to_those_whose_rows_stay_the_same() {
    let tables = |columns| {
        schema([
            numbers("item", columns).hashed("owner"),
            numbers("hero", "id"),
        ])
    };
    let mut stage = Stage::new(tables("id owner gold"));
    stage.fill("item", 3, |n| row![n, n, 5]);
    stage.fill("hero", 3, |n| row![n]);
    let same = [
        "SELECT id, owner FROM item",
        "SELECT * FROM hero WHERE id IN (SELECT owner FROM item WHERE id > 1)",
    ];
    let other = [
        "SELECT * FROM item",
        "SELECT gold FROM item",
        "SELECT id FROM item WHERE GOLD = 5",
    ];
    for (client, text) in (10..).zip(same.into_iter().chain(other)) {
        stage.set(client, 0, text).unwrap();
    }
    let (before, after) = (stage.world.offset(), tables("id worth owner gold"));
    let (item, mut migration) = (&after.tables[0], Migration::new(&after));
    migration.keep_columns(item.id, vec!["id".into(), "owner".into()]);
    migration.rewrite(item.id, 3);
    let rows = (0..3).map(|n| row![n, 9, n, 500]);
    rows.for_each(|row| migration.push_row(&encode(item, &row)));
    stage.publish(migration, |writes| writes.put("item", row![2, 9, 1, 500]));
    assert_eq!(stage.catch_up(), same.len());
    assert_eq!(
        stage.evicted,
        [12, 13, 14].map(|client| (client, Eviction::SchemaChanged))
    );
    assert_eq!(
        [stage.told(10), stage.told(11)],
        ["~item 2 1", "+hero 1, -hero 2"]
    );
    let queries = [(QueryId(0), Query::new(other[1]))];
    assert!(stage.resume(20, &queries, before).unwrap().is_none());
    stage.put("item", row![7, 0, 2, 0]);
    assert_eq!([stage.told(10), stage.told(11)], ["+item 7 2", "+hero 2"]);
}

/// Its clients watch the scores, which the publish gives a rule, and the quests.
fn after_a_patch(clients: u32) -> Stage {
    let quest = || numbers("quest", "id");
    let mut stage = Stage::new(schema([numbers("score", "id points"), quest()]));
    stage.fill("quest", 2, |id| row![id]);
    stage.fill("score", 2, |id| row![id, id * 10]);
    let texts = ["SELECT * FROM score", "SELECT * FROM quest"].map(Query::new);
    let queries = Vec::from_iter((0..).map(QueryId).zip(texts));
    (10..10 + clients).for_each(|client| drop(stage.connect(client, &queries)));
    let patched = schema([numbers("score", "id points").rule("points < 5"), quest()]);
    stage.publish(Migration::new(&patched), |it| it.put("quest", row![2]));
    stage
}

#[test]
fn a_publish_sends_again_only_the_tables_that_it_alters() {
    let mut stage = after_a_patch(1);
    stage.resnapshot(10).unwrap();
    assert_eq!(stage.told(10), "+quest 2, +score 0 0");
    assert_eq!(stage.caches[&10].rows().len(), 4);
}

#[test]
fn a_crowd_that_a_publish_has_left_far_behind_gets_whole_snapshots() {
    let mut stage = after_a_patch(5000);
    stage.caches.retain(|&client, _| client == 10);
    (0..10_001).for_each(|_| stage.commit(|_| {}));
    stage.resnapshot(10).unwrap();
    assert_eq!(stage.told(10), "+quest 0, +quest 1, +quest 2, +score 0 0");
}
