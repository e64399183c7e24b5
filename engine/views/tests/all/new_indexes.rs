//! A publish that adds or resizes an index gets no working query refused.

use crate::row;
use crate::stage::{Stage, identity};
use crate::tables::{Table, numbers, schema, table};
use worldkeep_protocol::{Query, QueryId};
use worldkeep_schema::{Schema, Type, Value};
use worldkeep_state::Migration;
use worldkeep_views::{Limits, Update};

const SIDE: u32 = 52;
const BOX: &str = "x BETWEEN :x AND :x + 31 AND y BETWEEN :y AND :y + 31";
const INDEXES: [fn(Table) -> Table; 7] = [
    |it| it,
    |it| it.grid("x y", 2, 64.0),
    |it| it.grid("x y", 2, 4.0),
    |it| it.grid("x y", 2, 1.0),
    |it| it.hashed("x y"),
    |it| it.ordered("x y"),
    |it| it.hashed("owner x y"),
];
const RULES: [Option<&str>; 4] = [
    None,
    Some("owner < 140"),
    Some("owner IN (SELECT owner FROM hero WHERE who = :viewer) OR owner < 140"),
    Some(
        "EXISTS (SELECT 1 FROM hero h WHERE h.who = :viewer \
         AND unit.x BETWEEN h.x - 15 AND h.x + 15 AND unit.y BETWEEN h.y - 15 AND h.y + 15)",
    ),
];

fn game(index: fn(Table) -> Table, rule: Option<&str>) -> Schema {
    let mut unit = index(numbers("unit", "id x y owner").hashed("owner"));
    if let Some(rule) = rule {
        unit = unit.rule(rule);
    }
    let place = ["x", "y", "owner"].map(|it| (it, Type::U32));
    let hero = table("hero", &[&[("who", Type::Identity)], &place[..]].concat());
    schema([unit, numbers("bounty", "unit giver").hashed("giver"), hero])
}

fn filled(schema: Schema) -> Stage {
    let limits = Limits {
        paced: false,
        ..Limits::default()
    };
    let mut stage = Stage::limited(schema, limits);
    stage.fill("unit", SIDE * SIDE, |n| {
        row![n, n % SIDE * 8, n / SIDE * 8, n % 150]
    });
    stage.fill("bounty", SIDE * SIDE, |n| row![n, n % 170]);
    stage.put("hero", row![identity(1), 16, 16, 141]);
    stage
}

fn with_friends(text: &str) -> Query {
    let friends = Value::List((0..100u32).map(Value::from).collect());
    Query::new(text)
        .bind("friends", friends)
        .bind("x", 0)
        .bind("y", 0)
}

fn clients() -> [Vec<Query>; 4] {
    let unit_where = |condition: &str| format!("SELECT * FROM unit WHERE {condition}");
    let wanted = "id IN (SELECT unit FROM bounty WHERE giver IN (:friends))";
    let chunk = |n: u32| {
        Query::new(unit_where(BOX))
            .bind("x", n % 13 * 32)
            .bind("y", n / 13 * 32)
    };
    [
        vec![with_friends(&unit_where(&format!("{BOX} AND {wanted}")))],
        vec![with_friends(&unit_where(
            "owner IN (:friends) AND NEAR((x, y), (16, 16), 12)",
        ))],
        vec![Query::new(
            "SELECT u.* FROM unit u JOIN bounty b ON NEAR((u.x, u.y), (b.unit, 100), 15) WHERE b.giver = 0",
        )],
        (0..169).map(chunk).collect(),
    ]
}

fn numbered(queries: &[Query]) -> Vec<(QueryId, Query)> {
    (0..).map(QueryId).zip(queries.iter().cloned()).collect()
}

fn assert_leaves_out_nothing(updates: &[Update], context: &str) {
    for update in updates {
        if let Update::Snapshot { left_out, .. } = update {
            assert!(left_out.is_empty(), "{context}: {:?}", left_out[0]);
        }
    }
}

/// For a client that stays, one that comes, one that adds its queries singly, and one that asks once.
fn assert_outlasts(queries: &[Query], [before, after]: [Schema; 2], context: &str) {
    let has_wishes = before.tables.iter().any(|it| it.name == "wish");
    let mut stage = filled(before);
    if has_wishes {
        stage.fill("wish", 40, |n| row![n * 47, n * 7, n * 3]);
    }
    assert_leaves_out_nothing(&stage.connect(1, &numbered(queries)), context);
    let rows = stage.caches[&1].rows();
    stage.publish(Migration::new(&after), |_| {});
    assert_leaves_out_nothing(&stage.settle(1, |_| {}), context);
    let kept = stage.disconnect(1).rows();
    assert!(
        kept == rows || queries[0].text.contains("NEAR"),
        "{context}"
    );
    assert_leaves_out_nothing(&stage.connect(1, &numbered(queries)), context);
    assert!(stage.disconnect(1).rows() == kept, "{context}");
    for (id, query) in (0..).zip(queries) {
        stage.set(1, id, query.clone()).expect(context);
    }
    assert!(stage.caches[&1].rows() == kept, "{context}");
    let answer = stage.rows(1, &queries[0]).expect(context);
    assert!(
        queries.len() > 1 || answer.count == kept.len() as u64,
        "{context}"
    );
}

#[test]
fn a_new_index_or_grid_gets_no_query_refused() {
    for (client, queries) in clients().iter().enumerate() {
        for (rule, index) in RULES
            .iter()
            .flat_map(|it| (1..INDEXES.len()).map(move |n| (*it, n)))
        {
            // The third resizes the second.
            let schemas = [usize::from(index == 2), index].map(|it| game(INDEXES[it], rule));
            assert_outlasts(
                queries,
                schemas,
                &format!("client {client}, index {index}, {rule:?}"),
            );
        }
    }
}

/// Without the index, the query follows the few rows of `wish` that it picks.
fn assert_outlasts_an_index_on_a_join(declare: fn(Table) -> Table) {
    let with = |wish: Table| {
        let mut schema = game(INDEXES[0], None);
        let id = worldkeep_schema::TableId(3);
        schema.tables.push(worldkeep_schema::TableDef {
            id,
            ..declare(wish).0
        });
        schema
    };
    let wish = || numbers("wish", "id unit giver").hashed("giver");
    for text in [
        "SELECT * FROM unit WHERE owner IN (:friends) AND id IN (SELECT unit FROM wish WHERE giver IN (:friends))",
        "SELECT u.* FROM unit u JOIN wish w ON w.unit = u.id WHERE u.owner IN (:friends) AND w.giver IN (:friends)",
    ] {
        let schemas = [wish(), wish().hashed("unit")].map(with);
        assert_outlasts(&[with_friends(text)], schemas, text);
    }
}

#[test]
fn a_new_index_on_a_joined_column_gets_no_query_refused() {
    assert_outlasts_an_index_on_a_join(|it| it);
}

#[test]
fn a_new_index_on_a_joined_column_under_a_rule_gets_no_query_refused() {
    assert_outlasts_an_index_on_a_join(|it| it.rule("id > 0"));
    assert_outlasts_an_index_on_a_join(|it| {
        it.rule("id IN (SELECT owner FROM hero WHERE who = :viewer) OR id > 1000")
    });
}

/// An open bug: see journal/bugs/new-grid-suspends-working-queries.md.
#[test]
#[should_panic(expected = "separate keys")]
fn a_new_index_gets_no_query_refused_that_lists_the_keys_of_a_joined_tables_rule() {
    assert_outlasts_an_index_on_a_join(|it| {
        it.rule("giver IN (SELECT owner FROM hero WHERE who = :viewer)")
    });
}
